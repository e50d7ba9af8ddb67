//! Spaces the corrections for late records, so that a steady stream of them makes few versions.

use std::time::Duration;
use tokio::time::Instant;

/// The number of events in a series that are followed by the minimum interval.
const BURST_COUNT: u32 = 5;
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
/// A series ends when no event occurs for this multiple of the minimum interval after the deadline.
const QUIET_FACTOR: u32 = 60;

/// Allows a short burst of events, and then doubles the interval between them.
pub(super) struct Throttle {
    min_interval: Duration,
    event_count: u32,
    deadline: Instant,
}

impl Throttle {
    pub fn new(min_interval: Duration, now: Instant) -> Self {
        Self {
            min_interval,
            event_count: 0,
            deadline: now,
        }
    }

    /// Returns the earliest time of the next event.
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    pub fn record_event(&mut self, now: Instant) {
        if now - self.deadline > self.min_interval * QUIET_FACTOR {
            self.event_count = 0;
        }
        self.event_count += 1;
        let interval = self
            .min_interval
            .saturating_mul(2u32.saturating_pow(self.event_count.saturating_sub(BURST_COUNT)));
        self.deadline = now + interval.min(MAX_INTERVAL).max(self.min_interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_slower_than_the_minimum_interval_are_throttled_too() {
        let started_at = Instant::now();
        let mut throttle = Throttle::new(Duration::from_secs(10), started_at);
        let mut now = started_at;
        let mut event_count = 0;
        while now - started_at < 24 * MAX_INTERVAL {
            throttle.record_event(now);
            event_count += 1;
            now = throttle.deadline.max(now + Duration::from_secs(15));
        }
        assert_eq!(event_count, 36);
    }
}
