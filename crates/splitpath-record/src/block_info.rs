//! What a batch header says about each block.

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
