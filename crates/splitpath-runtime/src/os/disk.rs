//! The real file system. Files and directories are private to their owner.

use super::direct_io;
use crate::{Disk, File, OpenMode};
use bytes::Bytes;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

pub struct OsDisk;

impl Disk for OsDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(
            fs::File::options()
                .read(true)
                .write(true)
                .create(mode == OpenMode::Create)
                .mode(0o600)
                .open(path)?,
        ))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        path.ancestors()
            .skip(1)
            .take(missing_count)
            .try_for_each(|parent| self.sync_directory(parent))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let names = fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        // The parent of a bare file name is the empty path.
        fs::File::open(Path::new(".").join(path))?.sync_all()
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(path)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }
}

impl File for fs::File {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut content = Vec::with_capacity(length);
        while content.len() < length {
            let position = offset + content.len() as u64;
            if rustix::io::pread(self, rustix::buffer::spare_capacity(&mut content), position)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        content.truncate(length);
        Ok(content)
    }

    #[cfg(target_os = "linux")]
    fn read_cached_at(&self, offset: u64, length: usize) -> Option<Vec<u8>> {
        let mut content = vec![0; length];
        let buffers = &mut [io::IoSliceMut::new(&mut content)];
        let result = rustix::io::preadv2(self, buffers, offset, rustix::io::ReadWriteFlags::NOWAIT);
        (result == Ok(length)).then_some(content)
    }

    fn write_at(&self, offset: u64, content: &[u8]) -> io::Result<()> {
        self.write_all_at(content, offset)
    }

    fn read_direct_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        direct_io::read_at(self, offset, length)
    }

    fn write_direct_at(&self, offset: u64, parts: &[Bytes]) -> io::Result<()> {
        direct_io::write_at(self, offset, parts)
    }

    fn can_free_ranges(&self) -> bool {
        cfg!(target_os = "linux")
    }

    #[cfg(target_os = "linux")]
    fn free_range(&self, offset: u64, length: u64) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        Ok(fallocate(
            self,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            length,
        )?)
    }

    fn sync_data(&self) -> io::Result<()> {
        fs::File::sync_data(self)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }
}
