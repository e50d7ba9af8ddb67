//! `splitpath demo`: synthetic traffic through a real local cluster.

use super::report::print_report;
use crate::local::{ClusterPlan, run_with_cluster};
use crate::progress::Progress;
use anyhow::{Result, ensure};
use splitpath_archive::{HourQuery, fetch_reports};
use splitpath_generator::{FileFormat, Trace, TraceSettings, write_trace_files};
use splitpath_record::time::HOUR_MS;
use splitpath_report::output::{Format, render_report};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of node processes
    #[arg(long, default_value_t = 3)]
    nodes: u16,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let settings = TraceSettings { duration_ms: HOUR_MS, flows_per_second: 200.0, ..TraceSettings::default() };
    let trace = Arc::new(Trace::new(settings)?);
    let plan = ClusterPlan {
        node_count: arguments.nodes,
        taps: trace.tap_names().to_vec(),
        rules_text: Some(trace.format_rules()),
        ..ClusterPlan::default()
    };
    let until = format!("--until={}", trace.get_final_watermark_ms());
    run_with_cluster(None, &plan, async |cluster| {
        let directory = cluster.layout.directory.join("trace");
        let progress = Progress::new("generating traffic");
        let write_files =
            move || write_trace_files(&trace, &directory, FileFormat::Csv, |fraction| progress.set_fraction(fraction));
        let files = tokio::task::spawn_blocking(write_files).await??;
        let tap_arguments = files.tap_paths.iter().map(|path| vec![until.clone().into(), path.into()]);
        cluster.run_taps(&plan.taps.iter().cloned().zip(tap_arguments).collect::<Vec<_>>()).await?;
        cluster.wait_for_reports().await?;

        let reports = fetch_reports(&cluster.client, HourQuery::default()).await?;
        print_report(&reports[..], Format::Table)?;
        let differences = files.truth.find_differences(str::from_utf8(&render_report(&reports[..], Format::Json)?)?)?;
        ensure!(differences.is_empty(), "the report differs from the ground truth: {}", differences.join("; "));
        println!("Every counter equals the generator's ground truth.\n{}", files.truth.describe_one_half_error());
        Ok(())
    })
    .await
}
