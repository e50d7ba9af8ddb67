//! Proposes what the scheduling decisions call for.

mod decisions;
mod quorum_period;
#[cfg(test)]
mod tests;

use super::Coordinator;
use crate::services::Retry;
use anyhow::Result;
use decisions::{Conditions, Scheduler};
use quorum_period::QuorumPeriod;
use splitpath_record::time::format_time;
use splitpath_state::ClusterState;
use splitpath_state::processing::{ManifestCommand, ProcessingCommand, TrackChange};
use std::time::Duration;
use tokio::time::Instant;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// How long the floor waits for the proofs to store the evidence of its batches. One that is unavailable leaves a gap.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(30);

impl Coordinator {
    pub(super) async fn run_scheduler(&self) {
        let mut scheduler = Scheduler::new(self.services.config.clone(), Instant::now());
        let mut quorum_period = QuorumPeriod::new(Instant::now());
        let mut states = self.services.control.subscribe();
        let mut retry = Retry::new(&self.services, "scheduling corrections and retention".to_owned());
        loop {
            let state = states.borrow_and_update().clone();
            let conditions = self.observe_conditions(&state, &mut quorum_period);
            let command = scheduler.choose_command(&state, &conditions);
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
                    ProcessingCommand::StartCorrection(scope) => tracing::info!(?scope, "starting a correction"),
                    _ => {}
                }
                let result = self.propose_decision(&state, command).await;
                drop(state);
                retry.check_result(result).await;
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

    /// Proposes `command`, which was chosen for `state`. A new floor that is evicted gets its position back.
    async fn propose_decision(&self, state: &ClusterState, mut command: ProcessingCommand) -> Result<()> {
        if let ProcessingCommand::Track {
            revision,
            change: TrackChange::AdvanceFloor { floor_ms },
        } = command
            && let checkpoint = &state.processing.live.checkpoints[&floor_ms]
            && let Some(manifest) = checkpoint.manifest.as_ref().filter(|_| checkpoint.is_evicted)
        {
            command = ProcessingCommand::Manifest(ManifestCommand::AdvanceFloor {
                revision,
                floor_ms,
                position: self.services.storage.read_manifest(manifest).await?.position,
            });
        }
        Ok(self.services.propose_command(command).await??)
    }

    fn observe_conditions(&self, state: &ClusterState, quorum_period: &mut QuorumPeriod) -> Conditions {
        let inventories = self.inventories.borrow();
        let now = Instant::now();
        Conditions {
            now,
            quorum_duration: quorum_period.measure_duration(now, self.services.control.get_quorum_age()),
            wall_time_ms: self.get_cluster_time_ms(),
            expiry_time_ms: self.get_expiry_time_ms(),
            excess_bytes: inventories.get_sustained_excess_bytes(),
            has_full_disk: inventories.has_full_disk(),
            max_watermark_ms: inventories
                .get_saved_input(state)
                .watermarks_ms
                .into_values()
                .max()
                .unwrap_or(0),
        }
    }
}
