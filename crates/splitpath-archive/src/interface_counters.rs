//! Keeps interface counters until their hour is published, and puts them into its versions.
//!
//! Polled samples wait in the leader's memory, because their tap repeats them. Imported ones wait in a document.

use crate::Archive;
use crate::catalog::ArchivedVersion;
use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{CounterSamples, LinkSettings, TapId};
use splitpath_report::{ComparisonSettings, CounterChecks, LinkCounters, SectionKind, SectionReader};
use splitpath_state::ClusterState;
use splitpath_state::documents::COUNTERS_KEY;
use splitpath_state::encoding::decode_with_version;
use std::ops::Range;
use std::sync::Arc;

/// Three days.
const MAX_POLLED_SAMPLE_COUNT: usize = 864;

#[derive(Default)]
struct PolledCounters(Mutex<LinkCounters>);

/// The content of the document [`COUNTERS_KEY`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct CounterDocument {
    /// The samples of published hours are in their versions, and are ignored here.
    pub imported: LinkCounters,
    /// The published checks agree with this version of the link settings.
    pub links_version: u32,
}

/// Returns the samples of `counters` in `time_ms`.
pub fn select_counters(counters: &LinkCounters, time_ms: Range<u64>) -> LinkCounters {
    let select_samples = |samples: &CounterSamples| {
        CounterSamples::from_iter(
            samples
                .range(time_ms.clone())
                .map(|(&start_ms, &sample)| (start_ms, sample)),
        )
    };
    let selected = counters.iter().map(|(&tap, samples)| (tap, select_samples(samples)));
    selected.filter(|(_, samples)| !samples.is_empty()).collect()
}

/// The samples of `added` replace those of the same link and interval.
pub fn merge_counters(counters: &mut LinkCounters, added: LinkCounters) {
    for (tap, samples) in added {
        counters.entry(tap).or_default().extend(samples);
    }
}

impl Archive {
    pub async fn read_counter_document(&self, state: &ClusterState) -> Result<CounterDocument> {
        let content = self.read_document(state, COUNTERS_KEY).await?;
        Ok(content
            .map(|content| decode_with_version(&content))
            .transpose()?
            .unwrap_or_default())
    }

    /// Keeps the newest `samples` of unpublished hours. The first sample of an interval stays, if two taps poll it.
    pub fn add_polled_counters(&self, state: &ClusterState, tap: TapId, mut samples: CounterSamples) {
        let polled = self.get_cache::<PolledCounters>();
        let mut polled = polled.0.lock();
        let stored = polled.entry(tap).or_default();
        samples.append(stored);
        *stored = samples.split_off(&state.archive.published_until_ms);
        while stored.len() > MAX_POLLED_SAMPLE_COUNT {
            stored.pop_first();
        }
    }

    /// Returns the polled and imported samples in `time_ms`, which is not published in `state`.
    pub async fn list_pending_counters(&self, state: &ClusterState, time_ms: Range<u64>) -> Result<LinkCounters> {
        if time_ms.is_empty() {
            return Ok(LinkCounters::new());
        }
        let imported = self.read_counter_document(state).await?.imported;
        let mut counters = select_counters(&self.get_cache::<PolledCounters>().0.lock(), time_ms.clone());
        merge_counters(&mut counters, select_counters(&imported, time_ms));
        Ok(counters)
    }

    /// Returns the samples in the latest version of an hour. The catalog must have reached `state`.
    pub async fn read_published_counters(&self, state: &ClusterState, hour_start_ms: u64) -> Result<LinkCounters> {
        let version = self.find_latest_version(&state.archive, hour_start_ms);
        let checks = self.read_counter_checks(version).await?;
        Ok(checks.into_iter().map(|(tap, check)| (tap, check.samples)).collect())
    }

    pub(crate) async fn read_counter_checks(&self, version: Option<Arc<ArchivedVersion>>) -> Result<CounterChecks> {
        match version.filter(|version| has_counter_checks(version)) {
            Some(version) => self.read_hedged(version, ArchivedVersion::read_counter_checks).await,
            None => Ok(CounterChecks::new()),
        }
    }

    /// Returns the starts of the hours whose checks may differ between the link settings of `state` and any version from
    /// `links_version` on, since a publication can have used each of those. The catalog must have reached `state`.
    pub fn list_outdated_checks(&self, state: &ClusterState, links_version: u32) -> Vec<u64> {
        let mut hours_ms = self.list_checked_hours();
        if hours_ms.is_empty() {
            return hours_ms;
        }
        let current = self.get_links(state);
        let get_inputs = |links: &LinkSettings, link: &str, hour_start_ms: u64| {
            let periods = links.inactive_periods.get(link).into_iter();
            let inactive = periods.flat_map(|periods| periods.iter_periods(hour_start_ms..hour_start_ms + HOUR_MS));
            (
                ComparisonSettings::from_links(links, link, hour_start_ms),
                Vec::from_iter(inactive.map(|(time_ms, _)| time_ms)),
            )
        };
        let mut outdated_ms = Vec::new();
        let versions = links_version + 1..=current.version;
        self.documents
            .read()
            .visit_link_changes(versions, |difference, replaced| {
                let changed_links = (difference.counter_tolerances.keys())
                    .chain(difference.exporters.keys())
                    .chain(difference.inactive_periods.keys());
                for link in changed_links {
                    outdated_ms.extend(hours_ms.extract_if(.., |&mut hour_start_ms| {
                        get_inputs(replaced, link, hour_start_ms) != get_inputs(&current, link, hour_start_ms)
                    }));
                }
            });
        outdated_ms.sort_unstable();
        outdated_ms
    }

    /// Returns the starts of the hours in which 0.5.0 has derived an outage from counters that the operator has declared
    /// wrong. The catalog must have reached `state`.
    pub async fn list_false_outages(&self, state: &ClusterState) -> Result<Vec<u64>> {
        let links = self.get_links(state);
        let mut hours_ms = Vec::new();
        for hour_start_ms in self.list_checked_hours() {
            let is_declared_wrong =
                |link: &String| ComparisonSettings::from_links(&links, link, hour_start_ms).accepts_any_difference();
            if links.counter_tolerances.keys().any(is_declared_wrong) {
                let version = self.find_latest_version(&state.archive, hour_start_ms);
                let checks = self.read_counter_checks(version).await?;
                let has_false_outage =
                    (checks.values()).any(|check| check.has_outage() && is_declared_wrong(&check.link));
                hours_ms.extend(has_false_outage.then_some(hour_start_ms));
            }
        }
        Ok(hours_ms)
    }

    fn list_checked_hours(&self) -> Vec<u64> {
        let catalog = self.catalog.read();
        let latest = catalog.iter_hours(0..u64::MAX).filter_map(<[_]>::last);
        let checked = latest.filter(|version| has_counter_checks(version));
        checked.map(|version| version.get_header().hour_start_ms).collect()
    }
}

pub(crate) fn has_counter_checks(version: &ArchivedVersion) -> bool {
    version.get_header().find_section(SectionKind::CounterChecks).is_some()
}
