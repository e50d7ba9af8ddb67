//! Queues late blocks until a correction counts them.

use super::late_blocks::{LateBlocks, MAX_INTERVAL_RANGE_COUNT};
use super::plan::BlockSelection;
use super::state::ProcessingState;
use crate::effect::Effect;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{ClusterVersion, SequenceSet, StreamId};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

impl ProcessingState {
    /// Returns the late blocks that wait for a correction, and those of the running corrections.
    pub fn list_uncounted_blocks(&self) -> impl Iterator<Item = &LateBlocks> {
        self.late_blocks.iter().chain(
            self.corrections
                .iter()
                .flat_map(|correction| correction.get_late_blocks()),
        )
    }

    /// Returns the first hour whose version 1 waits for late blocks.
    pub fn find_withheld_hour(&self) -> Option<u64> {
        self.list_uncounted_blocks()
            .filter_map(|late| late.withheld_hour_ms)
            .min()
    }

    /// Returns the time before which late records are not joined with the log.
    pub fn get_joinable_from_ms(&self) -> u64 {
        self.live.get_floor().0.max(self.released.frozen_until_ms)
    }

    /// Queues the blocks in `slices_ms` of the new batches `sequences`. The first open hour and the one before it get
    /// entries of their own, so that the records of each can be corrected at their own pace.
    pub(super) fn queue_late_blocks(
        &mut self,
        (stream, sequences): (StreamId, Range<u64>),
        slices_ms: &SequenceSet,
        open_hour_ms: u64,
        wall_time_ms: u64,
        cluster_version: ClusterVersion,
    ) {
        let floor_ms = self.live.get_floor().0;
        let gaps_ms = Vec::from_iter(self.live.list_gaps());
        // The retained log and live flows must also have the blocks that a frozen hour or a gap takes as expired ones.
        let frozen_ms = SequenceSet::from_iter(
            gaps_ms
                .iter()
                .cloned()
                .chain(Some(floor_ms..self.get_joinable_from_ms())),
        );
        for part in self.withdrawals.divide_sequences(stream, sequences) {
            let extend_to_mask_end = |time_ms: Range<u64>| {
                time_ms.start..self.withdrawals.extend_to_mask_end(stream, part.start, time_ms.end)
            };
            let expired_ms = SequenceSet::from_iter(
                gaps_ms
                    .iter()
                    .cloned()
                    .chain(Some(0..self.get_joinable_from_ms()))
                    .map(extend_to_mask_end),
            );
            let end_ms = self.counted_until_ms.max(expired_ms.get_bounds().end);
            let bounds = ([&frozen_ms, &expired_ms].into_iter().flat_map(SequenceSet::ranges))
                .flat_map(|time_ms| [time_ms.start, time_ms.end])
                .chain([0, floor_ms, open_hour_ms.saturating_sub(HOUR_MS), open_hour_ms, end_ms]);
            let bounds = Vec::from_iter(BTreeSet::from_iter(bounds.map(|time_ms| time_ms.min(end_ms))));
            for time_ms in bounds.windows(2).map(|pair| pair[0]..pair[1]) {
                let slices_ms = slices_ms.intersection(&time_ms.clone().into());
                let intervals_ms = (Effect::LateIntervals.applies_at(cluster_version))
                    .then(|| (slices_ms.align_ranges(INTERVAL_MS)).limit_range_count(MAX_INTERVAL_RANGE_COUNT));
                let slices_ms = slices_ms.get_bounds();
                let is_expired = expired_ms.contains(time_ms.start);
                let is_retained = !is_expired || frozen_ms.contains(time_ms.start);
                let kinds = [is_expired.then_some(true), is_retained.then_some(false)];
                for is_expired in kinds.into_iter().flatten().filter(|_| !slices_ms.is_empty()) {
                    self.push_late_blocks(LateBlocks {
                        blocks: BlockSelection {
                            stream,
                            sequences: part.clone().into(),
                            time_ms: time_ms.clone(),
                        },
                        slices_ms: slices_ms.clone(),
                        is_expired,
                        withheld_hour_ms: (time_ms.start >= open_hour_ms).then_some(open_hour_ms),
                        queued_at_ms: wall_time_ms..=wall_time_ms,
                        intervals_ms: intervals_ms.clone(),
                    });
                }
            }
        }
    }

    pub(super) fn push_late_blocks(&mut self, added: LateBlocks) {
        let queue = Arc::make_mut(&mut self.late_blocks);
        if !queue.iter_mut().rev().any(|known| known.try_merge(&added)) {
            queue.push(added);
        }
    }

    /// Queues the blocks of `gap_ms`, which has just become a gap, as expired ones too.
    pub(super) fn freeze_late_blocks(&mut self, gap_ms: &SequenceSet) {
        let other_ms = SequenceSet::from(0..u64::MAX).difference(gap_ms);
        let mut queue = Vec::new();
        for late in self.late_blocks.iter() {
            if late.is_expired {
                queue.push(late.clone());
                continue;
            }
            queue.extend((other_ms.ranges().iter()).filter_map(|time_ms| late.select_time(time_ms.clone())));
            for part in (gap_ms.ranges().iter()).filter_map(|time_ms| late.select_time(time_ms.clone())) {
                queue.extend([
                    LateBlocks {
                        is_expired: true,
                        ..part.clone()
                    },
                    part,
                ]);
            }
        }
        self.late_blocks = Arc::new(queue);
    }

    /// Updates the queue after the floor or the frozen hours have advanced from `previous_joinable_from_ms`.
    ///
    /// Those of `previous_gaps_ms` are queued as expired ones already.
    pub(super) fn expire_late_blocks(&mut self, previous_joinable_from_ms: u64, previous_gaps_ms: &SequenceSet) {
        let floor_ms = self.live.get_floor().0;
        let joinable_from_ms = self.get_joinable_from_ms();
        let parts = self.late_blocks.iter().flat_map(|late| {
            if late.is_expired {
                return [Some(late.clone()), None];
            }
            let expired = late.select_time(previous_joinable_from_ms..joinable_from_ms);
            let expired = expired.filter(|late| !previous_gaps_ms.contains(late.slices_ms.start));
            [
                expired.map(|late| LateBlocks {
                    is_expired: true,
                    ..late
                }),
                late.select_time(floor_ms..u64::MAX),
            ]
        });
        self.late_blocks = Arc::new(parts.flatten().collect());
    }
}
