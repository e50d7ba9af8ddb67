//! Progress on standard error: a bar on a terminal, an occasional line elsewhere.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::sync::atomic::{AtomicU64, Ordering};

const STEP_COUNT: u64 = 1000;
const LINE_PERIOD_SECONDS: u64 = 5;

pub struct Progress {
    bar: ProgressBar,
    last_line_period: AtomicU64,
}

impl Progress {
    pub fn new(activity: &'static str) -> Self {
        let style = ProgressStyle::with_template("{prefix} {bar:30} {percent}% ({elapsed}, {eta} left) {wide_msg}")
            .expect("the progress template is valid");
        let bar = ProgressBar::new(STEP_COUNT).with_style(style).with_prefix(activity);
        Self {
            bar: bar.with_finish(ProgressFinish::AndClear),
            last_line_period: AtomicU64::new(0),
        }
    }

    /// Shows `detail` after the percentage.
    pub fn set_detail(&self, detail: &str) {
        self.bar.set_message(detail.to_owned());
    }

    /// `fraction` is from 0 to 1.
    pub fn set_fraction(&self, fraction: f64) {
        self.bar.set_position((fraction * STEP_COUNT as f64) as u64);
        let period = self.bar.elapsed().as_secs() / LINE_PERIOD_SECONDS;
        if self.bar.is_hidden() && self.last_line_period.swap(period, Ordering::Relaxed) < period {
            eprintln!("{}: {:.0}% {}", self.bar.prefix(), fraction * 100.0, self.bar.message());
        }
    }
}
