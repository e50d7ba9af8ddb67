//! Notices that a link's records have stopped while its tap still runs (journal/design/provisional-traffic.md).
//!
//! It goes by arrival, since the watermark is up to 15 minutes behind, and learns the link's usual gaps.

use splitpath_record::AlarmKind;
use splitpath_record::quote_argument;
use splitpath_record::time::{INTERVAL_MS, format_time};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// Above an active timeout of 60 s, after which an exporter reports even a single long flow.
const MIN_TIMEOUT: Duration = Duration::from_secs(75);
/// Applies until records have arrived over `LEARNING_DURATION`. It covers an exporter's usual template refresh.
const INITIAL_TIMEOUT: Duration = Duration::from_mins(10);
/// Longer than one burst of an exporter that sends in bursts.
const LEARNING_DURATION: Duration = Duration::from_secs(10);
/// The timeout is this multiple of the longest usual gap.
const GAP_FACTOR: u32 = 2;
const GAP_RETENTION: Duration = Duration::from_hours(3);
/// An idle link finishes a batch within its spacing. Time in which it was blocked or paused is no silence of the link.
const MAX_BATCH_DURATION: Duration = crate::batch_spacing::MAX_BATCH_SPACING.saturating_add(Duration::from_secs(1));

struct Gap {
    ended_at: Instant,
    duration: Duration,
    has_raised_alarm: bool,
}

#[derive(Default)]
pub(crate) struct SilenceDetector {
    link: String,
    last_batch_at: Option<Instant>,
    first_record_at: Option<Instant>,
    has_learned: bool,
    silent_duration: Duration,
    /// The wall time of the last batch with records, or else of the first batch.
    silent_from_ms: u64,
    last_slice_ms: Option<u64>,
    /// Only those that can raise the timeout, oldest first.
    gaps: VecDeque<Gap>,
}

impl SilenceDetector {
    pub fn new(link: String) -> Self {
        Self {
            link,
            ..Self::default()
        }
    }

    /// `last_slice_ms` is the start of the batch's latest slice, if it has records.
    pub fn add_batch(&mut self, last_slice_ms: Option<u64>, now: Instant, wall_time_ms: u64) {
        match self.last_batch_at.replace(now) {
            Some(previous_at) => self.silent_duration += (now - previous_at).min(MAX_BATCH_DURATION),
            None => self.silent_from_ms = wall_time_ms,
        }
        let Some(slice_ms) = last_slice_ms else {
            return;
        };
        self.last_slice_ms = self.last_slice_ms.max(Some(slice_ms.min(wall_time_ms)));
        if self.first_record_at.is_some() && GAP_FACTOR * self.silent_duration > MIN_TIMEOUT {
            self.gaps.push_back(Gap {
                ended_at: now,
                duration: self.silent_duration,
                has_raised_alarm: self.is_silent(),
            });
        }
        while self
            .gaps
            .pop_front_if(|gap| now - gap.ended_at > GAP_RETENTION)
            .is_some()
        {}
        self.has_learned = now - *self.first_record_at.get_or_insert(now) >= LEARNING_DURATION;
        (self.silent_duration, self.silent_from_ms) = (Duration::ZERO, wall_time_ms);
    }

    /// A gap that raised the alarm counts as usual only once it has recurred, so one outage hides no second one.
    fn get_timeout(&self) -> Duration {
        if !self.has_learned {
            return INITIAL_TIMEOUT;
        }
        let mut gaps = Vec::from_iter(self.gaps.iter().map(|gap| (gap.duration, gap.has_raised_alarm)));
        gaps.sort_unstable();
        gaps.pop_if(|(_, has_raised_alarm)| *has_raised_alarm);
        (gaps.last()).map_or(MIN_TIMEOUT, |&(duration, _)| GAP_FACTOR * duration)
    }

    fn is_silent(&self) -> bool {
        self.silent_duration >= self.get_timeout()
    }

    pub fn get_alarm(&self) -> Option<(AlarmKind, String)> {
        self.is_silent().then(|| {
            let message = format!(
                "the link has had no record since {}, although its tap is running; check the link, its exporter and \
                 its mapping. If it carries no traffic, its intervals stay unmeasured until you run `splitpath links \
                 declare-outage {} --from {} --to TIME`",
                format_time(self.silent_from_ms - self.silent_from_ms % 1000),
                quote_argument(&self.link),
                format_time((self.last_slice_ms.unwrap_or(self.silent_from_ms) + 1).next_multiple_of(INTERVAL_MS)),
            );
            (AlarmKind::SilentLink, message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds at which the alarm begins, for one batch at each of `batch_seconds`.
    fn list_alarm_seconds(batch_seconds: impl Iterator<Item = u64>, has_records: impl Fn(u64) -> bool) -> Vec<u64> {
        let (mut detector, started_at) = (SilenceDetector::default(), Instant::now());
        let begins_alarm = |&second: &u64| {
            let was_silent = detector.is_silent();
            detector.add_batch(
                has_records(second).then_some(0),
                started_at + Duration::from_secs(second),
                second * 1000,
            );
            !was_silent && detector.is_silent()
        };
        batch_seconds.filter(begins_alarm).collect()
    }

    #[test]
    fn each_cut_of_a_busy_link_is_noticed_after_the_minimum_timeout() {
        let has_records = |second| matches!(second, 0..=100 | 2000..=2100);
        assert_eq!(list_alarm_seconds(0..3000, has_records), [175, 2175]);
    }

    #[test]
    fn exporter_that_sends_in_bursts_is_silent_after_two_periods() {
        for period in [60, 300] {
            let has_records = |second| second % period < 5 && second < 3 * period + 5;
            assert_eq!(list_alarm_seconds(0..3000, has_records), [5 * period - 4]);
        }
    }

    #[test]
    fn start_up_and_a_paused_tap_are_no_silence() {
        assert!(list_alarm_seconds(0..900, |second| second >= 590).is_empty());
        assert_eq!(list_alarm_seconds(0..900, |_| false), [600]);
        assert!(list_alarm_seconds((0..100).chain(800..900), |second| second != 800).is_empty());
    }

    #[test]
    fn recurring_gap_becomes_usual() {
        assert_eq!(list_alarm_seconds(0..9000, |second| second % 1000 <= 20), [95, 1095]);
    }

    #[test]
    fn alarm_names_the_command_with_the_first_interval_without_records() {
        let (mut detector, started_at) = (SilenceDetector::new("east 1".into()), Instant::now());
        (290..400).for_each(|second| {
            detector.add_batch(
                (second < 310).then_some(270_000),
                started_at + Duration::from_secs(second),
                second * 1000,
            )
        });
        let (_, message) = detector.get_alarm().unwrap();
        assert!(
            message.contains("declare-outage 'east 1' --from 1970-01-01T00:05:00Z"),
            "{message}"
        );
    }
}
