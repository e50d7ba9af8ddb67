//! The live work's progress through event time: its plan, commits and checkpoints.

use super::coverage::{PartitionCommits, Patch};
use super::manifest::ManifestRef;
use super::plan::{InputCounters, LogPosition, PlanStep, Prefetch, StepBoundary};
use crate::{Conflict, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::ClusterVersion;
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_record::{BlobRef, JoinSettings, NodeId, PartitionSet, StreamId};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

/// Identifies the work of the live track or of a correction. It is never reused.
pub type Revision = u64;

/// The consecutive pieces of one or more encoded addends of the sums of some hours. Empty if those have no records.
pub type StoredSums = Vec<BlobRef>;

/// Returns the end of the last hour whose totals are complete once all records before `time_ms` are processed.
pub fn get_closed_until_ms(time_ms: u64, settings: &JoinSettings) -> u64 {
    align_down(time_ms.saturating_sub(settings.join_window_ms), HOUR_MS)
}

/// Consecutive steps whose totals each owner commits at once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    pub time_ms: Range<u64>,
    /// The last step has a boundary. Until then, steps are appended and nothing can be committed.
    pub is_ended: bool,
    pub size_bytes: u64,
    pub counters: InputCounters,
    /// The position after the last step.
    pub position: Arc<LogPosition>,
    pub totals: PartitionCommits,
}

/// Everything that is needed to continue from one event time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: Arc<LogPosition>,
    /// When this event time was first planned, or somewhat later.
    pub wall_time_ms: u64,
    /// The stored size of the input of all earlier steps.
    pub planned_bytes: u64,
    /// As the live track had them at this time. Without parts once `manifest` has them.
    pub live_flows: PartitionCommits,
    /// What corrections have changed in them since, in order. The live track's own steps carry the same changes.
    pub patches: Vec<Arc<Patch>>,
    /// The sums of the hours that were open. Set when the span that ends here is summed.
    pub open_hours: StoredSums,
    /// Has the live flows and the position. It is written once a later checkpoint is usable.
    #[serde(with = "splitpath_record::since_v5")]
    pub manifest: Option<ManifestRef>,
    /// Its manifest is evicted, and `position` is empty, except at the floor.
    #[serde(with = "splitpath_record::since_v5")]
    pub is_evicted: bool,
    /// The start of the [gap](super::log_gaps) that ends here. Only the floor's advance removes such a checkpoint.
    #[serde(with = "splitpath_record::since_v5")]
    pub gap_from_ms: Option<u64>,
}

/// The sums of hours that are complete, and not yet published by their track.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClosedHours {
    pub until_ms: u64,
    pub sums: StoredSums,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Track {
    pub revision: Revision,
    pub plan_count: u64,
    /// Every tap's saved watermark has reached this time, at `position`.
    pub ready_until_ms: u64,
    pub planned_until_ms: u64,
    pub summed_until_ms: u64,
    /// The stored size of the input of all steps so far.
    pub planned_bytes: u64,
    pub position: Arc<LogPosition>,
    /// The steps from the newest usable checkpoint to `planned_until_ms`.
    pub steps: VecDeque<Arc<PlanStep>>,
    /// Starts at `planned_until_ms`.
    pub prefetch: Option<Arc<Prefetch>>,
    /// The spans from `summed_until_ms` to `planned_until_ms`.
    pub spans: VecDeque<Arc<Span>>,
    /// By event time. At least one is usable.
    pub checkpoints: BTreeMap<u64, Arc<Checkpoint>>,
    /// The sums of the hours that are open at `summed_until_ms`.
    pub open_hours: StoredSums,
    pub closed_hours: VecDeque<ClosedHours>,
    /// The patches at `planned_until_ms`, which the next step takes.
    pub patches: Vec<Arc<Patch>>,
    /// The partitions that have moved, until their new owner commits them. It first repeats `steps` for them.
    #[serde(with = "splitpath_record::since_v6")]
    pub moved_partitions: PartitionSet,
}

impl Default for Track {
    fn default() -> Self {
        Self::from_checkpoints(0, BTreeMap::from([(0, Arc::default())]))
    }
}

impl Track {
    /// Returns a track that continues from the last of `checkpoints`, which must all be usable.
    fn from_checkpoints(revision: Revision, checkpoints: BTreeMap<u64, Arc<Checkpoint>>) -> Self {
        let (&time_ms, checkpoint) = checkpoints.last_key_value().expect("a track has a checkpoint");
        Self {
            revision,
            plan_count: 0,
            ready_until_ms: time_ms,
            planned_until_ms: time_ms,
            summed_until_ms: time_ms,
            position: checkpoint.position.clone(),
            steps: VecDeque::new(),
            prefetch: None,
            spans: VecDeque::new(),
            open_hours: checkpoint.open_hours.clone(),
            closed_hours: VecDeque::new(),
            planned_bytes: checkpoint.planned_bytes,
            patches: checkpoint.patches.clone(),
            moved_partitions: PartitionSet::default(),
            checkpoints,
        }
    }

    /// Returns a track that continues from the checkpoint for `from_ms`, with the unpublished hours before it.
    pub(super) fn restart_at(&self, revision: Revision, from_ms: u64, settings: &JoinSettings) -> Self {
        let (start_ms, _) = self.find_restart_checkpoint(from_ms);
        let checkpoints = self
            .list_usable_checkpoints()
            .filter(|&(time_ms, _)| time_ms <= start_ms);
        let mut track =
            Self::from_checkpoints(revision, checkpoints.map(|(key, value)| (key, value.clone())).collect());
        (track.ready_until_ms, track.closed_hours) = (self.ready_until_ms, self.closed_hours.clone());
        track
            .closed_hours
            .retain(|hours| hours.until_ms <= get_closed_until_ms(start_ms, settings));
        track
    }

    /// Returns the newest usable checkpoint at or before `time_ms`, or else the oldest.
    pub fn find_checkpoint(&self, time_ms: u64) -> (u64, &Arc<Checkpoint>) {
        self.list_usable_until(time_ms).next_back().unwrap_or(self.get_floor())
    }

    /// Like `find_checkpoint`, among the checkpoints whose position is in the control state.
    pub fn find_restart_checkpoint(&self, time_ms: u64) -> (u64, &Arc<Checkpoint>) {
        self.list_usable_until(time_ms)
            .rfind(|(_, checkpoint)| !checkpoint.is_evicted)
            .unwrap_or(self.get_floor())
    }

    /// Returns the usable checkpoints whose position is in the control state, oldest first.
    pub fn list_restart_checkpoints(&self) -> impl DoubleEndedIterator<Item = (u64, &Arc<Checkpoint>)> {
        let (floor_ms, _) = self.get_floor();
        self.list_usable_checkpoints()
            .filter(move |&(time_ms, checkpoint)| !checkpoint.is_evicted || time_ms == floor_ms)
    }

    /// Returns the checkpoints that are completely stored, oldest first.
    pub fn list_usable_checkpoints(&self) -> impl DoubleEndedIterator<Item = (u64, &Arc<Checkpoint>)> {
        self.list_usable_until(u64::MAX)
    }

    fn list_usable_until(&self, time_ms: u64) -> impl DoubleEndedIterator<Item = (u64, &Arc<Checkpoint>)> {
        let summed = self.checkpoints.range(..=self.summed_until_ms.min(time_ms));
        summed
            .filter(|(_, checkpoint)| checkpoint.live_flows.is_complete())
            .map(|(&time_ms, value)| (time_ms, value))
    }

    /// Returns the usable checkpoint at which `steps` begin.
    pub fn get_recovery_checkpoint(&self) -> (u64, &Arc<Checkpoint>) {
        self.list_usable_checkpoints()
            .next_back()
            .expect("a track has a usable checkpoint")
    }

    /// Returns how many batches of `stream` the plan has taken into account.
    pub fn get_batch_count(&self, stream: StreamId) -> u64 {
        self.position.get(&stream).map_or(0, |position| position.batch_count)
    }

    pub fn find_step(&self, start_ms: u64) -> Option<&Arc<PlanStep>> {
        self.steps
            .binary_search_by_key(&start_ms, |step| step.time_ms.start)
            .ok()
            .map(|index| &self.steps[index])
    }

    pub(super) fn append_step(
        &mut self,
        step: PlanStep,
        counters: &InputCounters,
        wall_time_ms: u64,
        assignment: &BTreeMap<NodeId, PartitionSet>,
    ) -> Result<(), Rejection> {
        let Range { start, end } = step.time_ms;
        if start != self.planned_until_ms || end <= start || end > self.ready_until_ms {
            let planned_ms = self.planned_until_ms;
            let ready_ms = self.ready_until_ms;
            return Err(Rejection::Invalid(format!(
                "step {start}..{end} is not a prefix of {planned_ms}..{ready_ms}"
            )));
        }
        if self.spans.back().is_none_or(|span| span.is_ended) {
            let totals = PartitionCommits::new(assignment);
            self.spans.push_back(Arc::new(Span {
                time_ms: start..start,
                totals,
                ..Span::default()
            }));
        }
        let span = Arc::make_mut(self.spans.back_mut().expect("a span is open"));
        span.time_ms.end = end;
        span.is_ended = step.boundary != StepBoundary::None;
        span.size_bytes += step.size_bytes;
        span.counters.merge(counters);
        span.position = self.position.clone();
        self.planned_bytes += step.size_bytes;
        let live_flows = (step.boundary == StepBoundary::Checkpoint).then(|| span.totals.clone());
        self.planned_until_ms = end;
        self.steps.push_back(Arc::new(PlanStep {
            patches: std::mem::take(&mut self.patches),
            ..step
        }));
        if let Some(live_flows) = live_flows {
            self.add_checkpoint(wall_time_ms, live_flows);
        }
        Ok(())
    }

    /// Adds a checkpoint at `planned_until_ms`.
    pub(super) fn add_checkpoint(&mut self, wall_time_ms: u64, live_flows: PartitionCommits) {
        let checkpoint = Checkpoint {
            position: self.position.clone(),
            wall_time_ms,
            planned_bytes: self.planned_bytes,
            patches: self.patches.clone(),
            live_flows,
            open_hours: if self.spans.is_empty() {
                self.open_hours.clone()
            } else {
                Vec::new()
            },
            ..Checkpoint::default()
        };
        self.checkpoints.insert(self.planned_until_ms, Arc::new(checkpoint));
    }

    pub(super) fn get_coverage_mut(&mut self, output: OwnerOutput) -> Result<&mut PartitionCommits, Conflict> {
        let coverage = match output.kind {
            OutputKind::Totals => {
                let span = self
                    .spans
                    .iter_mut()
                    .find(|span| span.is_ended && span.time_ms.end == output.time_ms);
                span.map(|span| &mut Arc::make_mut(span).totals)
            }
            OutputKind::LiveFlows => self
                .checkpoints
                .get_mut(&output.time_ms)
                .map(|checkpoint| &mut Arc::make_mut(checkpoint).live_flows),
        };
        coverage.ok_or(Conflict::Partitions)
    }

    pub(super) fn reassign_pending(&mut self, assignment: &BTreeMap<NodeId, PartitionSet>) {
        for span in &mut self.spans {
            Arc::make_mut(span).totals.reassign_pending(assignment);
        }
        for checkpoint in self
            .checkpoints
            .values_mut()
            .filter(|checkpoint| !checkpoint.live_flows.is_complete())
        {
            Arc::make_mut(checkpoint).live_flows.reassign_pending(assignment);
        }
    }

    pub(super) fn record_sum(
        &mut self,
        sum: SpanSum,
        settings: &JoinSettings,
        cluster_version: ClusterVersion,
    ) -> Result<(), Conflict> {
        let SpanSum {
            end_ms,
            open_hours,
            closed_hours,
        } = sum;
        self.spans
            .pop_front_if(|span| span.time_ms.end == end_ms && span.totals.is_complete())
            .ok_or(Conflict::Sums)?;
        let until_ms = get_closed_until_ms(end_ms, settings);
        if until_ms > get_closed_until_ms(self.summed_until_ms, settings) {
            self.closed_hours.push_back(ClosedHours {
                until_ms,
                sums: closed_hours,
            });
        }
        if let Some(checkpoint) = self.checkpoints.get_mut(&end_ms) {
            Arc::make_mut(checkpoint).open_hours.clone_from(&open_hours);
        }
        self.summed_until_ms = end_ms;
        self.open_hours = open_hours;
        self.drop_checkpointed_steps(cluster_version);
        Ok(())
    }

    /// Drops the steps and incomplete checkpoints that precede the recovery checkpoint.
    pub(super) fn drop_checkpointed_steps(&mut self, cluster_version: ClusterVersion) {
        let (recovery_ms, _) = self.get_recovery_checkpoint();
        self.steps.retain(|step| step.time_ms.start >= recovery_ms);
        self.checkpoints
            .retain(|&time_ms, checkpoint| time_ms > recovery_ms || checkpoint.live_flows.is_complete());
        self.prune_checkpoints(cluster_version);
    }
}

/// A result that owners store. Outputs are ordered as an owner produces them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnerOutput {
    /// The end of a span.
    pub time_ms: u64,
    pub kind: OutputKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum OutputKind {
    Totals,
    LiveFlows,
}

/// The result of adding the oldest span's commits to the open hours.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpanSum {
    pub end_ms: u64,
    pub open_hours: StoredSums,
    pub closed_hours: StoredSums,
}
