//! Plans a change of a contract, with its effect on drafts and issued bills.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use splitpath_record::time::{DAY_MS, MAX_TIME_MS};
use splitpath_record::{ALL_TIME_MS, LinkSettings};
use splitpath_report::output::format_quantity;
use splitpath_report::range::QueryError;
use splitpath_report::{DateParameters, EffectivePeriod};

use super::bill::compute_short_digest;
use super::contract::{Contract, ContractChange, DatedContract};
use super::evaluation::{ChargeRequest, LatestCharges};
use super::outcome::{ActionPlan, BillEffect, BillingOutcome};
use super::period::{BillingPeriod, find_nearest_terms, format_month, iter_months, parse_month};
use super::store::{BillingStore, build_contract_document};

/// A first contract covers all history, and each draft takes a pass over its month.
const MAX_DRAFT_EFFECT_COUNT: usize = 6;

impl BillingStore<'_> {
    /// Without a `change`, ends the contract. Without a zone, `dates` are in the contract's billing zone.
    pub(super) async fn plan_contract_change(
        self,
        link: &str,
        dates: &DateParameters,
        change: Option<&ContractChange>,
    ) -> Result<ActionPlan> {
        let now_ms = self
            .archive
            .fetch_cluster_time_ms(self.state, dates.from.is_none())
            .await?;
        let old_history = self.read_contract_history(link).await?;
        let old_contract = old_history.to_contract();
        let time_zone = (dates.time_zone.clone())
            .or_else(|| change?.billing_zone.clone())
            .or_else(|| {
                // The zone is that of the terms at `from`, which is at most half a day later than in UTC.
                let approximate_ms = dates.resolve_dates(now_ms).ok()?.from_ms.unwrap_or(now_ms);
                Some(
                    find_nearest_terms(&old_contract, approximate_ms + DAY_MS / 2)?
                        .billing_zone
                        .clone(),
                )
            });
        let effective = DateParameters {
            time_zone,
            ..dates.clone()
        }
        .resolve_dates(now_ms)?;
        let mut time_ms = effective
            .resolve_period(!old_history.is_empty())
            .map_err(|error| QueryError(error.to_string()))?;
        // 2099-12-31 in any zone means "without an end", which replaces all scheduled values.
        if time_ms.end > MAX_TIME_MS - 2 * DAY_MS {
            time_ms.end = u64::MAX;
        }

        let settings = self.archive.get_links(self.state);
        let mut history = old_history.clone();
        let message = match change {
            Some(change) => {
                ensure!(
                    self.state.streams.find_tap(link).is_some() || settings.groups.contains_key(link),
                    QueryError(format!("{link:?} is neither a link nor a group of links"))
                );
                let ends = history.apply_change(change, time_ms.start, effective.to_ms.and(Some(time_ms.end)))?;
                let start_ms = history.find_active_period(time_ms.start).unwrap_or(time_ms).start;
                let clauses = ends
                    .into_iter()
                    .map(|(end_ms, names)| format!("{} {}", names.join(", "), EffectivePeriod::from(start_ms..end_ms)));
                format!(
                    "The change of the contract of {link:?} applies to: {}.",
                    Vec::from_iter(clauses).join("; ")
                )
            }
            None => {
                ensure!(!history.is_empty(), QueryError(format!("{link:?} has no contract")));
                history.end_contract(time_ms.clone())?;
                format!("{link:?} has no contract {}.", EffectivePeriod::from(time_ms))
            }
        };

        let contract = history.to_contract();
        let mut outcome = self.compute_effects(link, [&old_contract, &contract]).await?;
        // Drafts follow the traffic and the clock, so only the contract and the issued bills must be as they were seen.
        let issued_effects: Vec<_> = outcome
            .effects
            .iter()
            .filter(|effect| effect.bill_number.is_some())
            .collect();
        outcome.digest = compute_short_digest(&(link, &old_history, dates, change, issued_effects));
        outcome.message = message;
        outcome.contracts = DatedContract::list_periods(link, &contract);
        let mut contracts = BTreeMap::from([(link.to_owned(), contract)]);
        let related = list_memberships(&settings, Some(link));
        let names: BTreeSet<_> = related
            .into_iter()
            .map(|(group, member, _)| if group == link { member } else { group })
            .collect();
        for name in names {
            contracts.insert(name.to_owned(), self.read_contract(name).await?);
        }
        outcome
            .warnings
            .extend(describe_double_billing(&settings, &contracts, Some(link)));
        Ok(ActionPlan {
            outcome,
            documents: vec![build_contract_document(link, &history)],
        })
    }

    /// Returns an outcome with the periods whose totals differ between the old and the new contract.
    async fn compute_effects(self, link: &str, contracts: [&Contract; 2]) -> Result<BillingOutcome> {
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
            parse_month(month)
                .is_ok_and(|month| BillingPeriod::new(month, contracts[0]) != BillingPeriod::new(month, contracts[1]))
        });
        let drafts = months.iter().rev().filter(|month| find_bill(month).is_none());
        let omitted: BTreeSet<_> = drafts.skip(MAX_DRAFT_EFFECT_COUNT).cloned().collect();

        let mut outcome = BillingOutcome::default();
        outcome.warnings.extend(omitted.last().map(|month| {
            format!(
                "The terms of {} up to {month} change too.",
                format_quantity(omitted.len() as u64, "earlier draft")
            )
        }));
        for month in months.difference(&omitted) {
            let bill = find_bill(month);
            let requests = contracts.map(|contract| ChargeRequest {
                link,
                month,
                contract,
                bill,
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
}

/// Returns the group, the member and the time of each membership that involves `name`, or of all.
fn list_memberships<'a>(settings: &'a LinkSettings, name: Option<&str>) -> Vec<(&'a str, &'a str, Range<u64>)> {
    let memberships = settings.groups.iter().flat_map(|(group, members)| {
        members.iter_periods(ALL_TIME_MS).flat_map(move |(time_ms, links)| {
            links
                .iter()
                .map(move |link| (group.as_str(), link.as_str(), time_ms.clone()))
        })
    });
    memberships
        .filter(|&(group, link, _)| name.is_none_or(|name| name == group || name == link))
        .collect()
}

/// Returns a warning for each link that has a contract while a group with a contract contains it. With a `name`, either
/// must have it.
pub(super) fn describe_double_billing(
    settings: &LinkSettings,
    contracts: &BTreeMap<String, Contract>,
    name: Option<&str>,
) -> Vec<String> {
    let warnings = list_memberships(settings, name)
        .into_iter()
        .filter_map(|(group, link, time_ms)| {
            let link_contract = contracts.get(link)?;
            let mut group_periods = contracts.get(group)?.iter_periods(time_ms);
            group_periods
                .any(|(time_ms, _)| link_contract.iter_periods(time_ms).next().is_some())
                .then(|| {
                    format!("Link {link:?} is billed twice: under its own contract, and under that of group {group:?}.")
                })
        });
    BTreeSet::from_iter(warnings).into_iter().collect()
}
