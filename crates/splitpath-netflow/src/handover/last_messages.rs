//! Lets the proof begin at the messages with which a release without message ranges has stopped.

use super::progress::ExportProgress;
use crate::CoverageMonitor;
use splitpath_record::{ExportStream, MessageRange};
use std::collections::BTreeMap;

impl ExportProgress {
    /// Returns the last message of each open stream that has reached `watermark_ms`, or whose silence `monitor` marks.
    pub fn list_last_messages(&self, monitor: &CoverageMonitor, watermark_ms: u64) -> Vec<MessageRange> {
        let expired = self.expired_sessions.iter().map(|(key, session)| (key, session));
        let mut sessions = Vec::from_iter(expired.chain(&self.sessions));
        sessions.sort_by_key(|(_, session)| session.received_ms);
        let latest_sessions = BTreeMap::from_iter(sessions.into_iter().map(|(key, session)| {
            let stream = ExportStream {
                exporter: key.exporter.get_address(),
                version: key.version,
                domain: key.domain,
            };
            (stream, session)
        }));
        let ranges = latest_sessions.into_iter().filter_map(|(stream, session)| {
            let newest = session.sequence.get_newest()?;
            let export_ms = newest.time.unix_ms;
            let is_open = !session.is_closed && (export_ms >= watermark_ms || monitor.marks_silence(stream));
            let record_time_ms = (session.event_times_ms.clone()).filter(|_| monitor.has_link_traffic(stream));
            let numbers = session.sequence.compute_numbers(newest);
            // The numbers of an IPFIX message are unknown until its template arrives.
            (is_open && (stream.version == 9 || !newest.counts.is_incomplete)).then(|| MessageRange {
                max_age_ms: (record_time_ms.as_ref()).map_or(0, |time_ms| export_ms.saturating_sub(time_ms.start)),
                record_time_ms: record_time_ms.map(|_| export_ms..export_ms + 1),
                ..MessageRange::from_message(stream, numbers, export_ms, <_>::default())
            })
        });
        ranges.collect()
    }
}
