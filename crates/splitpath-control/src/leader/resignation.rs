//! Ends the term of a leader whose own disk is full, failing or hung.
//!
//! Raft commits without the leader's disk, so such a leader would keep the leadership, but it cannot publish a report.

use super::voters::transfer_leadership;
use crate::service::ControlService;
use openraft::async_runtime::WatchReceiver;
use std::time::Duration;
use tokio::time::sleep;

/// How long the leader's sync of an entry may trail its commit. The commit shows that other voters' disks work.
const SYNC_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn resign_on_disk_failure(service: &ControlService) {
    let metrics = service.raft.metrics();
    let own_id = service.node.id;
    loop {
        let committed = metrics.borrow_watched().last_applied;
        sleep(service.environment.host.align_delay(SYNC_TIMEOUT)).await;
        let synced = metrics
            .borrow_watched()
            .replication
            .as_ref()
            .and_then(|nodes| nodes.get(&own_id).copied());
        if synced.is_none_or(|synced| synced >= committed) {
            continue;
        }
        tracing::warn!("this node has not synced its Raft log for {SYNC_TIMEOUT:?}, and transfers the leadership");
        if let Err(error) = transfer_leadership(service, service.list_other_up_voters()).await {
            tracing::warn!("cannot transfer the leadership: {error:#}");
        }
    }
}
