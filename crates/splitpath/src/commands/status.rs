//! `splitpath status`: nodes, taps, watermarks, and what the next report waits for.

use crate::client::ClusterArguments;
use anyhow::Result;
use comfy_table::{Table, presets};
use splitpath_node::status::{ClusterStatus, fetch_cluster_status};
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

/// The output formats of results that are not reports.
#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum Format {
    #[default]
    Table,
    Json,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let status = fetch_cluster_status(&arguments.cluster.connect()?).await?;
    match arguments.format {
        Format::Table => write_status(&mut io::stdout().lock(), &status)?,
        Format::Json => writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&status)?)?,
    }
    Ok(())
}

fn write_status(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    let format_time = |time: &Option<String>| time.clone().unwrap_or_else(|| "none".to_owned());
    let mut nodes = build_table(&["Node", "Address", "State", "Partitions"]);
    for node in &status.nodes {
        nodes.add_row([&node.name, &node.address, node.state, &node.partitions.to_string()]);
    }
    let mut taps = build_table(&["Tap", "Watermark", "Unchanged for"]);
    for tap in &status.taps {
        let unchanged = tap.unchanged_seconds.map(|seconds| format!("{seconds} s")).unwrap_or_default();
        taps.add_row([&tap.name, &format_time(&tap.watermark), &unchanged]);
    }
    writeln!(output, "{}\n\n{}\n", nodes.trim_fmt(), taps.trim_fmt())?;
    writeln!(output, "Processed until: {}", format_time(&status.processed_until))?;
    writeln!(output, "Published until: {}", format_time(&status.published_until))?;
    writeln!(output, "The next report waits for: {}", status.waiting_for)?;
    status.alarms.iter().try_for_each(|alarm| writeln!(output, "Alarm: {alarm}"))
}

fn build_table(header: &[&str]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header);
    table
}
