//! The owner's side: the state of a set of partitions as event time advances.

use crate::accumulator::Accumulator;
use crate::clock_offset::ClockSamples;
use crate::frame::Frame;
use crate::head_volumes::MeasuredHeads;
use crate::key_join::KeyJoin;
use crate::label::{ClassTable, Labeller};
use crate::live_flows::FlowRun;
use crate::run_builder::RunBuilder;
use crate::slice_join::join_slice;
use crate::{JoinError, JoinInput, KeyHash};
use bytes::Bytes;
use splitpath_classify::RuleSet;
use splitpath_record::time::{INTERVAL_MS, SLICE_MS, align_down};
use splitpath_record::{JoinSettings, PartitionSet};
use splitpath_report::Totals;
use std::collections::BTreeMap;
use std::sync::Arc;

/// How the flows whose heads close during a call are labelled.
#[derive(Clone, Debug)]
pub struct SlicePolicy {
    /// Pass the same `Arc` while the rules are unchanged: another one rebuilds the classifier.
    pub rules: Arc<RuleSet>,
    /// Flows that need the rules get `unclassified-overload` instead, for life.
    pub is_shed: bool,
}

/// Joins, labels and counts the records of a set of partitions.
///
/// A slice is joined once the input of the following join window is known, so every flow is labelled when its first
/// record is counted. At time T, the totals produced so far are those of exactly the records that start before
/// T - [`JoinSettings::get_lookahead_ms`]. They depend neither on the chunking of the input nor on checkpoints.
pub struct Joiner {
    pub(crate) settings: JoinSettings,
    pub(crate) hash_seed: u64,
    pub(crate) partitions: PartitionSet,
    pub(crate) time_ms: u64,
    /// The input that is not yet joined.
    pub(crate) frames: Vec<Frame>,
    pub(crate) measured_heads: MeasuredHeads,
    /// The runs of each group of partitions.
    pub(crate) live_flows: BTreeMap<u16, Vec<FlowRun>>,
    pub(crate) classes: ClassTable,
    labeller: Option<Labeller>,
    accumulator: Accumulator,
    clock_samples: ClockSamples,
}

impl Joiner {
    /// Creates a joiner without flows. `time_ms` is rounded down to the start of a slice.
    pub fn new(settings: JoinSettings, hash_seed: u64, partitions: PartitionSet, time_ms: u64) -> Self {
        Self {
            settings,
            hash_seed,
            partitions,
            time_ms: align_down(time_ms, SLICE_MS),
            frames: Vec::new(),
            measured_heads: MeasuredHeads::default(),
            live_flows: BTreeMap::new(),
            classes: ClassTable::default(),
            labeller: None,
            accumulator: Accumulator::default(),
            clock_samples: ClockSamples::default(),
        }
    }

    /// Returns the time before which all input has been received.
    pub fn time_ms(&self) -> u64 {
        self.time_ms
    }

    /// Returns the time before which all records have been counted.
    pub(crate) fn get_joined_until_ms(&self) -> u64 {
        self.time_ms.saturating_sub(self.settings.get_lookahead_ms())
    }

    pub fn partitions(&self) -> &PartitionSet {
        &self.partitions
    }

    /// Returns the start times of recent split flows. They are diagnostics: no total depends on them.
    pub fn clock_samples(&self) -> &ClockSamples {
        &self.clock_samples
    }

    /// Returns the number of stored flows, including expired ones that are not yet freed.
    pub fn live_flow_count(&self) -> usize {
        self.live_flows.values().flatten().map(FlowRun::flow_count).sum()
    }

    /// Returns the approximate size of the live flows and of the input that is not yet joined.
    pub fn memory_bytes(&self) -> usize {
        let flow_bytes: usize = self.live_flows.values().flatten().map(FlowRun::memory_bytes).sum();
        flow_bytes + self.frames.iter().map(Frame::memory_bytes).sum::<usize>()
    }

    /// Takes all inputs of each of `slices`, by its start, and advances to the end of the last. Slices without records
    /// may be skipped. Each input is a concatenation of frames from `ScatteredChunk::extract`, in any order. An error
    /// changes nothing.
    pub fn process_slices(&mut self, slices: BTreeMap<u64, Vec<Bytes>>, policy: &SlicePolicy) -> Result<(), JoinError> {
        let (mut input, mut end_ms) = (JoinInput::default(), self.time_ms);
        for (slice_start_ms, encoded) in slices {
            end_ms = slice_start_ms + SLICE_MS;
            encoded.into_iter().try_for_each(|frames| input.add_frames(self.hash_seed, slice_start_ms, frames))?;
        }
        self.process_input(input, end_ms, policy)
    }

    /// Takes `input`, which has all records from the joiner's time to `end_ms`, and advances to `end_ms`. An error
    /// changes nothing.
    pub fn process_input(&mut self, mut input: JoinInput, end_ms: u64, policy: &SlicePolicy) -> Result<(), JoinError> {
        if let Some(frame) = input.frames.iter().find(|frame| frame.slice_start_ms < self.time_ms) {
            return Err(JoinError::SliceOutOfOrder { slice_start_ms: frame.slice_start_ms, time_ms: self.time_ms });
        }
        input.frames.retain_mut(|frame| frame.retain_partitions(&self.partitions));
        self.frames.append(&mut input.frames);
        self.measured_heads.append(input.measured_heads);
        self.advance_to(end_ms, policy);
        Ok(())
    }

    /// Declares that there is no further input before `time_ms`, which is rounded down to the start of a slice.
    pub fn advance_to(&mut self, time_ms: u64, policy: &SlicePolicy) {
        let time_ms = align_down(time_ms, SLICE_MS);
        if time_ms <= self.time_ms {
            return;
        }
        self.time_ms = time_ms;
        let lookahead_ms = self.settings.get_lookahead_ms();
        let joined_until_ms = self.get_joined_until_ms();
        self.frames.sort_by_key(|frame| frame.slice_start_ms);
        while let Some(&Frame { slice_start_ms, .. }) = self.frames.first()
            && slice_start_ms < joined_until_ms
        {
            // The available slices of an interval are joined as one, which spreads the fixed cost of small slices.
            let slice_end_ms = joined_until_ms.min((slice_start_ms + 1).next_multiple_of(INTERVAL_MS));
            let lookahead_end_ms = slice_end_ms + lookahead_ms;
            let labeller = Labeller::get_or_create(&mut self.labeller, policy, &mut self.classes);
            self.accumulator.start_slice(slice_start_ms, &self.classes);
            let key_join = KeyJoin {
                settings: self.settings,
                slice_ms: slice_start_ms..slice_end_ms,
                lookahead_end_ms,
                measured_heads: &self.measured_heads,
                labeller,
                accumulator: &mut self.accumulator,
                clock_samples: &mut self.clock_samples,
                new_runs: [slice_start_ms; 2].map(RunBuilder::new),
            };
            let frames = &self.frames[..self.frames.partition_point(|frame| frame.slice_start_ms < lookahead_end_ms)];
            let new_runs = join_slice(key_join, self.hash_seed, frames, &mut self.live_flows);
            // The new runs are allocated last, so that they reuse the memory of the slice and of the expired runs.
            self.frames.retain(|frame| frame.slice_start_ms >= slice_end_ms);
            self.free_dead_flows(slice_end_ms);
            for run in new_runs.into_iter().flat_map(RunBuilder::finish) {
                self.live_flows.entry(run.group).or_default().push(run);
            }
        }
        self.measured_heads.0.retain(|head, _| head.until_ms > joined_until_ms);
        self.free_dead_flows(joined_until_ms);
    }

    /// Returns the signed deltas produced since the last call.
    pub fn take_totals(&mut self) -> Totals {
        std::mem::take(self.accumulator.flush_cells(&self.classes))
    }

    /// Takes over the partitions, flows and untaken totals of `other`, which must be at the same time.
    pub fn merge(&mut self, mut other: Joiner) -> Result<(), JoinError> {
        if other.time_ms != self.time_ms {
            return Err(JoinError::TimeMismatch {
                subject: "merged joiner",
                actual_ms: other.time_ms,
                expected_ms: self.time_ms,
            });
        }
        if !self.partitions.is_disjoint(&other.partitions) {
            return Err(JoinError::OverlappingPartitions);
        }
        self.accumulator.flush_cells(&self.classes).merge(&other.take_totals());
        self.partitions = self.partitions.union(&other.partitions);
        self.frames.append(&mut other.frames);
        self.measured_heads.append(other.measured_heads);
        let class_indexes = self.classes.import_names(other.classes.names());
        let has_same_classes = class_indexes.iter().copied().eq(0..class_indexes.len() as u32);
        for run in other.live_flows.into_values().flatten() {
            let runs = self.live_flows.entry(run.group).or_default();
            if has_same_classes {
                runs.push(run);
            } else {
                runs.extend(
                    run.translate_flows(&class_indexes, &other.partitions).expect("a joiner's flows are valid"),
                );
            }
        }
        Ok(())
    }

    /// Drops the state of the partitions outside `partitions`. Totals that were not yet taken are kept.
    pub fn retain(&mut self, partitions: &PartitionSet) {
        self.partitions = self.partitions.intersection(partitions);
        self.frames.retain_mut(|frame| frame.retain_partitions(partitions));
        self.measured_heads.0.retain(|head, _| partitions.contains(head.hash.partition));
        self.live_flows.values_mut().flatten().for_each(|run| run.retain_partitions(partitions));
        self.free_dead_flows(self.get_joined_until_ms());
    }

    /// Returns the key of each live flow and of each entry that is not yet joined.
    pub fn iter_keys(&self) -> impl Iterator<Item = KeyHash> {
        let flows = self.live_flows.values().flatten().flat_map(FlowRun::iter_hashes).map(|(_, hash)| hash);
        flows.chain(self.frames.iter().flat_map(Frame::iter_hashes))
    }

    /// Drops the live flows and the unjoined input of every key but those that are kept. Totals are unchanged.
    pub fn retain_keys(&mut self, is_kept: impl Fn(KeyHash) -> bool) {
        for frame in std::mem::take(&mut self.frames) {
            let kept = frame.select_entries(&self.partitions, &is_kept);
            self.frames.extend(kept.map(|kept| match kept.fingerprints.len() < frame.fingerprints.len() / 2 {
                true => kept.compact_entries(self.hash_seed),
                false => kept,
            }));
        }
        self.measured_heads.0.retain(|head, _| is_kept(head.hash));
        self.live_flows.values_mut().flatten().for_each(|run| *run = run.select_flows(&is_kept));
        self.free_dead_flows(self.get_joined_until_ms());
    }

    fn free_dead_flows(&mut self, joined_until_ms: u64) {
        self.live_flows.retain(|_, runs| {
            runs.retain(|run| run.is_live_at(joined_until_ms));
            runs.iter_mut().for_each(|run| run.compact_flows(joined_until_ms));
            !runs.is_empty()
        });
    }
}
