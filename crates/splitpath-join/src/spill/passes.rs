//! Joins a slice that does not fit into memory, in *passes* over consecutive partitions.

use crate::frame::IndexedFrame;
use crate::key::PARTITIONS_PER_GROUP;
use crate::slice_join::MAX_TILE_ENTRY_COUNT;
use crate::{JoinError, Joiner, KeySet, SlicePolicy};
use splitpath_record::time::SLICE_MS;
use splitpath_record::{PARTITION_COUNT, PartitionSet};
use std::collections::BTreeSet;
use std::ops::Range;

/// A set of this many keys stays in the L2 cache. Runs are no wider than a tile, so each is still read for one set.
const MAX_SET_KEY_COUNT: usize = 4 * MAX_TILE_ENTRY_COUNT;

impl Joiner {
    /// Returns whether the input before `slice_end_ms` cannot be joined at once and from memory.
    pub(crate) fn needs_passes(&self, slice_end_ms: u64) -> bool {
        self.memory
            .as_ref()
            .is_some_and(|memory| self.has_spilled_state() || self.count_frame_bytes(slice_end_ms) > memory.pass_bytes)
    }

    /// Returns the size of the frames in memory that start before `end_ms`.
    fn count_frame_bytes(&self, end_ms: u64) -> usize {
        let frames = self.frames.iter().filter(|frame| frame.slice_start_ms < end_ms);
        frames.map(IndexedFrame::memory_bytes).sum()
    }

    /// Joins all of `slice_ms` if that takes one pass, and otherwise its first slice.
    pub(crate) fn join_in_passes(&mut self, mut slice_ms: Range<u64>, policy: &SlicePolicy) -> Result<(), JoinError> {
        let pass_bytes = self.memory.as_ref().map_or(usize::MAX, |memory| memory.pass_bytes);
        let mut partition_bytes = self.estimate_partition_bytes(slice_ms.end);
        if partition_bytes.iter().sum::<usize>() > pass_bytes {
            slice_ms.end = slice_ms.start + SLICE_MS;
            partition_bytes = self.estimate_partition_bytes(slice_ms.end);
        }
        self.resolve_own_names(slice_ms.end, policy);
        let freed_bytes = self.count_frame_bytes(slice_ms.end);
        for partitions in divide_partitions(&partition_bytes, pass_bytes) {
            let frames = self.load_frames(&partitions.into(), slice_ms.end + self.settings.get_lookahead_ms())?;
            let slice_frames = &frames[..frames.partition_point(|frame| frame.slice_start_ms < slice_ms.end)];
            self.load_continued_flows(slice_frames)?;
            // The partitions of later passes still need the flows that expire within the slice.
            self.join_frames(frames, slice_ms.clone(), slice_ms.start, policy);
            self.limit_memory(self.last_input_bytes.saturating_sub(freed_bytes));
        }
        self.frames.retain(|frame| frame.slice_start_ms >= slice_ms.end);
        self.spilled_frames.retain(|frame| frame.slice_start_ms >= slice_ms.end);
        Ok(())
    }

    /// Returns, by partition, the memory that joining until `slice_end_ms` allocates. It is 0 without entries to join.
    fn estimate_partition_bytes(&self, slice_end_ms: u64) -> Vec<usize> {
        // The flows that a slice creates or loads are about as large as its entries.
        let mut flow_bytes = vec![0; PARTITION_COUNT.into()];
        let mut loaded_bytes = flow_bytes.clone();
        for frame in self.frames.iter().filter(|frame| frame.slice_start_ms < slice_end_ms) {
            let entry_bytes = frame.memory_bytes() / frame.entry_count();
            for (partition, entries) in &frame.partitions {
                flow_bytes[usize::from(*partition)] += entries.len() * entry_bytes;
            }
        }
        let lookahead_end_ms = slice_end_ms + self.settings.get_lookahead_ms();
        for frame in (self.spilled_frames.iter()).filter(|frame| frame.slice_start_ms < lookahead_end_ms) {
            for partition in frame.partitions.iter().map(usize::from) {
                loaded_bytes[partition] += frame.partition_bytes;
                flow_bytes[partition] += usize::from(frame.slice_start_ms < slice_end_ms) * frame.partition_bytes;
            }
        }
        let sizes = flow_bytes.into_iter().zip(loaded_bytes);
        Vec::from_iter(sizes.map(|(flow_bytes, loaded_bytes)| flow_bytes + usize::from(flow_bytes > 0) * loaded_bytes))
    }

    /// Returns the entries of `partitions` that start before `end_ms`, sorted by slice.
    fn load_frames(&self, partitions: &PartitionSet, end_ms: u64) -> Result<Vec<IndexedFrame>, JoinError> {
        let partitions = self.partitions.intersection(partitions);
        let resident = self.frames.iter().filter(|frame| frame.slice_start_ms < end_ms);
        let mut frames = Vec::from_iter(resident.cloned());
        frames.retain_mut(|frame| frame.retain_partitions(&partitions));
        for spilled in self.spilled_frames.iter().filter(|frame| frame.slice_start_ms < end_ms) {
            frames.extend(spilled.load_frame(&partitions, self.hash_seed)?);
        }
        // The width of the tiles follows from this set.
        for frame in &mut frames {
            frame.owned_partitions = partitions.clone();
        }
        frames.sort_by_key(|frame| frame.slice_start_ms);
        Ok(frames)
    }

    /// Moves each spilled flow whose key has the hash of an entry of `frames` into memory, and the rest of sparse runs.
    fn load_continued_flows(&mut self, frames: &[IndexedFrame]) -> Result<(), JoinError> {
        let partitions = frames.iter().flat_map(|frame| &frame.partitions);
        for group in BTreeSet::from_iter(partitions.map(|(partition, _)| partition / PARTITIONS_PER_GROUP)) {
            let Some(runs) = self.spilled_runs.get_mut(&group) else {
                continue;
            };
            let group_partitions = group * PARTITIONS_PER_GROUP..(group + 1) * PARTITIONS_PER_GROUP;
            let count_keys = |frame: &IndexedFrame| frame.count_entries_of(group_partitions.clone());
            let set_count = (frames.iter().map(count_keys).sum::<usize>() / MAX_SET_KEY_COUNT + 1).next_power_of_two();
            let width = (usize::from(PARTITIONS_PER_GROUP) / set_count).max(1);
            for start in group_partitions.step_by(width) {
                // With a known length, the set does not grow while it is built.
                let keys = Vec::from_iter(
                    frames
                        .iter()
                        .flat_map(|frame| frame.iter_hashes_of(start..start + width as u16)),
                );
                let keys = KeySet::from_iter(keys);
                for run in &mut *runs {
                    let flows = run.find_flows(keys.partitions(), |key| keys.contains(key))?;
                    if let Some(loaded) = run.load_flows(&flows, &mut self.classes)? {
                        run.remove_flows(&flows);
                        self.live_flows.entry(group).or_default().push(loaded);
                    }
                }
            }
            // These flows are spilled again with others. There are fewer of them than the run has already given.
            for run in runs.iter_mut().filter(|run| run.needs_compaction()) {
                let flows = run.find_flows(&run.partitions, |_| true)?;
                let loaded = run.load_flows(&flows, &mut self.classes)?;
                self.live_flows.entry(group).or_default().extend(loaded);
                run.remove_flows(&flows);
                run.partitions = PartitionSet::default();
            }
        }
        Ok(())
    }
}

/// Covers the partitions whose `partition_bytes` are not 0 with ranges of at most `pass_bytes`, or of one partition.
fn divide_partitions(partition_bytes: &[usize], pass_bytes: usize) -> Vec<Range<u16>> {
    let mut passes: Vec<(Range<u16>, usize)> = Vec::new();
    for (partition, &size_bytes) in (0..).zip(partition_bytes).filter(|(_, size_bytes)| **size_bytes > 0) {
        match passes.last_mut() {
            Some((partitions, total_bytes)) if *total_bytes + size_bytes <= pass_bytes => {
                partitions.end = partition + 1;
                *total_bytes += size_bytes;
            }
            _ => passes.push((partition..partition + 1, size_bytes)),
        }
    }
    passes.into_iter().map(|(partitions, _)| partitions).collect()
}
