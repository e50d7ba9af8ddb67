//! Immutable files named by the BLAKE3 digest of their content.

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

const TEMPORARY_SUFFIX: &str = ".tmp";

/// The blobs on one node's disk.
#[derive(Clone)]
pub struct BlobStore {
    environment: Environment,
    directory: Arc<PathBuf>,
    min_direct_io_bytes: u64,
    /// The length of each synced blob.
    lengths: Arc<Mutex<BTreeMap<Digest, u64>>>,
}

impl BlobStore {
    /// Opens or creates the store in `directory`, and removes the files of interrupted writes.
    /// Blobs of at least `min_direct_io_bytes` bypass the page cache.
    pub async fn open(environment: Environment, directory: PathBuf, min_direct_io_bytes: u64) -> Result<Self> {
        let store = Self { environment, directory: directory.into(), min_direct_io_bytes, lengths: Arc::default() };
        let result = store.run_blocking(Self::load_directory).await;
        result.with_context(|| format!("cannot open the blobs in {}", store.directory.display()))?;
        Ok(store)
    }

    fn load_directory(&self) -> io::Result<()> {
        let disk = &self.environment.disk;
        disk.create_directory(&self.directory)?;
        for name in disk.list_directory(&self.directory)? {
            let path = self.directory.join(&name);
            if let Ok(digest) = name.parse() {
                self.lengths.lock().insert(digest, disk.open_file(&path, OpenMode::Existing)?.get_length()?);
            } else if name.ends_with(TEMPORARY_SUFFIX) {
                disk.remove_file(&path)?;
            }
        }
        disk.sync_directory(&self.directory)
    }

    /// Durably stores `content`, whose digest the caller has computed.
    pub async fn write_blob(&self, digest: Digest, content: Bytes) -> Result<()> {
        let result = self.run_blocking(move |store| {
            let disk = &store.environment.disk;
            let temporary_name = format!("{:016x}{TEMPORARY_SUFFIX}", store.environment.host.generate_random());
            let temporary_path = store.directory.join(temporary_name);
            let file = disk.open_file(&temporary_path, OpenMode::Create)?;
            let length = content.len() as u64;
            let result = if length >= store.min_direct_io_bytes {
                file.write_direct_at(0, &[content]).and_then(|()| file.set_length(length))
            } else {
                file.write_at(0, &content)
            };
            result
                .and_then(|()| file.sync_data())
                .and_then(|()| disk.rename_file(&temporary_path, &store.get_path(digest)))
                .inspect_err(|_| drop(disk.remove_file(&temporary_path)))?;
            disk.sync_directory(&store.directory)?;
            store.lengths.lock().insert(digest, length);
            Ok(())
        });
        result.await.with_context(|| format!("cannot write {}", self.get_path(digest).display()))
    }

    /// Returns the verified content, or `None` if this node has no intact copy. A damaged copy is removed.
    pub async fn read_blob(&self, digest: Digest) -> Result<Option<Bytes>> {
        if !self.lengths.lock().contains_key(&digest) {
            return Ok(None);
        }
        let result = self.run_blocking(move |store| {
            let path = store.get_path(digest);
            let file = store.environment.disk.open_file(&path, OpenMode::Existing);
            match file.and_then(|file| read_extent(&*file, 0..file.get_length()?, store.min_direct_io_bytes)) {
                Ok(content) if Digest::from_content(&content) == digest => return Ok(Some(content)),
                Ok(_) => {
                    tracing::warn!(path = %path.display(), "removing a blob that does not match its digest");
                    store.environment.disk.remove_file(&path)?;
                }
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
            store.lengths.lock().remove(&digest);
            Ok(None)
        });
        result.await.with_context(|| format!("cannot read {}", self.get_path(digest).display()))
    }

    fn get_path(&self, digest: Digest) -> PathBuf {
        self.directory.join(digest.to_string())
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let store = self.clone();
        self.environment.run_blocking(WorkClass::Io, move || work(&store)).await
    }
}
