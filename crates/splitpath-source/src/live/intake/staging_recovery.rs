//! Moves the frames that a crash left in the staging file to the last segment.

use super::frame_group::FrameGroup;
use super::staging_file::{StagingFile, get_staging_path};
use super::staging_slot::{SLOT_MAGIC, parse_slot};
use crate::live::recent_frames::PlacedGroup;
use crate::live::spool_directory::{SpoolDirectory, SpoolSegmentId};
use crate::live::spool_entry::{FRAME_MARKER, SpoolEntry, get_frame_length, parse_frame};
use crate::live::spool_position::SpoolOffset;
use crate::live::spool_reader::{SpoolFrame, SpoolSegmentReader};
use splitpath_runtime::DIRECT_IO_ALIGNMENT;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

/// Appends the staged frames that the last run did not write to its last segment, and updates `segment_lengths`.
pub(in crate::live) fn recover_staged_frames(
    directory: &SpoolDirectory,
    segment_lengths: &mut BTreeMap<SpoolSegmentId, u64>,
) -> io::Result<()> {
    let content = match directory.disk.read_file(&get_staging_path(directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let Some((&segment, &length)) = segment_lengths.last_key_value() else {
        return Ok(());
    };
    let Some(written_count) = count_written_frames(directory, segment.run_id, segment_lengths)? else {
        return Ok(());
    };
    let frames = if content.starts_with(SLOT_MAGIC) {
        let pages = (0..content.len())
            .step_by(DIRECT_IO_ALIGNMENT as usize)
            .map(|offset| &content[offset..]);
        let slots = pages.filter(|rest| rest.starts_with(SLOT_MAGIC));
        slots
            .filter_map(|slot| parse_slot(slot, segment.run_id))
            .flatten()
            .collect()
    } else {
        parse_tagged_frames(&content, segment.run_id)
    };
    let mut group = FrameGroup::new(&mut StagingFile::new(0), written_count, content.len());
    for (&number, frame) in frames.range(written_count..written_count + u64::from(u32::MAX)) {
        let (entry, payload) = parse_frame(frame, segment.run_id).expect("the frame was parsed before");
        group.frame_count = number;
        group.append_frame(segment.run_id, &entry.encode(), payload);
    }
    if group.frame_count > written_count {
        // No frame ends later than it did in the run itself, so an old copy of the spool repeats no saved frame.
        let start = SpoolOffset {
            segment,
            offset: length,
        };
        let frames = group.into_bytes(start);
        segment_lengths.insert(segment, length + frames.len() as u64);
        directory.write_groups(&[PlacedGroup { start, frames }])?;
    }
    Ok(())
}

/// Returns the frames of a staging file of spool format 2 by their numbers. Each follows its number, which is combined
/// with its length and checksum by XOR.
fn parse_tagged_frames(content: &[u8], run_id: u64) -> BTreeMap<u64, &[u8]> {
    let parse_at = |offset| {
        let (preceding, rest) = content.split_at(offset);
        parse_frame(rest, run_id)?;
        let words = [preceding.last_chunk()?, rest[FRAME_MARKER.len()..].first_chunk()?];
        Some((
            u64::from_le_bytes(*words[0]) ^ u64::from_le_bytes(*words[1]),
            &rest[..get_frame_length(rest)],
        ))
    };
    memchr::memmem::find_iter(content, FRAME_MARKER)
        .filter_map(parse_at)
        .collect()
}

/// Returns the number of frames of the run that were written to segments, or `None` if damage may hide a later group.
fn count_written_frames(
    directory: &SpoolDirectory,
    run_id: u64,
    segment_lengths: &BTreeMap<SpoolSegmentId, u64>,
) -> io::Result<Option<u64>> {
    for (&segment, &length) in segment_lengths.range(SpoolSegmentId { run_id, index: 0 }..).rev() {
        let mut reader = SpoolSegmentReader::open(directory, segment)?;
        let mut result = None;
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
