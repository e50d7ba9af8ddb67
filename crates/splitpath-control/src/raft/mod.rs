//! The adapter to openraft.

pub mod network;
mod record;
#[cfg(test)]
mod replay_tests;
pub mod state_machine;
pub mod store;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use openraft::type_config::alias;
use openraft::{Config, SnapshotPolicy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::ClusterVersion;
use splitpath_state::encoding::{decode_with_version, encode_with_version};
use splitpath_state::{ClusterState, Command, Rejection};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

/// The largest encoded command.
pub const MAX_COMMAND_BYTES: usize = 8 << 20;

/// Draws election timeouts from a task-local seed. Every task that calls openraft runs in `SeededRuntime::scope`.
pub type SeededRuntime = openraft_rt::deterministic_rng::DeterministicRng<openraft::TokioRuntime>;

openraft::declare_raft_types!(pub Types: D = EncodedCommand, R = ApplyOutcome, AsyncRuntime = SeededRuntime);

pub type Raft = openraft::Raft<Types, state_machine::StateMachine>;
pub type RaftEntry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Bytes>;

/// A serialized [`Command`], which is stored and forwarded without being decoded.
#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedCommand(Bytes);

impl EncodedCommand {
    /// Omits the fields that are newer than both `cluster_version` and the command's required version.
    pub fn from_command(command: &Command, cluster_version: ClusterVersion) -> Result<Self, Rejection> {
        let content = encode_with_version(command.get_required_version().max(cluster_version), command);
        if content.len() > MAX_COMMAND_BYTES && !matches!(command, Command::InstallState(_)) {
            return Err(Rejection::Invalid(format!(
                "command of {} bytes exceeds {MAX_COMMAND_BYTES}",
                content.len()
            )));
        }
        Ok(Self(content))
    }

    /// Returns the state machine's response. Fails if the command cannot be decoded, which must stop the node.
    pub fn apply_to(&self, state: &mut ClusterState) -> io::Result<Result<(), Rejection>> {
        // This precedes decoding, so a release that does not know the command rejects it like one that does.
        let required = self.0.first().copied().unwrap_or(0);
        let current = state.cluster_version;
        if state.is_initialized() && required > current {
            return Ok(Err(Rejection::Invalid(format!(
                "the command needs cluster version {required}, but the cluster is at {current}; upgrade all nodes first"
            ))));
        }
        state.cluster_version = state.cluster_version.max(required);
        if let Err(rejection) = state.apply_command(decode_with_version(&self.0)?) {
            return Ok(Err(rejection));
        }
        splitpath_runtime::check_cluster_version(state.cluster_version).map_err(io::Error::other)?;
        state.history_checksum = self.extend_checksum(state.history_checksum);
        Ok(Ok(()))
    }

    /// Returns the history checksum of a state that has `history_checksum` and then accepts this command.
    pub fn extend_checksum(&self, history_checksum: u32) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(history_checksum);
        hasher.update(&self.0);
        hasher.finalize()
    }
}

impl fmt::Display for EncodedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "command of {} bytes", self.0.len())
    }
}

/// Omits the content, which can include the hash seed.
impl fmt::Debug for EncodedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The result of applying a log entry, and the state's version after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApplyOutcome {
    pub version: u64,
    pub result: Result<(), Rejection>,
}

/// The address at which a voter last answered, by its id and the address that the Raft log has for it.
pub type MovedAddresses = Arc<Mutex<BTreeMap<(NodeId, String), String>>>;

pub fn create_config() -> Config {
    Config {
        cluster_name: "splitpath".into(),
        heartbeat_interval: 500,
        heartbeat_min_interval: Some(0),
        // A voter campaigns after the leader's lease (the maximum) plus a timeout: 1.8 to 2.4 s of silence.
        election_timeout_min: 600,
        election_timeout_max: 1200,
        install_snapshot_timeout: 20_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(1024),
        max_in_snapshot_log_to_keep: 256,
        backoff: Some("50ms 100ms ...500ms".into()),
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // A leader that can send but not receive must fall silent, or it would prevent elections forever.
        quorum_loss_probe_interval: Some(3000),
        // Lets the leader refill a voter that returns with a shorter log. The recovery module makes that safe.
        allow_log_reversion: Some(true),
        ..Config::default()
    }
}
