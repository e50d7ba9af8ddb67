//! Decides how long a UDP receiver pauses between two drains of its socket.
//!
//! A long pause saves wake-ups, but the kernel drops what its buffer cannot hold meanwhile.

use std::time::Duration;

/// A pause should fill one of this many parts of the buffer. The others are for bursts and for a late wake-up.
const BUFFER_PART_COUNT: usize = 8;
/// About what the kernel counts for a datagram besides its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 1024;
/// Below this share of that part, a pause that grows by a quarter still fits.
const MAX_GROWING_FILL_RATIO: f64 = 0.8;
const MIN_PAUSE: Duration = Duration::from_micros(250);
/// Routers export in bursts, so a pause stays short for this long after the last one that needed it.
const BURST_MEMORY: Duration = Duration::from_secs(60);

pub(super) struct DrainPace {
    target_bytes: usize,
    pub max_pause: Duration,
    pause: Duration,
    /// Since the previous drain.
    received_bytes: usize,
    /// The pause that the fastest recent input needs, and the time for which it remains the limit.
    burst_pause: Duration,
    hold_duration: Duration,
}

impl DrainPace {
    /// The first pause is the shortest, because the rate is unknown.
    pub fn new(buffer_bytes: usize, max_pause: Duration) -> Self {
        Self {
            target_bytes: buffer_bytes / BUFFER_PART_COUNT,
            max_pause,
            pause: MIN_PAUSE,
            received_bytes: 0,
            burst_pause: max_pause,
            hold_duration: Duration::ZERO,
        }
    }

    #[inline]
    pub fn add_datagram(&mut self, length: usize) {
        self.received_bytes += length + DATAGRAM_OVERHEAD_BYTES;
    }

    /// Returns the pause after a drain that has ended `elapsed` after the previous one. The receiver has waited for input
    /// for `idle_duration` of that time.
    pub fn finish_drain(&mut self, elapsed: Duration, idle_duration: Duration) -> Duration {
        let fill_ratio = std::mem::take(&mut self.received_bytes) as f64 / self.target_bytes.max(1) as f64;
        self.hold_duration = self.hold_duration.saturating_sub(elapsed);
        if self.hold_duration.is_zero() {
            self.burst_pause = Duration::MAX;
        }
        if fill_ratio > MAX_GROWING_FILL_RATIO {
            // A late wake-up finds more input too, but is no burst.
            let filling_duration = (elapsed.saturating_sub(idle_duration)).max(elapsed.min(2 * self.pause));
            let needed_pause = filling_duration.div_f64(fill_ratio).max(MIN_PAUSE);
            if needed_pause.mul_f64(MAX_GROWING_FILL_RATIO) <= self.burst_pause {
                (self.burst_pause, self.hold_duration) = (needed_pause.min(self.burst_pause), BURST_MEMORY);
            }
        }
        self.pause = (self.pause * 5 / 4).min(self.burst_pause).min(self.max_pause);
        self.pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUFFER_BYTES: usize = 8 << 20;
    const MAX_PAUSE: Duration = Duration::from_millis(20);

    /// Returns the last pause, and the largest number of datagrams in one drain.
    fn receive_steadily(pace: &mut DrainPace, datagrams_per_second: f64, duration: Duration) -> (Duration, usize) {
        let (mut remaining, mut max_count) = (duration, 0);
        while !remaining.is_zero() {
            let pause = pace.pause;
            let count = (pause.as_secs_f64() * datagrams_per_second) as usize;
            (0..count).for_each(|_| pace.add_datagram(1400));
            pace.finish_drain(pause, Duration::ZERO);
            (remaining, max_count) = (remaining.saturating_sub(pause), max_count.max(count));
        }
        (pace.pause, max_count)
    }

    #[test]
    fn pause_follows_the_rate_and_remembers_a_burst() {
        let second = Duration::from_secs(1);
        let mut pace = DrainPace::new(BUFFER_BYTES, MAX_PAUSE);
        assert_eq!(receive_steadily(&mut pace, 7000.0, second).0, MAX_PAUSE);
        receive_steadily(&mut pace, 500_000.0, second);
        receive_steadily(&mut pace, 7000.0, BURST_MEMORY / 2);
        assert!(receive_steadily(&mut pace, 500_000.0, second).1 * 2304 <= BUFFER_BYTES / 4);
        assert_eq!(receive_steadily(&mut pace, 7000.0, BURST_MEMORY + second).0, MAX_PAUSE);
    }

    #[test]
    fn late_wake_up_keeps_the_pause_and_a_burst_after_a_wait_shortens_it() {
        let elapsed = Duration::from_millis(300);
        let drain_late = |idle_duration| {
            let mut pace = DrainPace::new(BUFFER_BYTES, MAX_PAUSE);
            receive_steadily(&mut pace, 7000.0, Duration::from_secs(1));
            (0..2100).for_each(|_| pace.add_datagram(1400));
            pace.finish_drain(elapsed, idle_duration)
        };
        assert_eq!(drain_late(Duration::ZERO), MAX_PAUSE);
        assert!(drain_late(elapsed - Duration::from_millis(5)) < MAX_PAUSE / 2);
    }

    #[test]
    fn late_wake_up_lets_a_short_pause_grow() {
        let mut pace = DrainPace::new(BUFFER_BYTES, MAX_PAUSE);
        (0..2100).for_each(|_| pace.add_datagram(1400));
        pace.finish_drain(Duration::from_millis(300), Duration::ZERO);
        assert_eq!(receive_steadily(&mut pace, 7000.0, Duration::from_secs(1)).0, MAX_PAUSE);
    }

    #[test]
    fn first_input_at_a_high_rate_fits_in_the_buffer() {
        let mut pace = DrainPace::new(BUFFER_BYTES, MAX_PAUSE);
        assert!(receive_steadily(&mut pace, 500_000.0, Duration::from_secs(1)).1 * 2304 <= BUFFER_BYTES / 4);
    }
}
