//! The traffic of one test, which all its processes share through a file.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_deployment::config;
use splitpath_generator::{GeneratorSource, GroundTruth, LateSource, Lateness, Trace, TraceSettings};
use splitpath_record::Source;
use splitpath_record::time::parse_duration_ms;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

/// The rules that the ground truth assumes.
pub const RULES_FILE_NAME: &str = "rules.toml";

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct FaultWorkload {
    /// The wall time over which the taps send the trace
    #[arg(long = "send-time", value_name = "DURATION", default_value = "2m", value_parser = parse_duration_ms)]
    pub send_time_ms: u64,
    /// The first tap sends one in N records behind its watermark
    #[arg(long = "late-every", value_name = "N")]
    late_divisor: Option<NonZeroU64>,
    /// The event time by which those records are late
    #[arg(long = "late-by", value_name = "DURATION", default_value = "20m", value_parser = parse_duration_ms)]
    late_delay_ms: u64,
    /// Accept versions above 1 without late records, because the run sheds classification or changes rules
    #[arg(long = "allow-corrections")]
    allows_corrections: bool,
    #[command(flatten)]
    pub trace: TraceSettings,
}

impl FaultWorkload {
    pub fn read_file(path: &Path) -> Result<Self> {
        serde_json::from_str(&config::read_text(path)?)
            .with_context(|| format!("invalid workload in {}", path.display()))
    }

    /// Writes `workload.json` and `rules.toml` to `directory`, and returns the path of the first.
    pub fn write_files(&self, directory: &Path) -> Result<PathBuf> {
        let rules_text = self.create_trace()?.format_rules();
        config::create_directory(directory)?;
        config::write_text(&directory.join(RULES_FILE_NAME), &rules_text)?;
        let path = directory.join("workload.json");
        config::write_text(&path, &serde_json::to_string_pretty(self)?)?;
        Ok(path)
    }

    pub fn create_trace(&self) -> Result<Arc<Trace>> {
        ensure!(self.send_time_ms > 0, "--send-time must be positive");
        ensure!(
            self.late_divisor.is_none() || self.late_delay_ms <= self.trace.duration_ms,
            "--late-by exceeds --duration"
        );
        Trace::new(self.trace.clone()).map(Arc::new)
    }

    /// Computes the taps' shares in parallel, since a long test has hundreds of millions of flows.
    pub fn compute_truth(&self) -> Result<GroundTruth> {
        let trace = &self.create_trace()?;
        let thread_count = thread::available_parallelism()?.get();
        let compute_share = |first_index| -> GroundTruth {
            (first_index..self.trace.tap_count)
                .step_by(thread_count)
                .map(|index| trace.compute_tap_truth(index))
                .sum()
        };
        Ok(thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count)
                .map(|index| scope.spawn(move || compute_share(index)))
                .collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("the generator has panicked"))
                .sum()
        }))
    }

    /// Returns the event time that passes per unit of wall time.
    pub fn get_speed(&self) -> f64 {
        self.trace.duration_ms as f64 / self.send_time_ms as f64
    }

    pub fn causes_corrections(&self) -> bool {
        self.allows_corrections || self.late_divisor.is_some()
    }

    pub fn create_source(&self, trace: &Arc<Trace>, tap_index: usize) -> Box<dyn Source> {
        match self.late_divisor.filter(|_| tap_index == 0) {
            Some(divisor) => {
                let lateness = Lateness {
                    divisor: divisor.get(),
                    delay_ms: self.late_delay_ms,
                };
                Box::new(LateSource::new(trace, tap_index, lateness))
            }
            None => Box::new(GeneratorSource::new(trace.clone(), tap_index)),
        }
    }
}
