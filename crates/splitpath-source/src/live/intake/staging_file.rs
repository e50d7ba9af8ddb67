//! Keeps the frames that are not yet in a segment across a crash of the process, without a system call.
//!
//! The file is a memory-mapped ring of tagged frames, and is never synced. After a power loss, any of its pages can be
//! old, so each frame proves its own number, and recovery only ever appends to a segment.

use super::frame_group::{FrameGroup, prefetch_destination};
use crate::live::spool_directory::{SpoolDirectory, SpoolSegmentId};
use crate::live::spool_entry::{FRAME_MARKER, SpoolEntry, get_frame_length, parse_frame};
use crate::live::spool_reader::{SpoolFrame, SpoolSegmentReader};
use memmap2::MmapMut;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

/// Holds a group that is being written and the next one.
const MAX_FILE_BYTES: usize = 2 * super::MAX_GROUP_BYTES;
const TAG_BYTES: usize = size_of::<u64>();

fn get_path(directory: &SpoolDirectory) -> PathBuf {
    directory.path.join("staging")
}

/// Turns the number of `frame` into its tag, and back. The tag of another frame gives a number that is out of range.
fn toggle_tag(value: u64, frame: &[u8]) -> u64 {
    value
        ^ frame[FRAME_MARKER.len()..]
            .first_chunk()
            .map_or(0, |prefix| u64::from_le_bytes(*prefix))
}

/// Returns whether a write to an allocated block of `file` needs no free space.
fn is_overwritten_in_place(file: &File) -> io::Result<bool> {
    /// The values of `f_type` in statfs(2) for ext4, XFS and tmpfs.
    const IN_PLACE_TYPES: [u32; 3] = [0xef53, 0x5846_5342, 0x0102_1994];
    Ok(IN_PLACE_TYPES.contains(&(rustix::fs::fstatfs(file)?.f_type as u32)))
}

pub(in crate::live) struct StagingFile {
    file: File,
    /// Absent if a write can need space, because a store to a mapping then raises SIGBUS on a full disk.
    mapping: Option<MmapMut>,
    size_bytes: usize,
    offset: usize,
}

impl StagingFile {
    /// `directory` must be locked, and its earlier staging file recovered.
    pub fn create(directory: &SpoolDirectory, max_spool_bytes: u64) -> io::Result<Self> {
        let mut options = File::options();
        let mut file = options
            .read(true)
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(get_path(directory))?;
        let size_bytes = MAX_FILE_BYTES.min(max_spool_bytes as usize / 2);
        // The write allocates the blocks.
        let mapping = if is_overwritten_in_place(&file)? && file.write_all(&vec![0; size_bytes]).is_ok() {
            // SAFETY: the directory's lock excludes other taps, so nothing else changes or truncates the file.
            Some(unsafe { MmapMut::map_mut(&file)? })
        } else {
            file.set_len(0)?;
            None
        };
        Ok(Self {
            file,
            mapping,
            size_bytes,
            offset: 0,
        })
    }

    /// Overwrites the oldest frames with `frame`, which has `number` earlier ones in its run.
    #[inline]
    pub fn append_frame(&mut self, number: u64, frame: &[u8]) {
        let length = TAG_BYTES + frame.len();
        if length > self.size_bytes {
            return;
        }
        let start = if self.offset + length <= self.size_bytes {
            self.offset
        } else {
            0
        };
        let tag = toggle_tag(number, frame).to_le_bytes();
        self.offset = start + length;
        if let Some(mapping) = &mut self.mapping {
            mapping[start..][..TAG_BYTES].copy_from_slice(&tag);
            mapping[start + TAG_BYTES..self.offset].copy_from_slice(frame);
            prefetch_destination(&mapping[self.offset..], length);
        } else {
            // The frame is still in memory, and the spool's writer reports a failing disk.
            _ = self.file.write_all_at(&[&tag, frame].concat(), start as u64);
        }
    }

    /// Deletes the file, once all its frames are in segments. It holds subscriber addresses.
    pub fn delete(self, directory: &SpoolDirectory) -> io::Result<()> {
        directory.disk.remove_file(&get_path(directory))
    }
}

/// Appends the staged frames that the last run did not write to its last segment, and updates `segment_lengths`.
pub(in crate::live) fn recover_staged_frames(
    directory: &SpoolDirectory,
    segment_lengths: &mut BTreeMap<SpoolSegmentId, u64>,
) -> io::Result<()> {
    let content = match directory.disk.read_file(&get_path(directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let Some((&segment, &length)) = segment_lengths.last_key_value() else {
        return Ok(());
    };
    let Some(written_count) = count_written_frames(directory, segment.run_id, segment_lengths)? else {
        return Ok(());
    };
    let (mut frames, mut offset) = (BTreeMap::new(), TAG_BYTES);
    while let Some(distance) = content
        .get(offset..)
        .and_then(|rest| memchr::memmem::find(rest, FRAME_MARKER))
    {
        let (preceding, frame) = content.split_at(offset + distance);
        offset += distance + 1;
        if let Some((tag, parsed)) = preceding.last_chunk().zip(parse_frame(frame, segment.run_id)) {
            frames.insert(toggle_tag(u64::from_le_bytes(*tag), frame), parsed);
            offset += get_frame_length(frame) - 1;
        }
    }
    let (mut group, mut frame_count) = (FrameGroup::with_capacity(0), written_count);
    for (number, (entry, payload)) in frames.range(written_count..written_count + u64::from(u32::MAX)) {
        group.append_frame(segment.run_id, entry, payload);
        frame_count = number + 1;
    }
    if frame_count > written_count {
        // No frame ends later than it did in the run itself, so an old copy of the spool repeats no saved frame.
        let group = group.into_bytes(segment.run_id, frame_count, length);
        directory.write_frames(segment, length, &group)?;
        segment_lengths.insert(segment, length + group.len() as u64);
    }
    Ok(())
}

/// Returns the number of frames of the run that were written to segments, or `None` if damage may hide a later group.
fn count_written_frames(
    directory: &SpoolDirectory,
    run_id: u64,
    segment_lengths: &BTreeMap<SpoolSegmentId, u64>,
) -> io::Result<Option<u64>> {
    for (&segment, &length) in segment_lengths.range(SpoolSegmentId { run_id, index: 0 }..).rev() {
        let (mut reader, mut result) = (SpoolSegmentReader::open(directory, segment)?, None);
        reader.synced_length = length;
        while let Some(SpoolFrame { entry, .. }) = reader.read_frame()? {
            match entry {
                Some(SpoolEntry::Group { frame_count }) => result = Some(Some(u64::from_le_bytes(frame_count))),
                None => result = Some(None),
                Some(_) => {}
            }
        }
        if let Some(frame_count) = result {
            return Ok(frame_count);
        }
    }
    Ok(segment_lengths
        .contains_key(&SpoolSegmentId { run_id, index: 0 })
        .then_some(0))
}
