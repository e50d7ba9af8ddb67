//! The files that hold the flows and frames that exceed the memory budget.
//!
//! They are never synced and belong to one process. Buffers are appended, and a file is deleted with its last buffer.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use splitpath_join::{SpillBuffer, SpillLifetime, SpillStore};
use splitpath_runtime::{Environment, File, OpenMode, WorkClass, get_limits};
use splitpath_storage::Storage;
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

pub(crate) struct SpillFiles {
    environment: Environment,
    storage: Storage,
    /// Tells the files of this process from those of earlier ones.
    name_prefix: String,
    file_count: AtomicU64,
    /// The file to which buffers are appended.
    open_files: Mutex<BTreeMap<SpillLifetime, Weak<SpillFile>>>,
    has_write_failed: AtomicBool,
    read_failed_at: Arc<Mutex<Option<Instant>>>,
    /// Takes the path and the length of each unused file. Its last owner may be a thread that must not block.
    deletions: mpsc::UnboundedSender<(PathBuf, u64)>,
}

struct SpillFile {
    /// `None` only during the drop.
    handle: Option<Arc<dyn File>>,
    path: PathBuf,
    length: AtomicU64,
    read_failed_at: Arc<Mutex<Option<Instant>>>,
    deletions: mpsc::UnboundedSender<(PathBuf, u64)>,
}

struct FileBuffer {
    file: Arc<SpillFile>,
    offset: u64,
}

impl SpillFiles {
    /// Also returns the task that deletes files.
    pub fn start(environment: Environment, storage: Storage) -> (Arc<Self>, impl Future<Output = ()>) {
        let (deletions, receiver) = mpsc::unbounded_channel();
        let files = Arc::new(Self {
            name_prefix: format!("{:016x}-", environment.host.generate_random()),
            environment,
            storage,
            file_count: AtomicU64::new(0),
            open_files: Mutex::default(),
            has_write_failed: AtomicBool::new(false),
            read_failed_at: Arc::default(),
            deletions,
        });
        (files.clone(), files.delete_unused_files(receiver))
    }

    /// Whether the next write can be expected to succeed.
    pub fn is_available(&self) -> bool {
        !self.has_write_failed.load(Ordering::Relaxed) && !self.has_read_failed()
    }

    fn has_read_failed(&self) -> bool {
        let failed_at = *self.read_failed_at.lock();
        failed_at.is_some_and(|failed_at| failed_at.elapsed() < READ_FAILURE_PAUSE)
    }

    async fn delete_unused_files(self: Arc<Self>, mut deletions: mpsc::UnboundedReceiver<(PathBuf, u64)>) {
        let files = self.clone();
        let delete_earlier_files = move || files.delete_earlier_files();
        if let Err(error) = self.environment.run_blocking(WorkClass::Io, delete_earlier_files).await {
            tracing::warn!(%error, "cannot delete the spill files of an earlier process");
        }
        while let Some((path, length)) = deletions.recv().await {
            let disk = self.environment.disk.clone();
            let remove_file = move || disk.remove_file(&path);
            if let Err(error) = self.environment.run_blocking(WorkClass::Io, remove_file).await {
                tracing::warn!(%error, "cannot delete a spill file");
            }
            self.storage.release_spill_space(length);
        }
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
        let disk = &self.environment.disk;
        let directory = self.storage.get_spill_directory();
        disk.create_directory(&directory)?;
        let file_index = self.file_count.fetch_add(1, Ordering::Relaxed);
        let path = directory.join(format!("{}{file_index}", self.name_prefix));
        let file = Arc::new(SpillFile {
            handle: Some(disk.open_file(&path, OpenMode::Create)?),
            path,
            length: AtomicU64::new(0),
            read_failed_at: self.read_failed_at.clone(),
            deletions: self.deletions.clone(),
        });
        self.open_files.lock().insert(lifetime, Arc::downgrade(&file));
        Ok(file)
    }

    fn append_buffer(&self, content: &[u8], lifetime: SpillLifetime) -> Result<FileBuffer> {
        ensure!(!self.has_read_failed(), "a read has failed recently");
        let length = content.len() as u64;
        self.storage.reserve_spill_space(length)?;
        let file = (self.get_or_create_file(lifetime)).inspect_err(|_| self.storage.release_spill_space(length))?;
        let offset = file.length.fetch_add(length, Ordering::Relaxed);
        let written = file.get_handle().write_at(offset, content);
        written.with_context(|| format!("cannot write {}", file.path.display()))?;
        Ok(FileBuffer { file, offset })
    }
}

impl SpillStore for SpillFiles {
    fn write_buffer(&self, content: &[u8], lifetime: SpillLifetime) -> Option<Arc<dyn SpillBuffer>> {
        let result = self.append_buffer(content, lifetime);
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

    fn record_read_failure(&self) {
        *self.read_failed_at.lock() = Some(Instant::now());
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        // If the file were closed after its removal, this thread would free its pages.
        self.handle = None;
        // After a shutdown, the next process deletes the file.
        _ = self
            .deletions
            .send((std::mem::take(&mut self.path), *self.length.get_mut()));
    }
}

impl SpillBuffer for FileBuffer {
    fn read_range(&self, range: Range<usize>) -> Result<Vec<u8>, String> {
        let content = self
            .file
            .get_handle()
            .read_at(self.offset + range.start as u64, range.len());
        content.map_err(|error| {
            self.file.record_read_failure();
            format!("{}: {error}", self.file.path.display())
        })
    }

    fn report_corruption(&self) {
        self.file.record_read_failure();
    }
}
