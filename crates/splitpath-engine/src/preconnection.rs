//! Connects an owner of a large cluster to the holders one after another, before its first step needs them all.
//!
//! Otherwise all nodes start their handshakes with all others at the same moment, and on busy machines those time out.

use crate::protocol::GetReadDelay;
use crate::services::Services;
use splitpath_record::NodeId;
use splitpath_state::ClusterState;
use splitpath_state::streams::COPY_COUNT;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// An owner pauses for as long as its last connection took, which leaves CPU time for other work.
const MIN_CONNECT_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CONNECT_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the nodes from which `owner` will read, starting with its successor so that owners differ in their order.
fn list_holders(state: &ClusterState, owner: NodeId) -> Vec<NodeId> {
    let membership = &state.membership;
    if membership.dedicated_voters.is_empty() || !membership.assignment.contains_key(&owner) {
        return Vec::new();
    }
    let streams = state.streams.streams.values().filter(|stream| !stream.has_known_end());
    let mut holders = BTreeSet::from_iter(streams.flat_map(|stream| &stream.eligible).copied());
    // With this many taps nearly every owner is a holder, so the connections need not wait for the taps' start.
    if state.streams.taps.len() * COPY_COUNT >= membership.assignment.len() {
        holders.extend(membership.assignment.keys());
    }
    let ordered = holders.range(owner..).chain(holders.range(..owner));
    ordered.copied().filter(|&node| membership.is_up(node)).collect()
}

pub(crate) async fn connect_to_holders(services: Arc<Services>) {
    let mut connected = BTreeSet::new();
    let mut checked_version = 0;
    loop {
        sleep(services.environment.host.align_delay(CHECK_INTERVAL)).await;
        let state = services.control.get_state();
        if std::mem::replace(&mut checked_version, state.version) == state.version {
            continue;
        }
        let holders = list_holders(&state, services.control.node_id());
        connected.retain(|&node| state.membership.is_up(node));
        drop(state);
        for node in holders {
            if connected.insert(node) && services.relay.find_relay(node).is_none() {
                let started_at = Instant::now();
                _ = services.call_node(node, &GetReadDelay, CONNECT_TIMEOUT).await;
                sleep(started_at.elapsed().clamp(MIN_CONNECT_INTERVAL, MAX_CONNECT_INTERVAL)).await;
            }
        }
    }
}
