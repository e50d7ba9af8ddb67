//! Detects interim records that have several readings, so that the decoder can state which one it has assumed.
//!
//! See journal/design/ambiguous-input.md.

mod cold_deltas;
mod growing_deltas;
mod long_records;
mod unlinked_deltas;

pub(crate) use cold_deltas::ColdDeltas;
pub(crate) use growing_deltas::GrowingDeltas;
pub(crate) use long_records::LongRecords;
pub(crate) use unlinked_deltas::UnlinkedDeltas;

use splitpath_record::Record;
use std::ops::Range;

/// Returns the event times that get bytes of `record`. The result is never empty.
#[inline(always)]
pub(crate) fn get_record_times(record: &Record) -> Range<u64> {
    record.start_ms..record.end_ms.max(record.start_ms + 1)
}

#[inline(always)]
pub(crate) fn extend_range(range: &mut Option<Range<u64>>, added: Range<u64>) {
    let range = range.get_or_insert(added.clone());
    *range = range.start.min(added.start)..range.end.max(added.end);
}
