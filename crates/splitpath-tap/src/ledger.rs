//! Gives a source access to its tap's ledger in the cluster.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::retry::retry_operation;
use crate::seal::seal_stream;
use crate::sender::FencedError;
use anyhow::{Context, Result};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use splitpath_control::state::streams::{StreamStatus, StreamsCommand};
use splitpath_control::{ClusterState, Command, ControlClient};
use splitpath_record::{BlobRef, Digest, Ledger, LedgerContent, LedgerStore, SavedPrefix, StreamId, TapId};
use splitpath_runtime::get_limits;
use splitpath_storage::protocol::{ReadLedgerBlob, WriteLedgerBlob};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{mpsc, watch};

const BLOB_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the pause between two rounds of a watched directory, so that a waiting process gets the lock.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(40);

/// Waits until no process of `tap` is sending files, and returns the version of its ledger.
/// Seals the stream of a process that has stopped while it held the lock.
pub async fn wait_for_ledger(client: &ControlClient, tap: TapId) -> Result<u64> {
    let mut is_announced = false;
    loop {
        let state = client.fetch_state().await?;
        let ledger = &state.streams.taps[&tap].ledger;
        let Some(holder) = ledger.lock_holder else {
            return Ok(ledger.version);
        };
        if !std::mem::replace(&mut is_announced, true) {
            tracing::info!("waiting for the files of stream {holder}");
        }
        let wait_for_release = async {
            while client.fetch_state().await?.streams.taps[&tap].ledger.version == ledger.version {
                tokio::time::sleep(LOCK_POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        let wait_for_silence =
            async { while let WriterStatus::Running(_) = wait_for_writer(client, &state, holder).await {} };
        tokio::select! {
            biased;
            result = wait_for_release => result?,
            () = wait_for_silence => drop(seal_stream(client, state.clone(), holder).await?),
        }
    }
}

/// Returns a state in which `stream` holds the lock, or is no longer open.
async fn acquire_lock(client: &ControlClient, stream: StreamId) -> Result<Arc<ClusterState>> {
    loop {
        let state = client.fetch_state().await?;
        if state.streams.taps[&stream.tap].ledger.lock_holder == Some(stream) || !is_open(&state, stream) {
            return Ok(state);
        }
        let version = wait_for_ledger(client, stream.tap).await?;
        client
            .propose(Command::Streams(StreamsCommand::LockLedger { stream, version }))
            .await?;
    }
}

fn is_open(state: &ClusterState, stream: StreamId) -> bool {
    state.streams.get_status(stream) == Some(StreamStatus::Open)
}

/// Passes the requests of the source's thread to the task of the run, so that they end with the run.
pub(crate) struct ClusterLedgerStore {
    client: ControlClient,
    stream: StreamId,
    saved_prefix: watch::Receiver<SavedPrefix>,
    requests: mpsc::Sender<BoxFuture<'static, ()>>,
    initial_position: Bytes,
    locked_version: u64,
    locked_digests: BTreeSet<Digest>,
    budget_bytes: u64,
}

impl ClusterLedgerStore {
    /// Also returns the future that carries out the requests.
    pub fn new(
        client: ControlClient,
        stream: StreamId,
        saved_prefix: watch::Receiver<SavedPrefix>,
        initial_position: Bytes,
    ) -> (Self, impl Future<Output = Infallible>) {
        let (requests, mut receiver) = mpsc::channel(1);
        let store = Self {
            client,
            stream,
            saved_prefix,
            requests,
            initial_position,
            locked_version: 0,
            locked_digests: BTreeSet::new(),
            budget_bytes: u64::MAX,
        };
        (store, async move {
            while let Some(request) = receiver.recv().await {
                request.await;
            }
            std::future::pending().await
        })
    }

    fn fetch_state(&self) -> Result<Arc<ClusterState>> {
        self.run_request(
            "read the ledger",
            |client| async move { Ok(client.fetch_state().await?) },
        )
    }

    fn run_request<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        activity: &'static str,
        operation: impl Fn(ControlClient) -> F + Send + Sync + 'static,
    ) -> Result<T> {
        let (client, (sender, receiver)) = (self.client.clone(), std::sync::mpsc::sync_channel(1));
        let request =
            async move { drop(sender.send(retry_operation(activity, None, || operation(client.clone())).await)) };
        drop(self.requests.try_send(request.boxed()));
        receiver.recv().context("the tap has stopped")?
    }
}

impl LedgerStore for ClusterLedgerStore {
    fn get_initial_position(&self) -> Bytes {
        self.initial_position.clone()
    }

    fn fetch_status(&mut self) -> Result<(usize, bool)> {
        let state = self.fetch_state()?;
        let (ledger, withdrawals) = (
            &state.streams.taps[&self.stream.tap].ledger,
            &state.processing.withdrawals,
        );
        let is_withdrawing = withdrawals.entries.iter().any(|entry| {
            entry.request.tap == self.stream.tap && !(entry.pending_ms.is_empty() && entry.get_mask_ms().is_empty())
        });
        Ok((
            ledger.value.withdrawals_ms.len(),
            ledger.lock_holder.is_some() || is_withdrawing,
        ))
    }

    fn lock_ledger(&mut self) -> Result<(u64, Arc<Ledger>)> {
        let stream = self.stream;
        let state = self.run_request("lock the ledger", move |client| async move {
            acquire_lock(&client, stream).await
        })?;
        anyhow::ensure!(is_open(&state, stream), FencedError(stream));
        let ledger = &state.streams.taps[&stream.tap].ledger;
        self.locked_version = ledger.version;
        self.locked_digests = ledger.value.content.collect_digests();
        Ok((ledger.version, ledger.value.clone()))
    }

    fn read_value(&mut self, blobs: &[BlobRef]) -> Result<Bytes> {
        let read_blob = |blob: &BlobRef| {
            let request = ReadLedgerBlob {
                tap: self.stream.tap,
                version: self.locked_version,
                digest: blob.digest,
            };
            self.run_request("read the ledger", move |client| async move {
                Ok(client.call_any_with_body(&request, BLOB_TIMEOUT).await?.1)
            })
        };
        Ok(blobs.iter().map(read_blob).collect::<Result<Vec<_>>>()?.concat().into())
    }

    fn write_value(&mut self, value: Bytes) -> Result<Vec<BlobRef>> {
        let request = WriteLedgerBlob {
            tap: self.stream.tap,
            version: self.locked_version,
        };
        let write_blob = |chunk| {
            let content = value.slice_ref(chunk);
            let (blob, budget_bytes) = self.run_request("write the ledger", move |client| {
                let body = vec![content.clone()];
                async move { Ok(client.send_body_to_any(&request, body, BLOB_TIMEOUT).await?.0) }
            })?;
            self.budget_bytes = budget_bytes;
            Ok(blob)
        };
        value.chunks(get_limits().target_page_bytes).map(write_blob).collect()
    }

    fn get_budget_bytes(&self) -> u64 {
        self.budget_bytes
    }

    fn commit_ledger(&mut self, mut content: LedgerContent) -> Result<()> {
        // The nodes remove lost blobs even while the ledger is locked. Restoring those would fail the next run too.
        let state = self.fetch_state()?;
        let current_digests = state.streams.taps[&self.stream.tap]
            .ledger
            .value
            .content
            .collect_digests();
        content.remove_lost_blobs(&(&self.locked_digests - &current_digests));
        let (stream, version, saved_prefix) = (self.stream, self.locked_version, self.saved_prefix.borrow().clone());
        let command = Command::Streams(StreamsCommand::CommitLedger {
            stream,
            version,
            content,
            saved_prefix,
        });
        self.run_request("commit the ledger", move |client| {
            let command = command.clone();
            async move { Ok(client.propose(command).await?) }
        })
    }
}
