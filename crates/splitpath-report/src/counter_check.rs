//! Marks the intervals in which an hour's flows disagree with the interface counters.
//!
//! Only a stored version has these marks. An [`HourContent`] has none, so each new version decides them again.

use crate::counter_comparison::{ComparisonSettings, CounterComparison, FlowSample, compare_counters};
use crate::{HourContent, ImplausibleTraffic, Interval};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_record::{AlarmKind, CounterSamples, Direction, LinkSettings, TapId, quote_argument};
use std::collections::{BTreeMap, BTreeSet};

const NOTE_PREFIX: &str = "Interface counters: ";

/// The samples of several links.
pub type LinkCounters = BTreeMap<TapId, CounterSamples>;
/// The checks of one hour.
pub type CounterChecks = BTreeMap<TapId, CounterCheck>;

/// One link's interface counters in one hour, and what they have decided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CounterCheck {
    pub link: String,
    pub samples: CounterSamples,
    /// Empty if no sample is in the link's life.
    pub comparisons: Vec<CounterComparison>,
    /// The starts of the intervals without records that the counters prove to have had no traffic.
    outages_ms: BTreeSet<u64>,
}

impl CounterCheck {
    pub fn has_outage(&self) -> bool {
        !self.outages_ms.is_empty()
    }

    pub(crate) fn list_mismatches(&self) -> BTreeSet<u64> {
        let starts_ms = self.comparisons.iter().flat_map(|comparison| &comparison.mismatched_ms);
        starts_ms.copied().collect()
    }

    /// Returns the alarm of this check, if it has a mismatch.
    pub fn describe_mismatch(&self) -> Option<ImplausibleTraffic> {
        let comparison = (self.comparisons.iter()).find(|comparison| !comparison.mismatched_ms.is_empty())?;
        let direction = match comparison.direction {
            Direction::In => "inbound ",
            Direction::Out => "outbound ",
            Direction::Unknown => "",
        };
        let starts_ms = self.list_mismatches();
        let [from, to] = [*starts_ms.first()?, starts_ms.last()? + INTERVAL_MS].map(format_time);
        let message = format!(
            "the {direction}flows of link {:?} disagree with its interface counters between {from} and {to}, so those \
             intervals are partial. Check the router's meters, address families and sampling rate, and see \
             `splitpath reconcile --link {} --from {}`",
            self.link,
            quote_argument(&self.link),
            format_time(Interval::from_time_ms(*starts_ms.first()?).hour_start_ms()),
        );
        Some(ImplausibleTraffic {
            kind: AlarmKind::CounterMismatch,
            link: self.link.clone(),
            message,
        })
    }
}

impl HourContent {
    fn sum_flow_samples(&self, counters: &LinkCounters) -> BTreeMap<TapId, BTreeMap<u64, FlowSample>> {
        let mut flows = BTreeMap::from_iter(counters.keys().map(|&tap| (tap, BTreeMap::<_, FlowSample>::new())));
        let sums = (!counters.is_empty()).then(|| self.sum_runs());
        for ((interval, tap, direction), cell) in sums.unwrap_or_default() {
            let Some(samples) = flows.get_mut(&tap) else {
                continue;
            };
            let sample = samples.entry(interval.start_ms()).or_default();
            sample.bytes[direction as usize] += cell.bytes;
            sample.packets[direction as usize] += cell.packets;
            sample.flow_count += cell.flows;
            let quality = self.source_quality.get(&(interval, tap));
            sample.is_estimate = quality.is_some_and(|quality| quality.estimated_bytes > 0);
        }
        flows
    }

    /// Compares this hour with `counters`, which are of this hour, and whose taps `tap_names` must have.
    pub fn check_counters(&self, counters: LinkCounters, links: &LinkSettings) -> CounterChecks {
        let flows = self.sum_flow_samples(&counters);
        let check_link = |(tap, samples): (TapId, CounterSamples)| {
            let link = self.tap_names[&tap].clone();
            let inactive_periods = links.inactive_periods.get(&link);
            let mut active = samples.clone();
            active.retain(|&start_ms, _| {
                inactive_periods
                    .is_none_or(|periods| periods.iter_periods(start_ms..start_ms + INTERVAL_MS).count() == 0)
            });
            let settings = ComparisonSettings::from_links(links, &link, self.hour_start_ms);
            let comparisons = compare_counters(&active, &flows[&tap], settings);
            // Counters that miss the hour's flows can miss any traffic.
            let is_reliable = !settings.accepts_any_difference()
                && comparisons.iter().all(|comparison| comparison.mismatched_ms.is_empty());
            active.retain(|&start_ms, sample| {
                is_reliable
                    && sample.is_outage
                    && !self.tap_counters.contains_key(&(Interval::from_time_ms(start_ms), tap))
            });
            let check = CounterCheck {
                link,
                samples,
                comparisons,
                outages_ms: active.into_keys().collect(),
            };
            (tap, check)
        };
        counters.into_iter().map(check_link).collect()
    }

    /// Makes the mismatched intervals partial, and the outages measured.
    pub(crate) fn apply_counter_checks(&mut self, checks: &CounterChecks) {
        // A version stores a derived mark only for an interval without another one.
        let derived_marks = self.list_added_marks();
        for (&tap, check) in checks {
            let mismatches = check.list_mismatches().into_iter().map(Interval::from_time_ms);
            for interval in mismatches.filter(|&interval| !derived_marks.contains(&(interval, tap))) {
                let quality = self.source_quality.entry((interval, tap)).or_default();
                quality.loss_marks = quality.without_retractions().loss_marks + 1;
            }
            for &start_ms in &check.outages_ms {
                self.add_tap_counters(start_ms, tap, Default::default());
            }
            let mismatch = check.describe_mismatch();
            (self.notes).extend(mismatch.map(|mismatch| format!("{NOTE_PREFIX}{}.", mismatch.message)));
        }
    }

    /// Inverse of [`Self::apply_counter_checks`].
    pub(crate) fn remove_counter_checks(&mut self, checks: &CounterChecks) {
        for (&tap, check) in checks {
            for interval in check.list_mismatches().into_iter().map(Interval::from_time_ms) {
                let mut quality = self.source_quality.remove(&(interval, tap)).unwrap_or_default();
                quality.loss_marks = quality.loss_marks.saturating_sub(1);
                (self.source_quality).extend((quality != Default::default()).then_some(((interval, tap), quality)));
            }
            for &start_ms in &check.outages_ms {
                self.tap_counters.remove(&(Interval::from_time_ms(start_ms), tap));
            }
        }
        self.notes.retain(|note| !note.starts_with(NOTE_PREFIX));
    }
}
