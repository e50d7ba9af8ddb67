//! The failure detector. A node's long polls are its heartbeats.
//!
//! Silence is counted in the leader's own ticks, so a leader that was paused does not mark every node as down.

use super::handlers::create_lease_policy;
use super::resignation::{list_acknowledging_voters, resign_if_unreachable};
use crate::protocol::{Announcement, POLL_DURATION};
use crate::service::{ControlService, commit_command};
use splitpath_record::NodeId;
use splitpath_state::{Command, Member, MembershipCommand};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// After this many ticks of silence the leader announces itself to a node, and repeats that at the same interval.
const ANNOUNCEMENT_TICK_COUNT: u64 = 3;
/// After this many ticks of silence a node is down.
const FAILURE_TICK_COUNT: u64 = 9;
/// The leader resigns once most running voters have been silent for this many ticks.
const RESIGNATION_TICK_COUNT: u64 = 16;
/// A leader needs longer to serve a larger cluster that connects all at once. The timeout grows by one tick for this
/// many members, for a node's first heartbeat of a term, and for all nodes while most are silent.
const MEMBERS_PER_GRACE_TICK: usize = 32;
/// The most ticks of the previous leader's silence, before this term, that count. The rest let it find the new leader.
const MAX_INHERITED_TICK_COUNT: u64 = 4;
/// The silence of a healthy node by the time a leader notices that it is cut off: one poll and the lease.
const QUORUM_LOSS_TICK_COUNT: u64 = 5;
/// How long a node stays up without partitions after its second failure (30 s). Each further failure doubles it.
const SUPPRESSION_TICK_COUNT: u64 = 60;
const MAX_SUPPRESSION_DOUBLING_COUNT: u8 = 4;
/// After a node has been up for this long (10 min), its failures are forgotten.
const STABLE_TICK_COUNT: u64 = 1200;

/// A heartbeat after this many ticks of silence is late.
const LATE_TICK_COUNT: u64 = 5;
/// The cluster is overloaded while this many members have had a late heartbeat within [`OVERLOAD_TICK_COUNT`] (30 s).
const OVERLOAD_MEMBER_COUNT: usize = 8;
const OVERLOAD_TICK_COUNT: u64 = 60;
/// The timeout is then this many times longer. Moving the partitions of a slow node would only add to the load.
const OVERLOAD_TIMEOUT_FACTOR: u64 = 4;

/// The ticks at which the leader last heard from a member, and last saw it as down.
struct MemberTicks {
    heartbeat_tick: u64,
    down_tick: u64,
    /// The member has not sent a heartbeat in this term, and was not the previous leader.
    is_connecting: bool,
}

/// The tick of each member's last late heartbeat.
#[derive(Default)]
struct OverloadDetector(BTreeMap<NodeId, u64>);

impl OverloadDetector {
    /// The silence of a member that was connecting, or that had stopped for long, says nothing about the load.
    fn record_heartbeat(&mut self, node: NodeId, tick: u64, previous: &MemberTicks) {
        let late_tick_counts = LATE_TICK_COUNT..FAILURE_TICK_COUNT * OVERLOAD_TIMEOUT_FACTOR;
        if !previous.is_connecting && late_tick_counts.contains(&(tick - previous.heartbeat_tick)) {
            self.0.insert(node, tick);
        }
    }

    /// Returns the ticks of silence after which a node is down.
    fn get_timeout(&mut self, tick: u64) -> u64 {
        self.0.retain(|_, late_tick| tick - *late_tick < OVERLOAD_TICK_COUNT);
        match self.0.len() {
            ..OVERLOAD_MEMBER_COUNT => FAILURE_TICK_COUNT,
            _ => FAILURE_TICK_COUNT * OVERLOAD_TIMEOUT_FACTOR,
        }
    }
}

/// Notices the members that keep restarting, each time before their silence counts as a failure.
#[derive(Default)]
struct RestartDetector {
    /// The members that have sent a heartbeat since their last first poll.
    running_nodes: BTreeSet<NodeId>,
    restart_ticks: BTreeMap<NodeId, u64>,
}

impl RestartDetector {
    /// Returns those of `restarted_nodes` that have restarted before, within [`STABLE_TICK_COUNT`].
    fn select_repeated(
        &mut self,
        tick: u64,
        mut restarted_nodes: BTreeSet<NodeId>,
        heartbeats: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        self.restart_ticks
            .retain(|_, restart_tick| tick - *restart_tick < STABLE_TICK_COUNT);
        restarted_nodes
            .retain(|&node| self.running_nodes.remove(&node) && self.restart_ticks.insert(node, tick).is_some());
        self.running_nodes.extend(heartbeats);
        restarted_nodes
    }
}

pub async fn detect_failures(service: &ControlService, term: u64) {
    let mut observations = BTreeMap::new();
    let first_tick = MAX_INHERITED_TICK_COUNT;
    if let Some((predecessor, contact_time)) = service.last_leader_contact.lock().take() {
        let silent_tick_count = contact_time.elapsed().div_duration_f64(TICK_INTERVAL) as u64;
        let heartbeat_tick = first_tick.saturating_sub(silent_tick_count);
        observations.insert(
            predecessor,
            MemberTicks {
                heartbeat_tick,
                down_tick: first_tick,
                is_connecting: false,
            },
        );
    }
    // The tick since which each voter has acknowledged Raft messages without a break.
    let mut acknowledging_since = BTreeMap::new();
    // Polls that were recorded in an earlier term of this node say nothing about the present.
    service.heartbeats.take_nodes();
    let mut restarts = RestartDetector::default();
    let mut overload = OverloadDetector::default();
    for tick in first_tick.. {
        let state = service.get_applied_state();
        let heartbeats = service.heartbeats.take_nodes();
        restarts.running_nodes.retain(|&node| state.membership.is_up(node));
        let restarting_nodes = restarts.select_repeated(tick, service.heartbeats.take_starting_nodes(), &heartbeats);
        observations.retain(|node, _| state.membership.members.contains_key(node));

        let member_count = state.membership.members.len();
        let grace_tick_count = (member_count / MEMBERS_PER_GRACE_TICK) as u64;
        let is_silent = |seen: &&MemberTicks| tick - seen.heartbeat_tick > ANNOUNCEMENT_TICK_COUNT;
        let are_most_silent = observations.values().filter(is_silent).count() > member_count / 2;

        let failure_tick_count = overload.get_timeout(tick);
        let mut failed_nodes = Vec::new();
        let mut commands = Vec::new();
        for (&node, member) in &state.membership.members {
            let observation = observations.entry(node).or_insert(MemberTicks {
                heartbeat_tick: tick,
                down_tick: tick,
                is_connecting: true,
            });
            if heartbeats.contains(&node) {
                overload.record_heartbeat(node, tick, observation);
                observation.heartbeat_tick = tick;
                observation.is_connecting = false;
            }
            let has_grace = observation.is_connecting || are_most_silent;
            let timeout_tick_count = failure_tick_count + if has_grace { grace_tick_count } else { 0 };
            let silent_tick_count = tick - observation.heartbeat_tick;
            if tick == first_tick || silent_tick_count > 0 && silent_tick_count.is_multiple_of(ANNOUNCEMENT_TICK_COUNT)
            {
                send_announcement(service, term, member.address.clone());
            }
            if !member.is_up() {
                observation.down_tick = tick;
            } else if silent_tick_count >= timeout_tick_count && node != service.node.id {
                tracing::warn!("node {:?} is down", member.name);
                failed_nodes.push(node);
            } else if restarting_nodes.contains(&node) && node != service.node.id {
                tracing::warn!("node {:?} has restarted again, which counts as a failure", member.name);
                // It can be up again before the next tick.
                observation.down_tick = tick;
                failed_nodes.push(node);
            } else {
                commands.extend(release_damping(node, member, tick - observation.down_tick));
            }
        }
        if !failed_nodes.is_empty() {
            commands.insert(0, MembershipCommand::MarkDown(failed_nodes));
        }
        for command in commands {
            if let Err(error) = commit_command(service, Command::Membership(command)).await {
                tracing::warn!("cannot update the membership: {error:#}");
            }
        }
        let voters = list_acknowledging_voters(service);
        acknowledging_since = (voters.iter())
            .map(|&node| (node, acknowledging_since.get(&node).copied().unwrap_or(tick)))
            .collect();
        // A voter that has just returned needs as long to find the leader as any other.
        let is_silent_voter = |node: &NodeId| {
            observations.get(node).is_some_and(|seen| {
                tick - seen.heartbeat_tick.max(acknowledging_since[node]) >= RESIGNATION_TICK_COUNT + grace_tick_count
            })
        };
        resign_if_unreachable(service, voters, is_silent_voter).await;
        tokio::time::sleep(service.environment.host.align_delay(TICK_INTERVAL)).await;
        // Without a quorum the leader answers no poll, so only silence that began well before that counts.
        if service.raft.ensure_linearizable(create_lease_policy()).await.is_err() {
            tracing::warn!("the leader has no recent acknowledgement from a majority of the voters");
            for observation in observations
                .values_mut()
                .filter(|seen| tick - seen.heartbeat_tick <= QUORUM_LOSS_TICK_COUNT)
            {
                observation.heartbeat_tick = tick;
            }
        }
    }
}

/// Returns the next step of flap damping for a member that has been up for `up_tick_count` ticks.
fn release_damping(node: NodeId, member: &Member, up_tick_count: u64) -> Option<MembershipCommand> {
    if member.is_suppressed {
        let doubling_count = member
            .recent_failure_count
            .saturating_sub(2)
            .min(MAX_SUPPRESSION_DOUBLING_COUNT);
        (up_tick_count >= SUPPRESSION_TICK_COUNT << doubling_count).then_some(MembershipCommand::EndSuppression(node))
    } else {
        let is_stable = member.recent_failure_count > 0 && up_tick_count >= STABLE_TICK_COUNT;
        is_stable.then_some(MembershipCommand::ResetFailureCount(node))
    }
}

fn send_announcement(service: &ControlService, term: u64, address: String) {
    let environment = service.environment.clone();
    let announcement = Announcement {
        term,
        address: service.node.address.clone(),
    };
    tokio::spawn(async move { environment.call(&address, &announcement, POLL_DURATION).await });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_grows_only_while_many_members_have_late_heartbeats() {
        let previous = MemberTicks {
            heartbeat_tick: 0,
            down_tick: 0,
            is_connecting: false,
        };
        let mut overload = OverloadDetector::default();
        (0..100).for_each(|node| overload.record_heartbeat(node, LATE_TICK_COUNT - 1, &previous));
        for node in 0..OVERLOAD_MEMBER_COUNT as NodeId {
            assert_eq!(overload.get_timeout(LATE_TICK_COUNT), FAILURE_TICK_COUNT);
            overload.record_heartbeat(node, LATE_TICK_COUNT, &previous);
        }
        assert!(overload.get_timeout(LATE_TICK_COUNT) > FAILURE_TICK_COUNT);
        assert_eq!(
            overload.get_timeout(LATE_TICK_COUNT + OVERLOAD_TICK_COUNT),
            FAILURE_TICK_COUNT
        );
    }
}
