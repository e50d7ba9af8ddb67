//! One tap of a benchmark in this process: the real sender, with the generator as its source.

use crate::sent_load::{SaveSender, SentLoad};
use crate::workload::BenchWorkload;
use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::{SaveReport, SenderArguments};
use splitpath_deployment::usage::measure_usage;
use splitpath_generator::{LateSource, Trace};
use splitpath_tap::{EventTimeSchedule, TapConfig, TapEvent, run_tap};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

const GENERATOR_SAMPLE_RECORDS: f64 = 200_000.0;

/// Sends in real time from the wall time `start_ms` on, or without it as fast as the nodes save.
pub async fn send_generated_records(
    client: &ControlClient,
    workload: &BenchWorkload,
    sender: &SenderArguments,
    start_ms: Option<u64>,
    saves: SaveSender,
) -> Result<SentLoad> {
    let (trace, tap_index) = workload.find_tap(&sender.name)?;
    let mut config = sender.build_config()?;
    let environment = client.environment().clone();
    let lateness = workload.get_lateness(tap_index);
    if let Some(start_ms) = start_ms {
        let now_ms = environment.host.get_wall_time_ms();
        let start = Instant::now() + Duration::from_millis(start_ms) - Duration::from_millis(now_ms);
        set_schedule(
            &mut config,
            &trace,
            tap_index,
            start,
            lateness.tap_delay_ms,
            workload.get_speed(),
        );
    }
    let source = LateSource::new(&trace, tap_index, lateness);
    let truth = source.get_truth_handle();
    let show_progress = sender.create_observer();
    let observer = Arc::new(move |event: TapEvent| {
        show_progress(event);
        if let Some(save) = SaveReport::from_event(event) {
            saves.send_modify(|saves| saves.push(save));
        }
    });
    let generated_count = run_tap(environment, client.clone(), config, Box::new(source), observer)
        .await?
        .record_count;
    Ok(SentLoad {
        usage: measure_usage()?,
        generator_cpu_seconds: measure_seconds_per_record(&trace, tap_index)? * generated_count as f64,
        truth: truth.compute_truth(),
    })
}

fn set_schedule(
    config: &mut TapConfig,
    trace: &Trace,
    tap_index: usize,
    start: Instant,
    tap_delay_ms: u64,
    speed: u32,
) {
    let settings = trace.settings();
    config.records_per_second = NonZeroU64::new(trace.estimate_record_rate(tap_index).ceil() as u64);
    let time_ms = settings.start_ms..settings.start_ms + settings.duration_ms + tap_delay_ms;
    config.event_time_schedule = Some(EventTimeSchedule { start, time_ms, speed });
}

/// Generates a sample from the middle of the trace, without sending it.
fn measure_seconds_per_record(trace: &Trace, tap_index: usize) -> Result<f64> {
    let middle_ms = trace.settings().duration_ms / 2;
    let length_ms = (GENERATOR_SAMPLE_RECORDS * 1000.0 / trace.estimate_record_rate(tap_index)) as u64;
    let start_seconds = measure_usage()?.cpu_seconds;
    let mut record_count = 0u64;
    trace.generate_records(tap_index, middle_ms..middle_ms + length_ms.min(middle_ms), |record| {
        std::hint::black_box(record);
        record_count += 1;
    });
    Ok((measure_usage()?.cpu_seconds - start_seconds) / record_count.max(1) as f64)
}
