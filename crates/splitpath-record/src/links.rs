//! Link capacities, named groups of links, outages and exporters, each with its effective dates.

use crate::time::{HOUR_MS, INTERVAL_MS, MAX_TIME_MS, MIN_TIME_MS, align_down, format_time};
use crate::{ALL_TIME_MS, ExporterProfiles, LinkExporters, LinkInputs, Timeline};
use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const MAX_TAP_NAME_BYTES: usize = 128;
const MAX_GROUP_COUNT: usize = 1024;
const MAX_GROUP_NAME_BYTES: usize = 255;
/// Summed over all groups and their periods.
const MAX_MEMBER_COUNT: usize = 16_384;
/// Summed over all links and their periods.
const MAX_DECLARATION_COUNT: usize = 32_768;
/// 1 Pbit/s, which JavaScript still represents exactly.
const MAX_CAPACITY: u64 = 1_000_000_000_000_000;

pub type GroupMembers = Timeline<BTreeSet<String>>;

/// What planners know about the tapped links. A link has the name of its tap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSettings {
    /// 0 for a new cluster. Each change has the next number.
    pub version: u32,
    /// Bits per second in each direction, by link.
    pub capacities: BTreeMap<String, Timeline<u64>>,
    /// A link can be in several groups.
    pub groups: BTreeMap<String, GroupMembers>,
    /// When each link is declared to have carried no traffic.
    pub outages: BTreeMap<String, Timeline<bool>>,
    /// When each tap was not yet added, or retired. This copy of the tap registry lets `version` reproduce a statement.
    pub inactive_periods: BTreeMap<String, Timeline<bool>>,
    /// What the operator has declared about the input of each link.
    #[serde(with = "crate::since_v5")]
    pub exporters: BTreeMap<String, LinkExporters>,
    /// The published time of each link whose late records a restore may have lost, until the operator confirms it.
    #[serde(with = "crate::since_v5")]
    pub restored_periods: BTreeMap<String, Timeline<bool>>,
    /// By how much a link's flows may differ from its interface counters, in hundredths of a percent.
    #[serde(with = "crate::since_v5")]
    pub counter_tolerances: BTreeMap<String, Timeline<Option<u16>>>,
    #[serde(with = "crate::since_v5")]
    pub inputs: LinkInputs,
}

/// One operator action on the [`LinkSettings`].
#[derive(Clone, Debug, Deserialize, utoipa::ToSchema)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum LinkChange {
    /// 0 removes the capacity.
    SetCapacity {
        links: BTreeSet<String>,
        bits_per_second: u64,
    },
    SetGroup {
        name: String,
        links: BTreeSet<String>,
    },
    RemoveGroup {
        name: String,
    },
    DeclareOutage {
        links: BTreeSet<String>,
    },
    CancelOutage {
        links: BTreeSet<String>,
    },
    /// States that the hours from before a restore lack no late record. Without `from`, it covers all of the past.
    ConfirmRestore {
        links: BTreeSet<String>,
    },
    SetCounterTolerance {
        links: BTreeSet<String>,
        counter_tolerance_percent: f64,
    },
}

/// The times at which a change applies, as far as the operator gave them.
#[derive(Clone, Copy, Debug, Default)]
pub struct EffectiveDates {
    pub from_ms: Option<u64>,
    /// Exclusive.
    pub to_ms: Option<u64>,
    /// The wall time of the change.
    pub now_ms: u64,
}

impl EffectiveDates {
    /// Returns the times that a change covers. Without `from_ms`, a first value covers the past, and any other starts
    /// with the current interval.
    pub fn resolve_period(self, has_earlier_value: bool) -> Result<Range<u64>> {
        for time_ms in self.from_ms.into_iter().chain(self.to_ms) {
            ensure!(
                time_ms.is_multiple_of(INTERVAL_MS) && time_ms <= MAX_TIME_MS,
                "{} is not a 5-minute boundary before the year 2100",
                format_time(time_ms)
            );
        }
        let default_ms = if has_earlier_value {
            align_down(self.now_ms, INTERVAL_MS)
        } else {
            0
        };
        let from_ms = self.from_ms.unwrap_or(default_ms);
        // The start of 2000-01-01 in any zone means "since always".
        let time_ms = if from_ms <= MIN_TIME_MS + 12 * HOUR_MS {
            0
        } else {
            from_ms
        }..self.to_ms.unwrap_or(u64::MAX);
        ensure!(
            !time_ms.is_empty(),
            "from ({}) is not before to ({})",
            format_time(from_ms),
            format_time(time_ms.end)
        );
        Ok(time_ms)
    }

    /// Returns `time_ms` up to the next change that `timeline` has scheduled, unless the operator has given an end.
    pub fn end_at_scheduled_change<T: Clone + Default + PartialEq>(
        self,
        time_ms: Range<u64>,
        timeline: &Timeline<T>,
    ) -> Range<u64> {
        time_ms.start..(self.to_ms).unwrap_or_else(|| timeline.find_next_change_ms(time_ms.start.max(self.now_ms)))
    }

    /// Sets `value` in the timeline `name`, and returns the times that it covers. A value without dates keeps the
    /// scheduled ones, and a removal does not.
    fn set_value<T: Clone + Default + PartialEq>(
        self,
        timelines: &mut BTreeMap<String, Timeline<T>>,
        name: &str,
        value: T,
    ) -> Result<Range<u64>> {
        let mut time_ms = self.resolve_period(timelines.contains_key(name))?;
        if let Some(timeline) = (timelines.get(name)).filter(|_| self.from_ms.is_none() && value != T::default()) {
            time_ms = self.end_at_scheduled_change(time_ms, timeline);
        }
        timelines
            .entry(name.to_owned())
            .or_default()
            .set_value(time_ms.clone(), value);
        timelines.retain(|_, timeline| !timeline.is_empty());
        Ok(time_ms)
    }
}

impl LinkSettings {
    /// Returns settings whose `capacities` and `groups` apply at all times.
    pub fn from_undated(
        version: u32,
        capacities: BTreeMap<String, u64>,
        groups: BTreeMap<String, BTreeSet<String>>,
    ) -> Self {
        Self {
            version,
            capacities: capacities
                .into_iter()
                .map(|(link, rate)| (link, Timeline::new_constant(rate)))
                .collect(),
            groups: groups
                .into_iter()
                .map(|(name, links)| (name, Timeline::new_constant(links)))
                .collect(),
            ..Self::default()
        }
    }

    /// Returns the name of each changed link or group, with the times at which the change applies to it.
    pub fn apply_change(&mut self, change: &LinkChange, dates: EffectiveDates) -> Result<Vec<(String, Range<u64>)>> {
        let names = match change {
            LinkChange::SetGroup { name, links } if links.is_empty() => bail!("group {name:?} has no links"),
            LinkChange::RemoveGroup { name } if !self.groups.contains_key(name) => bail!("there is no group {name:?}"),
            LinkChange::SetGroup { name, .. } | LinkChange::RemoveGroup { name } => &BTreeSet::from([name.clone()]),
            LinkChange::SetCapacity { links, .. } | LinkChange::ConfirmRestore { links } => links,
            LinkChange::SetCounterTolerance {
                links,
                counter_tolerance_percent: percent,
            } => {
                ensure!(
                    (0.0..=100.0).contains(percent),
                    "expected a tolerance from 0 to 100 percent, got {percent}"
                );
                links
            }
            LinkChange::DeclareOutage { links } | LinkChange::CancelOutage { links } => {
                ensure!(
                    dates.from_ms.is_some() && dates.to_ms.is_some(),
                    "an outage needs both from and to"
                );
                links
            }
        };
        let mut change_timeline = |name: &str| match change {
            LinkChange::SetCapacity { bits_per_second, .. } => {
                dates.set_value(&mut self.capacities, name, *bits_per_second)
            }
            LinkChange::SetCounterTolerance {
                counter_tolerance_percent: percent,
                ..
            } => dates.set_value(
                &mut self.counter_tolerances,
                name,
                Some((percent * 100.0).round() as u16),
            ),
            LinkChange::SetGroup { links, .. } => dates.set_value(&mut self.groups, name, links.clone()),
            LinkChange::RemoveGroup { .. } => dates.set_value(&mut self.groups, name, BTreeSet::new()),
            LinkChange::DeclareOutage { .. } => dates.set_value(&mut self.outages, name, true),
            LinkChange::CancelOutage { .. } => {
                ensure!(self.outages.contains_key(name), "link {name:?} has no declared outage");
                dates.set_value(&mut self.outages, name, false)
            }
            LinkChange::ConfirmRestore { .. } => {
                ensure!(
                    self.restored_periods.contains_key(name),
                    "link {name:?} has no restore to confirm"
                );
                let from_ms = dates.from_ms.or(Some(0));
                EffectiveDates { from_ms, ..dates }.set_value(&mut self.restored_periods, name, false)
            }
        };
        names
            .iter()
            .map(|name| Ok((name.clone(), change_timeline(name)?)))
            .collect()
    }

    /// Calls `edit_timeline` with the exporter profiles of `link`.
    pub fn edit_profiles(
        &mut self,
        link: &str,
        edit_timeline: impl FnOnce(&mut Timeline<ExporterProfiles>) -> Result<()>,
    ) -> Result<()> {
        edit_timeline(&mut self.exporters.entry(link.to_owned()).or_default().profiles)?;
        self.exporters
            .retain(|_, exporters| *exporters != LinkExporters::default());
        Ok(())
    }

    /// Returns this version with only the timelines that differ from those of `previous`. A removed one is empty.
    pub fn compute_difference(&self, previous: &Self) -> Self {
        Self {
            version: self.version,
            capacities: select_changed_values(&previous.capacities, &self.capacities),
            groups: select_changed_values(&previous.groups, &self.groups),
            counter_tolerances: select_changed_values(&previous.counter_tolerances, &self.counter_tolerances),
            outages: select_changed_values(&previous.outages, &self.outages),
            inactive_periods: select_changed_values(&previous.inactive_periods, &self.inactive_periods),
            restored_periods: select_changed_values(&previous.restored_periods, &self.restored_periods),
            exporters: select_changed_values(&previous.exporters, &self.exporters),
            inputs: select_changed_values(&previous.inputs, &self.inputs),
        }
    }

    /// Inverse of [`compute_difference`](Self::compute_difference).
    pub fn apply_difference(&mut self, difference: &Self) {
        self.version = difference.version;
        replace_values(&mut self.capacities, &difference.capacities);
        replace_values(&mut self.groups, &difference.groups);
        replace_values(&mut self.counter_tolerances, &difference.counter_tolerances);
        replace_values(&mut self.outages, &difference.outages);
        replace_values(&mut self.inactive_periods, &difference.inactive_periods);
        replace_values(&mut self.restored_periods, &difference.restored_periods);
        replace_values(&mut self.exporters, &difference.exporters);
        replace_values(&mut self.inputs, &difference.inputs);
    }

    /// Checks the size limits, and that `is_tap` holds for every link name and for no group name.
    /// `max_period_count` applies to capacities and outages together.
    pub fn check_names(&self, max_period_count: usize, is_tap: impl Fn(&str) -> bool) -> Result<()> {
        let member_sets = self
            .groups
            .values()
            .flat_map(|members| members.iter_periods(ALL_TIME_MS));
        let members: Vec<_> = member_sets.flat_map(|(_, links)| links).collect();
        ensure!(
            self.groups.len() <= MAX_GROUP_COUNT && members.len() <= MAX_MEMBER_COUNT,
            "{} groups with {} members exceed the limits of {MAX_GROUP_COUNT} and {MAX_MEMBER_COUNT}",
            self.groups.len(),
            members.len()
        );
        let links = self
            .capacities
            .keys()
            .chain(self.outages.keys())
            .chain(self.counter_tolerances.keys());
        for link in links
            .chain(self.exporters.keys())
            .chain(self.inputs.keys())
            .chain(members)
        {
            ensure!(is_tap(link), "link {link:?} is not a registered tap");
        }
        let mut period_count = self
            .outages
            .values()
            .flat_map(|outages| outages.iter_periods(ALL_TIME_MS))
            .count();
        for (link, capacities) in &self.capacities {
            for (_, &capacity) in capacities.iter_periods(ALL_TIME_MS) {
                period_count += 1;
                ensure!(
                    capacity <= MAX_CAPACITY,
                    "the capacity of link {link:?} must be at most {MAX_CAPACITY} bit/s, got {capacity}"
                );
            }
        }
        ensure!(
            period_count <= max_period_count,
            "{period_count} capacities and outages exceed the limit of {max_period_count}"
        );
        let declaration_count: usize = self.exporters.values().map(LinkExporters::count_declarations).sum();
        ensure!(
            declaration_count <= MAX_DECLARATION_COUNT,
            "{declaration_count} exporter profiles, addresses, domains and retirements exceed the limit of {MAX_DECLARATION_COUNT}"
        );
        let inputs = self
            .inputs
            .values()
            .flat_map(|timeline| timeline.iter_periods(ALL_TIME_MS));
        let interface_count: usize = inputs.map(|(_, input)| input.interfaces.len().max(1)).sum();
        ensure!(
            interface_count <= MAX_DECLARATION_COUNT,
            "{interface_count} present and past interfaces of links exceed the limit of {MAX_DECLARATION_COUNT}"
        );
        for name in self.groups.keys() {
            ensure!(
                (1..=MAX_GROUP_NAME_BYTES).contains(&name.len()),
                "a group name must have 1 to {MAX_GROUP_NAME_BYTES} bytes, got {}",
                name.len()
            );
            ensure!(!is_tap(name), "group {name:?} has the name of a link");
        }
        Ok(())
    }
}

/// Fails if `name`, of a new link or group, cannot be a segment of a URL's path. No escape keeps a dot segment.
pub fn check_path_segment(name: &str) -> Result<()> {
    ensure!(
        !matches!(name, "." | ".."),
        "the name {name:?} cannot be part of a URL; choose another name"
    );
    Ok(())
}

pub fn check_tap_name(name: &str) -> Result<()> {
    ensure!(
        (1..=MAX_TAP_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
        "tap name {name:?} must have 1 to {MAX_TAP_NAME_BYTES} bytes and no control character"
    );
    Ok(())
}

fn select_changed_values<T: Clone + Default + PartialEq>(
    previous: &BTreeMap<String, T>,
    next: &BTreeMap<String, T>,
) -> BTreeMap<String, T> {
    let names = previous.keys().chain(next.keys());
    names
        .filter(|name| previous.get(*name) != next.get(*name))
        .map(|name| (name.clone(), next.get(name).cloned().unwrap_or_default()))
        .collect()
}

fn replace_values<T: Clone + Default + PartialEq>(values: &mut BTreeMap<String, T>, changed: &BTreeMap<String, T>) {
    for (name, value) in changed {
        if *value == T::default() {
            values.remove(name);
        } else {
            values.insert(name.clone(), value.clone());
        }
    }
}
