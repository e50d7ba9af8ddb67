//! A hash map whose look-ups can be prefetched, because it is far larger than the CPU cache.
//!
//! A look-up reads one cache line of the index, and an entry only if the key's tag is there. New entries are appended
//! or reuse the latest freed one, so writing them misses no cache. See journal/decoder-speed.md.

use hashbrown::DefaultHashBuilder;
use splitpath_record::prefetch_element;
use std::hash::BuildHasher;
use wide::u8x16;

/// A 128-bit hash of the exporter, the ingress interface and the directed flow key.
pub(crate) type HalfKey = [u64; 2];

const SLOT_COUNT: usize = 12;
/// The index grows above this mean number of entries per bucket.
const MAX_BUCKET_LOAD: usize = 8;
const EMPTY_TAG: u8 = 0;
const REBUILD_PREFETCH_DISTANCE: usize = 32;

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// One byte of each slot's hash, then the number of entries that passed this bucket because it was full.
    header: [u8; 16],
    entry_indexes: [u32; SLOT_COUNT],
}

impl Bucket {
    /// Returns a bit for each slot that has `tag`.
    #[inline(always)]
    fn match_tag(&self, tag: u8) -> u32 {
        u8x16::from_array(self.header).simd_eq(u8x16::splat(tag)).to_bitmask() & ((1 << SLOT_COUNT) - 1)
    }

    /// A count that has saturated stays until the index is rebuilt.
    fn add_overflow_count(&mut self, change: i8) {
        if self.header[SLOT_COUNT] < u8::MAX {
            self.header[SLOT_COUNT] = self.header[SLOT_COUNT].saturating_add_signed(change);
        }
    }
}

/// The order of the entries depends only on the operations, and not on the random seed of the index.
#[derive(Clone)]
pub(crate) struct HalfMap<V> {
    hasher: DefaultHashBuilder,
    /// Its length is a power of two.
    buckets: Vec<Bucket>,
    entries: Vec<(HalfKey, Option<V>)>,
    free_indexes: Vec<u32>,
}

impl<V> Default for HalfMap<V> {
    fn default() -> Self {
        let buckets = vec![Bucket::default()];
        Self { hasher: DefaultHashBuilder::default(), buckets, entries: Vec::new(), free_indexes: Vec::new() }
    }
}

impl<V> HalfMap<V> {
    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len() - self.free_indexes.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (HalfKey, &V)> {
        self.entries.iter().filter_map(|(key, value)| Some((*key, value.as_ref()?)))
    }

    /// Returns the first bucket and the tag of `key`. Anyone can choose flow keys, so they are hashed again with a seed.
    #[inline(always)]
    fn locate_key(&self, key: HalfKey) -> (usize, u8) {
        let hash = self.hasher.hash_one(key[0]);
        (hash as usize & (self.buckets.len() - 1), ((hash >> 56) as u8).max(EMPTY_TAG + 1))
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, key: HalfKey) {
        prefetch_element(&self.buckets, self.locate_key(key).0);
    }

    /// Reads the bucket of `key`, and prefetches its probable entry without a branch on whether there is one.
    #[inline(always)]
    pub fn prefetch_entry(&self, key: HalfKey) {
        let (bucket_index, tag) = self.locate_key(key);
        let bucket = &self.buckets[bucket_index];
        let slots = bucket.match_tag(tag);
        let entry_index = bucket.entry_indexes[(slots | 1 << (SLOT_COUNT - 1)).trailing_zeros() as usize];
        prefetch_element(&self.entries, std::hint::select_unpredictable(slots == 0, 0, entry_index as usize));
    }

    #[inline(always)]
    pub fn remove(&mut self, key: HalfKey) -> Option<V> {
        let ((first_index, tag), index_mask) = (self.locate_key(key), self.buckets.len() - 1);
        for bucket_index in first_index..first_index + self.buckets.len() {
            let bucket = &mut self.buckets[bucket_index & index_mask];
            let mut slots = bucket.match_tag(tag);
            while slots != 0 {
                let slot = slots.trailing_zeros() as usize;
                let entry_index = bucket.entry_indexes[slot];
                let (entry_key, value) = &mut self.entries[entry_index as usize];
                if *entry_key == key {
                    bucket.header[slot] = EMPTY_TAG;
                    (first_index..bucket_index)
                        .for_each(|index| self.buckets[index & index_mask].add_overflow_count(-1));
                    self.free_indexes.push(entry_index);
                    return value.take();
                }
                slots &= slots - 1;
            }
            if bucket.header[SLOT_COUNT] == 0 {
                break;
            }
        }
        None
    }

    /// `key` must not be in the map.
    #[inline(always)]
    pub fn insert_unique(&mut self, key: HalfKey, value: V) {
        if self.len() >= self.buckets.len() * MAX_BUCKET_LOAD {
            self.rebuild_index(4 * self.buckets.len());
        }
        let entry_index = self.free_indexes.pop().unwrap_or_else(|| {
            self.entries.push((key, None));
            self.entries.len() as u32 - 1
        });
        self.entries[entry_index as usize] = (key, Some(value));
        self.index_entry(key, entry_index);
    }

    #[inline(always)]
    fn index_entry(&mut self, key: HalfKey, entry_index: u32) {
        let ((first_index, tag), index_mask) = (self.locate_key(key), self.buckets.len() - 1);
        for bucket_index in first_index.. {
            let bucket = &mut self.buckets[bucket_index & index_mask];
            let slot = bucket.match_tag(EMPTY_TAG).trailing_zeros() as usize;
            if slot < SLOT_COUNT {
                (bucket.header[slot], bucket.entry_indexes[slot]) = (tag, entry_index);
                return;
            }
            bucket.add_overflow_count(1);
        }
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&mut V) -> bool) {
        self.entries.retain_mut(|(_, value)| value.as_mut().is_some_and(&mut is_kept));
        self.free_indexes.clear();
        self.rebuild_index(self.buckets.len());
    }

    #[cold]
    fn rebuild_index(&mut self, bucket_count: usize) {
        self.buckets.clear();
        self.buckets.resize(bucket_count, Bucket::default());
        for index in 0..self.entries.len() {
            self.entries.get(index + REBUILD_PREFETCH_DISTANCE).inspect(|(key, _)| self.prefetch_bucket(*key));
            if let (key, Some(_)) = self.entries[index] {
                self.index_entry(key, index as u32);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn operations_equal_btree_map() {
        // Keys with the same first word share a bucket, so that few distinct words overflow and saturate it.
        for word_count in [1, 40, 100_000] {
            let mut random = fastrand::Rng::with_seed(word_count);
            let (mut map, mut expected) = (HalfMap::default(), BTreeMap::new());
            for value in 0..30_000u32 {
                let number = random.u64(..3000);
                let key = [number % word_count, number];
                map.prefetch_entry(key);
                assert_eq!(map.remove(key), expected.remove(&key));
                if random.bool() {
                    map.insert_unique(key, value);
                    expected.insert(key, value);
                }
                if value % 7000 == 0 {
                    map.retain(|value| *value % 3 > 0);
                    expected.retain(|_, value| *value % 3 > 0);
                }
            }
            assert_eq!(map.len(), expected.len());
            assert_eq!(BTreeMap::from_iter(map.iter().map(|(key, value)| (key, *value))), expected);
        }
    }
}
