//! Records that an operator has taken back.
//!
//! Within retention, the join is repeated without them. Before the floor that is impossible, so the tap's cells of
//! those intervals are *masked*: removed from whatever a track has summed or will sum. The mask covers whole intervals,
//! so it can end after the floor. Later records of the tap for a masked interval are counted like those past retention.

use super::ProcessingState;
use super::correction::Cause;
use crate::state::streams::StreamStatus;
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS, format_time};
use splitpath_record::{StreamId, TapId};
use std::collections::BTreeMap;
use std::ops::Range;

/// Bounds the Raft state. A withdrawal leaves it once its time has left retention.
const MAX_WITHDRAWAL_COUNT: usize = 1000;
const MAX_REASON_BYTES: usize = 500;

/// An operator's request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawalRequest {
    /// Chosen at random by the client, so that a repeated request has no effect.
    pub id: u64,
    pub tap: TapId,
    pub time_ms: Range<u64>,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithdrawalCommand {
    pub request: WithdrawalRequest,
    /// The number of withdrawals that must have preceded this one.
    pub withdrawal_index: u64,
    pub ledger_version: u64,
    /// For the tap's unsealed streams, the end of the batches that any node holds.
    pub batch_counts: BTreeMap<StreamId, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    pub request: WithdrawalRequest,
    /// The streams from this epoch on were opened after the withdrawal.
    next_epoch: u32,
    /// The withdrawn prefix of each stream that was unsealed. Other earlier streams are withdrawn whole.
    batch_counts: BTreeMap<StreamId, u64>,
    /// The log before this time could not be joined again.
    pub floor_ms: u64,
    /// The published hours and the counts past retention may still have the masked cells.
    pub is_mask_pending: bool,
    /// The published hours may still have records from `floor_ms` on.
    pub is_correction_pending: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Withdrawals {
    pub total_count: u64,
    /// Oldest first.
    pub entries: Vec<Withdrawal>,
}

/// What a track does with a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    Joined,
    /// Only its counters are summed, as withdrawn bytes.
    Withdrawn,
    /// It was saved after its interval was masked, so the track ignores it.
    Masked,
}

impl WithdrawalRequest {
    pub fn check_fields(&self) -> Result<(), Rejection> {
        let Self { time_ms: Range { start, end }, reason, .. } = self;
        let is_invalid = |time_ms: &u64| !time_ms.is_multiple_of(INTERVAL_MS) || *time_ms > MAX_TIME_MS;
        let cause = if let Some(time_ms) = [*start, *end].into_iter().find(is_invalid) {
            format!("{} is not the start of a 5-minute interval before 2100", format_time(time_ms))
        } else if end <= start {
            format!("the end {} is not after the start {}", format_time(*end), format_time(*start))
        } else if reason.trim().is_empty() || reason.len() > MAX_REASON_BYTES || reason.contains(char::is_control) {
            format!("the reason must have 1 to {MAX_REASON_BYTES} bytes and no control character")
        } else {
            return Ok(());
        };
        Err(Rejection::Invalid(cause))
    }
}

impl Withdrawal {
    /// Returns how many batches of `stream` were saved before the withdrawal.
    pub fn get_batch_count(&self, stream: StreamId) -> u64 {
        if stream.tap != self.request.tap || stream.epoch >= self.next_epoch {
            return 0;
        }
        self.batch_counts.get(&stream).copied().unwrap_or(u64::MAX)
    }

    /// Returns the withdrawn intervals that start before `floor_ms`.
    pub fn get_mask_ms(&self) -> Range<u64> {
        let Range { start, end } = self.request.time_ms;
        start..self.floor_ms.next_multiple_of(INTERVAL_MS).clamp(start, end)
    }

    /// Returns the reason that a report version states.
    pub fn format_reason(&self) -> String {
        format!("records withdrawn: {}", self.request.reason)
    }
}

impl Withdrawals {
    pub fn list_for_tap(&self, tap: TapId) -> impl Iterator<Item = &Withdrawal> {
        self.entries.iter().filter(move |withdrawal| withdrawal.request.tap == tap)
    }

    /// Returns the number of batches of `stream` whose blocks of the slice at `slice_ms` are withdrawn.
    pub fn get_withdrawn_batch_count(&self, stream: StreamId, slice_ms: u64) -> u64 {
        let covering = self.entries.iter().filter(|withdrawal| withdrawal.request.time_ms.contains(&slice_ms));
        covering.map(|withdrawal| withdrawal.get_batch_count(stream)).max().unwrap_or(0)
    }

    pub fn get_block_status(&self, stream: StreamId, sequence: u64, slice_ms: u64) -> BlockStatus {
        // The order matters: a masked block that a later withdrawal covers is withdrawn from the counts past retention.
        let status = self.list_for_tap(stream.tap).find_map(|withdrawal| {
            if sequence < withdrawal.get_batch_count(stream) {
                withdrawal.request.time_ms.contains(&slice_ms).then_some(BlockStatus::Withdrawn)
            } else {
                withdrawal.get_mask_ms().contains(&slice_ms).then_some(BlockStatus::Masked)
            }
        });
        status.unwrap_or(BlockStatus::Joined)
    }

    /// Divides the sequences of `stream` into ranges, in each of which the blocks of a slice have one status.
    pub fn divide_sequences(&self, stream: StreamId) -> Vec<Range<u64>> {
        let mut bounds = vec![0, u64::MAX];
        bounds.extend(self.entries.iter().map(|withdrawal| withdrawal.get_batch_count(stream)));
        bounds.sort_unstable();
        bounds.dedup();
        bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// Returns the first time after `time_ms` at which the status of a batch's blocks can change.
    pub fn find_next_boundary(&self, time_ms: u64) -> Option<u64> {
        let list_boundaries = |withdrawal: &Withdrawal| {
            [withdrawal.request.time_ms.start, withdrawal.get_mask_ms().end, withdrawal.request.time_ms.end]
        };
        self.entries.iter().flat_map(list_boundaries).filter(|&boundary_ms| boundary_ms > time_ms).min()
    }
}

impl ProcessingState {
    /// Masks what a correction can no longer remove, because a release of lost data has frozen its hours.
    pub(super) fn extend_masks(&mut self) {
        let floor_ms = self.get_joinable_from_ms();
        for withdrawal in self.withdrawals.entries.iter_mut().filter(|withdrawal| withdrawal.is_correction_pending) {
            if floor_ms > withdrawal.floor_ms.max(withdrawal.request.time_ms.start) {
                (withdrawal.floor_ms, withdrawal.is_mask_pending) = (floor_ms, true);
            }
        }
    }
}

/// Removes the withdrawals that no track and no count past retention will need again.
fn remove_expired_withdrawals(state: &mut ClusterState) {
    let recomputable_from_ms = super::get_recomputable_from_ms(state);
    let mut entries = std::mem::take(&mut state.processing.withdrawals.entries);
    entries.retain(|withdrawal| {
        let has_uncounted_batches = state.streams.list_streams(withdrawal.request.tap).any(|(stream_id, stream)| {
            let end = if stream.status == StreamStatus::Sealed { stream.saved_prefix.batch_count } else { u64::MAX };
            state.processing.get_planned_batch_count(stream_id) < withdrawal.get_batch_count(stream_id).min(end)
                || state.processing.unjoined.pending.iter().any(|blocks| blocks.stream == stream_id)
        });
        withdrawal.is_mask_pending || withdrawal.request.time_ms.end > recomputable_from_ms || has_uncounted_batches
    });
    state.processing.withdrawals.entries = entries;
}

pub(super) fn withdraw_records(state: &mut ClusterState, command: WithdrawalCommand) -> Result<(), Rejection> {
    let WithdrawalCommand { request, withdrawal_index, ledger_version, batch_counts } = command;
    request.check_fields()?;
    let withdrawals = &state.processing.withdrawals;
    if withdrawals.entries.iter().any(|withdrawal| withdrawal.request == request) {
        return Ok(());
    } else if withdrawal_index != withdrawals.total_count {
        return Err(Rejection::Invalid("records were withdrawn concurrently; repeat the command".into()));
    }
    remove_expired_withdrawals(state);
    if state.processing.withdrawals.entries.len() >= MAX_WITHDRAWAL_COUNT {
        return Err(Rejection::Invalid(format!(
            "the retained log has reached the limit of {MAX_WITHDRAWAL_COUNT} withdrawals"
        )));
    }
    let tap = state.streams.get_tap_mut(request.tap)?;
    tap.ledger.record_withdrawal(ledger_version, request.time_ms.clone())?;
    let (next_epoch, processing) = (tap.next_epoch, &mut state.processing);
    let unsealed = state.streams.list_streams(request.tap).filter(|(_, stream)| stream.status != StreamStatus::Sealed);
    let batch_counts = unsealed.map(|(stream_id, stream)| {
        let saved_count = stream.saved_prefix.batch_count.max(processing.get_planned_batch_count(stream_id));
        (stream_id, batch_counts.get(&stream_id).map_or(saved_count, |&held_count| held_count.max(saved_count)))
    });
    let (Range { start, end }, floor_ms) = (request.time_ms.clone(), processing.get_joinable_from_ms());
    let retained_from_ms = start.max(processing.live.get_floor().0);
    let counted_until_ms = processing.live.planned_until_ms.max(state.archive.published_until_ms);
    let withdrawal = Withdrawal {
        request,
        next_epoch,
        batch_counts: batch_counts.collect(),
        floor_ms,
        is_mask_pending: start < floor_ms,
        is_correction_pending: retained_from_ms < end.min(counted_until_ms),
    };
    for track in processing.list_tracks_mut() {
        // The planner sees a conflict, and describes the log again.
        track.plan_count += 1;
        if retained_from_ms < end.min(track.planned_until_ms) {
            track.mark_stale(Cause::Withdrawal, retained_from_ms..=end.min(track.planned_until_ms) - 1);
        }
    }
    processing.unjoined.version += 1;
    processing.withdrawals.total_count += 1;
    processing.withdrawals.entries.push(withdrawal);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::BlockStatus::*;
    use super::*;
    use splitpath_record::time::SLICE_MS;

    const STREAM: StreamId = StreamId { tap: 0, epoch: 1 };

    fn create_withdrawal(batch_count: u64, floor_ms: u64) -> Withdrawal {
        Withdrawal {
            request: WithdrawalRequest { id: 0, tap: 0, time_ms: INTERVAL_MS..3 * INTERVAL_MS, reason: "test".into() },
            next_epoch: 2,
            batch_counts: [(STREAM, batch_count)].into(),
            floor_ms,
            is_mask_pending: false,
            is_correction_pending: false,
        }
    }

    #[test]
    fn withdrawal_covers_only_earlier_batches_of_its_tap_and_time() {
        let withdrawals = Withdrawals { total_count: 1, entries: vec![create_withdrawal(5, 0)] };
        for (tap, epoch, sequence, interval, expected) in [
            (0, 0, 99, 1, Withdrawn),
            (0, 1, 4, 2, Withdrawn),
            (0, 1, 5, 2, Joined),
            (0, 2, 0, 1, Joined),
            (1, 0, 0, 1, Joined),
            (0, 0, 0, 0, Joined),
            (0, 0, 0, 3, Joined),
        ] {
            let actual = withdrawals.get_block_status(StreamId { tap, epoch }, sequence, interval * INTERVAL_MS);
            assert_eq!(actual, expected, "tap {tap}, epoch {epoch}, sequence {sequence}, interval {interval}");
        }
    }

    #[test]
    fn later_batches_stay_masked_to_the_end_of_the_interval_of_the_floor() {
        let entries = [5, 9].map(|batch_count| create_withdrawal(batch_count, INTERVAL_MS + SLICE_MS)).into();
        let withdrawals = Withdrawals { total_count: 2, entries };
        let list_statuses = |slice_ms| [4, 5, 9].map(|index| withdrawals.get_block_status(STREAM, index, slice_ms));
        assert_eq!(list_statuses(2 * INTERVAL_MS - SLICE_MS), [Withdrawn, Masked, Masked]);
        assert_eq!(list_statuses(2 * INTERVAL_MS), [Withdrawn, Withdrawn, Joined]);
        assert_eq!(withdrawals.divide_sequences(STREAM), [0..5, 5..9, 9..u64::MAX]);
    }
}
