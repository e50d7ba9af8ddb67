//! Billing periods, and the settings that a period's charges depend on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use splitpath_record::time::DAY_MS;
use splitpath_record::{ALL_TIME_MS, GroupMembers, LinkSettings, SequenceSet, Timeline};
use splitpath_report::range::{INACTIVE_MARGIN_MS, QueryError, RangeContext, RangeParameters};

use super::contract::{Contract, ContractTerms};
use super::schedule::{ScheduledPeriod, list_bill_periods};

/// Returns the first day of the month that `text` names.
pub(super) fn parse_month(text: &str) -> Result<Date, QueryError> {
    let first_day = Date::strptime("%Y-%m-%d", format!("{}-01", text.trim())).ok();
    first_day
        .filter(|day| (2000..2100).contains(&day.year()))
        .ok_or_else(|| QueryError(format!("{text:?} is not a month such as 2027-01")))
}

pub(super) fn format_month(month: Date) -> String {
    month.strftime("%Y-%m").to_string()
}

/// Returns the months in which a billing period that overlaps `time_ms` can start.
pub(super) fn iter_months(time_ms: &Range<u64>) -> impl Iterator<Item = Date> + use<> {
    let [first, last] = [time_ms.start.saturating_sub(32 * DAY_MS), time_ms.end + DAY_MS].map(|time_ms| {
        let time = jiff::Timestamp::from_millisecond(time_ms.cast_signed()).expect("event times end in 2100");
        TimeZone::UTC.to_datetime(time).date().first_of_month()
    });
    first.series(1.month()).take_while(move |month| *month <= last)
}

/// Returns the parts of `time_ms` that are priced separately, each with its first terms. The ratio limit has no price,
/// and the billing day and zone only place a period's bounds, so a change of those starts no new part.
pub(super) fn merge_priced_periods(contract: &Contract, time_ms: Range<u64>) -> Vec<(Range<u64>, &ContractTerms)> {
    let periods = contract
        .iter_periods(time_ms)
        .filter_map(|(time_ms, terms)| Some((time_ms, terms.as_ref()?)));
    let mut periods: Vec<_> = periods.collect();
    periods.dedup_by(|(next_ms, next), (time_ms, terms)| {
        let priced = ContractTerms {
            max_ratio: terms.max_ratio,
            billing_day: terms.billing_day,
            billing_zone: terms.billing_zone.clone(),
            ..next.clone()
        };
        let is_merged = time_ms.end == next_ms.start && priced == **terms;
        if is_merged {
            time_ms.end = next_ms.end;
        }
        is_merged
    });
    periods
}

/// Returns the terms at `time_ms` or, without any, the last earlier ones or else the first.
pub(super) fn find_nearest_terms(contract: &Contract, time_ms: u64) -> Option<&ContractTerms> {
    let period = contract
        .iter_periods(0..time_ms + 1)
        .last()
        .or_else(|| contract.iter_periods(ALL_TIME_MS).next());
    period.and_then(|(_, terms)| terms.as_ref())
}

/// The time that one bill covers.
#[derive(PartialEq)]
pub(super) struct BillingPeriod {
    time_ms: Range<u64>,
    time_zone: String,
    /// Only the part within the period.
    pub contract: Contract,
    /// Empty unless the bill has several periods.
    subperiods: Vec<ScheduledPeriod>,
}

impl BillingPeriod {
    /// Returns the period of the bill of `month`, if `contract` applies in it.
    pub fn new(month: Date, contract: &Contract) -> Option<Self> {
        let periods = list_bill_periods(contract, month);
        let (first, last) = periods.first().zip(periods.last())?;
        Some(Self {
            time_ms: first.period_ms.start..last.period_ms.end,
            time_zone: first.time_zone.clone(),
            contract: clip_timeline(contract, &(first.billed_ms.start..last.billed_ms.end)),
            subperiods: if periods.len() > 1 { periods } else { Vec::new() },
        })
    }

    pub fn to_range(&self) -> RangeParameters {
        build_range(&self.contract, &self.time_zone, None)
    }
}

/// Everything but the published hours that one period's charges depend on. An issued bill keeps a copy, so that later
/// changes of contracts and link settings cannot alter its samples.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BillingBasis {
    pub link: String,
    /// The whole billing period, for which the monthly prices apply.
    pub period_ms: Range<u64>,
    pub time_zone: String,
    /// Only the part within the period.
    pub contract: Contract,
    /// Only the selected links within the period.
    pub links: BilledLinks,
    pub as_of: u64,
    pub published_until_ms: u64,
    /// Replace `period_ms` for the prices if the bill has several periods. An issued bill stores its amounts instead,
    /// and its samples do not depend on these.
    #[serde(skip)]
    subperiods: Vec<ScheduledPeriod>,
    /// Only the selected links within the period. `None` in a stored bill: the version of its `links` has them.
    #[serde(skip)]
    pub restored_periods: Option<BTreeMap<String, Timeline<bool>>>,
}

/// The fields of [`LinkSettings`] that a bill stores. The others affect its samples only through published versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BilledLinks {
    pub version: u32,
    pub capacities: BTreeMap<String, Timeline<u64>>,
    pub groups: BTreeMap<String, GroupMembers>,
    pub outages: BTreeMap<String, Timeline<bool>>,
    pub inactive_periods: BTreeMap<String, Timeline<bool>>,
}

/// A part of a bill with one set of priced terms, in one period.
pub(super) struct PricedSegment<'a> {
    pub time_ms: Range<u64>,
    pub period_ms: &'a Range<u64>,
    pub terms: &'a ContractTerms,
}

impl BillingBasis {
    /// `context` has the current versions and link settings of the range of `period`.
    pub fn new(link: &str, period: BillingPeriod, context: &RangeContext) -> Result<Self, QueryError> {
        let selection = context.select_links(Some(link))?;
        let settings = &context.links;
        let time_ms = &context.range.time_ms;
        let members = selection
            .iter_periods(time_ms.clone())
            .flat_map(|(_, links)| links)
            .map(String::as_str)
            .collect();
        // The coverage of an interval depends on its distance from the link's life.
        let widened_ms = time_ms.start - INACTIVE_MARGIN_MS..time_ms.end + INACTIVE_MARGIN_MS;
        let mut inactive_periods = clip_timelines(&settings.inactive_periods, &members, &widened_ms);
        inactive_periods.retain(|member, _| !context.is_pending_member(link, member));
        let links = BilledLinks {
            version: settings.version,
            capacities: clip_timelines(&settings.capacities, &members, time_ms),
            groups: clip_timelines(&settings.groups, &[link].into(), time_ms),
            outages: clip_timelines(&settings.outages, &members, time_ms),
            inactive_periods,
        };
        Ok(Self {
            link: link.to_owned(),
            period_ms: period.time_ms,
            time_zone: period.time_zone,
            contract: period.contract,
            links,
            as_of: context.as_of,
            published_until_ms: context.published_ms.end,
            subperiods: period.subperiods,
            restored_periods: Some(clip_timelines(&settings.restored_periods, &members, time_ms)),
        })
    }

    pub fn list_segments(&self) -> Vec<PricedSegment<'_>> {
        let subperiods = self
            .subperiods
            .iter()
            .map(|period| (period.billed_ms.clone(), &period.period_ms));
        let periods = subperiods.chain(self.subperiods.is_empty().then_some((ALL_TIME_MS, &self.period_ms)));
        let segments = periods.flat_map(|(billed_ms, period_ms)| {
            let parts = merge_priced_periods(&self.contract, billed_ms).into_iter();
            parts.map(move |(time_ms, terms)| PricedSegment {
                time_ms,
                period_ms,
                terms,
            })
        });
        segments.collect()
    }

    /// Whether both give the same charges if their links have the same bytes. A capacity can make an interval partial.
    pub fn has_same_settings(&self, other: &Self) -> bool {
        let links = BilledLinks {
            version: self.links.version,
            ..other.links.clone()
        };
        *self
            == Self {
                links,
                as_of: self.as_of,
                ..other.clone()
            }
    }

    pub fn to_link_settings(&self) -> LinkSettings {
        let links = self.links.clone();
        LinkSettings {
            version: links.version,
            capacities: links.capacities,
            groups: links.groups,
            outages: links.outages,
            inactive_periods: links.inactive_periods,
            restored_periods: self.restored_periods.clone().unwrap_or_default(),
            ..LinkSettings::default()
        }
    }

    /// Returns the inactive periods without those outside the billed time.
    pub fn clip_inactive_periods(&self) -> BTreeMap<String, Timeline<bool>> {
        clip_timelines(
            &self.links.inactive_periods,
            &self.list_members(),
            &self.get_billed_ms(),
        )
    }

    pub fn has_restored_periods(&self) -> bool {
        self.restored_periods.iter().any(|periods| !periods.is_empty())
    }

    /// Returns the time with terms in which the link `name` is this link or a member of this group.
    pub fn find_member_ms(&self, name: &str) -> SequenceSet {
        let member_ms = match self.links.groups.get(&self.link) {
            Some(members) => (members.iter_periods(ALL_TIME_MS))
                .filter_map(|(time_ms, links)| links.contains(name).then_some(time_ms))
                .collect(),
            None => SequenceSet::from_iter((name == self.link).then_some(ALL_TIME_MS)),
        };
        let priced = self.contract.iter_periods(ALL_TIME_MS);
        member_ms.intersection(&priced.map(|(time_ms, _)| time_ms).collect())
    }

    pub fn get_billed_ms(&self) -> Range<u64> {
        find_bounds(&self.contract)
    }

    /// Returns the link itself, or the links that the group has at some time of the period.
    pub fn list_members(&self) -> BTreeSet<&str> {
        match self.links.groups.get(&self.link) {
            Some(members) => members
                .iter_periods(ALL_TIME_MS)
                .flat_map(|(_, links)| links)
                .map(String::as_str)
                .collect(),
            None => [self.link.as_str()].into(),
        }
    }

    /// Published versions never change, so this range always has the same samples.
    pub fn to_range(&self) -> RangeParameters {
        build_range(&self.contract, &self.time_zone, Some(self.as_of))
    }
}

/// Returns the time from the first to the last terms of `contract`, which is clipped to one period.
fn find_bounds(contract: &Contract) -> Range<u64> {
    let periods_ms = contract.iter_periods(ALL_TIME_MS).map(|(time_ms, _)| time_ms);
    periods_ms
        .reduce(|first_ms, last_ms| first_ms.start..last_ms.end)
        .expect("a billing period has terms")
}

fn build_range(contract: &Contract, time_zone: &str, as_of: Option<u64>) -> RangeParameters {
    let parameters = RangeParameters {
        time_zone: Some(time_zone.to_owned()),
        as_of,
        ..RangeParameters::default()
    };
    parameters.with_bounds(find_bounds(contract))
}

pub(crate) fn clip_timeline<T: Clone + Default + PartialEq>(
    timeline: &Timeline<T>,
    time_ms: &Range<u64>,
) -> Timeline<T> {
    let mut clipped = Timeline::default();
    timeline
        .iter_periods(time_ms.clone())
        .for_each(|(time_ms, value)| clipped.set_value(time_ms, value.clone()));
    clipped
}

pub(super) fn clip_timelines<T: Clone + Default + PartialEq>(
    timelines: &BTreeMap<String, Timeline<T>>,
    names: &BTreeSet<&str>,
    time_ms: &Range<u64>,
) -> BTreeMap<String, Timeline<T>> {
    let clipped = names
        .iter()
        .filter_map(|&name| Some((name.to_owned(), clip_timeline(timelines.get(name)?, time_ms))));
    clipped.filter(|(_, timeline)| !timeline.is_empty()).collect()
}
