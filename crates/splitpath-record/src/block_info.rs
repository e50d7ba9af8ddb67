//! What a batch header says about each block.

use crate::time::{MINUTE_MS, align_down};
use crate::{DirectionBytes, MinuteBytes};
use serde::{Deserialize, Serialize};

/// Describes the records of one batch that start in one slice and are either all on time or all late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockInfo {
    pub slice_start_ms: u64,
    /// The records start before the watermark of the tap's previous batch.
    pub is_late: bool,
    /// The encoded size in bytes.
    pub length: u32,
    /// CRC-32 (IEEE) of the encoded block.
    pub checksum: u32,
    pub record_count: u32,
    /// Counted by the tap before it encoded the records.
    pub counters: TapCounters,
    /// The part of `counters.bytes` that is not exact.
    pub estimated_bytes: u128,
    #[serde(with = "crate::since_v5")]
    pub minute_bytes: MinuteBytes,
}

impl BlockInfo {
    /// Returns the start and the bytes of each minute that has any. They sum to `counters.bytes`.
    pub fn iter_minutes(&self) -> impl Iterator<Item = (u64, DirectionBytes)> + use<> {
        let starts_ms = (align_down(self.slice_start_ms, MINUTE_MS)..).step_by(MINUTE_MS as usize);
        let minutes = starts_ms.zip(self.minute_bytes.complete_minutes(self.counters.bytes));
        minutes.filter(|(_, bytes)| *bytes != DirectionBytes::default())
    }
}

/// The counters that a tap keeps itself. Reports are checked against them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapCounters {
    pub bytes: u128,
    pub packets: u128,
    /// The part of `bytes` in records without a packet count, to which no framing can be added.
    #[serde(with = "crate::since_v5")]
    pub bytes_without_packets: u128,
}

impl std::ops::AddAssign for TapCounters {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.packets += other.packets;
        self.bytes_without_packets += other.bytes_without_packets;
    }
}

/// Saturates, so that an error shows as a mismatch with the rows and blocks the publication.
impl std::ops::SubAssign for TapCounters {
    fn sub_assign(&mut self, other: Self) {
        *self = Self {
            bytes: self.bytes.saturating_sub(other.bytes),
            packets: self.packets.saturating_sub(other.packets),
            bytes_without_packets: self.bytes_without_packets.saturating_sub(other.bytes_without_packets),
        };
    }
}
