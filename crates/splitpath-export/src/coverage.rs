//! Encodes the table of the partial and unmeasured intervals.

use crate::columns::{Column, encode_file};
use anyhow::Result;
use splitpath_record::SequenceSet;
use splitpath_report::output::format_variant;
use splitpath_report::range::SampleCoverage;
use std::collections::BTreeMap;
use std::ops::Range;

/// The directory of the table with one file for each month, publication and version of the link settings.
pub const COVERAGE_DIRECTORY: &str = "coverage";

/// Consecutive intervals of one link that are all partial or all unmeasured.
pub struct Gap {
    pub link: String,
    pub time_ms: Range<u64>,
    pub coverage: SampleCoverage,
}

/// The gaps of a range. `as_of` and `links_version` determine them.
pub struct RangeGaps {
    pub time_ms: Range<u64>,
    pub as_of: u64,
    pub links_version: u32,
    pub gaps: Vec<Gap>,
}

impl RangeGaps {
    /// By link.
    pub(crate) fn collect_partial_times(&self) -> BTreeMap<&str, SequenceSet> {
        let mut times_ms = BTreeMap::<_, SequenceSet>::new();
        for gap in self.gaps.iter().filter(|gap| gap.coverage == SampleCoverage::Partial) {
            times_ms
                .entry(&*gap.link)
                .or_default()
                .insert_range(gap.time_ms.clone());
        }
        times_ms
    }

    /// The first row has no link, so that a file without gaps still replaces the earlier files of its range.
    pub fn encode_file(&self, month: &str) -> Result<Vec<u8>> {
        let rows = || std::iter::once(None).chain(self.gaps.iter().map(Some));
        let row_count = self.gaps.len() + 1;
        let times_ms = || rows().map(|gap| gap.map_or(&self.time_ms, |gap| &gap.time_ms));
        let names = Vec::from_iter(rows().map(|gap| Some(format_variant(&gap?.coverage))));
        encode_file([vec![
            ("month", Column::Text(vec![Some(month); row_count])),
            ("as_of", Column::Integer(vec![Some(self.as_of.try_into()?); row_count])),
            (
                "links_version",
                Column::Integer(vec![Some(self.links_version.into()); row_count]),
            ),
            ("link", Column::Text(rows().map(|gap| Some(&*gap?.link)).collect())),
            (
                "start_time",
                Column::Time(times_ms().map(|time_ms| Some(time_ms.start)).collect()),
            ),
            (
                "end_time",
                Column::Time(times_ms().map(|time_ms| Some(time_ms.end)).collect()),
            ),
            ("coverage", Column::Text(names.iter().map(Option::as_deref).collect())),
        ]])
    }
}
