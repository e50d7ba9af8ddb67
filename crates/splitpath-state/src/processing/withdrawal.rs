//! Records that an operator has taken back.
//!
//! Within retention, a correction joins their keys without them. Before the floor that is impossible, so the tap's
//! cells of those intervals are *masked*: removed from whatever the live track has summed or will sum. The mask covers
//! whole intervals, so it can end after the floor. Later records of the tap for a masked interval are counted like
//! those past retention.
//!
//! A [move](super::moves) is a withdrawal with a destination.

use super::correction::{Correction, CorrectionKind};
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS, format_time};
use splitpath_record::{Attribution, SequenceSet, StreamId, TapId};
use std::collections::BTreeMap;
use std::ops::Range;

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
    /// The number of withdrawals before it.
    pub index: u64,
    pub(super) ledger_version: u64,
    /// The streams from this epoch on were opened after the withdrawal.
    pub(super) next_epoch: u32,
    /// The withdrawn prefix of each stream that was unsealed. Other earlier streams are withdrawn whole.
    pub(super) batch_counts: BTreeMap<StreamId, u64>,
    /// The log before this time could not be joined again.
    pub floor_ms: u64,
    /// The published hours and the counts past retention may still have the masked cells.
    pub is_mask_pending: bool,
    /// The retained time whose results have the records, until a correction removes them.
    pub pending_ms: Range<u64>,
    /// What it has removed from the ledger's `refilled_ms`. A cancellation puts that back.
    #[serde(with = "splitpath_record::since_v4")]
    pub(super) removed_refilled_ms: SequenceSet,
    /// The number of losses that were reported before it. It lifts their marks.
    #[serde(with = "splitpath_record::since_v4")]
    pub loss_count: usize,
    /// Set for a move. Both halves of a swap have the same `request.id`.
    #[serde(with = "splitpath_record::since_v5")]
    pub destination: Option<Attribution>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Withdrawals {
    pub total_count: u64,
    /// Oldest first.
    pub entries: Vec<Withdrawal>,
}

/// What the retained results have of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockStatus {
    Joined,
    /// Only its counters are summed, as withdrawn bytes.
    Withdrawn,
    /// Nothing: it is late, or it was saved after its interval was masked.
    Skipped,
}

/// The effect of all withdrawals and moves on a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockTrace {
    pub status: BlockStatus,
    /// After the last move.
    pub attribution: Attribution,
    /// The source and the destination of each move, oldest first.
    pub moves: Vec<(TapId, TapId)>,
}

impl BlockTrace {
    pub(super) fn new(stream: StreamId, status: BlockStatus) -> Self {
        Self {
            status,
            attribution: stream.tap.into(),
            moves: Vec::new(),
        }
    }

    pub fn get_joined_attribution(&self) -> Option<Attribution> {
        (self.status == BlockStatus::Joined).then_some(self.attribution)
    }
}

impl WithdrawalRequest {
    /// A withdrawal has one mask, which starts with its range.
    pub fn check_gaps(&self, state: &ClusterState) -> Result<(), Rejection> {
        let Range { start, end } = self.time_ms;
        match (state.processing.live.list_gaps()).find(|gap_ms| start < gap_ms.start && gap_ms.start < end) {
            Some(gap_ms) => Err(Rejection::Invalid(format!(
                "the log from {0} to {1} was never uploaded; end this command at {0}, and start another one there",
                format_time(gap_ms.start),
                format_time(gap_ms.end)
            ))),
            None => Ok(()),
        }
    }

    pub fn check_fields(&self) -> Result<(), Rejection> {
        let Self {
            time_ms: Range { start, end },
            reason,
            ..
        } = self;
        let is_invalid = |time_ms: &u64| !time_ms.is_multiple_of(INTERVAL_MS) || *time_ms > MAX_TIME_MS;
        let cause = if let Some(time_ms) = [*start, *end].into_iter().find(is_invalid) {
            format!(
                "{} is not the start of a 5-minute interval before 2100",
                format_time(time_ms)
            )
        } else if end <= start {
            format!(
                "the end {} is not after the start {}",
                format_time(*end),
                format_time(*start)
            )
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

    pub fn has_block(&self, stream: StreamId, sequence: u64, slice_ms: u64) -> bool {
        sequence < self.get_batch_count(stream) && self.request.time_ms.contains(&slice_ms)
    }

    /// Whether the records leave their tap, unlike in a move that only reverses their direction.
    pub fn leaves_tap(&self) -> bool {
        self.destination
            .is_none_or(|destination| destination.tap != self.request.tap)
    }

    /// Whether it removes records from `tap`, or adds some.
    pub fn changes_tap(&self, tap: TapId) -> bool {
        self.request.tap == tap || self.destination.is_some_and(|destination| destination.tap == tap)
    }

    pub(super) fn overlaps_time(&self, time_ms: &Range<u64>) -> bool {
        self.request.time_ms.start < time_ms.end && time_ms.start < self.request.time_ms.end
    }

    /// Whether `correction` removes some of this withdrawal's records from the retained results.
    pub fn is_applied_by(&self, correction: &Correction) -> bool {
        !self.get_corrected_ms(correction).is_empty()
    }

    /// Returns the part of `pending_ms` that `correction` applies. It is empty, or has the same end.
    pub fn get_corrected_ms(&self, correction: &Correction) -> Range<u64> {
        match *correction.kind {
            CorrectionKind::Withdrawals if self.index < correction.withdrawal_count => {
                self.pending_ms.start.max(correction.time_ms.start)..self.pending_ms.end
            }
            _ => 0..0,
        }
    }

    /// Removes from `pending_ms` what `correction` applies.
    pub fn apply_correction(&mut self, correction: &Correction) {
        if self.is_applied_by(correction) {
            self.pending_ms.end = self.get_corrected_ms(correction).start;
        }
        if self.pending_ms.is_empty() {
            self.pending_ms = 0..0;
        }
    }

    /// Returns the withdrawn intervals that start before `floor_ms`.
    pub fn get_mask_ms(&self) -> Range<u64> {
        let Range { start, end } = self.request.time_ms;
        start..self.floor_ms.next_multiple_of(INTERVAL_MS).clamp(start, end)
    }

    /// Returns the withdrawn intervals that await no correction within retention.
    pub(super) fn get_applied_ms(&self) -> SequenceSet {
        let pending_ms = SequenceSet::from(self.pending_ms.clone()).align_ranges(INTERVAL_MS);
        SequenceSet::from(self.request.time_ms.clone())
            .difference(&pending_ms)
            .union(&self.get_mask_ms().into())
    }

    /// Returns the reason that a report version states.
    pub fn format_reason(&self) -> String {
        match self.destination {
            Some(_) => super::reasons::format_move_reason(&self.request.reason),
            None => super::reasons::format_withdrawal_reason(&self.request.reason),
        }
    }
}

impl Withdrawals {
    pub fn list_for_tap(&self, tap: TapId) -> impl Iterator<Item = &Withdrawal> {
        self.entries
            .iter()
            .filter(move |withdrawal| withdrawal.request.tap == tap)
    }

    /// Returns the first time from which a correction has still to remove records.
    pub fn find_pending_from_ms(&self) -> Option<u64> {
        self.entries
            .iter()
            .filter(|entry| !entry.pending_ms.is_empty())
            .map(|entry| entry.pending_ms.start)
            .min()
    }

    /// Returns the latest start of a pending withdrawal that no earlier pending one overlaps, up to `time_ms`.
    ///
    /// A correction can apply those from that time on by themselves.
    pub fn find_independent_from_ms(&self, time_ms: u64) -> Option<u64> {
        let pending_ms = || {
            self.entries
                .iter()
                .map(|entry| &entry.pending_ms)
                .filter(|pending_ms| !pending_ms.is_empty())
        };
        let is_independent =
            |&start_ms: &u64| pending_ms().all(|other_ms| other_ms.start >= start_ms || other_ms.end <= start_ms);
        (pending_ms()
            .map(|pending_ms| pending_ms.start)
            .filter(|&start_ms| start_ms <= time_ms))
        .filter(is_independent)
        .max()
    }

    /// Returns the trace of a block that is not late. An entry has an effect only if it `is_applied`.
    pub(super) fn trace_block(
        &self,
        (stream, sequence, slice_ms): (StreamId, u64, u64),
        applies_masks: bool,
        is_applied: impl Fn(&Withdrawal) -> bool,
    ) -> BlockTrace {
        let mut trace = BlockTrace::new(stream, BlockStatus::Joined);
        let mut move_id = None;
        // The order matters: a masked block that a later withdrawal covers is withdrawn from the counts past retention.
        for entry in &self.entries {
            if entry.request.tap != trace.attribution.tap || move_id == Some(entry.request.id) {
                continue;
            }
            // A moved block was saved before all later entries.
            let is_covered = entry.has_block(stream, sequence, slice_ms)
                || move_id.is_some() && entry.request.time_ms.contains(&slice_ms);
            if !is_covered && applies_masks && entry.get_mask_ms().contains(&slice_ms) {
                return BlockTrace::new(stream, BlockStatus::Skipped);
            } else if is_covered && is_applied(entry) {
                let Some(destination) = entry.destination else {
                    trace.status = BlockStatus::Withdrawn;
                    break;
                };
                trace.moves.push((entry.request.tap, destination.tap));
                trace.attribution.tap = destination.tap;
                trace.attribution.is_reversed ^= destination.is_reversed;
                move_id = Some(entry.request.id);
            }
        }
        trace
    }

    /// Returns how a block counts once all entries are applied, or `None` if it is withdrawn.
    pub fn find_attribution(&self, stream: StreamId, sequence: u64, slice_ms: u64) -> Option<Attribution> {
        (self.trace_block((stream, sequence, slice_ms), false, |_| true)).get_joined_attribution()
    }

    /// Returns the moves through which records can have reached `tap`, newest first.
    pub fn list_incoming_moves(&self, tap: TapId) -> Vec<&Withdrawal> {
        let mut moves = Vec::<&Withdrawal>::new();
        for entry in self.entries.iter().rev() {
            if let Some(destination) = entry.destination
                && (destination.tap == tap
                    || (moves.iter())
                        .any(|next| next.request.tap == destination.tap && next.overlaps_time(&entry.request.time_ms)))
            {
                moves.push(entry);
            }
        }
        moves
    }

    /// Whether a move has taken records of `time_ms` that `tap` had.
    pub fn has_outgoing_move(&self, tap: TapId, time_ms: &Range<u64>) -> bool {
        (self.list_for_tap(tap)).any(|entry| entry.destination.is_some() && entry.overlaps_time(time_ms))
    }

    /// Divides `sequences` of `stream` at the end of the batches of each withdrawal.
    pub(super) fn divide_sequences(&self, stream: StreamId, sequences: Range<u64>) -> Vec<Range<u64>> {
        let ends = self.entries.iter().map(|withdrawal| withdrawal.get_batch_count(stream));
        let mut bounds: Vec<_> = ends
            .chain([sequences.start])
            .filter(|bound| sequences.contains(bound))
            .collect();
        bounds.push(sequences.end);
        bounds.sort_unstable();
        bounds.dedup();
        bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// Returns the end of the mask that contains `floor_ms` and applies to the batch `sequence`, or else `floor_ms`.
    pub(super) fn extend_to_mask_end(&self, stream: StreamId, sequence: u64, floor_ms: u64) -> u64 {
        let earlier = self
            .list_for_tap(stream.tap)
            .filter(|withdrawal| withdrawal.get_batch_count(stream) <= sequence);
        let masks_ms = earlier
            .map(Withdrawal::get_mask_ms)
            .filter(|mask_ms| mask_ms.start < floor_ms);
        masks_ms.fold(floor_ms, |end_ms, mask_ms| end_ms.max(mask_ms.end))
    }
}

#[cfg(test)]
mod tests {
    use super::BlockStatus::*;
    use super::*;
    use splitpath_record::time::SLICE_MS;

    const STREAM: StreamId = StreamId { tap: 0, epoch: 1 };

    fn create_withdrawal(batch_count: u64, floor_ms: u64) -> Withdrawal {
        Withdrawal {
            request: WithdrawalRequest {
                id: 0,
                tap: 0,
                time_ms: INTERVAL_MS..3 * INTERVAL_MS,
                reason: "test".into(),
            },
            index: 0,
            ledger_version: 0,
            next_epoch: 2,
            batch_counts: [(STREAM, batch_count)].into(),
            floor_ms,
            is_mask_pending: false,
            pending_ms: 0..0,
            removed_refilled_ms: SequenceSet::default(),
            loss_count: 0,
            destination: None,
        }
    }

    #[test]
    fn withdrawal_covers_only_earlier_batches_of_its_tap_and_time() {
        let withdrawals = Withdrawals {
            total_count: 1,
            entries: vec![create_withdrawal(5, 0)],
        };
        for (tap, epoch, sequence, interval, expected) in [
            (0, 0, 99, 1, Withdrawn),
            (0, 1, 4, 2, Withdrawn),
            (0, 1, 5, 2, Joined),
            (0, 2, 0, 1, Joined),
            (1, 0, 0, 1, Joined),
            (0, 0, 0, 0, Joined),
            (0, 0, 0, 3, Joined),
        ] {
            let actual = withdrawals
                .trace_block(
                    (StreamId { tap, epoch }, sequence, interval * INTERVAL_MS),
                    true,
                    |_| true,
                )
                .status;
            assert_eq!(
                actual, expected,
                "tap {tap}, epoch {epoch}, sequence {sequence}, interval {interval}"
            );
        }
    }

    #[test]
    fn later_batches_stay_masked_to_the_end_of_the_interval_of_the_floor() {
        let entries = [5, 9]
            .map(|batch_count| create_withdrawal(batch_count, INTERVAL_MS + SLICE_MS))
            .into();
        let withdrawals = Withdrawals {
            total_count: 2,
            entries,
        };
        let list_statuses = |slice_ms| {
            [4, 5, 9].map(|index| {
                withdrawals
                    .trace_block((STREAM, index, slice_ms), true, |_| true)
                    .status
            })
        };
        assert_eq!(list_statuses(2 * INTERVAL_MS - SLICE_MS), [Withdrawn, Skipped, Skipped]);
        assert_eq!(list_statuses(2 * INTERVAL_MS), [Withdrawn, Withdrawn, Joined]);
        assert_eq!(withdrawals.divide_sequences(STREAM, 2..12), [2..5, 5..9, 9..12]);
    }
}
