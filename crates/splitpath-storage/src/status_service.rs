//! Computes the replication status from the inventories of all nodes.

use crate::Storage;
use crate::manifests::ManifestIndexes;
use crate::repair::deficits::{Deficit, SavedData, StoredData, find_deficits};
use crate::repair::inventories::{NodeInventories, fetch_inventories};
use crate::repair::loss::{BlockingLoss, RECOVERY_ALARM, list_unreadable_nodes};
use crate::repair::lost_batches::find_uncounted_times_ms;
use crate::status::ReplicationStatus;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_record::{SequenceSet, TapId};
use splitpath_runtime::{Request, define_rpc};
use splitpath_state::ClusterState;
use std::sync::Arc;
use std::time::Duration;

/// Covers two rounds of inventory requests that each wait for an unresponsive node.
const STATUS_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetStorageStatus;

define_rpc!(GetStorageStatus => (ReplicationStatus, Option<BlockingLoss>), method = 233, lane = Control, access = Read);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetUnavailableTimes(TapId);

define_rpc!(GetUnavailableTimes => SequenceSet, method = 239, lane = Control, access = Read);

impl ReplicationStatus {
    /// Whether the object store may still have data that no node has. No loss is described until that is known.
    pub fn is_recovering_blobs(&self) -> bool {
        self.alarms.iter().any(|alarm| alarm == RECOVERY_ALARM)
    }

    pub(crate) fn new(state: &ClusterState, inventories: &NodeInventories, deficits: &[Deficit]) -> Self {
        let mut status = Self::default();
        for (node, member) in state
            .membership
            .members
            .iter()
            .filter(|(_, member)| !member.profile.is_vote_only)
        {
            let Some(inventory) = inventories.get(node) else {
                status.unreachable_nodes.push(member.name.clone());
                continue;
            };
            status.disks.insert(member.name.clone(), inventory.log.usage);
            status.alarms.extend(
                inventory
                    .alarms
                    .iter()
                    .map(|alarm| format!("node {:?}: {alarm}", member.name)),
            );
        }
        // Only the remaining nodes can prove where such a stream ends.
        for stream in state.list_degraded_streams() {
            status.under_replicated_batch_count += 1;
            status
                .under_replicated_taps
                .insert(state.streams.taps[&stream.tap].name.clone());
        }
        for deficit in deficits {
            let unavailable_factor = u64::from(deficit.holders.is_empty());
            match &deficit.data {
                StoredData::Batches { stream, sequences } => {
                    status.under_replicated_batch_count += sequences.len();
                    status.unavailable_batch_count += sequences.len() * unavailable_factor;
                    status
                        .under_replicated_taps
                        .insert(state.streams.taps[&stream.tap].name.clone());
                }
                StoredData::Blob(_) => {
                    status.under_replicated_blob_count += 1;
                    status.unavailable_blob_count += unavailable_factor;
                }
            }
        }
        status.object_store =
            crate::ObjectStoreStatus::new(state, &SavedData::count_batches(state, inventories), &status.alarms);
        status
    }
}

impl Storage {
    async fn collect_deficits(
        &self,
    ) -> Result<(
        Arc<ClusterState>,
        ManifestIndexes,
        SavedData,
        NodeInventories,
        Vec<Deficit>,
    )> {
        let state = self.control.fetch_state().await?;
        let manifests = self.wait_for_manifest_indexes(&state).await;
        let saved = SavedData::new(&state, manifests, &fetch_inventories(&self.environment, &state).await);
        let inventories = fetch_inventories(&self.environment, &state).await;
        let state = self.control.fetch_state().await?;
        let manifests = self.wait_for_manifest_indexes(&state).await;
        let deficits = find_deficits(&state, &manifests, &saved, &inventories);
        Ok((state, manifests, saved, inventories, deficits))
    }

    pub(crate) async fn serve_unavailable_times(self, request: Request<GetUnavailableTimes>) -> Result<SequenceSet> {
        let (state, _, _, inventories, deficits) = self.collect_deficits().await?;
        let mut times_ms = SequenceSet::default();
        for deficit in deficits.iter().filter(|deficit| deficit.holders.is_empty()) {
            if let StoredData::Batches { stream, sequences } = &deficit.data
                && stream.tap == request.header.0
            {
                times_ms = times_ms.union(&find_uncounted_times_ms(
                    &state,
                    &inventories,
                    *stream,
                    &sequences.get_bounds(),
                ));
            }
        }
        Ok(times_ms)
    }

    pub(crate) async fn serve_status(
        self,
        _: Request<GetStorageStatus>,
    ) -> Result<(ReplicationStatus, Option<BlockingLoss>)> {
        let (state, manifests, saved, inventories, deficits) = self.collect_deficits().await?;
        let mut status = ReplicationStatus::new(&state, &inventories, &deficits);
        let Some(lost) = self
            .find_lost_data(&state, &manifests, &saved, &inventories, &deficits)
            .await?
        else {
            return Ok((status, None));
        };
        status.unreadable_nodes = list_unreadable_nodes(&state, &inventories, &lost);
        if self.recover_backup_blobs(&state, &lost).await {
            status.alarms.push(RECOVERY_ALARM.to_owned());
            return Ok((status, None));
        }
        let loss = self.describe_loss(&state, &inventories, lost).await?;
        status.alarms.extend(loss.iter().flat_map(BlockingLoss::list_alarms));
        Ok((status, loss))
    }
}

/// Makes a node collect all inventories now. The result covers everything that they knew to be saved when the call
/// began.
pub async fn fetch_storage_status(client: &ControlClient) -> Result<(ReplicationStatus, Option<BlockingLoss>)> {
    Ok(client.call_any(&GetStorageStatus, STATUS_TIMEOUT).await?)
}

/// Returns the first part of [`fetch_storage_status`].
pub async fn fetch_replication_status(client: &ControlClient) -> Result<ReplicationStatus> {
    Ok(fetch_storage_status(client).await?.0)
}

/// Returns the event times at which `tap` may have records that no reachable node holds, and no report has counted.
pub async fn fetch_unavailable_times(client: &ControlClient, tap: TapId) -> Result<SequenceSet> {
    Ok(client.call_any(&GetUnavailableTimes(tap), STATUS_TIMEOUT).await?)
}

impl BlockingLoss {
    pub(crate) fn list_alarms(&self) -> impl Iterator<Item = String> {
        let advice = "restore a disk that has a copy, or run `splitpath release-lost-data`";
        self.notes.iter().map(move |note| format!("{}; {advice}", note.text))
    }
}
