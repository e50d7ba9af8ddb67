//! Finds the issued bills that a change of one link's records can move.

use std::fmt;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_archive::{Archive, define_query, fetch_result};
use splitpath_control::ControlClient;

use super::store::BillingStore;

/// Asks for the valid bills that cover a part of `time_ms` of `link`, alone or in a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CoveringBillQuery {
    pub link: String,
    pub time_ms: Range<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BillReference {
    pub number: u64,
    /// The link or group that it bills.
    pub link: String,
    pub month: String,
}

impl fmt::Display for BillReference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { number, link, month } = self;
        write!(
            formatter,
            "Bill {number} of {link:?} for {month} covers this time, and gets a pending adjustment if its total changes."
        )
    }
}

/// Returns no bills before cluster version 5, whose nodes may not know the query.
pub async fn fetch_covering_bills(
    client: &ControlClient,
    link: &str,
    time_ms: Range<u64>,
) -> Result<Vec<BillReference>> {
    let state = client.fetch_state().await?;
    if state.billing.version == 0 || state.cluster_version < 5 {
        return Ok(Vec::new());
    }
    let link = link.to_owned();
    fetch_result(client, CoveringBillQuery { link, time_ms }).await
}

define_query!(CoveringBillQuery => Vec<BillReference>, list_covering_bills, method = 438, timeout_seconds = 30, size = Small);

async fn list_covering_bills(archive: &Archive, query: CoveringBillQuery) -> Result<Vec<BillReference>> {
    let state = archive.synchronize_catalog().await?;
    let settings = archive.get_links(&state);
    let mut bills = BillingStore { archive, state: &state }.list_bills(None).await?;
    bills.retain(|bill| {
        let mut periods = bill.get_last_issue().basis.contract.iter_periods(query.time_ms.clone());
        let has_link = |time_ms| match settings.groups.get(&bill.link) {
            Some(members) => members
                .iter_periods(time_ms)
                .any(|(_, links)| links.contains(&query.link)),
            None => bill.link == query.link,
        };
        bill.voiding.is_none() && periods.any(|(time_ms, _)| has_link(time_ms))
    });
    let references = bills.into_iter().map(|bill| BillReference {
        number: bill.number,
        link: bill.link,
        month: bill.month,
    });
    Ok(references.collect())
}
