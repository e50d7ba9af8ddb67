//! The owner's side: the state of a set of partitions as event time advances.

use crate::accumulator::Accumulator;
use crate::clock_offset::ClockSamples;
use crate::flow::StoredFlow;
use crate::flow_id::{DigestSecret, FlowIdentifier};
use crate::frame::IndexedFrame;
use crate::head_volumes::MeasuredHeads;
use crate::key::Fingerprint;
use crate::label::{ClassKey, ClassTable, FIXED_CLASS_COUNT, Labeller, SlicePolicy};
use crate::live_flows::FlowRun;
use crate::parallel::{choose_thread_count, map_in_parallel};
use crate::run_builder::RunBuilder;
use crate::slice_join::SliceJoin;
use crate::spill::{JoinMemory, SpilledFrame, SpilledRun};
use crate::tile_join::TileOutput;
use crate::{JoinError, JoinInput, KeyHash, KeySet};
use bytes::Bytes;
use splitpath_record::time::{INTERVAL_MS, SLICE_MS, align_down};
use splitpath_record::{JoinSettings, PartitionSet};
use splitpath_report::Totals;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// Joins, labels and counts the records of a set of partitions.
///
/// A slice is joined once the input of the following join window is known, so every flow is labelled when its first
/// record is counted. At time T, the totals produced so far are those of exactly the records that start before
/// T - [`JoinSettings::get_lookahead_ms`]. They depend neither on the chunking of the input nor on checkpoints.
///
/// After [`JoinError::UnreadableSpill`], the joiner must be discarded.
pub struct Joiner {
    pub(crate) settings: JoinSettings,
    pub(crate) hash_seed: u64,
    pub(crate) identifier: FlowIdentifier,
    pub(crate) partitions: PartitionSet,
    pub(crate) time_ms: u64,
    /// The input that is not yet joined.
    pub(crate) frames: Vec<IndexedFrame>,
    pub(crate) measured_heads: MeasuredHeads,
    /// The runs of each group of partitions.
    pub(crate) live_flows: BTreeMap<u16, Vec<FlowRun>>,
    pub(crate) classes: ClassTable,
    /// `None`: the memory is unlimited.
    pub(crate) memory: Option<JoinMemory>,
    /// What `frames` and `live_flows` would also have with unlimited memory.
    pub(crate) spilled_frames: Vec<SpilledFrame>,
    pub(crate) spilled_runs: BTreeMap<u16, Vec<SpilledRun>>,
    /// The copy of `classes` that the latest spilled runs share.
    pub(crate) spilled_class_names: Arc<[ClassKey]>,
    /// The size of the last input, which predicts that of the next.
    pub(crate) last_input_bytes: usize,
    /// The number of classes that live flows had when `classes` was last compacted.
    used_class_count: usize,
    /// One for each thread.
    labellers: Vec<Labeller>,
    pub(crate) accumulator: Accumulator,
    /// For the accumulator's sums by network, which grow with the traffic.
    pub(crate) sparse_reservation: Option<crate::Reservation>,
    clock_samples: ClockSamples,
}

impl Joiner {
    /// Creates a joiner without flows. `time_ms` is rounded down to the start of a slice.
    pub fn new(settings: JoinSettings, hash_seed: u64, partitions: PartitionSet, time_ms: u64) -> Self {
        Self {
            settings,
            hash_seed,
            identifier: FlowIdentifier::without_secret(hash_seed),
            partitions,
            time_ms: align_down(time_ms, SLICE_MS),
            frames: Vec::new(),
            measured_heads: MeasuredHeads::default(),
            live_flows: BTreeMap::new(),
            classes: ClassTable::default(),
            memory: None,
            spilled_frames: Vec::new(),
            spilled_runs: BTreeMap::new(),
            spilled_class_names: Arc::default(),
            last_input_bytes: 0,
            used_class_count: 0,
            labellers: Vec::new(),
            accumulator: Accumulator::default(),
            sparse_reservation: None,
            clock_samples: ClockSamples::default(),
        }
    }

    /// Makes a joiner without flows store IPv6 flows under a digest of their key, and write checkpoints of version 4.
    /// Without a `secret`, it keeps the keys and writes version 2.
    pub fn with_digest_secret(mut self, secret: Option<DigestSecret>) -> Self {
        assert!(
            self.live_flow_count() == 0,
            "the secret must be set before any flow is stored"
        );
        if let Some(secret) = &secret {
            self.identifier = FlowIdentifier::with_secret(secret);
        }
        self
    }

    pub fn has_digest_secret(&self) -> bool {
        self.identifier.get_secret_check().is_some()
    }

    /// Keeps the joiner's flows and frames within `memory`.
    pub fn with_memory(self, memory: JoinMemory) -> Self {
        Self {
            memory: Some(memory),
            ..self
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
        let spilled_count: usize = self.spilled_runs.values().flatten().map(|run| run.flow_count).sum();
        spilled_count
            + self
                .live_flows
                .values()
                .flatten()
                .map(FlowRun::flow_count)
                .sum::<usize>()
    }

    /// Returns the approximate size of the live flows and of the input that is not yet joined, unless spilled.
    pub fn memory_bytes(&self) -> usize {
        let flow_bytes: usize = self.live_flows.values().flatten().map(FlowRun::memory_bytes).sum();
        flow_bytes + self.frames.iter().map(IndexedFrame::memory_bytes).sum::<usize>()
    }

    /// Returns about the size of what a checkpoint has beside [`memory_bytes`](Self::memory_bytes).
    pub fn count_spilled_bytes(&self) -> usize {
        let flow_bytes: usize = self
            .spilled_runs
            .values()
            .flatten()
            .map(SpilledRun::get_encoded_bytes)
            .sum();
        flow_bytes
            + self
                .spilled_frames
                .iter()
                .map(SpilledFrame::get_loaded_bytes)
                .sum::<usize>()
    }

    /// Takes all inputs of each of `slices`, by its start, and advances to the end of the last. Slices without records
    /// may be skipped. Each input is a concatenation of frames from `ScatteredChunk::extract`, in any order. Invalid
    /// input changes nothing.
    pub fn process_slices(&mut self, slices: BTreeMap<u64, Vec<Bytes>>, policy: &SlicePolicy) -> Result<(), JoinError> {
        let mut input = JoinInput::default();
        let mut end_ms = self.time_ms;
        for (slice_start_ms, encoded) in slices {
            end_ms = slice_start_ms + SLICE_MS;
            encoded
                .into_iter()
                .try_for_each(|frames| input.add_frames(self.hash_seed, slice_start_ms, frames))?;
        }
        self.process_input(input, end_ms, policy)
    }

    /// Takes `input`, which has all records from the joiner's time to `end_ms`, and advances to `end_ms`. Invalid
    /// input changes nothing.
    pub fn process_input(&mut self, mut input: JoinInput, end_ms: u64, policy: &SlicePolicy) -> Result<(), JoinError> {
        if let Some(slice_start_ms) = find_first_slice_ms(&input.frames, &input.spilled_frames)
            && slice_start_ms < self.time_ms
        {
            return Err(JoinError::SliceOutOfOrder {
                slice_start_ms,
                time_ms: self.time_ms,
            });
        }
        self.last_input_bytes = input.memory_bytes() + input.count_spilled_bytes();
        (input.spilled_frames).retain_mut(|frame| frame.retain_partitions(&self.partitions));
        self.spilled_frames.append(&mut input.spilled_frames);
        input
            .frames
            .retain_mut(|frame| frame.retain_partitions(&self.partitions));
        self.frames.append(&mut input.frames);
        self.measured_heads.append(input.measured_heads);
        self.advance_to(end_ms, policy)
    }

    /// Declares that there is no further input before `time_ms`, which is rounded down to the start of a slice.
    pub fn advance_to(&mut self, time_ms: u64, policy: &SlicePolicy) -> Result<(), JoinError> {
        let time_ms = align_down(time_ms, SLICE_MS);
        if time_ms <= self.time_ms {
            return Ok(());
        }
        self.time_ms = time_ms;
        let joined_until_ms = self.get_joined_until_ms();
        self.frames.sort_by_key(|frame| frame.slice_start_ms);
        while let Some(slice_start_ms) = find_first_slice_ms(&self.frames, &self.spilled_frames)
            && slice_start_ms < joined_until_ms
        {
            // The available slices of an interval are joined as one, which spreads the fixed cost of small slices.
            let slice_end_ms = joined_until_ms.min((slice_start_ms + 1).next_multiple_of(INTERVAL_MS));
            self.free_dead_spilled_runs(slice_start_ms);
            if self.needs_passes(slice_end_ms) {
                self.join_in_passes(slice_start_ms..slice_end_ms, policy)?;
            } else {
                let frames = std::mem::take(&mut self.frames);
                self.frames = self.join_frames(frames, slice_start_ms..slice_end_ms, slice_end_ms, policy);
                self.limit_memory(0);
            }
        }
        self.measured_heads.0.retain(|head, _| head.until_ms > joined_until_ms);
        self.free_dead_flows(joined_until_ms);
        if self.classes.names().len() > 2 * (self.used_class_count + policy.rules.classes().len()) + FIXED_CLASS_COUNT {
            self.compact_classes();
        }
        self.limit_memory(self.last_input_bytes);
        Ok(())
    }

    /// Drops the classes that no live flow has, so that those of earlier rules do not accumulate.
    fn compact_classes(&mut self) {
        let totals = self.take_totals();
        self.accumulator = Accumulator::default();
        self.accumulator.add_totals(&totals);
        self.labellers.clear();
        let flows = self.live_flows.values().flatten().flat_map(FlowRun::decode_flows);
        let class_indexes = self.classes.retain_classes(flows.map(|(.., flow)| flow.label));
        self.used_class_count = self.classes.names().len();
        for run in std::mem::take(&mut self.live_flows).into_values().flatten() {
            self.import_run(&run, &class_indexes);
        }
    }

    /// Like `import_flows`, for a `run` that was labelled with another class table.
    fn import_run(&mut self, run: &FlowRun, class_indexes: &[u32]) {
        let flows = run.iter_flows().map(|(hash, flow)| (hash.fingerprint, flow));
        self.import_flows(run.get_group(), run.slice_start_ms..run.expiry_ms, flows, class_indexes)
            .expect("a joiner's flows are valid");
    }

    /// Resolves the names of the frames that a join until `slice_end_ms` reads, so that its passes can share them.
    pub(crate) fn resolve_own_names(&mut self, slice_end_ms: u64, policy: &SlicePolicy) {
        let hash_seed = self.hash_seed;
        let end_ms = slice_end_ms + self.settings.get_lookahead_ms();
        let thread_count = choose_thread_count(self.frames.iter().map(IndexedFrame::entry_count).sum(), 0);
        let labellers = Labeller::get_or_create(
            &mut self.labellers,
            thread_count,
            policy,
            slice_end_ms - 1,
            &mut self.classes,
        );
        let frames = self.frames.iter_mut().filter(|frame| frame.slice_start_ms < end_ms);
        map_in_parallel(labellers, frames, |labeller, frame| {
            frame.resolve_names(hash_seed, Some(labeller))
        });
    }

    /// Counts the entries of `slice_ms` in `frames`, which are sorted by slice. Changes no live flow.
    fn count_slice(
        &mut self,
        frames: &mut [IndexedFrame],
        slice_ms: Range<u64>,
        policy: &SlicePolicy,
    ) -> Vec<(u16, TileOutput)> {
        let settings = self.settings;
        let hash_seed = self.hash_seed;
        let slice_end_ms = slice_ms.end;
        let lookahead_end_ms = slice_end_ms + settings.get_lookahead_ms();
        let frame_count = frames.partition_point(|frame| frame.slice_start_ms < lookahead_end_ms);
        let frames = &mut frames[..frame_count];
        let slice_frames = frames.iter().filter(|frame| frame.slice_start_ms < slice_end_ms);
        let thread_count = choose_thread_count(
            slice_frames.map(IndexedFrame::entry_count).sum(),
            self.accumulator.cell_count(),
        );
        let labellers = Labeller::get_or_create(
            &mut self.labellers,
            thread_count,
            policy,
            slice_ms.start,
            &mut self.classes,
        );
        map_in_parallel(labellers, frames.iter_mut(), |labeller, frame| {
            frame.resolve_names(hash_seed, Some(labeller))
        });
        self.accumulator.start_slice(slice_ms.start, &self.classes, policy);
        let pool = self.memory.as_ref().map(|memory| &memory.pool);
        let _bucket_reservation = self.accumulator.limit_buckets(pool);
        let measured_heads = &self.measured_heads;
        let live_flows = &self.live_flows;
        SliceJoin {
            settings,
            slice_ms,
            frames,
            measured_heads,
            live_flows,
            identifier: &self.identifier,
        }
        .join_tiles(labellers, &mut self.accumulator)
    }

    /// Returns the totals of the next slice that is not joined yet, if it and its lookahead had only `frames`.
    pub(crate) fn preview_slice(&mut self, frames: &mut [IndexedFrame], policy: &SlicePolicy) -> Totals {
        let slice_ms = self.get_joined_until_ms()..self.get_joined_until_ms() + SLICE_MS;
        let untaken_totals = self.take_totals();
        frames.sort_by_key(|frame| frame.slice_start_ms);
        if frames.first().is_some_and(|frame| frame.slice_start_ms < slice_ms.end) {
            self.count_slice(frames, slice_ms, policy);
        }
        self.accumulator.replace_totals(&self.classes, untaken_totals)
    }

    /// Returns what [`take_totals`](Self::take_totals) would.
    pub(crate) fn peek_totals(&mut self) -> Totals {
        let totals = self.take_totals();
        self.accumulator.replace_totals(&self.classes, totals.clone());
        totals
    }

    /// Joins `slice_ms` of the sorted `frames`, and returns the later ones. Frees the runs that are dead at `free_at_ms`.
    pub(crate) fn join_frames(
        &mut self,
        mut frames: Vec<IndexedFrame>,
        slice_ms: Range<u64>,
        free_at_ms: u64,
        policy: &SlicePolicy,
    ) -> Vec<IndexedFrame> {
        let slice_end_ms = slice_ms.end;
        let outputs = self.count_slice(&mut frames, slice_ms, policy);
        let joined_frames = frames.extract_if(.., |frame| frame.slice_start_ms < slice_end_ms);
        let threads = &mut vec![(); choose_thread_count(joined_frames.map(|frame| frame.entry_count()).sum(), 0)];
        map_in_parallel(threads, self.live_flows.iter_mut(), |_, (group, runs)| {
            let later_outputs = outputs[outputs.partition_point(|(other, _)| other < group)..].iter();
            for (_, output) in later_outputs.take_while(|(other, _)| other == group) {
                for &(run_index, flow_index) in &output.removals {
                    runs[run_index as usize].remove_flow(flow_index as usize);
                }
            }
            free_dead_runs(runs, free_at_ms);
        });
        for (group, mut output) in outputs {
            self.live_flows.entry(group).or_default().append(&mut output.new_runs);
            for (client_tap, server_tap, delay_ms) in output.split_flows {
                self.clock_samples.add_flow(client_tap, server_tap, delay_ms);
            }
        }
        frames
    }

    /// Returns the signed deltas produced since the last call.
    pub fn take_totals(&mut self) -> Totals {
        self.accumulator.take_totals(&self.classes)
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
        if self.identifier.get_secret_check() != other.identifier.get_secret_check() {
            return Err(JoinError::SecretMismatch);
        }
        self.accumulator.add_totals(&other.take_totals());
        self.partitions = self.partitions.union(&other.partitions);
        self.frames.append(&mut other.frames);
        self.spilled_frames.append(&mut other.spilled_frames);
        for (group, mut runs) in other.spilled_runs {
            self.spilled_runs.entry(group).or_default().append(&mut runs);
        }
        self.measured_heads.append(other.measured_heads);
        let class_indexes = self.classes.import_names(other.classes.names());
        let has_same_classes = class_indexes.iter().copied().eq(0..class_indexes.len() as u32);
        for run in other.live_flows.into_values().flatten() {
            if has_same_classes {
                self.add_run(Some(run));
            } else {
                self.import_run(&run, &class_indexes);
            }
        }
        Ok(())
    }

    /// Adds `flows` as one run of `group`, and translates their labels by `class_indexes`. `lifetime_ms` has the
    /// run's slice and expiry. Returns `None` if a flow is invalid.
    pub(crate) fn import_flows<'a>(
        &mut self,
        group: u16,
        lifetime_ms: Range<u64>,
        flows: impl Iterator<Item = (Fingerprint, StoredFlow<'a>)>,
        class_indexes: &[u32],
    ) -> Option<()> {
        let mut builder = RunBuilder::new(lifetime_ms.start);
        builder.reserve_flows(flows.size_hint().1.unwrap_or_default());
        for (fingerprint, flow) in flows {
            builder.import_flow(fingerprint, flow, lifetime_ms.end, |label| {
                label.translate_class(class_indexes)
            })?;
        }
        self.add_run(builder.take_run(group));
        Some(())
    }

    pub(crate) fn add_run(&mut self, run: Option<FlowRun>) {
        if let Some(run) = run {
            self.live_flows.entry(run.get_group()).or_default().push(run);
        }
    }

    /// Drops the state of the partitions outside `partitions`. Totals that were not yet taken are kept.
    pub fn retain(&mut self, partitions: &PartitionSet) {
        self.partitions = self.partitions.intersection(partitions);
        self.frames.retain_mut(|frame| frame.retain_partitions(partitions));
        self.spilled_frames
            .retain_mut(|frame| frame.retain_partitions(partitions));
        for run in self.spilled_runs.values_mut().flatten() {
            run.partitions = run.partitions.intersection(partitions);
        }
        self.measured_heads
            .0
            .retain(|head, _| partitions.contains(head.hash.partition));
        self.live_flows
            .values_mut()
            .flatten()
            .for_each(|run| run.retain_partitions(partitions));
        self.free_dead_flows(self.get_joined_until_ms());
    }

    /// Returns the key of each live flow and of each entry that is not yet joined, unless it is spilled.
    pub fn iter_keys(&self) -> impl Iterator<Item = KeyHash> {
        let flows = self
            .live_flows
            .values()
            .flatten()
            .flat_map(FlowRun::iter_flows)
            .map(|(hash, _)| hash);
        flows.chain(self.frames.iter().flat_map(IndexedFrame::iter_hashes))
    }

    /// Drops the live flows and the unjoined input of every key but those that are kept. Totals are unchanged.
    pub fn retain_keys(&mut self, is_kept: impl Fn(KeyHash) -> bool) -> Result<(), JoinError> {
        self.retain_keys_of(&PartitionSet::all(), is_kept)
    }

    /// Like `retain_keys`, for all keys but `keys`.
    pub fn remove_keys(&mut self, keys: &KeySet) -> Result<(), JoinError> {
        self.retain_keys_of(keys.partitions(), |key| !keys.contains(key))
    }

    /// `is_kept` must accept every key outside `partitions`.
    fn retain_keys_of(
        &mut self,
        partitions: &PartitionSet,
        is_kept: impl Fn(KeyHash) -> bool,
    ) -> Result<(), JoinError> {
        for frame in std::mem::take(&mut self.frames) {
            let kept = frame.select_entries(&self.partitions, &is_kept);
            self.frames
                .extend(kept.map(|kept| match kept.entry_count() < frame.entry_count() / 2 {
                    true => kept.compact_entries(self.hash_seed),
                    false => kept,
                }));
        }
        self.measured_heads.0.retain(|head, _| is_kept(head.hash));
        self.live_flows
            .values_mut()
            .flatten()
            .for_each(|run| run.retain_flows(&is_kept));
        self.retain_spilled_keys(partitions, is_kept)?;
        self.free_dead_flows(self.get_joined_until_ms());
        self.limit_memory(0);
        Ok(())
    }

    fn free_dead_flows(&mut self, joined_until_ms: u64) {
        self.live_flows.retain(|_, runs| {
            free_dead_runs(runs, joined_until_ms);
            !runs.is_empty()
        });
        self.free_dead_spilled_runs(joined_until_ms);
    }

    fn free_dead_spilled_runs(&mut self, joined_until_ms: u64) {
        self.spilled_runs.retain(|_, runs| {
            runs.retain(|run| run.is_live_at(joined_until_ms));
            !runs.is_empty()
        });
    }
}

fn find_first_slice_ms(frames: &[IndexedFrame], spilled_frames: &[SpilledFrame]) -> Option<u64> {
    let spilled_ms = spilled_frames.iter().map(|frame| frame.slice_start_ms);
    frames.iter().map(|frame| frame.slice_start_ms).chain(spilled_ms).min()
}

fn free_dead_runs(runs: &mut Vec<FlowRun>, joined_until_ms: u64) {
    runs.retain(|run| run.is_live_at(joined_until_ms));
    runs.iter_mut().for_each(|run| run.compact_flows(joined_until_ms));
}
