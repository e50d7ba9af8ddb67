//! What a link's bill would be if some of a network's traffic took another path.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use rust_decimal::Decimal;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_record::Direction;
use splitpath_record::time::INTERVAL_MS;
use splitpath_report::output::compute_rate;
use splitpath_report::range::{
    Coverage, Dimension, LinkSeries, NetworkSampleQuery, NetworkSamples, NetworkSeries, QueryError, RangeParameters,
    RemoteAs, SampleQuery, SampleSet, TrafficOptions, TrafficQuery,
};
use utoipa::{IntoParams, ToSchema};

use super::charges::{check_segment_packets, compute_lines};
use super::contract::{Contract, ContractTerms};
use super::period::{clip_timeline, iter_months, merge_priced_periods};
use super::schedule::list_bill_periods;
use super::store::BillingStore;
use crate::money::{Amount, find_decimal_count, round_amount};

const DEFAULT_NETWORK_COUNT: u16 = 50;
/// The offloaded share is a whole number of these parts, so that it is exact.
const SHARE_PARTS: i128 = 10_000;

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct SavingsOptions {
    /// A link or group with a contract
    #[arg(long)]
    pub link: String,
    /// The network whose traffic would leave the link. Default: each of the largest ones in turn, ranked by the amount
    #[arg(long, value_name = "AS")]
    #[param(value_type = Option<String>)]
    pub remote_as: Option<RemoteAs>,
    /// The share of its traffic that would leave, in each interval and direction. Default: 100
    #[arg(long, value_name = "P")]
    #[param(value_type = Option<String>)]
    pub offload_percent: Option<Amount>,
    /// How many of the largest networks are ranked. Default: 50
    #[arg(long, value_name = "COUNT", conflicts_with = "remote_as")]
    pub top: Option<u16>,
}

/// Asks for [`Savings`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavingsQuery {
    pub range: RangeParameters,
    pub options: SavingsOptions,
}

define_query!(SavingsQuery => Savings, compute_savings, method = 480, timeout_seconds = 120);

/// What a link costs in a range with and without some traffic. The range pays its share of the monthly prices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Savings {
    pub link: String,
    pub currency: String,
    pub offload_percent: Amount,
    /// In bit/s, with framing. With several billing periods or terms, it is the mean of theirs over time.
    pub billable_before: i128,
    pub amount_before: Amount,
    /// This and the next three fields are those of the first of `networks`.
    pub billable_after: i128,
    pub amount_saved: Amount,
    pub is_exact: bool,
    pub bounds: Option<SavingBounds>,
    /// By descending `amount_saved`. The amounts of several networks do not add up.
    pub networks: Vec<NetworkSaving>,
    pub range: Coverage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NetworkSaving {
    pub remote_as: u32,
    pub remote_as_name: Option<Arc<str>>,
    /// All its traffic on the link, in the hours that list it.
    pub bytes: i128,
    pub billable_before: i128,
    pub billable_after: i128,
    pub amount_saved: Amount,
    /// False if some hour does not list the network. The other fields then assume that it had no traffic there.
    pub is_exact: bool,
    /// Null if `is_exact`.
    pub bounds: Option<SavingBounds>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SavingBounds {
    pub min_billable_after: i128,
    pub max_billable_after: i128,
    pub min_amount_saved: Amount,
    pub max_amount_saved: Amount,
}

/// A part of the range with one billing period and one set of priced terms. It has its own percentile.
struct Segment {
    time_ms: Range<u64>,
    period_ms: Range<u64>,
    terms: ContractTerms,
    indexes: Range<usize>,
    /// With framing.
    series: LinkSeries,
}

/// A billable rate and its price.
#[derive(Clone, Copy)]
struct Cost {
    bits_per_second: i128,
    amount: Decimal,
}

async fn compute_savings(archive: &Archive, SavingsQuery { range, options }: SavingsQuery) -> Result<Savings> {
    let offload_percent = options.offload_percent.unwrap_or(Amount(Decimal::ONE_HUNDRED));
    ensure!(
        (Decimal::ZERO..=Decimal::ONE_HUNDRED).contains(&offload_percent.0)
            && offload_percent.0.normalize().scale() <= 2,
        QueryError(format!(
            "offload_percent must be 0 to 100 with at most two decimals, got {offload_percent}"
        ))
    );
    ensure!(
        options.top.is_none_or(|top| top > 0 && options.remote_as.is_none()),
        QueryError("top must be at least 1, and cannot be combined with remote_as".to_owned())
    );
    let link = options.link.clone();
    let state = archive.synchronize_catalog().await?;
    ensure!(
        state.cluster_version >= 5,
        QueryError("savings needs cluster version 5; run `splitpath nodes finish-upgrade` first".to_owned())
    );
    let contract = BillingStore { archive, state: &state }.read_contract(&link).await?;
    let sample_query = SampleQuery {
        range: range.clone(),
        link: Some(link.clone()),
        has_packets: true,
    };
    let samples = archive.aggregate_range(sample_query).await?;
    let range = RangeParameters {
        as_of: Some(samples.coverage.as_of),
        links_version: Some(samples.coverage.links_version),
        ..range.with_bounds(samples.context.range.time_ms.clone())
    };
    let (samples, segments) = {
        let link = link.clone();
        let divide_range = move || list_segments(&link, &contract, &samples).map(|segments| (samples, segments));
        archive.run_blocking(divide_range).await?
    };
    let numbers = select_networks(archive, range.clone(), &options).await?;
    let network_query = NetworkSampleQuery {
        range,
        link: link.clone(),
        networks: numbers.clone(),
    };
    let network_samples = archive.aggregate_range(network_query).await?;
    let names = archive.load_network_names().await?;
    let compute_result = move || {
        let currency = segments[0].terms.currency.clone();
        let decimal_count = find_decimal_count(&currency)?;
        let share_parts = i128::try_from(offload_percent.0 * Decimal::ONE_HUNDRED).expect("it is at most 10,000");
        let before = compute_cost(&segments, |_, _| {})?;
        let mut networks = Vec::new();
        for (&remote_as, series) in numbers.iter().zip(&network_samples.networks) {
            let compute_after = |unlisted| {
                let after = compute_cost(&segments, |segment, output| {
                    subtract_network(segment, series, unlisted, share_parts, output);
                })?;
                Ok::<_, QueryError>((
                    after.bits_per_second,
                    round_amount(before.amount - after.amount, decimal_count),
                ))
            };
            let (billable_after, amount_saved) = compute_after(None)?;
            let is_exact = series.unlisted_hours.is_empty();
            let best_case = (!is_exact).then(|| compute_after(Some(&network_samples))).transpose()?;
            let all_indexes = 0..series.listed.coverage.len();
            networks.push(NetworkSaving {
                remote_as,
                remote_as_name: names.get(&remote_as).cloned(),
                bytes: DIRECTIONS
                    .map(|direction| series.listed.sum_bytes(direction, all_indexes.clone()))
                    .iter()
                    .sum(),
                billable_before: before.bits_per_second,
                billable_after,
                amount_saved,
                is_exact,
                bounds: best_case.map(|(min_billable_after, max_amount_saved)| SavingBounds {
                    min_billable_after,
                    max_billable_after: billable_after,
                    min_amount_saved: amount_saved,
                    max_amount_saved,
                }),
            });
        }
        networks.sort_by_key(|row| {
            (
                Reverse(row.amount_saved),
                row.billable_after,
                Reverse(row.bytes),
                row.remote_as,
            )
        });
        let mut coverage = samples.coverage;
        if network_samples.unknown_hour_count > 0 {
            coverage.notes.push(format!(
                "No traffic of this link has a remote AS in {} of the hours, so the amounts can be too low. \
                 `splitpath networks import --from` applies a table to the past.",
                network_samples.unknown_hour_count
            ));
        }
        let first = networks.first();
        anyhow::Ok(Savings {
            link,
            currency,
            offload_percent,
            billable_before: before.bits_per_second,
            amount_before: round_amount(before.amount, decimal_count),
            billable_after: first.map_or(before.bits_per_second, |row| row.billable_after),
            amount_saved: first.map_or(round_amount(Decimal::ZERO, decimal_count), |row| row.amount_saved),
            is_exact: first.is_none_or(|row| row.is_exact),
            bounds: first.and_then(|row| row.bounds),
            networks,
            range: coverage,
        })
    };
    archive.run_blocking(compute_result).await
}

/// Returns the requested network, or else the largest ones of the link.
async fn select_networks(archive: &Archive, range: RangeParameters, options: &SavingsOptions) -> Result<Vec<u32>> {
    match options.remote_as {
        Some(RemoteAs::Number(number)) => return Ok(vec![number]),
        Some(other) => bail!(QueryError(format!("remote_as must be an AS number, got {other}"))),
        None => {}
    }
    let options = TrafficOptions {
        group_by: vec![Dimension::RemoteAs],
        link: Some(options.link.clone()),
        top: Some(options.top.unwrap_or(DEFAULT_NETWORK_COUNT)),
        ..TrafficOptions::default()
    };
    let rows = archive.aggregate_range(TrafficQuery { range, options }).await?.rows;
    let numbers = rows.into_iter().filter_map(|row| match row.remote_as {
        Some(RemoteAs::Number(number)) => Some(number),
        _ => None,
    });
    Ok(numbers.collect())
}

/// Returns at least one segment. All have one currency.
fn list_segments(link: &str, contract: &Contract, samples: &SampleSet) -> Result<Vec<Segment>, QueryError> {
    let range_ms = &samples.context.range.time_ms;
    let mut segments = Vec::<Segment>::new();
    for period in iter_months(range_ms).flat_map(|month| list_bill_periods(contract, month)) {
        let billed_ms = period.billed_ms.start.max(range_ms.start)..period.billed_ms.end.min(range_ms.end);
        if billed_ms.is_empty() {
            continue;
        }
        for (time_ms, terms) in merge_priced_periods(contract, billed_ms) {
            let mut series = samples.sum_links(&clip_timeline(&samples.selection, &time_ms));
            if let Some(cause) = series.describe_missing_directions(terms.direction_rule) {
                return Err(QueryError(format!("{link:?} cannot be billed: {cause}")));
            }
            if let Some(first) = segments.first().filter(|first| first.terms.currency != terms.currency) {
                return Err(QueryError(format!(
                    "the contract of {link:?} changes from {} to {} in this range",
                    first.terms.currency, terms.currency
                )));
            }
            check_segment_packets(link, samples, &time_ms, terms)?;
            series.add_framing(terms.framing_bytes.into());
            segments.push(Segment {
                indexes: samples.context.to_indexes(time_ms.clone()),
                time_ms,
                period_ms: period.period_ms.clone(),
                terms: terms.clone(),
                series,
            });
        }
    }
    if segments.is_empty() {
        return Err(QueryError(format!(
            "{link:?} has no contract in this range: see `splitpath contracts`"
        )));
    }
    Ok(segments)
}

/// Returns the cost of all `segments` after `change_series`. A segment without samples has no part in the mean rate.
fn compute_cost(segments: &[Segment], change_series: impl Fn(&Segment, &mut LinkSeries)) -> Result<Cost, QueryError> {
    let (mut weighted_rate, mut duration_ms, mut amount) = (0, 0, Decimal::ZERO);
    for segment @ Segment { time_ms, terms, .. } in segments {
        let mut series = segment.series.clone();
        change_series(segment, &mut series);
        let byte_count = series.find_billable_bytes(terms.direction_rule, terms.get_percentile(), terms.missing, false);
        let rate = byte_count.map(|byte_count| compute_rate(byte_count, INTERVAL_MS));
        let lines = compute_lines(terms, rate, time_ms, &segment.period_ms)?;
        amount += lines.iter().map(|line| line.amount.0).sum::<Decimal>();
        if let Some(rate) = rate {
            weighted_rate += rate * i128::from(time_ms.end - time_ms.start);
            duration_ms += i128::from(time_ms.end - time_ms.start);
        }
    }
    Ok(Cost {
        bits_per_second: weighted_rate / duration_ms.max(1),
        amount,
    })
}

/// Traffic without a direction has no remote AS.
const DIRECTIONS: [Direction; 2] = [Direction::In, Direction::Out];

/// Subtracts `share_parts` of `network` from `output`, rounded down. With `samples`, the network has as much as it can
/// in each interval of the hours that do not list it.
fn subtract_network(
    segment: &Segment,
    network: &NetworkSeries,
    samples: Option<&NetworkSamples>,
    share_parts: i128,
    output: &mut LinkSeries,
) {
    let framing_bytes = i128::from(segment.terms.framing_bytes);
    let mut subtract_intervals = |series: &LinkSeries, indexes: Range<usize>, max_bytes: i128| {
        for index in indexes.filter(|index| segment.indexes.contains(index)) {
            for direction in DIRECTIONS {
                let byte_count = series.get_bytes(direction, index).min(max_bytes)
                    + framing_bytes * series.get_packets(direction, index);
                output.add_traffic(direction, index, -(byte_count * share_parts / SHARE_PARTS), 0);
            }
        }
    };
    subtract_intervals(&network.listed, segment.indexes.clone(), i128::MAX);
    if let Some(samples) = samples {
        for (indexes, max_bytes) in &network.unlisted_hours {
            subtract_intervals(&samples.unlisted, indexes.clone(), *max_bytes);
        }
    }
}
