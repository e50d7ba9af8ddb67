//! Completes a decoder's ranges and assumptions with the times of one link's records.

use super::LinkOptions;
use crate::ExportedRun;
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{
    Assumption, CoverageEvidence, ExportStream, MIN_LONG_RECORD_MS, MessageRange, RecordRun, StatedAssumption,
    combine_ages_ms, cover_times,
};
use std::ops::Range;

#[derive(Debug, Default)]
pub struct LinkEvidence {
    /// Of the messages that have ended. The caller takes it.
    pub finished: CoverageEvidence,
    /// Covers the link's records of the current message.
    record_time_ms: Option<Range<u64>>,
    /// The assumptions that apply to those records.
    undated_assumptions: Vec<StatedAssumption>,
    /// Covers the records, of any link or none, that were mapped since the last `Assumption::AppliedMapping`.
    mapped_time_ms: Option<Range<u64>>,
}

/// Whether `stream` can have records of the link that `options` select.
fn may_concern_link(options: &LinkOptions, stream: ExportStream) -> bool {
    // A mapping can also name the address that the records state, which is then that of no sender.
    options.mappings().is_empty()
        || options.has_interface(stream.exporter)
        || (stream.exporter).is_none_or(|address| !options.names_exporter(address.into()))
}

impl LinkEvidence {
    /// Takes a run before its records are selected. Another mapping could select any of them.
    #[inline]
    pub fn add_mapped_run(&mut self, ExportedRun { summary, .. }: &ExportedRun) {
        let time_ms = summary.min_start_ms..summary.max_end_ms.max(summary.min_start_ms + 1);
        self.mapped_time_ms = cover_times(self.mapped_time_ms.take(), Some(time_ms));
    }

    /// Takes the `selected` records of `run`.
    #[inline]
    pub fn add_records(&mut self, run: &ExportedRun, RecordRun { columns, rows, .. }: RecordRun) {
        // A record that enters and leaves by the link is selected twice in a row.
        let has_hairpin =
            || (rows.array_windows()).fold(false, |found, [left, right]| found | (left.index() == right.index()));
        let (start_ms, end_ms) = match rows.len() {
            0 => return,
            count if count == run.records.rows.len() && !has_hairpin() => {
                (run.summary.min_start_ms, run.summary.max_end_ms)
            }
            _ => rows.iter().fold((u64::MAX, 0), |(start_ms, end_ms), row| {
                (
                    start_ms.min(columns.start_ms[row.index()]),
                    end_ms.max(columns.end_ms[row.index()]),
                )
            }),
        };
        // A record without a duration belongs to the interval of its start.
        let end_ms = match end_ms.is_multiple_of(INTERVAL_MS)
            && rows.iter().any(|row| columns.start_ms[row.index()] == end_ms)
        {
            true => end_ms + 1,
            false => end_ms.max(start_ms + 1),
        };
        self.record_time_ms = cover_times(self.record_time_ms.take(), Some(start_ms..end_ms));
    }

    /// See [`RecordOutput::state_assumption`](crate::RecordOutput::state_assumption).
    pub fn state_assumption(&mut self, options: &LinkOptions, stated: StatedAssumption) {
        if let Assumption::AppliedMapping { started_ms, .. } = stated.value {
            // The decoder knows the arrival time, and only the link knows its mapping.
            let completed = self.mapped_time_ms.take().map(|record_time_ms| StatedAssumption {
                record_time_ms,
                value: Assumption::AppliedMapping {
                    digest: options.selection_digest,
                    started_ms,
                },
                ..stated
            });
            self.finished.assumptions.extend(completed);
        } else if stated.record_time_ms.is_empty() {
            if !self.undated_assumptions.contains(&stated) {
                self.undated_assumptions.push(stated);
            }
        } else if may_concern_link(options, stated.stream) {
            self.finished.assumptions.push(stated);
        }
    }

    /// See [`RecordOutput::finish_message`](crate::RecordOutput::finish_message).
    pub fn finish_message(&mut self, options: &LinkOptions, range: &MessageRange, is_complete: bool) {
        let record_time_ms = self.record_time_ms.take();
        let dated = self.undated_assumptions.drain(..).filter_map(|stated| {
            let record_time_ms = record_time_ms.clone()?;
            let span_ms = record_time_ms.end - record_time_ms.start;
            let value = match stated.value {
                // The long record can be another link's.
                Assumption::LongRecord { .. } if span_ms < MIN_LONG_RECORD_MS => return None,
                value @ Assumption::LongRecord { .. } => value.min(Assumption::from_record_duration(span_ms)),
                value => value,
            };
            Some(StatedAssumption {
                record_time_ms,
                value,
                ..stated
            })
        });
        self.finished.assumptions.extend(dated);
        // A withdrawal of this time removes the marks of the uncounted bytes, so it must expect their message again.
        let uncounted_ms = (range.record_time_ms.clone()).filter(|_| may_concern_link(options, range.stream));
        let record_time_ms = cover_times(record_time_ms, uncounted_ms);
        if !is_complete && record_time_ms.is_none() {
            return;
        }
        let export_ms = *range.export_time_ms.end();
        // The decoder's value is the announced active timeout, for which a missing record can have lasted.
        let compute_max_age_ms = |time_ms: &Range<u64>| {
            let announced_ms = range.max_age_ms + export_ms.saturating_sub(time_ms.end);
            let observed_ms = export_ms.saturating_sub(time_ms.start);
            combine_ages_ms(observed_ms, announced_ms.max(observed_ms))
        };
        self.finished.ranges.push(MessageRange {
            max_age_ms: record_time_ms.as_ref().map_or(0, compute_max_age_ms),
            record_time_ms,
            ..range.clone()
        });
        if self.finished.closures.is_empty() {
            self.finished.closures.extend(options.coverage.iter_closures());
        }
    }
}
