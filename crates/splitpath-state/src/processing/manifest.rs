//! Blobs that list other blobs, so that the control state has one reference instead of every part of an old result.

use super::coverage::{Part, Patch};
use super::plan::LogPosition;
use crate::encoding::{decode_with_version, encode_with_version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, ClusterVersion};
use std::sync::Arc;

/// The cluster version from which manifests exist, and that of their encoding.
pub(super) const MANIFEST_VERSION: ClusterVersion = 5;

/// The live flows of a checkpoint, consecutive patches, or the totals of a correction's stage. It names no other manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub position: Arc<LogPosition>,
    pub live_flows: Vec<Part>,
    pub patches: Vec<Arc<Patch>>,
    pub totals: Vec<BlobRef>,
}

/// A stored [`Manifest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestRef {
    pub blob: BlobRef,
    /// The size of one copy of the manifest's `live_flows`.
    pub live_flow_bytes: u64,
    /// The size of the key lists of the manifest's `patches`.
    pub key_bytes: u64,
    /// The object store has the manifest and all of its blobs.
    pub is_uploaded: bool,
}

impl Manifest {
    pub fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        (self.live_flows.iter().map(|part| &part.blob))
            .chain(self.patches.iter().flat_map(|patch| patch.list_blobs()))
            .chain(&self.totals)
    }

    /// Makes all blobs refer to the object store.
    pub fn remove_holders(&mut self) {
        let patches = self.patches.iter_mut().map(Arc::make_mut);
        let parts =
            (patches.flat_map(|patch| patch.keys.iter_mut().chain(&mut patch.flows))).chain(&mut self.live_flows);
        (parts.map(|part| &mut part.blob).chain(&mut self.totals)).for_each(|blob| blob.holders.clear());
    }

    pub fn encode(&self) -> Bytes {
        encode_with_version(MANIFEST_VERSION, self)
    }

    pub fn decode(content: &[u8]) -> std::io::Result<Self> {
        decode_with_version(content)
    }

    /// Returns the reference to this manifest, whose encoding is stored as `blob`.
    pub fn create_reference(&self, blob: BlobRef) -> ManifestRef {
        ManifestRef {
            blob,
            live_flow_bytes: self.live_flows.iter().map(|part| part.blob.length).sum(),
            key_bytes: self.patches.iter().map(|patch| patch.get_key_bytes()).sum(),
            is_uploaded: false,
        }
    }
}
