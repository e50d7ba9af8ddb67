//! A segment: scattered entries that share one pair of dictionaries, and the frames cut from it.

use crate::dictionary::{DictionarySubset, Interner};
use crate::entry::{DictionaryIndexes, Entry, MAX_ENTRY_BYTES, SORTED_SHAPE_BITS};
use crate::frame::{FrameHeader, encode_attributes};
use crate::prefetch::prefetch_item;
use bytes::Bytes;
use splitpath_record::{Attributes, BlockEntry, BlockRecord, PARTITION_COUNT, PartitionSet, TapId};
use std::ops::Range;

/// Entries are stored in pages of this size, so that growth copies nothing and the allocator reuses the memory.
const PAGE_BYTES: usize = 1 << 16;
/// A segment takes no further block once it has this many pages.
const MAX_PAGE_COUNT: usize = 512;
const SORT_KEY_COUNT: usize = (PARTITION_COUNT as usize) << SORTED_SHAPE_BITS;
/// Below this entry count, a comparison sort is faster than a counting sort.
const MIN_COUNTING_SORT_ENTRIES: usize = 2048;
const PREFETCH_DISTANCE: usize = 32;

#[derive(Default)]
pub(crate) struct Dictionaries {
    attributes: Interner,
    pub server_names: Interner,
    attributes_buffer: Vec<u8>,
}

impl Dictionaries {
    pub fn intern_attributes(&mut self, tap: TapId, attributes: &Attributes) -> u16 {
        encode_attributes(tap, attributes, &mut self.attributes_buffer);
        self.attributes.intern_value(&self.attributes_buffer)
    }

    fn encoded_bytes(&self) -> usize {
        self.attributes.encoded_bytes() + self.server_names.encoded_bytes()
    }
}

/// Entries in order of arrival.
#[derive(Default)]
pub(crate) struct UnsortedEntries {
    hash_seed: u64,
    open_page: Vec<u8>,
    pages: Vec<Vec<u8>>,
    /// For each page, the sort key (partition, then shape) and the offset of each entry.
    descriptors: Vec<Vec<(u16, u16)>>,
}

impl UnsortedEntries {
    #[inline(always)]
    pub fn push_entry(&mut self, source: &BlockEntry, get_indexes: impl FnMut(&BlockRecord) -> DictionaryIndexes) {
        if self.open_page.len() + MAX_ENTRY_BYTES > PAGE_BYTES {
            self.close_page();
            self.open_page.reserve_exact(PAGE_BYTES);
        }
        let offset = self.open_page.len();
        self.open_page.extend_from_slice(&[0; MAX_ENTRY_BYTES]);
        let buffer = self.open_page.last_chunk_mut().expect("the page was just extended");
        let length = Entry::encode(source, buffer, get_indexes).as_bytes().len();
        self.open_page.truncate(offset + length);
    }

    /// Hashes the keys of the open page, which is still in the cache.
    #[inline(never)]
    fn close_page(&mut self) {
        const TYPICAL_ENTRY_BYTES: usize = 40;
        let page = std::mem::take(&mut self.open_page);
        let (mut descriptors, mut offset) = (Vec::with_capacity(page.len() / TYPICAL_ENTRY_BYTES), 0);
        while let Some(entry) = Entry::from_prefix(&page[offset..]) {
            let partition = entry.key().compute_hash(self.hash_seed).0;
            let shape_bits = u16::from(entry.shape().0) % (1 << SORTED_SHAPE_BITS);
            descriptors.push((partition << SORTED_SHAPE_BITS | shape_bits, offset as u16));
            offset += entry.as_bytes().len();
        }
        self.pages.push(page);
        self.descriptors.push(descriptors);
    }

    /// Returns the sort key and the location of each entry. A location counts bytes as if all pages were full.
    fn iter_descriptors(&self) -> impl Iterator<Item = (u16, u32)> {
        self.descriptors.iter().enumerate().flat_map(|(page_index, descriptors)| {
            descriptors
                .iter()
                .map(move |&(sort_key, offset)| (sort_key, (page_index * PAGE_BYTES) as u32 + u32::from(offset)))
        })
    }

    /// Returns the locations in order of sort key, and each partition that has entries with its range of them.
    fn sort_locations(&self) -> (Vec<u32>, Vec<(u16, Range<usize>)>) {
        let entry_count = self.descriptors.iter().map(Vec::len).sum();
        let mut partitions: Vec<(u16, Range<usize>)> = Vec::new();
        let mut push_partition = |partition: u16, end: usize| {
            let start = partitions.last().map_or(0, |(_, range)| range.end);
            partitions.extend((start < end).then_some((partition, start..end)));
        };
        let mut locations = Vec::with_capacity(entry_count);
        if entry_count < MIN_COUNTING_SORT_ENTRIES {
            let mut descriptors: Vec<_> = self.iter_descriptors().collect();
            descriptors.sort_unstable();
            for group in descriptors.chunk_by(|left, right| (left.0 ^ right.0) >> SORTED_SHAPE_BITS == 0) {
                locations.extend(group.iter().map(|(_, location)| location));
                push_partition(group[0].0 >> SORTED_SHAPE_BITS, locations.len());
            }
            return (locations, partitions);
        }
        let mut cursors = vec![0u32; SORT_KEY_COUNT];
        self.iter_descriptors().for_each(|(sort_key, _)| cursors[usize::from(sort_key)] += 1);
        let mut end = 0;
        for (partition, cursors) in (0..).zip(cursors.chunks_exact_mut(1 << SORTED_SHAPE_BITS)) {
            cursors.iter_mut().for_each(|cursor| end += std::mem::replace(cursor, end));
            push_partition(partition, end as usize);
        }
        locations.resize(entry_count, 0);
        self.iter_descriptors().for_each(|(sort_key, location)| {
            let cursor = &mut cursors[usize::from(sort_key)];
            locations[*cursor as usize] = location;
            *cursor += 1;
        });
        (locations, partitions)
    }
}

pub(crate) struct OpenSegment {
    pub dictionaries: Dictionaries,
    pub entries: UnsortedEntries,
}

impl OpenSegment {
    pub fn new(hash_seed: u64) -> Self {
        let mut dictionaries = Dictionaries::default();
        dictionaries.server_names.intern_value(b"");
        Self { dictionaries, entries: UnsortedEntries { hash_seed, ..UnsortedEntries::default() } }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.open_page.is_empty()
    }

    pub fn has_room_for(&self, attributes_count: usize, server_name_count: usize) -> bool {
        self.dictionaries.attributes.has_room_for(attributes_count)
            && self.dictionaries.server_names.has_room_for(server_name_count)
            && self.entries.pages.len() < MAX_PAGE_COUNT
    }

    /// Sorts the locations of the entries. The entries stay where they are.
    pub fn sort_by_partition(mut self) -> Segment {
        self.entries.close_page();
        let (locations, partitions) = self.entries.sort_locations();
        Segment { dictionaries: self.dictionaries, pages: self.entries.pages, locations, partitions }
    }
}

pub(crate) struct Segment {
    dictionaries: Dictionaries,
    pages: Vec<Vec<u8>>,
    /// The locations of the entries, in partition order.
    locations: Vec<u32>,
    /// Each partition that has entries, with its range of `locations`.
    partitions: Vec<(u16, Range<usize>)>,
}

impl Segment {
    pub fn memory_bytes(&self) -> usize {
        self.entry_bytes()
            + self.dictionaries.encoded_bytes()
            + size_of_val(&self.locations[..])
            + size_of_val(&self.partitions[..])
    }

    /// Returns the frame with the entries of `partitions`, unless there are none.
    #[inline(never)]
    pub fn write_frame(&self, slice_start_ms: u64, partitions: &PartitionSet) -> Option<Bytes> {
        let find_index = |bound: u16| self.partitions.partition_point(|(partition, _)| *partition < bound);
        let (mut entry_counts, mut locations) = (Vec::new(), Vec::new());
        for range in partitions.ranges() {
            for (partition, entries) in &self.partitions[find_index(range.start)..find_index(range.end)] {
                entry_counts.push((*partition, entries.len() as u32));
                locations.extend_from_slice(&self.locations[entries.clone()]);
            }
        }
        if locations.is_empty() {
            return None;
        }
        let mut output = Vec::new();
        FrameHeader { slice_start_ms, entry_counts }.write_to(&mut output);
        output.reserve_exact(self.estimate_frame_bytes(locations.len()));
        let mut attributes = DictionarySubset::new(&self.dictionaries.attributes);
        let mut server_names = DictionarySubset::new(&self.dictionaries.server_names);
        server_names.translate_index(0);
        let locate_entry =
            |location: u32| (&self.pages[location as usize / PAGE_BYTES], location as usize % PAGE_BYTES);
        for (index, &location) in locations.iter().enumerate() {
            let (page, offset) = locate_entry(locations.get(index + PREFETCH_DISTANCE).copied().unwrap_or(location));
            prefetch_item(page, offset);
            let (page, offset) = locate_entry(location);
            let entry = Entry::from_prefix(&page[offset..]).expect("a page has whole entries");
            entry.write_translated(&mut output, |[attributes_index, server_name_index]| {
                [attributes.translate_index(attributes_index), server_names.translate_index(server_name_index)]
            });
        }
        attributes.write_to(&mut output);
        server_names.write_to(&mut output);
        Some(output.into())
    }

    fn entry_bytes(&self) -> usize {
        self.pages.iter().map(Vec::len).sum()
    }

    /// The distinct values in a sample grow with a power of its size (Heaps' law).
    fn estimate_frame_bytes(&self, entry_count: usize) -> usize {
        let share = entry_count as f64 / self.locations.len() as f64;
        (self.entry_bytes() as f64 * share * 1.01 + self.dictionaries.encoded_bytes() as f64 * share.powf(0.65))
            as usize
    }
}
