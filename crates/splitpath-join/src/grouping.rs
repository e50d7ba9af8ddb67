//! Finds the items of some partitions that have equal fingerprints.
//!
//! Most entries of a slice hold a whole flow and match nothing. Two bitmaps identify those without a hash table, and
//! only the remaining candidates are sorted.

use crate::key::Fingerprint;
use crate::live_flows::REMOVED;
use crate::prefetch::prefetch_front;
use std::ops::Range;

/// The bitmaps have between 1 and 2 times this many bits per entry of the slice.
const FILTER_BITS_PER_ENTRY: usize = 64;
const MIN_FILTER_BITS: usize = 4096;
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
pub(crate) struct Column<'a> {
    pub source_index: u32,
    first_item_index: u32,
    fingerprints: &'a [Fingerprint],
}

impl<'a> Column<'a> {
    /// Returns the column of the `items` of a source that has `fingerprints`.
    pub fn new(source_index: u32, fingerprints: &'a [Fingerprint], items: Range<usize>) -> Self {
        Self { source_index, first_item_index: items.start as u32, fingerprints: &fingerprints[items] }
    }

    #[inline(always)]
    fn iter_items(self) -> impl Iterator<Item = Item> {
        self.fingerprints.iter().enumerate().map(move |(index, &fingerprint)| Item {
            fingerprint,
            source_index: self.source_index,
            item_index: self.first_item_index + index as u32,
        })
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
    sort_keys: Vec<u64>,
}

impl Grouper {
    /// The first `slice_column_count` of `columns` are the entries of the slice. Appends to `matches` every set of
    /// two or more items with equal fingerprints that has such an entry. That entry comes first in its set.
    #[inline(never)]
    pub fn find_matches(&mut self, columns: &[Column], slice_column_count: usize, matches: &mut Vec<Item>) {
        let (slice_columns, probed_columns) = columns.split_at(slice_column_count);
        let entry_count: usize = slice_columns.iter().map(|column| column.fingerprints.len()).sum();
        let bit_count =
            (entry_count * FILTER_BITS_PER_ENTRY).next_power_of_two().clamp(MIN_FILTER_BITS, MAX_FILTER_BITS);
        self.filter.clear();
        self.filter.resize(bit_count / 64, FilterWord::default());
        let filter = &mut self.filter[..];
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
        // The first `entry_count` candidates are reserved for entries of the slice, so that those sort first.
        self.candidates.resize(entry_count, Item::default());
        for column in probed_columns {
            upcoming_columns.next();
            for item in column.iter_items() {
                let (word, mask) = locate_bit(filter, item.fingerprint);
                if word.present_bits & mask != 0 && item.fingerprint != REMOVED {
                    word.shared_bits |= mask;
                    self.candidates.push(item);
                }
            }
        }
        let mut shared_count = 0;
        for column in slice_columns {
            for item in column.iter_items() {
                let (word, mask) = locate_bit(filter, item.fingerprint);
                // An unconditional write avoids an unpredictable branch.
                self.candidates[shared_count] = item;
                shared_count += usize::from(word.shared_bits & mask != 0);
            }
        }
        let indexes = (0..shared_count).chain(entry_count..self.candidates.len());
        self.sort_keys.clear();
        self.sort_keys.extend(indexes.map(|index| u64::from(self.candidates[index].fingerprint) << 32 | index as u64));
        self.sort_keys.sort_unstable();
        for equal in self.sort_keys.chunk_by(|left, right| left >> 32 == right >> 32).filter(|equal| equal.len() > 1) {
            matches.extend(equal.iter().map(|&sort_key| self.candidates[sort_key as u32 as usize]));
        }
    }
}

/// The length of `filter` is a power of two.
#[inline(always)]
fn locate_bit(filter: &mut [FilterWord], fingerprint: Fingerprint) -> (&mut FilterWord, u64) {
    (&mut filter[(fingerprint as usize / 64) & (filter.len() - 1)], 1 << (fingerprint % 64))
}
