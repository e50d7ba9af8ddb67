//! Tells the marks of the coverage function from those of taps and recoveries.
//!
//! The simulated routers are undeclared, so their intervals can lack a proof. Such a mark must have a cause in `status`,
//! and excuses no missing byte in a seed that loses nothing.

use crate::scenario::Scenario;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query, fetch_result};
use splitpath_control::ControlClient;
use splitpath_proof::UnprovenInput;
use splitpath_record::time::format_time;
use splitpath_report::range::parse_utc_time;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The routers announce no active timeout, repeat records, end at different times, and resend no withdrawn message.
/// Their export time is the latest end so far, so after a long record all others can be minutes old.
const EXPECTED_CAUSES: [&str; 5] = ["active_timeout", "export_delay", "meter", "silence", "withdrawn"];

/// The name of a tap, and the start of an interval that only the coverage function marks.
type MarkedInterval = (String, u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct DerivedMarksQuery {
    hours_ms: BTreeSet<u64>,
}

define_query!(DerivedMarksQuery => BTreeSet<MarkedInterval>, read_marked_intervals, method = 499, timeout_seconds = 15);

async fn read_marked_intervals(archive: &Archive, query: DerivedMarksQuery) -> Result<BTreeSet<MarkedInterval>> {
    let mut intervals = BTreeSet::new();
    for hour_ms in query.hours_ms {
        if let Some(content) = archive.read_latest_content(hour_ms).await? {
            let marks = content.derived_marks.iter();
            intervals.extend(marks.map(|(interval, tap)| (content.tap_names[tap].to_string(), interval.start_ms())));
        }
    }
    Ok(intervals)
}

#[derive(Default)]
pub(crate) struct DerivedMarks {
    intervals: BTreeSet<MarkedInterval>,
    /// By the name of the tap.
    causes: BTreeMap<String, Vec<UnprovenInput>>,
}

impl DerivedMarks {
    pub async fn fetch(
        client: &ControlClient,
        scenario: &Scenario,
        causes: BTreeMap<String, Vec<UnprovenInput>>,
    ) -> Result<Self> {
        let hours_ms = BTreeSet::from_iter(scenario.input_bytes.iter().flat_map(BTreeMap::keys).copied());
        let intervals = fetch_result(client, DerivedMarksQuery { hours_ms }).await?;
        Ok(Self { intervals, causes })
    }

    /// Counts the marked intervals of `tap` that start in `time_ms`.
    pub fn count_intervals(&self, tap: &str, time_ms: Range<u64>) -> u64 {
        let keys = (tap.to_owned(), time_ms.start)..(tap.to_owned(), time_ms.end);
        self.intervals.range(keys).count() as u64
    }

    /// Describes each mark of `tap` that none of `EXPECTED_CAUSES` covers.
    pub fn list_unexpected_marks(&self, tap: &str) -> Vec<String> {
        let causes = self.causes.get(tap).map_or(&[][..], Vec::as_slice);
        let parse_time = |time: &Option<String>| time.as_ref().map(|time| parse_utc_time(time).expect("a valid time"));
        let is_expected = |start_ms: u64| {
            causes.iter().any(|unproven| {
                EXPECTED_CAUSES.contains(&unproven.cause.as_str())
                    && parse_time(&unproven.from).is_some_and(|from_ms| from_ms <= start_ms)
                    && parse_time(&unproven.to).is_none_or(|to_ms| start_ms < to_ms)
            })
        };
        (self.intervals.iter())
            .filter(|(name, start_ms)| name == tap && !is_expected(*start_ms))
            .map(|(_, start_ms)| format!("{} of tap {tap} is unproven: {causes:?}", format_time(*start_ms)))
            .collect()
    }
}
