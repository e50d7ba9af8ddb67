//! One node's directory of publication files. All methods that are not `async` block.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use splitpath_runtime::{Disk, File, OpenMode};
use splitpath_state::{ClusterState, PublicationId};

use crate::body::Extent;
use crate::packs::PackPurpose;
use crate::publication::{Manifest, PREFIX_LENGTH, parse_manifest_length, verify_publication};

/// A read that takes longer than this is also sent to a peer.
pub const READ_HEDGE_DELAY: Duration = Duration::from_secs(1);
const FILE_EXTENSION: &str = ".publication";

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
            read_file_range(&*self.disk.open_file(&path, OpenMode::Existing)?, offset, length)
        };
        let result = self.track_read(read_file);
        result.with_context(|| format!("cannot read {length} bytes at offset {offset} of {}", path.display()))
    }

    /// Returns the unverified concatenation of `extents`.
    pub fn read_extents(&self, extents: &[Extent]) -> Result<Vec<u8>> {
        let read_extent = |extent: &Extent| self.read_range(extent.file, extent.offset, extent.length as usize);
        if let [extent] = extents {
            return read_extent(extent);
        }
        let mut content = Vec::with_capacity(extents.iter().map(|extent| extent.length as usize).sum());
        for extent in extents {
            content.extend_from_slice(&read_extent(extent)?);
        }
        Ok(content)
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

    /// Checks every byte of the file of `id`. It holds one section at a time.
    pub fn verify_file(&self, id: PublicationId) -> Result<()> {
        let file = self.track_read(|| self.disk.open_file(&self.get_path(id), OpenMode::Existing))?;
        self.verify_open_file(id, &*file)
    }

    fn verify_open_file(&self, id: PublicationId, file: &dyn File) -> Result<()> {
        let read_range = |offset, length| self.track_read(|| read_file_range(file, offset, length));
        let manifest_length = parse_manifest_length(&read_range(0, PREFIX_LENGTH)?)?;
        let manifest = Manifest::decode(id, &read_range(PREFIX_LENGTH as u64, manifest_length)?)?;
        manifest.verify_body(self.track_read(|| file.get_length())?, read_range)
    }

    /// Writes `content` at `offset` of a file that [`Self::finish_partial_file`] makes that of `id`.
    pub fn write_partial_file(&self, id: PublicationId, offset: u64, content: &[u8]) -> Result<()> {
        let path = self.get_partial_path(id);
        let write_content = || {
            self.disk.create_directory(&self.directory)?;
            let file = self.disk.open_file(&path, OpenMode::Create)?;
            file.write_at(offset, content)?;
            file.set_length(offset + content.len() as u64)?;
            file.sync_data()
        };
        write_content().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn finish_partial_file(&self, id: PublicationId) -> Result<()> {
        let path = self.get_partial_path(id);
        self.verify_open_file(id, &*self.disk.open_file(&path, OpenMode::Existing)?)?;
        self.disk.rename_file(&path, &self.get_path(id))?;
        Ok(self.disk.sync_directory(&self.directory)?)
    }

    pub fn read_verified_file(&self, id: PublicationId) -> Result<Vec<u8>> {
        let content = self.track_read(|| self.disk.read_file(&self.get_path(id)))?;
        verify_publication(id, &content).map(|()| content)
    }

    /// Whether each of `ids` has a file, which may be damaged.
    pub fn has_files(&self, ids: &[PublicationId]) -> Result<bool> {
        Ok(self.list_missing_files(ids)?.is_empty())
    }

    pub fn list_missing_files(&self, ids: &[PublicationId]) -> Result<Vec<PublicationId>> {
        let names = self.disk.list_directory(&self.directory)?;
        let is_missing = |id: &PublicationId| names.binary_search(&format_file_name(*id)).is_err();
        Ok(ids.iter().copied().filter(is_missing).collect())
    }

    /// Removes the files that were prepared, but can no longer be committed. `committed` has at least the files of `state`.
    pub fn remove_superseded(&self, committed: Vec<PublicationId>, state: &ClusterState) -> Result<()> {
        let committed_names = BTreeSet::from_iter(committed.into_iter().map(format_file_name));
        let mut names = self.list_settled_files(state)?;
        let find_extension_end = |name: &str| {
            name.find(FILE_EXTENSION)
                .map_or(0, |index| index + FILE_EXTENSION.len())
        };
        names.retain(|name| !committed_names.contains(&name[..find_extension_end(name)]));
        self.remove_files(&names)
    }

    /// Returns the names of the files that `state` has committed, or that no later state can commit.
    pub fn list_settled_files(&self, state: &ClusterState) -> Result<Vec<String>> {
        let is_settled = |sequence| match PackPurpose::from_sequence(sequence) {
            Some(purpose) => purpose.has_ended(state),
            None => {
                let has_documents = sequence >= PublicationId::FIRST_DOCUMENT_SEQUENCE;
                let latest_id = if has_documents {
                    state.documents.latest_id
                } else {
                    state.archive.latest_id
                };
                latest_id.is_some_and(|id| sequence <= id.sequence)
            }
        };
        let mut names = self.disk.list_directory(&self.directory)?;
        names.retain(|name| parse_sequence(name).is_some_and(is_settled));
        Ok(names)
    }

    pub fn remove_files(&self, names: &[String]) -> Result<()> {
        Ok((names.iter()).try_for_each(|name| self.disk.remove_file(&self.directory.join(name)))?)
    }

    pub fn get_file_length(&self, id: PublicationId) -> Result<u64> {
        Ok(self
            .disk
            .open_file(&self.get_path(id), OpenMode::Existing)?
            .get_length()?)
    }

    pub fn get_available_bytes(&self) -> Result<u64> {
        Ok(self.disk.get_available_bytes(&self.directory)?)
    }

    fn get_path(&self, id: PublicationId) -> PathBuf {
        self.directory.join(format_file_name(id))
    }

    fn get_partial_path(&self, id: PublicationId) -> PathBuf {
        self.get_path(id).with_added_extension("partial")
    }
}

fn read_file_range(file: &dyn File, offset: u64, length: usize) -> Result<Vec<u8>> {
    let file_length = file.get_length()?;
    ensure!(
        offset.saturating_add(length as u64) <= file_length,
        "the file has only {file_length} bytes"
    );
    Ok(file.read_at(offset, length)?)
}

fn parse_sequence(file_name: &str) -> Option<u64> {
    file_name.split_once('-')?.0.parse().ok()
}

pub fn format_file_name(id: PublicationId) -> String {
    format!("{:010}-{}{FILE_EXTENSION}", id.sequence, id.digest)
}
