//! The reads of contracts and bills that a node answers.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_record::time::format_time;
use splitpath_report::range::{QueryError, parse_utc_time};
use utoipa::IntoParams;

use super::bill::{Adjustment, Bill, BillList, IssuedBill, IssuedCharges, compute_draft_digest, describe_changes};
use super::contract::{Contract, ContractList, DatedContract};
use super::double_billing::describe_double_billing;
use super::evaluation::{ChargeRequest, LatestCharges};
use super::period::{format_month, parse_month};
use super::schedule::find_bill_month;
use super::smoothed_rates::format_rate_note;
use super::store::BillingStore;
use crate::money::Amount;

/// Asks for a [`ContractList`].
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct ContractListQuery {
    /// Only this link or group
    #[arg(long)]
    pub link: Option<String>,
}

/// Asks for a [`BillList`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BillListQuery(pub ContractListQuery);

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, IntoParams)]
#[command(about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct BillOptions {
    /// Include the 5-minute samples. An xlsx file always has them
    #[arg(long)]
    #[serde(default)]
    pub samples: bool,
    /// Give the lines, samples and versions of this adjustment, instead of those of the bill as issued
    #[arg(long, value_name = "NUMBER")]
    pub adjustment: Option<usize>,
    /// Show the period's bill with this number, which can be void. Default: its valid bill, or else its draft
    #[arg(long)]
    #[serde(default)]
    pub number: Option<u64>,
}

/// Asks for a [`Bill`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BillQuery {
    pub link: String,
    pub month: String,
    pub options: BillOptions,
}

define_query!(
    ContractListQuery => ContractList, list_contracts,
    method = 430, timeout_seconds = 15, size = Small
);
define_query!(BillListQuery => BillList, list_bills, method = 431, timeout_seconds = 120);
define_query!(BillQuery => Bill, compute_bill, method = 432, timeout_seconds = 60);

async fn list_contracts(archive: &Archive, query: ContractListQuery) -> Result<ContractList> {
    let state = archive.synchronize_catalog().await?;
    let store = BillingStore { archive, state: &state };
    let contracts = store.list_contracts().await?;
    let version = match &query.link {
        Some(link) => Some(store.read_contract_version(link).await?),
        None => None,
    };
    let selected = contracts
        .iter()
        .filter(|(link, _)| query.link.as_ref().is_none_or(|selected| selected == *link));
    Ok(ContractList {
        contracts: selected
            .flat_map(|(link, contract)| DatedContract::list_periods(link, contract))
            .collect(),
        warnings: describe_double_billing(&archive.get_links(&state), &contracts, query.link.as_deref()),
        version,
    })
}

/// Returns the month whose bill has the end of the published hours, or else the current time, by link or group.
pub async fn list_current_bill_months(archive: &Archive) -> Result<BTreeMap<String, String>> {
    let state = archive.synchronize_catalog().await?;
    let time_ms = match archive.get_stored_range(None) {
        Some(stored_ms) => stored_ms.end,
        None => archive.fetch_cluster_time_ms(&state, false).await?,
    };
    // Unlike a direct read, a query goes to another node if the local disk stalls.
    let list = archive.run_query(ContractListQuery::default()).await?;
    let mut contracts = BTreeMap::<_, Contract>::new();
    for DatedContract { link, period, terms } in list.contracts {
        let start_ms = period.from.as_deref().map_or(Ok(0), parse_utc_time)?;
        let end_ms = period.to.as_deref().map_or(Ok(u64::MAX), parse_utc_time)?;
        contracts
            .entry(link)
            .or_default()
            .set_value(start_ms..end_ms, Some(terms));
    }
    let months = contracts
        .into_iter()
        .filter_map(|(link, contract)| Some((link, format_month(find_bill_month(&contract, time_ms)?))));
    Ok(months.collect())
}

async fn list_bills(archive: &Archive, BillListQuery(filter): BillListQuery) -> Result<BillList> {
    let state = archive.synchronize_pending_changes().await?;
    let store = BillingStore { archive, state: &state };
    let contracts = store.list_contracts().await?;
    let bills = store.list_bills(filter.link.as_deref()).await?;
    let (valid, void): (Vec<_>, Vec<_>) = bills.iter().partition(|bill| bill.voiding.is_none());
    let no_contract = Contract::default();
    let requests = valid.iter().map(|&bill| ChargeRequest {
        link: &bill.link,
        month: &bill.month,
        contract: contracts.get(&bill.link).unwrap_or(&no_contract),
        bill: Some(bill),
        settings: None,
    });
    let requests: Vec<_> = requests.collect();
    let mut summaries: Vec<_> = void.iter().map(|bill| bill.to_summary(Ok(None))).collect();
    for (latest, bill) in store.compute_latest_charges(&requests).await?.into_iter().zip(valid) {
        // A period that can no longer be billed must not hide its issued bill.
        let pending = latest.and_then(|latest| latest.compare_with_bill(bill));
        summaries.push(bill.to_summary(pending.map(|pending| pending.map(|pending| pending.charges))));
    }
    summaries.sort_by_key(|bill| bill.number);
    Ok(BillList { bills: summaries })
}

async fn compute_bill(archive: &Archive, BillQuery { link, month, options }: BillQuery) -> Result<Bill> {
    let month = format_month(parse_month(&month)?);
    let state = archive.synchronize_pending_changes().await?;
    let store = BillingStore { archive, state: &state };
    let contract = store.read_contract(&link).await?;
    let bills = store.read_period_bills(&link, &month).await?;
    let find_bill = |number| {
        let bill = bills.0.iter().find(|bill| bill.number == number);
        bill.ok_or_else(|| QueryError(format!("{link:?} has no bill {number} for {month}")))
    };
    let mut bill = match options.number.map(find_bill).transpose()?.or(bills.find_valid_bill()) {
        Some(issued) => compute_issued_bill(store, issued, &contract, options.adjustment.unwrap_or(0) as u64).await?,
        None if options.adjustment > Some(0) => Err(QueryError("a draft has no adjustment".to_owned()))?,
        None => compute_draft(store, link, month, &contract).await?,
    };
    bill.samples.take_if(|_| !options.samples);
    bill.void_numbers.extend(
        bills
            .0
            .iter()
            .filter(|bill| bill.voiding.is_some())
            .map(|bill| bill.number),
    );
    Ok(bill)
}

async fn compute_draft(store: BillingStore<'_>, link: String, month: String, contract: &Contract) -> Result<Bill> {
    let basis = store.build_basis(&link, &month, contract, None)?;
    let distortion = store.describe_distorted_rates(&basis, &mut None).await?;
    let mut draft = store.evaluate_draft(basis).await?;
    draft.framing_check?;
    draft.coverage.notes.extend(distortion.map(format_rate_note));
    Ok(Bill {
        draft_digest: Some(compute_draft_digest(&link, None, &draft.charges)),
        link,
        month,
        number: None,
        issued_at: None,
        adjusted_total: draft.charges.total,
        charges: draft.charges,
        adjustments: Vec::new(),
        adjustment_error: None,
        samples: Some(draft.samples),
        range: draft.coverage,
        selected_adjustment: None,
        voiding: None,
        void_numbers: Vec::new(),
    })
}

/// Returns `bill` with the samples of its adjustment `adjustment_number`, or with its own for 0.
async fn compute_issued_bill(
    store: BillingStore<'_>,
    bill: &IssuedBill,
    contract: &Contract,
    adjustment_number: u64,
) -> Result<Bill> {
    let pending = match bill.voiding {
        Some(_) => Ok(None),
        None => {
            let request = ChargeRequest {
                link: &bill.link,
                month: &bill.month,
                contract,
                bill: Some(bill),
                settings: None,
            };
            let latest = store.compute_latest_charges(&[request]).await?.remove(0);
            latest.and_then(|latest| latest.compare_with_bill(bill))
        }
    };
    let adjustment_error = pending.as_ref().err().map(ToString::to_string);
    let last = bill.get_last_issue();
    let pending = pending
        .ok()
        .flatten()
        .map(|LatestCharges { basis, charges, .. }| IssuedCharges {
            adjustment_number: store.compute_next_number(last.adjustment_number),
            issued_at_ms: 0,
            basis,
            charges,
        });
    let issues: Vec<_> = bill.issues.iter().chain(&pending).collect();
    let selected = issues.iter().find(|issue| issue.adjustment_number == adjustment_number);
    let selected = selected.ok_or_else(|| QueryError(format!("the bill has no adjustment {adjustment_number}")))?;
    let mut evaluation = store.reproduce_issue(selected).await?;
    let distortion = match adjustment_number <= last.adjustment_number {
        true => store.read_distortion(bill.number, adjustment_number).await?,
        false => store.describe_distorted_rates(&selected.basis, &mut None).await?,
    };
    evaluation.coverage.notes.extend(distortion.map(format_rate_note));

    let mut adjustments = Vec::new();
    for [previous, issue] in issues.array_windows() {
        let sample_changes = store.list_sample_changes(&issue.basis, previous.basis.as_of).await?;
        adjustments.push(Adjustment {
            number: issue.adjustment_number,
            issued_at: (issue.adjustment_number <= last.adjustment_number).then(|| format_time(issue.issued_at_ms)),
            amount: Amount(issue.charges.total.0 - previous.charges.total.0),
            reason: describe_changes(&previous.basis, &issue.basis, &sample_changes),
            charges: issue.charges.clone(),
            sample_changes,
        });
    }
    Ok(Bill {
        link: bill.link.clone(),
        month: bill.month.clone(),
        number: Some(bill.number),
        issued_at: Some(format_time(issues[0].issued_at_ms)),
        charges: issues[0].charges.clone(),
        adjustments,
        adjusted_total: bill.get_adjusted_total(),
        adjustment_error,
        samples: Some(evaluation.samples),
        range: evaluation.coverage,
        selected_adjustment: Some(adjustment_number).filter(|&number| number > 0),
        draft_digest: pending
            .as_ref()
            .map(|pending| compute_draft_digest(&bill.link, Some(last), &pending.charges)),
        voiding: bill.voiding.clone(),
        void_numbers: Vec::new(),
    })
}
