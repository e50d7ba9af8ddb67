//! Blocking index queries and checksummed reads. No file stays open between calls.

use crate::catalog::{SEGMENTS_PER_LOCK, Segment, SegmentCatalog};
use crate::frame::{LogEntry, decode_frame};
use crate::index::{BlockRow, FrameRow, IndexFile, IndexSection, QualityRow, decode_rows};
use crate::legacy::get_entry_decoder;
use crate::segment::{SegmentDirectory, SegmentId};
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use splitpath_record::{Batch, BlockInfo, CoverageEvidence, SequenceSet, StreamId};
use splitpath_runtime::{File, OpenMode};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::{fmt, io};

/// Two extents share a read if the gap between them is cheaper to transfer than a second request to the disk.
const MAX_READ_GAP_BYTES: u64 = 16 << 10;
/// A shared read ends at this size.
const MAX_SHARED_READ_BYTES: u64 = 4 << 20;

/// A block and its location in the log.
#[derive(Clone, Copy, Debug)]
pub struct StoredBlock {
    pub stream: StreamId,
    pub sequence: u64,
    pub info: BlockInfo,
    /// The segment and the offset in it, unless the block is in no log.
    location: Option<(SegmentId, u64)>,
}

impl StoredBlock {
    /// Returns a block that the log cannot read.
    pub fn from_info(stream: StreamId, sequence: u64, info: BlockInfo) -> Self {
        Self {
            stream,
            sequence,
            info,
            location: None,
        }
    }

    pub fn is_local(&self) -> bool {
        self.location.is_some()
    }

    /// Whether its records are deleted. See [`BlockExpiry`](crate::BlockExpiry).
    pub fn is_expired(&self) -> bool {
        self.info.length == 0
    }
}

/// The context of an error that a new scan of the segment may resolve.
#[derive(Debug)]
pub(crate) struct UnreadableSegment(pub SegmentId);

impl fmt::Display for UnreadableSegment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "cannot read segment {}", self.0)
    }
}

struct IndexRow<T> {
    segment: SegmentId,
    sequence: u64,
    value: T,
}

pub(crate) struct BatchReader {
    pub directory: Arc<SegmentDirectory>,
    pub catalog: Arc<RwLock<SegmentCatalog>>,
}

impl BatchReader {
    pub fn list_blocks(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: &Range<u64>,
    ) -> Result<Vec<StoredBlock>> {
        if time_ms.is_empty() {
            return Ok(Vec::new());
        }
        let sections = IndexSection::Slice(time_ms.start)..=IndexSection::Slice(time_ms.end - 1);
        let rows = self.list_rows::<BlockRow>(stream, sequences, sections)?.into_iter();
        let blocks = rows.map(
            |IndexRow {
                 segment,
                 sequence,
                 value: (offset, info),
             }| StoredBlock {
                stream,
                sequence,
                info,
                location: Some((segment, offset)),
            },
        );
        Ok(blocks.collect())
    }

    pub fn list_quality(&self, stream: StreamId, sequences: &SequenceSet) -> Result<Vec<(u64, QualityRow)>> {
        let rows = self.list_rows(stream, sequences, IndexSection::Quality..=IndexSection::Quality)?;
        Ok(rows.into_iter().map(|row| (row.sequence, row.value)).collect())
    }

    pub fn list_evidence(&self, stream: StreamId, sequences: &SequenceSet) -> Result<Vec<(u64, CoverageEvidence)>> {
        let rows = self.list_rows(stream, sequences, IndexSection::Evidence..=IndexSection::Evidence)?;
        Ok(rows.into_iter().map(|row| (row.sequence, row.value)).collect())
    }

    /// Returns the rows of `sections` in ascending order of sequence. Fails unless all of `sequences` are held.
    fn list_rows<T: DeserializeOwned>(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        sections: RangeInclusive<IndexSection>,
    ) -> Result<Vec<IndexRow<T>>> {
        let keys = (stream, *sections.start())..=(stream, *sections.end());
        let mut sources = Vec::new();
        let mut remaining = sequences.clone();
        // The lock is released between the parts, so that a long query delays no append.
        while !remaining.is_empty() {
            let catalog = self.catalog.read();
            let part = (catalog.sequence_index).limit_segment_count(stream, &remaining, SEGMENTS_PER_LOCK);
            let mut unassigned = remaining.take_before(part.get_bounds().end);
            // A batch can be in several segments. Only the newest one supplies its rows.
            for id in catalog.sequence_index.find_segments(stream, &part).into_iter().rev() {
                let assigned = catalog.find_held(id, stream, &unassigned);
                if assigned.is_empty() {
                    continue;
                }
                unassigned = unassigned.difference(&assigned);
                let segment = &catalog.get_segments()[&id];
                match segment {
                    _ if !(segment.find_stream(stream)).is_some_and(|summary| summary.may_have_rows(&sections)) => {}
                    Segment::IndexInMemory(index) => {
                        sources.push((id, assigned, Some(index.copy_sections(keys.clone()))))
                    }
                    Segment::IndexOnDisk { .. } => sources.push((id, assigned, None)),
                }
            }
            ensure!(
                unassigned.is_empty(),
                "this node lacks batches {:?} of stream {stream}",
                unassigned.ranges()[0]
            );
        }

        let mut rows = Vec::new();
        for (segment, assigned, copied_rows) in sources.into_iter().rev() {
            let read_sections = || {
                IndexFile::open(&*self.directory.disk, &self.directory.get_index_path(segment))?
                    .read_sections(keys.clone())
            };
            let encoded_rows = copied_rows
                .map_or_else(|| segment.with_schema(read_sections), Ok)
                .context(UnreadableSegment(segment))?;
            let add_row = |sequence, value| {
                rows.extend(assigned.contains(sequence).then_some(IndexRow {
                    segment,
                    sequence,
                    value,
                }));
            };
            segment.with_schema(|| decode_rows(&encoded_rows, add_row))?;
        }
        rows.sort_by_key(|row| row.sequence);
        Ok(rows)
    }

    pub fn read_blocks(&self, blocks: &[StoredBlock]) -> Result<Vec<Bytes>> {
        if let Some(StoredBlock { stream, sequence, .. }) = blocks.iter().find(|block| block.is_expired()) {
            bail!("a block of batch {sequence} of stream {stream} has expired");
        }
        let locations = blocks.iter().map(|block| block.location).collect::<Option<Vec<_>>>();
        let located = Vec::from_iter(locations.context("a block is not in the log")?.into_iter().zip(blocks));
        let extents = (located.iter())
            .map(|&((segment, offset), block)| (segment, offset..offset + u64::from(block.info.length)));
        let contents = self.read_extents(extents)?;
        for (&((segment, _), block), content) in located.iter().zip(&contents) {
            if crc32fast::hash(content) != block.info.checksum {
                return Err(create_checksum_error(segment, block.stream, block.sequence));
            }
        }
        Ok(contents)
    }

    pub fn count_frame_bytes(&self, stream: StreamId, sequences: &SequenceSet) -> Result<u64> {
        let rows = self.list_rows::<FrameRow>(stream, sequences, IndexSection::Frames..=IndexSection::Frames)?;
        Ok(rows.iter().map(|IndexRow { value: (_, length), .. }| length).sum())
    }

    pub fn read_batches(&self, stream: StreamId, sequences: &SequenceSet, max_bytes: u64) -> Result<Vec<(u64, Batch)>> {
        let mut rows = self.list_rows::<FrameRow>(stream, sequences, IndexSection::Frames..=IndexSection::Frames)?;
        let mut size_bytes = 0;
        rows.retain(|IndexRow { value: (_, length), .. }| {
            size_bytes += length;
            size_bytes - length < max_bytes
        });
        let extents = rows.iter().map(
            |&IndexRow {
                 segment,
                 value: (offset, length),
                 ..
             }| (segment, offset..offset + length),
        );
        let decode_batch = |(row, frame): (&IndexRow<_>, Bytes)| match decode_frame(
            row.segment.marker,
            get_entry_decoder(row.segment),
            &frame,
            0,
        ) {
            Some((
                LogEntry::Batch {
                    stream: found_stream,
                    sequence,
                    header,
                },
                bounds,
            )) if (found_stream, sequence) == (stream, row.sequence) => Ok((
                sequence,
                Batch {
                    header,
                    payload: frame.slice(bounds.payload_start as usize..),
                },
            )),
            _ => Err(create_checksum_error(row.segment, stream, row.sequence)),
        };
        rows.iter().zip(self.read_extents(extents)?).map(decode_batch).collect()
    }

    /// Returns the content of each extent, in the given order. Reads them in disk order.
    fn read_extents(&self, extents: impl Iterator<Item = (SegmentId, Range<u64>)>) -> Result<Vec<Bytes>> {
        let mut extents: Vec<_> = extents
            .enumerate()
            .map(|(index, (segment, range))| (segment, range, index))
            .collect();
        extents.sort_by_key(|(segment, range, _)| (*segment, range.start));
        let mut contents = vec![Bytes::new(); extents.len()];
        for segment_extents in extents.chunk_by(|left, right| left.0 == right.0) {
            let segment = segment_extents[0].0;
            let file = self
                .directory
                .open_segment(segment, OpenMode::Existing)
                .context(UnreadableSegment(segment))?;
            for run in segment_extents.chunk_by(|(_, left, _), (_, right, _)| {
                right.start <= left.end + MAX_READ_GAP_BYTES
                    && left.start / MAX_SHARED_READ_BYTES == right.start / MAX_SHARED_READ_BYTES
            }) {
                let start = run[0].1.start;
                let content = read_extent(
                    &*file,
                    start..run[run.len() - 1].1.end,
                    self.directory.options.min_direct_io_bytes,
                );
                let content = content.context(UnreadableSegment(segment))?;
                for (_, range, index) in run {
                    contents[*index] = content.slice((range.start - start) as usize..(range.end - start) as usize);
                }
            }
        }
        Ok(contents)
    }
}

/// Reads `extent` of `file`, bypassing the page cache if it has at least `min_direct_io_bytes`.
pub(crate) fn read_extent(file: &dyn File, extent: Range<u64>, min_direct_io_bytes: u64) -> io::Result<Bytes> {
    match extent.end - extent.start {
        length if length >= min_direct_io_bytes => file.read_direct_at(extent.start, length as usize),
        length => file.read_at(extent.start, length as usize).map(Bytes::from),
    }
}

fn create_checksum_error(segment: SegmentId, stream: StreamId, sequence: u64) -> anyhow::Error {
    anyhow!("batch {sequence} of stream {stream} fails its checksum").context(UnreadableSegment(segment))
}
