//! Live flows, as runs that are written once and dropped whole when they expire.
//!
//! An idle flow costs no timer and no hash table slot. A slice reads only its 4-byte fingerprint.

use crate::flow::{Flow, FlowRow, StoredFlow};
use crate::flow_columns::{ExtensionEnd, FlowColumns};
use crate::flow_id::FlowId;
use crate::key::{Fingerprint, KeyHash, PARTITIONS_PER_GROUP, get_index_in_group};
use crate::key_set::KeySet;
use crate::run_builder::RunBuilder;
use crate::spill::Reservation;
use splitpath_record::PartitionSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// The fingerprint of a flow that a later slice has continued or ended.
pub(crate) const REMOVED: Fingerprint = 0;
/// Flows that expire within this time after their slice share a run, so that longer timeouts do not retain them.
pub(crate) const SHORT_LIFETIME_MS: u64 = 90_000;
/// A run is rewritten when more than one in this many of its flows are removed.
const COMPACTION_DIVISOR: usize = 8;

/// The memory of a `FlowColumns`.
pub(crate) struct EncodedFlows {
    pub rows: Vec<FlowRow>,
    pub extension_ends: Vec<ExtensionEnd>,
    pub extensions: Vec<u8>,
    /// For the whole run. It is set after the join that has created the run.
    pub reservation: OnceLock<Reservation>,
}

impl EncodedFlows {
    #[inline(always)]
    pub fn get_columns(&self) -> FlowColumns<'_> {
        FlowColumns {
            rows: &self.rows,
            extension_ends: &self.extension_ends,
            extensions: &self.extensions,
        }
    }
}

/// Returns the hash of a key whose partition is in `group`.
#[inline(always)]
pub(crate) fn create_key_hash(group: u16, fingerprint: Fingerprint) -> KeyHash {
    KeyHash {
        partition: group * PARTITIONS_PER_GROUP + get_index_in_group(fingerprint) as u16,
        fingerprint,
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
    /// `lifetime_ms` has the run's slice and expiry. Returns `None` if there are no flows.
    pub fn new(
        group: u16,
        lifetime_ms: Range<u64>,
        fingerprints: Vec<Fingerprint>,
        flows: EncodedFlows,
    ) -> Option<Self> {
        // Bytes vectorize on every processor.
        let indexes = fingerprints
            .iter()
            .map(|&fingerprint| get_index_in_group(fingerprint) as u8);
        let [first, last] =
            [indexes.clone().min()?, indexes.max()?].map(|index| group * PARTITIONS_PER_GROUP + u16::from(index));
        Some(Self {
            partitions: first..last + 1,
            slice_start_ms: lifetime_ms.start,
            expiry_ms: lifetime_ms.end,
            fingerprints,
            flows: flows.into(),
            removed_count: 0,
        })
    }

    pub fn get_group(&self) -> u16 {
        self.partitions.start / PARTITIONS_PER_GROUP
    }

    #[inline(always)]
    pub fn remove_flow(&mut self, flow_index: usize) {
        self.removed_count += usize::from(std::mem::replace(&mut self.fingerprints[flow_index], REMOVED) != REMOVED);
    }

    /// Returns each flow that is not removed and whose key `is_selected`, with that key's hash.
    #[inline(always)]
    pub fn iter_selected(
        &self,
        is_selected: impl Fn(KeyHash) -> bool,
    ) -> impl Iterator<Item = (KeyHash, StoredFlow<'_>)> {
        let (group, columns) = (self.get_group(), self.flows.get_columns());
        let hashes = (self.fingerprints.iter()).map(move |&fingerprint| create_key_hash(group, fingerprint));
        let selected = (hashes.enumerate()).filter(move |&(_, hash)| hash.fingerprint != REMOVED && is_selected(hash));
        selected.map(move |(index, hash)| (hash, columns.get_flow(index)))
    }

    pub fn iter_flows(&self) -> impl Iterator<Item = (KeyHash, StoredFlow<'_>)> {
        self.iter_selected(|_| true)
    }

    pub fn retain_flows(&mut self, is_kept: impl Fn(KeyHash) -> bool) {
        for index in 0..self.fingerprints.len() {
            let hash = create_key_hash(self.get_group(), self.fingerprints[index]);
            if hash.fingerprint != REMOVED && !is_kept(hash) {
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
        self.select_flows(|hash| keys.contains(hash))
    }

    /// Returns a copy of the flows whose key `is_selected`, unless there are none.
    pub fn select_flows(&self, is_selected: impl Fn(KeyHash) -> bool) -> Option<Self> {
        let mut builder = RunBuilder::new(self.slice_start_ms);
        builder.reserve_flows(self.flow_count());
        for (hash, flow) in self.iter_selected(is_selected) {
            builder.copy_flow(hash.fingerprint, flow, self.expiry_ms);
        }
        builder.take_run(self.get_group())
    }

    pub fn decode_flows(&self) -> impl Iterator<Item = (KeyHash, FlowId, Flow<'_>)> {
        self.iter_flows().map(|(hash, stored)| {
            let (flow, _) = stored
                .decode_flow(self.slice_start_ms)
                .expect("a run holds valid flows");
            (hash, stored.get_id(), flow)
        })
    }

    pub fn flow_count(&self) -> usize {
        self.fingerprints.len() - self.removed_count
    }

    pub fn memory_bytes(&self) -> usize {
        self.flows.get_columns().size_bytes() + size_of_val(&self.fingerprints[..])
    }

    /// Returns whether a record that starts at `time_ms` or later can continue one of the flows.
    pub fn is_live_at(&self, time_ms: u64) -> bool {
        self.expiry_ms >= time_ms && self.flow_count() > 0
    }

    /// Frees the removed flows, if they are a large part of a run that lives on for long after `time_ms`.
    pub fn compact_flows(&mut self, time_ms: u64) {
        if self.removed_count * COMPACTION_DIVISOR > self.fingerprints.len()
            && self.expiry_ms >= time_ms + SHORT_LIFETIME_MS
            && let Some(compacted) = self.select_flows(|_| true)
        {
            *self = compacted;
        }
    }
}
