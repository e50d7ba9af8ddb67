//! A hash table of sums with linear probing. Unlike in a `HashMap`, a key's slot can be prefetched, and is one cache miss.

use crate::sparse_counter::{Addend, SumKey};
use hashbrown::DefaultHashBuilder;
use splitpath_record::prefetch_element;
use splitpath_report::UNKNOWN_VALUE;
use std::hash::BuildHasher;

const MIN_SLOT_COUNT: usize = 64;
/// 4 MiB.
const MAX_SLOT_COUNT: usize = 1 << 17;

/// It is empty if the key's value is `UNKNOWN_VALUE`.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Slot(SumKey, Addend);

#[derive(Default)]
pub(crate) struct SumTable {
    /// Empty, or a power of two.
    slots: Vec<Slot>,
    sum_count: usize,
    hasher: DefaultHashBuilder,
}

impl SumTable {
    /// Returns the hash of `key`, and starts loading its slot.
    #[inline(always)]
    pub fn prefetch_key(&self, key: SumKey) -> usize {
        let hash = self.hasher.hash_one(key) as usize;
        prefetch_element(&self.slots, hash & self.slots.len().wrapping_sub(1));
        hash
    }

    /// Returns whether `grow_slots` or `take_sums` must precede the next `get_sum`.
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.sum_count >= self.slots.len() / 8 * 5
    }

    /// Returns the sum of `key`, which starts at 0. Its value is not `UNKNOWN_VALUE`, and `hash` is from `prefetch_key`.
    #[inline(always)]
    pub fn get_sum(&mut self, key: SumKey, hash: usize) -> &mut Addend {
        let mask = self.slots.len() - 1;
        let mut index = hash & mask;
        while self.slots[index].0 != key {
            if self.slots[index].0.value == UNKNOWN_VALUE {
                self.slots[index].0 = key;
                self.sum_count += 1;
                break;
            }
            index = (index + 1) & mask;
        }
        &mut self.slots[index].1
    }

    /// Doubles the slots. Returns false if they have their maximum.
    pub fn grow_slots(&mut self) -> bool {
        if self.slots.len() == MAX_SLOT_COUNT {
            return false;
        }
        let sums = self.take_sums();
        self.slots = vec![Slot::default(); MIN_SLOT_COUNT.max(2 * self.slots.len())];
        for (key, sum) in sums {
            *self.get_sum(key, self.prefetch_key(key)) = sum;
        }
        true
    }

    /// Removes all sums, and returns them in no particular order.
    pub fn take_sums(&mut self) -> Vec<(SumKey, Addend)> {
        let sum_count = std::mem::take(&mut self.sum_count);
        let mut sums = Vec::with_capacity(sum_count);
        let used_slots = self.slots.iter_mut().filter(|slot| slot.0.value != UNKNOWN_VALUE);
        sums.extend((used_slots.take(sum_count).map(std::mem::take)).map(|Slot(key, sum)| (key, sum)));
        sums
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }
}
