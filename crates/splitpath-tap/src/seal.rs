//! Seals a stream whose writer has gone: fences it, finds its end, and gives every batch two copies.

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use splitpath_control::state::streams::{COPY_COUNT, Stream, StreamKind, StreamStatus, StreamsCommand};
use splitpath_control::{ClusterState, Command, ControlClient};
use splitpath_record::{NodeId, StreamId, TapId};
use splitpath_storage::fetch_saved_prefix;
use splitpath_storage::protocol::{CopyBatches, ReadStreamTail, SavedPrefix, StreamTail};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const READ_TIMEOUT: Duration = Duration::from_secs(3);
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

type Tails = BTreeMap<NodeId, StreamTail>;

pub(crate) fn find_conflicting_stream(state: &ClusterState, tap: TapId, kind: StreamKind) -> Option<StreamId> {
    Some(
        state
            .streams
            .list_unsealed_streams(tap)
            .find(|(_, stream)| kind.conflicts_with(stream.kind))?
            .0,
    )
}

/// Seals the streams of `tap` that conflict with `kind`. Returns a state, not older than `state`, in which it has none.
pub(crate) async fn seal_previous_streams(
    client: &ControlClient,
    mut state: Arc<ClusterState>,
    tap: TapId,
    kind: StreamKind,
) -> Result<Arc<ClusterState>> {
    while let Some(stream_id) = find_conflicting_stream(&state, tap, kind) {
        state = seal_stream(client, state, stream_id).await?;
    }
    Ok(state)
}

/// Returns a state, not older than `state`, in which `stream_id` is sealed.
pub(crate) async fn seal_stream(
    client: &ControlClient,
    mut state: Arc<ClusterState>,
    stream_id: StreamId,
) -> Result<Arc<ClusterState>> {
    // A seal can repeat the source position that the state has, and the caller's state may lack it.
    let client = &client.for_tap(&state.streams.taps[&stream_id.tap].name);
    state = client.fetch_state().await?;
    while let Some(stream) = state
        .streams
        .streams
        .get(&stream_id)
        .filter(|stream| stream.status != StreamStatus::Sealed)
    {
        // The eligible set is read after the fence, because the writer can change it until then.
        let command = if stream.status == StreamStatus::Open {
            StreamsCommand::Fence { stream: stream_id }
        } else {
            let tails = read_tails(client, &state, stream_id, stream).await?;
            let saved_prefix = replicate_tail(client, &state, stream_id, stream, &tails).await?;
            if stream
                .list_copy_pairs()
                .all(|pair| pair.iter().any(|node| state.membership.members.contains_key(node)))
            {
                StreamsCommand::Seal {
                    stream: stream_id,
                    saved_prefix,
                }
            } else {
                let wall_time_ms = client.fetch_clock().await?.get_time_ms();
                StreamsCommand::SealAfterLoss {
                    stream: stream_id,
                    saved_prefix,
                    wall_time_ms,
                }
            }
        };
        client.propose(Command::Streams(command)).await?;
        state = client.fetch_state().await?;
    }
    Ok(state)
}

/// Asks the eligible nodes, and returns as soon as their responses cover every saved batch.
async fn read_tails(
    client: &ControlClient,
    state: &ClusterState,
    stream_id: StreamId,
    stream: &Stream,
) -> Result<Tails> {
    let mut removed_nodes = BTreeSet::new();
    let mut responses = FuturesUnordered::new();
    for &node in &stream.eligible {
        let Some(member) = state.membership.members.get(&node) else {
            removed_nodes.insert(node);
            continue;
        };
        responses.push(async move {
            let request = ReadStreamTail {
                node,
                stream: stream_id,
            };
            (
                node,
                member,
                client.environment().call(&member.address, &request, READ_TIMEOUT).await,
            )
        });
    }
    let mut tails = Tails::new();
    let mut failures = Vec::new();
    while !covers_saved_batches(stream.list_copy_pairs(), &removed_nodes, &tails) {
        match responses.next().await {
            Some((node, _, Ok(tail))) => drop(tails.insert(node, tail)),
            Some((_, member, Err(error))) => failures.push(format!("node {:?} ({error})", member.name)),
            None => bail!(
                "the end of stream {stream_id} is unknown without {}; restart the node, or remove it if its disk is lost",
                failures.join(" or ")
            ),
        }
    }
    Ok(tails)
}

/// Returns whether `tails` include every saved batch that still exists, whichever of `pairs` acknowledged it.
///
/// An authoritative node covers each pair that it is part of. A restarted node may have an old disk, so its response
/// counts only together with that of the other node, unless the other node was removed from the cluster.
fn covers_saved_batches(
    mut pairs: impl Iterator<Item = [NodeId; COPY_COUNT]>,
    removed_nodes: &BTreeSet<NodeId>,
    tails: &Tails,
) -> bool {
    let is_authoritative = |node: &NodeId| tails.get(node).is_some_and(|tail| tail.is_authoritative);
    let is_known = |node: &NodeId| tails.contains_key(node) || removed_nodes.contains(node);
    pairs.all(|pair| pair.iter().any(is_authoritative) || pair.iter().all(is_known))
}

/// Extends the longest known saved prefix over the consecutive batches that any node holds, and copies those that
/// have one holder. Such a batch may have been saved, with its second copy on a node that did not respond.
async fn replicate_tail(
    client: &ControlClient,
    state: &ClusterState,
    stream_id: StreamId,
    stream: &Stream,
    tails: &Tails,
) -> Result<SavedPrefix> {
    let mut saved_prefix = stream.saved_prefix.clone();
    tails
        .values()
        .for_each(|tail| saved_prefix.extend_to(&tail.saved_prefix));
    let planned_count = state.processing.get_planned_batch_count(stream_id);
    if saved_prefix.batch_count < planned_count {
        saved_prefix = fetch_saved_prefix(client.environment(), state, stream_id, planned_count).await.with_context(|| {
            format!(
                "no node that is up has batch {} of stream {stream_id}; start its nodes or, if their disks are lost, \
                 run `splitpath release-lost-data`",
                planned_count - 1
            )
        })?;
    }
    let mut destinations: Vec<_> = state
        .membership
        .list_up_members()
        .filter(|(_, member)| member.serves_data())
        .collect();
    destinations.sort_by_key(|(node, member)| (!tails.contains_key(node), !member.is_active()));
    loop {
        let sequence = saved_prefix.batch_count;
        let find_batch = |tail: &StreamTail| tail.held.iter().find(|held| held.batch_count == sequence + 1).cloned();
        let copies: Vec<_> = tails
            .iter()
            .filter_map(|(node, tail)| Some((*node, find_batch(tail)?)))
            .collect();
        let Some((source, extended_prefix)) = copies.first() else {
            return Ok(saved_prefix);
        };
        if copies.len() < COPY_COUNT {
            let mut result = Err(anyhow::anyhow!("the cluster has fewer than two nodes"));
            for &(node, destination) in destinations.iter().filter(|(node, _)| node != source) {
                let sequences = sequence..sequence + 1;
                let request = CopyBatches {
                    node,
                    stream: stream_id,
                    sequences,
                    source: *source,
                };
                result = client
                    .environment()
                    .call(&destination.address, &request, COPY_TIMEOUT)
                    .await
                    .map_err(Into::into);
                if result.is_ok() {
                    break;
                }
            }
            result.with_context(|| format!("cannot make a second copy of batch {sequence} of stream {stream_id}"))?;
        }
        saved_prefix.extend_to(extended_prefix);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_covered(authoritative_nodes: &[NodeId], restarted_nodes: &[NodeId], removed_nodes: &[NodeId]) -> bool {
        let create_tail = |node: &NodeId| {
            (
                *node,
                StreamTail {
                    is_authoritative: authoritative_nodes.contains(node),
                    ..<_>::default()
                },
            )
        };
        let tails = authoritative_nodes
            .iter()
            .chain(restarted_nodes)
            .map(create_tail)
            .collect();
        covers_saved_batches(
            [[1, 2], [1, 3], [2, 3]].into_iter(),
            &removed_nodes.iter().copied().collect(),
            &tails,
        )
    }

    #[test]
    fn needs_an_authoritative_response_from_all_nodes_but_one() {
        assert!(is_covered(&[1, 3], &[], &[]));
        assert!(!is_covered(&[1], &[], &[]));
    }

    #[test]
    fn does_not_accept_a_restarted_node_as_proof_of_absence() {
        assert!(!is_covered(&[1], &[2], &[]));
        assert!(is_covered(&[], &[1, 2, 3], &[]));
    }

    #[test]
    fn does_not_wait_for_a_removed_node() {
        assert!(is_covered(&[], &[1, 2], &[3]));
        assert!(!is_covered(&[1], &[], &[3]));
    }
}
