//! Which saved blocks the results count, now and after a correction.
//!
//! This follows from the control state alone, so a replay or a correction can read any past time again, long after its
//! steps are gone, and get exactly what was counted.

use super::correction::{Correction, CorrectionKind};
use super::late_blocks::LateBlocks;
use super::plan::BlockSelection;
use super::state::ProcessingState;
use super::withdrawal::{BlockStatus, BlockTrace, Withdrawal};
use splitpath_record::{Attribution, SequenceSet, StreamId};
use std::collections::{BTreeMap, BTreeSet};

/// The statuses of the blocks of some batches of one stream.
pub struct BlockStatuses<'a> {
    processing: &'a ProcessingState,
    correction: Option<&'a Correction>,
    stream: StreamId,
    sequences: SequenceSet,
    /// The late blocks that `correction` counts.
    added: Vec<&'a BlockSelection>,
    /// All late blocks that the retained results lack.
    uncounted: Vec<&'a BlockSelection>,
}

impl<'a> BlockStatuses<'a> {
    pub fn new(
        processing: &'a ProcessingState,
        correction: Option<&'a Correction>,
        stream: StreamId,
        sequences: SequenceSet,
    ) -> Self {
        let select_blocks = |late: &'a LateBlocks| {
            Some(&late.blocks).filter(|blocks| blocks.stream == stream && !blocks.sequences.is_disjoint(&sequences))
        };
        let added = correction
            .into_iter()
            .flat_map(Correction::get_late_blocks)
            .filter_map(select_blocks)
            .collect();
        let uncounted = processing.list_uncounted_blocks().filter(|late| !late.is_expired);
        Self {
            processing,
            correction,
            stream,
            added,
            uncounted: uncounted.filter_map(select_blocks).collect(),
            sequences,
        }
    }

    /// Divides the batches into sets, in each of which all blocks of a slice have the same statuses.
    pub fn divide_sequences(&self) -> Vec<SequenceSet> {
        let late_ranges = self
            .added
            .iter()
            .chain(&self.uncounted)
            .flat_map(|blocks| blocks.sequences.ranges());
        let mut bounds: BTreeSet<_> = late_ranges.flat_map(|range| [range.start, range.end]).collect();
        bounds.extend(
            self.processing
                .withdrawals
                .entries
                .iter()
                .map(|entry| entry.get_batch_count(self.stream)),
        );
        bounds.extend([self.processing.get_planned_batch_count(self.stream), u64::MAX]);
        let mut rest = self.sequences.clone();
        bounds
            .into_iter()
            .map(|end| rest.take_before(end))
            .filter(|part| !part.is_empty())
            .collect()
    }

    /// Returns the trace before and after the correction, for `part` of `divide_sequences` and the slice at
    /// `slice_ms`.
    pub fn trace_blocks(&self, part: &SequenceSet, slice_ms: u64) -> [BlockTrace; 2] {
        let Self { processing, stream, .. } = self;
        let sequence = part.get_bounds().start;
        let has_block =
            |blocks: &&BlockSelection| blocks.time_ms.contains(&slice_ms) && blocks.sequences.contains(sequence);
        let is_added = self.added.iter().any(has_block);
        let precedes_correction = |entry: &Withdrawal| {
            self.correction
                .is_some_and(|correction| entry.index < correction.withdrawal_count)
        };
        let kind = self.correction.map(|correction| &*correction.kind);
        let block = (*stream, sequence, slice_ms);
        let skipped = BlockTrace::new(*stream, BlockStatus::Skipped);
        if let Some(CorrectionKind::ExpiredRecords(_)) = kind {
            let added = is_added.then(|| processing.withdrawals.trace_block(block, false, precedes_correction));
            return [skipped.clone(), added.unwrap_or(skipped)];
        }
        let is_unplanned =
            sequence >= processing.get_planned_batch_count(*stream) && slice_ms < processing.counted_until_ms;
        let is_uncounted = is_unplanned || self.uncounted.iter().any(has_block);
        [false, true].map(|is_after| {
            let correction = self.correction.filter(|_| is_after);
            let is_applied = |entry: &Withdrawal| {
                !entry.pending_ms.contains(&slice_ms)
                    || correction.is_some_and(|correction| entry.get_corrected_ms(correction).contains(&slice_ms))
            };
            match is_uncounted && !(is_after && is_added) {
                true => skipped.clone(),
                false => processing.withdrawals.trace_block(block, true, is_applied),
            }
        })
    }

    /// Returns the batches whose blocks of the slice at `slice_ms` are joined, before and after the correction.
    pub fn select_joined(&self, slice_ms: u64) -> [BTreeMap<Attribution, SequenceSet>; 2] {
        let mut joined = [BTreeMap::<_, Vec<_>>::new(), BTreeMap::new()];
        for part in self.divide_sequences() {
            for (ranges, trace) in joined.iter_mut().zip(self.trace_blocks(&part, slice_ms)) {
                if let Some(attribution) = trace.get_joined_attribution() {
                    ranges.entry(attribution).or_default().extend_from_slice(part.ranges());
                }
            }
        }
        joined.map(|joined| {
            BTreeMap::from_iter(
                joined
                    .into_iter()
                    .map(|(attribution, ranges)| (attribution, ranges.into())),
            )
        })
    }
}

impl ProcessingState {
    /// Returns disjoint selections that include every block whose status `correction` changes.
    pub fn list_changed_blocks(&self, correction: &Correction) -> Vec<BlockSelection> {
        if !matches!(*correction.kind, CorrectionKind::Withdrawals) {
            let select_slices = |late: &LateBlocks| BlockSelection {
                time_ms: late.slices_ms.clone(),
                ..late.blocks.clone()
            };
            return correction.get_late_blocks().iter().map(select_slices).collect();
        }
        // An entry also changes the blocks that earlier moves have given its tap.
        let mut changing = Vec::new();
        for entry in self
            .withdrawals
            .entries
            .iter()
            .filter(|entry| !entry.pending_ms.is_empty())
        {
            let moves = self.withdrawals.list_incoming_moves(entry.request.tap).into_iter();
            changing.extend(
                moves
                    .filter(|earlier| earlier.overlaps_time(&entry.pending_ms))
                    .chain([entry]),
            );
        }
        let selections = self.planned_batch_counts.iter().map(|(&stream, &planned_count)| {
            let batch_count = changing
                .iter()
                .map(|entry| entry.get_batch_count(stream))
                .max()
                .unwrap_or(0)
                .min(planned_count);
            let sequences = self
                .live
                .get_floor()
                .1
                .get_needed_sequences(stream)
                .take_before(batch_count);
            BlockSelection {
                stream,
                sequences,
                time_ms: correction.time_ms.clone(),
            }
        });
        selections.collect()
    }

    /// Returns the first time after `time_ms` at which the status of a batch's blocks can change.
    pub fn get_status_end_ms(&self, time_ms: u64) -> u64 {
        let late_ms = self.list_uncounted_blocks().map(|late| late.blocks.time_ms.clone());
        let list_ranges = |entry: &Withdrawal| {
            [
                entry.request.time_ms.clone(),
                entry.get_mask_ms(),
                entry.pending_ms.clone(),
            ]
        };
        let ranges = late_ms.chain(self.withdrawals.entries.iter().flat_map(list_ranges));
        let bounds_ms = ranges
            .flat_map(|range| [range.start, range.end])
            .chain([self.counted_until_ms]);
        bounds_ms
            .filter(|&bound_ms| bound_ms > time_ms)
            .min()
            .unwrap_or(u64::MAX)
    }
}
