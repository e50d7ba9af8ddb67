//! The files of a spool: segments of entries, and snapshots of each link's decoder at the start of some segments.

use super::recent_frames::{PlacedGroup, RecentFrames};
use super::spool_snapshots::{GROUP_NAME, MemberCache};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_runtime::os::OsDisk;
use splitpath_runtime::{DIRECT_IO_ALIGNMENT, Disk, OpenMode};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use xxhash_rust::xxh3::xxh3_64;

/// Covers the frames, the entries and the snapshots. Those of earlier formats are still read.
pub(super) const FORMAT_VERSION: u8 = 6;
/// A run id has its start time in milliseconds above these.
pub(super) const RUN_ID_RANDOM_BITS: u32 = 20;
pub(super) const QUARANTINE_PREFIX: &str = "skipped-";

/// Returns when the file `name` was quarantined. The names of 0.4.0 and earlier have only the start of the segment's run.
pub(super) fn parse_quarantine_time_ms(name: &str) -> Option<u64> {
    let (run_id, rest) = name
        .strip_prefix(QUARANTINE_PREFIX)?
        .strip_suffix(".old")?
        .split_once('-')?;
    match rest.split_once('.') {
        Some((_, time_ms)) => time_ms.parse().ok(),
        None => Some(run_id.parse::<u64>().ok()? >> RUN_ID_RANDOM_BITS),
    }
}

/// Each start of the tap is a run with its own segments, so that a restored disk never reuses a position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SpoolSegmentId {
    /// Increases with the run's start time, and exceeds the id of every earlier run of the spool.
    pub run_id: u64,
    pub index: u32,
}

impl SpoolSegmentId {
    fn format_file_name(self, extension: &str) -> String {
        format!("{}-{:08}.{extension}", self.run_id, self.index)
    }
}

pub(super) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| {
        if error.kind() == ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}

pub(super) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Returns the CRC-32 that ends a snapshot.
fn compute_checksum(run_id: u64, content: &[u8]) -> [u8; 4] {
    let [_, _, _, _, checksum @ ..] = splitpath_record::framing::encode_prefix(content, run_id as u32);
    checksum
}

fn describe_failure(path: &Path) -> String {
    format!("cannot use the spool directory {}", path.display())
}

pub(super) struct SpoolDirectory {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
    pub recent_frames: Arc<Mutex<RecentFrames>>,
    /// The snapshots of deferred segments, which are not synced. Its lock excludes changes of a segment while it is written.
    unsynced_snapshots: Mutex<BTreeSet<PathBuf>>,
    lock: Option<std::fs::File>,
    pub member_cache: MemberCache,
    snapshot_count: AtomicU64,
}

impl SpoolDirectory {
    /// Opens and locks a directory of the real file system.
    pub fn open(path: &Path, tap_name: &str) -> Result<Self> {
        let lock_directory = || {
            OsDisk.create_directory(path)?;
            let lock = std::fs::File::open(path)?;
            lock.try_lock().context("another process uses it").map(|()| lock)
        };
        let lock = Some(lock_directory().with_context(|| describe_failure(path))?);
        Ok(Self {
            lock,
            ..Self::open_unlocked(Arc::new(OsDisk), path, tap_name)?
        })
    }

    /// Opens a directory of the real file system, and leaves its format as it is.
    pub fn open_for_reading(path: &Path) -> Self {
        Self {
            disk: Arc::new(OsDisk),
            path: path.to_owned(),
            recent_frames: Arc::default(),
            unsynced_snapshots: Mutex::default(),
            lock: None,
            member_cache: MemberCache::default(),
            snapshot_count: AtomicU64::new(0),
        }
    }

    pub fn open_unlocked(disk: Arc<dyn Disk>, path: &Path, tap_name: &str) -> Result<Self> {
        let directory = Self {
            disk,
            ..Self::open_for_reading(path)
        };
        directory
            .establish_identity(tap_name)
            .with_context(|| describe_failure(path))?;
        Ok(directory)
    }

    /// Raises the format of an older spool, so that the older program refuses it from then on.
    fn establish_identity(&self, tap_name: &str) -> Result<()> {
        let format_identity = |version| format!("format {version} of tap {tap_name:?}");
        let identity = format_identity(FORMAT_VERSION);
        let path = self.path.join("identity");
        self.disk.create_directory(&self.path)?;
        match self
            .disk
            .read_file(&path)
            .map(|content| String::from_utf8_lossy(&content).into_owned())
        {
            Ok(stored) if stored == identity => return Ok(()),
            // Like a missing file, an empty one names no other tap or format.
            Ok(stored) if stored.trim_matches('\0').is_empty() => {}
            Ok(stored) => ensure!(
                (1..FORMAT_VERSION).any(|version| stored == format_identity(version)),
                "it holds {stored}, expected {identity}"
            ),
            Err(error) => ignore_not_found(Err(error))?,
        }
        Ok(self.disk.replace_file(&path, identity.as_bytes())?)
    }

    pub fn release_lock(&self) {
        // Closing the file releases the lock too, only later.
        let _ = self.lock.as_ref().map(std::fs::File::unlock);
    }

    pub fn get_segment_path(&self, segment: SpoolSegmentId) -> PathBuf {
        self.path.join(segment.format_file_name("spool"))
    }

    /// `link` is `None` for the link that has the tap's name.
    pub fn get_snapshot_path(&self, segment: SpoolSegmentId, link: Option<&str>) -> PathBuf {
        let link_part = link
            .map(|name| format!("{:016x}.", xxh3_64(name.as_bytes())))
            .unwrap_or_default();
        self.path.join(segment.format_file_name(&format!("{link_part}state")))
    }

    /// Returns the segments that have a file whose name ends with `suffix`.
    pub fn list_segments_with(&self, suffix: &str) -> io::Result<BTreeSet<SpoolSegmentId>> {
        let parse_name = |name: String| {
            let (run_id, index) = name
                .split_once('.')
                .filter(|_| name.ends_with(suffix))?
                .0
                .split_once('-')?;
            Some(SpoolSegmentId {
                run_id: run_id.parse().ok()?,
                index: index.parse().ok()?,
            })
        };
        Ok(self
            .disk
            .list_directory(&self.path)?
            .into_iter()
            .filter_map(parse_name)
            .collect())
    }

    /// Deletes the snapshots of the deferred segments that a power loss has lost. They hold subscriber addresses.
    pub fn delete_orphaned_snapshots(&self, segments: &BTreeMap<SpoolSegmentId, u64>) -> io::Result<()> {
        (self.list_segments_with("")?.into_iter())
            .filter(|segment| !segments.contains_key(segment))
            .try_for_each(|segment| self.delete_all_snapshots(segment))
    }

    /// Returns the length of each segment. Syncs them, because the previous process may have been killed before it did.
    pub fn recover_segments(&self) -> io::Result<BTreeMap<SpoolSegmentId, u64>> {
        let mut lengths = BTreeMap::new();
        for segment in self.list_segments_with(".spool")? {
            let file = self
                .disk
                .open_file(&self.get_segment_path(segment), OpenMode::Existing)?;
            file.sync_data()?;
            lengths.insert(segment, file.get_length()?);
        }
        self.disk.sync_directory(&self.path)?;
        Ok(lengths)
    }

    /// Writes and syncs consecutive `groups`. After a failure, the same call rewrites them, which makes a new sync meaningful.
    pub fn write_groups(&self, groups: &[PlacedGroup]) -> io::Result<()> {
        for groups in groups.chunk_by(|left, right| left.start.segment == right.start.segment) {
            let start = groups[0].start;
            let file = (self.disk).open_file(&self.get_segment_path(start.segment), OpenMode::Create)?;
            for PlacedGroup { start, frames } in groups {
                if (start.offset | frames.len() as u64).is_multiple_of(DIRECT_IO_ALIGNMENT) {
                    file.write_direct_at(start.offset, std::slice::from_ref(frames))?;
                } else {
                    file.write_at(start.offset, frames)?;
                }
            }
            file.sync_data()?;
            if start.offset == 0 {
                self.disk.sync_directory(&self.path)?;
            }
        }
        Ok(())
    }

    /// Writes and syncs the deferred groups, after the snapshots without which they could not be decoded.
    pub fn write_deferred_groups(&self) -> io::Result<()> {
        let mut unsynced_snapshots = self.unsynced_snapshots.lock();
        while let Some(path) = unsynced_snapshots.first() {
            ignore_not_found((self.disk.open_file(path, OpenMode::Existing)).and_then(|file| file.sync_data()))?;
            unsynced_snapshots.pop_first();
        }
        let groups = Vec::from_iter(self.recent_frames.lock().iter_deferred_groups().cloned());
        self.write_groups(&groups)?;
        self.recent_frames.lock().mark_groups_written();
        Ok(())
    }

    /// Deletes the segment's snapshots first, and durably, so that no reader starts before a missing segment.
    pub fn delete_segment(&self, segment: SpoolSegmentId) -> io::Result<()> {
        let mut unsynced_snapshots = self.unsynced_snapshots.lock();
        self.delete_all_snapshots(segment)?;
        ignore_not_found(self.disk.remove_file(&self.get_segment_path(segment)))?;
        self.recent_frames.lock().remove_segment(segment);
        let prefix = segment.format_file_name("");
        unsynced_snapshots.retain(|path| {
            path.file_name()
                .is_some_and(|name| !name.as_encoded_bytes().starts_with(prefix.as_bytes()))
        });
        self.write_tombstones(Some(segment))
    }

    /// Like `delete_segment`, but keeps the segment's content under a name with `QUARANTINE_PREFIX` and `now_ms`.
    pub fn quarantine_segment(&self, segment: SpoolSegmentId, now_ms: u64) -> io::Result<()> {
        self.delete_all_snapshots(segment)?;
        let name = format!(
            "{QUARANTINE_PREFIX}{}",
            segment.format_file_name(&format!("{now_ms}.old"))
        );
        self.disk
            .rename_file(&self.get_segment_path(segment), &self.path.join(name))
    }

    pub fn has_quarantined_segments(&self) -> io::Result<bool> {
        let names = self.disk.list_directory(&self.path)?;
        Ok(names.iter().any(|name| name.starts_with(QUARANTINE_PREFIX)))
    }

    fn delete_all_snapshots(&self, segment: SpoolSegmentId) -> io::Result<()> {
        let [prefix, segment_name] = ["", "spool"].map(|extension| segment.format_file_name(extension));
        let mut names = self.disk.list_directory(&self.path)?;
        // The snapshots of its members need the group's state.
        let group_path = self.get_snapshot_path(segment, GROUP_NAME);
        names.sort_by_cached_key(|name| self.path.join(name) == group_path);
        for name in names {
            if name.starts_with(&prefix) && name != segment_name {
                self.disk.remove_file(&self.path.join(name))?;
            }
        }
        self.member_cache.remove_segment(segment);
        self.sync_deletion(segment)
    }

    /// A deferred segment does not survive a power loss, so its snapshots may.
    pub fn sync_deletion(&self, segment: SpoolSegmentId) -> io::Result<()> {
        let is_deferred = self.recent_frames.lock().is_segment_deferred(segment);
        if is_deferred {
            Ok(())
        } else {
            self.disk.sync_directory(&self.path)
        }
    }

    pub fn delete_snapshot_file(&self, segment: SpoolSegmentId, link: Option<&str>) -> io::Result<()> {
        let result = self.disk.remove_file(&self.get_snapshot_path(segment, link));
        ignore_not_found(result.and_then(|()| self.sync_deletion(segment)))
    }

    /// Leaves `content` unchanged. After a failure, `link` has no snapshot at `segment`, and no partial file.
    pub fn write_snapshot(&self, segment: SpoolSegmentId, link: Option<&str>, content: &mut Vec<u8>) -> io::Result<()> {
        let path = self.get_snapshot_path(segment, link);
        let length = content.len();
        content.extend(compute_checksum(segment.run_id, content));
        let mut unsynced_snapshots = self.unsynced_snapshots.lock();
        let is_deferred = self.recent_frames.lock().is_segment_deferred(segment);
        let result = if is_deferred {
            unsynced_snapshots.insert(path.clone());
            self.disk.replace_file_unsynced(&path, content)
        } else {
            self.disk.replace_file(&path, content)
        };
        content.truncate(length);
        if result.is_err() {
            ignore_not_found(self.disk.remove_file(&path.with_added_extension("tmp")))?;
            self.delete_snapshots(segment, [link])?;
        }
        self.member_cache.remove_segment(segment);
        self.snapshot_count.fetch_add(1, Ordering::Release);
        result
    }

    /// Returns a number that changes whenever a snapshot is written.
    pub fn get_snapshot_count(&self) -> u64 {
        self.snapshot_count.load(Ordering::Acquire)
    }

    /// Returns `None` if the file is damaged.
    pub fn read_snapshot_file(&self, segment: SpoolSegmentId, link: Option<&str>) -> io::Result<Option<Vec<u8>>> {
        let mut content = self.disk.read_file(&self.get_snapshot_path(segment, link))?;
        let checksum = content.split_off(content.len().saturating_sub(4));
        Ok((checksum == compute_checksum(segment.run_id, &content)).then_some(content))
    }

    pub fn get_available_bytes(&self) -> io::Result<u64> {
        self.disk.get_available_bytes(&self.path)
    }
}
