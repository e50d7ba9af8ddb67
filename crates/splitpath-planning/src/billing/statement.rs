//! Relates the range and the rules of a statement or dispute to those of a bill.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_record::time::DAY_MS;
use splitpath_report::range::{
    ReconciliationOptions, ReconciliationQuery, Statement, StatementQuery, UsageKind, parse_utc_time,
};

use super::contract::{Contract, ContractTerms};
use super::period::{iter_months, merge_priced_periods};
use super::schedule::list_bill_periods;
use super::store::BillingStore;

/// Asks for a [`Statement`] with its `bill_notes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AnnotatedStatementQuery(pub StatementQuery);

define_query!(AnnotatedStatementQuery => Statement, compute_statement, method = 414, timeout_seconds = 120);

async fn compute_statement(
    archive: &Archive,
    AnnotatedStatementQuery(query): AnnotatedStatementQuery,
) -> Result<Statement> {
    let mut checks = ReconciliationQuery {
        range: query.range.clone(),
        options: ReconciliationOptions {
            link: query.options.link.clone(),
        },
        omits_rows: true,
    };
    let mut statement = archive.aggregate_range(query).await?;
    checks.range.as_of = Some(statement.range.as_of);
    statement.checked_periods = archive.aggregate_range(checks).await?.checked_periods;
    let state = archive.synchronize_catalog().await?;
    let contracts = BillingStore { archive, state: &state }.list_contracts().await?;
    let time_ms = parse_utc_time(&statement.range.from)?..parse_utc_time(&statement.range.to)?;
    let applied = ContractTerms {
        direction_rule: statement.direction_rule,
        missing: statement.missing,
        ..ContractTerms::default()
    };
    let rows = statement.usage.iter().filter(|usage| usage.kind != UsageKind::Total);
    let notes =
        rows.filter_map(|usage| describe_bill_difference(&usage.name, contracts.get(&usage.name)?, &applied, &time_ms));
    statement.bill_notes = notes.collect();
    Ok(statement)
}

/// Returns why the bill of `link` need not have the one percentile of `time_ms` under the `applied` terms.
pub(crate) fn describe_bill_difference(
    link: &str,
    contract: &Contract,
    applied: &ContractTerms,
    time_ms: &Range<u64>,
) -> Option<String> {
    let segments = merge_priced_periods(contract, time_ms.clone());
    let mut periods = iter_months(time_ms).flat_map(|month| list_bill_periods(contract, month));
    let is_billing_period = periods.any(|period| period.billed_ms == *time_ms);
    let causes = segments.iter().flat_map(|(_, terms)| {
        [
            (!is_billing_period, "its billing period is not this range"),
            (
                segments.len() > 1,
                "its terms change within the range, and each part has its own percentile",
            ),
            (
                terms.direction_rule != applied.direction_rule,
                "its contract has another direction rule",
            ),
            (
                terms.percentile != applied.percentile,
                "its contract has another percentile",
            ),
            (
                terms.framing_bytes != applied.framing_bytes,
                "its contract has other framing bytes",
            ),
            (
                terms.missing != applied.missing,
                "its contract has another rule for unmeasured intervals",
            ),
        ]
    });
    let causes: BTreeSet<_> = causes.filter_map(|(applies, cause)| applies.then_some(cause)).collect();
    (!causes.is_empty()).then(|| {
        format!(
            "The bill of {link} can have another billable rate: {}.",
            Vec::from_iter(causes).join("; ")
        )
    })
}

/// Returns the billing period, or else the calendar month in `time_zone`, of which `file_ms` covers at least three
/// quarters without exceeding it by a day. A day that a peer's file lacks at either end then counts as missing.
pub(crate) fn find_covered_period(
    contract: &Contract,
    time_zone: Option<&str>,
    file_ms: &Range<u64>,
) -> Option<Range<u64>> {
    let calendar = Contract::new_constant(Some(ContractTerms {
        billing_zone: time_zone.unwrap_or("UTC").to_owned(),
        ..ContractTerms::default()
    }));
    let periods = [contract, &calendar]
        .into_iter()
        .flat_map(|contract| iter_months(file_ms).flat_map(|month| list_bill_periods(contract, month)));
    periods.map(|period| period.billed_ms).find(|period_ms| {
        let overlap_ms = period_ms
            .end
            .min(file_ms.end)
            .saturating_sub(period_ms.start.max(file_ms.start));
        4 * overlap_ms >= 3 * (period_ms.end - period_ms.start) && file_ms.end - file_ms.start < overlap_ms + DAY_MS
    })
}
