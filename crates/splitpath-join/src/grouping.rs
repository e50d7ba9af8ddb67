//! Finds the items of one partition that have equal fingerprints.
//!
//! Most entries of a slice hold a whole flow and match nothing. Two bitmaps identify those without a hash table, and
//! only the remaining candidates are sorted.

use crate::key::Fingerprint;
use crate::live_flows::REMOVED;

/// The bitmaps have between 1 and 2 times this many bits per entry of the slice.
const FILTER_BITS_PER_ENTRY: usize = 64;
const MIN_FILTER_BITS: usize = 4096;
const MAX_FILTER_BITS: usize = 1 << 24;

/// An entry or a live flow.
#[derive(Clone, Copy, Default)]
pub(crate) struct Item {
    pub fingerprint: Fingerprint,
    /// The caller's number for the column of fingerprints that holds the item.
    pub column_index: u32,
    /// The item's index in that column.
    pub item_index: u32,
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
    items: Vec<Item>,
    candidates: Vec<Item>,
    sort_keys: Vec<u64>,
}

impl Grouper {
    /// The first `slice_column_count` of `columns` are the entries of the slice. Returns those entries and the other
    /// items that share a fingerprint with one, and the number of leading items that are known to share with none.
    /// The remaining items are sorted by fingerprint, and each group starts with an entry of the slice.
    #[inline(never)]
    pub fn group_items<'a>(
        &mut self,
        columns: impl Iterator<Item = &'a [Fingerprint]> + Clone,
        slice_column_count: usize,
    ) -> (&mut [Item], usize) {
        let slice_columns = columns.clone().take(slice_column_count);
        let entry_count: usize = slice_columns.clone().map(<[_]>::len).sum();
        let bit_count =
            (entry_count * FILTER_BITS_PER_ENTRY).next_power_of_two().clamp(MIN_FILTER_BITS, MAX_FILTER_BITS);
        self.filter.clear();
        self.filter.resize(bit_count / 64, FilterWord::default());
        let filter = &mut self.filter[..];
        for column in slice_columns.clone() {
            for &fingerprint in column {
                let (word, mask) = locate_bit(filter, fingerprint);
                word.shared_bits |= word.present_bits & mask;
                word.present_bits |= mask;
            }
        }
        // The first `entry_count` candidates are reserved for entries of the slice, so that those sort first.
        self.candidates.resize(entry_count, Item::default());
        for (column_index, column) in (0..).zip(columns).skip(slice_column_count) {
            for (item_index, &fingerprint) in (0..).zip(column) {
                let (word, mask) = locate_bit(filter, fingerprint);
                if word.present_bits & mask != 0 && fingerprint != REMOVED {
                    word.shared_bits |= mask;
                    self.candidates.push(Item { fingerprint, column_index, item_index });
                }
            }
        }
        self.items.resize(entry_count, Item::default());
        let (mut unique_count, mut shared_count) = (0, 0);
        for (column_index, column) in (0..).zip(slice_columns) {
            for (item_index, &fingerprint) in (0..).zip(column) {
                let (word, mask) = locate_bit(filter, fingerprint);
                // Writing to both lists avoids an unpredictable branch.
                let item = Item { fingerprint, column_index, item_index };
                (self.items[unique_count], self.candidates[shared_count]) = (item, item);
                unique_count += usize::from(word.shared_bits & mask == 0);
                shared_count += usize::from(word.shared_bits & mask != 0);
            }
        }
        self.items.truncate(unique_count);
        self.append_groups(shared_count, entry_count);
        (&mut self.items, unique_count)
    }

    /// Sorts the candidates, without the unused ones from `shared_count` to `entry_count`, and appends the groups
    /// that have an entry of the slice to the items.
    fn append_groups(&mut self, shared_count: usize, entry_count: usize) {
        let indexes = (0..shared_count).chain(entry_count..self.candidates.len());
        self.sort_keys.clear();
        self.sort_keys.extend(indexes.map(|index| u64::from(self.candidates[index].fingerprint) << 32 | index as u64));
        self.sort_keys.sort_unstable();
        let mut slice_fingerprint = REMOVED;
        for &sort_key in &self.sort_keys {
            let index = sort_key as u32 as usize;
            let item = self.candidates[index];
            slice_fingerprint =
                std::hint::select_unpredictable(index < shared_count, item.fingerprint, slice_fingerprint);
            let item_count = self.items.len() + usize::from(item.fingerprint == slice_fingerprint);
            self.items.push(item);
            self.items.truncate(item_count);
        }
    }
}

/// The length of `filter` is a power of two.
#[inline(always)]
fn locate_bit(filter: &mut [FilterWord], fingerprint: Fingerprint) -> (&mut FilterWord, u64) {
    (&mut filter[(fingerprint as usize / 64) & (filter.len() - 1)], 1 << (fingerprint % 64))
}
