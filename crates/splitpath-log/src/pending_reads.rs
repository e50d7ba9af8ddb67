//! Tracks the reads in progress, so that a node can tell a hung disk from a wait for memory or for a core.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::Instant;

/// The start times of reads, oldest first. A read that has finished has dropped its own.
#[derive(Default)]
pub(crate) struct PendingReads(Mutex<VecDeque<Weak<Instant>>>);

impl PendingReads {
    /// The read is pending until the result is dropped.
    pub fn start_read(&self) -> Arc<Instant> {
        let started_at = Arc::new(Instant::now());
        let mut start_times = self.0.lock();
        start_times.retain(|start_time| start_time.strong_count() > 0);
        start_times.push_back(Arc::downgrade(&started_at));
        started_at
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
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn age_is_that_of_the_oldest_unfinished_read() {
        const SECOND: Duration = Duration::from_secs(1);

        let reads = PendingReads::default();
        let hung_read = reads.start_read();
        sleep(2 * SECOND).await;
        let later_read = reads.start_read();
        sleep(SECOND).await;
        assert_eq!(reads.get_oldest_age(), 3 * SECOND);
        drop(hung_read);
        assert_eq!(reads.get_oldest_age(), SECOND);
        drop(later_read);
        assert_eq!(reads.get_oldest_age(), Duration::ZERO);
    }
}
