//! Plans a change of a contract, with its effect on drafts and issued bills.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use splitpath_record::time::{DAY_MS, MAX_TIME_MS};
use splitpath_report::range::QueryError;
use splitpath_report::{DateParameters, EffectivePeriod};

use super::action::OutdatedVersionError;
use super::bill::compute_short_digest;
use super::contract::{ContractChange, DatedContract};
use super::double_billing::{describe_double_billing, list_overlapping_names};
use super::outcome::ActionPlan;
use super::period::find_nearest_terms;
use super::store::{BillingStore, build_contract_document};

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
        let mut outcome = self
            .compute_effects(link, [(&old_contract, None), (&contract, None)])
            .await?;
        outcome.digest = compute_short_digest(&(link, &old_history, dates, change, outcome.list_issued_effects()));
        outcome.extend_digest(self.state, &settings.version);
        outcome.message = message;
        outcome.contracts = DatedContract::list_periods(link, &contract);
        let mut contracts = BTreeMap::from([(link.to_owned(), contract)]);
        for name in list_overlapping_names(&settings, link) {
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

    /// Returns a digest that changes with every change of the contract of `link`.
    pub(super) async fn read_contract_version(self, link: &str) -> Result<String> {
        Ok(compute_short_digest(&self.read_contract_history(link).await?))
    }

    pub(super) async fn check_contract_version(self, link: &str, expected_version: &str) -> Result<()> {
        let version = self.read_contract_version(link).await?;
        ensure!(
            version == expected_version,
            OutdatedVersionError(format!(
                "the terms of {link:?} have changed since you saw them (version {version}, expected \
                 {expected_version}), and nothing was stored: check them again"
            ))
        );
        Ok(())
    }
}
