//! The frame of version 3, which has pages of blocks as their taps have packed them. An owner unpacks it into a plain frame.
//!
//! It is the version byte, a postcard `PackedHeader`, a *segment* for each block, and a plain frame with the
//! dictionaries and any further entries. A segment is a postcard `SegmentHeader`, the dictionary's index for each attributes
//! index of the block, the server name indexes, and the pages.

use crate::entry::MIN_ENTRY_BYTES;
use crate::entry_placement::{EntryCounter, SortedEntries};
use crate::entry_sort::SORTER_CAPACITY_BYTES;
use crate::frame::{IndexedFrame, decode_attributes};
use crate::take_value;
use serde::{Deserialize, Serialize};
use splitpath_record::{Page, PageContext, PartitionSet, RowAttributes};

pub(crate) const NAME_INDEX_BYTES: usize = size_of::<u16>();
/// A row can have no bits, so the length of a frame does not bound the memory of its entries.
const MAX_ROW_COUNT: usize = SORTER_CAPACITY_BYTES / MIN_ENTRY_BYTES;

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedHeader {
    /// The rows of other partitions only share a unit with these, and are dropped.
    pub partitions: PartitionSet,
    pub segment_count: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentHeader {
    pub attributes_count: u32,
    pub name_count: u32,
    pub page_count: u32,
}

/// A page, and what it refers to in its segment.
struct SegmentPage<'a> {
    page: Page<'a>,
    segment_index: usize,
    name_indexes: &'a [u8],
}

/// The part of a frame before its plain frame.
pub(crate) struct PackedRows<'a> {
    partitions: PartitionSet,
    /// By segment.
    attributes_indexes: Vec<&'a [[u8; 2]]>,
    pages: Vec<SegmentPage<'a>>,
}

impl<'a> PackedRows<'a> {
    /// Removes the rows from the front of `input`, which follows the version byte.
    pub fn take_from(input: &mut &'a [u8]) -> Option<Self> {
        let header: PackedHeader = take_value(input)?;
        let mut rows = Self {
            partitions: header.partitions,
            attributes_indexes: Vec::new(),
            pages: Vec::new(),
        };
        let mut row_count = 0;
        for segment_index in 0..header.segment_count as usize {
            let segment: SegmentHeader = take_value(input)?;
            let attributes_indexes = input.split_off(..size_of::<u16>() * segment.attributes_count as usize)?;
            rows.attributes_indexes.push(attributes_indexes.as_chunks().0);
            let mut name_indexes = *input;
            input.split_off(..NAME_INDEX_BYTES * segment.name_count as usize)?;
            let end_length = input.len();
            for _ in 0..segment.page_count {
                let page = Page::take_from(input)?;
                rows.pages.push(SegmentPage {
                    page,
                    segment_index,
                    name_indexes,
                });
                name_indexes.split_off(..NAME_INDEX_BYTES * page.count_names())?;
                row_count += page.count_rows();
            }
            (name_indexes.len() == end_length && row_count <= MAX_ROW_COUNT).then_some(())?;
        }
        Some(rows)
    }

    /// Returns a frame with these rows and with the entries of `plain`, which follows them and ends with its
    /// `dictionaries`. Returns `None` if a row is invalid, or is not in the partitions of its unit.
    pub fn unpack(
        self,
        plain: &IndexedFrame,
        dictionaries: &[u8],
        server_name_count: usize,
        hash_seed: u64,
    ) -> Option<SortedEntries> {
        let protocols: Vec<u8> = (plain.iter_attributes())
            .map(|value| Some(decode_attributes(value)?.1.protocol))
            .collect::<Option<_>>()?;
        let resolve_index = |&index: &[u8; 2]| {
            let index = u16::from_le_bytes(index);
            Some(RowAttributes::new(index.into(), *protocols.get(usize::from(index))?))
        };
        let attributes: Vec<Vec<_>> = (self.attributes_indexes.iter())
            .map(|indexes| indexes.iter().map(resolve_index).collect())
            .collect::<Option<_>>()?;
        let pages = Vec::from_iter(self.pages.iter().map(|source| {
            let context = PageContext {
                attributes: &attributes[source.segment_index],
                name_indexes: source.name_indexes,
                name_index_bytes: NAME_INDEX_BYTES,
                server_name_count,
            };
            (source.page, context)
        }));
        EntryCounter::count_entries(&pages, plain, &self.partitions, hash_seed)?.place_entries(dictionaries)
    }
}
