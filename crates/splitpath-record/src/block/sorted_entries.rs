//! The entries of one block and shape, sorted by group.

use super::layout::PARTITION_BITS;
use super::pairing::{EntryOffsets, reserve_prefix};
use crate::PARTITION_COUNT;
use std::ops::Range;

/// Takes a `SortItem::hash`.
#[inline(always)]
pub(super) fn get_partition(hash: u32) -> usize {
    (hash >> (u32::BITS - PARTITION_BITS)) as usize
}

/// Its allocations are reused.
#[derive(Default)]
pub(super) struct SortedEntries {
    offsets: Vec<EntryOffsets>,
    hashes: Vec<u32>,
    /// The index of each group's first entry, and that after its last one.
    starts: Vec<u32>,
    ends: Vec<u32>,
    /// `remove_entries` has left gaps between the groups.
    has_gaps: bool,
}

impl SortedEntries {
    /// Returns space for the offsets and hashes of `max_count` entries. `locate_groups` must follow.
    #[inline(always)]
    pub fn reserve_entries(&mut self, max_count: usize) -> (&mut [EntryOffsets], &mut [u32]) {
        (
            reserve_prefix(&mut self.offsets, max_count),
            reserve_prefix(&mut self.hashes, max_count),
        )
    }

    /// Takes the first `entry_count` entries, which are sorted by groups of 2 to the power of `group_shift` partitions.
    #[inline(never)]
    pub fn locate_groups(&mut self, entry_count: usize, group_shift: u32) {
        self.ends.clear();
        self.ends.resize(usize::from(PARTITION_COUNT) >> group_shift, 0);
        let ends = &mut self.ends[..];
        for (index, &hash) in self.hashes[..entry_count].iter().enumerate() {
            ends[get_partition(hash) >> group_shift] = index as u32 + 1;
        }
        self.starts.clear();
        let mut previous_end = 0;
        self.starts.extend(ends.iter_mut().map(|end| {
            *end = previous_end.max(*end);
            std::mem::replace(&mut previous_end, *end)
        }));
        self.has_gaps = false;
    }

    #[inline(always)]
    fn get_indexes(&self, group_index: usize) -> Range<usize> {
        self.starts[group_index] as usize..self.ends[group_index] as usize
    }

    #[inline(always)]
    pub fn count_entries(&self, group_index: usize) -> usize {
        self.get_indexes(group_index).len()
    }

    pub fn get_group(&self, group_index: usize) -> (&[EntryOffsets], &[u32]) {
        let indexes = self.get_indexes(group_index);
        (&self.offsets[indexes.clone()], &self.hashes[indexes])
    }

    /// Replaces `removed` with those entries of a group for which `is_removed` holds. Both parts keep their order.
    #[inline(always)]
    pub fn remove_entries(
        &mut self,
        group_index: usize,
        removed: &mut Vec<EntryOffsets>,
        is_removed: impl Fn(EntryOffsets, u32) -> bool,
    ) {
        removed.clear();
        let indexes = self.get_indexes(group_index);
        let mut end = indexes.start;
        for index in indexes {
            let (offsets, hash) = (self.offsets[index], self.hashes[index]);
            if is_removed(offsets, hash) {
                removed.push(offsets);
            } else {
                (self.offsets[end], self.hashes[end]) = (offsets, hash);
                end += 1;
            }
        }
        (self.ends[group_index], self.has_gaps) = (end as u32, true);
    }

    /// Returns all entries and their hashes. Only `reserve_entries` may follow it.
    pub fn join_groups(&mut self) -> (&[EntryOffsets], &[u32]) {
        let mut length = self.ends[self.ends.len() - 1] as usize;
        if self.has_gaps {
            let mut start = 0;
            length = 0;
            for (index, &end) in self.ends.iter().enumerate() {
                let next_start = self.starts.get(index + 1).copied();
                if next_start != Some(end) {
                    self.offsets.copy_within(start..end as usize, length);
                    self.hashes.copy_within(start..end as usize, length);
                    length += end as usize - start;
                    start = next_start.unwrap_or(end) as usize;
                }
            }
        }
        (&self.offsets[..length], &self.hashes[..length])
    }
}
