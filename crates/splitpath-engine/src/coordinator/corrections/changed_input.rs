//! What a correction adds to and removes from the input, according to the log's index.

use crate::coordinator::Coordinator;
use crate::protocol::{BUCKET_MS, SliceExtent};
use futures::{StreamExt, stream};
use splitpath_record::time::{DAY_MS, INTERVAL_MS, align_down, format_time};
use splitpath_record::{SequenceSet, StreamId, TapId};
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    BlockSelection, BlockStatus, BlockStatuses, BlockTrace, Correction, InputCounters, ReportedLoss,
};
use std::collections::BTreeMap;

const CONCURRENT_INDEX_READ_COUNT: usize = 128;
/// More than one loss can mark.
const MAX_EARLY_MARKED_MS: u64 = 93 * DAY_MS;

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
    /// They stand for the marks that `added` leaves out.
    pub losses: Vec<ReportedLoss>,
    /// The intervals in which the correction can lift the marks of reported losses.
    pub lifted_ms: SequenceSet,
    /// What the taps of those marks still have in those intervals.
    pub kept: InputCounters,
}

impl Coordinator {
    pub(super) async fn fetch_changed_input(&self, state: &ClusterState, correction: &Correction) -> ChangedInput {
        let processing = &state.processing;
        let mut changes = ChangedInput {
            sums_version: processing.sums_version,
            ..ChangedInput::default()
        };
        // The hours of a gap take a change only as expired records or as a mask.
        let (gaps_ms, unreadable_ms) = match correction.is_expired() {
            true => Default::default(),
            false => (
                SequenceSet::from_iter(processing.live.list_gaps()),
                state.list_unreadable_times(),
            ),
        };
        let mut selections = Vec::new();
        for selection in processing.list_changed_blocks(correction) {
            let (kept, loss) = self.separate_early_marks(state, selection).await;
            selections.extend(kept);
            changes
                .losses
                .extend(loss.filter(|_| !correction.get_late_blocks().is_empty()));
        }
        let indexes = stream::iter(selections).map(|selection| async move {
            (
                self.fetch_divided_index(state, selection.clone(), u64::MAX).await,
                selection,
            )
        });
        let mut indexes = indexes.buffered(CONCURRENT_INDEX_READ_COUNT);
        while let Some((parts, selection)) = indexes.next().await {
            let statuses = BlockStatuses::new(processing, Some(correction), selection.stream, selection.sequences);
            for (part, index) in parts {
                for (slice_ms, extent) in index
                    .into_iter()
                    .filter(|(slice_ms, _)| !unreadable_ms.contains(*slice_ms))
                {
                    let traces = statuses.trace_blocks(&part, slice_ms);
                    let is_masked = (processing.withdrawals.list_for_tap(traces[0].attribution.tap))
                        .any(|entry| entry.get_mask_ms().contains(&slice_ms));
                    changes.count_records(slice_ms, &extent, &traces);
                    if !gaps_ms.contains(slice_ms) {
                        changes.add_extent(slice_ms, extent, traces, is_masked);
                    }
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
        (changes.lifted_ms, changes.kept) = self.fetch_kept_counters(state, correction).await;
        changes
    }

    /// Returns [`ChangedInput::lifted_ms`] and [`ChangedInput::kept`].
    async fn fetch_kept_counters(&self, state: &ClusterState, correction: &Correction) -> (SequenceSet, InputCounters) {
        let processing = &state.processing;
        let lifting = (processing.withdrawals.entries.iter())
            .filter(|entry| entry.loss_count > 0 && entry.is_applied_by(correction));
        let lifted_ms = SequenceSet::from_iter(lifting.clone().map(|entry| entry.get_corrected_ms(correction)))
            .align_ranges(INTERVAL_MS);
        let moves = (lifting.clone()).flat_map(|entry| processing.withdrawals.list_incoming_moves(entry.request.tap));
        let taps = Vec::from_iter(lifting.chain(moves).map(|entry| entry.request.tap));
        let mut kept = InputCounters::default();
        for (&stream, &batch_count) in &processing.planned_batch_counts {
            if !taps.contains(&stream.tap) {
                continue;
            }
            let sequences = (processing.live.get_floor().1.get_needed_sequences(stream)).take_before(batch_count);
            let statuses = BlockStatuses::new(processing, Some(correction), stream, sequences.clone());
            let selection = BlockSelection {
                stream,
                sequences,
                time_ms: lifted_ms.get_bounds(),
            };
            for (part, index) in self.fetch_divided_index(state, selection, u64::MAX).await {
                for (slice_ms, extent) in index {
                    if let Some(attribution) = statuses.trace_blocks(&part, slice_ms)[1].get_joined_attribution() {
                        extent.add_counters_to(&mut kept, slice_ms, attribution.tap);
                    }
                }
            }
        }
        (lifted_ms, kept)
    }

    /// Returns the parts of `selection` that a correction applies interval by interval.
    ///
    /// Wrong dates can mark decades, and each marked hour would get a version. So if `selection` has over
    /// [`MAX_EARLY_MARKED_MS`] without records before the first stored hour, one loss stands for that time.
    async fn separate_early_marks(
        &self,
        state: &ClusterState,
        selection: BlockSelection,
    ) -> (Vec<BlockSelection>, Option<ReportedLoss>) {
        if selection.time_ms.start + MAX_EARLY_MARKED_MS >= selection.time_ms.end {
            return (vec![selection], None);
        }
        let find_first_hour = || self.services.archive.find_first_hour();
        let first_hour_ms = self
            .services
            .retry_until_success("reading the catalog".to_owned(), find_first_hour)
            .await;
        let early_until_ms = align_down(first_hour_ms.unwrap_or(state.archive.published_until_ms), BUCKET_MS);
        let early_ms = selection.time_ms.start..early_until_ms.clamp(selection.time_ms.start, selection.time_ms.end);
        let select_time = |time_ms| BlockSelection {
            time_ms,
            ..selection.clone()
        };
        let parts = self.fetch_divided_index(state, select_time(early_ms), 0).await;
        let select_buckets = |has_records| -> SequenceSet {
            let buckets = parts.iter().flat_map(|(_, index)| index);
            let buckets = buckets.filter(|(_, extent)| (extent.record_count > 0) == has_records);
            buckets.map(|(&start_ms, _)| start_ms..start_ms + BUCKET_MS).collect()
        };
        let marked_ms = select_buckets(false).difference(&select_buckets(true));
        if marked_ms.len() <= MAX_EARLY_MARKED_MS {
            return (vec![selection], None);
        }
        let tap = selection.stream.tap;
        let bounds_ms = marked_ms.get_bounds();
        let [from, to] = [bounds_ms.start, bounds_ms.end].map(format_time);
        let loss = ReportedLoss {
            taps: vec![tap],
            time_ms: 0..bounds_ms.end,
            text: format!(
                "tap {:?} lost or rejected input dated from {from} to {to}",
                state.streams.taps[&tap].name
            ),
        };
        let kept_ms = select_buckets(true).union(&(early_until_ms..u64::MAX).into());
        let kept_ms = kept_ms.intersection(&selection.time_ms.clone().into());
        (kept_ms.ranges().iter().cloned().map(select_time).collect(), Some(loss))
    }
}

impl ChangedInput {
    fn count_records(&mut self, slice_ms: u64, extent: &SliceExtent, [old, new]: &[BlockTrace; 2]) {
        if old.get_joined_attribution() != new.get_joined_attribution() && extent.record_count > 0 {
            *self.record_counts.entry(slice_ms).or_default() += extent.record_count;
        }
    }

    fn add_extent(&mut self, slice_ms: u64, extent: SliceExtent, [old, mut new]: [BlockTrace; 2], is_masked: bool) {
        let key = (slice_ms, old.attribution.tap);
        match (old.status, new.status) {
            (BlockStatus::Skipped, BlockStatus::Joined | BlockStatus::Withdrawn) => {}
            // A mask moves the counters itself.
            (BlockStatus::Joined, BlockStatus::Withdrawn) if is_masked => return,
            (BlockStatus::Joined, BlockStatus::Joined | BlockStatus::Withdrawn) if old != new => {
                self.removed.entry(key).or_default().merge(extent.clone());
                // The counters already have the earlier moves.
                new.moves.drain(..old.moves.len());
            }
            _ => return,
        }
        self.added
            .entry(key)
            .or_default()
            .merge(extent.apply_trace(slice_ms, &new));
    }
}
