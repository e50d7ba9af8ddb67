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

/// The disk capacity of one node, up to its latest report.
pub(super) struct CapacityHistory {
    peak_bytes: u64,
    dropped_at: Option<Instant>,
    started_at: Instant,
    reported_at: Instant,
    /// Decreasing capacities, each with the time at which a smaller one was first reported.
    earlier_capacities: VecDeque<(u64, Instant)>,
    capacity_bytes: u64,
}

impl CapacityHistory {
    pub fn new(usage: &DiskUsage, now: Instant) -> Self {
        // The log alone does not fill a disk to the last byte, so the capacity was larger before this first report.
        let capacity_bytes = if usage.get_used_bytes() >= usage.capacity_bytes {
            u64::MAX
        } else {
            0
        };
        Self {
            peak_bytes: 0,
            dropped_at: None,
            started_at: now,
            reported_at: now,
            earlier_capacities: VecDeque::new(),
            capacity_bytes,
        }
    }

    /// Returns the largest capacity within [`SUSTAINED_DURATION`].
    pub fn get_sustained_bytes(&self) -> u64 {
        self.earlier_capacities
            .front()
            .map_or(self.capacity_bytes, |&(capacity_bytes, _)| capacity_bytes)
    }

    pub fn record_capacity(&mut self, capacity_bytes: u64, now: Instant) {
        self.reported_at = now;
        self.earlier_capacities
            .push_back((std::mem::replace(&mut self.capacity_bytes, capacity_bytes), now));
        self.earlier_capacities
            .retain(|&(earlier_bytes, ended_at)| earlier_bytes > capacity_bytes && now - ended_at < SUSTAINED_DURATION);
        if !is_drop(self.peak_bytes, capacity_bytes) {
            (self.peak_bytes, self.dropped_at) = (capacity_bytes.max(self.peak_bytes), None);
        } else if now - *self.dropped_at.get_or_insert(now) >= DROP_TIMEOUT {
            (self.peak_bytes, self.dropped_at) = (capacity_bytes, None);
        }
    }

    /// A new leader has not seen an earlier drop, so at first it compares with the smallest capacity of the other
    /// nodes.
    pub fn has_dropped(&self, other_capacity_bytes: u64) -> bool {
        self.dropped_at.is_some()
            || (self.reported_at - self.started_at < DROP_TIMEOUT && is_drop(other_capacity_bytes, self.peak_bytes))
    }
}

fn is_drop(from_bytes: u64, to_bytes: u64) -> bool {
    to_bytes < from_bytes / 100 * DROP_PERCENT
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `query` after each of `reports`, which are a time in seconds and a capacity. The disk holds 10 bytes.
    fn query_history<T, const N: usize>(reports: [(u64, u64); N], query: fn(&CapacityHistory) -> T) -> [T; N] {
        let usage = DiskUsage {
            log_bytes: 10,
            capacity_bytes: reports[0].1,
            ..DiskUsage::default()
        };
        let started_at = Instant::now();
        let mut history = CapacityHistory::new(&usage, started_at);
        reports.map(|(seconds, capacity_bytes)| {
            history.record_capacity(capacity_bytes, started_at + Duration::from_secs(seconds));
            query(&history)
        })
    }

    #[test]
    fn capacity_counts_for_retention_only_after_it_has_stayed_low() {
        let reports = [
            (0, 1000),
            (100, 0),
            (159, 0),
            (159, 1000),
            (160, 950),
            (190, 0),
            (220, 0),
            (250, 0),
        ];
        assert_eq!(
            query_history(reports, CapacityHistory::get_sustained_bytes),
            [1000, 1000, 1000, 1000, 1000, 1000, 950, 0]
        );
        assert_eq!(
            query_history([(0, 10), (60, 10)], CapacityHistory::get_sustained_bytes),
            [u64::MAX, 10]
        );
    }

    #[test]
    fn drop_ends_when_the_space_returns_or_at_the_timeout() {
        let reports = [
            (0, 1000),
            (0, 900),
            (0, 850),
            (0, 1000),
            (0, 100),
            (600, 100),
            (600, 50),
        ];
        assert_eq!(
            query_history(reports, |history| history.has_dropped(1000)),
            [false, false, true, false, true, false, true]
        );
    }

    #[test]
    fn drop_before_the_first_report_shows_against_the_other_nodes() {
        let results = query_history([(0, 100), (600, 100)], |history| {
            [1000, 100].map(|other| history.has_dropped(other))
        });
        assert_eq!(results, [[true, false], [false, false]]);
    }
}
