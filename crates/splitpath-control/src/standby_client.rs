//! Sends a process's periodic requests to a standby leader, which forwards them. Only a large cluster has standbys.

use crate::protocol::LeaderResult;
use parking_lot::Mutex;
use splitpath_runtime::{Environment, Rpc};
use splitpath_state::MembershipState;
use std::time::Duration;
use tokio::time::Instant;

/// After a long poll and this timeout, a heartbeat still reaches the leader before the node is marked as down.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long requests go straight to the leader after a standby has failed.
const BYPASS_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct StandbyLeaderClient {
    /// Of the dedicated voters that are up, the leader included.
    addresses: Mutex<Vec<String>>,
    bypassed_until: Mutex<Option<Instant>>,
}

impl StandbyLeaderClient {
    pub fn update_addresses(&self, membership: &MembershipState) {
        let members = membership
            .dedicated_voters
            .iter()
            .filter_map(|node| membership.members.get(node));
        *self.addresses.lock() = members
            .filter(|member| member.is_up())
            .map(|member| member.address.clone())
            .collect();
    }

    pub fn bypass_standbys(&self) {
        *self.bypassed_until.lock() = Some(Instant::now() + BYPASS_DURATION);
    }

    /// Returns the response of the standby that `caller_name` selects, or `None` if the leader must be asked.
    pub async fn call_standby<T, R: Rpc<Response = LeaderResult<T>>>(
        &self,
        environment: &Environment,
        leader_address: &str,
        caller_name: &str,
        request: &R,
    ) -> Option<T> {
        let address = self.choose_address(leader_address, caller_name)?;
        let Ok(Ok(response)) = environment.call(&address, request, CALL_TIMEOUT).await else {
            self.bypass_standbys();
            return None;
        };
        Some(response)
    }

    fn choose_address(&self, leader_address: &str, caller_name: &str) -> Option<String> {
        if self
            .bypassed_until
            .lock()
            .is_some_and(|deadline| Instant::now() < deadline)
        {
            return None;
        }
        let addresses = self.addresses.lock();
        let standbys = Vec::from_iter(addresses.iter().filter(|address| *address != leader_address));
        let index = (crc32fast::hash(caller_name.as_bytes()) as usize).checked_rem(standbys.len())?;
        Some(standbys[index].clone())
    }
}
