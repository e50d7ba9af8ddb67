//! Sets of flow keys, identified by their hashes.

use crate::key::KeyHash;
use hashbrown::HashSet;
use splitpath_record::{PARTITION_COUNT, PartitionSet};

const FILTER_BITS_PER_KEY: usize = 32;

/// A set that rejects most other keys with one probe of a bitmap.
#[derive(Clone, Debug)]
pub struct KeySet {
    /// A bit for the low bits of each fingerprint. The length is a power of two.
    filter: Vec<u64>,
    hashes: HashSet<KeyHash>,
    partitions: PartitionSet,
}

impl KeySet {
    #[inline(always)]
    pub fn contains(&self, hash: KeyHash) -> bool {
        let word = self.filter[(hash.fingerprint as usize / 64) & (self.filter.len() - 1)];
        word >> (hash.fingerprint % 64) & 1 == 1 && self.hashes.contains(&hash)
    }

    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    /// Returns the partitions of the keys.
    pub fn partitions(&self) -> &PartitionSet {
        &self.partitions
    }
}

impl FromIterator<KeyHash> for KeySet {
    fn from_iter<I: IntoIterator<Item = KeyHash>>(hashes: I) -> Self {
        let mut hashes = HashSet::from_iter(hashes);
        hashes.retain(|hash| hash.partition < PARTITION_COUNT);
        let word_count = (hashes.len() * FILTER_BITS_PER_KEY / 64).next_power_of_two().max(64);
        let mut filter = vec![0; word_count];
        let mut has_keys = [false; PARTITION_COUNT as usize];
        for hash in &hashes {
            has_keys[usize::from(hash.partition)] = true;
            filter[hash.fingerprint as usize / 64 % word_count] |= 1 << (hash.fingerprint % 64);
        }
        Self {
            filter,
            partitions: (0..PARTITION_COUNT)
                .filter(|&partition| has_keys[usize::from(partition)])
                .collect(),
            hashes,
        }
    }
}
