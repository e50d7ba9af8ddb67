//! The encoding of a tap's position, which has one part for each kind of source.

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(crate) const POSITION_TAG: &[u8] = b"S\x01";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SourceKind {
    Files,
    Spool,
    Directory,
    /// Accompanies `Spool`, and describes its records that are not yet in the ledger.
    LiveSample,
}

/// Decodes a position that begins with `tag`. A new tap's empty position gives the default.
pub(crate) fn decode_position<T: serde::de::DeserializeOwned + Default>(tag: &[u8], position: &[u8]) -> Result<T> {
    if position.is_empty() {
        return Ok(T::default());
    }
    let content =
        position.strip_prefix(tag).context("the tap's saved position is from another kind or version of source")?;
    postcard::from_bytes(content).context("the tap's saved position is invalid")
}

pub(crate) fn encode_position(tag: &[u8], position: &impl Serialize) -> Bytes {
    let mut encoded = tag.to_vec();
    postcard::to_extend(position, &mut encoded).expect("a position is serializable");
    encoded.into()
}

/// Returns the position of each kind of source in a tap's `position`.
pub(crate) fn split_position(position: &Bytes) -> Result<Vec<Bytes>> {
    if !position.starts_with(POSITION_TAG) {
        return Ok(vec![position.clone()]);
    }
    Ok(decode_position::<BTreeMap<SourceKind, Bytes>>(POSITION_TAG, position)?.into_values().collect())
}
