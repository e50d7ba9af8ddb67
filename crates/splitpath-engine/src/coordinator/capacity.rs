//! Tells a file system that another program is filling from one that the log is filling.

use splitpath_storage::DiskUsage;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// A capacity below this share of its peak has dropped.
const DROP_PERCENT: u64 = 90;
/// After this long, the lower capacity is taken as permanent.
const DROP_TIMEOUT: Duration = Duration::from_secs(600);
/// Retention follows the largest capacity of this period. Taps wait meanwhile, which loses nothing.
const SUSTAINED_DURATION: Duration = Duration::from_secs(60);

/// The recent disk capacity of one node.
pub(super) struct CapacityHistory {
    peak_bytes: u64,
    dropped_at: Option<Instant>,
    started_at: Instant,
    /// Decreasing capacities, each with the time at which a smaller one was first reported.
    earlier_capacities: VecDeque<(u64, Instant)>,
    capacity_bytes: u64,
}

impl CapacityHistory {
    pub fn new(usage: &DiskUsage) -> Self {
        // The log alone does not fill a disk to the last byte, so the capacity was larger before this first report.
        let capacity_bytes = if usage.get_used_bytes() >= usage.capacity_bytes { u64::MAX } else { 0 };
        let (started_at, earlier_capacities) = (Instant::now(), VecDeque::new());
        Self { peak_bytes: 0, dropped_at: None, started_at, earlier_capacities, capacity_bytes }
    }

    /// Returns the largest capacity within [`SUSTAINED_DURATION`].
    pub fn get_sustained_bytes(&self) -> u64 {
        let recent = self.earlier_capacities.iter().find(|(_, ended_at)| ended_at.elapsed() < SUSTAINED_DURATION);
        recent.map_or(self.capacity_bytes, |&(capacity_bytes, _)| capacity_bytes)
    }

    pub fn record_capacity(&mut self, capacity_bytes: u64) {
        self.earlier_capacities
            .push_back((std::mem::replace(&mut self.capacity_bytes, capacity_bytes), Instant::now()));
        self.earlier_capacities.retain(|(earlier_bytes, ended_at)| {
            *earlier_bytes > capacity_bytes && ended_at.elapsed() < SUSTAINED_DURATION
        });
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
    async fn capacity_counts_for_retention_only_after_it_has_stayed_low() {
        let mut history = CapacityHistory::new(&DiskUsage { capacity_bytes: 1000, ..DiskUsage::default() });
        for (capacity_bytes, seconds, expected) in
            [(1000, 100, 1000), (0, 59, 1000), (1000, 1, 1000), (950, 30, 1000), (0, 30, 950), (0, 30, 0)]
        {
            history.record_capacity(capacity_bytes);
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            assert_eq!(history.get_sustained_bytes(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn drop_ends_when_the_space_returns_or_at_the_timeout() {
        let mut history = CapacityHistory::new(&DiskUsage::default());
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
        let mut history = CapacityHistory::new(&DiskUsage::default());
        history.record_capacity(100);
        assert!(history.has_dropped(1000) && !history.has_dropped(100));
        tokio::time::sleep(DROP_TIMEOUT).await;
        assert!(!history.has_dropped(1000));
    }
}
