//! Combines the registrations of nodes that arrive together. Each command makes every node reassign the partitions, so
//! one per node would cost the cube of the cluster's size after an outage.

use parking_lot::Mutex;
use splitpath_record::NodeId;
use splitpath_state::NodeDescriptor;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::sleep;

/// Each member adds this to the time for which a registration waits for others.
const DELAY_PER_MEMBER: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct RegistrationQueue(Mutex<BTreeMap<NodeId, NodeDescriptor>>);

impl RegistrationQueue {
    /// Returns the nodes that the caller must register, or `None` if another caller has taken `node`.
    pub async fn collect_batch(&self, node: NodeDescriptor, member_count: usize) -> Option<Vec<NodeDescriptor>> {
        let node_id = node.id;
        self.0.lock().insert(node_id, node);
        sleep(DELAY_PER_MEMBER * member_count as u32).await;
        let mut pending = self.0.lock();
        pending
            .contains_key(&node_id)
            .then(|| std::mem::take(&mut *pending).into_values().collect())
    }
}
