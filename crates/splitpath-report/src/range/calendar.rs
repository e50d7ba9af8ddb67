//! Days, weeks, months and free ranges in a time zone.

use std::ops::Range;

use jiff::civil::{Date, DateTime, ISOWeekDate};
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp, ToSpan};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{
    DAY_MS, HOUR_MS, INTERVAL_MS, MAX_TIME_MS, MIN_TIME_MS, MINUTE_MS, align_down, format_time,
};

use super::QueryError;

const MAX_RANGE_DAYS: u64 = 1100;

/// Selects a range of time and the versions to read. Without a period, the range is the last 24 hours with records.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize, utoipa::IntoParams)]
#[command(next_help_heading = "Range (unless stated above, the default is the last 24 hours with records)", about = None, long_about = None)]
#[into_params(parameter_in = Query)]
pub struct RangeParameters {
    /// A calendar day, such as 2027-01-04
    #[arg(long)]
    pub day: Option<String>,
    /// An ISO week, which starts on Monday, such as 2027-W01
    #[arg(long)]
    pub week: Option<String>,
    /// A calendar month, such as 2027-01, or last for the one before the current month
    #[arg(long)]
    pub month: Option<String>,
    /// A calendar year, such as 2027
    #[arg(long)]
    pub year: Option<String>,
    /// Start of a free range: a date, a local time, RFC 3339 or Unix time. Both bounds are rounded to the nearest 5 minutes
    #[arg(long, value_name = "TIME")]
    pub from: Option<String>,
    /// Exclusive end of a free range
    #[arg(long, value_name = "TIME")]
    pub to: Option<String>,
    /// IANA name of the zone of calendar periods, local times and the output, such as Asia/Shanghai. Default: UTC
    #[arg(long, value_name = "ZONE")]
    pub time_zone: Option<String>,
    /// Ignore the versions published after this publication number, which reproduces an earlier result
    #[arg(long, value_name = "PUBLICATION")]
    pub as_of: Option<u64>,
    /// Use this version of the link capacities and groups instead of the current one
    #[arg(long, value_name = "V")]
    pub links_version: Option<u32>,
    /// Treat this hour, in RFC 3339, and all later ones as unpublished, which reproduces an incomplete result
    #[arg(long, value_name = "HOUR")]
    #[serde(default)]
    pub unpublished_from: Option<String>,
    /// The node has set `as_of` to the newest publication, so pending corrections still make their time partial.
    #[arg(skip)]
    #[serde(skip)]
    pub is_latest: bool,
}

impl RangeParameters {
    /// Resolves the range. A missing bound is taken from `stored_ms`, which spans the hours that have records.
    pub fn resolve_range(&self, stored_ms: Range<u64>) -> Result<TimeRange, QueryError> {
        let zone = find_time_zone(self.time_zone.as_deref())?;
        let parse_bound = |text: &Option<String>| text.as_ref().map(|text| parse_time(text, &zone)).transpose();
        let time_ms = match (
            self.resolve_period(&zone, 0)?,
            parse_bound(&self.from)?,
            parse_bound(&self.to)?,
        ) {
            (Some(period_ms), None, None) => period_ms,
            (Some(_), ..) => {
                return Err(QueryError(
                    "from and to cannot be combined with a calendar period".into(),
                ));
            }
            (None, None, None) => stored_ms.start.max(stored_ms.end.saturating_sub(DAY_MS))..stored_ms.end,
            // Rounding both bounds alike keeps a length of whole intervals, and adjacent ranges never overlap.
            (None, from_ms, to_ms) => {
                let round_bound = |time_ms: u64| align_down(time_ms + INTERVAL_MS / 2, INTERVAL_MS);
                from_ms.map_or(stored_ms.start, round_bound)..to_ms.map_or(stored_ms.end, round_bound)
            }
        };
        let range = TimeRange { time_ms, zone };
        range.check_limits()?;
        Ok(range)
    }

    /// Returns these parameters with the month `last` replaced by the one before that of `time_ms`.
    pub fn replace_last_month(&self, time_ms: u64) -> Result<Self, QueryError> {
        let mut parameters = self.clone();
        if let Some(month) = parameters
            .month
            .as_mut()
            .filter(|month| month.eq_ignore_ascii_case("last"))
        {
            let time = Timestamp::from_millisecond(time_ms.min(MAX_TIME_MS).cast_signed()).expect("it is before 2101");
            let today = find_time_zone(self.time_zone.as_deref())?.to_datetime(time).date();
            *month = (today - 1.month()).strftime("%Y-%m").to_string();
        }
        Ok(parameters)
    }

    pub fn has_calendar_period(&self) -> bool {
        [&self.day, &self.week, &self.month, &self.year]
            .iter()
            .any(|period| period.is_some())
    }

    /// Returns parameters for `time_ms`, with the same zone and versions.
    pub fn with_bounds(&self, time_ms: Range<u64>) -> Self {
        self.with_period(&format!("{}/{}", format_time(time_ms.start), format_time(time_ms.end)))
    }

    /// Returns parameters for `period`, which is a day, week, month, year or `FROM/TO`, with the same zone and
    /// versions.
    pub fn with_period(&self, period: &str) -> Self {
        let Self {
            as_of, links_version, ..
        } = *self;
        let base = Self {
            time_zone: self.time_zone.clone(),
            as_of,
            links_version,
            unpublished_from: self.unpublished_from.clone(),
            ..Self::default()
        };
        let text = Some(period.to_owned());
        match (period.split_once('/'), period.matches('-').count()) {
            (Some((from, to)), _) => Self {
                from: Some(from.to_owned()),
                to: Some(to.to_owned()),
                ..base
            },
            _ if period.contains(['W', 'w']) => Self { week: text, ..base },
            (None, 0) => Self { year: text, ..base },
            (None, 1) => Self { month: text, ..base },
            (None, _) => Self { day: text, ..base },
        }
    }

    /// Returns the calendar period before that of these parameters, or else the equally long time before `range`, which
    /// they resolved to.
    pub fn find_preceding_ms(&self, range: &TimeRange) -> Result<Range<u64>, QueryError> {
        let Range { start, end } = range.time_ms;
        Ok(self
            .replace_last_month(end)?
            .resolve_period(&range.zone, -1)?
            .unwrap_or(start.saturating_sub(end - start)..start))
    }

    /// Returns the calendar period that is `offset` periods after the given one, if one is given.
    fn resolve_period(&self, zone: &TimeZone, offset: i64) -> Result<Option<Range<u64>>, QueryError> {
        let (text, example, first_day, length) = match (&self.day, &self.week, &self.month, &self.year) {
            (None, None, None, None) => return Ok(None),
            (Some(day), None, None, None) => (day, "day such as 2027-01-04", day.parse(), 1.day()),
            (None, Some(week), None, None) => (
                week,
                "week such as 2027-W01",
                format!("{week}-1").parse().map(ISOWeekDate::date),
                1.week(),
            ),
            (None, None, Some(month), None) => {
                (month, "month such as 2027-01", format!("{month}-01").parse(), 1.month())
            }
            (None, None, None, Some(year)) => (year, "year such as 2027", format!("{year}-01-01").parse(), 1.year()),
            _ => return Err(QueryError("only one of day, week, month and year can be given".into())),
        };
        let period_ms = first_day
            .ok()
            .and_then(|first_day: Date| find_period_ms(first_day.checked_add(length * offset).ok()?, length, zone));
        period_ms
            .map(Some)
            .ok_or_else(|| QueryError(format!("{text:?} is not a {example}")))
    }
}

fn find_period_ms(first_day: Date, length: Span, zone: &TimeZone) -> Option<Range<u64>> {
    let find_start_ms = |day: Date| u64::try_from(zone.to_timestamp(day.into()).ok()?.as_millisecond()).ok();
    Some(find_start_ms(first_day)?..find_start_ms(first_day.checked_add(length).ok()?)?)
}

/// Parses RFC 3339, Unix time in any unit from seconds to nanoseconds, or a date or time in UTC, into milliseconds.
pub fn parse_utc_time(text: &str) -> Result<u64, QueryError> {
    parse_time(text, &TimeZone::UTC)
}

/// Returns the zone with the IANA `name`. `None` is UTC.
pub fn find_time_zone(name: Option<&str>) -> Result<TimeZone, QueryError> {
    let name = name.unwrap_or("UTC");
    let zone = jiff::tz::TimeZoneDatabase::bundled()
        .get(name)
        .ok()
        .filter(|zone| !zone.is_unknown());
    zone.ok_or_else(|| QueryError(format!("time zone {name:?} is not an IANA time zone name")))
}

/// Like [`parse_utc_time`], with dates and local times in `zone`.
pub fn parse_time(text: &str, zone: &TimeZone) -> Result<u64, QueryError> {
    let parse_unix_time = || {
        let number: u64 = text.parse().ok()?;
        let candidates_ms = [number.saturating_mul(1000), number, number / 1000, number / 1_000_000];
        candidates_ms
            .into_iter()
            .find(|time_ms| (MIN_TIME_MS..=MAX_TIME_MS).contains(time_ms))
    };
    let parse_calendar_time = || {
        let timestamp = text
            .parse::<Timestamp>()
            .or_else(|_| zone.to_timestamp(text.parse::<DateTime>()?))
            .ok()?;
        u64::try_from(timestamp.as_millisecond()).ok()
    };
    parse_unix_time().or_else(parse_calendar_time).ok_or_else(|| {
        QueryError(format!(
            "{text:?} is not a time such as 2027-01-04, 2027-01-04T10:00 or 2027-01-04T10:00:00Z"
        ))
    })
}

/// The length of the periods of a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Step {
    #[value(name = "5m")]
    #[serde(rename = "5m")]
    Interval,
    Hour,
    Day,
    Week,
    Month,
    /// Only for provisional traffic
    #[value(name = "1m")]
    #[serde(rename = "1m")]
    Minute,
}

/// A non-empty range of whole 5-minute intervals, or minutes if it is provisional, and the zone in which it is divided and displayed.
#[derive(Clone, Debug)]
pub struct TimeRange {
    pub time_ms: Range<u64>,
    pub(crate) zone: TimeZone,
}

impl TimeRange {
    /// Contains the start of each UTC hour that overlaps this range.
    pub fn get_hour_starts_ms(&self) -> Range<u64> {
        align_down(self.time_ms.start, HOUR_MS)..self.time_ms.end
    }

    pub(crate) fn get_zone_name(&self) -> &str {
        self.zone.iana_name().unwrap_or("UTC")
    }

    /// Formats a time in or near this range as RFC 3339 with the zone's offset.
    pub fn format_local_time(&self, time_ms: u64) -> String {
        let timestamp = convert_to_timestamp(time_ms);
        match self.zone.to_offset(timestamp) {
            jiff::tz::Offset::UTC => timestamp.to_string(),
            offset => timestamp.display_with_offset(offset).to_string(),
        }
    }

    /// The start of this range, followed by each later start of a `step` within it.
    pub fn list_period_starts(&self, step: Option<Step>) -> Vec<u64> {
        let starts_ms = std::iter::successors(Some(self.time_ms.start), |&time_ms| {
            self.find_next_start(time_ms, step?)
        });
        starts_ms.take_while(|&time_ms| time_ms < self.time_ms.end).collect()
    }

    fn find_next_start(&self, time_ms: u64, step: Step) -> Option<u64> {
        let local = self.zone.to_datetime(convert_to_timestamp(time_ms));
        let (first_day, length) = match step {
            Step::Minute => return Some(time_ms + MINUTE_MS),
            Step::Interval => return Some(time_ms + INTERVAL_MS),
            Step::Hour => return Some(time_ms + HOUR_MS - local.minute() as u64 * MINUTE_MS),
            Step::Day => (local.date(), 1.day()),
            Step::Week => (local.date(), (7 - local.weekday().to_monday_zero_offset()).days()),
            Step::Month => (local.date().first_of_month(), 1.month()),
        };
        // Where clocks go back across midnight, the next day can have begun before `time_ms`.
        Some(
            find_period_ms(first_day, length, &self.zone)?
                .end
                .max(time_ms + INTERVAL_MS),
        )
    }

    fn check_limits(&self) -> Result<(), QueryError> {
        let Range { start, end } = self.time_ms;
        let defect = if start >= end {
            "is empty".to_owned()
        } else if start < MIN_TIME_MS - DAY_MS || end > MAX_TIME_MS + DAY_MS {
            "is outside the years 2000 to 2099".to_owned()
        } else if !start.is_multiple_of(INTERVAL_MS) || !end.is_multiple_of(INTERVAL_MS) {
            "does not start and end on 5-minute boundaries".to_owned()
        } else if end - start > MAX_RANGE_DAYS * DAY_MS {
            format!("exceeds the limit of {MAX_RANGE_DAYS} days")
        } else {
            return Ok(());
        };
        Err(QueryError(format!(
            "the range {} to {} {defect}",
            self.format_local_time(start),
            self.format_local_time(end)
        )))
    }
}

fn convert_to_timestamp(time_ms: u64) -> Timestamp {
    Timestamp::from_millisecond(time_ms as i64).unwrap_or(Timestamp::MAX)
}
