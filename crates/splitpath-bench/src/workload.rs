//! What a benchmark sends, and by which input.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_generator::{Lateness, Trace, TraceSettings};
use splitpath_record::time::parse_duration_ms;
use std::num::NonZeroU64;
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
    /// Deliver one record in N behind its tap's watermark
    #[arg(long, value_name = "N")]
    pub late_one_in: Option<NonZeroU64>,
    /// How far behind the watermark those records are
    #[arg(long = "lateness", value_name = "DURATION", default_value = "60s", value_parser = parse_duration_ms)]
    #[serde(default)]
    lateness_ms: u64,
    #[command(flatten)]
    pub trace: TraceSettings,
}

impl BenchWorkload {
    pub fn get_lateness(&self) -> Option<Lateness> {
        self.late_one_in.map(|divisor| Lateness {
            divisor: divisor.get(),
            delay_ms: self.lateness_ms,
        })
    }

    /// Returns the trace, and the index of `tap_name` in it.
    pub fn find_tap(&self, tap_name: &str) -> Result<(Arc<Trace>, usize)> {
        let trace = Trace::new(self.trace.clone())?;
        let tap_index = trace.tap_names().iter().position(|name| name == tap_name);
        Ok((
            Arc::new(trace),
            tap_index.with_context(|| format!("the workload has no tap {tap_name:?}"))?,
        ))
    }
}
