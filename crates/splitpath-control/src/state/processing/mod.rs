//! The progress from saved batches to published hours.
//!
//! The coordinator plans [`PlanStep`]s, owners commit the totals of [`Span`]s and the live flows of [`Checkpoint`]s,
//! and the coordinator sums the commits and publishes closed hours. All of this happens within the live [`Track`].
//! Whatever changes event time that is already planned goes through a [`Correction`].

mod correction;
mod correction_progress;
mod correction_start;
mod coverage;
mod input;
mod late_blocks;
mod loss;
mod plan;
mod policies;
mod reported_losses;
mod retention;
mod rules;
mod stored_data;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod track;
mod withdrawal;

pub use correction::{Correction, CorrectionKind, CorrectionPhase, CorrectionStage, StagePlan, StageResult};
pub use correction_progress::{CorrectedSums, CorrectionChange, SumsLocation, is_correction_publishable};
pub use correction_start::{CorrectionScope, list_stale_policies};
pub use coverage::{Part, PartitionCommits, Patch};
pub use input::BlockStatuses;
pub use late_blocks::LateBlocks;
pub use loss::{LostData, RecoveryPlan, ReleasedLosses};
pub use plan::{
    BlockSelection, InputCounters, LogPosition, Plan, PlanStep, Prefetch, PrefetchChange, StepBoundary, StreamPosition,
    StreamRead, subtract_counters,
};
pub use policies::{LabelPolicy, PolicySchedule, RuleSchedule};
pub use reported_losses::{ReportedLoss, ReportedLosses, get_known_watermark_ms};
pub use retention::ExpiredCounts;
pub use rules::{
    RuleChange, RuleChangeMode, RulesState, get_next_step_policy, get_reclassifiable_from_ms, get_rules_at,
};
pub use stored_data::BlobPurpose;
pub use track::{
    Checkpoint, ClosedHours, OutputKind, OwnerOutput, Revision, Span, SpanSum, StoredSums, Track, get_closed_until_ms,
};
pub use withdrawal::{BlockStatus, Withdrawal, WithdrawalCommand, WithdrawalRequest, Withdrawals};

use super::archive::{self, ArchiveCommand};
use super::streams::StreamStatus;
use super::{ClusterState, Conflict, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{JoinSettings, NodeId, StreamId};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessingState {
    pub live: Track,
    /// The furthest time that was ever planned. The input and the policies before it change only by a correction.
    pub counted_until_ms: u64,
    /// The blocks that wait for a correction.
    pub late_blocks: Arc<Vec<LateBlocks>>,
    /// Oldest first.
    pub corrections: Vec<Arc<Correction>>,
    pub rules: RulesState,
    pub expired: ExpiredCounts,
    pub released: ReleasedLosses,
    pub withdrawals: Withdrawals,
    pub losses: ReportedLosses,
    /// Increases whenever a sum or a publication that is being prepared would miss a change.
    pub sums_version: u64,
    /// The live track replaces the published hours from this one on. An earlier release has left them uncorrected.
    pub republished_from_ms: Option<u64>,
    /// `planned_batch_counts` at the last publication or correction. No published hour has a later batch.
    pub published_batch_counts: BTreeMap<StreamId, u64>,
    pub(crate) last_revision: Revision,
    /// For each stream, the longest saved prefix that any plan has taken into account.
    pub planned_batch_counts: BTreeMap<StreamId, u64>,
}

/// What the live track may plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackState {
    /// New event time, as it becomes ready.
    Advancing,
    /// Counted event time whose results were lost, with the same input and policies. No correction runs meanwhile.
    Replaying,
    /// No step, until a correction has patched the live flows.
    Paused,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProcessingCommand {
    /// Changes the live track. Rejected if its revision is another.
    Track {
        revision: Revision,
        change: TrackChange,
    },
    StartCorrection(CorrectionScope),
    Correction {
        revision: Revision,
        change: CorrectionChange,
    },
    CancelCorrection {
        id: Revision,
    },
    ChangeRules(RuleChange),
    DiscardDryRun {
        id: u64,
    },
    Withdraw(WithdrawalCommand),
    /// Repeats the work whose stored results are lost.
    RecomputeLostData(LostData),
    /// Continues from the checkpoint at `start_ms` without data that cannot be recomputed.
    ReleaseLostData {
        lost: LostData,
        start_ms: u64,
        notes: Vec<ReportedLoss>,
    },
    /// The first command after the state was restored from a backup.
    RecordRestore {
        wall_time_ms: u64,
    },
    /// Adds the first `entry_count` reported losses to the hours that were published without them.
    PublishLosses {
        entry_count: usize,
        publication: ArchiveCommand,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TrackChange {
    Plan(Box<Plan>),
    /// Adds an owner's parts of an output. The first commit of a partition by its pending owner wins.
    Commit {
        owner: NodeId,
        output: OwnerOutput,
        parts: Vec<Part>,
    },
    Sum {
        sum: SpanSum,
        sums_version: u64,
    },
    /// Publishes closed hours.
    Publish {
        publication: ArchiveCommand,
        sums_version: u64,
    },
    /// Makes the checkpoint at `floor_ms` the oldest one.
    AdvanceFloor {
        floor_ms: u64,
    },
    /// Drops the [spare checkpoints](ProcessingState::list_spare_checkpoints).
    DropSpareCheckpoints,
}

impl ProcessingState {
    /// Returns the live track, unless it has been restarted under another revision.
    pub fn find_track(&self, revision: Revision) -> Option<&Track> {
        Some(&self.live).filter(|track| track.revision == revision)
    }

    pub fn find_correction(&self, revision: Revision) -> Option<&Arc<Correction>> {
        self.corrections
            .iter()
            .find(|correction| correction.revision == revision)
    }

    pub fn find_dry_run(&self, id: u64) -> Option<&Arc<Correction>> {
        self.corrections
            .iter()
            .find(|correction| correction.get_dry_run_id() == Some(id))
    }

    pub fn get_track_state(&self) -> TrackState {
        if self.live.planned_until_ms < self.counted_until_ms || self.republished_from_ms.is_some() {
            TrackState::Replaying
        } else if self.corrections.iter().any(|correction| correction.pauses_live_track()) {
            TrackState::Paused
        } else {
            TrackState::Advancing
        }
    }

    /// Whether the last step is summed and lacks a checkpoint, and no running correction would have to patch one.
    pub fn can_add_checkpoint(&self) -> bool {
        self.live.spans.is_empty()
            && self.corrections.is_empty()
            && !self.live.checkpoints.contains_key(&self.live.planned_until_ms)
    }

    /// Returns how many batches of `stream` may have reached a result. They are all saved.
    pub fn get_planned_batch_count(&self, stream: StreamId) -> u64 {
        self.planned_batch_counts.get(&stream).copied().unwrap_or(0)
    }

    /// Returns how many batches of `stream` may have reached a published hour or a patch.
    pub fn get_published_batch_count(&self, stream: StreamId) -> u64 {
        self.published_batch_counts.get(&stream).copied().unwrap_or(0)
    }

    /// Removes the rule texts, steps, commits and checkpoint contents, which are large and of no use to clients.
    pub(crate) fn remove_work_details(&mut self) {
        self.rules.texts.clear();
        self.late_blocks = Arc::default();
        self.corrections
            .retain(|correction| correction.get_late_blocks().is_empty());
        self.corrections
            .iter_mut()
            .for_each(|correction| Arc::make_mut(correction).results.clear());
        self.live.steps.clear();
        self.live.prefetch = None;
        self.live.spans.clear();
        self.live
            .checkpoints
            .values_mut()
            .for_each(|checkpoint| *checkpoint = Arc::default());
    }

    /// Makes the live track repeat its work from the newest usable checkpoint at or before `from_ms`.
    pub(crate) fn restart_live_track(&mut self, from_ms: u64, settings: &JoinSettings) {
        self.drop_corrections(|_| true);
        let revision = self.allocate_revision();
        self.live = self.live.restart_at(revision, from_ms, settings);
    }

    fn allocate_revision(&mut self) -> Revision {
        self.last_revision += 1;
        self.last_revision
    }
}

/// Gives the unfinished work of nodes that own no partitions any more to the new owners.
pub(crate) fn reassign_pending(state: &mut ClusterState) {
    state.processing.live.reassign_pending(&state.membership.assignment);
    for correction in &mut state.processing.corrections {
        if let CorrectionPhase::Joining(stage) = &mut Arc::make_mut(correction).phase {
            stage.totals.reassign_pending(&state.membership.assignment);
        }
    }
}

/// Takes the new batches of `plan` into account. Fails if its position reaches beyond a seal.
fn record_position(state: &mut ClusterState, plan: &Plan) -> Result<(), Rejection> {
    let processing = &mut state.processing;
    let open_hour_ms = get_closed_until_ms(processing.live.ready_until_ms, &state.settings.join);
    for (&stream_id, &StreamPosition { batch_count, .. }) in plan.position.iter() {
        let is_readable = state.streams.streams.get(&stream_id).is_some_and(|stream| {
            stream.status != StreamStatus::Sealed || batch_count <= stream.saved_prefix.batch_count
        });
        if !is_readable {
            return Err(Rejection::Invalid(format!(
                "stream {stream_id} does not have {batch_count} batches"
            )));
        }
        let planned_count = processing.get_planned_batch_count(stream_id);
        if let Some(slices_ms) = plan.late_slices_ms.get(&stream_id) {
            processing.queue_late_blocks(
                (stream_id, planned_count..batch_count),
                slices_ms,
                open_hour_ms,
                plan.wall_time_ms,
            );
        }
        processing
            .planned_batch_counts
            .insert(stream_id, batch_count.max(planned_count));
    }
    Ok(())
}

fn extend_plan(state: &mut ClusterState, mut plan: Plan) -> Result<(), Rejection> {
    if plan.plan_index != state.processing.live.plan_count {
        return Err(Conflict::Plan.into());
    }
    // A stream can expire as a whole while a plan is in flight.
    Arc::make_mut(&mut plan.position).retain(|stream, _| state.streams.streams.contains_key(stream));
    record_position(state, &plan)?;
    if plan.adds_checkpoint && !state.processing.can_add_checkpoint() {
        return Err(Conflict::Plan.into());
    }
    let (policy, policy_end_ms) = get_next_step_policy(state);
    let (track_state, processing) = (state.processing.get_track_state(), &mut state.processing);
    let live = &mut processing.live;
    live.plan_count += 1;
    live.position = plan.position;
    let prefetch = plan
        .prefetch
        .map(|change| Arc::new(change.apply_to(live.prefetch.as_deref())));
    live.prefetch = prefetch.or(live.prefetch.take()).filter(|_| plan.step.is_none());
    live.ready_until_ms = live.ready_until_ms.max(plan.ready_until_ms);
    if plan.adds_checkpoint {
        live.add_checkpoint(plan.wall_time_ms, PartitionCommits::new(&state.membership.assignment));
    }
    let Some((step, counters)) = plan.step else {
        return Ok(());
    };
    if track_state == TrackState::Paused || step.rules != policy.rules || step.time_ms.end > policy_end_ms {
        return Err(Conflict::Plan.into());
    }
    if step.time_ms.end > processing.counted_until_ms {
        processing.rules.applied.append_policy(
            step.time_ms.start,
            LabelPolicy {
                is_shed: step.is_shed,
                ..policy
            },
        );
        processing.counted_until_ms = step.time_ms.end;
    }
    live.append_step(step, &counters, plan.wall_time_ms, &state.membership.assignment)
}

fn change_track(state: &mut ClusterState, revision: Revision, change: TrackChange) -> Result<(), Rejection> {
    state.processing.find_track(revision).ok_or(Conflict::Revision)?;
    match change {
        TrackChange::Sum { sums_version, .. } | TrackChange::Publish { sums_version, .. }
            if sums_version != state.processing.sums_version =>
        {
            return Err(Conflict::Sums.into());
        }
        TrackChange::Plan(plan) => extend_plan(state, *plan)?,
        TrackChange::Commit { owner, output, parts } => {
            state
                .processing
                .live
                .get_coverage_mut(output)?
                .add_parts(owner, parts)?;
            state.processing.live.drop_checkpointed_steps();
        }
        TrackChange::Sum { sum, .. } => state.processing.live.record_sum(sum, &state.settings.join)?,
        TrackChange::Publish { publication, .. } => publish_hours(state, publication)?,
        TrackChange::AdvanceFloor { floor_ms } => {
            // The coordinator may have chosen `floor_ms` before a reclassification was accepted.
            if list_stale_policies(state)
                .iter()
                .any(|(time_ms, has_other_rules)| *has_other_rules && time_ms.start < floor_ms)
            {
                return Err(Conflict::Floor.into());
            }
            retention::advance_floor(state, floor_ms)?;
        }
        TrackChange::DropSpareCheckpoints => state.processing.drop_spare_checkpoints(),
    }
    let unpublished_from_ms = get_unpublished_from_ms(state);
    state
        .processing
        .live
        .closed_hours
        .retain(|hours| hours.until_ms > unpublished_from_ms);
    Ok(())
}

/// Fails unless `publication` was prepared from the current archive.
fn check_archive(state: &ClusterState, publication: &ArchiveCommand) -> Result<(), Conflict> {
    (publication.expected == state.archive)
        .then_some(())
        .ok_or(Conflict::Archive)
}

fn publish_hours(state: &mut ClusterState, publication: ArchiveCommand) -> Result<(), Rejection> {
    check_archive(state, &publication)?;
    if find_publishable_hours(state).is_none_or(|hours_ms| publication.next.published_until_ms > hours_ms.end) {
        return Err(Conflict::Sums.into());
    }
    state
        .processing
        .published_batch_counts
        .clone_from(&state.processing.planned_batch_counts);
    state.processing.republished_from_ms = None;
    archive::apply_command(state, publication)
}

/// Returns the first hour that the live track has still to publish.
fn get_unpublished_from_ms(state: &ClusterState) -> u64 {
    state
        .processing
        .republished_from_ms
        .unwrap_or(state.archive.published_until_ms)
}

/// Returns the hours that the live track has summed and may publish now.
pub fn find_publishable_hours(state: &ClusterState) -> Option<std::ops::Range<u64>> {
    let (processing, published_until_ms) = (&state.processing, state.archive.published_until_ms);
    let closed_until_ms = get_closed_until_ms(processing.live.summed_until_ms, &state.settings.join);
    let hours_ms = match processing.republished_from_ms {
        Some(from_ms) => from_ms..published_until_ms,
        None => published_until_ms..closed_until_ms.min(processing.find_withheld_hour().unwrap_or(u64::MAX)),
    };
    (!hours_ms.is_empty() && hours_ms.end <= closed_until_ms).then_some(hours_ms)
}

pub(crate) fn apply_command(state: &mut ClusterState, command: ProcessingCommand) -> Result<(), Rejection> {
    match command {
        ProcessingCommand::Track { revision, change } => change_track(state, revision, change)?,
        ProcessingCommand::StartCorrection(scope) => correction_start::start_correction(state, scope)?,
        ProcessingCommand::Correction { revision, change } => {
            correction_progress::change_correction(state, revision, change)?
        }
        ProcessingCommand::CancelCorrection { id } => correction_start::cancel_correction(state, id)?,
        ProcessingCommand::ChangeRules(change) => rules::change_rules(state, change)?,
        ProcessingCommand::DiscardDryRun { id } => {
            state
                .processing
                .drop_corrections(|correction| correction.get_dry_run_id() == Some(id));
            state.processing.drop_unused_rules();
        }
        ProcessingCommand::Withdraw(command) => withdrawal::withdraw_records(state, command)?,
        ProcessingCommand::RecomputeLostData(lost) => loss::recompute_lost_data(state, &lost)?,
        ProcessingCommand::ReleaseLostData { lost, start_ms, notes } => {
            loss::release_lost_data(state, &lost, start_ms, notes)?
        }
        ProcessingCommand::RecordRestore { wall_time_ms } => reported_losses::record_restore(state, wall_time_ms),
        ProcessingCommand::PublishLosses {
            entry_count,
            publication,
        } => reported_losses::publish_notes(state, entry_count, publication)?,
    }
    Ok(())
}
