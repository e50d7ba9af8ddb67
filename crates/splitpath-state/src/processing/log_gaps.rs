//! Event time whose log the nodes had to delete before the object store had it. See `journal/design/log-gaps.md`.
//!
//! A *gap* starts with an hour and ends at a checkpoint. It counts as past retention, and the time before it stays
//! correctable: such a correction ends with the lookahead of the last hour before the gap.

use super::correction_start::list_stale_policies;
use super::loss::report_unfinished_reclassification;
use super::state::ProcessingState;
use super::track::{Track, get_closed_until_ms};
use crate::{ClusterState, Conflict};
use serde::{Deserialize, Serialize};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{SequenceSet, StreamId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// The batches after the local floor have on-time records up to about this long before it.
const START_MARGIN_MS: u64 = HOUR_MS / 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogGap {
    pub time_ms: Range<u64>,
    /// The batches that nodes delete without an upload. No time outside the gap needs them.
    pub batches: BTreeMap<StreamId, SequenceSet>,
}

impl Track {
    /// Returns the gaps after the floor, oldest first.
    pub fn list_gaps(&self) -> impl DoubleEndedIterator<Item = Range<u64>> {
        let later = self.checkpoints.range(self.get_floor().0 + 1..);
        later.filter_map(|(&time_ms, checkpoint)| Some(checkpoint.gap_from_ms?..time_ms))
    }

    /// Returns the first gap that ends after `time_ms`.
    pub fn find_next_gap(&self, time_ms: u64) -> Option<Range<u64>> {
        self.list_gaps().find(|gap_ms| gap_ms.end > time_ms)
    }

    /// Returns the time from which the log is complete.
    pub fn get_last_gap_end_ms(&self) -> u64 {
        self.list_gaps().next_back().map_or(0, |gap_ms| gap_ms.end)
    }
}

impl ProcessingState {
    /// Like `get_joinable_from_ms`, for the time between the gaps that contains `time_ms`, or follows its gap.
    pub fn get_joinable_from_ms_at(&self, time_ms: u64) -> u64 {
        let earlier = self.live.list_gaps().filter(|gap_ms| gap_ms.start <= time_ms);
        earlier.fold(self.get_joinable_from_ms(), |from_ms, gap_ms| from_ms.max(gap_ms.end))
    }
}

impl ClusterState {
    /// Returns the input time that no correction reads: the gaps, except the lookahead of the hour before each.
    pub fn list_unreadable_times(&self) -> SequenceSet {
        let lookahead_ms = self.settings.join.get_lookahead_ms();
        (self
            .processing
            .live
            .list_gaps()
            .map(|gap_ms| gap_ms.start + lookahead_ms..gap_ms.end))
        .collect()
    }

    /// Returns the times whose blocks nothing reads, each with the number of batches of `stream` for which that holds.
    pub fn list_unreadable_blocks(&self, stream: StreamId) -> Vec<(u64, Range<u64>)> {
        let count_batches = |time_ms: &Range<u64>| {
            // The position is empty once that checkpoint, and so every batch before it, is evicted.
            let position = self
                .processing
                .live
                .checkpoints
                .get(&time_ms.end)?
                .position
                .get(&stream)?;
            let awaited = self.processing.list_uncounted_blocks().filter(|late| {
                late.is_expired
                    && late.blocks.stream == stream
                    && late.slices_ms.start < time_ms.end
                    && time_ms.start < late.slices_ms.end
            });
            let first_sequences = awaited.map(|late| late.blocks.sequences.get_bounds().start);
            Some(first_sequences.fold(position.batch_count, u64::min))
        };
        (self.list_unreadable_times().ranges().iter())
            .filter_map(|time_ms| Some((count_batches(time_ms)?, time_ms.clone())))
            .collect()
    }

    /// Returns the start of a gap that continues from the local floor, unless no correctable time would precede it.
    fn find_gap_start_ms(&self) -> Option<u64> {
        let (local_floor_ms, _) = self.processing.get_local_floor();
        let start_ms = get_closed_until_ms(local_floor_ms.saturating_sub(START_MARGIN_MS), &self.settings.join);
        let start_ms = (self.processing.live.find_next_gap(start_ms)).map_or(start_ms, |earlier_ms| {
            match earlier_ms.end == local_floor_ms {
                true => earlier_ms.start,
                false => earlier_ms.start.min(start_ms),
            }
        });
        (start_ms > self.processing.get_joinable_from_ms()).then_some(start_ms)
    }

    pub fn can_add_gap(&self) -> bool {
        self.find_gap_start_ms().is_some()
    }

    /// Returns the gap that would free the log before the checkpoint `end_ms`, with all batches that only it and earlier
    /// time need. It starts after the time whose log an operator's command still needs. Returns `None` if that leaves no
    /// gap, or if no correctable time would precede it.
    pub fn plan_gap(&self, end_ms: u64) -> Option<LogGap> {
        self.plan_gap_after(end_ms, &self.list_reclassified_times())
    }

    /// Like `plan_gap`, but the gap can take hours from a reclassification that needs earlier time, and so the store.
    /// Those hours keep their labels. This is for a disk that refuses batches.
    pub fn plan_gap_in_reclassification(&self, end_ms: u64) -> Option<LogGap> {
        let gap = self.plan_gap_after(end_ms, &SequenceSet::default())?;
        let first_ms = self.list_reclassified_times().ranges().first()?.start;
        (self.cluster_version >= 6 && first_ms < gap.time_ms.start.min(self.processing.local_floor_ms)).then_some(gap)
    }

    fn list_reclassified_times(&self) -> SequenceSet {
        let stale = list_stale_policies(self).into_iter();
        (stale.filter_map(|(time_ms, has_other_rules)| has_other_rules.then_some(time_ms))).collect()
    }

    fn plan_gap_after(&self, end_ms: u64, reclassified_ms: &SequenceSet) -> Option<LogGap> {
        let processing = &self.processing;
        let live = &processing.live;
        let (local_floor_ms, _) = processing.get_local_floor();
        let (_, end) =
            (live.list_restart_checkpoints()).find(|&(time_ms, _)| time_ms == end_ms && local_floor_ms < end_ms)?;
        let mut start_ms = self.find_gap_start_ms()?;
        let pending = (processing.withdrawals.entries.iter()).map(|entry| entry.pending_ms.clone());
        let awaited_ms = SequenceSet::from_iter(pending).union(reclassified_ms);
        let new_ms = SequenceSet::from(start_ms..end_ms).difference(&live.list_gaps().collect());
        if let Some(last_ms) = awaited_ms.intersection(&new_ms).ranges().last() {
            start_ms = last_ms
                .end
                .max(live.get_last_gap_end_ms() + 1)
                .next_multiple_of(HOUR_MS);
            if self.cluster_version < 6 || start_ms + self.settings.join.get_lookahead_ms() >= end_ms {
                return None;
            }
        }
        let batches = self.streams.streams.keys().map(|&stream| {
            let needed = end
                .get_needed_sequences(stream)
                .union(&processing.get_uncounted_sequences(stream));
            (stream, self.get_unstored_sequences(stream).difference(&needed))
        });
        Some(LogGap {
            time_ms: start_ms..end_ms,
            batches: batches.filter(|(_, sequences)| !sequences.is_empty()).collect(),
        })
    }

    /// Applies a result of `plan_gap`, without the batches that earlier time needs. Nodes keep those until their upload.
    pub(super) fn add_gap(&mut self, gap: LogGap) -> Result<(), Conflict> {
        let Range { start, end } = gap.time_ms;
        let mut plans = [self.plan_gap(end), self.plan_gap_in_reclassification(end)]
            .into_iter()
            .flatten();
        let planned = plans
            .find(|planned| planned.time_ms == gap.time_ms)
            .ok_or(Conflict::Floor)?;
        let readable_until_ms = start + self.settings.join.get_lookahead_ms();
        if self.cluster_version >= 6 {
            report_unfinished_reclassification(self, readable_until_ms..end);
        }
        let processing = &mut self.processing;
        // They start again, and then end at the gap.
        processing.drop_corrections(|correction| !correction.is_expired() && correction.time_ms.start < end);
        processing
            .freeze_late_blocks(&SequenceSet::from(start..end).difference(&processing.live.list_gaps().collect()));
        for (stream, sequences) in planned.batches {
            let deleted = sequences.intersection(gap.batches.get(&stream).unwrap_or(&SequenceSet::default()));
            let skipped = processing.expired.consumed.entry(stream).or_default();
            *skipped = skipped.union(&deleted);
        }
        let checkpoints = &mut processing.live.checkpoints;
        checkpoints.retain(|time_ms, _| !(readable_until_ms..end).contains(time_ms));
        Arc::make_mut(checkpoints.get_mut(&end).ok_or(Conflict::Floor)?).gap_from_ms = Some(start);
        processing.sums_version += 1;
        self.evict_until(end)
    }
}
