//! Times: RFC 3339, Unix time in s, ms, µs or ns, and local times in a stated zone.

use super::field::{TextField, pack_keyword};
use super::integer::parse_long_digits;
use anyhow::anyhow;
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use splitpath_record::time::{MAX_TIME_MS, MIN_TIME_MS};

/// The time in milliseconds, or what was expected.
type TimeResult = Result<u64, &'static str>;

const EXPECTED_TIME: &str = "an RFC 3339 time, or Unix time in s, ms, µs or ns";
const EXPECTED_RANGE: &str = "a time in the years 2000 to 2099";
const EXPECTED_ZONE: &str = "a time with a UTC offset (or state the file's zone with --time-zone)";
const EXPECTED_UNAMBIGUOUS: &str = "a local time that is neither skipped nor repeated by a clock change";
const CACHED_MINUTE_COUNT: usize = 256;

/// A minute as it was written, and its start.
#[derive(Clone, Copy, Default)]
struct CachedMinute {
    /// `YYYY-MM-DDTHH:MM`.
    text: [u8; 16],
    /// The packed UTC offset text; 0 in an unused slot.
    offset_keyword: u64,
    start_ms: u64,
}

pub(super) struct TimeParser {
    time_zone: Option<TimeZone>,
    minutes: Box<[CachedMinute; CACHED_MINUTE_COUNT]>,
}

impl TimeParser {
    pub fn new(time_zone: Option<TimeZone>) -> Self {
        Self {
            time_zone,
            minutes: Box::new([CachedMinute::default(); _]),
        }
    }

    #[inline(always)]
    pub fn parse_field(&mut self, field: TextField) -> TimeResult {
        match parse_long_digits(field) {
            Some(value) => convert_unix_time(value, 0),
            None => self.parse_text(field.trim_whitespace()),
        }
    }

    /// Parses the seconds of a calendar time itself, and takes the minute from the cache.
    fn parse_text(&mut self, text: &[u8]) -> TimeResult {
        let Some((minute_text @ [.., b':', _, _], [b':', tens @ b'0'..=b'5', ones @ b'0'..=b'9', rest @ ..])) =
            text.split_first_chunk::<16>()
        else {
            return self.parse_general_time(text);
        };
        let (fraction_ms, offset_text) = split_fraction(rest);
        if !matches!(offset_text, [] | [b'Z' | b'z' | b'+' | b'-', ..]) || offset_text.len() > 7 || text[7] != b'-' {
            return self.parse_general_time(text);
        }
        let elapsed_ms = u64::from((tens - b'0') * 10 + (ones - b'0')) * 1000 + fraction_ms;
        let offset_keyword = pack_keyword(offset_text);
        let slot =
            (usize::from(text[12]) * 60 + usize::from(text[14]) * 10 + usize::from(text[15])) % CACHED_MINUTE_COUNT;
        if self.minutes[slot].text != *minute_text || self.minutes[slot].offset_keyword != offset_keyword {
            let start_ms = self.parse_general_time(&[minute_text, offset_text].concat())?;
            self.minutes[slot] = CachedMinute {
                text: *minute_text,
                offset_keyword,
                start_ms,
            };
        }
        Ok(self.minutes[slot].start_ms + elapsed_ms)
    }

    fn parse_general_time(&self, text: &[u8]) -> TimeResult {
        let digit_count = text.iter().take_while(|byte| byte.is_ascii_digit()).count();
        if let (1.., (fraction_ms, [])) = (digit_count, split_fraction(&text[digit_count..])) {
            let value = parse_long_digits(TextField::from_value(&text[..digit_count])).ok_or(EXPECTED_RANGE)?;
            return convert_unix_time(value, fraction_ms);
        }
        let text = str::from_utf8(text)
            .ok()
            .filter(|text| text.contains(':'))
            .ok_or(EXPECTED_TIME)?;
        let timestamp = text.parse::<Timestamp>().or_else(|_| {
            let local_time = text.parse::<DateTime>().map_err(|_| EXPECTED_TIME)?;
            let time_zone = self.time_zone.as_ref().ok_or(EXPECTED_ZONE)?;
            time_zone
                .to_ambiguous_timestamp(local_time)
                .unambiguous()
                .map_err(|_| EXPECTED_UNAMBIGUOUS)
        })?;
        check_range(timestamp.as_millisecond() as u64)
    }
}

/// Splits a leading decimal fraction from `text`, and returns it truncated to thousandths.
#[inline(always)]
pub(super) fn split_fraction(text: &[u8]) -> (u64, &[u8]) {
    let [b'.', b'0'..=b'9', ..] = text else {
        return (0, text);
    };
    let digit_count = text[1..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let (digits, rest) = text[1..].split_at(digit_count);
    (
        digits
            .iter()
            .zip([100, 10, 1])
            .map(|(digit, weight)| u64::from(digit - b'0') * weight)
            .sum(),
        rest,
    )
}

/// Infers the unit of `value` from its size. `fraction_ms` applies if the unit is seconds.
#[inline(always)]
pub(super) fn convert_unix_time(value: u64, fraction_ms: u64) -> TimeResult {
    check_range(if value < MAX_TIME_MS / 1000 {
        value * 1000 + fraction_ms
    } else if value < MAX_TIME_MS {
        value
    } else if value < MAX_TIME_MS * 1000 {
        value / 1000
    } else {
        value / 1_000_000
    })
}

#[inline(always)]
fn check_range(time_ms: u64) -> TimeResult {
    if (MIN_TIME_MS..MAX_TIME_MS).contains(&time_ms) {
        Ok(time_ms)
    } else {
        Err(EXPECTED_RANGE)
    }
}

/// Parses a time as in a record's `start` column, and returns it in milliseconds since the Unix epoch.
pub fn parse_time(text: &str) -> anyhow::Result<u64> {
    TimeParser::new(None)
        .parse_field(TextField::from_value(text.as_bytes()))
        .map_err(|expected| {
            let expected = if expected == EXPECTED_ZONE {
                "a time with Z or a UTC offset"
            } else {
                expected
            };
            anyhow!("expected {expected}, got {text:?}")
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::text::field::testing::{build_config, parse_padded};
    use proptest::prelude::*;

    #[test]
    fn every_unit_and_spelling_gives_the_same_time() {
        for text in [
            "1799405700.1239",
            "1799405700123",
            "1799405700123.9",
            "1799405700123999",
            "1799405700123999999",
            "2027-01-08T10:55:00.123999Z",
            "2027-01-08 18:55:00.123+08:00",
            " 2027-01-08t10:55:00.123z ",
        ] {
            assert_eq!(parse_time(text).unwrap(), 1_799_405_700_123, "{text}");
        }
    }

    #[test]
    fn times_out_of_range_or_rounded_by_a_spreadsheet_are_refused() {
        for text in [
            "",
            "0",
            "-1",
            "946684799",
            "4102444800",
            "1.79941E+12",
            "1999-12-31T23:59:59Z",
            "2027-01-08",
        ] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_local_time_needs_a_zone_and_must_be_unambiguous() {
        assert_eq!(
            TimeParser::new(None).parse_text(b"2027-01-08 11:55:00"),
            Err(EXPECTED_ZONE)
        );
        let mut parser = TimeParser::new(TimeZone::get("Europe/Berlin").ok());
        assert_eq!(parser.parse_text(b"2027-01-08 11:55:00"), Ok(1_799_405_700_000));
        assert_eq!(parser.parse_text(b"2026-10-25 02:30:00"), Err(EXPECTED_UNAMBIGUOUS));
    }

    proptest! {
        #![proptest_config(build_config())]

        #[test]
        fn cached_minutes_give_the_result_of_jiff(texts in prop::array::uniform4(
            "202[78]-02-2[89]T[01]3:59:[0-6][09](\\.[0-9]{0,6})?(Z|[+-]0[01]:30|x)"
        )) {
            let mut parser = TimeParser::new(None);
            for text in texts {
                let expected = text.parse::<Timestamp>().ok().map(|timestamp| timestamp.as_millisecond() as u64);
                prop_assert_eq!(parse_padded(&text, |field| parser.parse_field(field)).ok(), expected);
            }
        }
    }
}
