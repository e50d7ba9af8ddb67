//! Gives a source access to its tap's ledger in the cluster.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::cancellation::{self, CancellationGate};
use crate::reader::get_source_position;
use crate::reservation::{self, ReservationHolder};
use crate::retry::retry_operation;
use crate::saved_pieces::{LivePrefix, check_saved_batches, read_saved_pieces, wait_for_live_prefix};
use crate::seal::seal_stream;
use crate::sender::FencedError;
use anyhow::Result;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use splitpath_control::ControlClient;
use splitpath_record::{
    BlobRef, Ledger, LedgerContent, LedgerRequest, LedgerStatus, LedgerStore, NodeId, PieceQuery, RunStart,
    SavedPieces, SavedPrefix, SequenceSet, StreamId, TapId, TimeReservation, WithdrawnBatches,
};
use splitpath_runtime::get_limits;
use splitpath_state::file_ledger::LedgerState;
use splitpath_state::streams::{StreamKind, StreamStatus, StreamsCommand};
use splitpath_state::{ClusterState, Command};
use splitpath_storage::protocol::{
    GetTotalsBudget, LEDGER_WAIT_TIMEOUT, ReadLedgerBlob, WaitForLedgerChange, WriteLedgerBlob,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

pub(crate) const BLOB_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the pause between two rounds of a watched directory, so that a waiting process gets the lock.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(40);
const POLLS_PER_STATE_READ: u64 = 6;
const FOLLOW_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A live tap seals the stream of a lock holder that sends no request for this long.
const HOLDER_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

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
        wait_for_holder(client, state, tap).await?;
    }
}

/// Waits until the stream that holds the lock of `tap` in `state` has released it. Seals it if its writer is silent.
pub(crate) async fn wait_for_holder(client: &ControlClient, state: Arc<ClusterState>, tap: TapId) -> Result<()> {
    let ledger = &state.streams.taps[&tap].ledger;
    let Some(holder) = ledger.lock_holder else {
        return Ok(());
    };
    let wait_for_release = async {
        while client.fetch_state().await?.streams.taps[&tap].ledger.version == ledger.version {
            tokio::time::sleep(LOCK_POLL_INTERVAL).await;
        }
        Ok(())
    };
    let wait_for_silence =
        async { while let WriterStatus::Running(_) = wait_for_writer(client, &state, holder).await {} };
    tokio::select! {
        biased;
        result = wait_for_release => result,
        () = wait_for_silence => seal_stream(client, state.clone(), holder).await.map(drop),
    }
}

/// Seals `holder` once its writer has stopped, which releases the lock and shows all of its batches.
async fn seal_silent_holder(client: &ControlClient, holder: StreamId) {
    let mut silent_since = Instant::now();
    loop {
        tokio::time::sleep(FOLLOW_RETRY_DELAY).await;
        if let Ok(state) = client.fetch_state().await
            && let WriterStatus::Silent = wait_for_writer(client, &state, holder).await
        {
            if silent_since.elapsed() >= HOLDER_SILENCE_TIMEOUT && seal_stream(client, state, holder).await.is_ok() {
                return;
            }
        } else {
            silent_since = Instant::now();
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

/// The requests of a source, which the task of the run carries out between two calls of the source.
#[derive(Clone, Default)]
pub(crate) struct RequestSlot(Arc<Mutex<Option<BoxFuture<'static, ()>>>>);

impl RequestSlot {
    pub fn has_request(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Returns whether there was a request.
    pub async fn run_request(&self) -> bool {
        let request = self.0.lock().take();
        OptionFuture::from(request).await.is_some()
    }
}

/// Reads the ledger whenever another process has changed it, once the source has asked for that.
#[derive(Default)]
pub(crate) struct LedgerFollower {
    is_requested: Notify,
    changed_status: Mutex<Option<LedgerStatus>>,
    /// See [`LedgerStore::get_last_unlocked_version`].
    last_unlocked_version: Mutex<Option<(u64, u64)>>,
}

impl LedgerFollower {
    /// `status` is the one that the source knows.
    pub async fn follow_ledger(
        &self,
        client: &ControlClient,
        tap: TapId,
        mut status: LedgerStatus,
        saved_prefix: watch::Receiver<SavedPrefix>,
        gate: &CancellationGate,
    ) {
        self.is_requested.notified().await;
        loop {
            let request = WaitForLedgerChange {
                tap,
                change_count: (status.ledger_version, status.ledger.count_withdrawals()),
            };
            let holder = status.lock_holder_epoch.map(|epoch| StreamId { tap, epoch });
            let watch_holder = async {
                OptionFuture::from(holder.map(|holder| seal_silent_holder(client, holder))).await;
                std::future::pending().await
            };
            let cancellation_id = gate.get_prepared_id();
            let state = tokio::select! {
                biased;
                changed = self.wait_for_change(client, request, cancellation_id, &saved_prefix) => changed,
                never = watch_holder => never,
            };
            status = describe_ledger(&state, tap);
            *self.changed_status.lock() = Some(status.clone());
            gate.prepared
                .send_replace(cancellation::find_prepared_cancellation(&state, tap));
        }
    }

    async fn wait_for_change(
        &self,
        client: &ControlClient,
        request: WaitForLedgerChange,
        cancellation_id: Option<u64>,
        saved_prefix: &watch::Receiver<SavedPrefix>,
    ) -> Arc<ClusterState> {
        let mut poll_count = 0_u64;
        loop {
            poll_count += 1;
            let response = match cancellation_id {
                // An aborted cancellation does not change the ledger.
                Some(_) => {
                    tokio::time::sleep(cancellation::POLL_INTERVAL)
                        .map(|()| Ok(false))
                        .await
                }
                None => client.call_any(&request, LEDGER_WAIT_TIMEOUT + BLOB_TIMEOUT).await,
            };
            let batch_count = saved_prefix.borrow().batch_count;
            // A node that is cut off from the leader sees no change.
            if (!matches!(response, Ok(false))
                || cancellation_id.is_some()
                || poll_count.is_multiple_of(POLLS_PER_STATE_READ))
                && let Ok(state) = client.fetch_state().await
                && let Some(registration) = state.streams.taps.get(&request.tap)
            {
                if registration.ledger.lock_holder.is_none() {
                    *self.last_unlocked_version.lock() = Some((registration.ledger.version, batch_count));
                }
                if registration.ledger.count_changes() != request.change_count
                    || state.find_cancellation_id(request.tap) != cancellation_id
                {
                    return state;
                }
            }
            if !matches!(response, Ok(false)) {
                tokio::time::sleep(FOLLOW_RETRY_DELAY).await;
            }
        }
    }
}

pub(crate) struct ClusterLedgerStore {
    pub client: ControlClient,
    pub stream: StreamId,
    pub run_start: RunStart,
    /// The nodes that got the stream's batches when it was opened, in order of preference.
    pub preferred_nodes: Vec<NodeId>,
    pub saved_prefix: watch::Receiver<SavedPrefix>,
    pub requests: RequestSlot,
    /// The ledger when this stream last locked it.
    pub locked: Arc<Mutex<LedgerState>>,
    /// The cluster version at that time.
    pub cluster_version: Arc<Mutex<u8>>,
    /// The version of the ledger for which `check_saved_batches` last succeeded.
    pub checked_version: Arc<Mutex<u64>>,
    pub live_prefix: LivePrefix,
    pub follower: Arc<LedgerFollower>,
    pub reservations: Arc<ReservationHolder>,
}

impl ClusterLedgerStore {
    fn submit_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> LedgerRequest<T> {
        let (request, response) = request.remote_handle();
        *self.requests.0.lock() = Some(request.boxed());
        response.boxed()
    }
}

/// One attempt of [`LedgerStore::read_available_value`], for one `blob` of the ledger's `version`.
async fn read_available_blob(
    client: &ControlClient,
    tap: TapId,
    version: u64,
    blob: &BlobRef,
    time_ms: &SequenceSet,
) -> Result<Option<Bytes>> {
    let digest = blob.digest;
    let error = match (client.call_any_with_body(&ReadLedgerBlob { tap, version, digest }, BLOB_TIMEOUT)).await {
        Ok(((), content)) => return Ok(Some(content)),
        Err(error) => error,
    };
    let state = client.fetch_state().await?;
    let is_lost = !(state.streams.taps[&tap].ledger.value.content.collect_digests()).contains(&digest);
    let is_retained =
        time_ms.is_disjoint(&(0..state.processing.get_retained_from_ms(tap, time_ms.get_bounds().end)).into());
    if is_lost || state.membership.are_holders_down(&blob.holders) && is_retained {
        return Ok(None);
    }
    Err(error.into())
}

pub(crate) fn describe_ledger(state: &ClusterState, tap: TapId) -> LedgerStatus {
    let ledger = &state.streams.taps[&tap].ledger;
    let streams = state.streams.list_streams(tap);
    LedgerStatus {
        ledger_version: ledger.version,
        ledger: ledger.value.clone(),
        stream_times_ms: streams
            .map(|(stream, entry)| (stream.epoch, entry.saved_prefix.totals.time_ms.clone()))
            .collect(),
        supplement_epochs: collect_epochs(state, tap, StreamKind::Supplement),
        withdrawals: (state.processing.withdrawals.list_for_tap(tap))
            .filter(|withdrawal| withdrawal.leaves_tap())
            .map(|withdrawal| WithdrawnBatches {
                time_ms: withdrawal.request.time_ms.clone(),
                batch_counts: (state.streams.list_streams(tap))
                    .map(|(stream, _)| (stream.epoch, withdrawal.get_batch_count(stream)))
                    .collect(),
            })
            .collect(),
        lock_holder_epoch: ledger.lock_holder.map(|holder| holder.epoch),
        reserved_ms: ledger.reserved_ms.clone(),
        restored_input: ledger.restored_input.clone(),
    }
}

fn collect_epochs(state: &ClusterState, tap: TapId, kind: StreamKind) -> SequenceSet {
    let streams = state.streams.list_streams(tap).filter(|(_, entry)| entry.kind == kind);
    streams
        .map(|(stream, _)| stream.epoch.into()..u64::from(stream.epoch) + 1)
        .collect()
}

/// Describes the tap of `stream`, which has `kind`, as of `state`.
pub(crate) fn describe_run_start(
    state: &ClusterState,
    stream: StreamId,
    kind: StreamKind,
    position: Bytes,
) -> RunStart {
    RunStart {
        epoch: stream.epoch,
        position,
        is_supplement: kind == StreamKind::Supplement,
        status: describe_ledger(state, stream.tap),
        live_epochs: collect_epochs(state, stream.tap, StreamKind::Live),
        restores: state.restores.list_restored_ledgers(stream.tap),
        withdrawal_number: 0,
    }
}

impl LedgerStore for ClusterLedgerStore {
    fn get_run_start(&self) -> RunStart {
        RunStart {
            withdrawal_number: self.locked.lock().value.get_last_withdrawal_number(),
            ..self.run_start.clone()
        }
    }

    fn take_changed_status(&self) -> Option<LedgerStatus> {
        self.follower.is_requested.notify_one();
        self.follower.changed_status.lock().take()
    }

    fn get_last_unlocked_version(&self) -> Option<(u64, u64)> {
        *self.follower.last_unlocked_version.lock()
    }

    fn wait_for_live_position(&self) -> LedgerRequest<Option<(u32, Bytes)>> {
        let tap = self.stream.tap;
        let client = self.client.clone();
        let live_prefix = self.live_prefix.clone();
        self.submit_request(async move {
            let found = retry_operation("read the live tap's position", None, || {
                wait_for_live_prefix(&client, tap)
            })
            .await?;
            live_prefix.lock().clone_from(&found);
            Ok(found.map(|(stream, prefix)| (stream.epoch, get_source_position(&prefix.source_position))))
        })
    }

    fn count_saved_batches(&self) -> u64 {
        self.saved_prefix.borrow().batch_count
    }

    fn get_cluster_version(&self) -> u8 {
        *self.cluster_version.lock()
    }

    fn lock_ledger(&self) -> LedgerRequest<(u64, Arc<Ledger>)> {
        let cluster_version = self.cluster_version.clone();
        let stream = self.stream;
        let client = self.client.clone();
        let locked = self.locked.clone();
        self.submit_request(async move {
            let state = retry_operation("lock the ledger", None, || acquire_lock(&client, stream)).await?;
            anyhow::ensure!(is_open(&state, stream), FencedError(stream));
            let ledger = &state.streams.taps[&stream.tap].ledger;
            *locked.lock() = ledger.clone();
            *cluster_version.lock() = state.cluster_version;
            Ok((ledger.version, ledger.value.clone()))
        })
    }

    fn reserve_times(&self, reservation: TimeReservation) -> LedgerRequest<(u64, Option<Bytes>)> {
        let stream = self.stream;
        let client = self.client.clone();
        let locked = self.locked.clone();
        let live_prefix = self.live_prefix.clone();
        let reservations = self.reservations.clone();
        self.submit_request(async move {
            let version = locked.lock().version;
            let (version, is_acknowledged) =
                (reservations.reserve_times(&client, stream, version, reservation, &live_prefix)).await?;
            locked.lock().version = version;
            let acknowledged = live_prefix.lock().clone();
            let prefix = match acknowledged {
                _ if !is_acknowledged => return Ok((version, None)),
                Some((_, prefix)) => prefix,
                None => {
                    let state = retry_operation("read the live tap's position", None, || client.fetch_state()).await?;
                    state.streams.taps[&stream.tap].get_resume_point()
                }
            };
            Ok((version, Some(get_source_position(&prefix.source_position))))
        })
    }

    fn is_release_due(&self) -> bool {
        self.reservations.is_release_due(self.locked.lock().version)
    }

    fn wait_for_release(&self, ledger_version: u64) -> LedgerRequest<()> {
        let stream = self.stream;
        let client = self.client.clone();
        self.submit_request(async move {
            reservation::wait_for_release(&client, stream, ledger_version).await;
            Ok(())
        })
    }

    fn read_value(&self, blobs: Vec<BlobRef>) -> LedgerRequest<Option<Bytes>> {
        let tap = self.stream.tap;
        let client = self.client.clone();
        let version = self.locked.lock().version;
        self.submit_request(async move {
            let mut value = Vec::new();
            for BlobRef { digest, .. } in blobs {
                let request = ReadLedgerBlob { tap, version, digest };
                let read_blob = || client.call_any_with_body(&request, BLOB_TIMEOUT);
                match retry_operation("read the ledger", None, read_blob).await {
                    Ok(((), content)) => value.extend_from_slice(&content),
                    Err(error) => {
                        let state = retry_operation("read the ledger", None, || client.fetch_state()).await?;
                        let is_listed = state.streams.taps[&tap]
                            .ledger
                            .value
                            .content
                            .collect_digests()
                            .contains(&digest);
                        return if is_listed { Err(error) } else { Ok(None) };
                    }
                }
            }
            Ok(Some(value.into()))
        })
    }

    fn read_available_value(&self, blobs: Vec<BlobRef>, time_ms: SequenceSet) -> LedgerRequest<Option<Bytes>> {
        let tap = self.stream.tap;
        let client = self.client.clone();
        let version = self.locked.lock().version;
        self.submit_request(async move {
            let mut value = Vec::new();
            for blob in &blobs {
                let read_blob = || read_available_blob(&client, tap, version, blob, &time_ms);
                match retry_operation("read the ledger", None, read_blob).await? {
                    Some(content) => value.extend_from_slice(&content),
                    None => return Ok(None),
                }
            }
            Ok(Some(value.into()))
        })
    }

    fn write_value(&self, value: Bytes) -> LedgerRequest<(Vec<BlobRef>, u64)> {
        let client = self.client.clone();
        let request = WriteLedgerBlob {
            tap: self.stream.tap,
            version: self.locked.lock().version,
            preferred_nodes: self.preferred_nodes.clone(),
        };
        self.submit_request(async move {
            let mut blobs = Vec::new();
            let mut budget_bytes = u64::MAX;
            for chunk in value.chunks(get_limits().target_page_bytes) {
                let write_blob = || client.send_body_to_any(&request, vec![value.slice_ref(chunk)], BLOB_TIMEOUT);
                let (response, _) = retry_operation("write the ledger", None, write_blob).await?;
                blobs.push(response.0);
                budget_bytes = response.1;
            }
            Ok((blobs, budget_bytes))
        })
    }

    fn fetch_totals_budget(&self) -> LedgerRequest<u64> {
        let client = self.client.clone();
        let request = GetTotalsBudget { tap: self.stream.tap };
        self.submit_request(async move {
            retry_operation("write the ledger", None, || client.call_any(&request, BLOB_TIMEOUT)).await
        })
    }

    fn commit_ledger(&self, mut content: LedgerContent) -> LedgerRequest<()> {
        let stream = self.stream;
        let client = self.client.clone();
        let LedgerState { version, value, .. } = self.locked.lock().clone();
        let saved_prefix = self.saved_prefix.borrow().clone();
        let reservations = self.reservations.clone();
        self.submit_request(async move {
            // The nodes remove lost blobs even while the ledger is locked. Restoring those would fail the next run too.
            let state = retry_operation("read the ledger", None, || client.fetch_state()).await?;
            let ledger = &state.streams.taps[&stream.tap].ledger;
            reservations.update_backoff(ledger.is_release_requested);
            let current_digests = ledger.value.content.collect_digests();
            content.remove_lost_blobs(&(&value.content.collect_digests() - &current_digests));
            let command = Command::Streams(StreamsCommand::CommitLedger {
                stream,
                version,
                content,
                saved_prefix,
            });
            retry_operation("commit the ledger", None, || client.propose(command.clone())).await
        })
    }

    fn check_saved_batches(&self, time_ms: SequenceSet, has_timeout: bool) -> LedgerRequest<Option<Arc<Ledger>>> {
        let tap = self.stream.tap;
        let client = self.client.clone();
        let locked = self.locked.lock().clone();
        let checked_version = self.checked_version.clone();
        self.submit_request(async move {
            if *checked_version.lock() == locked.version {
                return Ok(None);
            }
            let (current, has_all_batches) = check_saved_batches(&client, tap, &time_ms, has_timeout).await?;
            if has_all_batches {
                *checked_version.lock() = locked.version;
            }
            Ok((current.count_withdrawals() > locked.value.count_withdrawals()).then_some(current))
        })
    }

    fn read_pieces(&self, query: PieceQuery) -> LedgerRequest<SavedPieces> {
        let saved_prefix = self.saved_prefix.borrow().clone();
        self.submit_request(read_saved_pieces(
            self.client.clone(),
            self.stream,
            saved_prefix,
            self.live_prefix.clone(),
            query,
        ))
    }
}
