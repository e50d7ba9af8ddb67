//! Plans the issuing and voiding of bills.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::ALL_TIME_MS;
use splitpath_record::time::format_time;
use splitpath_report::output::format_quantity;
use splitpath_report::range::QueryError;
use utoipa::ToSchema;

use super::bill::{IssuedBill, IssuedCharges, Voiding, compute_draft_digest, compute_short_digest};
use super::contract::Contract;
use super::double_billing::describe_double_billing;
use super::evaluation::{ChargeRequest, LatestCharges};
use super::outcome::{ActionPlan, BillEffect, BillingOutcome};
use super::period::{BillingPeriod, format_month, parse_month};
use super::smoothed_rates::describe_smoothed_rates;
use super::store::{BillingStore, PeriodBills, build_distortion_document, build_last_number_document};

const MAX_REASON_BYTES: usize = 1000;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, ToSchema)]
#[command(about = None, long_about = None)]
#[serde(deny_unknown_fields)]
pub struct IssueOptions {
    /// Issue even if hours are unpublished, or intervals are partial or unmeasured. The bill then says so
    #[arg(long)]
    #[serde(default)]
    pub allow_incomplete: bool,
    /// Issue even if records or a declared active timeout of over 5 minutes smooth the rates, or uptimes without a boot time shift them. The bill then says so
    #[arg(long)]
    #[serde(default, with = "splitpath_record::since_v6")]
    pub allow_smoothed_rates: bool,
}

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize, ToSchema)]
#[command(about = None, long_about = None)]
#[serde(deny_unknown_fields)]
pub struct VoidOptions {
    /// Why the bill is void. It stays on record with this reason
    #[arg(long)]
    pub reason: String,
    /// The bill's number. Default: the period's latest bill
    #[arg(long)]
    pub number: Option<u64>,
}

impl BillingStore<'_> {
    pub(super) async fn plan_issue(
        self,
        link: &str,
        month: &str,
        options: &IssueOptions,
        is_dry_run: bool,
    ) -> Result<ActionPlan> {
        let month = format_month(parse_month(month)?);
        let contracts = [(link.to_owned(), self.read_contract(link).await?)].into();
        let mut plan = self.plan_issues(&contracts, &month, options).await?;
        let effect = &plan.outcome.effects[0];
        let (Some(number), Some(total), Some(currency)) = (effect.bill_number, effect.new_total, &effect.new_currency)
        else {
            return Err(QueryError(effect.error.clone().expect("a period without a total has an error")).into());
        };
        let subject = effect
            .adjustment_number
            .map(|number| format!("adjustment {number} of "))
            .unwrap_or_default();
        plan.outcome.message = match (plan.documents.is_empty(), is_dry_run) {
            (true, _) => format!("Bill {number} is issued, and needs no further adjustment."),
            (false, true) => format!("This issues {subject}bill {number}, whose total is then {total} {currency}."),
            (false, false) => format!("Issued {subject}bill {number}, whose total is now {total} {currency}."),
        };
        Ok(plan)
    }

    pub(super) async fn plan_all_issues(
        self,
        month: &str,
        options: &IssueOptions,
        is_dry_run: bool,
    ) -> Result<ActionPlan> {
        let first_day = parse_month(month)?;
        let month = format_month(first_day);
        let mut contracts = self.list_contracts().await?;
        let clip_contract =
            |(link, contract): (&String, _)| Some((link.clone(), BillingPeriod::new(first_day, contract)?.contract));
        let billed_contracts: BTreeMap<_, _> = contracts.iter().filter_map(clip_contract).collect();
        contracts.retain(|link, _| billed_contracts.contains_key(link));
        // A valid bill whose contract has gone needs attention too.
        for link in self.list_billed_links(&month).await? {
            contracts.entry(link).or_default();
        }
        ensure!(
            !contracts.is_empty(),
            QueryError(format!("no link or group has a contract in {month}"))
        );
        let mut plan = self.plan_issues(&contracts, &month, options).await?;
        let outcome = &mut plan.outcome;
        let skipped_count = outcome.effects.iter().filter(|effect| effect.error.is_some()).count();
        let unchanged = outcome.effects.extract_if(.., |effect| {
            effect.error.is_none() && effect.old_total == effect.new_total
        });
        let unchanged_count = unchanged.count();
        let adjustment_count = outcome
            .effects
            .iter()
            .filter(|effect| effect.adjustment_number.is_some())
            .count();
        outcome.message = format!(
            "{} {} and {} for {month}. Already issued: {unchanged_count}. Cannot be issued: {skipped_count}.",
            if is_dry_run { "This issues" } else { "Issued" },
            format_quantity(
                (outcome.effects.len() - skipped_count - adjustment_count) as u64,
                "bill"
            ),
            format_quantity(adjustment_count as u64, "adjustment"),
        );
        outcome.warnings.extend(describe_double_billing(
            &self.archive.get_links(self.state),
            &billed_contracts,
            None,
        ));
        Ok(plan)
    }

    /// Returns a plan with one effect for each of `contracts`, and without a message.
    async fn plan_issues(
        self,
        contracts: &BTreeMap<String, Contract>,
        month: &str,
        options: &IssueOptions,
    ) -> Result<ActionPlan> {
        let mut periods = Vec::new();
        for link in contracts.keys() {
            periods.push(self.read_period_bills(link, month).await?);
        }
        let requests = contracts.iter().zip(&periods);
        let requests: Vec<_> = requests
            .map(|((link, contract), bills)| ChargeRequest {
                link,
                month,
                contract,
                bill: bills.find_valid_bill(),
                settings: None,
            })
            .collect();
        let results = self.compute_latest_charges(&requests).await?;

        let mut plan = ActionPlan {
            outcome: BillingOutcome::default(),
            documents: Vec::new(),
        };
        let mut last_number = self.read_last_bill_number().await?;
        let now_ms = self.archive.fetch_cluster_time_ms(self.state, true).await?;
        let mut digests = Vec::new();
        let mut proof_cache = None;
        for ((link, mut bills), latest) in contracts.keys().zip(periods).zip(results) {
            let mut effect = bills.find_valid_bill().map_or_else(
                || BillEffect {
                    link: link.clone(),
                    month: month.to_owned(),
                    ..BillEffect::default()
                },
                describe_old_total,
            );
            let mut unissued =
                latest.and_then(|latest| select_unissued_charges(latest, bills.find_valid_bill(), options));
            if let Ok(Some(charges)) = &unissued
                && let Some(other) = self.find_conflicting_bill(&contracts[link], charges).await?
            {
                unissued = Err(QueryError(format!(
                    "bill {} of {} has a part of this period, and that month's currency has changed: void it first",
                    other.number, other.month
                )));
            }
            // A request has the option only from cluster version 6 on.
            let mut distortion = None;
            if let Ok(Some(LatestCharges { basis, .. })) = &unissued
                && self.state.cluster_version >= 6
            {
                distortion = self.describe_distorted_rates(basis, &mut proof_cache).await?;
                let cause = describe_smoothed_rates(basis, &self.archive.get_links(self.state)).or(distortion.clone());
                if let Some(cause) = cause.filter(|_| !options.allow_smoothed_rates) {
                    unissued = Err(QueryError(format!(
                        "{cause}; if both parties accept that, issue it with --allow-smoothed-rates"
                    )));
                }
            }
            match unissued {
                Ok(unissued) => {
                    if let Some(unissued) = unissued {
                        if !unissued.charges.is_complete {
                            plan.outcome.warnings.push(format!(
                                "The period of {link:?} is incomplete ({}).",
                                unissued.describe_gaps()
                            ));
                        }
                        self.append_issue(&mut bills, month, unissued, &mut last_number, now_ms);
                        plan.documents.push(bills.to_document());
                        let accepted = bills.find_valid_bill().zip(distortion);
                        (plan.documents).extend(accepted.map(|(bill, cause)| build_distortion_document(bill, cause)));
                    }
                    // A repeated request finds its own result here, and so has the same digest.
                    let bill = bills.find_valid_bill().expect("the period is issued");
                    let issue = bill.get_last_issue();
                    digests.push(compute_draft_digest(
                        link,
                        bill.issues.iter().nth_back(1),
                        &issue.charges,
                    ));
                    effect.bill_number = Some(bill.number);
                    effect.adjustment_number = Some(issue.adjustment_number).filter(|&number| number > 0);
                    effect.new_total = Some(issue.charges.total);
                    effect.new_currency = Some(issue.charges.currency.clone());
                }
                Err(error) => effect.error = Some(error.0),
            }
            plan.outcome.effects.push(effect);
        }
        if !plan.documents.is_empty() {
            plan.documents.push(build_last_number_document(last_number));
        }
        plan.outcome.digest = match &digests[..] {
            [digest] => digest.clone(),
            digests => compute_short_digest(&digests),
        };
        Ok(plan)
    }

    /// Returns a valid bill that shares time with `unissued`, and from which no adjustment can remove that time.
    async fn find_conflicting_bill(self, contract: &Contract, unissued: &LatestCharges) -> Result<Option<IssuedBill>> {
        let has_other_currency = |contract: &Contract, currency: &str| {
            let mut terms = contract
                .iter_periods(ALL_TIME_MS)
                .filter_map(|(_, terms)| terms.as_ref());
            terms.any(|terms| terms.currency != currency)
        };
        if !has_other_currency(contract, &unissued.charges.currency) {
            return Ok(None);
        }
        let time_ms = unissued.basis.get_billed_ms();
        let bills = self.list_bills(Some(&unissued.basis.link)).await?;
        Ok(bills.into_iter().find(|bill| {
            let issue = bill.get_last_issue();
            let period = parse_month(&bill.month)
                .ok()
                .and_then(|month| BillingPeriod::new(month, contract));
            bill.voiding.is_none()
                && issue.basis.contract.iter_periods(time_ms.clone()).next().is_some()
                && period.is_some_and(|period| has_other_currency(&period.contract, &issue.charges.currency))
        }))
    }

    fn append_issue(
        self,
        bills: &mut PeriodBills,
        month: &str,
        LatestCharges { basis, charges, .. }: LatestCharges,
        last_number: &mut u64,
        issued_at_ms: u64,
    ) {
        if bills.find_valid_bill().is_none() {
            *last_number = self.compute_next_number(*last_number);
            bills.0.push(IssuedBill {
                number: *last_number,
                link: basis.link.clone(),
                month: month.to_owned(),
                issues: Vec::new(),
                voiding: None,
            });
        }
        let issues = &mut bills.0.last_mut().expect("the period has a bill").issues;
        issues.push(IssuedCharges {
            adjustment_number: issues
                .last()
                .map_or(0, |last| self.compute_next_number(last.adjustment_number)),
            issued_at_ms,
            basis,
            charges,
        });
    }

    pub(super) async fn plan_voiding(
        self,
        link: &str,
        month: &str,
        options: &VoidOptions,
        is_dry_run: bool,
    ) -> Result<ActionPlan> {
        let month = format_month(parse_month(month)?);
        let reason = options.reason.trim();
        ensure!(
            (1..=MAX_REASON_BYTES).contains(&reason.len()),
            QueryError(format!(
                "the reason must have 1 to {MAX_REASON_BYTES} bytes, got {}",
                reason.len()
            ))
        );
        let mut bills = self.read_period_bills(link, &month).await?;
        let bill = bills
            .0
            .iter_mut()
            .rfind(|bill| options.number.is_none_or(|number| number == bill.number));
        let number = options.number.map(|number| format!(" {number}")).unwrap_or_default();
        let bill = bill.ok_or_else(|| QueryError(format!("{link:?} has no issued bill{number} for {month}")))?;
        let effect = describe_old_total(bill);
        let mut outcome = BillingOutcome {
            digest: compute_short_digest(&effect),
            effects: vec![effect],
            ..BillingOutcome::default()
        };
        if let Some(voiding) = &bill.voiding {
            outcome.message = format!("Bill {} is already void: {}", bill.number, voiding.reason);
            return Ok(ActionPlan {
                outcome,
                documents: Vec::new(),
            });
        }
        outcome.message = format!(
            "{} bill {} with its adjustments. It stays on record, and the period can be issued again.",
            if is_dry_run { "This voids" } else { "Voided" },
            bill.number
        );
        bill.voiding = Some(Voiding {
            voided_at: format_time(self.archive.fetch_cluster_time_ms(self.state, true).await?),
            reason: reason.to_owned(),
        });
        Ok(ActionPlan {
            outcome,
            documents: vec![bills.to_document()],
        })
    }
}

fn describe_old_total(bill: &IssuedBill) -> BillEffect {
    let charges = &bill.get_last_issue().charges;
    BillEffect {
        link: bill.link.clone(),
        month: bill.month.clone(),
        bill_number: Some(bill.number),
        old_total: Some(charges.total),
        old_currency: Some(charges.currency.clone()),
        ..BillEffect::default()
    }
}

/// Returns the charges to issue, or `None` if `bill` has their total.
fn select_unissued_charges(
    latest: LatestCharges,
    bill: Option<&IssuedBill>,
    options: &IssueOptions,
) -> Result<Option<LatestCharges>, QueryError> {
    let unissued = match bill {
        Some(bill) if options.allow_incomplete => latest.into_pending(bill)?,
        Some(bill) => latest.compare_with_bill(bill)?,
        None => Some(latest),
    };
    match unissued {
        Some(unissued) if !unissued.charges.is_complete && !options.allow_incomplete => Err(QueryError(format!(
            "the period is incomplete ({}); wait for the data, declare an outage, confirm a restore, or issue it although incomplete (--allow-incomplete)",
            unissued.describe_gaps()
        ))),
        unissued => Ok(unissued),
    }
}
