//! The lock that a node holds on its data directory. It names the process, and unlike a PID file it is never stale.

use crate::config::create_directory;
use anyhow::{Context, Result};
use rustix::process::Pid;
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const LOCK_FILE_NAME: &str = "lock";

/// Locks `data_directory` until the returned file is closed.
pub fn lock_directory(data_directory: &Path) -> Result<File> {
    create_directory(data_directory)?;
    let path = data_directory.join(LOCK_FILE_NAME);
    let file = File::options().create(true).append(true).mode(0o600).open(&path);
    let mut file = file.with_context(|| format!("cannot open {}", path.display()))?;
    file.try_lock()
        .with_context(|| format!("another node is running in {}", data_directory.display()))?;
    file.set_len(0)?;
    file.write_all(std::process::id().to_string().as_bytes())?;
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
