//! Finds the links whose traffic a contract bills.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query};

use super::store::BillingStore;

/// Asks for the links with a contract, alone or in a group, at or after this time. Requires cluster version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContractedLinksQuery(pub u64);

define_query!(ContractedLinksQuery => BTreeSet<String>, list_contracted_links, method = 437, timeout_seconds = 5, size = Small);

async fn list_contracted_links(
    archive: &Archive,
    ContractedLinksQuery(from_ms): ContractedLinksQuery,
) -> Result<BTreeSet<String>> {
    let state = archive.synchronize_catalog().await?;
    let settings = archive.get_links(&state);
    let mut links = BTreeSet::new();
    for (name, contract) in (BillingStore { archive, state: &state }).list_contracts().await? {
        for (time_ms, _) in contract.iter_periods(from_ms..u64::MAX) {
            match settings.groups.get(&name) {
                Some(members) => links.extend(members.iter_periods(time_ms).flat_map(|(_, links)| links).cloned()),
                None => _ = links.insert(name.clone()),
            }
        }
    }
    Ok(links)
}
