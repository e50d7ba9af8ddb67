//! Identifiers of nodes, taps, streams and immutable content.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The identity of one data directory. It is random and never reused: a node with an empty disk gets a new one.
pub type NodeId = u64;

/// The index of a tap in the cluster's tap registry. It is never reused.
pub type TapId = u16;

/// A sequence of batches with a single writer. Each start of a tap opens a stream with a higher `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub tap: TapId,
    pub epoch: u32,
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.tap, self.epoch)
    }
}

/// A BLAKE3 digest. Displays as hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    pub fn from_content(content: &[u8]) -> Self {
        Self(blake3::hash(content).into())
    }
}

impl std::str::FromStr for Digest {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        blake3::Hash::from_hex(text).map(|hash| Self(hash.into()))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:.12}")
    }
}

/// An immutable blob and the nodes that first stored it. Repair may copy it to other nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobRef {
    pub digest: Digest,
    pub length: u64,
    pub holders: Vec<NodeId>,
}
