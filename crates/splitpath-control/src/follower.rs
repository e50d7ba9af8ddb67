//! Keeps a node's copy of the state current, by long polls to the leader.
//!
//! Every node does this, the leader too. A node that does not vote therefore needs no Raft log and no disk writes.

use crate::ControlError;
use crate::identity::Identity;
use crate::locator::REQUEST_TIMEOUT;
use crate::protocol::{Announcement, Follow, FollowResponse, POLL_DURATION, Update};
use crate::service::ControlService;
use anyhow::{Context, Result, ensure};
use splitpath_runtime::{Request, Router};
use std::mem;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// Longer than the failure detector needs to release the name of a node that has moved to another address.
const MAX_REJECTION_COUNT: u32 = 10;
/// Each member adds this much to the least time between the polls of another node, which bounds the leader's request
/// rate.
const POLL_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(1);

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    service.register_handler(router, async |service, request: Request<Announcement>| {
        service.locator.accept_announcement(request.header);
        Ok(())
    });
}

/// Returns only with the reason why this node cannot be a member.
pub async fn follow_leader(service: &ControlService) -> Result<()> {
    let mut rejection_count = 0;
    loop {
        let start = Instant::now();
        let is_connected = service.leader.borrow().is_some();
        let (cluster_id, version) = (service.identity.lock().cluster_id, service.state.borrow().version);
        let history_checksum = service.state.borrow().history_checksum;
        let request = Follow {
            node: service.node.clone(),
            cluster_id,
            version,
            history_checksum,
            is_connected,
        };
        let timeout = if is_connected { Duration::ZERO } else { REQUEST_TIMEOUT };
        let leader = match service
            .locator
            .call_leader(&request, timeout)
            .await
            .and_then(|result| Ok(result?))
        {
            Ok(FollowResponse { leader, update }) => {
                rejection_count = 0;
                if leader != service.node.id {
                    *service.last_leader_contact.lock() = Some((leader, Instant::now()));
                }
                apply_update(service, update).await?;
                Some(leader)
            }
            Err(ControlError::Unavailable(cause)) => {
                if !is_connected {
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
                sleep(POLL_DURATION).await;
                None
            }
        };
        service
            .leader
            .send_if_modified(|current| mem::replace(current, leader) != leader);
        let next_poll = start + POLL_INTERVAL_PER_MEMBER * service.state.borrow().membership.members.len() as u32;
        if next_poll > Instant::now() && leader != Some(service.node.id) {
            sleep_until(next_poll).await;
        }
    }
}

async fn apply_update(service: &ControlService, update: Update) -> Result<()> {
    match update {
        Update::Commands(commands) if commands.is_empty() => {}
        Update::Commands(commands) => {
            let mut result = anyhow::Ok(());
            service.state.send_modify(|state| {
                let state = Arc::make_mut(state);
                result = commands.iter().try_for_each(|command| Ok(command.apply_to(state)??));
            });
            result.context("cannot apply a command that the leader accepted; the nodes may run different versions")?;
        }
        Update::State(state) => {
            if service.identity.lock().cluster_id.is_none() {
                let identity = Identity {
                    node_id: service.node.id,
                    cluster_id: Some(state.settings.cluster_id),
                };
                identity
                    .write_file(&service.environment, &service.config.directory)
                    .await?;
                *service.identity.lock() = identity;
            }
            service.state.send_replace(state);
        }
    }
    if service.state.borrow().membership.is_up(service.node.id) {
        service
            .is_ready
            .send_if_modified(|is_ready| !mem::replace(is_ready, true));
    }
    Ok(())
}
