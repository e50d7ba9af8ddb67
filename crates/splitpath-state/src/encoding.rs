//! The encoding of commands and snapshots: the cluster version that a node needs to decode them, then postcard.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitpath_record::with_schema_version;
use splitpath_record::{ClusterVersion, check_cluster_version};
use std::io;

pub fn encode_with_version(version: ClusterVersion, value: &impl Serialize) -> Bytes {
    with_schema_version(version, || postcard::to_vec(&(version, value)))
        .expect("control types are serializable")
        .into()
}

/// Inverse of [`encode_with_version`]. Fails if the version is too new for this program.
pub fn decode_with_version<T: DeserializeOwned>(encoded: &[u8]) -> io::Result<T> {
    let (&version, content) = encoded.split_first().ok_or(io::ErrorKind::UnexpectedEof)?;
    check_cluster_version(version).map_err(io::Error::other)?;
    with_schema_version(version, || decode_exactly(content))
}

/// Decodes all of `content`, which is intact. Skipping it instead would silently drop committed changes.
pub fn decode_exactly<T: DeserializeOwned>(content: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(content) {
        Ok((value, [])) => Ok(value),
        _ => Err(io::Error::other(
            "the Raft data was written by an incompatible version of this program",
        )),
    }
}
