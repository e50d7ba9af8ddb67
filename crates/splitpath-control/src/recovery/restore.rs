//! The marker of a control directory that comes from a backup. It exists until the node has a leader.

use crate::Command;
use crate::raft::EncodedCommand;
use crate::service::ControlService;
use crate::state::processing::ProcessingCommand;
use anyhow::{Context, Result};
use splitpath_runtime::{Disk, SUPPORTED_CLUSTER_VERSIONS, WorkClass};
use std::io;
use std::path::Path;

/// What a node with a restored control directory does while it has no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreMode {
    /// It waits for the other voters, or for `splitpath nodes force-quorum`.
    WaitForQuorum,
    /// It becomes the only voter, unless another one answers.
    ForceQuorum,
}

impl RestoreMode {
    const ALL: [Self; 2] = [Self::ForceQuorum, Self::WaitForQuorum];

    fn get_file_name(self) -> &'static str {
        match self {
            Self::WaitForQuorum => "restored",
            Self::ForceQuorum => "restored-force-quorum",
        }
    }

    /// Durably marks `control_directory` as restored. The marker is an empty file.
    pub fn write_marker(self, disk: &dyn Disk, control_directory: &Path) -> io::Result<()> {
        disk.replace_file(&control_directory.join(self.get_file_name()), &[])
    }
}

pub(super) async fn read_marker(service: &ControlService) -> Result<Option<RestoreMode>> {
    let disk = service.environment.disk.clone();
    let directory = service.config.directory.clone();
    let names = service
        .environment
        .run_blocking(WorkClass::Io, move || disk.list_directory(&directory))
        .await?;
    Ok(RestoreMode::ALL
        .into_iter()
        .find(|mode| names.iter().any(|name| name == mode.get_file_name())))
}

pub(super) async fn remove_marker(service: &ControlService) -> Result<()> {
    while let Some(mode) = read_marker(service).await? {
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

/// Returns the commands that must precede a forced quorum if this node's log comes from a backup.
///
/// No node of the backup's release is left, and only the newest cluster version avoids reusing numbers.
pub(crate) async fn create_commands(service: &ControlService) -> Result<Vec<EncodedCommand>> {
    if read_marker(service).await?.is_none() {
        return Ok(Vec::new());
    }
    let wall_time_ms = service.environment.host.get_wall_time_ms();
    let commands = [
        Command::RaiseClusterVersion(*SUPPORTED_CLUSTER_VERSIONS.end()),
        Command::Processing(ProcessingCommand::RecordRestore { wall_time_ms }),
    ];
    let encode_command = |command| {
        Ok(EncodedCommand::from_command(
            command,
            *SUPPORTED_CLUSTER_VERSIONS.start(),
        )?)
    };
    commands.iter().map(encode_command).collect()
}
