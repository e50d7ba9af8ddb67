//! The files of a watched directory, which the sources of all links of a process share.

use super::commit_history::CommitHistory;
use super::file_admission::AdmissionState;
use super::manifest::Manifest;
use super::nested_files::NestedFiles;
use super::search_schedule::SearchSchedule;
use crate::files::FileVersion;
use crate::live::LiveOptions;
use crate::live::reject_file::RejectFile;
use crate::live::spool_directory::{SpoolDirectory, ignore_not_found};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use splitpath_record::{LedgerCommit, RunStart};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Instant;

pub(super) const SENT_DIRECTORY: &str = "sent";
pub(super) const REFUSED_DIRECTORY: &str = "refused";
/// Shows that `refused/` was deleted if it is missing. Otherwise the file system may be unmounted.
const REFUSAL_MARKER_NAME: &str = ".splitpath-refusals";
/// A symbolic link with such a name, before any extension, follows the files of its writer.
const IGNORED_LINK_NAMES: [&str; 2] = ["latest", "current"];
const COMPRESSION_EXTENSIONS: [&str; 12] = [
    "gz", "zst", "zstd", "xz", "bz2", "lz4", "lz", "lzma", "lzo", "br", "zip", "Z",
];
const TEMPORARY_LINK_NAME: &str = ".splitpath-link.tmp";
/// The manifest, in the spool directory, of the sent files that could not be moved.
const UNMOVED_MANIFEST_NAME: &str = "unmoved-manifest-1";

/// How one link has finished a file.
pub(super) struct FileOutcome {
    pub link_name: String,
    pub commit: LedgerCommit,
    pub is_refused: bool,
}

pub(super) struct WatchedDirectory {
    pub path: PathBuf,
    pub reject_file: RejectFile,
    _spool: SpoolDirectory,
    _directory_lock: File,
    link_count: usize,
    /// The files in `refused/` at the start, if only earlier releases have refused any. 0.2.0 made no marks.
    pub legacy_refused_files: Vec<FileVersion>,
    /// The files that some links have finished: the outcomes by link index.
    outcomes: Mutex<BTreeMap<FileVersion, BTreeMap<usize, FileOutcome>>>,
    pub admission: Mutex<AdmissionState>,
    commits: Mutex<CommitHistory>,
    manifest: Mutex<Manifest>,
    unmoved_files: Mutex<Manifest>,
    /// For `sent/` and `refused/`.
    search_schedule: Mutex<SearchSchedule>,
    pub nested_files: NestedFiles,
    /// See `Manifest::is_unverified`. These files are read in place, which tells them from delivered ones.
    unverified_paths: Mutex<Vec<PathBuf>>,
}

/// Returns whether the writer of the file `name` will rename it.
pub(super) fn is_temporary_name(name: &str) -> bool {
    let last_extension = name.rsplit_once('.').map_or("", |(_, extension)| extension);
    // A final name can have `.part1` or `.partner` before its extension.
    name.starts_with('.')
        || name.contains(".tmp")
        || ["part", "current"].iter().any(|marker| {
            last_extension.starts_with(marker) || name.split('.').skip(1).any(|extension| extension == *marker)
        })
}

/// Returns the canonical directory that has the target of the symbolic link `path`, and the target's name.
fn locate_target(path: &Path) -> Option<(PathBuf, String)> {
    let target = path.parent()?.join(path.read_link().ok()?);
    Some((
        target.parent()?.canonicalize().ok()?,
        target.file_name()?.to_string_lossy().into_owned(),
    ))
}

/// Returns whether the symbolic link `path` in `directory` names an input file that has no other entry there.
fn is_input_link(directory: &Path, path: &Path) -> bool {
    let is_alias = locate_target(path).is_some_and(|(target_directory, name)| {
        let mut listed_directories = ["", SENT_DIRECTORY, REFUSED_DIRECTORY]
            .into_iter()
            .flat_map(|name| directory.join(name).canonicalize());
        !is_temporary_name(&name) && listed_directories.any(|listed| listed == target_directory)
    });
    let has_ignored_name = [SENT_DIRECTORY, REFUSED_DIRECTORY]
        .iter()
        .any(|name| path.ends_with(name))
        || IGNORED_LINK_NAMES
            .iter()
            .any(|name| path.file_prefix() == Some(name.as_ref()));
    !has_ignored_name && !is_alias
}

/// If `path` is a relative symbolic link, replaces it by an absolute one, which keeps its target when it is moved.
fn make_link_absolute(path: &Path) -> io::Result<()> {
    let (Ok(target), Some(directory)) = (path.read_link(), path.parent()) else {
        return Ok(());
    };
    if target.is_absolute() {
        return Ok(());
    }
    let temporary_path = directory.join(TEMPORARY_LINK_NAME);
    ignore_not_found(fs::remove_file(&temporary_path))?;
    std::os::unix::fs::symlink(directory.canonicalize()?.join(target), &temporary_path)?;
    fs::rename(temporary_path, path)
}

/// Returns the regular files of `directory`, and its symbolic links to other files, that have no temporary name.
fn list_directory(directory: &Path) -> io::Result<Vec<FileVersion>> {
    let mut files = Vec::new();
    for entry in directory.read_dir()? {
        let entry = entry?;
        let path = entry.path();
        if !is_temporary_name(&entry.file_name().to_string_lossy())
            && (entry.file_type())
                .is_ok_and(|file_type| file_type.is_file() || file_type.is_symlink() && is_input_link(directory, &path))
        {
            files.extend(FileVersion::read_entry(&path));
        }
    }
    Ok(files)
}

/// Identifies the name of `path` in `subdirectory`. Manifests and positions store the result.
fn hash_file_name(subdirectory: &str, path: &Path) -> u64 {
    let relative_path = Path::new(subdirectory).join(path.file_name().unwrap_or_default());
    xxhash_rust::xxh3::xxh3_64(relative_path.as_os_str().as_encoded_bytes())
}

/// Returns the files in `sent/` and `refused/` of `directory`, with their ids in the manifest.
fn iter_moved_files(directory: &Path) -> impl Iterator<Item = (u64, FileVersion)> {
    [SENT_DIRECTORY, REFUSED_DIRECTORY]
        .into_iter()
        .flat_map(|subdirectory| {
            let files = list_directory(&directory.join(subdirectory)).unwrap_or_default();
            files
                .into_iter()
                .map(move |file| (hash_file_name(subdirectory, &file.path), file))
        })
}

/// Returns two ids of a refused file. The first survives a rename, and the second a copy.
fn get_file_ids(file: &FileVersion) -> [u64; 2] {
    [file.inode, hash_file_name(REFUSED_DIRECTORY, &file.path)]
}

/// Returns the name ids that `file` may have had in `refused/` before it was compressed, decompressed or both.
fn iter_former_ids(file: &FileVersion) -> impl Iterator<Item = u64> {
    let mut paths = vec![file.path.clone()];
    while let Some(path) = paths.last()
        && (path.extension()).is_some_and(|extension| COMPRESSION_EXTENSIONS.iter().any(|name| extension == *name))
    {
        paths.push(path.with_extension(""));
    }
    let plain_path = paths[paths.len() - 1].clone();
    paths.extend(COMPRESSION_EXTENSIONS.map(|extension| plain_path.with_added_extension(extension)));
    paths.into_iter().map(|path| hash_file_name(REFUSED_DIRECTORY, &path))
}

/// Returns the path in `destination` with the name of `file`, and a copy number if that name is taken.
fn find_free_path(destination: &Path, file: &FileVersion) -> io::Result<PathBuf> {
    let preferred_path = destination.join(file.path.file_name().unwrap_or_default());
    let mut path = preferred_path.clone();
    let mut copy_number = 0;
    while path != file.path && (path.is_symlink() || path.try_exists()?) {
        copy_number += 1;
        path = preferred_path.with_added_extension(copy_number.to_string());
    }
    Ok(path)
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
        let directory_lock = File::open(path)?;
        ensure!(
            // A file system without locks can still be watched.
            !matches!(directory_lock.try_lock(), Err(fs::TryLockError::WouldBlock)),
            "another tap watches {}, and each would move files that the other has not read; \
             give one tap an --interface for each link, or give each tap its own directory",
            path.display()
        );
        let reject_file = RejectFile::new(&spool);
        let unmoved_path = spool.path.join(UNMOVED_MANIFEST_NAME);
        let legacy_refused_files = match path.join(REFUSAL_MARKER_NAME).exists() {
            true => Vec::new(),
            false => list_directory(&path.join(REFUSED_DIRECTORY)).unwrap_or_default(),
        };
        Ok(Self {
            legacy_refused_files,
            unmoved_files: Manifest::read_file(unmoved_path.clone())
                .with_context(|| format!("cannot read {}", unmoved_path.display()))?
                .into(),
            path: path.to_owned(),
            reject_file,
            nested_files: NestedFiles::new(path, &spool.path),
            _spool: spool,
            _directory_lock: directory_lock,
            link_count,
            outcomes: Mutex::default(),
            admission: Mutex::default(),
            unverified_paths: Mutex::default(),
            commits: CommitHistory::open(path)
                .with_context(|| format!("cannot read the commit history of {}", path.display()))?
                .into(),
            manifest: Manifest::open(path)
                .with_context(|| format!("cannot read the manifest of {}", path.display()))?
                .into(),
            search_schedule: Mutex::default(),
        })
    }

    /// Returns the files that the link has not finished, oldest first.
    pub fn list_files(&self, link_index: usize) -> io::Result<Vec<FileVersion>> {
        let mut outcomes = self.outcomes.lock();
        self.recall_extended_files();
        let mut files = self.list_waiting_files()?;
        files.sort();
        // A bare mount point has no manifest, and says nothing about the files.
        if self.manifest.lock().is_stored() {
            self.unmoved_files
                .lock()
                .retain_ids(files.iter().map(|file| hash_file_name("", &file.path)));
        }
        outcomes.retain(|file, _| files.binary_search(file).is_ok());
        files.retain(|file| !outcomes.get(file).is_some_and(|links| links.contains_key(&link_index)));
        Ok(files)
    }

    /// Returns the files that any link has yet to finish.
    pub fn list_unfinished_files(&self) -> io::Result<Vec<FileVersion>> {
        let outcomes = self.outcomes.lock();
        let mut files = self.list_waiting_files()?;
        files.retain(|file| outcomes.get(file).is_none_or(|links| links.len() < self.link_count));
        Ok(files)
    }

    fn list_waiting_files(&self) -> io::Result<Vec<FileVersion>> {
        let mut files = list_directory(&self.path)?;
        files.extend(
            self.unverified_paths
                .lock()
                .iter()
                .flat_map(|path| FileVersion::read_metadata(path)),
        );
        Ok(files)
    }

    /// Makes the next listings search all subdirectories, however recent their last search is.
    pub fn request_searches(&self) {
        self.search_schedule.lock().request_search();
        self.nested_files.request_search();
    }

    /// Moves back the files whose writer had only paused when they were sent or refused.
    fn recall_extended_files(&self) {
        let started_at = Instant::now();
        let mut schedule = self.search_schedule.lock();
        if !schedule.is_due(started_at) {
            return;
        }
        let moved_files = Vec::from_iter(iter_moved_files(&self.path));
        schedule.record_search(started_at, started_at.elapsed(), moved_files.len());
        let mut files = BTreeMap::new();
        for (id, file) in moved_files {
            let is_modified = self.manifest.lock().is_modified(id, &file);
            if is_modified && let Err(error) = self.move_file(&file, None, []) {
                tracing::error!(
                    "cannot move {} back after its modification: {error}",
                    file.path.display()
                );
            }
            files.insert(id, (!is_modified).then_some(file));
        }
        let mut manifest = self.manifest.lock();
        manifest.retain_files(&files);
        // A file that is sent again after a restore needs its earlier commit if another backup is restored.
        if let Ok(waiting_files) = list_directory(&self.path) {
            let moved_ids = (waiting_files.iter())
                .flat_map(|file| [SENT_DIRECTORY, REFUSED_DIRECTORY].map(|name| hash_file_name(name, &file.path)));
            self.commits
                .lock()
                .retain_files(&moved_ids.chain(files.keys().copied()).collect());
        }
        files.retain(|&id, _| manifest.is_unverified(id));
        *self.unverified_paths.lock() = files.into_values().flatten().map(|file| file.path).collect();
    }

    /// Moves back the files that the link had finished after the backup from which the cluster was restored.
    pub fn recall_lost_files(&self, link_name: &str, start: &RunStart) -> Result<()> {
        let mut outcomes = self.outcomes.lock();
        for links in outcomes.values_mut() {
            links.retain(|_, outcome| outcome.link_name != link_name || !start.has_lost_commit(outcome.commit));
        }
        let lost_ids = self.commits.lock().list_lost_files(link_name, start);
        for (id, file) in iter_moved_files(&self.path).filter(|(id, _)| lost_ids.contains(id)) {
            self.commits.lock().record_recall(id, &file);
            let path = file.path.display();
            tracing::warn!("{path} was sent after the backup of the restored cluster, so it is sent again");
            self.move_file(&file, None, [])
                .with_context(|| format!("cannot move {path} back"))?;
        }
        Ok(())
    }

    /// Returns whether `file` is read in a subdirectory, is a symbolic link into one, or is read again only because an earlier
    /// process could not move it.
    pub fn is_possible_archive(&self, file: &FileVersion) -> bool {
        let is_archive_link = locate_target(&file.path).is_some_and(|(target_directory, _)| {
            let mut archives = [SENT_DIRECTORY, REFUSED_DIRECTORY]
                .into_iter()
                .flat_map(|name| self.path.join(name).canonicalize());
            archives.any(|archive| target_directory.starts_with(archive))
        });
        is_archive_link
            || file.path.parent() != Some(&self.path)
            || self
                .unmoved_files
                .lock()
                .contains_file(hash_file_name("", &file.path), file)
    }

    pub fn record_refusal(&self) {
        if let Err(error) = File::create(self.path.join(REFUSAL_MARKER_NAME)) {
            tracing::warn!(
                "cannot create {REFUSAL_MARKER_NAME} in {}: {error}",
                self.path.display()
            );
        }
    }

    /// Returns whether this directory has ever had a refused file, so that the absence of one is meaningful.
    pub fn has_refusal_history(&self) -> bool {
        [REFUSED_DIRECTORY, REFUSAL_MARKER_NAME]
            .iter()
            .any(|name| self.path.join(name).exists())
    }

    /// Returns the `get_file_ids` that `file` will have in `refused/`.
    pub fn predict_refused_ids(&self, file: &FileVersion) -> [u64; 2] {
        let path = find_free_path(&self.path.join(REFUSED_DIRECTORY), file).unwrap_or_else(|_| file.path.clone());
        get_file_ids(&FileVersion { path, ..*file })
    }

    /// Returns the `get_file_ids` of the files that are refused, or wait to be sent.
    pub fn list_unsent_ids(&self) -> io::Result<BTreeSet<u64>> {
        // Another link's source must not move a file between the two listings.
        let _outcomes = self.outcomes.lock();
        let mut files = list_directory(&self.path)?;
        match list_directory(&self.path.join(REFUSED_DIRECTORY)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            refused => files.extend(refused?),
        }
        // An operator may have moved a file back between the two listings.
        let waiting_files = self.list_waiting_files()?;
        let mut ids = BTreeSet::from_iter(files.iter().chain(&waiting_files).flat_map(get_file_ids));
        ids.extend(files.iter().chain(&waiting_files).flat_map(iter_former_ids));
        // A refused file waits until the other links have finished it.
        ids.extend(waiting_files.iter().flat_map(|file| self.predict_refused_ids(file)));
        Ok(ids)
    }

    /// Moves `file` once all links have finished it. If that fails, this process does not list it again.
    pub fn finish_file(&self, file: &FileVersion, link_index: usize, outcome: FileOutcome) {
        let mut outcomes = self.outcomes.lock();
        let links = outcomes.entry(file.clone()).or_default();
        links.insert(link_index, outcome);
        if links.len() < self.link_count {
            return;
        }
        let destination = if links.values().any(|outcome| outcome.is_refused) {
            REFUSED_DIRECTORY
        } else {
            SENT_DIRECTORY
        };
        match self.move_file(file, Some(destination), links.values()) {
            Ok(()) => drop(outcomes.remove(file)),
            Err(error) => {
                tracing::error!("cannot move {} to {destination}/: {error}", file.path.display());
                if destination == SENT_DIRECTORY {
                    self.unmoved_files
                        .lock()
                        .insert_file(hash_file_name("", &file.path), file);
                }
            }
        }
    }

    /// A file that has changed since it was listed stays, and its new records are sent.
    fn move_file<'a>(
        &self,
        file: &FileVersion,
        subdirectory: Option<&str>,
        outcomes: impl IntoIterator<Item = &'a FileOutcome>,
    ) -> io::Result<()> {
        if !file.is_current() {
            return Ok(());
        }
        let destination = self.path.join(subdirectory.unwrap_or_default());
        let path = find_free_path(&destination, file)?;
        fs::create_dir_all(destination)?;
        if let Some(subdirectory) = subdirectory {
            let id = hash_file_name(subdirectory, &path);
            self.manifest.lock().insert_file(id, file);
            for outcome in outcomes {
                self.commits
                    .lock()
                    .add_commit(&outcome.link_name, id, file, outcome.commit);
            }
        }
        make_link_absolute(&file.path)?;
        ignore_not_found(fs::rename(&file.path, path))?;
        self.unverified_paths.lock().retain(|path| *path != file.path);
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
