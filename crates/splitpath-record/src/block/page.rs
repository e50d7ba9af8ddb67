//! A page: up to `MAX_PAGE_ROW_COUNT` entries of one shape in order of partition, which a holder cuts without decoding them.
//!
//! | part | bytes | content |
//! |---|---|---|
//! | kind | 1 | the flags below, and the group shift in the high half |
//! | counts | 2 | the rows minus 1; the length of the spans |
//! | last group | 2 | the first partition of the last row's group, below 2 bits of `EntryShape::remote_as_count` |
//! | spans | | the `ColumnSpan` of each column |
//! | directory | 3 for each unit | the first partition of its first row's group, its length, and whether it has wide counters |
//! | name counts | 1 for each unit, with `HAS_NAMES` | its values in the block's column of names |
//! | [units](super::layout) | | all but the last have `UNIT_ROW_COUNT` rows |
//!
//! A *group* is 2 to the power of the group shift adjacent partitions. Its rows are in any order.

use super::layout::{EntryShape, MAX_PAGE_UNIT_COUNT, PARTITION_BITS, UNIT_ROW_COUNT};
use crate::prefetch::prefetch_element;
use crate::{PARTITION_COUNT, PartitionSet};
use std::ops::Range;

const IS_IPV6: u8 = 1;
const IS_PAIR: u8 = 2;
const IS_TIME_END: u8 = 4;
const HAS_NAMES: u8 = 8;
const GROUP_SHIFT_SHIFT: u32 = 4;
const REMOTE_AS_COUNT_SHIFT: u32 = 14;
const UNIT_LENGTH_BITS: u32 = 11;
pub(super) const UNIT_LENGTH_LIMIT: usize = 1 << UNIT_LENGTH_BITS;

/// A bit for each unit of a page.
pub type UnitMask = u16;

/// The first bytes of a page.
#[derive(Clone, Copy)]
pub(super) struct PageHeader {
    pub shape: EntryShape,
    /// The time column has the end of each first record, not its start.
    pub is_time_end: bool,
    pub has_names: bool,
    pub group_shift: u8,
    pub row_count: u16,
    pub last_group_start: u16,
}

impl PageHeader {
    #[inline]
    pub fn encode(self, span_bytes: usize) -> [u8; 5] {
        let kind = (u8::from(self.shape.is_ipv6) * IS_IPV6)
            | (u8::from(self.shape.is_pair) * IS_PAIR)
            | (u8::from(self.is_time_end) * IS_TIME_END)
            | (u8::from(self.has_names) * HAS_NAMES)
            | self.group_shift << GROUP_SHIFT_SHIFT;
        let [low, high] =
            (self.last_group_start | u16::from(self.shape.remote_as_count) << REMOTE_AS_COUNT_SHIFT).to_le_bytes();
        [kind, (self.row_count - 1) as u8, span_bytes as u8, low, high]
    }
}

/// An element of a page's directory.
#[derive(Clone, Copy)]
pub(super) struct DirectoryEntry {
    pub group_start: u16,
    pub length: usize,
    pub has_wide_counters: bool,
}

impl DirectoryEntry {
    #[inline(always)]
    pub fn encode(self) -> [u8; 3] {
        let fields = self.length as u32 | u32::from(self.has_wide_counters) << UNIT_LENGTH_BITS;
        let [bytes @ .., _] = (u32::from(self.group_start) | fields << PARTITION_BITS).to_le_bytes();
        bytes
    }

    #[inline(always)]
    fn decode(&[first, second, third]: &[u8; 3]) -> Self {
        let bits = u32::from_le_bytes([first, second, third, 0]);
        Self {
            group_start: bits as u16 % PARTITION_COUNT,
            length: (bits >> PARTITION_BITS) as usize % UNIT_LENGTH_LIMIT,
            has_wide_counters: bits >> (PARTITION_BITS + UNIT_LENGTH_BITS) != 0,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Page<'a> {
    pub(super) header: PageHeader,
    /// They continue to the end of the page's buffer.
    pub(super) spans: &'a [u8],
    pub(super) span_bytes: usize,
    directory: &'a [[u8; 3]],
    name_counts: &'a [u8],
    units: &'a [u8],
}

/// One unit of a page.
pub struct Unit {
    pub row_count: usize,
    /// Each row's key must be in these.
    pub partitions: Range<u16>,
    pub(super) has_wide_counters: bool,
    /// The indexes of its values among the page's values in the column of names.
    pub(super) names: Range<usize>,
    /// The offsets of its bytes among those of the units that were located with it.
    pub(super) bytes: Range<u32>,
}

impl<'a> Page<'a> {
    /// Removes a page from the front of `input`. Returns `None` if it is truncated, or its groups do not ascend.
    #[inline]
    pub fn take_from(input: &mut &'a [u8]) -> Option<Self> {
        let (&[kind, last_row_index, span_bytes, low, high], spans) = input.split_first_chunk()?;
        let last_group = u16::from_le_bytes([low, high]);
        let header = PageHeader {
            shape: EntryShape {
                is_ipv6: kind & IS_IPV6 != 0,
                is_pair: kind & IS_PAIR != 0,
                remote_as_count: (last_group >> REMOTE_AS_COUNT_SHIFT) as u8,
            },
            is_time_end: kind & IS_TIME_END != 0,
            has_names: kind & HAS_NAMES != 0,
            group_shift: kind >> GROUP_SHIFT_SHIFT,
            row_count: u16::from(last_row_index) + 1,
            last_group_start: last_group % (1 << REMOTE_AS_COUNT_SHIFT),
        };
        let unit_count = usize::from(header.row_count).div_ceil(UNIT_ROW_COUNT);
        let mut units = spans.get(span_bytes.into()..)?;
        let directory = units.split_off(..3 * unit_count)?.as_chunks().0;
        let name_counts = units.split_off(..usize::from(header.has_names) * unit_count)?;
        let (mut length, mut group_start, mut is_sorted) = (0, 0, true);
        for entry in directory.iter().map(DirectoryEntry::decode) {
            length += entry.length;
            is_sorted &= std::mem::replace(&mut group_start, entry.group_start) <= entry.group_start;
        }
        (units, *input) = units.split_at_checked(length)?;
        let is_valid = is_sorted
            && (group_start..PARTITION_COUNT).contains(&header.last_group_start)
            && usize::from(header.shape.remote_as_count) <= header.shape.get_record_count()
            && u32::from(header.group_shift) <= PARTITION_BITS;
        is_valid.then_some(Self {
            header,
            spans,
            span_bytes: span_bytes.into(),
            directory,
            name_counts,
            units,
        })
    }

    #[inline(always)]
    pub fn get_shape(&self) -> EntryShape {
        self.header.shape
    }

    #[inline(always)]
    pub fn count_rows(&self) -> usize {
        self.header.row_count.into()
    }

    /// Returns the number of the page's values in the column of names.
    #[inline]
    pub fn count_names(&self) -> usize {
        self.count_names_before(self.directory.len())
    }

    #[inline]
    fn count_names_before(&self, unit_index: usize) -> usize {
        let counts = self.name_counts.iter().take(unit_index);
        counts.map(|&count| usize::from(count)).sum()
    }

    #[inline]
    pub fn get_all_units(&self) -> UnitMask {
        UnitMask::MAX >> (UnitMask::BITS as usize - self.directory.len())
    }

    /// Returns the first partition of the group in which a unit begins, or in which the last one ends.
    #[inline(always)]
    fn get_group_start(&self, unit_index: usize) -> u16 {
        let entry = self.directory.get(unit_index);
        entry.map_or(self.header.last_group_start, |entry| {
            DirectoryEntry::decode(entry).group_start
        })
    }

    /// Returns the partitions that the rows of `units` can have.
    #[inline(always)]
    fn get_partitions_of(&self, units: Range<usize>) -> Range<u16> {
        let last_partition = self.get_group_start(units.end) | ((1 << self.header.group_shift) - 1);
        self.get_group_start(units.start)..last_partition + 1
    }

    /// Returns the partitions that the rows can have.
    #[inline]
    pub fn get_partitions(&self) -> Range<u16> {
        self.get_partitions_of(0..self.directory.len())
    }

    /// Returns the units that can have rows of `partitions`.
    #[inline]
    pub fn find_units(&self, partitions: &PartitionSet) -> UnitMask {
        let own = self.get_partitions();
        let mut units = 0;
        for range in partitions.iter_overlaps(own.clone()) {
            if range == own {
                return self.get_all_units();
            }
            for index in 0..self.directory.len() {
                let unit = self.get_partitions_of(index..index + 1);
                units |= UnitMask::from((unit.start < range.end) & (range.start < unit.end)) << index;
            }
        }
        units
    }

    /// Starts loading the page into the cache.
    #[inline]
    pub fn prefetch_bytes(&self) {
        const CACHE_LINE_BYTES: usize = 64;
        prefetch_element(self.spans, 0);
        prefetch_element(self.directory, 0);
        for offset in (0..self.units.len() + CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES) {
            prefetch_element(self.units, offset);
        }
    }

    /// Divides `units` into sequences of at most `max_count` adjacent ones.
    #[inline]
    pub(super) fn iter_unit_ranges(mut units: UnitMask, max_count: usize) -> impl Iterator<Item = Range<usize>> {
        std::iter::from_fn(move || {
            let start = std::num::NonZero::new(units)?.trailing_zeros();
            let end = start + (units >> start).trailing_ones().min(max_count as u32);
            units &= UnitMask::MAX.unbounded_shl(end);
            Some(start as usize..end as usize)
        })
    }

    #[inline]
    fn get_unit_bytes(&self, indexes: Range<usize>) -> &'a [u8] {
        let sum_lengths = |entries: &[[u8; 3]]| -> usize {
            let entries = entries.iter().map(DirectoryEntry::decode);
            entries.map(|entry| entry.length).sum()
        };
        &self.units[sum_lengths(&self.directory[..indexes.start])..][..sum_lengths(&self.directory[indexes])]
    }

    /// Replaces `output` with the units of `indexes`, and returns their bytes.
    #[inline]
    pub(super) fn locate_units(&self, indexes: Range<usize>, output: &mut Vec<Unit>) -> &'a [u8] {
        let (mut offset, mut name_count) = (0, self.count_names_before(indexes.start));
        output.clear();
        for index in indexes.clone() {
            let entry = DirectoryEntry::decode(&self.directory[index]);
            let (start_offset, first_name_index) = (offset, name_count);
            name_count += self.name_counts.get(index).map_or(0, |&count| usize::from(count));
            offset += entry.length as u32;
            output.push(Unit {
                row_count: (self.count_rows() - index * UNIT_ROW_COUNT).min(UNIT_ROW_COUNT),
                partitions: self.get_partitions_of(index..index + 1),
                has_wide_counters: entry.has_wide_counters,
                names: first_name_index..name_count,
                bytes: start_offset..offset,
            });
        }
        self.get_unit_bytes(indexes)
    }

    /// Returns a page for each sequence of adjacent `units`.
    #[inline]
    pub fn iter_parts(self, units: UnitMask) -> impl Iterator<Item = PagePart<'a>> {
        Self::iter_unit_ranges(units, MAX_PAGE_UNIT_COUNT).map(move |Range { start, end }| {
            let row_count = self.count_rows().min(end * UNIT_ROW_COUNT) - start * UNIT_ROW_COUNT;
            let header = PageHeader {
                row_count: row_count as u16,
                last_group_start: self.get_group_start(end),
                ..self.header
            };
            PagePart {
                row_count,
                names: self.count_names_before(start)..self.count_names_before(end),
                header: header.encode(self.span_bytes),
                sections: [
                    &self.spans[..self.span_bytes],
                    self.directory[start..end].as_flattened(),
                    self.name_counts.get(start..end).unwrap_or_default(),
                    self.get_unit_bytes(start..end),
                ],
            }
        })
    }
}

/// Adjacent units of a page, as a page of their own.
pub struct PagePart<'a> {
    pub row_count: usize,
    /// The indexes of its values among the whole page's values in the column of names.
    pub names: Range<usize>,
    header: [u8; 5],
    sections: [&'a [u8]; 4],
}

impl PagePart<'_> {
    /// Returns the encoding, in pieces.
    #[inline]
    pub fn iter_sections(&self) -> impl Iterator<Item = &[u8]> {
        [&self.header[..]].into_iter().chain(self.sections)
    }
}
