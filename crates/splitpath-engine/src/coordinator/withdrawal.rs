//! The requests with which an operator withdraws records. Any node serves them.

use super::Coordinator;
use super::sums::{HourSums, push_unique};
use crate::protocol::PollNode;
use anyhow::{Result, ensure};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_archive::VersionSelection;
use splitpath_control::ControlError;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down, format_time};
use splitpath_record::{SequenceSet, StreamId, TapCounters, TapId};
use splitpath_report::HourContent;
use splitpath_runtime::{Access, Lane, Request, Router, Rpc, define_rpc};
use splitpath_state::processing::{
    BlockSelection, MASK_NOTE, ProcessingCommand, WithdrawalCommand, WithdrawalRequest, format_move_note,
    format_withdrawal_note,
};
use splitpath_state::{ClusterState, Command, Rejection, RequestId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// One publication holds the new versions of all hours in memory. A record of 31 days is within this limit.
const MAX_HOUR_COUNT: usize = 800;
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(2);

/// Bounds the reasons and notes of one publication, which a page of the feed must hold whole.
const MAX_PENDING_TEXT_BYTES: u64 = 24 << 20;
/// What a version's reason and note have besides the operator's reason.
const FIXED_TEXT_BYTES: usize = 128;

pub(super) struct BatchCounts {
    /// Nodes learn only from a later request that a batch is saved, which a killed tap never sends.
    pub saved_count: u64,
    /// Includes every batch that a node holds, and so all saved ones.
    pub held_count: u64,
}

/// By the start of the hour.
type HourCounters = BTreeMap<u64, TapCounters>;

/// Returns what a withdrawal would remove now, by the start of the hour.
#[derive(Serialize, Deserialize)]
pub struct PreviewWithdrawal(pub WithdrawalRequest);

define_rpc!(
    PreviewWithdrawal => Result<BTreeMap<u64, TapCounters>, Rejection>,
    method = 320, lane = Bulk, access = Read
);

#[derive(Serialize, Deserialize)]
pub struct WithdrawRecords {
    pub request: WithdrawalRequest,
    /// The name of `request.tap`, for the audit log.
    pub tap_name: String,
    pub ledger_version: u64,
    pub request_id: Option<RequestId>,
}

impl Rpc for WithdrawRecords {
    const METHOD: u16 = 321;
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Admin;
    type Response = Result<(), Rejection>;

    fn describe_action(&self) -> String {
        let WithdrawalRequest { time_ms, reason, .. } = &self.request;
        let tap = &self.tap_name;
        let [from, to] = [time_ms.start, time_ms.end].map(format_time);
        format!("WithdrawRecords {{ tap: {tap:?}, from: {from}, to: {to}, reason: {reason:?} }}")
    }
}

pub(super) fn register_handlers(coordinator: &Arc<Coordinator>, router: &Router) {
    let handle = coordinator.clone();
    router.register_handler(move |request: Request<PreviewWithdrawal>| {
        handle.clone().preview_withdrawal(request.header.0)
    });
    let handle = coordinator.clone();
    coordinator.services.control.register_request_handler(
        router,
        |request: &WithdrawRecords| request.request_id,
        move |request| handle.clone().withdraw_records(request),
    );
}

/// Returns the part of the range of `request` that a withdrawal masks, because its log cannot be joined again.
fn get_expired_ms(state: &ClusterState, request: &WithdrawalRequest) -> Range<u64> {
    let Range { start, end } = request.time_ms;
    start
        ..state
            .processing
            .get_joinable_from_ms_at(start)
            .next_multiple_of(INTERVAL_MS)
            .clamp(start, end)
}

fn add_expired_counters(
    state: &ClusterState,
    request: &WithdrawalRequest,
    hour: &HourContent,
    hours: &mut HourCounters,
) {
    let expired_ms = get_expired_ms(state, request);
    for (&(interval, tap), &counters) in &hour.tap_counters {
        let time_ms = interval.start_ms();
        let mut withdrawals = state.processing.withdrawals.list_for_tap(tap);
        if tap == request.tap
            && expired_ms.contains(&time_ms)
            && !withdrawals.any(|entry| entry.is_mask_pending && entry.get_mask_ms().contains(&time_ms))
        {
            *hours.entry(hour.hour_start_ms).or_default() += counters;
        }
    }
}

/// Returns whether a read in `current` still gets every batch of `tap` that `state` has. Reads skip expired ones.
fn has_same_batches(state: &ClusterState, current: &ClusterState, tap: TapId) -> bool {
    state.streams.list_streams(tap).all(|(stream, _)| {
        current.streams.streams.contains_key(&stream)
            && current.processing.get_skipped_sequences(stream) == state.processing.get_skipped_sequences(stream)
    })
}

/// Returns the taps whose batches can have records that count on `tap`.
fn list_source_taps(state: &ClusterState, tap: TapId) -> BTreeSet<TapId> {
    let moves = state.processing.withdrawals.list_incoming_moves(tap).into_iter();
    moves.map(|entry| entry.request.tap).chain([tap]).collect()
}

impl Coordinator {
    async fn preview_withdrawal(
        self: Arc<Self>,
        request: WithdrawalRequest,
    ) -> Result<<PreviewWithdrawal as Rpc>::Response> {
        if let Err(rejection) = request.check_fields() {
            return Ok(Err(rejection));
        }
        let Range { start, end } = request.time_ms;
        let published_hours_ms = self
            .services
            .archive
            .list_stored_hours(align_down(start, HOUR_MS)..end)
            .await?;
        if published_hours_ms.len() > MAX_HOUR_COUNT {
            return Ok(Err(Rejection::Invalid(format!(
                "the range has {} published hours, and the limit is {MAX_HOUR_COUNT}; end the first command at {}",
                published_hours_ms.len(),
                format_time(published_hours_ms[MAX_HOUR_COUNT])
            ))));
        }
        let mut state = self.services.control.fetch_state().await?;
        let mut hours = loop {
            let hours = self.count_unarchived_records(&state, &request).await;
            let current = self.services.control.get_state();
            if list_source_taps(&state, request.tap)
                .into_iter()
                .all(|tap| has_same_batches(&state, &current, tap))
            {
                break hours?;
            }
            state = current;
        };
        let archive = &self.services.archive;
        let selection = VersionSelection::AsOf(state.get_publication_number());
        let expired_until_ms = get_expired_ms(&state, &request)
            .end
            .min(state.archive.published_until_ms);
        for hour_start_ms in archive
            .list_stored_hours(align_down(start, HOUR_MS)..expired_until_ms)
            .await?
        {
            if let Some(hour) = archive.read_selected_content(hour_start_ms, selection).await? {
                add_expired_counters(&state, &request, &hour, &mut hours);
            }
        }
        Ok(Ok(hours))
    }

    /// Returns what `request` would remove in `state`, except for what the published hours have past retention.
    async fn count_unarchived_records(
        &self,
        state: &ClusterState,
        request: &WithdrawalRequest,
    ) -> Result<HourCounters> {
        let Range { start, end } = request.time_ms;
        let (_, floor) = state.processing.live.get_floor();
        let retained_from_ms = get_expired_ms(state, request).end;
        let mut hours = HourCounters::new();
        if start < retained_from_ms {
            for hour in self.load_unpublished_hours(state).await?.0.values() {
                add_expired_counters(state, request, hour, &mut hours);
            }
        }
        // Before `retained_from_ms`, the hours lack the blocks that await a correction or a plan.
        let joinable_from_ms = state.processing.get_joinable_from_ms_at(start);
        let source_taps = list_source_taps(state, request.tap);
        let uncounted = (state.processing.list_uncounted_blocks())
            .filter(|late| source_taps.contains(&late.blocks.stream.tap))
            .filter(|late| late.is_expired || late.blocks.time_ms.start >= joinable_from_ms);
        let mut selections = Vec::from_iter(uncounted.map(|late| BlockSelection {
            time_ms: late.blocks.time_ms.start.max(start)..late.blocks.time_ms.end.min(retained_from_ms),
            ..late.blocks.clone()
        }));
        // Nor do they have the rest of the floor's interval, unless a mask has made its blocks count as expired ones.
        let uncounted_from_ms = state
            .processing
            .counted_until_ms
            .max(state.processing.get_retained_from_ms(request.tap, end));
        let mut batch_counts = BTreeMap::new();
        for tap in source_taps {
            batch_counts.append(&mut self.count_batches(state, tap).await?);
        }
        for (
            stream,
            BatchCounts {
                held_count: batch_count,
                ..
            },
        ) in batch_counts
        {
            let unplanned = state.processing.get_planned_batch_count(stream).min(batch_count)..batch_count;
            selections.push(BlockSelection {
                stream,
                sequences: floor.get_needed_sequences(stream).take_before(unplanned.start),
                time_ms: start.max(uncounted_from_ms)..retained_from_ms,
            });
            selections.push(BlockSelection {
                stream,
                sequences: unplanned.into(),
                time_ms: start..retained_from_ms,
            });
            let sequences = floor.get_needed_sequences(stream).take_before(batch_count);
            selections.push(BlockSelection {
                stream,
                sequences,
                time_ms: retained_from_ms..end,
            });
        }
        for selection in selections.into_iter().filter(|selection| !selection.time_ms.is_empty()) {
            let stream = selection.stream;
            for (part, index) in self.fetch_divided_index(state, selection, u64::MAX).await {
                for (slice_ms, extent) in index.into_iter().filter(|(_, extent)| extent.size_bytes > 0) {
                    let attribution =
                        state
                            .processing
                            .withdrawals
                            .find_attribution(stream, part.get_bounds().start, slice_ms);
                    if attribution.is_some_and(|attribution| attribution.tap == request.tap) {
                        *hours.entry(align_down(slice_ms, HOUR_MS)).or_default() += extent.counters;
                    }
                }
            }
        }
        Ok(hours)
    }

    async fn load_unpublished_hours(&self, state: &ClusterState) -> Result<HourSums> {
        let processing = &state.processing;
        let hours_ms = state.archive.published_until_ms..u64::MAX;
        let mut hours = HourSums::default();
        for sums in processing
            .live
            .closed_hours
            .iter()
            .map(|closed| &closed.sums)
            .chain([&processing.live.open_hours])
        {
            hours.merge_hours(&HourSums::load_blobs(&self.services, sums).await?, hours_ms.clone());
        }
        (processing.live.spans.iter()).for_each(|span| hours.add_counters(&span.counters));
        hours.apply_masks(&processing.withdrawals.entries);
        hours.merge_hours(
            &HourSums::load_blobs(&self.services, &processing.expired.sums).await?,
            hours_ms,
        );
        Ok(hours)
    }

    /// Returns the end of each stream of `tap`.
    pub(super) async fn count_batches(
        &self,
        state: &ClusterState,
        tap: TapId,
    ) -> Result<BTreeMap<StreamId, BatchCounts>> {
        let mut batch_counts = BTreeMap::new();
        for (stream_id, stream) in state.streams.list_streams(tap) {
            let members = &state.membership.members;
            let has_former_member = stream.eligible.iter().any(|node| !members.contains_key(node));
            // Repair may have copied the batches of a former member to any node.
            let nodes = (state.membership.select_nodes(|member| !member.profile.is_vote_only))
                .filter(|node| !stream.has_known_end() && (has_former_member || stream.eligible.contains(node)));
            let polls = nodes.map(async |node| {
                let request = PollNode {
                    node,
                    known_version: None,
                };
                let (report, _) = self.services.call_node(node, &request, INVENTORY_TIMEOUT).await.ok()?;
                Some((
                    node,
                    report.inventory.streams.get(&stream_id).cloned().unwrap_or_default(),
                ))
            });
            let inventories = join_all(Vec::from_iter(polls)).await;
            let missing_count = inventories.iter().filter(|inventory| inventory.is_none()).count();
            let inventories = BTreeMap::from_iter(inventories.into_iter().flatten());
            // Repair only adds copies, so either node that acknowledged a batch still has it.
            let covers_every_pair =
                (stream.list_copy_pairs()).all(|pair| pair.iter().any(|node| inventories.contains_key(node)));
            ensure!(
                missing_count == 0 || covers_every_pair,
                "{missing_count} nodes that may store stream {stream_id} do not respond; start or remove them"
            );
            let mut saved_count = stream.saved_prefix.batch_count;
            let mut held = SequenceSet::default();
            for inventory in inventories.into_values() {
                saved_count = saved_count.max(inventory.saved_count);
                held = held.union(&inventory.held);
            }
            let held_count = held.find_first_missing(saved_count);
            batch_counts.insert(
                stream_id,
                BatchCounts {
                    saved_count,
                    held_count,
                },
            );
        }
        Ok(batch_counts)
    }

    /// Limits the size of the reasons and notes that `request` and the pending withdrawals add to versions.
    pub(super) fn check_pending_text(
        &self,
        state: &ClusterState,
        request: &WithdrawalRequest,
    ) -> Result<(), Rejection> {
        let stored_ms = self.services.archive.get_stored_range(None).unwrap_or_default();
        let estimate_bytes = |WithdrawalRequest { time_ms, reason, .. }: &WithdrawalRequest| {
            let duration_ms = time_ms
                .end
                .min(stored_ms.end)
                .saturating_sub(time_ms.start.max(stored_ms.start));
            duration_ms.div_ceil(HOUR_MS).min(MAX_HOUR_COUNT as u64) * (2 * reason.len() + FIXED_TEXT_BYTES) as u64
        };
        let size_bytes: u64 = (state.processing.withdrawals.entries.iter())
            .filter(|entry| entry.is_mask_pending || !entry.pending_ms.is_empty())
            .map(|entry| &entry.request)
            .chain([request])
            .map(estimate_bytes)
            .sum();
        if size_bytes > MAX_PENDING_TEXT_BYTES {
            return Err(Rejection::Invalid(
                "too many withdrawn hours await their correction; repeat the command when `splitpath status` shows none".into(),
            ));
        }
        Ok(())
    }

    async fn withdraw_records(self: Arc<Self>, withdrawal: WithdrawRecords) -> Result<Result<(), Rejection>> {
        let WithdrawRecords {
            request,
            tap_name,
            ledger_version,
            request_id,
        } = withdrawal;
        let state = self.services.control.fetch_state().await?;
        ensure!(
            state.streams.require_tap(&tap_name)? == request.tap,
            "tap {} is not named {tap_name:?}",
            request.tap
        );
        if let Some(response) = state.requests.find_response(request_id).transpose() {
            return Ok(response);
        }
        if let Err(rejection) = self.check_pending_text(&state, &request) {
            return Ok(Err(rejection));
        }
        let batch_counts = self.count_batches(&state, request.tap).await?.into_iter();
        let batch_counts = batch_counts
            .map(|(stream, counts)| (stream, counts.held_count))
            .collect();
        let withdrawal_index = state.processing.withdrawals.total_count;
        let command = WithdrawalCommand {
            request,
            withdrawal_index,
            ledger_version,
            batch_counts,
        };
        self.propose_request(request_id, ProcessingCommand::Withdraw(command))
            .await
    }

    pub(super) async fn propose_request(
        &self,
        request_id: Option<RequestId>,
        command: ProcessingCommand,
    ) -> Result<Result<(), Rejection>> {
        match (self.services.control)
            .propose_request(request_id, Command::Processing(command), ())
            .await
        {
            Err(ControlError::Rejected(rejection)) => Ok(Err(rejection)),
            result => Ok(Ok(result?)),
        }
    }
}

/// Adds a note for each withdrawal and move that has removed records from `hour`.
pub(super) fn add_withdrawal_notes(state: &ClusterState, hour: &mut HourContent) {
    for withdrawal in &state.processing.withdrawals.entries {
        let WithdrawalRequest {
            tap, time_ms, reason, ..
        } = &withdrawal.request;
        if hour
            .withdrawn
            .keys()
            .any(|(interval, other)| other == tap && time_ms.contains(&interval.start_ms()))
        {
            let name = &state.streams.taps[tap].name;
            let note = match withdrawal.destination {
                Some(destination) => format_move_note(
                    [name, &state.streams.taps[&destination.tap].name],
                    destination.is_reversed,
                    time_ms,
                    reason,
                ),
                None => format_withdrawal_note(name, time_ms, reason),
            };
            push_unique(&mut hour.notes, &note);
            let mask_ms = withdrawal.get_mask_ms();
            let has_other_records = hour
                .tap_counters
                .keys()
                .any(|(interval, other)| other != tap || !time_ms.contains(&interval.start_ms()));
            if has_other_records
                && mask_ms.start.max(hour.hour_start_ms) < mask_ms.end.min(hour.hour_start_ms + HOUR_MS)
            {
                push_unique(&mut hour.notes, &MASK_NOTE.to_owned());
            }
        }
    }
}
