//! The batch: the immutable unit that a tap saves on two nodes.

use crate::block::append_in_version_4;
use crate::block_info::BlockInfo;
use crate::time::{HOUR_MS, INTERVAL_MS, SLICE_MS};
use crate::{CoverageEvidence, DatedQuality, MinuteBytes, SequenceSet, SourceQuality};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// These bound the size of `StreamTotals::gaps_ms`.
const MIN_GAP_MS: u64 = HOUR_MS;
const MAX_GAP_COUNT: usize = 8;

/// A header and the concatenated blocks that it describes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub header: BatchHeader,
    pub payload: Bytes,
}

impl Batch {
    /// Converts the blocks of a builder's batch to the version that the nodes of cluster version 4 can read.
    pub fn convert_to_block_version_4(&mut self) {
        let mut payload = Vec::new();
        for info in &mut self.header.blocks {
            let offset = payload.len();
            append_in_version_4(&self.payload.split_to(info.length as usize), &mut payload);
            info.minute_bytes = MinuteBytes::default();
            info.length = (payload.len() - offset) as u32;
            info.checksum = crc32fast::hash(&payload[offset..]);
        }
        self.payload = payload.into();
    }
}

/// Everything that a node needs to index a batch without decoding its records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    /// Later batches of this tap have no on-time record with `start_ms` below this.
    pub watermark_ms: u64,
    /// Where the source resumes after this batch.
    pub source_position: Bytes,
    /// The defects found since the previous batch.
    pub quality: Vec<DatedQuality>,
    /// The sum over all batches of the tap up to this one, with the estimated bytes of their blocks.
    pub cumulative_quality: SourceQuality,
    /// Covers all batches of the stream up to this one.
    pub totals: StreamTotals,
    /// The blocks, in payload order.
    pub blocks: Vec<BlockInfo>,
    #[serde(with = "crate::since_v5")]
    pub evidence: CoverageEvidence,
}

impl BatchHeader {
    /// Whether it has content that 0.5.0 cannot decode.
    pub fn needs_version_6(&self) -> bool {
        (self.evidence.assumptions.iter()).any(|stated| stated.value > crate::Assumption::NoCreationEvents)
    }
}

/// The running totals of a stream. They tell what a range of batches held after all its copies are gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamTotals {
    /// The sum of the tap's byte counters.
    pub byte_count: u128,
    /// From the start of the earliest slice with a record to the end of the latest.
    pub time_ms: Range<u64>,
    pub late_block_count: u64,
    /// The longest distance from the start of a late block's slice to `time_ms.end` at that block.
    pub max_lateness_ms: u64,
    /// Long parts of `time_ms` without any record, so that one with a wrong date does not widen the marks of a loss.
    #[serde(with = "crate::since_v5")]
    pub gaps_ms: SequenceSet,
}

impl StreamTotals {
    /// Returns the earliest start of a next record that is no later than one before it, if the stream had late ones.
    /// The control state knows the lateness only in whole intervals.
    pub fn find_late_from_ms(&self) -> Option<u64> {
        (self.late_block_count > 0).then(|| {
            self.time_ms
                .end
                .saturating_sub(self.max_lateness_ms.next_multiple_of(INTERVAL_MS))
        })
    }

    fn update_gaps(&mut self, slice_ms: Range<u64>) {
        let outer_gaps_ms = [slice_ms.end..self.time_ms.start, self.time_ms.end..slice_ms.start];
        let is_long = |gap_ms: &Range<u64>| gap_ms.start + MIN_GAP_MS <= gap_ms.end;
        if !self.time_ms.is_empty() && outer_gaps_ms.iter().any(is_long) || self.gaps_ms.contains(slice_ms.start) {
            let remaining_ms = self.gaps_ms.difference(&slice_ms.into());
            let gaps_ms = remaining_ms.ranges().iter().cloned().chain(outer_gaps_ms);
            let mut gaps_ms = Vec::from_iter(gaps_ms.filter(is_long));
            gaps_ms.sort_by_key(|gap_ms| gap_ms.end - gap_ms.start);
            self.gaps_ms = gaps_ms.into_iter().rev().take(MAX_GAP_COUNT).collect();
        }
    }

    pub(crate) fn add_block(&mut self, block: &BlockInfo) {
        self.update_gaps(block.slice_start_ms..block.slice_start_ms + SLICE_MS);
        let start_ms = if self.time_ms.is_empty() {
            block.slice_start_ms
        } else {
            self.time_ms.start
        };
        self.time_ms = start_ms.min(block.slice_start_ms)..self.time_ms.end.max(block.slice_start_ms + SLICE_MS);
        self.byte_count += block.counters.bytes;
        if block.is_late {
            self.late_block_count += 1;
            self.max_lateness_ms = self.max_lateness_ms.max(self.time_ms.end - block.slice_start_ms);
        }
    }
}

/// States that the batches `0..batch_count` of a stream are saved, and where its source continues after them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedPrefix {
    pub batch_count: u64,
    pub watermark_ms: u64,
    pub source_position: Bytes,
    pub cumulative_quality: SourceQuality,
    pub totals: StreamTotals,
}

impl SavedPrefix {
    /// Returns the prefix whose last batch has `sequence` and `header`.
    pub fn from_last_batch(sequence: u64, header: &BatchHeader) -> Self {
        let source_position = header.source_position.clone();
        Self {
            batch_count: sequence + 1,
            watermark_ms: header.watermark_ms,
            source_position,
            cumulative_quality: header.cumulative_quality,
            totals: header.totals.clone(),
        }
    }

    /// Replaces this prefix if `other` is longer.
    pub fn extend_to(&mut self, other: &Self) {
        if other.batch_count > self.batch_count {
            *self = other.clone();
        }
    }
}
