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
    /// Returns the owner whose estimates this node uses, if it is a dedicated voter.
    fn find_estimating_owner(&self) -> Option<splitpath_record::NodeId> {
        let membership = &self.services.control.get_state().membership;
        let is_dedicated = membership.dedicated_voters.contains(&self.services.control.node_id());
        membership.assignment.keys().next().copied().filter(|_| is_dedicated)
    }

    pub(super) fn get_clock_offsets(&self) -> Vec<ClockOffset> {
        match self.find_estimating_owner() {
            Some(_) => self.owner_clock_offsets.lock().clone(),
            None => self.services.clock_samples.lock().estimate_offsets(),
        }
    }

    /// Keeps `owner_clock_offsets` current, so that a status waits for no owner. Never returns.
    pub(super) async fn track_clock_offsets(&self) {
        loop {
            if let Some(owner) = self.find_estimating_owner()
                && let Ok((offsets, _)) = self.services.call_node(owner, &GetClockOffsets, REFRESH_INTERVAL).await
            {
                *self.owner_clock_offsets.lock() = offsets;
            }
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    }
}
