//! Tells a file system that another program is filling from one that the log is filling.

use std::time::Duration;
use tokio::time::Instant;

/// A capacity below this share of its peak has dropped.
const DROP_PERCENT: u64 = 90;
/// After this long, the lower capacity is taken as permanent.
const DROP_TIMEOUT: Duration = Duration::from_secs(600);

/// The recent disk capacity of one node.
pub(super) struct CapacityHistory {
    peak_bytes: u64,
    dropped_at: Option<Instant>,
    started_at: Instant,
}

impl CapacityHistory {
    pub fn new() -> Self {
        Self { peak_bytes: 0, dropped_at: None, started_at: Instant::now() }
    }

    pub fn record_capacity(&mut self, capacity_bytes: u64) {
        if !is_drop(self.peak_bytes, capacity_bytes) {
            (self.peak_bytes, self.dropped_at) = (capacity_bytes.max(self.peak_bytes), None);
        } else if self.dropped_at.get_or_insert_with(Instant::now).elapsed() >= DROP_TIMEOUT {
            (self.peak_bytes, self.dropped_at) = (capacity_bytes, None);
        }
    }

    /// A new leader has not seen an earlier drop, so at first it compares with the smallest capacity of the other nodes.
    pub fn has_dropped(&self, other_capacity_bytes: u64) -> bool {
        self.dropped_at.is_some()
            || (self.started_at.elapsed() < DROP_TIMEOUT && is_drop(other_capacity_bytes, self.peak_bytes))
    }
}

fn is_drop(from_bytes: u64, to_bytes: u64) -> bool {
    to_bytes < from_bytes / 100 * DROP_PERCENT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn drop_ends_when_the_space_returns_or_at_the_timeout() {
        let mut history = CapacityHistory::new();
        let mut has_dropped = |capacity_bytes| {
            history.record_capacity(capacity_bytes);
            history.has_dropped(1000)
        };
        assert_eq!([1000, 900, 850, 1000, 100].map(&mut has_dropped), [false, false, true, false, true]);
        tokio::time::sleep(DROP_TIMEOUT).await;
        assert_eq!([100, 100, 50].map(has_dropped), [false, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn drop_before_the_first_report_shows_against_the_other_nodes() {
        let mut history = CapacityHistory::new();
        history.record_capacity(100);
        assert!(history.has_dropped(1000) && !history.has_dropped(100));
        tokio::time::sleep(DROP_TIMEOUT).await;
        assert!(!history.has_dropped(1000));
    }
}
