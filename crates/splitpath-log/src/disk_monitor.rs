//! Tells from the accesses in progress whether a disk hangs. A slow disk that still completes accesses does not.

use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The disk counts as hung while accesses of one kind are pending, and none of them has completed for this long.
pub const DISK_HANG_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a caller that waits for the disk checks whether it hangs.
pub const HANG_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The kinds are tracked separately, because the page cache answers reads while writes hang.
#[derive(Clone, Copy)]
pub enum AccessKind {
    Read,
    /// Includes creations, syncs and deletions.
    Write,
}

#[derive(Clone, Default)]
pub struct DiskMonitor(Arc<Mutex<[PendingAccesses; 2]>>);

#[derive(Default)]
struct PendingAccesses {
    count: usize,
    /// The latest completion, or the start of the oldest access if that is later. `None` while `count` is 0.
    progressed_at: Option<Instant>,
}

/// An access that is pending until this is dropped. The thread that blocks must own it, since callers abandon it.
pub struct DiskAccess {
    monitor: DiskMonitor,
    kind: AccessKind,
}

impl DiskMonitor {
    pub fn start_access(&self, kind: AccessKind) -> DiskAccess {
        let pending = &mut self.0.lock()[kind as usize];
        pending.count += 1;
        pending.progressed_at.get_or_insert_with(Instant::now);
        DiskAccess {
            monitor: self.clone(),
            kind,
        }
    }

    pub fn is_hung(&self) -> bool {
        let accesses = self.0.lock();
        let mut times = accesses.iter().filter_map(|pending| pending.progressed_at);
        times.any(|time| time.elapsed() >= DISK_HANG_TIMEOUT)
    }

    /// Fails while the disk hangs.
    pub fn check_responsive(&self) -> io::Result<()> {
        if self.is_hung() {
            Err(create_hang_error())
        } else {
            Ok(())
        }
    }

    pub(crate) async fn wait_until_hung(&self) {
        while !self.is_hung() {
            sleep(HANG_CHECK_INTERVAL).await;
        }
    }
}

/// Returns the error of an access that is refused or abandoned because the disk hangs.
pub fn create_hang_error() -> io::Error {
    let message = format!("the disk has not responded for {DISK_HANG_TIMEOUT:?}");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

impl DiskAccess {
    /// Notes that one part of a longer access has completed.
    pub fn record_progress(&self) {
        self.monitor.0.lock()[self.kind as usize].progressed_at = Some(Instant::now());
    }
}

impl Drop for DiskAccess {
    fn drop(&mut self) {
        let pending = &mut self.monitor.0.lock()[self.kind as usize];
        pending.count -= 1;
        pending.progressed_at = (pending.count > 0).then(Instant::now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn write_hangs_beside_working_reads_until_it_completes() {
        let monitor = DiskMonitor::default();
        sleep(2 * DISK_HANG_TIMEOUT).await;
        let write = monitor.start_access(AccessKind::Write);
        assert!(!monitor.is_hung());
        sleep(DISK_HANG_TIMEOUT).await;
        drop(monitor.start_access(AccessKind::Read));
        assert!(monitor.check_responsive().is_err());
        drop(write);
        assert!(monitor.check_responsive().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_disk_that_completes_accesses_is_not_hung() {
        let monitor = DiskMonitor::default();
        for write in [(); 4].map(|()| monitor.start_access(AccessKind::Write)) {
            sleep(DISK_HANG_TIMEOUT * 3 / 4).await;
            assert!(!monitor.is_hung());
            drop(write);
        }
    }
}
