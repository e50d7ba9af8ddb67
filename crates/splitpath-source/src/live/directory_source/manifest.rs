//! The version with which each file was moved to `sent/` or `refused/`, which shows whether it was written to since.
//!
//! It is stored in the watched directory, so it follows that directory to another disk or host.

use crate::files::FileVersion;
use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

/// The name includes the format's version. An entry is four little-endian `u64`: the id of the file's path, its length,
/// its inode and its modification time in ns. A later entry replaces an earlier one with that id.
const MANIFEST_NAME: &str = ".splitpath-manifest-1";
const ENTRY_WORD_COUNT: usize = 4;
/// The listed length of a file that has yet to be compared with the ledger.
const UNVERIFIED_LENGTH: u64 = u64::MAX;
const MAX_COPY_DURATION: Duration = Duration::from_millis(100);

type Entry = [u64; ENTRY_WORD_COUNT];

pub(super) struct Manifest {
    path: PathBuf,
    pub entries: BTreeMap<u64, Entry>,
    /// The number of stored entries, including obsolete ones. `None` if the file must be rewritten before an append.
    stored_count: Option<usize>,
    /// The directory has had no manifest, so 0.3.0 may have moved the unlisted files. Otherwise they are the operator's.
    adopts_files: bool,
}

pub(super) fn create_entry(id: u64, file: &FileVersion) -> Entry {
    let modified_ns = file
        .modified_at
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_nanos();
    [id, file.length, file.inode, modified_ns as u64]
}

fn write_entries<'a>(mut file: File, entries: impl IntoIterator<Item = &'a Entry>) -> io::Result<()> {
    let words = entries.into_iter().flatten();
    file.write_all(&Vec::from_iter(words.flat_map(|word| word.to_le_bytes())))?;
    file.sync_data()
}

/// A move changes only the ctime. A copy also has equal times, but is written right after its creation.
fn is_written_after_move(metadata: &Metadata) -> bool {
    let is_copy = (metadata.created().ok().zip(metadata.modified().ok()))
        .is_some_and(|(created_at, modified_at)| modified_at < created_at + MAX_COPY_DURATION);
    (metadata.mtime(), metadata.mtime_nsec()) == (metadata.ctime(), metadata.ctime_nsec()) && !is_copy
}

impl Manifest {
    /// Reads the manifest of `directory`, if it has one.
    pub fn open(directory: &Path) -> io::Result<Self> {
        Self::read_file(directory.join(MANIFEST_NAME))
    }

    pub fn read_file(path: PathBuf) -> io::Result<Self> {
        let mut manifest = Self {
            path,
            entries: BTreeMap::new(),
            stored_count: None,
            adopts_files: false,
        };
        match fs::read(&manifest.path) {
            Ok(content) => {
                let words = Vec::from_iter(content.as_chunks().0.iter().copied().map(u64::from_le_bytes));
                let entries = words.as_chunks::<ENTRY_WORD_COUNT>().0.iter();
                manifest.entries.extend(entries.map(|&entry| (entry[0], entry)));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => manifest.adopts_files = true,
            Err(error) => return Err(error),
        }
        Ok(manifest)
    }

    /// The next insertion stores the removal.
    pub fn remove_entries(&mut self, is_removed: impl Fn(&Entry) -> bool) {
        if self.entries.extract_if(.., |_, entry| is_removed(entry)).count() > 0 {
            self.stored_count = None;
        }
    }

    /// Returns whether `file` has another length or was overwritten in place. A copy has another inode.
    pub fn is_modified(&self, id: u64, file: &FileVersion) -> bool {
        let entry = create_entry(id, file);
        match self.entries.get(&id) {
            Some([_, UNVERIFIED_LENGTH, ..]) => false,
            Some(&listed @ [_, length, inode, _]) => {
                // An operator may have emptied it to free space.
                file.length > 0 && (file.length != length || file.inode == inode && entry != listed)
            }
            None => false,
        }
    }

    /// Returns whether the file `id` is either an archive, or was extended after 0.3.0 had moved it.
    pub fn is_unverified(&self, id: u64) -> bool {
        self.entries
            .get(&id)
            .is_some_and(|&[_, length, ..]| length == UNVERIFIED_LENGTH)
    }

    pub fn is_stored(&self) -> bool {
        self.path.exists()
    }

    pub fn contains_file(&self, id: u64, file: &FileVersion) -> bool {
        self.entries.get(&id) == Some(&create_entry(id, file))
    }

    /// Removes the other ids, also from the stored file.
    pub fn retain_ids(&mut self, ids: impl Iterator<Item = u64>) {
        let retained = BTreeMap::from_iter(ids.filter_map(|id| Some((id, *self.entries.get(&id)?))));
        if retained.len() < self.entries.len() {
            (self.entries, self.stored_count) = (retained, None);
            self.store_entries(None);
        }
    }

    pub fn insert_file(&mut self, id: u64, file: &FileVersion) {
        self.insert_entry(create_entry(id, file));
    }

    pub fn insert_entry(&mut self, entry: Entry) {
        self.entries.insert(entry[0], entry);
        self.store_entries(Some(&entry));
    }

    /// Removes the ids that are not in `files`, and adds the versions that are missing because 0.3.0 has moved them.
    pub fn retain_files(&mut self, files: &BTreeMap<u64, Option<FileVersion>>) {
        self.entries.retain(|id, _| files.contains_key(id));
        if !std::mem::take(&mut self.adopts_files) {
            return;
        }
        for (&id, file) in files {
            if let Some(file) = file {
                let entry = match file.path.metadata() {
                    Ok(metadata) if is_written_after_move(&metadata) => [id, UNVERIFIED_LENGTH, 0, 0],
                    _ => create_entry(id, file),
                };
                self.entries.entry(id).or_insert(entry);
            }
        }
        if !self.entries.is_empty() {
            self.stored_count = None;
            self.store_entries(None);
        }
    }

    /// A full disk must not stop the tap, so after a failure the next call stores all entries.
    fn store_entries(&mut self, new_entry: Option<&Entry>) {
        let result = match self.stored_count.filter(|&count| count < 2 * self.entries.len()) {
            Some(count) => (File::options().append(true).open(&self.path))
                .and_then(|file| write_entries(file, new_entry))
                .map(|()| count + 1),
            None => self.rewrite_file().map(|()| self.entries.len()),
        };
        self.stored_count = result
            .inspect_err(|error| tracing::warn!("cannot write {}: {error}", self.path.display()))
            .ok();
    }

    fn rewrite_file(&self) -> io::Result<()> {
        let temporary_path = self.path.with_added_extension("tmp");
        write_entries(File::create(&temporary_path)?, self.entries.values())?;
        fs::rename(temporary_path, &self.path)
    }
}
