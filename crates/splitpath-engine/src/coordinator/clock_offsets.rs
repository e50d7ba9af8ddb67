//! Provides the taps' clock offsets. Any owner can estimate them, but the leader of a large cluster is none.

use super::Coordinator;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use splitpath_join::ClockOffset;
use splitpath_runtime::{Request, Router, define_rpc};
use std::sync::Arc;
use std::time::Duration;

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// Returns an owner's estimates.
#[derive(Serialize, Deserialize)]
struct GetClockOffsets;

define_rpc!(GetClockOffsets => Vec<ClockOffset>, method = 2501, lane = Control, access = Node);

pub(super) fn register_handler(services: Arc<Services>, router: &Router) {
    router.register_handler(move |_: Request<GetClockOffsets>| {
        std::future::ready(anyhow::Ok(services.clock_samples.lock().estimate_offsets()))
    });
}

impl Coordinator {
    /// Returns the owner with `index`, modulo their number, if this node is a dedicated voter.
    fn find_estimating_owner(&self, index: usize) -> Option<splitpath_record::NodeId> {
        let membership = &self.services.control.get_state().membership;
        let is_dedicated = membership.dedicated_voters.contains(&self.services.control.node_id());
        let mut owners = membership.assignment.keys().copied();
        owners.nth(index.checked_rem(owners.len())?).filter(|_| is_dedicated)
    }

    pub(super) fn get_clock_offsets(&self) -> Vec<ClockOffset> {
        match self.find_estimating_owner(0) {
            Some(_) => self.owner_clock_offsets.lock().clone(),
            None => self.services.clock_samples.lock().estimate_offsets(),
        }
    }

    /// Keeps `owner_clock_offsets` current, so that a status waits for no owner. Never returns.
    pub(super) async fn track_clock_offsets(&self) {
        let mut owner_index = 0;
        loop {
            if let Some(owner) = self.find_estimating_owner(owner_index)
                && let Ok((offsets, _)) = self.services.call_node(owner, &GetClockOffsets, REFRESH_INTERVAL).await
            {
                // An owner has only the split flows of its partitions, so another one may have enough.
                owner_index += usize::from(offsets.is_empty());
                *self.owner_clock_offsets.lock() = offsets;
            }
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }
}
