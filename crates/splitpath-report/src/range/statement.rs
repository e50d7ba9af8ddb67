//! The statement: 95th percentile, utilisation and busy hour of each link and group of links.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Direction, GroupMembers, TapId};
use utoipa::{IntoParams, ToSchema};

use super::samples::SampleAggregator;
use super::traffic::TrafficGroups;
use super::{
    Aggregator, Coverage, Dimension, DirectionRule, LinkSeries, MissingRule, Percentile, QueryError, RangeContext,
    RangeParameters, RangeQuery, SampleQuery, SampleRow, SampleSet, TrafficOptions, TrafficRow, UsageKind,
};
use crate::units::{compute_percent, compute_rate, describe_variant};
use crate::version::{OutcomeSection, decode_section};
use crate::{OutcomeBytes, SectionKind, SectionReader};

const DIRECTIONS: [Direction; 3] = [Direction::Unknown, Direction::In, Direction::Out];
const HOUR_INTERVAL_COUNT: usize = (HOUR_MS / INTERVAL_MS) as usize;
const BYTE_DEFINITION: &str = "bytes as the taps count them, normally IP bytes without link-layer framing; \
                               a record that spans intervals is divided in proportion to time";

/// How the billable rate treats bytes without a direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum UndirectedRule {
    /// Only the direction rule sum bills them. Above 0.1% of a link's bytes, the other rules give no rate
    #[default]
    SumOnly,
    /// They count as a third direction, which can bill inbound plus outbound traffic
    ThirdDirection,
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
    /// How the percentiles treat intervals without records
    #[arg(long, value_enum, value_name = "RULE", default_value_t)]
    #[serde(default)]
    #[param(inline)]
    pub missing: MissingRule,
    /// How the billable rate treats bytes without a direction
    #[arg(long, value_enum, value_name = "RULE", default_value_t)]
    #[serde(default)]
    #[param(inline)]
    pub undirected: UndirectedRule,
    /// Include the 5-minute samples of the link, the group or the total. An xlsx file always has them
    #[arg(long)]
    #[serde(default)]
    pub samples: bool,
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
    /// The link or group that the statement is limited to.
    pub link: Option<String>,
    pub missing: MissingRule,
    pub undirected: UndirectedRule,
    /// The number of samples in the percentiles of the last row of `usage`.
    pub sample_count: u64,
    /// The number of highest samples that the 95th percentile ignores.
    pub discarded_sample_count: u64,
    pub total_bytes: i128,
    /// The links, then the groups, then the total unless the statement covers one link or group.
    pub usage: Vec<LinkUsage>,
    /// The covered links' traffic by label and application.
    pub applications: Vec<TrafficRow>,
    /// The intervals of the last row of `usage`, if they were asked for.
    pub samples: Option<Vec<SampleRow>>,
    pub range: Coverage,
    /// Why the bill of a link or group with a contract can have another billable rate.
    pub bill_notes: Vec<String>,
    /// The time in which each link's flows were compared with its interface counters.
    #[serde(with = "splitpath_record::since_v5")]
    pub checked_periods: Vec<super::CheckedPeriod>,
}

/// The traffic of one direction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DirectionUsage {
    pub bytes: i128,
    /// The mean of the samples.
    pub mean_bits_per_second: i128,
    pub p95_bits_per_second: i128,
    /// The highest 5-minute rate.
    pub peak_bits_per_second: i128,
    /// The start of the first interval with that rate. Null without traffic.
    pub peak_time: Option<String>,
    /// The 95th percentile of each sample's rate as a percentage of the capacity at its time.
    pub p95_utilisation_percent: Option<f64>,
    pub peak_utilisation_percent: Option<f64>,
    /// The start of the first interval with that utilisation. After a change of capacity, it need not be `peak_time`.
    #[serde(with = "splitpath_record::since_v5")]
    pub peak_utilisation_time: Option<String>,
}

/// The 12 consecutive intervals in which one direction carried the most bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BusyHour {
    pub start: String,
    pub direction: Direction,
    pub bits_per_second: i128,
}

/// The usage of one link, or of several links whose bytes are summed per interval first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkUsage {
    pub kind: UsageKind,
    pub name: String,
    pub links: Vec<String>,
    pub bytes: i128,
    /// The 95th percentile under the direction rule. Null if `unbillable_reason` is not.
    pub billable_bits_per_second: Option<i128>,
    /// The exact bytes of the sample behind `billable_bits_per_second`.
    pub billable_sample_bytes: Option<i128>,
    /// The billable rate if unmeasured intervals count as samples without traffic.
    pub billable_with_missing_as_zero_bits_per_second: Option<i128>,
    /// Why there is no billable rate, and the remedy.
    pub unbillable_reason: Option<String>,
    /// Whether the whole range is published, and has no partial or unmeasured interval.
    pub is_complete: bool,
    pub measured_sample_count: u64,
    pub partial_sample_count: u64,
    pub unmeasured_sample_count: u64,
    /// The number of samples in the percentiles.
    pub sample_count: u64,
    pub discarded_sample_count: u64,
    pub inbound: DirectionUsage,
    pub outbound: DirectionUsage,
    /// Records without a direction.
    pub unknown_direction: DirectionUsage,
    pub busy_hour: Option<BusyHour>,
    /// In each direction, in the last interval in which every active link has one.
    pub capacity_bits_per_second: Option<i128>,
    /// The highest direction's `p95_utilisation_percent`.
    pub p95_utilisation_percent: Option<f64>,
    /// The highest direction's `peak_utilisation_percent`.
    pub peak_utilisation_percent: Option<f64>,
    pub outcomes: OutcomeBytes,
    /// The capacities that the utilisations refer to, oldest first.
    pub capacity_periods: Vec<CapacityPeriod>,
}

/// Consecutive published intervals with the same capacity in each direction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CapacityPeriod {
    pub from: String,
    /// Exclusive.
    pub to: String,
    pub bits_per_second: u64,
}

impl RangeQuery for StatementQuery {
    type Output = Statement;
    type Aggregator = StatementAggregator;
    const IS_STATEMENT: bool = true;

    fn get_range(&self) -> &RangeParameters {
        &self.range
    }

    fn create_aggregator(self, context: RangeContext) -> Result<StatementAggregator, QueryError> {
        let group_by = vec![Dimension::Label, Dimension::Application];
        let traffic_options = TrafficOptions {
            group_by,
            link: self.options.link.clone(),
            ..TrafficOptions::default()
        };
        let member_periods = context
            .links
            .groups
            .values()
            .flat_map(|members| context.iter_periods(Some(members)));
        let period_starts = member_periods
            .flat_map(|(indexes, _)| [indexes.start, indexes.end])
            .chain([0])
            .collect();
        let sample_query = SampleQuery {
            link: self.options.link.clone(),
            ..SampleQuery::default()
        };
        Ok(StatementAggregator {
            applications: TrafficGroups::new(traffic_options, &context),
            samples: sample_query.create_aggregator(context)?,
            options: self.options,
            period_starts,
            outcomes: BTreeMap::new(),
        })
    }
}

/// By tap and the first interval index of a period in which no group changes.
type PeriodOutcomes = BTreeMap<(TapId, usize), OutcomeBytes>;

pub struct StatementAggregator {
    options: StatementOptions,
    samples: SampleAggregator,
    applications: TrafficGroups,
    period_starts: BTreeSet<usize>,
    outcomes: PeriodOutcomes,
}

impl Aggregator for StatementAggregator {
    type Output = Statement;

    fn list_sections(&self, hour_start_ms: u64) -> Vec<SectionKind> {
        let applications = self.applications.find_section(&self.samples.collector, hour_start_ms);
        [
            self.samples.list_sections(hour_start_ms),
            vec![SectionKind::Outcomes, applications],
        ]
        .concat()
    }

    fn add_version<R: SectionReader>(&mut self, version: &R) -> Result<(), R::Error> {
        let (_, outcomes): OutcomeSection = decode_section(version, SectionKind::Outcomes)?;
        let cells = self.applications.read_cells(&self.samples.collector, version)?;
        self.samples.add_version(version)?;
        cells
            .into_iter()
            .for_each(|table| self.applications.add_cells(version.get_header().hour_start_ms, table));
        for (key, counters) in outcomes {
            let index = self
                .samples
                .collector
                .find_selected_index(key.tap, key.interval.start_ms());
            if let Some(&period_start) = index.and_then(|index| self.period_starts.range(..=index).next_back()) {
                self.outcomes
                    .entry((key.tap, period_start))
                    .or_default()
                    .add_bytes(key.outcome, counters.bytes);
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<Statement, QueryError> {
        let options = self.options;
        let samples = self.samples.finish()?;
        let usage = UsageInput {
            options: &options,
            samples: &samples,
            outcomes: &self.outcomes,
        }
        .list_usage();
        let list_samples = || {
            samples
                .sum_links(&samples.selection)
                .list_sample_rows(&samples.context, options.missing)
        };
        let sample_rows = options.samples.then(list_samples);
        // A statement is reproduced exactly, so its applications keep their mean over the whole published range.
        let applications = self
            .applications
            .finish(&samples.context, samples.coverage, |_, _| 0.0)?;
        Ok(Statement {
            direction_rule: options.direction_rule,
            direction_rule_description: describe_variant(&options.direction_rule),
            byte_definition: BYTE_DEFINITION.to_owned(),
            link: options.link,
            missing: options.missing,
            undirected: options.undirected,
            sample_count: usage.last().map_or(0, |usage| usage.sample_count),
            discarded_sample_count: usage.last().map_or(0, |usage| usage.discarded_sample_count),
            total_bytes: applications.total_bytes,
            usage,
            applications: applications.rows,
            samples: sample_rows,
            range: applications.range,
            bill_notes: Vec::new(),
            checked_periods: Vec::new(),
        })
    }
}

struct UsageInput<'a> {
    options: &'a StatementOptions,
    samples: &'a SampleSet,
    outcomes: &'a PeriodOutcomes,
}

impl UsageInput<'_> {
    fn list_usage(&self) -> Vec<LinkUsage> {
        let requested_name = self.options.link.as_deref();
        let total = requested_name
            .is_none()
            .then(|| (UsageKind::Total, "all links", self.samples.selection.clone()));
        self.samples
            .iter_rows(requested_name)
            .chain(total)
            .map(|(kind, name, members)| self.compute_usage(kind, name, &members))
            .collect()
    }

    fn compute_usage(&self, kind: UsageKind, name: &str, members: &GroupMembers) -> LinkUsage {
        let &StatementOptions {
            direction_rule,
            missing,
            undirected,
            ..
        } = self.options;
        let series = self.samples.sum_links(members);
        let capacities = self.samples.sum_capacities(members);
        let usages = DIRECTIONS.map(|direction| self.compute_direction_usage(&series, &capacities, direction));
        let find_highest =
            |get_percent: fn(&DirectionUsage) -> Option<f64>| usages.iter().filter_map(get_percent).reduce(f64::max);
        let has_third_direction = undirected == UndirectedRule::ThirdDirection;
        let direction_error = series
            .describe_missing_directions(direction_rule)
            .filter(|_| !has_third_direction);
        let [billable_sample_bytes, zero_filled_bytes] = [missing, MissingRule::Zero].map(|missing| {
            let bytes = series.find_billable_bytes(direction_rule, Percentile::P95, missing, has_third_direction);
            bytes.filter(|_| direction_error.is_none())
        });
        let counts = series.count_samples();
        let sample_count = series.iter_sample_indexes(missing).count();
        let [unknown_direction, inbound, outbound] = usages.clone();
        LinkUsage {
            kind,
            name: name.to_owned(),
            links: series.links.iter().cloned().collect(),
            bytes: usages.iter().map(|usage| usage.bytes).sum(),
            billable_bits_per_second: billable_sample_bytes.map(|bytes| compute_rate(bytes, INTERVAL_MS)),
            billable_sample_bytes,
            billable_with_missing_as_zero_bits_per_second: zero_filled_bytes
                .map(|bytes| compute_rate(bytes, INTERVAL_MS)),
            unbillable_reason: direction_error
                .or_else(|| (sample_count == 0).then(|| "no interval of the range is measured".to_owned())),
            is_complete: self.samples.coverage.unpublished_hours.is_empty() && counts.partial + counts.unmeasured == 0,
            measured_sample_count: counts.measured,
            partial_sample_count: counts.partial,
            unmeasured_sample_count: counts.unmeasured,
            sample_count: sample_count as u64,
            discarded_sample_count: Percentile::P95.count_discarded(sample_count) as u64,
            inbound,
            outbound,
            unknown_direction,
            busy_hour: self.find_busy_hour(&series),
            capacity_bits_per_second: capacities.iter().rev().find_map(|capacity| capacity.map(i128::from)),
            p95_utilisation_percent: find_highest(|usage| usage.p95_utilisation_percent),
            peak_utilisation_percent: find_highest(|usage| usage.peak_utilisation_percent),
            outcomes: self.sum_outcomes(members),
            capacity_periods: self.list_capacity_periods(&capacities),
        }
    }

    fn list_capacity_periods(&self, capacities: &[Option<u64>]) -> Vec<CapacityPeriod> {
        let mut end_index = 0;
        let periods = capacities.chunk_by(Option::eq).filter_map(|run| {
            end_index += run.len();
            let [from, to] = [end_index - run.len(), end_index].map(|index| self.samples.context.format_start(index));
            Some(CapacityPeriod {
                from,
                to,
                bits_per_second: run[0]?,
            })
        });
        periods.collect()
    }

    fn compute_direction_usage(
        &self,
        series: &LinkSeries,
        capacities: &[Option<u64>],
        direction: Direction,
    ) -> DirectionUsage {
        let get_bytes = |index| series.get_bytes(direction, index);
        let all_indexes = 0..capacities.len();
        let sample_indexes = series.iter_sample_indexes(self.options.missing);
        let peak_index = all_indexes
            .clone()
            .rev()
            .max_by_key(|&index| get_bytes(index))
            .filter(|&index| get_bytes(index) > 0);
        let compute_utilisation = |index: usize| {
            capacities[index]
                .map(|capacity| compute_percent(compute_rate(get_bytes(index), INTERVAL_MS), capacity.into()))
        };
        let utilisations: Vec<_> = sample_indexes.clone().filter_map(compute_utilisation).collect();
        let peak_utilisation = (sample_indexes.clone())
            .filter_map(|index| Some((compute_utilisation(index)?, index)))
            .reduce(|peak, next| if next.0 > peak.0 { next } else { peak });
        let samples = sample_indexes.map(get_bytes);
        DirectionUsage {
            bytes: series.sum_bytes(direction, all_indexes),
            mean_bits_per_second: compute_rate(samples.clone().sum(), samples.clone().count() as u64 * INTERVAL_MS),
            p95_bits_per_second: compute_rate(Percentile::P95.select_sample(samples).unwrap_or(0), INTERVAL_MS),
            peak_bits_per_second: compute_rate(peak_index.map_or(0, get_bytes), INTERVAL_MS),
            peak_time: peak_index.map(|index| self.samples.context.format_start(index)),
            p95_utilisation_percent: Percentile::P95.select_sample(utilisations.into_iter()),
            peak_utilisation_percent: peak_utilisation.map(|(percent, _)| percent),
            peak_utilisation_time: (peak_utilisation.filter(|&(_, index)| get_bytes(index) > 0))
                .map(|(_, index)| self.samples.context.format_start(index)),
        }
    }

    /// Returns the earliest busiest hour, if the range has an hour and some traffic.
    fn find_busy_hour(&self, series: &LinkSeries) -> Option<BusyHour> {
        let start_indexes = 0..=series.coverage.len().checked_sub(HOUR_INTERVAL_COUNT)?;
        let windows = DIRECTIONS.into_iter().flat_map(|direction| {
            let sum_hour = move |index| {
                (
                    series.sum_bytes(direction, index..index + HOUR_INTERVAL_COUNT),
                    direction,
                    index,
                )
            };
            start_indexes.clone().rev().map(sum_hour)
        });
        let (bytes, direction, index) = windows
            .max_by_key(|&(bytes, ..)| bytes)
            .filter(|&(bytes, ..)| bytes > 0)?;
        Some(BusyHour {
            start: self.samples.context.format_start(index),
            direction,
            bits_per_second: compute_rate(bytes, HOUR_MS),
        })
    }

    fn sum_outcomes(&self, members: &GroupMembers) -> OutcomeBytes {
        let context = &self.samples.context;
        let mut sum = OutcomeBytes::default();
        for ((tap, index), outcomes) in self.outcomes {
            if members
                .get_value(context.get_start_ms(*index))
                .is_some_and(|links| links.contains(&context.taps[tap].name))
            {
                sum += *outcomes;
            }
        }
        sum
    }
}
