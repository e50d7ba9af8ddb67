//! One node's directory of publication files. All methods that are not `async` block.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use splitpath_runtime::{Disk, OpenMode};
use splitpath_state::PublicationId;

use crate::publication::{PREFIX_LENGTH, parse_manifest_length, verify_publication};

/// A read that takes longer than this is also sent to a peer.
pub const READ_HEDGE_DELAY: Duration = Duration::from_secs(1);

pub struct PublicationStore {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    /// See [`Self::pin_content`].
    pinned_contents: Mutex<BTreeMap<PublicationId, Weak<Vec<u8>>>>,
    read_count: AtomicU64,
    /// The value of `read_count` at the start of each unfinished read.
    pending_reads: Mutex<BTreeSet<u64>>,
}

impl PublicationStore {
    pub fn open(disk: Arc<dyn Disk>, directory: PathBuf) -> Result<Self> {
        disk.create_directory(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        Ok(Self {
            disk,
            directory,
            pinned_contents: Mutex::default(),
            read_count: AtomicU64::default(),
            pending_reads: Mutex::default(),
        })
    }

    /// Verifies `content`, and serves the reads of `id` from it for as long as the result exists.
    pub fn pin_content(&self, id: PublicationId, content: Vec<u8>) -> Result<Arc<Vec<u8>>> {
        verify_publication(id, &content)?;
        let mut contents = self.pinned_contents.lock();
        contents.retain(|_, content| content.strong_count() > 0);
        let content = contents
            .get(&id)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| Arc::new(content));
        contents.insert(id, Arc::downgrade(&content));
        Ok(content)
    }

    /// Does not block.
    pub fn find_pinned_content(&self, id: PublicationId) -> Option<Arc<Vec<u8>>> {
        self.pinned_contents.lock().get(&id).and_then(Weak::upgrade)
    }

    /// Syncs the verified `content` as the file of `id`. Calls must not overlap, since they can share a temporary file.
    pub fn write_publication(&self, id: PublicationId, content: &[u8]) -> Result<()> {
        let path = self.get_path(id);
        let result = self
            .disk
            .create_directory(&self.directory)
            .and_then(|()| self.disk.replace_file(&path, content));
        result.with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads unverified bytes of the file of `id`.
    pub fn read_range(&self, id: PublicationId, offset: u64, length: usize) -> Result<Vec<u8>> {
        let path = self.get_path(id);
        let pinned_content = self.find_pinned_content(id);
        let read_file = || {
            if let Some(content) = pinned_content {
                let range = content.get(offset as usize..).and_then(|rest| rest.get(..length));
                return Ok(range.context("the range exceeds the publication")?.to_vec());
            }
            let file = self.disk.open_file(&path, OpenMode::Existing)?;
            let file_length = file.get_length()?;
            ensure!(
                offset.saturating_add(length as u64) <= file_length,
                "the file has only {file_length} bytes"
            );
            Ok(file.read_at(offset, length)?)
        };
        let result = self.track_read(read_file);
        result.with_context(|| format!("cannot read {length} bytes at offset {offset} of {}", path.display()))
    }

    fn track_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let read_id = self.read_count.fetch_add(1, Ordering::Relaxed);
        self.pending_reads.lock().insert(read_id);
        let result = read();
        self.pending_reads.lock().remove(&read_id);
        result
    }

    /// Returns once some read has waited for the disk for at least `min_duration`.
    pub async fn wait_for_stalled_read(&self, min_duration: Duration) {
        loop {
            let oldest_id = self.pending_reads.lock().first().copied();
            tokio::time::sleep(min_duration).await;
            if oldest_id.is_some_and(|read_id| self.pending_reads.lock().contains(&read_id)) {
                return;
            }
        }
    }

    /// Reads the unverified, encoded manifest of `id`.
    pub fn read_manifest(&self, id: PublicationId) -> Result<Vec<u8>> {
        let length = parse_manifest_length(&self.read_range(id, 0, PREFIX_LENGTH)?)?;
        self.read_range(id, PREFIX_LENGTH as u64, length)
    }

    /// Checks every byte of the file of `id`.
    pub fn verify_file(&self, id: PublicationId) -> Result<()> {
        self.read_verified_file(id).map(drop)
    }

    pub fn read_verified_file(&self, id: PublicationId) -> Result<Vec<u8>> {
        let content = self.track_read(|| self.disk.read_file(&self.get_path(id)))?;
        verify_publication(id, &content).map(|()| content)
    }

    /// Whether each publication of `chain` has a file, which may be damaged.
    pub fn has_files(&self, chain: &[PublicationId]) -> Result<bool> {
        let names = self.disk.list_directory(&self.directory)?;
        Ok(chain
            .iter()
            .all(|&id| names.binary_search(&format_file_name(id)).is_ok()))
    }

    /// Removes the files that were prepared for a sequence at which the sorted `committed` have another publication.
    pub fn remove_superseded(&self, committed: &[PublicationId]) -> Result<()> {
        for name in self.disk.list_directory(&self.directory)? {
            if parse_sequence(&name)
                .and_then(|sequence| committed.binary_search_by_key(&sequence, |id| id.sequence).ok())
                .is_some_and(|index| !name.starts_with(&format_file_name(committed[index])))
            {
                self.disk.remove_file(&self.directory.join(name))?;
            }
        }
        Ok(())
    }

    /// Returns the names of the files whose sequence is at most that of their chain's element of `latest_ids`.
    pub fn list_files_until(&self, latest_ids: &[PublicationId]) -> Result<Vec<String>> {
        let is_covered = |sequence| {
            (latest_ids.iter()).any(|&id| {
                PublicationId { sequence, ..id }.has_documents() == id.has_documents() && sequence <= id.sequence
            })
        };
        let mut names = self.disk.list_directory(&self.directory)?;
        names.retain(|name| parse_sequence(name).is_some_and(is_covered));
        Ok(names)
    }

    pub fn remove_files(&self, names: &[String]) -> Result<()> {
        Ok((names.iter()).try_for_each(|name| self.disk.remove_file(&self.directory.join(name)))?)
    }

    pub fn get_available_bytes(&self) -> Result<u64> {
        Ok(self.disk.get_available_bytes(&self.directory)?)
    }

    fn get_path(&self, id: PublicationId) -> PathBuf {
        self.directory.join(format_file_name(id))
    }
}

fn parse_sequence(file_name: &str) -> Option<u64> {
    file_name.split_once('-')?.0.parse().ok()
}

pub fn format_file_name(id: PublicationId) -> String {
    format!("{:010}-{}.publication", id.sequence, id.digest)
}
