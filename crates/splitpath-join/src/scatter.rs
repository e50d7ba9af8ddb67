//! The holder's side: hashes each flow key once and serves the entries of any set of partitions.

use crate::JoinError;
use crate::dictionary::{DictionarySubset, Interner};
use crate::entry::{DictionaryIndexes, Entry, MAX_ENTRY_BYTES, translate_indexes};
use crate::frame::{FrameHeader, encode_attributes};
use bytes::Bytes;
use splitpath_record::{Attributes, BlockEntry, BlockReader, BlockRecord, PARTITION_COUNT, PartitionSet, TapId};
use std::ops::Range;

/// A segment takes no further block once its entries have this size.
const MAX_SEGMENT_BYTES: usize = 32 << 20;

/// Collects log blocks of one slice.
pub struct Scatter {
    hash_seed: u64,
    slice_start_ms: Option<u64>,
    open_segment: OpenSegment,
    segments: Vec<Segment>,
}

impl Scatter {
    pub fn new(hash_seed: u64) -> Self {
        Self { hash_seed, slice_start_ms: None, open_segment: OpenSegment::new(), segments: Vec::new() }
    }

    /// Adds the records of `block`, which `tap` wrote. After an error, the scatter must be discarded.
    pub fn add_block(&mut self, tap: TapId, block: &[u8]) -> Result<(), JoinError> {
        let block = BlockReader::parse(block)?;
        let actual_ms = block.slice_start_ms();
        let expected_ms = *self.slice_start_ms.get_or_insert(actual_ms);
        if actual_ms != expected_ms {
            return Err(JoinError::TimeMismatch { subject: "block", actual_ms, expected_ms });
        }
        let (attributes, server_names) = (block.attributes(), block.server_names());
        if self.reserve_values(attributes.len(), server_names.len()) {
            let OpenSegment { dictionaries, entries } = &mut self.open_segment;
            let attributes: Vec<u16> =
                attributes.iter().map(|value| dictionaries.intern_attributes(tap, value)).collect();
            let server_names: Vec<u16> =
                server_names.iter().map(|name| dictionaries.server_names.intern_value(name)).collect();
            block.for_each_entry(|entry| {
                entries.push_entry(entry, self.hash_seed, |record| {
                    [attributes[record.attributes_index as usize], server_names[record.server_name_index as usize]]
                });
            })?;
        } else {
            // The block's dictionaries exceed one segment's, so each entry interns its own values.
            block.for_each_entry(|entry| {
                self.reserve_values(entry.records().len(), entry.records().len());
                let OpenSegment { dictionaries, entries } = &mut self.open_segment;
                entries.push_entry(entry, self.hash_seed, |record| {
                    [
                        dictionaries.intern_attributes(tap, &attributes[record.attributes_index as usize]),
                        dictionaries.server_names.intern_value(server_names[record.server_name_index as usize]),
                    ]
                });
            })?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> ScatteredChunk {
        self.close_segment();
        ScatteredChunk { slice_start_ms: self.slice_start_ms.unwrap_or_default(), segments: self.segments }
    }

    /// Starts a new segment if the open one is full. Returns whether the dictionaries then have room for the counts.
    fn reserve_values(&mut self, attributes_count: usize, server_name_count: usize) -> bool {
        let has_room = |OpenSegment { dictionaries, entries }: &OpenSegment| {
            dictionaries.attributes.has_room_for(attributes_count)
                && dictionaries.server_names.has_room_for(server_name_count)
                && entries.encoded.len() < MAX_SEGMENT_BYTES
        };
        if !has_room(&self.open_segment) {
            self.close_segment();
        }
        has_room(&self.open_segment)
    }

    fn close_segment(&mut self) {
        if !self.open_segment.entries.encoded.is_empty() {
            self.segments.push(std::mem::replace(&mut self.open_segment, OpenSegment::new()).sort_by_partition());
        }
    }
}

/// The records of some blocks of one slice, indexed by partition.
pub struct ScatteredChunk {
    slice_start_ms: u64,
    segments: Vec<Segment>,
}

impl ScatteredChunk {
    /// Returns frames with all records of `partitions`. Any concatenation of frames is an input of a `Joiner`.
    pub fn extract(&self, partitions: &PartitionSet) -> Vec<Bytes> {
        self.segments.iter().filter_map(|segment| segment.write_frame(self.slice_start_ms, partitions)).collect()
    }

    /// Returns the approximate number of bytes that the chunk occupies.
    pub fn memory_bytes(&self) -> usize {
        self.segments.iter().map(|segment| segment.encoded.len() + size_of_val(&segment.sorted_offsets[..])).sum()
    }
}

#[derive(Default)]
struct Dictionaries {
    attributes: Interner,
    server_names: Interner,
    attributes_buffer: Vec<u8>,
}

impl Dictionaries {
    fn intern_attributes(&mut self, tap: TapId, attributes: &Attributes) -> u16 {
        encode_attributes(tap, attributes, &mut self.attributes_buffer);
        self.attributes.intern_value(&self.attributes_buffer)
    }
}

/// Entries in order of arrival.
#[derive(Default)]
struct UnsortedEntries {
    encoded: Vec<u8>,
    /// The partition and the length of each entry.
    descriptors: Vec<(u16, u16)>,
}

impl UnsortedEntries {
    #[inline(always)]
    fn push_entry(
        &mut self,
        source: &BlockEntry,
        hash_seed: u64,
        get_indexes: impl FnMut(&BlockRecord) -> DictionaryIndexes,
    ) {
        let mut buffer = [0; MAX_ENTRY_BYTES];
        let entry = Entry::encode(source, &mut buffer, get_indexes);
        self.descriptors.push((entry.key().compute_hash(hash_seed).0, entry.as_bytes().len() as u16));
        self.encoded.extend_from_slice(entry.as_bytes());
    }
}

struct OpenSegment {
    dictionaries: Dictionaries,
    entries: UnsortedEntries,
}

impl OpenSegment {
    fn new() -> Self {
        let mut dictionaries = Dictionaries::default();
        dictionaries.server_names.intern_value(b"");
        Self { dictionaries, entries: UnsortedEntries::default() }
    }

    /// A counting sort of the entry offsets. The entries stay where they are.
    fn sort_by_partition(self) -> Segment {
        let UnsortedEntries { encoded, descriptors } = self.entries;
        let mut cursors = vec![0u32; PARTITION_COUNT.into()];
        for &(partition, _) in &descriptors {
            cursors[usize::from(partition)] += 1;
        }
        let mut partitions = Vec::new();
        let mut start = 0;
        for (partition, cursor) in (0..).zip(&mut cursors).filter(|(_, count)| **count > 0) {
            let end = start + std::mem::replace(cursor, start);
            partitions.push((partition, start as usize..end as usize));
            start = end;
        }
        let mut sorted_offsets = vec![0; descriptors.len()];
        let mut offset = 0;
        for (partition, length) in descriptors {
            let cursor = &mut cursors[usize::from(partition)];
            sorted_offsets[*cursor as usize] = offset;
            *cursor += 1;
            offset += u32::from(length);
        }
        Segment { dictionaries: self.dictionaries, encoded, sorted_offsets, partitions }
    }
}

/// Entries that share one pair of dictionaries.
struct Segment {
    dictionaries: Dictionaries,
    encoded: Vec<u8>,
    /// The offsets into `encoded`, in partition order.
    sorted_offsets: Vec<u32>,
    /// Each partition that has entries, with its range of `sorted_offsets`.
    partitions: Vec<(u16, Range<usize>)>,
}

impl Segment {
    fn write_frame(&self, slice_start_ms: u64, partitions: &PartitionSet) -> Option<Bytes> {
        let find_index = |bound: u16| self.partitions.partition_point(|(partition, _)| *partition < bound);
        let selected: Vec<_> = (partitions.ranges().iter())
            .flat_map(|range| &self.partitions[find_index(range.start)..find_index(range.end)])
            .collect();
        let offsets: Vec<u32> =
            selected.iter().flat_map(|(_, range)| &self.sorted_offsets[range.clone()]).copied().collect();
        if offsets.is_empty() {
            return None;
        }
        let mut output = Vec::with_capacity(offsets.len() * (self.encoded.len() / self.sorted_offsets.len() + 16));
        let entry_counts = selected.iter().map(|(partition, range)| (*partition, range.len() as u32)).collect();
        FrameHeader { slice_start_ms, entry_counts }.write_to(&mut output);
        let mut attributes = DictionarySubset::new(&self.dictionaries.attributes);
        let mut server_names = DictionarySubset::new(&self.dictionaries.server_names);
        server_names.translate_index(0);
        for offset in offsets {
            let entry = Entry::from_prefix(&self.encoded[offset as usize..]).expect("the segment has whole entries");
            let output_offset = output.len();
            output.extend_from_slice(entry.as_bytes());
            translate_indexes(&mut output[output_offset..], |[attributes_index, server_name_index]| {
                [attributes.translate_index(attributes_index), server_names.translate_index(server_name_index)]
            });
        }
        attributes.write_to(&mut output);
        server_names.write_to(&mut output);
        Some(output.into())
    }
}
