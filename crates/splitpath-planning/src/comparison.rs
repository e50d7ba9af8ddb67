//! Compares two periods, and ranks the applications and links by how much their mean rates moved.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures::future::try_join;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_record::time::INTERVAL_MS;
use splitpath_report::output::{compute_percent, compute_rate};
use splitpath_report::range::{
    Coverage, Dimension, LinkUsage, QueryError, RangeParameters, Statement, StatementOptions, StatementQuery,
    TrafficOptions, TrafficQuery, UsageKind,
};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(next_help_heading = "Comparison", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct ComparisonOptions {
    /// The period to compare with: a day, week, month or year such as 2026-12, or FROM/TO. Default: the one before the
    /// range
    #[arg(long, value_name = "PERIOD")]
    pub baseline: Option<String>,
    /// Cover only this link or group of links
    #[arg(long)]
    pub link: Option<String>,
}

/// Asks for a [`Comparison`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ComparisonQuery {
    pub range: RangeParameters,
    pub options: ComparisonOptions,
}

/// What changed from a baseline period to a range. Each list descends by the size of the change in the mean rate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Comparison {
    pub link: Option<String>,
    pub total: RateChange,
    pub applications: Vec<RateChange>,
    pub labels: Vec<RateChange>,
    pub links: Vec<RateChange>,
    pub baseline: Coverage,
    pub range: Coverage,
}

/// Mean rates, of all directions together, make periods of different lengths comparable.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RateChange {
    pub name: String,
    /// The label of an application.
    pub label: Option<String>,
    pub baseline_bytes: i128,
    pub bytes: i128,
    pub baseline_bits_per_second: i128,
    pub bits_per_second: i128,
    pub change_bits_per_second: i128,
    /// Null if the baseline rate is 0.
    pub change_percent: Option<f64>,
}

define_query!(ComparisonQuery => Comparison, compare_periods, method = 435, timeout_seconds = 120);

async fn compare_periods(archive: &Archive, ComparisonQuery { range, options }: ComparisonQuery) -> Result<Comparison> {
    let state = archive.synchronize_pending_changes().await?;
    let baseline_range = match &options.baseline {
        Some(period) => range.with_period(period),
        None => range.with_bounds(range.find_preceding_ms(&archive.resolve_context(&state, &range)?.range)?),
    };
    let read_period = async |range: RangeParameters| {
        let interval_count = archive.resolve_context(&state, &range)?.count_intervals() as u64;
        // Both periods and their interval counts must come from the same publications.
        let range = RangeParameters {
            as_of: range.as_of.or(Some(state.get_publication_number())),
            is_latest: range.as_of.is_none(),
            ..range
        };
        let options = StatementOptions {
            link: options.link.clone(),
            ..StatementOptions::default()
        };
        let statement = archive
            .aggregate_range(StatementQuery {
                range: range.clone(),
                options,
            })
            .await?;
        if statement.range.measured_sample_count + statement.range.partial_sample_count == 0 {
            let period = statement.range.format_period();
            bail!(QueryError(format!(
                "no interval is measured from {period}, so it cannot be compared"
            )));
        }
        Ok((range, statement, interval_count))
    };
    let (baseline, current) = try_join(read_period(baseline_range), read_period(range)).await?;
    // A link without a sample has no mean that could fill its unmeasured intervals.
    // If it is inactive for most of the period, its rate of 0 is the better result.
    let unmeasured = [&baseline, &current]
        .into_iter()
        .flat_map(|(_, statement, interval_count)| {
            iter_link_usages(statement)
                .filter(|usage| usage.sample_count == 0 && 2 * usage.unmeasured_sample_count > *interval_count)
        });
    let omitted_links: BTreeSet<_> = unmeasured.map(|usage| usage.name.clone()).collect();
    let compute_rates = async |(range, mut statement, interval_count): (_, Statement, _)| {
        if statement.range.unmeasured_sample_count > 0 || !omitted_links.is_empty() {
            let options = TrafficOptions {
                group_by: vec![Dimension::Label, Dimension::Application, Dimension::Link],
                link: options.link.clone(),
                ..TrafficOptions::default()
            };
            statement.applications = archive.aggregate_range(TrafficQuery { range, options }).await?.rows;
        }
        anyhow::Ok(PeriodRates::new(statement, interval_count, &omitted_links))
    };
    let (baseline, mut current) = try_join(compute_rates(baseline), compute_rates(current)).await?;
    current.coverage.notes.extend(omitted_links.iter().map(|link| {
        format!("Link {link} is left out of both periods, because one of them has no measured interval of it.")
    }));
    let [total, applications, labels, links] =
        std::array::from_fn(|index| rank_changes(&baseline.tables[index], &current.tables[index]));
    let total = total.into_iter().next().unwrap_or_default();
    let as_of = baseline.coverage.as_of.max(current.coverage.as_of);
    let [baseline, range] = [baseline.coverage, current.coverage].map(|coverage| Coverage { as_of, ..coverage });
    Ok(Comparison {
        link: options.link,
        total,
        applications,
        labels,
        links,
        baseline,
        range,
    })
}

/// Bytes and mean rate, by name and label.
type RateTable = BTreeMap<(String, Option<String>), (i128, i128)>;

struct PeriodRates {
    /// The total, the applications, the labels and the links.
    tables: [RateTable; 4],
    coverage: Coverage,
}

impl PeriodRates {
    /// The applications of `statement` must be by link if it has unmeasured intervals, or a link is omitted.
    fn new(statement: Statement, interval_count: u64, omitted_links: &BTreeSet<String>) -> Self {
        let [mut total, mut applications, mut labels, mut links] = [const { RateTable::new() }; 4];
        for usage in iter_link_usages(&statement).filter(|usage| !omitted_links.contains(&usage.name)) {
            // Unmeasured intervals get the link's mean, so that a collector's outage is no fall in traffic.
            let filled_bytes = usage.bytes
                + usage.bytes * i128::from(usage.unmeasured_sample_count) / i128::from(usage.sample_count.max(1));
            let rate = compute_rate(filled_bytes, interval_count * INTERVAL_MS);
            add_traffic(&mut links, &usage.name, None, usage.bytes, rate);
            add_traffic(&mut total, "total", None, usage.bytes, rate);
        }
        let rows = statement.applications.iter();
        for row in rows.filter(|row| row.link.as_deref().is_none_or(|link| !omitted_links.contains(link))) {
            let rate = row.bits_per_second;
            let [label, application] = [&row.label, &row.application].map(|name| name.as_deref().unwrap_or_default());
            add_traffic(&mut applications, application, Some(label), row.bytes, rate);
            add_traffic(&mut labels, label, None, row.bytes, rate);
        }
        Self {
            tables: [total, applications, labels, links],
            coverage: statement.range,
        }
    }
}

fn iter_link_usages(statement: &Statement) -> impl Iterator<Item = &LinkUsage> {
    statement.usage.iter().filter(|usage| usage.kind == UsageKind::Link)
}

fn add_traffic(table: &mut RateTable, name: &str, label: Option<&str>, bytes: i128, rate: i128) {
    let sums = table.entry((name.to_owned(), label.map(str::to_owned))).or_default();
    *sums = (sums.0 + bytes, sums.1 + rate);
}

fn rank_changes(baseline: &RateTable, current: &RateTable) -> Vec<RateChange> {
    let keys = baseline
        .keys()
        .chain(current.keys().filter(|key| !baseline.contains_key(*key)));
    let changes = keys.map(|key| {
        let [(baseline_bytes, baseline_rate), (bytes, rate)] =
            [baseline, current].map(|table| table.get(key).copied().unwrap_or_default());
        RateChange {
            name: key.0.clone(),
            label: key.1.clone(),
            baseline_bytes,
            bytes,
            baseline_bits_per_second: baseline_rate,
            bits_per_second: rate,
            change_bits_per_second: rate - baseline_rate,
            change_percent: (baseline_rate > 0).then(|| compute_percent(rate - baseline_rate, baseline_rate)),
        }
    });
    let mut changes: Vec<_> = changes.collect();
    changes.sort_by_key(|change| Reverse(change.change_bits_per_second.abs()));
    changes
}
