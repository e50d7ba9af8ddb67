//! Frozen: version 1 of segments and indexes (commit a523f5e).
//!
//! Such a segment is read in place until it expires, because a rewrite would take hours. Its index is converted at
//! start.

use crate::frame::{EntryDecoder, FrameBounds, LogEntry, decode_checked};
use crate::index::{IndexFile, IndexSection, QualityRow, SegmentIndex, decode_rows};
use crate::segment::{LEGACY_FORMAT_VERSION, PREVIOUS_FORMAT_VERSION, SegmentDirectory, SegmentId};
use serde::Deserialize;
use splitpath_record::legacy::{BatchHeaderV1, BlockInfoV1, SavedPrefixV1, SourceQualityV1};
use splitpath_record::time::SLICE_MS;
use splitpath_record::{SequenceSet, StreamId, with_schema_version};
use std::collections::BTreeMap;

#[derive(Deserialize)]
pub(crate) enum EntryV1 {
    Batch {
        stream: StreamId,
        sequence: u64,
        header: BatchHeaderV1,
    },
    SavedPrefix {
        stream: StreamId,
        prefix: SavedPrefixV1,
    },
}

#[derive(Deserialize)]
pub(crate) enum SectionV1 {
    Frames,
    Quality,
    Slice { _start_ms: u64 },
}

type StreamSummaryV1 = (SequenceSet, SequenceSet, u64, Option<(u64, u64)>, bool);

#[derive(Deserialize)]
pub(crate) struct IndexHeadV1 {
    length: u64,
    _streams: BTreeMap<StreamId, StreamSummaryV1>,
    saved_prefixes: BTreeMap<StreamId, SavedPrefixV1>,
    /// Each with its length and CRC-32.
    sections: Vec<(StreamId, SectionV1, u32, u32)>,
}

/// What the sections of an index say about one batch.
#[derive(Default)]
struct IndexedBatch {
    /// The offset and length.
    frame: (u64, u64),
    /// With the batch's watermark.
    quality: (u64, SourceQualityV1),
    /// By offset.
    blocks: BTreeMap<u64, BlockInfoV1>,
}

impl From<EntryV1> for LogEntry {
    fn from(old: EntryV1) -> Self {
        match old {
            EntryV1::Batch {
                stream,
                sequence,
                header,
            } => Self::Batch {
                stream,
                sequence,
                header: header.into(),
            },
            EntryV1::SavedPrefix { stream, prefix } => Self::SavedPrefix {
                stream,
                prefix: prefix.into(),
            },
        }
    }
}

pub(crate) fn get_entry_decoder(segment: SegmentId) -> EntryDecoder {
    match segment.format_version {
        LEGACY_FORMAT_VERSION => |content| decode_checked::<EntryV1>(content).map(|(old, length)| (old.into(), length)),
        PREVIOUS_FORMAT_VERSION => |content| with_schema_version(4, || decode_checked(content)),
        _ => |content| with_schema_version(5, || decode_checked(content)),
    }
}

/// Returns whether 0.2.0 or 0.3.0 has converted `index`, which dated a loss by its slice instead of its hour.
pub(crate) fn lacks_legacy_marks(segment: SegmentId, index: &IndexFile) -> bool {
    let lacks_marks = |&stream: &StreamId| {
        let key = (stream, IndexSection::Quality);
        let (mut has_loss, mut has_marks) = (false, false);
        decode_rows(&index.read_sections(key..=key)?, |_, row: QualityRow| {
            has_loss |= row.quality.has_loss();
            has_marks |= row.time_ms.end - row.time_ms.start > SLICE_MS;
        })?;
        anyhow::Ok(has_loss && !has_marks)
    };
    segment.format_version == LEGACY_FORMAT_VERSION
        && index
            .summary
            .streams
            .keys()
            .any(|stream| lacks_marks(stream).unwrap_or(true))
}

/// Returns the converted index of `segment`, if it has an intact one of version 1.
pub(crate) fn convert_index(directory: &SegmentDirectory, segment: SegmentId) -> Option<SegmentIndex> {
    let content = directory
        .disk
        .read_file(&directory.get_versioned_index_path(segment, LEGACY_FORMAT_VERSION))
        .ok()?;
    let (header, header_length) = decode_checked::<IndexHeadV1>(&content)?;
    let mut unread = &content[header_length..];
    let mut batches = BTreeMap::<_, BTreeMap<_, IndexedBatch>>::new();
    for (stream, section, length, checksum) in header.sections {
        let rows = unread
            .split_off(..length as usize)
            .filter(|rows| crc32fast::hash(rows) == checksum)?;
        let batches = batches.entry(stream).or_default();
        match section {
            SectionV1::Frames => decode_rows(rows, |sequence, row| batches.entry(sequence).or_default().frame = row),
            SectionV1::Quality => decode_rows(rows, |sequence, row| batches.entry(sequence).or_default().quality = row),
            SectionV1::Slice { .. } => decode_rows(rows, |sequence, (offset, block)| {
                _ = batches.entry(sequence).or_default().blocks.insert(offset, block)
            }),
        }
        .ok()?;
    }
    let mut index = SegmentIndex::default();
    for (stream, batches) in batches {
        for (
            sequence,
            IndexedBatch {
                frame: (start, length),
                quality: (watermark_ms, quality),
                blocks,
            },
        ) in batches
        {
            let end = start + length;
            let bounds = FrameBounds {
                start,
                payload_start: blocks.keys().next().copied().unwrap_or(end),
                end,
            };
            let blocks = blocks.into_values().collect();
            let header = BatchHeaderV1 {
                watermark_ms,
                quality,
                blocks,
                ..BatchHeaderV1::default()
            };
            index.add_frame(
                &EntryV1::Batch {
                    stream,
                    sequence,
                    header,
                }
                .into(),
                bounds,
            );
        }
    }
    index.summary.length = header.length;
    index.summary.saved_prefixes.extend(
        header
            .saved_prefixes
            .into_iter()
            .map(|(stream, old)| (stream, old.into())),
    );
    Some(index)
}
