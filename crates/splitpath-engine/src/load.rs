//! How much computing an owner's live work takes.

use serde::{Deserialize, Serialize};
use splitpath_record::Digest;
use splitpath_state::processing::PlanStep;
use std::time::Duration;

/// The classification rate reflects about this much of the latest computing.
const RATE_WINDOW: Duration = Duration::from_secs(10);
/// The input per owner of a span, until an owner has measured its rules.
pub(crate) const UNMEASURED_SPAN_BYTES: u64 = 64 << 10;

/// Durations are wall time, so they include waiting for a core.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct OwnerLoad {
    /// The time spent on joining and classifying since the process started.
    pub busy_time: Duration,
    /// Decaying sums over the steps that were not shed. The bytes are the input of all owners.
    classified_bytes: f64,
    classification_time: Duration,
    /// The rules of those steps.
    pub rules: Option<Digest>,
    /// The end of the current backlog, and `busy_time` when this owner first worked on it. A new planner continues it.
    pub backlog: (u64, Duration),
    /// The size of this owner's input in `busy_time`.
    #[serde(with = "splitpath_record::since_v6")]
    pub input_bytes: u64,
}

impl OwnerLoad {
    /// Precedes `record_step` for `step`, while the input before `ready_until_ms` is ready.
    pub fn start_step(&mut self, step: &PlanStep, ready_until_ms: u64) {
        if self.backlog.0 <= step.time_ms.start {
            self.backlog = (ready_until_ms, self.busy_time);
        }
        if !step.is_shed && step.size_bytes > 0 && self.rules.replace(step.rules) != Some(step.rules) {
            (self.classified_bytes, self.classification_time) = (0.0, Duration::ZERO);
        }
    }

    pub fn record_step(&mut self, size_bytes: u64, is_shed: bool, elapsed: Duration) {
        self.busy_time += elapsed;
        if !is_shed {
            let weight = (-elapsed.div_duration_f64(RATE_WINDOW)).exp();
            self.classified_bytes = self.classified_bytes * weight + size_bytes as f64;
            self.classification_time = self.classification_time.mul_f64(weight) + elapsed;
        }
    }

    /// Returns the size of the steps that this owner classifies in `duration`.
    ///
    /// A short measurement mostly shows fixed costs, and the first steps label few flows. So at first the size only
    /// doubles, from [`UNMEASURED_SPAN_BYTES`] on.
    pub fn estimate_classified_bytes(&self, duration: Duration) -> Option<u64> {
        let mut size_bytes = self.classified_bytes * duration.div_duration_f64(self.classification_time);
        if self.classification_time < RATE_WINDOW / 2 {
            size_bytes = size_bytes.min(self.classified_bytes).max(UNMEASURED_SPAN_BYTES as f64);
        }
        (!self.classification_time.is_zero()).then_some(size_bytes as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_slower_rules_and_ignores_shed_steps() {
        let mut load = OwnerLoad::default();
        let minute = Duration::from_secs(60);
        assert_eq!(load.estimate_classified_bytes(minute), None);
        load.record_step(1, false, Duration::from_millis(1));
        assert_eq!(load.estimate_classified_bytes(minute), Some(UNMEASURED_SPAN_BYTES));
        (0..1000).for_each(|_| load.record_step(1_000_000, false, Duration::from_millis(100)));
        assert_eq!(load.estimate_classified_bytes(minute).unwrap().div_ceil(1_000_000), 600);
        load.record_step(1_000_000, false, 2 * minute);
        load.record_step(1_000_000_000, true, minute);
        assert_eq!(load.estimate_classified_bytes(minute).unwrap() / 1000, 500);
    }
}
