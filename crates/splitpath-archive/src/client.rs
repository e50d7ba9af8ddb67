//! Queries from outside the cluster.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use splitpath_control::ControlClient;
use splitpath_record::time::format_time;
use splitpath_report::HourReport;
use splitpath_state::{ClusterState, Member};

use crate::protocol::{BodyVersion, CatchUp, GetRepairAlarm, RunQuery};
use crate::{ArchiveQuery, HourQuery};

/// Per node. It is short, so that a paused or cut-off node is skipped quickly.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const ALARM_TIMEOUT: Duration = Duration::from_secs(1);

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

/// Returns the repair alarms of all nodes that respond.
pub async fn fetch_repair_alarms(client: &ControlClient, state: &ClusterState) -> Vec<String> {
    let fetch_alarm = |node| async move {
        let member: &Member = &state.membership.members[&node];
        let alarm = client
            .environment()
            .call(&member.address, &GetRepairAlarm, ALARM_TIMEOUT);
        let alarm = alarm.await.ok()??;
        Some(format!("node {:?}: {alarm}", member.name))
    };
    let requests = Vec::from_iter(state.membership.select_nodes(Member::serves_data).map(fetch_alarm));
    join_all(requests).await.into_iter().flatten().collect()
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
