//! Lets a tap read and write the blobs of its own ledger, and read the digests of its own records.

use crate::Storage;
use crate::protocol::{PieceDigestPage, ReadLedgerBlob, ReadPieceDigests, WriteLedgerBlob};
use anyhow::{Result, ensure};
use bytes::Bytes;
use splitpath_control::ControlClient;
use splitpath_control::state::file_ledger::LedgerState;
use splitpath_control::state::streams::COPY_COUNT;
use splitpath_record::{BlobRef, Digest, SequenceSet, TapId};
use splitpath_runtime::{Peer, PermanentError, Request, Router, WorkClass, get_limits};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the part of the index that one request lists.
const MAX_LISTED_BLOCK_COUNT: u64 = 16_384;

/// Retention cannot free the ledgers, so together they get only this fraction of `disk_budget_bytes`.
const LEDGER_CAPACITY_DIVISOR: u64 = 10;

pub(crate) fn register_handlers(storage: &Storage, router: &Router) {
    let [write_storage, read_storage, piece_storage] = [(); 3].map(|()| storage.clone());
    router.register_body_handler(move |request| piece_storage.clone().read_piece_digests(request));
    router.register_handler(move |request| write_storage.clone().write_ledger_blob(request));
    router.register_body_handler(move |request| read_storage.clone().read_ledger_blob(request));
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

    async fn write_ledger_blob(self, request: Request<WriteLedgerBlob>) -> Result<(BlobRef, u64)> {
        let WriteLedgerBlob { tap, version } = request.header;
        let ledger = self.get_ledger(&request.peer, tap, version).await?;
        ensure!(
            ledger.version == version && ledger.lock_holder.is_some(),
            "version {version} of the ledger is not locked"
        );
        let state = self.control.get_state();
        // A ledger shrinks irreversibly, so its budget must not follow the free space, which can be 0 for a moment.
        let disk_budget_bytes = self.config.disk_budget_bytes.unwrap_or(u64::MAX);
        let tap_bytes = disk_budget_bytes / LEDGER_CAPACITY_DIVISOR / state.streams.taps.len() as u64;
        let budget_bytes =
            tap_bytes.saturating_mul(state.membership.assignment.len().max(COPY_COUNT) as u64) / COPY_COUNT as u64;
        Ok((
            self.put_blob(request.body, ledger.get_blob_purpose(tap)).await?,
            budget_bytes,
        ))
    }

    async fn read_ledger_blob(self, request: Request<ReadLedgerBlob>) -> Result<((), Vec<Bytes>)> {
        let ReadLedgerBlob { tap, version, digest } = request.header;
        let ledger = self.get_ledger(&request.peer, tap, version).await?;
        let blob = ledger.value.content.list_blobs().find(|blob| blob.digest == digest);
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
        } = request.header;
        let state = self
            .wait_for_state(|state| state.version >= state_version && state.streams.taps.contains_key(&stream.tap))
            .await?;
        request.peer.authorize_tap(&state.streams.taps[&stream.tap].name)?;
        let mut page = PieceDigestPage {
            end_sequence: sequences.end,
            retained_from_ms: state.processing.get_retained_from_ms(stream.tap),
        };
        let mut needed = SequenceSet::from(sequences).difference(&state.processing.get_expired_sequences(stream));
        let mut blocks = Vec::new();
        if !needed.is_empty() {
            let missing = needed.difference(&self.log.find_held(stream, &needed));
            let held = needed.take_before(missing.iter().next().unwrap_or(u64::MAX));
            ensure!(
                !held.is_empty(),
                "batch {} of stream {stream} is on no node that responds",
                missing.get_bounds().start
            );
            let listed = self.log.limit_block_count(stream, &held, MAX_LISTED_BLOCK_COUNT);
            page.end_sequence = listed.get_bounds().end;
            blocks = self
                .log
                .list_blocks(stream, &listed, filter.slices_ms.get_bounds())
                .await?;
        }
        blocks.retain(|block| {
            let mut withdrawals = state.processing.withdrawals.list_for_tap(stream.tap);
            filter.slices_ms.contains(block.info.slice_start_ms)
                && !withdrawals
                    .any(|withdrawal| withdrawal.has_block(stream, block.sequence, block.info.slice_start_ms))
        });
        // A page ends with the batch that reaches this many records, whose digests take under half of a body.
        let mut remaining_count = get_limits().target_page_bytes as i64 / 8;
        if let Some(last) = blocks.iter().find(|block| {
            remaining_count -= i64::from(block.info.record_count);
            remaining_count <= 0
        }) {
            page.end_sequence = last.sequence + 1;
        }
        blocks.retain(|block| block.sequence < page.end_sequence);
        let contents = self.log.read_blocks(&blocks).await?;
        let encode_digests = move || {
            let mut pieces = Vec::new();
            contents
                .iter()
                .try_for_each(|block| filter.select_pieces(block, &mut pieces))?;
            anyhow::Ok(postcard::to_vec(&pieces)?)
        };
        let body = self
            .environment
            .run_blocking(WorkClass::Compute, encode_digests)
            .await?;
        Ok((page, vec![body.into()]))
    }
}

/// Adds the blobs of all ledgers to `copied`. Calls `write_file` with each new one and its path in a storage directory.
pub async fn copy_ledger_blobs(
    client: &ControlClient,
    copied: &mut BTreeSet<Digest>,
    mut write_file: impl FnMut(&Path, &[u8]) -> Result<()>,
) -> Result<()> {
    for (&tap, registration) in &client.fetch_state().await?.streams.taps {
        let LedgerState { version, value, .. } = &registration.ledger;
        for digest in &value.content.collect_digests() - copied {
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
                    let has_changed = client.fetch_state().await?.streams.taps[&tap].ledger.version != *version;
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
