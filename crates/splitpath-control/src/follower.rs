//! Keeps a node's copy of the state current, by long polls to the leader, or in a large cluster to a standby leader.
//!
//! Every node does this, the leader too. A node that does not vote therefore needs no Raft log, and waits for no disk.
//! The polls are heartbeats, so they run on the consensus thread, and do not wait until their commands are applied.

use crate::ControlError;
use crate::cluster_marker::claim_storage_directory;
use crate::identity::Identity;
use crate::locator::REQUEST_TIMEOUT;
use crate::paging::PagedContent;
use crate::protocol::{Announcement, Follow, FollowResponse, POLL_DURATION, Update};
use crate::raft::EncodedCommand;
use crate::recovery::{restore, separation};
use crate::service::ControlService;
use crate::upgrade::check_state_version;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use splitpath_runtime::{Request, Router};
use splitpath_state::{ClusterState, MembershipState};
use std::mem;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// Longer than the failure detector needs to release the name of a node that has moved to another address.
const MAX_REJECTION_COUNT: u32 = 10;
/// Each member adds this much to the least time between the polls of another node, which bounds the leader's request
/// rate.
const POLL_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(1);
/// Fills a jumbo frame.
const PADDING_BYTES: usize = 9216;
const PADDING_INTERVAL: Duration = Duration::from_secs(10);
const MIN_POLLS_PER_PADDING: u32 = 30;
/// A node whose main thread hangs stops polling once this many results wait, and is then marked as down.
pub const MAX_QUEUED_POLL_COUNT: usize = 64;

/// `None` if no leader has answered.
pub type PollResult = Option<FollowResponse<StateChange>>;

/// An [`Update`] whose snapshot has been downloaded.
pub enum StateChange {
    Commands(Vec<EncodedCommand>),
    State(Arc<ClusterState>),
}

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    service.register_handler(router, async |service, request: Request<Announcement>| {
        *service.last_member_call.lock() = Some(Instant::now());
        service.locator.accept_announcement(request.header);
        Ok(())
    });
}

/// Returns only with the reason why this node cannot be a member.
pub async fn follow_leader(service: &ControlService, polls: &mpsc::Sender<PollResult>) -> Result<()> {
    let mut request = Follow {
        node: service.node.clone(),
        cluster_id: None,
        version: 0,
        history_checksum: 0,
        is_connected: false,
        accepts_pages: true,
        padding: Bytes::new(),
        restore_id: None,
    };
    let mut next_padding_at = Instant::now();
    let mut rejection_count = 0;
    loop {
        let poll_interval = get_poll_interval(&service.state.borrow().membership);
        let next_poll_at = Instant::now() + poll_interval;
        request.padding.clear();
        if !request.is_connected || Instant::now() >= next_padding_at {
            request.padding = Bytes::from_static(&[0; PADDING_BYTES]);
            next_padding_at = Instant::now() + PADDING_INTERVAL.max(MIN_POLLS_PER_PADDING * poll_interval);
        }
        request.cluster_id = service.identity.lock().cluster_id;
        let response = match poll_leader(service, &request).await {
            Ok(response) => {
                rejection_count = 0;
                record_response(service, &response, &mut request).await?;
                Some(response)
            }
            Err(ControlError::Unavailable(cause)) => {
                if !request.is_connected {
                    tracing::warn!("{cause}");
                }
                service.locator.update_addresses(&service.state.borrow().membership);
                None
            }
            Err(ControlError::Rejected(cause)) => {
                rejection_count += 1;
                ensure!(
                    rejection_count < MAX_REJECTION_COUNT,
                    "the cluster refuses this node: {cause}"
                );
                tracing::warn!("the cluster refuses this node: {cause}");
                // A seed can belong to another cluster.
                service.locator.skip_first_address();
                sleep(POLL_DURATION).await;
                None
            }
        };
        request.is_connected = response.is_some();
        let is_leader = response
            .as_ref()
            .is_some_and(|response| response.leader == service.node.id);
        polls
            .send(response)
            .await
            .ok()
            .context("the control service has stopped")?;
        if next_poll_at > Instant::now() && !is_leader {
            sleep_until(next_poll_at).await;
        }
    }
}

async fn poll_leader(service: &ControlService, request: &Follow) -> Result<FollowResponse<StateChange>, ControlError> {
    let FollowResponse {
        leader,
        update,
        group,
        padding,
    } = send_poll(service, request).await?;
    let update = match update {
        Update::Commands(commands) => StateChange::Commands(commands),
        Update::State(state) => StateChange::State(state),
        Update::Snapshot(snapshot, commands) => download_state(service, &snapshot, &commands)
            .await
            .map(StateChange::State)
            .map_err(|error| ControlError::Unavailable(format!("cannot download the control state: {error:#}")))?,
    };
    if let StateChange::State(state) = &update {
        check_state_version(state)?;
        separation::check_restore_id(service, state).await?;
        restore::check_local_log(service, state).await?;
        separation::store_restore_id(service, state).await?;
    }
    Ok(FollowResponse {
        leader,
        update,
        group,
        padding,
    })
}

async fn download_state(
    service: &ControlService,
    snapshot: &PagedContent,
    commands: &[EncodedCommand],
) -> Result<Arc<ClusterState>> {
    let mut state = ClusterState::decode_snapshot(&snapshot.download_pages(&service.environment).await?)?;
    for command in commands {
        command.apply_to(&mut state)??;
    }
    Ok(Arc::new(state))
}

fn get_poll_interval(membership: &MembershipState) -> Duration {
    // Four standby leaders share the polls, so each gets half of the leader's limit.
    let divisor = if membership.dedicated_voters.is_empty() { 1 } else { 2 };
    (POLL_INTERVAL_PER_MEMBER * membership.members.len() as u32 / divisor).min(POLL_DURATION)
}

async fn send_poll(service: &ControlService, request: &Follow) -> Result<FollowResponse, ControlError> {
    let is_dedicated = service
        .state
        .borrow()
        .membership
        .dedicated_voters
        .contains(&service.node.id);
    if request.is_connected
        && !is_dedicated
        && let Some(response) = service.locator.call_standby(&service.node.name, request).await
    {
        return Ok(response?);
    }
    let timeout = if request.is_connected {
        Duration::ZERO
    } else {
        REQUEST_TIMEOUT
    };
    Ok(service.locator.call_leader(request, timeout).await??)
}

/// Makes `request` continue after `response`. The first response also binds the data directory to the cluster.
async fn record_response(
    service: &ControlService,
    response: &FollowResponse<StateChange>,
    request: &mut Follow,
) -> Result<()> {
    if response.leader != service.node.id {
        *service.last_leader_contact.lock() = Some((response.leader, Instant::now()));
    }
    match &response.update {
        StateChange::Commands(commands) => {
            for command in commands {
                request.version += 1;
                request.history_checksum = command.extend_checksum(request.history_checksum);
            }
        }
        StateChange::State(state) => {
            if service.identity.lock().cluster_id.is_none() {
                claim_storage_directory(&service.environment, &service.config, state.settings.cluster_id).await?;
                let identity = Identity {
                    node_id: service.node.id,
                    cluster_id: Some(state.settings.cluster_id),
                };
                identity
                    .write_file(&service.environment, &service.config.directory)
                    .await?;
                *service.identity.lock() = identity;
            }
            request.restore_id = state.settings.get_restore_id();
            request.version = state.version;
            request.history_checksum = state.history_checksum;
        }
    }
    // After a restore, the current configuration can have a lower log id than the stored one.
    if response.group.is_some() && response.group != *service.reported_group.borrow() {
        service.reported_group.send_replace(response.group.clone());
    }
    Ok(())
}

/// Applies the results of [`follow_leader`] to the node's copy of the state.
pub async fn apply_polls(service: &ControlService, mut polls: mpsc::Receiver<PollResult>) -> Result<()> {
    while let Some(response) = polls.recv().await {
        let leader = response.as_ref().map(|response| response.leader);
        if let Some(response) = response {
            apply_update(service, response.update)?;
        }
        service
            .leader
            .send_if_modified(|current| mem::replace(current, leader) != leader);
    }
    Ok(())
}

fn apply_update(service: &ControlService, update: StateChange) -> Result<()> {
    match update {
        StateChange::Commands(commands) => {
            // Raft and saving read the state too, so each command takes its lock separately.
            for command in commands {
                let mut result = Ok(Ok(()));
                service
                    .state
                    .send_modify(|state| result = command.apply_to(Arc::make_mut(state)));
                let result = result.map_err(anyhow::Error::from).and_then(|result| Ok(result?));
                result
                    .context("cannot apply a command that the leader accepted; the nodes may run different versions")?;
            }
        }
        StateChange::State(state) => drop(service.state.send_replace(state)),
    }
    service
        .locator
        .standby_client
        .update_addresses(&service.state.borrow().membership);
    if service.state.borrow().membership.is_up(service.node.id) {
        service
            .is_ready
            .send_if_modified(|is_ready| !mem::replace(is_ready, true));
    }
    Ok(())
}
