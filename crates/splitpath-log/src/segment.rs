//! The names and files of segments.

use crate::LogOptions;
use anyhow::{Context, Result};
use splitpath_runtime::{Disk, File, OpenMode};
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

/// The version of the frame and index formats. It is part of each file name, where damage cannot alter it.
const FORMAT_VERSION: &str = "v1";
const SEGMENT_EXTENSION: &str = "segment";
const INDEX_EXTENSION: &str = "index";

/// Identifies a segment. Segments sort in the order of their creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    pub number: u64,
    /// A random value that starts each frame of this segment and of no other, so that neither a payload nor the
    /// earlier content of a reused disk block can pass for a frame.
    pub marker: u64,
}

impl SegmentId {
    fn parse_stem(stem: &str) -> Option<Self> {
        let (number, marker) = stem.strip_suffix(FORMAT_VERSION)?.strip_suffix('.')?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, marker: u64::from_str_radix(marker, 16).ok()? })
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:010}-{:016x}.{FORMAT_VERSION}", self.number, self.marker)
    }
}

/// The directory of a log.
pub(crate) struct SegmentDirectory {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
    pub options: LogOptions,
}

impl SegmentDirectory {
    pub fn get_segment_path(&self, segment: SegmentId) -> PathBuf {
        self.path.join(format!("{segment}.{SEGMENT_EXTENSION}"))
    }

    pub fn get_index_path(&self, segment: SegmentId) -> PathBuf {
        self.path.join(format!("{segment}.{INDEX_EXTENSION}"))
    }

    pub fn open_segment(&self, segment: SegmentId, mode: OpenMode) -> Result<Arc<dyn File>> {
        let path = self.get_segment_path(segment);
        self.disk.open_file(&path, mode).with_context(|| format!("cannot open {}", path.display()))
    }

    pub fn sync_entries(&self) -> Result<()> {
        self.disk.sync_directory(&self.path).with_context(|| format!("cannot sync {}", self.path.display()))
    }

    /// Removes the index files whose segment is gone, which an interrupted deletion can leave.
    pub fn remove_orphaned_indexes(&self) -> Result<()> {
        let names = self.disk.list_directory(&self.path)?;
        for name in &names {
            let segment_name = name.strip_suffix(INDEX_EXTENSION).map(|stem| format!("{stem}{SEGMENT_EXTENSION}"));
            if segment_name.is_some_and(|segment_name| names.binary_search(&segment_name).is_err()) {
                self.disk.remove_file(&self.path.join(name))?;
            }
        }
        Ok(())
    }

    /// Returns the segments in ascending order. Fails if one has another format version.
    pub fn list_segments(&self) -> Result<Vec<SegmentId>> {
        let names = self.disk.list_directory(&self.path)?;
        names
            .iter()
            .filter_map(|name| name.strip_suffix(SEGMENT_EXTENSION)?.strip_suffix('.'))
            .map(|stem| {
                SegmentId::parse_stem(stem)
                    .with_context(|| format!("{stem}.{SEGMENT_EXTENSION} is not a segment of format {FORMAT_VERSION}"))
            })
            .collect()
    }
}
