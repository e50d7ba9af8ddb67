//! A setting whose value depends on the event time.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// All event times.
pub const ALL_TIME_MS: Range<u64> = 0..u64::MAX;

/// A step function of time. `T::default()` means "not set", and is the value before the first change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline<T> {
    /// By the time from which each value applies. Consecutive values differ.
    changes: BTreeMap<u64, T>,
}

impl<T: Clone + Default + PartialEq> Timeline<T> {
    pub fn new_constant(value: T) -> Self {
        let mut timeline = Self::default();
        timeline.set_value(ALL_TIME_MS, value);
        timeline
    }

    /// Returns the value at `time_ms`, if one is set.
    pub fn get_value(&self, time_ms: u64) -> Option<&T> {
        self.changes
            .range(..=time_ms)
            .next_back()
            .map(|(_, value)| value)
            .filter(|value| **value != T::default())
    }

    /// Replaces the values in `time_ms`, and keeps the others.
    pub fn set_value(&mut self, time_ms: Range<u64>, value: T) {
        if time_ms.is_empty() {
            return;
        }
        if time_ms.end < u64::MAX {
            self.changes
                .insert(time_ms.end, self.get_value(time_ms.end).cloned().unwrap_or_default());
        }
        self.changes.retain(|start_ms, _| !time_ms.contains(start_ms));
        self.changes.insert(time_ms.start, value);
        let mut previous = T::default();
        self.changes
            .retain(|_, value| std::mem::replace(&mut previous, value.clone()) != *value);
    }

    /// Returns the parts of `time_ms` in which a value is set, oldest first.
    pub fn iter_periods(&self, time_ms: Range<u64>) -> impl Iterator<Item = (Range<u64>, &T)> {
        let ends_ms = self.changes.keys().skip(1).chain([&u64::MAX]);
        (self.changes.iter().zip(ends_ms))
            .map(move |((start_ms, value), end_ms)| (time_ms.start.max(*start_ms)..time_ms.end.min(*end_ms), value))
            .filter(|(period_ms, value)| !period_ms.is_empty() && **value != T::default())
    }

    /// Like `iter_periods`, with the default value for the parts in which none is set.
    pub fn list_all_periods(&self, time_ms: Range<u64>) -> Vec<(Range<u64>, T)> {
        let (mut periods, mut start_ms) = (Vec::new(), time_ms.start);
        while start_ms < time_ms.end {
            let end_ms = self.find_next_change_ms(start_ms).min(time_ms.end);
            periods.push((start_ms..end_ms, self.get_value(start_ms).cloned().unwrap_or_default()));
            start_ms = end_ms;
        }
        periods
    }

    /// Returns the time of the first change after `time_ms`, or `u64::MAX`.
    pub fn find_next_change_ms(&self, time_ms: u64) -> u64 {
        let mut later = self.changes.range(time_ms.saturating_add(1)..);
        later.next().map_or(u64::MAX, |(&start_ms, _)| start_ms)
    }

    /// Whether no value is set at any time.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn timeline_equals_an_array_of_values(
            changes in proptest::collection::vec((0..20u64, 0..12u64, 0..3u8), 0..12),
        ) {
            let (mut timeline, mut expected) = (Timeline::default(), [0; 32]);
            for (start, length, value) in changes {
                timeline.set_value(start..start + length, value);
                expected[start as usize..][..length as usize].fill(value);
            }
            let mut from_periods = [0; 32];
            for (period, value) in timeline.iter_periods(ALL_TIME_MS) {
                from_periods[period.start as usize..period.end as usize].fill(*value);
            }
            assert_eq!(from_periods, expected);
            assert_eq!(std::array::from_fn(|time| timeline.get_value(time as u64).copied().unwrap_or(0)), expected);
            let run_count = expected.chunk_by(u8::eq).filter(|run| run[0] > 0).count();
            assert_eq!(timeline.iter_periods(ALL_TIME_MS).count(), run_count);
        }
    }
}
