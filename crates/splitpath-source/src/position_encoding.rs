//! The tagged encoding of source positions.

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::Serialize;

pub(crate) const INVALID_POSITION: &str = "the tap's saved position is invalid";

/// Decodes a position that begins with `tag`. A new tap's empty position gives the default.
pub(crate) fn decode_position<T: serde::de::DeserializeOwned + Default>(tag: &[u8], position: &[u8]) -> Result<T> {
    if position.is_empty() {
        return Ok(T::default());
    }
    let content = position
        .strip_prefix(tag)
        .context("the tap's saved position is from another kind or version of source")?;
    postcard::from_bytes(content).context(INVALID_POSITION)
}

pub(crate) fn encode_position(tag: &[u8], position: &impl Serialize) -> Bytes {
    let mut encoded = tag.to_vec();
    postcard::to_extend(position, &mut encoded).expect("a position is serializable");
    encoded.into()
}
