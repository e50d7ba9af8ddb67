//! Sums by tap, group and value, with about one cache miss for each addition (journal/design/network-sums.md).
//!
//! An addition is appended to the *bucket* of its tap and group. A drain sums one bucket at a time, in a table that has
//! only the values as keys, and so stays in the cache.

use crate::prefetch::{CACHE_LINE_BYTES, prefetch_element};
use hashbrown::HashMap;
use splitpath_record::TapId;
use splitpath_report::Counters;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The most additions of one call. Their cache misses overlap.
pub(crate) const BURST_LENGTH: usize = 128;
/// Each thread may use this much for its entries, whatever the budget.
const MIN_ENTRY_BYTES: usize = 1 << 20;
const CHUNK_LENGTH: usize = 16;
const CHUNKS_PER_SEGMENT: usize = 1024;
const SEGMENT_LENGTH: usize = CHUNKS_PER_SEGMENT * CHUNK_LENGTH;
const SEGMENT_BYTES: usize = SEGMENT_LENGTH * size_of::<Entry>();
/// The number of chunks by which a drain prefetches.
const PREFETCH_DISTANCE: usize = 16;

/// The fields of a word of an [`Entry`], from the lowest bit on: bytes, packets, a flow, and half of the value.
const PACKET_SHIFT: u32 = 29;
const FLOW_SHIFT: u32 = 47;
const VALUE_SHIFT: u32 = 48;
const HALF_VALUE_BITS: u32 = u32::BITS / 2;
/// A *large* entry has this bit in both words, and only one direction. Its first word has the bytes. The second has
/// `LARGE_PACKET_BITS` bits of packets, the flow, and the index of the direction.
const FLOW_BIT: u64 = 1 << FLOW_SHIFT;
const LARGE_PACKET_BITS: u32 = 34;
const PACKET_SUM_BITS: u32 = 40;
/// A bucket is visited once the bound of its packets reaches this, so that a further chunk overflows no sum.
const MAX_PACKET_BOUND: u64 = 1 << (PACKET_SUM_BITS - 1);
const _: () = assert!((CHUNK_LENGTH as u64) << LARGE_PACKET_BITS < MAX_PACKET_BOUND);
/// A drain forgets its values once it has this many, which take 10 MiB.
const MAX_VALUE_COUNT: usize = 200_000;

/// A word for each of two directions. An entry of zeros adds nothing.
type Entry = [u64; 2];
type Chunk = [Entry; CHUNK_LENGTH];
/// The bytes, and the flows above `PACKET_SUM_BITS` bits of packets.
type Sums = [u64; 2];

/// Returns the word of an [`Addition`] for these counters, unless they are too large for it.
#[inline(always)]
pub(crate) fn pack_counters(byte_count: u64, packet_count: u64, is_first: bool) -> Option<u64> {
    (byte_count >> PACKET_SHIFT | packet_count >> (FLOW_SHIFT - PACKET_SHIFT) == 0)
        .then_some(byte_count | packet_count << PACKET_SHIFT | u64::from(is_first) << FLOW_SHIFT)
}

/// Returns both words of an [`Addition`] for counters of one direction, unless they are too large even for that.
#[inline(always)]
pub(crate) fn pack_large_counters(
    byte_count: u64,
    packet_count: u64,
    is_first: bool,
    word_index: usize,
) -> Option<[u64; 2]> {
    let flags = u64::from(is_first) | (word_index as u64) << 1;
    (byte_count >> FLOW_SHIFT | packet_count >> LARGE_PACKET_BITS == 0).then_some([
        FLOW_BIT | byte_count,
        FLOW_BIT | flags << LARGE_PACKET_BITS | packet_count,
    ])
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct BucketKey {
    pub tap: TapId,
    pub group: u32,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Addition {
    pub key: BucketKey,
    pub value: u32,
    /// For each of two directions, 0 or a result of [`pack_counters`], of which at most one has a flow. Or the result
    /// of [`pack_large_counters`].
    pub words: [u64; 2],
}

/// One thread's additions since the last drain.
#[derive(Default)]
pub(crate) struct ValueBuckets {
    group_count: usize,
    /// For each tap, the end of its groups in `positions`, or 0 if it has none yet.
    tap_ends: Vec<usize>,
    /// For each bucket, the index of its next entry among all chunks. At the start of a chunk, it needs a new one.
    positions: Vec<u32>,
    /// The chunks that `chunk_keys` describes, in allocations of at most `SEGMENT_BYTES`.
    segments: Vec<Vec<Chunk>>,
    chunk_keys: Vec<BucketKey>,
}

impl ValueBuckets {
    /// Returns buckets for additions whose group is below `group_count`.
    pub fn new(group_count: usize) -> Self {
        Self {
            group_count,
            ..Self::default()
        }
    }

    /// Returns false if a drain must precede `add_burst`. What it allocates above its minimum, it takes from `spare_bytes`.
    pub fn reserve_burst(&mut self, spare_bytes: &AtomicUsize) -> bool {
        if self.chunk_keys.len() + BURST_LENGTH > self.segments.len() * CHUNKS_PER_SEGMENT {
            let take_bytes = |bytes: usize| bytes.checked_sub(SEGMENT_BYTES);
            if self.count_entry_bytes() >= MIN_ENTRY_BYTES
                && (spare_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take_bytes)).is_err()
            {
                return false;
            }
            // The first one grows with its content, since most joins of corrections and sparse traffic are tiny.
            let capacity = if self.segments.is_empty() {
                0
            } else {
                CHUNKS_PER_SEGMENT
            };
            self.segments.push(Vec::with_capacity(capacity));
        }
        true
    }

    /// Adds at most `BURST_LENGTH` additions.
    #[inline(never)]
    pub fn add_burst(&mut self, additions: &[Addition]) {
        let mut positions = [0; BURST_LENGTH];
        for (addition, position) in additions.iter().zip(&mut positions) {
            *position = self.take_position(addition.key);
            let segment = &self.segments[*position as usize / SEGMENT_LENGTH];
            prefetch_element(segment.as_flattened(), *position as usize % SEGMENT_LENGTH);
        }
        for (&Addition { value, words, .. }, position) in additions.iter().zip(positions) {
            let halves = [value, value >> HALF_VALUE_BITS].map(|half| u64::from(half) << VALUE_SHIFT);
            let entries = self.segments[position as usize / SEGMENT_LENGTH].as_flattened_mut();
            entries[position as usize % SEGMENT_LENGTH] = [words[0] | halves[0], words[1] | halves[1]];
        }
    }

    #[inline(always)]
    fn take_position(&mut self, key: BucketKey) -> u32 {
        let tap_end = match self.tap_ends.get(usize::from(key.tap)) {
            Some(&end) if end > 0 => end,
            _ => self.add_tap(key.tap),
        };
        let next_position = &mut self.positions[tap_end - 1 - key.group as usize];
        let mut position = *next_position;
        if (position as usize).is_multiple_of(CHUNK_LENGTH) {
            position = (self.chunk_keys.len() * CHUNK_LENGTH) as u32;
            self.segments[position as usize / SEGMENT_LENGTH].push(Chunk::default());
            self.chunk_keys.push(key);
        }
        *next_position = position + 1;
        position
    }

    #[cold]
    fn add_tap(&mut self, tap: TapId) -> usize {
        self.positions.resize(self.positions.len() + self.group_count, 0);
        self.tap_ends.resize(self.tap_ends.len().max(usize::from(tap) + 1), 0);
        self.tap_ends[usize::from(tap)] = self.positions.len();
        self.positions.len()
    }

    /// Returns the memory that the segments have when they are full.
    fn count_entry_bytes(&self) -> usize {
        self.segments.len() * SEGMENT_BYTES
    }

    /// Returns the memory that `reserve_burst` has taken from its `spare_bytes`.
    pub fn count_borrowed_bytes(&self) -> usize {
        self.count_entry_bytes().saturating_sub(MIN_ENTRY_BYTES)
    }

    /// Frees the memory of drained buckets.
    pub fn release_entries(&mut self) {
        assert!(self.chunk_keys.is_empty(), "the buckets must be drained");
        *self = Self::new(self.group_count);
    }

    pub fn memory_bytes(&self) -> usize {
        self.segments.iter().map(Vec::capacity).sum::<usize>() * size_of::<Chunk>()
            + self.chunk_keys.capacity() * size_of::<BucketKey>()
            + size_of_val(&self.positions[..])
    }

    fn clear_entries(&mut self) {
        // Another thread may need the segments that this one has not used.
        let used_count = (self.chunk_keys.len() + BURST_LENGTH).div_ceil(CHUNKS_PER_SEGMENT);
        self.segments.truncate(used_count);
        self.segments.iter_mut().for_each(Vec::clear);
        for key in self.chunk_keys.drain(..) {
            self.positions[self.tap_ends[usize::from(key.tap)] - 1 - key.group as usize] = 0;
        }
    }
}

/// The sums of one bucket.
#[derive(Default)]
pub(crate) struct BucketSums {
    /// It keeps the values of earlier buckets, so that a search nearly always succeeds, which is predictable.
    by_value: HashMap<u32, [Sums; 2]>,
    /// Those whose sums were zero before an addition. Some repeat.
    used_values: Vec<u32>,
    /// No sum has more packets. Each entry adds at least 2^18, and its bytes divided by 2^24, so it limits the flows and
    /// the bytes too.
    packet_bound: u64,
    /// In ascending order of value.
    sorted: Vec<(u32, [Sums; 2])>,
}

impl BucketSums {
    /// Returns the counters of the direction with the index `word_index`, in ascending order of value. Some may be zero.
    #[inline(always)]
    pub fn iter_cells(&self, word_index: usize) -> impl Iterator<Item = (u32, Counters)> {
        self.sorted.iter().map(move |(value, sums)| {
            let [bytes, counts] = sums[word_index];
            let [bytes, packets, flows] =
                [bytes, counts % (1 << PACKET_SUM_BITS), counts >> PACKET_SUM_BITS].map(i128::from);
            (*value, Counters { bytes, packets, flows })
        })
    }

    #[inline(always)]
    fn add_chunk(&mut self, chunk: &Chunk) {
        let (mut new_values, mut new_count) = ([0; CHUNK_LENGTH], 0);
        self.packet_bound += (CHUNK_LENGTH as u64) << (FLOW_SHIFT - PACKET_SHIFT);
        for words in chunk {
            let value = (words[0] >> VALUE_SHIFT | words[1] >> VALUE_SHIFT << HALF_VALUE_BITS) as u32;
            let sums = match self.by_value.get_mut(&value) {
                Some(known) => known,
                None => insert_value(&mut self.by_value, value),
            };
            new_values[new_count % CHUNK_LENGTH] = value;
            new_count += usize::from(sums[0][0] | sums[0][1] | sums[1][0] | sums[1][1] == 0);
            if words[0] & words[1] & FLOW_BIT != 0 {
                let (byte_count, packet_count) = (words[0] % FLOW_BIT, words[1] % (1 << LARGE_PACKET_BITS));
                let flags = words[1] >> LARGE_PACKET_BITS;
                let sums = &mut sums[(flags >> 1 & 1) as usize];
                sums[0] += byte_count;
                sums[1] += packet_count | (flags & 1) << PACKET_SUM_BITS;
                self.packet_bound += packet_count.max(byte_count >> (u64::BITS - PACKET_SUM_BITS));
                continue;
            }
            for (sums, word) in sums.iter_mut().zip(words) {
                sums[0] += word % (1 << PACKET_SHIFT);
                sums[1] += (word % (1 << FLOW_SHIFT)) >> PACKET_SHIFT | (word >> FLOW_SHIFT & 1) << PACKET_SUM_BITS;
            }
        }
        let length = self.used_values.len() + new_count;
        self.used_values.extend_from_slice(&new_values);
        self.used_values.truncate(length);
    }

    /// Moves the sums since the last call into `sorted`.
    fn sort_sums(&mut self) {
        self.packet_bound = 0;
        self.used_values.sort_unstable();
        self.used_values.dedup();
        self.sorted.clear();
        self.sorted.extend(self.used_values.drain(..).map(|value| {
            let sums = self.by_value.get_mut(&value).expect("the value was added");
            (value, std::mem::take(sums))
        }));
        if self.by_value.len() >= MAX_VALUE_COUNT {
            self.by_value.clear();
        }
    }
}

#[cold]
fn insert_value(by_value: &mut HashMap<u32, [Sums; 2]>, value: u32) -> &mut [Sums; 2] {
    by_value.entry(value).or_default()
}

/// Empties `sources`, and visits the sums of each of their buckets. A very large bucket has several visits.
#[inline(never)]
pub(crate) fn drain_buckets(sources: &mut [&mut ValueBuckets], mut visit_bucket: impl FnMut(BucketKey, &BucketSums)) {
    let mut chunks = Vec::with_capacity(sources.iter().map(|source| source.chunk_keys.len()).sum());
    for source in &*sources {
        chunks.extend((source.chunk_keys.iter().copied()).zip(source.segments.iter().flatten()));
    }
    chunks.sort_unstable_by_key(|&(key, _)| u64::from(key.tap) << u32::BITS | u64::from(key.group));
    let mut sums = BucketSums::default();
    for (index, &(key, chunk)) in chunks.iter().enumerate() {
        // Most chunks miss the TLB, which stalls a prefetch. Those misses overlap only if the prefetches are adjacent.
        if index.is_multiple_of(PREFETCH_DISTANCE) {
            let later_chunks = chunks.iter().skip(index + PREFETCH_DISTANCE).take(PREFETCH_DISTANCE);
            later_chunks.for_each(|&(_, later)| prefetch_element(later, 0));
        }
        if let Some(&(_, later)) = chunks.get(index + PREFETCH_DISTANCE / 2) {
            for index in (0..=CHUNK_LENGTH).step_by(CACHE_LINE_BYTES / size_of::<Entry>()) {
                prefetch_element(later, index);
            }
        }
        sums.add_chunk(chunk);
        let is_full = sums.by_value.len() >= MAX_VALUE_COUNT || sums.packet_bound >= MAX_PACKET_BOUND;
        if is_full || chunks.get(index + 1).is_none_or(|next| next.0 != key) {
            sums.sort_sums();
            visit_bucket(key, &sums);
        }
    }
    sources.iter_mut().for_each(|source| source.clear_entries());
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    type Cells = BTreeMap<(TapId, u32, usize, u32), Counters>;

    fn pack_words(byte_count: u64, packet_count: u64, is_first: bool, word_index: usize) -> [u64; 2] {
        let word = pack_counters(byte_count, packet_count, is_first);
        let words = word.map(|word| [0, 1].map(|index| if index == word_index { word } else { 0 }));
        (words.or_else(|| pack_large_counters(byte_count, packet_count, is_first, word_index))).unwrap()
    }

    fn drain_into(sources: &mut [&mut ValueBuckets], cells: &mut Cells) {
        drain_buckets(sources, |key, sums| {
            for word_index in 0..2 {
                assert!(sums.iter_cells(word_index).is_sorted_by(|left, right| left.0 < right.0));
                for (value, counters) in sums.iter_cells(word_index).filter(|cell| !cell.1.is_zero()) {
                    *cells.entry((key.tap, key.group, word_index, value)).or_default() += counters;
                }
            }
        });
    }

    /// The cases fill the entries without and with spare memory, and the values of a drain.
    #[test]
    fn buckets_of_several_threads_equal_a_map_and_stay_within_their_memory() {
        let mut random = fastrand::Rng::with_seed(1);
        for (value_count, initial_spare_bytes) in [(50, 0), (50, MIN_ENTRY_BYTES), (3 * MAX_VALUE_COUNT as u32, 0)] {
            let spare_bytes = AtomicUsize::new(initial_spare_bytes);
            let mut sources = [3; 2].map(ValueBuckets::new);
            let (mut expected, mut actual, mut drain_count) = (Cells::new(), Cells::new(), 0);
            for _ in 0..10_000 {
                let additions = Vec::from_iter((0..random.usize(100..=BURST_LENGTH)).map(|_| {
                    let (tap, group) = ([0, 7, TapId::MAX][random.usize(..3)], random.u32(..3));
                    let value = u32::MAX - random.u32(..value_count);
                    let (byte_count, packet_count) = (
                        random.u64(..1 << 47) >> random.u32(..48),
                        random.u64(..1 << 34) >> random.u32(..35),
                    );
                    let (word_index, is_first) = (random.usize(..2), random.bool());
                    let byte_count = byte_count.max(1);
                    *expected.entry((tap, group, word_index, value)).or_default() += Counters {
                        bytes: byte_count.into(),
                        packets: packet_count.into(),
                        flows: is_first.into(),
                    };
                    let words = pack_words(byte_count, packet_count, is_first, word_index);
                    let key = BucketKey { tap, group };
                    Addition { key, value, words }
                }));
                let source = &mut sources[random.usize(..2)];
                if !source.reserve_burst(&spare_bytes) {
                    drain_into(&mut [source], &mut actual);
                    drain_count += 1;
                }
                source.add_burst(&additions);
            }
            drain_into(&mut sources.each_mut(), &mut actual);
            assert!(drain_count > 0);
            assert!(actual == expected);
            let entry_bytes: usize = sources.iter().map(ValueBuckets::count_entry_bytes).sum();
            assert!(entry_bytes <= 2 * MIN_ENTRY_BYTES + initial_spare_bytes);
        }
    }

    #[test]
    fn largest_additions_never_overflow_a_sum() {
        let addition_count = (1 << 22) + BURST_LENGTH;
        for (byte_count, packet_count) in [((1 << 29) - 1, (1 << 18) - 1), ((1 << 47) - 1, 0), (0, (1 << 34) - 1)] {
            let addition = Addition {
                words: pack_words(byte_count, packet_count, true, 1),
                ..Addition::default()
            };
            let (mut buckets, mut actual) = (ValueBuckets::new(1), Cells::new());
            for _ in 0..addition_count / BURST_LENGTH {
                assert!(buckets.reserve_burst(&AtomicUsize::new(usize::MAX)));
                buckets.add_burst(&[addition; BURST_LENGTH]);
            }
            drain_into(&mut [&mut buckets], &mut actual);
            let [bytes, packets, flows] =
                [byte_count, packet_count, 1].map(|count| i128::from(count) * addition_count as i128);
            assert_eq!(actual, [((0, 0, 1, 0), Counters { bytes, packets, flows })].into());
        }
    }

    #[test]
    fn counters_that_exceed_a_word_are_refused() {
        assert_eq!(pack_counters(1 << 29, 0, false), None);
        assert_eq!(pack_counters(0, 1 << 18, false), None);
        assert_eq!(pack_large_counters(1 << 47, 0, false, 0), None);
        assert_eq!(pack_large_counters(0, 1 << 34, false, 0), None);
        assert_eq!(
            pack_counters((1 << 29) - 1, (1 << 18) - 1, true),
            Some((1 << VALUE_SHIFT) - 1)
        );
    }
}
