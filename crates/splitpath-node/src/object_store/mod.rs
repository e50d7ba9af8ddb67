//! A node's background work for the object store, and the restore from it. None of it delays saving or a report.

mod backup_format;
mod backup_writer;
mod probe;
mod restore;

pub use restore::{StoredBackup, find_backup};

use splitpath_archive::Archive;
use splitpath_control::{Control, ControlClient};
use splitpath_objects::EncryptedStore;
use splitpath_runtime::Environment;
use splitpath_state::object_store::ObjectStoreCommand;
use splitpath_state::{ClusterState, Command};
use splitpath_storage::{MemberStores, Storage};
use std::sync::Arc;
use std::time::Duration;

/// The pause after a failed attempt.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How often the leader looks for a member with a longer retention than its own.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(20);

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

/// While this node leads, keeps the control state's retention at what the members agree on. `own_ms` is this node's
/// setting, which is `None` if it has no store.
pub(crate) async fn maintain_retention(environment: Environment, control: Control, own_ms: Option<u64>) {
    let compare_settings = || async {
        let mut states = control.subscribe();
        let needs_comparison = |state: &Arc<ClusterState>| {
            state.cluster_version >= 5 && own_ms.or(state.object_store.retention_ms).is_some()
        };
        while states.wait_for(needs_comparison).await.is_ok() {
            let state = control.get_state();
            let committed_ms = state.object_store.retention_ms;
            let stores = MemberStores::fetch_settings(&environment, &state).await;
            let retention_ms = stores.choose_retention_ms(committed_ms, own_ms);
            if retention_ms != committed_ms && (retention_ms.is_some() || !state.has_evicted_data()) {
                let command = ObjectStoreCommand::SetRetention(retention_ms);
                _ = control.propose(Command::ObjectStore(command)).await;
            }
            let inherited_ms = (state.settings.restored).map_or(0, |restored| restored.inherited_retention_ms);
            if inherited_ms > 0 && own_ms >= Some(inherited_ms) {
                _ = (control.propose(Command::ObjectStore(ObjectStoreCommand::EndInheritedRetention))).await;
            }
            drop(state);
            let is_settled = control.get_state().object_store.retention_ms == own_ms;
            tokio::time::sleep(if is_settled {
                COMPARISON_INTERVAL
            } else {
                RETRY_INTERVAL
            })
            .await;
        }
    };
    control.run_while_leader(compare_settings).await;
}
