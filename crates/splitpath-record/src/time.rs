//! Event time, in milliseconds since the Unix epoch, and its fixed divisions.

use anyhow::{Context, Result};
use jiff::{Span, SpanRelativeTo};

/// The unit in which the log indexes records and owners process them.
pub const SLICE_MS: u64 = 30_000;
/// The unit of provisional traffic.
pub const MINUTE_MS: u64 = 60_000;
/// The unit in which bytes are counted and billed.
pub const INTERVAL_MS: u64 = 300_000;
/// The unit in which reports are published.
pub const HOUR_MS: u64 = 3_600_000;
pub const DAY_MS: u64 = 24 * HOUR_MS;
/// 2000-01-01T00:00:00Z, the earliest valid record time.
pub const MIN_TIME_MS: u64 = 946_684_800_000;
/// 2100-01-01T00:00:00Z, the exclusive upper bound of record times.
pub const MAX_TIME_MS: u64 = 4_102_444_800_000;

/// Rounds `time_ms` down to a multiple of `unit_ms`.
#[inline]
pub const fn align_down(time_ms: u64, unit_ms: u64) -> u64 {
    time_ms - time_ms % unit_ms
}

/// Parses a duration such as `250ms`, `1h30m` or `30d`. A number without a unit is in seconds.
pub fn parse_duration_ms(text: &str) -> Result<u64> {
    let span: Span = if text.parse::<f64>().is_ok() {
        format!("{text}s").parse()?
    } else {
        text.parse()?
    };
    let duration_ms = span.to_duration(SpanRelativeTo::days_are_24_hours())?.as_millis();
    u64::try_from(duration_ms).ok().context("a duration cannot be negative")
}

/// Reads the digits of `number` as YYYYMMDD, optionally followed by HH, HHMM or HHMMSS, in UTC.
pub fn parse_compact_time_ms(number: u64) -> Option<u64> {
    let digits = number.to_string();
    if !matches!(digits.len(), 8 | 10 | 12 | 14) {
        return None;
    }
    let time = jiff::civil::DateTime::strptime("%Y%m%d%H%M%S", format!("{digits:0<14}")).ok()?;
    let timestamp = jiff::tz::Offset::UTC.to_timestamp(time).ok()?;
    (u64::try_from(timestamp.as_millisecond()).ok()).filter(|time_ms| (MIN_TIME_MS..MAX_TIME_MS).contains(time_ms))
}

/// Formats `time_ms` as RFC 3339 in UTC.
pub fn format_time(time_ms: u64) -> String {
    jiff::Timestamp::from_millisecond(i64::try_from(time_ms).unwrap_or(i64::MAX))
        .map_or_else(|_| format!("{time_ms} ms"), |timestamp| timestamp.to_string())
}
