//! Runs the disk accesses of a join on other threads, so that the join can abandon one that hangs.

use parking_lot::Mutex;
use splitpath_runtime::{Host, WorkSender};
use splitpath_storage::{AccessKind, DISK_HANG_TIMEOUT, DiskMonitor, HANG_CHECK_INTERVAL, create_hang_error};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::Duration;

/// Has one thread for each concurrent access. While the disk hangs, it starts none.
pub(crate) struct SpillThreads {
    host: Arc<dyn Host>,
    monitor: DiskMonitor,
    idle_threads: Mutex<Vec<WorkSender>>,
}

impl SpillThreads {
    pub fn new(host: Arc<dyn Host>, monitor: DiskMonitor) -> Self {
        Self {
            host,
            monitor,
            idle_threads: Mutex::default(),
        }
    }

    /// Blocks until `access` returns, or fails with `TimedOut` if the disk hangs. `access` may then still run.
    pub fn run_access<T: Send + 'static>(
        &self,
        kind: AccessKind,
        access: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.monitor.check_responsive()?;
        let idle_thread = self.idle_threads.lock().pop();
        let Some(thread) = idle_thread.or_else(|| self.host.start_thread("spill-io")) else {
            return access();
        };
        let (sender, receiver) = sync_channel(1);
        let pending = self.monitor.start_access(kind);
        _ = thread.send(Box::new(move || {
            let result = access();
            drop(pending);
            _ = sender.send(result);
        }));
        // It counts intervals instead of reading the clock, so a pause of the process is not taken for a hang.
        let mut waited = Duration::ZERO;
        while waited < DISK_HANG_TIMEOUT || !self.monitor.is_hung() {
            match receiver.recv_timeout(HANG_CHECK_INTERVAL) {
                Ok(result) => {
                    self.idle_threads.lock().push(thread);
                    return result;
                }
                Err(RecvTimeoutError::Timeout) => waited += HANG_CHECK_INTERVAL,
                Err(RecvTimeoutError::Disconnected) => panic!("a spill access has panicked"),
            }
        }
        Err(create_hang_error())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_runtime::os::OsHost;

    #[test]
    fn hung_read_is_abandoned_and_the_disk_is_used_again_after_it() {
        let monitor = DiskMonitor::default();
        let threads = SpillThreads::new(Arc::new(OsHost::default()), monitor.clone());
        let (release, released) = sync_channel::<()>(0);
        let result = threads.run_access(AccessKind::Read, move || Ok(released.recv()));
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
        let result = threads.run_access::<()>(AccessKind::Write, || unreachable!("the disk hangs"));
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
        drop(release);
        while monitor.is_hung() {
            std::thread::yield_now();
        }
        assert_eq!(threads.run_access(AccessKind::Write, || Ok(7)).unwrap(), 7);
    }
}
