//! Mutual exclusion between a supplement and the live tap, for the records of the times that the supplement has reserved.
//!
//! The supplement compares its files with all live batches up to the one that acknowledges the reservation. A later live
//! batch with a record of those times requests the release of the ledger's lock, and is compared after that release.

use crate::ledger::wait_for_holder;
use crate::reader::get_source_position;
use crate::retry::retry_operation;
use crate::saved_pieces::{LivePrefix, wait_for_backlog, wait_for_live_prefix};
use crate::sender::FencedError;
use anyhow::{Result, ensure};
use parking_lot::Mutex;
use splitpath_control::ControlClient;
use splitpath_record::{StreamId, TapId, TimeReservation};
use splitpath_state::Command;
use splitpath_state::streams::{StreamKind, StreamsCommand};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// After this wait for the other process, either one continues, and duplicates are marked afterwards. It is below the
/// time after which a standby replaces a live tap that saves nothing.
const PEER_TIMEOUT: Duration = Duration::from_secs(12);
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(4);
const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(250);
const ACTIVITY: &str = "reserve the times of the files";

#[derive(Default)]
struct HolderState {
    /// The ledger version and the start of a reservation under which no record was sent yet.
    unused: Option<(u64, Instant)>,
    /// The ledger version of the reservation that must end.
    due_version: Option<u64>,
    /// The pause before the next reservation, and the minimum time of sending under it. Zero without contention.
    backoff: Duration,
}

/// The supplement's side.
#[derive(Default)]
pub(crate) struct ReservationHolder {
    state: Mutex<HolderState>,
    /// Receives `HolderState::unused` once records are sent.
    used: watch::Sender<Option<(u64, Instant)>>,
}

impl ReservationHolder {
    /// `stream` must hold the lock of `version`. Returns the ledger's new version, and false if the live tap has
    /// neither acknowledged the reservation nor ended within [`PEER_TIMEOUT`].
    pub async fn reserve_times(
        &self,
        client: &ControlClient,
        stream: StreamId,
        version: u64,
        reservation: TimeReservation,
        live_prefix: &LivePrefix,
    ) -> Result<(u64, bool)> {
        let backoff = self.state.lock().backoff;
        if !backoff.is_zero() {
            sleep(backoff).await;
            *live_prefix.lock() = None;
        }
        let is_reserved = retry_operation(ACTIVITY, None, || async {
            let state = client.fetch_state().await?;
            if state.streams.taps[&stream.tap].ledger.lock_holder != Some(stream) {
                return Ok(false);
            }
            let live = state.streams.list_unsealed_streams(stream.tap).find(|(live, entry)| {
                entry.kind == StreamKind::Live && reservation.awaited_epochs.contains(live.epoch.into())
            });
            if let Some((live, _)) = live.filter(|_| live_prefix.lock().is_none()) {
                wait_for_backlog(client, live, reservation.time_ms.get_bounds().end, live_prefix).await?;
            }
            let command = StreamsCommand::ReserveTimes {
                stream,
                version,
                time_ms: reservation.time_ms.clone(),
            };
            client.propose(Command::Streams(command)).await?;
            anyhow::Ok(true)
        });
        ensure!(is_reserved.await?, FencedError(stream));
        let wait_for_acknowledgement = retry_operation(ACTIVITY, None, || async {
            while let Some((live, prefix)) = wait_for_live_prefix(client, stream.tap).await? {
                if !(reservation.precedes_ledger)(
                    live.epoch,
                    &get_source_position(&prefix.source_position),
                    version + 1,
                ) {
                    return Ok(Some((live, prefix)));
                }
            }
            anyhow::Ok(None)
        });
        let acknowledged = timeout(PEER_TIMEOUT, wait_for_acknowledgement).await;
        let is_acknowledged = acknowledged.is_ok();
        *live_prefix.lock() = acknowledged.unwrap_or(Ok(None))?;
        self.state.lock().unused = Some((version + 1, Instant::now()));
        Ok((version + 1, is_acknowledged))
    }

    /// See [`LedgerStore::is_release_due`](splitpath_record::LedgerStore::is_release_due).
    pub fn is_release_due(&self, version: u64) -> bool {
        let mut state = self.state.lock();
        if let unused @ Some(_) = state.unused.take() {
            self.used.send_replace(unused);
        }
        state.due_version == Some(version)
    }

    /// Called at each release of the lock.
    pub fn update_backoff(&self, is_release_requested: bool) {
        let backoff = &mut self.state.lock().backoff;
        *backoff = match is_release_requested {
            true => (2 * *backoff).clamp(MIN_BACKOFF, MAX_BACKOFF),
            false => Duration::ZERO,
        };
    }

    /// Never returns.
    pub async fn follow_requests(&self, client: &ControlClient, tap: TapId) {
        let mut used = self.used.subscribe();
        loop {
            let reservation = *used.borrow_and_update();
            let follow_reservation = async {
                if let Some((version, reserved_at)) = reservation {
                    // A release repeats the comparison, so sending gets at least as much time as that took.
                    let backoff = self.state.lock().backoff;
                    sleep(reserved_at.elapsed().max(backoff).max(MIN_BACKOFF)).await;
                    wait_for_request(client, tap, version).await;
                    self.state.lock().due_version = Some(version);
                }
                std::future::pending::<()>().await
            };
            tokio::select! {
                biased;
                _ = used.changed() => {}
                () = follow_reservation => {}
            }
        }
    }
}

/// Returns once the release of the lock of `version` is requested or has happened.
async fn wait_for_request(client: &ControlClient, tap: TapId, version: u64) {
    while !client.fetch_state().await.is_ok_and(|state| {
        let ledger = &state.streams.taps[&tap].ledger;
        ledger.version != version || ledger.is_release_requested
    }) {
        sleep(REQUEST_POLL_INTERVAL).await;
    }
}

/// The side of the live `stream`. Returns once the reservation of ledger version `version` has ended, or after
/// [`PEER_TIMEOUT`].
pub(crate) async fn wait_for_release(client: &ControlClient, stream: StreamId, version: u64) {
    let release = retry_operation("wait for a command's files", None, || async {
        let state = client.fetch_state().await?;
        if state.streams.taps[&stream.tap].ledger.version == version {
            let command = StreamsCommand::RequestLedgerRelease { stream, version };
            client.propose(Command::Streams(command)).await?;
            wait_for_holder(client, state, stream.tap).await?;
        }
        anyhow::Ok(())
    });
    if !matches!(timeout(PEER_TIMEOUT, release).await, Ok(Ok(()))) {
        tracing::warn!(
            "a command that sends files for the time of received records has not released the ledger within \
             {PEER_TIMEOUT:?}; intervals in which both save the same record will be marked as partial"
        );
    }
}
