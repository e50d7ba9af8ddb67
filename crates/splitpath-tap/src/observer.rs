//! What a tap reports while it runs and when it returns.

use splitpath_record::{Batch, BatchHeader, NodeId, StreamId, TapCounters};
use splitpath_storage::protocol::SavedPrefix;
use std::sync::Arc;
use std::time::Duration;

/// Receives the events of one run, in order. It runs on the sender's task, so it must not block.
pub type TapObserver = Arc<dyn Fn(TapEvent) + Send + Sync>;

#[derive(Clone, Copy, Debug)]
pub enum TapEvent<'a> {
    /// The source resumes at the position and watermark of `resume_point`.
    StreamOpened {
        stream: StreamId,
        resume_point: &'a SavedPrefix,
    },
    /// The batch has its name, and is about to be sent for the first time.
    BatchSent {
        stream: StreamId,
        sequence: u64,
        batch: &'a Batch,
    },
    /// `node` has synced every batch from the saved prefix up to `synced_until`, exclusive.
    Acknowledged {
        stream: StreamId,
        node: NodeId,
        synced_until: u64,
    },
    /// Two nodes have acknowledged the batch, and the tap drops it.
    BatchSaved {
        stream: StreamId,
        sequence: u64,
        header: &'a BatchHeader,
        /// The number of source records, before interval cuts.
        record_count: u64,
        /// Measured from the scheduled send, so it includes any time that the tap was behind its schedule.
        latency: Duration,
        /// How long its oldest input had waited in a spool before that.
        input_age: Duration,
        completed_fraction: Option<f64>,
    },
}

/// What one run saved. Earlier runs of the tap are not included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TapSummary {
    pub batch_count: u64,
    /// The number of source records, before interval cuts.
    pub record_count: u64,
    /// The number of records behind the tap's watermark, after interval cuts.
    pub late_record_count: u64,
    /// The encoded size of one copy.
    pub payload_bytes: u64,
    pub counters: TapCounters,
    /// The tap's saved watermark.
    pub watermark_ms: u64,
    pub max_latency: Duration,
}

impl TapSummary {
    pub(crate) fn add_batch(&mut self, header: &BatchHeader, record_count: u64, latency: Duration) {
        self.batch_count += 1;
        self.record_count += record_count;
        self.watermark_ms = header.watermark_ms;
        self.max_latency = self.max_latency.max(latency);
        for block in &header.blocks {
            self.late_record_count += if block.is_late {
                u64::from(block.record_count)
            } else {
                0
            };
            self.payload_bytes += u64::from(block.length);
            self.counters += block.counters;
        }
    }
}
