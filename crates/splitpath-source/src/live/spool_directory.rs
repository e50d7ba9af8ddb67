//! The files of a spool: segments of entries, and snapshots of the decoder's state at the start of some segments.

use super::spool_entry::compute_checksum;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_netflow::Collector;
use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Covers the frames, the entries and the snapshots.
const FORMAT_VERSION: u32 = 1;

/// Each start of the tap is a run with its own segments, so that a restored disk never reuses a position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SegmentId {
    /// The start time in microseconds, or more if an earlier run's id requires it.
    pub run_id: u64,
    pub index: u32,
}

/// The files hold subscriber addresses.
pub(super) fn create_private_options() -> OpenOptions {
    File::options().create(true).write(true).mode(0o600).clone()
}

pub(super) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(super) struct SpoolDirectory {
    pub path: PathBuf,
    /// Holds the lock.
    pub handle: File,
}

impl SpoolDirectory {
    pub fn open(path: &Path, tap_name: &str) -> Result<Self> {
        let open_directory = || {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
            let directory = Self { path: path.to_owned(), handle: File::open(path)? };
            directory.handle.try_lock().context("another process uses it")?;
            let (identity_path, identity) =
                (path.join("identity"), format!("format {FORMAT_VERSION} of tap {tap_name:?}"));
            if !identity_path.try_exists()? {
                directory.replace_file(&identity_path, identity.as_bytes())?;
                File::open(path.join(".."))?.sync_all()?;
            }
            let stored_identity = fs::read_to_string(identity_path)?;
            ensure!(stored_identity == identity, "it holds {stored_identity}, expected {identity}");
            Ok(directory)
        };
        open_directory().with_context(|| format!("cannot use the spool directory {}", path.display()))
    }

    pub fn get_segment_path(&self, segment: SegmentId) -> PathBuf {
        self.path.join(format!("{}-{:08}.spool", segment.run_id, segment.index))
    }

    pub fn get_snapshot_path(&self, segment: SegmentId) -> PathBuf {
        self.get_segment_path(segment).with_extension("state")
    }

    /// Returns the length of each segment. Syncs them, because the previous process may have been killed before it did.
    pub fn recover_segments(&self) -> io::Result<BTreeMap<SegmentId, u64>> {
        let parse_name = |name: &str| {
            let (run_id, index) = name.strip_suffix(".spool")?.split_once('-')?;
            Some(SegmentId { run_id: run_id.parse().ok()?, index: index.parse().ok()? })
        };
        let mut lengths = BTreeMap::new();
        for entry in self.path.read_dir()? {
            if let Some(segment) = entry?.file_name().to_str().and_then(parse_name) {
                let file = File::open(self.get_segment_path(segment))?;
                file.sync_data()?;
                lengths.insert(segment, file.metadata()?.len());
            }
        }
        self.handle.sync_all()?;
        Ok(lengths)
    }

    /// Writes and syncs `frames`. After a failure, the same call rewrites them, which makes a new sync meaningful.
    pub fn write_frames(&self, segment: SegmentId, offset: u64, frames: &[u8]) -> io::Result<()> {
        let file = create_private_options().open(self.get_segment_path(segment))?;
        std::os::unix::fs::FileExt::write_all_at(&file, frames, offset)?;
        file.sync_data()?;
        if offset == 0 { self.handle.sync_all() } else { Ok(()) }
    }

    /// Segments are deleted oldest first, each durably, so the remaining ones never have a gap.
    pub fn delete_segment(&self, segment: SegmentId) -> io::Result<()> {
        self.delete_snapshot(segment)?;
        ignore_not_found(fs::remove_file(self.get_segment_path(segment)))
    }

    pub fn delete_snapshot(&self, segment: SegmentId) -> io::Result<()> {
        ignore_not_found(fs::remove_file(self.get_snapshot_path(segment)).and_then(|()| self.handle.sync_all()))
    }

    /// Returns the snapshot's size.
    pub fn write_snapshot(&self, segment: SegmentId, collector: &Collector) -> Result<u64> {
        let mut content = Vec::new();
        postcard::to_extend(collector, &mut content)?;
        content.extend(compute_checksum(segment.run_id, &content));
        self.replace_file(&self.get_snapshot_path(segment), &content)?;
        Ok(content.len() as u64)
    }

    pub fn read_snapshot(&self, segment: SegmentId) -> Result<Collector> {
        let file = fs::read(self.get_snapshot_path(segment))?;
        let (content, checksum) = file.split_last_chunk().context("the file is truncated")?;
        ensure!(*checksum == compute_checksum(segment.run_id, content), "the checksum does not match");
        Ok(postcard::from_bytes(content)?)
    }

    fn replace_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        let temporary_path = self.path.join("replacement.tmp");
        let mut file = create_private_options().truncate(true).open(&temporary_path)?;
        file.write_all(content)?;
        file.sync_data()?;
        fs::rename(temporary_path, path)?;
        self.handle.sync_all()
    }

    pub fn get_available_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.handle)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }
}
