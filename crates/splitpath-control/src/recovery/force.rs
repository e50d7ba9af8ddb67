//! Explains why a cluster has no leader, and lets the operator continue without voters that are lost for good.

use super::demotion::check_source;
use super::time_correction::RecoveryTime;
use super::voter_states::{VoterState, VoterStates};
use super::{FENCE_TERM_STEP, NO_CANDIDATE, read_voter_state, restore};
use crate::ControlClient;
use crate::locator::REQUEST_TIMEOUT;
use crate::raft::{EncodedCommand, LogId, RaftEntry, Vote};
use crate::service::ControlService;
use anyhow::{Context, Result, anyhow, bail, ensure};
use openraft::raft::AppendEntriesRequest;
use openraft::{BasicNode, EntryPayload};
use serde::{Deserialize, Serialize};
use splitpath_record::NodeId;
use splitpath_record::{NEWEST_CLUSTER_VERSION, OLDEST_PEER_VERSION, OLDEST_STORED_VERSION};
use splitpath_state::Command;
use splitpath_state::recovery::RecoverySource;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const RESTORE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Appends a configuration to one node's log, without a quorum.
#[derive(Serialize, Deserialize)]
pub struct ForceVoters {
    voters: BTreeMap<NodeId, BasicNode>,
    term: u64,
    /// The request is refused if the log has changed since the diagnosis.
    last_log_id: LogId,
    /// Every majority includes a remaining voter whose disk is known to be current, so no command is lost.
    #[serde(with = "splitpath_record::since_v4")]
    has_all_commands: bool,
    /// Always true. A node of 0.4.0 would otherwise expect older ones beside it.
    #[serde(with = "splitpath_record::since_v4")]
    is_upgraded: bool,
}

impl ForceVoters {
    /// Returns the request that keeps the voters in `states`, and the address of the node with the most advanced log.
    pub(super) fn from_states(states: &VoterStates) -> Result<(&str, Self)> {
        ensure!(
            states.0.values().all(|state| !state.has_leader),
            "the cluster has a leader, and needs no override"
        );
        let source = states.find_most_advanced().context("no node with a Raft log answers")?;
        ensure!(
            !states.list_missing_addresses().is_empty(),
            "all voters answer, so the cluster needs no override"
        );
        let has_only_backups =
            |state: &VoterState| state.node.profile.is_vote_only || state.is_restored || state.cluster_id.is_none();
        ensure!(
            !(source.node.profile.is_vote_only
                && states.0.values().all(has_only_backups)
                && states.0.values().any(|state| state.is_restored)),
            "node {:?} has a newer control state than the backup, but not its reports, because it only votes. Start a \
             node that stores data with its data directory or, to use the backup, start {0:?} with an empty one",
            source.node.name
        );
        ensure!(
            !(source.node.profile.is_vote_only && states.0.values().all(has_only_backups)),
            "node {:?} only votes, and no node with the cluster's reports answers. Start one with its data directory, \
             and list it in `nodes` of the client's configuration. If all are lost, restore a backup",
            source.node.name
        );
        let witnesses = states.0.values().filter(|state| state.cluster_id == source.cluster_id);
        if let Some(witness) = witnesses.max_by_key(|state| state.reported_group.as_ref().map(|group| group.log_id)) {
            let has_log = |node| states.0.get(&node).is_some_and(|state| state.last_log_id.is_some());
            check_source(source, witness, has_log)?;
        }
        let mut voters = states.list_voters();
        voters.retain(|id, _| states.0.contains_key(id));
        voters.insert(source.node.id, source.node.address.clone());
        let is_current = |id| states.0.get(&id).is_some_and(|state| !state.is_recovering);
        let request = Self {
            is_upgraded: true,
            has_all_commands: source.intersects_every_majority(is_current),
            voters: voters
                .into_iter()
                .map(|(id, address)| (id, BasicNode::new(address)))
                .collect(),
            term: states.find_highest_vote().leader_id.term + FENCE_TERM_STEP,
            last_log_id: source.last_log_id.context("the most advanced log is empty")?,
        };
        Ok((&source.node.address, request))
    }
}

pub(super) async fn append_configuration(service: &ControlService, request: ForceVoters) -> Result<()> {
    let ForceVoters {
        voters,
        term,
        last_log_id,
        has_all_commands,
        ..
    } = request;
    check_source_with_members(service, &voters).await?;
    let local = read_voter_state(service).await?;
    ensure!(
        !local.has_leader && local.last_log_id == Some(last_log_id),
        "the cluster has made progress meanwhile"
    );
    ensure!(
        voters.contains_key(&service.node.id),
        "this node is not one of the new voters"
    );
    // The command of an earlier release has not checked this.
    check_source(&local, &local, |node| voters.contains_key(&node))?;
    tracing::warn!(
        "an operator has forced the voters to {:?}",
        voters.values().map(|node| &node.addr).collect::<Vec<_>>()
    );
    let vote = Vote::new_committed(term, NO_CANDIDATE);
    let source = if local.is_restored {
        Some(local.to_backup_source())
    } else if has_all_commands {
        None
    } else if local.intersects_every_majority(|id| voters.contains_key(&id)) {
        Some(RecoverySource::IntersectingVoters)
    } else {
        Some(RecoverySource::Minority)
    };
    let wall_time_ms = service.environment.host.get_wall_time_ms();
    let recovery_time = source.is_some().then(|| RecoveryTime {
        wall_time_ms,
        recorded_at: Instant::now(),
    });
    // The recovery is recorded first, so that no leader serves a tap from the old state.
    let commands = source
        .map(|source| create_recovery_commands(source, wall_time_ms))
        .transpose()?
        .into_iter()
        .flatten();
    let payloads = commands
        .map(EntryPayload::Normal)
        .chain([EntryPayload::Membership(voters.into())]);
    let create_entry = |(payload, index)| RaftEntry {
        log_id: LogId::new(vote.leader_id, index),
        payload,
    };
    let entries = payloads.zip(last_log_id.index + 1..).map(create_entry).collect();
    let request = AppendEntriesRequest {
        vote,
        prev_log_id: Some(last_log_id),
        entries,
        leader_commit: None,
    };
    service
        .raft
        .append_entries(request)
        .await?
        .map_err(|error| anyhow!("{error}"))?;
    if recovery_time.is_some() {
        service.recovery_time.send_replace(recovery_time);
    }
    Ok(())
}

/// Applies [`check_source`] to the responses of this node's members and seeds, which the client's `nodes` may lack.
async fn check_source_with_members(service: &ControlService, voters: &BTreeMap<NodeId, BasicNode>) -> Result<()> {
    let local = read_voter_state(service).await?;
    if local.is_restored {
        return Ok(());
    }
    let members = service.get_applied_state().membership.members.clone();
    let addresses = (members.values().map(|member| member.address.clone()))
        .chain(service.config.seeds.iter().cloned())
        .collect();
    let states = VoterStates::collect(&service.environment, addresses, local.cluster_id).await;
    let witnesses = states.0.values().filter(|state| state.cluster_id == local.cluster_id);
    let Some(witness) = witnesses.max_by_key(|state| state.reported_group.as_ref().map(|group| group.log_id)) else {
        return Ok(());
    };
    // A log that is ahead of the local one was unknown to the client, and would be discarded.
    let has_log = |node| {
        let last_log_id = states.0.get(&node).and_then(|state| state.last_log_id);
        voters.contains_key(&node) || last_log_id.is_some() && last_log_id <= local.last_log_id
    };
    check_source(&local, witness, has_log)
}

/// Returns the commands that must precede a forced quorum.
pub(crate) fn create_recovery_commands(source: RecoverySource, wall_time_ms: u64) -> Result<Vec<EncodedCommand>> {
    // The stored state may predate `RecordRecovery`. No node of a backup's release is left.
    let version = match source {
        RecoverySource::Backup { .. } => NEWEST_CLUSTER_VERSION,
        _ => OLDEST_PEER_VERSION,
    };
    [
        Command::RaiseClusterVersion(version),
        Command::RecordRecovery { source, wall_time_ms },
    ]
    .iter()
    .map(|command| Ok(EncodedCommand::from_command(command, OLDEST_STORED_VERSION)?))
    .collect()
}

/// Forces the quorum for `splitpath restore`, and removes the restore marker once this node has a leader.
pub async fn complete_restore(service: &ControlService) -> Result<()> {
    let Some(mode) = service.restore_mode else {
        return Ok(());
    };
    let mut is_ready = service.is_ready.subscribe();
    let mut must_force = mode == restore::RestoreMode::ForceQuorum;
    while timeout(RESTORE_CHECK_INTERVAL, is_ready.wait_for(|&is_ready| is_ready))
        .await
        .is_err()
    {
        if must_force {
            let result = force_sole_voter(service).await;
            must_force = result
                .inspect_err(|error| tracing::warn!("the backup is not used: {error:#}"))
                .is_err();
        }
    }
    restore::remove_marker(service).await
}

/// Fails if another voter answers, because its state is newer than a backup.
async fn force_sole_voter(service: &ControlService) -> Result<()> {
    let local = read_voter_state(service).await?;
    let addresses = service
        .config
        .seeds
        .iter()
        .cloned()
        .chain([local.node.address])
        .collect();
    let states = VoterStates::collect(&service.environment, addresses, local.cluster_id).await;
    if let Some(other) = states
        .0
        .values()
        .find(|state| state.node.id != local.node.id && state.last_log_id.is_some())
    {
        bail!("node {:?} still has the control state", other.node.name);
    }
    append_configuration(service, ForceVoters::from_states(&states)?.1).await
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

    /// Makes the voters that answered the only voters. Commands that only the others had stored are lost.
    pub async fn force_voters(&self, client: &ControlClient) -> Result<()> {
        let (address, request) = ForceVoters::from_states(&self.0)?;
        Ok(client.environment().call(address, &request, REQUEST_TIMEOUT).await?)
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
                "no node that answers has joined a cluster; a new cluster waits for all its seeds"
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
