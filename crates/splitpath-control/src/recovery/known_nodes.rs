//! Finds the nodes that may hold a newer state than a forced quorum would keep.

use super::voter_states::{QUERY_TIMEOUT, VoterStates};
use crate::ControlClient;
use crate::locator::REQUEST_TIMEOUT;
use crate::protocol::ReadWallClock;
use crate::service::ControlService;
use anyhow::{Context, Result};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_runtime::WorkClass;
use splitpath_state::{ClusterState, Member};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A member without a leader calls each node that it knows far more often than this.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

/// Any node responds, also without a leader.
#[derive(Serialize, Deserialize)]
pub struct ListKnownNodes;

#[derive(Default, Serialize, Deserialize)]
pub struct KnownNodes {
    /// The name and address of each member.
    members: BTreeMap<NodeId, (String, String)>,
    /// The addresses in configuration files, and those of the nodes that search for a leader.
    configured_addresses: BTreeSet<String>,
}

impl KnownNodes {
    /// Returns the seeds of `service`, and the members in its copy of the state and at the end of its Raft log.
    pub(super) async fn read_local(service: &ControlService) -> Self {
        // A restarted voter applies its log only once a leader has told it what is committed.
        let (snapshot, commands) = service.store.list_stored_commands();
        let replay_log = move || {
            let decoded = snapshot.and_then(|snapshot| ClusterState::decode_snapshot(&snapshot).ok());
            let mut state = decoded.unwrap_or_default();
            for command in commands {
                let mut next_state = state.clone();
                if let Ok(Ok(())) = command.apply_to(&mut next_state) {
                    state = next_state;
                }
            }
            state
        };
        let logged_state = service.environment.run_blocking(WorkClass::Io, replay_log).await;
        let copied_state = service.state.borrow().clone();
        let members = (logged_state.membership.members.iter()).chain(&copied_state.membership.members);
        // The members of a backup can be those of a running original.
        let get_address = |member: &Member| match service.seed_filter.allows_address(&member.address) {
            true => member.address.clone(),
            false => String::new(),
        };
        let mut searching = service.searching_members.lock();
        searching.retain(|_, called_at| called_at.elapsed() < SEARCH_TIMEOUT);
        Self {
            members: members
                .map(|(&id, member)| (id, (member.name.clone(), get_address(member))))
                .collect(),
            configured_addresses: service.config.seeds.iter().chain(searching.keys()).cloned().collect(),
        }
    }

    /// Asks the nodes in `states`, then the nodes that they know, and so on. Adds those that answer to `states`.
    pub(super) async fn discover_nodes(client: &ControlClient, states: &mut VoterStates) -> Result<Self> {
        let environment = client.environment();
        let cluster_id = states.find_most_advanced().and_then(|state| state.cluster_id);
        let mut known = Self {
            configured_addresses: client.list_addresses().into_iter().collect(),
            ..Self::default()
        };
        let mut asked_ids = BTreeSet::new();
        loop {
            let nodes = Vec::from_iter(
                states
                    .0
                    .values()
                    .map(|state| &state.node)
                    .filter(|node| asked_ids.insert(node.id)),
            );
            if nodes.is_empty() {
                return Ok(known);
            }
            let calls = (nodes.iter()).map(|node| environment.call(&node.address, &ListKnownNodes, REQUEST_TIMEOUT));
            for (response, node) in join_all(calls).await.into_iter().zip(nodes) {
                let response = response.with_context(|| {
                    format!(
                        "node {:?} does not list its members. If it runs an earlier release, restart it with this \
                         release, and repeat the command. Nothing was changed",
                        node.name
                    )
                })?;
                known.members.extend(response.members);
                known.configured_addresses.extend(response.configured_addresses);
            }
            (states.0).extend(
                VoterStates::collect(environment, known.list_addresses(), cluster_id)
                    .await
                    .0,
            );
        }
    }

    pub(super) fn list_addresses(&self) -> BTreeSet<String> {
        let member_addresses = self.members.values().map(|(_, address)| address);
        member_addresses.chain(&self.configured_addresses).cloned().collect()
    }

    /// Returns the name of each member that `states` lack, and each other configured address that does not answer.
    pub(super) async fn list_silent_nodes(&self, client: &ControlClient, states: &VoterStates) -> BTreeSet<String> {
        let mut silent_nodes = BTreeSet::new();
        let mut other_addresses = self.configured_addresses.clone();
        for (id, (name, address)) in &self.members {
            other_addresses.remove(address);
            // A node with an empty data directory replaces the member of its name, or the one at its address.
            let is_replaced = (states.0.values())
                .any(|state| state.node.name == *name || state.cluster_id.is_none() && state.node.address == *address);
            if !states.0.contains_key(id) && !is_replaced {
                silent_nodes.insert(name.clone());
            }
        }
        let probes = other_addresses.into_iter().map(async |address| {
            let response = client.environment().call(&address, &ReadWallClock, QUERY_TIMEOUT).await;
            response.is_err().then_some(address)
        });
        silent_nodes.extend(join_all(probes).await.into_iter().flatten());
        silent_nodes
    }
}
