//! Lets a tap read and write the blobs of its own ledger, and read the digests of its own records.

use crate::Storage;
use crate::protocol::{
    GetTotalsBudget, LEDGER_WAIT_TIMEOUT, PieceDigestPage, ReadLedgerBlob, ReadPieceDigests, WaitForLedgerChange,
    WriteDecoderBlob, WriteLedgerBlob,
};
use anyhow::{Result, ensure};
use bytes::Bytes;
use splitpath_control::ControlClient;
use splitpath_log::StoredBlock;
use splitpath_record::{ALL_TIME_MS, BatchPieces, BlobRef, Digest, NodeId, PieceFilter, SequenceSet, StreamId, TapId};
use splitpath_runtime::{Authorize, Peer, PermanentError, Request, Router, WorkClass, get_limits};
use splitpath_state::ClusterState;
use splitpath_state::decoder_checkpoint::get_checkpoint_purpose;
use splitpath_state::file_ledger::LedgerState;
use splitpath_state::processing::BlobPurpose;
use splitpath_state::streams::COPY_COUNT;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the part of the index that one request lists.
const MAX_LISTED_BLOCK_COUNT: u64 = 16_384;
/// A page of digests ends after this time, which is far below the caller's timeout.
const PAGE_DURATION: Duration = Duration::from_millis(500);

/// Retention cannot free the ledgers, so together they get only this fraction of `disk_budget_bytes`.
const LEDGER_CAPACITY_DIVISOR: u64 = 10;
/// The same for the exporter states. A larger share would leave a node no space for its log and checkpoints.
const STATE_CAPACITY_DIVISOR: u64 = 2;

pub(crate) fn register_handlers(storage: &Storage, router: &Router) {
    let [write_storage, read_storage, piece_storage, wait_storage] = [(); 4].map(|()| storage.clone());
    router.register_handler(move |request| wait_storage.clone().wait_for_ledger_change(request));
    router.register_body_handler(move |request| piece_storage.clone().read_piece_digests(request));
    router.register_handler(move |request| write_storage.clone().write_ledger_blob(request));
    router.register_body_handler(move |request| read_storage.clone().read_ledger_blob(request));
    let budget_storage = storage.clone();
    router.register_handler(move |request| budget_storage.clone().get_totals_budget(request));
    let decoder_storage = storage.clone();
    router.register_handler(move |request| decoder_storage.clone().write_decoder_blob(request));
}

impl Storage {
    /// Authorizes `peer`, and returns the ledger of `tap` once the local control state has reached its `version`.
    async fn get_ledger(&self, peer: &Peer, tap: TapId, version: u64) -> Result<LedgerState> {
        let state = self
            .wait_for_state(|state| {
                state
                    .streams
                    .taps
                    .get(&tap)
                    .is_some_and(|tap| tap.ledger.version >= version)
            })
            .await?;
        let tap = &state.streams.taps[&tap];
        peer.authorize_tap(&tap.name)?;
        Ok(tap.ledger.clone())
    }

    async fn wait_for_ledger_change(self, request: Request<WaitForLedgerChange>) -> Result<bool> {
        let WaitForLedgerChange { tap, change_count } = request.header;
        self.get_ledger(&request.peer, tap, 0).await?;
        let mut states = self.control.subscribe();
        let change = states.wait_for(|state| {
            (state.streams.taps.get(&tap)).is_some_and(|tap| tap.ledger.count_changes() > change_count)
        });
        Ok(timeout(LEDGER_WAIT_TIMEOUT, change).await.is_ok())
    }

    async fn write_ledger_blob(self, request: Request<WriteLedgerBlob>) -> Result<(BlobRef, u64)> {
        let WriteLedgerBlob {
            tap,
            version,
            preferred_nodes,
        } = request.header;
        let ledger = self.get_ledger(&request.peer, tap, version).await?;
        ensure!(
            ledger.version == version && ledger.lock_holder.is_some(),
            "version {version} of the ledger is not locked"
        );
        self.put_tap_blob(request.body, ledger.get_blob_purpose(tap), &preferred_nodes)
            .await
    }

    async fn write_decoder_blob(self, request: Request<WriteDecoderBlob>) -> Result<(BlobRef, u64)> {
        let WriteDecoderBlob { tap, version } = request.header;
        self.get_ledger(&request.peer, tap, 0).await?;
        self.wait_for_state(|state| {
            (state.streams.taps.get(&tap)).is_some_and(|tap| tap.get_checkpoint_version() >= version)
        })
        .await?;
        self.put_tap_blob(request.body, get_checkpoint_purpose(tap, version), &[])
            .await
    }

    /// Also returns the number of bytes that the blobs of a tap's ledger, or of its decoder checkpoint, may take.
    async fn put_tap_blob(
        &self,
        content: Bytes,
        purpose: BlobPurpose,
        preferred_nodes: &[NodeId],
    ) -> Result<(BlobRef, u64)> {
        let state = self.control.get_state();
        // A ledger shrinks irreversibly, so its budget must not follow the free space, which can be 0 for a moment.
        let disk_budget_bytes = self.config.disk_budget_bytes.unwrap_or(u64::MAX);
        let tap_bytes = disk_budget_bytes / LEDGER_CAPACITY_DIVISOR / state.streams.taps.len() as u64;
        let node_count = state.membership.assignment.len().max(COPY_COUNT);
        // Such a cluster continues without any two nodes, and so must a tap that had its batches on those.
        let has_third_copy = !preferred_nodes.is_empty() && state.membership.members.len() > 2 * COPY_COUNT;
        let budget_bytes =
            tap_bytes.saturating_mul(node_count as u64) / (COPY_COUNT as u64 + u64::from(has_third_copy));
        let mut blob = self.put_blob_on(content.clone(), purpose, preferred_nodes).await?;
        if has_third_copy {
            self.add_blob_copy(&mut blob, content, purpose, preferred_nodes).await;
        }
        Ok((blob, budget_bytes))
    }

    /// A tap gets what the other taps leave on the fullest node, and at least an equal share.
    async fn get_totals_budget(self, request: Request<GetTotalsBudget>) -> Result<u64> {
        let own_tap = request.header.tap;
        self.get_ledger(&request.peer, own_tap, 0).await?;
        let state = self.control.get_state();
        let others = state.streams.taps.iter().filter(|&(&tap, _)| tap != own_tap);
        let other_states = others.filter_map(|(_, tap)| tap.ledger.value.content.exporter_state.as_ref());
        let mut used_bytes = BTreeMap::<_, u64>::new();
        for blob in other_states.clone().flatten() {
            blob.holders
                .iter()
                .for_each(|node| *used_bytes.entry(node).or_default() += blob.length);
        }
        let capacity_bytes = self.config.disk_budget_bytes.unwrap_or(u64::MAX) / STATE_CAPACITY_DIVISOR;
        let share_bytes = capacity_bytes / (1 + other_states.filter(|blobs| !blobs.is_empty()).count() as u64);
        Ok(share_bytes.max(capacity_bytes.saturating_sub(used_bytes.into_values().max().unwrap_or(0))))
    }

    async fn read_ledger_blob(self, request: Request<ReadLedgerBlob>) -> Result<((), Vec<Bytes>)> {
        let ReadLedgerBlob { tap, version, digest } = request.header;
        let ledger = self.get_ledger(&request.peer, tap, version).await?;
        let state = self.control.get_state();
        let decoder_blobs = state
            .streams
            .taps
            .get(&tap)
            .into_iter()
            .flat_map(|tap| &tap.decoder_checkpoint.blobs);
        let blob = ledger
            .value
            .content
            .list_blobs()
            .chain(decoder_blobs)
            .find(|blob| blob.digest == digest);
        let blob = blob.ok_or_else(|| PermanentError {
            cause: format!("blob {digest} was removed from the tap's ledger"),
            hint: "start the tap again",
        })?;
        Ok(((), vec![self.get_blob(blob).await?]))
    }

    async fn read_piece_digests(self, request: Request<ReadPieceDigests>) -> Result<(PieceDigestPage, Vec<Bytes>)> {
        let ReadPieceDigests {
            stream,
            state_version,
            sequences,
            filter,
            destination,
        } = request.header;
        let tap = destination.unwrap_or(stream.tap);
        let state = self
            .wait_for_state(|state| state.version >= state_version && state.streams.taps.contains_key(&tap))
            .await?;
        request.peer.authorize_tap(&state.streams.taps[&tap].name)?;
        let mut page = PieceDigestPage {
            end_sequence: sequences.end,
            retained_from_ms: state.processing.get_retained_from_ms(tap, filter.get_end_ms()),
        };
        let mut needed = SequenceSet::from(sequences).difference(&state.processing.get_expired_sequences(stream));
        let mut blocks = Vec::new();
        let slices_ms = filter.get_slices_ms();
        if !needed.is_empty() {
            let missing = needed.difference(&self.find_held(stream, &needed));
            let held = needed.take_before(missing.iter().next().unwrap_or(u64::MAX));
            ensure!(
                !held.is_empty(),
                "batch {} of stream {stream} is on no node that responds",
                missing.get_bounds().start
            );
            let listed = self
                .limit_block_count(stream, &held, &slices_ms.get_bounds(), MAX_LISTED_BLOCK_COUNT)
                .await?;
            page.end_sequence = listed.get_bounds().end;
            blocks = self.list_blocks(stream, &listed, slices_ms.get_bounds()).await?;
        }
        blocks.retain(|block| {
            slices_ms.contains(block.info.slice_start_ms)
                && !(block.is_expired() && block.info.slice_start_ms < page.retained_from_ms)
                && (state.processing.withdrawals)
                    .find_attribution(stream, block.sequence, block.info.slice_start_ms)
                    .is_some_and(|attribution| attribution.tap == tap)
        });
        // The digests of twice this many records and of one batch fit in a body.
        let target_count = get_limits().target_page_bytes / 16;
        let started_at = Instant::now();
        let mut batches = Vec::new();
        let mut piece_count = 0;
        blocks.sort_by_key(|block| block.sequence);
        let mut unread = Vec::from_iter(blocks.chunk_by(|left, right| left.sequence == right.sequence))
            .into_iter()
            .peekable();
        while let Some(next) = unread.peek() {
            if piece_count >= target_count || !batches.is_empty() && started_at.elapsed() >= PAGE_DURATION {
                page.end_sequence = next[0].sequence;
                break;
            }
            let mut chunk = Vec::new();
            let mut record_count = 0;
            while let Some(blocks) = unread.next_if(|_| record_count < target_count) {
                record_count += blocks
                    .iter()
                    .map(|block| block.info.record_count as usize)
                    .sum::<usize>();
                chunk.extend_from_slice(blocks);
            }
            let selected = self.select_pieces(state.clone(), stream, chunk, filter.clone()).await?;
            piece_count += selected.iter().map(|batch| batch.pieces.len()).sum::<usize>();
            batches.extend(selected);
        }
        batches.retain(|batch| !batch.pieces.is_empty());
        let mut body = postcard::to_vec(&batches)?;
        let pieces = batches.iter().flat_map(|batch| &batch.pieces);
        body.extend(pieces.clone().map(|piece| piece.packet_checksum.0));
        body.extend(pieces.flat_map(|piece| piece.evidence_checksum.0.to_le_bytes()));
        Ok((page, vec![body.into()]))
    }

    async fn select_pieces(
        &self,
        state: Arc<ClusterState>,
        stream: StreamId,
        blocks: Vec<StoredBlock>,
        filter: PieceFilter,
    ) -> Result<Vec<BatchPieces>> {
        let contents = self.read_blocks(&blocks).await?;
        let select_pieces = move || {
            let mut contents = contents.iter();
            let batches = blocks
                .chunk_by(|left, right| left.sequence == right.sequence)
                .map(|blocks| {
                    let mut batch = BatchPieces::from_blocks(
                        stream.epoch,
                        blocks[0].sequence,
                        contents.by_ref().take(blocks.len()),
                        &filter,
                    )?;
                    let withdrawals = &state.processing.withdrawals;
                    if withdrawals.has_outgoing_move(stream.tap, &ALL_TIME_MS) {
                        for piece in &mut batch.pieces {
                            let attribution =
                                withdrawals.find_attribution(stream, batch.sequence, piece.get_start_ms());
                            piece.direction = attribution.unwrap_or_default().convert_direction(piece.direction);
                        }
                    }
                    // The packets of an estimate depend on how its record was decoded.
                    if blocks.iter().any(|block| block.info.estimated_bytes > 0) {
                        batch.pieces.iter_mut().for_each(|piece| piece.packet_checksum.0 = 0);
                    }
                    Ok(batch)
                });
            batches.collect::<Result<_>>()
        };
        self.environment.run_blocking(WorkClass::Compute, select_pieces).await
    }
}

/// Adds the blobs of all ledgers and decoder checkpoints to `copied`.
/// Calls `write_file` with each new one and its path in a storage directory.
/// With `allows_incomplete`, omits a blob whose holders are down. A restored cluster treats it like any other lost one.
pub async fn copy_ledger_blobs(
    client: &ControlClient,
    allows_incomplete: bool,
    copied: &mut BTreeSet<Digest>,
    mut write_file: impl FnMut(&Path, &[u8]) -> Result<()>,
) -> Result<()> {
    for (&tap, registration) in &client.fetch_state().await?.streams.taps {
        let LedgerState { version, value, .. } = &registration.ledger;
        let blobs = Vec::from_iter(value.content.list_blobs().chain(&registration.decoder_checkpoint.blobs));
        for &BlobRef {
            digest, ref holders, ..
        } in blobs
        {
            if copied.contains(&digest) {
                continue;
            }
            match client
                .call_any_with_body(
                    &ReadLedgerBlob {
                        tap,
                        version: *version,
                        digest,
                    },
                    READ_TIMEOUT,
                )
                .await
            {
                Ok(((), content)) => write_file(&Path::new("blobs").join(digest.to_string()), &content)?,
                Err(error) => {
                    let state = client.fetch_state().await?;
                    if state.membership.are_holders_down(holders) {
                        ensure!(
                            allows_incomplete,
                            "the nodes with a part of the ledger of tap {:?} are down, and no backup was written. \
                             Start them, or add --allow-incomplete: after a restore of that backup, late files of \
                             the tap can be refused",
                            registration.name
                        );
                        tracing::warn!(
                            "the backup lacks blob {digest} of the ledger of tap {:?}, whose nodes are down. After its \
                             restore, late files of that tap can be refused, so repeat the backup when they are up",
                            registration.name
                        );
                        copied.insert(digest);
                        continue;
                    }
                    let current = &state.streams.taps[&tap];
                    let has_changed = current.ledger.version != *version
                        || current.decoder_checkpoint != registration.decoder_checkpoint;
                    ensure!(
                        has_changed,
                        "cannot read the ledger of tap {:?}: {error}",
                        registration.name
                    );
                    continue;
                }
            }
            copied.insert(digest);
        }
    }
    Ok(())
}
