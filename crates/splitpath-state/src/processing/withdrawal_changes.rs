//! Adds, cancels and expires withdrawals.

use super::correction::Correction;
use super::late_blocks::LateBlocks;
use super::retention::get_recomputable_from_ms;
use super::state::ProcessingState;
use super::withdrawal::{Withdrawal, WithdrawalCommand, WithdrawalRequest};
use crate::effect::Effect;
use crate::streams::{StreamKind, StreamStatus};
use crate::{ClusterState, Rejection};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Attribution, SequenceSet};
use std::ops::Range;

/// Bounds the Raft state. A withdrawal leaves it once its time has left retention.
const MAX_WITHDRAWAL_COUNT: usize = 1000;

impl ProcessingState {
    /// Masks what a correction can no longer remove, because a release of lost data has frozen its hours.
    pub(super) fn extend_masks(&mut self) {
        let floor_ms = self.get_joinable_from_ms();
        for withdrawal in self
            .withdrawals
            .entries
            .iter_mut()
            .filter(|withdrawal| !withdrawal.pending_ms.is_empty() && withdrawal.destination.is_none())
        {
            if floor_ms > withdrawal.floor_ms.max(withdrawal.request.time_ms.start) {
                (withdrawal.floor_ms, withdrawal.is_mask_pending) = (floor_ms, true);
            }
        }
    }
}

/// Removes the withdrawals that no track and no count past retention will need again.
fn remove_expired_withdrawals(state: &mut ClusterState) {
    let recomputable_from_ms = get_recomputable_from_ms(state);
    let mut entries = std::mem::take(&mut state.processing.withdrawals.entries);
    let mut kept_moves = Vec::new();
    entries.retain(|withdrawal| {
        let Range { start, end } = withdrawal.request.time_ms;
        let overlaps_time = |late: &LateBlocks| late.slices_ms.start < end && start < late.slices_ms.end;
        let has_uncounted_batches = state
            .streams
            .list_streams(withdrawal.request.tap)
            .any(|(stream_id, stream)| {
                let end = if stream.status == StreamStatus::Sealed {
                    stream.saved_prefix.batch_count
                } else {
                    u64::MAX
                };
                state.processing.get_planned_batch_count(stream_id) < withdrawal.get_batch_count(stream_id).min(end)
                    || state.processing.list_uncounted_blocks().any(|late| {
                        late.blocks.stream == stream_id
                            && (!Effect::CancellableWithdrawals.applies_at(state.cluster_version)
                                || overlaps_time(late))
                    })
            });
        let is_needed = withdrawal.is_mask_pending
            || withdrawal.request.time_ms.end > recomputable_from_ms
            || has_uncounted_batches
            || (kept_moves.iter())
                .any(|(tap, time_ms)| *tap == withdrawal.request.tap && withdrawal.overlaps_time(time_ms));
        if !is_needed {
            state.processing.losses.add_expired_withdrawal(withdrawal);
        } else if let Some(destination) = withdrawal.destination {
            kept_moves.push((destination.tap, start..end));
        }
        is_needed
    });
    state.processing.withdrawals.entries = entries;
}

/// Adds a withdrawal or, with a `destination`, one direction of a move.
pub(super) fn withdraw_records(
    state: &mut ClusterState,
    command: WithdrawalCommand,
    destination: Option<Attribution>,
) -> Result<(), Rejection> {
    let WithdrawalCommand {
        request,
        withdrawal_index,
        ledger_version,
        batch_counts,
    } = command;
    request.check_fields()?;
    let withdrawals = &state.processing.withdrawals;
    if withdrawals
        .entries
        .iter()
        .any(|withdrawal| withdrawal.request == request)
    {
        return Ok(());
    } else if withdrawal_index != withdrawals.total_count {
        return Err(Rejection::Invalid(
            "records were withdrawn concurrently; repeat the command".into(),
        ));
    }
    remove_expired_withdrawals(state);
    if state.processing.withdrawals.entries.len() >= MAX_WITHDRAWAL_COUNT {
        return Err(Rejection::Invalid(format!(
            "the retained log has reached the limit of {MAX_WITHDRAWAL_COUNT} withdrawals"
        )));
    }
    let is_live = (state.streams.list_unsealed_streams(request.tap)).any(|(_, stream)| stream.kind == StreamKind::Live);
    request.check_gaps(state)?;
    let floor_ms = state.processing.get_joinable_from_ms_at(request.time_ms.start);
    let live_from_ms = match (is_live, Effect::ExpiredCorrections.applies_at(state.cluster_version)) {
        (false, _) => u64::MAX,
        // The mask takes the floor's whole interval out of retention. Before `counted_until_ms`, further records are
        // late, so their plan adds their slices to `refilled_ms`.
        (true, true) => (state.processing.counted_until_ms).clamp(floor_ms, floor_ms.next_multiple_of(INTERVAL_MS)),
        (true, false) => floor_ms,
    };
    let tap = state.streams.get_tap_mut(request.tap)?;
    let ledger = tap.ledger.get_unchanged_mut(ledger_version)?;
    let removed_refilled_ms = match Effect::CancellableWithdrawals.applies_at(state.cluster_version) {
        true => ledger.refilled_ms.intersection(&request.time_ms.clone().into()),
        false => SequenceSet::default(),
    };
    let leaves_tap = destination.is_none_or(|destination| destination.tap != request.tap);
    if !leaves_tap {
        // The files stay sent, but the cached digests of their records are out of date.
        ledger.add_withdrawal(0..0, u64::MAX);
    } else if Effect::LedgerLosses.applies_at(state.cluster_version) {
        ledger.add_withdrawal(request.time_ms.clone(), live_from_ms);
    } else {
        ledger.withdrawals_ms.push(request.time_ms.clone());
    }
    let next_epoch = tap.next_epoch;
    let processing = &mut state.processing;
    let unsealed = state
        .streams
        .list_streams(request.tap)
        .filter(|(_, stream)| stream.status != StreamStatus::Sealed);
    let batch_counts = unsealed.map(|(stream_id, stream)| {
        let saved_count = stream
            .saved_prefix
            .batch_count
            .max(processing.get_planned_batch_count(stream_id));
        (
            stream_id,
            batch_counts
                .get(&stream_id)
                .map_or(saved_count, |&held_count| held_count.max(saved_count)),
        )
    });
    let Range { start, end } = request.time_ms.clone();
    let tap_id = request.tap;
    let withdrawal = Withdrawal {
        request,
        index: withdrawal_index,
        ledger_version,
        next_epoch,
        batch_counts: batch_counts.collect(),
        floor_ms,
        is_mask_pending: start < floor_ms,
        pending_ms: start.max(processing.live.get_floor().0)..end.min(processing.counted_until_ms),
        removed_refilled_ms,
        destination,
        loss_count: match leaves_tap && Effect::CancellableWithdrawals.applies_at(state.cluster_version) {
            true => processing.losses.count_liftable(tap_id, start..end),
            false => 0,
        },
    };
    // The planner sees a conflict, and reads the log's index again.
    processing.live.plan_count += 1;
    processing.sums_version += 1;
    processing.withdrawals.total_count += 1;
    processing.withdrawals.entries.push(withdrawal);
    Ok(())
}

/// Undoes the withdrawals of `correction`. Fails if one of them has had any effect.
///
/// Before cluster version 4, it also undoes those that await a later correction.
pub(super) fn cancel_withdrawals(state: &mut ClusterState, correction: &Correction) -> Result<(), Rejection> {
    let processing = &mut state.processing;
    let cancelled = Vec::from_iter(processing.withdrawals.entries.extract_if(.., |entry| {
        match Effect::CancellableWithdrawals.applies_at(state.cluster_version) {
            true => entry.is_applied_by(correction),
            false => !entry.pending_ms.is_empty(),
        }
    }));
    if cancelled.iter().any(|entry| entry.destination.is_some()) {
        return Err(Rejection::Invalid(
            "a move cannot be cancelled; undo it with another `splitpath records move`".into(),
        ));
    }
    for withdrawal in cancelled.iter().rev() {
        let WithdrawalRequest { tap, time_ms, .. } = &withdrawal.request;
        let is_unapplied = withdrawal.get_mask_ms().is_empty()
            && withdrawal.pending_ms.end == time_ms.end.min(processing.counted_until_ms);
        if Effect::CancellableWithdrawals.applies_at(state.cluster_version)
            && processing
                .withdrawals
                .entries
                .iter()
                .any(|later| later.index > withdrawal.index && later.changes_tap(*tap))
        {
            return Err(Rejection::Invalid(
                "further records of the tap were withdrawn or moved since; send the records again instead".into(),
            ));
        }
        let has_new_live_stream = (state.streams.list_streams(*tap))
            .any(|(id, stream)| id.epoch >= withdrawal.next_epoch && stream.kind == StreamKind::Live);
        let last_withdrawn_stream = (state.streams.list_streams(*tap))
            .filter(|(id, stream)| id.epoch < withdrawal.next_epoch && stream.kind == StreamKind::Live)
            .map(|(id, _)| id)
            .max();
        let ledger = &mut state.streams.get_tap_mut(*tap)?.ledger;
        let is_cancelled = if Effect::CancellableWithdrawals.applies_at(state.cluster_version) {
            if let Some(stream) = last_withdrawn_stream {
                let batch_count = withdrawal.get_batch_count(stream);
                (ledger.restored_input).add_cancellation(time_ms.clone(), stream.epoch, batch_count);
            }
            // A live tap that has started since has removed `time_ms` from the history in its position.
            let refilled_ms = match has_new_live_stream {
                true => &time_ms.clone().into(),
                false => &withdrawal.removed_refilled_ms,
            };
            ledger.clear_withdrawal(withdrawal.ledger_version, time_ms, refilled_ms)
        } else {
            ledger.cancel_withdrawal(withdrawal.ledger_version, time_ms)
        };
        if !is_unapplied || !is_cancelled {
            return Err(Rejection::Invalid(
                "a part of the withdrawal is in effect, or files were sent since; send the records again instead"
                    .into(),
            ));
        }
    }
    processing.live.plan_count += 1;
    processing.sums_version += 1;
    Ok(())
}
