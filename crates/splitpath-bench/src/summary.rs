//! The result of a benchmark, from the measurements of all taps and nodes.

use crate::load::TapResult;
use crate::network_check::fetch_network_differences;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::Serialize;
use splitpath_archive::{HourQuery, fetch_reports};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::SaveReport;
use splitpath_deployment::arguments::SummaryFormat;
use splitpath_deployment::config::read_text;
use splitpath_deployment::usage::GetResourceUsage;
use splitpath_generator::GroundTruth;
use splitpath_report::output::{self, format_count, render_report};
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

const CORRECTION_POLL_INTERVAL: Duration = Duration::from_millis(250);
const USAGE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Serialize)]
struct BenchSummary {
    taps: usize,
    nodes: usize,
    flows: u64,
    records: u64,
    /// From the first batch to the last report.
    wall_seconds: f64,
    flows_per_second: f64,
    /// Of all taps and nodes, the generator included.
    flows_per_cpu_second: f64,
    flows_per_cpu_second_without_generator: f64,
    tap_cpu_seconds: f64,
    generator_cpu_seconds: f64,
    node_cpu_seconds: f64,
    save_latency_p50_ms: f64,
    save_latency_p99_ms: f64,
    save_latency_p999_ms: f64,
    save_latency_max_ms: f64,
    /// From the arrival of a batch's oldest input to its save.
    arrival_to_save_p50_ms: f64,
    arrival_to_save_p99_ms: f64,
    /// From the last watermark that the first hour needs to its report.
    report_delay_ms: u64,
    /// Includes the join window and the taps' delays. Only a run in real time across an hour's end has it.
    hour_end_to_report_ms: Option<u64>,
    max_version: u32,
    /// The marks of partial intervals in those versions that `differences` concerns.
    loss_marks: u64,
    stored_bytes_per_flow: f64,
    max_node_memory_mib: u64,
    max_tap_memory_mib: u64,
    /// The counters of version 1 of each hour that differ from the ground truth. With late records, those of the last.
    differences: Vec<String>,
}

/// Prints the summary, and fails if a report is not exact.
pub async fn print_summary(client: &ControlClient, result_paths: &[PathBuf], format: SummaryFormat) -> Result<()> {
    let read_result = |path: &PathBuf| {
        serde_json::from_str(&read_text(path)?).with_context(|| format!("invalid result in {}", path.display()))
    };
    let summary = compute_summary(client, result_paths.iter().map(read_result).collect::<Result<_>>()?).await?;
    match format {
        SummaryFormat::Table => println!("{summary}"),
        SummaryFormat::Json => println!("{}", serde_json::to_string_pretty(&summary)?),
    }
    ensure!(
        summary.differences.is_empty(),
        "the report is not exact: {}",
        summary.differences[0]
    );
    Ok(())
}

async fn compute_summary(client: &ControlClient, taps: Vec<TapResult>) -> Result<BenchSummary> {
    let has_late_records = taps.iter().any(|tap| tap.has_late_records);
    while has_late_records && !splitpath_engine::fetch_status(client).await?.is_caught_up {
        tokio::time::sleep(CORRECTION_POLL_INTERVAL).await;
    }
    let state = client.fetch_state().await?;
    let addresses = state.membership.list_up_members().map(|(_, member)| &member.address);
    let nodes =
        try_join_all(addresses.map(|address| client.environment().call(address, &GetResourceUsage, USAGE_TIMEOUT)));
    let nodes = nodes.await?;
    let reports = fetch_reports(
        client,
        HourQuery {
            versions: (!has_late_records).then_some(1).into(),
            ..HourQuery::default()
        },
    )
    .await?;
    let truth: GroundTruth = taps.iter().map(|tap| tap.load.truth.clone()).sum();
    let flows = truth.compute_total().flows;
    let mut differences =
        truth.find_differences(str::from_utf8(&render_report(&reports[..], output::Format::Json)?)?)?;
    differences.extend(fetch_network_differences(client, &truth).await?);

    let sort_latencies = |get_latency_us: fn(&SaveReport) -> u64| {
        let mut latencies_us = Vec::from_iter(taps.iter().flat_map(|tap| &tap.saves).map(get_latency_us));
        latencies_us.sort_unstable();
        latencies_us
    };
    let latencies_us = sort_latencies(|save| save.latency_us);
    let arrival_latencies_us = sort_latencies(|save| save.arrival_latency_us);
    ensure!(
        !latencies_us.is_empty(),
        "no batch was sent: the cluster had already saved this workload"
    );
    let get_quantile_ms =
        |sorted_us: &[u64], per_mille: usize| sorted_us[(sorted_us.len() * per_mille).div_ceil(1000) - 1] as f64 / 1e3;
    let get_latency_ms = |per_mille| get_quantile_ms(&latencies_us, per_mille);
    let publications = taps
        .iter()
        .find_map(|tap| tap.publications)
        .context("the first tap's result is missing")?;
    let started_at_ms = taps.iter().map(|tap| tap.started_at_ms).min().unwrap_or(0);
    let closed_at_ms = taps.iter().map(|tap| tap.closed_at_ms).max().unwrap_or(0);
    let wall_ms = publications.last_at_ms.saturating_sub(started_at_ms);
    let tap_cpu_seconds: f64 = taps.iter().map(|tap| tap.load.usage.cpu_seconds).sum();
    let generator_cpu_seconds: f64 = taps.iter().map(|tap| tap.load.generator_cpu_seconds).sum();
    let node_cpu_seconds: f64 = nodes.iter().map(|node| node.cpu_seconds).sum();
    let cpu_seconds = tap_cpu_seconds + node_cpu_seconds;
    Ok(BenchSummary {
        taps: taps.len(),
        nodes: nodes.len(),
        flows,
        records: truth.record_count,
        wall_seconds: wall_ms as f64 / 1e3,
        flows_per_second: flows as f64 * 1e3 / wall_ms as f64,
        flows_per_cpu_second: flows as f64 / cpu_seconds,
        flows_per_cpu_second_without_generator: flows as f64 / (cpu_seconds - generator_cpu_seconds),
        tap_cpu_seconds,
        generator_cpu_seconds,
        node_cpu_seconds,
        save_latency_p50_ms: get_latency_ms(500),
        save_latency_p99_ms: get_latency_ms(990),
        save_latency_p999_ms: get_latency_ms(999),
        save_latency_max_ms: get_latency_ms(1000),
        arrival_to_save_p50_ms: get_quantile_ms(&arrival_latencies_us, 500),
        arrival_to_save_p99_ms: get_quantile_ms(&arrival_latencies_us, 990),
        report_delay_ms: publications.first_at_ms.saturating_sub(closed_at_ms),
        hour_end_to_report_ms: taps[0]
            .hour_ended_at_ms
            .map(|time_ms| publications.first_at_ms.saturating_sub(time_ms)),
        loss_marks: (reports.iter().flat_map(|report| &report.taps))
            .map(|tap| tap.source_quality.loss_marks)
            .sum(),
        max_version: reports.iter().map(|report| report.version).max().unwrap_or(0),
        stored_bytes_per_flow: taps
            .iter()
            .flat_map(|tap| &tap.saves)
            .map(|save| save.stored_bytes)
            .sum::<u64>() as f64
            / flows as f64,
        max_node_memory_mib: nodes
            .iter()
            .map(|node| node.peak_resident_bytes >> 20)
            .max()
            .unwrap_or(0),
        max_tap_memory_mib: taps
            .iter()
            .map(|tap| tap.load.usage.peak_resident_bytes >> 20)
            .max()
            .unwrap_or(0),
        differences,
    })
}

impl fmt::Display for BenchSummary {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            taps,
            nodes,
            wall_seconds,
            tap_cpu_seconds,
            generator_cpu_seconds,
            node_cpu_seconds,
            ..
        } = self;
        let [flows, records] = [self.flows, self.records].map(|count| format_count(count.into()));
        let [per_second, per_cpu_second, without_generator] = [
            self.flows_per_second,
            self.flows_per_cpu_second,
            self.flows_per_cpu_second_without_generator,
        ]
        .map(|rate| format_count(rate as i128));
        let [p50, p99, p999, worst] = [
            self.save_latency_p50_ms,
            self.save_latency_p99_ms,
            self.save_latency_p999_ms,
            self.save_latency_max_ms,
        ];
        let node_memory = self.max_node_memory_mib;
        let tap_memory = self.max_tap_memory_mib;
        writeln!(
            output,
            "Load          {flows} flows in {records} records, {taps} taps, {nodes} nodes"
        )?;
        writeln!(output, "Throughput    {per_second} flows/s for {wall_seconds:.1} s")?;
        writeln!(
            output,
            "Efficiency    {per_cpu_second} flows per CPU-second, {without_generator} without the generator"
        )?;
        write!(
            output,
            "CPU           nodes {node_cpu_seconds:.1} s, taps {tap_cpu_seconds:.1} s, "
        )?;
        writeln!(output, "of which the generator about {generator_cpu_seconds:.1} s")?;
        writeln!(
            output,
            "Save latency  p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.1} ms, worst {worst:.1} ms"
        )?;
        writeln!(
            output,
            "              from the oldest input's arrival p50 {:.0} ms, p99 {:.0} ms",
            self.arrival_to_save_p50_ms, self.arrival_to_save_p99_ms
        )?;
        write!(
            output,
            "Report delay  {} ms after the last watermark",
            self.report_delay_ms
        )?;
        if let Some(delay_ms) = self.hour_end_to_report_ms {
            write!(output, ", {delay_ms} ms after the hour's end")?;
        }
        writeln!(output, "; the highest version is {}", self.max_version)?;
        writeln!(
            output,
            "Log           {:.1} bytes per flow and copy",
            self.stored_bytes_per_flow
        )?;
        writeln!(
            output,
            "Peak memory   {node_memory} MiB in a node, {tap_memory} MiB in a tap"
        )?;
        write!(
            output,
            "Exactness     {} counters differ from the ground truth; {} marks of partial intervals",
            self.differences.len(),
            self.loss_marks
        )
    }
}
