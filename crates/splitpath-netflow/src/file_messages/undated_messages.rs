//! Lets a repeated message give the same records as the first time, although its boot time has arrived since.

use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use std::collections::BTreeMap;
use std::ops::Range;

/// For each domain. Beyond it, the oldest range is dropped.
const MAX_RANGE_COUNT: usize = 256;

/// By domain, the export times at which the uptimes of records were dated by their export.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UndatedMessages(BTreeMap<u32, SequenceSet>);

impl UndatedMessages {
    pub fn add_times(&mut self, domain: u32, export_ms: Range<u64>) {
        let times_ms = self.0.entry(domain).or_default();
        times_ms.insert_range(export_ms);
        if times_ms.ranges().len() > MAX_RANGE_COUNT {
            times_ms.take_before(times_ms.ranges()[0].end);
        }
    }

    pub fn contains_time(&self, domain: u32, export_ms: u64) -> bool {
        self.0.get(&domain).is_some_and(|times_ms| times_ms.contains(export_ms))
    }

    /// Records that are sent again for `withdrawn_ms` get their true times.
    pub fn remove_times(&mut self, withdrawn_ms: &SequenceSet) {
        self.0.retain(|_, times_ms| {
            *times_ms = times_ms.difference(withdrawn_ms);
            !times_ms.is_empty()
        });
    }
}
