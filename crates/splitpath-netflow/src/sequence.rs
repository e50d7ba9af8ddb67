//! Detects lost and duplicated messages.

use crate::message::IPFIX_VERSION;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The data records of one message.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RecordCounts {
    pub flow_count: u32,
    pub options_count: u32,
    /// A set was not decoded, so the counts are too low.
    pub is_incomplete: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SequenceTracker {
    previous: Option<(u32, RecordCounts)>,
    recent_hashes: [u64; 16],
}

impl SequenceTracker {
    /// Returns false if `message`, with its sequence number and export time, equals a recent one.
    pub fn insert_message(&mut self, message: &[u8]) -> bool {
        let hash = xxh3_64(message);
        if self.recent_hashes.contains(&hash) {
            return false;
        }
        self.recent_hashes.rotate_right(1);
        self.recent_hashes[0] = hash;
        true
    }

    /// Returns the previous message's sequence number if `sequence` does not follow it.
    pub fn find_gap(&mut self, version: u16, sequence: u32, counts: RecordCounts) -> Option<u32> {
        let (previous_sequence, previous_counts) = self.previous.replace((sequence, counts))?;
        let step = sequence.wrapping_sub(previous_sequence);
        let explains_step = |counts: RecordCounts| {
            counts.is_incomplete || step == counts.flow_count || step == counts.flow_count + counts.options_count
        };
        let is_consecutive = match version {
            9 => step == 1,
            // The standard counts earlier records. softflowd includes the current message's, without options records.
            IPFIX_VERSION => explains_step(previous_counts) || explains_step(counts),
            _ => explains_step(previous_counts),
        };
        (!is_consecutive).then_some(previous_sequence)
    }
}
