//! Says why a bill can differ from the billable rate of a statement or dispute.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_report::range::{Statement, StatementQuery, UsageKind, parse_utc_time};

use super::contract::{Contract, ContractTerms};
use super::period::{BillingPeriod, iter_months, merge_priced_periods};
use super::store::BillingStore;

/// Asks for a [`Statement`] with its `bill_notes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AnnotatedStatementQuery(pub StatementQuery);

define_query!(AnnotatedStatementQuery => Statement, compute_statement, method = 414, timeout_seconds = 120);

async fn compute_statement(archive: &Archive, AnnotatedStatementQuery(query): AnnotatedStatementQuery) -> Result<Statement> {
    let mut statement = archive.aggregate_range(query).await?;
    let state = archive.synchronize_catalog().await?;
    let contracts = BillingStore { archive, state: &state }.list_contracts().await?;
    let time_ms = parse_utc_time(&statement.range.from)?..parse_utc_time(&statement.range.to)?;
    let applied = ContractTerms { direction_rule: statement.direction_rule, missing: statement.missing, ..ContractTerms::default() };
    let rows = statement.usage.iter().filter(|usage| usage.kind != UsageKind::Total);
    let notes = rows.filter_map(|usage| describe_bill_difference(&usage.name, contracts.get(&usage.name)?, &applied, &time_ms));
    statement.bill_notes = notes.collect();
    Ok(statement)
}

/// Returns why the bill of `link` need not have the one percentile of `time_ms` under the `applied` terms. The note
/// names terms but not their values, because a statement needs no permission to read contracts.
pub(crate) fn describe_bill_difference(link: &str, contract: &Contract, applied: &ContractTerms, time_ms: &Range<u64>) -> Option<String> {
    let segments = merge_priced_periods(contract, time_ms.clone());
    let mut periods = iter_months(time_ms).filter_map(|month| BillingPeriod::new(month, contract));
    let is_billing_period = periods.any(|period| period.get_billed_ms() == *time_ms);
    let causes = segments.iter().flat_map(|(_, terms)| {
        [
            (!is_billing_period, "its billing period is not this range"),
            (segments.len() > 1, "its terms change within the range, and each part has its own percentile"),
            (terms.direction_rule != applied.direction_rule, "its contract has another direction rule"),
            (terms.percentile != applied.percentile, "its contract has another percentile"),
            (terms.framing_bytes != applied.framing_bytes, "its contract has other framing bytes"),
            (terms.missing != applied.missing, "its contract has another rule for unmeasured intervals"),
        ]
    });
    let causes: BTreeSet<_> = causes.filter_map(|(applies, cause)| applies.then_some(cause)).collect();
    (!causes.is_empty()).then(|| format!("The bill of {link} can have another billable rate: {}.", Vec::from_iter(causes).join("; ")))
}
