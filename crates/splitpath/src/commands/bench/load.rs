//! One tap of a benchmark: the real sender, with the generator as its source.

use crate::arguments::SenderArguments;
use crate::config::write_text;
use crate::usage::{ResourceUsage, measure_usage};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_generator::{GeneratorSource, GroundTruth, Trace};
use splitpath_record::time::{HOUR_MS, align_down};
use splitpath_tap::{EventTimeSchedule, TapConfig, TapEvent, run_tap};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const GENERATOR_SAMPLE_RECORDS: f64 = 200_000.0;
/// Each tap adds this much to the polling interval of all, which bounds the load on the leader.
const POLL_INTERVAL_PER_TAP: Duration = Duration::from_millis(4);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    sender: SenderArguments,
    /// The workload.toml from `bench prepare`
    #[arg(long, value_name = "FILE")]
    pub workload: PathBuf,
    /// Receives this tap's measurements, for `bench summarize`
    #[arg(long, value_name = "FILE")]
    result: PathBuf,
    /// Play the trace in real time, starting at this wall time [default: as fast as the nodes save]
    #[arg(long, value_name = "TIME", value_parser = splitpath_source::parse_time)]
    real_time_from: Option<u64>,
}

/// Wall times are Unix times on the tap's own machine.
#[derive(Serialize, Deserialize)]
pub struct TapResult {
    pub started_at_ms: u64,
    pub saved_at_ms: u64,
    pub published_at_ms: u64,
    pub stored_bytes: u64,
    pub latencies_us: Vec<u64>,
    pub usage: ResourceUsage,
    /// The estimated part of `usage` that generating the records took.
    pub generator_cpu_seconds: f64,
    pub truth: GroundTruth,
}

pub async fn send_load(trace: Trace, arguments: Arguments) -> Result<()> {
    let (client, mut config) = (arguments.sender.cluster.connect()?, arguments.sender.build_config()?);
    let tap_index = trace.tap_names().iter().position(|name| *name == config.name);
    let tap_index = tap_index.with_context(|| format!("the workload has no tap {:?}", config.name))?;
    let (trace, environment) = (Arc::new(trace), client.environment().clone());
    let now_ms = environment.host.get_wall_time_ms();
    if let Some(start_ms) = arguments.real_time_from {
        let start = Instant::now() + Duration::from_millis(start_ms) - Duration::from_millis(now_ms);
        set_schedule(&mut config, &trace, tap_index, start);
    }

    let source = GeneratorSource::new(trace.clone(), tap_index);
    let truth = source.get_truth_handle();
    let (show_progress, (latency_sender, latencies)) = (arguments.sender.create_observer(), mpsc::channel());
    let host = environment.host.clone();
    let observer = Arc::new(move |event: TapEvent| {
        show_progress(event);
        if let TapEvent::BatchSaved { latency, .. } = event {
            _ = latency_sender.send((latency.as_micros() as u64, host.get_wall_time_ms()));
        }
    });
    let summary = run_tap(environment.clone(), client.clone(), config, Box::new(source), observer).await?;
    let (latencies_us, save_times_ms): (_, Vec<_>) = latencies.try_iter().unzip();
    wait_for_publication(&client, &trace).await;
    let (published_at_ms, usage, truth) =
        (environment.host.get_wall_time_ms(), measure_usage()?, truth.compute_truth());
    let result = TapResult {
        started_at_ms: arguments.real_time_from.unwrap_or(now_ms),
        saved_at_ms: save_times_ms.last().copied().unwrap_or(now_ms),
        published_at_ms,
        stored_bytes: summary.payload_bytes,
        latencies_us,
        usage,
        generator_cpu_seconds: measure_seconds_per_record(&trace, tap_index)? * summary.record_count as f64,
        truth,
    };
    write_text(&arguments.result, &serde_json::to_string(&result)?)
}

fn set_schedule(config: &mut TapConfig, trace: &Trace, tap_index: usize, start: Instant) {
    let settings = trace.settings();
    config.records_per_second = NonZeroU64::new(trace.estimate_record_rate(tap_index).ceil() as u64);
    let time_ms = settings.start_ms..settings.start_ms + settings.duration_ms;
    config.event_time_schedule = Some(EventTimeSchedule { start, time_ms });
}

async fn wait_for_publication(client: &ControlClient, trace: &Trace) {
    let end_ms = align_down(trace.get_final_watermark_ms(), HOUR_MS);
    while !splitpath_engine::fetch_status(client).await.is_ok_and(|status| status.published_until_ms >= end_ms) {
        sleep(POLL_INTERVAL_PER_TAP * trace.tap_names().len() as u32).await;
    }
}

/// Generates a sample from the middle of the trace, without sending it.
fn measure_seconds_per_record(trace: &Trace, tap_index: usize) -> Result<f64> {
    let middle_ms = trace.settings().duration_ms / 2;
    let length_ms = (GENERATOR_SAMPLE_RECORDS * 1000.0 / trace.estimate_record_rate(tap_index)) as u64;
    let (start_seconds, mut record_count) = (measure_usage()?.cpu_seconds, 0u64);
    trace.generate_records(tap_index, middle_ms..middle_ms + length_ms.min(middle_ms), |record| {
        std::hint::black_box(record);
        record_count += 1;
    });
    Ok((measure_usage()?.cpu_seconds - start_seconds) / record_count.max(1) as f64)
}
