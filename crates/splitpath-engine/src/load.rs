//! How much computing an owner's live work takes.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The classification rate reflects about this much of the latest computing.
const RATE_WINDOW: Duration = Duration::from_secs(10);

/// Durations are wall time, so they include waiting for a core.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct OwnerLoad {
    /// The time spent on joining and classifying since the process started.
    pub busy_time: Duration,
    /// Decaying sums over the steps that were not shed. The bytes are the input of all owners.
    classified_bytes: f64,
    classification_time: Duration,
}

impl OwnerLoad {
    pub fn record_step(&mut self, size_bytes: u64, is_shed: bool, elapsed: Duration) {
        self.busy_time += elapsed;
        if !is_shed {
            let weight = (-elapsed.div_duration_f64(RATE_WINDOW)).exp();
            self.classified_bytes = self.classified_bytes * weight + size_bytes as f64;
            self.classification_time = self.classification_time.mul_f64(weight) + elapsed;
        }
    }

    /// Returns the size of the steps that this owner classifies in `duration`, once it has computed for as long as a
    /// tenth of that or of [`RATE_WINDOW`]. Shorter measurements mostly show fixed costs.
    pub fn estimate_classified_bytes(&self, duration: Duration) -> Option<u64> {
        (self.classification_time > duration.min(RATE_WINDOW) / 10)
            .then(|| (self.classified_bytes * duration.div_duration_f64(self.classification_time)) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_slower_rules_and_ignores_shed_steps() {
        let mut load = OwnerLoad::default();
        let minute = Duration::from_secs(60);
        load.record_step(10, false, Duration::from_millis(1));
        assert_eq!(load.estimate_classified_bytes(minute), None);
        (0..1000).for_each(|_| load.record_step(1_000_000, false, Duration::from_millis(100)));
        assert_eq!(load.estimate_classified_bytes(minute).unwrap().div_ceil(1_000_000), 600);
        load.record_step(1_000_000, false, 2 * minute);
        load.record_step(1_000_000_000, true, minute);
        assert_eq!(load.estimate_classified_bytes(minute).unwrap() / 1000, 500);
    }
}
