//! The retention floor, below which the log is deleted, and the late records that arrive below it.
//!
//! The floor is the oldest checkpoint. No track can start before it, so a block of an earlier slice that its position
//! does not cover never meets the log. Such blocks are queued exactly once, and joined only with each other.

use super::ProcessingState;
use super::correction::Cause;
use super::plan::{BlockSelection, LogPosition};
use super::track::{Checkpoint, Revision, StoredSums, Track, get_closed_until_ms};
use crate::state::archive::{self, ArchiveCommand};
use crate::state::streams::StreamStatus;
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::{SequenceSet, StreamId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// Bounds the Raft state and the disk space of checkpoints.
const MAX_CHECKPOINT_COUNT: usize = 32;
/// This many of the newest checkpoints are always kept, since most late records are recent.
const RECENT_CHECKPOINT_COUNT: usize = 8;
/// Bounds the Raft state. Further consumed batches of a stream stay on disk until the floor passes them.
const MAX_CONSUMED_RANGE_COUNT: usize = 64;

/// The records that arrived after their event time had left retention.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unjoined {
    /// The blocks that are not counted yet.
    pub pending: Vec<BlockSelection>,
    /// The counted blocks, for the hours that a track may still publish. Tracks add them to their own sums.
    pub sums: StoredSums,
    /// The number of changes to `sums` and to the withdrawals.
    pub version: u64,
    /// Counted batches without a block after the floor. They are deleted at once, since the floor may not advance
    /// while late records fill the disks. Readers skip them.
    pub consumed: BTreeMap<StreamId, SequenceSet>,
}

/// Moves pending blocks into the sums and into their published hours.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnjoinedCount {
    pub expected_version: u64,
    pub counted: Vec<BlockSelection>,
    pub consumed: Vec<(StreamId, SequenceSet)>,
    pub sums: StoredSums,
    pub publication: ArchiveCommand,
}

impl Unjoined {
    fn find_pending(&mut self, stream: StreamId, time_ms: &Range<u64>) -> Option<&mut SequenceSet> {
        let pending = self.pending.iter_mut().find(|pending| pending.stream == stream && pending.time_ms == *time_ms);
        pending.map(|pending| &mut pending.sequences)
    }

    pub(super) fn add_pending(&mut self, stream: StreamId, sequences: Range<u64>, time_ms: Range<u64>) {
        match self.find_pending(stream, &time_ms) {
            _ if sequences.is_empty() || time_ms.is_empty() => {}
            Some(pending) => pending.insert_range(sequences),
            None => self.pending.push(BlockSelection { stream, sequences: sequences.into(), time_ms }),
        }
    }
}

impl Track {
    /// Returns the oldest checkpoint, which all tracks share.
    pub fn get_floor(&self) -> (u64, &Arc<Checkpoint>) {
        let (&time_ms, checkpoint) = self.checkpoints.first_key_value().expect("a track has a checkpoint");
        (time_ms, checkpoint)
    }

    /// Drops old checkpoints so that the remaining ones are evenly spaced in wall time.
    pub(super) fn thin_checkpoints(&mut self) {
        let usable: Vec<_> = self.list_usable_checkpoints().collect();
        if usable.len() > MAX_CHECKPOINT_COUNT {
            let closest = usable[..=usable.len() - RECENT_CHECKPOINT_COUNT].windows(3).min_by_key(|window| {
                (window[1].1.has_all_records, window[2].1.wall_time_ms.saturating_sub(window[0].1.wall_time_ms))
            });
            let (time_ms, _) = closest.expect("there are more than three old checkpoints")[1];
            self.checkpoints.remove(&time_ms);
        }
    }

    fn drop_before(&mut self, floor_ms: u64) {
        self.checkpoints = self.checkpoints.split_off(&floor_ms);
        self.skipped.retain_times(|until_ms| until_ms > floor_ms);
        self.stale_times_ms.retain(|_, times_ms| {
            *times_ms = floor_ms.max(*times_ms.start())..=*times_ms.end();
            times_ms.start() <= times_ms.end()
        });
        if let Some(withholding) = &mut self.withholding {
            withholding.from_ms = withholding.from_ms.max(floor_ms);
        }
    }
}

impl ProcessingState {
    /// Whether no work is outstanding and the floor is the newest checkpoint, so that only new input can free space.
    pub fn is_drained(&self) -> bool {
        self.live.checkpoints.len() == 1
            && self.live.spans.iter().all(|span| !span.is_ended)
            && self.live.get_stale_from_ms(Cause::LateRecords).is_none()
            && self.unjoined.pending.is_empty()
    }

    /// Whether blocks or withdrawals past retention are waiting to be counted.
    pub fn has_unjoined_changes(&self) -> bool {
        !self.unjoined.pending.is_empty() || self.withdrawals.entries.iter().any(|entry| entry.is_mask_pending)
    }

    /// False from the end of a correction or a rewind until the new live track has surveyed what the old one had.
    pub fn has_live_track_seen_all_batches(&self) -> bool {
        self.planned_batch_counts.iter().all(|(&stream, &count)| self.live.get_batch_count(stream) >= count)
    }

    /// Returns the checkpoints that can become the floor now, oldest first.
    pub fn list_floor_candidates(&self) -> impl DoubleEndedIterator<Item = (u64, &Arc<Checkpoint>)> {
        // Otherwise the live track may not know of a late record below the new floor.
        let has_seen_all_batches = self.has_live_track_seen_all_batches();
        self.live.list_usable_checkpoints().filter(move |&(time_ms, checkpoint)| {
            let is_shared = self.correction.as_ref().is_none_or(|correction| {
                time_ms <= correction.start_ms && correction.track.checkpoints.contains_key(&time_ms)
            });
            time_ms > self.live.get_floor().0
                && has_seen_all_batches
                && is_shared
                && checkpoint.has_all_records
                && self.live.get_stale_from_ms(Cause::Withdrawal).is_none_or(|from_ms| time_ms <= from_ms)
        })
    }

    /// Returns the track that is dropped when the running correction ends.
    pub fn find_outgoing_track(&self) -> Option<&Track> {
        let correction = self.correction.as_ref()?;
        Some(if correction.dry_run.is_some() { &correction.track } else { &self.live })
    }

    /// Returns the checkpoints of `track` that a running correction keeps the floor from releasing, but does not need.
    pub fn list_spare_checkpoints(&self, track: &Track) -> Vec<u64> {
        let Some(correction) = &self.correction else { return Vec::new() };
        let times_ms = track.checkpoints.range(..track.get_recovery_checkpoint().0).skip(1);
        times_ms.map(|(&time_ms, _)| time_ms).filter(|&time_ms| time_ms > correction.start_ms).collect()
    }

    pub(super) fn drop_spare_checkpoints(&mut self, revision: Revision, until_ms: u64) -> Result<(), Rejection> {
        let spare_ms = self.find_track(revision).map(|track| self.list_spare_checkpoints(track)).unwrap_or_default();
        let checkpoints = &mut self.get_track_mut(revision)?.checkpoints;
        checkpoints.retain(|time_ms, _| *time_ms > until_ms || !spare_ms.contains(time_ms));
        Ok(())
    }

    /// Returns the time before which late records are added without a join.
    pub fn get_joinable_from_ms(&self) -> u64 {
        self.live.get_floor().0.max(self.released.frozen_until_ms)
    }

    /// Queues the blocks below the floor of the batches that `position` is the first to take into account.
    pub(super) fn queue_expired_blocks(&mut self, position: &LogPosition) {
        for (&stream, position) in position {
            let sequences = self.get_planned_batch_count(stream)..position.batch_count;
            self.queue_blocks(stream, sequences, 0..self.get_joinable_from_ms());
        }
    }

    /// Queues the blocks between two floors. For the batches that a mask applies to, a floor inside it is at its end.
    fn queue_blocks(&mut self, stream: StreamId, sequences: Range<u64>, floors_ms: Range<u64>) {
        for part in self.withdrawals.divide_sequences(stream) {
            let masks =
                self.withdrawals.list_for_tap(stream.tap).filter(|entry| entry.get_batch_count(stream) <= part.start);
            let masks_ms: Vec<_> = masks.map(|entry| entry.get_mask_ms()).collect();
            let [from_ms, until_ms] = [floors_ms.start, floors_ms.end].map(|floor_ms| {
                masks_ms
                    .iter()
                    .filter(|mask_ms| mask_ms.start < floor_ms)
                    .fold(floor_ms, |end_ms, mask_ms| end_ms.max(mask_ms.end))
            });
            self.unjoined.add_pending(
                stream,
                sequences.start.max(part.start)..sequences.end.min(part.end),
                from_ms..until_ms,
            );
        }
    }
}

/// Returns the first hour that a present or future track can publish.
pub fn get_recomputable_from_ms(state: &ClusterState) -> u64 {
    let floor_hour_ms = get_closed_until_ms(state.processing.live.get_floor().0, &state.settings.join);
    let republications = state.processing.list_tracks().filter_map(|track| track.republication.as_ref());
    republications
        .fold(floor_hour_ms.min(state.archive.published_until_ms), |first_ms, hours| first_ms.min(hours.from_ms))
}

pub(super) fn advance_floor(state: &mut ClusterState, floor_ms: u64) -> Result<(), Rejection> {
    let processing = &mut state.processing;
    let candidate = processing.list_floor_candidates().find(|&(time_ms, _)| time_ms == floor_ms);
    let (_, floor) =
        candidate.ok_or_else(|| Rejection::Invalid(format!("time {floor_ms} cannot be the retention floor")))?;
    let position = floor.position.clone();
    if processing.live.get_stale_from_ms(Cause::LateRecords).is_some_and(|from_ms| from_ms < floor_ms) {
        for (stream, planned_count) in processing.planned_batch_counts.clone() {
            let sequences = position.get(&stream).map_or(0, |position| position.batch_count)..planned_count;
            processing.queue_blocks(stream, sequences, processing.get_joinable_from_ms()..floor_ms);
        }
    }
    processing.list_tracks_mut().for_each(|track| track.drop_before(floor_ms));
    processing.drop_unused_rules();
    remove_expired_streams(state);
    Ok(())
}

pub(super) fn count_unjoined(state: &mut ClusterState, count: UnjoinedCount) -> Result<(), Rejection> {
    let unjoined = &mut state.processing.unjoined;
    if count.expected_version != unjoined.version {
        return Err(Rejection::Invalid(format!(
            "expected_version is {}, not {}",
            count.expected_version, unjoined.version
        )));
    }
    for counted in count.counted {
        if let Some(pending) = unjoined.find_pending(counted.stream, &counted.time_ms) {
            *pending = pending.difference(&counted.sequences);
        }
    }
    unjoined.pending.retain(|pending| !pending.sequences.is_empty());
    for (stream, sequences) in count.consumed {
        let known = unjoined.consumed.entry(stream).or_default();
        let union = known.union(&sequences);
        if union.ranges().len() <= MAX_CONSUMED_RANGE_COUNT {
            *known = union;
        }
    }
    unjoined.sums = count.sums;
    unjoined.version += 1;
    state.processing.withdrawals.entries.iter_mut().for_each(|withdrawal| withdrawal.is_mask_pending = false);
    remove_expired_streams(state);
    super::check_archive(state, &count.publication)?;
    archive::apply(state, count.publication)
}

fn remove_expired_streams(state: &mut ClusterState) {
    let (streams, processing) = (&mut state.streams.streams, &mut state.processing);
    streams.retain(|&stream_id, stream| {
        stream.status != StreamStatus::Sealed
            || processing.get_expired_sequences(stream_id).find_first_missing(0) < stream.saved_prefix.batch_count
    });
    processing.planned_batch_counts.retain(|stream, _| streams.contains_key(stream));
    let (_, floor) = processing.live.get_floor();
    processing.unjoined.consumed.retain(|stream, sequences| {
        *sequences = sequences.intersection(&floor.get_needed_sequences(*stream));
        streams.contains_key(stream) && !sequences.is_empty()
    });
}
