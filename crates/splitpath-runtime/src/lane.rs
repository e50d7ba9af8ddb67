//! The classes of requests, and the runtimes that serve them.

use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::runtime::Handle;

/// Each lane has its own connection, so that large transfers do not delay heartbeats or saving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Raft, proposals, and the long polls that serve as heartbeats. A node has a thread for this lane alone.
    Consensus,
    /// The appends and seals of taps. A node has a thread for this lane alone.
    Save,
    /// All other small requests.
    Control,
    Bulk,
}

/// The runtime that runs the connections and handlers of each lane.
#[derive(Clone, Default)]
pub struct LaneRuntimes(Arc<BTreeMap<Lane, Handle>>);

impl LaneRuntimes {
    pub fn new(runtimes: BTreeMap<Lane, Handle>) -> Self {
        Self(Arc::new(runtimes))
    }

    /// Returns the caller's runtime if `lane` has none, as in a tap or the simulator.
    pub fn get_runtime(&self, lane: Lane) -> Handle {
        self.0.get(&lane).cloned().unwrap_or_else(Handle::current)
    }
}
