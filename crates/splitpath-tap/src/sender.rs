//! Carries out the window's requests, and reports what they save.

use crate::window::{OutgoingRequest, PendingBatch, SendWindow};
use crate::{PollTimer, TapEvent, TapObserver, TapSummary};
use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use splitpath_record::{NodeId, SavedPrefix, StreamId};
use splitpath_runtime::{Environment, RpcError};
use splitpath_storage::protocol::{AppendResponse, DiskDurations};
use std::time::Duration;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// Bounds only the retry of a lost request. Hedging bounds the save latency.
const APPEND_TIMEOUT: Duration = Duration::from_secs(5);
/// A request's timeout also allows for its body at this rate. A timed-out request is still transmitted, so a shorter
/// timeout would queue each retry behind it.
const MIN_TRANSFER_BYTES_PER_SECOND: u64 = 64 << 10;
const STALL_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The stream of this run was fenced. The source's unsaved records belong to the tap's next stream.
#[derive(Debug, thiserror::Error)]
#[error("stream {0} was fenced: another process has started under this tap's name, or the tap was retired")]
pub struct FencedError(pub StreamId);

/// A request that has its response, or has failed.
struct CompletedAppend {
    request_id: u64,
    node: NodeId,
    sent_at: Instant,
    response: Result<AppendResponse, RpcError>,
}

/// The steps of a request. All the time of a failed one counts as `transfer`.
struct AppendTiming {
    node: NodeId,
    sent_at: Instant,
    /// Encryption, transmission and decryption, in both directions.
    transfer: Duration,
    /// Validation, and the wait for the previous group of appends and for the node's threads.
    node_queue: Duration,
    disk: DiskDurations,
}

pub(crate) struct Sender {
    pub environment: Environment,
    pub stream: StreamId,
    pub window: Mutex<SendWindow>,
    pub destinations_changed: Notify,
    /// Notified while [`SendWindow::has_suspect_node`] holds.
    pub node_suspected: Notify,
    pub saved_prefix: watch::Sender<SavedPrefix>,
    pub observer: TapObserver,
    pub poll_timer: PollTimer,
}

impl Sender {
    /// Returns once `input` is closed and all its batches are saved. It retries for as long as that takes.
    pub async fn send_batches(&self, mut input: mpsc::Receiver<PendingBatch>) -> Result<TapSummary> {
        let mut summary = TapSummary {
            watermark_ms: self.window.lock().saved_prefix().watermark_ms,
            ..<_>::default()
        };
        let mut responses = FuturesUnordered::new();
        let mut is_input_open = true;
        let mut warn_at = Instant::now() + STALL_WARNING_INTERVAL;
        loop {
            let now = Instant::now();
            let (is_empty, is_full, deadline) = {
                let mut window = self.window.lock();
                let mut requests = window.take_requests(now);
                // The copy for another machine then travels while the home node's is encrypted.
                requests.sort_by_key(|request| request.header.is_from_home_tap);
                responses.extend(requests.into_iter().map(|request| self.send_request(request)));
                if window.has_suspect_node(now) {
                    self.node_suspected.notify_one();
                }
                (window.is_empty(), window.is_full(), window.get_next_deadline(now))
            };
            if is_empty && !is_input_open {
                return Ok(summary);
            }
            let previous_batch_count = summary.batch_count;
            tokio::select! {
                biased;
                Some(append) = responses.next() => {
                    let timing = self.record_response(append)?;
                    // Also after a failure: earlier copies may suffice since the zones changed, and full nodes refuse
                    // further batches until they learn that.
                    self.drop_saved_batches(&timing, &mut summary);
                }
                pending = input.recv(), if is_input_open && !is_full => match pending {
                    Some(pending) => self.add_batch(pending),
                    None => is_input_open = false,
                },
                () = self.destinations_changed.notified() => {}
                () = sleep_until(deadline) => {}
            }
            let is_stalled = !is_empty && summary.batch_count == previous_batch_count;
            if is_stalled && now >= warn_at {
                self.log_stall();
            }
            if !is_stalled || now >= warn_at {
                warn_at = Instant::now() + STALL_WARNING_INTERVAL;
            }
        }
    }

    async fn send_request(&self, request: OutgoingRequest) -> CompletedAppend {
        let OutgoingRequest {
            request_id,
            address,
            header,
            body,
        } = request;
        let sent_at = Instant::now();
        let body_bytes: u64 = body.iter().map(|part| part.len() as u64).sum();
        let timeout = APPEND_TIMEOUT + Duration::from_secs(body_bytes / MIN_TRANSFER_BYTES_PER_SECOND);
        let result = self.environment.call_with_body(&address, &header, body, timeout).await;
        CompletedAppend {
            request_id,
            node: header.node,
            sent_at,
            response: result.map(|(response, _)| response),
        }
    }

    fn add_batch(&self, pending: PendingBatch) {
        let mut window = self.window.lock();
        let sequence = window.get_next_sequence();
        (self.observer)(TapEvent::BatchSent {
            stream: self.stream,
            sequence,
            batch: &pending.batch,
        });
        window.push_batch(pending);
    }

    fn record_response(&self, append: CompletedAppend) -> Result<AppendTiming> {
        let CompletedAppend {
            request_id,
            node,
            sent_at,
            response,
        } = append;
        let mut window = self.window.lock();
        match response {
            Ok(AppendResponse::Acknowledged {
                incarnation,
                synced_until,
                node_duration,
                disk_durations: disk,
            }) => {
                if let Some(node) = window.record_acknowledgement(request_id, incarnation, synced_until, Instant::now())
                {
                    (self.observer)(TapEvent::Acknowledged {
                        stream: self.stream,
                        node,
                        synced_until,
                    });
                }
                Ok(AppendTiming {
                    node,
                    sent_at,
                    transfer: sent_at.elapsed().saturating_sub(node_duration),
                    node_queue: node_duration.saturating_sub(disk.write + disk.sync),
                    disk,
                })
            }
            Ok(AppendResponse::Fenced) => Err(FencedError(self.stream).into()),
            Err(error @ (RpcError::Denied(_) | RpcError::Permanent(_))) => Err(error.into()),
            Err(error) => {
                window.record_failure(request_id, &error, Instant::now());
                Ok(AppendTiming {
                    node,
                    sent_at,
                    transfer: sent_at.elapsed(),
                    node_queue: Duration::ZERO,
                    disk: DiskDurations::default(),
                })
            }
        }
    }

    fn drop_saved_batches(&self, timing: &AppendTiming, summary: &mut TapSummary) {
        let mut window = self.window.lock();
        while let Some((sequence, pending)) = window.pop_saved_batch() {
            let PendingBatch {
                batch,
                record_count,
                completed_fraction,
                scheduled_at,
                input_age,
            } = pending;
            let stream = self.stream;
            let header = &batch.header;
            let latency = scheduled_at.elapsed();
            tracing::debug!(
                %stream,
                sequence,
                size_bytes = batch.payload.len(),
                last_node = timing.node,
                latency_us = latency.as_micros() as u64,
                tap_queue_us = (timing.sent_at - scheduled_at).as_micros() as u64,
                transfer_us = timing.transfer.as_micros() as u64,
                node_queue_us = timing.node_queue.as_micros() as u64,
                write_us = timing.disk.write.as_micros() as u64,
                sync_us = timing.disk.sync.as_micros() as u64,
                "saved a batch"
            );
            summary.add_batch(header, record_count, latency);
            (self.observer)(TapEvent::BatchSaved {
                stream,
                sequence,
                header,
                record_count,
                latency,
                input_age,
                completed_fraction,
            });
            self.saved_prefix.send_replace(window.saved_prefix().clone());
            self.poll_timer.record_save();
        }
    }

    fn log_stall(&self) {
        let window = self.window.lock();
        let causes: Vec<String> = window
            .list_failures()
            .map(|(destination, series)| format!("{}: {}", destination.address, series.cause))
            .collect();
        tracing::warn!(
            "batch {} of stream {} is acknowledged by fewer than two nodes; retrying ({})",
            window.saved_prefix().batch_count,
            self.stream,
            causes.join("; ")
        );
    }
}
