//! Marks the input of a spool that a run with another kind of input leaves unsaved, until a live run has saved it.

use super::spool_directory::SpoolDirectory;
use super::spool_entry::SpoolEntry;
use super::spool_position::{SpoolOffset, SpoolPosition};
use super::spool_reader::{SpoolFrame, SpoolSegmentReader};
use crate::Decoder;
use crate::trace::TraceDecoder;
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{BatchBuilder, Record, SequenceSet, SourceQuality};
use std::ops::Range;
use std::path::Path;

/// These bound the size of a position. Further marks cannot be retracted, and further ranges are merged.
const MAX_MARK_COUNT: usize = 16;
const MAX_RANGE_COUNT: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct UnsentMark {
    /// The end of the last frame that was unsaved.
    end: SpoolOffset,
    times_ms: SequenceSet,
    /// The number of runs that have reported it.
    report_count: u32,
}

/// Retracts the marks whose input `position` covers, once every loss in that input and after it is reported.
pub(super) fn retract_unsent_marks(position: &mut SpoolPosition, builder: &mut BatchBuilder) {
    if position.unsent_marks.is_empty() || !position.split_frames.is_empty() || position.progress.has_open_losses() {
        return;
    }
    for mark in std::mem::take(&mut position.unsent_marks) {
        let SpoolOffset { segment, offset } = mark.end;
        if !position.identifies_run(segment.run_id) {
            continue;
        }
        if !position.covers_segment(segment, offset) {
            position.unsent_marks.push(mark);
            continue;
        }
        for time_ms in (0..mark.report_count).flat_map(|_| mark.times_ms.ranges()) {
            builder.add_quality(time_ms.clone(), SourceQuality::new_mark().to_retraction());
        }
    }
}

/// Returns the event times of the input that follows the `encoded` position in the spool at `path`, and records in that
/// position that the caller marks them.
pub(crate) fn mark_unsent_input(path: &Path, encoded: &mut Bytes) -> Result<SequenceSet> {
    let mut times_ms = SequenceSet::default();
    if encoded.is_empty() || !path.is_dir() {
        return Ok(times_ms);
    }
    let mut position = SpoolPosition::decode(encoded)?;
    let directory = SpoolDirectory::open_for_reading(path);
    let lengths = directory.recover_segments()?;
    // If another spool has taken over, only a handover can tell what that one has saved.
    let Some(start) = position
        .get_last_offset()
        .filter(|_| !position.is_from_other_spool(&lengths))
    else {
        return Ok(times_ms);
    };
    let mut add_times = |time_ms: Range<u64>| {
        times_ms.insert_range(time_ms.start / INTERVAL_MS * INTERVAL_MS..time_ms.end.next_multiple_of(INTERVAL_MS));
    };
    let mut last_end = start;
    for (&segment, &length) in lengths.range(start.segment..) {
        let mut reader = SpoolSegmentReader::open(&directory, segment);
        (reader.end, reader.synced_length) = (reader.end.max(start), length);
        while let Some(SpoolFrame {
            end,
            entry,
            mut payload,
        }) = reader.read_frame()?
        {
            match entry {
                Some(SpoolEntry::Message { exporter, .. }) => {
                    position
                        .progress
                        .estimate_message_times(exporter, payload)
                        .into_iter()
                        .for_each(&mut add_times);
                }
                Some(SpoolEntry::Records | SpoolEntry::ObservedRecords(_) | SpoolEntry::ObservedRecordsV3(_)) => {
                    let mut decoder = TraceDecoder::default();
                    let add_record = &mut |record: &Record| add_times(record.start_ms..record.end_ms + 1);
                    while let length @ 1.. = decoder.decode_unit(payload, true, add_record)? {
                        payload = &payload[length..];
                    }
                }
                _ => continue,
            }
            last_end = end;
        }
    }
    let times_ms = times_ms.limit_range_count(MAX_RANGE_COUNT);
    if !times_ms.is_empty() {
        let marks = &mut position.unsent_marks;
        match marks
            .iter_mut()
            .find(|mark| mark.end == last_end && mark.times_ms == times_ms)
        {
            Some(mark) => mark.report_count += 1,
            None => marks.push(UnsentMark {
                end: last_end,
                times_ms: times_ms.clone(),
                report_count: 1,
            }),
        }
        marks.truncate(MAX_MARK_COUNT);
        // A tag ends with the cluster version for which it is written.
        *encoded = position.encode(encoded[1].max(splitpath_record::OLDEST_PEER_VERSION));
    }
    Ok(times_ms)
}
