//! Divides the frames of a checkpoint by partition. A reader accepts any division.

use crate::Joiner;
use crate::frame::IndexedFrame;
use splitpath_limits::get_limits;
use splitpath_record::PartitionSet;

/// Each range of partitions repeats the common values of a frame's dictionaries.
const MAX_FRAME_RANGE_COUNT: usize = 32;

impl Joiner {
    /// Divides the frames into ranges of partitions of about half a part each. After a failure, each successor would
    /// otherwise read all frames from the one node that has their other copy.
    pub(crate) fn divide_frames(&self) -> Vec<IndexedFrame> {
        let size_bytes: usize = self.frames.iter().map(|frame| frame.encoded.len()).sum();
        let range_count = (2 * size_bytes / get_limits().target_page_bytes).clamp(1, MAX_FRAME_RANGE_COUNT);
        let partitions = Vec::from_iter(self.partitions.iter());
        let mut divided = Vec::new();
        for range in partitions.chunks(partitions.len().div_ceil(range_count).max(1)) {
            let range = PartitionSet::from_iter(range.iter().copied());
            let mut frames = self.frames.clone();
            frames.retain_mut(|frame| frame.retain_partitions(&range));
            divided.append(&mut frames);
        }
        divided
    }
}
