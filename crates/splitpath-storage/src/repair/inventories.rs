//! Asks every node what it stores.

use crate::protocol::APPEND_WAIT_TIMEOUT;
use crate::{Inventory, Storage};
use anyhow::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, NodeId, SequenceSet, StreamId};
use splitpath_runtime::{Environment, Peer, Request, define_rpc};
use splitpath_state::{ClusterState, Member};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(2);

/// The node first waits until its control state has `state_version`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadInventory {
    node: NodeId,
    state_version: u64,
    /// Always true. A node of 0.4.0 would otherwise not respond while it has read errors.
    accepts_read_errors: bool,
}

define_rpc!(ReadInventory => NodeInventory, method = 230, lane = Control, access = Node);

/// Blobs are listed only where the disk differs from the holders that the control state and its manifests name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeInventory {
    pub log: Inventory,
    pub missing_blobs: BTreeSet<Digest>,
    pub additional_blobs: BTreeSet<Digest>,
    pub alarms: Vec<String>,
    /// The node may have batches that `log` does not list.
    pub has_unreadable_segments: bool,
    /// The blobs that the node cannot read now, but may have intact.
    pub unreadable_blobs: BTreeSet<Digest>,
    /// The streams of `log` without a known end whose writers have stopped sending requests to the node.
    pub silent_streams: BTreeSet<StreamId>,
}

/// The responses of the members that are up and reachable.
pub(crate) type NodeInventories = BTreeMap<NodeId, NodeInventory>;

pub(crate) async fn fetch_inventories(environment: &Environment, state: &ClusterState) -> NodeInventories {
    let fetch_inventory = async |node: NodeId, member: &Member| {
        let request = ReadInventory {
            node,
            state_version: state.version,
            accepts_read_errors: true,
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
        let ReadInventory {
            node, state_version, ..
        } = request.header;
        self.check_identity(node)?;
        let state = self.wait_for_state(|state| state.version >= state_version).await?;
        let leader =
            (self.control.subscribe_leader().borrow()).and_then(|leader| state.membership.members.get(&leader));
        if leader.is_some_and(|leader| matches!(&request.peer, Peer::Node(name) if *name == leader.name)) {
            self.relay.lock().is_reached_by_leader = true;
        }
        let manifests = self.wait_for_manifest_indexes(&state).await;
        let mut is_readable = BTreeMap::from_iter(self.blob_store.list_blobs());
        let is_hung = self.is_disk_hung.load(Ordering::Relaxed);
        let mut inventory = NodeInventory {
            log: self.get_inventory(),
            alarms: self.list_alarms(),
            has_unreadable_segments: is_hung || self.log.has_unreadable_segments(),
            unreadable_blobs: self.blob_store.list_unreadable_paths().into_keys().collect(),
            ..NodeInventory::default()
        };
        inventory
            .unreadable_blobs
            .extend(is_readable.keys().filter(|_| is_hung));
        self.append_times
            .lock()
            .retain(|_, time| time.elapsed() < APPEND_WAIT_TIMEOUT);
        for (stream_id, stream) in &mut inventory.log.streams {
            if is_hung {
                stream.held = SequenceSet::default();
            }
            let is_unsealed = state
                .streams
                .streams
                .get(stream_id)
                .is_some_and(|known| !known.has_known_end());
            if is_unsealed && !self.append_times.lock().contains_key(stream_id) {
                inventory.silent_streams.insert(*stream_id);
            }
        }
        is_readable.retain(|_, is_readable| *is_readable && !is_hung);
        for blob in state.list_blobs() {
            match (blob.holders.contains(&node), is_readable.contains_key(&blob.digest)) {
                (true, false) => inventory.missing_blobs.insert(blob.digest),
                (false, true) => inventory.additional_blobs.insert(blob.digest),
                _ => continue,
            };
        }
        let own_blobs = BTreeSet::from_iter(manifests.list_own_blobs());
        let missing_blobs = own_blobs.iter().filter(|digest| !is_readable.contains_key(digest));
        inventory.missing_blobs.extend(missing_blobs.copied());
        let unnamed_blobs = is_readable.into_keys().filter(|digest| !own_blobs.contains(digest));
        (inventory.additional_blobs).extend(unnamed_blobs.filter(|&digest| manifests.may_list_blob(digest)));
        Ok(inventory)
    }
}
