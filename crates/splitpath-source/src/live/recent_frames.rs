//! The latest groups of frames of a spool, from which a reader that keeps up takes them without reading the disk.
//!
//! A *deferred* group is only in its slot of the staging file. It is written to its segment unless that is deleted first.

use super::spool_directory::SpoolSegmentId;
use super::spool_position::SpoolOffset;
use bytes::Bytes;
use std::collections::VecDeque;

/// The bytes of one group, and where they belong.
#[derive(Clone)]
pub(super) struct PlacedGroup {
    pub start: SpoolOffset,
    pub frames: Bytes,
}

impl PlacedGroup {
    pub fn get_end(&self) -> SpoolOffset {
        SpoolOffset {
            offset: self.start.offset + self.frames.len() as u64,
            ..self.start
        }
    }
}

#[derive(Default)]
pub(super) struct RecentFrames {
    /// Consecutive, and oldest first.
    groups: VecDeque<PlacedGroup>,
    /// The number of the first `groups` that are on the disk. The others are deferred.
    written_count: usize,
}

impl RecentFrames {
    /// Adds `groups`, which are on the disk, and keeps as many earlier ones.
    pub fn add_written_groups(&mut self, groups: &[PlacedGroup]) {
        self.groups.drain(..self.groups.len().saturating_sub(groups.len()));
        self.groups.extend(groups.iter().cloned());
        self.written_count = self.groups.len();
    }

    pub fn add_deferred_groups(&mut self, groups: &[PlacedGroup]) {
        self.groups.drain(..std::mem::take(&mut self.written_count));
        self.groups.extend(groups.iter().cloned());
    }

    pub fn iter_deferred_groups(&self) -> impl ExactSizeIterator<Item = &PlacedGroup> {
        self.groups.range(self.written_count..)
    }

    pub fn mark_groups_written(&mut self) {
        self.written_count = self.groups.len();
    }

    /// Returns whether `segment` has no file yet.
    pub fn is_segment_deferred(&self, segment: SpoolSegmentId) -> bool {
        (self.iter_deferred_groups()).any(|group| group.start == SpoolOffset { segment, offset: 0 })
    }

    /// The groups of earlier segments must have been removed.
    pub fn remove_segment(&mut self, segment: SpoolSegmentId) {
        while self
            .groups
            .pop_front_if(|group| group.start.segment == segment)
            .is_some()
        {
            self.written_count = self.written_count.saturating_sub(1);
        }
    }

    /// Returns the rest of the group that has `start`, or else the offset up to which its segment must be read from the disk.
    pub fn find_frames(&self, start: SpoolOffset) -> Result<Bytes, u64> {
        let next_group = (self.groups.iter())
            .find(|group| group.start.segment == start.segment && start < group.get_end())
            .ok_or(u64::MAX)?;
        match start.offset.checked_sub(next_group.start.offset) {
            Some(skipped_length) => Ok(next_group.frames.slice(skipped_length as usize..)),
            None => Err(next_group.start.offset),
        }
    }
}
