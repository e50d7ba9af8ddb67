//! Knows the event times of missing files, whose counted records can still arrive. Their sequence gaps mark them until then.

use crate::{Collector, ExportedRun};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Debug)]
struct MissingRange {
    domain_id: u32,
    time_ms: Range<u64>,
    /// Covers the current file's records of the domain.
    read_ms: Option<Range<u64>>,
}

#[derive(Debug, Default)]
pub(super) struct MissingFiles(Vec<MissingRange>);

impl MissingFiles {
    pub fn from_collector(collector: &Collector) -> Self {
        let mut missing = Vec::new();
        let entries = (collector.sessions.entries.iter()).filter(|(key, _)| key.address.is_none());
        for (domain_id, session) in BTreeMap::from_iter(entries.map(|(key, entry)| (key.domain, &entry.session))) {
            let gaps = collector.file_messages.iter_gaps(domain_id, &session.sequence);
            let times_ms = gaps.filter_map(|bounds| session.estimate_gap_times(bounds));
            missing.extend(times_ms.map(|time_ms| MissingRange {
                domain_id,
                time_ms,
                read_ms: None,
            }));
        }
        Self(missing)
    }

    pub fn add_run(&mut self, run: &ExportedRun) {
        let (start_ms, end_ms) = (run.summary.min_start_ms, run.summary.max_end_ms + 1);
        for missing in self.0.iter_mut().filter(|missing| missing.domain_id == run.domain_id) {
            let read_ms = missing.read_ms.get_or_insert(start_ms..end_ms);
            *read_ms = read_ms.start.min(start_ms)..read_ms.end.max(end_ms);
        }
    }

    pub fn contains_time(&self, time_ms: u64) -> bool {
        self.0.iter().any(|missing| {
            missing.time_ms.contains(&time_ms)
                && !missing
                    .read_ms
                    .as_ref()
                    .is_some_and(|read_ms| read_ms.contains(&time_ms))
        })
    }
}
