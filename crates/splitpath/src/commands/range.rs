//! `splitpath traffic` and `splitpath statement`: reports over a range of time.

use anyhow::Result;
use splitpath_archive::fetch_result;
use splitpath_report::range::{RangeParameters, StatementOptions, StatementQuery, TrafficOptions, TrafficQuery};

use crate::arguments::{ClusterArguments, OutputArguments};

#[derive(clap::Args)]
pub struct Arguments<Options: clap::Args> {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    range: RangeParameters,
    #[command(flatten)]
    options: Options,
}

pub type TrafficArguments = Arguments<TrafficOptions>;
pub type StatementArguments = Arguments<StatementOptions>;

pub async fn print_traffic(Arguments { cluster, output, range, options }: TrafficArguments) -> Result<()> {
    output.write_report(&fetch_result(&cluster.connect()?, TrafficQuery { range, options }).await?)
}

pub async fn print_statement(Arguments { cluster, output, range, mut options }: StatementArguments) -> Result<()> {
    options.samples |= output.needs_all_tables();
    output.write_report(&fetch_result(&cluster.connect()?, StatementQuery { range, options }).await?)
}
