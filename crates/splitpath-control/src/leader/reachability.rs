//! Moves the leadership to a voter that reaches more members, if the leader may be cut off from both copies of some data.
//!
//! All voters count their unreachable members in the same way, and the count falls with each transfer, so transfers end.
//! While reports wait for data on unreachable members, it suffices to reach one of those: repair then copies that data.

use super::resignation::resign_to;
use crate::protocol::{Identify, ReadWallClock};
use crate::service::ControlService;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::{Request, Router, define_rpc};
use splitpath_state::Member;
use splitpath_state::streams::COPY_COUNT;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const CHECK_INTERVAL: Duration = Duration::from_secs(8);
/// For one call. A request that makes its callee call other nodes adds the same again.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A ping times out after this multiple of the latency of the slowest one that has succeeded, plus [`CALL_TIMEOUT`].
const PING_LATENCY_FACTOR: u32 = 8;
const MAX_PING_TIMEOUT: Duration = Duration::from_secs(10);

/// Succeeds if the callee can call this address too.
#[derive(Serialize, Deserialize)]
struct ProbeLink(String);

/// Returns how many of these members the callee has no link with.
#[derive(Serialize, Deserialize)]
struct CountUnreachable(Vec<NodeId>);

define_rpc!(ProbeLink => (), method = 126, lane = Consensus, access = Node);
define_rpc!(CountUnreachable => usize, method = 127, lane = Consensus, access = Node);

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    let failed_addresses = FailedAddresses::default();
    service.register_handler(router, move |service, request: Request<ProbeLink>| {
        probe_caller(service, request.header.0, failed_addresses.clone())
    });
    service.register_handler(router, async |service, request: Request<CountUnreachable>| {
        Ok(list_unreachable(&service, &request.header.0).await.len())
    });
}

/// The callers whose last probe in the control lane has failed.
type FailedAddresses = Arc<parking_lot::Mutex<BTreeSet<String>>>;

/// A firewall can spare the connection of the polls, and block the one that forwarding needs. That lane is slow under
/// load, so its probe runs in the background, and decides the next response.
async fn probe_caller(
    service: Arc<ControlService>,
    address: String,
    failed_addresses: FailedAddresses,
) -> anyhow::Result<()> {
    service.environment.call(&address, &Identify, CALL_TIMEOUT).await?;
    let has_failed = failed_addresses.lock().contains(&address);
    tokio::spawn(async move {
        match service.environment.call(&address, &ReadWallClock, CHECK_INTERVAL).await {
            Ok(_) => failed_addresses.lock().remove(&address),
            Err(_) => failed_addresses.lock().insert(address),
        }
    });
    anyhow::ensure!(!has_failed, "the caller does not answer in the control lane");
    Ok(())
}

async fn list_unreachable(service: &ControlService, nodes: &[NodeId]) -> Vec<NodeId> {
    let state = service.state.borrow().clone();
    let request = ProbeLink(service.node.address.clone());
    let probe_node = async |&node: &NodeId| {
        let address = state.membership.get_address(node).filter(|_| node != service.node.id)?;
        let response = service.environment.call(address, &request, 2 * CALL_TIMEOUT).await;
        response.is_err().then_some(node)
    };
    join_all(nodes.iter().map(probe_node))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Returns the `candidates` that have no link with fewer than `limit` of `nodes`.
async fn select_candidates(
    service: &ControlService,
    candidates: &[NodeId],
    nodes: Vec<NodeId>,
    limit: usize,
) -> Vec<NodeId> {
    let state = service.get_applied_state();
    let request = CountUnreachable(nodes);
    let query_node = async |&node: &NodeId| {
        let address = state.membership.get_address(node)?;
        let count = service
            .environment
            .call(address, &request, 3 * CALL_TIMEOUT)
            .await
            .ok()?;
        (count < limit).then_some(node)
    };
    join_all(candidates.iter().map(query_node))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Returns the results of those `pings` that succeed in time, or `None` if one succeeds late. In an overloaded cluster
/// responses are late, and any probe can time out. In a partition they are either prompt or absent.
async fn collect_responses(
    mut pings: FuturesUnordered<impl Future<Output = Option<NodeId>>>,
) -> Option<BTreeSet<NodeId>> {
    let started_at = Instant::now();
    let mut deadline = started_at + CALL_TIMEOUT;
    let mut responding = BTreeSet::new();
    while let Ok(Some(response)) = timeout_at(deadline, pings.next()).await {
        if let Some(node) = response {
            if started_at.elapsed() > CALL_TIMEOUT {
                return None;
            }
            responding.insert(node);
            deadline = started_at + CALL_TIMEOUT + started_at.elapsed() * PING_LATENCY_FACTOR;
        }
    }
    Some(responding)
}

/// Returns the voters that reach more of the members with data than this node does.
async fn list_successors(service: &ControlService) -> Vec<NodeId> {
    let state = service.get_applied_state();
    let membership = &state.membership;
    let members = Vec::from_iter(membership.select_nodes(|member| !member.profile.is_vote_only));
    let mut candidates = service.list_other_up_voters();
    candidates.retain(|node| {
        membership.members.get(node).is_some_and(Member::is_active) && !service.stalled_voters.lock().contains(node)
    });
    // Most members of a large cluster keep no connection to the leader, so it only tests its own to them.
    let is_large = !membership.dedicated_voters.is_empty();
    let pinged = (members.iter()).filter_map(|node| {
        Some((
            *node,
            membership
                .members
                .get(node)
                .filter(|member| is_large && member.is_up())?
                .address
                .clone(),
        ))
    });
    let pinged = Vec::from_iter(pinged);
    drop(state);
    let ping_member = async |(node, address): (NodeId, String)| {
        let response = service
            .environment
            .call(&address, &ReadWallClock, MAX_PING_TIMEOUT)
            .await;
        response.is_ok().then_some(node)
    };
    let Some(responding) = collect_responses(pinged.into_iter().map(ping_member).collect()).await else {
        return Vec::new();
    };
    let suspects = Vec::from_iter(members.iter().copied().filter(|node| !responding.contains(node)));
    let unreachable = list_unreachable(service, &suspects).await;
    let count = unreachable.len();
    if count < COPY_COUNT {
        return Vec::new();
    }
    // This spares them the probes of all members if those nodes are merely stopped.
    let candidates = select_candidates(service, &candidates, unreachable.clone(), count).await;
    // The candidates would otherwise get the credit for every member that was only slow for a moment.
    if candidates.is_empty() || list_unreachable(service, &unreachable).await.len() < count {
        return Vec::new();
    }
    if service.lacks_urgent_data.load(Ordering::Relaxed) {
        return candidates;
    }
    select_candidates(service, &candidates, members, count).await
}

pub async fn resign_if_partitioned(service: &ControlService) {
    let mut previous = Vec::new();
    loop {
        tokio::time::sleep(service.environment.host.align_delay(CHECK_INTERVAL)).await;
        // One check alone can coincide with the start of a node.
        let mut confirmed = std::mem::replace(&mut previous, list_successors(service).await);
        confirmed.retain(|node| previous.contains(node));
        if !confirmed.is_empty() {
            tracing::warn!("another voter reaches more members than this node, which transfers the leadership");
            resign_to(service, confirmed).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    /// Returns how many pings with these latencies count as answered, and after what time.
    async fn count_responses(latencies_ms: &[u64]) -> (Option<usize>, Duration) {
        let started_at = Instant::now();
        let ping_node = async |(node, &latency_ms)| {
            sleep(Duration::from_millis(latency_ms)).await;
            Some(node)
        };
        let responding = collect_responses((0..).zip(latencies_ms).map(ping_node).collect()).await;
        (responding.map(|nodes| nodes.len()), started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn overload_gives_no_result_and_a_partition_is_found_within_the_call_timeout() {
        assert_eq!(count_responses(&[10, 400, 3000, 9000, 20_000]).await.0, None);
        let (response_count, duration) = count_responses(&[1, 2, 30_000, 30_000]).await;
        assert_eq!(response_count, Some(2));
        assert!(duration < CALL_TIMEOUT * 11 / 10, "{duration:?}");
    }
}
