//! The index of one segment: rows grouped into sections by stream and slice.
//!
//! Rows have the same encoding in memory and on disk, and a query decodes only the sections that it asks for. An
//! index file is derived data: it is checksummed but not synced, and is rebuilt from its segment if it is damaged.

use crate::frame::{FrameBounds, LogEntry, decode_checked, encode_checked, encode_value};
use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_record::{
    BatchHeader, BlockInfo, CoverageEvidence, DatedQuality, SavedPrefix, SequenceSet, StreamId, framing,
};
use splitpath_runtime::{Disk, File, OpenMode};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

/// A segment is sealed early once its index rows have this size, which bounds memory when blocks are small.
const MAX_ROW_BYTES: usize = 4 << 20;
/// Every query decodes the whole section table. Sparse input has a section for almost every record.
const MAX_SECTION_COUNT: usize = 1 << 14;

/// What a query pays for a segment that it need not read, in rows.
const SKIPPED_SEGMENT_ROW_COUNT: u64 = 4;

/// Each row of a section is a sequence number and a value of the type named here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum IndexSection {
    /// [`FrameRow`], for every batch.
    Frames,
    /// [`QualityRow`], for each time range in which a batch reports defects.
    Quality,
    /// [`BlockRow`], for each block of the slice that starts at this time.
    Slice(u64),
    /// [`CoverageEvidence`], for each batch that has any.
    Evidence,
}

/// The offset and length of a frame.
pub(crate) type FrameRow = (u64, u64);
pub(crate) type QualityRow = DatedQuality;
/// The offset and description of a block.
pub(crate) type BlockRow = (u64, BlockInfo);

pub(crate) type SectionKey = (StreamId, IndexSection);

/// What a segment holds of one stream. It stays in memory while the segment exists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamSummary {
    pub held: SequenceSet,
    /// Unused. It is part of the stored format.
    late: SequenceSet,
    /// Includes the blocks of batches that have expired.
    pub block_count: u64,
    /// The start times of the earliest and the latest slice with a block.
    slice_bounds_ms: Option<(u64, u64)>,
    has_quality_rows: bool,
}

impl StreamSummary {
    /// Returns about how many block and quality rows a query of `time_ms` reads.
    pub fn estimate_row_count(&self, time_ms: &Range<u64>) -> u64 {
        let sections = IndexSection::Slice(time_ms.start)..=IndexSection::Slice(time_ms.end.saturating_sub(1));
        let block_count = if self.may_have_rows(&sections) {
            self.block_count
        } else {
            0
        };
        let quality_count = if self.has_quality_rows { self.held.len() } else { 0 };
        block_count.max(2 * quality_count).max(SKIPPED_SEGMENT_ROW_COUNT)
    }

    /// Returns false if the segment certainly has no row in `sections`, which are all of one kind.
    pub fn may_have_rows(&self, sections: &RangeInclusive<IndexSection>) -> bool {
        match *sections.start() {
            IndexSection::Frames | IndexSection::Evidence => true,
            IndexSection::Quality => self.has_quality_rows,
            IndexSection::Slice(start_ms) => self.slice_bounds_ms.is_some_and(|(first_ms, last_ms)| {
                start_ms <= last_ms && IndexSection::Slice(first_ms) <= *sections.end()
            }),
        }
    }
}

/// The part of an index that is loaded when the log is opened.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SegmentSummary {
    /// The number of bytes of the segment that the index covers.
    pub length: u64,
    pub streams: BTreeMap<StreamId, StreamSummary>,
    /// The longest saved prefix of each stream that the segment records.
    pub saved_prefixes: BTreeMap<StreamId, SavedPrefix>,
}

/// An index in memory.
#[derive(Clone, Default)]
pub(crate) struct SegmentIndex {
    pub summary: SegmentSummary,
    sections: BTreeMap<SectionKey, Vec<u8>>,
    /// The batches that have rows. A batch that is written to the segment twice gets them once.
    indexed: BTreeMap<StreamId, SequenceSet>,
    row_bytes: usize,
}

#[derive(Serialize, Deserialize)]
struct SectionInfo {
    key: SectionKey,
    length: u32,
    checksum: u32,
}

impl SegmentIndex {
    pub fn add_frame(&mut self, entry: &LogEntry, bounds: FrameBounds) {
        self.summary.length = bounds.end;
        match entry {
            LogEntry::Batch {
                stream,
                sequence,
                header,
            } => self.add_batch(*stream, *sequence, header, bounds),
            LogEntry::SavedPrefix { stream, prefix } => {
                let longest = self.summary.saved_prefixes.entry(*stream).or_default();
                if prefix.batch_count >= longest.batch_count {
                    longest.clone_from(prefix);
                }
            }
        }
    }

    fn add_batch(&mut self, stream: StreamId, sequence: u64, header: &BatchHeader, bounds: FrameBounds) {
        let summary = self.summary.streams.entry(stream).or_default();
        summary.held.insert_range(sequence..sequence + 1);
        summary.has_quality_rows |= !header.quality.is_empty();
        for info in &header.blocks {
            let (first_ms, last_ms) = summary.slice_bounds_ms.unwrap_or((u64::MAX, 0));
            summary.slice_bounds_ms = Some((first_ms.min(info.slice_start_ms), last_ms.max(info.slice_start_ms)));
        }

        let indexed = self.indexed.entry(stream).or_default();
        if indexed.contains(sequence) {
            return;
        }
        indexed.insert_range(sequence..sequence + 1);
        summary.block_count += header.blocks.len() as u64;
        self.add_row::<FrameRow>(
            (stream, IndexSection::Frames),
            sequence,
            (bounds.start, bounds.end - bounds.start),
        );
        for dated in &header.quality {
            self.add_row::<&QualityRow>((stream, IndexSection::Quality), sequence, dated);
        }
        if !header.evidence.is_empty() {
            self.add_row::<&CoverageEvidence>((stream, IndexSection::Evidence), sequence, &header.evidence);
        }
        let mut offset = bounds.payload_start;
        for info in &header.blocks {
            self.add_row::<BlockRow>(
                (stream, IndexSection::Slice(info.slice_start_ms)),
                sequence,
                (offset, *info),
            );
            offset += u64::from(info.length);
        }
    }

    fn add_row<T: Serialize>(&mut self, key: SectionKey, sequence: u64, value: T) {
        let rows = self.sections.entry(key).or_default();
        let old_length = rows.len();
        encode_value(&(sequence, value), rows);
        self.row_bytes += rows.len() - old_length;
    }

    /// Whether the segment should be sealed, whatever its length.
    pub fn is_full(&self) -> bool {
        self.row_bytes >= MAX_ROW_BYTES || self.sections.len() >= MAX_SECTION_COUNT
    }

    /// Returns the concatenated rows of the sections in `keys`.
    pub fn copy_sections(&self, keys: RangeInclusive<SectionKey>) -> Vec<u8> {
        self.sections
            .range(keys)
            .map(|(_, rows)| rows.as_slice())
            .collect::<Vec<_>>()
            .concat()
    }

    /// Writes the summary and the section table under one checksum, then the sections. Returns the file's length.
    pub fn write_file(&self, disk: &dyn Disk, path: &Path) -> Result<u64> {
        let describe_section = |(key, rows): (&SectionKey, &Vec<u8>)| SectionInfo {
            key: *key,
            length: rows.len() as u32,
            checksum: crc32fast::hash(rows),
        };
        let mut content = Vec::new();
        encode_checked(
            &(
                &self.summary,
                Vec::from_iter(self.sections.iter().map(describe_section)),
            ),
            &mut content,
        );
        content.reserve(self.row_bytes);
        self.sections.values().for_each(|rows| content.extend_from_slice(rows));
        let length = content.len() as u64;
        disk.open_file(path, OpenMode::Create)
            .and_then(|file| file.write_at(0, &content).and_then(|()| file.set_length(length)))
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(length)
    }
}

/// An index on disk.
pub(crate) struct IndexFile {
    pub summary: SegmentSummary,
    pub length: u64,
    file: Arc<dyn File>,
    table: Vec<SectionInfo>,
    header_length: usize,
}

impl IndexFile {
    pub fn open(disk: &dyn Disk, path: &Path) -> Result<Self> {
        let file = disk.open_file(path, OpenMode::Existing)?;
        let length = file.get_length()?;
        let header_length = framing::get_frame_length(&file.read_at(0, framing::PREFIX_BYTES)?)
            .unwrap_or(0)
            .min(length as usize);
        let ((summary, table), _): ((_, Vec<SectionInfo>), _) =
            decode_checked(&file.read_at(0, header_length)?).context("the index header fails its checksum")?;
        let expected_length = (header_length + sum_lengths(&table)) as u64;
        ensure!(
            length == expected_length,
            "the index has {length} bytes, expected {expected_length}"
        );
        Ok(Self {
            summary,
            length,
            file,
            table,
            header_length,
        })
    }

    /// Returns the concatenated rows of the sections in `keys`.
    pub fn read_sections(&self, keys: RangeInclusive<SectionKey>) -> Result<Vec<u8>> {
        let (skipped, rest) = self
            .table
            .split_at(self.table.partition_point(|info| info.key < *keys.start()));
        let selected = &rest[..rest.partition_point(|info| info.key <= *keys.end())];
        let content = self.file.read_at(
            (self.header_length + sum_lengths(skipped)) as u64,
            sum_lengths(selected),
        )?;
        let mut unverified = content.as_slice();
        for info in selected {
            let rows;
            (rows, unverified) = unverified.split_at(info.length as usize);
            ensure!(
                crc32fast::hash(rows) == info.checksum,
                "index section {:?} fails its checksum",
                info.key
            );
        }
        Ok(content)
    }
}

fn sum_lengths(sections: &[SectionInfo]) -> usize {
    sections.iter().map(|info| info.length as usize).sum()
}

/// Calls `visit_row` with the sequence number and the value of each row in `rows`.
pub(crate) fn decode_rows<T: DeserializeOwned>(mut rows: &[u8], mut visit_row: impl FnMut(u64, T)) -> Result<()> {
    while !rows.is_empty() {
        let ((sequence, value), rest) = postcard::take_from_bytes(rows)
            .ok()
            .context("an index row is malformed")?;
        visit_row(sequence, value);
        rows = rest;
    }
    Ok(())
}
