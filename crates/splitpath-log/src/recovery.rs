//! Loads segments when the log is opened, and rebuilds the index of a torn or damaged one.

use crate::catalog::{Segment, SegmentCatalog};
use crate::frame::scan_frames;
use crate::index::{IndexFile, SegmentIndex};
use crate::legacy::{convert_index, get_entry_decoder};
use crate::segment::{SegmentDirectory, SegmentId};
use anyhow::{Context, Result};
use splitpath_runtime::{DIRECT_IO_ALIGNMENT, File, OpenMode};

/// A scan reads this much at a time, and loses at most this much to an unreadable sector.
const SCAN_READ_BYTES: u64 = 256 << 10;

/// Reads the summary of each segment, and scans those without a valid index file.
pub(crate) fn load_catalog(directory: &SegmentDirectory) -> Result<SegmentCatalog> {
    let mut catalog = SegmentCatalog::default();
    for id in directory.list_segments()? {
        let file = directory.open_segment(id, OpenMode::Existing)?;
        let file_length = file.get_length()?;
        let (saved_prefixes, segment) = match IndexFile::open(&*directory.disk, &directory.get_index_path(id)) {
            Ok(IndexFile { summary, length, .. }) if summary.length <= file_length => {
                (summary.saved_prefixes.clone(), Segment::from_summary(&summary, length))
            }
            _ => {
                // After a process crash, the page cache can hold frames that never reached the disk.
                file.sync_data().with_context(|| format!("cannot sync segment {id}"))?;
                let scan = match convert_index(directory, id) {
                    Some(index) if index.summary.length <= file_length => Scan {
                        index,
                        has_read_errors: false,
                    },
                    _ => scan_segment(id, &*file, file_length),
                };
                catalog.unreadable_segments.extend(scan.has_read_errors.then_some(id));
                (
                    scan.index.summary.saved_prefixes.clone(),
                    scan.store_index(directory, id),
                )
            }
        };
        saved_prefixes
            .iter()
            .for_each(|(stream, prefix)| catalog.add_stored_prefix(id, *stream, prefix));
        catalog.segments.insert(id, segment);
    }
    directory.remove_unused_indexes()?;
    catalog.recompute_streams();
    Ok(catalog)
}

/// The intact frames of a segment.
pub(crate) struct Scan {
    pub index: SegmentIndex,
    pub has_read_errors: bool,
}

/// Indexes the intact frames in the first `length` bytes of `file`. It reads the medium, because the page cache can
/// hold frames that a failed sync has dropped.
pub(crate) fn scan_segment(id: SegmentId, file: &dyn File, length: u64) -> Scan {
    let mut scan = Scan {
        index: SegmentIndex::default(),
        has_read_errors: false,
    };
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
    for (entry, bounds) in scan_frames(id.marker, get_entry_decoder(id), &content) {
        let gap = &content[scan.index.summary.length as usize..bounds.start as usize];
        // A direct write pads its end, and can pad its start.
        let is_padding = gap.len() < 2 * DIRECT_IO_ALIGNMENT as usize && gap.iter().all(|&byte| byte == 0);
        skipped_bytes += if is_padding { 0 } else { gap.len() };
        scan.index.add_frame(&entry, bounds);
    }
    scan.index.summary.length = length;
    if skipped_bytes > 0 {
        tracing::warn!(segment = %id, skipped_bytes, "skipped damaged frames");
    }
    scan
}

impl Scan {
    /// Writes the index file, unless a read failed: that can be transient, so the segment is scanned again later.
    pub fn store_index(self, directory: &SegmentDirectory, id: SegmentId) -> Segment {
        let stored = if self.has_read_errors {
            None
        } else {
            write_index(directory, id, &self.index)
        };
        stored.unwrap_or_else(|| Segment::IndexInMemory(Box::new(self.index)))
    }
}

/// Writes the index file of segment `id`. Returns `None` if that fails and `index` must stay in memory.
pub(crate) fn write_index(directory: &SegmentDirectory, id: SegmentId, index: &SegmentIndex) -> Option<Segment> {
    let result = index.write_file(&*directory.disk, &directory.get_index_path(id));
    result
        .inspect_err(|error| tracing::warn!("{error:#}"))
        .ok()
        .map(|length| Segment::from_summary(&index.summary, length))
}
