//! Keeps the age of stored arrival times across a step of the tap's clock, so that every timeout keeps its length.

use crate::Collector;
use crate::session::Session;
use serde::{Deserialize, Serialize};

/// The tap's time just before and just after a step.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClockStep {
    pub from_ms: u64,
    pub to_ms: u64,
}

impl ClockStep {
    /// Converts `time_ms` to the clock after the step. 0 is no time, and a time after `from_ms` is from another clock.
    pub fn shift_time(self, time_ms: &mut u64) {
        if (1..=self.from_ms).contains(time_ms) {
            *time_ms = (*time_ms + self.to_ms).saturating_sub(self.from_ms);
        }
    }
}

impl Session {
    /// Returns the arrival times from which the session's timeouts run.
    fn iter_wait_starts(&mut self) -> impl Iterator<Item = &mut u64> {
        (self.pending_sets.iter_mut().map(|set| &mut set.received_ms))
            .chain(self.sequence.iter_gap_times())
            .chain(self.reported_gaps.iter_report_times())
    }
}

impl Collector {
    pub fn apply_clock_step(&mut self, step: ClockStep) {
        for entry in self.sessions.entries.values_mut() {
            let session = &mut entry.session;
            session.iter_wait_starts().for_each(|time_ms| step.shift_time(time_ms));
            session.profile.apply_clock_step(step);
        }
    }

    /// Makes the timeouts run from `started_ms` at the latest, because the clock can be set back between two runs.
    pub fn limit_wait_starts(&mut self, started_ms: u64) {
        for entry in self.sessions.entries.values_mut() {
            (entry.session.iter_wait_starts()).for_each(|time_ms| *time_ms = started_ms.min(*time_ms));
        }
    }
}
