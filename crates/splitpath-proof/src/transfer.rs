//! Hands the evidence of moved records to their new link, which then proves them like its own.

use crate::coverage::Evaluation;
use crate::doubts::{Doubts, align_to_intervals};
use crate::history::RangeHistory;
use crate::run::{Ending, MAX_COMPARABLE_COUNT, Run, insert_run, may_be_same_domain};
use crate::withdrawal::{Withdrawal, subtract_from_all, widen_to_export_time};
use crate::{Cause, Conditions, Finding, LinkProof};
use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS};
use splitpath_record::{BOUNDARY_TOLERANCE_MS, ExportStream, MessageRange, SequenceSet};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// What a link's proof says about the records of some intervals.
pub struct MovedEvidence {
    time_ms: Range<u64>,
    /// Each with the intervals in which it has records that move.
    ranges: Vec<(MessageRange, SequenceSet)>,
    /// The runs of the source link.
    runs: Vec<Run>,
    /// The withdrawn messages that were not sent again, each with intervals that move and lack its records.
    withdrawn_runs: Vec<(Range<u64>, Run)>,
    doubts: Doubts,
    /// Those that `doubts` lack.
    findings: Vec<Finding>,
}

impl MovedEvidence {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.doubts.0.is_empty()
    }

    /// Returns the export times of the messages with moved records, by stream.
    fn list_moved_streams(&self) -> BTreeMap<ExportStream, Range<u64>> {
        let mut streams = BTreeMap::new();
        for (range, _) in self.ranges.iter().filter(|(_, moved_ms)| !moved_ms.is_empty()) {
            let Run { first_ms, last_ms, .. } = range.into();
            let time_ms = streams.entry(range.stream).or_insert(first_ms..last_ms);
            *time_ms = time_ms.start.min(first_ms)..time_ms.end.max(last_ms);
        }
        streams
    }
}

impl LinkProof {
    /// Returns the export times of the messages that can have records of `time_ms` on this link.
    pub fn list_moved_times(&self, time_ms: &Range<u64>) -> SequenceSet {
        let times_ms = self.runs.iter().map(|run| {
            let Range { start, end } = widen_to_export_time(time_ms, self.find_max_age_ms(run.stream));
            start.max(run.first_ms)..end.min(run.last_ms + 1)
        });
        SequenceSet::from_iter(times_ms).union(&self.list_withdrawn_times(time_ms))
    }

    /// Returns the evidence for the whole intervals `time_ms`. `history` has the ranges of `export_time_ms`, which
    /// includes the `list_moved_times` of both links.
    pub fn export_evidence(
        &self,
        time_ms: Range<u64>,
        (history, export_time_ms): (&RangeHistory, &SequenceSet),
        conditions: Conditions,
    ) -> MovedEvidence {
        let selected_ms = SequenceSet::from(time_ms.clone());
        let mut ranges = Vec::new();
        let intervals_ms = export_time_ms.align_ranges(INTERVAL_MS);
        for range in (intervals_ms.ranges().iter()).flat_map(|time_ms| history.list_ranges(time_ms.clone())) {
            let part = Run::from(range);
            let record_ms =
                align_to_intervals(part.record_time_ms.clone().unwrap_or_default()).intersection(&selected_ms);
            let withdrawals = (self.withdrawals.iter())
                .filter(|withdrawal| withdrawal.missing.iter().any(|run| run.has_messages_of(&part)));
            let moved_ms = record_ms.difference(&withdrawals.map(|withdrawal| withdrawal.time_ms.clone()).collect());
            // A message without such records proves that none is missing.
            let is_needed = !moved_ms.is_empty() || record_ms.is_empty() && part.last_ms >= time_ms.start;
            if is_needed && self.runs.iter().any(|run| run.has_messages_of(&part)) {
                ranges.push((range.clone(), moved_ms));
            }
        }
        let evaluation = Evaluation::new(self, conditions);
        let unclosed_ends = evaluation.list_unclosed_ends().into_iter();
        let unclosed_ends = BTreeSet::from_iter(unclosed_ends.map(|end| evaluation.matching.runs[end].get_end()));
        let mut runs = self.runs.clone();
        for run in (runs.iter_mut()).filter(|run| matches!(run.ending, Ending::Open | Ending::Closed)) {
            if unclosed_ends.contains(&run.get_end()) {
                run.ending = Ending::Unknown;
            } else if run.last_ms < self.closed_until_ms {
                run.ending = Ending::Closed;
            }
        }
        let mut findings = self.find_unproven(conditions);
        let record_ms = SequenceSet::from_iter(ranges.iter().flat_map(|(_, moved_ms)| moved_ms.ranges()).cloned());
        let mut withdrawn_runs = Vec::new();
        for finding in findings.iter().filter(|finding| finding.cause == Cause::Withdrawn) {
            let marks_ms = finding.marks_ms.intersection(&record_ms);
            for withdrawal in &self.withdrawals {
                for run in withdrawal.missing.iter().filter(|run| run.stream == finding.stream) {
                    let times_ms = withdrawal.find_marks(run).intersection(&marks_ms);
                    withdrawn_runs.extend(times_ms.ranges().iter().map(|time_ms| (time_ms.clone(), run.clone())));
                }
            }
        }
        findings.retain(|finding| {
            !matches!(
                finding.cause,
                Cause::Assumption(_) | Cause::Duplicate | Cause::Withdrawn
            )
        });
        MovedEvidence {
            doubts: self.doubts.select_times(&selected_ms),
            time_ms,
            ranges,
            runs,
            withdrawn_runs,
            findings,
        }
    }

    /// Adds the evidence of the move `index`. `history` is like that of `export_evidence`. Returns what it gets.
    pub fn import_evidence(&mut self, index: u64, moved: MovedEvidence, history: &mut RangeHistory) -> RangeHistory {
        let streams = moved.list_moved_streams();
        for finding in &moved.findings {
            let marks_ms = finding
                .marks_ms
                .intersection(&self.find_hidden_ms(&moved, &streams, finding.stream).into());
            self.doubts.add_marks(finding.stream, Cause::Gap, &marks_ms);
        }
        let gaps = self.list_gaps();
        let mut added = RangeHistory::default();
        // The records of new messages that stay on the source are missing here, like withdrawn ones.
        let mut absences = BTreeMap::<(u64, u64), Withdrawal>::new();
        for (range, moved_ms) in moved.ranges {
            let part = Run::from(&range);
            for withdrawal in &mut self.withdrawals {
                if withdrawal.time_ms.start < moved.time_ms.end && moved.time_ms.start < withdrawal.time_ms.end {
                    withdrawal.restore_messages(&part);
                }
            }
            if !streams.contains_key(&range.stream) {
                continue;
            }
            self.add_later_range(&part, index + 1);
            self.unnumbered_ms = self.unnumbered_ms.difference(&moved_ms);
            let saved = self.list_saved_overlaps(&part, history).map(Run::from);
            let saved =
                Vec::from_iter(saved.filter(|saved| saved.number_count.max(part.number_count) < MAX_COMPARABLE_COUNT));
            let record_ms = align_to_intervals(part.record_time_ms.clone().unwrap_or_default());
            let Range { start, end } = moved.time_ms;
            let withdrawn_ms = record_ms.intersection(&(start..end).into()).difference(&moved_ms);
            for piece in saved.iter().fold(vec![part], subtract_from_all) {
                for time_ms in [0..start, end..MAX_TIME_MS].iter().chain(withdrawn_ms.ranges()) {
                    if !record_ms.is_disjoint(&time_ms.clone().into()) {
                        absences
                            .entry((time_ms.start, time_ms.end))
                            .or_default()
                            .add_missing(piece.clone());
                    }
                }
                insert_run(&mut self.runs, piece);
            }
            history.insert_range(range.clone());
            added.insert_range(range);
        }
        let absences = absences.into_iter().map(|((start, end), absence)| Withdrawal {
            index,
            time_ms: start..end,
            ..absence
        });
        // As the oldest ones, they hide the missing messages of no other.
        self.withdrawals.splice(0..0, absences);
        for run in self.runs.iter_mut().filter(|run| streams.contains_key(&run.stream)) {
            if let Some(original) = moved.runs.iter().find(|original| original.get_end() == run.get_end()) {
                run.ending = original.ending;
            }
        }
        for (time_ms, run) in moved.withdrawn_runs {
            let mut withdrawal = Withdrawal {
                index,
                time_ms,
                ..Withdrawal::default()
            };
            // This link can have got those messages instead.
            let saved = Vec::from_iter(self.list_saved_overlaps(&run, history).map(Run::from));
            let saved = saved.iter().filter(|saved| saved.number_count < MAX_COMPARABLE_COUNT);
            (saved.fold(vec![run], subtract_from_all).into_iter()).for_each(|piece| withdrawal.add_missing(piece));
            // As the newest ones, they stay visible beside the opposite direction of a swap.
            match self.withdrawals.last_mut() {
                Some(last) if (last.index, &last.time_ms) == (index, &withdrawal.time_ms) => {
                    (withdrawal.missing.into_iter()).for_each(|piece| last.add_missing(piece));
                }
                _ if withdrawal.missing.is_empty() => {}
                _ => self.withdrawals.push(withdrawal),
            }
        }
        self.keep_gap_marks(gaps, &SequenceSet::default());
        self.doubts.merge_doubts(moved.doubts);
        added
    }

    /// Returns the moved time in which this link would not find the source's missing messages of `stream` by itself.
    fn find_hidden_ms(
        &self,
        moved: &MovedEvidence,
        streams: &BTreeMap<ExportStream, Range<u64>>,
        stream: ExportStream,
    ) -> Range<u64> {
        let Range { start, end } = moved.time_ms;
        let own_runs = Vec::from_iter(self.runs.iter().filter(|run| may_be_same_domain(run.stream, stream)));
        let source_runs = || moved.runs.iter().filter(|run| run.stream == stream);
        let is_concurrent = |run: &Run, other: &Run| {
            run.first_ms.max(other.first_ms) + BOUNDARY_TOLERANCE_MS < run.last_ms.min(other.last_ms)
        };
        if !own_runs.is_empty() {
            // If both links got the same messages, those of this one say nothing of the records of the other.
            let is_shared = source_runs().any(|run| own_runs.iter().any(|own| own.may_share_message(run)));
            return if is_shared && !streams.is_empty() {
                start..end
            } else {
                0..0
            };
        } else if let Some(export_time_ms) = streams.get(&stream) {
            return start..(export_time_ms.start + 1).next_multiple_of(INTERVAL_MS).min(end);
        }
        // An exporter that has fed the source beside a moved one belongs to the same link.
        let mut moved_runs = moved.runs.iter().filter(|run| streams.contains_key(&run.stream));
        match moved_runs.any(|other| source_runs().any(|run| is_concurrent(run, other))) {
            true => start..end,
            false => 0..0,
        }
    }
}
