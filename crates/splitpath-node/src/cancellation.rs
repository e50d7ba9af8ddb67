//! The client's side of the cancellation of withdrawals.

use crate::withdrawal::PREVIEW_TIMEOUT;
use anyhow::{Context, Result, ensure};
use splitpath_control::{ControlClient, ControlError};
use splitpath_engine::PreviewWithdrawal;
use splitpath_state::processing::{CANCELLATION_TIMEOUT, CancellationStep, ProcessingCommand, Revision};
use splitpath_state::{ClusterState, Command, Rejection};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The time in which the live taps must save their backlog.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(35);

/// Cancels the correction `correction_id` and its withdrawals, unless a tap has received records in their ranges since.
pub async fn cancel_withdrawals(client: &ControlClient, correction_id: Revision) -> Result<()> {
    let create_command = |step| Command::Processing(ProcessingCommand::CancelCorrectionInSteps { correction_id, step });
    let prepare_cancellation = || client.propose(create_command(CancellationStep::Prepare));
    let mut prepared_id = None;
    let commit_cancellation = async {
        loop {
            prepare_cancellation().await?;
            let state = client.fetch_state().await?;
            let Some((_, prepared)) = state.find_cancellation() else {
                continue;
            };
            let id = *prepared_id.insert(prepared.id);
            if !check_no_replacements(client, &state, correction_id).await? {
                continue;
            }
            let epoch_sum = state.sum_withdrawn_epochs(correction_id);
            match client
                .propose_once(create_command(CancellationStep::Commit { id, epoch_sum }))
                .await
            {
                Err(error)
                    if matches!(
                        error.downcast_ref(),
                        Some(ControlError::Rejected(Rejection::Conflict(_)))
                    ) => {}
                result => return result,
            }
        }
    };
    let renew_periodically = async {
        loop {
            sleep(CANCELLATION_TIMEOUT / 4).await;
            _ = prepare_cancellation().await;
        }
    };
    let result = tokio::select! {
        biased;
        result = commit_cancellation => result,
        never = renew_periodically => never,
    };
    if let Some(id) = prepared_id.filter(|_| result.is_err()) {
        // If this fails, the leader aborts the cancellation.
        _ = timeout(
            CANCELLATION_TIMEOUT,
            client.propose(create_command(CancellationStep::Abort { id })),
        )
        .await;
    }
    result
}

/// Returns false if a tap's stream or the cancellation of `state` has ended meanwhile.
async fn check_no_replacements(client: &ControlClient, state: &ClusterState, correction_id: Revision) -> Result<bool> {
    for withdrawal in state.list_applied_withdrawals(correction_id) {
        let name = &state.streams.taps[&withdrawal.tap].name;
        let is_paused = timeout(
            BACKLOG_TIMEOUT,
            splitpath_tap::wait_for_pause(client, state, withdrawal.tap),
        )
        .await
        .ok()
        .with_context(|| format!("live tap {name:?} is behind or awaits a template, and holds unsaved records"))??;
        if !is_paused {
            return Ok(false);
        }
        let hours = client
            .call_any(&PreviewWithdrawal(withdrawal.clone()), PREVIEW_TIMEOUT)
            .await??;
        ensure!(
            hours.is_empty(),
            "the tap has saved further records in the withdrawn range, which could count twice after a cancellation; \
             send the records again instead"
        );
    }
    Ok(true)
}
