//! Remembers which holders have failed, so that others are asked first.

use splitpath_record::{NodeId, TapId};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// The outcomes of earlier calls, which order the candidates of later ones.
#[derive(Default)]
pub(crate) struct HolderHistory {
    pub last_holders: BTreeMap<TapId, NodeId>,
    pub penalty_deadlines: BTreeMap<NodeId, Instant>,
}

impl HolderHistory {
    pub fn is_penalized(&self, node: NodeId) -> bool {
        self.penalty_deadlines
            .get(&node)
            .is_some_and(|deadline| *deadline > Instant::now())
    }
}
