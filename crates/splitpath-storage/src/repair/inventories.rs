//! Asks every node what it stores.

use crate::{Inventory, Storage};
use anyhow::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_control::{ClusterState, Member};
use splitpath_record::{Digest, NodeId};
use splitpath_runtime::{Environment, Request, define_rpc};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(2);

/// The node first waits until its control state has `state_version`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadInventory {
    node: NodeId,
    state_version: u64,
}

define_rpc!(ReadInventory => NodeInventory, method = 230, lane = Control, access = Node);

/// Blobs are listed only where the disk differs from the holders that the control state names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeInventory {
    pub log: Inventory,
    pub missing_blobs: BTreeSet<Digest>,
    pub additional_blobs: BTreeSet<Digest>,
    pub alarms: Vec<String>,
}

/// The responses of the members that are up and reachable.
pub(crate) type NodeInventories = BTreeMap<NodeId, NodeInventory>;

pub(crate) async fn fetch_inventories(environment: &Environment, state: &ClusterState) -> NodeInventories {
    let fetch_inventory = async |node: NodeId, member: &Member| {
        let request = ReadInventory {
            node,
            state_version: state.version,
        };
        Some((
            node,
            environment
                .call(&member.address, &request, INVENTORY_TIMEOUT)
                .await
                .ok()?,
        ))
    };
    let requests: Vec<_> = state
        .membership
        .list_up_members()
        .map(|(node, member)| fetch_inventory(node, member))
        .collect();
    join_all(requests).await.into_iter().flatten().collect()
}

impl Storage {
    pub(super) async fn serve_inventory(self, request: Request<ReadInventory>) -> Result<NodeInventory> {
        let ReadInventory { node, state_version } = request.header;
        self.check_identity(node)?;
        let state = self.wait_for_state(|state| state.version >= state_version).await?;
        let is_readable = BTreeMap::from_iter(self.blob_store.list_blobs());
        let mut inventory = NodeInventory {
            log: self.get_inventory(),
            alarms: self.list_alarms(),
            ..NodeInventory::default()
        };
        for blob in state.list_blobs() {
            match (
                blob.holders.contains(&node),
                is_readable.get(&blob.digest) == Some(&true),
            ) {
                (true, false) => inventory.missing_blobs.insert(blob.digest),
                (false, true) => inventory.additional_blobs.insert(blob.digest),
                _ => continue,
            };
        }
        Ok(inventory)
    }
}
