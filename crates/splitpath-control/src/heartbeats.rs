//! What the poll handler passes to the failure detector.

use parking_lot::Mutex;
use splitpath_record::NodeId;
use std::collections::BTreeSet;
use std::mem;

/// The nodes that have polled since the last tick.
#[derive(Default)]
pub struct HeartbeatTable(Mutex<BTreeSet<NodeId>>);

impl HeartbeatTable {
    pub fn record_heartbeat(&self, node: NodeId) {
        self.0.lock().insert(node);
    }

    pub fn take_nodes(&self) -> BTreeSet<NodeId> {
        mem::take(&mut *self.0.lock())
    }
}
