//! A node's background work for the object store, and the restore from it. None of it delays saving or a report.

mod backup_format;
mod backup_writer;
mod probe;
mod restore;

pub use restore::{StoredBackup, find_backup};

use splitpath_archive::Archive;
use splitpath_control::{Control, ControlClient};
use splitpath_objects::EncryptedStore;
use splitpath_state::object_store::ObjectStoreCommand;
use splitpath_state::{ClusterState, Command};
use splitpath_storage::Storage;
use std::sync::Arc;
use std::time::Duration;

/// The pause after a failed attempt.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// What the tasks of a node with a store use.
#[derive(Clone)]
pub(crate) struct StoreServices {
    pub store: EncryptedStore,
    pub control: Control,
    pub client: ControlClient,
    pub storage: Storage,
    pub archive: Archive,
}

impl StoreServices {
    pub async fn run_tasks(self) {
        tokio::join!(
            biased;
            self.run_probes(),
            self.control.run_while_leader(|| self.run_backups())
        );
    }
}

/// Makes the control state show the leader's `retention_ms`, which is `None` if it has no store.
pub(crate) async fn announce_retention(control: Control, retention_ms: Option<u64>) {
    let announce = || async {
        let mut states = control.subscribe();
        let is_outdated = |state: &Arc<ClusterState>| {
            state.cluster_version >= 5
                && state.object_store.retention_ms != retention_ms
                && (retention_ms.is_some() || !state.has_evicted_data())
        };
        while states.wait_for(is_outdated).await.is_ok() {
            let command = ObjectStoreCommand::SetRetention(retention_ms);
            _ = control.propose(Command::ObjectStore(command)).await;
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    };
    control.run_while_leader(announce).await;
}
