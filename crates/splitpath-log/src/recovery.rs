//! Loads segments when the log is opened, and rebuilds the index of a torn or damaged one.

use crate::catalog::{Segment, SegmentCatalog};
use crate::damage::{DamagedBatches, add_damaged_batches};
use crate::expiry::remove_file_if_present;
use crate::frame::{is_truncated_frame, scan_frames};
use crate::index::{IndexFile, SegmentIndex};
use crate::legacy::{convert_index, get_entry_decoder, lacks_legacy_marks};
use crate::segment::{SegmentDirectory, SegmentId};
use anyhow::{Context, Result};
use splitpath_runtime::{DIRECT_IO_ALIGNMENT, File, OpenMode};

/// A scan reads this much at a time, and loses at most this much to an unreadable sector.
const SCAN_READ_BYTES: u64 = 256 << 10;

/// Reads the summary of each segment, and scans those without a valid index file.
pub(crate) fn load_catalog(directory: &SegmentDirectory) -> Result<SegmentCatalog> {
    let mut catalog = SegmentCatalog::default();
    for id in directory.list_segments()? {
        if let Err(error) = id.with_schema(|| load_segment(directory, id, &mut catalog)) {
            tracing::warn!("{error:#}");
            catalog.add_scan(id, Scan::from_read_error(0), None);
        }
    }
    directory.remove_unused_indexes()?;
    Ok(catalog)
}

fn load_segment(directory: &SegmentDirectory, id: SegmentId, catalog: &mut SegmentCatalog) -> Result<()> {
    let file = directory.open_segment(id, OpenMode::Existing)?;
    let file_length = file.get_length()?;
    match IndexFile::open(&*directory.disk, &directory.get_index_path(id)) {
        Ok(index) if index.summary.length <= file_length && !lacks_legacy_marks(id, &index) => {
            let IndexFile { summary, length, .. } = index;
            for (stream, prefix) in &summary.saved_prefixes {
                catalog.add_stored_prefix(id, *stream, prefix);
            }
            catalog.set_segment(id, Some(Segment::from_summary(&summary, length)));
        }
        _ => {
            // After a process crash, the page cache can hold frames that never reached the disk.
            file.sync_data().with_context(|| format!("cannot sync segment {id}"))?;
            let scan = match convert_index(directory, id) {
                Some(index) if index.summary.length <= file_length => Scan {
                    index,
                    ..Scan::default()
                },
                _ => scan_segment(id, &*file, file_length),
            };
            let stored = scan.store_index(directory, id);
            catalog.add_scan(id, scan, stored);
        }
    }
    Ok(())
}

impl SegmentCatalog {
    /// Replaces what is known of segment `id`. `stored` is the result of [`Scan::store_index`].
    pub fn add_scan(&mut self, id: SegmentId, scan: Scan, stored: Option<Segment>) {
        for (stream, prefix) in &scan.index.summary.saved_prefixes {
            self.add_stored_prefix(id, *stream, prefix);
        }
        self.unreadable_segments.remove(&id);
        self.unreadable_segments.extend(scan.has_read_errors.then_some(id));
        self.damaged_batches.extend(scan.damaged_batches);
        let segment = stored.unwrap_or_else(|| Segment::IndexInMemory(Box::new(scan.index)));
        self.set_segment(id, Some(segment));
        self.changes.send_replace(());
    }
}

/// The intact frames of a segment.
#[derive(Default)]
pub(crate) struct Scan {
    index: SegmentIndex,
    has_read_errors: bool,
    damaged_batches: DamagedBatches,
}

/// Scans the first `length` bytes of segment `id`, or syncs and scans all if `length` is 0 because it was never read.
pub(crate) fn rescan_segment(directory: &SegmentDirectory, id: SegmentId, length: u64) -> Scan {
    let scan_file = || {
        let file = directory
            .disk
            .open_file(&directory.get_segment_path(id), OpenMode::Existing)?;
        let max_length = match length {
            0 => file.sync_data().map(|()| u64::MAX)?,
            length => length,
        };
        std::io::Result::Ok(scan_segment(id, &*file, max_length.min(file.get_length()?)))
    };
    scan_file().unwrap_or_else(|error| match error.kind() {
        std::io::ErrorKind::NotFound => Scan::default(),
        _ => Scan::from_read_error(length),
    })
}

/// Indexes the intact frames in the first `length` bytes of `file`. It reads the medium, because the page cache can
/// hold frames that a failed sync has dropped.
pub(crate) fn scan_segment(id: SegmentId, file: &dyn File, length: u64) -> Scan {
    let mut scan = Scan::default();
    let mut content = Vec::with_capacity(length as usize);
    for offset in (0..length).step_by(SCAN_READ_BYTES as usize) {
        let read_length = SCAN_READ_BYTES.min(length - offset) as usize;
        content.extend_from_slice(&file.read_direct_at(offset, read_length).unwrap_or_else(|error| {
            tracing::warn!(segment = %id, offset, %error, "cannot read part of a segment");
            scan.has_read_errors = true;
            vec![0; read_length].into()
        }));
    }
    let mut skipped_bytes = 0;
    let decode_entry = get_entry_decoder(id);
    for (entry, bounds) in scan_frames(id.marker, decode_entry, &content) {
        let gap = &content[scan.index.summary.length as usize..bounds.start as usize];
        // A direct write pads its end, and can pad its start.
        let is_padding = gap.len() < 2 * DIRECT_IO_ALIGNMENT as usize && gap.iter().all(|&byte| byte == 0);
        skipped_bytes += if is_padding { 0 } else { gap.len() };
        if !is_padding {
            add_damaged_batches(
                &mut scan.damaged_batches,
                id.marker,
                decode_entry,
                &scan.index.summary,
                gap,
            );
        }
        id.with_schema(|| scan.index.add_frame(&entry, bounds));
    }
    let mut rest = &content[scan.index.summary.length as usize..];
    // A write that was interrupted was never acknowledged.
    let last_start = memchr::memmem::rfind(rest, &id.marker.to_le_bytes()).unwrap_or(0);
    if is_truncated_frame(decode_entry, &rest[last_start..]) {
        rest = &rest[..last_start];
    }
    add_damaged_batches(
        &mut scan.damaged_batches,
        id.marker,
        decode_entry,
        &scan.index.summary,
        rest,
    );
    if scan.has_read_errors {
        scan.damaged_batches.clear();
    }
    scan.index.summary.length = length;
    if skipped_bytes > 0 {
        tracing::warn!(segment = %id, skipped_bytes, "skipped damaged frames");
    }
    scan
}

impl Scan {
    fn from_read_error(length: u64) -> Self {
        let mut scan = Self {
            has_read_errors: true,
            ..Self::default()
        };
        scan.index.summary.length = length;
        scan
    }

    /// Writes the index file, unless the segment must be scanned again: a read error can be transient, and only a scan
    /// finds the damaged batches.
    pub fn store_index(&self, directory: &SegmentDirectory, id: SegmentId) -> Option<Segment> {
        if !self.damaged_batches.is_empty() {
            // If the file remains, the next read of a damaged batch causes a scan.
            _ = remove_file_if_present(&*directory.disk, &directory.get_index_path(id));
            None
        } else if self.has_read_errors || self.index.summary.length == 0 {
            None
        } else {
            write_index(directory, id, &self.index)
        }
    }
}

/// Writes the index file of segment `id`. Returns `None` if that fails and `index` must stay in memory.
pub(crate) fn write_index(directory: &SegmentDirectory, id: SegmentId, index: &SegmentIndex) -> Option<Segment> {
    let result = id.with_schema(|| index.write_file(&*directory.disk, &directory.get_index_path(id)));
    result
        .inspect_err(|error| tracing::warn!("{error:#}"))
        .ok()
        .map(|length| Segment::from_summary(&index.summary, length))
}
