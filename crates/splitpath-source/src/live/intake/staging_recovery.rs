//! Moves the frames that a crash left in the staging file to their segments.

use super::frame_group::{FrameGroup, MAX_GROUP_BYTES};
use super::staging_file::{StagingFile, get_staging_path};
use super::staging_slot::{SLOT_MAGIC, parse_placement, parse_slot};
use crate::live::recent_frames::PlacedGroup;
use crate::live::spool_directory::{SpoolDirectory, SpoolSegmentId};
use crate::live::spool_entry::{FRAME_MARKER, FRAME_PREFIX_BYTES, SpoolEntry, get_frame_length, parse_frame};
use crate::live::spool_position::SpoolOffset;
use crate::live::spool_reader::{SpoolFrame, SpoolSegmentReader};
use splitpath_netflow::Exporter;
use splitpath_runtime::DIRECT_IO_ALIGNMENT;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

/// Restores the deferred groups of the last run, appends its later frames to its last segment, and updates `segment_lengths`.
pub(in crate::live) fn recover_staged_frames(
    directory: &SpoolDirectory,
    segment_lengths: &mut BTreeMap<SpoolSegmentId, u64>,
) -> io::Result<()> {
    let content = match directory.disk.read_file(&get_staging_path(directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let slots = list_slots(&content);
    let deferred_slots = BTreeMap::from_iter(slots.iter().filter_map(|&slot| Some((parse_placement(slot)?, slot))));
    restore_deferred_groups(directory, &deferred_slots, segment_lengths)?;
    let Some((&segment, &length)) = segment_lengths.last_key_value() else {
        return Ok(());
    };
    let Some(written_count) = count_written_frames(directory, segment.run_id, segment_lengths)? else {
        return Ok(());
    };
    let frames = if content.starts_with(SLOT_MAGIC) {
        collect_frames(&slots, segment.run_id)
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

/// Returns the rest of the staging file's `content` from each slot on.
fn list_slots(content: &[u8]) -> Vec<&[u8]> {
    let offsets = (0..content.len()).step_by(DIRECT_IO_ALIGNMENT as usize);
    let pages = offsets.map(|offset| &content[offset..]);
    pages.filter(|rest| rest.starts_with(SLOT_MAGIC)).collect()
}

/// Returns the frames of the run by their numbers.
fn collect_frames<'a>(slots: &[&'a [u8]], run_id: u64) -> BTreeMap<u64, &'a [u8]> {
    let groups = slots.iter().filter_map(|slot| parse_slot(slot, run_id));
    groups.flatten().collect()
}

/// Adds slots to the staging `file` of a run that has crashed, as if it had received `messages` with its last input.
pub(in crate::live) fn append_staged_messages(
    file: &File,
    run_id: u64,
    messages: &[(Exporter, Vec<u8>)],
) -> io::Result<()> {
    let mut end = file.metadata()?.len();
    let content = splitpath_runtime::File::read_at(file, 0, end as usize)?;
    let frames = collect_frames(&list_slots(&content), run_id);
    let entries = frames.values().filter_map(|frame| parse_frame(frame, run_id));
    let latest_ms = entries.fold(None, |latest_ms: Option<u64>, (entry, _)| match entry {
        SpoolEntry::Message { received_ms, .. } => Some(received_ms),
        SpoolEntry::Drained(time_ms) => latest_ms.max(Some(time_ms)),
        SpoolEntry::ClockStep(step) => Some(step.to_ms),
        _ => latest_ms,
    });
    let Some((received_ms, (last_number, _))) = latest_ms.zip(frames.last_key_value()) else {
        return Ok(());
    };
    let mut frame_count = last_number + 1;
    let mut messages = messages.iter().peekable();
    while messages.peek().is_some() {
        let mut group = FrameGroup::new(&mut StagingFile::new(MAX_GROUP_BYTES), frame_count, 0);
        while let Some(&(exporter, ref message)) = messages.next_if(|_| group.get_size_bytes() < MAX_GROUP_BYTES) {
            group.append_frame(run_id, &SpoolEntry::Message { exporter, received_ms }.encode(), message);
        }
        group.commit_frames();
        let offset = end.next_multiple_of(DIRECT_IO_ALIGNMENT);
        file.write_all_at(group.get_slot_content(), offset)?;
        (end, frame_count) = (offset + group.get_slot_content().len() as u64, group.frame_count);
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
