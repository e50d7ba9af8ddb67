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

/// An entry or a live flow whose fingerprint may equal that of an entry of the slice.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub fingerprint: Fingerprint,
    /// The caller's number for the column of fingerprints that holds the item.
    pub column_index: u32,
    /// The item's index in that column.
    pub item_index: u32,
}

#[derive(Default)]
pub(crate) struct Grouper {
    /// A bit for the fingerprint of each entry of the slice.
    present_bits: Vec<u64>,
    /// The subset of `present_bits` to which more than one item maps.
    shared_bits: Vec<u64>,
    candidates: Vec<Candidate>,
}

impl Grouper {
    /// Starts a partition whose slice has the fingerprints in `columns`.
    pub fn build_filter<'a>(&mut self, columns: impl Iterator<Item = &'a [Fingerprint]> + Clone) {
        let entry_count: usize = columns.clone().map(<[_]>::len).sum();
        let bit_count =
            (entry_count * FILTER_BITS_PER_ENTRY).next_power_of_two().clamp(MIN_FILTER_BITS, MAX_FILTER_BITS);
        for bitmap in [&mut self.present_bits, &mut self.shared_bits] {
            bitmap.clear();
            bitmap.resize(bit_count / 64, 0);
        }
        self.candidates.clear();
        for column in columns {
            for &fingerprint in column {
                let (word_index, mask) = self.locate_bit(fingerprint);
                self.shared_bits[word_index] |= self.present_bits[word_index] & mask;
                self.present_bits[word_index] |= mask;
            }
        }
    }

    /// Adds the items of a column of live flows or of later entries that pass the filter to the candidates.
    pub fn probe_column(&mut self, column_index: usize, column: &[Fingerprint]) {
        for (item_index, &fingerprint) in (0..).zip(column) {
            let (word_index, mask) = self.locate_bit(fingerprint);
            if self.present_bits[word_index] & mask != 0 && fingerprint != REMOVED {
                self.shared_bits[word_index] |= mask;
                self.candidates.push(Candidate { fingerprint, column_index: column_index as u32, item_index });
            }
        }
    }

    /// After all probes, calls `visit_unique` with the index of each entry in a column of the slice that matches no
    /// other item. Adds the other entries to the candidates.
    #[inline(always)]
    pub fn split_column(&mut self, column_index: usize, column: &[Fingerprint], mut visit_unique: impl FnMut(usize)) {
        for (item_index, &fingerprint) in (0..).zip(column) {
            let (word_index, mask) = self.locate_bit(fingerprint);
            if self.shared_bits[word_index] & mask == 0 {
                visit_unique(item_index as usize);
            } else {
                self.candidates.push(Candidate { fingerprint, column_index: column_index as u32, item_index });
            }
        }
    }

    /// Returns the candidates in groups of equal fingerprint.
    pub fn group_candidates(&mut self) -> impl Iterator<Item = &mut [Candidate]> {
        self.candidates.sort_unstable_by_key(|candidate| candidate.fingerprint);
        self.candidates.chunk_by_mut(|left, right| left.fingerprint == right.fingerprint)
    }

    #[inline(always)]
    fn locate_bit(&self, fingerprint: Fingerprint) -> (usize, u64) {
        ((fingerprint as usize / 64) & (self.present_bits.len() - 1), 1 << (fingerprint % 64))
    }
}
