//! The files in the subdirectories of a watched directory. They may be input or an archive, so they are marked and not sent.

use super::search_schedule::SearchSchedule;
use super::watched_directory::{REFUSED_DIRECTORY, SENT_DIRECTORY, is_temporary_name};
use crate::files::FileVersion;
use parking_lot::Mutex;
use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(super) struct NestedFiles {
    directory: PathBuf,
    spool_path: Option<PathBuf>,
    /// The schedule of the searches, and the result of the last one.
    listing: Mutex<(SearchSchedule, Arc<[FileVersion]>)>,
}

impl NestedFiles {
    pub fn new(directory: &Path, spool_path: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            spool_path: spool_path.canonicalize().ok(),
            listing: Mutex::default(),
        }
    }

    /// Returns the nonempty files without a temporary name in their path, as of a recent search.
    pub fn list_files(&self) -> Arc<[FileVersion]> {
        let (schedule, files) = &mut *self.listing.lock();
        let started_at = Instant::now();
        if schedule.is_due(started_at) {
            let entry_count = Cell::new(0);
            *files = self.search_files(&entry_count).into();
            schedule.record_search(started_at, started_at.elapsed(), entry_count.get());
        }
        files.clone()
    }

    pub fn request_search(&self) {
        self.listing.lock().0.request_search();
    }

    /// Follows only those symbolic links to directories that are in the watched directory itself.
    fn search_files(&self, entry_count: &Cell<usize>) -> Vec<FileVersion> {
        let iter_entries = |directory: &Path| {
            (directory.read_dir().into_iter().flatten().flatten())
                .inspect(|_| entry_count.update(|count| count + 1))
                .filter(|entry| !is_temporary_name(&entry.file_name().to_string_lossy()))
        };
        let mut subdirectories = Vec::from_iter(
            iter_entries(&self.directory)
                .filter(|entry| entry.file_type().is_ok_and(|file_type| !file_type.is_file()))
                .map(|entry| entry.path())
                .filter(|path| path.is_dir()),
        );
        let mut files = Vec::new();
        while let Some(subdirectory) = subdirectories.pop() {
            if self.is_excluded(&subdirectory) {
                continue;
            }
            for path in iter_entries(&subdirectory).map(|entry| entry.path()) {
                match FileVersion::read_metadata(&path) {
                    Ok(file) if file.length > 0 => files.push(file),
                    Err(_) if path.is_dir() && !path.is_symlink() => subdirectories.push(path),
                    _ => {}
                }
            }
        }
        files
    }

    fn is_excluded(&self, subdirectory: &Path) -> bool {
        [SENT_DIRECTORY, REFUSED_DIRECTORY].iter().any(|name| subdirectory.ends_with(name))
            // Another tap watches it.
            || subdirectory.join(SENT_DIRECTORY).is_dir()
            || subdirectory.canonicalize().ok() == self.spool_path
    }

    /// Returns the text of the alarm that lasts while a file is older than `min_age`.
    pub fn describe_files(&self, min_age: Duration) -> Option<String> {
        let files = self.list_files();
        let file = (files.iter()).find(|file| file.modified_at.elapsed().is_ok_and(|age| age > min_age))?;
        Some(format!(
            "files in subdirectories, such as {}, are not counted, and their intervals are partial. Move them to {} to be \
             sent, or begin the subdirectory's name with a dot if it has no input",
            file.path.display(),
            self.directory.display()
        ))
    }
}
