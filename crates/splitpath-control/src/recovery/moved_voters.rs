//! Finds voters whose address has changed while there was no leader to record that.
//!
//! Every Raft message names its target's id, so a wrong address can only make a message fail.

use super::read_voter_state;
use super::voter_states::{ReadVoterState, VoterStates};
use crate::service::{ControlService, commit_command};
use anyhow::Result;
use openraft::async_runtime::WatchReceiver;
use splitpath_state::{Command, MembershipCommand};
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The seeds are asked after this many consecutive checks without a leader, which is longer than an election takes.
const SEARCH_CHECK_COUNT: u64 = 3;

/// Returns only if Raft has stopped.
pub async fn follow_moved_voters(service: &ControlService) -> Result<()> {
    let mut leaderless_count = 0;
    loop {
        if service.moved_addresses.lock().is_empty() {
            service.leader.subscribe().wait_for(Option::is_none).await?;
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
        let metrics = service.raft.server_metrics().borrow_watched().clone();
        let group = &metrics.membership_config;
        service.moved_addresses.lock().retain(|(node, recorded_address), _| {
            group.get_node(node).is_some_and(|node| node.addr == *recorded_address)
        });
        if service.leader.borrow().is_some() || group.get_node(&service.node.id).is_none() {
            leaderless_count = 0;
            continue;
        }
        // The seeds and the last known members may all have moved, and this node too.
        let recorded_addresses = group.nodes().map(|(_, node)| node.addr.clone());
        let moved_addresses = Vec::from_iter(service.moved_addresses.lock().values().cloned());
        service.locator.add_addresses(
            recorded_addresses
                .chain(moved_addresses)
                .chain([service.node.address.clone()]),
        );
        if metrics.current_leader == Some(service.node.id) {
            release_former_address(service).await;
        }
        leaderless_count += 1;
        if leaderless_count % SEARCH_CHECK_COUNT == 0 {
            search_seeds(service).await?;
        }
    }
}

async fn search_seeds(service: &ControlService) -> Result<()> {
    let local = read_voter_state(service).await?;
    let is_recorded = |address: &String| local.group.nodes().any(|(_, node)| node.addr == *address);
    let recorded_addresses = local.group.nodes().map(|(_, node)| node.addr.clone());
    // A voter whose log is behind sends no vote request, from which the others would learn its address.
    let request = ReadVoterState {
        recovering_voter: None,
        source_address: Some(local.node.address.clone()),
    };
    let mut states = VoterStates::collect_responses(
        &service.environment,
        &request,
        recorded_addresses.collect(),
        local.cluster_id,
    )
    .await;
    if local.group.nodes().any(|(node, _)| !states.0.contains_key(node)) {
        let candidates = std::mem::take(&mut *service.gate.candidate_addresses.lock());
        let seeds = service
            .config
            .seeds
            .iter()
            .chain(&candidates)
            .filter(|seed| !is_recorded(seed));
        let found = VoterStates::collect(&service.environment, seeds.cloned().collect(), local.cluster_id).await;
        // A voter at its recorded address takes precedence over a copy of its data directory.
        states.0 = found.0.into_iter().chain(states.0).collect();
    }
    let mut moved_addresses = service.moved_addresses.lock();
    for (&node, recorded) in local.group.nodes() {
        if let Some(state) = states.0.remove(&node) {
            moved_addresses.insert((node, recorded.addr.clone()), state.node.address);
        }
    }
    Ok(())
}

/// A node can register at a new address only once it is down, and the failure detector never marks the leader so.
async fn release_former_address(service: &ControlService) {
    let state = service.get_applied_state();
    let member = state.membership.members.get(&service.node.id);
    if member.is_some_and(|member| member.is_up() && member.address != service.node.address) {
        let command = Command::Membership(MembershipCommand::MarkDown(vec![service.node.id]));
        if let Ok(Err(error)) = tokio::time::timeout(CHECK_INTERVAL, commit_command(service, command)).await {
            tracing::warn!("cannot release the former address of this node: {error:#}");
        }
    }
}
