//! Chooses the counted meter of one interface pair.
//!
//! Each event time has one counted meter, which never changes once a counted record spans that time. A gap between
//! counted records is assigned to the other meter when that has reported alone in it for a timeout. The times around
//! each change of the meter are marked.

use super::class_merge::{FirstRecord, UnconfirmedMerge};
use super::copy_filter::Meter;
use super::findings::LinkFindings;
use super::held_copies::HeldCopy;
use super::meter_history::{HistorySummary, METER_TIMEOUT_MS, MIN_PAUSE_MS, MIN_UNMATCHED_COUNT, MeterHistory};
use super::meter_schedule::MeterSchedule;
use super::row_group::RowGroup;
use crate::legacy::TranslationDetectorV4;
use serde::{Deserialize, Serialize};
use splitpath_record::{Record, SequenceSet, UntilV4};
use std::ops::Range;

/// Replaces `METER_TIMEOUT_MS` in a gap that the counted meter has passed. A file of 5 minutes exceeds it.
const BACKFILL_TIMEOUT_MS: u64 = 3 * 60_000;
/// One step between record ends, as across missing input, adds at most this fraction of a timeout.
const MIN_STEP_COUNT: u64 = 3;
/// The limits for the ranges of counted time of a pair on the link.
const MAX_RANGE_COUNT: usize = 64;
const MAX_RANGE_COUNT_WITHOUT_COPIES: usize = 16;

/// The records that were dropped in one gap since the last counted record.
#[derive(Clone, Serialize, Deserialize)]
struct UnmatchedCopies {
    time_ms: Range<u64>,
    record_count: u64,
    byte_count: u128,
    first_end_ms: u64,
    /// How far their ends have advanced. See `MIN_STEP_COUNT`.
    #[serde(with = "splitpath_record::since_v4")]
    elapsed_ms: u64,
}

/// What a position stores of a `PairState`, besides its schedule.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PairSummary {
    pub latest_end_ms: u64,
    max_duration_ms: u64,
    unmatched: Option<UnmatchedCopies>,
    may_hold_copies: bool,
    history: HistorySummary,
}

impl PairSummary {
    pub fn clone_without_history(&self) -> Self {
        Self {
            latest_end_ms: self.latest_end_ms,
            ..Self::default()
        }
    }
}

/// Whether a history has the counted records that only another tap has received.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum HistoryStatus {
    /// No such record is known.
    #[default]
    Local,
    /// Those after `latest_end_ms` may be missing.
    Interrupted,
    /// The other tap's position had them all.
    Inherited,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PairState {
    pub schedule: MeterSchedule,
    pub latest_end_ms: u64,
    /// The longest counted record, which is how far the counted meter can lag.
    max_duration_ms: u64,
    unmatched: Option<UnmatchedCopies>,
    /// Both points have reported.
    #[serde(with = "splitpath_record::since_v3")]
    pub has_copies: bool,
    #[serde(with = "splitpath_record::since_v4")]
    pub history: MeterHistory,
    #[serde(with = "splitpath_record::since_v4")]
    history_status: HistoryStatus,
    /// No other tap or file can have counted a record after `latest_end_ms`.
    #[serde(with = "splitpath_record::since_v4")]
    may_hold_copies: bool,
    #[serde(with = "splitpath_record::since_v4")]
    translation: UntilV4<TranslationDetectorV4>,
    #[serde(with = "splitpath_record::since_v4")]
    pub first_record: FirstRecord,
    #[serde(with = "splitpath_record::since_v4")]
    pub unconfirmed_merge: Option<Box<UnconfirmedMerge>>,
    /// The pair's other class may have an `unconfirmed_merge`.
    #[serde(with = "splitpath_record::since_v4")]
    pub has_unconfirmed_copies: bool,
}

impl PairState {
    pub fn new(schedule: MeterSchedule) -> Self {
        Self {
            schedule,
            latest_end_ms: 0,
            max_duration_ms: 0,
            unmatched: None,
            has_copies: false,
            history: MeterHistory::default(),
            history_status: HistoryStatus::Local,
            may_hold_copies: false,
            translation: UntilV4::default(),
            first_record: FirstRecord::default(),
            unconfirmed_merge: None,
            has_unconfirmed_copies: false,
        }
    }

    /// Completes a state that was stored before schema version 4.
    pub fn initialize_history(&mut self) {
        if self.latest_end_ms > 0 && self.history.get_start_ms().is_none() {
            self.history.insert_counted_range(0..self.latest_end_ms + 1);
            if let Some(copies) = &mut self.unmatched {
                copies.elapsed_ms = copies.time_ms.end - copies.first_end_ms;
                (self.history).add_inherited_records(&copies.time_ms, copies.record_count, copies.byte_count);
            }
        }
    }

    /// Takes another tap's choices. The history is valid only for the schedule under which it arose.
    pub fn set_schedule(&mut self, schedule: &MeterSchedule) {
        if self.schedule != *schedule {
            *self = Self::new(schedule.clone());
        }
    }

    /// Returns whether the other tap's summary includes the current record of `meter`.
    #[inline(always)]
    fn is_inherited(&self, meter: Meter) -> bool {
        meter.is_followed && self.history_status == HistoryStatus::Inherited
    }

    #[inline(always)]
    pub fn add_original(&mut self, time_ms: Range<u64>, packet_count: u64, meter: Meter, findings: &mut LinkFindings) {
        if self.is_inherited(meter) {
            return;
        }
        self.mark_near_change(&time_ms, meter, findings);
        if self.history_status == HistoryStatus::Interrupted && time_ms.end > self.latest_end_ms {
            if self.latest_end_ms > 0 {
                self.history.insert_counted_range(self.latest_end_ms..time_ms.end);
            }
            self.history_status = HistoryStatus::Local;
        }
        self.unmatched = None;
        self.may_hold_copies = true;
        self.latest_end_ms = self.latest_end_ms.max(time_ms.end);
        self.max_duration_ms = self.max_duration_ms.max(time_ms.end - time_ms.start);
        let max_range_count = match (meter.is_filtered, self.has_copies) {
            (true, _) => 1,
            (false, true) => MAX_RANGE_COUNT,
            (false, false) => MAX_RANGE_COUNT_WITHOUT_COPIES,
        };
        if self.history.add_counted_record(&time_ms, packet_count, max_range_count) {
            self.report_pauses(time_ms.end, findings);
        }
    }

    /// Returns whether the records of `group` are originals, if they need no decision of their own: they lie in counted
    /// time, and neither a change of the meter nor a comparison of classes concerns them.
    #[inline]
    pub fn judge_group(&self, group: &RowGroup, meter: Meter) -> Option<bool> {
        let is_original = meter.point == self.schedule.latest_point;
        let is_steady = self.schedule.is_constant()
            && self.unconfirmed_merge.is_none()
            && !self.has_unconfirmed_copies
            && !self.needs_comparison(meter, group.time_ms.start)
            && self.history_status != HistoryStatus::Interrupted
            && self.latest_end_ms > 0
            && (is_original || self.has_copies)
            && self.history.covers_group(group, !is_original);
        is_steady.then_some(is_original)
    }

    /// Returns false if `compare_classes` can have no effect on a record of `meter` with `start_ms`.
    #[inline(always)]
    pub fn needs_comparison(&self, meter: Meter, start_ms: u64) -> bool {
        !meter.is_filtered
            && (!self.first_record.has_others
                || start_ms < self.first_record.compared_until_ms.max(self.schedule.premerge_ms.end))
    }

    pub fn report_pauses(&mut self, now_ms: u64, findings: &mut LinkFindings) {
        self.history.report_pauses(now_ms, self.max_duration_ms, findings);
    }

    /// Returns the times around a change of the meter at `change_ms` whose packets can count twice or not at all.
    fn get_change_range(&self, change_ms: u64) -> Range<u64> {
        change_ms.saturating_sub(self.max_duration_ms.min(METER_TIMEOUT_MS) + MIN_PAUSE_MS)..change_ms + MIN_PAUSE_MS
    }

    #[inline(always)]
    fn mark_near_change(&self, time_ms: &Range<u64>, meter: Meter, findings: &mut LinkFindings) {
        let mut ranges = self
            .schedule
            .iter_changes()
            .map(|change_ms| self.get_change_range(change_ms));
        if ranges.any(|range| range.start <= time_ms.end && time_ms.start < range.end) && !meter.is_filtered {
            findings.add_mark(time_ms.clone());
        }
    }

    /// Takes a record of the meter that is not counted at its time. Returns its gap if the timeout has expired there.
    #[inline(always)]
    pub fn add_copy(
        &mut self,
        record: &Record,
        meter: Meter,
        can_hold: bool,
        findings: &mut LinkFindings,
    ) -> Option<Range<u64>> {
        self.has_copies = true;
        self.mark_near_change(&(record.start_ms..record.end_ms), meter, findings);
        let gap = self.history.find_gap(record.end_ms);
        if !self.is_inherited(meter)
            && !findings.missing_files.contains_time(record.end_ms)
            && gap.as_ref().is_some_and(|gap| self.advance_timeout(record, gap))
        {
            return gap;
        }
        if meter.is_filtered {
            return None;
        }
        if self.history.is_paused(record.end_ms) {
            let time_ms = record.start_ms..record.end_ms.max(record.start_ms + 1);
            findings.add_dropped_records(time_ms, 1, record.byte_count.into());
        } else if let Some(gap) = gap {
            let is_held = can_hold && record.start_ms >= gap.start && (self.may_hold_copies || gap.end < u64::MAX);
            self.history.add_dropped_record(record, is_held, meter.is_followed);
        }
        None
    }

    /// Returns whether the meter of `record` has reported alone in `gap` for the timeout.
    fn advance_timeout(&mut self, record: &Record, gap: &Range<u64>) -> bool {
        let timeout_ms = self.max_duration_ms
            + if gap.end == u64::MAX {
                METER_TIMEOUT_MS
            } else {
                BACKFILL_TIMEOUT_MS
            };
        self.unmatched.take_if(|copies| !gap.contains(&copies.first_end_ms));
        let copies = self.unmatched.get_or_insert(UnmatchedCopies {
            time_ms: record.start_ms..record.end_ms,
            record_count: 0,
            byte_count: 0,
            first_end_ms: record.end_ms,
            elapsed_ms: 0,
        });
        let step_ms = record
            .end_ms
            .abs_diff(record.end_ms.max(copies.first_end_ms).min(copies.time_ms.end));
        copies.elapsed_ms += step_ms.min(timeout_ms / MIN_STEP_COUNT);
        copies.first_end_ms = copies.first_end_ms.min(record.end_ms);
        copies.time_ms = copies.time_ms.start.min(record.start_ms)..copies.time_ms.end.max(record.end_ms);
        copies.record_count += 1;
        copies.byte_count += u128::from(record.byte_count);
        copies.record_count > MIN_UNMATCHED_COUNT && copies.elapsed_ms > timeout_ms
    }

    /// Makes `meter` the counted one in `gap`. Returns its held records there.
    #[cold]
    pub fn assign_gap(&mut self, mut gap: Range<u64>, meter: Meter, findings: &mut LinkFindings) -> Vec<HeldCopy> {
        let restored = self.history.restore_copies(&gap, findings);
        if let Some(copies) = self.unmatched.as_ref().filter(|_| self.latest_end_ms == 0) {
            // The schedule is that of another tap, which may have counted any earlier time.
            gap.start = copies.time_ms.start;
        }
        let changes_ms = [gap.start, gap.end]
            .into_iter()
            .filter(|time_ms| (1..u64::MAX).contains(time_ms));
        for change_ms in changes_ms.filter(|_| !meter.is_filtered) {
            findings.add_mark(self.get_change_range(change_ms));
            // What remains of the gap beside the change is a pause, however few records it has.
            let marked_ms = SequenceSet::from(self.get_change_range(change_ms));
            self.history.add_pauses(&marked_ms.intersection(&gap.clone().into()));
        }
        self.history.add_pauses(&self.schedule.assign_range(gap, meter.point));
        for record in restored.iter().map(HeldCopy::to_record) {
            self.add_original(record.start_ms..record.end_ms, record.packet_count, meter, findings);
        }
        restored
    }

    /// Holds no further copies after `latest_end_ms` until the pair has another counted record.
    pub fn discard_held_copies(&mut self) {
        self.may_hold_copies = false;
        self.history.discard_held_copies(&(0..u64::MAX));
    }

    /// Keeps records that only another tap has received from appearing as a pause or a removal of their meter.
    pub fn follow_gap(&mut self) {
        if self.history_status != HistoryStatus::Inherited {
            self.initialize_history();
            (self.history_status, self.unmatched) = (HistoryStatus::Interrupted, None);
            self.first_record.has_others |= self.latest_end_ms > 0;
            self.discard_held_copies();
        }
    }

    /// `now_ms` is the latest end of a counted record of any pair.
    pub fn is_awaiting_first_copy(&self, now_ms: u64) -> bool {
        let is_recent = |start_ms| now_ms < start_ms + self.max_duration_ms + METER_TIMEOUT_MS;
        !self.has_copies && self.history.get_start_ms().is_some_and(is_recent)
    }

    pub fn create_summary(&self) -> PairSummary {
        PairSummary {
            latest_end_ms: self.latest_end_ms,
            max_duration_ms: self.max_duration_ms,
            unmatched: self.unmatched.clone(),
            may_hold_copies: self.may_hold_copies,
            history: self.history.create_summary(),
        }
    }

    /// Continues after another tap. Without its `summary`, it may have counted the held copies.
    pub fn apply_summary(&mut self, summary: Option<&PairSummary>) {
        let Some(summary) = summary else {
            if self.history_status == HistoryStatus::Inherited {
                self.history_status = HistoryStatus::Local;
            }
            return self.discard_held_copies();
        };
        self.latest_end_ms = summary.latest_end_ms;
        self.max_duration_ms = summary.max_duration_ms;
        self.unmatched = summary.unmatched.clone();
        self.may_hold_copies = summary.may_hold_copies;
        self.history_status = HistoryStatus::Inherited;
        self.history.apply_summary(&summary.history);
        self.initialize_history();
    }
}
