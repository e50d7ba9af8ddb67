//! The directories of a cluster in the store. No I/O.

use anyhow::{Context, Result};
use splitpath_state::ClusterState;

/// An empty object. Reading it checks a node's URL and key.
pub const MARKER_NAME: &str = "marker";
pub const CONTROL_DIRECTORY: &str = "control";
pub const CONTROL_BLOBS_DIRECTORY: &str = "control-blobs";
pub const REPORTS_DIRECTORY: &str = "reports";
pub const BLOBS_DIRECTORY: &str = "blobs";
pub const LOG_DIRECTORY: &str = "log";

/// The top-level directories of a cluster's [generations](splitpath_state::object_store::Generation), newest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prefixes(Vec<String>);

impl Prefixes {
    /// `generation_ids` are oldest first. Returns `None` if there are none.
    pub fn from_ids(cluster_id: u64, generation_ids: impl DoubleEndedIterator<Item = u64>) -> Option<Self> {
        let prefixes = Vec::from_iter(generation_ids.rev().map(|id| format!("{cluster_id:016x}-{id:016x}")));
        (!prefixes.is_empty()).then_some(Self(prefixes))
    }

    /// Returns the prefixes for reading. The newest may be that of the cluster before a restore.
    pub fn from_state(state: &ClusterState) -> Result<Self> {
        let ids = state.object_store.generations.iter().map(|generation| generation.id);
        Self::from_ids(state.settings.cluster_id, ids).context("the cluster has not written to the store yet")
    }

    /// Returns the prefixes if the cluster of `state` may write under the newest one.
    pub fn find_writable(state: &ClusterState) -> Option<Self> {
        Self::from_state(state)
            .ok()
            .filter(|_| state.object_store.is_writable())
    }

    pub fn get_newest(&self) -> &str {
        &self.0[0]
    }

    pub fn list_all(&self) -> &[String] {
        &self.0
    }

    /// Whether `prefix` belongs to a cluster with the same origin, even one that these generations do not descend from.
    pub fn is_related(&self, prefix: &str) -> bool {
        prefix.split('-').next() == self.get_newest().split('-').next()
    }

    /// Returns the full name under which `name` is written.
    pub fn format_name(&self, name: &str) -> String {
        format!("{}/{name}", self.get_newest())
    }
}
