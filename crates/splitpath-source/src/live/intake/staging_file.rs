//! Keeps the frames that are not yet in a segment across a crash of the process.
//!
//! The file's mapped slots are the only memory of those frames: receivers fill them, the writer passes them to the
//! disk, and the decoder reads them.

use super::staging_slot::{GROUP_OFFSET, SLOT_MAGIC, StagingSlot};
use crate::live::spool_directory::{SpoolDirectory, ignore_not_found};
use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

/// The file begins with these slots, and grows as further ones are needed.
const INITIAL_SLOT_COUNT: usize = 4;
/// For the deferred groups, those of a full buffer, and those that readers still hold. A crash loses further groups.
const MAX_SLOT_COUNT: usize = 48;
/// Input continues to arrive while the writer wakes up for a full group.
const SLOT_MARGIN_BYTES: usize = 256 << 10;

pub(in crate::live) fn get_staging_path(directory: &SpoolDirectory) -> PathBuf {
    directory.path.join("staging")
}

/// Returns whether a write to an allocated block of `file` needs no free space.
fn is_overwritten_in_place(file: &File) -> io::Result<bool> {
    /// The values of `f_type` in statfs(2) for ext4 and tmpfs. On XFS, a copy of the file can share its blocks.
    const IN_PLACE_TYPES: [u32; 2] = [0xef53, 0x0102_1994];
    Ok(IN_PLACE_TYPES.contains(&(rustix::fs::fstatfs(file)?.f_type as u32)))
}

fn allocate_slot(size_bytes: usize, copy: Option<(Arc<File>, u64)>) -> StagingSlot {
    StagingSlot {
        memory: MmapMut::map_anon(size_bytes).expect("cannot allocate the spool's buffer"),
        copy,
        is_staged: false,
    }
}

/// By index. The lowest is used first, so that few pages are ever touched.
type FreeSlots = Arc<Mutex<BTreeMap<usize, StagingSlot>>>;

/// A slot that returns to its pool when it is dropped.
pub(super) struct PooledSlot {
    slot: Option<StagingSlot>,
    /// `None` for a slot that is used once.
    pool: Option<(usize, FreeSlots)>,
}

impl Deref for PooledSlot {
    type Target = StagingSlot;

    fn deref(&self) -> &StagingSlot {
        self.slot.as_ref().expect("only drop takes the slot")
    }
}

impl DerefMut for PooledSlot {
    fn deref_mut(&mut self) -> &mut StagingSlot {
        self.slot.as_mut().expect("only drop takes the slot")
    }
}

impl AsRef<[u8]> for PooledSlot {
    fn as_ref(&self) -> &[u8] {
        &self.memory
    }
}

impl Drop for PooledSlot {
    fn drop(&mut self) {
        if let Some(((index, free_slots), slot)) = self.pool.take().zip(self.slot.take()) {
            free_slots.lock().insert(index, slot);
        }
    }
}

pub(in crate::live) struct StagingFile {
    /// Without one, the slots are only memory.
    file: Option<Arc<File>>,
    is_mappable: bool,
    slot_bytes: usize,
    slot_count: usize,
    free_slots: FreeSlots,
}

impl StagingFile {
    /// Returns slots for groups of `group_bytes`, without a file.
    pub fn new(group_bytes: usize) -> Self {
        Self {
            file: None,
            is_mappable: false,
            slot_bytes: (GROUP_OFFSET + group_bytes).next_multiple_of(SLOT_MARGIN_BYTES),
            slot_count: 0,
            free_slots: FreeSlots::default(),
        }
    }

    /// `directory` must be locked, and its earlier staging file recovered.
    pub fn create(directory: &SpoolDirectory, group_bytes: usize) -> io::Result<Self> {
        // The socket guard of an earlier run may still write to the earlier file.
        ignore_not_found(directory.disk.remove_file(&get_staging_path(directory)))?;
        let mut options = File::options();
        options.read(true).write(true).create_new(true).mode(0o600);
        let file = options.open(get_staging_path(directory))?;
        let mut staging = Self::new(group_bytes);
        // Recovery tells the format by the first bytes. On a full disk, the first commit repeats this.
        _ = file.write_all_at(SLOT_MAGIC, 0);
        staging.is_mappable = is_overwritten_in_place(&file)?;
        staging.file = Some(Arc::new(file));
        (0..INITIAL_SLOT_COUNT).for_each(|_| staging.add_slot());
        Ok(staging)
    }

    fn add_slot(&mut self) {
        let offset = (self.slot_count * self.slot_bytes) as u64;
        let map_slot = |file: &File| -> io::Result<_> {
            // A store to a mapping raises SIGBUS if it needs space on a full disk, so the blocks are allocated first.
            fallocate(file, FallocateFlags::empty(), offset, self.slot_bytes as u64)?;
            // SAFETY: the directory's lock excludes other taps, so nothing else changes or truncates the file.
            unsafe { MmapOptions::new().offset(offset).len(self.slot_bytes).map_mut(file) }
        };
        let slot = match self.file.as_deref().filter(|_| self.is_mappable).map(map_slot) {
            Some(Ok(memory)) => StagingSlot {
                memory,
                copy: None,
                is_staged: true,
            },
            _ => allocate_slot(self.slot_bytes, self.file.clone().map(|file| (file, offset))),
        };
        self.free_slots.lock().insert(self.slot_count, slot);
        self.slot_count += 1;
    }

    /// Returns a slot of at least `min_bytes`.
    pub(super) fn take_slot(&mut self, min_bytes: usize) -> PooledSlot {
        if self.slot_count < MAX_SLOT_COUNT && self.free_slots.lock().is_empty() {
            self.add_slot();
        }
        let mut free_slots = self.free_slots.lock();
        match free_slots.first_entry().filter(|_| min_bytes <= self.slot_bytes) {
            Some(entry) => PooledSlot {
                pool: Some((*entry.key(), self.free_slots.clone())),
                slot: Some(entry.remove()),
            },
            None => PooledSlot {
                pool: None,
                slot: Some(allocate_slot(min_bytes.max(self.slot_bytes), None)),
            },
        }
    }

    /// Deletes the file, once all its frames are in segments. It holds subscriber addresses.
    pub fn delete_file(&mut self, directory: &SpoolDirectory) -> io::Result<()> {
        self.file
            .take()
            .map_or(Ok(()), |_| directory.disk.remove_file(&get_staging_path(directory)))
    }
}
