//! What has fewer than two copies, and how full the disks are.

use crate::repair::deficits::{Deficit, SavedData, StoredData, find_deficits};
use crate::repair::inventories::{NodeInventories, fetch_inventories};
use crate::repair::loss::BlockingLoss;
use crate::{DiskUsage, Storage};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::{ClusterState, ControlClient};
use splitpath_runtime::{Request, define_rpc};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

/// Covers two rounds of inventory requests that each wait for an unresponsive node.
const STATUS_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetStorageStatus;

define_rpc!(GetStorageStatus => (ReplicationStatus, Option<BlockingLoss>), method = 233, lane = Control, access = Read);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicationStatus {
    /// The retained batches with fewer than two copies on nodes that are up and not draining. While two zones have
    /// such nodes, the copies in one zone count as one.
    pub under_replicated_batch_count: u64,
    /// The names of the taps that those batches belong to.
    pub under_replicated_taps: BTreeSet<String>,
    pub under_replicated_blob_count: u64,
    /// The under-replicated batches that no reachable node has.
    pub unavailable_batch_count: u64,
    pub unavailable_blob_count: u64,
    /// The names of the members that are down or did not respond. Their copies are not counted.
    pub unreachable_nodes: Vec<String>,
    /// By node name.
    pub disks: BTreeMap<String, DiskUsage>,
    /// Conditions that need an operator's attention.
    pub alarms: Vec<String>,
}

impl ReplicationStatus {
    pub(crate) fn new(state: &ClusterState, inventories: &NodeInventories, deficits: &[Deficit]) -> Self {
        let mut status = Self::default();
        for (node, member) in state.membership.members.iter().filter(|(_, member)| !member.profile.is_vote_only) {
            let Some(inventory) = inventories.get(node) else {
                status.unreachable_nodes.push(member.name.clone());
                continue;
            };
            status.disks.insert(member.name.clone(), inventory.log.usage);
            status.alarms.extend(inventory.alarms.iter().map(|alarm| format!("node {:?}: {alarm}", member.name)));
        }
        for deficit in deficits {
            let unavailable_factor = u64::from(deficit.holders.is_empty());
            match &deficit.data {
                StoredData::Batches { stream, sequences } => {
                    status.under_replicated_batch_count += sequences.len();
                    status.unavailable_batch_count += sequences.len() * unavailable_factor;
                    status.under_replicated_taps.insert(state.streams.taps[&stream.tap].name.clone());
                }
                StoredData::Blob(_) => {
                    status.under_replicated_blob_count += 1;
                    status.unavailable_blob_count += unavailable_factor;
                }
            }
        }
        status
    }

    /// Whether everything retained has two copies on nodes that are up and not draining.
    pub fn is_fully_replicated(&self) -> bool {
        self.under_replicated_batch_count == 0 && self.under_replicated_blob_count == 0
    }
}

impl fmt::Display for ReplicationStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if self.is_fully_replicated() {
            return write!(formatter, "all retained data has two");
        }
        write!(
            formatter,
            "{} blobs and {} batches (of taps {:?}) have fewer than two; {} and {} of them are on no reachable node",
            self.under_replicated_blob_count,
            self.under_replicated_batch_count,
            self.under_replicated_taps,
            self.unavailable_blob_count,
            self.unavailable_batch_count,
        )
    }
}

impl Storage {
    pub(crate) async fn serve_status(
        self,
        _: Request<GetStorageStatus>,
    ) -> Result<(ReplicationStatus, Option<BlockingLoss>)> {
        let state = self.control.fetch_state().await?;
        let saved = SavedData::new(&state, &fetch_inventories(&self.environment, &state).await);
        let inventories = fetch_inventories(&self.environment, &state).await;
        let state = self.control.fetch_state().await?;
        let deficits = find_deficits(&state, &saved, &inventories);
        let mut status = ReplicationStatus::new(&state, &inventories, &deficits);
        let Some(lost) = self.find_lost_data(&state, &saved, &inventories, &deficits).await? else {
            return Ok((status, None));
        };
        let loss = self.describe_loss(&state, &inventories, lost).await?;
        status.alarms.extend(loss.iter().flat_map(|loss| &loss.notes).map(|note| {
            format!("{}; restore a disk that has a copy, or run `splitpath release-lost-data`", note.text)
        }));
        Ok((status, loss))
    }
}

/// Makes a node collect all inventories now. The result covers everything that they knew to be saved when the call began.
pub async fn fetch_storage_status(client: &ControlClient) -> Result<(ReplicationStatus, Option<BlockingLoss>)> {
    Ok(client.call_any(&GetStorageStatus, STATUS_TIMEOUT).await?)
}

/// Returns the first part of [`fetch_storage_status`].
pub async fn fetch_replication_status(client: &ControlClient) -> Result<ReplicationStatus> {
    Ok(fetch_storage_status(client).await?.0)
}
