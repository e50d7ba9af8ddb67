//! The files of a watched directory, which the sources of all links of a process share.

use crate::files::FileVersion;
use crate::live::LiveOptions;
use crate::live::reject_file::RejectFile;
use crate::live::spool_directory::{SpoolDirectory, ignore_not_found};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

const SENT_DIRECTORY: &str = "sent";
const REFUSED_DIRECTORY: &str = "refused";

pub(super) struct WatchedDirectory {
    pub path: PathBuf,
    pub reject_file: RejectFile,
    _spool_lock: SpoolDirectory,
    link_count: usize,
    /// The files that some links have finished: by link index, whether that link refused it.
    outcomes: Mutex<BTreeMap<FileVersion, BTreeMap<usize, bool>>>,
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
        })
    }

    /// Returns the files that the link has not finished, oldest first.
    pub fn list_files(&self, link_index: usize) -> io::Result<Vec<FileVersion>> {
        let (mut files, mut outcomes) = (Vec::new(), self.outcomes.lock());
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
        let (mut path, mut copy_number) = (preferred_path.clone(), 0);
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
            "refused files are not counted ({}, such as {}); rejected.jsonl in the spool directory gives the cause and \
             the remedy of each. Delete them, or move them back to be sent",
            format_args!("{} in {}", path.read_dir().ok()?.count(), path.display()),
            names.next()?.display()
        ))
    }
}
