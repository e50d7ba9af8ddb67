//! Sorts entries by partition in two steps whose random accesses stay in the cache: entries are copied to one of 64
//! buckets as they arrive, and then each bucket's locations are sorted.

use crate::entry::{DictionaryIndexes, Entry, MAX_ENTRY_BYTES, SORTED_SHAPE_BITS};
use crate::prefetch::prefetch_element;
use splitpath_record::{BlockEntry, BlockRecord, PARTITION_COUNT};
use std::ops::Range;

const PARTITIONS_PER_BUCKET: u16 = 64;
const BUCKET_COUNT: usize = (PARTITION_COUNT / PARTITIONS_PER_BUCKET) as usize;
const SORT_KEY_COUNT: usize = (PARTITIONS_PER_BUCKET as usize) << SORTED_SHAPE_BITS;
/// Entries are stored in pages of this size, so that growth copies nothing and the allocator reuses the memory.
const PAGE_BYTES: usize = 8 << 10;
/// Entries are encoded in a buffer of this size before they are hashed, which avoids store-forwarding stalls.
const STAGING_BYTES: usize = 2 << 10;
const WRITE_PREFETCH_BYTES: usize = 192;

#[derive(Default)]
struct Bucket {
    open_page: Vec<u8>,
    pages: Vec<Vec<u8>>,
    /// The sort key (partition within the bucket, then shape) of each entry, and its offset in its page.
    descriptors: Vec<(u16, u16)>,
}

pub(crate) struct EntrySorter {
    hash_seed: u64,
    staging: [u8; STAGING_BYTES + MAX_ENTRY_BYTES],
    staged_bytes: usize,
    distributed_bytes: usize,
    buckets: Vec<Bucket>,
}

impl EntrySorter {
    pub fn new(hash_seed: u64) -> Self {
        Self { hash_seed, staging: [0; _], staged_bytes: 0, distributed_bytes: 0, buckets: Vec::new() }
    }

    pub fn entry_bytes(&self) -> usize {
        self.staged_bytes + self.distributed_bytes
    }

    #[inline(always)]
    pub fn push_entry(&mut self, source: &BlockEntry, get_indexes: impl FnMut(&BlockRecord) -> DictionaryIndexes) {
        let buffer = self.staging[self.staged_bytes..].first_chunk_mut().expect("staging has room for an entry");
        self.staged_bytes += Entry::encode(source, buffer, get_indexes).as_bytes().len();
        if self.staged_bytes > STAGING_BYTES {
            self.distribute_entries();
        }
    }

    #[inline(never)]
    fn distribute_entries(&mut self) {
        self.buckets.resize_with(BUCKET_COUNT, Bucket::default);
        let mut unread = &self.staging[..self.staged_bytes];
        while let Some(entry) = Entry::from_prefix(unread) {
            let partition = entry.key().compute_hash(self.hash_seed).0;
            let Bucket { open_page, pages, descriptors } =
                &mut self.buckets[usize::from(partition / PARTITIONS_PER_BUCKET)];
            if open_page.len() + MAX_ENTRY_BYTES > PAGE_BYTES {
                pages.push(std::mem::replace(open_page, Vec::with_capacity(PAGE_BYTES)));
            }
            let shape_bits = u16::from(entry.shape().0) % (1 << SORTED_SHAPE_BITS);
            descriptors
                .push(((partition % PARTITIONS_PER_BUCKET) << SORTED_SHAPE_BITS | shape_bits, open_page.len() as u16));
            prefetch_element(open_page, open_page.len() + WRITE_PREFETCH_BYTES);
            prefetch_element(descriptors, descriptors.len() + 16);
            open_page.extend_from_slice(entry.as_bytes());
            unread = &unread[entry.as_bytes().len()..];
        }
        self.distributed_bytes += std::mem::take(&mut self.staged_bytes);
    }

    #[inline(never)]
    pub fn finish(mut self) -> SortedEntries {
        self.distribute_entries();
        let locations = Vec::with_capacity(self.buckets.iter().map(|bucket| bucket.descriptors.len()).sum());
        let mut sorted =
            SortedEntries { entry_bytes: self.distributed_bytes, locations, partitions: Vec::new(), pages: Vec::new() };
        for (bucket_index, bucket) in (0..).zip(self.buckets).filter(|(_, bucket)| !bucket.descriptors.is_empty()) {
            sorted.append_bucket(bucket_index * PARTITIONS_PER_BUCKET, bucket);
        }
        sorted
    }
}

pub(crate) struct SortedEntries {
    pub entry_bytes: usize,
    /// The locations of the entries, in partition order. A location counts bytes as if all pages were full.
    pub locations: Vec<u32>,
    /// Each partition that has entries, with its range of `locations`.
    pub partitions: Vec<(u16, Range<usize>)>,
    pages: Vec<Vec<u8>>,
}

impl SortedEntries {
    /// Returns the page of the entry at `location`, and the entry's offset in it.
    #[inline(always)]
    pub fn locate_entry(&self, location: u32) -> (&[u8], usize) {
        (&self.pages[location as usize / PAGE_BYTES], location as usize % PAGE_BYTES)
    }

    /// A counting sort of the locations of the entries of `bucket`.
    fn append_bucket(&mut self, first_partition: u16, bucket: Bucket) {
        let mut cursors = [0u32; SORT_KEY_COUNT];
        let mut used_partitions = 0u64;
        for &(sort_key, _) in &bucket.descriptors {
            cursors[usize::from(sort_key)] += 1;
            used_partitions |= 1 << (sort_key >> SORTED_SHAPE_BITS);
        }
        let mut end = self.locations.len() as u32;
        while used_partitions != 0 {
            let (index, start) = (used_partitions.trailing_zeros() as usize, end);
            let cursors = &mut cursors[index << SORTED_SHAPE_BITS..][..1 << SORTED_SHAPE_BITS];
            cursors.iter_mut().for_each(|cursor| end += std::mem::replace(cursor, end));
            self.partitions.push((first_partition + index as u16, start as usize..end as usize));
            used_partitions &= used_partitions - 1;
        }
        self.locations.resize(end as usize, 0);
        let mut page_count = self.pages.len();
        for (sort_key, offset) in bucket.descriptors {
            page_count += usize::from(offset == 0);
            let cursor = &mut cursors[usize::from(sort_key)];
            self.locations[*cursor as usize] = ((page_count - 1) * PAGE_BYTES) as u32 + u32::from(offset);
            *cursor += 1;
        }
        self.pages.extend(bucket.pages);
        self.pages.push(bucket.open_page);
    }
}
