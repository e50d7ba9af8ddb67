//! Decides when a refused connection marks a node as down, without the failure detector's timeout.

use parking_lot::Mutex;
use splitpath_record::NodeId;
use splitpath_state::ClusterState;
use splitpath_state::processing::is_report_due;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// While this process is younger, the others may be starting too.
const STARTUP_DURATION: Duration = Duration::from_secs(20);
/// The nodes that refuse within this time are marked by one command. One command each would divide every node's
/// partitions among all other owners, who would then read many small ranges of a checkpoint.
const BATCH_DURATION: Duration = Duration::from_millis(50);

pub(super) struct RefusalDetector {
    /// The nodes that no command has taken yet.
    batch: Arc<Mutex<Vec<NodeId>>>,
    started_at: Instant,
    /// Whether each node has answered a poll since a refusal last marked it. A firewall can refuse the connections to a
    /// running node for ever.
    has_answered: BTreeMap<NodeId, bool>,
}

impl RefusalDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            batch: Arc::default(),
            started_at: now,
            has_answered: BTreeMap::new(),
        }
    }

    pub fn record_answer(&mut self, node: NodeId) {
        self.has_answered.insert(node, true);
    }

    /// Returns whether to mark `node` as down. While no report is due, the timeout lets it restart without moving its
    /// partitions.
    pub fn record_refusal(&mut self, state: &ClusterState, node: NodeId, now: Instant) -> bool {
        let was_running = (self.has_answered.get(&node).copied()).unwrap_or(now - self.started_at >= STARTUP_DURATION);
        let is_down = is_report_due(state) && was_running && state.membership.is_up(node);
        self.has_answered.extend(is_down.then_some((node, false)));
        is_down
    }

    /// Adds `node` to the batch. The future yields the batch, or nothing if an earlier one has taken it.
    pub fn extend_batch(&self, node: NodeId) -> impl Future<Output = Vec<NodeId>> + use<> {
        let batch = self.batch.clone();
        batch.lock().push(node);
        async move {
            tokio::time::sleep(BATCH_DURATION).await;
            std::mem::take(&mut *batch.lock())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_state::processing::testing::{StateFixture, get_close_ms};

    #[test]
    fn refusal_marks_a_node_once_and_only_while_a_report_is_due() {
        let mut fixture = StateFixture::with_hours(1);
        let node = *fixture.state.membership.members.keys().next().unwrap();
        let started_at = Instant::now();
        let later = started_at + STARTUP_DURATION;
        let mut detector = RefusalDetector::new(started_at);
        assert!(!detector.record_refusal(&fixture.state, node, later));
        fixture.process_until(get_close_ms(2));
        assert!(!detector.record_refusal(&fixture.state, node, started_at));
        assert!(detector.record_refusal(&fixture.state, node, later));
        assert!(!detector.record_refusal(&fixture.state, node, later));
        detector.record_answer(node);
        assert!(detector.record_refusal(&fixture.state, node, started_at));
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_refuse_together_are_marked_by_one_command() {
        let detector = RefusalDetector::new(Instant::now());
        let batches = futures::future::join_all([1, 2, 3].map(|node| detector.extend_batch(node))).await;
        assert_eq!(batches, [vec![1, 2, 3], vec![], vec![]]);
        assert_eq!(detector.extend_batch(4).await, [4]);
    }
}
