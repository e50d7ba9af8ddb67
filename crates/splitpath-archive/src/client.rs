//! Queries from outside the cluster.

use std::time::Duration;

use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_record::time::format_time;
use splitpath_report::HourReport;

use crate::protocol::{BodyVersion, CatchUp, GetRepairAlarm, RunQuery};
use crate::{ArchiveQuery, HourQuery};

/// Per node. It is short, so that a paused or cut-off node is skipped quickly.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const ALARM_TIMEOUT: Duration = Duration::from_secs(5);

/// Makes `client` prefer a node that has caught up, so that a long timeout applies to a responsive node.
pub async fn find_responsive_node(client: &ControlClient) -> Result<()> {
    if client.call_any(&CatchUp, CATCH_UP_TIMEOUT).await.is_err() {
        client.fetch_state().await?;
        client.call_any(&CatchUp, 10 * CATCH_UP_TIMEOUT).await?;
    }
    Ok(())
}

/// Runs `query` on any node.
pub async fn fetch_result<Q: ArchiveQuery>(client: &ControlClient, query: Q) -> Result<Q::Output> {
    find_responsive_node(client).await?;
    let (version, body) = client
        .call_any_with_body(&RunQuery(query, BodyVersion::NEWEST), Q::TIMEOUT)
        .await?;
    version?.decode_body(&body)
}

/// Returns one node's repair alarm. Every node verifies the whole archive, so a lost publication raises it on all.
pub async fn fetch_repair_alarm(client: &ControlClient) -> Result<Option<String>> {
    Ok(client.call_any(&GetRepairAlarm, ALARM_TIMEOUT).await?)
}

/// Fetches all pages of `query` from any node.
pub async fn fetch_reports(client: &ControlClient, mut query: HourQuery) -> Result<Vec<HourReport>> {
    let mut reports = Vec::new();
    query.from_version = Some(0);
    loop {
        let page = fetch_result(client, query).await?;
        reports.extend(page.reports);
        let Some(next_from_ms) = page.next_from_ms else {
            return Ok(reports);
        };
        query.from_ms = next_from_ms;
        let previous = reports.last().filter(|report| report.hour == format_time(next_from_ms));
        query.from_version = Some(previous.map_or(0, |report| report.version + 1));
    }
}
