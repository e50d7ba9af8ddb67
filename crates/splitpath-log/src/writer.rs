//! Appends frames to the active segment, with one write and one `fdatasync` for a group of requests.

use crate::catalog::{Segment, SegmentCatalog};
use crate::frame::{FrameBounds, LogEntry, encode_frame_header};
use crate::recovery::write_index;
use crate::requests::{Append, DiskDurations};
use crate::segment::{FORMAT_VERSION, SegmentDirectory, SegmentId};
use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::RwLock;
use splitpath_record::{Batch, StreamId};
use splitpath_runtime::{DIRECT_IO_ALIGNMENT, File, Host, OpenMode};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::Instant;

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
    active: Option<ActiveSegment>,
}

impl Writer {
    pub fn new(directory: Arc<SegmentDirectory>, catalog: Arc<RwLock<SegmentCatalog>>, host: Arc<dyn Host>) -> Self {
        let next_number = catalog.read().segments.keys().next_back().map_or(0, |id| id.number + 1);
        Self {
            directory,
            catalog,
            host,
            next_number,
            active: None,
        }
    }

    /// Writes and syncs the batches of `appends` that are not held yet. Only then do they enter the catalog.
    pub fn commit_group(&mut self, appends: Vec<Append>) -> Result<DiskDurations> {
        let mut entries = Vec::new();
        let mut added_names = BTreeSet::new();
        let catalog = self.catalog.read();
        for Append {
            stream,
            saved_prefix,
            batches,
        } in appends
        {
            entries.extend(saved_prefix.map(|prefix| (LogEntry::SavedPrefix { stream, prefix }, Bytes::new())));
            for (sequence, batch) in batches {
                if !catalog.is_held(stream, sequence) && added_names.insert((stream, sequence)) {
                    entries.push((
                        LogEntry::Batch {
                            stream,
                            sequence,
                            header: batch.header,
                        },
                        batch.payload,
                    ));
                }
            }
        }
        drop(catalog);
        self.write_entries(&entries)
    }

    /// Writes and syncs another copy of held batches.
    pub fn rewrite_batches(&mut self, stream: StreamId, batches: Vec<(u64, Batch)>) -> Result<()> {
        let create_entry = |(sequence, Batch { header, payload })| {
            (
                LogEntry::Batch {
                    stream,
                    sequence,
                    header,
                },
                payload,
            )
        };
        self.write_entries(&Vec::from_iter(batches.into_iter().map(create_entry)))
            .map(drop)
    }

    /// Writes and syncs the saved prefix of each of `streams` whose longest stored prefix is in segment `id`.
    pub fn rewrite_prefixes(&mut self, id: SegmentId, streams: &[StreamId]) -> Result<()> {
        let create_entry = |&stream| {
            let catalog = self.catalog.read();
            let state = catalog.streams.get(&stream)?;
            (state.stored_prefix?.1 == id).then(|| {
                (
                    LogEntry::SavedPrefix {
                        stream,
                        prefix: state.saved_prefix.clone(),
                    },
                    Bytes::new(),
                )
            })
        };
        let entries: Vec<_> = streams.iter().filter_map(create_entry).collect();
        self.write_entries(&entries).map(drop)
    }

    fn write_entries(&mut self, entries: &[(LogEntry, Bytes)]) -> Result<DiskDurations> {
        if entries.is_empty() {
            return Ok(DiskDurations::default());
        }
        let mut active = self.active.take().map_or_else(|| self.create_segment(), Ok)?;
        let mut parts = Vec::with_capacity(2 * entries.len());
        let mut frame_bounds = Vec::with_capacity(entries.len());
        let payload_bytes: u64 = entries.iter().map(|(_, payload)| payload.len() as u64).sum();
        let is_direct = payload_bytes >= self.directory.options.min_direct_io_bytes;
        let offset = active
            .synced_length
            .next_multiple_of(if is_direct { DIRECT_IO_ALIGNMENT } else { 1 });
        let mut end = offset;
        for (entry, payload) in entries {
            let header = encode_frame_header(active.id.marker, entry);
            let (start, payload_start) = (end, end + header.len() as u64);
            end = payload_start + payload.len() as u64;
            frame_bounds.push(FrameBounds {
                start,
                payload_start,
                end,
            });
            parts.extend([Bytes::from(header), payload.clone()]);
        }
        let durations = self
            .write_durably(&active, offset, &parts, is_direct)
            .inspect_err(|_| self.abandon_segment(&active))?;
        active.synced_length = end;

        let mut catalog = self.catalog.write();
        entries
            .iter()
            .zip(frame_bounds)
            .for_each(|((entry, _), bounds)| catalog.add_frame(active.id, entry, bounds));
        let is_index_full = matches!(
            &catalog.segments[&active.id], Segment::IndexInMemory(index) if index.is_full()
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
            format_version: FORMAT_VERSION,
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
        let index = match self.catalog.read().segments.get(&id) {
            Some(Segment::IndexInMemory(index)) => index.clone(),
            _ => return,
        };
        if let Some(segment) = write_index(&self.directory, id, &index) {
            self.catalog.write().segments.insert(id, segment);
        }
    }

    /// Seals segment `id` if it is the active one.
    pub fn close_segment(&mut self, id: SegmentId) {
        if self.active.take_if(|active| active.id == id).is_some() {
            self.seal_segment(id);
        }
    }
}
