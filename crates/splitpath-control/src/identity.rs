//! The file that gives a data directory its node id and ties it to one cluster.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::{Environment, WorkClass};
use std::io::ErrorKind;
use std::path::Path;

pub const IDENTITY_FILE_NAME: &str = "identity";
/// Starts the file, and is followed by a CRC-32 and the content. The last byte is the format version.
const MAGIC: &[u8; 8] = b"SPNODE\0\x01";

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

    /// Returns `None` if `directory` has no identity yet.
    pub async fn read_file(environment: &Environment, directory: &Path) -> Result<Option<Self>> {
        let disk = environment.disk.clone();
        let path = directory.join(IDENTITY_FILE_NAME);
        match environment
            .run_blocking(WorkClass::Io, move || disk.read_file(&path))
            .await
        {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error.into()),
            Ok(file) => Self::decode_file(&file).map(Some),
        }
        .with_context(|| format!("cannot read {}", directory.join(IDENTITY_FILE_NAME).display()))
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
        format!("raft-{:016x}", self.node_id)
    }

    pub fn encode_file(self) -> Result<Vec<u8>> {
        let content = postcard::to_vec(&self)?;
        Ok([&MAGIC[..], &crc32fast::hash(&content).to_le_bytes(), &content].concat())
    }

    fn decode_file(file: &[u8]) -> Result<Self> {
        let (checksum, content) = file
            .strip_prefix(MAGIC)
            .and_then(<[u8]>::split_first_chunk)
            .context("unknown file format or version")?;
        ensure!(
            crc32fast::hash(content) == u32::from_le_bytes(*checksum),
            "checksum mismatch; delete the file to rejoin the cluster with a new node id"
        );
        Ok(postcard::from_bytes(content)?)
    }
}
