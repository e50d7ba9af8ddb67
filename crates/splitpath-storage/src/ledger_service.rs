//! Lets a tap read and write the blobs of its own ledger.

use crate::Storage;
use crate::protocol::{ReadLedgerBlob, WriteLedgerBlob};
use anyhow::{Result, ensure};
use bytes::Bytes;
use splitpath_control::ControlClient;
use splitpath_control::state::file_ledger::LedgerState;
use splitpath_control::state::streams::COPY_COUNT;
use splitpath_record::{BlobRef, Digest, TapId};
use splitpath_runtime::{Peer, PermanentError, Request, Router};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// Retention cannot free the ledgers, so together they get only this fraction of `disk_budget_bytes`.
const LEDGER_CAPACITY_DIVISOR: u64 = 10;

pub(crate) fn register_handlers(storage: &Storage, router: &Router) {
    let (write_storage, read_storage) = (storage.clone(), storage.clone());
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
