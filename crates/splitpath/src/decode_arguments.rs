//! The options of every command that reads flow records.

use jiff::fmt::temporal::{DateTimeParser, DateTimePrinter};
use jiff::tz::TimeZone;

#[derive(clap::Args, Clone, Default)]
pub struct DecodeArguments {
    /// The zone of input times that have no UTC offset, such as UTC, Asia/Shanghai or +08:00
    #[arg(long, value_name = "ZONE", allow_hyphen_values = true, value_parser = parse_time_zone)]
    pub time_zone: Option<TimeZone>,
}

fn parse_time_zone(text: &str) -> Result<TimeZone, jiff::Error> {
    DateTimeParser::new().parse_time_zone(text)
}

impl DecodeArguments {
    /// Returns the command line arguments that give a child process the same options.
    pub fn format_arguments(&self) -> anyhow::Result<Vec<String>> {
        let mut arguments = Vec::new();
        if let Some(time_zone) = &self.time_zone {
            arguments.push(format!("--time-zone={}", DateTimePrinter::new().time_zone_to_string(time_zone)?));
        }
        Ok(arguments)
    }
}
