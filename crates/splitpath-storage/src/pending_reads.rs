//! Tracks the log reads in progress, so that a node can tell a hung disk from a busy processor.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::Instant;

/// The start times of reads, oldest first. A read that has finished or was cancelled has dropped its own.
#[derive(Default)]
pub(crate) struct PendingReads(Mutex<VecDeque<Weak<Instant>>>);

impl PendingReads {
    pub async fn track_read<T>(&self, read: impl Future<Output = T>) -> T {
        let started_at = Arc::new(Instant::now());
        {
            let mut start_times = self.0.lock();
            start_times.retain(|start_time| start_time.strong_count() > 0);
            start_times.push_back(Arc::downgrade(&started_at));
        }
        read.await
    }

    pub fn get_oldest_age(&self) -> Duration {
        self.0
            .lock()
            .iter()
            .find_map(Weak::upgrade)
            .map_or(Duration::ZERO, |started_at| started_at.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{sleep, timeout};

    #[tokio::test(start_paused = true)]
    async fn age_is_that_of_the_oldest_unfinished_read() {
        let (reads, second) = (PendingReads::default(), Duration::from_secs(1));
        let hung_read = timeout(5 * second, reads.track_read(std::future::pending::<()>()));
        let cached_read = async {
            reads.track_read(sleep(3 * second)).await;
            reads.get_oldest_age()
        };
        assert_eq!(futures::future::join(hung_read, cached_read).await.1, 3 * second);
        assert_eq!(reads.get_oldest_age(), Duration::ZERO);
    }
}
