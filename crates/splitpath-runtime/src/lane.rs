//! The classes of requests, and the runtimes that serve them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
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

/// The runtimes that run the connections and handlers of each lane.
#[derive(Clone, Default)]
pub struct LaneRuntimes {
    runtimes: Arc<BTreeMap<Lane, Handle>>,
    /// If there are any, they take turns at the connections of [`Lane::Bulk`].
    transfer_runtimes: Arc<[Handle]>,
    connection_count: Arc<AtomicUsize>,
}

impl LaneRuntimes {
    pub fn new(runtimes: BTreeMap<Lane, Handle>) -> Self {
        Self {
            runtimes: runtimes.into(),
            ..Self::default()
        }
    }

    pub fn with_transfer_runtimes(self, runtimes: Vec<Handle>) -> Self {
        Self {
            transfer_runtimes: runtimes.into(),
            ..self
        }
    }

    /// Returns the runtime of the handlers of `lane`, or the caller's if it has none, as in a tap or the simulator.
    pub fn get_runtime(&self, lane: Lane) -> Handle {
        self.runtimes.get(&lane).cloned().unwrap_or_else(Handle::current)
    }

    /// Returns the runtime that should encrypt, send and receive for a new connection of `lane`.
    pub fn choose_connection_runtime(&self, lane: Lane) -> Handle {
        if lane != Lane::Bulk || self.transfer_runtimes.is_empty() {
            return self.get_runtime(lane);
        }
        let index = self.connection_count.fetch_add(1, Ordering::Relaxed);
        self.transfer_runtimes[index % self.transfer_runtimes.len()].clone()
    }
}
