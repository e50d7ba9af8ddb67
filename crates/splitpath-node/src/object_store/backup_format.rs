//! The object that holds one backup of the control state. No I/O.

use anyhow::{Result, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_state::PublicationId;
use splitpath_state::object_store::Generation;
use std::collections::BTreeSet;

const FORMAT_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct ControlStateBackup {
    pub cluster_id: u64,
    pub generations: Vec<Generation>,
    pub wall_time_ms: u64,
    /// The ends of the archive's chains, which include every publication that `control_files` name.
    pub latest_ids: Vec<PublicationId>,
    /// One is absent from the store if no node could serve it.
    pub blobs: BTreeSet<Digest>,
    pub control_files: Vec<(String, Bytes)>,
}

impl ControlStateBackup {
    pub fn encode(&self) -> Result<Bytes> {
        Ok(postcard::to_vec(&(FORMAT_VERSION, self))?.into())
    }

    pub fn decode(encoded: &[u8]) -> Result<Self> {
        match encoded.split_first() {
            Some((&FORMAT_VERSION, body)) => Ok(postcard::from_bytes_exact(body)?),
            _ => bail!("the backup has a format version that this release does not know"),
        }
    }
}

/// Returns the name of the backup that has at least `state_version`. Names sort like versions.
pub(super) fn format_backup_name(state_version: u64) -> String {
    format!("{state_version:020}")
}
