//! Finds the entry that may hold the other half of a record's flow.

use crate::Record;

pub(super) const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The part of a slot that holds an entry index. The other bits hold part of the key's hash.
const ENTRY_INDEX_MASK: u32 = (1 << 20) - 1;
const MIN_SLOT_BITS: u32 = 12;
const MAX_SLOT_BITS: u32 = 17;
/// With this many slots per entry between two halves, about 3% of first halves are overwritten before the second.
const SLOTS_PER_DISTANCE: u64 = 32;

/// A direct-mapped table of the latest entry for each key hash. A collision only leaves two halves unpaired.
///
/// The part in use follows the distance between halves, so that it stays in the CPU cache on all but busy links.
pub(super) struct PairingTable {
    slots: Vec<u32>,
    slot_bits: u32,
    pair_count: u64,
    total_distance: u64,
}

impl Default for PairingTable {
    fn default() -> Self {
        Self { slots: vec![0; 1 << MIN_SLOT_BITS], slot_bits: MIN_SLOT_BITS, pair_count: 0, total_distance: 0 }
    }
}

impl PairingTable {
    /// Stores `entry_index` for the key of `record`, and returns the index stored before. The caller must check that
    /// the result is in range and that its entry has the same key.
    #[inline(always)]
    pub fn replace_entry(&mut self, record: &Record, entry_index: usize) -> usize {
        let [source, destination] = [&record.source, &record.destination]
            .map(|endpoint| u128::from_be_bytes(endpoint.address.0) as u64 ^ u64::from(endpoint.port) << 32);
        let hash = source.wrapping_add(destination).wrapping_mul(HASH_MULTIPLIER);
        let hash_tag = (hash >> 14) as u32 & !ENTRY_INDEX_MASK;
        let slot = &mut self.slots[(hash >> (u64::BITS - self.slot_bits)) as usize];
        (std::mem::replace(slot, hash_tag | entry_index as u32 & ENTRY_INDEX_MASK) ^ hash_tag) as usize
    }

    /// Counts a pair whose first half was added `distance` entries ago.
    #[inline(always)]
    pub fn count_pair(&mut self, distance: usize) {
        self.pair_count += 1;
        self.total_distance += distance as u64;
    }

    /// Sizes the table for the pairs counted since the last call. Earlier entries may no longer be found.
    pub fn adjust_size(&mut self) {
        if let Some(mean_distance) = self.total_distance.checked_div(self.pair_count) {
            self.slot_bits =
                (mean_distance * SLOTS_PER_DISTANCE).next_power_of_two().ilog2().clamp(MIN_SLOT_BITS, MAX_SLOT_BITS);
            self.slots.resize(1 << self.slot_bits, 0);
            (self.pair_count, self.total_distance) = (0, 0);
        }
    }
}
