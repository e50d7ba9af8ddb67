//! Reads a blob that all nodes need at about the same time, along a tree from its holders.

use crate::Storage;
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::BlobRef;
use splitpath_runtime::{Request, Router, define_rpc};
use std::time::Duration;

/// How long a node keeps a blob in memory for its children.
const CACHE_DURATION: Duration = Duration::from_secs(20);

/// Returns a blob as the body. The node first fetches it from its own parent, unless it has it.
#[derive(Serialize, Deserialize)]
struct ReadBroadcastBlob(BlobRef);

define_rpc!(ReadBroadcastBlob => (), method = 1700, lane = Bulk, access = Node);

pub(crate) fn register_handler(storage: &Storage, router: &Router) {
    let storage = storage.clone();
    router.register_body_handler(move |request: Request<ReadBroadcastBlob>| {
        let storage = storage.clone();
        async move { Ok(((), vec![storage.get_broadcast_blob(&request.header.0).await?])) }
    });
}

impl Storage {
    /// Like [`Self::get_blob`], for a blob that most nodes read. Concurrent calls share one transfer.
    pub async fn get_broadcast_blob(&self, blob: &BlobRef) -> Result<Bytes> {
        let create_entry = || {
            let storage = self.clone();
            let digest = blob.digest;
            tokio::spawn(async move {
                tokio::time::sleep(CACHE_DURATION).await;
                storage.broadcast_blobs.lock().remove(&digest);
            });
            Default::default()
        };
        let entry = self
            .broadcast_blobs
            .lock()
            .entry(blob.digest)
            .or_insert_with(create_entry)
            .clone();
        let fetch_content = || async {
            match self.fetch_from_parent(blob).await {
                Some(content) => Ok(content),
                None => self.get_blob(blob).await,
            }
        };
        entry.get_or_try_init(fetch_content).await.cloned()
    }

    /// Returns `None` if this node has no parent, or the parent fails.
    async fn fetch_from_parent(&self, blob: &BlobRef) -> Option<Bytes> {
        let own_id = self.control.node_id();
        let parent = self
            .control
            .get_state()
            .membership
            .find_tree_parent(&blob.holders, own_id)?;
        let request = ReadBroadcastBlob(blob.clone());
        let mut states = self.control.subscribe();
        let ((), content) = tokio::select! {
            biased;
            response = self.call_node(parent, &request, Vec::new()) => response.ok()?,
            _ = states.wait_for(|state| !state.membership.is_up(parent)) => return None,
        };
        self.verify_digest(blob.digest, &content).await.ok()?;
        Some(content)
    }
}
