//! The progress from saved batches to published hours.
//!
//! The coordinator plans [`Step`]s, owners commit the totals of [`Span`]s and the live flows of [`Checkpoint`]s, and
//! the coordinator sums the commits and publishes closed hours. All of this happens within a [`Track`].

mod correction;
mod coverage;
mod loss;
mod plan;
mod reported_losses;
mod retention;
mod rules;
mod skipped;
mod stored_data;
#[cfg(test)]
mod tests;
mod track;
mod withdrawal;

pub use correction::{Cause, Correction, DryRun, Republication, Withholding};
pub use coverage::{Coverage, Part};
pub use loss::{LossNote, LostData, ReleasedLosses, Remedy};
pub use plan::{
    BlockSelection, Boundary, InputCounters, LogPosition, Plan, Prefetch, Step, StreamPosition, StreamRead,
};
pub use reported_losses::{ReportedLoss, ReportedLosses, get_known_watermark_ms};
pub use retention::{Unjoined, UnjoinedCount, get_recomputable_from_ms};
pub use rules::{RuleChange, RuleChangeMode, RuleSchedule, RulesState, get_reclassifiable_from_ms, get_rules_at};
pub use skipped::SkippedBlocks;
pub use stored_data::BlobPurpose;
pub use track::{
    Checkpoint, ClosedHours, Output, OutputKind, Revision, Span, SpanSum, StoredSums, Track, get_closed_until_ms,
};
pub use withdrawal::{BlockStatus, Withdrawal, WithdrawalCommand, WithdrawalRequest, Withdrawals};

use super::archive::{self, ArchiveCommand};
use super::streams::StreamStatus;
use super::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{NodeId, StreamId};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessingState {
    pub live: Track,
    pub correction: Option<Correction>,
    pub rules: RulesState,
    pub unjoined: Unjoined,
    pub released: ReleasedLosses,
    pub withdrawals: Withdrawals,
    pub losses: ReportedLosses,
    /// The blocks that the latest versions of the published hours lack.
    pub unpublished: SkippedBlocks,
    pub(crate) last_revision: Revision,
    /// For each stream, the longest saved prefix that any plan has taken into account.
    pub(crate) planned_batch_counts: BTreeMap<StreamId, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProcessingCommand {
    /// Changes the track of `revision`. Rejected if that track has been replaced.
    Track {
        revision: Revision,
        change: TrackChange,
    },
    ChangeRules(RuleChange),
    DiscardDryRun {
        id: u64,
    },
    CountUnjoined(UnjoinedCount),
    Withdraw(WithdrawalCommand),
    /// Repeats the work whose stored results are lost.
    RecomputeLostData(LostData),
    /// Continues from the checkpoint at `start_ms` without data that cannot be recomputed.
    ReleaseLostData {
        lost: LostData,
        start_ms: u64,
        notes: Vec<LossNote>,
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
    Plan(Plan),
    /// Adds an owner's parts of an output. The first commit of a partition by its pending owner wins.
    Commit {
        owner: NodeId,
        output: Output,
        parts: Vec<Part>,
    },
    Sum(SpanSum),
    /// Publishes closed hours. A correction also replaces the live track, in the same entry.
    Publish {
        publication: ArchiveCommand,
        unjoined_version: u64,
    },
    /// Starts a correction of the live track.
    StartCorrection {
        from_ms: u64,
    },

    /// Makes the live track repeat its steps from `from_ms` on, with the late records that it withholds an hour for.
    Rewind {
        from_ms: u64,
    },
    /// Makes the checkpoint at `floor_ms` the oldest one.
    AdvanceFloor {
        floor_ms: u64,
    },
    /// Drops the track's [spare checkpoints](ProcessingState::list_spare_checkpoints) at or before `until_ms`.
    DropSpareCheckpoints {
        until_ms: u64,
    },
}

impl ProcessingState {
    /// Returns the live track, and then the correction if one is running.
    pub fn list_tracks(&self) -> impl Iterator<Item = &Track> {
        std::iter::once(&self.live).chain(self.correction.as_ref().map(|correction| &correction.track))
    }

    pub fn find_track(&self, revision: Revision) -> Option<&Track> {
        self.list_tracks().find(|track| track.revision == revision)
    }

    /// Returns how many batches of `stream` may have reached a result. They are all saved.
    pub fn get_planned_batch_count(&self, stream: StreamId) -> u64 {
        self.planned_batch_counts.get(&stream).copied().unwrap_or(0)
    }

    pub fn find_dry_run(&self, id: u64) -> Option<&Correction> {
        self.correction.as_ref().filter(|correction| correction.dry_run.as_ref().is_some_and(|run| run.id == id))
    }

    /// Removes the rule texts, steps, commits and checkpoint contents, which are large and of no use to clients.
    pub(crate) fn remove_work_details(&mut self) {
        self.rules.texts.clear();
        for track in self.list_tracks_mut() {
            track.steps.clear();
            track.prefetch = None;
            track.spans.clear();
            track.checkpoints.values_mut().for_each(|checkpoint| *checkpoint = Arc::default());
        }
    }

    fn get_track_mut(&mut self, revision: Revision) -> Result<&mut Track, Rejection> {
        let track = self.list_tracks_mut().find(|track| track.revision == revision);
        track.ok_or_else(|| Rejection::Invalid(format!("revision {revision} has been replaced")))
    }

    fn allocate_revision(&mut self) -> Revision {
        self.last_revision += 1;
        self.last_revision
    }

    fn list_tracks_mut(&mut self) -> impl Iterator<Item = &mut Track> {
        std::iter::once(&mut self.live).chain(self.correction.as_mut().map(|correction| &mut correction.track))
    }
}

/// Gives the unfinished work of nodes that own no partitions any more to the new owners.
pub(crate) fn reassign_pending(state: &mut ClusterState) {
    state.processing.list_tracks_mut().for_each(|track| track.reassign_pending(&state.membership.assignment));
}

/// Fails if `position` reaches beyond a seal.
fn record_position(state: &mut ClusterState, position: &LogPosition) -> Result<(), Rejection> {
    for (&stream_id, &StreamPosition { batch_count, .. }) in position {
        let is_readable = state.streams.streams.get(&stream_id).is_some_and(|stream| {
            stream.status != StreamStatus::Sealed || batch_count <= stream.saved_prefix.batch_count
        });
        if !is_readable {
            return Err(Rejection::Invalid(format!("stream {stream_id} does not have {batch_count} batches")));
        }
        let planned_count = state.processing.planned_batch_counts.entry(stream_id).or_default();
        *planned_count = batch_count.max(*planned_count);
    }
    Ok(())
}

fn extend_plan(state: &mut ClusterState, revision: Revision, mut plan: Plan) -> Result<(), Rejection> {
    // A stream can expire as a whole while a plan is in flight.
    Arc::make_mut(&mut plan.position).retain(|stream, _| state.streams.streams.contains_key(stream));
    let floor_ms = state.processing.get_joinable_from_ms();
    // A track that has not passed the frozen hours cannot tell which records are late for them.
    let is_in_frozen_hours = state.processing.get_track_mut(revision)?.planned_until_ms < floor_ms;
    if is_in_frozen_hours
        || plan.has_expired_slices
        || plan.late_slices_ms.as_ref().is_some_and(|slices_ms| *slices_ms.start() < floor_ms)
    {
        state.processing.queue_expired_blocks(&plan.position);
    }
    record_position(state, &plan.position)?;
    let (processing, settings) = (&mut state.processing, &state.settings.join);
    if let Some((step, _)) = &plan.step {
        rules::check_step(processing.get_rule_schedule(revision), step, settings)?;
    }
    let first_open_hour_ms = get_closed_until_ms(processing.live.ready_until_ms, settings);
    let track = processing.get_track_mut(revision)?;
    if plan.plan_index != track.plan_count {
        return Err(Rejection::Invalid(format!("plan_index is {}, expected {}", plan.plan_index, track.plan_count)));
    }
    track.plan_count += 1;
    if plan.late_slices_ms.as_ref().is_some_and(|slices_ms| *slices_ms.start() < first_open_hour_ms) {
        track.skipped.record_position(first_open_hour_ms.min(track.planned_until_ms), &track.position);
    }
    track.position = plan.position;
    track.prefetch = plan.prefetch.or(track.prefetch.take()).filter(|_| plan.step.is_none());
    let late_slices_ms = plan.late_slices_ms.map(|slices_ms| floor_ms.max(*slices_ms.start())..=*slices_ms.end());
    let late_slices_ms = late_slices_ms.filter(|slices_ms| !slices_ms.is_empty());
    if let Some(slices_ms) = &late_slices_ms {
        track.mark_stale(Cause::LateRecords, slices_ms.clone());
    }
    let withholding = late_slices_ms.filter(|slices_ms| *slices_ms.end() >= first_open_hour_ms).map(|slices_ms| {
        Withholding { hour_ms: first_open_hour_ms, from_ms: first_open_hour_ms.max(*slices_ms.start()) }
    });
    let is_live = revision == processing.live.revision;
    // A correction inherits what the live track learns, because it may replace that track before its own next survey.
    for track in processing.list_tracks_mut().filter(|track| is_live || track.revision == revision) {
        track.ready_until_ms = track.ready_until_ms.max(plan.ready_until_ms);
        if let Some(withholding) = withholding {
            track.withhold_hours(withholding);
        }
    }
    let Some((step, counters)) = plan.step else { return Ok(()) };
    // A correction must not restart the retention period of the time that it repeats.
    let original = processing.live.checkpoints.range(step.time_ms.end..).next();
    let wall_time_ms = original.map_or(plan.wall_time_ms, |(_, checkpoint)| checkpoint.wall_time_ms);
    processing.get_track_mut(revision)?.append_step(step, &counters, wall_time_ms, &state.membership.assignment)
}

fn change_track(state: &mut ClusterState, revision: Revision, change: TrackChange) -> Result<(), Rejection> {
    let track = state.processing.get_track_mut(revision)?;
    match change {
        TrackChange::Plan(plan) => {
            extend_plan(state, revision, plan)?;
            correction::update_causes(&mut state.processing);
        }
        TrackChange::Commit { owner, output, parts } => {
            track.get_coverage_mut(output)?.add_parts(owner, parts)?;
            track.drop_checkpointed_steps();
        }
        TrackChange::Sum(sum) => track.record_sum(sum, &state.settings.join)?,
        TrackChange::Publish { publication, unjoined_version } => {
            if unjoined_version != state.processing.unjoined.version {
                return Err(Rejection::Invalid("records past retention were counted meanwhile".into()));
            }
            publish_hours(state, revision, publication)?;
        }
        TrackChange::StartCorrection { from_ms } => correction::start_correction(state, from_ms, None)?,
        TrackChange::Rewind { from_ms } => correction::rewind_live_track(state, from_ms, Cause::LateRecords),
        // The coordinator may have chosen `floor_ms` before the reclassification was accepted.
        TrackChange::AdvanceFloor { floor_ms }
            if track.get_stale_from_ms(Cause::ChangedRules).is_some_and(|from_ms| from_ms < floor_ms) =>
        {
            return Err(Rejection::Invalid(format!("a reclassification needs the log before floor_ms {floor_ms}")));
        }
        TrackChange::AdvanceFloor { floor_ms } => retention::advance_floor(state, floor_ms)?,
        TrackChange::DropSpareCheckpoints { until_ms } => {
            state.processing.drop_spare_checkpoints(revision, until_ms)?
        }
    }
    Ok(())
}

/// Fails unless `publication` was prepared from the current archive.
fn check_archive(state: &ClusterState, publication: &ArchiveCommand) -> Result<(), Rejection> {
    (publication.expected == state.archive)
        .then_some(())
        .ok_or_else(|| Rejection::Invalid("the archive has changed".into()))
}

fn publish_hours(state: &mut ClusterState, revision: Revision, publication: ArchiveCommand) -> Result<(), Rejection> {
    check_archive(state, &publication)?;
    if revision != state.processing.live.revision {
        correction::finish_correction(state)?;
    }
    let until_ms = publication.next.published_until_ms;
    let limit_ms = get_publishable_until_ms(state);
    if until_ms > limit_ms {
        return Err(Rejection::Invalid(format!(
            "published_until_ms is {until_ms}, but hours are complete until {limit_ms}"
        )));
    }
    if !state.processing.live.has_summed_published_hours(state) {
        return Err(Rejection::Invalid("the track has not recomputed all published hours".into()));
    }
    state.processing.unpublished = state.processing.live.skipped.clone();
    state.processing.unpublished.record_position(u64::MAX, &state.processing.live.position);
    if state.processing.live.republication.take().is_some()
        && state.processing.live.get_stale_from_ms(Cause::Withdrawal).is_none()
    {
        state.processing.withdrawals.entries.iter_mut().for_each(|entry| entry.is_correction_pending = false);
    }
    state.processing.live.closed_hours.retain(|hours| hours.until_ms > until_ms);
    archive::apply(state, publication)
}

/// Returns the end of the last hour that the live track has summed and may publish.
pub fn get_publishable_until_ms(state: &ClusterState) -> u64 {
    let live = &state.processing.live;
    let closed_until_ms = get_closed_until_ms(live.summed_until_ms, &state.settings.join);
    closed_until_ms
        .min(live.withholding.map_or(u64::MAX, |withholding| withholding.hour_ms))
        .max(state.archive.published_until_ms)
}

pub(crate) fn apply(state: &mut ClusterState, command: ProcessingCommand) -> Result<(), Rejection> {
    match command {
        ProcessingCommand::Track { revision, change } => change_track(state, revision, change),
        ProcessingCommand::ChangeRules(change) => rules::change_rules(state, change),
        ProcessingCommand::DiscardDryRun { id } => {
            if state.processing.find_dry_run(id).is_some() {
                state.processing.correction = None;
                state.processing.drop_unused_rules();
            }
            Ok(())
        }
        ProcessingCommand::RecomputeLostData(lost) => loss::recompute_lost_data(state, &lost),
        ProcessingCommand::ReleaseLostData { lost, start_ms, notes } => {
            loss::release_lost_data(state, &lost, start_ms, notes).map(|()| state.processing.extend_masks())
        }
        ProcessingCommand::RecordRestore { wall_time_ms } => {
            reported_losses::record_restore(state, wall_time_ms);
            Ok(())
        }
        ProcessingCommand::PublishLosses { entry_count, publication } => {
            reported_losses::publish_notes(state, entry_count, publication)
        }
        ProcessingCommand::Withdraw(command) => withdrawal::withdraw_records(state, command),
        ProcessingCommand::CountUnjoined(count) => retention::count_unjoined(state, count),
    }
}
