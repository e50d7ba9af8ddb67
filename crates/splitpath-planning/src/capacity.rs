//! Each link's weekly 95th percentile, its trend, its upgrade date, and the load on a group after one link fails.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_record::GroupMembers;
use splitpath_record::time::{DAY_MS, INTERVAL_MS};
use splitpath_report::output::{compute_percent, compute_rate, format_quantity};
use splitpath_report::range::{
    CapacityPeriod, Coverage, DirectionRule, LinkSeries, MissingRule, Percentile, QueryError, RangeParameters,
    SampleQuery, SampleSet, Step, UsageKind, find_time_zone, parse_time,
};
use utoipa::{IntoParams, ToSchema};

use crate::trend::{GrowthFit, GrowthModel, MIN_WEEK_COUNT};

const DEFAULT_THRESHOLD_PERCENT: u8 = 80;
const WEEK_MS: u64 = 7 * DAY_MS;
const YEAR_MS: u64 = 365 * DAY_MS;
/// A week with fewer samples may lack its busiest day.
const MIN_WEEK_SAMPLE_COUNT: u64 = WEEK_MS / INTERVAL_MS * 9 / 10;
const MAX_FORECAST_YEARS: u64 = 5;
const FORECAST_WEEK_COUNT: u64 = 53;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Capacity", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct CapacityOptions {
    /// Cover only this link or group of links
    #[arg(long)]
    pub link: Option<String>,
    /// The utilisation at which a link needs an upgrade. Default: 80
    #[arg(long, value_name = "PERCENT")]
    pub threshold: Option<u8>,
}

/// Asks for a [`CapacityPlan`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CapacityQuery {
    /// The history. Without a start, it is at most a year.
    pub range: RangeParameters,
    pub options: CapacityOptions,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CapacityPlan {
    pub link: Option<String>,
    pub threshold_percent: u8,
    /// The links, then the groups.
    pub outlooks: Vec<LinkOutlook>,
    pub range: Coverage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkOutlook {
    pub kind: UsageKind,
    pub name: String,
    /// At the end of the history.
    pub capacity_bits_per_second: Option<u64>,
    /// That of the last complete week or, without one, of the last week with samples.
    pub p95_bits_per_second: Option<i128>,
    pub utilisation_percent: Option<f64>,
    /// Null if there is too little history.
    pub trend: Option<Trend>,
    /// When the weekly 95th percentile reaches the threshold.
    pub upgrade: CrossingDates,
    /// Why there is no trend or date, and what else limits them.
    pub notes: Vec<String>,
    pub weeks: Vec<WeeklyRate>,
    /// For a group: one element for each current member.
    pub failures: Vec<FailureLoad>,
    /// The capacities of the history, and those of the next five years from which the dates follow. Oldest first.
    #[serde(with = "splitpath_record::since_v5")]
    pub capacity_periods: Vec<CapacityPeriod>,
}

/// The higher direction's 95th percentile in one ISO week.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WeeklyRate {
    pub start: String,
    pub p95_bits_per_second: Option<i128>,
    pub sample_count: u64,
    /// Whether at least 90% of the week's intervals are samples. Only such weeks enter the trend.
    pub is_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Trend {
    pub model: GrowthModel,
    /// Over the year after the history.
    pub growth_percent_per_year: f64,
    /// The weeks of the year after the history.
    pub forecast: Vec<ForecastRate>,
}

/// A future week's 95th percentile, with its 95% prediction bounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ForecastRate {
    pub start: String,
    pub low_bits_per_second: u64,
    pub bits_per_second: u64,
    pub high_bits_per_second: u64,
}

/// The days on which the upper bound, the trend and the lower bound reach a limit. Each is the end of the history if
/// that has already happened or the latest week is at the limit, and null if it does not happen within five years.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CrossingDates {
    pub earliest: Option<String>,
    pub expected: Option<String>,
    pub latest: Option<String>,
}

/// A group without one of its links, if the others share its traffic in proportion to their capacities.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailureLoad {
    pub failed_link: String,
    pub remaining_capacity_bits_per_second: Option<u64>,
    /// The group's `p95_bits_per_second` as a percentage of the remaining capacity.
    pub utilisation_percent: Option<f64>,
    /// When the group's weekly 95th percentile reaches all of the remaining capacity.
    pub overload: CrossingDates,
}

define_query!(CapacityQuery => CapacityPlan, compute_plan, method = 434, timeout_seconds = 120);

async fn compute_plan(archive: &Archive, CapacityQuery { mut range, options }: CapacityQuery) -> Result<CapacityPlan> {
    let threshold_percent = options.threshold.unwrap_or(DEFAULT_THRESHOLD_PERCENT);
    ensure!(
        (1..=100).contains(&threshold_percent),
        QueryError(format!("threshold must be 1 to 100, got {threshold_percent}"))
    );
    if range.from.is_none() && !range.has_calendar_period() {
        archive.synchronize_catalog().await?;
        if let Some(stored_ms) = archive.get_stored_range(range.as_of) {
            let zone = find_time_zone(range.time_zone.as_deref())?;
            let end_ms = range
                .to
                .as_ref()
                .map_or(Ok(stored_ms.end), |text| parse_time(text, &zone))?;
            range = range.with_bounds(stored_ms.start.max(end_ms.saturating_sub(YEAR_MS))..end_ms);
        }
    }
    let samples = archive
        .aggregate_range(SampleQuery {
            range,
            link: options.link.clone(),
            has_packets: false,
        })
        .await?;
    let build_plan = move || {
        let outlooks = CapacityPlanner {
            samples: &samples,
            threshold_percent,
        }
        .list_outlooks(options.link.as_deref());
        CapacityPlan {
            link: options.link,
            threshold_percent,
            outlooks,
            range: samples.coverage,
        }
    };
    Ok(archive.run_blocking(build_plan).await)
}

struct CapacityPlanner<'a> {
    samples: &'a SampleSet,
    threshold_percent: u8,
}

fn convert_to_days(time_ms: u64) -> f64 {
    time_ms as f64 / DAY_MS as f64
}

impl CapacityPlanner<'_> {
    fn list_outlooks(&self, requested_name: Option<&str>) -> Vec<LinkOutlook> {
        self.samples
            .iter_rows(requested_name)
            .map(|(kind, name, members)| self.compute_outlook(kind, name, &members))
            .collect()
    }

    /// The last moment of the history.
    fn get_present_ms(&self) -> u64 {
        self.samples.context.published_ms.end - 1
    }

    fn compute_outlook(&self, kind: UsageKind, name: &str, members: &GroupMembers) -> LinkOutlook {
        let context = &self.samples.context;
        let series = self.samples.sum_links(members);
        let present_ms = self.get_present_ms();
        let (weeks, points) = self.list_weeks(&series);
        let links = self.list_active_links(members, present_ms);
        let fit = GrowthFit::new(&points);
        let capacity = self.sum_capacities(&links, present_ms);
        let latest_week = weeks
            .iter()
            .filter(|week| week.sample_count > 0)
            .max_by_key(|week| week.is_complete);
        let rate = latest_week.and_then(|week| week.p95_bits_per_second);
        let compute_utilisation = |capacity: Option<u64>| Some(compute_percent(rate?, capacity?.into()));
        let failures = links.iter().filter(|_| kind == UsageKind::Group).map(|&failed_link| {
            let remaining: Vec<_> = links.iter().copied().filter(|&link| link != failed_link).collect();
            let capacity = self.sum_capacities(&remaining, present_ms);
            FailureLoad {
                failed_link: failed_link.clone(),
                remaining_capacity_bits_per_second: capacity.or(remaining.is_empty().then_some(0)),
                utilisation_percent: compute_utilisation(capacity),
                overload: self.find_crossing_dates(rate, fit.as_ref(), members, Some(failed_link), 100),
            }
        });
        let upgrade = self.find_crossing_dates(rate, fit.as_ref(), members, None, self.threshold_percent);
        let capacity_end = self
            .iter_future_capacities(members, None)
            .find(|(_, capacity)| capacity.is_none());
        let week_count = format_quantity(points.len() as u64, "complete week");
        let notes = [
            fit.is_none()
                .then(|| format!("too little history for a trend: {week_count} of the {MIN_WEEK_COUNT} needed")),
            capacity.is_none().then(|| {
                "no upgrade date without an active link with a capacity: see `splitpath links set-capacity`".to_owned()
            }),
            (fit.is_some() && capacity.is_some() && upgrade.expected.is_none()).then(|| {
                let percent = self.threshold_percent;
                match capacity_end {
                    Some((time_ms, _)) => format!(
                        "no upgrade date, because the capacity is unknown or has ended on {}",
                        self.format_date(time_ms)
                    ),
                    None => format!("the trend stays below {percent}% for {MAX_FORECAST_YEARS} years"),
                }
            }),
            (members.iter_periods(context.published_ms.clone()).count() > 1)
                .then(|| "the group's members changed during the history, which the trend takes for growth".to_owned()),
            series.describe_missing_directions(DirectionRule::Max).map(|_| {
                "bytes without a direction count in both directions, so the rates are upper bounds".to_owned()
            }),
        ];
        LinkOutlook {
            kind,
            name: name.to_owned(),
            capacity_bits_per_second: capacity,
            p95_bits_per_second: rate,
            utilisation_percent: compute_utilisation(capacity),
            trend: fit.as_ref().map(|fit| self.describe_trend(fit)),
            upgrade,
            notes: notes.into_iter().flatten().collect(),
            failures: failures.collect(),
            weeks,
            capacity_periods: self.list_capacity_periods(members),
        }
    }

    fn list_capacity_periods(&self, members: &GroupMembers) -> Vec<CapacityPeriod> {
        let context = &self.samples.context;
        let past = self.samples.sum_capacities(members).into_iter().enumerate();
        let past = past.map(|(index, capacity)| (context.get_start_ms(index), capacity));
        let future = (self.iter_future_capacities(members, None)).map(|(time_ms, capacity)| (time_ms + 1, capacity));
        let end_ms = context.published_ms.end + MAX_FORECAST_YEARS * YEAR_MS;
        let mut steps = Vec::from_iter(past.chain(future).chain([(end_ms, None)]));
        steps.dedup_by_key(|(_, capacity)| *capacity);
        let periods = steps
            .array_windows()
            .filter_map(|&[(start_ms, capacity), (end_ms, _)]| {
                Some(CapacityPeriod {
                    bits_per_second: capacity?,
                    from: context.range.format_local_time(start_ms),
                    to: context.range.format_local_time(end_ms),
                })
            });
        periods.collect()
    }

    /// Returns all weeks, and the middle and the rate of each complete one.
    fn list_weeks(&self, series: &LinkSeries) -> (Vec<WeeklyRate>, Vec<(f64, f64)>) {
        let context = &self.samples.context;
        let mut weeks = Vec::new();
        let mut points = Vec::new();
        let mut bounds_ms = context.range.list_period_starts(Some(Step::Week));
        bounds_ms.retain(|&start_ms| start_ms < context.published_ms.end);
        bounds_ms.push(context.published_ms.end);
        for &[start_ms, end_ms] in bounds_ms.array_windows() {
            let indexes = context
                .to_indexes(start_ms..end_ms)
                .filter(|&index| MissingRule::Exclude.is_sample(series.coverage[index]));
            let samples = indexes.map(|index| series.get_interval_bytes(index));
            let select_bytes = |direction: usize| {
                Percentile::P95.select_sample(samples.clone().map(|bytes| bytes[0] + bytes[direction]))
            };
            let rate = select_bytes(1)
                .max(select_bytes(2))
                .map(|bytes| compute_rate(bytes, INTERVAL_MS));
            let sample_count = samples.count() as u64;
            let is_complete = sample_count >= MIN_WEEK_SAMPLE_COUNT;
            points.extend(
                rate.filter(|_| is_complete)
                    .map(|rate| (convert_to_days(start_ms.midpoint(end_ms)), rate as f64)),
            );
            weeks.push(WeeklyRate {
                start: context.range.format_local_time(start_ms),
                p95_bits_per_second: rate,
                sample_count,
                is_complete,
            });
        }
        (weeks, points)
    }

    fn sum_capacities(&self, links: &[&String], time_ms: u64) -> Option<u64> {
        let capacities = links
            .iter()
            .map(|&link| self.samples.context.links.capacities.get(link)?.get_value(time_ms));
        capacities.sum::<Option<u64>>().filter(|&capacity| capacity > 0)
    }

    fn list_active_links<'a>(&self, members: &'a GroupMembers, time_ms: u64) -> Vec<&'a String> {
        let inactive_periods = &self.samples.context.links.inactive_periods;
        let is_active = |link: &&String| {
            inactive_periods
                .get(*link)
                .is_none_or(|periods| periods.get_value(time_ms).is_none())
        };
        members
            .get_value(time_ms)
            .into_iter()
            .flatten()
            .filter(is_active)
            .collect()
    }

    /// Returns the capacity without `failed_link` on each future day, with the changes that are already entered.
    fn iter_future_capacities(
        &self,
        members: &GroupMembers,
        failed_link: Option<&String>,
    ) -> impl Iterator<Item = (u64, Option<u64>)> {
        let present_ms = self.get_present_ms();
        let times_ms = (present_ms..present_ms + MAX_FORECAST_YEARS * YEAR_MS).step_by(DAY_MS as usize);
        times_ms.map(move |time_ms| {
            let mut links = self.list_active_links(members, time_ms);
            links.retain(|&link| Some(link) != failed_link);
            (time_ms, self.sum_capacities(&links, time_ms))
        })
    }

    fn format_date(&self, time_ms: u64) -> String {
        let time = self.samples.context.range.format_local_time(time_ms);
        time.split('T').next().unwrap_or_default().to_owned()
    }

    fn find_crossing_dates(
        &self,
        latest_rate: Option<i128>,
        fit: Option<&GrowthFit>,
        members: &GroupMembers,
        failed_link: Option<&String>,
        percent: u8,
    ) -> CrossingDates {
        let mut dates = [const { None }; 3];
        for (time_ms, capacity) in self.iter_future_capacities(members, failed_link) {
            let Some(capacity) = capacity else { continue };
            let predicted_rates = fit.map_or([0.0; 3], |fit| fit.predict_rates(convert_to_days(time_ms)));
            // The present rate is measured, so it needs no trend and has no bounds.
            let measured_rate = latest_rate.filter(|_| time_ms == self.get_present_ms()).unwrap_or(0);
            for (date, rate) in dates
                .iter_mut()
                .zip(predicted_rates.map(|rate| rate.max(measured_rate as f64)))
            {
                if date.is_none() && rate * 100.0 >= capacity as f64 * f64::from(percent) {
                    *date = Some(self.format_date(time_ms));
                }
            }
        }
        let [latest, expected, earliest] = dates;
        CrossingDates {
            earliest,
            expected,
            latest,
        }
    }

    fn describe_trend(&self, fit: &GrowthFit) -> Trend {
        let context = &self.samples.context;
        let present_ms = self.get_present_ms();
        let [now, next_year] =
            [present_ms, present_ms + YEAR_MS].map(|time_ms| fit.predict_rates(convert_to_days(time_ms))[1]);
        let forecast = (0..FORECAST_WEEK_COUNT).map(|week| {
            let start_ms = context.published_ms.end + week * WEEK_MS;
            let [low_bits_per_second, bits_per_second, high_bits_per_second] = fit
                .predict_rates(convert_to_days(start_ms + WEEK_MS / 2))
                .map(|rate| rate.round() as u64);
            ForecastRate {
                start: context.range.format_local_time(start_ms),
                low_bits_per_second,
                bits_per_second,
                high_bits_per_second,
            }
        });
        Trend {
            model: fit.get_model(),
            growth_percent_per_year: (next_year - now) * 100.0 / now.max(1.0),
            forecast: forecast.collect(),
        }
    }
}
