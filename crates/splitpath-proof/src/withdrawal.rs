//! What a withdrawal takes from a link's proof, until its messages are sent again.

use crate::doubts::{Doubts, align_to_intervals};
use crate::history::RangeHistory;
use crate::run::{MAX_COMPARABLE_COUNT, MAX_REORDER_MS, Run, insert_run};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down};
use splitpath_record::{ExportStream, SequenceSet};
use std::ops::Range;

/// Beyond this, the oldest missing messages of a withdrawal get permanent marks.
pub(crate) const MAX_MISSING_RUN_COUNT: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Withdrawal {
    /// Its position among the withdrawals of the cluster.
    pub index: u64,
    /// Whole intervals.
    pub time_ms: Range<u64>,
    /// The messages that had records in `time_ms`, and have not been sent again.
    pub missing: Vec<Run>,
    /// The messages around `time_ms` that were saved afterwards.
    pub later: Vec<Run>,
    /// Present while the withdrawal can be cancelled.
    pub removed: Option<Removed>,
}

/// What the cancellation of a withdrawal restores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Removed {
    pub runs: Vec<Run>,
    pub doubts: Doubts,
    pub numbered_ms: SequenceSet,
}

/// Returns the export times of the messages that can have records in `time_ms`. A record can be ahead of its export.
pub(crate) fn widen_to_export_time(time_ms: &Range<u64>, max_age_ms: u64) -> Range<u64> {
    time_ms.start.saturating_sub(HOUR_MS)..time_ms.end.saturating_add(max_age_ms).saturating_add(INTERVAL_MS)
}

impl Withdrawal {
    pub fn has_records(&self, run: &Run) -> bool {
        (run.record_time_ms.as_ref())
            .is_some_and(|time_ms| time_ms.start < self.time_ms.end && self.time_ms.start < time_ms.end)
    }

    pub fn has_all_records(&self, run: &Run) -> bool {
        (run.record_time_ms.as_ref())
            .is_some_and(|time_ms| self.time_ms.start <= time_ms.start && time_ms.end <= self.time_ms.end)
    }

    /// Adds the withdrawn messages of `runs`, whose ranges `history` has.
    pub fn add_withdrawn_ranges(&mut self, runs: &[Run], history: &RangeHistory, export_time_ms: Range<u64>) {
        let is_of_runs = |part: &Run| runs.iter().any(|run| run.has_messages_of(part));
        let parts = Vec::from_iter(history.list_ranges(export_time_ms).map(Run::from).filter(is_of_runs));
        for part in parts.iter().filter(|part| self.has_records(part)).collect::<Vec<_>>() {
            self.add_missing(part.clone());
            // Sparse records would otherwise leave one run for each range.
            if self.missing.len() > MAX_MISSING_RUN_COUNT / 2 {
                return self.add_enclosed_ranges(&parts);
            }
        }
    }

    /// Adds `parts` from the first to the last one with withdrawn records.
    fn add_enclosed_ranges(&mut self, parts: &[Run]) {
        let first_index = parts.iter().position(|part| self.has_records(part)).unwrap_or(0);
        let end_index = parts
            .iter()
            .rposition(|part| self.has_records(part))
            .map_or(0, |index| index + 1);
        self.missing.clear();
        parts[first_index..end_index]
            .iter()
            .for_each(|part| self.add_missing(part.clone()));
    }

    /// Adds the messages of `part` that are not missing yet.
    pub fn add_missing(&mut self, part: Run) {
        let mut pieces = vec![part];
        for known in &self.missing {
            pieces = subtract_from_all(pieces, known);
        }
        for piece in pieces
            .into_iter()
            .filter(|piece| piece.number_count < MAX_COMPARABLE_COUNT)
        {
            let is_full = |run: &mut Run| run.number_count + piece.number_count >= MAX_COMPARABLE_COUNT / 2;
            let full = Vec::from_iter(self.missing.extract_if(.., is_full));
            insert_run(&mut self.missing, piece);
            self.missing.extend(full);
        }
    }

    /// Removes the messages of `part` from the missing ones, and returns whether there were any.
    pub fn restore_messages(&mut self, part: &Run) -> bool {
        let mut pieces = vec![part.clone()];
        let mut is_restoring = false;
        // Each message restores one of two routers with equal numbers: the one whose numbers it begins.
        while let Some(piece) = pieces.pop() {
            let candidates = (0..self.missing.len()).filter(|&index| self.missing[index].may_share_message(&piece));
            if let Some(index) = candidates.min_by_key(|&index| self.missing[index].get_offset(&piece).abs()) {
                let run = self.missing.swap_remove(index);
                self.missing
                    .extend(run.subtract_run(&piece).filter(|rest| rest.number_count > 0));
                pieces.extend(piece.subtract_run(&run));
                is_restoring = true;
            }
        }
        is_restoring
    }

    /// Returns the intervals whose records of `stream` are all in one run that was saved later.
    pub fn find_resent_intervals(&self, stream: ExportStream, max_age_ms: u64) -> SequenceSet {
        let runs = self
            .later
            .iter()
            .filter(|run| crate::run::may_be_same_domain(run.stream, stream));
        let times_ms = runs.map(|run| {
            let start_ms = run
                .first_ms
                .saturating_sub(MAX_REORDER_MS)
                .next_multiple_of(INTERVAL_MS);
            start_ms..align_down((run.last_ms + MAX_REORDER_MS).saturating_sub(max_age_ms), INTERVAL_MS)
        });
        SequenceSet::from_iter(times_ms).intersection(&self.time_ms.clone().into())
    }

    /// Returns the intervals that lack the records of the missing `run`.
    ///
    /// Numbers cannot be compared with those of a copy, or if they never advance. Export times then decide.
    pub fn find_marks(&self, run: &Run) -> SequenceSet {
        let replacements = (self.later.iter())
            .filter(|later| later.is_concurrent(run) && (later.copy_time_ms.is_some() || later.number_count == 0));
        let replaced_ms = replacements.map(|later| {
            let tolerance_ms = if later.number_count == 0 { 0 } else { MAX_REORDER_MS };
            later.first_ms.saturating_sub(tolerance_ms)..later.last_ms + tolerance_ms + 1
        });
        let missing_ms = SequenceSet::from(run.first_ms..run.last_ms + 1).difference(&replaced_ms.collect());
        let record_time_ms = run.record_time_ms.clone().unwrap_or_default();
        let lead_ms = record_time_ms.end.saturating_sub(run.last_ms + 1);
        let reached_ms = (missing_ms.ranges().iter())
            .map(|time_ms| time_ms.start.saturating_sub(run.max_age_ms)..time_ms.end + lead_ms);
        (SequenceSet::from_iter(reached_ms).intersection(&record_time_ms.into()))
            .align_ranges(INTERVAL_MS)
            .intersection(&align_to_intervals(self.time_ms.clone()))
    }
}

/// Returns the parts of `pieces` that `other` lacks. All must be comparable.
pub(crate) fn subtract_from_all(pieces: Vec<Run>, other: &Run) -> Vec<Run> {
    let (overlapping, mut remaining): (Vec<_>, Vec<_>) =
        pieces.into_iter().partition(|piece| piece.may_share_message(other));
    remaining.extend(overlapping.iter().flat_map(|piece| piece.subtract_run(other)));
    remaining
}
