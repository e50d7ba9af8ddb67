//! `splitpath report`: prints published hours.

use crate::arguments::HourArguments;
use anyhow::Result;
use splitpath_archive::{fetch_reports, fetch_result};
use splitpath_deployment::arguments::{ClusterArguments, OutputArguments};
use splitpath_record::time::HOUR_MS;
use splitpath_report::output::format_line;
use splitpath_report::range::{RangeParameters, TrafficQuery, parse_utc_time};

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
    let client = arguments.cluster.connect()?;
    let reports = fetch_reports(&client, query).await?;
    arguments.output.write_report(&reports[..])?;
    // A version has no row for a link without records. The latest versions and the link settings show which those are.
    if let (Some(first), Some(last)) = (reports.first(), reports.last()) {
        let time_ms = parse_utc_time(&first.hour)?..parse_utc_time(&last.hour)? + HOUR_MS;
        let query = TrafficQuery {
            range: RangeParameters::default().with_bounds(time_ms),
            ..TrafficQuery::default()
        };
        match fetch_result(&client, query).await {
            Ok(traffic) => (traffic.range.describe_gaps().iter()).for_each(|gaps| eprint!("{}", format_line(gaps))),
            Err(error) => eprintln!("It is unknown whether these hours have unmeasured links: {error:#}"),
        }
    }
    Ok(())
}
