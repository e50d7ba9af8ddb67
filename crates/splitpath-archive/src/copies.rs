//! Counts the nodes that have every publication, before other nodes are removed.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::{ClusterState, ControlClient};

use crate::Archive;
use crate::publish::TARGET_COPY_COUNT;

const CHECK_TIMEOUT: Duration = Duration::from_secs(30);

/// Succeeds if the node has a file for each committed publication.
#[derive(Serialize, Deserialize)]
pub struct CheckCopies;

impl Archive {
    pub(crate) async fn check_copies(&self) -> Result<()> {
        self.synchronize_catalog().await?;
        let chain = self.catalog.read().chain.clone();
        self.access_store(move |store| chain.iter().try_for_each(|&id| store.read_manifest(id).map(drop))).await
    }
}

/// Whether three of the nodes that are up and not draining, or all of them if there are fewer, have all reports.
pub async fn is_archive_replicated(client: &ControlClient, state: &ClusterState) -> bool {
    let members: Vec<_> = state.membership.members.values().filter(|member| member.is_active()).collect();
    let mut missing_count = members.len().min(TARGET_COPY_COUNT);
    for member in members {
        if missing_count > 0 && client.environment().call(&member.address, &CheckCopies, CHECK_TIMEOUT).await.is_ok() {
            missing_count -= 1;
        }
    }
    missing_count == 0
}
