//! What has fewer than two copies, and how full the disks are.

use crate::DiskUsage;
use crate::repair::deficits::{Deficit, SavedData, StoredData, find_deficits};
use crate::repair::survey::{Surveys, survey_nodes};
use anyhow::Result;
use serde::Serialize;
use splitpath_control::{ClusterState, ControlClient};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ReplicationStatus {
    /// The retained batches with fewer than two copies on nodes that are up and not draining.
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
    #[serde(skip)]
    pub alarms: Vec<String>,
}

impl ReplicationStatus {
    pub(crate) fn new(state: &ClusterState, surveys: &Surveys, deficits: &[Deficit]) -> Self {
        let mut status = Self::default();
        for (node, member) in &state.membership.members {
            let Some(survey) = surveys.get(node) else {
                status.unreachable_nodes.push(member.name.clone());
                continue;
            };
            status.disks.insert(member.name.clone(), survey.inventory.usage);
            status.alarms.extend(survey.alarms.iter().map(|alarm| format!("node {:?}: {alarm}", member.name)));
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

/// Surveys the nodes now. The result covers everything that they knew to be saved when the call began.
pub async fn fetch_replication_status(client: &ControlClient) -> Result<ReplicationStatus> {
    let state = client.fetch_state().await?;
    let saved = SavedData::new(&state, &survey_nodes(client.environment(), &state).await);
    let surveys = survey_nodes(client.environment(), &state).await;
    let state = client.fetch_state().await?;
    Ok(ReplicationStatus::new(&state, &surveys, &find_deficits(&state, &saved, &surveys)))
}
