//! The whole replicated state, and the blobs that it refers to.

use super::processing::BlobPurpose;
use super::streams::StreamKind;
use super::{
    archive, billing, credentials, documents, encoding, links, membership, processing, requests, restores, settings,
    streams,
};
use serde::{Deserialize, Serialize};
use splitpath_record::ClusterVersion;
use splitpath_record::{BlobRef, NodeId, StreamId};

/// All replicated metadata. Every node holds a copy in memory.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClusterState {
    /// The number of commands accepted so far. Equal versions have equal content on all nodes.
    pub version: u64,
    /// The CRC-32 of those commands, which detects a copy that has diverged. Clients see 0.
    pub history_checksum: u32,
    /// Decides which commands exist and what they do. It only rises.
    pub cluster_version: ClusterVersion,
    pub settings: settings::ClusterSettings,
    pub membership: membership::MembershipState,
    pub streams: streams::StreamsState,
    pub processing: processing::ProcessingState,
    pub archive: archive::ArchiveState,
    #[serde(with = "splitpath_record::since_v3")]
    pub restores: restores::RestoreHistory,
    pub credentials: credentials::CredentialsState,
    pub links: links::LinksState,
    pub billing: billing::BillingState,
    #[serde(with = "splitpath_record::since_v3")]
    pub documents: documents::DocumentsState,
    #[serde(with = "splitpath_record::since_v4")]
    pub requests: requests::RequestLog,
    #[serde(with = "splitpath_record::since_v5")]
    pub proof: super::proof::ProofState,
    #[serde(with = "splitpath_record::since_v5")]
    pub object_store: super::object_store::ObjectStoreState,
}

impl ClusterState {
    /// Returns the unsealed live streams that have lost an eligible node, but no pair of them. After the loss of another,
    /// a seal could not rule out that their last batches are lost.
    pub fn list_degraded_streams(&self) -> Vec<StreamId> {
        let is_removed = |node: &NodeId| !self.membership.members.contains_key(node);
        let degraded = self.streams.streams.iter().filter(|(_, stream)| {
            stream.kind == StreamKind::Live
                && !stream.has_known_end()
                && stream.eligible.iter().any(is_removed)
                && !stream.list_copy_pairs().any(|pair| pair.iter().all(is_removed))
        });
        degraded.map(|(&id, _)| id).collect()
    }

    pub fn is_initialized(&self) -> bool {
        self.version > 0
    }

    /// Returns the number of the newest publication, or 0 if there is none.
    pub fn get_publication_number(&self) -> u64 {
        self.restores.get_publication_number(self.archive.latest_id)
    }

    pub(super) fn get_next_links_version(&self) -> u32 {
        self.restores.raise_number(self.links.get_version() + 1)
    }

    /// Returns every blob that nodes keep, except those that manifests list. A blob can occur more than once.
    pub fn list_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.processing.list_blobs().chain(self.list_tap_blobs())
    }

    /// Returns the blobs of the ledgers and decoder checkpoints.
    pub(crate) fn list_tap_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        let taps = self.streams.taps.values();
        taps.flat_map(|tap| (tap.ledger.value.content.list_blobs()).chain(&tap.decoder_checkpoint.blobs))
    }

    fn list_ledger_purposes(&self) -> impl Iterator<Item = (BlobPurpose, bool)> {
        self.streams
            .taps
            .iter()
            .map(|(&id, tap)| (tap.ledger.get_blob_purpose(id), tap.ledger.lock_holder.is_some()))
    }

    /// Returns false once no later state can gain a reference to a blob that was written for `purpose`.
    pub fn may_commit_blob(&self, purpose: BlobPurpose) -> bool {
        if let Some(tap) = super::decoder_checkpoint::find_checkpoint_tap(purpose) {
            return (self.streams.taps.get(&tap)).is_none_or(|tap| purpose.time_ms >= tap.get_checkpoint_version());
        }
        match self
            .list_ledger_purposes()
            .find(|(current, _)| current.revision == purpose.revision)
        {
            Some((current, _)) => purpose >= current,
            None => self.processing.may_commit_blob(purpose),
        }
    }

    /// Returns purposes that stay open for as long as any purpose of a writer with this or an earlier state does.
    pub fn list_open_purposes(&self) -> Vec<BlobPurpose> {
        let locked = self
            .list_ledger_purposes()
            .filter_map(|(purpose, is_locked)| is_locked.then_some(purpose));
        locked.chain(self.processing.list_open_purposes()).collect()
    }

    /// Whether nodes and clients can use this state. Otherwise only the leader reads it, to initialize or convert it.
    pub fn is_usable(&self) -> bool {
        self.is_initialized() && self.cluster_version >= splitpath_record::OLDEST_PEER_VERSION
    }

    pub fn encode_snapshot(&self) -> bytes::Bytes {
        encoding::encode_with_version(self.cluster_version, self)
    }

    pub fn decode_snapshot(snapshot: &[u8]) -> std::io::Result<Self> {
        encoding::decode_with_version(snapshot)
    }
}
