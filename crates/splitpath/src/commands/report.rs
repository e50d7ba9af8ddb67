//! `splitpath report`: prints published hours. Also the options that the other reporting commands share.

use std::io::{IsTerminal, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use splitpath_archive::{HourQuery, VersionSelection, fetch_reports};
use splitpath_report::output::{Format, Report, render_report};
use splitpath_report::range::parse_utc_time;

use crate::client::ClusterArguments;

#[derive(clap::Args)]
#[command(after_help = "For ranges, series and groupings see `splitpath traffic`; for billing, `splitpath statement`.")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    hours: HourArguments,
    /// Print this version of each hour [default: the latest]
    #[arg(long, value_name = "V", value_parser = clap::value_parser!(u32).range(1..))]
    version: Option<u32>,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let query = arguments.hours.build_query(arguments.version.into());
    arguments.output.write_report(&fetch_reports(&arguments.cluster.connect()?, query).await?[..])
}

#[derive(clap::Args)]
pub struct HourArguments {
    /// Only the hour that contains this time: RFC 3339, Unix time, or a time in UTC [default: every published hour]
    #[arg(long, value_name = "TIME", value_parser = parse_utc_time, conflicts_with_all = ["from", "to"])]
    hour: Option<u64>,
    /// Only the hours that start at or after this time
    #[arg(long, value_name = "TIME", value_parser = parse_utc_time)]
    from: Option<u64>,
    /// Only the hours that start before this time
    #[arg(long, value_name = "TIME", value_parser = parse_utc_time)]
    to: Option<u64>,
}

impl HourArguments {
    pub fn build_query(&self, versions: VersionSelection) -> HourQuery {
        match self.hour {
            Some(time_ms) => HourQuery::for_hour(time_ms, versions),
            None => HourQuery::for_range(self.from, self.to, versions),
        }
    }
}

#[derive(clap::Args)]
pub struct OutputArguments {
    /// The output format [default: the one that the extension of --output names, or table]
    #[arg(long)]
    format: Option<Format>,
    /// Write to this file instead of standard output
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl OutputArguments {
    pub fn write_report(&self, report: &(impl Report + ?Sized)) -> Result<()> {
        let Some(path) = &self.output else { return print_report(report, self.format.unwrap_or_default()) };
        let parse_extension = || <Format as clap::ValueEnum>::from_str(path.extension()?.to_str()?, true).ok();
        let content = render_report(report, self.format.or_else(parse_extension).unwrap_or_default())?;
        std::fs::write(path, content).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Writes `report` to standard output.
pub fn print_report(report: &(impl Report + ?Sized), format: Format) -> Result<()> {
    let mut output = std::io::stdout();
    ensure!(format != Format::Xlsx || !output.is_terminal(), "xlsx is a binary format: use --output FILE");
    output.write_all(&render_report(report, format)?).and_then(|()| output.flush()).context("cannot write the report")
}
