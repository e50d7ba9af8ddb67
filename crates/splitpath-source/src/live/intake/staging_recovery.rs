//! Moves the frames that a crash left in the staging file to their segments.

use super::frame_group::FrameGroup;
use super::staging_file::{StagingFile, get_staging_path};
use super::staging_slot::{SLOT_MAGIC, parse_placement, parse_slot};
use crate::live::recent_frames::PlacedGroup;
use crate::live::spool_directory::{SpoolDirectory, SpoolSegmentId};
use crate::live::spool_entry::{FRAME_MARKER, FRAME_PREFIX_BYTES, SpoolEntry, get_frame_length, parse_frame};
use crate::live::spool_position::SpoolOffset;
use crate::live::spool_reader::{SpoolFrame, SpoolSegmentReader};
use splitpath_runtime::DIRECT_IO_ALIGNMENT;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

/// Restores the deferred groups of the last run, appends its later frames to its last segment, and updates `segment_lengths`.
pub(in crate::live) fn recover_staged_frames(
    directory: &SpoolDirectory,
    segment_lengths: &mut BTreeMap<SpoolSegmentId, u64>,
) -> io::Result<()> {
    let content = match directory.disk.read_file(&get_staging_path(directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let pages = (0..content.len())
        .step_by(DIRECT_IO_ALIGNMENT as usize)
        .map(|offset| &content[offset..]);
    let slots = Vec::from_iter(pages.filter(|rest| rest.starts_with(SLOT_MAGIC)));
    let deferred_slots = BTreeMap::from_iter(slots.iter().filter_map(|&slot| Some((parse_placement(slot)?, slot))));
    restore_deferred_groups(directory, &deferred_slots, segment_lengths)?;
    let Some((&segment, &length)) = segment_lengths.last_key_value() else {
        return Ok(());
    };
    let Some(written_count) = count_written_frames(directory, segment.run_id, segment_lengths)? else {
        return Ok(());
    };
    let frames = if content.starts_with(SLOT_MAGIC) {
        slots
            .iter()
            .filter_map(|slot| parse_slot(slot, segment.run_id))
            .flatten()
            .collect()
    } else {
        parse_tagged_frames(&content, segment.run_id)
    };
    let frames = frames.range(written_count..written_count + u64::from(u32::MAX));
    // After a lost group that may have been read, later frames would get offsets that a saved position covers.
    let frames = (frames.zip(written_count..))
        .take_while(|((number, _), expected)| deferred_slots.is_empty() || *number == expected)
        .map(|((&number, &frame), _)| (number, frame));
    let frames = Vec::from_iter(frames);
    if !frames.is_empty() {
        // No frame ends later than it did in the run itself, so an old copy of the spool repeats no saved frame.
        let group = rebuild_group(
            &frames,
            SpoolOffset {
                segment,
                offset: length,
            },
        );
        write_group(directory, group, segment_lengths)?;
    }
    Ok(())
}

/// Writes each group that continues the segments, with the bytes and offsets that its readers have seen.
///
/// `slots` also has groups of deleted segments. After a power loss, any group can be missing.
fn restore_deferred_groups(
    directory: &SpoolDirectory,
    slots: &BTreeMap<SpoolOffset, &[u8]>,
    segment_lengths: &mut BTreeMap<SpoolSegmentId, u64>,
) -> io::Result<()> {
    let segments_with_snapshot = directory.list_segments_with(".state")?;
    for (&start, slot) in slots {
        let run_id = start.segment.run_id;
        let Some(frames) = parse_slot(slot, run_id).filter(|frames| !frames.is_empty()) else {
            continue;
        };
        let group = rebuild_group(&frames, start);
        let last_end = (segment_lengths.last_key_value()).map(|(&segment, &offset)| SpoolOffset { segment, offset });
        let is_next = match last_end.filter(|end| end.segment.run_id >= run_id) {
            None => start.offset == 0 && segments_with_snapshot.contains(&start.segment),
            // The crash may have interrupted the write of this group.
            Some(end) if end >= start => end < group.get_end(),
            Some(_) => {
                start.offset == 0 && count_written_frames(directory, run_id, segment_lengths)? == Some(frames[0].0)
            }
        };
        if is_next {
            write_group(directory, group, segment_lengths)?;
        }
    }
    Ok(())
}

/// `frames` has the number and the bytes of each.
fn rebuild_group(frames: &[(u64, &[u8])], start: SpoolOffset) -> PlacedGroup {
    let run_id = start.segment.run_id;
    let size_bytes = frames.iter().map(|(_, frame)| frame.len()).sum();
    let mut group = FrameGroup::new(&mut StagingFile::new(0), 0, size_bytes);
    for &(number, frame) in frames {
        group.frame_count = number;
        group.append_frame(run_id, &[], &frame[FRAME_PREFIX_BYTES..]);
    }
    let frames = group.into_bytes(start);
    PlacedGroup { start, frames }
}

fn write_group(
    directory: &SpoolDirectory,
    group: PlacedGroup,
    segment_lengths: &mut BTreeMap<SpoolSegmentId, u64>,
) -> io::Result<()> {
    segment_lengths.insert(group.start.segment, group.get_end().offset);
    directory.write_groups(&[group])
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
        let mut reader = SpoolSegmentReader::open(directory, segment);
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
