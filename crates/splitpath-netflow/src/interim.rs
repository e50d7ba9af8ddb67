//! Turns cumulative interim records into the deltas that the join expects.
//!
//! Exporters may repeat a flow's first start, its SYN flag or its counters in every record. A repeated SYN would look
//! like port reuse, and repeated counters would be counted twice.

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use splitpath_record::Record;
use splitpath_record::tcp_flags::{FIN, RST, SYN};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// An entry is kept for at least this long, which exceeds the longest usual active timeout.
const GENERATION_MS: u64 = 35 * 60_000;
/// Just below the size at which a table of 2^20 buckets would grow. Both generations take at most 140 MB.
const MAX_GENERATION_ENTRY_COUNT: usize = 900_000;
/// A record that starts later than this after an interim record does not continue it.
const MAX_CONTINUATION_GAP_MS: u64 = 60_000;
/// A shorter record without an end reason was not cut by an active timeout.
const MIN_ACTIVE_TIMEOUT_MS: u64 = 1000;
/// Values of element 136 (flowEndReason).
const ACTIVE_TIMEOUT_REASON: u64 = 2;
const END_OF_FLOW_REASON: u64 = 3;

/// What the exporter says about a record, besides its columns.
pub(crate) struct Continuity {
    /// Separates the flows of different exporters.
    pub exporter_hash: u64,
    pub stated_start: Option<u64>,
    pub end_reason: Option<u64>,
    pub has_running_totals: bool,
}

/// The previous record of one half, as it was exported.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct OpenHalf {
    stated_start: Option<u64>,
    end_ms: u64,
    totals: Option<[u64; 2]>,
}

/// The halves that may have another record, by a 128-bit hash of the exporter and the directed flow key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct InterimTable {
    generations: [HashMap<[u64; 2], OpenHalf>; 2],
    rotated_at_ms: u64,
    /// The latest end of a record whose totals were evicted.
    evicted_until_ms: u64,
}

impl InterimTable {
    pub fn evict_old_entries(&mut self, now_ms: u64) {
        if now_ms.abs_diff(self.rotated_at_ms) < GENERATION_MS && self.generations[0].len() < MAX_GENERATION_ENTRY_COUNT
        {
            return;
        }
        self.generations.swap(0, 1);
        let evicted = std::mem::take(&mut self.generations[0]).into_values().filter(|half| half.totals.is_some());
        self.evicted_until_ms =
            evicted.fold(self.evicted_until_ms, |until_ms, half| until_ms.max(half.end_ms.min(now_ms)));
        self.rotated_at_ms = now_ms;
    }

    /// Declares that earlier totals of flows that began before `time_ms` may have been counted but are not known.
    pub fn mark_incomplete(&mut self, time_ms: u64) {
        self.generations.iter_mut().for_each(HashMap::clear);
        self.evicted_until_ms = self.evicted_until_ms.max(time_ms);
    }

    /// Removes from `record` what an earlier record of its half already stated.
    #[inline]
    pub fn convert_to_delta(&mut self, record: &mut Record, continuity: &Continuity) {
        let Continuity { exporter_hash, stated_start, end_reason, has_running_totals } = *continuity;
        let key = hash_half(record, exporter_hash);
        let previous = self.generations.iter_mut().find_map(|generation| generation.remove(&key));
        let repeats_start = previous.is_some_and(|previous| previous.stated_start == stated_start);
        let may_continue = match end_reason {
            _ if has_running_totals => end_reason != Some(END_OF_FLOW_REASON),
            Some(reason @ 1..) => reason == ACTIVE_TIMEOUT_REASON,
            _ => record.tcp_flags & (FIN | RST) == 0 && record.end_ms - record.start_ms >= MIN_ACTIVE_TIMEOUT_MS,
        };
        let mut totals = [record.byte_count, record.packet_count];
        match previous.and_then(|previous| previous.totals).filter(|_| repeats_start) {
            _ if !has_running_totals => {}
            // Without a start, only smaller totals show that a new flow has begun.
            Some(counted) if stated_start.is_none() && totals[0] < counted[0] => {}
            Some(counted) => {
                // Smaller totals are those of a reordered record.
                totals = [totals[0].max(counted[0]), totals[1].max(counted[1])];
                [record.byte_count, record.packet_count] = [totals[0] - counted[0], totals[1] - counted[1]];
            }
            None => record.is_estimate |= record.start_ms <= self.evicted_until_ms,
        }
        if let Some(previous) = previous {
            if repeats_start
                || record.start_ms <= previous.end_ms + MAX_CONTINUATION_GAP_MS && previous.totals.is_none()
            {
                record.tcp_flags &= !SYN;
            }
            if repeats_start {
                record.start_ms = previous.end_ms.clamp(record.start_ms, record.end_ms);
            }
        }
        if may_continue {
            self.generations[0].insert(
                key,
                OpenHalf { stated_start, end_ms: record.end_ms, totals: has_running_totals.then_some(totals) },
            );
        }
    }
}

#[inline]
fn hash_half(record: &Record, exporter_hash: u64) -> [u64; 2] {
    let mut bytes = [record.protocol; 37];
    for (endpoint, bytes) in [record.source, record.destination].iter().zip(bytes.chunks_exact_mut(18)) {
        bytes[..16].copy_from_slice(&endpoint.address.0);
        bytes[16..].copy_from_slice(&endpoint.port.to_be_bytes());
    }
    let hash = xxh3_128_with_seed(&bytes, exporter_hash);
    [hash as u64, (hash >> 64) as u64]
}
