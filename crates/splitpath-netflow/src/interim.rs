//! Remembers the previous record of each half that may have another.
//!
//! Exporters may repeat a flow's first start, its SYN flag or its counters in every record. A repeated SYN would look
//! like port reuse, and repeated counters would be counted twice.

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use splitpath_record::Record;
use splitpath_record::time::HOUR_MS;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// An entry for deltas is kept for at least this long, which exceeds the longest active timeout of routers.
const DELTA_GENERATION_MS: u64 = HOUR_MS + 300_000;
/// A firewall sends its last total when a connection times out, by default after an idle hour.
const TOTAL_GENERATION_MS: u64 = 3 * HOUR_MS;
/// Just below the size at which a table of 2^20 buckets would grow. All generations take at most 230 MB.
const MAX_GENERATION_ENTRY_COUNT: usize = 900_000;

/// A 128-bit hash of the exporter, the ingress interface and the directed flow key.
pub(crate) type HalfKey = [u64; 2];

#[inline]
pub(crate) fn hash_half(record: &Record, seed: u64) -> HalfKey {
    let mut bytes = [record.protocol; 37];
    for (endpoint, bytes) in [record.source, record.destination].iter().zip(bytes.chunks_exact_mut(18)) {
        bytes[..16].copy_from_slice(&endpoint.address.0);
        bytes[16..].copy_from_slice(&endpoint.port.to_be_bytes());
    }
    let hash = xxh3_128_with_seed(&bytes, seed);
    [hash as u64, (hash >> 64) as u64]
}

/// The previous records of one half. `T` is what the kind of counter needs besides their times.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OpenHalf<T> {
    pub stated_start: Option<u64>,
    pub end_ms: u64,
    pub state: T,
}

/// The state of a half with delta counters.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct DeltaState {
    /// The exporter named the active timeout as the reason for the record's end.
    pub is_cut: bool,
}

/// The state of a half with running totals.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct TotalState {
    /// The bytes and packets that are counted, before scaling.
    pub counted: [u64; 2],
    /// `counted` is the connection's final total, which includes any delta that arrives later.
    pub is_final: bool,
    /// `counted` may lack updates whose entry was evicted.
    pub lacks_history: bool,
}

/// A map that drops its older half when the newer one is old or full.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Generations<T> {
    pub maps: [HashMap<HalfKey, OpenHalf<T>>; 2],
    pub rotated_at_ms: u64,
}

impl<T> Generations<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.maps.iter().all(HashMap::is_empty)
    }

    #[inline]
    pub fn remove_half(&mut self, key: HalfKey) -> Option<OpenHalf<T>> {
        self.maps.iter_mut().find_map(|map| map.remove(&key))
    }

    #[inline]
    pub fn insert_half(&mut self, key: HalfKey, half: OpenHalf<T>) {
        self.maps[0].insert(key, half);
    }

    /// Returns the latest end among the evicted entries, or 0.
    fn evict_old_entries(&mut self, now_ms: u64, generation_ms: u64) -> u64 {
        if now_ms.abs_diff(self.rotated_at_ms) < generation_ms && self.maps[0].len() < MAX_GENERATION_ENTRY_COUNT {
            return 0;
        }
        self.maps.swap(0, 1);
        self.rotated_at_ms = now_ms;
        std::mem::take(&mut self.maps[0]).into_values().map(|half| half.end_ms.min(now_ms)).max().unwrap_or(0)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct InterimTable {
    pub deltas: Generations<DeltaState>,
    pub totals: Generations<TotalState>,
    /// Totals from state format 1, whose keys cover no field beyond `hash_half`. Each moves to `totals` once
    /// the exporter has sent its template again.
    pub converted_totals: Generations<TotalState>,
    /// A flow that began by this time may have had records that are no longer known.
    pub evicted_until_ms: u64,
}

impl InterimTable {
    pub fn evict_old_entries(&mut self, now_ms: u64) {
        self.deltas.evict_old_entries(now_ms, DELTA_GENERATION_MS);
        for totals in [&mut self.totals, &mut self.converted_totals] {
            self.evicted_until_ms = self.evicted_until_ms.max(totals.evict_old_entries(now_ms, TOTAL_GENERATION_MS));
        }
    }

    /// Declares that earlier totals of flows that began before `time_ms` may have been counted but are not known.
    pub fn mark_incomplete(&mut self, time_ms: u64) {
        *self = Self { evicted_until_ms: self.evicted_until_ms.max(time_ms), ..Self::default() };
    }
}
