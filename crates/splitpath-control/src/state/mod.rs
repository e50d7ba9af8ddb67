//! The replicated state machine. Applying a command is deterministic and has no side effects.

pub mod archive;
pub mod billing;
pub mod credentials;
pub mod encoding;
pub mod file_ledger;
pub mod links;
pub mod membership;
pub mod processing;
mod rejection;
pub mod settings;
pub mod streams;
pub mod tap_changes;

pub use rejection::{Conflict, Rejection};

use processing::BlobPurpose;
use serde::{Deserialize, Serialize};
use splitpath_record::BlobRef;
use splitpath_runtime::{ClusterVersion, SUPPORTED_CLUSTER_VERSIONS};

/// All replicated metadata. Every node holds a copy in memory.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClusterState {
    /// The number of commands accepted so far. Equal versions have equal content on all nodes.
    pub version: u64,
    /// The CRC-32 of those commands, which detects a copy that has diverged. Clients see 0.
    pub history_checksum: u32,
    /// Decides which commands exist and what they do. It only rises.
    pub cluster_version: ClusterVersion,
    pub settings: settings::ClusterSettings,
    pub membership: membership::MembershipState,
    pub streams: streams::StreamsState,
    pub processing: processing::ProcessingState,
    pub archive: archive::ArchiveState,
    pub credentials: credentials::CredentialsState,
    pub links: links::LinksState,
    pub billing: billing::BillingState,
}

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
        *SUPPORTED_CLUSTER_VERSIONS.start()
    }
}

impl ClusterState {
    pub fn is_initialized(&self) -> bool {
        self.version > 0
    }

    /// Returns every blob that this state refers to. A blob can occur more than once.
    pub fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.processing.list_blobs().chain(
            self.streams
                .taps
                .values()
                .flat_map(|tap| tap.ledger.value.content.list_blobs()),
        )
    }

    fn list_ledger_purposes(&self) -> impl Iterator<Item = (BlobPurpose, bool)> {
        self.streams
            .taps
            .iter()
            .map(|(&id, tap)| (tap.ledger.get_blob_purpose(id), tap.ledger.lock_holder.is_some()))
    }

    /// Returns false once no later state can gain a reference to a blob that was written for `purpose`.
    pub fn may_commit_blob(&self, purpose: BlobPurpose) -> bool {
        match self
            .list_ledger_purposes()
            .find(|(current, _)| current.revision == purpose.revision)
        {
            Some((current, _)) => purpose >= current,
            None => self.processing.may_commit_blob(purpose),
        }
    }

    /// Returns purposes that stay open for as long as any purpose of a writer with this or an earlier state does.
    pub fn list_open_purposes(&self) -> Vec<BlobPurpose> {
        let locked = self
            .list_ledger_purposes()
            .filter_map(|(purpose, is_locked)| is_locked.then_some(purpose));
        locked.chain(self.processing.list_open_purposes()).collect()
    }

    pub fn encode_snapshot(&self) -> bytes::Bytes {
        encoding::encode_with_version(self.cluster_version, self)
    }

    pub fn decode_snapshot(snapshot: &[u8]) -> std::io::Result<Self> {
        encoding::decode_with_version(snapshot)
    }

    /// Applies `command`. Raft calls this on a copy that it discards after a rejection, so commands are atomic.
    pub fn apply_command(&mut self, command: Command) -> Result<(), Rejection> {
        match command {
            Command::Initialize(initialization) => settings::apply_command(self, initialization),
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
            Command::Membership(command) => {
                membership::apply_command(self, command).map(|()| processing::reassign_pending(self))
            }
            Command::Streams(command @ streams::StreamsCommand::ChangeTap { .. }) => {
                streams::apply_command(self, command).map(|()| links::record_inactive_periods(self))
            }
            Command::Streams(command) => streams::apply_command(self, command),
            Command::Processing(command) => processing::apply_command(self, command),
            Command::Archive(command) => archive::apply_command(self, command),
            Command::Credentials(command) => credentials::apply_command(self, command),
            Command::SetLinks(settings) => links::apply_command(self, settings),
            Command::WriteBilling(write) => self.billing.apply_write(write),
        }?;
        self.version += 1;
        Ok(())
    }
}
