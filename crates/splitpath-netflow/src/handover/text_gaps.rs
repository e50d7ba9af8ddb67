//! Marks the event times between the end of a piped text and the first later record of another run.

use super::session_progress::{MessageDigest, compute_digest};
use crate::Output;
use crate::output::report_mark;
use serde::{Deserialize, Serialize};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{Assumption, ExportStream, LinkExporters, SourceQuality, StatedAssumption};
use std::collections::BTreeMap;
use std::ops::Range;

const MAX_OPEN_END_COUNT: usize = 8;
/// The sums of adjoining periods can have inclusive ends in whole seconds.
const TIME_RESOLUTION_MS: u64 = 1000;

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
    unreported_ms: Vec<Range<u64>>,
    /// Like `unreported_ms`, for the gaps that `is_continuous = false` lifts.
    #[serde(skip)]
    assumed_ms: Vec<Range<u64>>,
}

impl TextGaps {
    pub fn begin_run(&mut self) {
        self.is_current_run = false;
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
        self.open_ends.insert(0, (end, self.times, self.last_digest));
        if self.open_ends.len() > MAX_OPEN_END_COUNT
            && let Some((_, times, _)) = self.open_ends.pop()
        {
            (self.assumed_ms).push(times.latest_end_ms - times.max_age_ms..times.latest_end_ms + 1);
        }
    }

    #[inline]
    pub fn add_record(&mut self, fields @ [start_ms, end_ms, ..]: RecordFields) {
        if !self.open_ends.is_empty() {
            self.close_ends(fields);
        }
        let times = &mut self.times;
        if !std::mem::replace(&mut self.is_current_run, true) {
            *times = RunTimes::default();
        }
        // A record with a wrong date must not hide the times of the others.
        if end_ms.abs_diff(times.latest_end_ms) > HOUR_MS {
            times.latest_end_ms = end_ms;
        }
        times.max_step_ms = times.max_step_ms.max(end_ms.saturating_sub(times.latest_end_ms));
        times.latest_end_ms = times.latest_end_ms.max(end_ms);
        times.max_age_ms = times.max_age_ms.max((times.latest_end_ms - start_ms).min(HOUR_MS));
    }

    /// A repetition of the last record before an end disproves its gap, and a later record bounds it.
    #[cold]
    fn close_ends(&mut self, fields @ [start_ms, end_ms, ..]: RecordFields) {
        let digest = digest_fields(fields);
        self.open_ends.retain(|(.., last_digest)| *last_digest != digest);
        for (end, times, _) in (self.open_ends).extract_if(.., |(_, times, _)| times.latest_end_ms < end_ms) {
            let step_ms = end_ms - times.latest_end_ms;
            // Among records with different ends, a long one can span a whole failed run.
            let is_adjoining = start_ms.abs_diff(times.latest_end_ms) <= TIME_RESOLUTION_MS
                && (end != IrregularEnd::NoRecords || times.max_step_ms == 0);
            let is_continued = step_ms <= 2 * times.max_step_ms || is_adjoining;
            let has_gap = match end {
                IrregularEnd::Truncated => true,
                IrregularEnd::NoRecords => !is_continued,
                // A writer that follows its source has rows of advancing times.
                IrregularEnd::WriterIdle => !is_continued && times.max_step_ms > 0,
                IrregularEnd::Unrepeated => false,
            };
            let gaps_ms = if has_gap {
                &mut self.unreported_ms
            } else {
                &mut self.assumed_ms
            };
            let gap_start_ms = times.latest_end_ms - times.max_age_ms;
            if step_ms <= HOUR_MS {
                gaps_ms.push(gap_start_ms..end_ms + 1);
            } else {
                // The intervals in between are unmeasured, unless they have had another kind of input.
                let edge_start_ms = start_ms.max(end_ms - HOUR_MS);
                gaps_ms.extend([gap_start_ms..times.latest_end_ms + 1, edge_start_ms..end_ms + 1]);
            }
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
