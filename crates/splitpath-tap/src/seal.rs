//! Seals a stream whose writer has gone: fences it, finds its end, and gives every batch two copies.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::reader::get_source_position;
use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use splitpath_control::ControlClient;
use splitpath_record::{NodeId, ResendCheck, StreamId, TapId};
use splitpath_runtime::RpcError;
use splitpath_state::streams::{COPY_COUNT, Stream, StreamKind, StreamStatus, StreamsCommand};
use splitpath_state::{ClusterState, Command};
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
    is_temporary: bool,
    resend_check: Option<&ResendCheck>,
) -> Result<Arc<ClusterState>> {
    while let Some(stream_id) = find_conflicting_stream(&state, tap, kind) {
        state = fence_and_seal(client, state, stream_id, is_temporary, resend_check).await?;
    }
    Ok(state)
}

/// Returns a state, not older than `state`, in which `stream_id` is sealed. A live writer may open another stream.
pub(crate) async fn seal_stream(
    client: &ControlClient,
    state: Arc<ClusterState>,
    stream_id: StreamId,
) -> Result<Arc<ClusterState>> {
    fence_and_seal(client, state, stream_id, true, None).await
}

/// Seals each of [`ClusterState::list_degraded_streams`] whose writer is silent. A running one replaces its lost node.
pub async fn seal_degraded_streams(client: &ControlClient, state: Arc<ClusterState>) {
    let state = &state;
    let seal_if_silent = |stream| async move {
        if let WriterStatus::Silent = wait_for_writer(client, state, stream).await
            && let Err(error) = seal_stream(client, state.clone(), stream).await
        {
            tracing::info!("cannot seal stream {stream}: {error:#}");
        }
    };
    join_all(state.list_degraded_streams().into_iter().map(seal_if_silent)).await;
}

/// Like [`seal_stream`], with the `is_temporary` of [`StreamsCommand::Fence`].
pub(crate) async fn fence_and_seal(
    client: &ControlClient,
    mut state: Arc<ClusterState>,
    stream_id: StreamId,
    is_temporary: bool,
    resend_check: Option<&ResendCheck>,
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
            // A live writer that resumes could not save between a fence and a seal that waits for a node.
            if is_temporary && stream.kind == StreamKind::Live {
                read_tails(client, &state, stream_id, stream).await?;
            }
            StreamsCommand::Fence {
                stream: stream_id,
                is_temporary,
            }
        } else {
            let tails = read_tails(client, &state, stream_id, stream).await?;
            let saved_prefix = replicate_tail(client, &state, stream_id, stream, &tails).await?;
            let lost_end_ms = find_lost_end_ms(&state, stream, &tails, saved_prefix.batch_count);
            let is_proven = is_end_proven(stream, &tails, &saved_prefix, resend_check);
            match lost_end_ms.or((!is_proven).then_some(u64::MAX)) {
                None => StreamsCommand::Seal {
                    stream: stream_id,
                    saved_prefix,
                },
                Some(start_ms) => StreamsCommand::SealAfterLoss {
                    stream: stream_id,
                    saved_prefix,
                    wall_time_ms: fetch_seal_time_ms(client).await?,
                    damaged_from_ms: (start_ms < u64::MAX).then_some(start_ms),
                },
            }
        };
        client.propose(Command::Streams(command)).await?;
        state = client.fetch_state().await?;
    }
    Ok(state)
}

/// Returns the time at which the marks of a loss end. After a loss, often only two nodes report their clock. If those
/// disagree, either can be wrong, and this host's clock can be one of them.
async fn fetch_seal_time_ms(client: &ControlClient) -> Result<u64> {
    let clock = client.fetch_clock().await?;
    (clock.get_checked_time_ms(true)).context("cannot date the loss of the tap's last batches")?;
    Ok(clock.get_latest_time_ms())
}

/// Returns `None` unless batch `sequence` may have been saved on two nodes that are removed or have damage in its place,
/// or may be hidden by read errors. Otherwise returns the earliest time that the damaged batches are known to have had, or `u64::MAX`.
fn find_lost_end_ms(state: &ClusterState, stream: &Stream, tails: &Tails, sequence: u64) -> Option<u64> {
    let has_lost_batch = |node: &NodeId| {
        !state.membership.members.contains_key(node)
            || tails
                .get(node)
                .is_some_and(|tail| tail.damaged_batches.contains_key(&sequence))
    };
    // The other node has restarted, and so cannot prove that its disk is not an old one.
    let may_hide_batch = |pair: &[NodeId]| {
        !has_authoritative_node(pair, tails)
            && pair
                .iter()
                .filter_map(|node| tails.get(node))
                .any(|tail| tail.has_read_errors)
    };
    let damaged = tails.values().flat_map(|tail| tail.damaged_batches.range(sequence..));
    (stream
        .list_copy_pairs()
        .any(|pair| pair.iter().all(has_lost_batch) || may_hide_batch(&pair)))
    .then(|| damaged.map(|(_, &start_ms)| start_ms).fold(u64::MAX, u64::min))
}

/// Returns false if `stream` may have confirmed batches after `saved_prefix` whose loss leaves no other evidence.
///
/// A restarted node cannot tell a log that has lost its last batches from one that never had them. Message ranges and
/// the ledger cover the other kinds of input.
fn is_end_proven(
    stream: &Stream,
    tails: &Tails,
    saved_prefix: &SavedPrefix,
    resend_check: Option<&ResendCheck>,
) -> bool {
    stream.pipe_spool.is_none_or(|spool| {
        stream
            .list_copy_pairs()
            .all(|pair| has_authoritative_node(&pair, tails))
            || resend_check
                .is_some_and(|can_resend| can_resend(spool, &get_source_position(&saved_prefix.source_position)))
    })
}

/// Returns tails that cover every saved batch. Unless the eligible nodes prove that, all members are asked, since
/// repair may have copied the batches of a lost node to any of them. For an open `stream`, this is a dry run.
async fn read_tails(
    client: &ControlClient,
    state: &ClusterState,
    stream_id: StreamId,
    stream: &Stream,
) -> Result<Tails> {
    let members = &state.membership.members;
    let read_tail = |node: NodeId| async move {
        let member = &members[&node];
        let request = ReadStreamTail {
            node,
            stream: stream_id,
            is_dry_run: stream.status == StreamStatus::Open,
        };
        let result = client.environment().call(&member.address, &request, READ_TIMEOUT).await;
        (node, result)
    };
    let mut failures = Vec::new();
    let mut add_response = |tails: &mut Tails, (node, result): (NodeId, Result<StreamTail, RpcError>)| {
        let name = &members[&node].name;
        match result {
            Ok(tail) => {
                failures.extend(
                    tail.has_read_errors
                        .then(|| format!("node {name:?} (its log has read errors)")),
                );
                tails.insert(node, tail);
            }
            Err(error) => failures.push(format!("node {name:?} ({error})")),
        }
    };
    let (nodes, removed_nodes): (BTreeSet<_>, _) = stream.eligible.iter().partition(|node| members.contains_key(node));
    let mut responses: FuturesUnordered<_> = nodes.into_iter().map(read_tail).collect();
    let mut tails = Tails::new();
    let is_covered = |tails: &Tails| covers_saved_batches(stream.list_copy_pairs(), &removed_nodes, tails);
    while !is_covered(&tails)
        && let Some(response) = responses.next().await
    {
        add_response(&mut tails, response);
    }
    let mut is_complete = is_covered(&tails);
    let unproven_nodes: BTreeSet<_> = stream
        .list_copy_pairs()
        .filter(|pair| !has_authoritative_node(pair, &tails))
        .flatten()
        .collect();
    if is_complete && !unproven_nodes.is_empty() {
        let needs_all = !unproven_nodes.is_disjoint(&removed_nodes);
        let other_nodes = state
            .membership
            .select_nodes(|member| !member.profile.is_vote_only && (needs_all || member.is_up()));
        let requests = Vec::from_iter(
            other_nodes
                .filter(|node| !stream.eligible.contains(node))
                .map(read_tail),
        );
        for response in join_all(requests).await {
            is_complete &= response.1.is_ok() || !needs_all;
            add_response(&mut tails, response);
        }
    }
    ensure!(
        is_complete,
        "the end of stream {stream_id} is unknown without {}; restart the node, or remove it if its disk is lost",
        failures.join(" or ")
    );
    Ok(tails)
}

fn has_authoritative_node(pair: &[NodeId], tails: &Tails) -> bool {
    pair.iter()
        .any(|node| tails.get(node).is_some_and(|tail| tail.is_authoritative))
}

/// Returns whether `tails` include every saved batch that still exists, whichever of `pairs` acknowledged it.
///
/// An authoritative node covers each pair that it is part of. A restarted node may have an old disk, so its response
/// counts only together with that of the other node, unless the other node was removed from the cluster.
/// A node with read errors needs the response of one without them.
fn covers_saved_batches(
    mut pairs: impl Iterator<Item = [NodeId; COPY_COUNT]>,
    removed_nodes: &BTreeSet<NodeId>,
    tails: &Tails,
) -> bool {
    let has_read_errors = |node: &NodeId| tails.get(node).is_some_and(|tail| tail.has_read_errors);
    let is_readable = |node: &NodeId| tails.get(node).is_some_and(|tail| !tail.has_read_errors);
    let is_known = |node: &NodeId| tails.contains_key(node) || removed_nodes.contains(node);
    pairs.all(|pair| {
        has_authoritative_node(&pair, tails)
            || pair.iter().all(is_known) && (pair.iter().any(is_readable) || !pair.iter().any(has_read_errors))
    })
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
            for (node, destination) in destinations.clone().into_iter().filter(|(node, _)| node != source) {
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
                destinations.sort_by_key(|&(other, _)| other == node);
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
    fn read_errors_beside_a_restarted_node_count_as_a_possible_loss() {
        let state = ClusterState {
            membership: splitpath_state::MembershipState::from_zone_letters("aa"),
            ..<_>::default()
        };
        let stream = Stream {
            late_announcement: None,
            pipe_spool: None,
            announced_marks: Default::default(),
            kind: StreamKind::Live,
            status: StreamStatus::Fenced,
            writer_id: 0,
            eligible: [0, 1].into(),
            zones: BTreeMap::new(),
            eligible_version: 0,
            saved_prefix: SavedPrefix::default(),
            is_paused: false,
        };
        let has_loss = |has_read_errors, is_authoritative| {
            let tails = [
                (
                    0,
                    StreamTail {
                        has_read_errors,
                        ..<_>::default()
                    },
                ),
                (
                    1,
                    StreamTail {
                        is_authoritative,
                        ..<_>::default()
                    },
                ),
            ];
            find_lost_end_ms(&state, &stream, &tails.into(), 0).is_some()
        };
        assert_eq!(
            [has_loss(true, false), has_loss(true, true), has_loss(false, false)],
            [true, false, false]
        );
    }

    #[test]
    fn does_not_wait_for_a_removed_node() {
        assert!(is_covered(&[], &[1, 2], &[3]));
        assert!(!is_covered(&[1], &[], &[3]));
    }
}
