//! Lets the operator continue without voters that are lost for good.

use super::confirmed_time::confirm_clock;
use super::demotion::check_source;
use super::known_nodes::KnownNodes;
use super::restore::RestoreMode;
use super::voter_states::{VoterState, VoterStates};
use super::{FENCE_TERM_STEP, NO_CANDIDATE, read_voter_state, restore};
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
use std::time::Duration;
use tokio::time::timeout;

const RESTORE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Appends a configuration to one node's log, without a quorum.
#[derive(Serialize, Deserialize)]
pub struct ForceVoters {
    voters: BTreeMap<NodeId, BasicNode>,
    term: u64,
    /// The request is refused if the log has changed since the diagnosis.
    last_log_id: LogId,
    /// Every majority includes a remaining voter whose disk is known to be current, so no command is lost.
    has_all_commands: bool,
    /// Always true. A node of 0.4.0 would otherwise expect older ones beside it.
    is_upgraded: bool,
    /// The current time according to the operator. Required unless `has_all_commands`.
    #[serde(with = "splitpath_record::since_v5")]
    pub(super) confirmed_time_ms: Option<u64>,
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
            confirmed_time_ms: None,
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

    /// Returns `None` if the log of `source` is known to have every committed command.
    pub(super) fn find_recovery_source(&self, source: &VoterState) -> Option<RecoverySource> {
        if source.is_restored {
            Some(source.to_backup_source())
        } else if self.has_all_commands {
            None
        } else if source.intersects_every_majority(|id| self.voters.contains_key(&id)) {
            Some(RecoverySource::IntersectingVoters)
        } else {
            Some(RecoverySource::Minority)
        }
    }
}

pub(super) async fn append_configuration(service: &ControlService, request: ForceVoters) -> Result<()> {
    check_source_with_members(service, &request.voters).await?;
    let local = read_voter_state(service).await?;
    let source = request.find_recovery_source(&local);
    let ForceVoters {
        voters,
        term,
        last_log_id,
        confirmed_time_ms,
        ..
    } = request;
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
    // The recovery is recorded first, so that no leader serves a tap from the old state.
    let commands = match source.clone() {
        Some(source) => create_recovery_commands(service, source, read_confirmed_clock(service, confirmed_time_ms)?)?,
        None => Vec::new(),
    };
    tracing::warn!(
        "an operator has forced the voters to {:?}",
        voters.values().map(|node| &node.addr).collect::<Vec<_>>()
    );
    let vote = Vote::new_committed(term, NO_CANDIDATE);
    let payloads = commands
        .into_iter()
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
    Ok(())
}

fn read_confirmed_clock(service: &ControlService, confirmed_time_ms: Option<u64>) -> Result<u64> {
    let confirmed_time_ms = confirmed_time_ms
        .context("no current time was confirmed; run `splitpath nodes force-quorum` of this release")?;
    confirm_clock(service.environment.host.get_wall_time_ms(), confirmed_time_ms).with_context(|| {
        format!(
            "node {:?} cannot date the loss, and nothing was changed. Correct its clock if that is wrong, and run \
             `splitpath nodes force-quorum` with the current time",
            service.node.name
        )
    })
}

/// Applies [`check_source`] to the responses of this node's members and seeds, which the client's `nodes` may lack.
async fn check_source_with_members(service: &ControlService, voters: &BTreeMap<NodeId, BasicNode>) -> Result<()> {
    let local = read_voter_state(service).await?;
    if local.is_restored {
        return Ok(());
    }
    let addresses = KnownNodes::read_local(service).await.list_addresses();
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
pub(crate) fn create_recovery_commands(
    service: &ControlService,
    source: RecoverySource,
    wall_time_ms: u64,
) -> Result<Vec<EncodedCommand>> {
    // The stored state may predate `RecordRecovery`. No node of a backup's release is left.
    let is_backup = matches!(source, RecoverySource::Backup { .. });
    let version = if is_backup {
        NEWEST_CLUSTER_VERSION
    } else {
        OLDEST_PEER_VERSION
    };
    let separation = is_backup.then(|| Command::SeparateFromOriginal {
        restore_id: service.environment.host.generate_random(),
        node: service.node.id,
    });
    [
        Command::RaiseClusterVersion(version),
        Command::RecordRecovery { source, wall_time_ms },
    ]
    .iter()
    .chain(&separation)
    .map(|command| Ok(EncodedCommand::from_command(command, OLDEST_STORED_VERSION)?))
    .collect()
}

/// Forces the quorum for `splitpath restore`, and removes the restore marker once this node has a leader.
pub async fn complete_restore(service: &ControlService) -> Result<()> {
    let Some(mode) = service.restore_mode else {
        return Ok(());
    };
    // A voter that has lost only its storage directory looks like a backup that was unpacked by hand.
    if mode == RestoreMode::WaitForQuorum
        && (read_voter_state(service).await?.group.get_node(&service.node.id)).is_some()
    {
        service.seed_filter.allow_all_addresses();
    }
    let mut is_ready = service.is_ready.subscribe();
    let mut confirmed_time_ms = mode.get_confirmed_time_ms();
    while timeout(RESTORE_CHECK_INTERVAL, is_ready.wait_for(|&is_ready| is_ready))
        .await
        .is_err()
    {
        if let Some(time_ms) = confirmed_time_ms {
            match force_sole_voter(service, time_ms).await {
                Ok(()) => confirmed_time_ms = None,
                Err(error) => tracing::warn!("the backup is not used: {error:#}"),
            }
        }
    }
    service.seed_filter.allow_all_addresses();
    restore::remove_marker(service).await
}

/// Fails if a seed has a Raft log, because its state is newer than a backup.
async fn force_sole_voter(service: &ControlService, confirmed_time_ms: u64) -> Result<()> {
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
    let request = ForceVoters {
        confirmed_time_ms: Some(confirmed_time_ms),
        ..ForceVoters::from_states(&states)?.1
    };
    append_configuration(service, request).await
}
