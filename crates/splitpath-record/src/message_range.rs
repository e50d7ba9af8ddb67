//! Consecutive IPFIX or NetFlow messages whose records are saved.

use crate::MAX_RECORD_DURATION_MS;
use crate::time::{DAY_MS, INTERVAL_MS};
use serde::{Deserialize, Serialize};
use std::net::IpAddr;
use std::ops::{Range, RangeInclusive};

/// Beside younger records, an older one was dated by a clock that was not yet set.
pub const MAX_PLAUSIBLE_AGE_MS: u64 = MAX_RECORD_DURATION_MS + DAY_MS;

/// Streams whose first or last messages are within this time of each other began or ended together.
pub const BOUNDARY_TOLERANCE_MS: u64 = 2 * INTERVAL_MS;

/// Covers the sets, the domain, the sequence number and the export time of one message. Zero if it is unknown.
pub type ContentDigest = [u8; 6];

/// The messages that share one series of sequence numbers, as far as their headers and their sender tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExportStream {
    /// `None` for a file or pipe without `--exporter`.
    pub exporter: Option<IpAddr>,
    /// 5, 9 or 10. The rows of another collector have 0 here and in `domain`.
    pub version: u16,
    pub domain: u32,
}

/// Consecutive messages of one stream, within one interval of export time.
///
/// It is saved in the batch that completes the records of its last message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageRange {
    pub stream: ExportStream,
    /// Ends where the range of the next message starts, whatever the exporter counts. It wraps, and it is empty for
    /// messages that advance no number.
    pub sequence: Range<u32>,
    pub export_time_ms: RangeInclusive<u64>,
    /// Of the first and the last message.
    pub digests: [ContentDigest; 2],
    /// Covers the records that these messages have for the link, including those that were saved before.
    pub record_time_ms: Option<Range<u64>>,
    /// The greatest time from the start of such a record to its export.
    pub max_age_ms: u64,
    /// The greatest time between two records of a flow, if the bytes of the second are derived from the first. Records
    /// up to this long after a gap can have the bytes of the missing messages.
    pub continuation_ms: u64,
    /// Other ranges can have the same messages: the tap has left out saved records, or restores withdrawn ones.
    pub is_resent: bool,
    /// The tap has left out saved records of these messages, or of their neighbours. Running totals that it has
    /// counted before do not add to `record_time_ms`.
    pub has_saved_records: bool,
    /// A live tap has received it, so further messages can have followed unless that tap has stopped in order.
    pub is_live: bool,
    /// Set if the exporter's clock has stepped before the first message: the time that has really passed since the
    /// previous message, or an upper bound of it.
    pub clock_step_silence_ms: Option<u64>,
}

impl MessageRange {
    /// Returns the range of one message that has no record of the link.
    pub fn from_message(stream: ExportStream, sequence: Range<u32>, export_ms: u64, digest: ContentDigest) -> Self {
        Self {
            stream,
            sequence,
            export_time_ms: export_ms..=export_ms,
            digests: [digest; 2],
            record_time_ms: None,
            max_age_ms: 0,
            continuation_ms: 0,
            is_resent: false,
            has_saved_records: false,
            is_live: false,
            clock_step_silence_ms: None,
        }
    }

    /// Returns whether `next` has the following messages, and both together are a valid range.
    pub fn is_continued_by(&self, next: &Self) -> bool {
        self.sequence.end == next.sequence.start
            && (self.stream, self.is_resent, self.is_live) == (next.stream, next.is_resent, next.is_live)
            && self.has_saved_records == next.has_saved_records
            && self.export_time_ms.end() <= next.export_time_ms.start()
            && self.export_time_ms.start() / INTERVAL_MS == next.export_time_ms.end() / INTERVAL_MS
            && next.clock_step_silence_ms.is_none()
    }

    /// Requires `is_continued_by(next)`.
    pub fn append_range(&mut self, next: &Self) {
        self.sequence.end = next.sequence.end;
        self.export_time_ms = *self.export_time_ms.start()..=*next.export_time_ms.end();
        self.digests[1] = next.digests[1];
        self.record_time_ms = cover_times(self.record_time_ms.take(), next.record_time_ms.clone());
        self.continuation_ms = self.continuation_ms.max(next.continuation_ms);
        self.max_age_ms = combine_ages_ms(self.max_age_ms, next.max_age_ms);
    }

    /// Returns the numbers of the intervals that `record_time_ms` touches.
    pub(crate) fn get_record_intervals(&self) -> Option<Range<u64>> {
        (self.record_time_ms.as_ref()).map(|time_ms| time_ms.start / INTERVAL_MS..time_ms.end.div_ceil(INTERVAL_MS))
    }
}

/// Returns the greater age, unless that exceeds [`MAX_PLAUSIBLE_AGE_MS`] and the other one is plausible and positive.
pub fn combine_ages_ms(first_ms: u64, second_ms: u64) -> u64 {
    std::cmp::max_by_key(first_ms, second_ms, |&age_ms| {
        ((1..=MAX_PLAUSIBLE_AGE_MS).contains(&age_ms), age_ms)
    })
}

/// Returns the least range that covers both arguments.
pub fn cover_times(first: Option<Range<u64>>, second: Option<Range<u64>>) -> Option<Range<u64>> {
    (first.into_iter().chain(second)).reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
}
