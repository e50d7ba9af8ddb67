//! The options that select published hours.

use splitpath_archive::{HourQuery, VersionSelection};
use splitpath_report::range::parse_utc_time;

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
