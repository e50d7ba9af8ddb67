//! Remembers what earlier calls have shown about the holders.

use crate::shared_results::SharedResults;
use parking_lot::Mutex;
use splitpath_record::{NodeId, SequenceSet, StreamId, TapId};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// The outcomes of earlier calls, which order the candidates of later ones.
#[derive(Default)]
pub(crate) struct HolderHistory {
    pub last_holders: Mutex<BTreeMap<TapId, NodeId>>,
    penalty_deadlines: Mutex<BTreeMap<NodeId, Instant>>,
    /// Whether the disk of each holder is stalled.
    pub disk_probes: SharedResults<NodeId, bool>,
    /// The batches of each stream that the nodes have reported to the coordinator.
    pub reported_copies: SharedResults<StreamId, Vec<(NodeId, SequenceSet)>>,
}

impl HolderHistory {
    pub fn penalize_node(&self, node: NodeId, duration: Duration) {
        let now = Instant::now();
        let mut deadlines = self.penalty_deadlines.lock();
        deadlines.retain(|_, deadline| *deadline > now);
        deadlines.insert(node, now + duration);
    }

    pub fn is_penalized(&self, node: NodeId) -> bool {
        self.penalty_deadlines
            .lock()
            .get(&node)
            .is_some_and(|deadline| *deadline > Instant::now())
    }
}
