//! A disk that a test can make hang.

use parking_lot::Mutex;
use splitpath_runtime::os::OsDisk;
use splitpath_runtime::{Disk, File, OpenMode};
use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

#[derive(Default)]
pub struct PausableDisk {
    pause: Mutex<Weak<()>>,
}

impl PausableDisk {
    /// Blocks the opening of every file until the returned guard is dropped.
    pub fn pause_opens(&self) -> Arc<()> {
        let guard = Arc::new(());
        *self.pause.lock() = Arc::downgrade(&guard);
        guard
    }
}

impl Disk for PausableDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        while self.pause.lock().strong_count() > 0 {
            std::thread::sleep(Duration::from_millis(10));
        }
        OsDisk.open_file(path, mode)
    }
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        OsDisk.create_directory(path)
    }
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        OsDisk.list_directory(path)
    }
    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        OsDisk.sync_directory(path)
    }
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        OsDisk.rename_file(source, destination)
    }
    fn remove_file(&self, path: &Path) -> io::Result<()> {
        OsDisk.remove_file(path)
    }
    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        OsDisk.get_available_bytes(path)
    }
}
