//! The rate of new connections over time.

use crate::TraceSettings;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use std::ops::Range;

/// The load at each full UTC hour, in percent of the peak. The mean is 58.
const HOURLY_LOAD_PERCENT: [u8; 24] = [
    55, 40, 29, 23, 20, 21, 27, 37, 46, 52, 56, 59, 62, 62, 63, 65, 69, 74, 80, 87, 95, 100, 93, 75,
];

/// A span of constant load. Times count from the start of the trace.
pub(crate) struct LoadStep {
    pub period_ms: Range<u64>,
    /// The integral of `load` from the start of the trace, at both ends of `period_ms`.
    cumulative_load: Range<f64>,
    /// The rate as a fraction of the peak.
    pub load: f64,
}

impl LoadStep {
    #[inline]
    pub fn get_cumulative_load(&self, time_ms: u64) -> f64 {
        self.cumulative_load.start + (time_ms - self.period_ms.start) as f64 * self.load
    }

    /// Returns the time at which `cumulative_load` is reached, if that is in this step.
    #[inline]
    pub fn find_time_ms(&self, cumulative_load: f64) -> Option<u64> {
        self.cumulative_load.contains(&cumulative_load).then(|| {
            let elapsed_ms = ((cumulative_load - self.cumulative_load.start) / self.load) as u32;
            (self.period_ms.start + u64::from(elapsed_ms)).min(self.period_ms.end - 1)
        })
    }
}

pub(crate) struct LoadCurve {
    steps: Vec<LoadStep>,
}

impl LoadCurve {
    pub fn new(settings: &TraceSettings) -> Self {
        let span_ms = settings.get_active_span_ms();
        let mut total = 0.0;
        let create_step = |start_ms: u64| {
            let end_ms = span_ms.min(start_ms + INTERVAL_MS);
            let load = if settings.has_daily_curve {
                interpolate_daily_load(settings.start_ms + start_ms)
            } else {
                1.0
            };
            let previous_total = total;
            total += (end_ms - start_ms) as f64 * load;
            LoadStep {
                period_ms: start_ms..end_ms,
                cumulative_load: previous_total..total,
                load,
            }
        };
        Self {
            steps: (0..span_ms).step_by(INTERVAL_MS as usize).map(create_step).collect(),
        }
    }

    /// Returns the steps that overlap `period_ms`.
    #[inline]
    pub fn find_steps(&self, period_ms: &Range<u64>) -> &[LoadStep] {
        let end_index = self.steps.len().min(period_ms.end.div_ceil(INTERVAL_MS) as usize);
        self.steps
            .get((period_ms.start / INTERVAL_MS) as usize..end_index)
            .unwrap_or_default()
    }
}

fn interpolate_daily_load(time_ms: u64) -> f64 {
    let get_load = |hour: u64| f64::from(HOURLY_LOAD_PERCENT[(hour % 24) as usize]) / 100.0;
    let hour = time_ms / HOUR_MS;
    let fraction = (time_ms % HOUR_MS) as f64 / HOUR_MS as f64;
    get_load(hour) * (1.0 - fraction) + get_load(hour + 1) * fraction
}
