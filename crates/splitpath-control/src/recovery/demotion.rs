//! Records that the log of a former voter is obsolete, so that no forced quorum continues from it.
//!
//! That log still names the node as a voter, because it ends before the configuration that removed it.

use crate::protocol::ListVoters;
use crate::service::ControlService;
use anyhow::Result;
use openraft::async_runtime::WatchReceiver;
use splitpath_runtime::WorkClass;
use std::io::ErrorKind;
use std::time::Duration;

/// Has the little-endian index at which the log ended. It has no effect once the log has grown.
const MARKER_NAME: &str = "demoted";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn record_demotions(service: &ControlService) -> Result<()> {
    let mut recorded_index = None;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let last_index = service.raft.metrics().borrow_watched().last_log_index;
        if let Some(index) = last_index.filter(|_| is_behind(service) && last_index != recorded_index)
            && let Ok(list) = service.locator.call_leader(&ListVoters, Duration::ZERO).await
            && !list.voters.contains(&service.node.id)
        {
            let disk = service.environment.disk.clone();
            let path = service.config.directory.join(MARKER_NAME);
            let write_marker = move || disk.replace_file(&path, &index.to_le_bytes());
            match service.environment.run_blocking(WorkClass::Io, write_marker).await {
                Ok(()) => recorded_index = last_index,
                Err(error) => tracing::debug!("cannot write the file {MARKER_NAME:?}: {error}"),
            }
        }
    }
}

/// Returns whether this node has received a newer state from the leader than its own log has produced.
fn is_behind(service: &ControlService) -> bool {
    service.get_applied_state().version < service.state.borrow().version
}

/// Returns whether the cluster has continued without this voter since its log reached `last_index`.
pub(super) async fn is_demoted(service: &ControlService, last_index: u64) -> Result<bool> {
    let group = service.raft.server_metrics().borrow_watched().membership_config.clone();
    let next_voters = group.membership().get_joint_config().last();
    // The voters can be lost before the marker is written.
    if is_behind(service) && next_voters.is_some_and(|voters| !voters.contains(&service.node.id)) {
        return Ok(true);
    }
    let disk = service.environment.disk.clone();
    let path = service.config.directory.join(MARKER_NAME);
    match service
        .environment
        .run_blocking(WorkClass::Io, move || disk.read_file(&path))
        .await
    {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        content => Ok(content? == last_index.to_le_bytes()),
    }
}
