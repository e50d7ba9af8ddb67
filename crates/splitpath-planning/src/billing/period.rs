//! Billing periods, and the settings that a period's charges depend on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use splitpath_record::time::format_time;
use splitpath_record::{ALL_TIME_MS, LinkSettings, Timeline};
use splitpath_report::range::{
    QueryError, RangeContext, RangeParameters, RangeQuery, SampleQuery, SampleSet, find_time_zone,
};

use super::contract::{Contract, ContractTerms};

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

/// Returns the terms at `time_ms` or, without any, the last earlier ones or else the first.
pub(super) fn find_nearest_terms(contract: &Contract, time_ms: u64) -> Option<&ContractTerms> {
    let period = contract
        .iter_periods(0..time_ms + 1)
        .last()
        .or_else(|| contract.iter_periods(ALL_TIME_MS).next());
    period.and_then(|(_, terms)| terms.as_ref())
}

/// Returns the start of the billing period that begins in `month`, and its zone. It depends only on the terms on the
/// first of that month, so consecutive periods meet even where the billing day or zone changes.
fn find_period_start(contract: &Contract, month: Date) -> Option<(u64, &str)> {
    let convert_to_ms =
        |day: Date, zone: &TimeZone| u64::try_from(zone.to_timestamp(day.into()).ok()?.as_millisecond()).ok();
    let terms = find_nearest_terms(
        contract,
        convert_to_ms(month.tomorrow().ok()?, &TimeZone::fixed(jiff::tz::offset(12)))?,
    )?;
    let day = month
        .with()
        .day(terms.billing_day.cast_signed().min(month.days_in_month()))
        .build()
        .ok()?;
    Some((
        convert_to_ms(day, &find_time_zone(Some(&terms.billing_zone)).ok()?)?,
        &terms.billing_zone,
    ))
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
    pub links: LinkSettings,
    pub as_of: u64,
    pub published_until_ms: u64,
}

impl BillingBasis {
    /// `resolve_context` returns the current versions and link settings of a range.
    pub fn new(
        link: &str,
        month: Date,
        contract: &Contract,
        resolve_context: impl FnOnce(&RangeParameters) -> Result<RangeContext, QueryError>,
    ) -> Result<Self, QueryError> {
        let create_error = || {
            QueryError(format!(
                "{link:?} has no contract in {}: see `splitpath contracts`",
                format_month(month)
            ))
        };
        let (start_ms, time_zone) = find_period_start(contract, month).ok_or_else(create_error)?;
        let (end_ms, _) = find_period_start(contract, month + 1.month()).ok_or_else(create_error)?;
        let period_ms = start_ms..end_ms;
        let contract = Some(clip_timeline(contract, &period_ms))
            .filter(|contract| !contract.is_empty())
            .ok_or_else(create_error)?;
        let context = resolve_context(&build_range(&contract, time_zone, None))?;
        let (selection, settings, time_ms) = (
            context.select_links(Some(link))?,
            &context.links,
            &context.range.time_ms,
        );
        let members = selection
            .iter_periods(time_ms.clone())
            .flat_map(|(_, links)| links)
            .map(String::as_str)
            .collect();
        let links = LinkSettings {
            version: settings.version,
            capacities: clip_timelines(&settings.capacities, &members, time_ms),
            groups: clip_timelines(&settings.groups, &[link].into(), time_ms),
            outages: clip_timelines(&settings.outages, &members, time_ms),
            inactive_periods: clip_timelines(&settings.inactive_periods, &members, time_ms),
        };
        let (link, time_zone) = (link.to_owned(), time_zone.to_owned());
        Ok(Self {
            link,
            period_ms,
            time_zone,
            contract,
            links,
            as_of: context.as_of,
            published_until_ms: context.published_ms.end,
        })
    }

    /// Whether both give the same charges for certain.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        *self
            == Self {
                links: LinkSettings {
                    version: self.links.version,
                    ..other.links.clone()
                },
                ..other.clone()
            }
    }

    pub fn to_query(&self) -> BasisQuery {
        BasisQuery {
            range: build_range(&self.contract, &self.time_zone, Some(self.as_of)),
            basis: self.clone(),
        }
    }
}

/// Returns the range from the first to the last terms of `contract`, which is clipped to one period.
fn build_range(contract: &Contract, time_zone: &str, as_of: Option<u64>) -> RangeParameters {
    let periods_ms = || contract.iter_periods(ALL_TIME_MS).map(|(time_ms, _)| time_ms);
    RangeParameters {
        from: periods_ms().next().map(|time_ms| format_time(time_ms.start)),
        to: periods_ms().last().map(|time_ms| format_time(time_ms.end)),
        time_zone: Some(time_zone.to_owned()),
        as_of,
        ..RangeParameters::default()
    }
}

pub(super) fn clip_timeline<T: Clone + Default + PartialEq>(
    timeline: &Timeline<T>,
    time_ms: &Range<u64>,
) -> Timeline<T> {
    let mut clipped = Timeline::default();
    timeline
        .iter_periods(time_ms.clone())
        .for_each(|(time_ms, value)| clipped.set_value(time_ms, value.clone()));
    clipped
}

fn clip_timelines<T: Clone + Default + PartialEq>(
    timelines: &BTreeMap<String, Timeline<T>>,
    names: &BTreeSet<&str>,
    time_ms: &Range<u64>,
) -> BTreeMap<String, Timeline<T>> {
    let clipped = names
        .iter()
        .filter_map(|&name| Some((name.to_owned(), clip_timeline(timelines.get(name)?, time_ms))));
    clipped.filter(|(_, timeline)| !timeline.is_empty()).collect()
}

/// Asks for the samples of a [`BillingBasis`]. Published versions never change, so the result is always the same.
pub(super) struct BasisQuery {
    range: RangeParameters,
    basis: BillingBasis,
}

impl RangeQuery for BasisQuery {
    type Output = SampleSet;
    type Aggregator = <SampleQuery as RangeQuery>::Aggregator;

    fn get_range(&self) -> &RangeParameters {
        &self.range
    }

    fn create_aggregator(self, mut context: RangeContext) -> Result<Self::Aggregator, QueryError> {
        (context.links, context.published_ms.end) = (self.basis.links.into(), self.basis.published_until_ms);
        SampleQuery {
            range: self.range,
            link: Some(self.basis.link),
            has_packets: true,
        }
        .create_aggregator(context)
    }
}
