//! What the cluster keeps in its object store.

use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::BlobRef;

/// The life of a cluster between two recoveries. It writes only under its own prefix, so two restores of one backup, or
/// a restore beside the running original, never overwrite each other's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// Random.
    pub id: u64,
    /// The state version from which a restore or a forced quorum has continued.
    pub end_version: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ObjectStoreState {
    /// Oldest first. The cluster reads the objects of all of them.
    pub generations: Vec<Generation>,
    /// That of the leader's store, if it has one.
    pub retention_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ObjectStoreCommand {
    /// Has no effect unless `index` generations exist, and all have ended.
    StartGeneration {
        index: usize,
        id: u64,
    },
    SetRetention(Option<u64>),
}

impl ObjectStoreState {
    /// Whether the newest generation is this cluster's own.
    pub fn is_writable(&self) -> bool {
        (self.generations.last()).is_some_and(|generation| generation.end_version.is_none())
    }

    pub(crate) fn end_generation(&mut self, state_version: u64) {
        if let Some(generation) = self.generations.last_mut() {
            generation.end_version.get_or_insert(state_version);
        }
    }
}

impl ClusterState {
    /// Returns the blobs that each backup of the control state includes.
    pub fn list_backup_blobs(&self) -> impl Iterator<Item = &BlobRef> {
        self.list_tap_blobs()
    }

    pub(crate) fn apply_object_store_command(&mut self, command: ObjectStoreCommand) -> Result<(), Rejection> {
        let store = &mut self.object_store;
        match command {
            ObjectStoreCommand::StartGeneration { index, id } => {
                if index == store.generations.len() && !store.is_writable() {
                    store.generations.push(Generation { id, end_version: None });
                }
            }
            ObjectStoreCommand::SetRetention(retention_ms) => store.retention_ms = retention_ms,
        }
        Ok(())
    }
}
