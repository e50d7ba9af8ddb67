//! Reads the digests of a tap's saved records from the nodes that hold them.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::retry::retry_operation;
use crate::seal::seal_stream;
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use splitpath_control::ControlClient;
use splitpath_record::time::format_time;
use splitpath_record::{BatchPieces, Ledger, PieceQuery, SavedPieces, SavedPrefix, SequenceSet, StreamId, TapId};
use splitpath_runtime::{RpcError, is_permanent};
use splitpath_state::ClusterState;
use splitpath_state::streams::{StreamKind, StreamStatus};
use splitpath_storage::protocol::{PieceDigestPage, ReadPieceDigests};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const ACTIVITY: &str = "compare the input with the tap's saved records";
const PAGE_HEDGE_DELAY: Duration = Duration::from_millis(1500);
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A live tap without a backlog saves its input within this time.
const SPOOL_DELAY: Duration = Duration::from_millis(1500);
const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(3);
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);

/// For a supplement, the live stream and a prefix of it that has all input from before this run.
pub(crate) type LivePrefix = Arc<Mutex<Option<(StreamId, SavedPrefix)>>>;

/// Answers `query` for the tap of `own_stream`, which is saved up to `own_prefix`.
pub(crate) async fn read_saved_pieces(
    client: ControlClient,
    own_stream: StreamId,
    own_prefix: SavedPrefix,
    live_prefix: LivePrefix,
    query: PieceQuery,
) -> Result<SavedPieces> {
    let timeout = query.has_timeout.then_some(QUERY_TIMEOUT);
    let state = retry_operation(ACTIVITY, None, || client.fetch_state()).await?;
    let mut saved = query.known;
    saved.retained_from_ms = saved.retained_from_ms.max(
        state
            .processing
            .get_retained_from_ms(own_stream.tap, saved.filter.get_end_ms()),
    );
    let slices_ms = saved.filter.get_slices_ms();
    let mut reads = Vec::new();
    for (stream, entry) in Vec::from_iter(state.streams.list_streams(own_stream.tap)) {
        let is_receiving = entry.kind == StreamKind::Live
            && entry.status != StreamStatus::Sealed
            && query.awaited_epochs.contains(stream.epoch.into());
        let known_prefix = live_prefix.lock().clone().filter(|(live, _)| *live == stream);
        let prefix = if stream == own_stream {
            SavedPrefix {
                batch_count: own_prefix.batch_count.min(query.own_batch_count),
                ..own_prefix.clone()
            }
        } else if let Some((_, prefix)) = known_prefix.filter(|_| entry.status != StreamStatus::Sealed) {
            prefix
        } else if is_receiving {
            let watermark_ms = slices_ms.get_bounds().end;
            retry_operation(ACTIVITY, timeout, || {
                wait_for_backlog(&client, stream, watermark_ms, &live_prefix)
            })
            .await?
        } else {
            entry.saved_prefix.clone()
        };
        let sequence = saved.batch_counts.insert(stream.epoch, prefix.batch_count).unwrap_or(0);
        if query.epochs.contains(stream.epoch.into()) && !slices_ms.is_disjoint(&prefix.totals.time_ms.into()) {
            reads.push((stream, sequence..prefix.batch_count));
        }
    }
    let moved_batches = list_moved_batches(&state, own_stream.tap, &slices_ms);
    if !moved_batches.is_empty()
        && query.epochs.contains(BatchPieces::MOVED_EPOCH.into())
        && saved.batch_counts.insert(BatchPieces::MOVED_EPOCH, 1).is_none()
    {
        reads.extend(moved_batches);
    }
    let mut moved_count = 0;
    for (stream, sequences) in reads {
        let (mut sequence, end) = (sequences.start, sequences.end);
        let destination = (stream.tap != own_stream.tap).then_some(own_stream.tap);
        while sequence < end {
            let request = ReadPieceDigests {
                stream,
                state_version: state.version,
                sequences: sequence..end,
                destination,
                filter: saved.filter.clone(),
            };
            let page_timeout = query.may_postpone.then_some(AVAILABILITY_TIMEOUT).or(timeout);
            let (page, body) = retry_while_available(&client, page_timeout, || read_page(&client, &state, &request))
                .await
                .map_err(|error| match query.may_postpone && !is_permanent(&error) {
                    true => error.context(splitpath_record::UnavailableBatches),
                    false => error,
                })?;
            let (mut batches, checksums) = postcard::take_from_bytes::<Vec<BatchPieces>>(&body)?;
            let piece_count = batches.iter().map(|batch| batch.pieces.len()).sum();
            // A node of 0.4.0 sends no checksums of the evidence.
            let (packet_checksums, evidence_checksums) = checksums.split_at_checked(piece_count).unwrap_or_default();
            let mut evidence_checksums = evidence_checksums.as_chunks().0.iter().copied().map(u32::from_le_bytes);
            for (piece, &checksum) in batches
                .iter_mut()
                .flat_map(|batch| &mut batch.pieces)
                .zip(packet_checksums)
            {
                piece.packet_checksum.0 = checksum;
                piece.evidence_checksum.0 = evidence_checksums.next().unwrap_or(0);
            }
            for batch in batches.iter_mut().filter(|_| destination.is_some()) {
                (batch.epoch, batch.sequence) = (BatchPieces::MOVED_EPOCH, moved_count);
                moved_count += 1;
            }
            saved.add_batches(batches);
            saved.retained_from_ms = saved.retained_from_ms.max(page.retained_from_ms);
            sequence = page.end_sequence;
        }
    }
    Ok(saved)
}

/// Returns the batches of other taps from which records of `slices_ms` can have been moved to `tap`.
fn list_moved_batches(state: &ClusterState, tap: TapId, slices_ms: &SequenceSet) -> Vec<(StreamId, Range<u64>)> {
    let mut moves = state.processing.withdrawals.list_incoming_moves(tap);
    moves.retain(|entry| entry.request.tap != tap && !slices_ms.is_disjoint(&entry.request.time_ms.clone().into()));
    let batches = state.streams.streams.keys().filter_map(|&stream| {
        let batch_count = moves
            .iter()
            .map(|entry| state.count_moved_batches(entry, stream))
            .max()?;
        (batch_count > 0).then_some((stream, 0..batch_count))
    });
    batches.collect()
}

/// Returns the current ledger, and whether all batches of `tap` are on a node.
/// See [`LedgerStore::check_saved_batches`](splitpath_record::LedgerStore::check_saved_batches).
pub(crate) async fn check_saved_batches(
    client: &ControlClient,
    tap: TapId,
    time_ms: &SequenceSet,
    has_timeout: bool,
) -> Result<(Arc<Ledger>, bool)> {
    retry_operation(ACTIVITY, has_timeout.then_some(AVAILABILITY_TIMEOUT), || async {
        let status = splitpath_storage::fetch_replication_status(client).await?;
        let mut state = client.fetch_state().await?;
        let has_all_batches = status.unavailable_batch_count == 0
            || !status.under_replicated_taps.contains(&state.streams.taps[&tap].name);
        if !has_all_batches {
            let unavailable_ms = splitpath_storage::fetch_unavailable_times(client, tap).await;
            ensure!(
                unavailable_ms.is_ok_and(|unavailable_ms| unavailable_ms.is_disjoint(time_ms)),
                "some of its batches are on no reachable node; start their nodes or, if their disks are lost, run \
                 `splitpath release-lost-data`"
            );
            state = client.fetch_state().await?;
        }
        Ok((state.streams.taps[&tap].ledger.value.clone(), has_all_batches))
    })
    .await
    .map_err(|error| match is_permanent(&error) {
        true => error,
        false => error.context(splitpath_record::UnavailableBatches),
    })
}

/// Like `retry_operation`, but `timeout` begins again if the whole cluster turns out to be unavailable.
async fn retry_while_available<T, F: Future<Output = Result<T, RpcError>>>(
    client: &ControlClient,
    timeout: Option<Duration>,
    mut operation: impl FnMut() -> F,
) -> Result<T> {
    let mut available_since = Instant::now();
    loop {
        let error = match retry_operation(ACTIVITY, timeout.and(Some(AVAILABILITY_TIMEOUT)), &mut operation).await {
            Err(error) if timeout.is_some() && !is_permanent(&error) => error,
            result => return result,
        };
        if !matches!(
            tokio::time::timeout(AVAILABILITY_TIMEOUT, client.fetch_state()).await,
            Ok(Ok(_))
        ) {
            available_since = Instant::now();
        } else if Some(available_since.elapsed()) >= timeout {
            return Err(error);
        }
    }
}

/// Asks the members of `state`, which needs no leader, and then the current ones.
async fn read_page(
    client: &ControlClient,
    state: &ClusterState,
    request: &ReadPieceDigests,
) -> Result<(PieceDigestPage, Bytes), RpcError> {
    let result = request_page(client, state, request).await;
    if result.is_err()
        && let Ok(state) = client.fetch_state().await
    {
        return request_page(client, &state, request).await;
    }
    result
}

/// Asks the nodes to which the tap is writing first, since they usually hold its earlier batches too.
async fn request_page(
    client: &ControlClient,
    state: &ClusterState,
    request: &ReadPieceDigests,
) -> Result<(PieceDigestPage, Bytes), RpcError> {
    let is_eligible = |node| {
        (state.streams.list_unsealed_streams(request.stream.tap)).any(|(_, stream)| stream.eligible.contains(node))
    };
    let mut members = Vec::from_iter(&state.membership.members);
    members.retain(|(_, member)| member.serves_data());
    members.sort_by_key(|(node, _)| !is_eligible(*node));
    let mut failure = RpcError::Unreachable("no node that stores data is up".into());
    let mut addresses = members
        .into_iter()
        .map(|(_, member)| member.address.clone())
        .collect::<Vec<_>>()
        .into_iter();
    let call_node = |address: String| async move {
        (client
            .environment()
            .call_with_body(&address, request, Vec::new(), PAGE_TIMEOUT))
        .await
    };
    let mut responses = FuturesUnordered::new();
    loop {
        responses.extend(addresses.next().map(call_node));
        match tokio::time::timeout(PAGE_HEDGE_DELAY, responses.next()).await {
            Ok(Some(Ok(page))) => return Ok(page),
            // The error of a node that answered is more informative than that of one that did not.
            Ok(Some(Err(error))) if failure.is_unreachable() => failure = error,
            Ok(None) => break,
            Ok(Some(Err(_))) | Err(_) => {}
        }
    }
    Err(failure)
}

/// Returns the saved prefix of another process's live `stream`, once it has saved the input that it has now, or all
/// before `watermark_ms`. Seals the stream if its writer has stopped, so that the next writer compares its spool with
/// the files.
pub(crate) async fn wait_for_backlog(
    client: &ControlClient,
    stream: StreamId,
    watermark_ms: u64,
    complete_prefix: &LivePrefix,
) -> Result<SavedPrefix> {
    let state = client.fetch_state().await?;
    let mut previous: Option<(Instant, u64)> = None;
    loop {
        let prefix = match wait_for_writer(client, &state, stream).await {
            WriterStatus::Running(prefix) => prefix,
            WriterStatus::Silent => {
                let state = seal_stream(client, state, stream).await?;
                let entry = state.streams.streams.get(&stream);
                return Ok(entry.map(|entry| entry.saved_prefix.clone()).unwrap_or_default());
            }
            WriterStatus::Unknown => bail!("no node of stream {stream} responds"),
        };
        // Only with a backlog does a live watermark advance faster than the clock.
        let has_backlog = prefix.batch_count == 0
            || previous.is_none_or(|(read_at, previous_ms)| {
                Duration::from_millis(prefix.watermark_ms.saturating_sub(previous_ms)) > read_at.elapsed() + SPOOL_DELAY
            });
        if !has_backlog {
            return Ok(complete_prefix.lock().insert((stream, *prefix)).1.clone());
        } else if prefix.watermark_ms >= watermark_ms {
            return Ok(*prefix);
        }
        if previous.replace((Instant::now(), prefix.watermark_ms)).is_some() {
            tracing::info!(
                "waiting for the live tap's backlog; its watermark is {}",
                format_time(prefix.watermark_ms)
            );
        }
        tokio::time::sleep(SPOOL_DELAY).await;
    }
}

/// See [`LedgerStore::wait_for_live_position`](splitpath_record::LedgerStore::wait_for_live_position).
pub(crate) async fn wait_for_live_prefix(
    client: &ControlClient,
    tap: TapId,
) -> Result<Option<(StreamId, SavedPrefix)>> {
    loop {
        let state = client.fetch_state().await?;
        let live = (state.streams.list_unsealed_streams(tap)).find(|(_, entry)| entry.kind == StreamKind::Live);
        let Some(stream) = live.map(|(stream, _)| stream) else {
            return Ok(None);
        };
        match wait_for_writer(client, &state, stream).await {
            // Until its first batch, a stream has the position of the previous one.
            WriterStatus::Running(prefix) if prefix.batch_count == 0 => {}
            WriterStatus::Running(prefix) => return Ok(Some((stream, *prefix))),
            WriterStatus::Silent => drop(seal_stream(client, state, stream).await?),
            WriterStatus::Unknown => bail!("no node of stream {stream} responds"),
        }
    }
}
