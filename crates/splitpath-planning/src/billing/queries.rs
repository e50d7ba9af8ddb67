//! The reads of contracts and bills that a node answers.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_record::ALL_TIME_MS;
use splitpath_report::range::QueryError;
use utoipa::IntoParams;

use super::bill::{Bill, BillList};
use super::contract::{ContractList, DatedContract};
use super::evaluation::Biller;
use super::period::{format_month, parse_month};
use super::store::BillingStore;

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
    /// Give the samples and versions of this adjustment, instead of those of the bill as issued
    #[arg(long, value_name = "NUMBER")]
    pub adjustment: Option<usize>,
}

/// Asks for a [`Bill`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BillQuery {
    pub link: String,
    pub month: String,
    pub options: BillOptions,
}

define_query!(ContractListQuery => ContractList, list_contracts, method = 430, timeout_seconds = 15);
define_query!(BillListQuery => BillList, list_bills, method = 431, timeout_seconds = 120);
define_query!(BillQuery => Bill, compute_bill, method = 432, timeout_seconds = 60);

async fn list_contracts(archive: &Archive, query: ContractListQuery) -> Result<ContractList> {
    let contracts = BillingStore(&archive.synchronize_catalog().await?.billing)
        .read_contracts()?
        .0;
    let selected = contracts
        .iter()
        .filter(|(link, _)| query.link.as_ref().is_none_or(|selected| selected == *link));
    let dated = selected.flat_map(|(link, contract)| {
        contract.iter_periods(ALL_TIME_MS).filter_map(|(time_ms, terms)| {
            Some(DatedContract {
                link: link.clone(),
                period: time_ms.into(),
                terms: terms.clone()?,
            })
        })
    });
    Ok(ContractList {
        contracts: dated.collect(),
    })
}

async fn list_bills(archive: &Archive, BillListQuery(filter): BillListQuery) -> Result<BillList> {
    let state = archive.synchronize_catalog().await?;
    let (biller, mut bills) = (Biller::new(archive, &state)?, Vec::new());
    for bill in BillingStore(&state.billing).list_bills()? {
        if filter.link.as_ref().is_none_or(|link| *link == bill.link) {
            let pending = biller.find_pending_charges(&bill).await?.ok().flatten();
            bills.push(bill.to_summary(pending.as_ref().map(|pending| &pending.charges)));
        }
    }
    bills.sort_by_key(|bill| bill.number);
    Ok(BillList { bills })
}

async fn compute_bill(archive: &Archive, BillQuery { link, month, options }: BillQuery) -> Result<Bill> {
    let (state, month) = (archive.synchronize_catalog().await?, format_month(parse_month(&month)?));
    let (biller, issued) = (
        Biller::new(archive, &state)?,
        BillingStore(&state.billing).read_bill(&link, &month)?,
    );
    let (unissued, adjustment_error) = match &issued {
        Some(bill) => biller
            .find_pending_charges(bill)
            .await?
            .map_or_else(|error| (None, Some(error.0)), |pending| (pending, None)),
        None => (
            Some(biller.evaluate_basis(biller.build_basis(&link, &month)?).await?),
            None,
        ),
    };
    let pending = unissued.as_ref().map(|pending| (&pending.basis, &pending.charges));
    let adjustments = issued
        .as_ref()
        .map(|bill| bill.list_adjustments(pending))
        .unwrap_or_default();
    let (issues, index) = (
        issued.as_ref().map_or(&[][..], |bill| &bill.issues),
        options.adjustment.unwrap_or(0),
    );
    let selected = match (issues.get(index), unissued) {
        (Some(issue), _) => {
            let evaluation = biller.evaluate_basis(issue.basis.clone()).await?;
            let (digest, expected) = (&evaluation.charges.samples_digest, &issue.charges.samples_digest);
            ensure!(
                digest == expected,
                "the issued samples have digest {digest}, expected {expected}"
            );
            evaluation
        }
        (None, Some(unissued)) if index == issues.len() => unissued,
        _ => Err(QueryError(format!("the bill has no adjustment {index}")))?,
    };
    Ok(Bill {
        link,
        month,
        number: issued.as_ref().map(|bill| bill.number),
        issued_at: issued.as_ref().map(|bill| bill.to_summary(None).issued_at),
        adjusted_total: issues
            .last()
            .map_or(selected.charges.total, |issue| issue.charges.total),
        charges: issues.first().map_or(selected.charges, |issue| issue.charges.clone()),
        adjustments,
        adjustment_error,
        samples: options.samples.then_some(selected.samples),
        range: selected.coverage,
    })
}
