//! The interface between a tap's sender and its input.

use crate::BatchBuilder;
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A resumable sequence of records. Its methods may block, so the sender calls them on a blocking thread.
pub trait Source: Send {
    /// Continues after the last saved batch, which had `position` and `watermark_ms`. Called before the first read,
    /// and again if unsaved batches are discarded. `position` is empty and `watermark_ms` is 0 for a new tap.
    fn resume_from(&mut self, position: &[u8], watermark_ms: u64) -> Result<()>;

    /// Pushes up to about `max_record_count` records into `builder`. A live source waits at most 100 ms for input.
    fn read_records(&mut self, builder: &mut BatchBuilder, max_record_count: usize) -> Result<SourceProgress>;

    /// Reports that all records up to `position` are saved, so that a spool can delete them.
    fn release_saved(&mut self, _position: &[u8]) -> Result<()> {
        Ok(())
    }
}

/// The state of a source after a read.
#[derive(Clone, Debug, Default)]
pub struct SourceProgress {
    /// The number of records that this read pushed, before interval cuts.
    pub record_count: u64,
    /// The source has no more records with `start_ms` below this.
    pub watermark_ms: u64,
    /// Identifies the next unread record. Opaque to everything but the source.
    pub position: Bytes,
    /// The defects that this read found.
    pub quality: SourceQuality,
    /// The fraction of a finite source that has been read, from 0 to 1.
    pub completed_fraction: Option<f64>,
    pub is_finished: bool,
}

/// Counters of input that a tap could not count exactly. Of two cumulative values, the greater is the later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SourceQuality {
    pub rejected_records: u64,
    /// The `bytes` values of the rejected records, where readable.
    pub rejected_bytes: u128,
    pub sequence_gaps: u64,
    pub undecodable_sets: u64,
    pub socket_drops: u64,
    /// Steps of the tap's clock. Each holds the watermark until the clock returns or the tap restarts.
    pub clock_steps: u64,
    /// Counted bytes that are not exact. A source leaves this 0 and sets `Record::is_estimate`.
    pub estimated_bytes: u128,
}

impl std::ops::AddAssign for SourceQuality {
    fn add_assign(&mut self, other: Self) {
        self.rejected_records += other.rejected_records;
        self.rejected_bytes += other.rejected_bytes;
        self.sequence_gaps += other.sequence_gaps;
        self.undecodable_sets += other.undecodable_sets;
        self.socket_drops += other.socket_drops;
        self.clock_steps += other.clock_steps;
        self.estimated_bytes += other.estimated_bytes;
    }
}
