//! Passes blobs through the leader, if their reader can connect to neither holder. Every member that is up reaches it.

use crate::Storage;
use crate::blobs::WriteBlob;
use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, Digest, NodeId};
use splitpath_runtime::{Request, Router, define_rpc};
use splitpath_state::processing::BlobPurpose;
use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use tokio::time::sleep;

/// A node that the leader has not asked for its inventory within this time offers its blobs.
const OFFER_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct RelayState {
    /// The blobs that this node could not read as the leader.
    missing_blobs: BTreeSet<Digest>,
    /// The leader has requested an inventory since the last check.
    pub is_reached_by_leader: bool,
}

/// Returns a blob as the body, from any node that the callee reaches.
#[derive(Serialize, Deserialize)]
struct RelayBlob(BlobRef);

#[derive(Serialize, Deserialize)]
struct ListMissingBlobs;

define_rpc!(RelayBlob => (), method = 2510, lane = Bulk, access = Node);
define_rpc!(ListMissingBlobs => BTreeSet<Digest>, method = 2511, lane = Control, access = Node);

pub(crate) fn start_relay(storage: &Storage, router: &Router) {
    let [read_storage, list_storage] = [(); 2].map(|()| storage.clone());
    router.register_body_handler(move |request: Request<RelayBlob>| {
        let storage = read_storage.clone();
        async move {
            Ok((
                (),
                vec![
                    storage
                        .read_or_request_blob(&request.header.0, &AtomicBool::default())
                        .await?,
                ],
            ))
        }
    });
    router.register_handler(move |_: Request<ListMissingBlobs>| {
        std::future::ready(anyhow::Ok(list_storage.relay.lock().missing_blobs.clone()))
    });
    tokio::spawn(storage.clone().run_blob_offers());
}

impl Storage {
    /// Returns the verified content of `blob`, through the leader if no node that has it is reachable.
    /// A blob without holders is in the object store.
    pub async fn get_blob(&self, blob: &BlobRef) -> Result<Bytes> {
        if blob.holders.is_empty() && self.object_store.is_some() {
            return self.read_evicted_blob(blob.digest).await;
        }
        let has_unreachable_node = AtomicBool::default();
        let result = self.read_or_request_blob(blob, &has_unreachable_node).await;
        if result.is_err()
            && let Some(content) = self.find_evicted_blob(blob.digest).await
        {
            return Ok(content);
        }
        if result.is_err()
            && has_unreachable_node.into_inner()
            && let Some(leader) = self.find_relay_node()
            && let Ok(((), content)) = self.call_node(leader, &RelayBlob(blob.clone()), Vec::new()).await
        {
            return self.verify_digest(blob.digest, &content).await.map(|()| content);
        }
        result
    }

    async fn read_or_request_blob(&self, blob: &BlobRef, has_unreachable_node: &AtomicBool) -> Result<Bytes> {
        let result = self.read_any_copy(blob, has_unreachable_node).await;
        let missing_blobs = &mut self.relay.lock().missing_blobs;
        if result.is_ok() {
            missing_blobs.remove(&blob.digest);
        } else if self.control.is_leader() && missing_blobs.insert(blob.digest) {
            let state = self.control.get_state();
            let retained = BTreeSet::from_iter(state.list_blobs().map(|blob| blob.digest));
            let manifests = self.get_manifest_indexes(&state);
            missing_blobs.retain(|&digest| retained.contains(&digest) || manifests.may_list_blob(digest));
        }
        result
    }

    fn find_relay_node(&self) -> Option<NodeId> {
        let leader = *self.control.subscribe_leader().borrow();
        leader.filter(|&leader| leader != self.control.node_id())
    }

    async fn run_blob_offers(self) {
        loop {
            sleep(self.environment.host.align_delay(OFFER_INTERVAL)).await;
            if !std::mem::take(&mut self.relay.lock().is_reached_by_leader)
                && let Err(error) = self.send_missing_blobs().await
            {
                tracing::debug!("cannot send blobs to the leader: {error:#}");
            }
        }
    }

    async fn send_missing_blobs(&self) -> Result<()> {
        let node = self.find_relay_node().context("no other node is the leader")?;
        // The control state refers to these blobs, so they need no open purpose.
        let purpose = BlobPurpose {
            revision: 0,
            time_ms: 0,
        };
        for digest in self.call_node(node, &ListMissingBlobs, Vec::new()).await?.0 {
            if let Ok(content) = self.read_local_blob(digest).await {
                self.write_copy(WriteBlob { node, digest, purpose }, content).await?;
            }
        }
        Ok(())
    }
}
