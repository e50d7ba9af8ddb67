//! A hash map in which a look-up can be prefetched and reads one bucket, because it is far larger than the CPU cache.
//!
//! See journal/design/decoder-speed.md for the designs that it replaced.

use hashbrown::DefaultHashBuilder;
use splitpath_record::prefetch_element;
use std::hash::BuildHasher;

/// A 128-bit hash of the exporter, the ingress interface and the directed flow key.
pub(crate) type HalfKey = [u64; 2];

/// The bits of an entry's first word that belong to its value.
pub(crate) const FLAG_MASK: u64 = 7;
const SLOT_COUNT: usize = 4;
/// The table grows when this many of 16 slots are used. One bucket in ten is then full.
const MAX_LOAD_SIXTEENTHS: usize = 7;
const CACHE_LINE_WORD_COUNT: usize = 8;

/// The first word of an empty slot is 0.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct HashBucket<const WORD_COUNT: usize>([[u64; WORD_COUNT]; SLOT_COUNT]);

impl<const WORD_COUNT: usize> HashBucket<WORD_COUNT> {
    const EMPTY: Self = Self([[0; _]; _]);

    /// The used slots come first.
    #[inline(always)]
    fn count_entries(&self) -> usize {
        self.0.iter().map(|entry| usize::from(entry[0] != 0)).sum()
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.0[SLOT_COUNT - 1][0] != 0
    }
}

/// Returns the part of `key` that an entry's first word holds.
#[inline(always)]
pub(crate) fn get_fingerprint(key: HalfKey) -> u64 {
    key[0].max(FLAG_MASK + 1) & !FLAG_MASK
}

/// An entry begins with its key's fingerprint and its flags. One of over two words continues with the key's second
/// word.
///
/// A key is in its home bucket, or after it with only full buckets in between.
#[derive(Clone)]
pub(crate) struct HalfMap<const WORD_COUNT: usize> {
    hasher: DefaultHashBuilder,
    /// Its length is a power of two.
    buckets: Vec<HashBucket<WORD_COUNT>>,
    entry_count: usize,
}

impl<const WORD_COUNT: usize> Default for HalfMap<WORD_COUNT> {
    fn default() -> Self {
        Self {
            hasher: DefaultHashBuilder::default(),
            buckets: vec![HashBucket::EMPTY],
            entry_count: 0,
        }
    }
}

impl<const WORD_COUNT: usize> HalfMap<WORD_COUNT> {
    /// Returns the number of entries that a map can have without growing beyond `max_bytes`.
    #[inline]
    pub fn compute_capacity(max_bytes: usize) -> usize {
        let bucket_count = 1 << (max_bytes / size_of::<HashBucket<WORD_COUNT>>()).max(1).ilog2();
        bucket_count * SLOT_COUNT * MAX_LOAD_SIXTEENTHS / 16
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entry_count
    }

    /// Returns the slots of each bucket, and how many of the first ones are used. The order is arbitrary.
    pub fn iter_buckets(&self) -> impl Iterator<Item = (&[[u64; WORD_COUNT]; SLOT_COUNT], usize)> {
        self.buckets.iter().map(|bucket| (&bucket.0, bucket.count_entries()))
    }

    /// Anyone can choose flow keys, so they are hashed again with a random seed.
    #[inline(always)]
    fn find_home_index(&self, first_word: u64) -> usize {
        self.hasher.hash_one(first_word & !FLAG_MASK) as usize & (self.buckets.len() - 1)
    }

    #[inline(always)]
    fn get_next_index(&self, index: usize) -> usize {
        (index + 1) & (self.buckets.len() - 1)
    }

    #[inline(always)]
    pub fn prefetch_bucket(&self, key: HalfKey) {
        let words = self.buckets[self.find_home_index(get_fingerprint(key))]
            .0
            .as_flattened();
        (0..words.len())
            .step_by(CACHE_LINE_WORD_COUNT)
            .for_each(|index| prefetch_element(words, index));
    }

    #[inline(always)]
    pub fn remove(&mut self, key: HalfKey) -> Option<[u64; WORD_COUNT]> {
        let fingerprint = get_fingerprint(key);
        let is_match =
            |entry: &[u64; _]| entry[0] & !FLAG_MASK == fingerprint && (WORD_COUNT <= 2 || entry[1] == key[1]);
        let mut index = self.find_home_index(fingerprint);
        loop {
            let bucket = &mut self.buckets[index];
            let slot_bits = bucket
                .0
                .iter()
                .rfold(0u32, |bits, entry| bits << 1 | u32::from(is_match(entry)));
            if slot_bits != 0 {
                let slot = slot_bits.trailing_zeros() as usize;
                let last_slot = bucket.count_entries() - 1;
                let entry = bucket.0[slot];
                bucket.0[slot] = bucket.0[last_slot];
                bucket.0[last_slot][0] = 0;
                self.entry_count -= 1;
                if last_slot == SLOT_COUNT - 1 {
                    self.refill_bucket(index);
                }
                return Some(entry);
            }
            if !bucket.is_full() {
                return None;
            }
            index = self.get_next_index(index);
        }
    }

    /// Stores the entries again that may have passed the bucket at `index` while it was full.
    #[inline(never)]
    fn refill_bucket(&mut self, mut index: usize) {
        loop {
            index = self.get_next_index(index);
            let bucket = std::mem::replace(&mut self.buckets[index], HashBucket::EMPTY);
            self.store_entries(&bucket);
            if !bucket.is_full() {
                return;
            }
        }
    }

    /// The key of `entry` must not be in the map.
    #[inline(always)]
    pub fn insert_unique(&mut self, entry: [u64; WORD_COUNT]) {
        if self.entry_count * 16 >= self.buckets.len() * SLOT_COUNT * MAX_LOAD_SIXTEENTHS {
            self.double_capacity();
        }
        self.entry_count += 1;
        self.store_entry(entry);
    }

    #[inline(always)]
    fn store_entry(&mut self, entry: [u64; WORD_COUNT]) {
        let mut index = self.find_home_index(entry[0]);
        while self.buckets[index].is_full() {
            index = self.get_next_index(index);
        }
        let bucket = &mut self.buckets[index];
        bucket.0[bucket.count_entries() % SLOT_COUNT] = entry;
    }

    #[inline(always)]
    fn store_entries(&mut self, bucket: &HashBucket<WORD_COUNT>) {
        bucket.0[..bucket.count_entries()]
            .iter()
            .for_each(|&entry| self.store_entry(entry));
    }

    #[cold]
    fn double_capacity(&mut self) {
        let buckets = vec![HashBucket::EMPTY; 2 * self.buckets.len()];
        std::mem::replace(&mut self.buckets, buckets)
            .iter()
            .for_each(|bucket| self.store_entries(bucket));
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&mut [u64; WORD_COUNT]) -> bool) {
        // No entry has passed this bucket, so one that is stored again moves only to a bucket that is already visited.
        let mut index = self.buckets.iter().position(|bucket| !bucket.is_full()).unwrap_or(0);
        for _ in 0..self.buckets.len() {
            index = self.get_next_index(index);
            let bucket = std::mem::replace(&mut self.buckets[index], HashBucket::EMPTY);
            for mut entry in bucket.0.into_iter().take(bucket.count_entries()) {
                if is_kept(&mut entry) {
                    self.store_entry(entry)
                } else {
                    self.entry_count -= 1
                }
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
        // Keys with the same first word have one home bucket, so few distinct words make long probe sequences.
        for (word_count, key_count) in [(1, 7), (2, 100), (60, 1000), (100_000, 3000)] {
            let mut random = fastrand::Rng::with_seed(word_count);
            let mut map = HalfMap::<3>::default();
            let mut expected = BTreeMap::new();
            for value in 0..30_000 {
                let number = random.u64(..key_count);
                let key = [number % word_count * (FLAG_MASK + 1), number];
                assert_eq!(map.remove(key), expected.remove(&number));
                if random.bool() {
                    let entry = [get_fingerprint(key) | value & FLAG_MASK, number, value];
                    map.insert_unique(entry);
                    expected.insert(number, entry);
                }
                if value % 700 == 0 {
                    let update_entry = |[.., value]: &mut [u64; 3]| std::mem::replace(value, *value + 1) % 3 > 0;
                    map.retain(update_entry);
                    expected.retain(|_, entry| update_entry(entry));
                }
            }
            assert_eq!(map.len(), expected.len());
            let entries = map
                .iter_buckets()
                .flat_map(|(slots, entry_count)| &slots[..entry_count]);
            assert_eq!(BTreeMap::from_iter(entries.map(|&entry| (entry[1], entry))), expected);
        }
    }
}
