//! Reads the number in a file's name, and tells whether two files of a series are consecutive.

use serde::{Deserialize, Serialize};
use splitpath_record::time::{DAY_MS, HOUR_MS, parse_compact_time_ms};
use std::ops::Range;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A file's number can be read as a counter, or as ending in HH, HHMM or HHMMSS, unless it is a whole date or timestamp.
const READING_COUNT: usize = 5;
const MAX_NUMBER_COUNT: usize = 6;

/// A number in a file's name, and the hash of the rest.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct FileNumber {
    pub series_id: u64,
    pub number: u64,
}

impl FileNumber {
    /// Returns each number of `name` that can be the one which varies in its series. The first is the last run of digits.
    /// A name without digits is a series of its own.
    pub fn list_numbers(name: &[u8]) -> Vec<Self> {
        let mut groups: Vec<Range<usize>> = Vec::new();
        let (mut offset, mut last_run) = (0, 0..0);
        for run in name.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit()) {
            let range = offset..offset + run.len();
            offset = range.end;
            if run[0].is_ascii_digit() {
                last_run = range.clone();
                match groups.last_mut() {
                    Some(group) if continues_time(&name[group.clone()], &name[group.end..range.start], run) => {
                        group.end = range.end
                    }
                    _ => groups.push(range),
                }
            }
        }
        let parse_group = |group: &Range<usize>, suffix: &[u8]| {
            Some(Self {
                series_id: xxh3_64_with_seed(&name[..group.start], xxh3_64(suffix)),
                number: parse_digits(&name[group.clone()])?,
            })
        };
        let mut numbers = Vec::from_iter(parse_group(&last_run, &name[last_run.end..]));
        for group in groups.iter().rev().take(MAX_NUMBER_COUNT) {
            let is_timestamp = parse_digits(&name[group.clone()])
                .and_then(parse_compact_time_ms)
                .is_some();
            let suffix = &name[group.end..];
            let number = parse_group(group, if is_timestamp { skip_utc_offset(suffix) } else { suffix });
            numbers.extend(number.filter(|number| !numbers.contains(number)));
        }
        if numbers.is_empty() {
            numbers.push(Self {
                series_id: xxh3_64(name),
                number: 0,
            });
        }
        numbers
    }
}

/// Ignores the separators in `text`. Returns `None` if it has no digits, or too many.
fn parse_digits(text: &[u8]) -> Option<u64> {
    let digits = text.iter().filter(|byte| byte.is_ascii_digit());
    String::from_iter(digits.map(|&digit| char::from(digit))).parse().ok()
}

/// Returns whether `digits` are further fields of the date or the time of day in `group`.
fn continues_time(group: &[u8], separator: &[u8], digits: &[u8]) -> bool {
    let digit_count = group.iter().filter(|byte| byte.is_ascii_digit()).count();
    let is_date = group.starts_with(b"20") && digit_count >= 4 && digit_count + digits.len() <= 14;
    digit_count.is_multiple_of(2)
        && digits.len().is_multiple_of(2)
        && match separator {
            b":" => digit_count + digits.len() <= 6 || is_date,
            // After the minutes, this begins an offset, unless the same character separates the other fields of the time.
            b"-" if digit_count == 12 => is_date && group[group.len() - 3] == b'-',
            b"-" | b"_" | b"." | b" " | b"T" => is_date,
            _ => false,
        }
}

/// Daylight saving time changes the offset within a series.
fn skip_utc_offset(suffix: &[u8]) -> &[u8] {
    match suffix {
        [
            b'+' | b'-',
            b'0'..=b'1',
            b'0'..=b'9',
            b':',
            b'0'..=b'5',
            b'0' | b'5',
            rest @ ..,
        ]
        | [
            b'+' | b'-',
            b'0'..=b'1',
            b'0'..=b'9',
            b'0'..=b'5',
            b'0' | b'5',
            rest @ ..,
        ] => rest,
        _ => suffix,
    }
}

/// The least steps between the numbers of one series.
pub(super) struct SeriesSteps {
    min_steps: [Option<u64>; READING_COUNT],
    /// Two files show no least step.
    has_one_step: bool,
}

impl SeriesSteps {
    /// `numbers` are in the order of the files' times.
    pub fn new(numbers: &[u64]) -> Self {
        let steps = Vec::from_iter(
            numbers
                .array_windows()
                .map(|&[previous, next]| measure_steps(previous, next)),
        );
        Self {
            min_steps: std::array::from_fn(|index| steps.iter().filter_map(|steps| steps[index]).min()),
            has_one_step: steps.len() == 1,
        }
    }

    /// Rounds to whole files, because names with seconds have jitter.
    fn is_least_step(&self, step: u64, index: usize) -> bool {
        self.min_steps[index].is_some_and(|min_step| step <= min_step + min_step / 2)
    }

    /// Returns whether any reading has no file between the two. With `may_change_clock`, the step can be that across the hour
    /// which daylight saving time skips or repeats.
    pub fn may_be_consecutive(&self, previous: u64, next: u64, may_change_clock: bool) -> bool {
        let steps = measure_steps(previous, next);
        if self.has_one_step {
            return steps[0] == Some(1);
        }
        (0..READING_COUNT).any(|index| steps[index].is_some_and(|step| self.is_least_step(step, index)))
            || may_change_clock && is_clock_change(steps, self.min_steps)
    }

    /// Like `may_be_consecutive`, under only the most specific reading.
    pub fn is_successor(&self, previous: u64, next: u64) -> bool {
        let steps = measure_steps(previous, next);
        let mut readings = (0..READING_COUNT).filter_map(|index| Some((steps[index]?, index)));
        !self.has_one_step
            && readings
                .next_back()
                .is_some_and(|(step, index)| self.is_least_step(step, index))
    }
}

/// Returns whether `number` lies between `previous` and `next` under a reading.
pub(super) fn is_between(previous: u64, number: u64, next: u64) -> bool {
    // The steps of timestamps wrap at a day, which only a clock that steps back needs.
    if previous < next && parse_compact_time_ms(previous).is_some() && number < previous {
        return false;
    }
    (measure_steps(previous, number)
        .into_iter()
        .zip(measure_steps(previous, next)))
    .any(|(own, whole)| own.is_some() && own < whole)
}

/// Returns the distance from `previous` to `next` under each reading for which it is valid and positive.
fn measure_steps(previous: u64, next: u64) -> [Option<u64>; READING_COUNT] {
    if let Some((previous_ms, next_ms)) = parse_compact_time_ms(previous).zip(parse_compact_time_ms(next)) {
        // Like a time of day, a local time that steps back has a step of almost a day.
        let step_ms = (next_ms.checked_sub(previous_ms)).or((next_ms + DAY_MS).checked_sub(previous_ms));
        return [None, None, None, None, step_ms.filter(|&step_ms| step_ms > 0)];
    }
    let measure_clock_step = |minute_field_count: u32| {
        let parse_time = |mut number: u64| {
            let (mut time, mut unit) = (0, 1);
            for radix in std::iter::repeat_n(60, minute_field_count as usize).chain([24]) {
                time += unit * Some(number % 100).filter(|&field| field < radix)?;
                (number, unit) = (number / 100, unit * radix);
            }
            Some(time)
        };
        let day_length = 24 * 60u64.pow(minute_field_count);
        Some((parse_time(next)? + day_length - parse_time(previous)?) % day_length)
    };
    [
        next.checked_sub(previous),
        measure_clock_step(0),
        measure_clock_step(1),
        measure_clock_step(2),
        None,
    ]
    .map(|step| step.filter(|&step| step > 0))
}

fn is_clock_change(steps: [Option<u64>; READING_COUNT], min_steps: [Option<u64>; READING_COUNT]) -> bool {
    // The readings that cannot be a short counter, with their units in an hour.
    [(2, 60), (3, 3600), (4, HOUR_MS)]
        .into_iter()
        .any(|(index, hour_length)| {
            (steps[index].zip(min_steps[index]))
                .is_some_and(|(step, min_step)| [hour_length, 23 * hour_length].contains(&step.abs_diff(min_step)))
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_names_share_a_series_with_their_step() {
        for (previous, next, expected) in [
            (
                "nfcapd.202701081000+0100.json",
                "nfcapd.202701081005+0200.json",
                [202701081000, 202701081005],
            ),
            (
                "nfcapd.202701081000-0500",
                "nfcapd.202701081005-0400",
                [202701081000, 202701081005],
            ),
            (
                "2027-01-08T23:55:00Z.json",
                "2027-01-09T00:00:00Z.json",
                [20270108235500, 20270109000000],
            ),
            (
                "2027-01-08T10:55-05:00",
                "2027-01-08T11:00-05:00",
                [202701081055, 202701081100],
            ),
            (
                "r1_2027-01-08_10-55-00.v2",
                "r1_2027-01-08_11-00-00.v2",
                [20270108105500, 20270108110000],
            ),
            ("10:55.json", "11:00.json", [1055, 1100]),
            ("9-192.0.2.1.ip4.json", "10-192.0.2.1.ip4.json", [9, 10]),
        ] {
            let [previous_numbers, next_numbers] =
                [previous, next].map(|name| FileNumber::list_numbers(name.as_bytes()));
            let pairs = (previous_numbers.iter()).flat_map(|left| next_numbers.iter().map(move |right| (left, right)));
            let shared = pairs.filter(|(left, right)| left.series_id == right.series_id);
            assert_eq!(
                Vec::from_iter(shared.map(|(left, right)| [left.number, right.number])),
                [expected],
                "{previous}"
            );
        }
    }
}
