//! Chooses the next step: where it ends, its holders and rules, and what owners store after it. No I/O and no clock.

use super::inventories::Inventories;
use super::overload::LagMeter;
use super::reads::{PlanContext, ReadPlanner};
use crate::EngineConfig;
use crate::catalog::{MAX_COUNTER_COUNT, SliceCatalog, StepContent};
use crate::closing::{get_closing_timeout, is_report_due};
use crate::load::UNMEASURED_SPAN_BYTES;
use splitpath_record::time::{HOUR_MS, SLICE_MS, align_down};
use splitpath_runtime::get_limits;
use splitpath_state::processing::{
    BlockStatuses, InputCounters, PlanStep, StepBoundary, StreamRead, Track, TrackState, get_closed_until_ms,
    get_next_step_policy,
};
use splitpath_state::streams::COPY_COUNT;
use splitpath_storage::DiskUsage;
use std::time::Duration;
use tokio::time::Instant;

/// Owners work on one span while the commits of the previous one are summed.
const MAX_ENDED_SPAN_COUNT: usize = 2;
/// Steps stay in the Raft state until a checkpoint follows them.
const MAX_STEPS_PER_CHECKPOINT: usize = 256;
/// A read of a step takes an eighth of this in the Raft state.
const STATE_BUDGET_PER_READ_BYTES: usize = 192;
/// The log is deleted from checkpoint to checkpoint, so a disk budget must hold several of those distances.
const CHECKPOINTS_PER_DISK_BUDGET: u64 = 16;
/// A checkpoint is complete before the log that follows the previous one has used its space on the disk.
const MIN_CHECKPOINTS_PER_LOG_ROOM: u64 = 2;
/// Above this size per owner, the distance between checkpoints grows with their size, which bounds their cost per flow.
const LARGE_CHECKPOINT_BYTES: u64 = 256 << 20;
/// A checkpoint shortly before an hour's end leaves little to repeat if an owner fails as the hour closes. One this much
/// earlier covers a failure before it is stored. See `journal/design/failover.md`.
const SAFETY_CHECKPOINT_LEAD_MS: u64 = 120_000;
/// The last checkpoint may be stored during this much of the slice that closes the hour.
const CLOSING_OVERLAP: Duration = Duration::from_secs(20);
/// Those checkpoints are skipped below `checkpoint_bytes` divided by this, which takes about 5 s to repeat.
const CLOSING_CHECKPOINT_DIVISOR: u64 = 16;
/// They are also skipped this soon after the last checkpoint or the planner's start, as in a replay of files.
const MIN_CLOSING_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(15);
/// The floor moves from checkpoint to checkpoint, so the log outlives its retention period by up to their distance.
const CHECKPOINTS_PER_RETENTION: u64 = 10;
/// Event time alone causes no closer checkpoints than this.
const MIN_RETENTION_DISTANCE_MS: u64 = 6 * HOUR_MS;
/// Longer than a slice, so a track that has had no step for this long is not following live taps.
const IDLE_TIMEOUT: Duration = Duration::from_secs(45);

pub(super) struct StepBuilder {
    /// The catalog has all on-time input before this time.
    ready_until_ms: u64,
    lag_meter: LagMeter,
    pub reads: ReadPlanner,
    commit_planned_at: Instant,
    checkpoint_planned_at: Instant,
    /// How long the owners have needed, or needed so far, to store the last checkpoint.
    checkpoint_duration: Duration,
    /// Whether `lag_meter` has the backlog that the owners had when this planner started.
    has_resumed_backlog: bool,
}

impl StepBuilder {
    pub fn new(config: &EngineConfig, now: Instant) -> Self {
        let lag_meter = LagMeter::new(Duration::from_millis(config.max_classification_lag_ms));
        let reads = ReadPlanner::default();
        Self {
            ready_until_ms: 0,
            lag_meter,
            reads,
            commit_planned_at: now,
            checkpoint_planned_at: now,
            checkpoint_duration: Duration::ZERO,
            has_resumed_backlog: false,
        }
    }

    pub fn get_ready_until_ms(&self) -> u64 {
        self.ready_until_ms
    }

    pub fn extend_ready_time(&mut self, ready_until_ms: u64, inventories: &Inventories, now: Instant) {
        if ready_until_ms > self.ready_until_ms {
            self.ready_until_ms = ready_until_ms;
            self.lag_meter
                .record_readiness(ready_until_ms, inventories.get_busy_times(), now);
        }
    }

    /// Whether a prefetch would take CPU and network from a report.
    pub fn is_closing_hour(&self, context: &PlanContext) -> bool {
        is_report_due(context.state) && context.now - self.commit_planned_at < get_closing_timeout(context.state)
    }

    /// Takes the input of the next step from `catalog`. Returns `None` if no step is due.
    pub fn create_step(
        &mut self,
        context: &PlanContext,
        catalog: &mut SliceCatalog,
    ) -> Option<(PlanStep, InputCounters)> {
        let state = context.state;
        let processing = &context.state.processing;
        let track = &context.state.processing.live;
        let start_ms = track.planned_until_ms;
        let commit_time_ms = self.find_required_commit(context);
        if count_unfinished_checkpoints(track) > 0 {
            self.checkpoint_duration = context.now - self.checkpoint_planned_at;
        }
        let has_unstored_input = list_unstored_steps(track).any(|step| step.size_bytes > 0);
        // An empty step stores a checkpoint that had no space when the last input was planned.
        let is_due = commit_time_ms.is_some()
            || catalog.has_input_before(self.ready_until_ms)
            || (start_ms < self.ready_until_ms && has_unstored_input && self.is_checkpoint_due(context, 0, false));
        if !is_due || !has_capacity(track) || processing.get_track_state() == TrackState::Paused {
            return None;
        }
        let (policy, policy_end_ms) = get_next_step_policy(state);
        let limit_ms = commit_time_ms
            .unwrap_or(self.ready_until_ms)
            .min(policy_end_ms)
            .min(processing.get_status_end_ms(start_ms));
        let limit_ms = track
            .prefetch
            .as_ref()
            .map_or(limit_ms, |prefetch| limit_ms.min(prefetch.time_ms.end));
        let first_slice_ms = catalog.find_first_slice().filter(|&slice_ms| slice_ms < limit_ms);
        // A backlog gets a checkpoint where the retained event time starts, so that the floor can advance to it.
        let retention_ms = context.config.retention_ms;
        let retained_from_ms = align_down(self.ready_until_ms.saturating_sub(retention_ms), SLICE_MS);
        let limit_ms = match first_slice_ms {
            Some(slice_ms) if slice_ms + context.get_max_checkpoint_distance_ms() <= retained_from_ms => {
                limit_ms.min(retained_from_ms)
            }
            _ => limit_ms,
        };
        self.resume_backlog(context);
        let is_shed = match processing.get_track_state() {
            TrackState::Replaying => policy.is_shed,
            _ => first_slice_ms.is_some_and(|slice_ms| {
                self.lag_meter
                    .is_overdue(slice_ms, &context.inventories.get_busy_times(), context.now)
            }),
        };
        let step_bytes = context.config.step_bytes * context.count_owners();
        // Planned spans are not shed, so a span ends before the slice that would take it past its size.
        let slice_bytes = first_slice_ms.map_or(0, |slice_ms| catalog.count_slice_bytes(slice_ms));
        let open_span = track.spans.back().filter(|span| !span.is_ended);
        let remaining_span_bytes = (context.get_span_bytes())
            .saturating_sub(open_span.map_or(0, |span| span.size_bytes) + slice_bytes)
            .max(1);
        let mut content = catalog.take_step(limit_ms, step_bytes.min(remaining_span_bytes));
        let select_joined = |stream, sequences| {
            let [joined, _] = BlockStatuses::new(processing, None, stream, sequences).select_joined(start_ms);
            joined
        };
        content.streams.retain_mut(|(stream, sequences, _)| {
            let parts = select_joined(*stream, sequences.clone());
            *sequences = parts.values().flat_map(|part| part.ranges()).cloned().collect();
            !sequences.is_empty()
        });
        let divide_read = |read: StreamRead| {
            let parts = select_joined(read.stream, read.sequences.clone()).into_iter();
            parts.map(move |(attribution, sequences)| read.select_batches(attribution, sequences))
        };
        let step = PlanStep {
            time_ms: start_ms..content.end_ms,
            size_bytes: content.size_bytes,
            rules: policy.rules,
            is_shed,
            boundary: self.choose_boundary(
                context,
                &content,
                first_slice_ms,
                commit_time_ms == Some(content.end_ms) || content.size_bytes >= remaining_span_bytes,
            ),
            reads: (self
                .reads
                .create_reads(context, content.end_ms, content.streams)
                .into_iter())
            .flat_map(divide_read)
            .collect(),
            patches: Vec::new(),
        };
        Some((step, content.counters))
    }

    /// Takes over the lag of the busiest owner, so that a new leader or a new plan does not restart it.
    fn resume_backlog(&mut self, context: &PlanContext) {
        let reports = &context.inventories.reports;
        if self.has_resumed_backlog || reports.is_empty() {
            return;
        }
        self.has_resumed_backlog = true;
        let planned_until_ms = context.state.processing.live.planned_until_ms;
        let loads = reports.iter().map(|(&node, report)| (node, &report.load));
        if let Some((node, load)) = loads
            .filter(|(_, load)| load.backlog.0 > planned_until_ms)
            .max_by_key(|(_, load)| load.busy_time.saturating_sub(load.backlog.1))
        {
            self.lag_meter.resume_backlog(node, load, context.now);
        }
    }

    /// Whether only a new checkpoint can free a full disk, while the watermarks allow no step that could carry one.
    pub fn needs_idle_checkpoint(
        &self,
        PlanContext {
            state,
            inventories,
            now,
            ..
        }: &PlanContext,
    ) -> bool {
        let processing = &state.processing;
        // The floor never passes the highest watermark.
        let allows_floor = |watermark_ms| watermark_ms >= processing.live.planned_until_ms;
        // With an object store, late records and the checkpoints of a command's time can wait until it returns.
        let is_idle = state.object_store.retention_ms.is_some()
            && processing.live.spans.iter().all(|span| !span.is_ended)
            && count_unfinished_checkpoints(&processing.live) == 0;
        *now - self.commit_planned_at >= IDLE_TIMEOUT
            && inventories.has_full_disk()
            && (is_idle || processing.is_drained())
            && inventories
                .get_saved_input(state)
                .watermarks_ms
                .into_values()
                .any(allows_floor)
    }

    /// Whether only the open span prevents an idle checkpoint.
    pub fn needs_span_end(&self, context: &PlanContext) -> bool {
        let processing = &context.state.processing;
        !processing.live.spans.is_empty()
            && !processing.has_blocking_correction(context.state.cluster_version)
            && processing.get_track_state() == TrackState::Advancing
            && self.needs_idle_checkpoint(context)
    }

    /// Returns the next time at which a publication waits for totals: the last hour's close, or the end of a replay.
    fn find_required_commit(&self, PlanContext { state, .. }: &PlanContext) -> Option<u64> {
        let settings = &state.settings.join;
        let close_ms = get_closed_until_ms(self.ready_until_ms, settings) + settings.get_lookahead_ms();
        let unplanned_ms = state.processing.live.planned_until_ms + 1..=self.ready_until_ms;
        [state.processing.counted_until_ms, close_ms]
            .into_iter()
            .filter(|time_ms| unplanned_ms.contains(time_ms))
            .min()
    }

    /// Whether a checkpoint is justified after a further step of `step_bytes`, and the disks have space for it.
    fn is_checkpoint_due(&self, context: &PlanContext, step_bytes: u64, is_before_close: bool) -> bool {
        let track = &context.state.processing.live;
        let unstored_bytes = step_bytes + list_unstored_steps(track).map(|step| step.size_bytes).sum::<u64>();
        let is_justified = context.now - self.checkpoint_planned_at
            >= Duration::from_millis(context.config.checkpoint_interval_ms)
            || unstored_bytes >= context.get_checkpoint_bytes(is_before_close) * context.count_owners();
        // While the floor is the only checkpoint, a full node exceeds its budget for the slowest tap.
        let protects_small_disk = unstored_bytes > 0
            && context.state.processing.has_one_local_checkpoint()
            && context.inventories.has_dispensable_excess();
        (is_justified || protects_small_disk) && has_checkpoint_space(context)
    }

    /// Like `is_checkpoint_due`. While the steps follow live taps, it also keeps uploads apart from each other and from
    /// the close of the hour.
    fn needs_checkpoint(&self, context: &PlanContext, step: &StepContent) -> bool {
        let track = &context.state.processing.live;
        // During a backlog the hour has closed already, so its report gains nothing.
        let is_live = step.end_ms == self.ready_until_ms
            && step.end_ms - track.planned_until_ms <= SAFETY_CHECKPOINT_LEAD_MS
            && context.now - self.checkpoint_planned_at >= MIN_CLOSING_CHECKPOINT_INTERVAL;
        if !is_live || context.inventories.get_excess_bytes() > 0 {
            return self.is_checkpoint_due(context, step.size_bytes, false);
        }
        let lookahead_ms = context.state.settings.join.get_lookahead_ms();
        let hour_end_ms = step.end_ms.saturating_sub(lookahead_ms).next_multiple_of(HOUR_MS);
        let lead_ms = (self.checkpoint_duration.saturating_sub(CLOSING_OVERLAP).as_millis() as u64)
            .min(context.config.checkpoint_interval_ms)
            .next_multiple_of(SLICE_MS);
        let last_ms = (hour_end_ms + lookahead_ms).saturating_sub(SLICE_MS + lead_ms);
        // An owner joins no further step while it has a second checkpoint to store.
        if step.end_ms > last_ms || count_unfinished_checkpoints(track) > 0 {
            return false;
        }
        let safety_ms = last_ms.saturating_sub(SAFETY_CHECKPOINT_LEAD_MS);
        let is_before_close = step.end_ms == last_ms
            || (lead_ms < SAFETY_CHECKPOINT_LEAD_MS && (track.planned_until_ms + 1..=step.end_ms).contains(&safety_ms));
        self.is_checkpoint_due(context, step.size_bytes, is_before_close)
    }

    /// Whether a backlog has lasted for the time of a span, and has not had a checkpoint for that long. An owner that
    /// restarts repeats the steps since the checkpoint, and cannot shed them.
    fn has_costly_replay(&mut self, context: &PlanContext, first_slice_ms: Option<u64>) -> bool {
        let max_duration = context.config.get_max_span_duration();
        context.now - self.checkpoint_planned_at >= max_duration
            && list_unstored_steps(&context.state.processing.live).any(|step| !step.is_shed)
            && has_checkpoint_space(context)
            && first_slice_ms.is_some_and(|slice_ms| {
                self.lag_meter
                    .measure_lag(slice_ms, &context.inventories.get_busy_times(), context.now)
                    >= max_duration
            })
    }

    fn choose_boundary(
        &mut self,
        context: &PlanContext,
        step: &StepContent,
        first_slice_ms: Option<u64>,
        must_commit: bool,
    ) -> StepBoundary {
        let track = &context.state.processing.live;
        let now = context.now;
        let unstored_steps = list_unstored_steps(track).filter(|step| step.size_bytes > 0);
        let unstored_from_ms = unstored_steps.last().map(|step| step.time_ms.end).or(first_slice_ms);
        let is_too_distant = unstored_from_ms
            .is_some_and(|from_ms| from_ms + context.get_max_checkpoint_distance_ms() <= step.end_ms)
            && has_checkpoint_space(context);
        if self.needs_checkpoint(context, step)
            || is_too_distant
            || self.has_costly_replay(context, first_slice_ms)
            || has_excess_steps(track)
        {
            (self.commit_planned_at, self.checkpoint_planned_at) = (now, now);
            return StepBoundary::Checkpoint;
        }
        let span = track.spans.back().filter(|span| !span.is_ended);
        if must_commit
            || step.counters.count_entries() + span.map_or(0, |span| span.counters.count_entries()) >= MAX_COUNTER_COUNT
            || now - self.commit_planned_at >= context.config.get_commit_interval()
        {
            self.commit_planned_at = now;
            return StepBoundary::Commit;
        }
        StepBoundary::None
    }
}

impl PlanContext<'_> {
    fn count_owners(&self) -> u64 {
        self.state.membership.assignment.len() as u64
    }

    /// Returns the event time of input after which a checkpoint is due, however fast that input has arrived.
    fn get_max_checkpoint_distance_ms(&self) -> u64 {
        (self.config.retention_ms / CHECKPOINTS_PER_RETENTION).max(MIN_RETENTION_DISTANCE_MS)
    }

    /// Returns the input of all owners that ends a span. With costly rules it is small, so that later input can be
    /// shed.
    fn get_span_bytes(&self) -> u64 {
        let rules = Some(get_next_step_policy(self.state).0.rules);
        let loads = self.inventories.reports.values().map(|report| report.load);
        let loads = loads.filter(|load| load.rules == rules);
        let is_shed = self.state.processing.live.steps.back().is_some_and(|step| step.is_shed);
        let mut max_bytes = self.config.get_commit_bytes();
        if rules.is_some() && !is_shed && loads.clone().next().is_none() {
            max_bytes = max_bytes.min(UNMEASURED_SPAN_BYTES);
        }
        let estimates = loads.filter_map(|load| load.estimate_classified_bytes(self.config.get_max_span_duration()));
        estimates.fold(max_bytes * self.count_owners(), u64::min).max(1)
    }

    /// Returns the input per owner that justifies a checkpoint.
    fn get_checkpoint_bytes(&self, is_before_close: bool) -> u64 {
        let Self {
            inventories, config, ..
        } = self;
        let disk = inventories.list_disk_usages().min_by_key(|usage| usage.capacity_bytes);
        let budget_bytes = disk.map_or(u64::MAX, |usage| usage.capacity_bytes) / CHECKPOINTS_PER_DISK_BUDGET;
        let budget_bytes = if inventories.get_excess_bytes() > 0 {
            budget_bytes / 4
        } else {
            budget_bytes
        };
        let base_bytes = config.checkpoint_bytes.min(budget_bytes);
        let last_size = self
            .state
            .processing
            .live
            .get_recovery_checkpoint()
            .1
            .get_live_flow_bytes();
        let scaled_bytes = base_bytes * (last_size / self.count_owners() / LARGE_CHECKPOINT_BYTES).max(1);
        let space_bytes = compute_mean_log_space(&Vec::from_iter(inventories.list_disk_usages())) / COPY_COUNT as u64;
        let scaled_bytes = scaled_bytes
            .min(space_bytes / MIN_CHECKPOINTS_PER_LOG_ROOM)
            .max(base_bytes);
        scaled_bytes
            .min(if is_before_close {
                config.checkpoint_bytes / CLOSING_CHECKPOINT_DIVISOR
            } else {
                u64::MAX
            })
            .max(1)
    }
}

/// Returns the mean size of the log on `disks` when the first of them has no space left for it. The nodes of a busy tap
/// get several times the mean share.
fn compute_mean_log_space(disks: &[DiskUsage]) -> u64 {
    let mean_log_bytes = disks.iter().map(|usage| usage.log_bytes).sum::<u64>() / disks.len().max(1) as u64;
    let sizes_bytes = disks.iter().map(|usage| {
        let relative_share = usage.log_bytes as f64 / mean_log_bytes.max(1) as f64;
        (usage.get_log_space_bytes() as f64 / relative_share.max(1.0)) as u64
    });
    sizes_bytes.min().unwrap_or(u64::MAX)
}

/// Returns the steps after the last planned checkpoint, newest first.
fn list_unstored_steps(track: &Track) -> impl Iterator<Item = &PlanStep> {
    track
        .steps
        .iter()
        .rev()
        .map(|step| &**step)
        .take_while(|step| step.boundary != StepBoundary::Checkpoint)
}

/// Whether the steps since the last planned checkpoint have used their share of the control state.
fn has_excess_steps(track: &Track) -> bool {
    let read_count: usize = list_unstored_steps(track).map(|step| step.reads.len()).sum();
    list_unstored_steps(track).count() + 1 >= MAX_STEPS_PER_CHECKPOINT
        || read_count * STATE_BUDGET_PER_READ_BYTES >= get_limits().max_state_bytes
}

/// Disks keep space for one new checkpoint. Parts of two could fill it before either is complete.
fn has_checkpoint_space(context: &PlanContext) -> bool {
    context.inventories.get_excess_bytes() == 0 || count_unfinished_checkpoints(&context.state.processing.live) == 0
}

fn count_unfinished_checkpoints(track: &Track) -> usize {
    track.checkpoints.range(track.get_recovery_checkpoint().0 + 1..).count()
}

/// Whether the owners are close enough to the end of the plan to extend it.
fn has_capacity(track: &Track) -> bool {
    track.spans.iter().filter(|span| span.is_ended).count() < MAX_ENDED_SPAN_COUNT
        && count_unfinished_checkpoints(track) < MAX_ENDED_SPAN_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::SliceExtent;
    use splitpath_record::time::INTERVAL_MS;
    use splitpath_state::processing::testing::{STREAM, StateFixture, get_close_ms};

    /// Returns the next step, `elapsed_seconds` after the planner's start. Batches 0 and 1 have a block of each slice.
    fn create_step(fixture: &StateFixture, ready_until_ms: u64, elapsed_seconds: u64) -> Option<PlanStep> {
        create_configured_step(&EngineConfig::default(), fixture, ready_until_ms, elapsed_seconds)
    }

    fn create_configured_step(
        config: &EngineConfig,
        fixture: &StateFixture,
        ready_until_ms: u64,
        elapsed_seconds: u64,
    ) -> Option<PlanStep> {
        let inventories = &Inventories::default();
        let started_at = Instant::now();
        let mut catalog = SliceCatalog::new(fixture.state.processing.live.planned_until_ms, Default::default());
        let extent = SliceExtent {
            sequences: 0..2,
            size_bytes: 10,
            ..SliceExtent::default()
        };
        catalog.add_new_batches(
            STREAM,
            2,
            (0..600).map(|index| (index * SLICE_MS, extent.clone())).collect(),
        );
        let mut builder = StepBuilder::new(config, started_at);
        let now = started_at + Duration::from_secs(elapsed_seconds);
        builder.extend_ready_time(ready_until_ms, inventories, started_at);
        Some(
            builder
                .create_step(
                    &PlanContext {
                        state: &fixture.state,
                        config,
                        inventories,
                        now,
                    },
                    &mut catalog,
                )?
                .0,
        )
    }

    #[test]
    fn boundary_follows_the_close_of_an_hour_and_the_elapsed_time() {
        let fixture = StateFixture::with_hours(1);
        let open_ms = HOUR_MS + INTERVAL_MS;
        assert_eq!(create_step(&fixture, get_close_ms(1), 600), None);
        for (ready_until_ms, elapsed_seconds, expected) in [
            (open_ms, 59, (open_ms, StepBoundary::None)),
            (open_ms, 60, (open_ms, StepBoundary::Commit)),
            (open_ms, 600, (open_ms, StepBoundary::Checkpoint)),
            (open_ms + HOUR_MS, 0, (get_close_ms(2), StepBoundary::Commit)),
        ] {
            let step = create_step(&fixture, ready_until_ms, elapsed_seconds).unwrap();
            assert_eq!((step.time_ms.end, step.boundary), expected);
        }
    }

    #[test]
    fn span_ends_before_the_slice_that_exceeds_its_size() {
        let fixture = StateFixture::with_hours(1);
        // `commit_bytes` applies to each of the three owners.
        for (commit_bytes, expected_bytes) in [(1, 10), (5, 10), (12, 30)] {
            let config = EngineConfig {
                commit_bytes,
                ..EngineConfig::default()
            };
            let step = create_configured_step(&config, &fixture, HOUR_MS + INTERVAL_MS, 0).unwrap();
            assert_eq!((step.size_bytes, step.boundary), (expected_bytes, StepBoundary::Commit));
        }
    }

    #[test]
    fn live_checkpoint_is_stored_before_the_hour_closes() {
        let config = &EngineConfig::default();
        let inventories = &Inventories::default();
        let started_at = Instant::now();
        for (upload_seconds, elapsed_seconds, expected_seconds) in [
            (10, 20, &[-120, 0][..]),
            (45, 20, &[-150, -30]),
            (200, 20, &[-180]),
            (200, 600, &[-240, -210, -180, 60]),
        ] {
            let has_checkpoint = |offset_seconds: &i64| {
                let end_ms = HOUR_MS.strict_add_signed(offset_seconds * 1000);
                let mut fixture = StateFixture::default();
                fixture.process_until(end_ms - SLICE_MS);
                let mut builder = StepBuilder::new(config, started_at);
                builder.ready_until_ms = end_ms;
                builder.checkpoint_duration = Duration::from_secs(upload_seconds);
                let context = PlanContext {
                    state: &fixture.state,
                    config,
                    inventories,
                    now: started_at + Duration::from_secs(elapsed_seconds),
                };
                builder.needs_checkpoint(
                    &context,
                    &StepContent {
                        end_ms,
                        size_bytes: config.checkpoint_bytes,
                        ..StepContent::default()
                    },
                )
            };
            assert_eq!(
                Vec::from_iter((-240..=60).step_by(30).filter(has_checkpoint)),
                expected_seconds
            );
        }
    }

    #[test]
    fn node_with_the_largest_share_of_the_log_limits_the_distance_between_checkpoints() {
        let create_usage = |log_bytes| DiskUsage {
            log_bytes,
            capacity_bytes: 1_000_000,
            ..DiskUsage::default()
        };
        let space_bytes = create_usage(0).get_log_space_bytes();
        for (log_sizes, expected) in [
            ([0; 3], space_bytes),
            ([7; 3], space_bytes),
            ([10, 40, 10], space_bytes / 2),
        ] {
            assert_eq!(compute_mean_log_space(&log_sizes.map(create_usage)), expected);
        }
    }

    #[test]
    fn step_ends_with_a_withdrawal_and_leaves_out_its_batches() {
        let mut fixture = StateFixture::with_hours(1);
        fixture.withdraw_records(HOUR_MS..HOUR_MS + INTERVAL_MS);
        let step = create_step(&fixture, 2 * HOUR_MS, 0).unwrap();
        assert_eq!(
            (step.time_ms.end, &step.reads[0].sequences),
            (HOUR_MS + INTERVAL_MS, &(1..2).into())
        );
    }
}
