//! The live flows of a partition, as runs that are written once and dropped whole when they expire.
//!
//! An idle flow costs no timer and no hash table slot. A slice reads only its 4-byte fingerprint.

use crate::flow::Flow;
use crate::key::{Fingerprint, FlowKey};
use crate::prefetch::prefetch_front;
use crate::{append_value, take_value};
use std::ops::Range;

/// The fingerprint of a flow that a later slice has continued or ended.
pub(crate) const REMOVED: Fingerprint = 0;
/// Flows that expire within this time after their slice share a run, so that longer timeouts do not retain them.
pub(crate) const SHORT_LIFETIME_MS: u64 = 90_000;
/// A run is rewritten when more than one in this many of its flows are removed.
const COMPACTION_DIVISOR: usize = 3;

/// A builder starts a new batch at this size, so that growth copies little.
const BATCH_BYTES: usize = 96 << 10;
const FRAGMENT_PREFETCH_DISTANCE: usize = 4;

/// Encoded flows of one partition whose last records start in the same slice.
#[derive(Default)]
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
    fn with_capacity(slice_start_ms: u64, flow_count: usize, byte_count: usize) -> Self {
        let [fingerprints, offsets] = [flow_count; 2].map(Vec::with_capacity);
        Self { slice_start_ms, fingerprints, offsets, encoded: Vec::with_capacity(byte_count), ..Self::default() }
    }

    #[inline(always)]
    fn push_flow(&mut self, fingerprint: Fingerprint, key: FlowKey, flow: &Flow, expiry_ms: u64) {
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
        let mut translated = Self::with_capacity(self.slice_start_ms, self.offsets.len(), self.encoded.len());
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

/// Collects the flows of one slice, which arrive in several fragments per partition.
#[derive(Default)]
pub(crate) struct RunBuilder {
    open_batch: FlowRun,
    batches: Vec<FlowRun>,
    /// The flow count and the byte count of the open batch at the end of its last fragment.
    fragment_start: (usize, usize),
    fragments: Vec<Fragment>,
}

/// Consecutive flows of one batch that belong to one partition.
struct Fragment {
    partition: u16,
    expiry_ms: u64,
    batch_index: usize,
    flows: Range<usize>,
    bytes: Range<usize>,
}

impl RunBuilder {
    #[inline(always)]
    pub fn push_flow(
        &mut self,
        fingerprint: Fingerprint,
        key: FlowKey,
        flow: &Flow,
        slice_start_ms: u64,
        expiry_ms: u64,
    ) {
        self.open_batch.slice_start_ms = slice_start_ms;
        self.open_batch.push_flow(fingerprint, key, flow, expiry_ms);
    }

    /// Assigns the flows pushed since the last call to `partition`.
    pub fn end_fragment(&mut self, partition: u16) {
        let batch = &mut self.open_batch;
        let end = (batch.offsets.len(), batch.encoded.len());
        let start = std::mem::replace(&mut self.fragment_start, end);
        if start != end {
            let (expiry_ms, batch_index) = (std::mem::take(&mut batch.expiry_ms), self.batches.len());
            self.fragments.push(Fragment {
                partition,
                expiry_ms,
                batch_index,
                flows: start.0..end.0,
                bytes: start.1..end.1,
            });
        }
        if batch.encoded.len() >= BATCH_BYTES {
            let next_batch = FlowRun::with_capacity(batch.slice_start_ms, end.0 + end.0 / 4, end.1 + end.1 / 4);
            self.batches.push(std::mem::replace(batch, next_batch));
            self.fragment_start = (0, 0);
        }
    }

    /// Returns one run for each partition that has flows.
    #[inline(never)]
    pub fn finish(mut self) -> Vec<(u16, FlowRun)> {
        self.batches.push(self.open_batch);
        self.fragments.sort_by_key(|fragment| fragment.partition);
        let get_columns = |Fragment { batch_index, flows, bytes, .. }: &Fragment| {
            let batch = &self.batches[*batch_index];
            (&batch.fingerprints[flows.clone()], &batch.offsets[flows.clone()], &batch.encoded[bytes.clone()])
        };
        let mut upcoming_columns = self.fragments.iter().skip(FRAGMENT_PREFETCH_DISTANCE).map(get_columns);
        let concatenate_fragments = |fragments: &[Fragment]| {
            let flow_count = fragments.iter().map(|fragment| fragment.flows.len()).sum();
            let byte_count = fragments.iter().map(|fragment| fragment.bytes.len()).sum();
            let mut run = FlowRun::with_capacity(self.batches[0].slice_start_ms, flow_count, byte_count);
            for fragment in fragments {
                if let Some((fingerprints, offsets, encoded)) = upcoming_columns.next() {
                    prefetch_front(fingerprints);
                    prefetch_front(offsets);
                    prefetch_front(encoded);
                }
                let (fingerprints, offsets, encoded) = get_columns(fragment);
                run.expiry_ms = run.expiry_ms.max(fragment.expiry_ms);
                run.fingerprints.extend_from_slice(fingerprints);
                run.offsets.extend(offsets.iter().map(|offset| offset - offsets[0] + run.encoded.len() as u32));
                run.encoded.extend_from_slice(encoded);
            }
            (fragments[0].partition, run)
        };
        self.fragments.chunk_by(|left, right| left.partition == right.partition).map(concatenate_fragments).collect()
    }
}
