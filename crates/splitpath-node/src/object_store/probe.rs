//! Checks a node's URL, credentials, key and retention, before it needs them as the leader.

use super::{RETRY_INTERVAL, StoreServices};
use anyhow::{Context, Result, ensure};
use splitpath_objects::{MARKER_NAME, Prefixes};
use splitpath_record::time::HOUR_MS;
use splitpath_state::ClusterState;
use std::time::Duration;
use tokio::time::timeout;

/// In backup intervals, after a probe has succeeded.
const PROBE_INTERVAL_FACTOR: u32 = 20;
/// The time in which a leader with a store announces it.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);

impl StoreServices {
    pub(super) async fn run_probes(&self) {
        let describe_state = |state: &ClusterState| (Prefixes::find_writable(state), state.object_store.retention_ms);
        let mut states = self.control.subscribe();
        loop {
            let probed = describe_state(&self.control.get_state());
            let activity = "checking [object_store] of this node's configuration";
            let interval = match self.store.alarms.monitor_attempt(activity, self.probe_store()).await {
                Ok(()) => self.store.config.backup_interval * PROBE_INTERVAL_FACTOR,
                Err(_) => RETRY_INTERVAL,
            };
            _ = timeout(interval, states.wait_for(|state| describe_state(state) != probed)).await;
        }
    }

    async fn probe_store(&self) -> Result<()> {
        // A read cannot tell a missing bucket from a missing object.
        self.store.list_directories("").await?;
        self.control.wait_until_ready().await;
        let mut states = self.control.subscribe();
        let announcement = states.wait_for(|state| state.object_store.retention_ms.is_some());
        let is_announced = timeout(ANNOUNCEMENT_TIMEOUT, announcement).await.is_ok();
        let state = self.control.get_state();
        ensure!(
            state.cluster_version >= 5,
            "nothing is uploaded until you run `splitpath nodes finish-upgrade`"
        );
        ensure!(
            is_announced,
            "nothing is uploaded, because the leader's configuration lacks that table"
        );
        if let Some(prefixes) = Prefixes::find_writable(&state) {
            let marker = self.store.read_object(&prefixes.format_name(MARKER_NAME)).await;
            match marker {
                Err(error) if error.is::<std::io::Error>() && !splitpath_objects::is_missing(&error) => {
                    return Err(error);
                }
                marker => drop(marker.context("all nodes need the same `url` and key")?),
            }
        }
        let own_ms = self.store.config.retention_ms;
        let committed_ms = state.object_store.retention_ms.unwrap_or(own_ms);
        ensure!(
            own_ms >= committed_ms,
            "`retention` is {} hours here, but the cluster keeps {} hours until all nodes run with a shorter one",
            own_ms / HOUR_MS,
            committed_ms / HOUR_MS
        );
        Ok(())
    }
}
