//! The link settings as users read and write them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use splitpath_record::time::format_time;
use splitpath_record::{ALL_TIME_MS, EffectiveDates, LinkChange, LinkSettings, Timeline};
use utoipa::{IntoParams, ToSchema};

use crate::range::{QueryError, find_time_zone, parse_time};

/// The times at which a change applies.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Effective dates", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct DateParameters {
    /// The start, on a 5-minute boundary: a date, a local time, RFC 3339 or Unix time. Default: now, but a first value
    /// covers the past
    #[arg(long, value_name = "TIME")]
    pub from: Option<String>,
    /// The exclusive end, after which the previous values apply. Default: none
    #[arg(long, value_name = "TIME")]
    pub to: Option<String>,
    /// IANA name of the zone of dates and local times. Default: UTC
    #[arg(long, value_name = "ZONE")]
    pub time_zone: Option<String>,
}

impl DateParameters {
    pub fn resolve_dates(&self, now_ms: u64) -> Result<EffectiveDates, QueryError> {
        let zone = find_time_zone(self.time_zone.as_deref())?;
        let parse_bound = |text: &Option<String>| text.as_ref().map(|text| parse_time(text, &zone)).transpose();
        Ok(EffectiveDates {
            from_ms: parse_bound(&self.from)?,
            to_ms: parse_bound(&self.to)?,
            now_ms,
        })
    }
}

/// The times at which a value applies, in UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EffectivePeriod {
    /// Null if it covers all of the past.
    pub from: Option<String>,
    /// Exclusive. Null if it has no end.
    pub to: Option<String>,
}

impl From<Range<u64>> for EffectivePeriod {
    fn from(Range { start, end }: Range<u64>) -> Self {
        Self {
            from: (start > 0).then(|| format_time(start)),
            to: (end < u64::MAX).then(|| format_time(end)),
        }
    }
}

impl std::fmt::Display for EffectivePeriod {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match (&self.from, &self.to) {
            (None, None) => write!(formatter, "at all times"),
            (Some(from), None) => write!(formatter, "from {from} on"),
            (None, Some(to)) => write!(formatter, "until {to}"),
            (Some(from), Some(to)) => write!(formatter, "from {from} to {to}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum LinkSettingKind {
    Capacity,
    Group,
    Outage,
    #[serde(rename = "counter_tolerance")]
    CounterTolerance,
}

/// One capacity, one membership of a group, one outage, or one tolerance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DatedLinkSetting {
    pub kind: LinkSettingKind,
    /// The link or group.
    pub name: String,
    pub period: EffectivePeriod,
    pub capacity_bits_per_second: Option<u64>,
    /// The members of a group.
    pub links: BTreeSet<String>,
    #[serde(default, with = "splitpath_record::since_v5")]
    pub counter_tolerance_percent: Option<f64>,
}

/// The capacities and groups that apply now, and all values with their dates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkOverview {
    /// 0 for a new cluster. Each change has the next number.
    pub version: u32,
    /// Bits per second in each direction, by link.
    pub capacities: BTreeMap<String, u64>,
    /// The links of each group.
    pub groups: BTreeMap<String, BTreeSet<String>>,
    /// Ignored in a request.
    #[serde(default)]
    pub history: Vec<DatedLinkSetting>,
}

impl LinkOverview {
    pub fn new(settings: &LinkSettings, now_ms: u64) -> Self {
        let capacities = iter_settings(LinkSettingKind::Capacity, &settings.capacities).map(|(setting, &capacity)| {
            DatedLinkSetting {
                capacity_bits_per_second: Some(capacity),
                ..setting
            }
        });
        let groups = iter_settings(LinkSettingKind::Group, &settings.groups).map(|(setting, links)| DatedLinkSetting {
            links: links.clone(),
            ..setting
        });
        let outages = iter_settings(LinkSettingKind::Outage, &settings.outages).map(|(setting, _)| setting);
        let tolerances = iter_settings(LinkSettingKind::CounterTolerance, &settings.counter_tolerances);
        let tolerances = tolerances.map(|(setting, hundredths)| DatedLinkSetting {
            counter_tolerance_percent: hundredths.map(|hundredths| f64::from(hundredths) / 100.0),
            ..setting
        });
        Self {
            version: settings.version,
            capacities: collect_values(&settings.capacities, now_ms),
            groups: collect_values(&settings.groups, now_ms),
            history: capacities.chain(groups).chain(outages).chain(tolerances).collect(),
        }
    }

    /// Returns the changes that turn the capacities and groups of `self` into those of `target`.
    pub fn list_changes_to(&self, target: &Self) -> Vec<LinkChange> {
        let capacities =
            iter_differences(&self.capacities, &target.capacities).map(|(link, capacity)| LinkChange::SetCapacity {
                links: [link].into(),
                bits_per_second: capacity.unwrap_or(0),
            });
        let groups = iter_differences(&self.groups, &target.groups).map(|(name, links)| match links {
            Some(links) => LinkChange::SetGroup { name, links },
            None => LinkChange::RemoveGroup { name },
        });
        capacities.chain(groups).collect()
    }

    /// Returns the links and groups whose values are equal in `self` and `target`, but differ from that in `time_ms`.
    pub fn list_ambiguous_names<'a>(
        &self,
        target: &Self,
        settings: &'a LinkSettings,
        time_ms: &Range<u64>,
    ) -> Vec<&'a str> {
        let mut names = select_ambiguous_names(&settings.capacities, [&self.capacities, &target.capacities], time_ms);
        names.extend(select_ambiguous_names(
            &settings.groups,
            [&self.groups, &target.groups],
            time_ms,
        ));
        names
    }
}

fn select_ambiguous_names<'a, T: Clone + Default + PartialEq>(
    timelines: &'a BTreeMap<String, Timeline<T>>,
    [current, target]: [&BTreeMap<String, T>; 2],
    time_ms: &Range<u64>,
) -> Vec<&'a str> {
    let ambiguous = timelines.iter().filter(|&(name, timeline)| {
        let mut replaced = timeline.clone();
        replaced.set_value(time_ms.clone(), target.get(name).cloned().unwrap_or_default());
        current.get(name) == target.get(name) && replaced != *timeline
    });
    ambiguous.map(|(name, _)| name.as_str()).collect()
}

fn iter_settings<T: Clone + Default + PartialEq>(
    kind: LinkSettingKind,
    timelines: &BTreeMap<String, Timeline<T>>,
) -> impl Iterator<Item = (DatedLinkSetting, &T)> {
    let periods = timelines
        .iter()
        .flat_map(|(name, timeline)| timeline.iter_periods(ALL_TIME_MS).map(move |period| (name, period)));
    periods.map(move |(name, (time_ms, value))| {
        let kind = kind.clone();
        let name = name.clone();
        let period = time_ms.into();
        (
            DatedLinkSetting {
                kind,
                name,
                period,
                capacity_bits_per_second: None,
                links: BTreeSet::new(),
                counter_tolerance_percent: None,
            },
            value,
        )
    })
}

fn collect_values<T: Clone + Default + PartialEq>(
    timelines: &BTreeMap<String, Timeline<T>>,
    time_ms: u64,
) -> BTreeMap<String, T> {
    timelines
        .iter()
        .filter_map(|(name, timeline)| Some((name.clone(), timeline.get_value(time_ms)?.clone())))
        .collect()
}

/// Returns each name whose values differ, with its value in `new`.
fn iter_differences<T: Clone + PartialEq>(
    old: &BTreeMap<String, T>,
    new: &BTreeMap<String, T>,
) -> impl Iterator<Item = (String, Option<T>)> {
    let names: BTreeSet<_> = old.keys().chain(new.keys()).cloned().collect();
    names
        .into_iter()
        .filter(|name| old.get(name) != new.get(name))
        .map(|name| (name.clone(), new.get(&name).cloned()))
}
