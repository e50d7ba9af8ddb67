//! What the poll handler passes to the failure detector.

use parking_lot::Mutex;
use splitpath_record::NodeId;
use std::collections::BTreeSet;
use std::mem;

/// The nodes that have polled since the last tick.
#[derive(Default)]
pub struct HeartbeatTable {
    nodes: Mutex<BTreeSet<NodeId>>,
    /// Those whose process has no state yet. Such a poll is no heartbeat.
    starting_nodes: Mutex<BTreeSet<NodeId>>,
}

impl HeartbeatTable {
    pub fn record_heartbeat(&self, node: NodeId) {
        self.nodes.lock().insert(node);
    }

    pub fn take_nodes(&self) -> BTreeSet<NodeId> {
        mem::take(&mut *self.nodes.lock())
    }

    pub fn record_first_poll(&self, node: NodeId) {
        self.starting_nodes.lock().insert(node);
    }

    pub fn take_starting_nodes(&self) -> BTreeSet<NodeId> {
        mem::take(&mut *self.starting_nodes.lock())
    }
}
