//! Tells whether a crash has lost text of standard input, which has no sequence numbers.
//!
//! While the stream is open, the position lists it as a session. The next process then has a listening gap, unless its
//! input begins early enough to repeat the last record of its predecessor.

use super::progress::ExportProgress;
use super::session_progress::{MessageDigest, SenderKey};
use super::text_gaps::{IrregularEnd, RecordFields, TextGaps, digest_fields};
use crate::output::report_mark;
use crate::{Exporter, Output};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{LinkExporters, Record, SourceQuality};
use std::ops::Range;

/// No export has this version.
pub(super) const TEXT_STREAM_KEY: SenderKey = SenderKey {
    version: 0,
    domain: 0,
    exporter: Exporter::Local,
    relay_index: 0,
};

/// Summarizes the records of one read from standard input.
pub struct TextChunk {
    awaited_digest: Option<MessageDigest>,
    last_fields: RecordFields,
    gaps: TextGaps,
    time_ms: Option<Range<u64>>,
    /// See `ExportProgress::unknown_totals_until_ms`.
    unknown_until_ms: u64,
    /// Covers the records that span that time.
    repeated_ms: Option<Range<u64>>,
}

impl TextChunk {
    pub fn new(progress: &ExportProgress, exporters: &LinkExporters, lists_unrepeated_ends: bool) -> Self {
        let mut gaps = progress.text_gaps.clone();
        gaps.require_repetition(exporters, lists_unrepeated_ends);
        let session = progress.sessions.get(&TEXT_STREAM_KEY);
        let unproven = session.filter(|session| session.unproven_until_ms.is_some());
        Self {
            awaited_digest: unproven.map(|session| session.recent_digests[0]),
            last_fields: [0; 4],
            gaps,
            time_ms: None,
            unknown_until_ms: progress.unknown_totals_until_ms.unwrap_or(0),
            repeated_ms: None,
        }
    }

    #[inline]
    pub fn add_record(&mut self, record: &Record) {
        let ports = u64::from(record.source.port) << 16 | u64::from(record.destination.port);
        self.last_fields = [record.start_ms, record.end_ms, record.byte_count, ports];
        self.gaps.add_record(self.last_fields);
        if self
            .awaited_digest
            .is_some_and(|digest| digest == self.digest_last_record())
        {
            self.awaited_digest = None;
        }
        let add_times = |time_ms: &mut Option<Range<u64>>| {
            let time_ms = time_ms.get_or_insert(record.start_ms..record.end_ms);
            *time_ms = time_ms.start.min(record.start_ms)..time_ms.end.max(record.end_ms + 1);
        };
        add_times(&mut self.time_ms);
        if record.start_ms < self.unknown_until_ms && self.unknown_until_ms < record.end_ms {
            add_times(&mut self.repeated_ms);
        }
    }

    fn digest_last_record(&self) -> MessageDigest {
        digest_fields(self.last_fields)
    }

    /// Adds the records to `progress`. They arrived after `received_ms`.
    pub fn update_progress(self, progress: &mut ExportProgress, received_ms: u64, output: &mut dyn Output) {
        let Some(time_ms) = self.time_ms.clone() else {
            return;
        };
        progress.text_gaps.clone_from(&self.gaps);
        progress.text_gaps.finish_chunk(self.digest_last_record(), output);
        if progress.unknown_totals_until_ms.is_some() {
            progress.totals_until_ms = progress.totals_until_ms.max(time_ms.end - 1);
        }
        if let Some(time_ms) = self.repeated_ms.clone() {
            let cause =
                "an earlier run has counted running totals that this one does not know, so some may count twice";
            report_mark(SourceQuality::new_mark(), cause, time_ms, output);
        }
        let session = progress.sessions.entry(TEXT_STREAM_KEY).or_default();
        session.is_inherited = false;
        // Until a gap is disproved or reported, the session describes the input before it.
        if self.awaited_digest.is_none() {
            session.recent_digests[0] = self.digest_last_record();
            // A lost record can be as much older than the latest one as any earlier record was.
            let previous_ms = session.event_times_ms.take().unwrap_or_default();
            let max_age_ms = (time_ms.end - time_ms.start).max(previous_ms.end - previous_ms.start);
            session.event_times_ms = Some(time_ms.end - max_age_ms.min(HOUR_MS)..time_ms.end);
            session.received_ms = received_ms;
            session.unproven_until_ms = None;
        }
    }
}

impl ExportProgress {
    /// Records that this run's text has running totals, whose decoder has had the rows up to `known_until_ms`.
    pub fn begin_text_totals(&mut self, known_until_ms: u64) {
        let is_missing = known_until_ms < self.totals_until_ms;
        self.unknown_totals_until_ms = Some(if is_missing { self.totals_until_ms } else { 0 });
    }

    pub fn add_text_end(&mut self, end: IrregularEnd) {
        self.text_gaps.add_end(end);
    }

    /// Closes the text stream at the end of a run, unless its input was still open.
    pub fn stop_text_stream(&mut self) {
        self.sessions
            .retain(|key, session| *key != TEXT_STREAM_KEY || std::mem::take(&mut session.is_truncated));
    }

    /// Records that all text of standard input is spooled.
    pub fn close_text_stream(&mut self) {
        self.sessions.remove(&TEXT_STREAM_KEY);
    }
}
