//! Explains why a cluster has no leader, and prepares the operator's override.

use super::force::ForceVoters;
use super::known_nodes::KnownNodes;
use super::voter_states::VoterStates;
use crate::ControlClient;
use crate::bootstrap::CREATION_MARKER_NAME;
use crate::locator::REQUEST_TIMEOUT;
use anyhow::Result;
use splitpath_state::recovery::RecoverySource;
use std::collections::BTreeSet;
use std::fmt;

/// A change that makes the voters that answered the only voters. Commands that only the others had stored are lost.
pub struct QuorumOverride {
    address: String,
    request: ForceVoters,
    /// `None` if the remaining voters include one of every majority. Otherwise, each of these nodes may have newer
    /// reports, and the operator must confirm that it is destroyed.
    pub silent_nodes: Option<BTreeSet<String>>,
}

impl QuorumOverride {
    /// Fails if the loss needs a date, and the clock of the continuing node disagrees with `current_time_ms`.
    pub async fn force_voters(mut self, client: &ControlClient, current_time_ms: u64) -> Result<()> {
        self.request.confirmed_time_ms = Some(current_time_ms);
        Ok((client.environment().call(&self.address, &self.request, REQUEST_TIMEOUT)).await?)
    }
}

fn may_lose_commands(states: &VoterStates) -> Result<bool> {
    let (_, request) = ForceVoters::from_states(states)?;
    let source = states.find_most_advanced().expect("the request has a source");
    Ok(!matches!(
        request.find_recovery_source(source),
        None | Some(RecoverySource::IntersectingVoters)
    ))
}

/// What the reachable nodes say about the voters. Displays as an explanation for the operator.
pub struct QuorumDiagnosis(VoterStates);

impl QuorumDiagnosis {
    pub async fn fetch(client: &ControlClient) -> Self {
        Self(
            VoterStates::collect(
                client.environment(),
                client.list_addresses().into_iter().collect(),
                None,
            )
            .await,
        )
    }

    /// Returns the addresses of the voters that did not answer.
    pub fn list_missing_addresses(&self) -> Vec<String> {
        self.0
            .list_missing_addresses()
            .iter()
            .map(ToString::to_string)
            .collect()
    }

    /// Whether at most half of the voters answered.
    pub fn lacks_majority(&self) -> bool {
        2 * self.0.list_missing_addresses().len() >= self.0.list_voters().len().max(1)
    }

    /// Changes nothing. Fails if the cluster needs no override, or no node that answers can continue it.
    pub async fn plan_override(&self, client: &ControlClient) -> Result<QuorumOverride> {
        let mut states = VoterStates(self.0.0.clone());
        let mut silent_nodes = None;
        if may_lose_commands(&states)? {
            let known = KnownNodes::discover_nodes(client, &mut states).await?;
            if may_lose_commands(&states)? {
                silent_nodes = Some(known.list_silent_nodes(client, &states).await);
            }
        }
        let (address, request) = ForceVoters::from_states(&states)?;
        Ok(QuorumOverride {
            address: address.to_owned(),
            request,
            silent_nodes,
        })
    }
}

impl fmt::Display for QuorumDiagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let states = &self.0.0;
        let voters = self.0.list_voters();
        let missing = self.0.list_missing_addresses();
        if states.is_empty() {
            return write!(formatter, "no node answers");
        }
        if voters.is_empty() && states.values().all(|state| state.cluster_id.is_none()) {
            return write!(
                formatter,
                "no node that answers has joined a cluster; a new cluster waits for all its seeds, and for the file \
                 `{CREATION_MARKER_NAME}` in the data directory of one of them"
            );
        }
        write!(
            formatter,
            "{} of {} voters answer",
            voters.len() - missing.len(),
            voters.len()
        )?;
        let recovering = voters
            .keys()
            .filter_map(|id| states.get(id))
            .filter(|state| state.is_recovering);
        let recovering: Vec<_> = recovering.map(|state| &state.node.name).collect();
        if !recovering.is_empty() {
            write!(
                formatter,
                "; {recovering:?} restarted, and too few other voters answer to rule out an old disk"
            )?;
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
