//! The object store of a scenario: its settings, its faults, and the checks of its content.

use crate::host::SimulatedHost;
use crate::machine::MachineIndex;
use crate::process::create_paused_runtime;
use crate::random::choose_value;
use crate::scenario::{MIN_NODE_COUNT, Scenario};
use crate::world::{BackupFiles, SharedWorld};
use anyhow::Result;
use fastrand::Rng;
use splitpath_node::object_store::find_backup;
use splitpath_objects::memory::{MemoryObjectStore, StoreFaults};
use splitpath_objects::{EncryptedStore, ObjectStoreConfig, StoreKey};
use splitpath_state::ClusterState;
use std::sync::Arc;
use std::time::Duration;

/// The seeds from this one on have an object store.
pub const FIRST_STORE_SEED: u64 = 1_000_000_000;

#[derive(Clone)]
pub(crate) struct SimulatedStore {
    pub content: MemoryObjectStore,
    pub config: ObjectStoreConfig,
    /// The nodes that get a `retention` of 1 ms when they restart, as by a typing error. Another one always remains.
    mistyped_machines: Vec<MachineIndex>,
    /// Every request of the whole run fails or hangs. The reports must not notice.
    is_unavailable: bool,
    /// With their start times. The last entry has no faults.
    faults: Vec<(u64, StoreFaults)>,
}

fn generate_faults(random: &mut Rng) -> StoreFaults {
    StoreFaults {
        max_delay_ms: choose_value(random, &[5, 5, 200, 4000]),
        failure_share: choose_value(random, &[0.0, 0.0, 0.2, 1.0]),
        lost_response_share: choose_value(random, &[0.0, 0.0, 0.3]),
        damage_share: choose_value(random, &[0.0, 0.0, 0.3]),
    }
}

impl SimulatedStore {
    /// Also shortens the local retention of `scenario`. The checks still expect the results of a retained log.
    pub fn generate(random: &mut Rng, scenario: &mut Scenario) -> Self {
        let key = StoreKey::from_text(&"5a".repeat(32)).expect("the key has 64 digits");
        let mut config = ObjectStoreConfig {
            backup_interval: Duration::from_millis(choose_value(random, &[100, 1000])),
            upload_interval: Duration::from_millis(choose_value(random, &[100, 2000, 20_000])),
            verifies_uploads: random.bool(),
            ..ObjectStoreConfig::from_key(key)
        };
        let features = scenario.features;
        if features.has_short_retention {
            config.retention_ms = choose_value(random, &[1, 3000, config.retention_ms]);
        } else if !features.is_single_failure {
            scenario.engine.retention_ms = choose_value(random, &[1, 1, 3000]);
        }
        let is_unavailable = features.disaster.is_none() && random.u8(..8) == 0;
        let mut faults = Vec::new();
        let mut start_ms = 0;
        while start_ms < scenario.fault_duration_ms {
            faults.push((start_ms, generate_faults(random)));
            start_ms += random.u64(500..8000);
        }
        faults.push((scenario.fault_duration_ms, StoreFaults::default()));
        if is_unavailable {
            let outage = StoreFaults {
                max_delay_ms: choose_value(random, &[5, 1 << 40]),
                failure_share: 1.0,
                ..StoreFaults::default()
            };
            faults = vec![(0, outage)];
        }
        let first_machine = scenario.trace.settings().seed as usize % scenario.node_count;
        let mistyped_count = match scenario.node_count {
            _ if features.has_zones => 0,
            // The smallest cluster loses no member.
            MIN_NODE_COUNT => MIN_NODE_COUNT - 1,
            _ => 1,
        };
        let mistyped_machines =
            Vec::from_iter((0..mistyped_count).map(|index| (first_machine + index) % scenario.node_count));
        Self {
            content: MemoryObjectStore::new(random.u64(..)),
            config,
            mistyped_machines,
            is_unavailable,
            faults,
        }
    }

    /// Returns the settings with which the node of `machine` starts now.
    pub fn create_config(&self, machine: MachineIndex, world: &SharedWorld) -> ObjectStoreConfig {
        let mut config = self.config.clone();
        let mut world = world.lock();
        if self.mistyped_machines.contains(&machine) && world.processing.state.object_store.retention_ms.is_some() {
            config.retention_ms = 1;
            world.count_event("mistyped retention");
        }
        config
    }

    pub fn advance_time(&self, now_ms: u64, wall_time_ms: u64) {
        let faults = self.faults.iter().rfind(|&&(start_ms, _)| start_ms <= now_ms);
        let mut content = self.content.lock_content();
        (content.faults, content.wall_time_ms) = (faults.expect("the first entry starts at 0").1, wall_time_ms);
    }

    /// Describes what has not been uploaded, although the cluster of `state` is idle.
    pub fn find_unfinished_upload(&self, state: &ClusterState) -> Option<String> {
        let has_batches = state.has_stored_batches(|stream| state.processing.get_planned_batch_count(stream));
        let is_complete = has_batches && state.list_pending_uploads().is_empty();
        (!is_complete && !self.is_unavailable).then(|| "the uploads have not caught up".into())
    }

    /// Returns the state version and the files of the backup that `splitpath restore` finds now, without faults.
    pub fn read_backup(&self, world: &SharedWorld) -> Result<(u64, BackupFiles)> {
        let copy = MemoryObjectStore::new(0);
        copy.lock_content().objects = self.content.lock_content().objects.clone();
        let host = SimulatedHost {
            world: world.clone(),
            machine: 0,
        };
        let store = EncryptedStore::new(Arc::new(copy), Arc::new(host), self.config.clone());
        create_paused_runtime(0).block_on(async {
            let backup = find_backup(&store, None).await?;
            let mut files = Vec::new();
            let add_file = |path: &std::path::Path, content: &[u8]| {
                files.push((path.to_owned(), content.to_vec()));
                Ok(())
            };
            backup.copy_files(&store, add_file).await?;
            Ok((backup.state_version, files))
        })
    }
}
