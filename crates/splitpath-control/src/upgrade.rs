//! Raises the cluster version once every node and running tap supports the next one.

use crate::locator::REQUEST_TIMEOUT;
use crate::service::ControlService;
use crate::{ControlClient, ControlError};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_record::OLDEST_PEER_VERSION;
use splitpath_runtime::{ClusterVersion, Peer, Request, Router, SUPPORTED_CLUSTER_VERSIONS, define_rpc};
use splitpath_state::{ClusterState, Command};
use std::collections::BTreeSet;

/// Returns the newest version that the node supports, and the negotiated version of each of its incoming connections.
#[derive(Serialize, Deserialize)]
struct ListPeerVersions;

define_rpc!(
    ListPeerVersions => (ClusterVersion, Vec<(Peer, ClusterVersion)>),
    method = 180, lane = Control, access = Admin
);

pub fn register_handlers(router: &Router) {
    let gate = router.get_version_gate();
    router.register_handler(move |_: Request<ListPeerVersions>| {
        std::future::ready(Ok((*SUPPORTED_CLUSTER_VERSIONS.end(), gate.list_peers())))
    });
}

/// Fails for a `state` from a leader of 0.4.0 whose own upgrade is unfinished. A leader of this release converts it.
pub(crate) fn check_state_version(state: &ClusterState) -> Result<(), ControlError> {
    state.is_usable().then_some(()).ok_or_else(|| {
        ControlError::Unavailable(format!(
            "the cluster is at cluster version {}, but this program needs {OLDEST_PEER_VERSION}; run `splitpath nodes \
             finish-upgrade` with release 0.4.0, or restart all nodes with this release",
            state.cluster_version
        ))
    })
}

/// Keeps the version gate of `router` at the cluster version of this node's state.
pub async fn follow_cluster_version(service: &ControlService, router: &Router) -> Result<()> {
    let mut states = service.state.subscribe();
    let gate = router.get_version_gate();
    loop {
        gate.set_cluster_version(states.borrow_and_update().cluster_version);
        states.changed().await?;
    }
}

/// Raises the cluster version to the newest one that this program supports, and returns it.
///
/// Fails if a member does not answer, or if that would make the cluster refuse a member or a connected process.
pub async fn finish_upgrade(client: &ControlClient) -> Result<ClusterVersion> {
    let state = client.fetch_state().await?;
    let target = *SUPPORTED_CLUSTER_VERSIONS.end();
    if state.cluster_version >= target {
        return Ok(state.cluster_version);
    }
    let mut outdated = BTreeSet::new();
    for member in state.membership.members.values() {
        let response = client
            .environment()
            .call(&member.address, &ListPeerVersions, REQUEST_TIMEOUT)
            .await;
        let (version, mut peers) = response
            .with_context(|| format!("cannot check the release of node {:?}; start or remove it", member.name))?;
        // The connections of an outdated node have its version, whatever its peers support.
        if version < target {
            peers.clear();
        }
        // Every role counts, because a tap can run with an administrator's credential.
        peers.push((Peer::Node(member.name.clone()), version));
        outdated.extend(
            peers
                .iter()
                .filter(|(_, version)| *version < target)
                .map(|(peer, _)| peer.to_string()),
        );
    }
    ensure!(
        outdated.is_empty(),
        "cluster version {target} needs the new release on: {}. Nothing was changed",
        Vec::from_iter(outdated).join(", ")
    );
    client.propose(Command::RaiseClusterVersion(target)).await?;
    Ok(target)
}
