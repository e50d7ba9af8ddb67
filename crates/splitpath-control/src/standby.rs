//! A standby leader: a dedicated voter that answers the long polls of a group of nodes from its own Raft log, and
//! forwards their heartbeats. The leader's request rate then does not grow with the cluster.

use crate::protocol::{ForwardHeartbeats, POLL_DURATION};
use crate::service::ControlService;
use anyhow::Result;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

const FORWARD_INTERVAL: Duration = Duration::from_millis(250);
/// A standby refuses polls once the leader has confirmed nothing for this long. Its group then polls the leader.
const LEASE_DURATION: Duration = Duration::from_millis(1250);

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
