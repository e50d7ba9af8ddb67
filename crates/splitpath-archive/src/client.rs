//! Queries from outside the cluster.

use std::time::Duration;

use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_report::HourReport;
use splitpath_runtime::{Rpc, RpcError};

use crate::HourQuery;

/// Per node. It is short, so that a paused node is skipped quickly.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
/// Per node, for a query that no node answered within [`FIRST_TIMEOUT`].
const SECOND_TIMEOUT: Duration = Duration::from_secs(120);

/// Fetches all pages of `query` from any node.
pub async fn fetch_reports(client: &ControlClient, mut query: HourQuery) -> Result<Vec<HourReport>> {
    let mut reports = Vec::new();
    loop {
        let page = send_query(client, &query).await?;
        reports.extend(page.reports);
        let Some(next_from_ms) = page.next_from_ms else { return Ok(reports) };
        query.from_ms = next_from_ms;
    }
}

async fn send_query<R: Rpc>(client: &ControlClient, query: &R) -> Result<R::Response, RpcError> {
    match client.call_any(query, FIRST_TIMEOUT).await {
        Err(RpcError::Unreachable(_)) => client.call_any(query, SECOND_TIMEOUT).await,
        result => result,
    }
}
