//! The file that gives a data directory its node id and ties it to one cluster.

use crate::{ControlConfig, cluster_marker};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::{Disk, Environment, WorkClass};
use std::io::ErrorKind;
use std::path::Path;

pub const IDENTITY_FILE_NAME: &str = "identity";
/// Starts the file, and is followed by a CRC-32 and the content. The last byte is the format version.
const MAGIC: &[u8; 8] = b"SPNODE\0\x01";
const MAX_FILE_BYTES: usize = 64;
const RAFT_FILE_PREFIX: &str = "raft-";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Identity {
    pub node_id: NodeId,
    pub cluster_id: Option<u64>,
}

impl Identity {
    /// Returns a new identity. Its node id is never 0.
    pub fn generate(environment: &Environment) -> Self {
        Self {
            node_id: environment.host.generate_random().max(1),
            cluster_id: None,
        }
    }

    /// Returns `None` if the node has no identity yet, or if that is damaged and no other file shows the node id.
    pub async fn read_file(environment: &Environment, config: &ControlConfig) -> Result<Option<Self>> {
        let disk = environment.disk.clone();
        let directory = config.directory.clone();
        let storage_directory = config.storage_directory.clone();
        let read = move || {
            let file = match disk.read_file(&directory.join(IDENTITY_FILE_NAME)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return anyhow::Ok((None, false)),
                file => file?,
            };
            if let Ok(identity) = Self::decode_file(&file) {
                return Ok((Some(identity), false));
            }
            tracing::warn!("the node's identity is damaged, and is written again");
            if let Some(identity) = Self::correct_one_byte(&file) {
                return Ok((Some(identity), true));
            }
            let (name, version) = MAGIC.split_at(MAGIC.len() - 1);
            let is_later_format = file.starts_with(name)
                && file.get(name.len()..MAGIC.len()) > Some(version)
                && verify_content(&file).is_some();
            ensure!(!is_later_format, "unknown file format or version");
            Ok((
                Self::from_file_names(&*disk, &directory, storage_directory.as_deref())?,
                true,
            ))
        };
        let (identity, is_damaged) = (environment.run_blocking(WorkClass::Io, read).await)
            .with_context(|| format!("cannot read {}", config.directory.join(IDENTITY_FILE_NAME).display()))?;
        if let Some(identity) = identity.filter(|_| is_damaged) {
            // After a failure, the next start corrects it again.
            _ = identity.write_file(environment, &config.directory).await;
        }
        Ok(identity)
    }

    /// Takes the node id from the name of the only Raft file, and the cluster id from that of the cluster's marker.
    fn from_file_names(disk: &dyn Disk, directory: &Path, storage_directory: Option<&Path>) -> Result<Option<Self>> {
        let find_only_id = |names: Vec<String>, prefix: &str| {
            let mut ids = (names.iter()).filter_map(|name| u64::from_str_radix(name.strip_prefix(prefix)?, 16).ok());
            ids.next().filter(|_| ids.next().is_none())
        };
        let storage_names = storage_directory.and_then(|directory| disk.list_directory(directory).ok());
        let cluster_id = find_only_id(storage_names.unwrap_or_default(), cluster_marker::NAME_PREFIX);
        let node_id = find_only_id(disk.list_directory(directory)?, RAFT_FILE_PREFIX);
        Ok(node_id.map(|node_id| Self { node_id, cluster_id }))
    }

    pub async fn write_file(self, environment: &Environment, directory: &Path) -> Result<()> {
        let file = self.encode_file()?;
        let disk = environment.disk.clone();
        let parent = directory.to_owned();
        let write = move || {
            disk.create_directory(&parent)
                .and_then(|()| disk.replace_file(&parent.join(IDENTITY_FILE_NAME), &file))
        };
        let result = environment.run_blocking(WorkClass::Io, write).await;
        result.with_context(|| format!("cannot write {}", directory.join(IDENTITY_FILE_NAME).display()))
    }

    /// The Raft file is named after the node id, so that a new identity never inherits a log.
    pub fn format_raft_file_name(self) -> String {
        format!("{RAFT_FILE_PREFIX}{:016x}", self.node_id)
    }

    pub fn encode_file(self) -> Result<Vec<u8>> {
        let content = postcard::to_vec(&self)?;
        Ok([&MAGIC[..], &crc32fast::hash(&content).to_le_bytes(), &content].concat())
    }

    /// Returns the identity whose file differs from `file` in one byte. In so short a file, the CRC-32 locates that
    /// byte.
    fn correct_one_byte(file: &[u8]) -> Option<Self> {
        let mut indexes = (0..file.len()).filter(|_| file.len() <= MAX_FILE_BYTES);
        indexes.find_map(|index| {
            let mut candidate = file.to_vec();
            (0..=u8::MAX).find_map(|value| {
                candidate[index] = value;
                Self::decode_file(&candidate).ok()
            })
        })
    }

    fn decode_file(file: &[u8]) -> Result<Self> {
        ensure!(file.starts_with(MAGIC), "unknown file format or version");
        let content = verify_content(file).context("checksum mismatch")?;
        Ok(splitpath_state::encoding::decode_exactly(content)?)
    }
}

/// Returns the content of `file` if it matches its checksum. Every format version must keep that checksum in place.
pub(crate) fn verify_content(file: &[u8]) -> Option<&[u8]> {
    let (checksum, content) = file.get(MAGIC.len()..)?.split_first_chunk()?;
    (crc32fast::hash(content) == u32::from_le_bytes(*checksum)).then_some(content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_damaged_byte_is_corrected() {
        let file = Identity {
            node_id: u64::MAX / 3,
            cluster_id: Some(u64::MAX / 7),
        }
        .encode_file()
        .unwrap();
        for index in 0..file.len() {
            let mut damaged = file.clone();
            damaged[index] ^= 0x5a;
            let corrected = Identity::correct_one_byte(&damaged).map(|identity| identity.encode_file().unwrap());
            assert_eq!(corrected.as_ref(), Some(&file), "byte {index}");
        }
    }
}
