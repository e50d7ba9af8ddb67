//! Tells a file system that another program is filling from one that the log is filling.

use std::time::Duration;
use tokio::time::Instant;

/// A capacity below this share of its peak has dropped.
const DROP_PERCENT: u64 = 90;
/// After this long, the lower capacity is taken as permanent.
const DROP_TIMEOUT: Duration = Duration::from_secs(600);

/// The recent disk capacity of one node.
#[derive(Default)]
pub(super) struct CapacityHistory {
    peak_bytes: u64,
    dropped_at: Option<Instant>,
}

impl CapacityHistory {
    fn new(capacity_bytes: u64) -> Self {
        Self { peak_bytes: capacity_bytes, dropped_at: None }
    }

    pub fn record_capacity(&mut self, capacity_bytes: u64) {
        if capacity_bytes >= self.peak_bytes / 100 * DROP_PERCENT {
            *self = Self::new(capacity_bytes.max(self.peak_bytes));
        } else if self.dropped_at.get_or_insert_with(Instant::now).elapsed() >= DROP_TIMEOUT {
            *self = Self::new(capacity_bytes);
        }
    }

    pub fn has_dropped(&self) -> bool {
        self.dropped_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn drop_ends_when_the_space_returns_or_at_the_timeout() {
        let mut history = CapacityHistory::new(1000);
        let mut has_dropped = |capacity_bytes| {
            history.record_capacity(capacity_bytes);
            history.has_dropped()
        };
        assert_eq!([950, 900, 850, 1000, 100].map(&mut has_dropped), [false, false, true, false, true]);
        tokio::time::sleep(DROP_TIMEOUT).await;
        assert_eq!([100, 100, 50].map(has_dropped), [false, false, true]);
    }
}
