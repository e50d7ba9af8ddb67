//! Divides the ready event time of a track into steps, spans and checkpoints.

use super::Coordinator;
use super::catalog::{Catalog, MAX_COUNTER_COUNT, StepContent};
use super::inventories::SavedInput;
use crate::protocol::{Survey, SurveyBatches};
use crate::services::Retry;
use anyhow::{Context, Result};
use futures::future::join_all;
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{
    Boundary, InputCounters, Plan, Revision, Step, StreamRead, Track, TrackChange, get_closed_until_ms,
};
use splitpath_control::state::streams::StreamStatus;
use splitpath_join::get_lookahead_ms;
use splitpath_record::{SequenceSet, StreamId};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How often new batches are checked for late records while no further slice becomes ready.
const SURVEY_INTERVAL: Duration = Duration::from_secs(4);
/// Owners work on one span while the commits of the previous one are summed.
const MAX_ENDED_SPAN_COUNT: usize = 2;
/// Steps stay in the Raft state until a checkpoint follows them.
const MAX_STEPS_PER_CHECKPOINT: usize = 256;

struct Planner<'a> {
    coordinator: &'a Coordinator,
    revision: Revision,
    /// The track's `plan_count` that `catalog` corresponds to.
    plan_count: u64,
    catalog: Catalog,
    /// The catalog has all on-time input before this time.
    ready_until_ms: u64,
    surveyed_at: Option<Instant>,
    commit_planned_at: Instant,
    checkpoint_planned_at: Instant,
}

impl Coordinator {
    pub(super) async fn plan_track(&self, revision: Revision) {
        let mut retry = Retry::new(&self.services, format!("planning revision {revision}"));
        loop {
            retry.check_result(self.plan_until_conflict(revision).await).await;
        }
    }

    /// Builds a catalog and plans from it, until the track's plan differs from the expected one.
    async fn plan_until_conflict(&self, revision: Revision) -> Result<()> {
        let (mut states, mut inventories) = (self.services.control.subscribe(), self.inventories.subscribe());
        let mut planner = Planner::load(self, revision).await?;
        loop {
            states.mark_unchanged();
            inventories.mark_unchanged();
            planner.survey_new_batches().await;
            let state = self.services.control.get_state();
            let track = state.processing.find_track(revision).filter(|track| track.plan_count == planner.plan_count);
            let Some(track) = track else { return Ok(()) };
            if let Some(plan) = planner.create_plan(&state, track) {
                if !self.services.change_track(revision, TrackChange::Plan(plan)).await? {
                    anyhow::bail!("plan {} was rejected", planner.plan_count);
                }
                planner.plan_count += 1;
                continue;
            }
            tokio::select! {
                biased;
                change = states.changed() => change?,
                change = inventories.changed() => change?,
            }
        }
    }

    async fn survey_batches(&self, stream: StreamId, sequences: SequenceSet) -> (StreamId, Survey) {
        let state = self.services.control.get_state();
        let holder = self.inventories.borrow().choose_holder(&state, stream, &sequences, &BTreeMap::new());
        let pages =
            self.services.fetch_pages(stream, sequences, holder, |sequences| SurveyBatches { stream, sequences });
        let mut survey = Survey::new();
        for (slice_start_ms, extent) in pages.await.into_iter().flat_map(|(page, _)| page) {
            survey.entry(slice_start_ms).or_default().merge(extent);
        }
        (stream, survey)
    }

    pub(super) fn get_saved_input(&self) -> (Arc<ClusterState>, SavedInput) {
        let state = self.services.control.get_state();
        let saved = self.inventories.borrow().get_saved_input(&state);
        (state, saved)
    }
}

impl<'a> Planner<'a> {
    async fn load(coordinator: &'a Coordinator, revision: Revision) -> Result<Self> {
        let state = coordinator.services.control.get_state();
        let track = state.processing.find_track(revision).context("the revision has been replaced")?;
        let mut catalog = Catalog::new(track.planned_until_ms, (*track.position).clone());
        let surveys = track
            .position
            .iter()
            .map(|(&stream, position)| coordinator.survey_batches(stream, position.remaining.clone()));
        for (stream, survey) in join_all(surveys).await {
            catalog.add_remaining_batches(stream, survey);
        }
        Ok(Self {
            coordinator,
            revision,
            plan_count: track.plan_count,
            catalog,
            ready_until_ms: track.ready_until_ms,
            surveyed_at: None,
            commit_planned_at: Instant::now(),
            checkpoint_planned_at: Instant::now(),
        })
    }

    /// Extends the catalog to the saved prefixes, if a slice has become ready or a check for late records is due.
    async fn survey_new_batches(&mut self) {
        let (state, mut saved) = self.coordinator.get_saved_input();
        let ready_until_ms = saved.ready_until_ms.max(self.ready_until_ms);
        let is_due = self.surveyed_at.is_none_or(|surveyed_at| surveyed_at.elapsed() >= SURVEY_INTERVAL);
        let has_new_seal = has_sealed_batches_beyond(&state, |stream| self.catalog.get_batch_count(stream));
        if ready_until_ms == self.ready_until_ms && !is_due && !has_new_seal {
            return;
        }
        let settings = &state.settings.join;
        if get_closed_until_ms(ready_until_ms, settings) > get_closed_until_ms(self.ready_until_ms, settings) {
            // Version 1 includes every batch that was saved before the watermark that closes the hour.
            self.coordinator.refresh_reports().await;
            (_, saved) = self.coordinator.get_saved_input();
        }
        let added =
            saved.batch_counts.iter().map(|(&stream, &count)| (stream, self.catalog.get_batch_count(stream)..count));
        let added: Vec<_> = added.filter(|(_, sequences)| !sequences.is_empty()).collect();
        let surveys =
            added.into_iter().map(|(stream, sequences)| self.coordinator.survey_batches(stream, sequences.into()));
        for (stream, survey) in join_all(surveys).await {
            self.catalog.add_new_batches(stream, saved.batch_counts[&stream], survey);
        }
        self.ready_until_ms = ready_until_ms;
        self.surveyed_at = Some(Instant::now());
    }

    /// Returns `None` if there is nothing to record.
    fn create_plan(&mut self, state: &ClusterState, track: &Track) -> Option<Plan> {
        let late_slices_ms = self.catalog.take_late_slices();
        let step = self.create_step(state, track);
        let has_new_seal = has_sealed_batches_beyond(state, |stream| track.get_batch_count(stream))
            && self.catalog.get_position() != &*track.position;
        (step.is_some() || late_slices_ms.is_some() || has_new_seal).then(|| Plan {
            plan_index: self.plan_count,
            ready_until_ms: self.ready_until_ms,
            position: Arc::new(self.catalog.get_position().clone()),
            late_slices_ms,
            step,
        })
    }

    fn create_step(&mut self, state: &ClusterState, track: &Track) -> Option<(Step, InputCounters)> {
        let commit_time_ms = self.find_required_commit(state, track);
        let limit_ms = commit_time_ms.unwrap_or(self.ready_until_ms);
        if !has_capacity(state, track) || (commit_time_ms.is_none() && !self.catalog.has_input_before(limit_ms)) {
            return None;
        }
        let owner_count = state.membership.assignment.len() as u64;
        let mut content = self.catalog.take_step(limit_ms, self.coordinator.services.config.step_bytes * owner_count);
        let boundary = self.choose_boundary(track, &content, owner_count, commit_time_ms == Some(content.end_ms));
        content.streams.sort_by_key(|(_, _, byte_count)| Reverse(*byte_count));
        let (inventories, mut loads) = (self.coordinator.inventories.borrow(), BTreeMap::new());
        let reads = content.streams.into_iter().map(|(stream, sequences, byte_count)| {
            let holder = inventories.choose_holder(state, stream, &sequences, &loads);
            *loads.entry(holder).or_default() += byte_count;
            StreamRead { stream, sequences, holder }
        });
        let time_ms = track.planned_until_ms..content.end_ms;
        Some((Step { time_ms, reads: reads.collect(), byte_count: content.byte_count, boundary }, content.counters))
    }

    /// Returns the next time at which a publication waits for totals: the last hour's close, or a correction's target.
    fn find_required_commit(&self, state: &ClusterState, track: &Track) -> Option<u64> {
        let settings = &state.settings.join;
        let close_ms = get_closed_until_ms(self.ready_until_ms, settings) + get_lookahead_ms(settings);
        let correction =
            state.processing.correction.iter().filter(|correction| correction.track.revision == self.revision);
        let times_ms = correction.map(|correction| correction.target_ms).chain([close_ms]);
        times_ms.filter(|time_ms| (track.planned_until_ms + 1..=self.ready_until_ms).contains(time_ms)).min()
    }

    fn choose_boundary(&mut self, track: &Track, step: &StepContent, owner_count: u64, must_commit: bool) -> Boundary {
        let config = &self.coordinator.services.config;
        let checkpoint_ms = track.checkpoints.last_key_value().map_or(0, |(&time_ms, _)| time_ms);
        let steps = track.steps.iter().rev().take_while(|step| step.time_ms.start >= checkpoint_ms);
        let unstored_bytes = step.byte_count + steps.clone().map(|step| step.byte_count).sum::<u64>();
        // A checkpoint at an hour's close saves a commit, and spares corrections the previous hour.
        let checkpoint_bytes = (config.checkpoint_bytes * owner_count).div_ceil(if must_commit { 2 } else { 1 });
        if unstored_bytes >= checkpoint_bytes
            || steps.count() + 1 >= MAX_STEPS_PER_CHECKPOINT
            || self.checkpoint_planned_at.elapsed() >= Duration::from_millis(config.checkpoint_interval_ms)
        {
            (self.commit_planned_at, self.checkpoint_planned_at) = (Instant::now(), Instant::now());
            return Boundary::Checkpoint;
        }
        let span = track.spans.back().filter(|span| !span.is_ended);
        if must_commit
            || step.byte_count + span.map_or(0, |span| span.byte_count) >= config.commit_bytes * owner_count
            || step.counters.count_entries() + span.map_or(0, |span| span.counters.count_entries()) >= MAX_COUNTER_COUNT
            || self.commit_planned_at.elapsed() >= Duration::from_millis(config.commit_interval_ms)
        {
            self.commit_planned_at = Instant::now();
            return Boundary::Commit;
        }
        Boundary::None
    }
}

/// Whether the owners are close enough to the end of the plan to extend it, and the result could be published.
fn has_capacity(state: &ClusterState, track: &Track) -> bool {
    let unfinished_checkpoint_count = track.checkpoints.range(track.get_recovery_checkpoint().0 + 1..).count();
    let is_superseded = track.revision == state.processing.live.revision && track.is_blocked(&state.settings.join);
    track.spans.iter().filter(|span| span.is_ended).count() < MAX_ENDED_SPAN_COUNT
        && unfinished_checkpoint_count < MAX_ENDED_SPAN_COUNT
        && !is_superseded
}

/// Whether a sealed stream has more batches than `get_batch_count` returns for it.
pub(super) fn has_sealed_batches_beyond(state: &ClusterState, get_batch_count: impl Fn(StreamId) -> u64) -> bool {
    let mut sealed = state.streams.streams.iter().filter(|(_, stream)| stream.status == StreamStatus::Sealed);
    sealed.any(|(&stream_id, stream)| stream.saved_prefix.batch_count > get_batch_count(stream_id))
}
