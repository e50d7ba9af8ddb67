//! Finds the units of a page that have a key of a filter, without unpacking their records.

use crate::entry_lanes::EntryPieces;
use crate::{KeyFilter, KeyHash};
use splitpath_record::{MAX_STRIPE_ROW_COUNT, Page, PageContext, PageReader, RowPart, UNIT_ROW_COUNT, UnitMask};

/// After a page of which most units had such a key, this many pages are selected whole.
const UNFILTERED_PAGE_COUNT: usize = 15;

pub(crate) struct UnitSelector<'a> {
    filter: &'a KeyFilter,
    hash_seed: u64,
    pieces: EntryPieces,
    unfiltered_page_count: usize,
}

impl<'a> UnitSelector<'a> {
    pub fn new(filter: &'a KeyFilter, hash_seed: u64) -> Self {
        Self {
            filter,
            hash_seed,
            pieces: EntryPieces::default(),
            unfiltered_page_count: 0,
        }
    }

    /// Returns at least the units of `page` that have a key of the filter, or `None` if a key is invalid.
    pub fn select_units(&mut self, page: &Page, context: &PageContext) -> Option<UnitMask> {
        let all_units = page.get_all_units();
        if let Some(remaining_count) = self.unfiltered_page_count.checked_sub(1) {
            self.unfiltered_page_count = remaining_count;
            return Some(all_units);
        }
        let (mut units, mut first_index): (UnitMask, _) = (0, 0);
        PageReader::with_reused(|reader| {
            reader.read_stripes((page, context), all_units, RowPart::Keys, &mut |rows, _| {
                let fingerprints = &mut [0; MAX_STRIPE_ROW_COUNT][..rows.row_count];
                let partitions = &mut [0; MAX_STRIPE_ROW_COUNT][..rows.row_count];
                self.pieces.hash_keys(rows, self.hash_seed, fingerprints, partitions);
                for (index, (&fingerprint, &partition)) in (first_index..).zip(fingerprints.iter().zip(&*partitions)) {
                    units |= UnitMask::from(self.filter.contains(KeyHash { partition, fingerprint }))
                        << (index / UNIT_ROW_COUNT);
                }
                first_index += rows.row_count;
                Some(())
            })
        })?;
        if all_units == UnitMask::MAX && units.count_ones() > UnitMask::BITS / 4 * 3 {
            self.unfiltered_page_count = UNFILTERED_PAGE_COUNT;
        }
        Some(units)
    }
}
