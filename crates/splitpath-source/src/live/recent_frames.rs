//! The latest groups of frames of a spool, from which a reader that keeps up takes them without reading the disk.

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
}

impl RecentFrames {
    /// Adds `groups`, which are on the disk, and keeps as many earlier ones.
    pub fn add_written_groups(&mut self, groups: &[PlacedGroup]) {
        self.groups.drain(..self.groups.len().saturating_sub(groups.len()));
        self.groups.extend(groups.iter().cloned());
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
