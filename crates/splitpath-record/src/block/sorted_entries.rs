//! The entries of one block and shape, sorted by group.

use super::layout::PARTITION_BITS;
use super::pairing::{EntryOffsets, HashedEntry, reserve_prefix};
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
    /// Replaces the content. A group has 2 to the power of `group_shift` partitions.
    #[inline(never)]
    pub fn sort_entries(&mut self, entries: &[HashedEntry], group_shift: u32) {
        let get_group_index = |entry: &HashedEntry| get_partition(entry.hash) >> group_shift;
        self.starts.clear();
        self.starts.resize(usize::from(PARTITION_COUNT) >> group_shift, 0);
        let starts = &mut self.starts[..];
        entries.iter().for_each(|entry| starts[get_group_index(entry)] += 1);
        (starts.iter_mut()).fold(0, |start, count| start + std::mem::replace(count, start));
        self.ends.clone_from(&self.starts);
        let ends = &mut self.ends[..];
        let offsets = reserve_prefix(&mut self.offsets, entries.len());
        let hashes = reserve_prefix(&mut self.hashes, entries.len());
        for entry in entries {
            let end = &mut ends[get_group_index(entry)];
            let index = std::mem::replace(end, *end + 1) as usize;
            (offsets[index], hashes[index]) = (entry.offsets, entry.hash);
        }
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

    /// Returns all entries and their hashes. Only `sort_entries` may follow it.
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
