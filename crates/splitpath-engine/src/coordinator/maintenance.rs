//! Decides when past event time is repeated, and when it leaves retention.

use super::Coordinator;
use super::throttle::Throttle;
use crate::services::Retry;
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{Cause, ProcessingCommand, TrackChange, get_closed_until_ms};
use splitpath_control::state::streams::COPY_COUNT;
use splitpath_record::time::format_time;
use std::time::Duration;
use tokio::time::Instant;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The CPU counts as free once no commit of the live track has been outstanding for this long.
const IDLE_DURATION: Duration = Duration::from_secs(1);
/// The time in which nodes delete what a new floor releases, and report their new disk usage.
const DELETION_DURATION: Duration = Duration::from_secs(10);

/// A finished dry run is discarded after this long, in case its client has been killed.
const DRY_RUN_TIMEOUT: Duration = Duration::from_secs(120);

struct Maintainer<'a> {
    coordinator: &'a Coordinator,
    late_throttle: Throttle,
    /// When the live track last had an outstanding commit.
    busy_at: Instant,
    /// The time of the last advance of the floor, and the recovery checkpoint then.
    last_advance: Option<(Instant, u64)>,
    /// The floor has already waited for one correction of late records. It does not wait for a second one.
    has_floor_waited: bool,
    /// The last time at which there was no finished dry run.
    dry_run_unfinished_at: Instant,
}

impl Coordinator {
    pub(super) async fn maintain_live_track(&self) {
        let late_throttle = Throttle::new(Duration::from_millis(self.services.config.correction_interval_ms));
        let mut maintainer = Maintainer {
            coordinator: self,
            late_throttle,
            busy_at: Instant::now(),
            last_advance: None,
            has_floor_waited: false,
            dry_run_unfinished_at: Instant::now(),
        };
        let mut states = self.services.control.subscribe();
        let mut retry = Retry::new(&self.services, "scheduling corrections and retention".to_owned());
        loop {
            let state = states.borrow_and_update().clone();
            if state.processing.live.spans.front().is_some_and(|span| span.is_ended) {
                maintainer.busy_at = Instant::now();
            }
            let revision = state.processing.live.revision;
            let command = match maintainer.find_abandoned_dry_run(&state) {
                Some(id) => Some(ProcessingCommand::DiscardDryRun { id }),
                None => maintainer.choose_change(&state).map(|change| ProcessingCommand::Track { revision, change }),
            };
            if let Some(command) = command.or_else(|| self.find_spare_checkpoints(&state)) {
                retry.check_result(self.services.propose_command(command).await).await;
            }
            if let Ok(Err(_)) = tokio::time::timeout(TICK_INTERVAL, states.changed()).await {
                return;
            }
        }
    }

    /// A correction holds the floor back while both tracks add checkpoints, so these must free space for the log.
    fn find_spare_checkpoints(&self, state: &ClusterState) -> Option<ProcessingCommand> {
        let (processing, inventories) = (&state.processing, self.inventories.borrow());
        let correction = processing.correction.as_ref().filter(|_| inventories.get_excess_bytes() > 0)?;
        let is_full = inventories.has_full_disk();
        // Until a node is full, only checkpoints that will be discarded anyway are dropped, so retention loses nothing.
        let outgoing = processing.find_outgoing_track()?;
        let until_ms = if is_full { u64::MAX } else { correction.track.get_recovery_checkpoint().0 };
        let track = std::iter::once(outgoing).chain(processing.list_tracks().filter(|_| is_full)).find(|track| {
            processing.list_spare_checkpoints(track).first().is_some_and(|&time_ms| time_ms <= until_ms)
        })?;
        let change = TrackChange::DropSpareCheckpoints { until_ms };
        Some(ProcessingCommand::Track { revision: track.revision, change })
    }
}

/// Returns the first time that an operator's command has made stale.
fn find_requested_from_ms(state: &ClusterState) -> Option<u64> {
    let causes = [Cause::ChangedRules, Cause::Withdrawal].into_iter();
    causes.filter_map(|cause| state.processing.live.get_stale_from_ms(cause)).min()
}

impl Maintainer<'_> {
    /// Returns a dry run that has timed out, or that keeps a reclassification from starting.
    fn find_abandoned_dry_run(&mut self, state: &ClusterState) -> Option<u64> {
        let dry_run = state.processing.correction.as_ref().filter(|correction| correction.dry_run.is_some());
        if !dry_run.is_some_and(|dry_run| dry_run.is_caught_up(state)) {
            self.dry_run_unfinished_at = Instant::now();
        }
        let is_blocking = find_requested_from_ms(state).is_some();
        Some(dry_run?.dry_run.as_ref()?.id)
            .filter(|_| is_blocking || self.dry_run_unfinished_at.elapsed() > DRY_RUN_TIMEOUT)
    }

    fn choose_change(&mut self, state: &ClusterState) -> Option<TrackChange> {
        let live = &state.processing.live;
        // Only the next report's hour justifies a rewind, so that continual late records cause at most one for each hour.
        if let Some(withholding) = live.withholding
            && withholding.hour_ms <= state.archive.published_until_ms
            && withholding.hour_ms < get_closed_until_ms(live.ready_until_ms, &state.settings.join)
        {
            tracing::info!(
                from = format_time(withholding.from_ms),
                "joining late records before the hour is published"
            );
            return Some(TrackChange::Rewind { from_ms: withholding.from_ms });
        }
        // Retired taps close their last hour early, so only a watermark is known to be behind the cluster's clock.
        let watermarks_ms = self.coordinator.inventories.borrow().get_saved_input(state).watermarks_ms;
        let target_ms = self.find_expired_until_ms(state).max(self.find_excess_until_ms(state));
        let target_ms = target_ms.min(watermarks_ms.into_values().max().unwrap_or(0));
        let late_from_ms = live.get_stale_from_ms(Cause::LateRecords);
        let expiring_from_ms = late_from_ms.filter(|&from_ms| from_ms < target_ms && !self.has_floor_waited);
        let changed_from_ms = find_requested_from_ms(state);
        let shed_from_ms =
            live.get_stale_from_ms(Cause::ShedLabels).filter(|_| self.busy_at.elapsed() >= IDLE_DURATION);
        let due_from_ms = late_from_ms.filter(|_| {
            Instant::now() >= self.late_throttle.get_deadline() || self.coordinator.inventories.borrow().has_full_disk()
        });
        let from_ms = [expiring_from_ms, changed_from_ms, shed_from_ms].into_iter().flatten().min();

        let limit_ms = from_ms.unwrap_or(u64::MAX).min(target_ms);
        if let Some((floor_ms, _)) = state.processing.list_floor_candidates().rfind(|&(time_ms, _)| time_ms <= limit_ms)
        {
            self.last_advance = Some((Instant::now(), live.get_recovery_checkpoint().0));
            self.has_floor_waited = false;
            let excess_bytes = self.coordinator.inventories.borrow().get_excess_bytes();
            tracing::info!(floor = format_time(floor_ms), excess_bytes, "advancing the retention floor");
            return Some(TrackChange::AdvanceFloor { floor_ms });
        }
        // Checkpoints that were planned after a late record arrived cannot be the floor until they are recomputed.
        let blocking_from_ms = late_from_ms.filter(|&from_ms| from_ms < target_ms);
        let from_ms = [from_ms, due_from_ms, blocking_from_ms].into_iter().flatten().min();
        let from_ms = from_ms.filter(|_| state.processing.correction.is_none() && live.republication.is_none())?;
        self.has_floor_waited = blocking_from_ms.is_some();
        if due_from_ms.is_some() {
            self.late_throttle.record_event();
        }
        tracing::info!(from = format_time(from_ms), causes = ?live.stale_times_ms.keys(), "starting a correction");
        Some(TrackChange::StartCorrection { from_ms })
    }

    /// Returns the newest checkpoint that is older than the retention period in both wall time and event time.
    ///
    /// Event time alone would expire everything at a final watermark years ahead, and wall time alone at a clock step.
    fn find_expired_until_ms(&self, state: &ClusterState) -> u64 {
        let (services, live) = (&self.coordinator.services, &state.processing.live);
        let (retention_ms, now_ms) = (services.config.retention_ms, services.environment.host.get_wall_time_ms());
        let expired = live.list_usable_checkpoints().rfind(|(time_ms, checkpoint)| {
            checkpoint.wall_time_ms + retention_ms <= now_ms && time_ms + retention_ms <= live.ready_until_ms
        });
        expired.map_or(0, |(time_ms, _)| time_ms)
    }

    /// Returns the oldest checkpoint that releases enough of the log to bring every node within its disk budget.
    fn find_excess_until_ms(&self, state: &ClusterState) -> u64 {
        let live = &state.processing.live;
        let (recovery_ms, _) = live.get_recovery_checkpoint();
        let is_deleting = self.last_advance.is_some_and(|(advanced_at, checkpoint_ms)| {
            advanced_at.elapsed() < DELETION_DURATION && checkpoint_ms == recovery_ms
        });
        let excess_bytes = self.coordinator.inventories.borrow().get_sustained_excess_bytes();
        if excess_bytes == 0 || is_deleting {
            return 0;
        }
        let released_bytes = (excess_bytes * state.membership.assignment.len() as u64).div_ceil(COPY_COUNT as u64);
        let required_bytes = live.get_floor().1.planned_bytes + released_bytes;
        let sufficient =
            live.list_usable_checkpoints().find(|(_, checkpoint)| checkpoint.planned_bytes >= required_bytes);
        sufficient.map_or(recovery_ms, |(time_ms, _)| time_ms)
    }
}
