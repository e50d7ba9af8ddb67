//! The parameters of a trace, which are also its command-line options.

use anyhow::{Context, Result, ensure};
use clap::builder::ArgPredicate;
use clap::{Arg, Args, Command, FromArgMatches};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{DAY_MS, HOUR_MS, MAX_TIME_MS, MIN_TIME_MS, parse_duration_ms};
use std::fmt::Debug;
use std::ops::RangeInclusive;

/// The longest delay between a client's first packet and the server's.
pub(crate) const MAX_REPLY_DELAY_MS: u64 = 200;
/// Both halves stay well inside the default join window, which the ground truth relies on.
const MAX_CLOCK_SKEW_MS: u64 = 20_000;
const MAX_DURATION_MS: u64 = 400 * DAY_MS;
const PRESET_HELP: &str = "Use harder defaults: more two-way flows and interim records, hot keys and 3,500 rules";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ExporterStyle {
    /// Fixed-length one-way records with interfaces and no evidence, from four observation domains
    Router,
    /// A router whose interim records repeat the flow's start and flags
    RepeatingRouter,
    /// Two-way records with server names
    Probe,
}

impl ExporterStyle {
    pub fn is_router(self) -> bool {
        self != Self::Probe
    }
}

/// Equal settings give the same records on every machine.
#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
#[command(next_help_heading = "Synthetic traffic", about = None, long_about = None)]
#[command(arg = Arg::new("preset").long("preset").value_name("NAME").value_parser(["carrier"]).help(PRESET_HELP))]
#[serde(default, deny_unknown_fields)]
pub struct TraceSettings {
    /// Seed of all random choices
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Number of tapped links
    #[arg(long = "taps", value_name = "N", default_value_t = 4)]
    pub tap_count: usize,
    /// New connections per second on all links together; the peak rate with --daily-curve
    #[arg(long = "rate", value_name = "FLOWS_PER_S", default_value_t = 1000.0)]
    pub flows_per_second: f64,
    /// Start of the trace, in RFC 3339
    #[arg(long = "start", value_name = "TIME", default_value = "2027-01-04T00:00:00Z", value_parser = splitpath_source::parse_time)]
    pub start_ms: u64,
    /// Length of the trace, such as 90s, 1h or 30d. Every record ends within it
    #[arg(long = "duration", value_name = "DURATION", default_value = "10m", value_parser = parse_duration_ms)]
    pub duration_ms: u64,
    /// Vary the rate over each UTC day, from 20% of the peak at 04:00 to the peak at 21:00
    #[arg(long = "daily-curve")]
    pub has_daily_curve: bool,
    /// Let each connection carry the mean bytes of N connections of its duration instead of a heavy-tailed amount,
    /// so that a small trace has the smooth rates of a large link
    #[arg(long, value_name = "N")]
    pub flow_weight: Option<std::num::NonZeroU16>,
    /// Share of two-way connections whose halves cross different links
    #[arg(long, value_name = "SHARE", default_value_t = 0.1)]
    pub split_share: f64,
    /// Share of connections with one half only
    #[arg(long, value_name = "SHARE", default_value_t = 0.35)]
    #[arg(default_value_if("preset", "carrier", "0.2"))]
    pub one_way_share: f64,
    /// Share of two-way connections that run back to back on one flow key, four per key
    #[arg(long, value_name = "SHARE", default_value_t = 0.15)]
    pub port_reuse_share: f64,
    /// Share of connections over IPv6
    #[arg(long, value_name = "SHARE", default_value_t = 0.3)]
    pub ipv6_share: f64,
    /// Share of named connections whose server name never repeats
    #[arg(long, value_name = "SHARE", default_value_t = 0.02)]
    pub unique_name_share: f64,
    /// Share of all records that belong to the hot keys, which are tunnels that last for the whole trace
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    #[arg(default_value_if("preset", "carrier", "0.02"))]
    pub hot_key_share: f64,
    /// Number of hot keys
    #[arg(long = "hot-keys", value_name = "N", default_value_t = 4)]
    pub hot_key_count: u32,
    /// Approximate number of services, each with its own rule
    #[arg(long = "services", value_name = "N", default_value_t = 500)]
    #[arg(default_value_if("preset", "carrier", "3500"))]
    pub service_count: u32,
    /// Share of named services whose rule is a regular expression
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub regex_share: f64,
    /// Spread the servers over a million prefixes of N remote networks, whose AS numbers routers state
    #[arg(long = "networks", value_name = "N", default_value_t = 0)]
    pub network_count: u32,
    /// With --networks, state no AS numbers, and use the table networks.csv instead
    #[arg(long = "network-table")]
    pub has_network_table: bool,
    /// The device that meters each link [default: a probe that sends one-way records]
    #[arg(long, value_enum, value_name = "STYLE")]
    pub exporter_style: Option<ExporterStyle>,
    /// Time after which a tap exports an interim record of an open connection
    #[arg(long = "export-timeout", value_name = "DURATION", default_value = "60s", value_parser = parse_duration_ms)]
    #[arg(default_value_if("exporter_style", ArgPredicate::IsPresent, "60s"))]
    #[arg(default_value_if("preset", "carrier", "15s"))]
    pub export_timeout_ms: u64,
    /// Largest difference between two taps' clocks, at most 20s
    #[arg(long = "clock-skew", value_name = "DURATION", default_value = "20ms", value_parser = parse_duration_ms)]
    pub clock_skew_ms: u64,
    /// Share of halves that a tap does not inspect, on every link
    #[arg(long, value_name = "SHARE", default_value_t = 0.015)]
    pub bypass_share: f64,
    /// Share of new connections that the overloaded site does not inspect
    #[arg(long, value_name = "SHARE", default_value_t = 0.0)]
    pub site_bypass_share: f64,
    /// The overloaded site consists of the first N links
    #[arg(long = "site-taps", value_name = "N", default_value_t = 1)]
    pub site_tap_count: usize,
    /// When the site is overloaded, from the start of the trace, such as 20h..22h [default: always]
    #[arg(long = "site-bypass-period", value_name = "FROM..UNTIL", value_parser = parse_period_ms)]
    pub site_bypass_period_ms: Option<std::ops::Range<u64>>,
    /// When the last link is down and the first carries its traffic, such as 5m..8m [default: never]
    #[arg(long = "link-failure", value_name = "FROM..UNTIL", value_parser = parse_period_ms)]
    pub link_failure_period_ms: Option<std::ops::Range<u64>>,
}

impl Default for TraceSettings {
    fn default() -> Self {
        let matches = Self::augment_args(Command::new("trace")).get_matches_from(["trace"]);
        Self::from_arg_matches(&matches).expect("every option has a default")
    }
}

impl TraceSettings {
    pub(crate) fn check_limits(&self) -> Result<()> {
        check_range("--taps", self.tap_count, 1..=4096)?;
        check_range("--rate", self.flows_per_second, 1e-6..=2e7)?;
        // Without evidence, each service needs a prefix of its own.
        let max_service_count = if self.has_evidence() { 16_000 } else { 4000 };
        check_range("--services", self.service_count, 1..=max_service_count)?;
        check_range(
            "--networks",
            self.network_count,
            self.has_network_table.into()..=100_000,
        )?;
        check_range("--hot-keys", self.hot_key_count, 1..=250)?;
        check_range("--hot-key-share", self.hot_key_share, 0.0..=0.9)?;
        check_range("--site-taps", self.site_tap_count, 1..=self.tap_count)?;
        check_range("--export-timeout (ms)", self.export_timeout_ms, 1000..=HOUR_MS)?;
        check_range(
            "--clock-skew (ms)",
            self.clock_skew_ms,
            0..=MAX_CLOCK_SKEW_MS.min(self.export_timeout_ms - 1),
        )?;
        check_range(
            "--duration (ms)",
            self.duration_ms,
            self.clock_skew_ms + MAX_REPLY_DELAY_MS + 1..=MAX_DURATION_MS,
        )?;
        check_range(
            "--start (Unix ms)",
            self.start_ms,
            MIN_TIME_MS..=MAX_TIME_MS - 2 * HOUR_MS - self.duration_ms,
        )?;
        ensure!(
            self.link_failure_period_ms.is_none() || self.tap_count > 1,
            "--link-failure needs --taps 2 or more"
        );
        [
            ("--split-share", self.split_share),
            ("--one-way-share", self.one_way_share),
            ("--port-reuse-share", self.port_reuse_share),
            ("--ipv6-share", self.ipv6_share),
            ("--unique-name-share", self.unique_name_share),
            ("--regex-share", self.regex_share),
            ("--bypass-share", self.bypass_share),
            ("--site-bypass-share", self.site_bypass_share),
        ]
        .into_iter()
        .try_for_each(|(option, share)| check_range(option, share, 0.0..=1.0))
    }

    #[inline]
    pub(crate) fn has_evidence(&self) -> bool {
        !self.exporter_style.is_some_and(ExporterStyle::is_router)
    }

    /// Returns the time, from the start of the trace, before which all clients start and stop. The rest of the trace
    /// is left for reply delays and clock offsets.
    pub(crate) fn get_active_span_ms(&self) -> u64 {
        self.duration_ms - self.clock_skew_ms - MAX_REPLY_DELAY_MS
    }
}

fn check_range<T: PartialOrd + Debug>(option: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(
        range.contains(&value),
        "{option} must be from {:?} to {:?}, got {value:?}",
        range.start(),
        range.end()
    );
    Ok(())
}

fn parse_period_ms(text: &str) -> Result<std::ops::Range<u64>> {
    let (start, end) = text
        .split_once("..")
        .context("expected two durations, such as 5m..8m")?;
    let period_ms = parse_duration_ms(start)?..parse_duration_ms(end)?;
    ensure!(!period_ms.is_empty(), "the period must end after it starts");
    Ok(period_ms)
}
