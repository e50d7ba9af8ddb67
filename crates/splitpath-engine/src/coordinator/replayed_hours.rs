//! Keeps the records past retention in published hours that a replay of the log replaces.

use super::sums::HourSums;
use crate::services::Services;
use anyhow::{Context, Result};
use splitpath_archive::{HourQuery, VersionListQuery, VersionSelection};
use splitpath_classify::{ONE_SIDED_LABEL, OVERLOAD_LABEL};
use splitpath_record::TapId;
use splitpath_report::{Counters, FlowOutcome, HourContent, Interval, Totals};
use splitpath_state::ClusterState;
use splitpath_state::processing::EXPIRED_REASON;
use std::collections::{BTreeMap, BTreeSet};

/// Keeps the published cells of each interval and tap that count records past retention, which a replay lacks.
///
/// Corrections subtract the replay's cells from the interval of the floor, so that one gets those and the expired records.
pub(super) async fn keep_expired_records(
    services: &Services,
    state: &ClusterState,
    hours: &mut HourSums,
) -> Result<()> {
    let until_ms = state
        .archive
        .published_until_ms
        .min(state.processing.get_joinable_from_ms());
    let mut kept = HourSums::default();
    for (&hour_start_ms, replayed) in hours.0.range_mut(..until_ms) {
        let Some(mut published) = services.archive.read_latest_content(hour_start_ms).await? else {
            continue;
        };
        let keys = published.tap_counters.keys().chain(published.withdrawn.keys()).copied();
        let keys =
            BTreeSet::from_iter(keys.filter(|key| sum_saved_bytes(&published, key) > sum_saved_bytes(replayed, key)));
        if !keys.is_empty() {
            let floor_interval = Interval::from_time_ms(
                state
                    .processing
                    .get_joinable_from_ms()
                    .saturating_sub(state.settings.join.get_lookahead_ms()),
            );
            let is_rejoined = |key: &(Interval, TapId)| key.0 >= floor_interval && keys.contains(key);
            if keys.iter().any(is_rejoined) {
                let mut totals = sum_expired_records(services, hour_start_ms).await?;
                totals.merge(&replayed.totals);
                for key in keys.iter().filter(|key| is_rejoined(key)) {
                    replace_cells(&mut published, &totals, key);
                }
            }
            remove_intervals(replayed, |key| keys.contains(key));
            remove_intervals(&mut published, |key| !keys.contains(key));
            kept.0.insert(hour_start_ms, published);
        }
    }
    hours.merge_hours(&kept, 0..until_ms);
    Ok(())
}

/// Returns what corrections past retention have added to an hour.
async fn sum_expired_records(services: &Services, hour_start_ms: u64) -> Result<Totals> {
    let archive = &services.archive;
    let query = VersionListQuery(HourQuery::for_hour(hour_start_ms, VersionSelection::All));
    let [mut sum, mut negated_previous] = <[Totals; 2]>::default();
    for info in archive.run_query(query).await? {
        let content = archive.read_selected_content(hour_start_ms, VersionSelection::Number(info.version));
        let totals = content.await?.context("a listed version is missing")?.totals;
        if info.reason.ends_with(EXPIRED_REASON) {
            sum.merge(&totals);
            sum.merge(&negated_previous);
        }
        negated_previous = totals;
        negated_previous.negate_cells();
    }
    Ok(sum)
}

/// Gives `key` of `hour` its cells in `totals`, and the records that those lack. Has no effect if they have more.
fn replace_cells(hour: &mut HourContent, totals: &Totals, key: &(Interval, TapId)) {
    let mut cells = totals.clone();
    cells.remove_cells(|other| other != key);
    add_unjoined_remainder(&mut cells, &hour.totals, key);
    let mut replaced = hour.clone();
    replaced.totals.remove_cells(|other| other == key);
    replaced.totals.merge(&cells);
    if replaced.check_tap_counters().is_ok() {
        *hour = replaced;
    }
}

/// Adds to `cells` what `published` has beyond them for `key`. Release 0.1.0 received those records past retention, before
/// the hour's first version. It counted no flows for them, and labelled them as one-sided unless they were bypassed.
fn add_unjoined_remainder(cells: &mut Totals, published: &Totals, &(interval, tap): &(Interval, TapId)) {
    let mut remainders = BTreeMap::<_, Counters>::new();
    let removed = cells
        .iter_traffic()
        .map(|(key, class, counters)| (key, class, -counters));
    for (key, class, counters) in published.iter_traffic().chain(removed) {
        if (key.interval, key.tap) == (interval, tap) {
            *remainders
                .entry((key.direction, class.label == OVERLOAD_LABEL))
                .or_default() += counters;
        }
    }
    for ((direction, is_bypassed), counters) in remainders {
        let (label, outcome) = match is_bypassed {
            true => (OVERLOAD_LABEL, FlowOutcome::Bypassed),
            false => (ONE_SIDED_LABEL, FlowOutcome::OneSided),
        };
        let remainder = Counters { flows: 0, ..counters };
        let class = cells.intern_class(label, label);
        cells.add_traffic(interval.start_ms(), tap, direction, class, remainder);
        cells.add_outcome(interval.start_ms(), tap, outcome, remainder);
    }
}

fn sum_saved_bytes(hour: &HourContent, key: &(Interval, TapId)) -> u128 {
    let counters = hour.tap_counters.get(key).into_iter().chain(hour.withdrawn.get(key));
    counters.map(|counters| counters.bytes).sum()
}

fn remove_intervals(hour: &mut HourContent, is_removed: impl Fn(&(Interval, TapId)) -> bool) {
    hour.totals.remove_cells(&is_removed);
    hour.tap_counters.retain(|key, _| !is_removed(key));
    hour.withdrawn.retain(|key, _| !is_removed(key));
    hour.added.retain(|key, _| !is_removed(key));
    hour.source_quality.retain(|key, _| !is_removed(key));
}
