//! What a benchmark sends, and by which input.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use splitpath_generator::{ExporterStyle, Lateness, LatenessModel, Trace, TraceSettings};
use splitpath_record::time::parse_duration_ms;
use std::num::{NonZeroU32, NonZeroU64};
use std::sync::Arc;

#[derive(Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BenchInput {
    /// The generator runs inside each tap
    #[default]
    Generator,
    /// A separate process exports IPFIX over UDP to each live tap, in real time
    Ipfix,
    /// The same over TCP
    IpfixTcp,
    /// The same with NetFlow v9 over UDP
    Netflow9,
}

/// `workload.toml`.
#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[command(about = None, long_about = None)]
#[serde(deny_unknown_fields)]
pub struct BenchWorkload {
    /// How the records reach the taps
    #[arg(long, value_enum, default_value_t)]
    #[serde(default)]
    pub input: BenchInput,
    /// Deliver one record in N behind its tap's watermark. A list, such as 100,10000, gives a heavy tail
    #[arg(long, value_name = "N", value_delimiter = ',')]
    #[serde(default)]
    late_one_in: Vec<NonZeroU64>,
    /// How far behind the watermark those records are at most, for each N, such as 2m,30m
    #[arg(long = "lateness", value_name = "DURATION", default_value = "60s", value_parser = parse_duration_ms)]
    #[arg(value_delimiter = ',')]
    #[serde(default)]
    lateness_ms: Vec<u64>,
    /// Deliver all records of the first tap this far behind its watermark
    #[arg(long = "late-tap", value_name = "DURATION", value_parser = parse_duration_ms)]
    late_tap_ms: Option<u64>,
    /// With --real-time, play the generator's event time this many times faster [default: 1]
    #[arg(long, value_name = "FACTOR")]
    speed: Option<NonZeroU32>,
    #[command(flatten)]
    pub trace: TraceSettings,
}

impl BenchWorkload {
    /// Fails if an option is out of range or contradicts another.
    pub fn create_trace(&self) -> Result<Trace> {
        ensure!(
            self.late_one_in.is_empty() || self.late_one_in.len() == self.lateness_ms.len(),
            "--late-one-in has {} values, but --lateness has {}",
            self.late_one_in.len(),
            self.lateness_ms.len()
        );
        ensure!(
            self.input != BenchInput::Netflow9 || self.trace.exporter_style != Some(ExporterStyle::Probe),
            "--exporter-style probe needs IPFIX, because NetFlow v9 has no reverse elements"
        );
        ensure!(
            self.speed.is_none() || self.input == BenchInput::Generator,
            "--speed needs --input generator"
        );
        Trace::new(self.trace.clone())
    }

    pub fn get_speed(&self) -> u32 {
        self.speed.map_or(1, NonZeroU32::get)
    }

    pub fn has_late_records(&self) -> bool {
        !self.late_one_in.is_empty() || self.late_tap_ms.is_some()
    }

    pub fn get_lateness(&self, tap_index: usize) -> LatenessModel {
        let create_class = |(divisor, &delay_ms): (&NonZeroU64, _)| Lateness {
            divisor: divisor.get(),
            delay_ms,
        };
        LatenessModel {
            classes: self
                .late_one_in
                .iter()
                .zip(&self.lateness_ms)
                .map(create_class)
                .collect(),
            tap_delay_ms: self.late_tap_ms.filter(|_| tap_index == 0).unwrap_or(0),
            // Otherwise the last late records would arrive in one burst, which real exporters do not send.
            until_ms: self.trace.start_ms + self.trace.duration_ms,
        }
    }

    /// Returns the trace, and the index of `tap_name` in it.
    pub fn find_tap(&self, tap_name: &str) -> Result<(Arc<Trace>, usize)> {
        let trace = self.create_trace()?;
        let tap_index = trace.tap_names().iter().position(|name| name == tap_name);
        Ok((
            Arc::new(trace),
            tap_index.with_context(|| format!("the workload has no tap {tap_name:?}"))?,
        ))
    }
}
