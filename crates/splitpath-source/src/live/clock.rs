//! The time on which live watermarks are based.

use splitpath_netflow::ClockStep;
use splitpath_record::SourceQuality;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;
use tokio::time::Instant;

/// NTP slews the monotonic clock along with the wall clock, so a larger difference is a step.
pub(super) const MAX_CLOCK_DIFFERENCE_MS: u64 = 2000;

pub(super) fn read_wall_clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The wall time at the start of the process or at the last confirmed step, advanced by the monotonic clock.
/// Clones have the same time.
#[derive(Clone)]
pub(super) struct LiveClock {
    started_at: Instant,
    initial_ms: u64,
    start_ms: Arc<AtomicU64>,
    has_stepped: bool,
}

impl LiveClock {
    pub fn new() -> Self {
        Self::starting_at(read_wall_clock_ms())
    }

    pub fn starting_at(start_ms: u64) -> Self {
        Self {
            started_at: Instant::now(),
            initial_ms: start_ms,
            start_ms: Arc::new(start_ms.into()),
            has_stepped: false,
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        self.start_ms.load(Ordering::Relaxed) + self.started_at.elapsed().as_millis() as u64
    }

    /// Returns a time that follows no step, for the timeouts within this process.
    pub fn get_monotonic_ms(&self) -> u64 {
        self.initial_ms + self.started_at.elapsed().as_millis() as u64
    }

    /// Continues from `wall_ms` if the wall clock has stepped to the cluster's time `cluster_ms`.
    pub fn follow_confirmed_step(&self, wall_ms: u64, cluster_ms: u64) -> Option<ClockStep> {
        let elapsed_ms = self.started_at.elapsed().as_millis() as u64;
        let from_ms = self.start_ms.load(Ordering::Relaxed) + elapsed_ms;
        let is_confirmed = wall_ms.abs_diff(from_ms) > MAX_CLOCK_DIFFERENCE_MS
            && wall_ms.abs_diff(cluster_ms) <= MAX_CLOCK_DIFFERENCE_MS;
        is_confirmed.then(|| {
            self.start_ms
                .store(wall_ms.saturating_sub(elapsed_ms), Ordering::Relaxed);
            tracing::warn!("the clock has stepped to the cluster's time, from which the watermark continues");
            ClockStep {
                from_ms,
                to_ms: wall_ms,
            }
        })
    }

    /// Returns whether `wall_ms` agrees with this clock. If not, either may be wrong, so the watermark must not
    /// advance. Counts each new step in `quality`.
    pub fn check_agreement(&mut self, wall_ms: u64, quality: &mut SourceQuality) -> bool {
        let difference_ms = wall_ms.abs_diff(self.get_time_ms());
        let has_stepped = difference_ms > MAX_CLOCK_DIFFERENCE_MS;
        if !std::mem::replace(&mut self.has_stepped, has_stepped) && has_stepped {
            quality.clock_steps += 1;
            tracing::error!(
                "the clock stepped by {difference_ms} ms; the watermark is held until it agrees with the cluster's \
                 clock, it steps back or the tap restarts"
            );
        }
        !has_stepped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_is_counted_once_and_holds_until_the_clock_returns() {
        let mut clock = LiveClock::new();
        let mut quality = SourceQuality::default();
        let agreements = [0, 3_600_000, 3_600_000, 0, -60_000]
            .map(|step_ms| clock.check_agreement(clock.get_time_ms().saturating_add_signed(step_ms), &mut quality));
        assert_eq!(
            (agreements, quality.clock_steps),
            ([true, false, false, true, false], 2)
        );
    }
}
