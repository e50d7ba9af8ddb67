//! Reads our side of a dispute from the archive.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_record::time::{DAY_MS, INTERVAL_MS, format_time};
use splitpath_report::output::parse_rate;
use splitpath_report::range::{DirectionRule, QueryError, RangeParameters, SampleQuery, find_time_zone};
use utoipa::IntoParams;

use super::analysis::{Dispute, DisputeInput};
use super::columns::ImportOptions;
use super::fit::MAX_SHIFT;
use super::import::{ImportedSamples, import_samples};
use crate::billing::{BillingStore, describe_bill_difference, find_covered_period};

const MAX_RANGE_DAYS: u64 = 370;
/// A smaller number without a unit was meant in Mbit/s or Gbit/s.
const MIN_UNITLESS_RATE: i128 = 1_000_000;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Dispute", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct DisputeOptions {
    /// The link or group that the file describes
    #[arg(long)]
    pub link: String,
    /// The rate on the peer's invoice, such as 103.2G, from which its direction rule is inferred. Default: the
    /// percentile of its samples
    #[arg(long, value_name = "RATE")]
    pub invoiced_rate: Option<String>,
    /// The peer's direction rule, in our directions. Default: the one that gives the invoiced rate, or ours
    #[arg(long, value_name = "RULE")]
    #[param(inline)]
    pub peer_direction_rule: Option<DirectionRule>,
}

/// Asks for a [`Dispute`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DisputeQuery {
    /// A missing bound is that of the file. Local times in the file are in this range's zone.
    pub range: RangeParameters,
    pub options: DisputeOptions,
    pub import: ImportOptions,
    /// The peer's CSV or xlsx file.
    pub content: Bytes,
}

define_query!(DisputeQuery => Dispute, compute_dispute, method = 433, timeout_seconds = 60);

async fn compute_dispute(
    archive: &Archive,
    DisputeQuery {
        mut range,
        options,
        import,
        content,
    }: DisputeQuery,
) -> Result<Dispute> {
    let invoiced_rate = options
        .invoiced_rate
        .as_deref()
        .map(parse_rate)
        .transpose()
        .map_err(QueryError)?
        .map(i128::from);
    ensure!(
        invoiced_rate.is_none_or(|rate| rate >= MIN_UNITLESS_RATE)
            || options
                .invoiced_rate
                .iter()
                .any(|text| text.contains(char::is_alphabetic)),
        QueryError("the invoiced rate needs a unit, as in 103.2G".to_owned())
    );
    let zone = find_time_zone(range.time_zone.as_deref())?;
    let cancellation = archive.get_cancellation_token();
    let ImportedSamples {
        samples: peer,
        wrap_interval_bytes,
    } = archive
        .run_blocking(move || import_samples(&content, &import, &zone, &cancellation))
        .await?;
    let file_ms = peer.keys().next().map_or(0, |first_ms| *first_ms)
        ..peer.keys().next_back().map_or(0, |last_ms| last_ms + INTERVAL_MS);
    let state = archive.synchronize_catalog().await?;
    let contract = BillingStore { archive, state: &state }
        .read_contract(&options.link)
        .await?;
    let file_ms = find_covered_period(&contract, range.time_zone.as_deref(), &file_ms).unwrap_or(file_ms);
    if !range.has_calendar_period() {
        range.from.get_or_insert_with(|| format_time(file_ms.start));
    }
    if range.month.is_some() {
        range = range.replace_last_month(archive.fetch_cluster_time_ms(&state, false).await?)?;
    }
    let time_ms = range.resolve_range(file_ms)?.time_ms;
    ensure!(
        time_ms.end - time_ms.start <= MAX_RANGE_DAYS * DAY_MS,
        QueryError(format!(
            "the range {} to {} exceeds the limit of {MAX_RANGE_DAYS} days for a dispute: choose one with --month",
            format_time(time_ms.start),
            format_time(time_ms.end)
        ))
    );
    let read_samples = |time_ms: Range<u64>| {
        archive.aggregate_range(SampleQuery {
            range: range.with_bounds(time_ms),
            link: Some(options.link.clone()),
            has_packets: true,
        })
    };
    let margin_ms = MAX_SHIFT.unsigned_abs() as u64 * INTERVAL_MS;
    let own = read_samples(time_ms.start - margin_ms..time_ms.end + margin_ms).await?;
    let mut coverage = read_samples(time_ms.clone()).await?.coverage;
    // Reproducing the dispute needs the versions of the margins too.
    coverage.as_of = own.coverage.as_of;
    let terms = contract
        .get_value(time_ms.start.midpoint(time_ms.end))
        .cloned()
        .flatten()
        .unwrap_or_default();
    let bill_note = describe_bill_difference(&options.link, &contract, &terms, &time_ms);
    let DisputeOptions {
        link,
        peer_direction_rule,
        ..
    } = options;
    let input = DisputeInput {
        link,
        terms,
        own,
        peer,
        wrap_interval_bytes,
        time_ms,
        coverage,
        invoiced_rate,
        peer_direction_rule,
    };
    let mut dispute = archive.run_blocking(move || input.analyze_dispute()).await?;
    dispute.notes.extend(bill_note);
    Ok(dispute)
}
