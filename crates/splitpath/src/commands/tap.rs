//! `splitpath tap`: saves the flow records of one link in the cluster.

use crate::arguments::{DecodeArguments, LiveArguments, LiveInput, SenderArguments};
use crate::signals::{run_interruptible, wait_for_termination};
use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_record::time::{HOUR_MS, align_down, format_time};
use splitpath_runtime::WorkClass;
use splitpath_source::{FileOptions, FileSource, SharedPositionSource, SourceKind};
use splitpath_tap::{
    TapConfig, TapSummary, WatermarkOptions, check_final_watermark, fetch_clock, fetch_join_settings, run_tap,
};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

/// Nothing waits for a batch of a single pass, and larger ones cost less CPU (journal/tap-speed.md).
const SINGLE_PASS_BATCH_RECORD_COUNT: usize = 196_608;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    sender: SenderArguments,
    /// Send at this rate instead of as fast as possible
    #[arg(long, value_name = "RECORDS_PER_S")]
    rate: Option<NonZeroU64>,
    /// The final watermark: no later run has a record that starts before it. A live tap stops there
    /// [default: the latest record start]
    #[arg(long, value_name = "TIME", value_parser = splitpath_source::parse_time)]
    until: Option<u64>,
    /// Let the watermark pass the cluster's clock. Only for synthetic traces, since a watermark never decreases
    #[arg(long)]
    allow_future: bool,
    /// Send a file that would be refused as a possible repeat. Records that are known to be saved still count once
    #[arg(long)]
    allow_duplicates: bool,
    /// Read each file once instead of twice. Saves CPU, but no hour is processed until all files are sent
    #[arg(long, requires = "files")]
    single_pass: bool,
    #[command(flatten)]
    decode: DecodeArguments,
    /// Flow records as CSV, JSON Lines, IPFIX or a binary trace, optionally compressed with gzip or zstd
    #[arg(required_unless_present_any = ["until", "live"], value_name = "FILE")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    live: LiveArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let client = arguments.sender.cluster.connect()?;
    let environment = client.environment().clone();
    let mut config = TapConfig { records_per_second: arguments.rate, ..arguments.sender.build_config()? };
    if arguments.single_pass {
        config.max_batch_records = SINGLE_PASS_BATCH_RECORD_COUNT;
    }
    config.is_live = arguments.live.has_input();
    config.watermark = WatermarkOptions {
        until_ms: arguments.until,
        max_delay_ms: arguments.live.max_delay_ms,
        is_bounded_by_clock: !arguments.allow_future,
    };
    let mut options = FileOptions {
        until_ms: arguments.until,
        tap_name: config.name.clone(),
        allows_duplicates: arguments.allow_duplicates,
        max_plausible_start_ms: None,
        is_single_pass: arguments.single_pass,
        decode: arguments.decode.to_options(),
    };
    if config.is_live {
        return run_live_tap(client, config, &arguments.live, &options).await;
    }
    let join_window_ms = fetch_join_settings(&client, &config).await?.join_window_ms;
    if !arguments.allow_future {
        let clock_ms = fetch_clock(&client, &config).await?.get_time_ms();
        check_final_watermark(arguments.until.unwrap_or(0), clock_ms)?;
        options.max_plausible_start_ms = Some(clock_ms);
    }
    let summary = run_interruptible(async {
        let source =
            environment.run_blocking(WorkClass::Io, move || FileSource::open(&arguments.files, options)).await?;
        let source = SharedPositionSource::new(SourceKind::Files, source);
        run_tap(environment, client, config, Box::new(source), arguments.sender.create_observer()).await
    })
    .await?;
    log_summary(&arguments.sender.name, &summary);
    if arguments.until.is_none() && summary.watermark_ms > 0 && summary.late_record_count == 0 {
        let closing_time = format_time(align_down(summary.watermark_ms, HOUR_MS) + HOUR_MS + join_window_ms);
        tracing::info!("the last hour stays open for more files; to close it, run again with --until {closing_time}");
    }
    Ok(())
}

/// Runs until the input ends or a termination signal arrives, however long the cluster is unreachable.
async fn run_live_tap(
    client: ControlClient,
    config: TapConfig,
    arguments: &LiveArguments,
    options: &FileOptions,
) -> Result<()> {
    const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
    // The handlers come first, so that a signal never discards what a socket has accepted.
    let termination = wait_for_termination()?;
    let LiveInput { source, intake } = arguments.open_input(&config.name, options)?;
    let (environment, name, shutdown) = (client.environment().clone(), config.name.clone(), config.shutdown.clone());
    let config = TapConfig { startup_timeout: None, ..config };
    let mut tap = pin!(run_tap(environment, client, config, Box::new(source), Arc::new(|_| {})));
    let stop_input = async || {
        let Some(intake) = intake.clone() else {
            shutdown.cancel();
            return Ok(());
        };
        tokio::task::spawn_blocking(move || intake.stop_intake()).await?
    };
    let result = tokio::select! {
        result = &mut tap => Ok(result),
        () = termination => {
            stop_input().await?;
            tokio::time::timeout(SHUTDOWN_TIMEOUT, tap).await
        }
    };
    stop_input().await?;
    match result {
        Ok(summary) => log_summary(&name, &summary?),
        Err(_) => tracing::warn!("tap {name:?} stopped with unsaved input on its disk; the next start sends it"),
    }
    Ok(())
}

fn log_summary(tap_name: &str, summary: &TapSummary) {
    tracing::info!(
        "tap {:?} saved {} records with {} bytes ({} late pieces); watermark {}, worst save latency {:.0?}",
        tap_name,
        summary.record_count,
        summary.counters.bytes,
        summary.late_record_count,
        format_time(summary.watermark_ms),
        summary.max_latency
    );
}
