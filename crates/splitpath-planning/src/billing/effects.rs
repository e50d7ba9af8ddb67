//! Computes what a change of a contract or of the link settings does to drafts and issued bills.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use splitpath_record::LinkSettings;
use splitpath_report::output::format_quantity;

use super::contract::Contract;
use super::evaluation::{ChargeRequest, LatestCharges};
use super::outcome::{BillEffect, BillingOutcome};
use super::period::{BillingPeriod, format_month, iter_months, parse_month};
use super::store::BillingStore;

/// A first contract covers all history, and each draft takes a pass over its month.
const MAX_DRAFT_EFFECT_COUNT: usize = 6;

/// A contract, and the link settings if they are not the cluster's.
pub(super) type BillInputs<'a> = (&'a Contract, Option<&'a Arc<LinkSettings>>);

impl BillingStore<'_> {
    /// Returns an outcome with the periods whose totals differ between the old and the new inputs.
    pub(super) async fn compute_effects(self, link: &str, inputs: [BillInputs<'_>; 2]) -> Result<BillingOutcome> {
        let contracts = inputs.map(|(contract, _)| contract);
        let mut bills = self.list_bills(Some(link)).await?;
        bills.retain(|bill| bill.voiding.is_none());
        let find_bill = |month: &str| bills.iter().find(|bill| bill.month == month);
        let stored_ms = self.archive.get_stored_range(None).unwrap_or_default();
        let has_records = |period: BillingPeriod| period.contract.iter_periods(stored_ms.clone()).next().is_some();
        let months = iter_months(&stored_ms).filter(|&month| {
            contracts
                .iter()
                .any(|contract| BillingPeriod::new(month, contract).is_some_and(has_records))
        });
        let mut months: BTreeSet<_> = months.map(format_month).collect();
        months.extend(bills.iter().map(|bill| bill.month.clone()));
        months.retain(|month| {
            let has_other_terms =
                |month| BillingPeriod::new(month, contracts[0]) != BillingPeriod::new(month, contracts[1]);
            parse_month(month).is_ok_and(has_other_terms) || self.has_other_link_settings(link, month, inputs)
        });
        let drafts = months.iter().rev().filter(|month| find_bill(month).is_none());
        let omitted: BTreeSet<_> = drafts.skip(MAX_DRAFT_EFFECT_COUNT).cloned().collect();

        let mut outcome = BillingOutcome::default();
        outcome.warnings.extend(omitted.last().map(|month| {
            format!(
                "The {} of {} up to {month} change too.",
                if contracts[0] == contracts[1] {
                    "link settings"
                } else {
                    "terms"
                },
                format_quantity(omitted.len() as u64, "earlier draft")
            )
        }));
        for month in months.difference(&omitted) {
            let bill = find_bill(month);
            let requests = inputs.map(|(contract, settings)| ChargeRequest {
                link,
                month,
                contract,
                bill,
                settings,
            });
            let results = self.compute_latest_charges(&requests).await?;
            let get_total = |result: &Result<LatestCharges, _>| {
                result
                    .as_ref()
                    .ok()
                    .map(|latest| (latest.charges.total, latest.charges.currency.clone()))
            };
            if get_total(&results[0]) == get_total(&results[1]) {
                continue;
            }
            let (old_total, old_currency) = get_total(&results[0]).unzip();
            let (new_total, new_currency) = get_total(&results[1]).unzip();
            let adjustment_number = results[1].clone().and_then(|latest| {
                let Some(bill) = bill else { return Ok(None) };
                Ok(latest
                    .into_pending(bill)?
                    .map(|_| self.compute_next_number(bill.get_last_issue().adjustment_number)))
            });
            outcome.effects.push(BillEffect {
                link: link.to_owned(),
                month: month.clone(),
                bill_number: bill.map(|bill| bill.number),
                adjustment_number: adjustment_number.clone().ok().flatten(),
                old_total,
                old_currency,
                new_total,
                new_currency,
                error: adjustment_number.err().map(|error| error.0),
            });
        }
        Ok(outcome)
    }

    fn has_other_link_settings(self, link: &str, month: &str, inputs: [BillInputs<'_>; 2]) -> bool {
        match inputs.map(|(contract, settings)| self.build_basis(link, month, contract, settings)) {
            [Ok(old), Ok(new)] => !old.has_same_settings(&new),
            [old, new] => old.is_ok() != new.is_ok(),
        }
    }
}
