//! The commands of the state machine, and their dispatch.

use super::{
    ClusterState, Rejection, archive, billing, credentials, initialization, membership, processing, settings,
    stream_changes, streams,
};
use serde::{Deserialize, Serialize};
use splitpath_runtime::{ClusterVersion, SUPPORTED_CLUSTER_VERSIONS};

/// A change of the [`ClusterState`]. Proposals are retried, so a command can be applied again at any later time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Initialize(settings::Initialization),
    /// Initializes the cluster with the snapshot of a converted state.
    InstallState(bytes::Bytes),
    RaiseClusterVersion(ClusterVersion),
    Membership(membership::MembershipCommand),
    Streams(streams::StreamsCommand),
    Processing(processing::ProcessingCommand),
    Archive(archive::ArchiveCommand),
    Credentials(credentials::CredentialsCommand),
    SetLinks(splitpath_record::LinkSettings),
    WriteBilling(billing::BillingWrite),
}

impl Command {
    /// Returns the cluster version from which the command is accepted. A new or changed command names its own here.
    pub fn get_required_version(&self) -> ClusterVersion {
        match self {
            Self::Initialize(_) => *SUPPORTED_CLUSTER_VERSIONS.end(),
            Self::Processing(command) if command.needs_version_3() => 3,
            _ => *SUPPORTED_CLUSTER_VERSIONS.start(),
        }
    }
}

impl ClusterState {
    /// Applies `command`. Raft calls this on a copy that it discards after a rejection, so commands are atomic.
    pub fn apply_command(&mut self, command: Command) -> Result<(), Rejection> {
        match command {
            Command::Initialize(initialization) => initialization::initialize_cluster(self, initialization),
            Command::InstallState(_) if self.is_initialized() => {
                Err(Rejection::Invalid("the state is already installed".into()))
            }
            Command::InstallState(snapshot) => Self::decode_snapshot(&snapshot)
                .map(|state| *self = state)
                .map_err(|error| Rejection::Invalid(error.to_string())),
            _ if !self.is_initialized() => Err(Rejection::Invalid("the cluster is not initialized".into())),
            Command::RaiseClusterVersion(version) => {
                self.cluster_version = self.cluster_version.max(version);
                Ok(())
            }
            Command::Membership(command) => self
                .membership
                .apply_command(command)
                .map(|()| processing::reassign_pending(self)),
            Command::Streams(command @ streams::StreamsCommand::ChangeTap { .. }) => {
                stream_changes::apply_command(self, command).map(|()| self.links.record_inactive_periods(&self.streams))
            }
            Command::Streams(command) => stream_changes::apply_command(self, command),
            Command::Processing(command) => processing::apply_command(self, command),
            Command::Archive(command) => self.archive.apply_command(command),
            Command::Credentials(command) => self.credentials.apply_command(command),
            Command::SetLinks(settings) => self.links.set_settings(settings, &self.streams),
            Command::WriteBilling(write) => self.billing.apply_write(write),
        }?;
        self.version += 1;
        Ok(())
    }
}
