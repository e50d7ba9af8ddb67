//! The options of every command that runs a tap.

use super::ClusterArguments;
use crate::progress::Progress;
use anyhow::Result;
use splitpath_tap::{DEFAULT_BATCH_INTERVAL_MS, TapConfig, TapEvent, TapObserver};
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
    #[arg(long, value_name = "MS", default_value_t = DEFAULT_BATCH_INTERVAL_MS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=10_000))]
    batch_interval_ms: u64,
    /// Print the completed fraction on standard output, for a parent process
    #[arg(long, hide = true)]
    report_progress: bool,
}

impl SenderArguments {
    pub fn build_config(&self) -> Result<TapConfig> {
        let home_node = self.home_node.clone().or(self.cluster.read_home_node()?);
        let batch_interval = Duration::from_millis(self.batch_interval_ms);
        Ok(TapConfig { home_node, batch_interval, ..TapConfig::new(&self.name) })
    }

    /// Returns an observer that shows the progress of saving, or reports it to the parent process.
    pub fn create_observer(&self) -> TapObserver {
        const REPORTED_STEP_COUNT: f64 = 200.0;
        let progress = (!self.report_progress).then(|| Progress::new("saving"));
        let reported_step = AtomicU64::new(0);
        Arc::new(move |event| {
            let TapEvent::BatchSaved { completed_fraction: Some(fraction), .. } = event else { return };
            let step = (fraction * REPORTED_STEP_COUNT) as u64;
            match &progress {
                Some(progress) => progress.set_fraction(fraction),
                None if reported_step.fetch_max(step, Ordering::Relaxed) < step => println!("{fraction:.3}"),
                None => {}
            }
        })
    }
}
