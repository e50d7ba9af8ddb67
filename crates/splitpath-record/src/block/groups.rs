//! What follows the dictionaries of a block: a postcard `GroupsHeader`, the columns, the groups and `PADDING_BYTES` zeros.
//!
//! A group has the entries of some adjacent partitions, so that a holder can forward it without decoding it. It is the
//! varints of its rows' length, of its entry count and, if the block has server names, of its records with one, and then
//! its [rows](super::layout). A column has values in the order of the rows' records.

use super::bits::PADDING_BYTES;
use super::header::BlockHeader;
use super::layout::RowLayout;
use super::row_reader::RowReader;
use super::{BlockEntry, BlockError, BlockReader, BlockRecord, MAX_BURST_LENGTH};
use crate::time::INTERVAL_MS;
use crate::{PartitionSet, hash_flow_key};
use fearless_simd::{Level, dispatch};
use serde::{Deserialize, Serialize};
use splitpath_limits::Limits;

/// The little-endian index of each record that has a server name.
pub(super) const NAME_COLUMN: u8 = 0;
/// The little-endian [`record_tag`](crate::RecordDigest::record_tag) of each record that touches an interval boundary.
/// Without this column, all are 0.
pub(super) const TAG_COLUMN: u8 = 1;
/// A row of a hot key can have under a byte, so the length of a block does not bound the memory of its entries.
const MAX_ENTRY_COUNT: usize = Limits::DEFAULT.max_batch_bytes / 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct GroupsHeader {
    pub layout: RowLayout,
    /// See `compute_seed_check`.
    pub seed_check: u32,
    pub ipv6_entry_count: u32,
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
pub(super) fn touches_boundary(start_in_interval_ms: u64, duration_ms: u64) -> bool {
    (duration_ms > 0) & ((start_in_interval_ms == 0) | (start_in_interval_ms + duration_ms == INTERVAL_MS))
}

pub struct EntryGroup<'a> {
    pub entry_count: u32,
    /// The number of its values in the column of server name indexes.
    pub name_count: u32,
    pub(super) row_bytes: usize,
    /// At least `PADDING_BYTES` follow the `row_bytes`.
    pub(super) rows: &'a [u8],
}

impl<'a> EntryGroup<'a> {
    /// The bytes that must follow the last group.
    pub const PADDING_BYTES: usize = PADDING_BYTES;

    /// Removes a group from the front of `input`. Returns `None` if it is truncated.
    #[inline]
    pub fn take_from(layout: &RowLayout, input: &mut &'a [u8]) -> Option<Self> {
        let ((row_bytes, entry_count), mut rows) = postcard::take_from_bytes::<(u32, u32)>(input).ok()?;
        let mut name_count = 0;
        if layout.name_index_bytes > 0 {
            (name_count, rows) = postcard::take_from_bytes(rows).ok()?;
        }
        let row_bytes = row_bytes as usize;
        *input = rows.get(row_bytes..).filter(|rest| rest.len() >= PADDING_BYTES)?;
        // A row has at least its side and two codes.
        (entry_count as usize * 3 <= row_bytes * 8).then_some(Self {
            entry_count,
            name_count,
            row_bytes,
            rows,
        })
    }
}

pub struct EntryGroups<'a> {
    header: GroupsHeader,
    /// Both continue to the end of the block.
    name_indexes: &'a [u8],
    encoded: &'a [u8],
    tags: &'a [[u8; 2]],
}

impl<'a> EntryGroups<'a> {
    pub(super) fn parse(block_header: &BlockHeader, input: &'a [u8]) -> Option<Self> {
        let (header, mut encoded) = postcard::take_from_bytes::<GroupsHeader>(input).ok()?;
        let mut name_indexes = &[][..];
        let mut tags = &[][..];
        for &(kind, length) in &header.columns {
            let (column, rest) = encoded.split_at_checked(length as usize)?;
            match kind {
                NAME_COLUMN => name_indexes = encoded,
                TAG_COLUMN => tags = column.as_chunks().0,
                _ => {}
            }
            encoded = rest;
        }
        let is_valid = header.layout.is_valid()
            && block_header.entry_count as usize <= MAX_ENTRY_COUNT.min(encoded.len() * 8 / 3)
            && header.ipv6_entry_count <= block_header.entry_count;
        is_valid.then_some(Self {
            header,
            name_indexes,
            encoded,
            tags,
        })
    }

    pub fn get_layout(&self) -> &RowLayout {
        &self.header.layout
    }

    pub fn get_ipv6_entry_count(&self) -> usize {
        self.header.ipv6_entry_count as usize
    }

    /// Returns the partitions that the tap has found to have far more records than the others, with their numbers.
    pub fn get_hot_partitions(&self) -> &[(u16, u32)] {
        &self.header.hot_partitions
    }

    /// Returns the rest of the block from the column of server name indexes on.
    pub fn get_name_indexes(&self) -> &'a [u8] {
        self.name_indexes
    }

    /// Returns the groups, in order of partition, and their padding.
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

    /// Like [`BlockReader::for_each_burst`], for the groups that overlap `partitions`.
    pub(super) fn for_each_burst(
        &self,
        block: &BlockReader,
        partitions: &PartitionSet,
        visit_burst: &mut dyn FnMut(&[BlockEntry]),
    ) -> Result<(), BlockError> {
        let layout = self.get_layout();
        let attributes = Vec::from_iter((0..).zip(block.attributes().iter().map(|value| value.protocol)));
        let reader = RowReader {
            layout,
            attributes: &attributes,
            server_name_count: block.server_name_count(),
        };
        let mut burst = Vec::with_capacity(MAX_BURST_LENGTH.min(block.entry_count()));
        let mut input = self.encoded;
        let mut name_indexes = self.name_indexes;
        let mut entry_count = 0;
        let mut ranges = partitions.ranges().iter().peekable();
        for group_index in 0..layout.count_groups() {
            let error = BlockError::InvalidRowGroup(entry_count as u32);
            let group = EntryGroup::take_from(layout, &mut input).ok_or(error)?;
            entry_count += group.entry_count as usize;
            if entry_count > block.entry_count() {
                return Err(error);
            }
            let [start, end] = [group_index, group_index + 1].map(|index| (index << layout.group_shift) as u16);
            while ranges.next_if(|range| range.end <= start).is_some() {}
            if ranges.peek().is_some_and(|range| range.start < end) {
                reader
                    .read_bursts(&group, name_indexes, &mut burst, visit_burst)
                    .ok_or(error)?;
            }
            let name_bytes = group.name_count as usize * layout.get_name_index_bytes();
            name_indexes = name_indexes.get(name_bytes..).ok_or(error)?;
        }
        if entry_count < block.entry_count() {
            return Err(BlockError::InvalidRowGroup(entry_count as u32));
        }
        visit_burst(&burst);
        Ok(())
    }
}

impl RowReader<'_> {
    /// Like `read_group`, but appends the entries to `burst`, and passes that to `visit_burst` whenever it is full. The
    /// caller must pass the rest.
    #[inline(never)]
    pub fn read_bursts(
        self,
        group: &EntryGroup,
        name_indexes: &[u8],
        burst: &mut Vec<BlockEntry>,
        visit_burst: &mut dyn FnMut(&[BlockEntry]),
    ) -> Option<()> {
        dispatch!(Level::new(), _ => self.read_group(group, name_indexes, #[inline(always)] |entry| {
            burst.extend([*entry]);
            if burst.len() == MAX_BURST_LENGTH {
                visit_burst(burst);
                burst.clear();
            }
        }))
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
