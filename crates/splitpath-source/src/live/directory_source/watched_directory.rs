//! The files of a watched directory, which the sources of all links of a process share.

use crate::files::FileVersion;
use crate::live::LiveOptions;
use crate::live::reject_file::RejectFile;
use crate::live::spool_directory::{SpoolDirectory, ignore_not_found};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const SENT_DIRECTORY: &str = "sent";
const REFUSED_DIRECTORY: &str = "refused";
/// The search of `sent/` takes at most this fraction of the time.
const SENT_SEARCH_DIVISOR: u32 = 200;
const MIN_SENT_SEARCH_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct WatchedDirectory {
    pub path: PathBuf,
    pub reject_file: RejectFile,
    _spool_lock: SpoolDirectory,
    link_count: usize,
    /// The files that some links have finished: by link index, whether that link refused it.
    outcomes: Mutex<BTreeMap<FileVersion, BTreeMap<usize, bool>>>,
    next_sent_search_at: Mutex<Instant>,
}

impl WatchedDirectory {
    pub fn open(path: &Path, options: &LiveOptions, link_count: usize) -> Result<Self> {
        let spool = SpoolDirectory::open(&options.spool_directory, &options.tap_name)?;
        (path
            .read_dir()
            .and_then(|_| fs::create_dir_all(path.join(SENT_DIRECTORY))))
        .with_context(|| format!("cannot watch {}", path.display()))?;
        ensure!(
            path.canonicalize()? != options.spool_directory.canonicalize()?,
            "the spool directory cannot be the watched directory"
        );
        let reject_file = RejectFile::new(&spool);
        Ok(Self {
            path: path.to_owned(),
            reject_file,
            _spool_lock: spool,
            link_count,
            outcomes: Mutex::default(),
            next_sent_search_at: Mutex::new(Instant::now()),
        })
    }

    /// Returns the files that the link has not finished, oldest first.
    pub fn list_files(&self, link_index: usize) -> io::Result<Vec<FileVersion>> {
        let mut outcomes = self.outcomes.lock();
        self.recall_extended_files()?;
        let mut files = Vec::new();
        for entry in self.path.read_dir()? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_temporary = name.starts_with('.')
                || name
                    .split('.')
                    .skip(1)
                    .any(|part| ["tmp", "part", "current"].contains(&part));
            if !is_temporary && entry.file_type().is_ok_and(|file_type| file_type.is_file()) {
                files.extend(FileVersion::read_metadata(&entry.path()));
            }
        }
        files.sort();
        outcomes.retain(|file, _| files.binary_search(file).is_ok());
        files.retain(|file| !outcomes.get(file).is_some_and(|links| links.contains_key(&link_index)));
        Ok(files)
    }

    /// Moves back the files whose writer had only paused when they were sent.
    fn recall_extended_files(&self) -> io::Result<()> {
        let started_at = Instant::now();
        let mut next_search_at = self.next_sent_search_at.lock();
        if started_at < *next_search_at {
            return Ok(());
        }
        for entry in self
            .path
            .join(SENT_DIRECTORY)
            .read_dir()
            .into_iter()
            .flatten()
            .flatten()
        {
            // The move has set only the time of the last status change. A write sets both times.
            let is_written =
                |file: fs::Metadata| (file.mtime(), file.mtime_nsec()) == (file.ctime(), file.ctime_nsec());
            if entry.metadata().is_ok_and(is_written)
                && let Ok(file) = FileVersion::read_metadata(&entry.path())
            {
                self.move_file(&file, &self.path)?;
            }
        }
        *next_search_at = started_at + MIN_SENT_SEARCH_INTERVAL.max(started_at.elapsed() * SENT_SEARCH_DIVISOR);
        Ok(())
    }

    /// Returns the inodes of the files that are refused, or wait to be sent.
    pub fn list_unsent_inodes(&self) -> io::Result<BTreeSet<u64>> {
        // Another link's source must not move a file between the two listings.
        let _outcomes = self.outcomes.lock();
        let refused = self.path.join(REFUSED_DIRECTORY).read_dir().into_iter().flatten();
        let files = refused
            .chain(self.path.read_dir()?)
            .flatten()
            .flat_map(|entry| entry.metadata());
        Ok(files.filter(fs::Metadata::is_file).map(|file| file.ino()).collect())
    }

    /// Moves `file` once all links have finished it.
    pub fn finish_file(&self, file: &FileVersion, link_index: usize, is_refused: bool) -> Result<()> {
        let mut outcomes = self.outcomes.lock();
        let links = outcomes.entry(file.clone()).or_default();
        links.insert(link_index, is_refused);
        if links.len() < self.link_count {
            return Ok(());
        }
        let destination = if links.values().any(|&is_refused| is_refused) {
            REFUSED_DIRECTORY
        } else {
            SENT_DIRECTORY
        };
        outcomes.remove(file);
        self.move_file(file, &self.path.join(destination))
            .with_context(|| format!("cannot move {} to {destination}/", file.path.display()))
    }

    /// A file that has changed since it was listed stays, and its new records are sent.
    fn move_file(&self, file: &FileVersion, destination: &Path) -> io::Result<()> {
        if !file.is_current() {
            return Ok(());
        }
        let preferred_path = destination.join(file.path.file_name().unwrap_or_default());
        let mut path = preferred_path.clone();
        let mut copy_number = 0;
        while path.try_exists()? {
            copy_number += 1;
            path = preferred_path.with_added_extension(copy_number.to_string());
        }
        fs::create_dir_all(destination)?;
        ignore_not_found(fs::rename(&file.path, path))?;
        File::open(&self.path)?.sync_all()
    }

    /// Returns the text of the alarm that lasts while refused files remain.
    pub fn describe_refused_files(&self) -> Option<String> {
        let path = self.path.join(REFUSED_DIRECTORY);
        let mut names = path.read_dir().ok()?.flatten().map(|entry| entry.file_name());
        Some(format!(
            "refused files are not counted, and their intervals are partial ({}, such as {}); rejected.jsonl in the spool directory gives the cause and \
             the remedy of each. Delete them, or move them back to be sent",
            format_args!("{} in {}", path.read_dir().ok()?.count(), path.display()),
            names.next()?.display()
        ))
    }
}
