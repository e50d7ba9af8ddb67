//! Appends frames to the active segment, with one write and one `fdatasync` for a group of requests.

use crate::catalog::{Segment, SegmentCatalog};
use crate::frame::{FrameBounds, LogEntry, encode_frame_header};
use crate::recovery::write_index;
use crate::requests::{Append, DiskDurations};
use crate::segment::{PREVIOUS_FORMAT_VERSION, SegmentDirectory, SegmentId};
use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::RwLock;
use splitpath_record::{Batch, SavedPrefix, StreamId};
use splitpath_runtime::{DIRECT_IO_ALIGNMENT, File, Host, OpenMode};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::Instant;

/// A payload of this size is padded to the alignment of its buffer. That takes under 1% on average, and saves a copy.
const MIN_ALIGNED_PAYLOAD_BYTES: usize = 256 << 10;
static PADDING: [u8; DIRECT_IO_ALIGNMENT as usize] = [0; _];

struct PendingFrame {
    entry: LogEntry,
    payload: Bytes,
    /// The offset of `payload` in the body of its request, whose buffer is aligned for direct I/O.
    body_offset: Option<u64>,
}

impl PendingFrame {
    fn from_prefix(stream: StreamId, prefix: SavedPrefix) -> Self {
        Self {
            entry: LogEntry::SavedPrefix { stream, prefix },
            payload: Bytes::new(),
            body_offset: None,
        }
    }

    fn from_batch(stream: StreamId, sequence: u64, Batch { header, payload }: Batch, body_offset: Option<u64>) -> Self {
        Self {
            entry: LogEntry::Batch {
                stream,
                sequence,
                header,
            },
            payload,
            body_offset,
        }
    }
}

struct ActiveSegment {
    id: SegmentId,
    file: Arc<dyn File>,
    synced_length: u64,
}

pub(crate) struct Writer {
    directory: Arc<SegmentDirectory>,
    catalog: Arc<RwLock<SegmentCatalog>>,
    host: Arc<dyn Host>,
    next_number: u64,
    /// That of new segments.
    format_version: u8,
    active: Option<ActiveSegment>,
}

impl Writer {
    pub fn new(directory: Arc<SegmentDirectory>, catalog: Arc<RwLock<SegmentCatalog>>, host: Arc<dyn Host>) -> Self {
        let next_number = catalog
            .read()
            .get_segments()
            .keys()
            .next_back()
            .map_or(0, |id| id.number + 1);
        Self {
            directory,
            catalog,
            host,
            next_number,
            format_version: PREVIOUS_FORMAT_VERSION,
            active: None,
        }
    }

    /// Writes and syncs the batches of `appends` that are not held yet. Only then do they enter the catalog.
    pub fn commit_group(&mut self, appends: Vec<Append>) -> Result<DiskDurations> {
        let mut frames = Vec::new();
        let mut added_names = BTreeSet::new();
        let catalog = self.catalog.read();
        for Append {
            stream,
            saved_prefix,
            batches,
        } in appends
        {
            frames.extend(saved_prefix.map(|prefix| PendingFrame::from_prefix(stream, prefix)));
            let mut body_length = 0;
            for (sequence, batch) in batches {
                let body_offset = Some(body_length);
                body_length += batch.payload.len() as u64;
                if !catalog.is_held(stream, sequence) && added_names.insert((stream, sequence)) {
                    frames.push(PendingFrame::from_batch(stream, sequence, batch, body_offset));
                }
            }
        }
        drop(catalog);
        self.write_frames(&frames)
    }

    /// Writes and syncs another copy of held batches.
    pub fn rewrite_batches(&mut self, stream: StreamId, batches: Vec<(u64, Batch)>) -> Result<()> {
        let create_frame = |(sequence, batch)| PendingFrame::from_batch(stream, sequence, batch, None);
        self.write_frames(&Vec::from_iter(batches.into_iter().map(create_frame)))
            .map(drop)
    }

    /// Writes and syncs the saved prefix of each of `streams` whose longest stored prefix is in segment `id`.
    pub fn rewrite_prefixes(&mut self, id: SegmentId, streams: &[StreamId]) -> Result<()> {
        let create_frame = |&stream| {
            let catalog = self.catalog.read();
            let state = catalog.streams.get(&stream)?;
            (state.stored_prefix?.1 == id).then(|| PendingFrame::from_prefix(stream, state.saved_prefix.clone()))
        };
        let frames: Vec<_> = streams.iter().filter_map(create_frame).collect();
        self.write_frames(&frames).map(drop)
    }

    fn write_frames(&mut self, frames: &[PendingFrame]) -> Result<DiskDurations> {
        if frames.is_empty() {
            return Ok(DiskDurations::default());
        }
        let min_versions = frames.iter().map(|frame| frame.entry.find_min_format_version());
        if let Some(min_version) = min_versions.max().filter(|&version| version > self.format_version) {
            self.format_version = min_version;
            if let Some(active) = self.active.take() {
                self.seal_segment(active.id);
            }
        }
        let mut active = self.active.take().map_or_else(|| self.create_segment(), Ok)?;
        let mut parts = Vec::with_capacity(3 * frames.len());
        let mut frame_bounds = Vec::with_capacity(frames.len());
        let payload_bytes: u64 = frames.iter().map(|frame| frame.payload.len() as u64).sum();
        let is_direct = payload_bytes >= self.directory.options.min_direct_io_bytes;
        let offset = active
            .synced_length
            .next_multiple_of(if is_direct { DIRECT_IO_ALIGNMENT } else { 1 });
        let mut end = offset;
        for PendingFrame {
            entry,
            payload,
            body_offset,
        } in frames
        {
            let header = active.id.with_schema(|| encode_frame_header(active.id.marker, entry));
            let padding_length = body_offset
                .filter(|_| is_direct && payload.len() >= MIN_ALIGNED_PAYLOAD_BYTES)
                .map_or(0, |body_offset| {
                    body_offset.wrapping_sub(end + header.len() as u64) % DIRECT_IO_ALIGNMENT
                });
            let start = end + padding_length;
            let payload_start = start + header.len() as u64;
            end = payload_start + payload.len() as u64;
            frame_bounds.push(FrameBounds {
                start,
                payload_start,
                end,
            });
            parts.extend([
                Bytes::from_static(&PADDING[..padding_length as usize]),
                Bytes::from(header),
                payload.clone(),
            ]);
        }
        let durations = self
            .write_durably(&active, offset, &parts, is_direct)
            .inspect_err(|_| self.abandon_segment(&active))?;
        active.synced_length = end;

        let mut catalog = self.catalog.write();
        frames
            .iter()
            .zip(frame_bounds)
            .for_each(|(frame, bounds)| catalog.add_frame(active.id, &frame.entry, bounds));
        let is_index_full = matches!(
            &catalog.get_segments()[&active.id], Segment::IndexInMemory(index) if index.is_full()
        );
        drop(catalog);
        if is_index_full || end >= self.directory.options.segment_bytes {
            self.seal_segment(active.id);
        } else {
            self.active = Some(active);
        }
        Ok(durations)
    }

    fn create_segment(&mut self) -> Result<ActiveSegment> {
        let id = SegmentId {
            number: self.next_number,
            marker: self.host.generate_random(),
            format_version: self.format_version,
        };
        self.next_number += 1;
        Ok(ActiveSegment {
            id,
            file: self.directory.open_segment(id, OpenMode::Create)?,
            synced_length: 0,
        })
    }

    fn write_durably(
        &self,
        active: &ActiveSegment,
        offset: u64,
        parts: &[Bytes],
        is_direct: bool,
    ) -> Result<DiskDurations> {
        let started_at = Instant::now();
        if active.synced_length == 0 {
            self.directory.sync_entries()?;
        }
        let result = if is_direct {
            active.file.write_direct_at(offset, parts)
        } else {
            active.file.write_at(offset, &parts.concat())
        };
        let written_at = Instant::now();
        result.and_then(|()| active.file.sync_data()).with_context(|| {
            format!(
                "cannot append to {}",
                self.directory.get_segment_path(active.id).display()
            )
        })?;
        Ok(DiskDurations {
            write: written_at - started_at,
            sync: written_at.elapsed(),
        })
    }

    /// Ends a segment after a failed write or sync. The sync is never retried: the kernel has marked the failed pages
    /// clean, so a retry would succeed without writing them. The truncation hides those pages from a later scan.
    fn abandon_segment(&self, active: &ActiveSegment) {
        let result = match active.synced_length {
            0 => self
                .directory
                .disk
                .remove_file(&self.directory.get_segment_path(active.id)),
            length => active.file.set_length(length),
        };
        if let Err(error) = result {
            tracing::warn!(segment = %active.id, %error, "cannot discard unsynced frames");
        }
        self.seal_segment(active.id);
    }

    /// Moves the index of segment `id` to disk.
    fn seal_segment(&self, id: SegmentId) {
        // The copy keeps the catalog unlocked during the write.
        let index = match self.catalog.read().get_segments().get(&id) {
            Some(Segment::IndexInMemory(index)) => index.clone(),
            _ => return,
        };
        if let Some(segment) = write_index(&self.directory, id, &index) {
            self.catalog.write().set_segment(id, Some(segment));
        }
    }

    /// Seals segment `id` if it is the active one.
    pub fn close_segment(&mut self, id: SegmentId) {
        if self.active.take_if(|active| active.id == id).is_some() {
            self.seal_segment(id);
        }
    }
}
