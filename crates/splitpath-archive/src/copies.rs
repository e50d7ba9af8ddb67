//! Counts the nodes that have every publication, before other nodes are removed.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_control::{ClusterState, ControlClient};
use splitpath_runtime::WorkClass;

use crate::Archive;
use crate::publish::TARGET_COPY_COUNT;

const CHECK_TIMEOUT: Duration = Duration::from_secs(30);

/// Succeeds if the node has a file for each committed publication. It first replaces unreadable ones.
#[derive(Serialize, Deserialize)]
pub struct CheckCopies;

impl Archive {
    pub(crate) async fn check_copies(&self) -> Result<()> {
        self.synchronize_catalog().await?;
        let chain = self.catalog.read().chain.clone();
        let damaged: Vec<_> = self
            .access_store(move |store| {
                anyhow::Ok(chain.into_iter().filter(|&id| store.read_manifest(id).is_err()).collect())
            })
            .await?;
        for id in damaged {
            self.restore_if_damaged(id, WorkClass::Io).await?;
        }
        Ok(())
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
