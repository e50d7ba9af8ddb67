//! Frozen types of cluster version 1 (commit a523f5e), and their conversions. Only the conversions may change.

use crate::time::{HOUR_MS, INTERVAL_MS, SLICE_MS, align_down};
use crate::{BatchHeader, BlockInfo, DatedQuality, SavedPrefix, SourceQuality, StreamTotals, TapCounters};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceQualityV1 {
    pub rejected_records: u64,
    pub rejected_bytes: u128,
    pub sequence_gaps: u64,
    pub undecodable_sets: u64,
    pub socket_drops: u64,
    pub clock_steps: u64,
    pub estimated_bytes: u128,
}

#[derive(Default, Deserialize)]
pub struct BatchHeaderV1 {
    pub watermark_ms: u64,
    pub source_position: Bytes,
    pub quality: SourceQualityV1,
    pub cumulative_quality: SourceQualityV1,
    pub totals: StreamTotalsV1,
    pub blocks: Vec<BlockInfoV1>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapCountersV1 {
    bytes: u128,
    packets: u128,
}

#[derive(Deserialize)]
pub struct BlockInfoV1 {
    slice_start_ms: u64,
    is_late: bool,
    length: u32,
    checksum: u32,
    record_count: u32,
    counters: TapCountersV1,
    estimated_bytes: u128,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct StreamTotalsV1 {
    byte_count: u128,
    time_ms: Range<u64>,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct SavedPrefixV1 {
    pub batch_count: u64,
    pub watermark_ms: u64,
    pub source_position: Bytes,
    pub cumulative_quality: SourceQualityV1,
    pub totals: StreamTotalsV1,
}

impl std::ops::AddAssign for SourceQualityV1 {
    fn add_assign(&mut self, other: Self) {
        *self = Self::from_shared_counters([*self, other].into_iter().map(SourceQuality::from).sum());
    }
}

impl SourceQualityV1 {
    /// Returns those counters of `quality` that version 1 has too.
    pub fn from_shared_counters(quality: SourceQuality) -> Self {
        let SourceQuality {
            rejected_records,
            rejected_bytes,
            sequence_gaps,
            undecodable_sets,
            ..
        } = quality;
        let SourceQuality {
            socket_drops,
            clock_steps,
            estimated_bytes,
            ..
        } = quality;
        Self {
            rejected_records,
            rejected_bytes,
            sequence_gaps,
            undecodable_sets,
            socket_drops,
            clock_steps,
            estimated_bytes,
        }
    }
}

impl From<SourceQualityV1> for SourceQuality {
    fn from(old: SourceQualityV1) -> Self {
        Self {
            rejected_records: old.rejected_records,
            rejected_bytes: old.rejected_bytes,
            sequence_gaps: old.sequence_gaps,
            undecodable_sets: old.undecodable_sets,
            socket_drops: old.socket_drops,
            clock_steps: old.clock_steps,
            estimated_bytes: old.estimated_bytes,
            ..Self::default()
        }
    }
}

impl From<BatchHeaderV1> for BatchHeader {
    fn from(old: BatchHeaderV1) -> Self {
        // Stored plans expect the defects in exactly this slice: another one could count them twice, or never.
        let last_slice_ms = old.blocks.iter().map(|block| block.slice_start_ms).max();
        let watermark_slice_ms = (old.watermark_ms > 0).then(|| align_down(old.watermark_ms, SLICE_MS));
        let slice_ms = last_slice_ms.into_iter().chain(watermark_slice_ms).min().unwrap_or(0);
        let dated = DatedQuality {
            time_ms: slice_ms..slice_ms + SLICE_MS,
            quality: old.quality.into(),
        };
        // That release dated a loss only by its hour.
        let [hour_ms, interval_ms] = [HOUR_MS, INTERVAL_MS].map(|period_ms| align_down(slice_ms, period_ms));
        let has_loss = dated.quality.has_loss();
        let marks = [hour_ms..interval_ms, interval_ms + INTERVAL_MS..hour_ms + HOUR_MS]
            .into_iter()
            .filter(|time_ms| has_loss && !time_ms.is_empty())
            .map(|time_ms| DatedQuality {
                time_ms,
                quality: SourceQuality::new_mark(),
            });
        let dated = (old.quality != SourceQualityV1::default()).then_some(dated);
        Self {
            watermark_ms: old.watermark_ms,
            source_position: old.source_position,
            quality: dated.into_iter().chain(marks).collect(),
            cumulative_quality: old.cumulative_quality.into(),
            totals: old.totals.into(),
            blocks: old.blocks.into_iter().map(Into::into).collect(),
            evidence: <_>::default(),
        }
    }
}

impl From<BlockInfoV1> for BlockInfo {
    fn from(old: BlockInfoV1) -> Self {
        let BlockInfoV1 {
            slice_start_ms,
            is_late,
            length,
            checksum,
            record_count,
            counters,
            estimated_bytes,
        } = old;
        Self {
            slice_start_ms,
            is_late,
            length,
            checksum,
            record_count,
            counters: counters.into(),
            estimated_bytes,
            minute_bytes: Default::default(),
        }
    }
}

impl From<TapCountersV1> for TapCounters {
    fn from(TapCountersV1 { bytes, packets }: TapCountersV1) -> Self {
        Self {
            bytes,
            packets,
            bytes_without_packets: 0,
        }
    }
}

impl From<TapCounters> for TapCountersV1 {
    fn from(TapCounters { bytes, packets, .. }: TapCounters) -> Self {
        Self { bytes, packets }
    }
}

impl std::ops::AddAssign for TapCountersV1 {
    fn add_assign(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.packets += other.packets;
    }
}

impl From<StreamTotalsV1> for StreamTotals {
    fn from(StreamTotalsV1 { byte_count, time_ms }: StreamTotalsV1) -> Self {
        // Lateness was not recorded, so every batch with bytes may have had a late block of any earlier time.
        Self {
            late_block_count: byte_count as u64,
            max_lateness_ms: time_ms.end - time_ms.start,
            byte_count,
            time_ms,
            ..Self::default()
        }
    }
}

impl StreamTotals {
    /// Returns whether these totals have the placeholders of the conversion from version 1.
    pub fn is_converted(&self) -> bool {
        self.byte_count > 0
            && self.late_block_count == self.byte_count as u64
            && self.max_lateness_ms == self.time_ms.end - self.time_ms.start
    }
}

impl From<SavedPrefixV1> for SavedPrefix {
    fn from(old: SavedPrefixV1) -> Self {
        Self {
            batch_count: old.batch_count,
            watermark_ms: old.watermark_ms,
            source_position: old.source_position,
            cumulative_quality: old.cumulative_quality.into(),
            totals: old.totals.into(),
        }
    }
}
