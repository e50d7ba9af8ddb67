//! Changes contracts, and issues bills.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_archive::Archive;
use splitpath_control::{Command, ControlClient, ControlError};
use splitpath_report::range::QueryError;
use splitpath_report::{DateParameters, EffectivePeriod};
use splitpath_runtime::{Access, Lane, Rpc};
use utoipa::ToSchema;

use super::bill::{IssuedBill, IssuedCharges};
use super::contract::ContractChange;
use super::evaluation::{Biller, Evaluation};
use super::period::{find_nearest_terms, format_month, parse_month};
use super::store::BillingStore;

const ACTION_TIMEOUT: Duration = Duration::from_secs(30);
/// An action is repeated if another one was committed while it was prepared.
const MAX_ATTEMPT_COUNT: usize = 50;

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, ToSchema)]
#[command(about = None, long_about = None)]
#[serde(deny_unknown_fields)]
pub struct IssueOptions {
    /// Issue even if hours are unpublished, or intervals are partial or unmeasured. The bill then says so
    #[arg(long)]
    #[serde(default)]
    pub allow_incomplete: bool,
}

/// The command to commit, if any, and the sentence that confirms it.
type ActionPlan = (Option<Command>, String);

/// A change of the contracts or bills. Repeating one has no further effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BillingAction {
    SetContract {
        link: String,
        dates: DateParameters,
        change: Box<ContractChange>,
    },
    EndContract {
        link: String,
        dates: DateParameters,
    },
    /// Issues the bill or, if it is issued, its pending adjustment.
    IssueBill {
        link: String,
        month: String,
        options: IssueOptions,
    },
}

impl Rpc for BillingAction {
    const METHOD: u16 = 439;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Admin;
    type Response = Result<String, QueryError>;

    fn describe_action(&self) -> String {
        format!("{self:?}")
    }
}

impl BillingAction {
    /// Makes any node run this action, and returns the sentence that confirms it.
    pub async fn send_to(&self, client: &ControlClient) -> Result<String> {
        splitpath_archive::find_responsive_node(client).await?;
        Ok(client.call_any(self, ACTION_TIMEOUT).await??)
    }

    /// Runs this action on the node of `archive`. An invalid one fails with a [`QueryError`].
    pub async fn run_on(&self, archive: &Archive) -> Result<String> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let (state, now_ms) = (archive.synchronize_catalog().await?, archive.get_wall_time_ms());
            let biller = Biller::new(archive, &state)?;
            let (command, message) = match self {
                Self::SetContract { link, dates, change } => {
                    biller.change_contract(link, dates, now_ms, Some((**change).clone()))?
                }
                Self::EndContract { link, dates } => biller.change_contract(link, dates, now_ms, None)?,
                Self::IssueBill { link, month, options } => biller.issue_bill(link, month, options, now_ms).await?,
            };
            let Some(command) = command else { return Ok(message) };
            let result = archive.get_control().propose(command).await;
            let may_retry = matches!(result, Err(ControlError::Rejected(_))) && attempt_count < MAX_ATTEMPT_COUNT;
            if !may_retry || archive.synchronize_catalog().await?.billing.version == state.billing.version {
                return Ok(result.map(|_| message)?);
            }
        }
    }
}

impl Biller<'_> {
    /// Without a `change`, ends the contract. Without a zone, `dates` are in the contract's billing zone.
    fn change_contract(
        mut self,
        link: &str,
        dates: &DateParameters,
        now_ms: u64,
        change: Option<ContractChange>,
    ) -> Result<ActionPlan> {
        let contract = self.contracts.0.get(link);
        let time_zone = (dates.time_zone.clone())
            .or_else(|| change.as_ref()?.billing_zone.clone())
            .or_else(|| Some(find_nearest_terms(contract?, now_ms)?.billing_zone.clone()));
        let dates = DateParameters {
            time_zone,
            ..dates.clone()
        }
        .resolve_dates(now_ms)?;
        let is_known =
            self.state.streams.find_tap(link).is_some() || self.state.links.get_current().groups.contains_key(link);
        let terms = match change {
            Some(_) if !is_known => Err(QueryError(format!("{link:?} is neither a link nor a group of links")))?,
            None if contract.is_none() => Err(QueryError(format!("{link:?} has no contract")))?,
            Some(change) => {
                let previous =
                    contract.and_then(|contract| find_nearest_terms(contract, dates.from_ms.unwrap_or(dates.now_ms)));
                Some(change.apply_to(previous)?)
            }
            None => None,
        };
        let time_ms = dates
            .set_value(&mut self.contracts.0, link, terms)
            .map_err(|error| QueryError(error.to_string()))?;
        let message = format!(
            "The change of the contract of {link:?} applies {}.",
            EffectivePeriod::from(time_ms)
        );
        Ok((
            Some(BillingStore(&self.state.billing).write_contracts(&self.contracts)),
            message,
        ))
    }

    async fn issue_bill(
        &self,
        link: &str,
        month: &str,
        options: &IssueOptions,
        issued_at_ms: u64,
    ) -> Result<ActionPlan> {
        let (store, month) = (BillingStore(&self.state.billing), format_month(parse_month(month)?));
        let (
            mut bill,
            Evaluation {
                basis,
                charges,
                coverage,
                ..
            },
        ) = match store.read_bill(link, &month)? {
            Some(bill) => match self.find_pending_charges(&bill).await?? {
                Some(pending) => (bill, pending),
                None => {
                    return Ok((
                        None,
                        format!("Bill {} is issued, and needs no further adjustment.", bill.number),
                    ));
                }
            },
            None => {
                let draft = self.evaluate_basis(self.build_basis(link, &month)?).await?;
                (
                    IssuedBill {
                        number: store.list_bills()?.len() as u64 + 1,
                        link: link.to_owned(),
                        month,
                        issues: Vec::new(),
                    },
                    draft,
                )
            }
        };
        ensure!(
            charges.is_complete || options.allow_incomplete,
            QueryError(format!(
                "the period is incomplete (unpublished hours: {}, partial intervals: {}, unmeasured intervals: {}); \
                 wait for the data, declare an outage, or issue it with --allow-incomplete",
                coverage.unpublished_hours.len(),
                coverage.partial_sample_count,
                coverage.unmeasured_sample_count
            ))
        );
        let subject = if bill.issues.is_empty() {
            String::new()
        } else {
            format!("adjustment {} of ", bill.issues.len())
        };
        let message = format!(
            "Issued {subject}bill {}, whose total is now {} {}.",
            bill.number, charges.total, charges.currency
        );
        bill.issues.push(IssuedCharges {
            issued_at_ms,
            basis,
            charges,
        });
        Ok((Some(store.write_bill(&bill)), message))
    }
}
