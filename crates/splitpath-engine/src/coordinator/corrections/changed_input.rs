//! What a correction adds to and removes from the input, according to the log's index.

use crate::coordinator::Coordinator;
use crate::protocol::{BUCKET_MS, SliceExtent};
use futures::{StreamExt, stream};
use splitpath_control::ClusterState;
use splitpath_control::state::processing::{BlockSelection, BlockStatus, BlockStatuses, Correction};
use splitpath_record::{SequenceSet, StreamId, TapId};
use std::collections::BTreeMap;

const CONCURRENT_INDEX_READ_COUNT: usize = 128;

/// By the start of the slice, and the tap.
pub(super) type TapExtents = BTreeMap<(u64, TapId), SliceExtent>;

#[derive(Default)]
pub(super) struct ChangedInput {
    /// Other corrections and withdrawals change the statuses of blocks, and this version.
    pub sums_version: u64,
    /// The number of records that are joined only without or only with the correction, by slice.
    pub record_counts: BTreeMap<u64, u64>,
    pub added: TapExtents,
    pub removed: TapExtents,
    /// The batches of expired records that have no block after the floor.
    pub consumed: Vec<(StreamId, SequenceSet)>,
}

impl Coordinator {
    pub(super) async fn fetch_changed_input(&self, state: &ClusterState, correction: &Correction) -> ChangedInput {
        let processing = &state.processing;
        let mut changes = ChangedInput {
            sums_version: processing.sums_version,
            ..ChangedInput::default()
        };
        let indexes = stream::iter(processing.list_changed_blocks(correction)).map(|selection| async move {
            (
                self.fetch_divided_index(state, selection.clone(), u64::MAX).await,
                selection,
            )
        });
        let mut indexes = indexes.buffered(CONCURRENT_INDEX_READ_COUNT);
        while let Some((parts, selection)) = indexes.next().await {
            let tap = selection.stream.tap;
            let statuses = BlockStatuses::new(processing, Some(correction), selection.stream, selection.sequences);
            for (part, index) in parts {
                for (slice_ms, extent) in index {
                    let is_masked = processing
                        .withdrawals
                        .list_for_tap(tap)
                        .any(|entry| entry.get_mask_ms().contains(&slice_ms));
                    changes.add_extent(
                        (slice_ms, tap),
                        extent,
                        statuses.get_statuses(&part, slice_ms),
                        is_masked,
                    );
                }
            }
        }
        for late in correction
            .get_late_blocks()
            .iter()
            .filter(|late| late.is_expired)
            .collect::<Vec<_>>()
        {
            let retained = BlockSelection {
                time_ms: processing.live.get_floor().0..u64::MAX,
                ..late.blocks.clone()
            };
            let parts = self.fetch_divided_index(state, retained, BUCKET_MS).await;
            let mut later = SliceExtent::default();
            parts
                .into_iter()
                .flat_map(|(_, index)| index.into_values())
                .for_each(|extent| later.merge(extent));
            changes.consumed.push((
                late.blocks.stream,
                late.blocks.sequences.difference(&later.sequences.into()),
            ));
        }
        changes
    }
}

impl ChangedInput {
    fn add_extent(&mut self, key: (u64, TapId), extent: SliceExtent, [old, new]: [BlockStatus; 2], is_masked: bool) {
        if (old == BlockStatus::Joined) != (new == BlockStatus::Joined) && extent.record_count > 0 {
            *self.record_counts.entry(key.0).or_default() += extent.record_count;
        }
        let added = match (old, new) {
            (BlockStatus::Skipped, BlockStatus::Joined) => extent,
            (BlockStatus::Skipped, BlockStatus::Withdrawn) => extent.into_withdrawn(),
            // A mask moves the counters itself.
            (BlockStatus::Joined, BlockStatus::Withdrawn) if !is_masked => {
                self.removed.entry(key).or_default().merge(extent.clone());
                extent.into_withdrawn()
            }
            _ => return,
        };
        self.added.entry(key).or_default().merge(added);
    }
}
