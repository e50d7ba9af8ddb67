//! Finds the saved input of a track, and records it in plans.

use super::Coordinator;
use super::catalog::Catalog;
use super::inventories::SavedInput;
use super::reads::is_closing_slice;
use super::steps::StepBuilder;
use crate::protocol::{Survey, SurveyBatches};
use crate::services::Retry;
use anyhow::{Context, Result};
use futures::future::join_all;
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{
    BlockSelection, BlockStatus, Plan, Revision, Track, TrackChange, get_closed_until_ms,
};
use splitpath_control::state::streams::StreamStatus;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{SequenceSet, StreamId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How often new batches are checked for late records and for a prefetch, while no further slice becomes ready.
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);

struct Planner<'a> {
    coordinator: &'a Coordinator,
    revision: Revision,
    /// The track's `plan_count` that `catalog` corresponds to.
    plan_count: u64,
    catalog: Catalog,
    steps: StepBuilder<'a>,
    surveyed_at: Option<Instant>,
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
            planner.survey_next_bucket().await;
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

    pub(super) async fn survey_blocks(&self, selection: BlockSelection, horizon_ms: u64) -> (StreamId, Survey) {
        let BlockSelection { stream, sequences, time_ms } = selection;
        let state = self.services.control.get_state();
        let holder = self.inventories.borrow().choose_holder(&state, stream, &sequences, &BTreeMap::new());
        let pages = self.services.fetch_pages(stream, sequences, holder, |sequences| SurveyBatches {
            selection: BlockSelection { stream, sequences, time_ms: time_ms.clone() },
            horizon_ms,
        });
        let (mut survey, mut states) = (Survey::new(), self.services.control.subscribe());
        let pages = tokio::select! {
            biased;
            _ = states.wait_for(|state| !state.streams.streams.contains_key(&stream)) => Vec::new(),
            pages = pages => pages,
        };
        for (slice_start_ms, extent) in pages.into_iter().flat_map(|(page, _)| page) {
            survey.entry(slice_start_ms).or_default().merge(extent);
        }
        (stream, survey)
    }

    /// Describes `selection` as a track sees it after the withdrawals.
    pub(super) async fn survey_input(&self, selection: BlockSelection, horizon_ms: u64) -> (StreamId, Survey) {
        let (stream, mut input) = (selection.stream, Survey::new());
        let withdrawals = self.services.control.get_state().processing.withdrawals.clone();
        for part in withdrawals.divide_sequences(stream) {
            let sequences = selection.sequences.intersection(&part.clone().into());
            let (_, survey) = self.survey_blocks(BlockSelection { sequences, ..selection.clone() }, horizon_ms).await;
            for (slice_ms, extent) in survey {
                let (slice_ms, extent) = match withdrawals.get_block_status(stream, part.start, slice_ms) {
                    BlockStatus::Withdrawn if slice_ms < horizon_ms => (slice_ms, extent.into_withdrawn()),
                    // As a block before the floor, it is queued for the count past retention.
                    BlockStatus::Masked if slice_ms < horizon_ms => (0, extent),
                    _ => (slice_ms, extent),
                };
                input.entry(slice_ms).or_default().merge(extent);
            }
        }
        (stream, input)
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
        let surveys = track.position.iter().map(|(&stream, position)| {
            coordinator.survey_input(select_batches(stream, position.remaining.clone()), catalog.get_horizon_ms())
        });
        for (stream, survey) in join_all(surveys).await {
            catalog.add_remaining_batches(stream, survey);
        }
        Ok(Self {
            coordinator,
            revision,
            plan_count: track.plan_count,
            catalog,
            steps: StepBuilder::new(coordinator),
            surveyed_at: None,
        })
    }

    /// Extends the catalog to the saved prefixes, if a slice has become ready or a check for late records is due.
    async fn survey_new_batches(&mut self) {
        let (state, mut saved) = self.coordinator.get_saved_input();
        let (live, known_until_ms) = (&state.processing.live, self.steps.get_ready_until_ms());
        let ready_until_ms = match &state.processing.correction {
            // Up to its target, a correction keeps its first survey, so that its checkpoints have all their records.
            Some(correction) if correction.track.revision == self.revision => {
                if self.surveyed_at.is_some() && correction.track.planned_until_ms < correction.target_ms {
                    return;
                }
                // It plans each slice after the live track, and so never reads fewer batches for it.
                live.planned_until_ms
            }
            _ => saved.ready_until_ms.max(live.ready_until_ms),
        };
        let is_due = self.surveyed_at.is_none_or(|surveyed_at| surveyed_at.elapsed() >= SURVEY_INTERVAL);
        if ready_until_ms <= known_until_ms
            && !is_due
            && !has_batches_beyond(&state, |stream| self.catalog.get_batch_count(stream))
        {
            return;
        }
        let settings = &state.settings.join;
        // Version 1 includes every batch that was saved before the watermark that closes the hour.
        let is_closing = get_closed_until_ms(ready_until_ms, settings) > get_closed_until_ms(known_until_ms, settings);
        // Whatever the last prefetch before that watermark leaves out delays the report.
        if is_closing || (live.prefetch.is_some() && is_closing_slice(&state, ready_until_ms)) {
            self.coordinator.refresh_reports().await;
            (_, saved) = self.coordinator.get_saved_input();
        }
        self.catalog.retain_streams(|stream| saved.batch_counts.contains_key(stream));
        let added =
            saved.batch_counts.iter().map(|(&stream, &count)| (stream, self.catalog.get_batch_count(stream)..count));
        let added: Vec<_> = added.filter(|(_, sequences)| !sequences.is_empty()).collect();
        let surveys = added.into_iter().map(|(stream, sequences)| {
            self.coordinator.survey_input(select_batches(stream, sequences.into()), self.catalog.get_horizon_ms())
        });
        for (stream, survey) in join_all(surveys).await {
            self.catalog.add_new_batches(stream, saved.batch_counts[&stream], survey);
        }
        self.steps.extend_ready_time(ready_until_ms);
        self.surveyed_at = Some(Instant::now());
    }

    /// Makes sure that the catalog describes the first input by slice, if it is ready or is the next to be.
    async fn survey_next_bucket(&mut self) {
        while let Some(selections) = self.catalog.take_first_bucket(self.steps.get_ready_until_ms() + SLICE_MS) {
            let surveys = selections.into_iter().map(|selection| self.coordinator.survey_input(selection, u64::MAX));
            for (stream, survey) in join_all(surveys).await {
                self.catalog.add_remaining_batches(stream, survey);
            }
        }
    }

    /// Returns `None` if there is nothing to record.
    fn create_plan(&mut self, state: &ClusterState, track: &Track) -> Option<Plan> {
        let mut expired_slices_ms = self.catalog.take_late_slices();
        let has_late_input = !expired_slices_ms.is_empty();
        let late_slices_ms = expired_slices_ms.split_off(&track.get_floor().0);
        let step = self.steps.create_step(state, track, &mut self.catalog);
        let ready_until_ms = self.steps.get_ready_until_ms();
        let is_waiting_for_watermarks = step.is_none()
            && self.revision == state.processing.live.revision
            && !self.catalog.has_input_before(ready_until_ms);
        let prefetch = is_waiting_for_watermarks.then(|| self.steps.reads.extend_prefetch(state, track, &self.catalog));
        let prefetch = prefetch.flatten().map(Arc::new);
        let is_position_behind = has_batches_beyond(state, |stream| track.get_batch_count(stream))
            && state
                .streams
                .streams
                .keys()
                .any(|&stream| self.catalog.get_batch_count(stream) > track.get_batch_count(stream));
        // A full node uses the committed watermark to tell which taps are the slowest.
        let is_watermark_needed =
            ready_until_ms > track.ready_until_ms && self.coordinator.inventories.borrow().get_excess_bytes() > 0;
        (step.is_some() || prefetch.is_some() || has_late_input || is_position_behind || is_watermark_needed).then(
            || Plan {
                plan_index: self.plan_count,
                wall_time_ms: self.coordinator.services.environment.host.get_wall_time_ms(),
                ready_until_ms,
                position: Arc::new(self.catalog.get_position().clone()),
                late_slices_ms: late_slices_ms.first().zip(late_slices_ms.last()).map(|(&first, &last)| first..=last),
                has_expired_slices: !expired_slices_ms.is_empty(),
                step,
                prefetch,
            },
        )
    }
}

fn select_batches(stream: StreamId, sequences: SequenceSet) -> BlockSelection {
    BlockSelection { stream, sequences, time_ms: 0..u64::MAX }
}

/// Whether a seal, or the plan of any track, gives a stream more batches than `get_batch_count` returns for it.
pub(super) fn has_batches_beyond(state: &ClusterState, get_batch_count: impl Fn(StreamId) -> u64) -> bool {
    state.streams.streams.iter().any(|(&stream_id, stream)| {
        let sealed_count = if stream.status == StreamStatus::Sealed { stream.saved_prefix.batch_count } else { 0 };
        sealed_count.max(state.processing.get_planned_batch_count(stream_id)) > get_batch_count(stream_id)
    })
}
