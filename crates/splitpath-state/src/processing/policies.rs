//! How the input of each event time is labelled.

use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, JoinSettings};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The rules in force for the flows that start from each time on. It has an entry at time 0.
pub type RuleSchedule = BTreeMap<u64, Digest>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelPolicy {
    pub rules: Digest,
    /// Flows get `unclassified-overload` instead of the result of the rules.
    pub is_shed: bool,
}

/// The policy from each input time on. It applies to the flows whose heads close at that time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicySchedule(BTreeMap<u64, LabelPolicy>);

impl PolicySchedule {
    pub fn from_rules(schedule: &RuleSchedule, settings: &JoinSettings) -> Self {
        let get_input_ms = |start_ms| {
            if start_ms == 0 {
                0
            } else {
                start_ms + settings.get_lookahead_ms()
            }
        };
        let entries = schedule
            .iter()
            .map(|(&start_ms, &rules)| (get_input_ms(start_ms), LabelPolicy { rules, is_shed: false }));
        Self(entries.collect())
    }

    pub fn get_policy(&self, time_ms: u64) -> LabelPolicy {
        self.0
            .range(..=time_ms)
            .next_back()
            .map(|(_, &policy)| policy)
            .unwrap_or_default()
    }

    /// Returns the time until which the policy at `time_ms` lasts.
    pub fn get_period_end_ms(&self, time_ms: u64) -> u64 {
        self.0
            .range(time_ms + 1..)
            .next()
            .map_or(u64::MAX, |(&end_ms, _)| end_ms)
    }

    /// Returns the distinct rules in `time_ms`, oldest first.
    pub fn list_rules(&self, time_ms: Range<u64>) -> Vec<Digest> {
        let mut seen = BTreeSet::new();
        let later = self
            .0
            .range(time_ms.start..time_ms.end.max(time_ms.start))
            .map(|(_, policy)| policy.rules);
        std::iter::once(self.get_policy(time_ms.start).rules)
            .chain(later)
            .filter(|&rules| seen.insert(rules))
            .collect()
    }

    /// Returns the periods of `time_ms` in which `other` has another policy, and whether their rules differ.
    pub fn list_differences(&self, other: &Self, mut time_ms: Range<u64>) -> Vec<(Range<u64>, bool)> {
        let mut differences = Vec::new();
        while !time_ms.is_empty() {
            let end_ms = self
                .get_period_end_ms(time_ms.start)
                .min(other.get_period_end_ms(time_ms.start))
                .min(time_ms.end);
            let [policy, other_policy] = [self, other].map(|schedule| schedule.get_policy(time_ms.start));
            if policy != other_policy {
                differences.push((time_ms.start..end_ms, policy.rules != other_policy.rules));
            }
            time_ms.start = end_ms;
        }
        differences
    }

    /// Puts `policy` in force from `time_ms` on, which no period starts after.
    pub(super) fn append_policy(&mut self, time_ms: u64, policy: LabelPolicy) {
        if self.get_policy(time_ms) != policy {
            self.0.insert(time_ms, policy);
        }
    }

    /// Returns this schedule with the policies of `other` in `time_ms`.
    pub(super) fn replace_range(&self, time_ms: &Range<u64>, other: &Self) -> Self {
        let mut result = Self::default();
        for &start_ms in BTreeSet::from_iter(
            self.0
                .keys()
                .chain(other.0.keys())
                .chain([&time_ms.start, &time_ms.end]),
        ) {
            result.append_policy(
                start_ms,
                if time_ms.contains(&start_ms) { other } else { self }.get_policy(start_ms),
            );
        }
        result
    }

    /// Removes the periods that start at `time_ms` or later.
    pub fn drop_from(mut self, time_ms: u64) -> Self {
        self.0.split_off(&time_ms);
        self
    }

    /// Extends the policy at `time_ms` to all earlier time.
    pub(super) fn drop_before(&mut self, time_ms: u64) {
        let policy = self.get_policy(time_ms);
        self.0 = self.0.split_off(&(time_ms + 1));
        self.0.insert(0, policy);
    }
}
