//! Serves proposals, reads and the nodes' long polls.

use super::diagnostics::check_leadership;
use crate::protocol::{
    Follow, FollowResponse, ForwardHeartbeats, ForwardProposals, LeaderResult, ListVoters, NotLeader, POLL_DURATION,
    Propose, ReadLinksDigest, ReadMembership, ReadState, ReadVersion, ReadWallClock, Update, VoterList,
};
use crate::raft::ApplyOutcome;
use crate::raft::state_machine::AppliedState;
use crate::recovery::demotion::CommittedGroup;
use crate::service::ControlService;
use futures::future::try_join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{LinearizerOption, ReadPolicy};
use splitpath_runtime::{Access, Authorize, NEWEST_CLUSTER_VERSION, Peer, Request, Router, RpcError};
use splitpath_state::processing::{CancellationStep, ProcessingCommand};
use splitpath_state::streams::StreamsCommand;
use splitpath_state::tap_changes::TapChangeKind;
use splitpath_state::{ClusterState, Command, MembershipCommand, NodeDescriptor, Rejection, StateScope};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const BUDGET_TIMEOUT: Duration = Duration::from_secs(2);
/// Nodes that start together share one snapshot, until this many commands follow it.
const MAX_COMMANDS_AFTER_SNAPSHOT: usize = 512;
const MAX_AUDIT_CHARACTERS: usize = 400;

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    service.register_handler(router, async |service, _: Request<ReadWallClock>| {
        Ok(service.environment.host.get_wall_time_ms())
    });
    service.register_handler(router, async |service, request: Request<Follow>| {
        if request.header.cluster_id.is_some() {
            *service.last_member_call.lock() = Some(Instant::now());
            if !request.header.is_connected {
                let address = request.header.node.address.clone();
                service.searching_members.lock().insert(address, Instant::now());
            }
        }
        Ok(serve_poll(&service, request.header).await)
    });
    service.register_handler(router, async |service, request: Request<ForwardHeartbeats>| {
        Ok(read_state(&service, create_lease_policy()).await.map(|state| {
            request
                .header
                .0
                .into_iter()
                .for_each(|node| service.heartbeats.record_heartbeat(node));
            (service.node.id, state.version)
        }))
    });
    service.register_handler(router, async |service, request: Request<ForwardProposals>| {
        Ok(try_join_all(request.header.0.iter().map(|command| write_command(&service, command))).await)
    });
    service.register_handler(router, async |service, request: Request<Propose>| {
        let Propose(command) = request.header;
        let state = match read_state(&service, create_lease_policy()).await {
            Ok(state) => state,
            Err(redirection) => return Ok(Err(redirection)),
        };
        authorize_command(&request.peer, &command, &state)?;
        if let Err(rejection) = wait_for_budget(&service, &command).await {
            return Ok(Ok(ApplyOutcome {
                version: state.version,
                result: Err(rejection),
            }));
        }
        // One request at a time, so that only the attempt which can take effect is audited.
        let _request_guard = match command {
            Command::Request(_) => Some(service.request_lock.lock().await),
            _ => None,
        };
        audit_command(&service, &service.get_applied_state(), &request.peer, &command);
        Ok(write_command(&service, &command).await)
    });
    service.register_handler(router, async |service, _: Request<ListVoters>| {
        Ok(read_state(&service, ReadPolicy::ReadIndex.into()).await.map(|_| {
            let metrics = service.raft.server_metrics().borrow_watched().clone();
            let voters = metrics
                .membership_config
                .voter_ids()
                .chain(metrics.committed_membership_config.voter_ids());
            VoterList {
                leader: service.node.id,
                voters: voters.collect(),
                stalled: service.stalled_voters.lock().clone(),
            }
        }))
    });
    service.register_handler(router, async |service, _: Request<ReadVersion>| {
        Ok(read_state(&service, ReadPolicy::ReadIndex.into())
            .await
            .map(|state| state.version))
    });
    service.register_handler(router, async |service, request: Request<ReadMembership>| {
        Ok(read_state(&service, create_lease_policy()).await.map(|state| {
            (request.header != ReadMembership::from_known(&state.membership)).then(|| state.membership.clone())
        }))
    });
    service.register_handler(router, async |service, _: Request<ReadLinksDigest>| {
        let compute_digest = |()| ReadLinksDigest::compute_digest(&service.get_applied_state());
        Ok(check_leadership(&service).map(compute_digest))
    });
    service.register_handler(router, async |service, request: Request<ReadState>| {
        Ok(read_state(&service, ReadPolicy::ReadIndex.into()).await.map(|state| {
            let term = service.raft.metrics().borrow_watched().current_term;
            let current = ReadState {
                cluster_id: state.settings.cluster_id,
                term,
                version: state.version,
                scope: request.header.scope.clone(),
            };
            (current != request.header).then(|| {
                let hash_seed = state.settings.hash_seed;
                let mut view = Arc::unwrap_or_clone(state).into_client_view(&request.header.scope);
                // A tap sorts its blocks by partition.
                if matches!(&request.header.scope, StateScope::Tap(name) if request.peer.authorize_tap(name).is_ok()) {
                    view.settings.hash_seed = hash_seed;
                }
                if request.peer.authorize_access(Access::Confidential).is_err() {
                    view.credentials.tokens = <_>::default();
                }
                (current, view)
            })
        }))
    });
}

/// Fails if `command` does not fit into the state, even after its pending documents have had time to leave it.
async fn wait_for_budget(service: &ControlService, command: &Command) -> Result<(), Rejection> {
    let mut result = Ok(());
    let is_decided = |applied: &AppliedState| {
        result = applied.state.check_budget(command);
        result.is_ok() || applied.state.documents.pending.is_empty()
    };
    _ = timeout(BUDGET_TIMEOUT, service.applied.clone().wait_for(is_decided)).await;
    result
}

/// Records an administrator's `command`, unless it repeats a request that has ended in `state`.
pub fn audit_command(service: &ControlService, state: &ClusterState, peer: &Peer, command: &Command) {
    let audited_command = || match command {
        Command::Request(request) if request.has_ended(state) => None,
        Command::Request(request) => request.decode_command().ok().flatten(),
        // Only the commit of a cancellation changes a result.
        Command::Processing(ProcessingCommand::CancelCorrectionInSteps { step, .. })
            if !matches!(step, CancellationStep::Commit { .. }) =>
        {
            None
        }
        command => Some(command.clone()),
    };
    if matches!(peer, Peer::Admin(_))
        && let Some(command) = audited_command()
    {
        (service.audit_sink)(peer, &format!("{:.MAX_AUDIT_CHARACTERS$}", format!("{command:?}")));
    }
}

pub(crate) fn authorize_command(peer: &Peer, command: &Command, state: &ClusterState) -> Result<(), RpcError> {
    match (peer, command) {
        (Peer::Tap(_) | Peer::Taps(_), Command::Streams(command))
            if let Some(tap) = command
                .get_authorized_tap()
                .and_then(|tap| state.streams.taps.get(&tap)) =>
        {
            peer.authorize_tap(&tap.name)
        }
        (Peer::Tap(_) | Peer::Taps(_), Command::Streams(StreamsCommand::ChangeTap { name, change, .. }))
            if change.kind == TapChangeKind::Added
                && (state.streams.find_tap(name)).is_some_and(|tap| state.streams.taps[&tap].is_pending()) =>
        {
            peer.authorize_tap(name)
        }
        _ => peer.authorize_access(Access::Admin),
    }
}

/// Accepts a recent acknowledgement from a quorum as proof of leadership. No safety property depends on it.
pub(super) fn create_lease_policy() -> LinearizerOption {
    LinearizerOption::new(None, true)
}

pub(crate) fn create_redirection(service: &ControlService) -> NotLeader {
    let followed = *service.leader.borrow();
    let leader_address =
        followed.and_then(|leader| service.state.borrow().membership.get_address(leader).map(Into::into));
    let leader_address = leader_address.or_else(|| {
        let metrics = service.raft.server_metrics().borrow_watched().clone();
        Some(
            metrics
                .membership_config
                .get_node(&metrics.current_leader?)?
                .addr
                .clone(),
        )
    });
    NotLeader {
        leader_address: leader_address
            .filter(|address| *address != service.node.address && service.seed_filter.allows_address(address)),
    }
}

/// Confirms the leadership according to `policy`, and returns the state once it is usable.
async fn read_state(service: &ControlService, policy: LinearizerOption) -> LeaderResult<Arc<ClusterState>> {
    service
        .raft
        .ensure_linearizable(policy)
        .await
        .map_err(|_| create_redirection(service))?;
    wait_for_version_after(service, 0).await;
    Some(service.get_applied_state())
        .filter(|state| state.is_usable())
        .ok_or_else(|| create_redirection(service))
}

async fn write_command(service: &ControlService, command: &Command) -> LeaderResult<ApplyOutcome> {
    if service.get_applied_state().cluster_version < NEWEST_CLUSTER_VERSION {
        // A new leader may not have applied a raise of the version yet, and would omit the command's newer fields.
        read_state(service, ReadPolicy::ReadIndex.into()).await?;
    }
    match service.encode_command(command) {
        Ok(command) => Ok(service
            .raft
            .client_write(command)
            .await
            .map_err(|_| create_redirection(service))?
            .data),
        Err(rejection) => Ok(ApplyOutcome {
            version: 0,
            result: Err(rejection),
        }),
    }
}

async fn wait_for_version_after(service: &ControlService, version: u64) {
    _ = timeout(
        service.environment.host.align_delay(POLL_DURATION),
        service
            .applied
            .clone()
            .wait_for(|applied| applied.state.version > version),
    )
    .await;
}

fn check_follower(applied: &AppliedState, request: &Follow) -> Result<(), Rejection> {
    let state = &applied.state;
    if request
        .cluster_id
        .is_some_and(|cluster_id| cluster_id != state.settings.cluster_id)
    {
        return Err(Rejection::Invalid(
            "its data directory belongs to another cluster".into(),
        ));
    }
    if applied.has_diverged_from(request.version, request.history_checksum) {
        return Err(Rejection::Invalid(
            "it has applied commands that were lost in a forced quorum, and must be restarted".into(),
        ));
    }
    if state.membership.is_registered(&request.node) {
        return Ok(());
    }
    state.membership.check_registration(&request.node)
}

/// Answers a poll on a standby leader. Returns `None` if only the leader can answer it.
async fn serve_group_poll(service: &ControlService, request: &Follow) -> Option<FollowResponse> {
    let leader = service.find_represented_leader()?;
    if !request.is_connected || !service.get_applied_state().membership.is_registered(&request.node) {
        return None;
    }
    service.heartbeats.record_heartbeat(request.node.id);
    wait_for_version_after(service, request.version).await;
    let group = CommittedGroup::from_log(service);
    let applied = service.applied.borrow();
    check_follower(&applied, request).ok()?;
    let update = Update::Commands(applied.list_commands_after(request.version)?);
    Some(FollowResponse {
        leader,
        update,
        group,
        padding: request.padding.clone(),
    })
}

async fn serve_poll(service: &ControlService, mut request: Follow) -> LeaderResult<Result<FollowResponse, Rejection>> {
    if let Some(response) = serve_group_poll(service, &request).await {
        return Ok(Ok(response));
    }
    let policy = if request.is_connected {
        create_lease_policy()
    } else {
        ReadPolicy::ReadIndex.into()
    };
    let state = read_state(service, policy).await?;
    if let Err(rejection) = check_follower(&service.applied.borrow(), &request) {
        return Ok(Err(rejection));
    }
    if request.restore_id != state.settings.get_restore_id() {
        // The node checks a snapshot against its own restore id, before it can register.
        (request.version, request.is_connected) = (0, false);
    }
    let Follow {
        node,
        version,
        is_connected,
        padding,
        ..
    } = request;
    let is_registered = state.membership.is_registered(&node);
    drop(state);
    if is_connected {
        service.heartbeats.record_heartbeat(node.id);
        if !is_registered {
            tracing::info!("node {:?} is up", node.name);
            register_node(service, node).await?;
        }
        wait_for_version_after(service, version).await;
    } else if version == 0 {
        service.heartbeats.record_first_poll(node.id);
    }
    let group = CommittedGroup::from_log(service);
    let applied = service.applied.borrow();
    let update = match applied.list_commands_after(version) {
        Some(commands) if version > 0 => Update::Commands(commands),
        _ => offer_snapshot(service, &applied),
    };
    Ok(Ok(FollowResponse {
        leader: service.node.id,
        update,
        group,
        padding,
    }))
}

async fn register_node(service: &ControlService, node: NodeDescriptor) -> LeaderResult<()> {
    let member_count = service.get_applied_state().membership.members.len();
    let Some(nodes) = service.registrations.collect_batch(node, member_count).await else {
        return Ok(());
    };
    let command = Command::Membership(MembershipCommand::RegisterAll(nodes));
    write_command(service, &command).await.map(drop)
}

fn offer_snapshot(service: &ControlService, applied: &AppliedState) -> Update {
    let mut offered = service.follower_snapshot.lock();
    let reusable = offered
        .as_ref()
        .and_then(|(version, snapshot)| Some((snapshot.clone(), applied.list_commands_after(*version)?)));
    let (snapshot, commands) = reusable
        .filter(|(snapshot, commands)| {
            commands.len() <= MAX_COMMANDS_AFTER_SNAPSHOT && service.pages.is_offered(snapshot)
        })
        .unwrap_or_else(|| {
            let snapshot = service
                .pages
                .offer_content(&service.node.address, applied.state.encode_snapshot());
            *offered = Some((applied.state.version, snapshot.clone()));
            (snapshot, Vec::new())
        });
    Update::Snapshot(snapshot, commands)
}
