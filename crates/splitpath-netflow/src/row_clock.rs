//! The current time of another collector's rows, which a few misdated rows do not move.

use serde::{Deserialize, Serialize};
use splitpath_record::time::HOUR_MS;

/// This many rows of a distant time always move the clock.
const MAX_SUPPORT_COUNT: u8 = 16;

/// Rows come in any order, so it only moves forward.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RowClock {
    /// 0 before the first row.
    pub time_ms: u64,
    /// The rows that have ended within an hour of `time_ms`, less those that have ended later.
    support_count: u8,
}

impl RowClock {
    /// Returns the new `time_ms`.
    pub fn add_row(&mut self, end_ms: u64) -> u64 {
        if end_ms > self.time_ms + HOUR_MS {
            self.support_count = self.support_count.saturating_sub(1);
            if self.support_count == 0 {
                (self.time_ms, self.support_count) = (end_ms, 1);
            }
        } else if end_ms + HOUR_MS >= self.time_ms {
            self.time_ms = self.time_ms.max(end_ms);
            self.support_count = MAX_SUPPORT_COUNT.min(self.support_count + 1);
        }
        self.time_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distant_rows_move_the_clock_once_they_outnumber_the_others() {
        let mut clock = RowClock::default();
        let hours = [10, 20, 20, 20, 90, 20, 30, 30, 30, 20];
        let times = hours.map(|hour| clock.add_row(hour * HOUR_MS) / HOUR_MS);
        assert_eq!(times, [10, 20, 20, 20, 20, 20, 20, 20, 30, 30]);
    }
}
