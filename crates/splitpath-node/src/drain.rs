//! Decides when draining nodes hold nothing that the cluster still needs.

use anyhow::Result;
use splitpath_control::{ControlClient, choose_voters};
use splitpath_record::NodeId;
use splitpath_runtime::PermanentError;
use splitpath_state::ClusterState;
use std::collections::BTreeSet;

/// Describes the first reason why `nodes` cannot be removed yet. `None`: they can.
/// Fails with a [`PermanentError`] if one of them is not draining.
pub async fn find_drain_blocker(client: &ControlClient, nodes: &BTreeSet<NodeId>) -> Result<Option<String>> {
    let voters = client.fetch_voters().await?.voters;
    let state = client.fetch_state().await?;
    let mut members = nodes.iter().filter_map(|node| state.membership.members.get(node));
    if let Some(member) = members.find(|member| !member.is_draining) {
        Err(PermanentError {
            cause: format!("node {:?} was returned to service, and may hold data", member.name),
            hint: "run the command again",
        })?;
    }
    if let Some(blocker) = find_dependence(client, &state, &voters, nodes).await? {
        return Ok(Some(blocker));
    }
    // The copies on a node that was undrained in between have been counted.
    let has_changed = client.fetch_state().await?.membership != state.membership;
    Ok(has_changed.then(|| "the members have changed while the copies were counted".into()))
}

/// Describes what the cluster still needs of `nodes`, which are draining in `state`.
async fn find_dependence(
    client: &ControlClient,
    state: &ClusterState,
    voters: &BTreeSet<NodeId>,
    nodes: &BTreeSet<NodeId>,
) -> Result<Option<String>> {
    let next_voters = choose_voters(&state.membership, voters, |node| !state.membership.is_up(node));
    if voters.difference(&next_voters).any(|node| nodes.contains(node)) {
        return Ok(Some("the voters have not changed yet".into()));
    }
    // Copies are counted only after the last tap has stopped writing to the nodes.
    for (&tap_id, tap) in &state.streams.taps {
        if state
            .streams
            .list_unsealed_streams(tap_id)
            .any(|(_, stream)| !stream.eligible.is_disjoint(nodes))
        {
            return Ok(Some(format!(
                "tap {:?} still writes to a draining node; restart it if it has crashed",
                tap.name
            )));
        }
    }
    if !splitpath_archive::is_archive_replicated(client, state).await {
        return Ok(Some(
            "the other nodes are still copying or verifying the published reports".into(),
        ));
    }
    let replication = splitpath_storage::fetch_replication_status(client).await?;
    Ok((!replication.is_fully_replicated()).then(|| {
        format!(
            "{} batches and {} blobs have fewer than two copies on the other nodes",
            replication.under_replicated_batch_count, replication.under_replicated_blob_count
        )
    }))
}
