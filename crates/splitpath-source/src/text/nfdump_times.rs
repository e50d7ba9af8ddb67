//! The times of nfdump's rows. Those of a firewall's event depend on the version:
//!
//! | nfdump | `first` | `last` |
//! |---|---|---|
//! | 1.7.1 | the connection's start | 1970 |
//! | 1.7.2 to 1.7.9 | `t_event` | `t_event` |
//! | 1.8 | the connection's start | the connection's start |

use super::column::{Column, Fields};
use super::field::TextField;
use super::integer::parse_integer;
use super::record_parser::{FieldError, RecordParser};
use super::time::split_fraction;

/// nfdump prints a time that the exporter did not send as the Unix epoch, in the local zone.
const ABSENT_TIME_PREFIXES: [&[u8]; 2] = [b"1970-01-01", b"1969-12-31"];

#[derive(Clone, Copy)]
pub(super) struct RowTimes {
    pub start_ms: u64,
    pub end_ms: u64,
    /// `None` unless the row is an event that has a time.
    pub event_ms: Option<u64>,
}

impl RowTimes {
    pub fn parse<'a>(parser: &mut RecordParser, fields: &impl Fields<'a>) -> Result<Self, FieldError> {
        let get_text = |column| fields.get_field(column).trim_whitespace();
        let is_absent = |column| {
            ABSENT_TIME_PREFIXES
                .iter()
                .any(|prefix| get_text(column).starts_with(prefix))
        };
        let event_ms = parse_event_time(parser, get_text(Column::EventTime));
        let start_ms = match event_ms {
            Some(event_ms) if is_absent(Column::Start) => event_ms,
            _ => parser.parse_time(fields, Column::Start)?,
        };
        let end_ms = if is_absent(Column::End) {
            event_ms.ok_or(FieldError {
                column: Column::End,
                expected: "an end time (for firewall events, which have none, use nfdump -o json)",
            })?
        } else {
            let last_ms = parse_end(parser, fields, start_ms)?;
            event_ms.filter(|_| last_ms == start_ms).unwrap_or(0).max(last_ms)
        };
        Ok(Self {
            start_ms,
            end_ms,
            event_ms,
        })
    }
}

/// The duration is preferred, because the CSV of nfdump before 1.7.5 has its times in whole seconds.
fn parse_end<'a>(parser: &mut RecordParser, fields: &impl Fields<'a>, start_ms: u64) -> Result<u64, FieldError> {
    let get_text = |column| fields.get_field(column).trim_whitespace();
    match get_text(Column::Duration) {
        b"" if get_text(Column::End).is_empty() && !fields.is_missing(Column::Duration) => Err(FieldError {
            column: Column::Duration,
            expected: "a duration in seconds",
        }),
        b"" => parser.parse_time(fields, Column::End),
        text => Ok(start_ms
            + parse_duration(text).ok_or(FieldError {
                column: Column::Duration,
                expected: "a duration in seconds",
            })?),
    }
}

/// nfdump writes the milliseconds of `t_event` without leading zeros: `.15` is 15 ms.
fn parse_event_time(parser: &mut RecordParser, text: &[u8]) -> Option<u64> {
    if text.is_empty() {
        return None;
    }
    let mut parts = text.splitn(2, |&byte| byte == b'.').map(TextField::from_value);
    Some(parser.times.parse_field(parts.next()?).ok()? + parse_integer(parts.next().unwrap_or(TextField::EMPTY), 999)?)
}

/// Parses decimal seconds, optionally after `HH:MM:`, as milliseconds.
fn parse_duration(text: &[u8]) -> Option<u64> {
    let (whole, fraction) = text.split_at(text.iter().take_while(|byte| matches!(byte, b'0'..=b':')).count());
    let (fraction_ms, []) = split_fraction(fraction) else {
        return None;
    };
    let add_part = |sum: u64, part| Some(sum * 60 + parse_integer(TextField::from_value(part), u32::MAX.into())?);
    Some(whole.splitn(3, |&byte| byte == b':').try_fold(0, add_part)? * 1000 + fraction_ms)
}
