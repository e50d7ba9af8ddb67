//! Explains why a cluster has no leader, and lets the operator continue without voters that are lost for good.

use super::survey::Survey;
use super::{FENCE_TERM_STEP, NO_CANDIDATE, read_voter_state};
use crate::ControlClient;
use crate::locator::REQUEST_TIMEOUT;
use crate::raft::{Entry, LogId, Vote};
use crate::service::Service;
use anyhow::{Context, Result, anyhow, ensure};
use openraft::raft::AppendEntriesRequest;
use openraft::{BasicNode, EntryPayload};
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use std::collections::BTreeMap;
use std::fmt;

/// Appends a configuration to one node's log, without a quorum.
#[derive(Serialize, Deserialize)]
pub struct ForceVoters {
    voters: BTreeMap<NodeId, BasicNode>,
    term: u64,
    /// The request is refused if the log has changed since the survey.
    last_log_id: LogId,
}

pub(super) async fn append_configuration(service: &Service, request: ForceVoters) -> Result<()> {
    let ForceVoters { voters, term, last_log_id } = request;
    let local = read_voter_state(service).await?;
    ensure!(!local.has_leader && local.last_log_id == Some(last_log_id), "the cluster has made progress meanwhile");
    ensure!(voters.contains_key(&service.node.id), "this node is not one of the new voters");
    tracing::warn!(
        "an operator has forced the voters to {:?}",
        voters.values().map(|node| &node.addr).collect::<Vec<_>>()
    );
    let vote = Vote::new_committed(term, NO_CANDIDATE);
    let log_id = LogId::new(vote.leader_id, last_log_id.index + 1);
    let entries = vec![Entry { log_id, payload: EntryPayload::Membership(voters.into()) }];
    let request = AppendEntriesRequest { vote, prev_log_id: Some(last_log_id), entries, leader_commit: None };
    service.raft.append_entries(request).await?.map(drop).map_err(|error| anyhow!("{error}"))
}

/// What the reachable nodes say about the voters. Displays as an explanation for the operator.
pub struct QuorumDiagnosis(Survey);

impl QuorumDiagnosis {
    pub async fn fetch(client: &ControlClient) -> Self {
        Self(Survey::collect(client.environment(), client.list_addresses().into_iter().collect(), None).await)
    }

    /// Makes the voters that answered the only voters. Commands that only the others had stored are lost.
    pub async fn force_voters(&self, client: &ControlClient) -> Result<()> {
        let survey = &self.0;
        ensure!(survey.0.values().all(|state| !state.has_leader), "the cluster has a leader, and needs no override");
        let source = survey.find_most_advanced().context("no node with a Raft log answers")?;
        ensure!(!survey.list_missing_addresses().is_empty(), "all voters answer, so the cluster needs no override");
        let mut voters = survey.list_voters();
        voters.retain(|id, _| survey.0.contains_key(id));
        voters.insert(source.node.id, source.node.address.clone());
        let request = ForceVoters {
            voters: voters.into_iter().map(|(id, address)| (id, BasicNode::new(address))).collect(),
            term: survey.find_highest_vote().leader_id.term + FENCE_TERM_STEP,
            last_log_id: source.last_log_id.context("the most advanced log is empty")?,
        };
        Ok(client.environment().call(&source.node.address, &request, REQUEST_TIMEOUT).await?)
    }
}

impl fmt::Display for QuorumDiagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (states, voters, missing) = (&self.0.0, self.0.list_voters(), self.0.list_missing_addresses());
        if states.is_empty() {
            return write!(formatter, "no node answers");
        }
        if voters.is_empty() && states.values().all(|state| state.cluster_id.is_none()) {
            return write!(
                formatter,
                "no node that answers has joined a cluster; a new cluster waits for all its seeds"
            );
        }
        write!(formatter, "{} of {} voters answer", voters.len() - missing.len(), voters.len())?;
        let recovering = voters.keys().filter_map(|id| states.get(id)).filter(|state| state.is_recovering);
        let recovering: Vec<_> = recovering.map(|state| &state.node.name).collect();
        if !recovering.is_empty() {
            write!(formatter, "; {recovering:?} restarted, and too few other voters answer to rule out an old disk")?;
        }
        if missing.is_empty() || states.values().any(|state| state.has_leader) {
            return Ok(());
        }
        write!(
            formatter,
            "; start the voters at {missing:?} with their data directories or, if those are lost, \
             run `splitpath nodes force-quorum`"
        )
    }
}
