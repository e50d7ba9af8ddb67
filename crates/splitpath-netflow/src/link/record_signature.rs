//! What the records of two meters have in common if they describe the same packets.

use crate::interim::{encode_directed_key, hash_half};
use serde::{Deserialize, Serialize};
use splitpath_record::{Address, Direction, Record};

/// Exceeds the time that a packet spends in a router.
pub(super) const MAX_TRANSIT_MS: u64 = 500;
/// Smaller flows can match by chance.
pub(super) const MIN_DECISIVE_BYTES: u64 = 100_000;
const ICMP_PROTOCOLS: [u8; 2] = [1, 58];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct RecordSignature {
    /// Covers the exporter, the direction and the flow key.
    pub flow_hash: u64,
    /// Covers only the endpoint beyond the link, which NAT does not change. It is `flow_hash` for equal ports, which two
    /// connections from opposite sides can share.
    pub remote_hash: u64,
    pub times_ms: [u64; 2],
    pub byte_count: u64,
    /// Two hosts that ping each other have two connections with one key.
    pub is_icmp: bool,
}

impl RecordSignature {
    /// `record` has its direction on the link.
    pub fn new(record: &Record, exporter: Option<Address>) -> Self {
        let seed = xxhash_rust::xxh3::xxh3_64_with_seed(&exporter.unwrap_or_default().0, record.direction as u64);
        let hash_key = |source, destination| {
            let mut key = [0; _];
            let keyed = Record {
                source,
                destination,
                ..*record
            };
            encode_directed_key(&keyed, &mut key);
            hash_half(&key, seed)[0]
        };
        let flow_hash = hash_key(record.source, record.destination);
        Self {
            flow_hash,
            remote_hash: match record.direction {
                _ if record.source.port == record.destination.port => flow_hash,
                Direction::In => hash_key(record.source, record.source),
                _ => hash_key(record.destination, record.destination),
            },
            times_ms: [record.start_ms, record.end_ms],
            byte_count: record.byte_count,
            is_icmp: ICMP_PROTOCOLS.contains(&record.protocol),
        }
    }

    pub fn has_equal_ports(&self) -> bool {
        self.remote_hash == self.flow_hash
    }

    /// Returns how many of the start and the end agree with those of `other`.
    pub fn count_equal_times(&self, other: &Self) -> usize {
        let is_equal = |&index: &usize| self.times_ms[index].abs_diff(other.times_ms[index]) <= MAX_TRANSIT_MS;
        (0..2).filter(is_equal).count()
    }

    pub fn overlaps_in_time(&self, other: &Self) -> bool {
        let (left_ms, right_ms) = (self.times_ms, other.times_ms);
        left_ms[0].max(right_ms[0]) + MAX_TRANSIT_MS < left_ms[1].min(right_ms[1]) || self.count_equal_times(other) == 2
    }

    /// Returns whether both have about the same rate at the same time, unlike the packets before and after a change of
    /// their flow's route, or the few of a flow that the router discards.
    pub fn has_equal_rate(&self, other: &Self) -> bool {
        let [left_rate, right_rate] = [self, other]
            .map(|record| record.byte_count as f64 / (record.times_ms[1] - record.times_ms[0]).max(1000) as f64);
        left_rate.max(right_rate) < 1.5 * left_rate.min(right_rate) && self.overlaps_in_time(other)
    }

    pub fn is_exact_copy(&self, other: &Self) -> bool {
        (self.remote_hash, self.byte_count) == (other.remote_hash, other.byte_count)
            && self.count_equal_times(other) == 2
    }
}
