//! Reads manifests, and keeps an index of those whose blobs nodes store.
//!
//! Every node copies each such manifest to its own disk, so that it needs no other node to tell which blobs to keep.

mod index;
mod writer;

pub(crate) use index::{ManifestIndex, ManifestIndexes};

use crate::Storage;
use crate::budget::WritePriority;
use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use splitpath_record::{BlobRef, Digest};
use splitpath_state::ClusterState;
use splitpath_state::processing::{Checkpoint, Manifest, ManifestRef, Part, Patch};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long a request waits for the index of a new manifest.
const INDEX_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const CONCURRENT_READ_COUNT: usize = 4;

/// The index of each manifest by digest, or `None` if its last read has failed.
pub(crate) type IndexTable = BTreeMap<Digest, Option<Arc<ManifestIndex>>>;

impl Storage {
    pub async fn read_manifest(&self, manifest: &ManifestRef) -> Result<Manifest> {
        let content = self.get_blob(&manifest.blob).await?;
        let decoded = Manifest::decode(&content);
        let mut decoded = decoded.with_context(|| format!("cannot decode manifest {}", manifest.blob.digest))?;
        if manifest.is_evicted() {
            decoded.remove_holders();
        }
        Ok(decoded)
    }

    /// Returns the parts of the live flows of `checkpoint`, without its patches.
    pub async fn list_live_flow_parts<'a>(&self, checkpoint: &'a Checkpoint) -> Result<Cow<'a, [Part]>> {
        Ok(match &checkpoint.manifest {
            Some(manifest) => self.read_manifest(manifest).await?.live_flows.into(),
            None => checkpoint.live_flows.parts.as_slice().into(),
        })
    }

    /// Returns `patches` with each manifest replaced by its patches.
    pub async fn expand_patches(&self, patches: &[Arc<Patch>]) -> Result<Vec<Arc<Patch>>> {
        let mut expanded = Vec::new();
        for patch in patches {
            match &patch.manifest {
                Some(manifest) => expanded.extend(self.read_manifest(manifest).await?.patches),
                None => expanded.push(patch.clone()),
            }
        }
        Ok(expanded)
    }

    /// Returns the indexes that this node has now of the local manifests of `state`.
    pub(crate) fn get_manifest_indexes(&self, state: &ClusterState) -> ManifestIndexes {
        ManifestIndexes::new(state, &self.manifest_indexes.borrow())
    }

    /// Like `get_manifest_indexes`, but first waits briefly for the manifests that this node has not tried to read.
    pub(crate) async fn wait_for_manifest_indexes(&self, state: &ClusterState) -> ManifestIndexes {
        let mut tables = self.manifest_indexes.subscribe();
        // The table follows the newest state, which can lack some manifests of `state`.
        let is_current = |table: &IndexTable| {
            let newest = self.control.get_state();
            (newest.processing.list_local_manifests()).all(|manifest| table.contains_key(&manifest.blob.digest))
        };
        drop(timeout(INDEX_TIMEOUT, tables.wait_for(is_current)).await);
        self.get_manifest_indexes(state)
    }

    pub(crate) async fn run_manifest_indexing(self) {
        self.control.wait_until_ready().await;
        let mut states = self.control.subscribe();
        loop {
            let state = states.borrow_and_update().clone();
            let unread_blobs = self.remove_stale_indexes(&state);
            drop(state);
            let reads = Vec::from_iter(unread_blobs.into_iter().map(|blob| self.index_manifest(blob)));
            let successes: Vec<_> = stream::iter(reads)
                .buffer_unordered(CONCURRENT_READ_COUNT)
                .collect()
                .await;
            if successes.contains(&false) {
                sleep(RETRY_DELAY).await;
            } else if states.changed().await.is_err() {
                return;
            }
        }
    }

    /// Removes the indexes of the manifests that `state` lacks, and returns its manifests without an index.
    fn remove_stale_indexes(&self, state: &ClusterState) -> Vec<BlobRef> {
        let manifests = state.processing.list_local_manifests();
        let mut blobs = BTreeMap::from_iter(manifests.map(|manifest| (manifest.blob.digest, &manifest.blob)));
        self.manifest_indexes.send_if_modified(|table| {
            table.retain(|digest, _| blobs.contains_key(digest));
            blobs.retain(|digest, _| table.get(digest).is_none_or(Option::is_none));
            false
        });
        blobs.into_values().cloned().collect()
    }

    /// Adds the manifest `blob` to the table, and returns whether it was readable.
    async fn index_manifest(&self, blob: BlobRef) -> bool {
        let index = self.copy_manifest(&blob).await;
        let index = index.inspect_err(|error| tracing::debug!("cannot read manifest {}: {error:#}", blob.digest));
        let index = index
            .ok()
            .map(|manifest| Arc::new(ManifestIndex::new(&manifest, self.control.node_id())));
        let is_readable = index.is_some();
        self.manifest_indexes
            .send_modify(|table| drop(table.insert(blob.digest, index)));
        is_readable
    }

    /// Returns the manifest `blob`, and stores it on this node if there is space.
    async fn copy_manifest(&self, blob: &BlobRef) -> Result<Manifest> {
        let local_read = tokio::time::timeout(splitpath_log::DISK_HANG_TIMEOUT, self.read_local_blob(blob.digest));
        if let Ok(Ok(content)) = local_read.await {
            return Ok(Manifest::decode(&content)?);
        }
        let content = self.get_broadcast_blob(blob).await?;
        let manifest = Manifest::decode(&content)?;
        if !self.get_disk_usage().is_full() {
            let (storage, digest) = (self.clone(), blob.digest);
            // The index must not wait for a hung disk.
            tokio::spawn(async move { storage.write_local_blob(digest, content, WritePriority::Ordinary).await });
        }
        Ok(manifest)
    }
}
