//! Frozen: the retention floor, records below it, and lost data. `None` rejects a command.

use super::processing::{BlockSelectionV1, LossNoteV1, ProcessingStateV1};
use super::streams::{StreamStatusV1, StreamsStateV1};
use super::track::{CauseV1, CheckpointV1, get_batch_count, get_closed_until_ms};
use serde::Deserialize;
use splitpath_record::{BlobRef, Digest, JoinSettings, SequenceSet, StreamId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Deserialize)]
pub struct UnjoinedCountV1 {
    expected_version: u64,
    counted: Vec<BlockSelectionV1>,
    sums: Vec<BlobRef>,
}

#[derive(Deserialize)]
pub struct LostDataV1 {
    revision: u64,
    blobs: BTreeSet<Digest>,
    batches: BTreeMap<StreamId, SequenceSet>,
}

#[derive(Deserialize)]
pub struct LossReleaseV1 {
    lost: LostDataV1,
    start_ms: u64,
    notes: Vec<LossNoteV1>,
}

impl LostDataV1 {
    fn contains_any<'a>(&self, blobs: impl IntoIterator<Item = &'a BlobRef>) -> bool {
        blobs.into_iter().any(|blob| self.blobs.contains(&blob.digest))
    }

    fn affects_checkpoint(&self, checkpoint: &CheckpointV1) -> bool {
        self.contains_any(checkpoint.list_blobs())
            || self
                .batches
                .iter()
                .any(|(&stream, lost)| !lost.is_disjoint(&checkpoint.get_needed_sequences(stream)))
    }
}

impl ProcessingStateV1 {
    fn list_floor_candidates(&self) -> impl DoubleEndedIterator<Item = (&u64, &CheckpointV1)> {
        let mut counts = self.planned_batch_counts.iter();
        let has_seen_all_batches = counts.all(|(&id, &count)| get_batch_count(&self.live.position, id) >= count);
        self.live
            .list_usable_checkpoints()
            .filter(move |&(time_ms, checkpoint)| {
                let mut corrections = self.correction.iter();
                corrections.all(|other| *time_ms <= other.start_ms && other.track.checkpoints.contains_key(time_ms))
                    && *time_ms > self.live.get_floor_ms()
                    && has_seen_all_batches
                    && checkpoint.has_all_records
            })
    }

    pub fn advance_floor(&mut self, floor_ms: u64, streams: &mut StreamsStateV1) -> Option<()> {
        let position = self
            .list_floor_candidates()
            .find(|(time_ms, _)| **time_ms == floor_ms)?
            .1
            .position
            .clone();
        if self.live.is_stale_before(CauseV1::LateRecords, floor_ms) {
            for (&id, &count) in &self.planned_batch_counts {
                let time_ms = self.get_joinable_from_ms()..floor_ms;
                self.unjoined
                    .add_pending(id, get_batch_count(&position, id)..count, time_ms);
            }
        }
        for track in self.list_tracks_mut() {
            track.checkpoints.retain(|&time_ms, _| time_ms >= floor_ms);
            track.stale_times_ms.retain(|_, times_ms| *times_ms.end() >= floor_ms);
            for times_ms in track.stale_times_ms.values_mut() {
                *times_ms = floor_ms.max(*times_ms.start())..=*times_ms.end();
            }
            track
                .withholding
                .iter_mut()
                .for_each(|withheld| withheld.from_ms = withheld.from_ms.max(floor_ms));
        }
        self.remove_expired_streams(streams);
        self.drop_unused_rules()
    }

    pub fn count_unjoined(&mut self, count: UnjoinedCountV1, streams: &mut StreamsStateV1) -> Option<()> {
        if count.expected_version != self.unjoined.version {
            return None;
        }
        self.unjoined.pending.retain_mut(
            |BlockSelectionV1 {
                 stream,
                 sequences,
                 time_ms,
             }| {
                for counted in count
                    .counted
                    .iter()
                    .filter(|other| other.stream == *stream && other.time_ms == *time_ms)
                {
                    *sequences = sequences.difference(&counted.sequences);
                }
                !sequences.is_empty()
            },
        );
        (self.unjoined.sums, self.unjoined.version) = (count.sums, count.expected_version + 1);
        self.remove_expired_streams(streams);
        Some(())
    }

    fn remove_expired_streams(&mut self, StreamsStateV1 { streams, .. }: &mut StreamsStateV1) {
        let floor = &self.live.checkpoints[&self.live.get_floor_ms()];
        streams.retain(|&id, stream| {
            let pending = self.unjoined.pending.iter().filter(|pending| pending.stream == id);
            let needed = pending.fold(floor.get_needed_sequences(id), |needed, blocks| {
                needed.union(&blocks.sequences)
            });
            let needed = needed.difference(&self.released.batches.get(&id).cloned().unwrap_or_default());
            stream.status != StreamStatusV1::Sealed || !needed.is_disjoint(&(0..stream.saved_prefix.batch_count).into())
        });
        self.planned_batch_counts.retain(|id, _| streams.contains_key(id));
    }

    /// Returns the new floor, and the checkpoint from which to recompute `lost`, unless it needs a release.
    fn plan_recovery(&self, lost: &LostDataV1, settings: &JoinSettings) -> (u64, Option<u64>) {
        let lost_hours = self
            .live
            .closed_hours
            .iter()
            .find(|hours| lost.contains_any(&hours.sums));
        let recomputes_lost_hours = |&(&time_ms, _): &(&u64, &CheckpointV1)| {
            lost_hours.is_none_or(|hours| get_closed_until_ms(time_ms, settings) < hours.until_ms)
        };
        let floors = self.live.checkpoints.iter().take(1).chain(self.list_floor_candidates());
        let floors: Vec<_> = floors.filter(recomputes_lost_hours).collect();
        let mut starts = self.live.list_usable_checkpoints().filter(recomputes_lost_hours);
        let has_unjoined_blocks = self.unjoined.pending.iter().all(|blocks| {
            lost.batches
                .get(&blocks.stream)
                .is_none_or(|sequences| sequences.is_disjoint(&blocks.sequences))
        });
        if has_unjoined_blocks
            && !lost.contains_any(&self.unjoined.sums)
            && let Some(&(&floor_ms, _)) = floors.iter().find(|(_, floor)| !lost.affects_checkpoint(floor))
            && let Some((&start_ms, _)) = starts.rfind(|(_, start)| !lost.affects_checkpoint(start))
        {
            return (floor_ms, Some(start_ms));
        }
        let floor = floors
            .into_iter()
            .rfind(|(_, floor)| !lost.contains_any(&floor.open_hours));
        (floor.map_or(self.live.get_floor_ms(), |(&time_ms, _)| time_ms), None)
    }

    fn discard_history(&mut self, lost: &LostDataV1, floor_ms: u64, streams: &mut StreamsStateV1) -> Option<()> {
        self.correction = None;
        if floor_ms > self.live.get_floor_ms() {
            self.advance_floor(floor_ms, streams)?;
        }
        (lost.revision == self.live.revision).then_some(())
    }

    pub fn recompute_lost_data(
        &mut self,
        lost: &LostDataV1,
        streams: &mut StreamsStateV1,
        settings: &JoinSettings,
    ) -> Option<()> {
        let (floor_ms, Some(start_ms)) = self.plan_recovery(lost, settings) else {
            return None;
        };
        self.discard_history(lost, floor_ms, streams)?;
        let live = &self.live;
        let recovery_blobs = (live
            .spans
            .iter()
            .flat_map(|span| &span.totals.parts)
            .map(|(_, blob)| blob))
        .chain(&live.open_hours)
        .chain(live.closed_hours.iter().flat_map(|hours| &hours.sums))
        .chain(
            live.checkpoints
                .range(live.get_recovery_ms()..)
                .flat_map(|(_, stored)| stored.list_blobs()),
        );
        if lost.contains_any(recovery_blobs) {
            self.rewind_live_track(start_ms, CauseV1::DataLoss, settings)?;
        }
        self.live
            .checkpoints
            .retain(|_, checkpoint| !lost.affects_checkpoint(checkpoint));
        Some(())
    }

    pub fn release_lost_data(
        &mut self,
        LossReleaseV1 { lost, start_ms, notes }: LossReleaseV1,
        published_until_ms: u64,
        streams: &mut StreamsStateV1,
        settings: &JoinSettings,
    ) -> Option<()> {
        if self.plan_recovery(&lost, settings) != (start_ms, None) {
            return None;
        }
        self.discard_history(&lost, start_ms, streams)?;
        let Self {
            live,
            unjoined,
            released,
            ..
        } = self;
        let start = live.checkpoints.get_mut(&start_ms)?;
        if lost.contains_any(start.list_blobs()) {
            released
                .unlabelled_times_ms
                .push(start_ms.saturating_sub(settings.get_lookahead_ms())..start_ms);
        }
        start
            .live_flows
            .parts
            .retain(|(_, blob)| !lost.contains_any(start.open_hours.iter().chain([blob])));
        let closed_sums = live.closed_hours.iter_mut().map(|hours| &mut hours.sums);
        for sums in closed_sums.chain([&mut unjoined.sums, &mut start.open_hours]) {
            if lost.contains_any(sums.iter()) {
                sums.clear();
            }
        }
        unjoined.version += 1;
        for (stream, sequences) in lost.batches {
            let known = released.batches.entry(stream).or_default();
            *known = known.union(&sequences);
        }
        released.notes.extend(notes);
        released.frozen_until_ms = published_until_ms;
        self.rewind_live_track(start_ms, CauseV1::DataLoss, settings)
    }
}
