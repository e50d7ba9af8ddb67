//! Spaces the searches of a directory tree, so that a large one takes about 0.5% of the time.

use std::time::{Duration, Instant};

const MIN_INTERVAL: Duration = Duration::from_millis(500);
const INTERVAL_FACTOR: u32 = 200;
/// Covers the `stat` of one entry on a network file system. A search that takes longer was stalled.
const MAX_ENTRY_DURATION: Duration = Duration::from_millis(1);

/// Input that only a search finds is neither sent nor marked until then, so a stall must not lengthen the interval.
#[derive(Default)]
pub(super) struct SearchSchedule {
    next_search_at: Option<Instant>,
    last_duration: Duration,
}

impl SearchSchedule {
    pub fn is_due(&self, now: Instant) -> bool {
        self.next_search_at.is_none_or(|search_at| now >= search_at)
    }

    pub fn request_search(&mut self) {
        self.next_search_at = None;
    }

    /// `duration` is that of the listing of `entry_count` entries, without any write.
    pub fn record_search(&mut self, started_at: Instant, duration: Duration, entry_count: usize) {
        let max_duration = MAX_ENTRY_DURATION.saturating_mul(entry_count.try_into().unwrap_or(u32::MAX));
        let previous_duration = std::mem::replace(&mut self.last_duration, duration);
        let interval = duration.min(previous_duration).min(max_duration) * INTERVAL_FACTOR;
        self.next_search_at = Some(started_at + interval.max(MIN_INTERVAL));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_with_the_directory_but_not_with_a_stall() {
        for (durations_ms, entry_count, expected_ms) in [
            ([0, 0], 2, 500),
            ([5000, 5000], 2, 500),
            ([30, 30], 10_000, 6000),
            ([30, 5000], 10_000, 6000),
            ([5000, 30], 10_000, 6000),
        ] {
            let started_at = Instant::now();
            let mut schedule = SearchSchedule::default();
            for duration_ms in durations_ms {
                schedule.record_search(started_at, Duration::from_millis(duration_ms), entry_count);
            }
            let is_due_after = |delay_ms| schedule.is_due(started_at + Duration::from_millis(delay_ms));
            assert_eq!(
                [expected_ms - 1, expected_ms].map(is_due_after),
                [false, true],
                "{durations_ms:?}, {entry_count}"
            );
        }
    }
}
