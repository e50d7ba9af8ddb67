//! The failure detector. A node's long polls are its heartbeats.
//!
//! Silence is counted in the leader's own ticks, so a leader that was paused does not mark every node as down.

use super::commit_command;
use crate::protocol::{Announcement, POLL_DURATION};
use crate::service::Service;
use crate::{Command, MembershipCommand};
use parking_lot::Mutex;
use splitpath_record::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// After this many ticks of silence the leader announces itself to a node, and repeats that at the same interval.
const ANNOUNCEMENT_TICK_COUNT: u64 = 3;
/// After this many ticks of silence a node is down.
const FAILURE_TICK_COUNT: u64 = 9;

/// The nodes that have polled since the last tick.
#[derive(Default)]
pub struct HeartbeatTable(Mutex<BTreeSet<NodeId>>);

impl HeartbeatTable {
    pub fn record_heartbeat(&self, node: NodeId) {
        self.0.lock().insert(node);
    }
}

pub async fn detect_failures(service: &Service, term: u64) {
    let mut last_heartbeat_ticks = BTreeMap::new();
    for tick in 0u64.. {
        let state = service.get_applied_state();
        let members = &state.membership.members;
        last_heartbeat_ticks.extend(mem::take(&mut *service.heartbeats.0.lock()).into_iter().map(|node| (node, tick)));
        last_heartbeat_ticks.retain(|node, _| members.contains_key(node));

        let mut failed_nodes = Vec::new();
        for (&node, member) in members {
            let silent_tick_count = tick - *last_heartbeat_ticks.entry(node).or_insert(tick);
            if tick == 0 || silent_tick_count > 0 && silent_tick_count.is_multiple_of(ANNOUNCEMENT_TICK_COUNT) {
                send_announcement(service, term, member.address.clone());
            }
            if silent_tick_count >= FAILURE_TICK_COUNT && member.is_up() && node != service.node.id {
                tracing::warn!("node {:?} is down", member.name);
                failed_nodes.push(node);
            }
        }
        if !failed_nodes.is_empty()
            && let Err(error) =
                commit_command(service, Command::Membership(MembershipCommand::MarkDown(failed_nodes))).await
        {
            tracing::warn!("cannot mark nodes as down: {error:#}");
        }
        tokio::time::sleep(TICK_INTERVAL).await;
    }
}

fn send_announcement(service: &Service, term: u64, address: String) {
    let environment = service.environment.clone();
    let announcement = Announcement { term, address: service.node.address.clone() };
    tokio::spawn(async move { environment.call(&address, &announcement, POLL_DURATION).await });
}
