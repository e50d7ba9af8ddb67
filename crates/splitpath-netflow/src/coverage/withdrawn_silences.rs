//! Keeps the marks of a silent live exporter after their withdrawal, until files show that exporter.

use super::mark_set::append_changes;
use super::options::CoverageOptions;
use crate::ExportDomain;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_record::{DatedQuality, SequenceSet};
use std::collections::BTreeMap;

#[derive(Clone, Default, Serialize, Deserialize)]
struct MissingDomain {
    intervals: SequenceSet,
    /// Another live domain has the same id. Files state no exporter, so they cannot show this one.
    is_ambiguous: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct WithdrawnSilences {
    /// By the domain of the live input.
    domains: BTreeMap<ExportDomain, MissingDomain>,
    marked_intervals: SequenceSet,
}

impl WithdrawnSilences {
    /// `live_marks` has each domain of the live input, with the intervals that its silences have marked.
    pub fn add_withdrawal(&mut self, withdrawn: &SequenceSet, live_marks: &[(ExportDomain, &SequenceSet)]) {
        self.marked_intervals = self.marked_intervals.difference(withdrawn);
        for (key, intervals) in live_marks
            .iter()
            .filter(|(_, intervals)| !intervals.is_disjoint(withdrawn))
        {
            let domain = self.domains.entry(*key).or_default();
            domain.intervals = domain.intervals.union(&intervals.intersection(withdrawn));
            domain.is_ambiguous = live_marks.iter().any(|(other, _)| other != key && other.id == key.id);
        }
    }

    /// States that files have the domain `id` in `intervals`.
    pub fn add_received_intervals(&mut self, id: u32, intervals: &SequenceSet) {
        for (_, domain) in self
            .domains
            .iter_mut()
            .filter(|(key, domain)| key.id == id && !domain.is_ambiguous)
        {
            domain.intervals = domain.intervals.difference(intervals);
        }
    }

    pub fn update_marks(&mut self, options: &CoverageOptions, changes: &mut Vec<DatedQuality>) {
        self.domains
            .retain(|key, domain| !domain.intervals.is_empty() && !options.is_retired(*key));
        let intervals: SequenceSet = self
            .domains
            .values()
            .flat_map(|domain| domain.intervals.ranges())
            .cloned()
            .collect();
        append_changes(&self.marked_intervals, &intervals, changes);
        self.marked_intervals = intervals;
    }

    pub fn iter_alarms(&self) -> impl Iterator<Item = String> {
        self.domains.iter().map(|(key, domain)| {
            format!(
                "{key} was silent in withdrawn intervals from {}, and no file has shown it, so they are partial; if \
                 the files are complete, send the last one again with --retired-exporter {}/{}",
                format_time(domain.intervals.get_bounds().start * INTERVAL_MS),
                key.exporter.map(|address| address.to_string()).unwrap_or_default(),
                key.id
            )
        })
    }
}
