//! A block whose groups a holder copies into frames without decoding them.

use crate::dictionary::IndexTranslation;
use crate::entry::estimate_entry_bytes;
use crate::frame_writer::FrameWriter;
use crate::packed_frame::{NAME_INDEX_BYTES, SegmentHeader};
use bytes::Bytes;
use splitpath_record::{
    BlockEntry, BlockError, BlockReader, EntryGroup, EntryGroups, PartitionSet, RowLayout, RowReader,
};
use std::ops::Range;

/// What precedes a group in its block.
#[derive(Clone, Copy, Default)]
struct GroupStart {
    offset: u32,
    entry_count: u32,
    name_count: u32,
}

pub(crate) struct ForwardedBlock {
    layout: RowLayout,
    /// The groups and their padding.
    encoded: Bytes,
    /// For each group, and for the end of the last.
    starts: Vec<GroupStart>,
    /// See [`RowReader::attributes`]. These indexes and `name_indexes` are those of the scatter buffer's dictionaries.
    attributes: Vec<(u32, u8)>,
    /// Two zero values follow those of the rows.
    name_indexes: Vec<[u8; NAME_INDEX_BYTES]>,
    /// The size of all entries in a frame of version 2.
    entry_bytes: usize,
    /// See [`EntryGroups::get_hot_partitions`].
    pub hot_partitions: Vec<(u16, u32)>,
    /// The groups that are not forwarded, ascending.
    decoded_groups: Vec<u16>,
}

impl ForwardedBlock {
    /// Returns whether every frame with `layout`'s rows would be mostly those.
    pub fn is_worthwhile(reader: &BlockReader, layout: &RowLayout, min_group_count: usize) -> bool {
        layout.count_groups() >= min_group_count
            && layout.get_name_index_bytes() <= NAME_INDEX_BYTES
            // Each owner gets all attributes.
            && reader.attributes().len().saturating_mul(min_group_count.max(1)) <= 2 * reader.entry_count()
            && reader.entry_count() > 0
    }

    /// `groups` are those of `reader`, which borrows from `block`. `translation` has all of its values.
    pub fn new(
        block: &Bytes,
        reader: &BlockReader,
        groups: &EntryGroups,
        translation: &IndexTranslation,
    ) -> Result<Self, BlockError> {
        let layout = *groups.get_layout();
        let mut input = groups.as_bytes();
        let mut starts = Vec::with_capacity(layout.count_groups() + 1);
        let mut end = GroupStart::default();
        for _ in 0..layout.count_groups() {
            starts.push(end);
            let error = BlockError::InvalidRowGroup(end.entry_count);
            let group = EntryGroup::take_from(&layout, &mut input).ok_or(error)?;
            end = GroupStart {
                offset: (groups.as_bytes().len() - input.len()) as u32,
                entry_count: end.entry_count.checked_add(group.entry_count).ok_or(error)?,
                name_count: end.name_count.checked_add(group.name_count).ok_or(error)?,
            };
        }
        starts.push(end);
        let error = BlockError::InvalidRowGroup(end.entry_count);
        let stored_indexes = groups.get_name_indexes().as_chunks().0.get(..end.name_count as usize);
        let stored_indexes =
            (stored_indexes.filter(|_| end.entry_count as usize == reader.entry_count())).ok_or(error)?;
        let mut name_indexes = vec![[0; _]; stored_indexes.len() + 2];
        for (index, &stored) in name_indexes.iter_mut().zip(stored_indexes) {
            let translated = translation.server_names.get(usize::from(u16::from_le_bytes(stored)));
            *index = translated.ok_or(error)?.to_le_bytes();
        }
        let protocols = reader.attributes().iter().map(|attributes| attributes.protocol);
        Ok(Self {
            layout,
            encoded: block.slice_ref(groups.as_bytes()),
            starts,
            attributes: (translation.attributes.iter().map(|&index| index.into()).zip(protocols)).collect(),
            name_indexes,
            entry_bytes: estimate_entry_bytes(
                reader.entry_count(),
                groups.get_ipv6_entry_count(),
                reader.record_count(),
            ),
            hot_partitions: groups.get_hot_partitions().to_vec(),
            decoded_groups: Vec::new(),
        })
    }

    pub fn count_entries(&self) -> usize {
        self.starts[self.starts.len() - 1].entry_count as usize
    }

    pub fn memory_bytes(&self) -> usize {
        self.encoded.len() + size_of_val(&self.starts[..]) + size_of_val(&self.name_indexes[..])
    }

    /// Stops forwarding the groups of the ascending `partitions`, and calls `visit_burst` with their entries, whose
    /// indexes are translated.
    pub fn decode_partitions(
        &mut self,
        partitions: &[u16],
        server_name_count: usize,
        visit_burst: &mut dyn FnMut(&[BlockEntry]),
    ) -> Result<(), BlockError> {
        self.decoded_groups = Vec::from_iter(
            partitions
                .iter()
                .map(|partition| partition >> self.layout.get_group_shift()),
        );
        self.decoded_groups.dedup();
        let reader = RowReader {
            layout: &self.layout,
            attributes: &self.attributes,
            server_name_count,
        };
        let mut burst = Vec::new();
        for &group_index in &self.decoded_groups {
            let start = self.starts[usize::from(group_index)];
            let name_indexes = self.name_indexes[start.name_count as usize..].as_flattened();
            EntryGroup::take_from(&self.layout, &mut &self.encoded[start.offset as usize..])
                .and_then(|group| reader.read_bursts(&group, name_indexes, &mut burst, visit_burst))
                .ok_or(BlockError::InvalidRowGroup(start.entry_count))?;
        }
        visit_burst(&burst);
        Ok(())
    }

    /// Returns the forwarded groups that overlap `partitions`.
    pub fn select_groups(&self, partitions: &PartitionSet) -> Segment<'_> {
        let shift = self.layout.get_group_shift();
        let mut groups = Vec::new();
        let mut start = 0;
        for range in partitions.ranges() {
            start = start.max(range.start >> shift);
            let end = range.end.div_ceil(1 << shift);
            let [first, last] = [start, end].map(|bound| self.decoded_groups.partition_point(|&index| index < bound));
            for &decoded_index in &self.decoded_groups[first..last] {
                groups.push(std::mem::replace(&mut start, decoded_index + 1)..decoded_index);
            }
            groups.push(std::mem::replace(&mut start, end)..end);
        }
        let mut segment = Segment {
            block: self,
            groups,
            partition_count: partitions.len(),
        };
        let has_entries = |groups: &Range<u16>| !self.get_range(groups, |start| start.entry_count).is_empty();
        segment.groups.retain(has_entries);
        segment
    }

    /// Returns the values of `get_count` at the start and at the end of `groups`.
    fn get_range(&self, groups: &Range<u16>, get_count: impl Fn(GroupStart) -> u32) -> Range<usize> {
        let [start, end] = [groups.start, groups.end].map(|index| get_count(self.starts[usize::from(index)]));
        start as usize..end as usize
    }
}

/// Some groups of a block.
pub(crate) struct Segment<'a> {
    block: &'a ForwardedBlock,
    groups: Vec<Range<u16>>,
    /// The number of partitions for which they were selected.
    partition_count: usize,
}

impl Segment<'_> {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    fn iter_ranges(&self, get_count: fn(GroupStart) -> u32) -> impl Iterator<Item = Range<usize>> {
        self.groups
            .iter()
            .map(move |groups| self.block.get_range(groups, get_count))
    }

    fn sum_counts(&self, get_count: fn(GroupStart) -> u32) -> usize {
        self.iter_ranges(get_count).map(|range| range.len()).sum()
    }

    pub fn count_entries(&self) -> usize {
        self.sum_counts(|start| start.entry_count)
    }

    /// Returns about the unpacked size of the selected partitions' entries. It must fall with their number, or a holder
    /// would divide a large group into one page for each partition.
    pub fn estimate_entry_bytes(&self) -> usize {
        let group_count: usize = self.groups.iter().map(Range::len).sum();
        let covered_count = (group_count << self.block.layout.get_group_shift()).max(1);
        let size_bytes = self.block.entry_bytes * self.count_entries() / self.block.count_entries();
        (size_bytes * self.partition_count.min(covered_count)).div_ceil(covered_count)
    }

    /// Returns about the size that `write_to` appends.
    pub fn estimate_packed_bytes(&self) -> usize {
        size_of::<SegmentHeader>()
            + size_of::<u16>() * self.block.attributes.len()
            + NAME_INDEX_BYTES * self.sum_counts(|start| start.name_count)
            + self.sum_counts(|start| start.offset)
    }

    pub fn write_to(&self, writer: &mut FrameWriter) {
        let block = self.block;
        writer.push_value(&SegmentHeader {
            layout: block.layout,
            groups: self.groups.clone(),
            attributes_count: block.attributes.len() as u32,
            name_count: self.sum_counts(|start| start.name_count) as u32,
            group_bytes: self.sum_counts(|start| start.offset) as u32,
        });
        writer.push_attributes_indexes(block.attributes.iter().map(|&(index, _)| index as u16));
        for range in self.iter_ranges(|start| start.name_count) {
            writer.push_name_indexes(&block.name_indexes[range]);
        }
        for range in self.iter_ranges(|start| start.offset) {
            writer.push_bytes(&block.encoded[range]);
        }
    }
}
