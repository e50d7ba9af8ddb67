//! `splitpath report`: prints published reports.

use std::io::Write;

use anyhow::{Context, Result};
use splitpath_archive::{HourQuery, fetch_reports};
use splitpath_report::output::{Format, Report, render_report};

use crate::client::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Print only the hour that contains this time [default: every published hour]
    #[arg(long, value_name = "TIME", value_parser = splitpath_source::parse_time)]
    hour: Option<u64>,
    /// Print this version of each hour [default: the latest]
    #[arg(long, value_name = "V", value_parser = clap::value_parser!(u32).range(1..))]
    version: Option<u32>,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let versions = arguments.version.into();
    let query = match arguments.hour {
        Some(time_ms) => HourQuery::for_hour(time_ms, versions),
        None => HourQuery { versions, ..HourQuery::default() },
    };
    print_report(&fetch_reports(&arguments.cluster.connect()?, query).await?[..], arguments.format)
}

/// Writes `report` to standard output.
pub fn print_report(report: &(impl Report + ?Sized), format: Format) -> Result<()> {
    std::io::stdout().write_all(&render_report(report, format)?).context("cannot write the report to standard output")
}
