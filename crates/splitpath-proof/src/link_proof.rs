//! All that a link's saved evidence says, in a size that does not depend on the length of its history.

use crate::doubts::{Doubts, align_to_intervals};
use crate::history::RangeHistory;
use crate::run::{
    Ending, MAX_COMPARABLE_COUNT, MAX_INITIAL_NUMBER, MAX_REORDER_MS, Run, insert_run, may_be_same_domain,
};
use crate::withdrawal::{Removed, Withdrawal, subtract_from_all, widen_to_export_time};
use crate::{Cause, StreamPattern};
use serde::{Deserialize, Serialize};
use splitpath_record::{
    BOUNDARY_TOLERANCE_MS, Closure, ContentDigest, CoverageEvidence, ExportStream, MessageRange, SequenceSet,
    combine_ages_ms,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkProof {
    /// Each saved message is in one of them. A healthy stream has one.
    pub(crate) runs: Vec<Run>,
    pub(crate) doubts: Doubts,
    /// Oldest first. One is dropped once it has no effect.
    pub(crate) withdrawals: Vec<Withdrawal>,
    /// A superset of the intervals that were ever withdrawn.
    pub(crate) withdrawn_ms: SequenceSet,
    /// The withdrawn intervals for which no message has had records since. Text needs no proof.
    pub(crate) unnumbered_ms: SequenceSet,
    /// The greatest watermark that `--until` has set.
    pub(crate) closed_until_ms: u64,
    /// From [`Closure::Upgrade`]. It lowers `Conditions::ranges_from_ms`.
    pub(crate) ranges_from_ms: Option<u64>,
    /// From [`Closure::LostBatch`].
    has_lost_batch: bool,
    /// The greatest time from [`Closure::MissedMessage`]. A withdrawal keeps it, although it removes the standby's marks.
    pub(crate) last_missed_ms: u64,
    /// See [`get_option_mappings`](Self::get_option_mappings).
    #[serde(with = "splitpath_record::since_v6")]
    pub(crate) option_mappings: BTreeSet<splitpath_record::MappingDigest>,
    /// See [`add_lost_records`](Self::add_lost_records).
    #[serde(with = "splitpath_record::since_v6")]
    pub(crate) lost_until_ms: u64,
}

/// The place of a batch among the other changes of its link.
#[derive(Clone, Copy, Debug)]
pub struct BatchContext {
    /// The withdrawals from this index on came after the batch.
    pub withdrawal_count: u64,
    /// At least the batch's watermark, and at most the link's current one.
    pub watermark_ms: u64,
}

/// Whether ranges of one stream and batch have a message that was saved before, and whether the tap knew that.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Repetition {
    #[default]
    None,
    Noticed,
    Unnoticed,
}

fn shares_digest(left: &MessageRange, right: &MessageRange) -> bool {
    (left.digests.iter()).any(|digest| *digest != ContentDigest::default() && right.digests.contains(digest))
}

impl LinkProof {
    /// Returns the export times whose ranges [`add_evidence`](Self::add_evidence) needs in its `history`.
    pub fn list_overlapped_times(&self, evidence: &CoverageEvidence) -> SequenceSet {
        let parts = evidence.ranges.iter().map(Run::from);
        let overlapping = parts.filter(|part| self.runs.iter().any(|run| run.may_share_message(part)));
        overlapping.map(|part| part.first_ms..part.last_ms + 1).collect()
    }

    /// Adds the evidence of one batch. Returns the ranges that it has added to `history`, which later calls can need.
    pub fn add_evidence(
        &mut self,
        evidence: &CoverageEvidence,
        context: BatchContext,
        history: &mut RangeHistory,
    ) -> RangeHistory {
        let mut doubts = Doubts::default();
        let mut added = RangeHistory::default();
        self.add_option_mappings(evidence);
        evidence
            .assumptions
            .iter()
            .for_each(|stated| doubts.add_assumption(stated));
        // Only the first reading of a running total tells its time, without which a withdrawal would not expect it again.
        let has_lost_batch = self.has_lost_batch;
        let may_lack_original =
            |range: &MessageRange| has_lost_batch && range.has_saved_records && range.record_time_ms.is_none();
        let ranges = || (evidence.ranges.iter()).filter(|range| range.stream.version != 0 && !may_lack_original(range));
        // Only the first and the last message of a range have a digest, so one match stands for its neighbours too.
        let has_saved_message = |range: &&MessageRange| {
            (self.list_saved_overlaps(&Run::from(*range), history)).any(|saved| shares_digest(saved, range))
                && range.record_time_ms.is_some()
        };
        // A repetition that the tap has noticed is no sign that it has missed others.
        let mut repeated_streams = BTreeMap::<_, Repetition>::new();
        for range in ranges().filter(has_saved_message) {
            let repetition = if range.is_resent {
                Repetition::Noticed
            } else {
                Repetition::Unnoticed
            };
            let greatest = repeated_streams.entry(range.stream).or_default();
            *greatest = repetition.max(*greatest);
        }
        // A live tap compares a batch only with earlier ones.
        let mut digests = BTreeSet::new();
        for range in
            ranges().filter(|range| range.is_live && range.record_time_ms.is_some() && !range.sequence.is_empty())
        {
            let known = BTreeSet::from(range.digests)
                .into_iter()
                .filter(|digest| *digest != ContentDigest::default());
            if known.fold(false, |is_known, digest| {
                is_known | !digests.insert((range.stream, digest))
            }) {
                let record_time_ms = align_to_intervals(range.record_time_ms.clone().unwrap_or_default());
                doubts.add_marks(range.stream, Cause::Duplicate, &record_time_ms);
            }
        }
        for range in ranges() {
            let repetition = repeated_streams.get(&range.stream).copied().unwrap_or_default();
            let is_resent = self.add_range(range, repetition, context.withdrawal_count, history, &mut doubts);
            let range = MessageRange {
                is_resent,
                ..range.clone()
            };
            history.insert_range(range.clone());
            added.insert_range(range);
        }
        for withdrawal in
            (self.withdrawals.iter_mut()).filter(|withdrawal| withdrawal.index >= context.withdrawal_count)
        {
            let taken = doubts.take_withdrawn(&withdrawal.time_ms.clone().into());
            if let Some(removed) = &mut withdrawal.removed {
                removed.doubts.merge_doubts(taken);
            }
        }
        self.doubts.merge_doubts(doubts);
        for &closure in &evidence.closures {
            self.apply_closure(closure, context.watermark_ms);
        }
        added
    }

    /// Returns the ranges of `history` that can have a message of `part`, unless a withdrawal has removed their run.
    pub(crate) fn list_saved_overlaps<'a>(
        &'a self,
        part: &'a Run,
        history: &'a RangeHistory,
    ) -> impl Iterator<Item = &'a MessageRange> {
        let runs = Vec::from_iter(self.runs.iter().filter(|run| run.may_share_message(part)));
        let ranges = (!runs.is_empty()).then(|| history.list_overlapping(part));
        (ranges.into_iter().flatten())
            .filter(move |range| runs.iter().any(|run| run.may_share_message(&Run::from(*range))))
    }

    /// Returns whether it repeats input that is not known here, such as that of a stream which is read later.
    fn add_range(
        &mut self,
        range: &MessageRange,
        repetition: Repetition,
        withdrawal_count: u64,
        history: &RangeHistory,
        doubts: &mut Doubts,
    ) -> bool {
        let (mut part, is_repeated) = (Run::from(range), repetition != Repetition::None);
        let record_time_ms = align_to_intervals(part.record_time_ms.clone().unwrap_or_default());
        let (mut is_restoring, mut is_replacing) = (false, false);
        let mut numbered_ms = record_time_ms.clone();
        for withdrawal in &mut self.withdrawals {
            if withdrawal.index < withdrawal_count {
                is_restoring |= withdrawal.restore_messages(&part);
                let export_time_ms = part.list_active_times().widen_ranges(MAX_REORDER_MS);
                let is_original =
                    |run: &Run| run.is_concurrent(&part) && !run.list_active_times().is_disjoint(&export_time_ms);
                is_replacing |= withdrawal.has_records(&part) && withdrawal.missing.iter().any(is_original);
            } else if withdrawal.has_records(&part) {
                withdrawal.add_missing(part.clone());
                numbered_ms = numbered_ms.difference(&withdrawal.time_ms.clone().into());
            }
        }
        // Live input is read in its order, so it is never the original of a live range that was read before it.
        let may_be_original = |saved: &MessageRange| saved.is_resent && !(saved.is_live && range.is_live);
        let is_resent = part.is_resent
            || is_restoring
            || self.list_saved_overlaps(&part, history).any(may_be_original)
            || !numbered_ms.is_disjoint(&self.unnumbered_ms);
        // New records under numbers that were already sent again belong to other messages, such as those after a reboot.
        let has_reused_numbers = !range.has_saved_records
            && !is_restoring
            && (self.withdrawals.iter())
                .rfind(|withdrawal| withdrawal.has_records(&part))
                .is_some_and(|withdrawal| withdrawal.later.iter().any(|later| later.may_share_message(&part)));
        let pieces = match (is_resent || is_repeated || part.record_time_ms.is_none()) && !has_reused_numbers {
            true => self.subtract_saved(range, history),
            false => None,
        };
        if pieces.is_some() && repetition == Repetition::Unnoticed && !is_resent {
            doubts.add_marks(part.stream, Cause::Duplicate, &record_time_ms);
        }
        let is_enclosing =
            |run: &Run| run.is_concurrent(&part) && run.first_ms < part.first_ms && part.last_ms < run.last_ms;
        let has_saved_records =
            range.has_saved_records && part.record_time_ms.is_some() && self.runs.iter().any(is_enclosing);
        // The empty range of a message that is decoded in parts can be within the numbers of its own run.
        let has_other_numbers = pieces.is_none() && !self.runs.iter().any(|run| run.encloses(&part));
        if has_other_numbers && !is_restoring && !is_repeated && (is_replacing || has_saved_records) {
            part.copy_time_ms = Some(part.first_ms..part.last_ms + 1);
        }
        // The tap has found no record of `part` saved, so a run that was taken for its copy has other records.
        if is_restoring && !range.has_saved_records && part.record_time_ms.is_some() {
            let is_false_copy = |run: &&mut Run| run.is_concurrent(&part) && !run.may_share_message(&part);
            (self.runs.iter_mut().filter(is_false_copy)).for_each(|run| run.copy_time_ms = None);
        }
        self.add_later_range(&part, withdrawal_count);
        part.is_resent &= record_time_ms.is_disjoint(&self.withdrawn_ms);
        self.unnumbered_ms = self.unnumbered_ms.difference(&numbered_ms);
        let lacks_original = part.is_resent && pieces.is_none();
        if range.is_live && pieces.is_none() {
            self.interrupt_later_runs(&part);
        }
        for piece in pieces.unwrap_or_else(|| vec![part]) {
            insert_run(&mut self.runs, piece);
        }
        lacks_original
    }

    /// A live tap has received `part` after the end of each run that is still live. If `part` begins a numbering with an
    /// earlier time, its exporter has rebooted with the clock behind, so that end was not its last message.
    fn interrupt_later_runs(&mut self, part: &Run) {
        let is_of_run = |run: &Run| {
            run.stream == part.stream && (run.encloses(part) || run.has_next_number(part) || part.has_next_number(run))
        };
        // With another number, `part` can be a replay of earlier time.
        if part.first_number <= MAX_INITIAL_NUMBER && !part.is_resent && !self.runs.iter().any(is_of_run) {
            (self.runs.iter_mut())
                .filter(|run| run.stream == part.stream && run.ending == Ending::Live)
                .filter(|run| part.last_ms + MAX_REORDER_MS < run.last_ms)
                .for_each(|run| run.ending = Ending::Unknown);
        }
    }

    /// Returns the parts of `range` that no saved range has, or `None` if that is all of it.
    fn subtract_saved(&self, range: &MessageRange, history: &RangeHistory) -> Option<Vec<Run>> {
        let part = &Run::from(range);
        // A range that continues a run lacks the messages that another router has sent with the same numbers.
        let is_continuation = (self.runs.iter())
            .any(|run| run.stream == part.stream && run.has_next_number(part) && run.may_precede(part));
        let is_of_later_run = |saved: &Run| {
            (self.runs.iter())
                .any(|run| run.may_share_message(saved) && run.first_ms >= part.first_ms && run.get_offset(part) < 0)
        };
        // Only outside withdrawn time does `is_resent` show that the tap has found its records saved.
        let has_saved_records = part.is_resent
            && (part.record_time_ms.clone()).is_some_and(|time_ms| self.withdrawn_ms.is_disjoint(&time_ms.into()));
        // A run of `part.stream` never joins the run of the same router under another name, which would fill its gap.
        // A common message shows that too, also without records, and in withdrawn time.
        let has_common_message = (self.list_saved_overlaps(part, history))
            .any(|saved| saved.stream != part.stream && shares_digest(saved, range));
        let is_original = |saved: &Run| (has_saved_records || has_common_message) && saved.stream != part.stream;
        // With an address, an equal digest identifies a saved message even if `part` continues another run by chance.
        let is_repeated = |saved: &MessageRange| part.stream.exporter.is_some() && shares_digest(saved, range);
        let saved = self.list_saved_overlaps(part, history).filter_map(|saved_range| {
            let saved = Run::from(saved_range);
            (saved.number_count.max(part.number_count) < MAX_COMPARABLE_COUNT
                && (!is_continuation || is_of_later_run(&saved) || is_original(&saved) || is_repeated(saved_range)))
            .then_some(saved)
        });
        let saved = Vec::from_iter(saved);
        (!saved.is_empty()).then(|| saved.iter().fold(vec![part.clone()], subtract_from_all))
    }

    /// Tells the withdrawals before `withdrawal_count` about `part`, and lifts the permanent marks that it replaces.
    pub(crate) fn add_later_range(&mut self, part: &Run, withdrawal_count: u64) {
        if self.withdrawals.is_empty() {
            return;
        }
        let max_age_ms = self.find_max_age_ms(part.stream).max(part.max_age_ms);
        for withdrawal in (self.withdrawals.iter_mut()).filter(|withdrawal| withdrawal.index < withdrawal_count) {
            if widen_to_export_time(&withdrawal.time_ms, max_age_ms).contains(&part.first_ms) {
                insert_run(&mut withdrawal.later, part.clone());
                let gaps = (self.doubts.0.iter_mut())
                    .filter(|(key, _)| key.1 == Cause::Gap && may_be_same_domain(key.0, part.stream));
                for ((stream, _), doubt) in gaps {
                    let resent_ms = withdrawal.find_resent_intervals(*stream, max_age_ms);
                    doubt.record_time_ms = doubt.record_time_ms.difference(&resent_ms);
                }
            }
        }
    }

    /// Returns the greatest age of a record of the domain of `stream`.
    pub(crate) fn find_max_age_ms(&self, stream: ExportStream) -> u64 {
        let runs = self.runs.iter().filter(|run| may_be_same_domain(run.stream, stream));
        runs.map(|run| run.max_age_ms).fold(0, combine_ages_ms)
    }

    /// Returns the streams that `pattern` selects, each with the export time of its last message.
    pub(crate) fn list_last_messages(&self, pattern: StreamPattern) -> BTreeMap<ExportStream, u64> {
        let mut times_ms = BTreeMap::new();
        for run in self.runs.iter().filter(|run| pattern.matches_stream(run.stream)) {
            let last_ms = times_ms.entry(run.stream).or_default();
            *last_ms = run.last_ms.max(*last_ms);
        }
        times_ms
    }

    /// States that the input of a [`Closure::LostBatch`] had records up to `end_ms`. It had messages up to that time too, so
    /// `--until` closes no input that ends earlier, also after a withdrawal has removed the marks of the loss.
    pub fn add_lost_records(&mut self, end_ms: u64) {
        self.lost_until_ms = self.lost_until_ms.max(end_ms);
    }

    pub fn apply_closure(&mut self, closure: Closure, watermark_ms: u64) {
        let mut replace_endings = |old: Ending, new: Ending| {
            (self.runs.iter_mut().filter(|run| run.ending == old)).for_each(|run| run.ending = new);
        };
        match closure {
            Closure::Stop => replace_endings(Ending::Live, Ending::Open),
            Closure::Upgrade { ranges_from_ms } => _ = self.ranges_from_ms.get_or_insert(ranges_from_ms),
            Closure::PartialMessage { start_ms, end_ms } => {
                self.unnumbered_ms = self.unnumbered_ms.difference(&align_to_intervals(start_ms..end_ms));
            }
            Closure::Silence => replace_endings(Ending::Open, Ending::Live),
            Closure::MissedMessage { export_ms } => self.last_missed_ms = self.last_missed_ms.max(export_ms),
            Closure::LostBatch => {
                self.has_lost_batch = true;
                replace_endings(Ending::Open, Ending::Unknown);
                replace_endings(Ending::Live, Ending::Unknown);
            }
            Closure::Interrupted {
                address,
                domain,
                export_ms,
            } => {
                let pattern = StreamPattern {
                    address,
                    domain: Some(domain),
                };
                (self.runs.iter_mut())
                    .filter(|run| pattern.matches_stream(run.stream) && run.last_ms == export_ms)
                    .filter(|run| run.ending != Ending::Retired)
                    .for_each(|run| run.ending = Ending::Unknown);
            }
            Closure::Until => {
                replace_endings(Ending::Open, Ending::Closed);
                self.closed_until_ms = self.closed_until_ms.max(watermark_ms);
            }
            Closure::Retired { address, domain } => {
                // Routers that share a stream each have an end of their own. An end before a later start can be a gap.
                for index in 0..self.runs.len() {
                    let run = &self.runs[index];
                    let is_successor =
                        |next: &Run| next.stream == run.stream && run.last_ms < next.last_ms && run.may_precede(next);
                    if (StreamPattern { address, domain }).matches_stream(run.stream)
                        && !self.runs.iter().any(is_successor)
                    {
                        self.runs[index].ending = Ending::Retired;
                    }
                }
            }
        }
    }

    /// Returns the export times whose ranges [`withdraw_records`](Self::withdraw_records) needs in its `history`.
    pub fn list_withdrawn_times(&self, time_ms: &Range<u64>) -> SequenceSet {
        let times_ms = self.runs.iter().filter_map(|run| {
            let record_time_ms = run.record_time_ms.clone()?;
            let Range { start, end } = widen_to_export_time(time_ms, run.max_age_ms);
            let lead_ms = record_time_ms.end.saturating_sub(run.last_ms);
            (record_time_ms.start < time_ms.end && time_ms.start < record_time_ms.end)
                .then(|| start.saturating_sub(lead_ms).max(run.first_ms)..end.min(run.last_ms + 1))
        });
        times_ms.collect()
    }

    /// Takes back the records of the whole intervals `time_ms`. It can be cancelled until it is confirmed.
    pub fn withdraw_records(&mut self, index: u64, time_ms: Range<u64>, history: &RangeHistory) {
        let link_last_ms = self.runs.iter().map(|run| run.last_ms).max().unwrap_or(0);
        self.remove_records(index, time_ms, history, link_last_ms);
    }

    /// Like a confirmed withdrawal, but the records belong to another link. So does an exporter that has had no others.
    pub fn remove_moved_records(&mut self, index: u64, time_ms: Range<u64>, history: &RangeHistory) {
        self.remove_records(index, time_ms, history, 0);
        self.confirm_withdrawal(index);
    }

    /// The link keeps expecting each exporter of a known address that has fallen silent before `link_last_ms`.
    fn remove_records(&mut self, index: u64, time_ms: Range<u64>, history: &RangeHistory, link_last_ms: u64) {
        let export_time_ms = self.list_withdrawn_times(&time_ms).get_bounds();
        let withdrawn_ms = SequenceSet::from(time_ms.clone());
        let mut withdrawal = Withdrawal {
            index,
            time_ms,
            ..Withdrawal::default()
        };
        // A run that has no other records can be that of another link's router, and then never returns.
        // One of a known address that has fallen silent before the others is still missing from what replaces it.
        let is_silent = |run: &Run| run.stream.exporter.is_some() && run.last_ms + BOUNDARY_TOLERANCE_MS < link_last_ms;
        let is_removable = |run: &Run| withdrawal.has_all_records(run) && !is_silent(run);
        // A known address can also have input that remains: other runs, a live tap, or messages from other times.
        let has_remaining_input = |run: &Run| {
            let Range { start, end } = withdrawal.time_ms;
            !is_removable(run)
                || run.ending == Ending::Live
                || run.first_ms + BOUNDARY_TOLERANCE_MS < start
                || end + run.max_age_ms + BOUNDARY_TOLERANCE_MS < run.last_ms
        };
        let kept_streams = BTreeSet::from_iter(
            (self.runs.iter())
                .filter(|run| run.stream.exporter.is_some() && has_remaining_input(run))
                .map(|run| run.stream),
        );
        let gaps = self.list_gaps();
        let runs = Vec::from_iter(
            self.runs
                .extract_if(.., |run| is_removable(run) && !kept_streams.contains(&run.stream)),
        );
        // `--until` has not closed a run that has a gap or a restart before a later one.
        for run in self
            .runs
            .iter_mut()
            .filter(|run| matches!(run.ending, Ending::Open | Ending::Closed))
        {
            let follows_gap = |next: &Run| next.stream == run.stream && run.may_precede(next);
            if runs.iter().any(follows_gap) && run.last_ms < withdrawal.time_ms.start {
                run.ending = Ending::Unknown;
            }
        }
        self.keep_gap_marks(gaps, &withdrawn_ms);
        let has_other_run = |run: &&Run| self.runs.iter().any(|other| other.stream == run.stream);
        let expected_runs = Vec::from_iter(self.runs.iter().chain(runs.iter().filter(has_other_run)).cloned());
        withdrawal.add_withdrawn_ranges(&expected_runs, history, export_time_ms);
        withdrawal.removed = Some(Removed {
            runs,
            doubts: self.doubts.take_withdrawn(&withdrawn_ms),
            numbered_ms: withdrawn_ms.difference(&self.unnumbered_ms),
        });
        self.withdrawn_ms = self.withdrawn_ms.union(&withdrawn_ms);
        self.unnumbered_ms = self.unnumbered_ms.union(&withdrawn_ms);
        self.withdrawals.push(withdrawal);
    }

    /// Returns the indexes of the withdrawals that are neither confirmed nor cancelled.
    pub fn list_unconfirmed_withdrawals(&self) -> Vec<u64> {
        let unconfirmed = self
            .withdrawals
            .iter()
            .filter(|withdrawal| withdrawal.removed.is_some());
        unconfirmed.map(|withdrawal| withdrawal.index).collect()
    }

    /// States that the withdrawal `index` can no longer be cancelled.
    pub fn confirm_withdrawal(&mut self, index: u64) {
        let selected = self
            .withdrawals
            .iter_mut()
            .filter(|withdrawal| withdrawal.index == index);
        selected.for_each(|withdrawal| withdrawal.removed = None);
    }

    /// Undoes the unconfirmed withdrawal `index`, which is the link's last one.
    pub fn cancel_withdrawal(&mut self, index: u64) {
        let cancelled = Vec::from_iter(self.withdrawals.extract_if(.., |withdrawal| withdrawal.index == index));
        for removed in cancelled.into_iter().filter_map(|withdrawal| withdrawal.removed) {
            removed.runs.into_iter().for_each(|run| insert_run(&mut self.runs, run));
            self.doubts.merge_doubts(removed.doubts);
            self.unnumbered_ms = self.unnumbered_ms.difference(&removed.numbered_ms);
        }
    }
}
