//! Tells the marks of the coverage function from those of taps and recoveries.
//!
//! The simulated routers are undeclared, so their intervals can lack a proof. Such a mark must have a cause in `status`,
//! and excuses no missing byte in a seed that loses nothing.

use crate::scenario::Scenario;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query, fetch_result};
use splitpath_control::ControlClient;
use splitpath_engine::list_pending_proofs;
use splitpath_proof::{Conditions, Rule, UnprovenInput, unite_marks};
use splitpath_record::time::format_time;
use splitpath_record::{LinkExporters, SequenceSet};
use splitpath_report::range::parse_utc_time;
use splitpath_state::ClusterState;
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

    /// Describes each mark of `tap` that has none of `EXPECTED_CAUSES`, or another cause besides.
    pub fn list_unexpected_marks(&self, tap: &str) -> Vec<String> {
        let causes = self.causes.get(tap).map_or(&[][..], Vec::as_slice);
        let parse_time = |time: &Option<String>| time.as_ref().map(|time| parse_utc_time(time).expect("a valid time"));
        let is_expected = |start_ms: u64| {
            let mut covering = causes.iter().filter(|unproven| {
                parse_time(&unproven.from).is_none_or(|from_ms| from_ms <= start_ms)
                    && parse_time(&unproven.to).is_none_or(|to_ms| start_ms < to_ms)
            });
            covering.clone().any(|unproven| unproven.from.is_some())
                && covering.all(|unproven| EXPECTED_CAUSES.contains(&unproven.cause.as_str()))
        };
        (self.intervals.iter())
            .filter(|(name, start_ms)| name == tap && !is_expected(*start_ms))
            .map(|(_, start_ms)| format!("{} of tap {tap} is unproven: {causes:?}", format_time(*start_ms)))
            .collect()
    }
}

#[derive(Default)]
struct MarksByCause {
    /// The intervals whose only cause is `silence`.
    silences_ms: SequenceSet,
    others_ms: SequenceSet,
}

/// The marks that checkpoints of the proofs have lifted in closed hours. The keys are the names of taps.
#[derive(Default)]
pub(crate) struct LiftedMarks {
    state_version: u64,
    checkpoint_number: u64,
    current: BTreeMap<String, MarksByCause>,
    lifted: BTreeMap<String, MarksByCause>,
}

impl LiftedMarks {
    /// Takes the control states of all nodes, in any order.
    pub fn record_state(&mut self, state: &ClusterState) {
        if state.version <= self.state_version || state.proof.checkpoint_number == self.checkpoint_number {
            return;
        }
        (self.state_version, self.checkpoint_number) = (state.version, state.proof.checkpoint_number);
        for (tap, proof, marks_ms) in list_pending_proofs(state).expect("the document is valid") {
            let others_ms = unite_marks(&proof.find_unproven(Conditions {
                exporters: &LinkExporters::default(),
                watermark_ms: state.processing.live.ready_until_ms,
                ranges_from_ms: 0,
                disabled_rules: &[Rule::OpenEnd],
            }));
            let current = MarksByCause {
                silences_ms: marks_ms.difference(&others_ms),
                others_ms: marks_ms.intersection(&others_ms),
            };
            let name = &state.streams.taps[&tap].name;
            let previous = self.current.insert(name.clone(), current).unwrap_or_default();
            let unmarked_ms = (state.proof.stale_ms.get(&tap))
                .map_or_else(SequenceSet::default, |stale_ms| stale_ms.difference(&marks_ms));
            let lifted = self.lifted.entry(name.clone()).or_default();
            lifted.silences_ms = (lifted.silences_ms).union(&previous.silences_ms.intersection(&unmarked_ms));
            lifted.others_ms = lifted.others_ms.union(&previous.others_ms.intersection(&unmarked_ms));
        }
    }

    /// Whether marks of `tap` were lifted in `time_ms`, and `silence` was the only cause of each.
    pub fn has_only_silences(&self, tap: &str, time_ms: Range<u64>) -> bool {
        let time_ms = SequenceSet::from(time_ms);
        (self.lifted.get(tap))
            .is_some_and(|lifted| !lifted.silences_ms.is_disjoint(&time_ms) && lifted.others_ms.is_disjoint(&time_ms))
    }
}
