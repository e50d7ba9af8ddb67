//! The statement: 95th percentile, utilisation and busy hour of each link and group of links.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Add;

use serde::{Deserialize, Serialize};
use splitpath_record::Direction;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use utoipa::{IntoParams, ToSchema};

use super::coverage::LinkFilter;
use super::series::{Series, count_discarded_samples};
use super::traffic::TrafficAggregator;
use super::{
    Aggregator, BusyHour, Coverage, Dimension, DirectionUsage, QueryError, RangeContext, RangeParameters, RangeQuery,
    TrafficOptions, TrafficRow, compute_rate,
};
use crate::output::compute_percent;
use crate::version::{CellSection, OutcomeSection, decode_section};
use crate::{ClassDetail, Dimensions, OutcomeBytes, SectionKind, SectionReader};

/// 256 MiB of samples: three years of 24 links in both directions.
const MAX_SAMPLE_COUNT: usize = 1 << 24;
/// In the order of their discriminants, which index [`LinkTraffic::series`].
const DIRECTIONS: [Direction; 3] = [Direction::Unknown, Direction::In, Direction::Out];
const SERIES_SECTION: SectionKind = SectionKind::Cells(Dimensions::new(true, true, ClassDetail::None));
const BYTE_DEFINITION: &str = "bytes as the taps count them, normally IP bytes without link-layer framing; \
                               a record that spans intervals is divided in proportion to time";

/// How the directions combine into the billable rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DirectionRule {
    /// The highest of the directions' separate 95th percentiles
    #[default]
    Max,
    /// The 95th percentile of each interval's highest direction
    MaxPerInterval,
    /// The 95th percentile of each interval's sum of all directions
    Sum,
    /// The 95th percentile of the inbound direction
    In,
    /// The 95th percentile of the outbound direction
    Out,
}

impl DirectionRule {
    /// The variant's help text, in lower case.
    fn format_description(self) -> String {
        let value = clap::ValueEnum::to_possible_value(&self).unwrap_or_default();
        value.get_help().map(ToString::to_string).unwrap_or_default().to_lowercase()
    }
}

/// The options of a statement.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Billing", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct StatementOptions {
    /// How the directions combine into the billable rate
    #[arg(long, value_enum, value_name = "RULE", default_value_t)]
    #[serde(default)]
    #[param(inline)]
    pub direction_rule: DirectionRule,
    /// Cover only this link or group of links
    #[arg(long)]
    pub link: Option<String>,
}

/// Asks for a [`Statement`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StatementQuery {
    pub range: RangeParameters,
    pub options: StatementOptions,
}

/// What transit is billed on, and what capacity is planned with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    pub direction_rule: DirectionRule,
    pub direction_rule_description: String,
    pub byte_definition: String,
    /// The number of published 5-minute intervals.
    pub sample_count: u64,
    /// The number of highest samples that the 95th percentile ignores.
    pub discarded_sample_count: u64,
    pub total_bytes: i128,
    /// The links, then the groups, then the total unless the statement covers one link or group.
    pub usage: Vec<LinkUsage>,
    /// The covered links' traffic by label and application.
    pub applications: Vec<TrafficRow>,
    pub range: Coverage,
}

/// What a row of a statement describes. The `link` rows sum to the total; groups can overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum UsageKind {
    Link,
    Group,
    Total,
}

/// The usage of one link, or of several links whose bytes are summed per interval first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkUsage {
    pub kind: UsageKind,
    pub name: String,
    pub links: Vec<String>,
    pub bytes: i128,
    /// The 95th percentile under the direction rule.
    pub billable_bits_per_second: i128,
    /// The exact bytes of the sample behind `billable_bits_per_second`.
    pub billable_sample_bytes: i128,
    pub inbound: DirectionUsage,
    pub outbound: DirectionUsage,
    /// Records without a direction. They count as a third direction.
    pub unknown_direction: DirectionUsage,
    pub busy_hour: Option<BusyHour>,
    /// In each direction. Null unless every link has a capacity.
    pub capacity_bits_per_second: Option<i128>,
    /// The highest direction's 95th percentile, as a percentage of the capacity.
    pub p95_utilisation_percent: Option<f64>,
    /// The highest 5-minute rate of any direction, as a percentage of the capacity.
    pub peak_utilisation_percent: Option<f64>,
    pub outcomes: OutcomeBytes,
}

impl RangeQuery for StatementQuery {
    type Output = Statement;
    type Aggregator = StatementAggregator;

    fn get_range(&self) -> &RangeParameters {
        &self.range
    }

    fn create_aggregator(self, context: RangeContext) -> Result<StatementAggregator, QueryError> {
        let group_by = vec![Dimension::Label, Dimension::Application];
        let traffic_options = TrafficOptions { group_by, link: self.options.link.clone(), ..TrafficOptions::default() };
        let link_filter = context.select_links(self.options.link.as_deref())?;
        let requested_link = self.options.link.iter().filter(|name| !context.links.groups.contains_key(*name));
        let known_links = context.links.capacities.keys().chain(context.links.groups.values().flatten());
        let listed_links = known_links.chain(requested_link).filter(|link| link_filter.contains(link));
        Ok(StatementAggregator {
            links: listed_links.map(|link| (link.clone(), LinkTraffic::default())).collect(),
            applications: TrafficAggregator::new(traffic_options, context.clone())?,
            sample_count: ((context.published_ms.end - context.published_ms.start) / INTERVAL_MS) as usize,
            options: self.options,
            link_filter,
            context,
        })
    }
}

#[derive(Default)]
struct LinkTraffic {
    series: [Series; DIRECTIONS.len()],
    outcomes: OutcomeBytes,
}

impl LinkTraffic {
    fn add_link(&mut self, other: &Self) {
        self.series.iter_mut().zip(&other.series).for_each(|(series, other)| series.combine_with(other, Add::add));
        self.outcomes += other.outcomes;
    }

    fn find_billable_bytes(&self, rule: DirectionRule) -> i128 {
        let combine_directions = |combine: fn(i128, i128) -> i128| {
            let mut combined = Series::default();
            self.series.iter().for_each(|series| combined.combine_with(series, combine));
            combined
        };
        match rule {
            DirectionRule::Max => self.series.iter().map(Series::find_p95_bytes).fold(0, Ord::max),
            DirectionRule::MaxPerInterval => combine_directions(Ord::max).find_p95_bytes(),
            DirectionRule::Sum => combine_directions(Add::add).find_p95_bytes(),
            DirectionRule::In => self.series[Direction::In as usize].find_p95_bytes(),
            DirectionRule::Out => self.series[Direction::Out as usize].find_p95_bytes(),
        }
    }

    fn find_busy_hour(&self, context: &RangeContext) -> Option<BusyHour> {
        let candidates = self.series.iter().zip(DIRECTIONS);
        let candidates = candidates.filter_map(|(series, direction)| Some((series.find_busy_hour()?, direction)));
        let ((bytes, index), direction) = candidates.max_by_key(|&((bytes, _), _)| bytes)?;
        let start = context.range.format_local_time(context.published_ms.start + index as u64 * INTERVAL_MS);
        Some(BusyHour { start, direction, bits_per_second: compute_rate(bytes, HOUR_MS) })
    }
}

pub struct StatementAggregator {
    options: StatementOptions,
    context: RangeContext,
    link_filter: LinkFilter,
    sample_count: usize,
    links: BTreeMap<String, LinkTraffic>,
    applications: TrafficAggregator,
}

impl StatementAggregator {
    fn is_over_limit(&self) -> bool {
        let series = self.links.values().flat_map(|link| &link.series);
        series.map(Series::count_stored_samples).sum::<usize>() > MAX_SAMPLE_COUNT
    }

    fn compute_usage(&self, kind: UsageKind, name: &str, links: &BTreeSet<String>) -> LinkUsage {
        let mut traffic = LinkTraffic::default();
        links.iter().for_each(|link| traffic.add_link(&self.links[link]));
        let usages @ [unknown_direction, inbound, outbound] = traffic.series.each_ref().map(Series::compute_usage);
        let capacities = links.iter().map(|link| self.context.links.capacities.get(link).copied().map(i128::from));
        let capacity = capacities.sum::<Option<i128>>().filter(|_| !links.is_empty());
        let compute_utilisation = |get_rate: fn(&DirectionUsage) -> i128| {
            Some(compute_percent(usages.iter().map(get_rate).fold(0, Ord::max), capacity?))
        };
        let billable_sample_bytes = traffic.find_billable_bytes(self.options.direction_rule);
        LinkUsage {
            kind,
            name: name.to_owned(),
            links: links.iter().cloned().collect(),
            bytes: usages.iter().map(|usage| usage.bytes).sum(),
            billable_bits_per_second: compute_rate(billable_sample_bytes, INTERVAL_MS),
            billable_sample_bytes,
            inbound,
            outbound,
            unknown_direction,
            busy_hour: traffic.find_busy_hour(&self.context),
            capacity_bits_per_second: capacity,
            p95_utilisation_percent: compute_utilisation(|usage| usage.p95_bits_per_second),
            peak_utilisation_percent: compute_utilisation(|usage| usage.peak_bits_per_second),
            outcomes: traffic.outcomes,
        }
    }

    fn list_usage(&self) -> Vec<LinkUsage> {
        let requested_name = self.options.link.as_ref();
        let links = self.links.keys().map(|link| self.compute_usage(UsageKind::Link, link, &[link.clone()].into()));
        let groups = self.context.links.groups.iter();
        let groups = groups.filter(|(name, _)| requested_name.is_none_or(|requested| requested == *name));
        let groups = groups.map(|(name, links)| self.compute_usage(UsageKind::Group, name, links));
        let compute_total = || self.compute_usage(UsageKind::Total, "all links", &self.links.keys().cloned().collect());
        links.chain(groups).chain(requested_name.is_none().then(compute_total)).collect()
    }
}

impl Aggregator for StatementAggregator {
    type Output = Statement;

    fn list_sections(&self, hour_start_ms: u64) -> Vec<SectionKind> {
        [vec![SectionKind::Outcomes, SERIES_SECTION], self.applications.list_sections(hour_start_ms)].concat()
    }

    fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        if self.is_over_limit() {
            return Ok(());
        }
        let (tap_names, table): CellSection = decode_section(version, SERIES_SECTION)?;
        let published_ms = &self.context.published_ms;
        let table = table.unpack_runs(|(interval, ..)| published_ms.contains(&interval.start_ms()))?;
        let (_, outcomes): OutcomeSection = decode_section(version, SectionKind::Outcomes)?;
        self.applications.add_version(version)?;

        let selected_taps = tap_names.into_iter().filter(|(_, name)| self.link_filter.contains(name));
        let tap_ids: BTreeMap<_, _> = selected_taps.map(|(tap, name)| (name, tap)).collect();
        for name in tap_ids.keys() {
            self.links.entry(name.clone()).or_default();
        }
        let mut links: BTreeMap<_, _> =
            self.links.iter_mut().filter_map(|(name, link)| Some((*tap_ids.get(name)?, link))).collect();
        for (key, counters) in table.cells {
            if let Some(link) = links.get_mut(&key.tap) {
                let index = ((key.interval.start_ms() - published_ms.start) / INTERVAL_MS) as usize;
                link.series[key.direction as usize].add_bytes(index, self.sample_count, counters.bytes);
            }
        }
        for (key, counters) in outcomes.iter().filter(|(key, _)| published_ms.contains(&key.interval.start_ms())) {
            if let Some(link) = links.get_mut(&key.tap) {
                link.outcomes.add_bytes(key.outcome, counters.bytes);
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<Statement, QueryError> {
        if self.is_over_limit() {
            return Err(QueryError(format!(
                "the statement exceeds the limit of {MAX_SAMPLE_COUNT} samples: use a shorter range or fewer links"
            )));
        }
        let usage = self.list_usage();
        let applications = self.applications.finish()?;
        Ok(Statement {
            direction_rule: self.options.direction_rule,
            direction_rule_description: self.options.direction_rule.format_description(),
            byte_definition: BYTE_DEFINITION.to_owned(),
            sample_count: self.sample_count as u64,
            discarded_sample_count: count_discarded_samples(self.sample_count) as u64,
            total_bytes: applications.total_bytes,
            usage,
            applications: applications.rows,
            range: applications.range,
        })
    }
}
