//! Blocking file access. Call it inside [`Environment::run_blocking`](crate::Environment::run_blocking).

use bytes::Bytes;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The alignment of offsets, lengths and buffers in direct I/O.
pub const DIRECT_IO_ALIGNMENT: u64 = 4096;

/// Returns a vector with at least `length` bytes of spare capacity that is aligned for direct I/O, and its length.
pub fn allocate_aligned(length: usize) -> (Vec<u8>, usize) {
    let mut allocation = Vec::<u8>::with_capacity(length + DIRECT_IO_ALIGNMENT as usize);
    let start = allocation.as_ptr().align_offset(DIRECT_IO_ALIGNMENT as usize);
    allocation.resize(start, 0);
    (allocation, start)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Fails with `NotFound` if the file does not exist.
    Existing,
    /// Creates the file if it does not exist, and keeps its content if it does.
    Create,
}

/// Whether `error` says that the file system or the user's quota has no space left.
pub fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// A file system. A creation, rename or removal is durable only after `sync_directory`.
pub trait Disk: Send + Sync {
    /// Opens `path` for reading and writing.
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;
    /// Durably creates `path` and its missing ancestors.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names of the entries of `path`, sorted.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Returns the free bytes of the file system that holds `path`.
    fn get_available_bytes(&self, path: &Path) -> io::Result<u64>;

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open_file(path, OpenMode::Existing)?;
        file.read_at(0, file.get_length()? as usize)
    }

    /// Atomically and durably replaces `path`, by way of a file with the added extension `tmp`.
    fn replace_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        let (file, temporary_path) = write_temporary_file(self, path, content)?;
        file.sync_data()?;
        self.rename_file(&temporary_path, path)?;
        self.sync_directory(path.parent().unwrap_or(path))
    }

    /// Like `replace_file`, but atomic only across a crash of the process. A power loss can leave any content.
    fn replace_file_unsynced(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        self.rename_file(&write_temporary_file(self, path, content)?.1, path)
    }
}

fn write_temporary_file(
    disk: &(impl Disk + ?Sized),
    path: &Path,
    content: &[u8],
) -> io::Result<(Arc<dyn File>, PathBuf)> {
    let temporary_path = path.with_added_extension("tmp");
    let file = disk.open_file(&temporary_path, OpenMode::Create)?;
    file.write_at(0, content)?;
    file.set_length(content.len() as u64)?;
    Ok((file, temporary_path))
}

/// An open file. A write is durable only after `sync_data`.
pub trait File: Send + Sync {
    /// Reads exactly `length` bytes, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;
    /// Like `read_at`, but never waits for the medium. Returns `None` unless the page cache has all the bytes.
    fn read_cached_at(&self, _offset: u64, _length: usize) -> Option<Vec<u8>> {
        None
    }
    /// Writes all of `content`.
    fn write_at(&self, offset: u64, content: &[u8]) -> io::Result<()>;
    /// Like `read_at`, but reads the medium instead of the page cache. No other call on this handle may overlap it.
    fn read_direct_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.read_at(offset, length).map(Bytes::from)
    }
    /// Writes `parts` and then zeros up to a multiple of [`DIRECT_IO_ALIGNMENT`], which `offset` must also be.
    /// Bypasses the page cache, and still needs `sync_data`. No other call on this handle may overlap it.
    /// A part is not copied if its address and its offset in the file are equal modulo the alignment.
    fn write_direct_at(&self, offset: u64, parts: &[Bytes]) -> io::Result<()> {
        let mut content = parts.concat();
        content.resize(content.len().next_multiple_of(DIRECT_IO_ALIGNMENT as usize), 0);
        self.write_at(offset, &content)
    }
    /// Whether `free_range` is implemented. The file system can still lack it.
    fn can_free_ranges(&self) -> bool {
        false
    }
    /// Frees the disk space of `length` bytes, which then read as zeros. The file keeps its length.
    fn free_range(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn sync_data(&self) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
}
