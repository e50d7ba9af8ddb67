//! Chooses the Raft voters among the members, and replaces those that are gone.

use crate::service::{ControlService, commit_command};
use anyhow::{Context, Result};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers, EntryPayload, Membership, Precondition};
use splitpath_record::NodeId;
pub use splitpath_state::membership::{MAX_VOTER_COUNT, choose_voters};
use splitpath_state::{Command, Member, MembershipCommand, MembershipState};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a voter is down before a spare node replaces it.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(10);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long other spares are preferred to one that has not caught up.
const LEARNER_PENALTY: Duration = Duration::from_secs(60);
/// A voter is stalled once it has lacked a committed entry for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
#[error("the new voters did not catch up")]
struct LaggingLearners(Vec<NodeId>);

/// Returns the index of the last entry that `node` has stored, as far as this leader knows.
fn get_stored_index(service: &ControlService, node: NodeId) -> Option<u64> {
    let metrics = service.raft.metrics();
    Some((*metrics.borrow_watched().replication.as_ref()?.get(&node)?)?.index)
}

pub async fn detect_stalled_voters(service: &ControlService) {
    // By voter, the oldest committed index that it was seen to lack, and when.
    let mut awaited = BTreeMap::<NodeId, (Option<u64>, Instant)>::new();
    loop {
        let committed_index = service.raft.metrics().borrow_watched().last_applied.map(|id| id.index);
        let find_awaited = |node| {
            let stored_index = get_stored_index(service, node);
            let entries = awaited
                .get(&node)
                .copied()
                .into_iter()
                .chain([(committed_index, Instant::now())]);
            entries
                .map(|entry| (node, entry))
                .find(|(_, (index, _))| stored_index < *index)
        };
        awaited = service
            .list_other_up_voters()
            .into_iter()
            .filter_map(find_awaited)
            .collect();
        let stalled = awaited
            .iter()
            .filter(|(_, (_, since))| since.elapsed() >= STALL_TIMEOUT);
        *service.stalled_voters.lock() = stalled.map(|(&node, _)| node).collect();
        sleep(service.environment.host.align_delay(CHECK_INTERVAL)).await;
    }
}

pub async fn maintain_voters(service: &ControlService) {
    let mut failed_learners = BTreeMap::<NodeId, Instant>::new();
    let mut down_since = BTreeMap::new();
    loop {
        let state = service.get_applied_state();
        let down_nodes = state.membership.select_nodes(|member| !member.is_up());
        down_since = down_nodes
            .map(|node| (node, down_since.get(&node).copied().unwrap_or_else(Instant::now)))
            .collect();
        failed_learners.retain(|_, time| time.elapsed() < LEARNER_PENALTY);
        let has_failed = |node| {
            failed_learners.contains_key(&node)
                || down_since
                    .get(&node)
                    .is_some_and(|since: &Instant| since.elapsed() >= REPLACEMENT_DELAY)
        };
        if let Err(error) = update_voters(service, &state.membership, has_failed).await {
            tracing::warn!("cannot change the voters: {error:#}");
            if let Some(LaggingLearners(nodes)) = error.downcast_ref() {
                failed_learners.extend(nodes.iter().map(|&node| (node, Instant::now())));
            }
        }
        sleep(service.environment.host.align_delay(CHECK_INTERVAL)).await;
    }
}

/// Starts a transfer to the one of `candidates` that has acknowledged the most in this term, and returns it.
///
/// A failed transfer ends the term before a dead candidate is marked as down, so it must not be chosen again.
pub async fn transfer_leadership(
    service: &ControlService,
    candidates: impl IntoIterator<Item = NodeId>,
) -> Result<NodeId> {
    let replication = service
        .raft
        .metrics()
        .borrow_watched()
        .replication
        .clone()
        .unwrap_or_default();
    let progress = candidates
        .into_iter()
        .filter_map(|node| Some(((*replication.get(&node)?)?, node)));
    let (_, successor) = progress
        .max()
        .context("no successor has acknowledged an entry of this leader")?;
    service.raft.trigger().transfer_leader(successor).await?;
    Ok(successor)
}

/// Takes the partitions from the voters of a large cluster, and gives them back to former voters.
async fn dedicate_voters(service: &ControlService, voters: &BTreeSet<NodeId>) -> Result<()> {
    let state = service.get_applied_state();
    let dedicated_voters = state.membership.choose_dedicated_voters(voters);
    if dedicated_voters == state.membership.dedicated_voters {
        return Ok(());
    }
    commit_command(
        service,
        Command::Membership(MembershipCommand::SetDedicatedVoters(dedicated_voters)),
    )
    .await
}

async fn update_voters(
    service: &ControlService,
    membership: &MembershipState,
    has_failed: impl Fn(NodeId) -> bool,
) -> Result<()> {
    let raft = &service.raft;
    let group = raft
        .server_metrics()
        .borrow_watched()
        .membership_config
        .membership()
        .clone();
    let get_raft_node = |node| {
        membership
            .get_address(node)
            .map(|address| (node, BasicNode::new(address)))
    };

    // The leader coordinates the processing, which a node that only votes is too small for.
    let mut successors = service.list_other_up_voters();
    successors.retain(|node| membership.members.get(node).is_some_and(Member::serves_data));
    if service.node.profile.is_vote_only && transfer_leadership(service, successors).await.is_ok() {
        return Ok(());
    }

    let moved = group
        .nodes()
        .filter_map(|(&node, known)| get_raft_node(node).filter(|(_, actual)| actual != known));
    let moved: BTreeMap<_, _> = moved.collect();
    if !moved.is_empty() {
        raft.change_membership(ChangeMembers::SetNodes(moved), false).await?;
    }

    // A previous leader can have left a joint configuration, whose last set was its goal.
    let current = group
        .get_joint_config()
        .last()
        .context("the Raft group has no voters")?;
    let voters = choose_voters(membership, current, has_failed);
    let unused_learners: BTreeSet<_> = group
        .non_write_voter_ids()
        .filter(|node| !voters.contains(node))
        .collect();
    if !unused_learners.is_empty() {
        raft.change_membership(ChangeMembers::RemoveNodes(unused_learners), false)
            .await?;
    }
    let up_count = voters.iter().filter(|&&node| membership.is_up(node)).count();
    if group.get_joint_config().iter().eq([&voters]) {
        return dedicate_voters(service, &voters).await;
    }
    if up_count <= voters.len() / 2 {
        return Ok(());
    }
    // A node that only votes would transfer the leadership back at once.
    let can_lead = |node: &NodeId| membership.members[node].serves_data();
    let successors: Vec<_> = voters.intersection(current).copied().filter(can_lead).collect();
    if !voters.contains(&service.node.id) && !successors.is_empty() {
        return transfer_leadership(service, successors).await.map(drop);
    }

    let learners: BTreeMap<_, _> = voters
        .difference(current)
        .filter_map(|&node| get_raft_node(node))
        .collect();
    let addition = raft
        .change_membership(ChangeMembers::AddNodes(learners.clone()), false)
        .await?;
    let log_id = addition.log_id;
    let mut metrics = raft.metrics();
    let catch_up = metrics.wait_until(|metrics| {
        let is_current = |node: &NodeId| metrics.replication.as_ref().and_then(|all| *all.get(node)?) >= Some(log_id);
        learners.keys().all(is_current) && voters.iter().filter(|node| is_current(node)).count() > voters.len() / 2
    });
    let mut states = service.applied.clone();
    tokio::select! {
        biased;
        result = timeout(CATCH_UP_TIMEOUT, catch_up) => {
            let is_lagging = |node: &NodeId| get_stored_index(service, *node) < Some(log_id.index);
            result.with_context(|| LaggingLearners(learners.keys().copied().filter(is_lagging).collect()))??;
        }
        _ = states.wait_for(|applied| !learners.keys().all(|&node| applied.state.membership.is_up(node))) => return Ok(()),
    }
    // openraft would add or remove a single voter in one step, which a majority of the former voters need not store.
    // A voter with an old disk relies on that majority to learn of the change (journal/design/voter-recovery.md).
    if voters != *current {
        let group = addition
            .membership
            .context("the addition of learners returned no membership")?;
        let nodes: BTreeMap<_, _> = group.nodes().map(|(&id, node)| (id, node.clone())).collect();
        let joint = Membership::new(vec![current.clone(), voters.clone()], nodes)?;
        let precondition = Precondition::LastMembershipLogId {
            last_membership_log_id: Some(log_id),
        };
        raft.append_membership(joint, EntryPayload::Blank, [precondition])
            .await?;
    }
    let names: Vec<_> = voters.iter().map(|node| &membership.members[node].name).collect();
    raft.change_membership(ChangeMembers::ReplaceAllVoters(voters), false)
        .await?;
    tracing::info!("the voters are now {names:?}");
    Ok(())
}
