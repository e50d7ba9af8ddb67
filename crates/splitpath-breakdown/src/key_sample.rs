//! Priority sampling (Duffield, Lund and Thorup, 2007) of flow keys, by the size of their largest record.

use serde::{Deserialize, Serialize};
use splitpath_record::{BlockError, BlockReader, Endpoint, Record};
use std::cmp::Reverse;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAX_KEY_COUNT: usize = 100_000;

/// `endpoints` are in ascending order.
#[inline(always)]
pub(crate) fn hash_flow_key(hash_seed: u64, protocol: u8, endpoints: &[Endpoint; 2]) -> u64 {
    let scalars = u64::from(endpoints[0].port) << 24 | u64::from(endpoints[1].port) << 8 | u64::from(protocol);
    let hash = xxh3_64_with_seed(&scalars.to_le_bytes(), hash_seed);
    xxh3_64_with_seed(
        &endpoints[1].address.0,
        xxh3_64_with_seed(&endpoints[0].address.0, hash),
    )
}

pub(crate) fn hash_record_key(
    hash_seed: u64,
    &Record {
        protocol,
        source,
        destination,
        ..
    }: &Record,
) -> u64 {
    hash_flow_key(hash_seed, protocol, &[source.min(destination), source.max(destination)])
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SampledKey {
    pub hash: u64,
    pub max_record_bytes: u64,
}

impl SampledKey {
    fn get_priority(&self) -> f64 {
        self.max_record_bytes as f64 * (u64::MAX as f64 / (self.hash as f64 + 1.0))
    }
}

/// The keys whose priority exceeds `threshold`. The result does not depend on the order of the input.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeySample {
    /// 0 while every key is kept.
    pub threshold: f64,
    pub(crate) keys: Vec<SampledKey>,
}

impl KeySample {
    pub fn with_threshold(threshold: f64) -> Self {
        Self {
            threshold,
            keys: Vec::new(),
        }
    }

    pub fn add_block(&mut self, hash_seed: u64, block: &[u8]) -> Result<(), BlockError> {
        BlockReader::parse(block)?.for_each_entry(|entry| {
            let mut key = SampledKey {
                hash: hash_flow_key(hash_seed, entry.protocol, &entry.endpoints),
                max_record_bytes: 0,
            };
            entry.for_each_record(|record| key.max_record_bytes = key.max_record_bytes.max(record.byte_count));
            self.add_key(key);
        })
    }

    #[cfg(test)]
    pub(crate) fn add_record(&mut self, hash_seed: u64, record: &Record) {
        self.add_key(SampledKey {
            hash: hash_record_key(hash_seed, record),
            max_record_bytes: record.byte_count,
        });
    }

    pub fn merge(&mut self, other: Self) {
        self.threshold = self.threshold.max(other.threshold);
        other.keys.into_iter().for_each(|key| self.add_key(key));
    }

    fn add_key(&mut self, key: SampledKey) {
        if key.get_priority() > self.threshold {
            self.keys.push(key);
            if self.keys.len() >= 2 * MAX_KEY_COUNT {
                self.compact_keys();
            }
        }
    }

    /// Leaves at most `MAX_KEY_COUNT` distinct keys, in descending order of priority.
    pub(crate) fn compact_keys(&mut self) {
        self.keys.retain(|key| key.get_priority() > self.threshold);
        self.keys
            .sort_unstable_by_key(|key| (key.hash, Reverse(key.max_record_bytes)));
        self.keys.dedup_by_key(|key| key.hash);
        // Positive floats sort like their bits.
        self.keys
            .sort_by_cached_key(|key| Reverse(key.get_priority().to_bits()));
        while self.keys.len() > MAX_KEY_COUNT {
            self.remove_last_key();
        }
    }

    pub(crate) fn remove_last_key(&mut self) -> Option<SampledKey> {
        self.keys.pop().inspect(|key| self.threshold = key.get_priority())
    }

    /// Divides `byte_count` by the probability with which `key` was sampled.
    pub(crate) fn scale_bytes(&self, key: &SampledKey, byte_count: i128) -> i128 {
        let factor = self.threshold / key.max_record_bytes as f64;
        if factor > 1.0 {
            (byte_count as f64 * factor).round() as i128
        } else {
            byte_count
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::Address;

    #[test]
    fn estimate_of_skewed_traffic_is_within_one_percent_and_independent_of_pages() {
        let create_record = |index: u64| Record {
            source: Endpoint {
                address: Address(u128::from(index / 100).to_be_bytes()),
                port: (index % 100) as u16,
            },
            byte_count: 1000 + 100_000_000 / index,
            ..Record::default()
        };
        let (mut whole, mut merged, mut pages) = <(KeySample, KeySample, [KeySample; 2])>::default();
        for index in 1..600_000 {
            whole.add_record(7, &create_record(index));
            pages[index as usize % 2].add_record(7, &create_record(index));
        }
        pages.into_iter().for_each(|page| merged.merge(page));
        whole.compact_keys();
        merged.compact_keys();
        assert!(whole == merged && whole.keys.len() == MAX_KEY_COUNT);
        let expected: i128 = (1..600_000)
            .map(|index| i128::from(create_record(index).byte_count))
            .sum();
        let actual: i128 = whole
            .keys
            .iter()
            .map(|key| whole.scale_bytes(key, key.max_record_bytes.into()))
            .sum();
        assert!(
            (actual - expected).abs() < expected / 100,
            "got {actual}, expected {expected}"
        );
    }
}
