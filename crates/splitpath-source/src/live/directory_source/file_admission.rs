//! Decides which waiting files are read with the mappings for which the directory is open.

use super::watched_directory::WatchedDirectory;
use crate::files::FileVersion;
use crate::live::clock::read_wall_clock_ms;
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

#[derive(Default)]
pub(super) struct AdmissionState {
    /// The files that arrive from this time on wait. `None` admits all.
    end_ms: Option<u64>,
    /// Once one link has begun a file, all must finish it with the same mappings.
    admitted_files: BTreeSet<FileVersion>,
}

/// Returns when `file` was created or last written. A copy can keep the modification time of its original, but not the
/// creation time. Without that, the time of the inode's last change stands for it, which `chmod` also sets.
fn read_arrival_ms(file: &FileVersion) -> u64 {
    let arrival_ms = file.path.symlink_metadata().ok().and_then(|metadata| {
        let changed_at = UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
        let written_at = metadata.created().unwrap_or(changed_at).max(metadata.modified().ok()?);
        Some(written_at.min(changed_at).duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
    });
    arrival_ms.unwrap_or(u64::MAX).min(read_wall_clock_ms())
}

impl AdmissionState {
    fn is_admitted(&self, file: &FileVersion) -> bool {
        self.end_ms
            .is_none_or(|end_ms| self.admitted_files.contains(file) || read_arrival_ms(file) < end_ms)
    }

    /// Returns whether `file` may be read, which then holds until it has left the directory.
    pub fn admit_file(&mut self, file: &FileVersion) -> bool {
        let is_admitted = self.is_admitted(file);
        if is_admitted && self.end_ms.is_some() {
            self.admitted_files.insert(file.clone());
        }
        is_admitted
    }
}

/// Lets the process change the mappings of a watched directory between two files. Its methods block.
#[derive(Clone)]
pub struct FileAdmission(pub(super) Arc<WatchedDirectory>);

impl FileAdmission {
    /// Holds back the files that arrive from `end_ms` on, unless a link has begun them.
    pub fn set_end_ms(&self, end_ms: u64) {
        let admitted_files = self.0.admission.lock().admitted_files.clone();
        let departed_files = Vec::from_iter(admitted_files.into_iter().filter(|file| !file.is_current()));
        let mut state = self.0.admission.lock();
        state.end_ms = Some(end_ms);
        departed_files
            .iter()
            .for_each(|file| _ = state.admitted_files.remove(file));
    }

    /// Returns the arrival time of the oldest file that a link has yet to finish.
    pub fn find_oldest_arrival_ms(&self) -> Option<u64> {
        self.0.list_unfinished_files().ok()?.iter().map(read_arrival_ms).min()
    }

    /// Whether all links have finished the files that are not held back. False while the directory is unreadable.
    pub fn is_drained(&self) -> bool {
        self.0.list_unfinished_files().is_ok_and(|files| {
            let state = self.0.admission.lock();
            !files.iter().any(|file| state.is_admitted(file))
        })
    }
}
