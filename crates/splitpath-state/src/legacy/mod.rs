//! Converts the control state of cluster version 1 (commit a523f5e). See journal/design/stored-formats.md.
//!
//! A stopped voter cannot tell which of its entries are committed, so the entries stay in the log, and applying one
//! only appends it to a [`LegacyLog`]. The first leader replays that with the frozen state machine in this module, and
//! commits the converted state. Only `conversion` follows the runtime types; the other files must not change.

mod conversion;
mod membership;
mod processing;
mod retention;
mod rules;
mod state;
mod streams;
#[cfg(test)]
mod tests;
mod track;

use crate::ClusterState;
use crate::encoding::encode_with_version;
use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::ClusterVersion;
use state::ClusterStateV1;

pub const LEGACY_CLUSTER_VERSION: ClusterVersion = 1;

/// A snapshot and the committed commands after it, as they were stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LegacyLog {
    pub snapshot: Option<Bytes>,
    pub commands: Vec<Bytes>,
}

impl LegacyLog {
    pub fn is_empty(&self) -> bool {
        self.snapshot.is_none() && self.commands.is_empty()
    }

    pub fn encode_snapshot(&self) -> Bytes {
        encode_with_version(LEGACY_CLUSTER_VERSION, self)
    }

    pub fn convert_state(&self) -> Result<ClusterState> {
        Ok(self.replay_commands()?.into())
    }

    fn replay_commands(&self) -> Result<ClusterStateV1> {
        let snapshot = self.snapshot.as_deref().map(postcard::from_bytes_exact).transpose();
        let mut state: ClusterStateV1 = snapshot.context("the snapshot is malformed")?.unwrap_or_default();
        for command in &self.commands {
            let mut next = state.clone();
            if next
                .apply_command(postcard::from_bytes_exact(command).context("a command is malformed")?)
                .is_some()
            {
                let mut hasher = crc32fast::Hasher::new_with_initial(state.history_checksum);
                hasher.update(command);
                state = ClusterStateV1 {
                    version: state.version + 1,
                    history_checksum: hasher.finalize(),
                    ..next
                };
            }
        }
        Ok(state)
    }
}
