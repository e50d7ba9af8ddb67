//! The entries of a history. They serialize to JSON, so that separate processes can record them.

use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_record::{BatchHeader, Digest, NodeId, StreamId, TapCounters};
use splitpath_report::HourReport;
use splitpath_tap::TapEvent;
use std::collections::BTreeMap;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedEvent {
    /// On a clock that all recording processes share.
    pub time_ms: u64,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    StreamOpened {
        tap: String,
        stream: StreamId,
        resume_point: ResumePoint,
    },
    BatchSent {
        stream: StreamId,
        sequence: u64,
        batch: SentBatch,
    },
    Acknowledged {
        stream: StreamId,
        node: NodeId,
        synced_until: u64,
    },
    BatchSaved {
        stream: StreamId,
        sequence: u64,
    },
    /// An operator is about to retire the tap, so hours may be published without its watermark.
    RetirementRequested {
        tap: String,
    },
    /// An operator is about to move records, so `to_taps` may get added bytes.
    MoveRequested {
        to_taps: Vec<String>,
    },
    /// The response to a query, sent at `requested_at_ms`, for the latest version of every hour or for all versions.
    ReportsRead {
        requested_at_ms: u64,
        reports: Vec<HourReport>,
    },
}

/// A point in a tap's source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumePoint {
    pub watermark_ms: u64,
    /// A hash of the source position.
    pub position_hash: u64,
}

impl ResumePoint {
    pub fn new(watermark_ms: u64, source_position: &[u8]) -> Self {
        let digest = Digest::from_content(source_position);
        Self {
            watermark_ms,
            position_hash: u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentBatch {
    pub end: ResumePoint,
    /// By the start of the hour.
    pub counters: BTreeMap<u64, HourCounters>,
}

/// A tap's own counters for one hour.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HourCounters {
    pub total: TapCounters,
    /// The part of `total.bytes` that was behind the tap's watermark.
    pub late_bytes: u128,
}

impl From<&BatchHeader> for SentBatch {
    fn from(header: &BatchHeader) -> Self {
        let mut counters: BTreeMap<u64, HourCounters> = BTreeMap::new();
        for block in &header.blocks {
            let hour = counters.entry(align_down(block.slice_start_ms, HOUR_MS)).or_default();
            hour.total += block.counters;
            hour.late_bytes += if block.is_late { block.counters.bytes } else { 0 };
        }
        Self {
            end: ResumePoint::new(header.watermark_ms, &header.source_position),
            counters,
        }
    }
}

impl Event {
    /// Converts what the observer of the tap `tap_name` received.
    pub fn from_tap_event(tap_name: &str, event: TapEvent) -> Self {
        match event {
            TapEvent::StreamOpened { stream, resume_point } => {
                let resume_point = ResumePoint::new(resume_point.watermark_ms, &resume_point.source_position);
                Self::StreamOpened {
                    tap: tap_name.to_owned(),
                    stream,
                    resume_point,
                }
            }
            TapEvent::BatchSent {
                stream,
                sequence,
                batch,
            } => Self::BatchSent {
                stream,
                sequence,
                batch: (&batch.header).into(),
            },
            TapEvent::Acknowledged {
                stream,
                node,
                synced_until,
            } => Self::Acknowledged {
                stream,
                node,
                synced_until,
            },
            TapEvent::BatchSaved { stream, sequence, .. } => Self::BatchSaved { stream, sequence },
        }
    }
}
