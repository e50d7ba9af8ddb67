//! Chooses a track's next step: where it ends, its holders and rules, and what owners store after it.

use super::Coordinator;
use super::catalog::{Catalog, MAX_COUNTER_COUNT, StepContent};
use super::overload::LagMeter;
use super::reads::ReadPlanner;
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{
    BlockStatus, Boundary, InputCounters, Step, Track, get_closed_until_ms, get_rules_at,
};
use splitpath_control::state::streams::COPY_COUNT;
use splitpath_record::time::HOUR_MS;
use std::time::Duration;
use tokio::time::Instant;

/// Owners work on one span while the commits of the previous one are summed.
const MAX_ENDED_SPAN_COUNT: usize = 2;
/// Steps stay in the Raft state until a checkpoint follows them.
const MAX_STEPS_PER_CHECKPOINT: usize = 256;
/// The log is deleted from checkpoint to checkpoint, so a disk budget must hold several of those distances.
const CHECKPOINTS_PER_DISK_BUDGET: u64 = 16;
/// A checkpoint is complete before the log that follows the previous one has used its space on the disk.
const MIN_CHECKPOINTS_PER_LOG_ROOM: u64 = 2;
/// Above this size per owner, the distance between checkpoints grows with their size, which bounds their cost per flow.
const LARGE_CHECKPOINT_BYTES: u64 = 256 << 20;
/// Checkpoints this long before an hour's end leave little to repeat if an owner fails as the hour closes. The first
/// covers a failure before the second is stored. See `journal/failover.md`.
const CHECKPOINT_LEADS_MS: [u64; 2] = [120_000, 0];
/// Those checkpoints are skipped below `checkpoint_bytes` divided by this, which takes about 5 s to repeat.
const CLOSING_CHECKPOINT_DIVISOR: u64 = 16;
/// They are also skipped this soon after the last checkpoint or the planner's start, as in a replay of files.
const MIN_CLOSING_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(15);

pub(super) struct StepBuilder<'a> {
    coordinator: &'a Coordinator,
    /// The catalog has all on-time input before this time.
    ready_until_ms: u64,
    lag_meter: LagMeter,
    pub reads: ReadPlanner<'a>,
    commit_planned_at: Instant,
    checkpoint_planned_at: Instant,
}

impl<'a> StepBuilder<'a> {
    pub fn new(coordinator: &'a Coordinator) -> Self {
        let lag_meter = LagMeter::new(Duration::from_millis(coordinator.services.config.max_classification_lag_ms));
        let now = Instant::now();
        let reads = ReadPlanner::new(coordinator);
        Self { coordinator, ready_until_ms: 0, lag_meter, reads, commit_planned_at: now, checkpoint_planned_at: now }
    }

    pub fn get_ready_until_ms(&self) -> u64 {
        self.ready_until_ms
    }

    pub fn extend_ready_time(&mut self, ready_until_ms: u64) {
        if ready_until_ms > self.ready_until_ms {
            self.ready_until_ms = ready_until_ms;
            self.lag_meter.record_readiness(ready_until_ms, self.coordinator.inventories.borrow().get_busy_times());
        }
    }

    /// Takes the input of the next step from `catalog`. Returns `None` if no step is due.
    pub fn create_step(
        &mut self,
        state: &ClusterState,
        track: &Track,
        catalog: &mut Catalog,
    ) -> Option<(Step, InputCounters)> {
        let (start_ms, lookahead_ms) = (track.planned_until_ms, state.settings.join.get_lookahead_ms());
        let commit_time_ms = self.find_required_commit(state, track);
        let has_unstored_input = list_unstored_steps(track).any(|step| step.byte_count > 0);
        // An empty step stores a checkpoint that had no space when the last input was planned.
        let is_due = commit_time_ms.is_some()
            || catalog.has_input_before(self.ready_until_ms)
            || (start_ms < self.ready_until_ms && has_unstored_input && self.is_checkpoint_due(state, track, 0, false));
        if !is_due || !has_capacity(state, track) {
            return None;
        }
        let schedule = state.processing.get_rule_schedule(track.revision);
        let labelled_from_ms = start_ms.saturating_sub(lookahead_ms);
        let rules_end_ms = schedule.range(labelled_from_ms + 1..).next().map(|(time_ms, _)| time_ms + lookahead_ms);
        let limit_ms = commit_time_ms.unwrap_or(self.ready_until_ms).min(rules_end_ms.unwrap_or(u64::MAX));
        let limit_ms = track.prefetch.as_ref().map_or(limit_ms, |prefetch| limit_ms.min(prefetch.time_ms.end));
        let withdrawals = &state.processing.withdrawals;
        let limit_ms = limit_ms.min(withdrawals.find_next_boundary(start_ms).unwrap_or(u64::MAX));
        // A repeated hour that is already published must not lose labels.
        let is_shed = track.revision == state.processing.live.revision
            && labelled_from_ms >= state.archive.published_until_ms
            && catalog.find_first_slice().filter(|&slice_ms| slice_ms < limit_ms).is_some_and(|slice_ms| {
                self.lag_meter.is_overdue(slice_ms, &self.coordinator.inventories.borrow().get_busy_times())
            });
        let owner_count = state.membership.assignment.len() as u64;
        let step_bytes = self.coordinator.services.config.step_bytes * owner_count;
        let mut content = catalog.take_step(limit_ms, step_bytes.min(self.get_span_bytes(owner_count)));
        content.streams.retain_mut(|(stream, sequences, _)| {
            let mut parts = withdrawals.divide_sequences(*stream);
            parts.retain(|part| withdrawals.get_block_status(*stream, part.start, start_ms) == BlockStatus::Joined);
            *sequences = sequences.intersection(&parts.into());
            !sequences.is_empty()
        });
        let step = Step {
            time_ms: start_ms..content.end_ms,
            byte_count: content.byte_count,
            rules: get_rules_at(schedule, labelled_from_ms),
            is_shed,
            boundary: self.choose_boundary(state, track, &content, commit_time_ms == Some(content.end_ms)),
            reads: self.reads.create_reads(state, track, content.end_ms, content.streams),
        };
        Some((step, content.counters))
    }

    /// Returns the next time at which a publication waits for totals: the last hour's close, or a correction's target.
    fn find_required_commit(&self, state: &ClusterState, track: &Track) -> Option<u64> {
        let settings = &state.settings.join;
        let close_ms = get_closed_until_ms(self.ready_until_ms, settings) + settings.get_lookahead_ms();
        let correction =
            state.processing.correction.iter().filter(|correction| correction.track.revision == track.revision);
        let times_ms = correction.map(|correction| correction.target_ms).chain([close_ms]);
        times_ms.filter(|time_ms| (track.planned_until_ms + 1..=self.ready_until_ms).contains(time_ms)).min()
    }

    /// Whether a checkpoint is justified after a further step of `step_bytes`, and the disks have space for it.
    fn is_checkpoint_due(&self, state: &ClusterState, track: &Track, step_bytes: u64, is_before_close: bool) -> bool {
        let owner_count = state.membership.assignment.len() as u64;
        let interval = Duration::from_millis(self.coordinator.services.config.checkpoint_interval_ms);
        let unstored_bytes = step_bytes + list_unstored_steps(track).map(|step| step.byte_count).sum::<u64>();
        let is_justified = self.checkpoint_planned_at.elapsed() >= interval
            || unstored_bytes >= self.get_checkpoint_bytes(track, owner_count, is_before_close) * owner_count;
        is_justified && self.has_checkpoint_space(state, track)
    }

    /// Returns the input of all owners that ends a span. With costly rules it is small, so that later input can be shed.
    fn get_span_bytes(&self, owner_count: u64) -> u64 {
        let (inventories, config) = (self.coordinator.inventories.borrow(), &self.coordinator.services.config);
        let loads = inventories.reports.values().map(|report| report.load);
        let estimates = loads.filter_map(|load| load.estimate_classified_bytes(config.get_max_span_duration()));
        estimates.fold(config.get_commit_bytes() * owner_count, u64::min).max(1)
    }

    /// Returns the input per owner that justifies a checkpoint.
    fn get_checkpoint_bytes(&self, track: &Track, owner_count: u64, is_before_close: bool) -> u64 {
        let (inventories, config) = (self.coordinator.inventories.borrow(), &self.coordinator.services.config);
        let disk = inventories.list_disk_usages().min_by_key(|usage| usage.capacity_bytes);
        let budget_bytes = disk.map_or(u64::MAX, |usage| usage.capacity_bytes) / CHECKPOINTS_PER_DISK_BUDGET;
        let budget_bytes = if inventories.get_excess_bytes() > 0 { budget_bytes / 4 } else { budget_bytes };
        let base_bytes = config.checkpoint_bytes.min(budget_bytes);
        let last_size = track.get_recovery_checkpoint().1.get_live_flow_bytes();
        let scaled_bytes = base_bytes * (last_size / owner_count / LARGE_CHECKPOINT_BYTES).max(1);
        let space_bytes = disk.map_or(u64::MAX, |usage| usage.get_log_space_bytes()) / COPY_COUNT as u64;
        let scaled_bytes = scaled_bytes.min(space_bytes / MIN_CHECKPOINTS_PER_LOG_ROOM).max(base_bytes);
        scaled_bytes
            .min(if is_before_close { config.checkpoint_bytes / CLOSING_CHECKPOINT_DIVISOR } else { u64::MAX })
            .max(1)
    }

    /// Disks keep space for one new checkpoint. Parts of two could fill it before either is complete.
    fn has_checkpoint_space(&self, state: &ClusterState, track: &Track) -> bool {
        let inventories = self.coordinator.inventories.borrow();
        let is_outgoing = state.processing.find_outgoing_track().is_some_and(|other| other.revision == track.revision);
        inventories.get_excess_bytes() == 0
            || (count_unfinished_checkpoints(track) == 0 && !(is_outgoing && inventories.has_full_disk()))
    }

    fn choose_boundary(
        &mut self,
        state: &ClusterState,
        track: &Track,
        step: &StepContent,
        must_commit: bool,
    ) -> Boundary {
        let owner_count = state.membership.assignment.len() as u64;
        let config = &self.coordinator.services.config;
        // During a backlog the hour has closed already, so its report gains nothing.
        let hour_end_ms = self.ready_until_ms.next_multiple_of(HOUR_MS);
        let is_before_close = self.checkpoint_planned_at.elapsed() >= MIN_CLOSING_CHECKPOINT_INTERVAL
            && CHECKPOINT_LEADS_MS.iter().any(|lead_ms| {
                (track.planned_until_ms + 1..=step.end_ms).contains(&hour_end_ms.saturating_sub(*lead_ms))
            });
        if self.is_checkpoint_due(state, track, step.byte_count, is_before_close)
            || list_unstored_steps(track).count() + 1 >= MAX_STEPS_PER_CHECKPOINT
        {
            (self.commit_planned_at, self.checkpoint_planned_at) = (Instant::now(), Instant::now());
            return Boundary::Checkpoint;
        }
        let span = track.spans.back().filter(|span| !span.is_ended);
        if must_commit
            || step.byte_count + span.map_or(0, |span| span.byte_count) >= self.get_span_bytes(owner_count)
            || step.counters.count_entries() + span.map_or(0, |span| span.counters.count_entries()) >= MAX_COUNTER_COUNT
            || self.commit_planned_at.elapsed() >= config.get_commit_interval()
        {
            self.commit_planned_at = Instant::now();
            return Boundary::Commit;
        }
        Boundary::None
    }
}

/// Returns the steps after the last planned checkpoint, newest first.
fn list_unstored_steps(track: &Track) -> impl Iterator<Item = &Step> {
    track.steps.iter().rev().map(|step| &**step).take_while(|step| step.boundary != Boundary::Checkpoint)
}

fn count_unfinished_checkpoints(track: &Track) -> usize {
    track.checkpoints.range(track.get_recovery_checkpoint().0 + 1..).count()
}

/// Whether the owners are close enough to the end of the plan to extend it, and the result could be published.
fn has_capacity(state: &ClusterState, track: &Track) -> bool {
    let awaits_rewind = track.revision == state.processing.live.revision && track.is_blocked(&state.settings.join);
    track.spans.iter().filter(|span| span.is_ended).count() < MAX_ENDED_SPAN_COUNT
        && count_unfinished_checkpoints(track) < MAX_ENDED_SPAN_COUNT
        && !awaits_rewind
}
