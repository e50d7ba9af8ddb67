//! Remembers the previous record of each half that may have another.
//!
//! Exporters may repeat a flow's first start, its SYN flag or its counters in every record. A repeated SYN would look
//! like port reuse, and repeated counters would be counted twice.

use crate::half_map::{HalfKey, HalfMap};
use anyhow::Result;
use bytes::{Buf, BufMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_record::Record;
use splitpath_record::time::HOUR_MS;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// An entry for deltas is kept for at least this long, which exceeds the longest active timeout of routers.
const DELTA_GENERATION_MS: u64 = HOUR_MS + 300_000;
/// A firewall sends its last total when a connection times out, by default after an idle hour.
const TOTAL_GENERATION_MS: u64 = 3 * HOUR_MS;
/// Two generations fit in an index of 2^18 buckets. Deltas and totals together take at most 210 MB.
const MAX_GENERATION_ENTRY_COUNT: usize = 900_000;

/// The source, the destination and the protocol.
pub(crate) type DirectedKey = [u8; 37];

#[inline(always)]
pub(crate) fn encode_directed_key(record: &Record, key: &mut DirectedKey) {
    for (endpoint, bytes) in [&record.source, &record.destination].into_iter().zip(key.chunks_exact_mut(18)) {
        bytes[..16].copy_from_slice(&endpoint.address.0);
        bytes[16..].copy_from_slice(&endpoint.port.to_be_bytes());
    }
    key[36] = record.protocol;
}

#[inline(always)]
pub(crate) fn hash_half(key: &DirectedKey, seed: u64) -> HalfKey {
    let hash = xxh3_128_with_seed(key, seed);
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

/// An `OpenHalf` without padding, so that a delta's entry takes half a cache line.
#[derive(Clone, Copy)]
struct PackedHalf<T> {
    stated_start: [u8; 8],
    /// Record times have 42 bits.
    end_ms: [u8; 6],
    flags: u8,
    state: T,
}

/// Flag of a `PackedHalf`: it was inserted before the latest rotation.
const IS_OLD: u8 = 1;
/// Flag of a `PackedHalf`: `stated_start` is present.
const HAS_START: u8 = 2;

impl<T: Copy> PackedHalf<T> {
    #[inline(always)]
    fn unpack(&self) -> OpenHalf<T> {
        let mut end_ms = [0; 8];
        end_ms[..6].copy_from_slice(&self.end_ms);
        let stated_start = (self.flags & HAS_START != 0).then_some(u64::from_le_bytes(self.stated_start));
        OpenHalf { stated_start, end_ms: u64::from_le_bytes(end_ms), state: self.state }
    }
}

/// A map that drops its older generation when the newer one is old or full.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Generations<T> {
    #[serde(skip)]
    halves: HalfMap<PackedHalf<T>>,
    #[serde(skip)]
    old_count: usize,
    pub rotated_at_ms: u64,
}

impl<T: Copy> Generations<T> {
    #[inline(always)]
    pub fn prefetch_bucket(&self, key: HalfKey) {
        self.halves.prefetch_bucket(key);
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, key: HalfKey) {
        self.halves.prefetch_entry(key);
    }

    #[inline(always)]
    pub fn remove_half(&mut self, key: HalfKey) -> Option<OpenHalf<T>> {
        let packed = self.halves.remove(key)?;
        self.old_count -= usize::from(packed.flags & IS_OLD);
        Some(packed.unpack())
    }

    /// `key` must not be in the map.
    #[inline(always)]
    pub fn insert_half(&mut self, key: HalfKey, half: OpenHalf<T>) {
        self.insert_into_generation(key, half, false);
    }

    #[inline(always)]
    pub fn insert_into_generation(&mut self, key: HalfKey, half: OpenHalf<T>, is_old: bool) {
        let [end_ms @ .., _, _] = half.end_ms.to_le_bytes();
        let flags = u8::from(is_old) * IS_OLD + u8::from(half.stated_start.is_some()) * HAS_START;
        let stated_start = half.stated_start.unwrap_or(0).to_le_bytes();
        self.halves.insert_unique(key, PackedHalf { stated_start, end_ms, flags, state: half.state });
        self.old_count += usize::from(is_old);
    }

    /// Returns the latest end among the evicted entries, or 0.
    #[inline]
    fn evict_old_entries(&mut self, now_ms: u64, generation_ms: u64) -> u64 {
        let mut evicted_until_ms = 0;
        if now_ms.abs_diff(self.rotated_at_ms) >= generation_ms
            || self.halves.len() - self.old_count >= MAX_GENERATION_ENTRY_COUNT
        {
            self.halves.retain(|packed| {
                let is_old = packed.flags & IS_OLD != 0;
                evicted_until_ms = evicted_until_ms.max(if is_old { packed.unpack().end_ms } else { 0 });
                packed.flags |= IS_OLD;
                !is_old
            });
            (self.old_count, self.rotated_at_ms) = (self.halves.len(), now_ms);
        }
        evicted_until_ms.min(now_ms)
    }

    /// Fields are copied whole, which is several times faster than serializing their bytes.
    fn append_entries(&self, output: &mut Vec<u8>)
    where
        T: Serialize,
    {
        output.put_u32_le(self.halves.len() as u32);
        for (key, PackedHalf { stated_start, end_ms, flags, state }) in self.halves.iter() {
            output.extend_from_slice(key.map(u64::to_le_bytes).as_flattened());
            output.extend_from_slice(stated_start);
            output.extend_from_slice(end_ms);
            output.push(*flags);
            postcard::to_extend(state, output).expect("a state is serializable");
        }
    }

    /// Inverts `append_entries`, consuming the front of `input`.
    fn insert_entries(&mut self, input: &mut &[u8]) -> Result<()>
    where
        T: DeserializeOwned,
    {
        for _ in 0..input.try_get_u32_le()? {
            let key = [input.try_get_u64_le()?, input.try_get_u64_le()?];
            let (start, end_ms, flags) = (input.try_get_u64_le()?, input.try_get_uint_le(6)?, input.try_get_u8()?);
            let state;
            (state, *input) = postcard::take_from_bytes(input)?;
            let half = OpenHalf { stated_start: (flags & HAS_START != 0).then_some(start), end_ms, state };
            self.insert_into_generation(key, half, flags & IS_OLD != 0);
        }
        Ok(())
    }
}

/// Its serialized form lacks the entries, which `append_entries` adds.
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
    pub fn estimate_encoded_bytes(&self) -> usize {
        size_of::<(HalfKey, OpenHalf<DeltaState>)>() * self.deltas.halves.len()
            + size_of::<(HalfKey, OpenHalf<TotalState>)>()
                * (self.totals.halves.len() + self.converted_totals.halves.len())
    }

    pub fn append_entries(&self, output: &mut Vec<u8>) {
        self.deltas.append_entries(output);
        self.totals.append_entries(output);
        self.converted_totals.append_entries(output);
    }

    /// Inverts `append_entries`.
    pub fn insert_entries(&mut self, mut input: &[u8]) -> Result<()> {
        self.deltas.insert_entries(&mut input)?;
        self.totals.insert_entries(&mut input)?;
        self.converted_totals.insert_entries(&mut input)
    }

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
