//! The request with which an operator moves records to another link. Any node serves it.

use super::Coordinator;
use super::withdrawal::BatchCounts;
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_record::{SequenceSet, StreamId, TapId};
use splitpath_runtime::{Access, Lane, Router, Rpc};
use splitpath_state::processing::{MoveCommand, MoveRequest, ProcessingCommand, ReportedLoss, WithdrawalRequest};
use splitpath_state::{ClusterState, Rejection, RequestId};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A running tap tells the nodes within this time that a batch is saved.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub struct MoveRecords {
    pub request: MoveRequest,
    /// The names of [`MoveRequest::list_taps`], for the audit log.
    pub tap_names: [String; 2],
    pub ledger_versions: [u64; 2],
    pub request_id: Option<RequestId>,
}

impl Rpc for MoveRecords {
    const METHOD: u16 = 4500;
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Admin;
    type Response = Result<(), Rejection>;

    fn describe_action(&self) -> String {
        let MoveRequest {
            source: WithdrawalRequest { time_ms, reason, .. },
            destination,
            is_swap,
        } = &self.request;
        let [tap, to_tap] = &self.tap_names;
        let [from, to] = [time_ms.start, time_ms.end].map(format_time);
        format!(
            "MoveRecords {{ tap: {tap:?}, to_tap: {to_tap:?}, from: {from}, to: {to}, swap: {is_swap}, \
             reverse_direction: {}, reason: {reason:?} }}",
            destination.is_reversed
        )
    }
}

pub(super) fn register_handlers(coordinator: &Arc<Coordinator>, router: &Router) {
    let handle = coordinator.clone();
    coordinator.services.control.register_request_handler(
        router,
        |request: &MoveRecords| request.request_id,
        move |request| handle.clone().move_records(request),
    );
}

impl Coordinator {
    async fn move_records(self: Arc<Self>, message: MoveRecords) -> Result<Result<(), Rejection>> {
        let MoveRecords {
            request,
            tap_names,
            ledger_versions,
            request_id,
        } = message;
        let state = self.services.archive.synchronize_catalog().await?;
        for (name, tap) in tap_names.iter().zip(request.list_taps()) {
            ensure!(
                state.streams.require_tap(name)? == tap,
                "tap {tap} is not named {name:?}"
            );
        }
        if let Some(response) = state.requests.find_response(request_id).transpose() {
            return Ok(response);
        } else if let Err(rejection) = self.check_pending_text(&state, &request.source) {
            return Ok(Err(rejection));
        }
        let mut batch_counts = BTreeMap::new();
        let mut losses = Vec::new();
        for (source, destination) in request.list_directions() {
            batch_counts.append(&mut self.count_saved_batches(&state, source.tap).await?);
            if source.tap != destination.tap {
                losses.append(&mut self.list_moved_losses(&state, &source, destination.tap));
            }
        }
        let command = MoveCommand {
            request,
            withdrawal_index: state.processing.withdrawals.total_count,
            ledger_versions,
            batch_counts,
            losses,
            loss_count: state.processing.losses.archived_count + state.processing.losses.entries.len(),
        };
        self.propose_request(request_id, ProcessingCommand::Move(Box::new(command)))
            .await
    }

    /// Returns the end of each stream of `tap`. The destination's proof and ledger read those batches at once, so it
    /// leaves out any that a killed tap has not confirmed.
    async fn count_saved_batches(&self, state: &ClusterState, tap: TapId) -> Result<BTreeMap<StreamId, u64>> {
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        let mut counts = self.count_batches(state, tap).await?;
        let is_unconfirmed = |counts: &BatchCounts| counts.saved_count < counts.held_count;
        while counts.values().any(is_unconfirmed) && Instant::now() < deadline {
            sleep(CONFIRMATION_POLL_INTERVAL).await;
            for (stream, current) in self.count_batches(state, tap).await? {
                counts
                    .entry(stream)
                    .and_modify(|counts| counts.saved_count = current.saved_count);
            }
        }
        Ok(counts
            .into_iter()
            .map(|(stream, counts)| (stream, counts.saved_count))
            .collect())
    }

    /// Returns the losses whose marks `source` has in its range, as losses of `destination`.
    fn list_moved_losses(
        &self,
        state: &ClusterState,
        source: &WithdrawalRequest,
        destination: TapId,
    ) -> Vec<ReportedLoss> {
        let mut moved = Vec::new();
        for (index, loss) in self
            .services
            .archive
            .select_losses(state, |loss| loss.taps.contains(&source.tap))
        {
            let pending =
                (state.processing.withdrawals.list_for_tap(source.tap)).filter(|entry| entry.loss_count > index);
            let marked_ms = (SequenceSet::from(loss.time_ms).align_ranges(INTERVAL_MS))
                .intersection(&source.time_ms.clone().into())
                .difference(&state.processing.get_lifted_ms(index, source.tap))
                .difference(&pending.map(|entry| entry.request.time_ms.clone()).collect());
            moved.extend(marked_ms.ranges().iter().map(|time_ms| ReportedLoss {
                taps: vec![destination],
                time_ms: time_ms.clone(),
                text: loss.text.clone(),
            }));
        }
        moved
    }
}
