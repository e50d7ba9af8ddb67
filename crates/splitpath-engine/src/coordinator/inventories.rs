//! What the nodes hold, and the saved prefixes and watermarks that follow from it.

use super::capacity::CapacityHistory;
use super::overload::BusyTimes;
use super::slow_owners::BusyHistory;
use crate::protocol::NodeReport;
use splitpath_record::time::{HOUR_MS, MAX_TIME_MS, SLICE_MS, align_down};
use splitpath_record::{NodeId, SequenceSet, SourceQuality, StreamId, TapId};
use splitpath_state::streams::{COPY_COUNT, StreamKind, StreamStatus};
use splitpath_state::{ClusterState, Member};
use splitpath_storage::DiskUsage;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::Instant;

/// Nearly every report has another capacity. Only a change by this fraction ranks all nodes again.
const CAPACITY_CHANGE_DIVISOR: u64 = 64;

/// The latest reports of the nodes. They may be out of date, but a saved prefix stays saved.
#[derive(Default)]
pub(super) struct Inventories {
    pub reports: BTreeMap<NodeId, NodeReport>,
    /// The streams of each of `reports`, so that finding the holders of one takes no scan of all nodes.
    copies: BTreeSet<(StreamId, NodeId)>,
    /// The longest saved prefix reported for each stream that is not known to be sealed.
    streams: BTreeMap<StreamId, ReportedPrefix>,
    /// Each tap's highest watermark in a report or a seal, and when this coordinator first saw it.
    pub advances: BTreeMap<TapId, (u64, Instant)>,
    capacities: BTreeMap<NodeId, CapacityHistory>,
    pub busy_history: BusyHistory,
    /// The capacities from which `dispensable_nodes` was derived.
    ranked_capacities: BTreeMap<NodeId, u64>,
    /// Includes the nodes that have not reported yet.
    up_node_count: usize,
    /// The nodes whose disks do not limit retention, because the others can take all writes.
    dispensable_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Copy)]
struct ReportedPrefix {
    node: NodeId,
    batch_count: u64,
    watermark_ms: u64,
    quality: SourceQuality,
    late_block_count: u64,
    /// The later batches have no records of the time that was published when they were reported.
    late_batch_count: u64,
}

/// Saved prefixes of all streams, and the watermarks at their ends.
pub(super) struct SavedInput {
    pub batch_counts: BTreeMap<StreamId, u64>,
    pub watermarks_ms: BTreeMap<TapId, u64>,
    /// No tap has on-time records before this slice boundary beyond its prefix.
    pub ready_until_ms: u64,
}

impl Inventories {
    /// Drops the reports of nodes that are down, and replaces sealed streams with the watermarks of their seals.
    pub fn apply_state(&mut self, state: &ClusterState) {
        self.reports.retain(|&node, _| state.membership.is_up(node));
        self.busy_history.retain_nodes(|node| state.membership.is_up(node));
        self.copies.retain(|(_, node)| self.reports.contains_key(node));
        self.streams
            .retain(|&stream, _| state.streams.get_status(stream) != Some(StreamStatus::Sealed));
        for (&tap_id, tap) in &state.streams.taps {
            self.record_watermark(tap_id, tap.last_seal.watermark_ms);
        }
        self.up_node_count = state.membership.select_nodes(Member::serves_data).count();
        self.update_dispensable_nodes(state);
    }

    /// Selects the draining nodes, and those with under half of the median capacity, as far as the others suffice.
    fn update_dispensable_nodes(&mut self, state: &ClusterState) {
        let membership = &state.membership;
        let (active_nodes, draining_nodes): (BTreeSet<_>, BTreeSet<_>) =
            (self.reports.keys()).partition(|node| membership.members.get(node).is_some_and(Member::is_active));
        let get_capacity = |node: &NodeId| self.reports[node].inventory.usage.capacity_bytes;
        self.ranked_capacities = self.reports.keys().map(|node| (*node, get_capacity(node))).collect();
        let mut capacities = Vec::from_iter(active_nodes.iter().map(get_capacity));
        capacities.sort_unstable();
        let median_bytes = capacities.get(capacities.len() / 2).copied().unwrap_or(0);
        let (large_nodes, small_nodes): (BTreeSet<_>, BTreeSet<_>) = active_nodes
            .iter()
            .partition(|node| get_capacity(node) >= median_bytes / 2);
        let are_sufficient = |nodes: &BTreeSet<NodeId>, min_count| {
            nodes.len() >= min_count && membership.has_enough_zones(nodes.iter().copied())
        };
        self.dispensable_nodes = if are_sufficient(&large_nodes, COPY_COUNT + 1) {
            &draining_nodes | &small_nodes
        } else if are_sufficient(&active_nodes, COPY_COUNT) {
            draining_nodes
        } else {
            BTreeSet::new()
        };
    }

    pub fn insert_report(&mut self, state: &ClusterState, node: NodeId, report: NodeReport) {
        for &stream in self
            .reports
            .get(&node)
            .iter()
            .flat_map(|report| report.inventory.streams.keys())
        {
            self.copies.remove(&(stream, node));
        }
        for (stream, inventory) in &report.inventory.streams {
            self.copies.insert((*stream, node));
            if state.streams.get_status(*stream) == Some(StreamStatus::Sealed) {
                continue;
            }
            let batch_count = inventory.saved_count;
            let watermark_ms = inventory.saved_watermark_ms;
            let reported = ReportedPrefix {
                node,
                batch_count,
                watermark_ms,
                quality: inventory.saved_quality,
                late_block_count: inventory.saved_totals.late_block_count,
                late_batch_count: batch_count,
            };
            let known = self.streams.entry(*stream).or_insert(reported);
            if batch_count > known.batch_count {
                let is_on_time = known.late_block_count == reported.late_block_count
                    && known.watermark_ms >= state.archive.published_until_ms;
                let late_batch_count = if is_on_time {
                    known.late_batch_count
                } else {
                    batch_count
                };
                *known = ReportedPrefix {
                    late_batch_count,
                    ..reported
                };
            }
            self.record_watermark(stream.tap, watermark_ms);
        }
        self.capacities
            .entry(node)
            .or_insert_with(|| CapacityHistory::new(&report.inventory.usage, Instant::now()))
            .record_capacity(report.inventory.usage.capacity_bytes, Instant::now());
        let capacity_bytes = report.inventory.usage.capacity_bytes;
        self.busy_history
            .record_busy_time(node, report.load.busy_time, Instant::now());
        self.reports.insert(node, report);
        let ranked_bytes = self.ranked_capacities.get(&node);
        if ranked_bytes.is_none_or(|bytes| bytes.abs_diff(capacity_bytes) > bytes / CAPACITY_CHANGE_DIVISOR) {
            self.update_dispensable_nodes(state);
        }
    }

    /// Whether the cluster may have lost batches that only this coordinator still knows to be saved.
    pub fn has_lost_prefix(&self, state: &ClusterState) -> bool {
        self.streams.iter().any(|(&stream, reported)| {
            let known_count = state
                .streams
                .streams
                .get(&stream)
                .map_or(0, |stream| stream.saved_prefix.batch_count);
            reported.batch_count > known_count
                && (state.streams.get_status(stream) == Some(StreamStatus::Sealed)
                    || !state.membership.members.contains_key(&reported.node))
        })
    }

    fn record_watermark(&mut self, tap: TapId, watermark_ms: u64) {
        if watermark_ms > self.advances.get(&tap).map_or(0, |&(known_ms, _)| known_ms) {
            self.advances.insert(tap, (watermark_ms, Instant::now()));
        }
    }

    pub fn get_saved_input(&self, state: &ClusterState) -> SavedInput {
        let mut batch_counts = BTreeMap::new();
        let mut watermarks_ms: BTreeMap<_, _> = state
            .streams
            .taps
            .iter()
            .map(|(&tap_id, tap)| (tap_id, tap.last_seal.watermark_ms))
            .collect();
        for (&stream_id, stream) in &state.streams.streams {
            let reported = self
                .streams
                .get(&stream_id)
                .filter(|_| stream.status != StreamStatus::Sealed)
                .map_or((0, 0), |reported| (reported.batch_count, reported.watermark_ms));
            let (batch_count, watermark_ms) =
                reported.max((stream.saved_prefix.batch_count, stream.saved_prefix.watermark_ms));
            batch_counts.insert(
                stream_id,
                batch_count.max(state.processing.get_planned_batch_count(stream_id)),
            );
            watermarks_ms
                .entry(stream_id.tap)
                .and_modify(|known_ms| *known_ms = watermark_ms.max(*known_ms));
        }
        let watermark_ms = combine_watermarks(state, &watermarks_ms).min(MAX_TIME_MS + HOUR_MS);
        SavedInput {
            batch_counts,
            watermarks_ms,
            ready_until_ms: align_down(watermark_ms, SLICE_MS),
        }
    }

    /// Returns the prefix of each stream that has all its batches which can change published time.
    pub fn list_late_batch_counts(&self) -> BTreeMap<StreamId, u64> {
        (self.streams.iter())
            .map(|(&stream, reported)| (stream, reported.late_batch_count))
            .collect()
    }

    /// Returns the sum over all saved batches of `tap_id`.
    pub fn get_source_quality(&self, state: &ClusterState, tap_id: TapId) -> SourceQuality {
        let tap = &state.streams.taps[&tap_id];
        let mut quality = tap.last_seal.cumulative_quality;
        let mut supplement_quality = tap.supplement_quality;
        for (stream_id, stream) in state.streams.list_unsealed_streams(tap_id) {
            let reported = self
                .streams
                .get(&stream_id)
                .map(|reported| reported.quality)
                .unwrap_or_default();
            match stream.kind {
                StreamKind::Supplement => supplement_quality += reported,
                StreamKind::Finite | StreamKind::Live => quality = quality.max(reported),
            }
        }
        if let Some((_, paused)) = state.streams.find_paused_stream(tap_id)
            && paused.kind == StreamKind::Supplement
        {
            supplement_quality += paused.saved_prefix.cumulative_quality;
        }
        quality += supplement_quality;
        quality
    }

    pub fn get_busy_times(&self) -> BusyTimes {
        self.reports
            .iter()
            .map(|(&node, report)| (node, report.load.busy_time))
            .collect()
    }

    /// Returns the disks that limit retention. The floor deletes on all nodes and cannot go back, so one node whose
    /// capacity has just dropped is left out, if the others can take its writes.
    pub fn list_disk_usages(&self) -> impl Iterator<Item = DiskUsage> {
        let reports = (self.reports.iter()).filter(|(node, _)| !self.dispensable_nodes.contains(node));
        let mut capacities = Vec::from_iter(reports.clone().map(|(_, report)| report.inventory.usage.capacity_bytes));
        capacities.sort_unstable();
        let second_smallest_bytes = capacities.get(1).copied().unwrap_or(u64::MAX);
        let dropped = (reports.clone()).filter(|(node, _)| self.capacities[node].has_dropped(second_smallest_bytes));
        let omitted = dropped.max_by_key(|(_, report)| report.inventory.usage.get_excess_bytes());
        let omitted = omitted
            .map(|(node, _)| node)
            .filter(|_| self.up_node_count > COPY_COUNT + self.dispensable_nodes.len());
        reports
            .filter(move |(node, _)| Some(*node) != omitted)
            .map(|(_, report)| report.inventory.usage)
    }

    /// Whether a node that does not limit retention would otherwise need to delete something.
    pub fn has_dispensable_excess(&self) -> bool {
        let mut reports = self.dispensable_nodes.iter().filter_map(|node| self.reports.get(node));
        reports.any(|report| report.inventory.usage.get_excess_bytes() > 0)
    }

    pub fn has_full_disk(&self) -> bool {
        self.list_disk_usages().any(|usage| usage.is_full())
    }

    /// Returns how much the fullest node needs to delete.
    pub fn get_excess_bytes(&self) -> u64 {
        self.list_disk_usages()
            .map(|usage| usage.get_excess_bytes())
            .max()
            .unwrap_or(0)
    }

    /// Like `get_excess_bytes`, but without space that another program has taken only for a moment.
    pub fn get_sustained_excess_bytes(&self) -> u64 {
        let reports = (self.reports.iter()).filter(|(node, _)| !self.dispensable_nodes.contains(node));
        let usages = reports.map(|(node, report)| DiskUsage {
            capacity_bytes: self.capacities[node].get_sustained_bytes(),
            ..report.inventory.usage
        });
        usages
            .map(|usage| usage.get_excess_bytes())
            .max()
            .unwrap_or(0)
            .min(self.get_excess_bytes())
    }

    /// Returns each node that has reported batches of `stream`, with those batches.
    pub fn list_copies(&self, stream: StreamId) -> impl Iterator<Item = (NodeId, &SequenceSet)> + Clone {
        let copies = self.copies.range((stream, NodeId::MIN)..=(stream, NodeId::MAX));
        copies.map(|(stream, node)| (*node, &self.reports[node].inventory.streams[stream].held))
    }

    /// Returns the node that is up and holds most of `sequences`. Among equals, it has the smallest entry in `loads`.
    pub fn choose_holder(
        &self,
        state: &ClusterState,
        stream: StreamId,
        sequences: &SequenceSet,
        loads: &BTreeMap<NodeId, u64>,
    ) -> NodeId {
        let copies = self
            .list_copies(stream)
            .filter(|(node, _)| state.membership.is_up(*node));
        copies
            .min_by_key(|(node, held)| (Reverse(rank_copy(held, sequences)), loads.get(node)))
            .map(|(node, _)| node)
            .or_else(|| {
                state
                    .membership
                    .select_nodes(Member::serves_data)
                    .min_by_key(|node| loads.get(node))
            })
            .unwrap_or_default()
    }

    /// Returns a node outside the zone of `holder` that holds at least half of `sequences`.
    pub fn choose_other_zone_holder(
        &self,
        state: &ClusterState,
        stream: StreamId,
        sequences: &SequenceSet,
        holder: NodeId,
    ) -> Option<NodeId> {
        let zone = state.membership.get_zone(holder)?;
        let is_in_other_zone = |node| state.membership.is_up(node) && state.membership.get_zone(node) != Some(zone);
        let copies = self.list_copies(stream).filter(|(node, _)| is_in_other_zone(*node));
        let ((held_count, _), node) = copies.map(|(node, held)| (rank_copy(held, sequences), node)).max()?;
        (2 * held_count >= sequences.len()).then_some(node)
    }
}

#[cfg(test)]
impl Inventories {
    pub fn from_copies(stream: StreamId, copies: &[(NodeId, std::ops::Range<u64>)]) -> Self {
        let mut inventories = Self::default();
        for (node, held) in copies {
            let mut report = NodeReport::default();
            report.inventory.streams.entry(stream).or_default().held = held.clone().into();
            inventories.insert_report(&ClusterState::default(), *node, report);
        }
        inventories
    }
}

/// Returns how many of `sequences` are `held`, and a tie-breaker.
fn rank_copy(held: &SequenceSet, sequences: &SequenceSet) -> (u64, u64) {
    let held_count = held.intersection(sequences).len();
    // Batches that are newer than all reports are most likely where the preceding ones are.
    (held_count, if held_count == 0 { held.get_bounds().end } else { 0 })
}

/// Returns the earliest time from which a tap is awaited. If all are retired or begin later, that time
/// closes the hour of the latest watermark.
fn combine_watermarks(state: &ClusterState, watermarks_ms: &BTreeMap<TapId, u64>) -> u64 {
    let awaited_ms = state.streams.taps.iter().filter_map(|(tap_id, tap)| {
        let from_ms = tap.get_awaited_from_ms(watermarks_ms[tap_id])?;
        // A tap that has not reached its activation does not delay the hour before it.
        let closing_ms = align_down(from_ms, HOUR_MS) + state.settings.join.get_lookahead_ms();
        Some(if from_ms > watermarks_ms[tap_id] {
            from_ms.max(closing_ms)
        } else {
            from_ms
        })
    });
    let closing_ms = match watermarks_ms.values().copied().max() {
        None | Some(0) => 0,
        Some(latest_ms) => align_down(latest_ms, HOUR_MS) + HOUR_MS + state.settings.join.get_lookahead_ms(),
    };
    awaited_ms.fold(closing_ms, u64::min)
}
