//! Changes a stream's eligible nodes in the background as the membership changes.

use crate::TapConfig;
use crate::placement::{HEDGE_COUNT, Placement, collect_nodes, collect_zones};
use crate::retry::retry_operation;
use crate::rotation::Rotation;
use crate::sender::{FencedError, Sender};
use crate::window::Destination;
use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{NodeId, StreamTotals};
use splitpath_state::streams::{COPY_COUNT, EligibleZones, StreamStatus, StreamsCommand};
use splitpath_state::{Command, MembershipState};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Limits the requests to the leader while a failing node has no replacement.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// How long a replaced node or zone is avoided. The cluster may consider it healthy while only this tap cannot reach
/// it.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(20);
/// A stream that has saved this much moves its second copies to another node once in each period of wall time.
const MIN_ROTATION_BYTES: u64 = 256 << 20;

/// The eligible set in the control state. It always includes the pairs of nodes with which the window can save.
struct CommittedSet<'a> {
    client: &'a ControlClient,
    sender: &'a Sender,
    version: u64,
    nodes: BTreeSet<NodeId>,
    zones: EligibleZones,
    /// Of the last prefix that was committed.
    totals: StreamTotals,
}

impl CommittedSet<'_> {
    /// A node is committed before its first use, and leaves the window before its removal is proposed.
    async fn change_destinations(&mut self, destinations: &[Destination]) -> Result<()> {
        let nodes = collect_nodes(destinations);
        let zones = collect_zones(destinations);
        if zones.is_empty() && !self.zones.is_empty() {
            // The other zone leaves first. Otherwise a seal would have to hear from two nodes that may be destroyed.
            let mut remaining = self.sender.window.lock().list_destinations();
            remaining.retain(|destination| nodes.contains(&destination.node));
            self.set_destinations(&remaining);
            self.commit_set(nodes.clone(), zones.clone()).await?;
        } else {
            let has_same_zones = zones
                .iter()
                .all(|(node, zone)| self.zones.get(node).is_none_or(|known| known == zone));
            let mut all_zones = self.zones.clone();
            all_zones.extend(zones.clone());
            // Nodes that could save within one zone still can. Two added nodes of one zone never do.
            all_zones.retain(|node, _| has_same_zones && (!self.zones.is_empty() || !self.nodes.contains(node)));
            self.commit_set(&self.nodes | &nodes, all_zones).await?;
        }
        self.set_destinations(destinations);
        self.commit_set(nodes, zones).await
    }

    fn set_destinations(&self, destinations: &[Destination]) {
        self.sender.window.lock().set_destinations(destinations, Instant::now());
        self.sender.destinations_changed.notify_one();
    }

    async fn commit_set(&mut self, eligible: BTreeSet<NodeId>, zones: EligibleZones) -> Result<()> {
        if (&eligible, &zones) == (&self.nodes, &self.zones) {
            return Ok(());
        }
        self.propose_set(eligible, zones).await
    }

    /// Commits the saved prefix if its records reach further back than the control state knows. If the last batches are
    /// lost with their nodes, nothing else shows which intervals to mark.
    async fn commit_earlier_times(&mut self) -> Result<()> {
        let totals = self.sender.window.lock().saved_prefix().totals.clone();
        let count_intervals = |totals: &StreamTotals| {
            [
                totals.time_ms.start / INTERVAL_MS,
                totals.max_lateness_ms.div_ceil(INTERVAL_MS),
            ]
        };
        if count_intervals(&totals) == count_intervals(&self.totals) {
            return Ok(());
        }
        self.propose_set(self.nodes.clone(), self.zones.clone()).await
    }

    async fn propose_set(&mut self, eligible: BTreeSet<NodeId>, zones: EligibleZones) -> Result<()> {
        (self.nodes, self.zones, self.version) = (eligible.clone(), zones.clone(), self.version + 1);
        let stream = self.sender.stream;
        let saved_prefix = self.sender.window.lock().saved_prefix().clone();
        self.totals = saved_prefix.totals.clone();
        let command = StreamsCommand::SetEligible {
            stream,
            eligible_version: self.version,
            eligible,
            zones,
            saved_prefix,
        };
        let propose_change = || self.client.propose(Command::Streams(command.clone()));
        let Err(error) = retry_operation("change the eligible nodes", None, propose_change).await else {
            return Ok(());
        };
        let state = retry_operation("read the stream's status", None, || self.client.fetch_state()).await?;
        Err(if state.streams.get_status(stream) == Some(StreamStatus::Open) {
            error
        } else {
            FencedError(stream).into()
        })
    }
}

/// Whether `destinations` lack the hedge or the second zone that the cluster has when all its nodes are available.
fn is_degraded(membership: &MembershipState, destinations: &[Destination]) -> bool {
    destinations.len() < membership.members.len().min(COPY_COUNT + HEDGE_COUNT)
        || destinations[0].zone.is_none() && membership.list_storage_zones().len() > 1
}

fn get_refresh_interval(needs_refresh: bool) -> Duration {
    if needs_refresh {
        MIN_REFRESH_INTERVAL
    } else {
        REFRESH_INTERVAL
    }
}

/// Keeps the eligible set healthy. Saving waits for it only when a whole zone fails.
pub(crate) async fn maintain_eligible_set(
    client: &ControlClient,
    sender: &Sender,
    version: u64,
    config: &TapConfig,
) -> Result<Infallible> {
    let destinations = sender.window.lock().list_destinations();
    let nodes = collect_nodes(&destinations);
    let zones = collect_zones(&destinations);
    let mut committed = CommittedSet {
        client,
        sender,
        version,
        nodes,
        zones,
        totals: StreamTotals::default(),
    };
    let mut avoided_until = BTreeMap::new();
    let mut only_zone = None;
    let mut rotation = Rotation::default();
    let mut refreshed_at = Instant::now();
    let mut needs_refresh = true;
    let mut membership = MembershipState::default();
    loop {
        if !sender.window.lock().has_suspect_node(Instant::now()) {
            let deadline = refreshed_at + get_refresh_interval(needs_refresh) - CHECK_INTERVAL;
            _ = timeout_at(deadline, sender.node_suspected.notified()).await;
        }
        sleep(CHECK_INTERVAL).await;
        if config.is_live {
            committed.commit_earlier_times().await?;
        }
        let now = Instant::now();
        let failing_nodes = sender.window.lock().list_failing_nodes(now);
        avoided_until.extend(failing_nodes.iter().map(|&node| (node, now + AVOIDANCE_DURATION)));
        needs_refresh |= !failing_nodes.is_empty() || sender.window.lock().find_only_reachable_zone(now).is_some();
        if now < refreshed_at + get_refresh_interval(needs_refresh) {
            continue;
        }
        membership = retry_operation("read the membership", None, || client.fetch_membership(&membership)).await?;
        refreshed_at = Instant::now();
        avoided_until.retain(|_, deadline| *deadline > now);
        let reachable_zone = sender.window.lock().find_only_reachable_zone(refreshed_at);
        only_zone = reachable_zone
            .map(|zone| (zone, refreshed_at + AVOIDANCE_DURATION))
            .or(only_zone);
        // Once the cluster has seen the zone fail, it also knows first when the zone is back.
        only_zone.take_if(|(_, deadline)| *deadline <= now || !membership.has_two_zones());
        let is_busy = sender.window.lock().saved_bytes() >= MIN_ROTATION_BYTES;
        let period_index = if is_busy {
            rotation.fetch_period_index(client).await
        } else {
            0
        };
        let placement = Placement {
            tap: sender.stream.tap,
            home_node: config.home_node.as_deref(),
            avoided_nodes: avoided_until.keys().copied().collect(),
            only_zone: only_zone.as_ref().map(|(zone, _)| zone.as_str()),
            rotation: period_index,
        };
        let destinations = placement.choose_destinations(&membership);
        needs_refresh = is_degraded(&membership, &destinations);
        if destinations.len() >= COPY_COUNT {
            committed.change_destinations(&destinations).await?;
        }
    }
}
