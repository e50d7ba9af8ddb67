//! Live flows, as runs that are written once and dropped whole when they expire.
//!
//! An idle flow costs no timer and no hash table slot. A slice reads only its 4-byte fingerprint.

use crate::flow::Flow;
use crate::key::{Fingerprint, FlowKey, KeyHash, PARTITIONS_PER_GROUP, get_index_in_group};
use crate::key_set::KeySet;
use crate::prefetch::prefetch_element;
use crate::run_builder::RunBuilder;
use crate::{append_value, take_value};
use splitpath_record::{PARTITION_COUNT, PartitionSet};
use std::ops::Range;
use std::sync::Arc;

/// The fingerprint of a flow that a later slice has continued or ended.
pub(crate) const REMOVED: Fingerprint = 0;
/// Flows that expire within this time after their slice share a run, so that longer timeouts do not retain them.
pub(crate) const SHORT_LIFETIME_MS: u64 = 90_000;
/// A run is rewritten when more than one in this many of its flows are removed.
const COMPACTION_DIVISOR: usize = 3;
const BOUND_COUNT: usize = PARTITIONS_PER_GROUP as usize + 1;

#[derive(Default)]
pub(crate) struct EncodedFlows {
    /// The start of each flow in `encoded`.
    pub offsets: Vec<u32>,
    pub encoded: Vec<u8>,
}

impl EncodedFlows {
    #[inline(always)]
    pub fn get_flow(&self, flow_index: usize) -> &[u8] {
        let end = self.offsets.get(flow_index + 1).map_or(self.encoded.len(), |&end| end as usize);
        &self.encoded[self.offsets[flow_index] as usize..end]
    }
}

/// Flows of one group of partitions whose last records were joined together, in partition order.
#[derive(Clone, Default)]
pub(crate) struct FlowRun {
    pub group: u16,
    pub slice_start_ms: u64,
    pub fingerprints: Vec<Fingerprint>,
    pub flows: Arc<EncodedFlows>,
    /// The latest expiry time of the flows.
    expiry_ms: u64,
    removed_count: usize,
    /// The index of each partition's first flow, and the flow count.
    partition_bounds: [u32; BOUND_COUNT],
}

impl FlowRun {
    /// Copies the encoded `flows` into a new run, with a counting sort by partition.
    pub fn from_flows<'a>(
        group: u16,
        slice_start_ms: u64,
        expiry_ms: u64,
        flows: impl Iterator<Item = (Fingerprint, &'a [u8])> + Clone,
    ) -> Self {
        // The flow index and the byte offset at which each partition continues.
        let mut cursors = [(0, 0); BOUND_COUNT];
        flows.clone().for_each(|(fingerprint, flow)| {
            prefetch_element(flow, 0);
            let cursor = &mut cursors[get_index_in_group(fingerprint) + 1];
            *cursor = (cursor.0 + 1, cursor.1 + flow.len());
        });
        for index in 1..BOUND_COUNT {
            cursors[index] = (cursors[index].0 + cursors[index - 1].0, cursors[index].1 + cursors[index - 1].1);
        }
        let partition_bounds = cursors.map(|(flow_index, _)| flow_index as u32);
        let (flow_count, byte_count) = cursors[BOUND_COUNT - 1];
        let (mut fingerprints, mut offsets, mut encoded) =
            (vec![0; flow_count], vec![0; flow_count], vec![0; byte_count]);
        flows.for_each(|(fingerprint, flow)| {
            let (flow_index, offset) = &mut cursors[get_index_in_group(fingerprint)];
            (fingerprints[*flow_index], offsets[*flow_index]) = (fingerprint, *offset as u32);
            encoded[*offset..][..flow.len()].copy_from_slice(flow);
            *flow_index += 1;
            *offset += flow.len();
        });
        let flows = Arc::new(EncodedFlows { offsets, encoded });
        Self { group, slice_start_ms, fingerprints, flows, expiry_ms, removed_count: 0, partition_bounds }
    }

    /// Returns the partitions of the run's group.
    pub fn get_partitions(&self) -> Range<u16> {
        self.group * PARTITIONS_PER_GROUP..(self.group + 1) * PARTITIONS_PER_GROUP
    }

    /// Returns the indexes of the flows of `partitions`, which are in the run's group.
    pub fn find_flows(&self, partitions: Range<u16>) -> Range<usize> {
        let get_bound =
            |partition: u16| self.partition_bounds[usize::from(partition - self.get_partitions().start)] as usize;
        get_bound(partitions.start)..get_bound(partitions.end)
    }

    pub fn remove_flow(&mut self, flow_index: usize) {
        self.removed_count += usize::from(std::mem::replace(&mut self.fingerprints[flow_index], REMOVED) != REMOVED);
    }

    pub fn retain_partitions(&mut self, partitions: &PartitionSet) {
        for partition in self.get_partitions().filter(|&partition| !partitions.contains(partition)) {
            self.find_flows(partition..partition + 1).for_each(|flow_index| self.remove_flow(flow_index));
        }
    }

    /// Returns the index and the key's hash of each flow that is not removed.
    pub fn iter_hashes(&self) -> impl Iterator<Item = (usize, KeyHash)> {
        let fingerprints =
            self.fingerprints.iter().copied().enumerate().filter(|&(_, fingerprint)| fingerprint != REMOVED);
        fingerprints.map(|(index, fingerprint)| {
            let partition = self.get_partitions().start + get_index_in_group(fingerprint) as u16;
            (index, KeyHash { partition, fingerprint })
        })
    }

    /// Returns a run with the flows whose key `is_selected`. It shares this run's memory if it has most of them.
    pub fn select_flows(&self, is_selected: impl Fn(KeyHash) -> bool) -> Self {
        let mut run = self.clone();
        self.iter_hashes().filter(|&(_, hash)| !is_selected(hash)).for_each(|(index, _)| run.remove_flow(index));
        run.compact_flows(0);
        run
    }

    pub fn decode_flows(&self, keys: &KeySet) -> impl Iterator<Item = (FlowKey<'_>, Flow<'_>)> {
        let has_keys = self.get_partitions().any(|partition| keys.partitions().contains(partition));
        let hashes = self.iter_hashes().take_while(move |_| has_keys).filter(|&(_, hash)| keys.contains(hash));
        hashes.filter_map(|(index, _)| Flow::decode(self.flows.get_flow(index), self.slice_start_ms))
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
            *self = Self::from_flows(self.group, self.slice_start_ms, self.expiry_ms, self.iter_flows());
        }
    }

    /// Returns the flows of `partitions`, in at most one run, with labels that refer to another class table. Returns
    /// `None` if a flow is invalid.
    pub fn translate_flows(&self, class_indexes: &[u32], partitions: &PartitionSet) -> Option<Vec<Self>> {
        let mut builder = RunBuilder::new(self.slice_start_ms);
        let is_kept: Vec<bool> = self.get_partitions().map(|partition| partitions.contains(partition)).collect();
        for (fingerprint, encoded) in
            self.iter_flows().filter(|(fingerprint, _)| is_kept[get_index_in_group(*fingerprint)])
        {
            let (key, mut flow) = Flow::decode(encoded, self.slice_start_ms)?;
            flow.label = flow.label.translate_class(class_indexes)?;
            builder.push_flow(fingerprint, key, &flow, self.expiry_ms);
        }
        builder.end_fragment(self.group);
        Some(builder.finish())
    }

    /// Returns the flows that are not removed.
    fn iter_flows(&self) -> impl Iterator<Item = (Fingerprint, &[u8])> + Clone {
        let indexes = (0..self.fingerprints.len()).filter(|&index| self.fingerprints[index] != REMOVED);
        indexes.map(|index| (self.fingerprints[index], self.flows.get_flow(index)))
    }

    pub fn write_to(&self, output: &mut Vec<u8>) {
        append_value(output, &(self.group, self.slice_start_ms, self.expiry_ms, self.fingerprints.len() as u32));
        for column in [&self.fingerprints, &self.flows.offsets] {
            output.extend(column.iter().flat_map(|value| value.to_le_bytes()));
        }
        output.extend_from_slice(&self.flows.encoded);
    }

    /// Reads what `write_to` wrote for a slice before `joined_until_ms`, and applies `translate_flows` to it.
    pub fn decode(
        mut input: &[u8],
        class_indexes: &[u32],
        partitions: &PartitionSet,
        joined_until_ms: u64,
    ) -> Option<Vec<Self>> {
        let (group, slice_start_ms, expiry_ms, flow_count): (u16, u64, u64, u32) = take_value(&mut input)?;
        let mut take_column = || {
            let column = input.split_off(..4 * flow_count as usize)?;
            Some(column.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect::<Vec<_>>())
        };
        let (fingerprints, offsets) = (take_column()?, take_column()?);
        let is_valid = group < PARTITION_COUNT / PARTITIONS_PER_GROUP
            && slice_start_ms < joined_until_ms
            && offsets.iter().map(|&offset| offset as usize).chain([input.len()]).is_sorted();
        let flows = is_valid.then(|| Arc::new(EncodedFlows { offsets, encoded: input.to_vec() }))?;
        Self { group, slice_start_ms, expiry_ms, fingerprints, flows, ..Self::default() }
            .translate_flows(class_indexes, partitions)
    }
}
