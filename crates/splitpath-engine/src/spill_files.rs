//! The files that hold the flows and frames that exceed the memory budget.
//!
//! They are never synced and belong to one process. Buffers are appended, each frees its own space, and the last
//! one deletes its file.
//! A disk that hangs counts as a failed one until it responds again.

use crate::spill_threads::SpillThreads;
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use splitpath_join::{SpillBuffer, SpillLifetime, SpillStore};
use splitpath_runtime::{Environment, File, OpenMode, WorkClass, get_limits};
use splitpath_storage::{AccessKind, Storage};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::Instant;

/// A failed read costs a replay, so a disk that accepts writes and fails reads must not be used again at once.
const READ_FAILURE_PAUSE: Duration = Duration::from_secs(600);
/// The same for a read that has timed out. The disk monitor extends this pause for as long as the disk hangs.
const READ_TIMEOUT_PAUSE: Duration = Duration::from_secs(60);

pub(crate) struct SpillFiles {
    environment: Environment,
    storage: Storage,
    /// Tells the files of this process from those of earlier ones.
    name_prefix: String,
    file_count: AtomicU64,
    /// The file to which buffers are appended.
    open_files: Mutex<BTreeMap<SpillLifetime, Weak<SpillFile>>>,
    has_write_failed: AtomicBool,
    shared: Arc<SharedState>,
}

/// What the store shares with its files.
struct SharedState {
    threads: SpillThreads,
    /// After a failed read, nothing is written before this time.
    paused_until: Mutex<Option<Instant>>,
    /// Takes each unused file or buffer. Its last owner may be a thread that must not block.
    deletions: mpsc::UnboundedSender<Deletion>,
}

enum Deletion {
    File(UnusedFile),
    Range(Arc<SpillFile>, Range<u64>),
}

struct UnusedFile {
    handle: Option<Arc<dyn File>>,
    path: PathBuf,
    length: u64,
}

struct SpillFile {
    /// `None` only during the drop.
    handle: Option<Arc<dyn File>>,
    path: PathBuf,
    length: AtomicU64,
    /// The part of `length` whose space is already released.
    freed_bytes: AtomicU64,
    shared: Arc<SharedState>,
}

struct FileBuffer {
    file: Arc<SpillFile>,
    offset: u64,
    length: u64,
}

impl SpillFiles {
    /// Also returns the task that deletes files.
    pub fn start(environment: Environment, storage: Storage) -> (Arc<Self>, impl Future<Output = ()>) {
        let (deletions, receiver) = mpsc::unbounded_channel();
        let shared = Arc::new(SharedState {
            threads: SpillThreads::new(environment.host.clone(), storage.get_disk_monitor().clone()),
            paused_until: Mutex::default(),
            deletions,
        });
        let files = Arc::new(Self {
            name_prefix: format!("{:016x}-", environment.host.generate_random()),
            environment,
            storage,
            file_count: AtomicU64::new(0),
            open_files: Mutex::default(),
            has_write_failed: AtomicBool::new(false),
            shared,
        });
        (files.clone(), files.delete_unused_files(receiver))
    }

    /// Whether the next write can be expected to succeed.
    pub fn is_available(&self) -> bool {
        !self.has_write_failed.load(Ordering::Relaxed) && !self.has_read_failed() && !self.is_disk_hung()
    }

    fn has_read_failed(&self) -> bool {
        (self.shared.paused_until.lock()).is_some_and(|paused_until| Instant::now() < paused_until)
    }

    fn is_disk_hung(&self) -> bool {
        self.storage.get_disk_monitor().is_hung()
    }

    async fn delete_unused_files(self: Arc<Self>, mut deletions: mpsc::UnboundedReceiver<Deletion>) {
        let files = self.clone();
        let delete_earlier_files = move || files.delete_earlier_files();
        if let Err(error) = self.environment.run_blocking(WorkClass::Io, delete_earlier_files).await {
            tracing::warn!(%error, "cannot delete the spill files of an earlier process");
        }
        while let Some(deletion) = deletions.recv().await {
            let UnusedFile { handle, path, length } = match deletion {
                Deletion::File(file) => file,
                Deletion::Range(file, range) => {
                    self.free_range(file, range).await;
                    continue;
                }
            };
            let disk = self.environment.disk.clone();
            let monitor = self.storage.get_disk_monitor().clone();
            let remove_file = move || {
                let _access = monitor.start_access(AccessKind::Write);
                drop(handle);
                disk.remove_file(&path)
            };
            if let Err(error) = self.environment.run_blocking(WorkClass::Io, remove_file).await {
                tracing::warn!(%error, "cannot delete a spill file");
            }
            self.storage.release_spill_space(length);
        }
    }

    /// If the file system cannot do this, the deletion of `file` frees the space.
    async fn free_range(&self, file: Arc<SpillFile>, range: Range<u64>) {
        let storage = self.storage.clone();
        let free_range = move || {
            let _access = storage.get_disk_monitor().start_access(AccessKind::Write);
            let length = range.end - range.start;
            if file.get_handle().free_range(range.start, length).is_ok() {
                file.freed_bytes.fetch_add(length, Ordering::Relaxed);
                storage.release_spill_space(length);
            }
        };
        self.environment.run_blocking(WorkClass::Io, free_range).await;
    }

    fn delete_earlier_files(&self) -> std::io::Result<()> {
        let disk = &self.environment.disk;
        let directory = self.storage.get_spill_directory();
        let names = match disk.list_directory(&directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            names => names?,
        };
        let mut earlier_names = names.iter().filter(|name| !name.starts_with(&self.name_prefix));
        earlier_names.try_for_each(|name| disk.remove_file(&directory.join(name)))
    }

    fn get_or_create_file(&self, lifetime: SpillLifetime) -> Result<Arc<SpillFile>> {
        let open_file = self.open_files.lock().get(&lifetime).and_then(Weak::upgrade);
        let max_length = get_limits().max_body_bytes as u64;
        if let Some(file) = open_file.filter(|file| file.length.load(Ordering::Relaxed) < max_length) {
            return Ok(file);
        }
        let disk = self.environment.disk.clone();
        let directory = self.storage.get_spill_directory();
        let file_index = self.file_count.fetch_add(1, Ordering::Relaxed);
        let path = directory.join(format!("{}{file_index}", self.name_prefix));
        let shared = self.shared.clone();
        let create_file = move || {
            disk.create_directory(&directory)?;
            Ok(Arc::new(SpillFile {
                handle: Some(disk.open_file(&path, OpenMode::Create)?),
                path,
                length: AtomicU64::new(0),
                freed_bytes: AtomicU64::new(0),
                shared,
            }))
        };
        let file = self.shared.threads.run_access(AccessKind::Write, create_file)?;
        self.open_files.lock().insert(lifetime, Arc::downgrade(&file));
        Ok(file)
    }

    fn append_buffer(&self, content: &[u8], lifetime: SpillLifetime) -> Result<FileBuffer> {
        ensure!(!self.has_read_failed(), "a read has failed recently");
        self.storage.get_disk_monitor().check_responsive()?;
        let length = content.len() as u64;
        self.storage.reserve_spill_space(length)?;
        let file = (self.get_or_create_file(lifetime)).inspect_err(|_| self.storage.release_spill_space(length))?;
        let offset = file.length.fetch_add(length, Ordering::Relaxed);
        let (written_file, content) = (file.clone(), content.to_vec());
        let write_content = move || written_file.get_handle().write_at(offset, &content);
        let written = self.shared.threads.run_access(AccessKind::Write, write_content);
        written.with_context(|| format!("cannot write {}", file.path.display()))?;
        Ok(FileBuffer { file, offset, length })
    }
}

impl SpillStore for SpillFiles {
    fn write_buffer(&self, content: &[u8], lifetime: SpillLifetime) -> Option<Arc<dyn SpillBuffer>> {
        let result = self.append_buffer(content, lifetime);
        // These end without a further write, and so must leave no failure behind.
        if result.is_err() && (self.is_disk_hung() || self.has_read_failed()) {
            return None;
        }
        let had_failed = self.has_write_failed.swap(result.is_err(), Ordering::Relaxed);
        match result {
            Ok(buffer) => return Some(Arc::new(buffer)),
            Err(_) if had_failed => {}
            Err(error) => tracing::warn!("cannot spill flows to the disk: {error:#}"),
        }
        None
    }
}

impl SpillFile {
    fn get_handle(&self) -> &dyn File {
        self.handle.as_deref().expect("the file is not being dropped")
    }

    fn pause_writes(&self, duration: Duration) {
        let mut paused_until = self.shared.paused_until.lock();
        *paused_until = (*paused_until).max(Some(Instant::now() + duration));
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        // Closing can block too. After a shutdown, the next process deletes the file.
        _ = self.shared.deletions.send(Deletion::File(UnusedFile {
            handle: self.handle.take(),
            path: std::mem::take(&mut self.path),
            length: *self.length.get_mut() - *self.freed_bytes.get_mut(),
        }));
    }
}

impl Drop for FileBuffer {
    fn drop(&mut self) {
        if self.file.get_handle().can_free_ranges() {
            let range = self.offset..self.offset + self.length;
            _ = (self.file.shared.deletions).send(Deletion::Range(self.file.clone(), range));
        }
    }
}

impl SpillBuffer for FileBuffer {
    fn read_range(&self, range: Range<usize>) -> Result<Vec<u8>, String> {
        let offset = self.offset + range.start as u64;
        // Waking another thread costs more than reading a page from the cache.
        if let Some(content) = self.file.get_handle().read_cached_at(offset, range.len()) {
            return Ok(content);
        }
        let file = self.file.clone();
        let read_content = move || file.get_handle().read_at(offset, range.len());
        let content = self.file.shared.threads.run_access(AccessKind::Read, read_content);
        content.map_err(|error| {
            self.file.pause_writes(match error.kind() {
                ErrorKind::TimedOut => READ_TIMEOUT_PAUSE,
                _ => READ_FAILURE_PAUSE,
            });
            format!("{}: {error}", self.file.path.display())
        })
    }

    fn report_corruption(&self) {
        self.file.pause_writes(READ_FAILURE_PAUSE);
    }
}
