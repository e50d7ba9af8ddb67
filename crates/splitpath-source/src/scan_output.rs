//! The destination of the first pass over a file.

use splitpath_record::{Record, RecordDigest, SequenceSet};
use std::ops::Range;

/// Takes the digest of each record that ends at a time with saved records, and only the times of the others.
#[derive(Default)]
pub struct ScanOutput {
    pub candidate_ends_ms: SequenceSet,
    pub candidates: Vec<RecordDigest>,
    /// They are not validated.
    pub times_ms: Vec<Range<u64>>,
}

impl ScanOutput {
    #[inline(always)]
    pub(crate) fn is_candidate(&self, end_ms: u64) -> bool {
        end_ms < self.candidate_ends_ms.get_bounds().end && self.candidate_ends_ms.contains(end_ms)
    }

    #[inline(always)]
    pub(crate) fn add_record(&mut self, record: &Record) {
        if self.is_candidate(record.end_ms) {
            self.candidates.push(RecordDigest::from_record(record));
        } else {
            self.times_ms.push(record.start_ms..record.end_ms);
        }
    }

    /// Adds a row of `time_ms`. `parse_row` is called only for a candidate, and emits the row's valid records.
    #[inline(always)]
    pub(crate) fn add_row(&mut self, time_ms: Range<u64>, parse_row: impl FnOnce(&mut dyn FnMut(&Record))) {
        let previous_count = self.candidates.len();
        if self.is_candidate(time_ms.end) {
            // The start of an interim record depends on earlier rows, of which only some were parsed.
            parse_row(&mut |record| {
                self.add_record(&Record {
                    start_ms: record.start_ms.min(time_ms.start),
                    ..*record
                })
            });
        }
        if self.candidates.len() == previous_count {
            self.times_ms.push(time_ms);
        }
    }
}
