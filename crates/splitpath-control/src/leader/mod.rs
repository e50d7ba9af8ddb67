//! The tasks and request handlers of the Raft leader.

pub mod detector;
pub mod diagnostics;
pub mod handlers;
pub mod reachability;
mod resignation;
pub mod voters;

use crate::bootstrap;
use crate::recovery::force::create_recovery_commands;
use crate::recovery::read_voter_state;
use crate::service::{ControlService, commit_command};
use openraft::async_runtime::WatchReceiver;
use openraft::{ReadPolicy, ServerState};
use splitpath_record::OLDEST_PEER_VERSION;
use splitpath_runtime::{RetryPolicy, WorkClass};
use splitpath_state::Command;

/// Runs the leader's tasks during each term in which this node leads. Returns when Raft has stopped.
pub async fn run_leader_tasks(service: &ControlService) -> anyhow::Result<()> {
    let mut metrics = service.raft.server_metrics();
    loop {
        let Ok(current) = metrics.wait_until(|metrics| metrics.state == ServerState::Leader).await else {
            service.raft.is_initialized().await?;
            anyhow::bail!("Raft has stopped");
        };
        tokio::select! {
            biased;
            _ = metrics.wait_until(|metrics| metrics.state != current.state || metrics.vote != current.vote) => {}
            () = lead_term(service, current.vote.leader_id.term) => {}
        }
    }
}

async fn lead_term(service: &ControlService, term: u64) {
    let mut backoff = RetryPolicy::BACKGROUND.create_backoff();
    while service.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_err() {
        backoff.wait_after_failure().await;
    }
    tracing::info!(term, "this node is the leader");
    while !service.get_applied_state().is_usable() {
        if let Err(error) = initialize_state(service).await {
            tracing::warn!("cannot initialize the cluster: {error:#}");
            backoff.wait_after_failure().await;
        }
    }
    futures::join!(
        detector::detect_failures(service, term),
        voters::maintain_voters(service),
        voters::detect_stalled_voters(service),
        reachability::resign_if_partitioned(service),
        resignation::resign_on_disk_failure(service)
    );
}

/// Commits the next step of the conversion of an earlier release's state, or else the first state of a new cluster.
async fn initialize_state(service: &ControlService) -> anyhow::Result<()> {
    let state = service.get_applied_state();
    if state.is_initialized() {
        tracing::info!(
            "converting the control state of cluster version {}",
            state.cluster_version
        );
        return commit_command(service, Command::RaiseClusterVersion(OLDEST_PEER_VERSION)).await;
    }
    let legacy_log = service.applied.borrow().legacy_log.clone();
    if !legacy_log.is_empty() {
        let mut state = service
            .environment
            .run_blocking(WorkClass::Io, move || legacy_log.convert_state())
            .await?;
        tracing::info!("converting the control state of cluster version 1");
        // A restore has made this node the only voter, and its commands were rejected because they preceded this state.
        let local = read_voter_state(service).await?;
        if local.is_restored && local.group.voter_ids().count() == 1 {
            // The operator has just confirmed this clock.
            let wall_time_ms = service.environment.host.get_wall_time_ms();
            for command in create_recovery_commands(service, local.to_backup_source(), wall_time_ms)? {
                command.apply_to(&mut state)??;
            }
        }
        return commit_command(service, Command::InstallState(state.encode_snapshot())).await;
    }
    bootstrap::initialize_state(service).await
}
