//! Polls the nodes for their reports.

use super::Coordinator;
use crate::closing::is_report_due;
use crate::protocol::{ListCopies, PollNode};
use anyhow::{Result, ensure};
use futures::future::join_all;
use splitpath_record::{NodeId, SequenceSet};
use splitpath_runtime::RpcError;
use splitpath_state::{ClusterState, Command, Member, MembershipCommand};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

/// Limits the rate of polls while taps replay files faster than real time.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(10);
const FAILED_POLL_DELAY: Duration = Duration::from_millis(500);

/// Every saved batch is known to two nodes, so one unresponsive node need not be waited for.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

impl Coordinator {
    /// Keeps the reports of all nodes that are up current. Returns once a reported prefix may be lost.
    pub(super) async fn poll_nodes(self: &Arc<Self>) {
        let loss = CancellationToken::new();
        let list_nodes = |state: &ClusterState| {
            self.inventories.send_if_modified(|inventories| {
                if inventories.has_lost_prefix(state) {
                    loss.cancel();
                }
                inventories.apply_state(state);
                false
            });
            state.membership.select_nodes(Member::serves_data).collect()
        };
        loss.run_until_cancelled(
            self.services
                .run_for_each_key(list_nodes, |node| self.clone().poll_node(node)),
        )
        .await;
    }

    async fn poll_node(self: Arc<Self>, node: NodeId) {
        let mut known_version = None;
        loop {
            let next_poll_at = Instant::now() + MIN_POLL_INTERVAL;
            let had_answered = known_version.is_some();
            known_version = self.fetch_report(PollNode { node, known_version }, POLL_TIMEOUT).await;
            // A crash first closes the connection, and only the next poll is refused.
            if known_version.is_none() && !had_answered {
                let mut states = self.services.control.subscribe();
                let was_due = is_report_due(&states.borrow());
                let report_due = states.wait_for(|state| !was_due && is_report_due(state));
                drop(timeout(FAILED_POLL_DELAY, report_due).await);
            } else if next_poll_at > Instant::now() {
                sleep_until(next_poll_at).await;
            }
        }
    }

    /// Replaces the report of every responsive node with one that was made after this call began.
    pub(super) async fn refresh_reports(&self) {
        let state = self.services.control.get_state();
        let requests = state.membership.select_nodes(Member::serves_data).map(|node| PollNode {
            node,
            known_version: None,
        });
        join_all(requests.map(|request| self.fetch_report(request, REFRESH_TIMEOUT))).await;
    }

    pub(super) fn list_copies(&self, ListCopies(stream): ListCopies) -> Result<Vec<(NodeId, SequenceSet)>> {
        ensure!(self.services.control.is_leader(), "this node is not the leader");
        let inventories = self.inventories.borrow();
        Ok(inventories
            .list_copies(stream)
            .map(|(node, held)| (node, held.clone()))
            .collect())
    }

    fn handle_refusal(&self, node: NodeId) {
        let control = self.services.control.clone();
        let state = control.get_state();
        if self.refusals.lock().record_refusal(&state, node, Instant::now()) {
            let name = &state.membership.members[&node].name;
            tracing::warn!("node {name:?} is down: it refuses connections while a report is due");
            let batch = self.refusals.lock().extend_batch(node);
            tokio::spawn(async move {
                let nodes = batch.await;
                if !nodes.is_empty() {
                    _ = (control.propose(Command::Membership(MembershipCommand::MarkDown(nodes)))).await;
                }
            });
        }
    }

    /// Stores the node's report and returns its version. Silent nodes are left to the failure detector.
    async fn fetch_report(&self, request: PollNode, timeout: Duration) -> Option<u64> {
        let result = self.services.call_node(request.node, &request, timeout).await;
        if let Err(RpcError::Refused(_)) = result {
            self.handle_refusal(request.node);
        }
        let (report, _) = result.ok()?;
        self.refusals.lock().record_answer(request.node);
        let version = report.version;
        let state = self.services.control.get_state();
        self.inventories
            .send_modify(|inventories| inventories.insert_report(&state, request.node, report));
        Some(version)
    }
}
