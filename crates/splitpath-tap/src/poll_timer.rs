//! Lets the periodic work of a tap share the wake-ups of its saves.
//!
//! A wake-up with cold caches costs more than the work of most polls (journal/design/intake-cost.md).

use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

/// Over half of the usual time between two saves of a live tap, so that each period ends with one.
const TOLERANCE: Duration = Duration::from_millis(400);
/// After a longer time without a save, no save is expected.
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Its clones share the time of the latest save.
#[derive(Clone, Debug, Default)]
pub struct PollTimer(watch::Sender<Option<Instant>>);

impl PollTimer {
    pub(crate) fn record_save(&self) {
        self.0.send_replace(Some(Instant::now()));
    }

    /// Waits for `period`. While batches are saved, it ends with a save that is up to 400 ms earlier or later.
    pub async fn wait_for_period(&self, period: Duration) {
        let mut saved_at = self.0.subscribe();
        if (saved_at.borrow()).is_none_or(|time| time.elapsed() > MAX_SAVE_INTERVAL) {
            return sleep(period).await;
        }
        let end = Instant::now() + period;
        let is_due = |saved_at: &Option<Instant>| saved_at.is_some_and(|time| time + TOLERANCE.min(period / 2) >= end);
        _ = timeout_at(end + TOLERANCE, saved_at.wait_for(is_due)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration of a period of 3 s that begins with the first of `save_count` saves.
    async fn measure_period_ms(save_interval_ms: u64, save_count: usize) -> u128 {
        let (timer, start) = (PollTimer::default(), Instant::now());
        let save_batches = async {
            for _ in 0..save_count {
                timer.record_save();
                sleep(Duration::from_millis(save_interval_ms)).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            never = save_batches => never,
            () = timer.wait_for_period(Duration::from_secs(3)) => start.elapsed().as_millis(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn period_ends_with_a_near_save_and_also_without_one() {
        assert_eq!(measure_period_ms(700, 9).await, 2800);
        assert_eq!(measure_period_ms(800, 9).await, 3200);
        assert_eq!(measure_period_ms(700, 2).await, 3400);
        assert_eq!(measure_period_ms(700, 0).await, 3000);
    }
}
