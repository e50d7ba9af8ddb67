//! Continuing after every copy of some batches or blobs is gone.
//!
//! While an intact checkpoint and all batches after it remain, the loss costs only time and retention. Otherwise the
//! reports cannot be exact, and processing waits until the operator releases the loss. So does the
//! [history in the object store](super::stored_history).

use super::correction_start::list_stale_policies;
use super::loss_reporting::{report_loss, report_lost_records};
use super::reported_losses::ReportedLoss;
use super::retention::advance_floor;
use super::state::ProcessingState;
use super::stored_history::FloorCause;
use super::track::{Checkpoint, Revision, get_closed_until_ms};
use crate::effect::Effect;
use crate::{ClusterState, Conflict, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, Digest, SavedPrefix, SequenceSet, StreamId, TapId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The retained data that no member has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostData {
    /// The live revision when the loss was found. A later revision may have stored the same blob again.
    pub revision: Revision,
    /// Includes every manifest that lists a lost blob.
    pub blobs: BTreeSet<Digest>,
    pub batches: BTreeMap<StreamId, SequenceSet>,
    /// For each unsealed stream whose last planned batches are lost, a prefix that includes them, with the source
    /// position before them. They are in no sum, so the tap can send their records again.
    pub stream_ends: BTreeMap<StreamId, SavedPrefix>,
    /// How many manifests the state had accepted when the loss was found, or `None` if one of them was not yet indexed.
    /// Any other manifest can list a lost blob without being in `blobs`.
    #[serde(with = "splitpath_record::since_v5")]
    pub manifest_count: Option<u64>,
}

/// How processing can continue after a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryPlan {
    /// The checkpoints at both times are intact: the first becomes the floor, and work resumes from the second.
    Recompute { floor_ms: u64, start_ms: u64 },
    /// After a release, work resumes from what is left of the checkpoint at `start_ms`.
    Release { start_ms: u64 },
}

impl LostData {
    pub fn contains_any<'a>(&self, blobs: impl IntoIterator<Item = &'a BlobRef>) -> bool {
        blobs.into_iter().any(|blob| self.blobs.contains(&blob.digest))
    }

    /// Whether `checkpoint` and all input after it remain.
    fn is_intact(&self, checkpoint: &Checkpoint) -> bool {
        !self.contains_any(checkpoint.list_blobs()) && !self.has_read_batches(checkpoint, |_| u64::MAX)
    }

    /// Whether a replay from `checkpoint` would lack one of the first `get_read_count` batches of a stream.
    fn has_read_batches(&self, checkpoint: &Checkpoint, get_read_count: impl Fn(StreamId) -> u64) -> bool {
        self.batches.iter().any(|(&stream, lost)| {
            !lost.is_disjoint(
                &checkpoint
                    .get_needed_sequences(stream)
                    .take_before(get_read_count(stream)),
            )
        })
    }

    /// Whether a replay from `checkpoint_ms` would give a published hour less data than its latest version has.
    pub fn affects_published_hours(&self, state: &ClusterState, checkpoint_ms: u64) -> bool {
        let processing = &state.processing;
        let published_until_ms = state.archive.published_until_ms;
        let checkpoint = &processing.live.checkpoints[&checkpoint_ms];
        let sums = processing
            .live
            .closed_hours
            .iter()
            .flat_map(|hours| &hours.sums)
            .chain(&processing.expired.sums);
        let get_read_count = |stream| processing.get_published_batch_count(stream);
        self.contains_any(sums)
            || get_closed_until_ms(checkpoint_ms, &state.settings.join) < published_until_ms
                && (self.contains_any(checkpoint.list_blobs()) || self.has_read_batches(checkpoint, get_read_count))
    }

    /// Returns the oldest checkpoint from which a correction would keep all that the one at `start_ms` has counted.
    fn find_floor_ms(&self, state: &ClusterState, start_ms: u64) -> u64 {
        let processing = &state.processing;
        let start = &state.processing.live.checkpoints[&start_ms];
        let get_read_count = |stream| {
            start
                .position
                .get(&stream)
                .map_or(0, |position| position.batch_count)
                .max(processing.get_published_batch_count(stream))
        };
        let mut floors = self.list_floors(processing);
        let floor = floors.find(|&(time_ms, checkpoint)| {
            !self.contains_any(checkpoint.list_blobs().chain(start.list_blobs()))
                && !self.has_read_batches(checkpoint, get_read_count)
                && !self.affects_published_hours(state, time_ms)
        });
        floor.map_or(start_ms, |(time_ms, _)| time_ms.min(start_ms))
    }

    /// Returns the time from which corrections can join the log once processing has continued without this data.
    pub fn find_retained_from_ms(&self, state: &ClusterState) -> u64 {
        match self.plan_recovery(state) {
            RecoveryPlan::Recompute { floor_ms, .. } => floor_ms,
            RecoveryPlan::Release { start_ms } => match self.find_floor_ms(state, start_ms) {
                floor_ms if self.affects_published_hours(state, floor_ms) => {
                    floor_ms.max(state.archive.published_until_ms)
                }
                floor_ms => floor_ms,
            },
        }
    }

    /// Returns the taps that will resume before batches which the checkpoint at `start_ms` or a report has counted. Release
    /// 0.1.0 kept the positions of such batches only in the log.
    fn list_unpositioned_taps(&self, state: &ClusterState, start_ms: u64) -> BTreeSet<TapId> {
        let positions = &state.processing.live.checkpoints[&start_ms].position;
        let unpositioned = state.streams.streams.iter().filter(|&(stream, known)| {
            let read_count = positions.get(stream).map_or(0, |position| position.batch_count);
            known.saved_prefix.batch_count < read_count.max(state.processing.get_published_batch_count(*stream))
                && (self.stream_ends.get(stream))
                    .is_some_and(|end| end.source_position == known.saved_prefix.source_position)
        });
        unpositioned.map(|(stream, _)| stream.tap).collect()
    }

    fn affects_late_records(&self, processing: &ProcessingState) -> bool {
        self.contains_any(&processing.expired.sums)
            || self
                .batches
                .iter()
                .any(|(&stream, lost)| !lost.is_disjoint(&processing.get_uncounted_sequences(stream)))
    }

    pub fn plan_recovery(&self, state: &ClusterState) -> RecoveryPlan {
        let processing = &state.processing;
        let live = &state.processing.live;
        let lost_hours = live.closed_hours.iter().find(|hours| self.contains_any(&hours.sums));
        let recomputes_lost_hours = |time_ms| {
            lost_hours.is_none_or(|hours| get_closed_until_ms(time_ms, &state.settings.join) < hours.until_ms)
        };
        let list_floors = || {
            self.list_floors(processing)
                .filter(|&(time_ms, _)| recomputes_lost_hours(time_ms))
        };
        // No replay can cross a gap.
        let gap_end_ms = live.get_last_gap_end_ms();
        let list_starts = || list_floors().filter(|&(time_ms, _)| time_ms >= gap_end_ms);
        let mut starts = live
            .list_restart_checkpoints()
            .filter(|&(time_ms, _)| recomputes_lost_hours(time_ms) && time_ms >= gap_end_ms);
        if !self.affects_late_records(processing)
            && self.stream_ends.is_empty()
            && let Some((floor_ms, _)) = list_floors().find(|(_, checkpoint)| self.is_intact(checkpoint))
            && let Some((start_ms, _)) = starts.rfind(|(_, checkpoint)| self.is_intact(checkpoint))
        {
            return RecoveryPlan::Recompute { floor_ms, start_ms };
        }
        let start = list_starts().rfind(|(_, checkpoint)| !self.contains_any(&checkpoint.open_hours));
        let (start_ms, start) = start.unwrap_or_else(|| {
            let mut checkpoints = live.list_restart_checkpoints();
            checkpoints
                .find(|&(time_ms, _)| time_ms >= gap_end_ms)
                .unwrap_or(live.get_floor())
        });
        // The object store has the log, but only some checkpoints. One of them is better than a newer, incomplete one,
        // unless that has counted a lost batch.
        let has_sums = !(start.open_hours.is_empty() && live.closed_hours.is_empty());
        let get_counted_count = |stream| start.position.get(&stream).map_or(0, |read| read.batch_count);
        let complete = list_starts()
            .filter(|_| state.object_store.retention_ms.is_some())
            .rfind(|&(time_ms, checkpoint)| {
                !(self.contains_any(checkpoint.list_blobs())
                    || self.affects_published_hours(state, time_ms)
                    || has_sums && time_ms < start_ms && self.has_read_batches(checkpoint, get_counted_count))
            });
        RecoveryPlan::Release {
            start_ms: complete.map_or(start_ms, |(time_ms, _)| time_ms),
        }
    }

    /// Returns the floor, and the checkpoints that can replace it once the running corrections are dropped.
    ///
    /// Without the checkpoint at its end, the time after a gap would be corrected from one before it.
    fn list_floors<'a>(
        &self,
        processing: &'a ProcessingState,
    ) -> impl DoubleEndedIterator<Item = (u64, &'a Arc<Checkpoint>)> + use<'a> {
        let live = &processing.live;
        let limit_ms = processing.withdrawals.find_pending_from_ms().unwrap_or(u64::MAX);
        let lost_gap = live
            .list_gaps()
            .rfind(|gap_ms| !self.is_kept(&live.checkpoints[&gap_ms.end]));
        let times_ms = lost_gap.map_or(0, |gap_ms| gap_ms.end)..=limit_ms;
        (live.list_restart_checkpoints()).filter(move |(time_ms, _)| times_ms.contains(time_ms))
    }

    /// An evicted checkpoint needs no batch that an intact floor does not.
    fn is_kept(&self, checkpoint: &Checkpoint) -> bool {
        self.is_intact(checkpoint) || checkpoint.is_evicted && !self.contains_any(checkpoint.list_blobs())
    }
}

/// Drops the corrections, which start again by themselves, and makes the checkpoint at `floor_ms` the oldest one.
fn discard_history(
    state: &mut ClusterState,
    lost: &LostData,
    floor_ms: u64,
    cause: FloorCause,
) -> Result<(), Rejection> {
    if lost.revision != state.processing.live.revision {
        return Err(Rejection::Invalid(
            "processing has restarted since the loss was found".into(),
        ));
    }
    state.processing.drop_corrections(|_| true);
    state.processing.drop_lost_network_sums(lost);
    state
        .streams
        .taps
        .values_mut()
        .for_each(|tap| tap.remove_lost_blobs(&lost.blobs));
    report_unfinished_reclassification(state, 0..floor_ms.max(state.processing.released.frozen_until_ms));
    if floor_ms > state.processing.live.get_floor().0 {
        advance_floor(state, floor_ms, cause)?;
    }
    Ok(())
}

/// Gives a note to the hours that an accepted reclassification cannot reach without the log of `deleted_ms`.
pub(super) fn report_unfinished_reclassification(state: &mut ClusterState, deleted_ms: std::ops::Range<u64>) {
    let lookahead_ms = state.settings.join.get_lookahead_ms();
    for (input_ms, _) in list_stale_policies(state)
        .into_iter()
        .filter(|(_, has_other_rules)| *has_other_rules)
    {
        let [start_ms, end_ms] = [input_ms.start.max(deleted_ms.start), input_ms.end.min(deleted_ms.end)]
            .map(|time_ms| time_ms.saturating_sub(lookahead_ms));
        let text = "flows of this hour could not be reclassified, and keep their earlier labels".to_owned();
        report_loss(
            state,
            ReportedLoss {
                taps: Vec::new(),
                time_ms: start_ms..end_ms,
                text,
            },
        );
    }
}

/// Stops depending on `lost`. Rejected if that would change a report.
pub(super) fn recompute_lost_data(
    state: &mut ClusterState,
    lost: &LostData,
    cause: FloorCause,
) -> Result<(), Rejection> {
    let RecoveryPlan::Recompute { floor_ms, start_ms } = lost.plan_recovery(state) else {
        return Err(Rejection::Invalid("the lost data cannot be recomputed".into()));
    };
    discard_history(state, lost, floor_ms, cause)?;
    if lost.contains_any(state.processing.list_recovery_blobs()) {
        state.processing.restart_live_track(start_ms, &state.settings.join);
    }
    (state.processing.live.checkpoints).retain(|_, checkpoint| lost.is_kept(checkpoint));
    Ok(())
}

/// Continues without `lost` from the checkpoint at `start_ms`, for which `notes` describe the effect. If the loss
/// costs only stored history, `start_ms` is the new floor.
///
/// Returns a conflict unless `lost` accounts for every manifest: a checkpoint with another one would seem intact.
pub(super) fn release_lost_data(
    state: &mut ClusterState,
    lost: &LostData,
    start_ms: u64,
    notes: Vec<ReportedLoss>,
) -> Result<(), Rejection> {
    let manifest_count = state.processing.manifest_count;
    if manifest_count > 0 && lost.manifest_count != Some(manifest_count) {
        return Err(Conflict::Revision.into());
    }
    let plan = lost.plan_recovery(state);
    if state.cluster_version >= 6 && matches!(plan, RecoveryPlan::Recompute { floor_ms, .. } if floor_ms == start_ms) {
        return recompute_lost_data(state, lost, FloorCause::Release);
    } else if plan != (RecoveryPlan::Release { start_ms }) {
        return Err(Rejection::Invalid(
            "the effect of the loss has changed since it was described".into(),
        ));
    }
    let floor_ms = lost.find_floor_ms(state, start_ms);
    let unpositioned_taps = lost.list_unpositioned_taps(state, start_ms);
    if lost.affects_published_hours(state, floor_ms) {
        freeze_published_hours(state);
    }
    discard_history(state, lost, floor_ms, FloorCause::Release)?;
    let ProcessingState {
        live,
        expired,
        released,
        sums_version,
        ..
    } = &mut state.processing;
    let checkpoint = Arc::make_mut(live.checkpoints.get_mut(&start_ms).expect("the floor is a checkpoint"));
    if lost.contains_any(checkpoint.list_blobs()) {
        released
            .unlabelled_times_ms
            .push(start_ms.saturating_sub(state.settings.join.get_lookahead_ms())..start_ms);
    }
    // A late join moves bytes between the sums of open hours, so no live flow can outlast those sums or a patch.
    if lost.contains_any(
        checkpoint
            .patches
            .iter()
            .flat_map(|patch| patch.list_blobs())
            .chain(checkpoint.manifest.iter().map(|manifest| &manifest.blob))
            .chain(&checkpoint.open_hours),
    ) {
        (
            checkpoint.live_flows,
            checkpoint.patches,
            checkpoint.manifest,
            checkpoint.is_evicted,
        ) = Default::default();
    }
    checkpoint
        .live_flows
        .parts
        .retain(|part| !lost.contains_any([&part.blob]));
    let all_sums = live
        .closed_hours
        .iter_mut()
        .map(|hours| &mut hours.sums)
        .chain([&mut expired.sums, &mut checkpoint.open_hours]);
    all_sums
        .filter(|sums| lost.contains_any(sums.iter()))
        .for_each(Vec::clear);
    *sums_version += 1;
    for (&stream, sequences) in &lost.batches {
        released
            .batches
            .insert(stream, released.get_sequences(stream).union(sequences));
    }
    live.checkpoints
        .retain(|_, checkpoint| !lost.contains_any(checkpoint.list_blobs()));
    if Effect::LedgerLosses.applies_at(state.cluster_version) {
        let published_until_ms = state.archive.published_until_ms;
        let unpublished_ms = published_until_ms.min(state.processing.get_joinable_from_ms())..u64::MAX;
        for (tap, registration) in &mut state.streams.taps {
            // Published hours keep their records, apart from late ones, for which they get a note.
            let noted_ms = (notes.iter().filter(|loss| loss.taps.contains(tap))).map(|loss| loss.time_ms.clone());
            let ledger = Arc::make_mut(&mut registration.ledger.value);
            ledger.add_loss(noted_ms.chain([unpublished_ms.clone()]).collect());
            if unpositioned_taps.contains(tap) {
                ledger.content.add_lost_page(0..start_ms.max(published_until_ms));
            }
        }
    }
    for (&stream, prefix) in &lost.stream_ends {
        state.streams.extend_saved_prefix(stream, prefix)?;
    }
    for loss in notes {
        if Effect::LedgerLosses.applies_at(state.cluster_version) && !loss.taps.is_empty() {
            report_lost_records(state, loss, state.archive.published_until_ms);
        } else {
            report_loss(state, loss);
        }
    }
    state.processing.restart_live_track(start_ms, &state.settings.join);
    state.processing.extend_masks();
    super::moves::report_unfinished_moves(state);
    Ok(())
}

/// Ends the recomputation of the published hours, and queues the late records that they still lack.
fn freeze_published_hours(state: &mut ClusterState) {
    let processing = &mut state.processing;
    let joinable_from_ms = processing.get_joinable_from_ms();
    processing.drop_corrections(|_| true);
    processing.released.frozen_until_ms = state.archive.published_until_ms;
    processing.republished_from_ms = None;
    processing.expire_late_blocks(joinable_from_ms, &processing.live.list_gaps().collect());
}
