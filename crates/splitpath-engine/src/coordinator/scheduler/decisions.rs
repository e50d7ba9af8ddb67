//! Decides when a correction starts, and when event time leaves retention. No I/O and no clock.

use super::eviction::{UploadWait, choose_gap, choose_local_floor};
use crate::EngineConfig;
use crate::coordinator::late_arrival::{has_sender_finished, has_stopped_arriving};
use crate::coordinator::throttle::Throttle;
use splitpath_record::time::HOUR_MS;
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    CANCELLATION_TIMEOUT, Cancellation, CancellationStep, Correction, CorrectionKind, CorrectionPhase, CorrectionScope,
    FloorCause, LateBlocks, ManifestCommand, ProcessingCommand, TrackChange, TrackState, find_hour_awaiting_withdrawal,
    get_closed_until_ms, list_stale_policies,
};
use splitpath_state::streams::COPY_COUNT;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// The CPU counts as free once no commit of the live track has been outstanding for this long.
const IDLE_DURATION: Duration = Duration::from_secs(1);
/// The time in which nodes delete what a new floor releases, and report their new disk usage.
const DELETION_DURATION: Duration = Duration::from_secs(10);
/// A finished dry run is discarded after this long, in case its client has been killed.
const DRY_RUN_TIMEOUT: Duration = Duration::from_secs(120);
/// While late records of a closed hour keep arriving, they wait for at most this multiple of `correction_interval_ms`.
const MAX_DEBOUNCE_FACTOR: u64 = 200;
/// The open hour's late records are corrected this long before its end, so that its close finds only recent ones.
const CLOSING_LEAD_MS: u64 = 180_000;
/// A longer queue of late blocks starts a correction at once, which bounds the Raft state.
///
/// It has one entry per tap and slice, so 240 steadily late taps fill it in 17 minutes, and an hour gets three versions.
const MAX_QUEUE_LENGTH: usize = 8192;
/// A report waits for no correction that starts earlier than this before its hour.
const MAX_AWAITED_AGE_MS: u64 = 6 * HOUR_MS;

/// What the decisions depend on, beside the control state.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub now: Instant,
    /// For how long late records could be queued without interruption. No earlier time shows a pause of the records.
    pub quorum_duration: Duration,
    pub wall_time_ms: u64,
    /// Earlier than `wall_time_ms` while the nodes' clocks leave the time uncertain.
    pub expiry_time_ms: u64,
    /// How much the fullest node needs to delete.
    pub excess_bytes: u64,
    pub has_full_disk: bool,
    pub has_nearly_full_disk: bool,
    /// The position of an evicted checkpoint is being read from the object store, to make it the floor.
    pub is_loading_floor: bool,
    pub max_watermark_ms: u64,
    /// The longest `retention_ms` of the members, once they have been asked.
    pub log_retention_ms: Option<u64>,
    /// When a client last read a page of a dry run.
    pub dry_run_read_at: Option<Instant>,
}

impl Conditions {
    /// Whether a node refuses batches, and the floor must advance for it.
    fn needs_space(&self) -> bool {
        self.has_full_disk && self.excess_bytes > 0
    }
}

/// What earlier decisions have observed. A new leader starts without it.
pub(super) struct Scheduler {
    config: EngineConfig,
    late_throttle: Throttle,
    expired_throttle: Throttle,
    /// When the live track last had an outstanding commit.
    busy_at: Instant,
    /// The time of the last advance of the floor, and the recovery checkpoint then.
    last_advance: Option<(Instant, u64)>,
    /// The floor has already waited for one correction of late records. It does not wait for a second one.
    has_floor_waited: bool,
    /// The last time at which there was no finished dry run.
    dry_run_unfinished_at: Instant,
    /// The last prepared cancellation, and the time of its last renewal.
    renewal: Option<(Cancellation, Instant)>,
    upload_wait: UploadWait,
}

fn list_queued(state: &ClusterState, is_expired: bool) -> impl Iterator<Item = &LateBlocks> {
    state
        .processing
        .late_blocks
        .iter()
        .filter(move |late| late.is_expired == is_expired)
}

/// Returns the running corrections of the retained log.
fn list_running(state: &ClusterState) -> impl Iterator<Item = &Correction> {
    state
        .processing
        .corrections
        .iter()
        .map(|correction| &**correction)
        .filter(|correction| !correction.is_expired())
}

/// Returns the scope of the queued blocks within retention that `is_selected`, if there are any.
fn select_late_blocks(state: &ClusterState, is_selected: impl Fn(&LateBlocks) -> bool) -> Option<CorrectionScope> {
    let selected = list_queued(state, false).filter(|late| is_selected(late));
    let mut starts_ms: BTreeSet<_> = selected.map(|late| late.blocks.time_ms.start).collect();
    // Evicted time gets a correction of its own, which may wait for the object store.
    let evicted = list_queued(state, false)
        .filter(|late| late.slices_ms.start < state.processing.local_floor_ms && late.withheld_hour_ms.is_none());
    let evicted_starts_ms = BTreeSet::from_iter(evicted.map(|late| late.blocks.time_ms.start));
    if !starts_ms.is_subset(&evicted_starts_ms) {
        starts_ms.retain(|start_ms| !evicted_starts_ms.contains(start_ms));
    }
    (!starts_ms.is_empty()).then_some(CorrectionScope::LateRecords(starts_ms))
}

/// Returns the first time that an operator's command has made stale, and the correction that it needs.
fn find_requested_change(state: &ClusterState) -> Option<(u64, CorrectionScope)> {
    let withdrawn = state
        .processing
        .withdrawals
        .find_pending_from_ms()
        .map(|from_ms| (from_ms, CorrectionScope::Withdrawals));
    let reclassified = list_stale_policies(state)
        .into_iter()
        .find(|(_, has_other_rules)| *has_other_rules);
    let from_ms = reclassified.map(|(time_ms, _)| time_ms.start);
    match withdrawn {
        Some((withdrawn_ms, scope)) => Some((withdrawn_ms.min(from_ms.unwrap_or(u64::MAX)), scope)),
        None => Some((from_ms?, CorrectionScope::Policies)),
    }
}

/// Whether a report must not wait for a correction from `start_ms`, since that needs the object store or can take hours.
fn is_distant(state: &ClusterState, start_ms: u64) -> bool {
    start_ms < state.processing.local_floor_ms || start_ms + MAX_AWAITED_AGE_MS < state.archive.published_until_ms
}

/// Returns the part of the withdrawals that delays a report, if it would otherwise wait for distant time.
fn select_awaited_withdrawals(state: &ClusterState) -> Option<CorrectionScope> {
    let withdrawals = &state.processing.withdrawals;
    let published_until_ms = state.archive.published_until_ms;
    let pending = withdrawals.entries.iter().map(|entry| &entry.pending_ms);
    let awaited = pending.filter(|pending_ms| pending_ms.end > pending_ms.start.max(published_until_ms));
    let from_ms = withdrawals
        .find_independent_from_ms(awaited.map(|pending_ms| pending_ms.start).min()?)
        .filter(|&from_ms| !is_distant(state, from_ms))
        .or(Some(published_until_ms).filter(|_| state.cluster_version >= 6))?;
    let is_beside = |running: &Correction| match *running.kind {
        CorrectionKind::Withdrawals => running.time_ms.start < from_ms && is_distant(state, running.time_ms.start),
        CorrectionKind::LateRecords(_) => is_distant(state, running.time_ms.start),
        _ => true,
    };
    (is_distant(state, withdrawals.find_pending_from_ms()?) && list_running(state).all(is_beside))
        .then_some(CorrectionScope::WithdrawalsFrom(from_ms))
}

/// Returns a preemptible correction that keeps the floor from `floor_target_ms`, unless an operator's change does too.
fn find_blocking_correction(state: &ClusterState, floor_target_ms: u64) -> Option<u64> {
    list_running(state)
        .find(|running| {
            state.processing.is_preemptible(running)
                && running.time_ms.start < state.processing.live.find_checkpoint(floor_target_ms).0
        })
        .filter(|_| find_requested_change(state).is_none())
        .map(|running| running.id)
}

/// Returns the checkpoint after the floor while the control state has too many sealed streams, and otherwise 0.
///
/// This applies only without an object store. With one, taps that keep restarting wait instead.
fn find_stream_excess_until_ms(state: &ClusterState) -> u64 {
    let next_checkpoint = state.processing.live.list_usable_checkpoints().nth(1);
    next_checkpoint
        .filter(|_| state.has_excess_streams())
        .map_or(0, |(time_ms, _)| time_ms)
}

/// Returns the newest checkpoint that is older than `retention_ms` in both wall time and event time.
///
/// Event time alone would expire everything at a final watermark years ahead, and wall time alone at a clock step.
fn find_expired_until_ms(state: &ClusterState, conditions: &Conditions, retention_ms: u64) -> u64 {
    let live = &state.processing.live;
    let expired = live.list_usable_checkpoints().rfind(|(time_ms, checkpoint)| {
        checkpoint.wall_time_ms + retention_ms <= conditions.expiry_time_ms
            && time_ms + retention_ms <= live.ready_until_ms
    });
    expired.map_or(0, |(time_ms, _)| time_ms)
}

impl Scheduler {
    pub fn new(config: EngineConfig, now: Instant) -> Self {
        let create_throttle = || Throttle::new(Duration::from_millis(config.correction_interval_ms), now);
        Self {
            late_throttle: create_throttle(),
            expired_throttle: create_throttle(),
            config,
            busy_at: now,
            last_advance: None,
            has_floor_waited: false,
            dry_run_unfinished_at: now,
            renewal: None,
            upload_wait: UploadWait::default(),
        }
    }

    pub fn choose_command(&mut self, state: &ClusterState, conditions: &Conditions) -> Option<ProcessingCommand> {
        let processing = &state.processing;
        let revision = state.processing.live.revision;
        if processing.live.spans.front().is_some_and(|span| span.is_ended) {
            self.busy_at = conditions.now;
        }
        if let Some(id) = self.find_abandoned_dry_run(state, conditions) {
            return Some(ProcessingCommand::DiscardDryRun { id });
        }
        if let Some(command) = self.abort_abandoned_cancellation(state, conditions.now) {
            return Some(command);
        }
        let excess_until_ms = self
            .find_excess_until_ms(state, conditions)
            .min(conditions.max_watermark_ms);
        let expired_until_ms = (conditions.log_retention_ms)
            .map_or(0, |retention_ms| find_expired_until_ms(state, conditions, retention_ms));
        let target_ms = match state.object_store.retention_ms {
            None => (expired_until_ms.max(excess_until_ms)).max(find_stream_excess_until_ms(state)),
            Some(retention_ms) => {
                // Version 1 of an hour waits for its late records, so their correction must not need the store.
                let local_target_ms = expired_until_ms
                    .min(state.archive.published_until_ms)
                    .max(excess_until_ms);
                if let Some(until_ms) = choose_local_floor(state, local_target_ms) {
                    self.last_advance = Some((conditions.now, processing.live.get_recovery_checkpoint().0));
                    return Some(ProcessingCommand::Manifest(ManifestCommand::Evict { until_ms }));
                }
                let forced_ms = self
                    .upload_wait
                    .find_forced_floor_ms(state, conditions, excess_until_ms);
                let stored_until_ms = find_expired_until_ms(state, conditions, retention_ms);
                if let Some(gap) = choose_gap(state, forced_ms, conditions.has_full_disk) {
                    self.last_advance = Some((conditions.now, processing.live.get_recovery_checkpoint().0));
                    return Some(ProcessingCommand::Manifest(ManifestCommand::AddGap(gap)));
                }
                // Work that delays a gap must not make the time before it expire.
                stored_until_ms.max(if state.can_add_gap() { 0 } else { forced_ms })
            }
        };
        // Retired taps close their last hour early, so only a watermark is known to be behind the cluster's clock.
        let target_ms = target_ms.min(conditions.max_watermark_ms);
        if let Some(floor_ms) = self.choose_floor(state, conditions, target_ms) {
            return Some(ProcessingCommand::Track {
                revision,
                change: TrackChange::AdvanceFloor { floor_ms },
            });
        }
        if let Some(id) = find_blocking_correction(state, target_ms).filter(|_| conditions.needs_space()) {
            return Some(ProcessingCommand::DiscardCorrection { id });
        }
        if processing.get_track_state() != TrackState::Replaying
            && let Some(scope) = self
                .choose_correction(state, conditions, target_ms)
                .or_else(|| self.choose_expired(state, conditions))
        {
            return Some(ProcessingCommand::StartCorrection(scope));
        }
        // A correction holds the floor back, so the checkpoints after it must free space for the log.
        let needs_space = conditions.needs_space() && !processing.list_spare_checkpoints().is_empty();
        needs_space.then_some(ProcessingCommand::Track {
            revision,
            change: TrackChange::DropSpareCheckpoints,
        })
    }

    /// Returns the command that ends a cancellation whose client no longer renews it.
    fn abort_abandoned_cancellation(&mut self, state: &ClusterState, now: Instant) -> Option<ProcessingCommand> {
        let (correction_id, cancellation) = state.find_cancellation()?;
        self.renewal.take_if(|(known, _)| *known != cancellation);
        let (_, renewed_at) = *self.renewal.get_or_insert((cancellation, now));
        let step = CancellationStep::Abort { id: cancellation.id };
        (now - renewed_at >= CANCELLATION_TIMEOUT)
            .then_some(ProcessingCommand::CancelCorrectionInSteps { correction_id, step })
    }

    /// Returns a dry run that has timed out, or that keeps an operator's correction from starting.
    fn find_abandoned_dry_run(&mut self, state: &ClusterState, conditions: &Conditions) -> Option<u64> {
        let now = conditions.now;
        let dry_run = list_running(state).find(|correction| correction.get_dry_run_id().is_some());
        if !dry_run.is_some_and(|dry_run| matches!(dry_run.phase, CorrectionPhase::Publishing)) {
            self.dry_run_unfinished_at = now;
        }
        let used_at = (conditions.dry_run_read_at.into_iter()).fold(self.dry_run_unfinished_at, Instant::max);
        dry_run?
            .get_dry_run_id()
            .filter(|_| find_requested_change(state).is_some() || now - used_at > DRY_RUN_TIMEOUT)
    }

    /// Returns the first time whose shed labels can be restored now.
    fn find_restorable_from_ms(&self, state: &ClusterState, conditions: &Conditions) -> Option<u64> {
        list_stale_policies(state)
            .first()
            .map(|(time_ms, _)| time_ms.start)
            .filter(|_| conditions.now - self.busy_at >= IDLE_DURATION && !conditions.needs_space())
    }

    fn choose_floor(&mut self, state: &ClusterState, conditions: &Conditions, target_ms: u64) -> Option<u64> {
        let late_from_ms = list_queued(state, false)
            .map(|late| late.slices_ms.start)
            .min()
            .filter(|_| !self.has_floor_waited);
        let requested_from_ms = find_requested_change(state).map(|(from_ms, _)| from_ms);
        let limits_ms = [
            late_from_ms,
            requested_from_ms,
            self.find_restorable_from_ms(state, conditions),
        ];
        let limit_ms = limits_ms.into_iter().flatten().fold(target_ms, u64::min);
        let (floor_ms, _) = state
            .processing
            .list_floor_candidates()
            .rfind(|&(time_ms, checkpoint)| {
                time_ms <= limit_ms
                    && !(checkpoint.is_evicted && conditions.is_loading_floor)
                    && state.may_advance_floor(time_ms, FloorCause::Schedule)
            })?;
        self.last_advance = Some((conditions.now, state.processing.live.get_recovery_checkpoint().0));
        self.has_floor_waited = false;
        Some(floor_ms)
    }

    /// Chooses a correction of the retained log. The floor should advance to `floor_target_ms`.
    fn choose_correction(
        &mut self,
        state: &ClusterState,
        conditions: &Conditions,
        floor_target_ms: u64,
    ) -> Option<CorrectionScope> {
        let ready_until_ms = state.processing.live.ready_until_ms;
        let closed_until_ms = get_closed_until_ms(ready_until_ms, &state.settings.join);
        let running_late: Vec<_> = list_running(state)
            .filter(|running| matches!(*running.kind, CorrectionKind::LateRecords(_)))
            .collect();
        // These records may interrupt other corrections, which then repeat their work for the same time.
        let is_urgent = |late: &LateBlocks| {
            let Some(hour_ms) = late.withheld_hour_ms else {
                return false;
            };
            hour_ms < closed_until_ms
                || (late.blocks.time_ms.end + 1..=state.processing.live.planned_until_ms)
                    .contains(&(hour_ms + HOUR_MS - CLOSING_LEAD_MS))
                || state.processing.late_blocks.len() > MAX_QUEUE_LENGTH
        };
        if running_late.len() < 2
            && !running_late.iter().any(|running| running.delays_publication(u64::MAX))
            && list_queued(state, false).any(is_urgent)
        {
            // Until a report waits for it, the correction also takes the previous hour, whose flows it would follow anyway.
            let is_before_close = state.processing.find_withheld_hour() >= Some(closed_until_ms);
            let takes_previous_hour =
                is_before_close && list_running(state).next().is_none() && find_requested_change(state).is_none();
            return select_late_blocks(state, |late| {
                is_urgent(late) || takes_previous_hour && late.blocks.time_ms.start + HOUR_MS >= closed_until_ms
            });
        }
        let is_idle = list_running(state).next().is_none();
        let local_floor_ms = state.processing.local_floor_ms;
        let requested = find_requested_change(state).map(|(_, scope)| scope);
        let mut unchanged_from_ms = 0;
        // Records that replace withdrawn ones follow the withdrawal, so that no version has both.
        if requested == Some(CorrectionScope::Withdrawals) {
            // Like urgent late records, a withdrawal that delays a report interrupts a reclassification.
            let delays_report = find_hour_awaiting_withdrawal(state).is_some_and(|hour_ms| hour_ms < closed_until_ms);
            if let Some(scope) = select_awaited_withdrawals(state).filter(|_| delays_report) {
                return Some(scope);
            }
            let can_start = list_running(state).all(|running| {
                match *running.kind {
                    CorrectionKind::Policies(_) => delays_report || state.processing.is_preemptible(running),
                    // It may wait for the object store, or for hours.
                    CorrectionKind::LateRecords(_) => {
                        delays_report && is_distant(state, running.time_ms.start)
                            || running.time_ms.end <= local_floor_ms
                                && state.processing.withdrawals.find_pending_from_ms() >= Some(local_floor_ms)
                    }
                    _ => false,
                }
            });
            if can_start || state.processing.withdrawals.find_pending_from_ms() >= Some(local_floor_ms) {
                return requested.filter(|_| can_start);
            }
            // While the withdrawals wait for the object store, later time that the nodes have is still corrected.
            let entries = state.processing.withdrawals.entries.iter();
            let pending = entries
                .map(|entry| &entry.pending_ms)
                .filter(|time_ms| !time_ms.is_empty());
            unchanged_from_ms = pending.fold(local_floor_ms, |end_ms, time_ms| end_ms.max(time_ms.end));
        }
        let read_until_ms = list_running(state)
            .filter(|running| !state.processing.is_preemptible(running))
            .map(|running| {
                running
                    .get_stage()
                    .map_or(running.get_joined_until_ms(), |stage| stage.plan.time_ms.end)
            });
        // Recent hours do not wait for a correction that reads the object store.
        let min_start_ms = match running_late[..] {
            [] => Some(0),
            [running] if running.get_joined_until_ms() < local_floor_ms => Some(local_floor_ms),
            _ => None,
        };
        if let Some(min_start_ms) = min_start_ms
            && conditions.now >= self.late_throttle.get_deadline()
            && let Some(scope) = self.select_complete_hours(
                state,
                conditions,
                read_until_ms.fold(min_start_ms.max(unchanged_from_ms), u64::max),
            )
        {
            self.late_throttle.record_event(conditions.now);
            return Some(scope);
        }
        if !is_idle || requested.is_some() {
            return requested.filter(|_| is_idle);
        }
        if let Some(scope) = select_late_blocks(state, |late| {
            late.slices_ms.start < floor_target_ms || conditions.has_full_disk
        }) {
            self.has_floor_waited = floor_target_ms > state.processing.live.get_floor().0;
            return Some(scope);
        }
        self.find_restorable_from_ms(state, conditions)
            .map(|_| CorrectionScope::Policies)
    }

    /// Selects the hours from `from_ms` on whose late records have stopped arriving, or have waited long enough.
    fn select_complete_hours(
        &self,
        state: &ClusterState,
        conditions: &Conditions,
        from_ms: u64,
    ) -> Option<CorrectionScope> {
        let wall_time_ms = conditions.wall_time_ms;
        let mut hours = BTreeMap::<u64, Vec<&LateBlocks>>::new();
        list_queued(state, false).for_each(|late| hours.entry(late.blocks.time_ms.start).or_default().push(late));
        let has_observed_pause =
            conditions.quorum_duration >= Duration::from_millis(self.config.correction_interval_ms / 2);
        let is_complete = |late: &&LateBlocks| {
            has_sender_finished(state, late)
                || has_observed_pause && has_stopped_arriving(state, late, &self.config, wall_time_ms)
        };
        let open_hour_ms = get_closed_until_ms(state.processing.live.ready_until_ms, &state.settings.join);
        let is_open_hour_late =
            list_queued(state, false).any(|late| late.withheld_hour_ms.is_some() && !is_complete(&late));
        // The correction before the open hour's close takes these too, so the log between them is scanned only once.
        let can_wait = |late: &&LateBlocks| {
            is_open_hour_late
                && late.blocks.time_ms.start + HOUR_MS >= open_hour_ms
                && !has_sender_finished(state, late)
                && wall_time_ms.abs_diff(*late.queued_at_ms.start())
                    < self.config.correction_interval_ms * 2 * MAX_DEBOUNCE_FACTOR
        };
        hours.retain(|_, queued| {
            // An open hour has no version that would be out of date.
            let is_overdue =
                |late: &&LateBlocks| late.withheld_hour_ms.is_none() && self.is_overdue(late, wall_time_ms);
            (queued.iter().all(is_complete) || queued.iter().any(is_overdue))
                && !queued.iter().all(can_wait)
                && queued.iter().all(|late| late.slices_ms.start >= from_ms)
        });
        select_late_blocks(state, |late| hours.contains_key(&late.blocks.time_ms.start))
    }

    fn is_overdue(&self, late: &LateBlocks, wall_time_ms: u64) -> bool {
        wall_time_ms.abs_diff(*late.queued_at_ms.start()) >= self.config.correction_interval_ms * MAX_DEBOUNCE_FACTOR
    }

    fn choose_expired(&mut self, state: &ClusterState, conditions: &Conditions) -> Option<CorrectionScope> {
        let processing = &state.processing;
        let queued = Vec::from_iter(list_queued(state, true));
        let has_masks = processing
            .withdrawals
            .entries
            .iter()
            .any(|withdrawal| withdrawal.is_mask_pending);
        if processing.corrections.iter().any(|running| running.is_expired()) || (queued.is_empty() && !has_masks) {
            return None;
        }
        let closed_until_ms = get_closed_until_ms(processing.live.ready_until_ms, &state.settings.join);
        let delays_publication = queued
            .iter()
            .any(|late| late.withheld_hour_ms.is_some_and(|hour_ms| hour_ms < closed_until_ms));
        if (has_masks && queued.is_empty()) || delays_publication || conditions.has_full_disk {
            return Some(CorrectionScope::ExpiredRecords);
        }
        // Records that are sent together, also by several taps, must be in one correction to meet each other.
        let is_complete = conditions.quorum_duration >= Duration::from_millis(self.config.correction_interval_ms)
            && queued.iter().all(|late| {
                conditions.wall_time_ms.abs_diff(*late.queued_at_ms.end()) >= self.config.correction_interval_ms
            });
        let is_due = (is_complete || queued.iter().any(|late| self.is_overdue(late, conditions.wall_time_ms)))
            && conditions.now >= self.expired_throttle.get_deadline();
        is_due
            .then(|| self.expired_throttle.record_event(conditions.now))
            .map(|()| CorrectionScope::ExpiredRecords)
            .or(has_masks.then_some(CorrectionScope::Masks))
    }

    /// Returns the oldest checkpoint that releases enough of the log to bring every node within its disk budget.
    fn find_excess_until_ms(&self, state: &ClusterState, conditions: &Conditions) -> u64 {
        let live = &state.processing.live;
        let (recovery_ms, _) = live.get_recovery_checkpoint();
        let is_deleting = self.last_advance.is_some_and(|(advanced_at, checkpoint_ms)| {
            conditions.now - advanced_at < DELETION_DURATION && checkpoint_ms == recovery_ms
        });
        if conditions.excess_bytes == 0 || is_deleting {
            return 0;
        }
        let released_bytes =
            (conditions.excess_bytes * state.membership.assignment.len() as u64).div_ceil(COPY_COUNT as u64);
        let required_bytes = state.processing.get_local_floor().1.planned_bytes + released_bytes;
        let sufficient = live
            .list_restart_checkpoints()
            .find(|(_, checkpoint)| checkpoint.planned_bytes >= required_bytes);
        sufficient.map_or(recovery_ms, |(time_ms, _)| time_ms)
    }
}
