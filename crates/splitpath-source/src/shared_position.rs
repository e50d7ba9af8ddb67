//! The encoding of a tap's position, which has one part for each kind of source.

use crate::position_encoding::decode_position;
use anyhow::Result;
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

/// Returns the position of each kind of source in a tap's `position`.
pub(crate) fn split_position(position: &Bytes) -> Result<Vec<Bytes>> {
    if !position.starts_with(POSITION_TAG) {
        return Ok(vec![position.clone()]);
    }
    Ok(decode_position::<BTreeMap<SourceKind, Bytes>>(POSITION_TAG, position)?
        .into_values()
        .collect())
}
