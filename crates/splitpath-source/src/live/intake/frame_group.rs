//! The frames that one write adds to a segment. The same memory is then decoded, so it is never copied or read back.

use crate::live::spool_entry::{SpoolEntry, append_frame};
use bytes::Bytes;
use splitpath_runtime::DIRECT_IO_ALIGNMENT;

/// A buffer of this size is written before its interval ends.
pub(crate) const MAX_GROUP_BYTES: usize = 4 << 20;
const ALIGNMENT: usize = DIRECT_IO_ALIGNMENT as usize;
/// A smaller group goes through the page cache, because padding would be a large part of it.
const MIN_ALIGNED_BYTES: usize = 64 << 10;
/// The frame of a `SpoolEntry::Group`.
const HEADER_BYTES: usize = 21;
/// The frame of a `SpoolEntry::Padding` without a payload.
const MIN_PADDING_BYTES: usize = 13;

/// Fetches the first `length` bytes of `destination`, for the next frame, while its datagram is received.
#[inline]
pub(super) fn prefetch_destination<Byte>(destination: &[Byte], length: usize) {
    const CACHE_LINE_BYTES: usize = 64;
    (0..length)
        .step_by(CACHE_LINE_BYTES)
        .for_each(|index| splitpath_record::prefetch_element(destination, index));
}

pub(in crate::live) struct FrameGroup {
    /// From `start` on, space for the header and then the frames.
    content: Vec<u8>,
    /// Aligned in memory for direct I/O, unless `content` has outgrown its first allocation.
    start: usize,
}

impl FrameGroup {
    pub fn with_capacity(size_bytes: usize) -> Self {
        let mut content = Vec::<u8>::with_capacity((size_bytes + MIN_ALIGNED_BYTES).next_power_of_two());
        let start = content.as_ptr().align_offset(ALIGNMENT);
        content.resize(start + HEADER_BYTES, 0);
        Self { content, start }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.content.len() - self.start - HEADER_BYTES
    }

    /// Returns the new frame.
    #[inline]
    pub fn append_frame(&mut self, run_id: u64, entry: &SpoolEntry, payload: &[u8]) -> &[u8] {
        let offset = self.content.len();
        append_frame(&mut self.content, run_id, entry, payload);
        let length = self.content.len() - offset;
        prefetch_destination(self.content.spare_capacity_mut(), length);
        &self.content[offset..]
    }

    /// Returns what to write at `offset` of a segment. The run has `frame_count` frames up to the end of this group.
    pub fn into_bytes(mut self, run_id: u64, frame_count: u64, offset: u64) -> Bytes {
        let mut header = Vec::with_capacity(HEADER_BYTES);
        append_frame(
            &mut header,
            run_id,
            &SpoolEntry::Group {
                frame_count: frame_count.to_le_bytes(),
            },
            &[],
        );
        self.content[self.start..][..HEADER_BYTES].copy_from_slice(&header);
        if self.get_size_bytes() >= MIN_ALIGNED_BYTES {
            let end = offset as usize + self.content.len() - self.start + MIN_PADDING_BYTES;
            self.append_frame(
                run_id,
                &SpoolEntry::Padding,
                &[0; ALIGNMENT][..end.next_multiple_of(ALIGNMENT) - end],
            );
        }
        Bytes::from(self.content).slice(self.start..)
    }
}
