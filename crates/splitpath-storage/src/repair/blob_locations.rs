//! Tells a reader where repair has copied a blob. The control state names only its first holders.

use super::inventories::NodeInventories;
use crate::Storage;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, NodeId};
use splitpath_runtime::{Request, Router, define_rpc};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::timeout;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the nodes whose copies of a blob repair counts besides those of a reference's first holders: the additional
/// copies of the leader's last round, and the first holders of equal content in any manifest.
#[derive(Serialize, Deserialize)]
struct LocateBlob(Digest);

define_rpc!(LocateBlob => Vec<NodeId>, method = 2500, lane = Control, access = Node);

pub(super) fn register_handler(storage: &Storage, router: &Router) {
    let storage = storage.clone();
    router.register_handler(move |request: Request<LocateBlob>| {
        let digest = request.header.0;
        let manifests = storage.get_manifest_indexes(&storage.control.get_state());
        let mut holders = BTreeSet::from_iter(manifests.find_holders(digest));
        holders.extend(storage.additional_holders.lock().get(&digest).into_iter().flatten());
        std::future::ready(anyhow::Ok(Vec::from_iter(holders)))
    });
}

/// Returns the holders that the control state does not name, for each blob that has any.
pub(super) fn list_additional_holders(inventories: &NodeInventories) -> BTreeMap<Digest, Vec<NodeId>> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for (&node, inventory) in inventories {
        for &digest in &inventory.additional_blobs {
            holders.entry(digest).or_default().push(node);
        }
    }
    holders
}

impl Storage {
    /// Returns the nodes to which repair may have copied the blob `digest`.
    pub(crate) async fn locate_blob(&self, digest: Digest) -> Result<Vec<NodeId>> {
        let leader = *self.control.subscribe_leader().borrow();
        let request = LocateBlob(digest);
        let response = self.call_node(leader.context("the cluster has no leader")?, &request, Vec::new());
        Ok(timeout(LOOKUP_TIMEOUT, response)
            .await
            .context("the leader does not respond")??
            .0)
    }
}
