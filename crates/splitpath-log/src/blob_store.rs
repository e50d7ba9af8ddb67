//! Immutable files named by the BLAKE3 digest of their content.

use crate::disk_monitor::{AccessKind, DiskAccess, DiskMonitor, create_hang_error};
use crate::expiry::remove_file_if_present;
use crate::reader::read_extent;
use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use splitpath_record::Digest;
use splitpath_runtime::{Environment, OpenMode, WorkClass};
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const OPEN_SEMAPHORE: &str = "the semaphore is never closed";
const TEMPORARY_SUFFIX: &str = ".tmp";
/// Half of the I/O threads of an event loop. Blobs on a hung disk leave the others for the reports.
const MAX_CONCURRENT_ACCESS_COUNT: usize = 16;

/// The blobs on one node's disk.
#[derive(Clone)]
pub struct BlobStore {
    environment: Environment,
    directory: Arc<PathBuf>,
    min_direct_io_bytes: u64,
    files: Arc<Mutex<BTreeMap<Digest, BlobFile>>>,
    /// The sum of the lengths of `files`. Every append checks it.
    disk_bytes: Arc<AtomicU64>,
    /// Held during a rename or a removal, so that a removal never takes a newer write of the same blob.
    name_lock: Arc<Mutex<()>>,
    io_permits: Arc<Semaphore>,
    monitor: DiskMonitor,
}

/// A synced blob.
struct BlobFile {
    length: u64,
    /// Why the latest read failed, if it did.
    read_error: Option<io::ErrorKind>,
}

impl BlobStore {
    /// Opens or creates the store in `directory`, and removes the files of interrupted writes.
    /// Blobs of at least `min_direct_io_bytes` bypass the page cache.
    pub async fn open(environment: Environment, directory: PathBuf, min_direct_io_bytes: u64) -> Result<Self> {
        let store = Self {
            environment,
            directory: directory.into(),
            min_direct_io_bytes,
            files: Arc::default(),
            disk_bytes: Arc::default(),
            name_lock: Arc::default(),
            io_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_ACCESS_COUNT)),
            monitor: DiskMonitor::default(),
        };
        let result = store
            .run_blocking(AccessKind::Read, |store, _| store.load_directory())
            .await;
        result.with_context(|| format!("cannot open the blobs in {}", store.directory.display()))?;
        Ok(store)
    }

    /// Returns the monitor of the store's disk, with which the other users of that disk register their accesses.
    pub fn get_disk_monitor(&self) -> &DiskMonitor {
        &self.monitor
    }

    fn load_directory(&self) -> io::Result<()> {
        let disk = &self.environment.disk;
        disk.create_directory(&self.directory)?;
        for name in disk.list_directory(&self.directory)? {
            let path = self.directory.join(&name);
            if let Ok(digest) = name.parse() {
                let length = disk
                    .open_file(&path, OpenMode::Existing)
                    .and_then(|file| file.get_length());
                let file = BlobFile {
                    read_error: length.as_ref().err().map(io::Error::kind),
                    length: length.unwrap_or(0),
                };
                self.set_file(digest, Some(file));
            } else if name.ends_with(TEMPORARY_SUFFIX) {
                disk.remove_file(&path)?;
            }
        }
        disk.sync_directory(&self.directory)
    }

    /// Durably stores `content`, whose digest the caller has computed.
    pub async fn write_blob(&self, digest: Digest, content: Bytes) -> Result<()> {
        let result = self.run_blocking(AccessKind::Write, move |store, _| {
            let disk = &store.environment.disk;
            let temporary_name = format!("{:016x}{TEMPORARY_SUFFIX}", store.environment.host.generate_random());
            let temporary_path = store.directory.join(temporary_name);
            let file = disk.open_file(&temporary_path, OpenMode::Create)?;
            let length = content.len() as u64;
            let result = if length >= store.min_direct_io_bytes {
                file.write_direct_at(0, &[content])
                    .and_then(|()| file.set_length(length))
            } else {
                file.write_at(0, &content)
            };
            result
                .and_then(|()| file.sync_data())
                .and_then(|()| {
                    let _names = store.name_lock.lock();
                    disk.rename_file(&temporary_path, &store.get_path(digest))
                })
                .inspect_err(|_| drop(disk.remove_file(&temporary_path)))?;
            disk.sync_directory(&store.directory)?;
            let read_error = None;
            store.set_file(digest, Some(BlobFile { length, read_error }));
            Ok(())
        });
        result
            .await
            .with_context(|| format!("cannot write {}", self.get_path(digest).display()))
    }

    /// Returns the verified content. After a failure, the blob is not listed as readable until a read or write
    /// succeeds.
    pub async fn read_blob(&self, digest: Digest) -> Result<Bytes> {
        anyhow::ensure!(self.files.lock().contains_key(&digest), "the node has no copy");
        // A read that a hung disk keeps from starting says nothing about this blob.
        let permit = self.acquire_permit().await?;
        let result = self.run_with_permit(permit, AccessKind::Read, move |store, _| {
            let file = store
                .environment
                .disk
                .open_file(&store.get_path(digest), OpenMode::Existing)?;
            let content = read_extent(&*file, 0..file.get_length()?, store.min_direct_io_bytes)?;
            let is_intact = Digest::from_content(&content) == digest;
            is_intact
                .then_some(content)
                .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "the content does not match the digest"))
        });
        let result = result.await;
        self.files.lock().entry(digest).and_modify(|file| {
            file.read_error = result.as_ref().err().map(io::Error::kind);
            let length = result.as_ref().map_or(file.length, |content| content.len() as u64);
            self.replace_length(std::mem::replace(&mut file.length, length), length);
        });
        result.with_context(|| format!("cannot read {}", self.get_path(digest).display()))
    }

    /// Returns each blob, and whether it is readable as far as is known.
    pub fn list_blobs(&self) -> Vec<(Digest, bool)> {
        self.files
            .lock()
            .iter()
            .map(|(digest, file)| (*digest, file.read_error.is_none()))
            .collect()
    }

    /// Returns the paths of the blobs that could not be read, but may be intact.
    pub fn list_unreadable_paths(&self) -> BTreeMap<Digest, PathBuf> {
        let files = self.files.lock();
        let unreadable = files.iter().filter(|(_, file)| {
            !matches!(
                file.read_error,
                None | Some(io::ErrorKind::NotFound | io::ErrorKind::InvalidData)
            )
        });
        unreadable.map(|(&digest, _)| (digest, self.get_path(digest))).collect()
    }

    /// Opens the readable blobs until that succeeds. The others are no longer listed as readable.
    pub async fn probe_blobs(&self) {
        for (digest, _) in self.list_blobs().into_iter().filter(|(_, is_readable)| *is_readable) {
            let open_file = move |store: &Self, _: &DiskAccess| {
                store
                    .environment
                    .disk
                    .open_file(&store.get_path(digest), OpenMode::Existing)
                    .map(drop)
            };
            // The probe waits for a hung disk, since its duration tells whether the copies count.
            let permit = self.io_permits.clone().acquire_owned().await;
            let result = self.run_with_permit(permit.expect(OPEN_SEMAPHORE), AccessKind::Read, open_file);
            if result.await.is_ok() || self.read_blob(digest).await.is_ok() {
                return;
            }
        }
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Ordering::Relaxed)
    }

    fn set_file(&self, digest: Digest, file: Option<BlobFile>) {
        let mut files = self.files.lock();
        let old_length = files.remove(&digest).map_or(0, |old| old.length);
        self.replace_length(old_length, file.as_ref().map_or(0, |file| file.length));
        files.extend(file.map(|file| (digest, file)));
    }

    fn replace_length(&self, old_length: u64, length: u64) {
        self.disk_bytes
            .fetch_add(length.wrapping_sub(old_length), Ordering::Relaxed);
    }

    /// Removes each of `digests` for which `is_unused` holds. A write that starts after that check is not affected.
    pub async fn remove_blobs(
        &self,
        digests: Vec<Digest>,
        is_unused: impl Fn(Digest) -> bool + Send + 'static,
    ) -> Result<()> {
        let result = self.run_blocking(AccessKind::Write, move |store, access| {
            for digest in digests {
                let _names = store.name_lock.lock();
                if is_unused(digest) {
                    remove_file_if_present(&*store.environment.disk, &store.get_path(digest))?;
                    store.set_file(digest, None);
                    access.record_progress();
                }
            }
            store.environment.disk.sync_directory(&store.directory)
        });
        result
            .await
            .with_context(|| format!("cannot remove blobs from {}", self.directory.display()))
    }

    fn get_path(&self, digest: Digest) -> PathBuf {
        self.directory.join(digest.to_string())
    }

    /// Fails instead of waiting while the disk hangs, so that no content queues for it.
    async fn acquire_permit(&self) -> io::Result<OwnedSemaphorePermit> {
        tokio::select! {
            biased;
            permit = self.io_permits.clone().acquire_owned() => Ok(permit.expect(OPEN_SEMAPHORE)),
            () = self.monitor.wait_until_hung() => Err(create_hang_error()),
        }
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        kind: AccessKind,
        work: impl FnOnce(&Self, &DiskAccess) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.monitor.check_responsive()?;
        self.run_with_permit(self.acquire_permit().await?, kind, work).await
    }

    async fn run_with_permit<T: Send + 'static>(
        &self,
        permit: OwnedSemaphorePermit,
        kind: AccessKind,
        work: impl FnOnce(&Self, &DiskAccess) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let store = self.clone();
        let run_work = move || {
            // The thread keeps the permit, because a caller abandons an access that hangs.
            let _permit = permit;
            work(&store, &store.monitor.start_access(kind))
        };
        self.environment.run_blocking(WorkClass::Io, run_work).await
    }
}
