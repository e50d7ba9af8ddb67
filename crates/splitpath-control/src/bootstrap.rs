//! Creates a cluster, exactly once.
//!
//! An empty disk alone proves nothing. The seed with the lowest address creates the Raft group only after every seed
//! has confirmed that it has the same seeds and has never been in a cluster, and that no member of a cluster calls it.
//! Reinstalled founders can confirm all that too, so one of them must also have a marker file from the operator.

use crate::leader::voters::MAX_VOTER_COUNT;
use crate::protocol::{Identification, Identify};
use crate::recovery::read_voter_state;
use crate::service::{ControlService, commit_command};
use anyhow::{Context, ensure};
use openraft::BasicNode;
use splitpath_runtime::{Request, RetryPolicy, Router, WorkClass};
use splitpath_state::{Command, Initialization};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// The file in a founder's data directory that permits the creation of one cluster.
pub const CREATION_MARKER_NAME: &str = "create-cluster";
const IDENTIFY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long all seeds run before they create a cluster. The members of an existing one call them within this time.
const MEMBER_DISCOVERY_DELAY: Duration = Duration::from_millis(400);
/// How long the call of a member prevents the creation of a cluster.
const MEMBER_CALL_TIMEOUT: Duration = Duration::from_secs(10);
const WARNING_DELAY: Duration = Duration::from_secs(10);

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    service.register_handler(router, async |service, _: Request<Identify>| {
        identify_node(&service).await
    });
}

async fn identify_node(service: &ControlService) -> anyhow::Result<Identification> {
    let mut seeds = service.config.seeds.clone();
    seeds.sort();
    // A vote alone does not count: it may be for a founder that lost its disk before it replicated anything.
    let state = read_voter_state(service).await?;
    let has_joined = state.last_log_id.is_some() || state.cluster_id.is_some();
    Ok(Identification {
        node: state.node,
        has_joined,
        permits_creation: !has_joined && has_creation_marker(service).await,
        is_called_by_member: (service.last_member_call.lock()).is_some_and(|time| time.elapsed() < MEMBER_CALL_TIMEOUT),
        seeds_checksum: crc32fast::hash(seeds.join(" ").as_bytes()),
    })
}

async fn has_creation_marker(service: &ControlService) -> bool {
    let Some(path) = service.config.creation_marker.clone() else {
        return true;
    };
    let disk = service.environment.disk.clone();
    // The operator may have created it as another user, so it need not be readable.
    let find_marker = move || {
        let names = path.parent().and_then(|directory| disk.list_directory(directory).ok());
        (names.unwrap_or_default().iter()).any(|name| path.ends_with(name))
    };
    service.environment.run_blocking(WorkClass::Io, find_marker).await
}

/// Deletes the creation marker once this node is a member, so that no copy of its directory has one.
pub async fn remove_creation_marker(service: &ControlService) -> anyhow::Result<()> {
    service.is_ready.subscribe().wait_for(|&is_ready| is_ready).await?;
    let Some(path) = service.config.creation_marker.clone() else {
        return Ok(());
    };
    if has_creation_marker(service).await {
        let disk = service.environment.disk.clone();
        let remove_marker = move || {
            (disk.remove_file(&path)).and_then(|()| path.parent().map_or(Ok(()), |parent| disk.sync_directory(parent)))
        };
        if let Err(error) = service.environment.run_blocking(WorkClass::Io, remove_marker).await {
            tracing::warn!("cannot remove the file {CREATION_MARKER_NAME:?} until the next start: {error}");
        }
    }
    Ok(())
}

/// Creates the Raft group, if that is this node's job and no cluster exists.
pub async fn create_raft_group(service: &ControlService) -> anyhow::Result<()> {
    let addresses = &service.config.seeds;
    if service.config.bootstrap.is_none() || addresses.iter().min() != Some(&service.node.address) {
        return Ok(());
    }
    let mut backoff = RetryPolicy::NORMAL.create_backoff();
    let mut has_waited = false;
    loop {
        let local = identify_node(service).await?;
        if local.has_joined {
            return Ok(());
        }
        let mut seeds = service.broadcast_request(addresses, &Identify, IDENTIFY_TIMEOUT).await;
        if seeds.iter().any(|seed| seed.has_joined) {
            return Ok(());
        }
        seeds.retain(|seed| seed.seeds_checksum == local.seeds_checksum);
        if seeds.iter().any(|seed| seed.is_called_by_member) {
            tracing::warn!(
                "no cluster is created, because nodes of an existing one call the seeds; if it has no leader, run \
                 `splitpath nodes force-quorum` with their addresses"
            );
            sleep(MEMBER_DISCOVERY_DELAY).await;
            continue;
        }
        let is_permitted = seeds.iter().any(|seed| seed.permits_creation);
        let is_complete = is_permitted && seeds.len() == addresses.len();
        if !std::mem::replace(&mut has_waited, is_complete) && is_complete {
            sleep(MEMBER_DISCOVERY_DELAY).await;
            continue;
        }
        if is_complete {
            // Duplicate names are reported now, while the operator can still correct them and start again.
            splitpath_state::MembershipState::from_nodes(seeds.iter().map(|seed| seed.node.clone()).collect())?;
            seeds.sort_by_key(|seed| seed.node.id != service.node.id);
            let voters = seeds
                .into_iter()
                .take(MAX_VOTER_COUNT)
                .map(|seed| (seed.node.id, BasicNode::new(seed.node.address)));
            return Ok(service.raft.initialize(voters.collect::<BTreeMap<_, _>>()).await?);
        }
        if backoff.get_failure_duration() >= WARNING_DELAY {
            let missing: Vec<_> = addresses
                .iter()
                .filter(|&address| seeds.iter().all(|seed| seed.node.address != *address))
                .collect();
            match service.config.creation_marker.as_ref().filter(|_| missing.is_empty()) {
                Some(path) => tracing::warn!(
                    "no seed has been in a cluster. If this site has never had one, run `touch {}` on this host. \
                     Otherwise start its other nodes, or restore a backup",
                    splitpath_record::quote_argument(&path.to_string_lossy())
                ),
                None => tracing::warn!(
                    "cannot create the cluster yet: seeds {missing:?} are unreachable or list different seeds"
                ),
            }
        }
        backoff.wait_after_failure().await;
    }
}

/// Commits the first command. The first leader calls this; it is normally the node that created the Raft group.
pub async fn initialize_state(service: &ControlService) -> anyhow::Result<()> {
    let config = service
        .config
        .bootstrap
        .clone()
        .context("this node has no bootstrap settings")?;
    let seeds = service
        .broadcast_request(&service.config.seeds, &Identify, IDENTIFY_TIMEOUT)
        .await;
    // A voter that is left out would lose its vote at once, and the cluster its redundancy.
    ensure!(
        seeds.len() == service.config.seeds.len(),
        "only {} of {} seeds answer",
        seeds.len(),
        service.config.seeds.len()
    );
    let initialization = Initialization {
        cluster_id: service.environment.host.generate_random(),
        hash_seed: service.environment.host.generate_random(),
        config,
        nodes: seeds.into_iter().map(|seed| seed.node).collect(),
        wall_time_ms: service.environment.host.get_wall_time_ms(),
    };
    commit_command(service, Command::Initialize(initialization)).await
}
