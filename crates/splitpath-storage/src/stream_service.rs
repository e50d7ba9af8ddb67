//! Serves the requests of taps, as [`crate::protocol`] specifies them.

use crate::Storage;
use crate::budget::WritePriority;
use crate::forwarded_input::ForwardedInputQueue;
use crate::protocol::{
    APPEND_WAIT_TIMEOUT, AppendBatches, AppendResponse, CopyBatches, ForwardInput, ReadSavedPrefix, ReadStreamTail,
    StreamTail, TakeForwardedInput, WaitForAppend,
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use splitpath_log::{Append, DiskDurations};
use splitpath_record::time::{DAY_MS, SLICE_MS};
use splitpath_record::{Batch, NodeId, SavedPrefix, SequenceSet, StreamId, TapId};
use splitpath_runtime::{Authorize, Peer, Request, Router};
use splitpath_state::streams::StreamStatus;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

/// The size of each read of a stream's tail.
const TAIL_READ_BYTES: u64 = 8 << 20;
/// After this many rescans (14 s), a seal may rely on the other nodes for what read errors hide.
const TAIL_RESCAN_COUNT: u32 = 3;

struct StreamService {
    storage: Storage,
    incarnation: u64,
    /// The next epoch of each tap when the control state caught up. No earlier process served those streams.
    first_new_epochs: SetOnce<BTreeMap<TapId, u32>>,
    /// The older streams whose tap has named this incarnation.
    confirmed_streams: Mutex<BTreeSet<StreamId>>,
    /// The streams that a `WaitForAppend` waits for.
    awaited_streams: Mutex<BTreeMap<StreamId, watch::Sender<()>>>,
    forwarded_input: Mutex<ForwardedInputQueue>,
}

pub(crate) fn register_handlers(storage: &Storage, router: &Router) {
    let service = Arc::new(StreamService {
        storage: storage.clone(),
        incarnation: storage.environment.host.generate_random(),
        first_new_epochs: SetOnce::new(),
        confirmed_streams: Mutex::default(),
        awaited_streams: Mutex::default(),
        forwarded_input: Mutex::default(),
    });
    crate::ledger_service::register_handlers(storage, router);
    let [append_service, tail_service, copy_service, wait_service] = [(); 4].map(|()| service.clone());
    router.register_handler(move |request| wait_service.clone().wait_for_append(request));
    router.register_handler(move |request| append_service.clone().append_batches(request));
    router.register_handler(move |request| tail_service.clone().read_stream_tail(request));
    router.register_handler(move |request| copy_service.clone().copy_batches(request));
    let [forward_service, take_service] = [(); 2].map(|()| service.clone());
    router.register_handler(move |request| forward_service.clone().forward_input(request));
    router.register_body_handler(move |request| take_service.clone().take_forwarded_input(request));
    let prefix_service = service.clone();
    router.register_handler(move |request| prefix_service.clone().read_saved_prefix(request));
    tokio::spawn(async move {
        service.storage.control.wait_until_ready().await;
        let state = service.storage.control.get_state();
        let next_epochs = state.streams.taps.iter().map(|(tap_id, tap)| (*tap_id, tap.next_epoch));
        service
            .first_new_epochs
            .set(next_epochs.collect())
            .expect("only this task sets the epochs");
    });
}

impl StreamService {
    /// Makes the checks common to all requests, once the control state has `stream` with an expected status.
    async fn admit_request(
        &self,
        peer: &Peer,
        node: NodeId,
        stream: StreamId,
        is_expected: impl Fn(StreamStatus) -> bool,
    ) -> Result<()> {
        self.storage.check_identity(node)?;
        let state = self
            .storage
            .wait_for_state(|state| state.streams.get_status(stream).is_some_and(&is_expected))
            .await?;
        self.first_new_epochs.wait().await;
        Ok(peer.authorize_tap(&state.streams.taps[&stream.tap].name)?)
    }

    fn is_open(&self, stream: StreamId) -> bool {
        self.storage.control.get_state().streams.get_status(stream) == Some(StreamStatus::Open)
    }

    fn is_opened_after_start(&self, stream: StreamId) -> bool {
        self.first_new_epochs
            .get()
            .is_some_and(|epochs| epochs.get(&stream.tap).is_none_or(|&epoch| stream.epoch >= epoch))
    }

    /// Returns the saved prefix of `stream`, and the first sequence from there on that is not held.
    fn get_progress(&self, stream: StreamId) -> (SavedPrefix, u64) {
        let prefix = self.storage.log.get_saved_prefix(stream);
        let tail = self
            .storage
            .log
            .find_held(stream, &(prefix.batch_count..u64::MAX).into());
        let synced_until = tail.find_first_missing(prefix.batch_count);
        (prefix, synced_until)
    }

    async fn append_batches(self: Arc<Self>, request: Request<AppendBatches>) -> Result<AppendResponse> {
        let AppendBatches {
            node,
            stream,
            saved_prefix,
            known_incarnation,
            crosses_zones,
            is_from_home_tap,
            first_sequence,
            headers,
        } = request.header;
        let received_at = Instant::now();
        let size_bytes = request.body.len() as u64;
        self.admit_request(&request.peer, node, stream, |_| true).await?;
        if !self.is_open(stream) {
            return Ok(AppendResponse::Fenced);
        }
        self.storage.append_times.lock().insert(stream, received_at);
        if crosses_zones {
            self.storage.counters.lock().cross_zone_append_bytes += size_bytes;
        }
        if is_from_home_tap {
            self.storage.counters.lock().home_tap_bytes += size_bytes;
        }
        let batches = AppendBatches::split_body(headers, request.body)?;
        let end_sequence = first_sequence
            .checked_add(batches.len() as u64)
            .context("the sequence number overflows")?;

        self.storage.log.extend_saved_prefix(stream, &saved_prefix);
        if let Some(appends) = self.awaited_streams.lock().get(&stream) {
            appends.send_replace(());
        }
        if known_incarnation == Some(self.incarnation) && !self.is_opened_after_start(stream) {
            self.confirmed_streams.lock().insert(stream);
        }
        let (saved_prefix, synced_until) = self.get_progress(stream);
        let mut disk_durations = DiskDurations::default();
        if !batches.is_empty() && first_sequence <= synced_until {
            let batches = (first_sequence..end_sequence).zip(batches).collect();
            disk_durations = self.store_batches(stream, saved_prefix, batches).await?;
            let mut counters = self.storage.counters.lock();
            counters.appended_bytes += size_bytes;
            counters.append_count += 1;
            counters.append_duration += received_at.elapsed();
        }
        // The fence is checked after the log is read, so that any later `ReadStreamTail` sees what is acknowledged.
        let (_, synced_until) = self.get_progress(stream);
        if !self.is_open(stream) {
            return Ok(AppendResponse::Fenced);
        }
        Ok(AppendResponse::Acknowledged {
            incarnation: self.incarnation,
            synced_until,
            node_duration: received_at.elapsed(),
            disk_durations,
        })
    }

    async fn wait_for_append(self: Arc<Self>, request: Request<WaitForAppend>) -> Result<Option<SavedPrefix>> {
        let WaitForAppend { node, stream } = request.header;
        self.admit_request(&request.peer, node, stream, |_| true).await?;
        self.awaited_streams.lock().retain(|_, sender| !sender.is_closed());
        let mut appends = self.awaited_streams.lock().entry(stream).or_default().subscribe();
        let result = tokio::time::timeout(APPEND_WAIT_TIMEOUT, appends.changed()).await;
        Ok(result.ok().map(|_| self.storage.log.get_saved_prefix(stream)))
    }

    async fn forward_input(self: Arc<Self>, request: Request<ForwardInput>) -> Result<()> {
        let ForwardInput { node, stream } = request.header;
        self.admit_request(&request.peer, node, stream, |_| true).await?;
        self.forwarded_input.lock().push_input(stream, &request.body);
        Ok(())
    }

    async fn take_forwarded_input(self: Arc<Self>, request: Request<TakeForwardedInput>) -> Result<((), Vec<Bytes>)> {
        let TakeForwardedInput { node, stream } = request.header;
        self.admit_request(&request.peer, node, stream, |_| true).await?;
        Ok(((), self.forwarded_input.lock().take_input(stream)))
    }

    async fn store_batches(
        &self,
        stream: StreamId,
        saved_prefix: SavedPrefix,
        batches: Vec<(u64, Batch)>,
    ) -> Result<DiskDurations> {
        let ready_until_ms = self.storage.control.get_state().processing.live.ready_until_ms;
        let is_awaited = |watermark_ms| watermark_ms < ready_until_ms + SLICE_MS;
        let wall_time_ms = self.storage.environment.host.get_wall_time_ms();
        let is_future_dated = |(_, Batch { header, .. }): &(u64, Batch)| {
            header.watermark_ms <= saved_prefix.watermark_ms
                && header
                    .blocks
                    .first()
                    .is_some_and(|block| block.slice_start_ms > wall_time_ms.max(header.watermark_ms) + DAY_MS)
        };
        // While the other holder refuses a tap, its saved watermark stays behind however much this node accepts.
        let is_required = is_awaited(saved_prefix.watermark_ms)
            && batches.first().is_some_and(|(sequence, batch)| {
                *sequence <= saved_prefix.batch_count || is_awaited(batch.header.watermark_ms)
            });
        let priority = if is_required && batches.iter().all(is_future_dated) {
            WritePriority::FutureDated
        } else if is_required {
            WritePriority::Required
        } else {
            WritePriority::Ordinary
        };
        let append = Append {
            stream,
            saved_prefix: Some(saved_prefix),
            batches,
        };
        self.storage.store_batches(append, priority).await
    }

    async fn read_stream_tail(self: Arc<Self>, request: Request<ReadStreamTail>) -> Result<StreamTail> {
        let ReadStreamTail {
            node,
            stream,
            is_dry_run,
        } = request.header;
        self.admit_request(&request.peer, node, stream, |status| {
            is_dry_run || status != StreamStatus::Open
        })
        .await?;
        let log = &self.storage.log;
        // Read before the prefix, which the confirming append extended first.
        let is_confirmed = self.is_opened_after_start(stream) || self.confirmed_streams.lock().contains(&stream);
        let was_readable = !log.has_unreadable_segments();
        let saved_prefix = log.get_saved_prefix(stream);
        let mut held: Vec<SavedPrefix> = Vec::new();
        loop {
            let unread = log.find_held(
                stream,
                &(held.last().unwrap_or(&saved_prefix).batch_count..u64::MAX).into(),
            );
            if unread.is_empty() {
                let is_authoritative = is_confirmed && !log.is_tail_damaged(stream);
                let is_complete = is_authoritative || (was_readable && !log.has_unreadable_segments());
                ensure!(
                    is_complete || !log.has_recent_read_errors(TAIL_RESCAN_COUNT),
                    "part of the log has read errors, and may hold batches of stream {stream}"
                );
                return Ok(StreamTail {
                    saved_prefix,
                    held,
                    is_authoritative,
                    has_read_errors: !is_complete,
                    damaged_batches: log.list_damaged_batches(stream),
                });
            }
            let batches = log.read_batches(stream, unread, TAIL_READ_BYTES).await?;
            held.extend(
                batches
                    .iter()
                    .map(|(sequence, batch)| SavedPrefix::from_last_batch(*sequence, &batch.header)),
            );
        }
    }

    async fn read_saved_prefix(self: Arc<Self>, request: Request<ReadSavedPrefix>) -> Result<SavedPrefix> {
        let ReadSavedPrefix {
            node,
            stream,
            batch_count,
        } = request.header;
        self.admit_request(&request.peer, node, stream, |_| true).await?;
        let prefix = self.storage.log.get_saved_prefix(stream);
        if prefix.batch_count >= batch_count {
            return Ok(prefix);
        }
        Ok(SavedPrefix::from_last_batch(
            batch_count - 1,
            &self.storage.read_header(stream, batch_count - 1).await?,
        ))
    }

    async fn copy_batches(self: Arc<Self>, request: Request<CopyBatches>) -> Result<()> {
        let CopyBatches {
            node,
            stream,
            sequences,
            source,
        } = request.header;
        self.admit_request(&request.peer, node, stream, |_| true).await?;
        let sequences = SequenceSet::from(sequences);
        while self
            .storage
            .copy_next_batches(source, stream, &sequences, WritePriority::Required)
            .await?
            .is_some()
        {}
        Ok(())
    }
}
