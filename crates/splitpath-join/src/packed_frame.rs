//! The frame of version 3, which has groups of blocks as their taps have packed them. An owner unpacks it into version 2.
//!
//! It is the version byte, a postcard `PackedHeader`, a *segment* for each block, `EntryGroup::PADDING_BYTES` zeros, and
//! a frame of version 2 with the dictionaries and any further entries. A segment is a postcard `SegmentHeader`, the
//! dictionary's index for each attributes index of the block, the server name indexes, and the groups.

use crate::entry::{EntryLocation, FrameEntry, MAX_ENTRY_BYTES, MAX_NARROW_ENTRY_BYTES, Shape, encode_entry};
use crate::frame::{FrameHeader, IndexedFrame, decode_attributes};
use crate::key::{Fingerprint, FlowKey, KeyHash};
use crate::padded::append_prefix;
use crate::prefetch::{CACHE_LINE_BYTES, STREAM_PREFETCH_BYTES, prefetch_element};
use crate::take_value;
use bytes::Bytes;
use fearless_simd::{Level, dispatch};
use serde::{Deserialize, Serialize};
use splitpath_record::{BlockRecord, EntryGroup, PARTITION_COUNT, PartitionSet, RowLayout, RowReader};
use std::ops::Range;

pub(crate) const NAME_INDEX_BYTES: usize = size_of::<u16>();
/// The entries of at least 2 to the power of this many partitions are sorted together, within the L2 cache.
const MIN_BUCKET_SHIFT: u32 = 6;
/// The unpacked frame gets this fraction of its estimated size in addition, so that it is not copied.
const SPARE_CAPACITY_DIVISOR: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedHeader {
    /// The rows of other partitions only share a group with these, and are dropped.
    pub partitions: PartitionSet,
    pub segment_count: u32,
    /// The number of the segments' entries, and about their unpacked size.
    pub entry_count: u32,
    pub entry_bytes: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentHeader {
    pub layout: RowLayout,
    /// Ascending.
    pub groups: Vec<Range<u16>>,
    pub attributes_count: u32,
    pub name_count: u32,
    pub group_bytes: u32,
}

/// The unread part of a segment.
struct SegmentCursor<'a> {
    layout: RowLayout,
    /// Descending, and none is empty.
    groups: Vec<Range<u16>>,
    attributes_indexes: &'a [[u8; 2]],
    /// Both continue past the segment, which pads them.
    name_indexes: &'a [u8],
    encoded: &'a [u8],
}

/// The part of a frame before its frame of version 2.
pub(crate) struct PackedRows<'a> {
    header: PackedHeader,
    segments: Vec<SegmentCursor<'a>>,
}

/// A frame of version 2, and its index.
pub(crate) struct UnpackedFrame {
    pub encoded: Bytes,
    pub entry_counts: Vec<(u16, u32)>,
    pub fingerprints: Vec<Fingerprint>,
    pub locations: Vec<EntryLocation>,
}

impl<'a> PackedRows<'a> {
    /// Removes the rows from the front of `input`, which follows the version byte.
    pub fn take_from(input: &mut &'a [u8]) -> Option<Self> {
        let header: PackedHeader = take_value(input)?;
        // A row has at least 3 bits.
        let is_plausible = header.entry_count as usize / 3 <= input.len()
            && header.entry_bytes as usize <= header.entry_count as usize * MAX_ENTRY_BYTES;
        is_plausible.then_some(())?;
        let mut segments = Vec::new();
        for _ in 0..header.segment_count {
            let mut segment: SegmentHeader = take_value(input)?;
            let is_valid = segment.layout.is_valid()
                && (segment.groups.iter())
                    .all(|groups| !groups.is_empty() && usize::from(groups.end) <= segment.layout.count_groups())
                && segment.groups.is_sorted_by(|left, right| left.end <= right.start);
            is_valid.then_some(())?;
            segment.groups.reverse();
            let attributes_indexes = input.split_off(..2 * segment.attributes_count as usize)?.as_chunks().0;
            let name_indexes = *input;
            let encoded = input.get(NAME_INDEX_BYTES * segment.name_count as usize..)?;
            *input = encoded.get(segment.group_bytes as usize..)?;
            segments.push(SegmentCursor {
                layout: segment.layout,
                groups: segment.groups,
                attributes_indexes,
                name_indexes,
                encoded,
            });
        }
        input.split_off(..EntryGroup::PADDING_BYTES)?;
        Some(Self { header, segments })
    }

    /// Returns the frame with these rows and with the entries of `plain`, which follows them and ends with its
    /// `dictionaries`. Returns `None` if a row is invalid, or is not in the group of its key.
    pub fn unpack(
        mut self,
        plain: &IndexedFrame,
        dictionaries: &[u8],
        server_name_count: usize,
        hash_seed: u64,
    ) -> Option<UnpackedFrame> {
        let protocols: Vec<u8> = (plain.iter_attributes())
            .map(|value| Some(decode_attributes(value)?.1.protocol))
            .collect::<Option<_>>()?;
        let resolve_index = |&index: &[u8; 2]| {
            let index = u16::from_le_bytes(index);
            Some((u32::from(index), *protocols.get(usize::from(index))?))
        };
        let attributes: Vec<Vec<_>> = (self.segments.iter())
            .map(|segment| segment.attributes_indexes.iter().map(resolve_index).collect())
            .collect::<Option<_>>()?;
        let group_shifts = self.segments.iter().map(|segment| segment.layout.get_group_shift());
        let bucket_shift = group_shifts.fold(MIN_BUCKET_SHIFT, u32::max);
        let mut bucket = Bucket::new(&self.header.partitions, hash_seed);
        let header_bytes = FrameHeader::get_max_length(self.header.partitions.len() + plain.partitions.len());
        let entry_count = self.header.entry_count as usize + plain.entry_count();
        let size_bytes = header_bytes + self.header.entry_bytes as usize + plain.encoded.len();
        let mut output = SortedOutput {
            encoded: Vec::with_capacity(size_bytes + size_bytes / SPARE_CAPACITY_DIVISOR + MAX_ENTRY_BYTES),
            entry_counts: Vec::new(),
            fingerprints: Vec::with_capacity(entry_count),
            locations: Vec::with_capacity(entry_count),
        };
        output.encoded.resize(header_bytes, 0);
        let mut plain_entries = plain.iter_hashes().zip(plain.iter_entries()).peekable();
        for start in (0..PARTITION_COUNT).step_by(1 << bucket_shift) {
            let end = start + (1 << bucket_shift);
            for (segment, attributes) in self.segments.iter_mut().zip(&attributes) {
                bucket.add_groups(segment, attributes, server_name_count, end)?;
            }
            while let Some((hash, entry)) = plain_entries.next_if(|(hash, _)| hash.partition < end) {
                bucket.add_entry(hash, entry);
            }
            bucket.move_entries(start..end, &mut output);
            (output.encoded.len() <= EntryLocation::MAX_OFFSET).then_some(())?;
        }
        output.encoded.extend_from_slice(dictionaries);
        let header = FrameHeader {
            slice_start_ms: plain.slice_start_ms,
            entry_counts: output.entry_counts,
        };
        let encoded_header = header.encode(0);
        let unused_bytes = header_bytes - encoded_header.len();
        output.encoded[unused_bytes..header_bytes].copy_from_slice(&encoded_header);
        (output.locations.iter_mut()).for_each(|location| location.subtract_offset(unused_bytes));
        Some(UnpackedFrame {
            encoded: Bytes::from(output.encoded).slice(unused_bytes..),
            entry_counts: header.entry_counts,
            fingerprints: output.fingerprints,
            locations: output.locations,
        })
    }
}

struct SortedOutput {
    encoded: Vec<u8>,
    entry_counts: Vec<(u16, u32)>,
    fingerprints: Vec<Fingerprint>,
    locations: Vec<EntryLocation>,
}

#[derive(Clone, Copy, Default)]
struct BucketItem {
    offset: u32,
    fingerprint: Fingerprint,
    /// Twice the partition, plus 1 for IPv6.
    sort_key: u16,
    shape: u8,
}

impl BucketItem {
    #[inline(always)]
    fn new(offset: usize, hash: KeyHash, shape: Shape) -> Self {
        Self {
            offset: offset as u32,
            fingerprint: hash.fingerprint,
            sort_key: 2 * hash.partition + u16::from(shape.is_ipv6()),
            shape: shape.0,
        }
    }
}

/// The unsorted entries of some adjacent partitions.
struct Bucket {
    hash_seed: u64,
    is_selected: Box<[bool; PARTITION_COUNT as usize]>,
    /// Only the first `entry_bytes` and `item_count` elements of these are used.
    entries: Vec<u8>,
    items: Vec<BucketItem>,
    entry_bytes: usize,
    item_count: usize,
    sorted_items: Vec<BucketItem>,
    cursors: Vec<u32>,
}

impl Bucket {
    fn new(partitions: &PartitionSet, hash_seed: u64) -> Self {
        let mut is_selected = Box::new([false; _]);
        (partitions.iter()).for_each(|partition| is_selected[usize::from(partition)] = true);
        Self {
            hash_seed,
            is_selected,
            entries: Vec::new(),
            items: Vec::new(),
            entry_bytes: 0,
            item_count: 0,
            sorted_items: Vec::new(),
            cursors: Vec::new(),
        }
    }

    #[inline(always)]
    fn reserve_entries(&mut self, entry_count: usize) {
        let size_bytes = self.entry_bytes + (entry_count + 1) * MAX_ENTRY_BYTES;
        if self.entries.len() < size_bytes {
            self.entries.resize(size_bytes + size_bytes / 4, 0);
        }
        let item_count = self.item_count + entry_count;
        if self.items.len() < item_count {
            self.items.resize(item_count + item_count / 4, BucketItem::default());
        }
    }

    fn add_entry(&mut self, hash: KeyHash, entry: FrameEntry) {
        self.reserve_entries(1);
        self.entries[self.entry_bytes..][..entry.as_bytes().len()].copy_from_slice(entry.as_bytes());
        self.items[self.item_count] = BucketItem::new(self.entry_bytes, hash, entry.shape());
        self.entry_bytes += entry.as_bytes().len();
        self.item_count += 1;
    }

    /// Adds the unread groups of `segment` that begin before `end_partition`.
    fn add_groups(
        &mut self,
        segment: &mut SegmentCursor,
        attributes: &[(u32, u8)],
        server_name_count: usize,
        end_partition: u16,
    ) -> Option<()> {
        let layout = &segment.layout;
        let reader = RowReader {
            layout,
            attributes,
            server_name_count,
        };
        while let Some(groups) = segment.groups.last_mut()
            && groups.start << layout.get_group_shift() < end_partition
        {
            let first_partition = groups.next()? << layout.get_group_shift();
            segment.groups.pop_if(|groups| groups.start == groups.end);
            let length_before = segment.encoded.len();
            let group = EntryGroup::take_from(layout, &mut segment.encoded)?;
            // The next group is about as long, and the segments are too many for the hardware prefetcher.
            for offset in
                (0..STREAM_PREFETCH_BYTES.min(length_before - segment.encoded.len())).step_by(CACHE_LINE_BYTES)
            {
                prefetch_element(segment.encoded, offset);
            }
            self.add_group(reader, &group, first_partition, segment.name_indexes)?;
            segment.name_indexes = (segment.name_indexes).get(NAME_INDEX_BYTES * group.name_count as usize..)?;
        }
        Some(())
    }

    #[inline(never)]
    fn add_group(
        &mut self,
        reader: RowReader,
        group: &EntryGroup,
        first_partition: u16,
        name_indexes: &[u8],
    ) -> Option<()> {
        self.reserve_entries(group.entry_count as usize);
        let entries = &mut self.entries[..];
        let start_offset = self.entry_bytes as u32;
        let copy_indexes = |record: &BlockRecord| [record.attributes_index as u16, record.server_name_index as u16];
        let end_offset = dispatch!(Level::new(), _ => {
            let mut offset = start_offset;
            reader.read_group(group, name_indexes, #[inline(always)] |entry| {
                let window = &mut entries[offset as usize..offset as usize + MAX_ENTRY_BYTES];
                let shape = encode_entry(entry, copy_indexes, window.first_chunk_mut().expect("the lengths are equal"));
                offset += shape.entry_length() as u32;
            })?;
            Some(offset)
        })?;
        // Hashing a key directly after its parts were stored would defeat store forwarding.
        let mut offset = std::mem::replace(&mut self.entry_bytes, end_offset as usize);
        let (items, mut item_count) = (&mut self.items[..], self.item_count);
        let (hash_seed, is_selected) = (self.hash_seed, &*self.is_selected);
        let mut misplaced_bits = 0;
        while offset < end_offset as usize {
            let entry = &entries[offset..offset + MAX_ENTRY_BYTES];
            let shape = Shape(entry[0]);
            let hash = match shape.is_ipv6() {
                true => FlowKey::take_from(&mut &entry[1..], true)?.compute_hash(hash_seed),
                false => FlowKey::take_from(&mut &entry[1..], false)?.compute_hash(hash_seed),
            };
            misplaced_bits |= hash.partition ^ first_partition;
            items[item_count] = BucketItem::new(offset, hash, shape);
            item_count += usize::from(is_selected[usize::from(hash.partition)]);
            offset += shape.entry_length();
        }
        self.item_count = item_count;
        (misplaced_bits >> reader.layout.get_group_shift() == 0).then_some(())
    }

    /// Appends the entries, which are those of `partitions`, to `output` in order, and empties the bucket.
    #[inline(never)]
    fn move_entries(&mut self, partitions: Range<u16>, output: &mut SortedOutput) {
        self.entry_bytes = 0;
        let items = &self.items[..std::mem::take(&mut self.item_count)];
        if items.is_empty() {
            return;
        }
        let get_index = |item: &BucketItem| usize::from(item.sort_key - 2 * partitions.start);
        self.cursors.clear();
        self.cursors.resize(2 * partitions.len(), 0);
        let cursors = &mut self.cursors[..];
        items.iter().for_each(|item| cursors[get_index(item)] += 1);
        let mut end = 0;
        for (partition, cursors) in partitions.clone().zip(cursors.as_chunks_mut::<2>().0) {
            let start = end;
            (cursors.iter_mut()).for_each(|cursor| end += std::mem::replace(cursor, end));
            output
                .entry_counts
                .extend((end > start).then_some((partition, end - start)));
        }
        self.sorted_items.resize(items.len(), BucketItem::default());
        let sorted_items = &mut self.sorted_items[..];
        for item in items {
            let cursor = &mut cursors[get_index(item)];
            sorted_items[*cursor as usize] = *item;
            *cursor += 1;
        }
        output
            .fingerprints
            .extend(sorted_items.iter().map(|item| item.fingerprint));
        // As a local variable, the vector's length stays in a register.
        let mut encoded = std::mem::take(&mut output.encoded);
        let entries = &self.entries[..];
        output.locations.extend(sorted_items.iter().map(|item| {
            let shape = Shape(item.shape);
            let location = EntryLocation::new(encoded.len() % (EntryLocation::MAX_OFFSET + 1), shape);
            prefetch_element(&encoded, encoded.len() + STREAM_PREFETCH_BYTES);
            append_prefix::<MAX_NARROW_ENTRY_BYTES>(
                &mut encoded,
                &entries[item.offset as usize..],
                shape.entry_length(),
            );
            location
        }));
        output.encoded = encoded;
    }
}
