//! Pairs the opposite halves among the records of one block and address family.
//!
//! That precedes the sort, because the halves of a flow mostly arrive together, so their staged words share the CPU cache.

use super::staging::{SortItem, StagedView};
use std::hint::select_unpredictable;

pub(super) const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// A collision only leaves two halves unpaired.
const SLOT_COUNT: usize = 1 << 15;
/// A smaller block uses only this many slots for each record, so that it touches few pages.
const SLOTS_PER_RECORD: usize = 16;
/// The number of candidates by which prefetches run ahead.
const PREFETCH_DISTANCE: usize = 16;

/// The offsets of an entry's records in order of side, or that of its only record twice.
pub(super) type EntryOffsets = [u32; 2];

#[derive(Clone, Copy, Default)]
pub(super) struct HashedEntry {
    /// That of either record's `SortItem`.
    pub hash: u32,
    pub offsets: EntryOffsets,
}

pub(super) struct Pairing {
    /// For each hash, the latest unpaired item's hash, and its number in the high half. 0 if there is none.
    slots: Box<[u64; SLOT_COUNT]>,
    /// The number of the next item. It is never 0, and the slots of earlier calls have lower ones.
    next_number: u32,
    /// For each item, the number of an earlier one with its hash and the opposite side, or 0.
    partner_numbers: Vec<u32>,
    /// The indexes of two items with one hash and opposite sides.
    candidates: Vec<[u32; 2]>,
    is_paired: Vec<bool>,
    singles: Vec<HashedEntry>,
    pairs: Vec<HashedEntry>,
}

impl Default for Pairing {
    fn default() -> Self {
        Self {
            slots: vec![0; SLOT_COUNT].try_into().expect("the lengths are equal"),
            next_number: 1,
            partner_numbers: Vec::new(),
            candidates: Vec::new(),
            is_paired: Vec::new(),
            singles: Vec::new(),
            pairs: Vec::new(),
        }
    }
}

/// Returns the first `length` elements of `buffer`, whose values are arbitrary.
pub(super) fn reserve_prefix<T: Copy + Default>(buffer: &mut Vec<T>, length: usize) -> &mut [T] {
    if buffer.len() < length {
        buffer.resize(length, T::default());
    }
    &mut buffer[..length]
}

impl Pairing {
    /// Returns the entries of `items` that have one record, and those that have two.
    #[inline(never)]
    pub fn list_entries<const N: usize>(&mut self, items: &[SortItem], staged: StagedView) -> [&[HashedEntry]; 2] {
        if self.next_number > u32::MAX / 2 {
            self.slots.fill(0);
            self.next_number = 1;
        }
        let first_number = self.next_number;
        self.next_number += items.len() as u32;
        let partner_numbers = reserve_prefix(&mut self.partner_numbers, items.len());
        find_partners(items, first_number, &mut self.slots, partner_numbers);
        let candidates = reserve_prefix(&mut self.candidates, items.len() / 2 + 1);
        let mut candidate_count = 0;
        for (index, &number) in partner_numbers.iter().enumerate() {
            candidates[candidate_count] = [number.wrapping_sub(first_number), index as u32];
            candidate_count += usize::from(number != 0);
        }
        let candidates = &candidates[..candidate_count];
        let is_paired = reserve_prefix(&mut self.is_paired, items.len());
        is_paired.fill(false);
        let pairs = reserve_prefix(&mut self.pairs, candidate_count);
        let mut pair_count = 0;
        for (index, &[earlier, later]) in candidates.iter().enumerate() {
            for &item_index in candidates.get(index + PREFETCH_DISTANCE).into_iter().flatten() {
                staged.prefetch_record::<N>(items[item_index as usize].offset);
            }
            let [left, right] = [items[earlier as usize], items[later as usize]];
            if (staged.get_record::<N>(left.offset)).has_same_key(staged.get_record(right.offset)) {
                (is_paired[earlier as usize], is_paired[later as usize]) = (true, true);
                let offsets =
                    (u64::from(left.offset) | u64::from(right.offset) << 32).rotate_left(32 * (left.hash & 1));
                pairs[pair_count] = HashedEntry {
                    hash: left.hash,
                    offsets: [offsets as u32, (offsets >> 32) as u32],
                };
                pair_count += 1;
            }
        }
        let singles = reserve_prefix(&mut self.singles, items.len() - 2 * pair_count + 1);
        let mut single_count = 0;
        for (item, &is_paired) in items.iter().zip(&*is_paired) {
            singles[single_count] = HashedEntry {
                hash: item.hash,
                offsets: [item.offset; 2],
            };
            single_count += usize::from(!is_paired);
        }
        [&singles[..single_count], &pairs[..pair_count]]
    }
}

/// No store's address depends on a slot's content. The next load of a slot would wait for it, and the cache misses would
/// not overlap.
#[inline(never)]
fn find_partners(items: &[SortItem], first_number: u32, slots: &mut [u64; SLOT_COUNT], partner_numbers: &mut [u32]) {
    let slot_mask = ((items.len() * SLOTS_PER_RECORD).next_power_of_two() - 1) % SLOT_COUNT;
    for (index, (item, partner_number)) in items.iter().zip(partner_numbers).enumerate() {
        let slot = &mut slots[(item.hash >> 1) as usize & slot_mask];
        let (number, previous_number) = (first_number + index as u32, (*slot >> u32::BITS) as u32);
        let is_partner = (*slot as u32 ^ item.hash == 1) & (previous_number >= first_number);
        *slot = select_unpredictable(is_partner, 0, u64::from(number) << u32::BITS | u64::from(item.hash));
        *partner_number = select_unpredictable(is_partner, previous_number, 0);
    }
}
