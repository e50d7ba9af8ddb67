//! Marks the event times between the end of a piped text and the first later record of another run.

use super::session_progress::{MessageDigest, compute_digest};
use crate::Output;
use crate::output::report_mark;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, MINUTE_MS};
use splitpath_record::{Assumption, ExportStream, LinkExporters, SourceQuality, StatedAssumption};
use std::collections::BTreeMap;
use std::ops::Range;

const MAX_OPEN_END_COUNT: usize = 8;
/// The sums of adjoining periods can have inclusive ends in whole seconds.
const TIME_RESOLUTION_MS: u64 = 1000;
/// Fewer records at either end of a run do not prove its time, because they can be misdated or from idle flows.
const MIN_CONFIRMING_COUNT: u8 = 16;
/// How long the first records of a run can have ended before the others.
const MAX_IDLE_TIMEOUT_MS: u64 = HOUR_MS / 2;

/// Why rows may be missing after the end of a text.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum IrregularEnd {
    /// Its last row is unfinished, or all of its rows are invalid.
    Truncated,
    /// `Truncated` before the run's first record, so the rows before it are a complete run.
    NoRecords,
    /// Its writer exited while it was waiting for more rows, as `tail -F` does when it is terminated.
    WriterIdle,
    /// Its writer may have failed at the end of a row. Only from cluster version 5 on.
    Unrepeated,
}

/// The start, the end, the bytes and the ports of a record.
pub(super) type RecordFields = [u64; 4];

pub(super) fn digest_fields(fields: RecordFields) -> MessageDigest {
    compute_digest(fields.map(u64::to_le_bytes).as_flattened())
}

/// The event times of the records of one run.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct RunTimes {
    latest_end_ms: u64,
    /// The largest distance of a record's start from `latest_end_ms`.
    max_age_ms: u64,
    /// The largest increase of `latest_end_ms`.
    max_step_ms: u64,
    #[serde(with = "splitpath_record::since_v6")]
    jump: Option<TimeJump>,
}

/// An unusual change of `latest_end_ms` that too few records have confirmed.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct TimeJump {
    from_ms: u64,
    to_ms: u64,
    record_count: u8,
}

impl RunTimes {
    #[inline]
    fn add_record(&mut self, start_ms: u64, end_ms: u64) {
        let is_distant = end_ms.abs_diff(self.latest_end_ms) > HOUR_MS;
        // The larger jump is more likely to be wrong.
        (self.jump).take_if(|jump| is_distant && jump.from_ms.abs_diff(jump.to_ms) <= HOUR_MS);
        if let Some(jump) = &mut self.jump {
            jump.record_count += 1;
            let has_returned = (jump.from_ms..jump.to_ms).contains(&end_ms)
                || end_ms.abs_diff(jump.from_ms) < end_ms.abs_diff(jump.to_ms);
            self.jump = self
                .jump
                .filter(|jump| !has_returned && jump.record_count < MIN_CONFIRMING_COUNT);
        } else if (is_distant || end_ms > self.latest_end_ms + MINUTE_MS.max(2 * self.max_step_ms))
            && self.latest_end_ms > 0
        {
            self.jump = Some(TimeJump {
                from_ms: self.latest_end_ms,
                to_ms: end_ms,
                record_count: 1,
            });
        }
        // A record with a wrong date must not hide the times of the others.
        if is_distant {
            self.latest_end_ms = end_ms;
        }
        self.max_step_ms = self.max_step_ms.max(end_ms.saturating_sub(self.latest_end_ms));
        self.latest_end_ms = self.latest_end_ms.max(end_ms);
        self.max_age_ms = self.max_age_ms.max((self.latest_end_ms - start_ms).min(HOUR_MS));
    }

    /// Returns the times without `jump`, and removes that if `is_selected`.
    fn take_times_before_jump(&mut self, is_selected: impl FnOnce(&mut TimeJump) -> bool) -> Option<Self> {
        let latest_end_ms = self.jump.take_if(is_selected)?.from_ms;
        Some(Self { latest_end_ms, ..*self })
    }

    /// Returns the times that the records between this run and a later one of `start_ms` and `end_ms` can have.
    fn list_gap_times(&self, start_ms: u64, end_ms: u64) -> Vec<Range<u64>> {
        let gap_start_ms = self.latest_end_ms.saturating_sub(self.max_age_ms);
        if end_ms - self.latest_end_ms <= HOUR_MS {
            return Vec::from_iter(std::iter::once(gap_start_ms..end_ms + 1));
        }
        // The intervals in between are unmeasured, unless they have had another kind of input.
        vec![
            gap_start_ms..self.latest_end_ms + 1,
            start_ms.max(end_ms - HOUR_MS)..end_ms + 1,
        ]
    }
}

/// A gap whose end too few records of the current run have confirmed.
#[derive(Clone)]
struct UnconfirmedGap {
    /// Those of the run before it.
    times: RunTimes,
    /// No declaration lifts its marks.
    is_loss: bool,
    /// The end of the record that has bounded it, and the latest end since then.
    first_end_ms: u64,
    latest_end_ms: u64,
    record_count: u8,
}

impl UnconfirmedGap {
    /// Returns the further times of the gap if the record shows that the previous ones were not of the run's time.
    fn add_record(&mut self, start_ms: u64, end_ms: u64) -> Vec<Range<u64>> {
        self.record_count += 1;
        if (self.times.latest_end_ms + 1..self.first_end_ms.saturating_sub(HOUR_MS)).contains(&end_ms) {
            (self.first_end_ms, self.latest_end_ms) = (end_ms, end_ms);
            return self.times.list_gap_times(start_ms, end_ms);
        }
        let previous_ms = self.latest_end_ms;
        if !(previous_ms..=self.first_end_ms + MAX_IDLE_TIMEOUT_MS).contains(&end_ms) {
            return Vec::new();
        }
        self.latest_end_ms = end_ms;
        let is_jump = self.times.max_step_ms > 0 && end_ms - previous_ms > 2 * self.times.max_step_ms;
        Vec::from_iter(is_jump.then_some(previous_ms..end_ms + 1))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TextGaps {
    /// These describe the latest run with records.
    times: RunTimes,
    last_digest: MessageDigest,
    /// `times` is that of the current run.
    is_current_run: bool,
    open_ends: Vec<(IrregularEnd, RunTimes, MessageDigest)>,
    #[serde(skip)]
    unconfirmed_gaps: Vec<UnconfirmedGap>,
    #[serde(skip)]
    unreported_ms: Vec<Range<u64>>,
    /// Like `unreported_ms`, for the gaps that `is_continuous = false` lifts.
    #[serde(skip)]
    assumed_ms: Vec<Range<u64>>,
}

impl TextGaps {
    pub fn begin_run(&mut self) {
        self.is_current_run = false;
        self.unconfirmed_gaps.clear();
    }

    /// Before the first record of a run, makes the previous run's end a gap until its last record is repeated. Without
    /// `lists_unrepeated_ends`, that applies only if `exporters` declares continuous input for that time.
    pub fn require_repetition(&mut self, exporters: &LinkExporters, lists_unrepeated_ends: bool) {
        let end_ms = self.times.latest_end_ms;
        if self.is_current_run || end_ms == 0 {
            return;
        }
        let mut profiles = exporters
            .profiles
            .get_value(end_ms)
            .into_iter()
            .flat_map(BTreeMap::values);
        if profiles.any(|profile| profile.is_continuous == Some(true)) {
            self.open_ends.retain(|(.., digest)| *digest != self.last_digest);
            self.open_end(IrregularEnd::Truncated);
        } else if lists_unrepeated_ends && !self.open_ends.iter().any(|(.., digest)| *digest == self.last_digest) {
            self.open_end(IrregularEnd::Unrepeated);
        }
    }

    /// Leaves nothing if the current run has had no text.
    pub fn remove_earlier_runs(&mut self) {
        if !self.is_current_run {
            *self = Self::default();
        }
    }

    pub fn add_end(&mut self, end: IrregularEnd) {
        let is_open = |(.., digest): &(_, _, MessageDigest)| *digest == self.last_digest;
        let end = match end {
            _ if self.is_current_run => end,
            IrregularEnd::Truncated if self.times.latest_end_ms > 0 && !self.open_ends.iter().any(is_open) => {
                IrregularEnd::NoRecords
            }
            _ => return,
        };
        self.open_end(end);
    }

    fn open_end(&mut self, end: IrregularEnd) {
        // If the last records are old ones, the run has also ended at the time before them.
        let mut times = self.times;
        let later_times = times.take_times_before_jump(|jump| jump.from_ms > self.times.latest_end_ms);
        for times in later_times.into_iter().chain([times]) {
            self.open_ends.insert(0, (end, times, self.last_digest));
        }
        while self.open_ends.len() > MAX_OPEN_END_COUNT
            && let Some((_, times, _)) = self.open_ends.pop()
        {
            (self.assumed_ms).push(times.latest_end_ms - times.max_age_ms..times.latest_end_ms + 1);
        }
    }

    #[inline]
    pub fn add_record(&mut self, fields @ [start_ms, end_ms, ..]: RecordFields) {
        if !(self.open_ends.is_empty() && self.unconfirmed_gaps.is_empty()) {
            self.close_ends(fields);
        }
        if !std::mem::replace(&mut self.is_current_run, true) {
            self.times = RunTimes::default();
        }
        self.times.add_record(start_ms, end_ms);
    }

    /// A repetition of the last record before an end disproves its gap, and a later record bounds it.
    #[cold]
    fn close_ends(&mut self, fields @ [start_ms, end_ms, ..]: RecordFields) {
        for mut gap in std::mem::take(&mut self.unconfirmed_gaps) {
            let times_ms = gap.add_record(start_ms, end_ms);
            self.extend_gap(gap, times_ms);
        }
        let digest = digest_fields(fields);
        self.open_ends.retain(|(.., last_digest)| *last_digest != digest);
        // A record from inside the last jump of a run shows that the records after that jump can be misdated.
        let mut closed_ends = Vec::from_iter(self.open_ends.iter_mut().filter_map(|(end, times, _)| {
            Some((
                *end,
                times.take_times_before_jump(|jump| jump.from_ms < end_ms && end_ms < jump.to_ms)?,
            ))
        }));
        let passed_ends = (self.open_ends).extract_if(.., |(_, times, _)| times.latest_end_ms < end_ms);
        closed_ends.extend(passed_ends.map(|(end, times, _)| (end, times)));
        for (end, times) in closed_ends {
            let step_ms = end_ms - times.latest_end_ms;
            // Among records with different ends, a long one can span a whole failed run.
            let is_adjoining = start_ms.abs_diff(times.latest_end_ms) <= TIME_RESOLUTION_MS
                && (end != IrregularEnd::NoRecords || times.max_step_ms == 0);
            let is_continued = step_ms <= 2 * times.max_step_ms || is_adjoining;
            let is_loss = match end {
                IrregularEnd::Truncated => true,
                IrregularEnd::NoRecords => !is_continued,
                // A writer that follows its source has rows of advancing times.
                IrregularEnd::WriterIdle => !is_continued && times.max_step_ms > 0,
                IrregularEnd::Unrepeated => false,
            };
            let gap = UnconfirmedGap {
                times,
                is_loss,
                first_end_ms: end_ms,
                latest_end_ms: end_ms,
                record_count: 1,
            };
            self.extend_gap(gap, times.list_gap_times(start_ms, end_ms));
        }
    }

    fn extend_gap(&mut self, gap: UnconfirmedGap, times_ms: Vec<Range<u64>>) {
        match gap.is_loss {
            true => self.unreported_ms.extend(times_ms),
            false => self.assumed_ms.extend(times_ms),
        }
        if gap.record_count < MIN_CONFIRMING_COUNT {
            self.unconfirmed_gaps.push(gap);
        }
    }

    /// Must follow the last `add_record` of each chunk.
    pub fn finish_chunk(&mut self, last_digest: MessageDigest, output: &mut dyn Output) {
        self.last_digest = last_digest;
        for time_ms in self.assumed_ms.drain(..) {
            output.state_assumption(StatedAssumption {
                stream: ExportStream::default(),
                export_time_ms: time_ms.start..=time_ms.end - 1,
                record_time_ms: time_ms,
                value: Assumption::CompleteRun,
            });
        }
        for time_ms in self.unreported_ms.drain(..) {
            let cause = "an earlier run's text has ended irregularly or is declared continuous, and no run has repeated its last row";
            report_mark(SourceQuality::new_mark(), cause, time_ms, output);
        }
    }
}
