//! One tap's records as CSV, each at the time at which a probe would export it.

use crate::Trace;
use crate::trace_files::{HEADER, append_row};
use std::collections::BTreeMap;

pub struct LiveRows<'a> {
    trace: &'a Trace,
    tap_index: usize,
    /// Counts from the start of the trace.
    generated_until_ms: u64,
    /// The rows of the records that have not ended, by their end.
    open_rows: BTreeMap<u64, Vec<u8>>,
}

impl<'a> LiveRows<'a> {
    pub const HEADER: &'static str = HEADER;

    /// Leaves out the records before the event time `from_ms`, which must be in the trace.
    pub fn new(trace: &'a Trace, tap_index: usize, from_ms: u64) -> Self {
        Self {
            trace,
            tap_index,
            generated_until_ms: from_ms - trace.settings.start_ms,
            open_rows: BTreeMap::new(),
        }
    }

    /// Returns the rows of the records that end before the event time `time_ms`, unless an earlier call has.
    pub fn take_rows_before(&mut self, time_ms: u64) -> Vec<u8> {
        let settings = &self.trace.settings;
        let from_ms = self.generated_until_ms;
        self.generated_until_ms = time_ms
            .saturating_sub(settings.start_ms)
            .clamp(from_ms, settings.duration_ms);
        self.trace
            .generate_records(self.tap_index, from_ms..self.generated_until_ms, |record| {
                append_row(self.open_rows.entry(record.end_ms).or_default(), record);
            });
        self.open_rows
            .extract_if(..time_ms, |_, _| true)
            .flat_map(|(_, rows)| rows)
            .collect()
    }
}
