//! Notices a disk that has failed or hangs, even if nothing else reads it, so that its copies stop counting.

use crate::Storage;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// The disk counts as hung while a probe has taken longer than this.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

impl Storage {
    pub(crate) async fn run_disk_probes(self) {
        loop {
            sleep(self.environment.host.align_delay(PROBE_INTERVAL)).await;
            let mut probe = pin!(async {
                // The log keeps the segments that fail as unreadable.
                _ = self.log.probe_segments().await;
                self.blob_store.probe_blobs().await;
            });
            if timeout(PROBE_TIMEOUT, &mut probe).await.is_err() {
                self.is_disk_hung.store(true, Ordering::Relaxed);
                self.control.resign_if_stalled(probe).await;
                self.is_disk_hung.store(false, Ordering::Relaxed);
            }
        }
    }

    /// Returns the alarm for a disk that takes no blobs and no spilled flows because it hangs.
    pub(crate) fn describe_hang(&self) -> Option<String> {
        let error = self.get_disk_monitor().check_responsive().err()?;
        Some(format!(
            "{error}, so this node stores no results and spills no flows; \
             repair the disk, or move the node's work with `splitpath nodes drain`"
        ))
    }

    /// Returns the alarm for the stored data that this node cannot read, if there is any.
    pub(crate) fn describe_read_failure(&self) -> Option<String> {
        if self.is_disk_hung.load(Ordering::Relaxed) {
            return Some(format!(
                "the disk has not answered a read for {PROBE_TIMEOUT:?}, so its copies do not count"
            ));
        }
        let mut paths = self.log.list_unreadable_paths();
        paths.extend(self.blob_store.list_unreadable_paths().into_values());
        Some(format!(
            "{} files cannot be read, such as {}; repair or replace the disk, or delete a file that is lost for good",
            paths.len(),
            paths.first()?.display()
        ))
    }
}
