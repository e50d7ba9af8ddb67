//! The options of every command that reads flow records.

use ipnet::IpNet;
use jiff::fmt::temporal::{DateTimeParser, DateTimePrinter};
use jiff::tz::TimeZone;
use splitpath_netflow::ExporterOptions;
use splitpath_source::{DecodeOptions, SubscriberPrefixes};
use std::net::IpAddr;

#[derive(clap::Args, Clone, Default)]
pub struct DecodeArguments {
    /// The zone of input times that have no UTC offset, such as UTC, Asia/Shanghai or +08:00
    #[arg(long, value_name = "ZONE", allow_hyphen_values = true, value_parser = parse_time_zone)]
    time_zone: Option<TimeZone>,
    #[command(flatten)]
    exporter: ExporterOptions,
    /// For records without a direction: traffic to these addresses is `in`, and traffic from them is `out`
    #[arg(long = "subscriber-prefix", value_name = "CIDR", value_delimiter = ',', value_parser = parse_prefix)]
    subscriber_prefixes: Vec<IpNet>,
}

/// Parses a prefix, or a single address.
pub(super) fn parse_prefix(text: &str) -> Result<IpNet, ipnet::AddrParseError> {
    text.parse::<IpAddr>().map(IpNet::from).or_else(|_| text.parse())
}

fn parse_time_zone(text: &str) -> Result<TimeZone, jiff::Error> {
    DateTimeParser::new().parse_time_zone(text)
}

impl DecodeArguments {
    pub fn to_options(&self) -> DecodeOptions {
        DecodeOptions {
            time_zone: self.time_zone.clone(),
            exporter: self.exporter.clone(),
            subscriber_prefixes: SubscriberPrefixes::new(&self.subscriber_prefixes),
            ..DecodeOptions::default()
        }
    }

    /// Returns the command line arguments that give a child process the same options.
    pub fn format_arguments(&self) -> anyhow::Result<Vec<String>> {
        let mut arguments = self.exporter.to_arguments();
        arguments.extend(
            self.subscriber_prefixes
                .iter()
                .map(|prefix| format!("--subscriber-prefix={prefix}")),
        );
        if let Some(time_zone) = &self.time_zone {
            arguments.push(format!(
                "--time-zone={}",
                DateTimePrinter::new().time_zone_to_string(time_zone)?
            ));
        }
        Ok(arguments)
    }
}
