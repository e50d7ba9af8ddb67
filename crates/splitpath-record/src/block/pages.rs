//! What follows the dictionaries of a block: a postcard `PagesHeader`, the columns, and [pages](super::page) in any order.
//!
//! A column has values in the order of the pages' rows.

use super::header::{BlockHeader, PAGED_VERSION};
use super::page::{Page, UnitMask};
use super::page_reader::{PageContext, PageReader, RowAttributes, RowPart};
use super::{BlockEntry, BlockError, BlockReader, BlockRecord, MAX_BURST_LENGTH};
use crate::hash_flow_key;
use crate::time::INTERVAL_MS;
use serde::{Deserialize, Serialize};
use splitpath_limits::Limits;
use std::ops::Range;

/// For each unit, the little-endian server name indexes of its first records, and then those of its second records.
pub(super) const NAME_COLUMN: u8 = 0;
/// The little-endian [`record_tag`](crate::RecordDigest::record_tag) of each record that touches an interval boundary.
/// Without this column, all are 0.
pub(super) const TAG_COLUMN: u8 = 1;
/// A row of a hot key can have under a byte, so the length of a block does not bound the memory of its entries.
const MAX_ENTRY_COUNT: usize = Limits::DEFAULT.max_batch_bytes / 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct PagesHeader {
    /// The size of a value in the column of server name indexes: 2 or 4, or 0 if the block has no names.
    pub name_index_bytes: u8,
    /// See `compute_seed_check`.
    pub seed_check: u32,
    /// The partitions that have far more records than the others, with their numbers. It is only a hint.
    pub hot_partitions: Vec<(u16, u32)>,
    /// The kind and the length of each column. A reader skips the kinds that it does not know.
    pub columns: Vec<(u8, u32)>,
}

/// Identifies `hash_seed` without revealing it.
pub(super) fn compute_seed_check(hash_seed: u64) -> u32 {
    hash_flow_key(&[], hash_seed) as u32
}

/// Returns whether a record can be a piece of a cut record.
#[inline(always)]
fn touches_boundary(start_in_interval_ms: u64, duration_ms: u64) -> bool {
    (duration_ms > 0) & ((start_in_interval_ms == 0) | (start_in_interval_ms + duration_ms == INTERVAL_MS))
}

/// A page, and where it is in its block.
pub struct LocatedPage<'a> {
    pub page: Page<'a>,
    /// In [`EntryPages::as_bytes`].
    pub bytes: Range<usize>,
    /// The numbers of entries, and of values in the column of names, before it.
    pub first_entry_index: usize,
    pub first_name_index: usize,
}

pub struct EntryPages<'a> {
    version: u8,
    header: PagesHeader,
    entry_count: usize,
    name_indexes: &'a [u8],
    encoded: &'a [u8],
    tags: &'a [[u8; 2]],
}

impl<'a> EntryPages<'a> {
    pub(super) fn parse(version: u8, block_header: &BlockHeader, input: &'a [u8]) -> Option<Self> {
        let (header, mut encoded) = postcard::take_from_bytes::<PagesHeader>(input).ok()?;
        let mut name_indexes = &[][..];
        let mut tags = &[][..];
        for &(kind, length) in &header.columns {
            let column = encoded.split_off(..length as usize)?;
            match kind {
                NAME_COLUMN => name_indexes = column,
                TAG_COLUMN => tags = column.as_chunks().0,
                _ => {}
            }
        }
        let entry_count = block_header.entry_count as usize;
        // A unit has at least its directory entry.
        let is_valid = [0, 2, 4].contains(&header.name_index_bytes)
            && entry_count <= MAX_ENTRY_COUNT.min(encoded.len() / 3 * super::UNIT_ROW_COUNT);
        is_valid.then_some(Self {
            version,
            header,
            entry_count,
            name_indexes,
            encoded,
            tags,
        })
    }

    /// Returns the partitions that the tap has found to have far more records than the others, with their numbers.
    pub fn get_hot_partitions(&self) -> &[(u16, u32)] {
        &self.header.hot_partitions
    }

    /// Returns the size of a value in the column of server name indexes: 2 or 4, or 0 if the block has no names.
    pub fn get_name_index_bytes(&self) -> usize {
        self.header.name_index_bytes.into()
    }

    pub fn get_name_indexes(&self) -> &'a [u8] {
        self.name_indexes
    }

    pub fn as_bytes(&self) -> &'a [u8] {
        self.encoded
    }

    pub(super) fn has_hash_seed(&self, hash_seed: u64) -> bool {
        self.header.seed_check == compute_seed_check(hash_seed)
    }

    pub(super) fn iter_record_tags(&self, slice_start_ms: u64) -> RecordTags<'a> {
        RecordTags {
            tags: self.tags,
            slice_offset_ms: slice_start_ms % INTERVAL_MS,
        }
    }

    /// Calls `visit_page` with each page. Fails at the first that is invalid, or for which it returns `None`.
    #[inline]
    pub fn for_each_page(&self, mut visit_page: impl FnMut(LocatedPage<'a>) -> Option<()>) -> Result<(), BlockError> {
        let mut input = self.encoded;
        let name_count = (self.name_indexes.len().checked_div(self.get_name_index_bytes())).unwrap_or_default();
        let (mut entry_index, mut name_index) = (0, 0);
        while entry_index < self.entry_count {
            let error = BlockError::InvalidRowGroup(entry_index as u32);
            let offset = self.encoded.len() - input.len();
            let page = Page::take_from(&mut input).ok_or(error)?;
            let located = LocatedPage {
                page,
                bytes: offset..self.encoded.len() - input.len(),
                first_entry_index: entry_index,
                first_name_index: name_index,
            };
            entry_index += page.count_rows();
            name_index += page.count_names();
            let is_supported = self.version > PAGED_VERSION || page.get_shape().remote_as_count == 0;
            (is_supported && entry_index <= self.entry_count && name_index <= name_count)
                .then(|| visit_page(located))
                .flatten()
                .ok_or(error)?;
        }
        Ok(())
    }

    /// Like [`BlockReader::for_each_burst`], for the units that `select_units` returns for each page. The result `None`
    /// stands for an invalid page.
    pub fn for_each_burst(
        &self,
        block: &BlockReader,
        select_units: &mut dyn FnMut(&Page, &PageContext) -> Option<UnitMask>,
        visit_burst: &mut dyn FnMut(&[BlockEntry]),
    ) -> Result<(), BlockError> {
        let attributes = (0..).zip(block.attributes());
        let attributes = Vec::from_iter(attributes.map(|(index, value)| RowAttributes::new(index, value.protocol)));
        let mut burst = Vec::with_capacity(MAX_BURST_LENGTH.min(block.entry_count()));
        self.for_each_page(
            |LocatedPage {
                 page, first_name_index, ..
             }| {
                let context = PageContext {
                    attributes: &attributes,
                    name_indexes: &self.name_indexes[first_name_index * self.get_name_index_bytes()..],
                    name_index_bytes: self.get_name_index_bytes(),
                    server_name_count: block.server_name_count(),
                };
                match select_units(&page, &context)? {
                    0 => Some(()),
                    units => PageReader::with_reused(|reader| {
                        reader.read_stripes((&page, &context), units, RowPart::KeysAndRecords, &mut |rows, _| {
                            rows.extend_burst(&mut burst, visit_burst);
                            Some(())
                        })
                    }),
                }
            },
        )?;
        visit_burst(&burst);
        Ok(())
    }
}

/// The unread part of a block's tags.
#[derive(Default)]
pub(crate) struct RecordTags<'a> {
    tags: &'a [[u8; 2]],
    /// The start of the slice in its interval.
    slice_offset_ms: u64,
}

impl RecordTags<'_> {
    /// Returns the tag of `record`. It must be called for each record of the block, in order.
    #[inline(always)]
    pub fn take_tag(&mut self, record: &BlockRecord) -> u16 {
        let start_ms = self.slice_offset_ms + u64::from(record.start_offset_ms);
        match self.tags {
            [tag, rest @ ..] if touches_boundary(start_ms, record.duration_ms.into()) => {
                self.tags = rest;
                u16::from_le_bytes(*tag)
            }
            _ => 0,
        }
    }
}
