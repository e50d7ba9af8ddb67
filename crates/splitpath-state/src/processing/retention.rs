//! The retention floor, below which the log is deleted.
//!
//! The floor is the oldest checkpoint. Nothing can be joined before it, so a late block of an earlier slice never meets
//! the log. Such blocks are joined only with each other.

use super::manifest::ManifestRef;
use super::plan::LogPosition;
use super::state::ProcessingState;
use super::stored_history::FloorCause;
use super::track::{Checkpoint, Track, get_closed_until_ms};
use crate::effect::Effect;
use crate::streams::StreamStatus;
use crate::{ClusterState, Conflict};
use splitpath_record::{SequenceSet, StreamId};
use std::sync::Arc;

/// Bounds the Raft state and the disk space of the checkpoints that are not evicted.
const MAX_CHECKPOINT_COUNT: usize = 32;
/// This many of the newest checkpoints are always kept, since most late records are recent.
const RECENT_CHECKPOINT_COUNT: usize = 8;
/// Bounds the Raft state. Further consumed batches of a stream stay on disk until the floor passes them.
const MAX_CONSUMED_RANGE_COUNT: usize = 64;

impl Track {
    /// Returns the oldest checkpoint.
    pub fn get_floor(&self) -> (u64, &Arc<Checkpoint>) {
        let (&time_ms, checkpoint) = self.checkpoints.first_key_value().expect("a track has a checkpoint");
        (time_ms, checkpoint)
    }

    /// Frees the disk space of the checkpoint at `time_ms`: evicts it if it is uploaded, and otherwise drops it.
    pub(super) fn release_checkpoint(&mut self, time_ms: u64) {
        let is_floor = time_ms == self.get_floor().0;
        let is_restore_point = self.find_restore_point_ms() == Some(time_ms);
        match self.checkpoints.get_mut(&time_ms) {
            Some(checkpoint) if checkpoint.is_uploaded() => {
                let checkpoint = Arc::make_mut(checkpoint);
                checkpoint.list_manifests_mut().for_each(ManifestRef::evict_if_uploaded);
                checkpoint.is_evicted = !is_restore_point;
                if !is_floor && !is_restore_point {
                    checkpoint.position = Arc::default();
                }
            }
            Some(checkpoint) if checkpoint.gap_from_ms.is_some() => {}
            _ => drop(self.checkpoints.remove(&time_ms)),
        }
    }

    /// Releases old checkpoints so that those on the nodes' disks are evenly spaced in wall time.
    pub(super) fn prune_checkpoints(&mut self, cluster_version: splitpath_record::ClusterVersion) {
        let usable = Vec::from_iter(
            self.list_usable_checkpoints()
                .filter(|(_, checkpoint)| !checkpoint.has_evicted_flows()),
        );
        if usable.len() > MAX_CHECKPOINT_COUNT {
            let windows = usable[..=usable.len() - RECENT_CHECKPOINT_COUNT].windows(3);
            let windows = windows.filter(|window| window[1].1.gap_from_ms.is_none());
            let closest = windows.min_by_key(|window| {
                let (first_ms, last_ms) = (window[0].1.wall_time_ms, window[2].1.wall_time_ms);
                match Effect::FutureCheckpoints.applies_at(cluster_version) {
                    // Otherwise each successor of a checkpoint with a future date would be dropped.
                    true => last_ms.abs_diff(first_ms),
                    false => last_ms.saturating_sub(first_ms),
                }
            });
            if let Some(time_ms) = closest.map(|window| window[1].0) {
                self.release_checkpoint(time_ms);
            }
        }
    }
}

impl ProcessingState {
    /// Whether no work is outstanding and the local floor is the newest checkpoint, so that only new input can free space.
    pub fn is_drained(&self) -> bool {
        self.has_one_local_checkpoint()
            && self.live.spans.iter().all(|span| !span.is_ended)
            && self.list_uncounted_blocks().next().is_none()
    }

    /// Returns the floor's position without the batches that the plan's `position` no longer needs, if there are any.
    ///
    /// A floor at the end of the plan can be followed by no checkpoint, so only this frees them on a full disk.
    pub fn find_narrower_floor(&self, position: &LogPosition) -> Option<LogPosition> {
        let (floor_ms, floor) = self.live.get_floor();
        if floor_ms != self.live.planned_until_ms || !self.corrections.is_empty() || !self.is_drained() {
            return None;
        }
        let mut narrower = (*floor.position).clone();
        for (&stream, planned) in position {
            let stored = narrower.entry(stream).or_default();
            if planned.batch_count >= stored.batch_count {
                stored.remaining = floor.get_needed_sequences(stream).intersection(&planned.remaining);
                stored.batch_count = planned.batch_count;
            }
        }
        (narrower != *floor.position).then_some(narrower)
    }

    /// Returns the first time that a running correction or a withdrawal must still read.
    fn find_pinned_from_ms(&self) -> Option<u64> {
        let corrections = self.corrections.iter().filter(|correction| !correction.is_expired());
        corrections
            .map(|correction| correction.time_ms.start)
            .chain(self.withdrawals.find_pending_from_ms())
            .min()
    }

    /// Returns the checkpoints that can become the floor now, oldest first.
    pub fn list_floor_candidates(&self) -> impl DoubleEndedIterator<Item = (u64, &Arc<Checkpoint>)> {
        let times_ms = self.live.get_floor().0 + 1..=self.find_pinned_from_ms().unwrap_or(u64::MAX);
        self.live
            .list_usable_checkpoints()
            .filter(move |(time_ms, _)| times_ms.contains(time_ms))
    }

    /// Returns the checkpoints that a correction keeps the floor from releasing, but does not need.
    pub fn list_spare_checkpoints(&self) -> Vec<u64> {
        let Some(pinned_from_ms) = self.find_pinned_from_ms() else {
            return Vec::new();
        };
        let is_needed = |time_ms| {
            self.corrections
                .iter()
                .any(|correction| self.live.find_checkpoint(correction.get_joined_until_ms()).0 == time_ms)
        };
        let times_ms = self
            .live
            .checkpoints
            .range(..self.live.get_recovery_checkpoint().0)
            .skip(1);
        times_ms
            .filter(|(_, checkpoint)| !checkpoint.has_evicted_flows() && checkpoint.gap_from_ms.is_none())
            .map(|(&time_ms, _)| time_ms)
            .filter(|&time_ms| time_ms > pinned_from_ms && !is_needed(time_ms))
            .collect()
    }

    pub(super) fn drop_spare_checkpoints(&mut self) {
        for time_ms in self.list_spare_checkpoints() {
            self.live.release_checkpoint(time_ms);
        }
        self.drop_unused_patches();
    }
}

/// Returns the first hour that the live track or a correction within retention can still change.
pub(super) fn get_recomputable_from_ms(state: &ClusterState) -> u64 {
    let floor_hour_ms = get_closed_until_ms(state.processing.live.get_floor().0, &state.settings.join);
    floor_hour_ms.min(super::publishing::get_unpublished_from_ms(state))
}

pub(super) fn advance_floor(state: &mut ClusterState, floor_ms: u64, cause: FloorCause) -> Result<(), Conflict> {
    if !state.may_advance_floor(floor_ms, cause) {
        return Err(Conflict::Floor);
    }
    let processing = &mut state.processing;
    processing
        .list_floor_candidates()
        .find(|&(time_ms, _)| time_ms == floor_ms)
        .ok_or(Conflict::Floor)?;
    let joinable_from_ms = processing.get_joinable_from_ms();
    if Effect::RuleHistory.applies_at(state.cluster_version) {
        processing.rules.known_from_ms = Some(processing.get_rules_known_from_ms());
    }
    let gaps_ms = processing.live.list_gaps().collect();
    processing.live.checkpoints = processing.live.checkpoints.split_off(&floor_ms);
    processing.expire_late_blocks(joinable_from_ms, &gaps_ms);
    super::rule_changes::drop_unused_rules(state);
    remove_expired_streams(state);
    Ok(())
}

/// Releases the batches that a correction of expired records has `consumed`.
pub(super) fn record_expired_counts(state: &mut ClusterState, consumed: Vec<(StreamId, SequenceSet)>) {
    let processing = &mut state.processing;
    for (stream, sequences) in consumed {
        let sequences = sequences.difference(&processing.get_uncounted_sequences(stream));
        let known = processing.expired.consumed.entry(stream).or_default();
        let union = known.union(&sequences);
        if union.ranges().len() <= MAX_CONSUMED_RANGE_COUNT {
            *known = union;
        }
    }
    remove_expired_streams(state);
}

fn remove_expired_streams(state: &mut ClusterState) {
    let streams = &mut state.streams.streams;
    let processing = &mut state.processing;
    streams.retain(|&stream_id, stream| {
        stream.status != StreamStatus::Sealed
            || processing.get_expired_sequences(stream_id).find_first_missing(0) < stream.saved_prefix.batch_count
    });
    processing
        .planned_batch_counts
        .retain(|stream, _| streams.contains_key(stream));
    let (_, floor) = processing.live.get_floor();
    processing.expired.consumed.retain(|stream, sequences| {
        *sequences = sequences.intersection(&floor.get_needed_sequences(*stream));
        streams.contains_key(stream) && !sequences.is_empty()
    });
}

#[cfg(test)]
mod tests {
    use crate::processing::testing::{STREAM, StateFixture, get_close_ms};
    use crate::processing::{Plan, TrackChange};
    use splitpath_record::time::SLICE_MS;

    #[test]
    fn idle_plan_releases_late_batches_that_were_corrected_after_the_last_checkpoint() {
        let mut fixture = StateFixture::with_hours(1);
        fixture.state.cluster_version = 4;
        fixture.add_late_slice(SLICE_MS);
        let id = fixture.start_late_correction();
        fixture.plan_stage(id, None).unwrap();
        fixture.publish_correction(id).unwrap();
        let floor_ms = get_close_ms(1);
        fixture.change_track(TrackChange::AdvanceFloor { floor_ms }).unwrap();
        let live = &fixture.state.processing.live;
        let plan = Plan {
            plan_index: live.plan_count,
            position: live.position.clone(),
            ..Plan::default()
        };
        fixture.change_track(TrackChange::Plan(Box::new(plan))).unwrap();
        assert_eq!(fixture.state.processing.get_expired_sequences(STREAM), (0..2).into());
    }
}
