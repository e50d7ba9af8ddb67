//! The marker of a control directory that comes from a backup. It exists until the node has a leader.

use super::read_voter_state;
use super::voter_states::{QUERY_TIMEOUT, ReadVoterState, VoterState};
use crate::ControlError;
use crate::service::ControlService;
use anyhow::{Context, Result, bail};
use splitpath_runtime::{Disk, Environment, WorkClass};
use splitpath_state::{ClusterState, Rejection};
use std::io;
use std::path::Path;

/// What a node with a restored control directory does while it has no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreMode {
    /// It waits for the other voters, or for `splitpath nodes force-quorum`.
    WaitForQuorum,
    /// It becomes the only voter, unless another one answers or its clock disagrees with the time of the restore.
    ForceQuorum { confirmed_time_ms: u64 },
}

const WAITING_MARKER_NAME: &str = "restored";
/// Holds the confirmed time in decimal. Up to 0.4.0 it was empty, which is read as time 0.
const FORCING_MARKER_NAME: &str = "restored-force-quorum";

impl RestoreMode {
    fn get_file_name(self) -> &'static str {
        match self {
            Self::WaitForQuorum => WAITING_MARKER_NAME,
            Self::ForceQuorum { .. } => FORCING_MARKER_NAME,
        }
    }

    pub(super) fn get_confirmed_time_ms(self) -> Option<u64> {
        match self {
            Self::WaitForQuorum => None,
            Self::ForceQuorum { confirmed_time_ms } => Some(confirmed_time_ms),
        }
    }

    /// Durably marks `control_directory` as restored.
    pub fn write_marker(self, disk: &dyn Disk, control_directory: &Path) -> io::Result<()> {
        let content = self.get_confirmed_time_ms().map(|time_ms| time_ms.to_string());
        disk.replace_file(
            &control_directory.join(self.get_file_name()),
            content.unwrap_or_default().as_bytes(),
        )
    }
}

pub(crate) async fn read_marker(environment: &Environment, directory: &Path) -> Result<Option<RestoreMode>> {
    let disk = environment.disk.clone();
    let directory = directory.to_owned();
    let read = move || {
        let names = disk.list_directory(&directory)?;
        let has_file = |expected_name| names.iter().any(|name| name == expected_name);
        if !has_file(FORCING_MARKER_NAME) {
            return Ok(has_file(WAITING_MARKER_NAME).then_some(RestoreMode::WaitForQuorum));
        }
        let content = disk.read_file(&directory.join(FORCING_MARKER_NAME))?;
        let confirmed_time_ms = String::from_utf8_lossy(&content).parse().unwrap_or(0);
        Ok(Some(RestoreMode::ForceQuorum { confirmed_time_ms }))
    };
    environment.run_blocking(WorkClass::Io, read).await
}

/// Fails if this node is restored and a seed has its id, or knows it at another address. Both would lead the cluster.
///
/// A node answers before it asks, so at least one of two that start together fails.
pub(crate) async fn check_unique_id(service: &ControlService) -> Result<()> {
    if service.restore_mode.is_none() {
        return Ok(());
    }
    let request = ReadVoterState::default();
    for VoterState { node, group, .. } in service
        .broadcast_request(&service.config.seeds, &request, QUERY_TIMEOUT)
        .await
    {
        // The other host may be stopped. A directory that was unpacked by hand can be that of a voter which has moved.
        let recorded = group
            .get_node(&service.node.id)
            .filter(|_| matches!(service.restore_mode, Some(RestoreMode::ForceQuorum { .. })));
        let address = if node.id == service.node.id {
            Some(&node.address)
        } else {
            recorded.map(|node| &node.addr)
        };
        if let Some(address) = address.filter(|&address| *address != service.node.address) {
            bail!(
                "the node at {address} has the node id of this backup. Restore a backup on only one host, and start \
                 the other nodes with empty data directories"
            );
        }
    }
    Ok(())
}

pub(super) async fn remove_marker(service: &ControlService) -> Result<()> {
    while let Some(mode) = read_marker(&service.environment, &service.config.directory).await? {
        let disk = service.environment.disk.clone();
        let directory = service.config.directory.clone();
        let remove_file = move || {
            disk.remove_file(&directory.join(mode.get_file_name()))
                .and_then(|()| disk.sync_directory(&directory))
        };
        service
            .environment
            .run_blocking(WorkClass::Io, remove_file)
            .await
            .context("cannot remove the restore marker")?;
    }
    Ok(())
}

/// Runs `operation` on the empty file which shows that the node was new after the last restore of `state`.
async fn access_join_marker(
    service: &ControlService,
    state: &ClusterState,
    operation: fn(&dyn Disk, &Path) -> io::Result<()>,
) -> Result<(), ControlError> {
    let disk = service.environment.disk.clone();
    let path = (service.config.directory).join(format!("joined-{}", state.restores.raise_number(0_u32)));
    let result = service
        .environment
        .run_blocking(WorkClass::Io, move || operation(&*disk, &path));
    (result.await).map_err(|error| ControlError::Unavailable(format!("cannot mark the node as new: {error}")))
}

/// Fails if the cluster with `state` was restored from a backup, and would replace newer data that is still of use.
pub(crate) async fn check_local_log(service: &ControlService, state: &ClusterState) -> Result<(), ControlError> {
    let local = (read_voter_state(service).await).map_err(|error| ControlError::Unavailable(format!("{error:#}")))?;
    let is_newer =
        (local.last_log_id).is_some_and(|id| state.membership.is_newer_than_backup(service.node.id, id.index));
    let awaited_voters = state.membership.list_awaited_voters(service.node.id);
    let cause = if local.is_restored {
        return Ok(());
    } else if local.cluster_id.is_none() {
        // The node stores the cluster id before it registers, and can crash in between.
        if !awaited_voters.is_empty() {
            access_join_marker(service, state, |disk, path| disk.replace_file(path, &[])).await?;
        }
        return Ok(());
    } else if is_newer {
        "it was restored from a backup that is older than this node's control state. To keep that state, stop the \
         restored cluster, empty the data directories of the nodes that have joined it and start the former ones. To \
         discard it, empty this node's data directory"
            .to_owned()
    } else if !awaited_voters.is_empty()
        && access_join_marker(service, state, |disk, path| disk.read_file(path).map(drop))
            .await
            .is_err()
    {
        format!(
            "it was restored from a backup, and would delete this node's newer records. If the disks of the voters \
             {awaited_voters:?} are lost, first start them with empty data directories, or remove them"
        )
    } else {
        return Ok(());
    };
    Err(Rejection::Invalid(cause).into())
}
