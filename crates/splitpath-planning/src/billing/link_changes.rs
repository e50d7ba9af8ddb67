//! Previews what a change of the link settings does to drafts and issued bills.

use std::sync::Arc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};
use splitpath_record::LinkSettings;

use super::bill::compute_short_digest;
use super::double_billing::describe_double_billing;
use super::outcome::BillingOutcome;
use super::store::BillingStore;

/// Asks for the effect of replacing the current link settings by these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkChangeQuery(pub LinkSettings);

define_query!(LinkChangeQuery => BillingOutcome, preview_link_change, method = 439, timeout_seconds = 120);

async fn preview_link_change(archive: &Archive, LinkChangeQuery(settings): LinkChangeQuery) -> Result<BillingOutcome> {
    let state = archive.synchronize_catalog().await?;
    let store = BillingStore { archive, state: &state };
    let current = archive.get_links(&state);
    let settings = Arc::new(settings);
    let contracts = store.list_contracts().await?;
    let mut outcome = BillingOutcome {
        message: "This changes the link settings.".to_owned(),
        is_dry_run: true,
        ..BillingOutcome::default()
    };
    for (link, contract) in &contracts {
        let inputs = [(contract, None), (contract, Some(&settings))];
        let BillingOutcome { effects, warnings, .. } = store.compute_effects(link, inputs).await?;
        outcome.effects.extend(effects);
        (outcome.warnings).extend(warnings.iter().map(|warning| format!("{link}: {warning}")));
    }
    let old_warnings = describe_double_billing(&current, &contracts, None);
    let new_warnings = describe_double_billing(&settings, &contracts, None).into_iter();
    (outcome.warnings).extend(new_warnings.filter(|warning| !old_warnings.contains(warning)));
    outcome.digest = compute_short_digest(&(current.version, outcome.list_issued_effects()));
    outcome.extend_digest(&state, &contracts);
    Ok(outcome)
}
