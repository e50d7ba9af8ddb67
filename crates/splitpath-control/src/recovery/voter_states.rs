//! Asks the voters for their term and last log id. They answer without a leader, and while they recover.

use super::demotion::CommittedGroup;
use super::shutdown::ShutdownRecord;
use crate::raft::{LogId, Vote};
use openraft::{BasicNode, Membership};
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::Environment;
use splitpath_state::NodeDescriptor;
use splitpath_state::recovery::RecoverySource;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(super) const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RecoveringVoter {
    pub id: NodeId,
    /// Random for each process.
    pub incarnation: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ReadVoterState {
    /// Set if the caller may end its recovery with the response.
    pub recovering_voter: Option<RecoveringVoter>,
    /// The caller's address, if it searches for a leader. The callee may know only a former one.
    pub source_address: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct VoterState {
    pub node: NodeDescriptor,
    pub cluster_id: Option<u64>,
    pub vote: Vote,
    pub last_log_id: Option<LogId>,
    /// The latest configuration in the node's log.
    pub group: Membership<NodeId, BasicNode>,
    /// The node has not heard from enough voters, or lacks entries that it may have acknowledged before its restart.
    pub is_recovering: bool,
    pub has_leader: bool,
    /// The node's log comes from a backup, and has had no leader yet.
    pub is_restored: bool,
    /// Always true. A client of 0.4.0 would otherwise take this node for an older one.
    pub records_recovery: bool,
    /// What the recovering voter of the request has left at its last shutdown.
    pub shutdown_record: Option<ShutdownRecord>,
    /// The last configuration that a leader has reported to the node, which need not have a log.
    pub reported_group: Option<CommittedGroup>,
}

impl VoterState {
    pub(crate) fn to_backup_source(&self) -> RecoverySource {
        RecoverySource::Backup {
            last_log_index: self.last_log_id.map_or(0, |id| id.index),
            voters: self.group.voter_ids().filter(|&id| id != self.node.id).collect(),
        }
    }

    /// Whether every majority of the node's configuration includes a voter that `is_selected`.
    pub fn intersects_every_majority(&self, is_selected: impl Fn(NodeId) -> bool) -> bool {
        (self.group.get_joint_config().iter())
            .all(|voters| voters.iter().filter(|&&id| !is_selected(id)).count() <= voters.len() / 2)
    }
}

/// The responses of the nodes that answered.
#[derive(Default)]
pub struct VoterStates(pub BTreeMap<NodeId, VoterState>);

impl VoterStates {
    /// Asks `addresses`, and then the voters that the most advanced log names. Ignores nodes of other clusters.
    pub async fn collect(environment: &Environment, addresses: BTreeSet<String>, cluster_id: Option<u64>) -> Self {
        Self::collect_responses(environment, &ReadVoterState::default(), addresses, cluster_id).await
    }

    /// Like [`collect`](Self::collect), with `request`.
    pub(super) async fn collect_responses(
        environment: &Environment,
        request: &ReadVoterState,
        mut addresses: BTreeSet<String>,
        mut cluster_id: Option<u64>,
    ) -> Self {
        let mut states = Self::default();
        let mut asked = BTreeSet::new();
        while !addresses.is_empty() {
            let calls = addresses
                .iter()
                .map(|address| environment.call(address, request, QUERY_TIMEOUT));
            for state in futures::future::join_all(calls).await.into_iter().flatten() {
                cluster_id = cluster_id.or(state.cluster_id);
                if state.cluster_id.is_none() || state.cluster_id == cluster_id {
                    states.0.insert(state.node.id, state);
                }
            }
            // The voters of a backup can be those of a running original.
            if states.find_most_advanced().is_some_and(|state| state.is_restored) {
                break;
            }
            asked.append(&mut addresses);
            addresses.extend(
                states
                    .list_voters()
                    .into_values()
                    .filter(|address| !asked.contains(address)),
            );
        }
        states
    }

    pub fn find_most_advanced(&self) -> Option<&VoterState> {
        self.0
            .values()
            .filter(|state| state.last_log_id.is_some())
            .max_by_key(|state| state.last_log_id)
    }

    /// Returns the end of the most advanced log of a voter or the last leader, which covers all committed entries.
    ///
    /// A learner can hold an entry that no voter has. It cannot be elected, so waiting for that entry would never end.
    pub fn find_floor(&self) -> Option<LogId> {
        let nodes = self
            .list_voters()
            .into_keys()
            .chain([self.find_highest_vote().leader_id.node_id]);
        nodes.filter_map(|id| self.0.get(&id)?.last_log_id).max()
    }

    pub fn find_highest_vote(&self) -> Vote {
        self.0
            .values()
            .map(|state| state.vote)
            .max_by_key(|vote| vote.leader_id)
            .unwrap_or(Vote::new(0, 0))
    }

    /// Returns the voters that the most advanced log names, with their addresses.
    pub fn list_voters(&self) -> BTreeMap<NodeId, String> {
        let Some(VoterState { group, .. }) = self.find_most_advanced() else {
            return BTreeMap::new();
        };
        let find_address = |id| {
            self.0
                .get(&id)
                .map(|state| &state.node.address)
                .or(Some(&group.get_node(&id)?.addr))
        };
        group
            .voter_ids()
            .filter_map(|id| Some((id, find_address(id)?.clone())))
            .collect()
    }

    /// Returns the addresses of the voters that did not answer.
    pub fn list_missing_addresses(&self) -> Vec<String> {
        self.list_voters()
            .into_iter()
            .filter(|(id, _)| !self.0.contains_key(id))
            .map(|(_, address)| address)
            .collect()
    }

    /// Whether every majority includes a voter other than `excluded` that answered: n - majority + 1 such voters.
    pub fn intersects_every_majority(&self, excluded: NodeId) -> bool {
        self.find_most_advanced().is_some_and(|state| {
            state.group.get_joint_config().iter().all(|voters| {
                let unknown_count = voters
                    .iter()
                    .filter(|&&id| id == excluded || !self.0.contains_key(&id))
                    .count();
                unknown_count <= voters.len() / 2 || voters.iter().eq([&excluded])
            })
        })
    }
}
