//! Finds the saved input of the live track, and records it in plans.

use super::Coordinator;
use super::inventories::SavedInput;
use super::reads::PlanContext;
use super::steps::StepBuilder;
use crate::catalog::SliceCatalog;
use crate::closing::is_closing_slice;
use crate::protocol::{BUCKET_MS, SliceExtent, SliceIndex};
use crate::services::{Retry, log_durations};
use anyhow::{Context, Result};
use futures::future::join_all;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{NodeId, SequenceSet, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    BlockSelection, BlockStatus, BlockStatuses, Plan, PrefetchChange, Revision, TrackChange, get_closed_until_ms,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How often new batches are checked for late records and for a prefetch, while no further slice becomes ready.
/// Slightly shorter than the period of the nodes' reports, which start the check.
const INDEX_READ_INTERVAL: Duration = Duration::from_millis(1900);
/// Each member adds this to the least time between two idle passes. A pass is linear in the stream count, so one for
/// each node's report would be quadratic.
const PASS_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(200);
/// A plan lists this many of the latest ranges of a stream's late slices, and the bounds of the others.
const MAX_LATE_RANGE_COUNT: usize = 64;

struct Planner {
    /// The track's `plan_count` that `catalog` corresponds to.
    plan_count: u64,
    catalog: SliceCatalog,
    /// The late slices of the batches that no plan has taken into account yet.
    late_slices_ms: BTreeMap<StreamId, SequenceSet>,
    steps: StepBuilder,
    index_read_at: Option<Instant>,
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
        let mut states = self.services.control.subscribe();
        let mut inventories = self.inventories.subscribe();
        let plan_count = self.services.control.get_state().processing.live.plan_count;
        let Some(planner) = self.run_until_replanned(plan_count, self.load_planner(revision)).await else {
            return Ok(());
        };
        let mut planner = planner?;
        loop {
            states.mark_unchanged();
            inventories.mark_unchanged();
            let started_at = Instant::now();
            if self
                .run_until_replanned(planner.plan_count, self.extend_catalog(&mut planner))
                .await
                .is_none()
            {
                return Ok(());
            }
            let state = self.services.control.get_state();
            if state
                .processing
                .find_track(revision)
                .is_none_or(|track| track.plan_count != planner.plan_count)
            {
                return Ok(());
            }
            let config = &self.services.config;
            let wall_time_ms = self.get_cluster_time_ms();
            let (plan, needs_restart) = {
                let context = &PlanContext {
                    state: &state,
                    config,
                    inventories: &inventories.borrow(),
                    now: Instant::now(),
                };
                let is_awaited = self.proofs.awaits_plan(&state, planner.steps.get_ready_until_ms());
                let plan = planner.create_plan(context, wall_time_ms, is_awaited);
                (plan, planner.steps.needs_span_end(context))
            };
            let step_ms = plan
                .as_ref()
                .and_then(|plan| plan.step.as_ref())
                .map(|(step, _)| step.time_ms.clone());
            let next_pass_at = started_at + PASS_INTERVAL_PER_MEMBER * state.membership.members.len() as u32;
            // A narrower floor releases batches that no earlier plan has.
            let released = (plan.as_ref()).and_then(|plan| state.processing.find_narrower_floor(&plan.position));
            drop(state);
            if let Some(position) = released {
                let batch_counts = position
                    .iter()
                    .map(|(&stream, position)| (stream, position.batch_count));
                self.save_proofs(batch_counts.collect()).await;
            }
            if let Some(plan) = plan {
                if self
                    .services
                    .change_track(revision, TrackChange::Plan(Box::new(plan)))
                    .await?
                    .is_err()
                {
                    return Ok(());
                }
                if let Some(time_ms) = step_ms {
                    log_durations!(self.services, time_ms, elapsed = ?started_at.elapsed(), "planned a step");
                }
                planner.plan_count += 1;
                continue;
            }
            if needs_restart {
                tracing::info!("repeating the last steps, so that a checkpoint can free the full disk");
                return self
                    .services
                    .change_track(revision, TrackChange::Restart)
                    .await
                    .map(drop);
            }
            tokio::select! {
                biased;
                change = states.changed() => change?,
                change = inventories.changed() => change?,
            }
            if next_pass_at > Instant::now() {
                tokio::time::sleep_until(next_pass_at).await;
            }
        }
    }

    /// Abandons `read` if a former leader's plan is committed meanwhile, because its batches can then expire.
    async fn run_until_replanned<T>(&self, plan_count: u64, read: impl Future<Output = T>) -> Option<T> {
        let mut states = self.services.control.subscribe();
        tokio::select! {
            biased;
            output = read => Some(output),
            Ok(_) = states.wait_for(|state| state.processing.live.plan_count != plan_count) => None,
        }
    }

    async fn extend_catalog(&self, planner: &mut Planner) {
        self.add_new_batches(planner).await;
        // The first input must be known by slice if it is ready, or is the next to be.
        while let Some(selections) = planner
            .catalog
            .take_first_bucket(planner.steps.get_ready_until_ms() + SLICE_MS)
        {
            self.add_remaining_batches(&mut planner.catalog, selections).await;
        }
    }

    async fn load_planner(&self, revision: Revision) -> Result<Planner> {
        let state = self.services.control.get_state();
        let track = state
            .processing
            .find_track(revision)
            .context("the revision has been replaced")?;
        let mut catalog = SliceCatalog::new(track.planned_until_ms, (*track.position).clone());
        let selections = track
            .position
            .iter()
            .map(|(&stream, position)| select_batches(stream, position.remaining.clone()));
        self.add_remaining_batches(&mut catalog, selections.collect()).await;
        let steps = StepBuilder::new(&self.services.config, Instant::now());
        Ok(Planner {
            plan_count: track.plan_count,
            catalog,
            late_slices_ms: BTreeMap::new(),
            steps,
            index_read_at: None,
        })
    }

    async fn add_remaining_batches(&self, catalog: &mut SliceCatalog, selections: Vec<BlockSelection>) {
        let inputs = selections
            .into_iter()
            .map(|selection| self.fetch_live_input(selection, catalog.get_bucketed_from_ms()));
        for (stream, index, _) in join_all(inputs).await {
            catalog.add_remaining_batches(stream, index);
        }
    }

    /// Extends the catalog to the saved prefixes, if a slice has become ready or a check for late records is due.
    async fn add_new_batches(&self, planner: &mut Planner) {
        let (state, mut saved) = self.get_saved_input();
        let live = &state.processing.live;
        let known_until_ms = planner.steps.get_ready_until_ms();
        let ready_until_ms = saved.ready_until_ms.max(live.ready_until_ms);
        let catalog = &mut planner.catalog;
        let is_due = planner
            .index_read_at
            .is_none_or(|read_at| read_at.elapsed() >= INDEX_READ_INTERVAL);
        if ready_until_ms <= known_until_ms
            && !is_due
            && !has_batches_beyond(&state, |stream| catalog.get_batch_count(stream))
            && !self
                .proofs
                .awaits_batches_beyond(|stream| catalog.get_batch_count(stream))
        {
            return;
        }
        let settings = &state.settings.join;
        // Version 1 includes every batch that was saved before the watermark that closes the hour.
        let is_closing = get_closed_until_ms(ready_until_ms, settings) > get_closed_until_ms(known_until_ms, settings);
        // Whatever the last prefetch before that watermark leaves out delays the report.
        if is_closing || (live.prefetch.is_some() && is_closing_slice(&state, ready_until_ms)) {
            self.refresh_reports().await;
            (_, saved) = self.get_saved_input();
        }
        catalog.retain_streams(|stream| saved.batch_counts.contains_key(stream));
        let bucketed_from_ms = catalog
            .get_bucketed_from_ms()
            .max(state.processing.counted_until_ms.next_multiple_of(BUCKET_MS));
        let added = saved
            .batch_counts
            .iter()
            .map(|(&stream, &count)| (stream, catalog.get_batch_count(stream)..count));
        let added: Vec<_> = added.filter(|(_, sequences)| !sequences.is_empty()).collect();
        let inputs = added.into_iter().map(|(stream, sequences)| {
            self.fetch_live_input(select_batches(stream, sequences.into()), bucketed_from_ms)
        });
        for (stream, index, mut late_slices_ms) in join_all(inputs).await {
            let chunk_bytes = self.services.config.chunk_bytes;
            planner.steps.reads.pace.add_index(stream, &index, chunk_bytes);
            catalog.add_new_batches(stream, saved.batch_counts[&stream], index);
            if let Some(oldest) = late_slices_ms.ranges().iter().nth_back(MAX_LATE_RANGE_COUNT) {
                late_slices_ms.insert_range(late_slices_ms.get_bounds().start..oldest.end);
            }
            planner
                .late_slices_ms
                .extend((!late_slices_ms.is_empty()).then_some((stream, late_slices_ms)));
        }
        planner
            .steps
            .extend_ready_time(ready_until_ms, &self.inventories.borrow(), Instant::now());
        planner.index_read_at = Some(Instant::now());
    }

    /// Returns the index of each set of batches of `selection` whose blocks of a slice have one status.
    pub(super) async fn fetch_divided_index(
        &self,
        state: &ClusterState,
        selection: BlockSelection,
        bucketed_from_ms: u64,
    ) -> Vec<(SequenceSet, SliceIndex)> {
        let (holder, parts) = self.divide_selection(state, selection);
        let mut indexes = Vec::new();
        for part in parts {
            let sequences = part.sequences.clone();
            indexes.push((
                sequences,
                self.services.fetch_slice_index(part, holder, bucketed_from_ms).await,
            ));
        }
        indexes
    }

    /// Returns the node to ask for `selection`, and its parts whose blocks of a slice have one status.
    fn divide_selection(&self, state: &ClusterState, selection: BlockSelection) -> (NodeId, Vec<BlockSelection>) {
        let BlockSelection {
            stream,
            sequences,
            time_ms,
        } = selection;
        let holder = self
            .inventories
            .borrow()
            .choose_holder(state, stream, &sequences, &BTreeMap::new());
        let parts = BlockStatuses::new(&state.processing, None, stream, sequences).divide_sequences();
        let select_part = |sequences| BlockSelection {
            stream,
            sequences,
            time_ms: time_ms.clone(),
        };
        (holder, parts.into_iter().map(select_part).collect())
    }

    /// Returns what the live track counts of `selection`, and the slices of its late blocks that are not queued yet.
    async fn fetch_live_input(
        &self,
        selection: BlockSelection,
        bucketed_from_ms: u64,
    ) -> (StreamId, SliceIndex, SequenceSet) {
        let state = self.services.control.get_state();
        let stream = selection.stream;
        let statuses = BlockStatuses::new(&state.processing, None, stream, selection.sequences.clone());
        let mut input = SliceIndex::new();
        let mut late_slices_ms = SequenceSet::default();
        let (holder, parts) = self.divide_selection(&state, selection);
        for part in parts {
            let sequences = part.sequences.clone();
            let add_extent = |slice_ms, extent: SliceExtent| {
                let [trace, _] = statuses.trace_blocks(&sequences, slice_ms);
                let extent = match trace.status {
                    _ if slice_ms >= bucketed_from_ms => extent,
                    BlockStatus::Skipped => {
                        if extent.sequences.start >= state.processing.get_planned_batch_count(stream) {
                            late_slices_ms.insert_range(slice_ms..slice_ms + SLICE_MS);
                        }
                        // Later checkpoints must still name these batches, for the time after their correction.
                        SliceExtent {
                            sequences: extent.sequences,
                            ..SliceExtent::default()
                        }
                    }
                    _ => extent.apply_trace(slice_ms, &trace),
                };
                // The marks of one batch can cover millions of slices that no step will read.
                if slice_ms >= state.processing.live.planned_until_ms {
                    input.entry(slice_ms).or_default().merge(extent);
                }
            };
            if !self
                .services
                .visit_slice_index(part, holder, bucketed_from_ms, add_extent)
                .await
            {
                return (stream, SliceIndex::new(), SequenceSet::default());
            }
        }
        (stream, input, late_slices_ms)
    }

    pub(super) fn get_saved_input(&self) -> (Arc<ClusterState>, SavedInput) {
        let state = self.services.control.get_state();
        let saved = self.inventories.borrow().get_saved_input(&state);
        (state, saved)
    }
}

impl Planner {
    /// Returns `None` if there is nothing to record. With `is_awaited`, that includes batches without records.
    fn create_plan(&mut self, context: &PlanContext, wall_time_ms: u64, is_awaited: bool) -> Option<Plan> {
        let state = context.state;
        let track = &context.state.processing.live;
        let step = self.steps.create_step(context, &mut self.catalog);
        let ready_until_ms = self.steps.get_ready_until_ms();
        let may_prefetch =
            step.is_none() && !self.catalog.has_input_before(ready_until_ms) && !self.steps.is_closing_hour(context);
        let prefetch = may_prefetch.then(|| self.steps.reads.extend_prefetch(context, &self.catalog));
        let prefetch = prefetch
            .flatten()
            .map(|prefetch| PrefetchChange::new(track.prefetch.as_deref(), prefetch));
        let is_position_behind = (is_awaited || has_batches_beyond(state, |stream| track.get_batch_count(stream)))
            && state
                .streams
                .streams
                .keys()
                .any(|&stream| self.catalog.get_batch_count(stream) > track.get_batch_count(stream));
        // A full node uses the committed watermark to tell which taps are the slowest.
        let is_watermark_needed = ready_until_ms > track.ready_until_ms && context.inventories.get_excess_bytes() > 0;
        let has_late_input = !self.late_slices_ms.is_empty();
        let needs_space = step.is_none() && self.steps.needs_idle_checkpoint(context);
        let adds_checkpoint = needs_space && state.processing.can_add_checkpoint(state.cluster_version);
        if needs_space {
            self.catalog.shrink_remaining_batches();
        }
        let narrows_floor =
            needs_space && (state.processing.find_narrower_floor(self.catalog.get_position())).is_some();
        let has_work = step.is_some() || prefetch.is_some() || adds_checkpoint || narrows_floor;
        (has_work || has_late_input || is_position_behind || is_watermark_needed).then(|| Plan {
            plan_index: self.plan_count,
            wall_time_ms,
            ready_until_ms,
            position: Arc::new(self.catalog.get_position().clone()),
            late_slices_ms: std::mem::take(&mut self.late_slices_ms),
            step,
            prefetch,
            adds_checkpoint,
        })
    }
}

fn select_batches(stream: StreamId, sequences: SequenceSet) -> BlockSelection {
    BlockSelection {
        stream,
        sequences,
        time_ms: 0..u64::MAX,
    }
}

/// Whether a seal or an earlier plan gives a stream more batches than `get_batch_count` returns for it.
pub(super) fn has_batches_beyond(state: &ClusterState, get_batch_count: impl Fn(StreamId) -> u64) -> bool {
    state.streams.streams.iter().any(|(&stream_id, stream)| {
        let sealed_count = if stream.has_known_end() {
            stream.saved_prefix.batch_count
        } else {
            0
        };
        sealed_count.max(state.processing.get_planned_batch_count(stream_id)) > get_batch_count(stream_id)
    })
}
