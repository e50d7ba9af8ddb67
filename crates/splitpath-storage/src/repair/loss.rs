//! Decides that data is lost, and describes what the reports would lack without it.

use super::deficits::{Deficit, SavedData, StoredData};
use super::inventories::NodeInventories;
use super::lost_batches::find_saved_totals;
use crate::manifests::ManifestIndexes;
use crate::{Storage, fetch_saved_prefix};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, format_time};
use splitpath_record::{SavedPrefix, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::object_store::StoredObjects;
use splitpath_state::processing::{FloorCause, LostData, RecoveryPlan, ReportedLoss, get_closed_until_ms};

pub(crate) const RECOVERY_ALARM: &str = "no node has the sums of some checkpoints, so they are being read from the \
     object store. If that does not end, check the store and every node's [object_store]";

/// A loss that blocks reports or corrections, and the release that the operator can confirm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockingLoss {
    pub lost: LostData,
    /// The time of the checkpoint from which processing would resume or, if no report changes, the new floor.
    pub start_ms: u64,
    pub notes: Vec<ReportedLoss>,
}

/// Returns the length, up to `max_count`, of the longest prefix of `stream` whose source position still exists.
fn find_resumable_count(state: &ClusterState, inventories: &NodeInventories, stream: StreamId, max_count: u64) -> u64 {
    let inventories = inventories
        .values()
        .filter_map(|inventory| inventory.log.streams.get(&stream));
    inventories
        .map(|inventory| {
            inventory
                .held
                .intersection(&(0..max_count).into())
                .get_bounds()
                .end
                .max(inventory.saved_count)
        })
        .fold(state.streams.streams[&stream].saved_prefix.batch_count, u64::max)
        .min(max_count)
}

/// Returns the names of the members whose read errors may hide a copy of some of `lost`.
pub(crate) fn list_unreadable_nodes(
    state: &ClusterState,
    inventories: &NodeInventories,
    lost: &LostData,
) -> Vec<String> {
    let nodes = inventories.iter().filter(|(_, inventory)| {
        inventory.has_unreadable_segments && !lost.batches.is_empty()
            || !inventory.unreadable_blobs.is_disjoint(&lost.blobs)
    });
    nodes
        .filter_map(|(node, _)| Some(state.membership.members.get(node)?.name.clone()))
        .collect()
}

/// Returns the results that the next report needs from nodes that are down, if the last checkpoint and all batches are
/// reachable. Without that checkpoint, hours of work could be repeated while those nodes only reboot.
pub(super) fn find_replaceable_results(
    state: &ClusterState,
    manifests: &ManifestIndexes,
    inventories: &NodeInventories,
    deficits: &[Deficit],
) -> Option<LostData> {
    let mut lost = LostData {
        revision: state.processing.live.revision,
        ..LostData::default()
    };
    for deficit in deficits.iter().filter(|deficit| deficit.holders.is_empty()) {
        match &deficit.data {
            StoredData::Batches { .. } => return None,
            StoredData::Blob(blob) => {
                let is_down = |&node: &_| !state.membership.is_up(node) && !inventories.contains_key(&node);
                if deficit.is_urgent && blob.holders.iter().all(is_down) {
                    lost.blobs
                        .extend(manifests.find_manifests(blob.digest).chain([blob.digest]));
                }
            }
        }
    }
    let cheap_plan = RecoveryPlan::Recompute {
        floor_ms: state.processing.live.get_floor().0,
        start_ms: state.processing.live.get_recovery_checkpoint().0,
    };
    (!lost.blobs.is_empty() && lost.plan_recovery(state) == cheap_plan).then_some(lost)
}

/// Returns the uploaded data of which no responding node has a copy.
pub(super) fn find_adoptable_objects(
    state: &ClusterState,
    manifests: &ManifestIndexes,
    deficits: &[Deficit],
) -> StoredObjects {
    let LostData { blobs, batches, .. } = list_unavailable_data(state, manifests, deficits);
    let [uploaded, _] = state.divide_by_eviction(StoredObjects {
        batches,
        manifests: blobs,
    });
    uploaded
}

fn list_unavailable_data(state: &ClusterState, manifests: &ManifestIndexes, deficits: &[Deficit]) -> LostData {
    let mut lost = LostData {
        revision: state.processing.live.revision,
        ..LostData::default()
    };
    for deficit in deficits.iter().filter(|deficit| deficit.holders.is_empty()) {
        match &deficit.data {
            StoredData::Blob(blob) => (lost.blobs).extend(manifests.find_manifests(blob.digest).chain([blob.digest])),
            StoredData::Batches { stream, sequences } => {
                let known = lost.batches.entry(*stream).or_default();
                *known = known.union(sequences);
            }
        }
    }
    lost
}

/// Returns the time before which `lost` would end retention, if only an operator may give that up.
pub(crate) fn find_released_until_ms(state: &ClusterState, lost: &LostData) -> Option<u64> {
    let until_ms = lost.find_retained_from_ms(state);
    (!state.may_advance_floor(until_ms, FloorCause::Repair)).then_some(until_ms)
}

/// Describes the lost blobs that processing would need to resume from `start_ms`.
fn describe_lost_blobs(
    state: &ClusterState,
    lost: &LostData,
    start_ms: u64,
    first_record_ms: u64,
) -> Vec<ReportedLoss> {
    let processing = &state.processing;
    let settings = &state.settings.join;
    let checkpoint = &processing.live.checkpoints[&start_ms];
    let time = format_time(start_ms);
    let open_from_ms = get_closed_until_ms(start_ms, settings);
    let mut notes = Vec::new();
    let closed_hours = processing
        .live
        .closed_hours
        .iter()
        .filter(|hours| hours.until_ms <= open_from_ms);
    let sums = closed_hours
        .flat_map(|hours| &hours.sums)
        .chain(&checkpoint.open_hours)
        .chain(&processing.expired.sums);
    if lost.contains_any(sums) {
        let from_ms = match state.archive.published_until_ms {
            0 => first_record_ms.min(open_from_ms.saturating_sub(HOUR_MS)),
            published_until_ms => published_until_ms,
        };
        notes.push(ReportedLoss {
            taps: state.streams.taps.keys().copied().collect(),
            time_ms: from_ms..start_ms,
            text: format!("unpublished totals of traffic before {time} are lost"),
        });
    }
    if lost.contains_any(checkpoint.list_blobs()) {
        let text =
            format!("the state of flows that were live at {time} is lost; they continue as new flows, with new labels");
        // The published hours are not recomputed.
        let time_ms = open_from_ms.max(state.archive.published_until_ms)..start_ms + settings.idle_timeout_ms;
        notes.push(ReportedLoss {
            taps: Vec::new(),
            time_ms,
            text,
        });
    }
    notes
}

impl Storage {
    /// Returns the data without any copy, even in the object store. Nothing counts as lost while a member has not responded.
    pub(crate) async fn find_lost_data(
        &self,
        state: &ClusterState,
        manifests: &ManifestIndexes,
        saved: &SavedData,
        inventories: &NodeInventories,
        deficits: &[Deficit],
    ) -> Result<Option<LostData>> {
        if !state
            .membership
            .select_nodes(|member| !member.profile.is_vote_only)
            .all(|node| inventories.contains_key(&node))
        {
            return Ok(None);
        }
        let mut lost = list_unavailable_data(state, manifests, deficits);
        let mut unread_digests = manifests.unread_digests.union(&saved.manifests.unread_digests);
        lost.manifest_count =
            (unread_digests.all(|digest| lost.blobs.contains(digest))).then_some(state.processing.manifest_count);
        let stored = find_adoptable_objects(state, manifests, deficits);
        lost.blobs.retain(|digest| !stored.manifests.contains(digest));
        lost.batches.retain(|&stream, sequences| {
            *sequences = sequences.difference(&state.object_store.get_uploaded(stream));
            !sequences.is_empty()
        });
        for &stream in state.streams.streams.keys() {
            let saved_count = saved.batch_counts.get(&stream).copied().unwrap_or(0);
            let batch_count = saved_count.min(state.processing.get_planned_batch_count(stream));
            let resumable_count = find_resumable_count(state, inventories, stream, batch_count);
            if resumable_count < batch_count {
                let prefix = fetch_saved_prefix(&self.environment, state, stream, resumable_count).await;
                let prefix = prefix.with_context(|| format!("cannot read the end of stream {stream}"))?;
                lost.stream_ends.insert(stream, SavedPrefix { batch_count, ..prefix });
            }
        }
        let is_empty = lost.blobs.is_empty() && lost.batches.is_empty() && lost.stream_ends.is_empty();
        Ok((!is_empty).then_some(lost))
    }

    /// Returns `None` if `lost` can be recomputed, and no stored history leaves retention for that.
    pub(crate) async fn describe_loss(
        &self,
        state: &ClusterState,
        inventories: &NodeInventories,
        lost: LostData,
    ) -> Result<Option<BlockingLoss>> {
        let mut notes = Vec::from_iter(find_released_until_ms(state, &lost).map(|until_ms| ReportedLoss {
            taps: Vec::new(),
            time_ms: 0..0,
            text: format!(
                "without the lost data, the time before {} leaves retention, although the object store has its log",
                format_time(until_ms)
            ),
        }));
        let start_ms = match lost.plan_recovery(state) {
            RecoveryPlan::Release { start_ms } => start_ms,
            RecoveryPlan::Recompute { .. } if notes.is_empty() => return Ok(None),
            RecoveryPlan::Recompute { floor_ms: start_ms, .. } => {
                return Ok(Some(BlockingLoss { lost, start_ms, notes }));
            }
        };
        for (&stream, sequences) in &lost.batches {
            let is_frozen = lost.affects_published_hours(state, start_ms);
            notes.extend(
                self.describe_lost_batches(state, inventories, stream, sequences, start_ms, is_frozen)
                    .await?,
            );
        }
        notes.extend(lost.stream_ends.keys().map(|stream| ReportedLoss {
            taps: Vec::new(),
            time_ms: 0..0,
            text: format!(
                "the end of stream {} of tap {:?} is lost",
                stream.epoch, state.streams.taps[&stream.tap].name
            ),
        }));
        let times_ms = state
            .streams
            .streams
            .keys()
            .map(|&stream| find_saved_totals(state, inventories, stream).1.time_ms);
        let first_record_ms = times_ms
            .filter(|time_ms| !time_ms.is_empty())
            .map(|time_ms| time_ms.start)
            .min();
        notes.extend(describe_lost_blobs(
            state,
            &lost,
            start_ms,
            first_record_ms.unwrap_or(start_ms),
        ));
        Ok(Some(BlockingLoss { lost, start_ms, notes }))
    }
}
