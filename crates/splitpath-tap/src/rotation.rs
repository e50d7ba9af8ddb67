//! Decides how often a busy tap moves its second copies to another node.
//!
//! Each move adds a range of sequences to the inventories that the leader collects every few seconds. The period
//! therefore grows with the time for which the nodes keep the log.

use splitpath_control::ControlClient;

const MIN_PERIOD_MS: u64 = 300_000;
/// The period doubles when the nodes keep more than this many.
const MAX_RETAINED_PERIOD_COUNT: u64 = 1024;

#[derive(Default)]
pub(crate) struct Rotation {
    /// The last wall time at which the retention was read, in units of [`MIN_PERIOD_MS`].
    checked_index: u64,
    retained_ms: u64,
}

/// Powers of two let taps that read the retention at different times agree.
fn compute_period_ms(retained_ms: u64) -> u64 {
    MIN_PERIOD_MS
        * retained_ms
            .div_ceil(MIN_PERIOD_MS * MAX_RETAINED_PERIOD_COUNT)
            .next_power_of_two()
}

impl Rotation {
    /// Returns the number of the current period.
    pub async fn fetch_period_index(&mut self, client: &ControlClient) -> usize {
        let now_ms = client.environment().host.get_wall_time_ms();
        if std::mem::replace(&mut self.checked_index, now_ms / MIN_PERIOD_MS) != self.checked_index
            && let Ok(state) = client.fetch_state().await
        {
            let floor_ms = state.processing.find_local_floor_wall_time_ms();
            self.retained_ms = floor_ms.map_or(0, |floor_ms| now_ms.saturating_sub(floor_ms));
        }
        (now_ms / compute_period_ms(self.retained_ms)) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::time::DAY_MS;

    #[test]
    fn period_grows_only_beyond_the_default_retention() {
        let periods_minutes = [0, 3, 4, 45].map(|day_count| compute_period_ms(day_count * DAY_MS) / 60_000);
        assert_eq!(periods_minutes, [5, 5, 10, 80]);
    }
}
