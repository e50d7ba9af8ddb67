//! The memory of one group of frames, with a header from which a later process can recover them.
//!
//! A slot is never synced. After a power loss, any of its pages can be old, so the header proves the frames.

use crate::live::spool_entry::{FRAME_PREFIX_BYTES, get_frame_length, parse_frame};
use memmap2::MmapMut;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Begins the header. The number of the first frame in its run follows, and then the commit word.
pub(super) const SLOT_MAGIC: &[u8; 8] = b"SPSLOT\x00\x03";
const COMMIT_RANGE: Range<usize> = 16..24;
/// The low bits of the commit word have the end of the frames, and the others their `FrameDigest`.
const END_MASK: u64 = (1 << 24) - 1;
/// Where the bytes of a segment begin, aligned for direct I/O.
pub(super) const GROUP_OFFSET: usize = splitpath_runtime::DIRECT_IO_ALIGNMENT as usize;
/// The frame of a `SpoolEntry::Group` precedes the others.
pub(super) const FRAMES_OFFSET: usize = GROUP_OFFSET + 21;

/// Covers the number of the first frame, and the length and checksum of each.
#[derive(Clone, Copy)]
pub(super) struct FrameDigest(u64);

impl FrameDigest {
    #[inline]
    pub fn add_frame(&mut self, frame: &[u8]) {
        self.0 = xxh3_64_with_seed(&frame[..FRAME_PREFIX_BYTES], self.0);
    }

    fn to_commit_word(self, end: usize) -> u64 {
        self.0 & !END_MASK | end as u64
    }
}

pub(super) struct StagingSlot {
    pub memory: MmapMut,
    /// The file and offset that get a copy, if `memory` is not a part of the file itself.
    pub copy: Option<(Arc<File>, u64)>,
}

impl StagingSlot {
    /// Discards the slot's frames. The next one has `first_number` earlier ones in its run.
    pub fn begin_group(&mut self, first_number: u64) -> FrameDigest {
        self.memory[..COMMIT_RANGE.end]
            .copy_from_slice([*SLOT_MAGIC, first_number.to_le_bytes(), [0; 8]].as_flattened());
        FrameDigest(first_number)
    }

    /// Makes the frames at `new_bytes` survive a crash of the process. `digest` covers all frames of the slot.
    pub fn commit_frames(&mut self, new_bytes: Range<usize>, digest: FrameDigest) {
        // SAFETY: a mapping is aligned to a page, and the word is borrowed exclusively.
        let commit_word = unsafe { AtomicU64::from_ptr(self.memory[COMMIT_RANGE].as_mut_ptr().cast()) };
        commit_word.store(digest.to_commit_word(new_bytes.end).to_le(), Ordering::Release);
        if let Some((file, offset)) = &self.copy {
            let write_bytes =
                |bytes: Range<usize>| file.write_all_at(&self.memory[bytes.clone()], offset + bytes.start as u64);
            // The frames are still in memory, and the spool's writer reports a failing disk.
            _ = write_bytes(new_bytes).and_then(|()| write_bytes(0..COMMIT_RANGE.end));
        }
    }
}

/// Returns the frames of the slot at the front of `content` by their numbers, unless any is damaged or of another run.
pub(super) fn parse_slot(content: &[u8], run_id: u64) -> Option<Vec<(u64, &[u8])>> {
    let read_word = |offset: usize| Some(u64::from_le_bytes(*content.get(offset..)?.first_chunk()?));
    let first_number = read_word(SLOT_MAGIC.len())?;
    let commit_word = read_word(COMMIT_RANGE.start)?;
    let end = (commit_word & END_MASK) as usize;
    let mut rest = content.get(FRAMES_OFFSET..end)?;
    let mut digest = FrameDigest(first_number);
    let mut frames = Vec::new();
    while !rest.is_empty() {
        parse_frame(rest, run_id)?;
        let frame = rest.split_off(..get_frame_length(rest))?;
        digest.add_frame(frame);
        frames.push((first_number.checked_add(frames.len() as u64)?, frame));
    }
    (digest.to_commit_word(end) == commit_word).then_some(frames)
}
