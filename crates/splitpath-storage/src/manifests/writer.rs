//! Stores the manifests that the control state plans. It runs on the Raft leader.

use crate::Storage;
use anyhow::Result;
use splitpath_runtime::get_limits;
use splitpath_state::processing::ProcessingCommand;
use splitpath_state::{ClusterState, Command};
use std::time::Duration;
use tokio::time::sleep;

/// The time between two searches for work.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

impl Storage {
    pub(crate) async fn run_manifest_writer(self) {
        let write_manifests = || async {
            loop {
                let result = self.write_next_manifest(&self.control.get_state()).await;
                if !result
                    .inspect_err(|error| tracing::info!("cannot write a manifest: {error:#}"))
                    .unwrap_or(false)
                {
                    sleep(self.environment.host.align_delay(SEARCH_INTERVAL)).await;
                }
            }
        };
        self.control.run_while_leader(write_manifests).await;
    }

    /// Returns whether it has added a manifest.
    async fn write_next_manifest(&self, state: &ClusterState) -> Result<bool> {
        for mut plan in state.plan_manifests() {
            // An unreadable manifest does not keep the others from being written.
            let Ok(patches) = self.expand_patches(&plan.content.patches).await else {
                continue;
            };
            plan.content.patches = patches;
            let content = plan.content.encode();
            if content.len() > get_limits().max_body_bytes {
                continue;
            }
            let blob = self.put_blob(content, state.processing.get_manifest_purpose()).await?;
            let command = plan.create_command(state, plan.content.create_reference(blob));
            self.control
                .propose(Command::Processing(ProcessingCommand::Manifest(command)))
                .await?;
            return Ok(true);
        }
        Ok(false)
    }
}
