//! Live flows, as runs that are written once and dropped whole when they expire.
//!
//! An idle flow costs no timer and no hash table slot. A slice reads only its 4-byte fingerprint.

use crate::flow::Flow;
use crate::key::{Fingerprint, FlowKey, KeyHash, PARTITIONS_PER_GROUP, get_index_in_group};
use crate::key_set::KeySet;
use crate::spill::Reservation;
use splitpath_record::PartitionSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// The fingerprint of a flow that a later slice has continued or ended.
pub(crate) const REMOVED: Fingerprint = 0;
/// Flows that expire within this time after their slice share a run, so that longer timeouts do not retain them.
pub(crate) const SHORT_LIFETIME_MS: u64 = 90_000;
/// A run is rewritten when more than one in this many of its flows are removed.
const COMPACTION_DIVISOR: usize = 3;

pub(crate) struct EncodedFlows {
    /// The start of each flow in `encoded`.
    pub offsets: Vec<u32>,
    pub encoded: Vec<u8>,
    /// For the whole run. It is set after the join that has created the run.
    pub reservation: OnceLock<Reservation>,
}

impl EncodedFlows {
    #[inline(always)]
    pub fn get_flow(&self, flow_index: usize) -> &[u8] {
        self.get_flows(flow_index..flow_index + 1)
    }

    #[inline(always)]
    fn get_flows(&self, flow_indexes: Range<usize>) -> &[u8] {
        let end = self
            .offsets
            .get(flow_indexes.end)
            .map_or(self.encoded.len(), |&end| end as usize);
        &self.encoded[self.offsets[flow_indexes.start] as usize..end]
    }
}

/// Flows of adjacent partitions of one group, whose last records were joined together.
#[derive(Clone)]
pub(crate) struct FlowRun {
    pub partitions: Range<u16>,
    pub slice_start_ms: u64,
    /// The latest time at which a flow is needed.
    pub expiry_ms: u64,
    pub fingerprints: Vec<Fingerprint>,
    pub flows: Arc<EncodedFlows>,
    removed_count: usize,
}

impl FlowRun {
    pub fn get_group(&self) -> u16 {
        self.partitions.start / PARTITIONS_PER_GROUP
    }

    #[inline(always)]
    pub fn remove_flow(&mut self, flow_index: usize) {
        self.removed_count += usize::from(std::mem::replace(&mut self.fingerprints[flow_index], REMOVED) != REMOVED);
    }

    /// Returns the index and the key's hash of each flow that is not removed.
    pub fn iter_hashes(&self) -> impl Iterator<Item = (usize, KeyHash)> {
        let first_partition = self.get_group() * PARTITIONS_PER_GROUP;
        let fingerprints = self
            .fingerprints
            .iter()
            .copied()
            .enumerate()
            .filter(|&(_, fingerprint)| fingerprint != REMOVED);
        fingerprints.map(move |(index, fingerprint)| {
            (
                index,
                KeyHash {
                    partition: first_partition + get_index_in_group(fingerprint) as u16,
                    fingerprint,
                },
            )
        })
    }

    pub fn retain_flows(&mut self, is_kept: impl Fn(KeyHash) -> bool) {
        let first_partition = self.get_group() * PARTITIONS_PER_GROUP;
        for (index, fingerprint) in (0..).zip(self.fingerprints.clone()) {
            let partition = first_partition + get_index_in_group(fingerprint) as u16;
            if fingerprint != REMOVED && !is_kept(KeyHash { partition, fingerprint }) {
                self.remove_flow(index);
            }
        }
        self.compact_flows(0);
    }

    pub fn retain_partitions(&mut self, partitions: &PartitionSet) {
        if !self.partitions.clone().all(|partition| partitions.contains(partition)) {
            self.retain_flows(|hash| partitions.contains(hash.partition));
        }
    }

    /// Returns a copy of the flows of `keys`, unless there are none.
    pub fn select_keys(&self, keys: &KeySet) -> Option<Self> {
        self.partitions
            .clone()
            .find(|&partition| keys.partitions().contains(partition))?;
        let selected = self.iter_hashes().filter(|&(_, hash)| keys.contains(hash));
        let spans: Vec<_> = selected.map(|(index, _)| index..index + 1).collect();
        (!spans.is_empty()).then(|| self.copy_flows(&spans))
    }

    pub fn decode_flows(&self) -> impl Iterator<Item = (FlowKey<'_>, Flow<'_>)> {
        let flows = self
            .iter_hashes()
            .map(|(index, _)| Flow::decode(self.flows.get_flow(index), self.slice_start_ms));
        flows.map(|flow| flow.expect("a run holds valid flows"))
    }

    pub fn flow_count(&self) -> usize {
        self.fingerprints.len() - self.removed_count
    }

    pub fn memory_bytes(&self) -> usize {
        self.flows.encoded.len() + 8 * self.fingerprints.len()
    }

    /// Returns whether a record that starts at `time_ms` or later can continue one of the flows.
    pub fn is_live_at(&self, time_ms: u64) -> bool {
        self.expiry_ms >= time_ms && self.flow_count() > 0
    }

    /// Frees the removed flows, if they are a large part of a run that lives on for long after `time_ms`.
    pub fn compact_flows(&mut self, time_ms: u64) {
        if self.removed_count * COMPACTION_DIVISOR > self.fingerprints.len()
            && self.expiry_ms >= time_ms + SHORT_LIFETIME_MS
        {
            *self = self.copy_flows(&self.list_spans());
        }
    }

    /// Returns the indexes of each sequence of flows that are not removed.
    fn list_spans(&self) -> Vec<Range<usize>> {
        let mut start = 0;
        let spans = self
            .fingerprints
            .split(|&fingerprint| fingerprint == REMOVED)
            .map(|fingerprints| {
                start += fingerprints.len() + 1;
                start - 1 - fingerprints.len()..start - 1
            });
        spans.filter(|span| !span.is_empty()).collect()
    }

    fn copy_flows(&self, spans: &[Range<usize>]) -> Self {
        let flow_count = spans.iter().map(Range::len).sum();
        let [mut fingerprints, mut offsets] = [flow_count; 2].map(Vec::with_capacity);
        let mut encoded = Vec::with_capacity(spans.iter().map(|span| self.flows.get_flows(span.clone()).len()).sum());
        for span in spans {
            let distance = self.flows.offsets[span.start] - encoded.len() as u32;
            fingerprints.extend_from_slice(&self.fingerprints[span.clone()]);
            offsets.extend(self.flows.offsets[span.clone()].iter().map(|offset| offset - distance));
            encoded.extend_from_slice(self.flows.get_flows(span.clone()));
        }
        let flows = Arc::new(EncodedFlows {
            offsets,
            encoded,
            reservation: OnceLock::new(),
        });
        Self {
            partitions: self.partitions.clone(),
            fingerprints,
            flows,
            removed_count: 0,
            ..*self
        }
    }

    /// Appends the encodings of the flows that are not removed to `output`.
    pub fn write_flows(&self, output: &mut Vec<u8>) {
        self.list_spans()
            .into_iter()
            .for_each(|span| output.extend_from_slice(self.flows.get_flows(span)));
    }
}

/// Collects flows in memory that stays in the cache, and copies them into runs of exactly their size.
#[derive(Default)]
pub(crate) struct RunBuilder {
    slice_start_ms: u64,
    expiry_ms: u64,
    /// The fingerprint and the offset of each flow.
    flows: Vec<(Fingerprint, u32)>,
    encoded: Vec<u8>,
}

impl RunBuilder {
    pub fn new(slice_start_ms: u64) -> Self {
        Self {
            slice_start_ms,
            ..Self::default()
        }
    }

    /// Allocates the memory for about `flow_count` flows at once.
    pub fn reserve_flows(&mut self, flow_count: usize) {
        const TYPICAL_FLOW_BYTES: usize = 40;
        self.flows.reserve(flow_count);
        self.encoded.reserve(flow_count * TYPICAL_FLOW_BYTES);
    }

    pub fn flow_count(&self) -> usize {
        self.flows.len()
    }

    #[inline(always)]
    pub fn push_flow(&mut self, fingerprint: Fingerprint, key: FlowKey, flow: &Flow, expiry_ms: u64) {
        flow.write_to(key, self.slice_start_ms, self.start_flow(fingerprint, expiry_ms));
    }

    /// Returns the vector to which the caller must append a flow.
    #[inline(always)]
    pub fn start_flow(&mut self, fingerprint: Fingerprint, expiry_ms: u64) -> &mut Vec<u8> {
        self.expiry_ms = self.expiry_ms.max(expiry_ms);
        self.flows.push((fingerprint, self.encoded.len() as u32));
        &mut self.encoded
    }

    /// Returns the flows that were pushed since the last call, unless there are none. All belong to `group`.
    #[inline(never)]
    pub fn take_run(&mut self, group: u16) -> Option<FlowRun> {
        let fingerprints = Vec::from_iter(self.flows.iter().map(|&(fingerprint, _)| fingerprint));
        // Bytes vectorize on every processor.
        let indexes = fingerprints
            .iter()
            .map(|&fingerprint| get_index_in_group(fingerprint) as u8);
        let [first, last] =
            [indexes.clone().min()?, indexes.max()?].map(|index| group * PARTITIONS_PER_GROUP + u16::from(index));
        let run = FlowRun {
            partitions: first..last + 1,
            slice_start_ms: self.slice_start_ms,
            expiry_ms: std::mem::take(&mut self.expiry_ms),
            fingerprints,
            flows: Arc::new(EncodedFlows {
                offsets: Vec::from_iter(self.flows.iter().map(|&(_, offset)| offset)),
                encoded: self.encoded.clone(),
                reservation: OnceLock::new(),
            }),
            removed_count: 0,
        };
        self.flows.clear();
        self.encoded.clear();
        Some(run)
    }
}
