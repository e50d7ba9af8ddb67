//! Proposes what the scheduling decisions call for.

mod decisions;
mod eviction;
pub(super) mod log_retention;
mod quorum_period;
#[cfg(test)]
mod tests;

use super::Coordinator;
use crate::services::{Retry, spawn_task};
use decisions::{Conditions, Scheduler};
use quorum_period::QuorumPeriod;
use splitpath_record::SequenceSet;
use splitpath_record::time::format_time;
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlockSelection, LogGap, ManifestCommand, ProcessingCommand, TrackChange};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// How long the floor waits for the proofs to store the evidence of its batches. One that is unavailable leaves a gap.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// Of the batches of one stream that a gap leaves on the nodes. It bounds the Raft state.
const MAX_KEPT_RANGE_COUNT: usize = 4;
const FLOOR_RETRY_INTERVAL: Duration = Duration::from_secs(5);

impl Coordinator {
    pub(super) async fn run_scheduler(&self) {
        let log_retention_ms = watch::Sender::new(None);
        tokio::select! {
            biased;
            () = log_retention::track_log_retention(&self.services, &log_retention_ms) => {}
            () = self.propose_scheduled_commands(&log_retention_ms) => {}
        }
    }

    async fn propose_scheduled_commands(&self, log_retention_ms: &watch::Sender<Option<u64>>) {
        let mut scheduler = Scheduler::new(self.services.config.clone(), Instant::now());
        let mut quorum_period = QuorumPeriod::new(Instant::now());
        let mut states = self.services.control.subscribe();
        let mut retry = Retry::new(&self.services, "scheduling corrections and retention".to_owned());
        let mut floor_task: Option<AbortOnDropHandle<()>> = None;
        loop {
            let state = states.borrow_and_update().clone();
            floor_task.take_if(|task| task.is_finished());
            let conditions = Conditions {
                log_retention_ms: *log_retention_ms.borrow(),
                ..self.observe_conditions(&state, &mut quorum_period, floor_task.is_some())
            };
            let mut command = scheduler.choose_command(&state, &conditions);
            if let Some(ProcessingCommand::Manifest(ManifestCommand::AddGap(gap))) = &mut command {
                let prepared = tokio::time::timeout(EVIDENCE_TIMEOUT, self.prepare_gap(&state, gap)).await;
                command.take_if(|_| prepared.is_err());
            }
            if let Some(command) = command {
                match &command {
                    ProcessingCommand::Track {
                        change: TrackChange::AdvanceFloor { floor_ms },
                        ..
                    } => {
                        tracing::info!(
                            floor = format_time(*floor_ms),
                            conditions.excess_bytes,
                            "advancing the retention floor"
                        );
                        _ = tokio::time::timeout(EVIDENCE_TIMEOUT, self.save_proofs(Default::default())).await;
                    }
                    ProcessingCommand::Manifest(ManifestCommand::Evict { until_ms }) => {
                        tracing::info!(
                            until = format_time(*until_ms),
                            conditions.excess_bytes,
                            "evicting the log"
                        );
                    }
                    ProcessingCommand::StartCorrection(scope) => tracing::info!(?scope, "starting a correction"),
                    _ => {}
                }
                let task = self.spawn_floor_change(&state, &command);
                drop(state);
                if task.is_some() {
                    floor_task = task;
                    continue;
                }
                let outcome = self.services.propose_command(command).await;
                retry.check_result(outcome.and_then(|outcome| Ok(outcome?))).await;
            } else {
                drop(state);
                retry.check_result(Ok(())).await;
            }
            let delay = self.services.environment.host.align_delay(TICK_INTERVAL);
            if let Ok(Err(_)) = tokio::time::timeout(delay, states.changed()).await {
                return;
            }
        }
    }

    /// Removes from `gap` the batches that correctable time before it needs. Nodes delete only their blocks of the gap.
    async fn prepare_gap(&self, state: &ClusterState, gap: &mut LogGap) {
        self.save_proofs(Default::default()).await;
        let time_ms = state.processing.live.get_floor().0..gap.time_ms.start + state.settings.join.get_lookahead_ms();
        let unreadable_ms = state.list_unreadable_times();
        for (&stream, sequences) in &mut gap.batches {
            let selection = BlockSelection {
                stream,
                sequences: sequences.clone(),
                time_ms: time_ms.clone(),
            };
            let indexes = self.fetch_divided_index(state, selection, u64::MAX).await;
            let extents = indexes.into_iter().flat_map(|(_, index)| index);
            let needed = extents.filter(|(slice_ms, _)| !unreadable_ms.contains(*slice_ms));
            let needed = SequenceSet::from_iter(needed.map(|(_, extent)| extent.sequences));
            *sequences = sequences.difference(&needed.limit_range_count(MAX_KEPT_RANGE_COUNT));
        }
        let [from, to] = [gap.time_ms.start, gap.time_ms.end].map(format_time);
        tracing::warn!(
            from,
            to,
            "a disk is full, so the log is deleted before the object store has it"
        );
    }

    /// Starts a task that proposes `command`, if that makes an evicted checkpoint the floor. Its position must be read from
    /// the object store first, and no other decision may wait for that.
    fn spawn_floor_change(&self, state: &ClusterState, command: &ProcessingCommand) -> Option<AbortOnDropHandle<()>> {
        let &ProcessingCommand::Track {
            revision,
            change: TrackChange::AdvanceFloor { floor_ms },
        } = command
        else {
            return None;
        };
        let checkpoint = Some(state.processing.live.checkpoints[&floor_ms].clone()).filter(|floor| floor.is_evicted)?;
        let services = self.services.clone();
        Some(spawn_task(async move {
            let change_floor = async {
                let command = ManifestCommand::AdvanceFloor {
                    revision,
                    floor_ms,
                    position: services.storage.read_position(&checkpoint).await?,
                };
                anyhow::Ok(services.propose_command(ProcessingCommand::Manifest(command)).await??)
            };
            if let Err(error) = change_floor.await {
                tracing::info!("cannot advance the retention floor: {error:#}");
                tokio::time::sleep(FLOOR_RETRY_INTERVAL).await;
            }
        }))
    }

    fn observe_conditions(
        &self,
        state: &ClusterState,
        quorum_period: &mut QuorumPeriod,
        is_loading_floor: bool,
    ) -> Conditions {
        let inventories = self.inventories.borrow();
        let now = Instant::now();
        Conditions {
            now,
            quorum_duration: quorum_period.measure_duration(now, self.services.control.get_quorum_age()),
            wall_time_ms: self.get_cluster_time_ms(),
            expiry_time_ms: self.get_expiry_time_ms(),
            excess_bytes: inventories.get_sustained_excess_bytes(),
            has_full_disk: inventories.has_full_disk(),
            has_nearly_full_disk: inventories.list_disk_usages().any(|usage| usage.is_nearly_full()),
            is_loading_floor,
            log_retention_ms: None,
            dry_run_read_at: *self.dry_run_read_at.lock(),
            max_watermark_ms: inventories
                .get_saved_input(state)
                .watermarks_ms
                .into_values()
                .max()
                .unwrap_or(0),
        }
    }
}
