//! Remembers what earlier calls have shown about the holders.

use crate::copy_lists::CopyLists;
use crate::shared_results::SharedResults;
use parking_lot::Mutex;
use splitpath_record::{NodeId, TapId};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// An unreachable node is avoided for this multiple of the time that the failed call took.
const PENALTY_FACTOR: u32 = 4;

/// The result of a probe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HolderCondition {
    Working,
    StalledDisk,
    Unreachable,
}

/// The outcomes of earlier calls, which order the candidates of later ones.
#[derive(Default)]
pub(crate) struct HolderHistory {
    pub last_holders: Mutex<BTreeMap<TapId, NodeId>>,
    pub penalties: Penalties,
    /// The holders to which a direct call has failed. They are called through the leader.
    pub unreachable_holders: Penalties,
    pub conditions: SharedResults<NodeId, HolderCondition>,
    pub copy_lists: CopyLists,
}

/// The nodes that are avoided, each until its deadline.
#[derive(Default)]
pub(crate) struct Penalties(Mutex<BTreeMap<NodeId, Instant>>);

impl Penalties {
    pub fn record_failed_call(&self, node: NodeId, started_at: Instant) {
        self.penalize_node(node, started_at.elapsed() * PENALTY_FACTOR);
    }

    pub fn penalize_node(&self, node: NodeId, duration: Duration) {
        let now = Instant::now();
        let mut deadlines = self.0.lock();
        deadlines.retain(|_, deadline| *deadline > now);
        deadlines.insert(node, now + duration);
    }

    pub fn count_penalized(&self) -> usize {
        let now = Instant::now();
        self.0.lock().values().filter(|&&deadline| deadline > now).count()
    }

    pub fn is_penalized(&self, node: NodeId) -> bool {
        self.0
            .lock()
            .get(&node)
            .is_some_and(|deadline| *deadline > Instant::now())
    }
}
