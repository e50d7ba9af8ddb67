//! A deterministic in-memory file system with power loss and I/O errors, for tests and the simulator.

use crate::{Disk, File, OpenMode};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

/// The unit that a power loss either keeps or loses.
const SECTOR_BYTES: usize = 512;

/// The faults that a [`MemoryDisk`] injects. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    pub read_error_probability: f64,
    /// A failed write stores a random prefix of its content.
    pub write_error_probability: f64,
    /// As on Linux, the unwritten sectors of a failed sync stay readable, and no later sync writes them.
    pub sync_error_probability: f64,
    /// Files cannot grow beyond this total.
    pub capacity_bytes: Option<u64>,
    /// Every operation fails after this many more, as if the process had stopped there.
    pub remaining_operation_count: Option<u64>,
}

#[derive(Clone, Default)]
struct Inode {
    /// What reads return: the page cache.
    content: Vec<u8>,
    durable_content: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
    /// Counts the open handles.
    handles: Weak<()>,
}

impl Inode {
    /// Makes the length durable, and each dirty sector for which `is_written` returns true. All become clean.
    fn write_back(&mut self, mut is_written: impl FnMut() -> bool) {
        let length = self.content.len();
        self.durable_content.resize(length, 0);
        for sector in std::mem::take(&mut self.dirty_sectors)
            .into_iter()
            .filter(|_| is_written())
        {
            let range = length.min(sector * SECTOR_BYTES)..length.min((sector + 1) * SECTOR_BYTES);
            self.durable_content[range.clone()].copy_from_slice(&self.content[range]);
        }
    }

    fn mark_dirty(&mut self, start: usize, end: usize) {
        self.dirty_sectors
            .extend(start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES));
    }
}

#[derive(Clone)]
struct State {
    random: fastrand::Rng,
    faults: DiskFaults,
    directories: BTreeSet<PathBuf>,
    names: BTreeMap<PathBuf, u64>,
    durable_names: BTreeMap<PathBuf, u64>,
    inodes: BTreeMap<u64, Inode>,
    next_inode: u64,
}

impl State {
    fn inject_error(&mut self, probability: f64) -> io::Result<()> {
        let is_failing = probability > 0.0 && self.random.f64() < probability;
        if is_failing {
            Err(io::Error::other("injected I/O error"))
        } else {
            Ok(())
        }
    }

    fn get_available_bytes(&self) -> u64 {
        let used_bytes: usize = self.names.values().map(|inode| self.inodes[inode].content.len()).sum();
        self.faults
            .capacity_bytes
            .unwrap_or(1 << 40)
            .saturating_sub(used_bytes as u64)
    }

    fn get_inode(&mut self, inode: u64) -> &mut Inode {
        self.inodes.get_mut(&inode).expect("an open file keeps its inode")
    }

    fn resize_file(&mut self, inode: u64, length: usize) -> io::Result<()> {
        let old_length = self.get_inode(inode).content.len();
        if self.faults.capacity_bytes.is_some() && length.saturating_sub(old_length) as u64 > self.get_available_bytes()
        {
            return Err(ErrorKind::StorageFull.into());
        }
        let inode = self.get_inode(inode);
        inode.content.resize(length, 0);
        inode.mark_dirty(old_length, length);
        Ok(())
    }
}

/// A file system in memory. Clones share it.
#[derive(Clone)]
pub struct MemoryDisk {
    state: Arc<Mutex<State>>,
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        let state = State {
            random: fastrand::Rng::with_seed(seed),
            faults: DiskFaults::default(),
            directories: BTreeSet::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            inodes: BTreeMap::new(),
            next_inode: 0,
        };
        Self {
            state: Arc::new(state.into()),
        }
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        self.state.lock().faults = faults;
    }

    /// Returns whether `remaining_operation_count` is used up.
    pub fn has_stopped(&self) -> bool {
        self.state.lock().faults.remaining_operation_count == Some(0)
    }

    /// Returns an independent copy without faults, unsynced writes included: what a restarted process finds.
    pub fn take_snapshot(&self) -> Self {
        let mut state = self.state.lock();
        let copy = State {
            random: state.random.fork(),
            faults: DiskFaults::default(),
            ..state.clone()
        };
        Self {
            state: Arc::new(copy.into()),
        }
    }

    /// Returns a snapshot in which each unsynced sector, file length and directory change is kept or lost at random.
    pub fn take_power_loss_snapshot(&self) -> Self {
        let snapshot = self.take_snapshot();
        let mut state = snapshot.state.lock();
        let State {
            random,
            names,
            durable_names,
            inodes,
            ..
        } = &mut *state;
        let keep_probability = [0.0, 0.5, 0.9][random.usize(..3)];
        let mut is_kept = || random.f64() < keep_probability;
        for inode in inodes.values_mut() {
            let length = if is_kept() {
                inode.content.len()
            } else {
                inode.durable_content.len()
            };
            inode
                .content
                .extend(inode.durable_content.get(inode.content.len()..).unwrap_or_default());
            inode.content.truncate(length);
            inode.write_back(&mut is_kept);
            inode.content.clone_from(&inode.durable_content);
        }
        // Deciding per inode keeps a rename atomic. A replaced file stays unless its replacement is kept.
        let updated_inodes: BTreeSet<u64> = inodes.keys().copied().filter(|_| is_kept()).collect();
        durable_names.retain(|path, inode| names.contains_key(path) || !updated_inodes.contains(inode));
        durable_names.extend(
            std::mem::take(names)
                .into_iter()
                .filter(|(_, inode)| updated_inodes.contains(inode)),
        );
        names.clone_from(durable_names);
        drop(state);
        snapshot
    }

    /// Returns the path and length of each file.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let state = self.state.lock();
        state
            .names
            .iter()
            .map(|(path, inode)| (path.clone(), state.inodes[inode].content.len() as u64))
            .collect()
    }

    /// Inverts the byte at `offset` of the existing file `path`, in the page cache and on the medium.
    pub fn corrupt_byte(&self, path: &Path, offset: u64) {
        let mut state = self.state.lock();
        let inode = state.names[path];
        let Inode {
            content,
            durable_content,
            ..
        } = state.get_inode(inode);
        [content, durable_content]
            .into_iter()
            .filter_map(|bytes| bytes.get_mut(offset as usize))
            .for_each(|byte| *byte = !*byte);
    }

    fn start_operation(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        if let Some(count) = &mut state.faults.remaining_operation_count {
            *count = count
                .checked_sub(1)
                .ok_or_else(|| io::Error::other("the disk has stopped"))?;
        }
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut state = self.start_operation()?;
        let inode = match state.names.get(path) {
            Some(inode) => *inode,
            None if mode == OpenMode::Create
                && path.parent().is_some_and(|parent| state.directories.contains(parent)) =>
            {
                let inode = state.next_inode;
                state.next_inode += 1;
                state.names.insert(path.to_owned(), inode);
                inode
            }
            None => return Err(ErrorKind::NotFound.into()),
        };
        let handles = &mut state.inodes.entry(inode).or_default().handles;
        let handle = handles.upgrade().unwrap_or_default();
        *handles = Arc::downgrade(&handle);
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            inode,
            _handle: handle,
        }))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.start_operation()?
            .directories
            .extend(path.ancestors().map(Path::to_owned));
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let state = self.start_operation()?;
        state.directories.get(path).ok_or(ErrorKind::NotFound)?;
        let entries = state
            .names
            .keys()
            .chain(&state.directories)
            .filter(|entry| entry.parent() == Some(path));
        let names: BTreeSet<_> = entries
            .filter_map(|entry| Some(entry.file_name()?.to_string_lossy().into()))
            .collect();
        Ok(names.into_iter().collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let state = &mut *self.start_operation()?;
        state.inject_error(state.faults.sync_error_probability)?;
        let State {
            names,
            durable_names,
            inodes,
            ..
        } = state;
        durable_names.retain(|name, _| name.parent() != Some(path));
        let entries = names.iter().filter(|(name, _)| name.parent() == Some(path));
        durable_names.extend(entries.map(|(name, inode)| (name.clone(), *inode)));
        let linked_inodes: BTreeSet<_> = names.values().chain(durable_names.values()).collect();
        inodes.retain(|number, inode| linked_inodes.contains(number) || inode.handles.strong_count() > 0);
        Ok(())
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let inode = state.names.remove(source).ok_or(ErrorKind::NotFound)?;
        state.names.insert(destination.to_owned(), inode);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.start_operation()?.names.remove(path).ok_or(ErrorKind::NotFound)?;
        Ok(())
    }

    fn get_available_bytes(&self, _path: &Path) -> io::Result<u64> {
        Ok(self.start_operation()?.get_available_bytes())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: u64,
    _handle: Arc<()>,
}

impl File for MemoryFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let state = &mut *self.disk.start_operation()?;
        state.inject_error(state.faults.read_error_probability)?;
        let content = state
            .get_inode(self.inode)
            .content
            .get(offset as usize..offset as usize + length);
        Ok(content.ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn read_direct_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut content = self.read_at(offset, length)?;
        let mut state = self.disk.state.lock();
        let inode = state.get_inode(self.inode);
        let start = offset as usize;
        let end = inode.durable_content.len().min(offset as usize + length);
        for sector in start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
            let range = start.max(sector * SECTOR_BYTES)..end.min((sector + 1) * SECTOR_BYTES);
            if !range.is_empty() && !inode.dirty_sectors.contains(&sector) {
                content[range.start - start..range.end - start].copy_from_slice(&inode.durable_content[range]);
            }
        }
        Ok(content.into())
    }

    fn write_at(&self, offset: u64, content: &[u8]) -> io::Result<()> {
        let state = &mut *self.disk.start_operation()?;
        let result = state.inject_error(state.faults.write_error_probability);
        let content = if result.is_ok() {
            content
        } else {
            &content[..state.random.usize(..=content.len())]
        };
        let start = offset as usize;
        let end = offset as usize + content.len();
        if end > state.get_inode(self.inode).content.len() {
            state.resize_file(self.inode, end)?;
        }
        let inode = state.get_inode(self.inode);
        inode.content[start..end].copy_from_slice(content);
        inode.mark_dirty(start, end);
        result
    }

    fn sync_data(&self) -> io::Result<()> {
        let state = &mut *self.disk.start_operation()?;
        let result = state.inject_error(state.faults.sync_error_probability);
        let mut random = state.random.fork();
        state
            .get_inode(self.inode)
            .write_back(|| result.is_ok() || random.bool());
        result
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.start_operation()?.get_inode(self.inode).content.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.start_operation()?.resize_file(self.inode, length as usize)
    }
}
