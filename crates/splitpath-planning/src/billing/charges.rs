//! Turns the samples of a billing period into money.

use std::ops::Range;

use rust_decimal::Decimal;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down};
use splitpath_record::{Digest, Direction};
use splitpath_report::output::{compute_rate, format_variant};
use splitpath_report::range::{LinkSeries, QueryError, SampleRow, SampleSet};
use utoipa::ToSchema;

use super::contract::{ContractTerms, PriceTier};
use super::period::{BillingBasis, PricedSegment, clip_timeline};
use crate::money::{Amount, find_decimal_count, round_amount};

const BITS_PER_MEGABIT: u64 = 1_000_000;
const RATIO_DECIMAL_COUNT: u32 = 3;

/// What one link or group costs in one billing period.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Charges {
    pub currency: String,
    /// The sum of the rounded lines.
    pub total: Amount,
    /// Whether the period is published, and has no partial or unmeasured interval.
    pub is_complete: bool,
    pub is_estimate: bool,
    /// The number of the newest publication used.
    pub as_of: u64,
    /// Covers the time, coverage and bytes of every sample.
    pub samples_digest: String,
    /// One for each set of priced terms in the period.
    pub segments: Vec<ChargeSegment>,
}

/// The part of a period with one set of terms. It has its own percentile, and pays its share of the monthly prices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChargeSegment {
    pub from: String,
    /// Exclusive.
    pub to: String,
    pub terms: ContractTerms,
    /// The segment's share of the period is `interval_count / period_interval_count`.
    pub interval_count: u64,
    pub period_interval_count: u64,
    pub measured_sample_count: u64,
    pub partial_sample_count: u64,
    pub unmeasured_sample_count: u64,
    /// With framing. Null without samples, and then only the commit is charged.
    pub billable_bits_per_second: Option<i128>,
    /// With framing.
    pub in_bytes: i128,
    pub out_bytes: i128,
    /// The busier direction's bytes divided by the other's. Null if the other has none. If the ratio limit changes
    /// within the segment, this and `terms.max_ratio` are those of the part with the highest ratio for its limit.
    pub ratio: Option<Amount>,
    pub exceeds_max_ratio: bool,
    pub lines: Vec<ChargeLine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ChargeKind {
    Commit,
    /// A part of the billable rate above the commit.
    Burst,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChargeLine {
    pub kind: ChargeKind,
    /// Where the charged part of the rate starts.
    pub above_bits_per_second: i128,
    pub bits_per_second: i128,
    /// Per Mbit/s and month.
    pub price: Amount,
    pub amount: Amount,
}

/// Returns the charges, and the samples behind them with framing. `samples` must come from `basis`.
pub(super) fn compute_charges(
    basis: &BillingBasis,
    samples: &SampleSet,
) -> Result<(Charges, Vec<SampleRow>), QueryError> {
    let mut segments = Vec::<ChargeSegment>::new();
    let mut sample_rows = Vec::new();
    let mut is_estimate = false;
    for PricedSegment {
        time_ms,
        period_ms,
        terms,
    } in basis.list_segments()
    {
        let hours_ms = align_down(time_ms.start, HOUR_MS)..time_ms.end;
        is_estimate |= samples.estimated_hours_ms.range(hours_ms).next().is_some();
        let mut series = samples.sum_links(&clip_timeline(&samples.selection, &time_ms));
        if let Some(cause) = series.describe_missing_directions(terms.direction_rule) {
            return Err(QueryError(format!("{:?} cannot be billed: {cause}", basis.link)));
        }
        series.add_framing(terms.framing_bytes.into());
        sample_rows.extend(series.list_sample_rows(&samples.context, terms.missing));
        segments.push(compute_segment(basis, samples, time_ms, period_ms, terms, &series)?);
    }
    let currency = segments[0].terms.currency.clone();
    let total = segments
        .iter()
        .flat_map(|segment| &segment.lines)
        .map(|line| line.amount.0)
        .sum();
    let charges = Charges {
        total: round_amount(total, find_decimal_count(&currency)?),
        currency,
        is_complete: samples.coverage.unpublished_hours.is_empty()
            && segments
                .iter()
                .all(|segment| segment.partial_sample_count + segment.unmeasured_sample_count == 0),
        is_estimate,
        as_of: basis.as_of,
        samples_digest: compute_samples_digest(&sample_rows),
        segments,
    };
    Ok((charges, sample_rows))
}

/// Fails if framing bytes cannot be added. It is separate from [`compute_charges`], which must reproduce issued bills.
pub(super) fn check_packet_counts(basis: &BillingBasis, samples: &SampleSet) -> Result<(), QueryError> {
    (basis.list_segments().iter())
        .try_for_each(|segment| check_segment_packets(&basis.link, samples, &segment.time_ms, segment.terms))
}

pub(super) fn check_segment_packets(
    link: &str,
    samples: &SampleSet,
    time_ms: &Range<u64>,
    terms: &ContractTerms,
) -> Result<(), QueryError> {
    if terms.framing_bytes > 0
        && samples
            .sum_links(&clip_timeline(&samples.selection, time_ms))
            .lacks_packet_counts(0..samples.context.count_intervals())
    {
        return Err(QueryError(format!(
            "{link:?} cannot be billed: its contract adds {} bytes to each packet, but more than 0.1% of its bytes have no \
             packet count. Withdraw those records and send them with packet counts, or set --framing-bytes 0",
            terms.framing_bytes
        )));
    }
    Ok(())
}

fn compute_segment(
    basis: &BillingBasis,
    samples: &SampleSet,
    time_ms: Range<u64>,
    period_ms: &Range<u64>,
    terms: &ContractTerms,
    series: &LinkSeries,
) -> Result<ChargeSegment, QueryError> {
    let billable_bytes = series.find_billable_bytes(terms.direction_rule, terms.get_percentile(), terms.missing, false);
    let billable_rate = billable_bytes.map(|bytes| compute_rate(bytes, INTERVAL_MS));
    let [interval_count, period_interval_count] = [&time_ms, period_ms].map(count_intervals);
    let lines = compute_lines(terms, billable_rate, &time_ms, period_ms)?;
    let [in_bytes, out_bytes] =
        [Direction::In, Direction::Out].map(|direction| series.sum_bytes(direction, 0..series.coverage.len()));
    let check_part = |(part_ms, terms): (_, &Option<ContractTerms>)| {
        RatioCheck::new(
            series,
            samples.context.to_indexes(part_ms),
            terms.as_ref().and_then(|terms| terms.max_ratio),
        )
    };
    let checks = basis.contract.iter_periods(time_ms.clone()).map(check_part);
    let check = checks
        .filter(|check| check.limit.is_some())
        .max_by_key(|check| check.share_of_limit);
    let check = check.unwrap_or_else(|| check_part((time_ms.clone(), &None)));
    let counts = series.count_samples();
    Ok(ChargeSegment {
        from: samples.context.range.format_local_time(time_ms.start),
        to: samples.context.range.format_local_time(time_ms.end),
        terms: ContractTerms {
            max_ratio: check.limit,
            ..terms.clone()
        },
        interval_count,
        period_interval_count,
        measured_sample_count: counts.measured,
        partial_sample_count: counts.partial,
        unmeasured_sample_count: counts.unmeasured,
        billable_bits_per_second: billable_rate,
        in_bytes,
        out_bytes,
        ratio: check.ratio.map(|ratio| round_amount(ratio, RATIO_DECIMAL_COUNT)),
        exceeds_max_ratio: check.share_of_limit > Decimal::ONE,
        lines,
    })
}

fn count_intervals(time_ms: &Range<u64>) -> u64 {
    (time_ms.end - time_ms.start) / INTERVAL_MS
}

/// Returns what `billable_rate` costs in `time_ms`, if the prices are for `period_ms`.
pub(super) fn compute_lines(
    terms: &ContractTerms,
    billable_rate: Option<i128>,
    time_ms: &Range<u64>,
    period_ms: &Range<u64>,
) -> Result<Vec<ChargeLine>, QueryError> {
    let [interval_count, period_interval_count] = [time_ms, period_ms].map(count_intervals);
    let decimal_count = find_decimal_count(&terms.currency)?;
    let create_line = |(kind, rates, price): (ChargeKind, Range<i128>, Amount)| {
        // The division comes last, so that nothing is rounded before the line's amount.
        let rate_intervals =
            Decimal::try_from_i128_with_scale((rates.end - rates.start) * i128::from(interval_count), 0).ok()?;
        let amount = rate_intervals.checked_mul(price.0)? / Decimal::from(period_interval_count * BITS_PER_MEGABIT);
        let amount = round_amount(amount, decimal_count);
        Some(ChargeLine {
            kind,
            above_bits_per_second: rates.start,
            bits_per_second: rates.end - rates.start,
            price,
            amount,
        })
    };
    let lines = divide_rate(terms, billable_rate.unwrap_or(0))
        .map(create_line)
        .collect::<Option<_>>();
    lines.ok_or_else(|| {
        QueryError(format!(
            "the charge for {} bit/s exceeds 28 digits",
            billable_rate.unwrap_or(0)
        ))
    })
}

/// The traffic ratio of some intervals with one limit.
struct RatioCheck {
    ratio: Option<Decimal>,
    limit: Option<Amount>,
    /// Above 1 if the limit is exceeded.
    share_of_limit: Decimal,
}

impl RatioCheck {
    fn new(series: &LinkSeries, indexes: Range<usize>, limit: Option<Amount>) -> Self {
        let mut sums = [Direction::In, Direction::Out].map(|direction| series.sum_bytes(direction, indexes.clone()));
        sums.sort_unstable();
        let [other, busier] = sums.map(|bytes| Decimal::try_from_i128_with_scale(bytes, 0).unwrap_or(Decimal::MAX));
        let ratio = busier.checked_div(other);
        let share_of_limit = match limit {
            Some(limit) if !busier.is_zero() => ratio.map_or(Decimal::MAX, |ratio| ratio / limit.0),
            _ => Decimal::ZERO,
        };
        Self {
            ratio,
            limit,
            share_of_limit,
        }
    }
}

/// Divides `billable_rate`, or the commit if that is higher, into the bands that have one price each.
fn divide_rate(terms: &ContractTerms, billable_rate: i128) -> impl Iterator<Item = (ChargeKind, Range<i128>, Amount)> {
    let commit = i128::from(terms.commit_bits_per_second);
    let tiers = std::iter::once(PriceTier {
        above_bits_per_second: 0,
        price: terms.price,
    })
    .chain(terms.tiers.iter().copied());
    let ends = terms
        .tiers
        .iter()
        .map(|tier| i128::from(tier.above_bits_per_second))
        .chain([i128::MAX]);
    let bursts = tiers.zip(ends).map(move |(tier, end)| {
        (
            ChargeKind::Burst,
            commit.max(tier.above_bits_per_second.into())..end.min(billable_rate),
            tier.price,
        )
    });
    std::iter::once((ChargeKind::Commit, 0..commit, terms.price))
        .chain(bursts)
        .filter(|(_, rates, _)| !rates.is_empty())
}

/// Issued bills store this digest, so its input must never change.
fn compute_samples_digest(samples: &[SampleRow]) -> String {
    let format_sample = |SampleRow {
                             time,
                             coverage,
                             in_bytes,
                             out_bytes,
                             unknown_direction_bytes,
                             ..
                         }: &SampleRow| {
        format!(
            "{time},{},{in_bytes},{out_bytes},{unknown_direction_bytes}\n",
            format_variant(coverage)
        )
    };
    Digest::from_content(samples.iter().map(format_sample).collect::<String>().as_bytes()).to_string()
}
