//! The saved input that is not divided into steps yet, by slice.

use crate::protocol::{BUCKET_MS, SliceExtent, SliceIndex};
use splitpath_state::processing::{BlockSelection, InputCounters, LogPosition};

use splitpath_record::time::align_down;
use splitpath_record::{SequenceSet, StreamId};
use std::collections::BTreeMap;

/// Bounds the (interval, tap) pairs of a step or span, and with them its totals and its share of the Raft state.
pub(crate) const MAX_COUNTER_COUNT: usize = 4096;
/// Bounds the Raft state: beyond this many ranges of a stream's remaining batches, the shortest gaps are not recorded.
const MAX_REMAINING_RANGE_COUNT: usize = 8;
/// The streams that exceed [`MAX_REMAINING_RANGE_COUNT`] share this many further ranges.
const SHARED_RANGE_COUNT: usize = 512;

pub(crate) struct SliceCatalog {
    planned_until_ms: u64,
    position: LogPosition,
    /// The entries of `extents` from this time on are buckets, so that a long backlog takes little memory.
    bucketed_from_ms: u64,
    extents: BTreeMap<(u64, StreamId), SliceExtent>,
}

/// Some batches of a stream, and the size of their blocks in a range of time.
pub(crate) type StreamInput = (StreamId, SequenceSet, u64);

/// The input of one step.
#[derive(Default)]
pub(crate) struct StepContent {
    pub end_ms: u64,
    pub streams: Vec<StreamInput>,
    pub size_bytes: u64,
    pub counters: InputCounters,
}

impl SliceCatalog {
    /// The caller must then add the indexes of the remaining batches of `position`.
    pub fn new(planned_until_ms: u64, position: LogPosition) -> Self {
        Self {
            planned_until_ms,
            bucketed_from_ms: planned_until_ms.next_multiple_of(BUCKET_MS),
            position,
            extents: BTreeMap::new(),
        }
    }

    pub fn get_position(&self) -> &LogPosition {
        &self.position
    }

    pub fn get_bucketed_from_ms(&self) -> u64 {
        self.bucketed_from_ms
    }

    /// If the first entry is a bucket that starts before `time_ms`, moves `bucketed_from_ms` past it and returns its
    /// blocks. The caller must read their index and add them as remaining batches.
    pub fn take_first_bucket(&mut self, time_ms: u64) -> Option<Vec<BlockSelection>> {
        let start_ms = self
            .find_first_slice()
            .filter(|start_ms| (self.bucketed_from_ms..time_ms).contains(start_ms))?;
        self.bucketed_from_ms = start_ms + BUCKET_MS;
        let mut selections = Vec::new();
        while let Some(entry) = self.extents.first_entry().filter(|entry| entry.key().0 == start_ms) {
            let ((_, stream), extent) = entry.remove_entry();
            let sequences = self.position[&stream].remaining.intersection(&extent.sequences.into());
            selections.push(BlockSelection {
                stream,
                sequences,
                time_ms: start_ms..self.bucketed_from_ms,
            });
        }
        Some(selections)
    }

    pub fn get_batch_count(&self, stream: StreamId) -> u64 {
        self.position.get(&stream).map_or(0, |position| position.batch_count)
    }

    /// Adds the index of batches that the position already includes. Earlier steps read their planned slices.
    pub fn add_remaining_batches(&mut self, stream: StreamId, mut index: SliceIndex) {
        for (slice_start_ms, extent) in index.split_off(&self.planned_until_ms) {
            let start_ms = if slice_start_ms < self.bucketed_from_ms {
                slice_start_ms
            } else {
                align_down(slice_start_ms, BUCKET_MS)
            };
            self.extents.entry((start_ms, stream)).or_default().merge(extent);
        }
    }

    /// Extends `stream` to `batch_count` batches. `index` describes the added ones.
    pub fn add_new_batches(&mut self, stream: StreamId, batch_count: u64, index: SliceIndex) {
        let position = self.position.entry(stream).or_default();
        position.remaining.insert_range(position.batch_count..batch_count);
        position.batch_count = batch_count;
        self.add_remaining_batches(stream, index);
    }

    /// Returns the stored size of the remaining input.
    pub fn count_bytes(&self) -> u64 {
        self.extents.values().map(|extent| extent.size_bytes).sum()
    }

    pub fn find_first_slice(&self) -> Option<u64> {
        self.extents
            .first_key_value()
            .map(|(&(slice_start_ms, _), _)| slice_start_ms)
    }

    /// Returns the start of the first slice with which the input has at least `min_bytes`.
    pub fn find_slice_at_size(&self, min_bytes: u64) -> Option<u64> {
        let mut size_bytes = 0;
        self.extents.iter().find_map(|(&(slice_ms, _), extent)| {
            size_bytes += extent.size_bytes;
            (size_bytes >= min_bytes).then_some(slice_ms)
        })
    }

    /// Returns the stored size of the blocks of the slice that starts at `slice_ms`.
    pub fn count_slice_bytes(&self, slice_ms: u64) -> u64 {
        (self.extents.iter())
            .skip_while(|((start_ms, _), _)| *start_ms < slice_ms)
            .take_while(|((start_ms, _), _)| *start_ms == slice_ms)
            .map(|(_, extent)| extent.size_bytes)
            .sum()
    }

    /// Returns the start of the first slice and its input so far, unless it is in a bucket.
    pub fn get_first_slice_input(&self) -> Option<(u64, Vec<StreamInput>)> {
        let slice_ms = self
            .find_first_slice()
            .filter(|&slice_ms| slice_ms < self.bucketed_from_ms)?;
        let extents = self
            .extents
            .iter()
            .take_while(|((start_ms, _), _)| *start_ms == slice_ms);
        Some((
            slice_ms,
            extents
                .map(|(&(_, stream), extent)| self.get_stream_input(stream, extent))
                .collect(),
        ))
    }

    fn get_stream_input(&self, stream: StreamId, extent: &SliceExtent) -> StreamInput {
        // Batches between the remaining ranges may have been deleted.
        let position = self.position.get(&stream);
        let sequences = position.map(|position| position.remaining.intersection(&extent.sequences.clone().into()));
        (stream, sequences.unwrap_or_default(), extent.size_bytes)
    }

    pub fn has_input_before(&self, time_ms: u64) -> bool {
        self.find_first_slice()
            .is_some_and(|slice_start_ms| slice_start_ms < time_ms)
    }

    pub fn retain_streams(&mut self, is_retained: impl Fn(&StreamId) -> bool) {
        self.position.retain(|stream, _| is_retained(stream));
    }

    /// Removes whole slices before `limit_ms`, until they have `target_bytes` or [`MAX_COUNTER_COUNT`] counters.
    pub fn take_step(&mut self, limit_ms: u64, target_bytes: u64) -> StepContent {
        let mut step = StepContent {
            end_ms: limit_ms,
            ..StepContent::default()
        };
        let mut streams = BTreeMap::<StreamId, SliceExtent>::new();
        let mut last_slice_ms = None;
        while let Some(entry) = self.extents.first_entry().filter(|entry| entry.key().0 < limit_ms) {
            let (slice_ms, stream) = *entry.key();
            let is_full = slice_ms >= self.bucketed_from_ms
                || step.size_bytes >= target_bytes
                || step.counters.count_entries() >= MAX_COUNTER_COUNT;
            if last_slice_ms.replace(slice_ms) != Some(slice_ms) && is_full {
                step.end_ms = slice_ms;
                break;
            }
            let extent = entry.remove();
            extent.add_counters_to(&mut step.counters, slice_ms, stream.tap);
            step.size_bytes += extent.size_bytes;
            streams.entry(stream).or_default().merge(extent);
        }
        for (stream, extent) in streams {
            self.position.entry(stream).or_default().consumed_bytes +=
                extent.counters.bytes + extent.reassigned.as_ref().map_or(0, |reassigned| reassigned.byte_count);
            step.streams.push(self.get_stream_input(stream, &extent));
        }
        self.planned_until_ms = step.end_ms;
        self.bucketed_from_ms = self.bucketed_from_ms.max(step.end_ms.next_multiple_of(BUCKET_MS));
        self.shrink_remaining_batches();
        step
    }

    /// Removes from the position the batches that have no unplanned block.
    pub fn shrink_remaining_batches(&mut self) {
        let mut needed = BTreeMap::<StreamId, SequenceSet>::new();
        for ((_, stream), extent) in &self.extents {
            let needed = needed.entry(*stream).or_default();
            if needed.find_first_missing(extent.sequences.start) < extent.sequences.end {
                needed.insert_range(extent.sequences.clone());
            }
        }
        let mut exact = Vec::new();
        for (stream, position) in &mut self.position {
            let needed = needed.remove(stream).unwrap_or_default();
            exact.push((position.remaining.intersection(&needed), position));
        }
        let is_fragmented = |needed: &SequenceSet| needed.ranges().len() > MAX_REMAINING_RANGE_COUNT;
        let fragmented_count = exact.iter().filter(|(needed, _)| is_fragmented(needed)).count();
        let max_range_count = MAX_REMAINING_RANGE_COUNT + SHARED_RANGE_COUNT / fragmented_count.max(1);
        for (needed, position) in exact {
            // A gap of `remaining` cannot be filled, since its batches may have been deleted.
            let mut needed = position
                .remaining
                .intersection(&needed.limit_range_count(max_range_count));
            if let Some(range) = needed.ranges().get(max_range_count) {
                needed.insert_range(range.start..position.batch_count);
            }
            position.remaining = position.remaining.intersection(&needed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::{btree_set, vec};
    use splitpath_record::time::SLICE_MS;
    use std::collections::BTreeSet;

    const STREAM: StreamId = StreamId { tap: 0, epoch: 0 };

    /// Each batch is the set of slice indexes for which it has a block of one byte.
    fn read_slice_index(batches: &[BTreeSet<u64>], sequences: &SequenceSet) -> SliceIndex {
        let mut index = SliceIndex::new();
        for sequence in sequences.iter() {
            for slice_index in &batches[sequence as usize] {
                let extent = SliceExtent {
                    sequences: sequence..sequence + 1,
                    size_bytes: 1,
                    ..SliceExtent::default()
                };
                index.entry(slice_index * SLICE_MS).or_default().merge(extent);
            }
        }
        index
    }

    proptest::proptest! {
        #[test]
        fn steps_read_every_block_once_across_reloads(
            batches in vec(btree_set(1..60u64, 0..3), 0..80),
            target_bytes in 1..8u64,
            reload_period in 1..5usize,
        ) {
            let batch_count = batches.len() as u64;
            let mut catalog = SliceCatalog::new(SLICE_MS, LogPosition::new());
            catalog.add_new_batches(STREAM, batch_count, read_slice_index(&batches, &(0..batch_count).into()));
            let (mut unread, mut start_ms) = (batches.clone(), SLICE_MS);
            for step_index in 0.. {
                let remaining = catalog.get_position()[&STREAM].remaining.clone();
                if step_index % reload_period == 0 {
                    catalog = SliceCatalog::new(start_ms, catalog.get_position().clone());
                    catalog.add_remaining_batches(STREAM, read_slice_index(&batches, &remaining));
                }
                if !catalog.has_input_before(60 * SLICE_MS) {
                    break;
                }
                let step = catalog.take_step(60 * SLICE_MS, target_bytes);
                let (_, sequences, _) = &step.streams[0];
                assert!(sequences.is_subset(&remaining));
                let read_blocks = sequences.iter().map(|sequence| {
                    unread[sequence as usize].extract_if(start_ms / SLICE_MS..step.end_ms / SLICE_MS, |_| true).count()
                });
                assert_eq!(read_blocks.sum::<usize>() as u64, step.size_bytes);
                start_ms = step.end_ms;
            }
            assert!(unread.iter().all(BTreeSet::is_empty));
        }
    }

    #[test]
    fn batches_with_future_blocks_retain_no_later_batch() {
        for (future_count, expected_count) in [(9, 9), (500, 500), (600, 600 + 80 * 2)] {
            let create_batch =
                |index: u64| BTreeSet::from([if index.is_multiple_of(3) { 1000 * (index + 1) } else { 1 }]);
            let mut batches = Vec::from_iter((0..3 * future_count).map(create_batch));
            batches.extend(vec![BTreeSet::from([1]); 100]);
            let batch_count = batches.len() as u64;
            let mut catalog = SliceCatalog::new(SLICE_MS, LogPosition::new());
            catalog.add_new_batches(
                STREAM,
                batch_count,
                read_slice_index(&batches, &(0..batch_count).into()),
            );
            catalog.take_step(2 * SLICE_MS, u64::MAX);
            assert_eq!(catalog.get_position()[&STREAM].remaining.len(), expected_count);
        }
    }

    #[test]
    fn new_blocks_of_planned_slices_are_in_no_step() {
        let mut catalog = SliceCatalog::new(5 * SLICE_MS, LogPosition::new());
        catalog.add_new_batches(
            STREAM,
            1,
            read_slice_index(&[BTreeSet::from([2, 4, 5])], &(0..1).into()),
        );
        assert_eq!(catalog.take_step(6 * SLICE_MS, 100).size_bytes, 1);
    }
}
