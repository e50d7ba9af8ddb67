//! The names and files of segments.

use crate::LogOptions;
use crate::frame::LogEntry;
use anyhow::{Context, Result};
use splitpath_record::with_schema_version;
use splitpath_runtime::{Disk, File, OpenMode};
use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

/// The version of the frame and index formats. It is part of each file name, where damage cannot alter it.
pub(crate) const FORMAT_VERSION: u8 = 4;
/// Lacks the assumptions of cluster version 6. It is written until a batch has them, so that a node can return to 0.5.0.
pub(crate) const EVIDENCE_FORMAT_VERSION: u8 = 3;
/// Lacks the fields of cluster version 5. It is written until a batch has them, so that a node can return to 0.4.0.
pub(crate) const PREVIOUS_FORMAT_VERSION: u8 = 2;
pub(crate) const LEGACY_FORMAT_VERSION: u8 = 1;
const SEGMENT_EXTENSION: &str = "segment";
const INDEX_EXTENSION: &str = "index";

/// Identifies a segment. Segments sort in the order of their creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentId {
    pub number: u64,
    /// A random value that starts each frame of this segment and of no other, so that neither a payload nor the
    /// earlier content of a reused disk block can pass for a frame.
    pub marker: u64,
    pub format_version: u8,
}

impl LogEntry {
    /// Returns the oldest writable format of a segment that holds all of it.
    pub fn find_min_format_version(&self) -> u8 {
        match self {
            Self::Batch { header, .. } if header.needs_version_6() => FORMAT_VERSION,
            Self::Batch { header, .. }
                if !header.evidence.is_empty()
                    || !header.totals.gaps_ms.is_empty()
                    || header
                        .blocks
                        .iter()
                        .any(|block| block.counters.bytes_without_packets > 0 || !block.minute_bytes.is_default()) =>
            {
                EVIDENCE_FORMAT_VERSION
            }
            _ => PREVIOUS_FORMAT_VERSION,
        }
    }
}

impl SegmentId {
    pub const MIN: Self = Self {
        number: 0,
        marker: 0,
        format_version: 0,
    };

    /// Runs `convert`, which encodes or decodes the frames or index rows of this segment.
    pub fn with_schema<T>(self, convert: impl FnOnce() -> T) -> T {
        with_schema_version(
            if self.format_version < EVIDENCE_FORMAT_VERSION {
                4
            } else {
                5
            },
            convert,
        )
    }

    fn parse_stem(stem: &str) -> Option<Self> {
        let (number, rest) = stem.split_once('-')?;
        let (marker, version) = rest.split_once(".v")?;
        let format_version = version
            .parse()
            .ok()
            .filter(|version| (LEGACY_FORMAT_VERSION..=FORMAT_VERSION).contains(version))?;
        Some(Self {
            number: number.parse().ok()?,
            marker: u64::from_str_radix(marker, 16).ok()?,
            format_version,
        })
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{:010}-{:016x}.v{}",
            self.number, self.marker, self.format_version
        )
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
        self.get_versioned_index_path(segment, segment.format_version.max(PREVIOUS_FORMAT_VERSION))
    }

    pub fn get_versioned_index_path(&self, segment: SegmentId, format_version: u8) -> PathBuf {
        self.path.join(format!(
            "{}.{INDEX_EXTENSION}",
            SegmentId {
                format_version,
                ..segment
            }
        ))
    }

    pub fn open_segment(&self, segment: SegmentId, mode: OpenMode) -> Result<Arc<dyn File>> {
        let path = self.get_segment_path(segment);
        self.disk
            .open_file(&path, mode)
            .with_context(|| format!("cannot open {}", path.display()))
    }

    pub fn sync_entries(&self) -> Result<()> {
        self.disk
            .sync_directory(&self.path)
            .with_context(|| format!("cannot sync {}", self.path.display()))
    }

    /// Removes the index files of older formats, and those that an interrupted deletion left without their segment.
    pub fn remove_unused_indexes(&self) -> Result<()> {
        let used_paths = BTreeSet::from_iter(self.list_segments()?.into_iter().map(|id| self.get_index_path(id)));
        for name in self.disk.list_directory(&self.path)? {
            if name.ends_with(INDEX_EXTENSION) && !used_paths.contains(&self.path.join(&name)) {
                self.disk.remove_file(&self.path.join(name))?;
            }
        }
        Ok(())
    }

    /// Returns the segments in ascending order. Fails if one has an unknown format version.
    pub fn list_segments(&self) -> Result<Vec<SegmentId>> {
        let names = self.disk.list_directory(&self.path)?;
        names
            .iter()
            .filter_map(|name| name.strip_suffix(SEGMENT_EXTENSION)?.strip_suffix('.'))
            .map(|stem| {
                SegmentId::parse_stem(stem)
                    .with_context(|| format!("{stem}.{SEGMENT_EXTENSION} is not a segment of format v{LEGACY_FORMAT_VERSION} to v{FORMAT_VERSION}"))
            })
            .collect()
    }
}
