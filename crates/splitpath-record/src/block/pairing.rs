//! Finds the entry that may hold the other half of a record's flow, and decides how long entries wait for it.

use crate::Record;

pub(super) const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The part of a slot that holds an entry index. The other bits hold part of the key's hash.
const ENTRY_INDEX_MASK: u32 = (1 << 20) - 1;
const MIN_WINDOW_LOG2: usize = 8;
const MAX_WINDOW_LOG2: usize = 15;
/// With 16 slots per entry of the window, about 2% of first halves are overwritten before the second arrives.
const SLOTS_PER_ENTRY_LOG2: usize = 4;
const MAX_SLOT_COUNT_LOG2: usize = 17;
const COVERED_PAIR_PERCENT: u64 = 98;
/// One batch in this many uses the largest window, to measure the distance between halves.
const MEASUREMENT_PERIOD: u64 = 64;

/// Returns a hash that is equal for the two directions of a connection.
#[inline(always)]
pub(super) fn hash_key(record: &Record) -> u64 {
    let [source, destination] = [&record.source, &record.destination]
        .map(|endpoint| u128::from_be_bytes(endpoint.address.0) as u64 ^ u64::from(endpoint.port) << 32);
    source.wrapping_add(destination).wrapping_mul(HASH_MULTIPLIER)
}

/// A direct-mapped table of the latest entry for each key hash. A collision only leaves two halves unpaired.
///
/// The window and the table are as small as the measured distances allow, so that they stay in the CPU cache.
pub(super) struct PairingTable {
    slots: Box<[u32; 1 << MAX_SLOT_COUNT_LOG2]>,
    slot_mask: usize,
    window_entry_count: usize,
    batch_count: u64,
    /// The pairs of the current batch, by the bit length of the number of entries between their halves.
    pair_counts: [u64; usize::BITS as usize + 1],
}

impl Default for PairingTable {
    fn default() -> Self {
        let slots = vec![0; 1 << MAX_SLOT_COUNT_LOG2].try_into().expect("the lengths are equal");
        Self {
            slots,
            slot_mask: usize::MAX,
            window_entry_count: 1 << MAX_WINDOW_LOG2,
            batch_count: 0,
            pair_counts: [0; _],
        }
    }
}

impl PairingTable {
    /// Returns the slot index and the hash tag for `key_hash`.
    #[inline(always)]
    fn locate_key(&self, key_hash: u64) -> (usize, u32) {
        (
            (key_hash >> (64 - MAX_SLOT_COUNT_LOG2)) as usize & self.slot_mask,
            (key_hash >> 14) as u32 & !ENTRY_INDEX_MASK,
        )
    }

    /// Returns the latest entry index stored for `key_hash`. The caller must check that it is in range and that its
    /// entry has the same key.
    #[inline(always)]
    pub fn get_candidate(&self, key_hash: u64) -> usize {
        let (slot_index, hash_tag) = self.locate_key(key_hash);
        (self.slots[slot_index] ^ hash_tag) as usize
    }

    #[inline(always)]
    pub fn insert_entry(&mut self, key_hash: u64, entry_index: usize) {
        let (slot_index, hash_tag) = self.locate_key(key_hash);
        self.slots[slot_index] = hash_tag | entry_index as u32 & ENTRY_INDEX_MASK;
    }

    /// Returns whether the entries of the window exceed about half of a 1 MiB L2 cache.
    pub fn is_window_large(&self) -> bool {
        self.window_entry_count >= 4096
    }

    /// Counts a pair whose first half was added `distance` entries ago.
    #[inline(always)]
    pub fn count_pair(&mut self, distance: usize) {
        self.pair_counts[(usize::BITS - distance.leading_zeros()) as usize] += 1;
    }

    /// Returns the number of a block's latest entries that should stay unpacked.
    pub fn window_entry_count(&self) -> usize {
        self.window_entry_count
    }

    /// Chooses the window of the next batch.
    pub fn finish_batch(&mut self) {
        let pair_counts = std::mem::replace(&mut self.pair_counts, [0; _]);
        let count_covered = |window_log2: usize| pair_counts[..=window_log2].iter().sum::<u64>();
        let covers_pairs = |&window_log2: &usize| {
            count_covered(window_log2) * 100 >= count_covered(MAX_WINDOW_LOG2) * COVERED_PAIR_PERCENT
        };
        self.batch_count += 1;
        let window_log2 = match self.batch_count % MEASUREMENT_PERIOD {
            0 => MAX_WINDOW_LOG2,
            1 => (MIN_WINDOW_LOG2..MAX_WINDOW_LOG2).find(covers_pairs).unwrap_or(MAX_WINDOW_LOG2),
            _ => return,
        };
        self.window_entry_count = 1 << window_log2;
        self.slot_mask = (1 << (window_log2 + SLOTS_PER_ENTRY_LOG2)) - 1;
    }
}
