//! The live flows of a partition, as runs that are written once and dropped whole when they expire.
//!
//! An idle flow costs no timer and no hash table slot. A slice reads only its 4-byte fingerprint.

use crate::flow::Flow;
use crate::key::{Fingerprint, FlowKey};
use crate::{append_value, take_value};

/// The fingerprint of a flow that a later slice has continued or ended.
pub(crate) const REMOVED: Fingerprint = 0;
/// Flows that expire within this time after their slice share a run, so that longer timeouts do not retain them.
pub(crate) const SHORT_LIFETIME_MS: u64 = 90_000;
/// A run is rewritten when more than one in this many of its flows are removed.
const COMPACTION_DIVISOR: usize = 3;

/// Encoded flows of one partition whose last records start in the same slice.
#[derive(Clone, Default)]
pub(crate) struct FlowRun {
    pub slice_start_ms: u64,
    /// The latest expiry time of the flows.
    expiry_ms: u64,
    removed_count: usize,
    pub fingerprints: Vec<Fingerprint>,
    /// The start of each flow in `encoded`.
    pub offsets: Vec<u32>,
    pub encoded: Vec<u8>,
}

impl FlowRun {
    /// Empties the run and keeps its allocations, to collect flows of the slice at `slice_start_ms`.
    pub fn reset_for(&mut self, slice_start_ms: u64) {
        (self.slice_start_ms, self.expiry_ms) = (slice_start_ms, 0);
        self.fingerprints.clear();
        self.offsets.clear();
        self.encoded.clear();
    }

    #[inline(always)]
    pub fn push_flow(&mut self, fingerprint: Fingerprint, key: FlowKey, flow: &Flow, expiry_ms: u64) {
        self.expiry_ms = self.expiry_ms.max(expiry_ms);
        self.fingerprints.push(fingerprint);
        self.offsets.push(self.encoded.len() as u32);
        flow.write_to(key, self.slice_start_ms, &mut self.encoded);
    }

    pub fn remove_flow(&mut self, flow_index: usize) {
        self.fingerprints[flow_index] = REMOVED;
        self.removed_count += 1;
    }

    pub fn flow_count(&self) -> usize {
        self.fingerprints.len() - self.removed_count
    }

    pub fn memory_bytes(&self) -> usize {
        self.encoded.len() + 8 * self.fingerprints.len()
    }

    /// Returns whether a record that starts at `time_ms` or later can continue one of the flows.
    pub fn is_live_at(&self, time_ms: u64) -> bool {
        self.expiry_ms >= time_ms && self.flow_count() > 0
    }

    /// Frees the removed flows, if they are a large part of a run that lives on for long after `time_ms`.
    pub fn compact_flows(&mut self, time_ms: u64) {
        if self.removed_count * COMPACTION_DIVISOR <= self.fingerprints.len()
            || self.expiry_ms < time_ms + SHORT_LIFETIME_MS
        {
            return;
        }
        let live_flows = || self.iter_live_indexes().filter_map(|flow_index| self.get_encoded_flow(flow_index));
        let mut encoded = Vec::with_capacity(live_flows().map(<[u8]>::len).sum());
        let mut offsets = Vec::with_capacity(self.flow_count());
        for flow in live_flows() {
            offsets.push(encoded.len() as u32);
            encoded.extend_from_slice(flow);
        }
        self.fingerprints.retain(|&fingerprint| fingerprint != REMOVED);
        self.fingerprints.shrink_to_fit();
        (self.encoded, self.offsets, self.removed_count) = (encoded, offsets, 0);
    }

    /// Returns a copy whose labels refer to another class table, or `None` if a flow is invalid.
    pub fn translate_classes(&self, class_indexes: &[u32]) -> Option<Self> {
        let mut translated = Self {
            slice_start_ms: self.slice_start_ms,
            fingerprints: Vec::with_capacity(self.offsets.len()),
            offsets: Vec::with_capacity(self.offsets.len()),
            encoded: Vec::with_capacity(self.encoded.len()),
            ..Self::default()
        };
        for flow_index in self.iter_live_indexes() {
            let (key, mut flow) = self.decode_flow(flow_index)?;
            flow.label = flow.label.translate_class(class_indexes)?;
            translated.push_flow(self.fingerprints[flow_index], key, &flow, self.expiry_ms);
        }
        Some(translated)
    }

    pub fn write_to(&self, output: &mut Vec<u8>) {
        append_value(
            output,
            &(self.slice_start_ms, self.expiry_ms, self.offsets.len() as u32, self.encoded.len() as u32),
        );
        for column in [&self.fingerprints, &self.offsets] {
            output.extend(column.iter().flat_map(|value| value.to_le_bytes()));
        }
        output.extend_from_slice(&self.encoded);
    }

    /// Removes what `write_to` wrote from the front of `input`, validates it and translates its classes.
    pub fn take_from(input: &mut &[u8], class_indexes: &[u32], joined_until_ms: u64) -> Option<Self> {
        let (slice_start_ms, expiry_ms, flow_count, encoded_length): (u64, u64, u32, u32) = take_value(input)?;
        let mut take_column = || {
            let column = input.split_off(..4 * flow_count as usize)?;
            Some(column.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect::<Vec<_>>())
        };
        let (fingerprints, offsets) = (take_column()?, take_column()?);
        let encoded = input.split_off(..encoded_length as usize)?.to_vec();
        (slice_start_ms < joined_until_ms && offsets.is_sorted()).then_some(())?;
        Self { slice_start_ms, expiry_ms, removed_count: 0, fingerprints, offsets, encoded }
            .translate_classes(class_indexes)
    }

    fn iter_live_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.fingerprints.len()).filter(|&flow_index| self.fingerprints[flow_index] != REMOVED)
    }

    #[inline]
    fn get_encoded_flow(&self, flow_index: usize) -> Option<&[u8]> {
        let end = self.offsets.get(flow_index + 1).map_or(self.encoded.len(), |&end| end as usize);
        self.encoded.get(self.offsets[flow_index] as usize..end)
    }

    #[inline]
    fn decode_flow(&self, flow_index: usize) -> Option<(FlowKey<'_>, Flow<'_>)> {
        Flow::decode(self.get_encoded_flow(flow_index)?, self.slice_start_ms)
    }
}
