//! A standby leader: a dedicated voter that answers the long polls of a group of nodes from its own Raft log, and
//! forwards their heartbeats and commits. The leader's request rate then does not grow with the cluster.

use crate::protocol::{ForwardHeartbeats, ForwardProposals, GroupProposal, POLL_DURATION};
use crate::raft::ApplyOutcome;
use crate::service::ControlService;
use anyhow::{Result, ensure};
use splitpath_runtime::{Request, Router};
use splitpath_state::Command;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

const FORWARD_INTERVAL: Duration = Duration::from_millis(250);
/// A standby refuses polls once the leader has confirmed nothing for this long. Its group then polls the leader.
const LEASE_DURATION: Duration = Duration::from_millis(1250);
const MAX_FORWARDED_COMMAND_COUNT: usize = 256;

type Proposal = (Command, oneshot::Sender<ApplyOutcome>);

/// Registers the handler of [`GroupProposal`], and returns the task that forwards those proposals.
pub fn start_proposal_forwarding(
    service: &Arc<ControlService>,
    router: &Router,
) -> impl Future<Output = Result<()>> + use<> {
    let (sender, proposals) = mpsc::channel(MAX_FORWARDED_COMMAND_COUNT);
    service.register_handler(router, move |service, request: Request<GroupProposal>| {
        let sender = sender.clone();
        async move {
            ensure!(
                service.find_represented_leader().is_some(),
                "this node is not a standby leader"
            );
            let (responder, outcome) = oneshot::channel();
            sender.send((request.header.0, responder)).await?;
            Ok(Ok(outcome.await?))
        }
    });
    forward_proposals(service.clone(), proposals)
}

/// Each request carries the proposals that arrived during the previous one. After a failure, their nodes ask the leader.
async fn forward_proposals(service: Arc<ControlService>, mut proposals: mpsc::Receiver<Proposal>) -> Result<()> {
    let mut batch = Vec::new();
    while proposals.recv_many(&mut batch, MAX_FORWARDED_COMMAND_COUNT).await > 0 {
        let (commands, responders): (_, Vec<_>) = batch.drain(..).unzip();
        let outcomes = service
            .locator
            .call_leader(&ForwardProposals(commands), Duration::ZERO)
            .await;
        for (responder, outcome) in responders.into_iter().zip(outcomes.unwrap_or_default()) {
            drop(responder.send(outcome));
        }
    }
    Ok(())
}

/// Forwards heartbeats and renews `standby_lease`, whenever this node is a dedicated voter.
pub async fn forward_heartbeats(service: &ControlService) -> Result<()> {
    let mut states = service.applied.clone();
    let own_id = service.node.id;
    while states
        .wait_for(|applied| applied.state.membership.dedicated_voters.contains(&own_id))
        .await
        .is_ok()
    {
        let sent_at = Instant::now();
        // The Raft log of a former voter ends before the command that releases it.
        let is_dedicated = service.state.borrow().membership.dedicated_voters.contains(&own_id);
        if is_dedicated && !service.raft.is_leader() {
            let request = ForwardHeartbeats(service.heartbeats.take_nodes());
            if let Ok((leader, version)) = service.locator.call_leader(&request, Duration::ZERO).await {
                // A standby whose Raft log is stuck must not keep its group on an old state.
                let catch_up = states.wait_for(|applied| applied.state.version >= version);
                if timeout(POLL_DURATION, catch_up).await.is_ok() {
                    *service.standby_lease.lock() = Some((leader, sent_at + LEASE_DURATION));
                }
            }
        }
        sleep_until(sent_at + FORWARD_INTERVAL).await;
    }
    Ok(())
}
