//! Finds the items of some partitions that have equal fingerprints.
//!
//! Most entries of a slice hold a whole flow and match nothing. Two bitmaps identify those without a hash table, and
//! only the remaining candidates go through one.

use crate::key::Fingerprint;
use crate::live_flows::REMOVED;
use crate::prefetch::prefetch_front;
use std::ops::Range;

/// The bitmaps have between 1 and 2 times this many bits per entry of the slice.
const FILTER_BITS_PER_ENTRY: usize = 64;
const SLOTS_PER_CANDIDATE: usize = 4;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const MIN_FILTER_BITS: usize = 1024;
const MAX_FILTER_BITS: usize = 1 << 24;

/// An entry or a live flow.
#[derive(Clone, Copy, Default)]
pub(crate) struct Item {
    pub fingerprint: Fingerprint,
    /// The caller's number for the frame or run that holds the item.
    pub source_index: u32,
    /// The item's index in that source.
    pub item_index: u32,
}

/// The fingerprints of some partitions' items in one source.
#[derive(Clone, Copy)]
pub(crate) struct FingerprintColumn<'a> {
    pub source_index: u32,
    first_item_index: u32,
    fingerprints: &'a [Fingerprint],
}

impl<'a> FingerprintColumn<'a> {
    /// Returns the column of the `items` of a source that has `fingerprints`.
    pub fn new(source_index: u32, fingerprints: &'a [Fingerprint], items: Range<usize>) -> Self {
        Self {
            source_index,
            first_item_index: items.start as u32,
            fingerprints: &fingerprints[items],
        }
    }

    #[inline(always)]
    fn get_item(self, index: usize) -> Item {
        let item_index = self.first_item_index + index as u32;
        Item {
            fingerprint: self.fingerprints[index],
            source_index: self.source_index,
            item_index,
        }
    }
}

/// 64 bits of each bitmap.
#[derive(Clone, Copy, Default)]
struct FilterWord {
    /// A bit for the fingerprint of each entry of the slice.
    present_bits: u64,
    /// The subset of `present_bits` to which more than one item maps.
    shared_bits: u64,
}

#[derive(Default)]
pub(crate) struct Grouper {
    filter: Vec<FilterWord>,
    candidates: Vec<Item>,
    /// A linear-probing table of the latest candidate with each fingerprint: the fingerprint, then the index.
    slots: Vec<(Fingerprint, u32)>,
    /// For each candidate, the next one with its fingerprint. 0 ends the chain.
    next_indexes: Vec<u32>,
    /// The first candidate of each chain.
    first_indexes: Vec<u32>,
    unshared_entries: Vec<Item>,
    matches: Vec<Item>,
}

impl Grouper {
    /// The first `slice_column_count` of `columns` are the entries of the slice. Returns those whose fingerprint is
    /// unique, and every set of items with equal fingerprints that has such an entry, each in the order of `columns`.
    #[inline(never)]
    pub fn find_matches(&mut self, columns: &[FingerprintColumn], slice_column_count: usize) -> (&[Item], &[Item]) {
        let (slice_columns, probed_columns) = columns.split_at(slice_column_count);
        let entry_count: usize = slice_columns.iter().map(|column| column.fingerprints.len()).sum();
        let bit_count = (entry_count * FILTER_BITS_PER_ENTRY)
            .next_power_of_two()
            .clamp(MIN_FILTER_BITS, MAX_FILTER_BITS);
        self.filter.clear();
        self.filter.resize(bit_count / 64, FilterWord::default());
        let filter = &mut self.filter[..];
        // This replaces a bounds check for each access.
        assert!(!filter.is_empty(), "the filter has at least MIN_FILTER_BITS bits");
        let mut upcoming_columns = columns.iter().map(|column| prefetch_front(column.fingerprints));
        upcoming_columns.nth(1);
        for column in slice_columns {
            upcoming_columns.next();
            for &fingerprint in column.fingerprints {
                let (word, mask) = locate_bit(filter, fingerprint);
                word.shared_bits |= word.present_bits & mask;
                word.present_bits |= mask;
            }
        }
        // The first `entry_count` candidates are reserved for entries of the slice, so that those come first.
        self.candidates.resize(entry_count, Item::default());
        for column in probed_columns {
            upcoming_columns.next();
            // Few probes hit, so each chunk's results are collected without a branch.
            for (chunk_start, chunk) in (0..)
                .step_by(u64::BITS as usize)
                .zip(column.fingerprints.chunks(u64::BITS as usize))
            {
                let mut hit_bits = chunk.iter().rfold(0u64, |hit_bits, &fingerprint| {
                    let (word, mask) = locate_bit(filter, fingerprint);
                    2 * hit_bits + u64::from(word.present_bits & mask != 0)
                });
                while hit_bits != 0 {
                    let item = column.get_item(chunk_start + hit_bits.trailing_zeros() as usize);
                    hit_bits &= hit_bits - 1;
                    if item.fingerprint != REMOVED {
                        let (word, mask) = locate_bit(filter, item.fingerprint);
                        word.shared_bits |= mask;
                        self.candidates.push(item);
                    }
                }
            }
        }
        self.unshared_entries.resize(entry_count, Item::default());
        let (candidates, unshared_entries) = (&mut self.candidates[..], &mut self.unshared_entries[..]);
        let (mut shared_count, mut unshared_count) = (0, 0);
        for column in slice_columns {
            for item in (0..column.fingerprints.len()).map(|index| column.get_item(index)) {
                let (word, mask) = locate_bit(filter, item.fingerprint);
                // Unconditional writes avoid an unpredictable branch.
                (candidates[shared_count], unshared_entries[unshared_count]) = (item, item);
                unshared_count += usize::from(word.shared_bits & mask == 0);
                shared_count += usize::from(word.shared_bits & mask != 0);
            }
        }
        self.chain_candidates(shared_count, entry_count);
        self.unshared_entries.truncate(unshared_count);
        self.matches.clear();
        for &first_index in &self.first_indexes {
            let get_next = |&index: &u32| Some(self.next_indexes[index as usize]).filter(|&next| next != 0);
            let output = if get_next(&first_index).is_some() {
                &mut self.matches
            } else {
                &mut self.unshared_entries
            };
            output.extend(
                std::iter::successors(Some(first_index), get_next).map(|index| self.candidates[index as usize]),
            );
        }
        (&self.unshared_entries, &self.matches)
    }

    /// Links the candidates with equal fingerprints, apart from the unused ones from `shared_count` to `entry_count`.
    fn chain_candidates(&mut self, shared_count: usize, entry_count: usize) {
        let mask = (SLOTS_PER_CANDIDATE * shared_count).next_power_of_two() - 1;
        self.slots.clear();
        self.slots.resize(mask + 1, (REMOVED, 0));
        self.next_indexes.clear();
        self.next_indexes.resize(self.candidates.len(), 0);
        self.first_indexes.clear();
        for index in (0..shared_count).chain(entry_count..self.candidates.len()) {
            let fingerprint = self.candidates[index].fingerprint;
            // Candidates agree in the low bits, which the filter used, so all bits are mixed into the slot index.
            let mut slot_index = (u64::from(fingerprint).wrapping_mul(HASH_MULTIPLIER) >> 32) as usize & mask;
            while ![REMOVED, fingerprint].contains(&self.slots[slot_index].0) {
                slot_index = (slot_index + 1) & mask;
            }
            match self.slots[slot_index] {
                (REMOVED, _) if index >= shared_count => continue,
                (REMOVED, _) => self.first_indexes.push(index as u32),
                (_, previous_index) => self.next_indexes[previous_index as usize] = index as u32,
            }
            self.slots[slot_index] = (fingerprint, index as u32);
        }
    }
}

/// The length of `filter` is a power of two.
#[inline(always)]
fn locate_bit(filter: &mut [FilterWord], fingerprint: Fingerprint) -> (&mut FilterWord, u64) {
    (
        &mut filter[(fingerprint as usize / 64) & (filter.len() - 1)],
        1 << (fingerprint % 64),
    )
}
