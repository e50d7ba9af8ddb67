//! `splitpath report`: prints published hours.

use crate::arguments::HourArguments;
use anyhow::Result;
use splitpath_archive::fetch_reports;
use splitpath_deployment::arguments::{ClusterArguments, OutputArguments};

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
    arguments
        .output
        .write_report(&fetch_reports(&arguments.cluster.connect()?, query).await?[..])
}
