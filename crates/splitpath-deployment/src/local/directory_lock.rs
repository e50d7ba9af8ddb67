//! The lock that a node holds on its data directory. It names the process, and unlike a PID file it is never stale.

use crate::config::create_directory;
use anyhow::{Context, Result};
use rustix::process::Pid;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

const LOCK_FILE_NAME: &str = "lock";

/// Locks `data_directory` until the returned file is closed.
pub fn lock_directory(data_directory: &Path) -> Result<File> {
    create_directory(data_directory)?;
    let path = data_directory.join(LOCK_FILE_NAME);
    let file = File::options()
        .create(true)
        .truncate(false)
        .write(true)
        .mode(0o600)
        .open(&path);
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    file.try_lock()
        .with_context(|| format!("another node is running in {}", data_directory.display()))?;
    // Overwriting in place needs no free space on most file systems.
    let pid = std::process::id().to_string();
    match file.write_all_at(pid.as_bytes(), 0) {
        Ok(()) => file.set_len(pid.len() as u64)?,
        Err(error) => {
            tracing::warn!("cannot write the process id to {}: {error}", path.display());
            file.set_len(0)?;
        }
    }
    Ok(file)
}

/// Returns the process that holds the lock on `data_directory`.
pub fn find_lock_holder(data_directory: &Path) -> Option<Pid> {
    let path = data_directory.join(LOCK_FILE_NAME);
    let Err(TryLockError::WouldBlock) = File::open(&path).ok()?.try_lock_shared() else {
        return None;
    };
    Pid::from_raw(fs::read_to_string(path).ok()?.parse().ok()?)
}
