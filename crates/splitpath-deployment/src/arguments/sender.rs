//! The options of every command that runs a tap.

use super::ClusterArguments;
use crate::progress::Progress;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_record::time::parse_duration_ms;
use splitpath_tap::{DEFAULT_BATCH_INTERVAL_MS, TapConfig, TapEvent, TapObserver};
use std::ffi::OsString;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

#[derive(clap::Args)]
pub struct SenderArguments {
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// The registered name of this tap
    #[arg(long)]
    pub name: String,
    /// The node on this machine, which gets the first copy of each batch [default: `home_node` in CLIENT_TOML]
    #[arg(long, value_name = "NODE_NAME")]
    home_node: Option<String>,
    /// How long live or paced input fills one batch. Shorter intervals save records sooner and cost more CPU
    /// [default: 750 for sockets without --standby, else 250. With zones, 750 needs net.ipv4.tcp_slow_start_after_idle = 0]
    #[arg(long, value_name = "MS")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=10_000))]
    batch_interval_ms: Option<u64>,
    /// If live records steadily arrive after --max-delay, delay the watermark and the reports by up to this much more
    #[arg(long = "max-extra-delay", value_name = "DURATION", default_value = "5m", value_parser = parse_duration_ms)]
    max_extra_delay_ms: u64,
    /// Print the completed fraction on standard output, for a parent process
    #[arg(long, hide = true)]
    report_progress: bool,
    /// Print a line of JSON for each batch that is saved, for a parent process
    #[arg(long, hide = true, conflicts_with = "report_progress")]
    report_saves: bool,
}

/// What a benchmark measures of one saved batch.
#[derive(Clone, Serialize, Deserialize)]
pub struct SaveReport {
    /// Wall time.
    pub saved_at_ms: u64,
    pub watermark_ms: u64,
    pub latency_us: u64,
    /// From the arrival of its oldest live input. Equals `latency_us` for other input.
    #[serde(default)]
    pub arrival_latency_us: u64,
    pub stored_bytes: u64,
}

impl SaveReport {
    pub fn from_event(event: TapEvent) -> Option<Self> {
        let TapEvent::BatchSaved {
            header,
            latency,
            input_age,
            ..
        } = event
        else {
            return None;
        };
        Some(Self {
            saved_at_ms: jiff::Timestamp::now().as_millisecond() as u64,
            watermark_ms: header.watermark_ms,
            latency_us: latency.as_micros() as u64,
            arrival_latency_us: (input_age + latency).as_micros() as u64,
            stored_bytes: header.blocks.iter().map(|block| u64::from(block.length)).sum(),
        })
    }
}

/// Returns whether TCP may shrink the congestion window of a connection between two batches. See tcp(7).
fn has_slow_start_after_idle() -> bool {
    !std::fs::read_to_string("/proc/sys/net/ipv4/tcp_slow_start_after_idle").is_ok_and(|value| value.trim() == "0")
}

impl SenderArguments {
    pub fn build_config(&self) -> Result<TapConfig> {
        self.build_config_with_interval(DEFAULT_BATCH_INTERVAL_MS)
    }

    /// `default_interval_ms` applies without `--batch-interval-ms`.
    pub fn build_config_with_interval(&self, default_interval_ms: u64) -> Result<TapConfig> {
        let batch_interval_ms = self.batch_interval_ms.unwrap_or(default_interval_ms);
        let home_node = self.home_node.clone().or(self.cluster.read_home_node()?);
        let batch_interval = Duration::from_millis(batch_interval_ms);
        let defaults = TapConfig::new(&self.name);
        // The default record limit would end the batches of a longer interval early.
        let record_limit_factor = (batch_interval_ms / DEFAULT_BATCH_INTERVAL_MS).clamp(1, 4) as usize;
        Ok(TapConfig {
            home_node,
            batch_interval,
            cross_zone_batch_interval: match self.batch_interval_ms.is_none() && has_slow_start_after_idle() {
                true => defaults.cross_zone_batch_interval,
                false => batch_interval,
            },
            max_batch_records: defaults.max_batch_records * record_limit_factor,
            max_extra_delay_ms: self.max_extra_delay_ms,
            ..defaults
        })
    }

    /// Returns the options that give another tap process the same cluster, name and settings.
    pub fn list_options(&self) -> Vec<OsString> {
        let options = [
            format!("--name={}", self.name),
            format!("--max-extra-delay={}ms", self.max_extra_delay_ms),
        ];
        let options = options
            .into_iter()
            .chain(
                self.batch_interval_ms
                    .map(|interval_ms| format!("--batch-interval-ms={interval_ms}")),
            )
            .chain(self.home_node.iter().map(|name| format!("--home-node={name}")));
        options
            .map(OsString::from)
            .chain(["--cluster".into(), self.cluster.cluster.clone().into()])
            .collect()
    }

    /// Returns an observer that reports each save to a parent process that asked for it.
    pub fn create_save_observer(&self) -> TapObserver {
        let is_enabled = self.report_saves;
        Arc::new(move |event| {
            if is_enabled && let Some(save) = SaveReport::from_event(event) {
                println!("{}", serde_json::json!(save));
            }
        })
    }

    /// Returns an observer that shows the progress of saving, or reports it to the parent process.
    pub fn create_observer(&self) -> TapObserver {
        const REPORTED_STEP_COUNT: f64 = 200.0;
        if self.report_saves {
            return self.create_save_observer();
        }
        let progress = (!self.report_progress).then(|| Progress::new("saving"));
        let reported_step = AtomicU64::new(0);
        Arc::new(move |event| {
            let TapEvent::BatchSaved {
                completed_fraction: Some(fraction),
                ..
            } = event
            else {
                return;
            };
            let step = (fraction * REPORTED_STEP_COUNT) as u64;
            match &progress {
                Some(progress) => progress.set_fraction(fraction),
                None if reported_step.fetch_max(step, Ordering::Relaxed) < step => println!("{fraction:.3}"),
                None => {}
            }
        })
    }
}
