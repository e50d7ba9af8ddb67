//! The record times that are unproven for another reason than a gap between two runs.

use crate::{Cause, LinkProof};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, MAX_TIME_MS, align_down};
use splitpath_record::{
    Assumption, ExportStream, LinkExporters, Meter, SequenceSet, StatedAssumption, iter_candidate_profiles,
    select_profile,
};
use std::collections::BTreeMap;
use std::ops::Range;

/// Beyond this, the shortest times between the ranges of one doubt are marked too.
const MAX_RANGE_COUNT: usize = 1024;
/// Beyond this many values of one minimum for one stream, the smallest ones are raised to the next.
const MAX_MINIMUM_COUNT: usize = 8;
/// Beyond this, the marks of the oldest doubts become permanent.
const MAX_DOUBT_COUNT: usize = 1024;

/// The same two limits for the applied sampling intervals, which every healthy stream has. The oldest ones are dropped.
const MAX_APPLIED_RANGE_COUNT: usize = 32;
const MAX_APPLIED_COUNT: usize = 4096;

fn is_applied_setting(cause: Cause) -> bool {
    matches!(cause, Cause::Assumption(value) if value.is_applied_setting())
}

/// Returns the whole intervals that `time_ms` overlaps.
pub(crate) fn align_to_intervals(time_ms: Range<u64>) -> SequenceSet {
    SequenceSet::from(time_ms.start..time_ms.end.min(MAX_TIME_MS)).align_ranges(INTERVAL_MS)
}

/// The whole intervals to which one cause applies for one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub record_time_ms: SequenceSet,
    /// Only for an assumption, in whole intervals, and for a kept gap, from its last message to the next one.
    pub export_time_ms: SequenceSet,
    /// The furthest that a record's interval is before, and after, an interval in which it needs a confirmation.
    max_lag_ms: u64,
    max_lead_ms: u64,
}

impl Doubt {
    fn merge_doubt(&mut self, other: Self) {
        self.record_time_ms = self.record_time_ms.union(&other.record_time_ms);
        self.export_time_ms = self.export_time_ms.union(&other.export_time_ms);
        self.max_lag_ms = self.max_lag_ms.max(other.max_lag_ms);
        self.max_lead_ms = self.max_lead_ms.max(other.max_lead_ms);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubts(pub BTreeMap<(ExportStream, Cause), Doubt>);

/// Returns the observation domain of `stream`, unless it is the rows of another collector.
pub(crate) fn get_domain(stream: ExportStream) -> Option<u32> {
    (stream.version != 0).then_some(stream.domain)
}

impl Doubts {
    pub fn add_marks(&mut self, stream: ExportStream, cause: Cause, record_time_ms: &SequenceSet) {
        let doubt = self.0.entry((stream, cause)).or_default();
        doubt.record_time_ms = doubt.record_time_ms.union(record_time_ms);
    }

    pub fn add_assumption(&mut self, stated: &StatedAssumption) {
        let (first_ms, last_ms) = (*stated.export_time_ms.start(), *stated.export_time_ms.end());
        let record_time_ms = align_to_intervals(stated.record_time_ms.clone());
        let bounds_ms = record_time_ms.get_bounds();
        if !bounds_ms.is_empty() && !matches!(stated.value, Assumption::AppliedMapping { .. }) {
            let key = (stated.stream, Cause::Assumption(stated.value));
            self.0.entry(key).or_default().merge_doubt(Doubt {
                record_time_ms,
                export_time_ms: align_to_intervals(first_ms..last_ms.saturating_add(1)),
                max_lag_ms: align_down(last_ms, INTERVAL_MS).saturating_sub(bounds_ms.start),
                max_lead_ms: (bounds_ms.end - INTERVAL_MS).saturating_sub(align_down(first_ms, INTERVAL_MS)),
            });
        }
    }

    pub fn merge_doubts(&mut self, other: Self) {
        for (key, doubt) in other.0 {
            self.0.entry(key).or_default().merge_doubt(doubt);
        }
    }

    /// Returns the marks in `time_ms`.
    pub fn select_times(&self, time_ms: &SequenceSet) -> Self {
        let mut selected = self.clone();
        (selected.0.values_mut()).for_each(|doubt| doubt.record_time_ms = doubt.record_time_ms.intersection(time_ms));
        selected.compact_sets();
        selected
    }

    /// Removes and returns the marks in `time_ms`, except those of gaps: a resent file can have the same gaps.
    pub fn take_withdrawn(&mut self, time_ms: &SequenceSet) -> Self {
        let mut taken = self.select_times(time_ms);
        taken.0.retain(|key, _| key.1 != Cause::Gap);
        for (_, doubt) in self.0.iter_mut().filter(|(key, _)| key.1 != Cause::Gap) {
            doubt.record_time_ms = doubt.record_time_ms.difference(time_ms);
        }
        self.compact_sets();
        taken
    }

    fn move_doubt(&mut self, source: (ExportStream, Cause), target: (ExportStream, Cause)) {
        if let Some(doubt) = self.0.remove(&source) {
            self.0.entry(target).or_default().merge_doubt(doubt);
        }
    }

    /// An assumption can have another value in each message. No declaration lifts more marks after this call.
    fn limit_doubt_count(&mut self) {
        let keys = Vec::from_iter(self.0.keys().copied());
        let is_same_minimum = |left: &(ExportStream, Cause), right: &(ExportStream, Cause)| {
            let (Cause::Assumption(first), Cause::Assumption(second)) = (left.1, right.1) else {
                return false;
            };
            left.0 == right.0
                && std::mem::discriminant(&first) == std::mem::discriminant(&second)
                && matches!(
                    first,
                    Assumption::MinActiveTimeout { .. } | Assumption::MinExportDelay { .. }
                )
        };
        for ascending in keys.chunk_by(is_same_minimum) {
            let (smallest, kept) = ascending.split_at(ascending.len().saturating_sub(MAX_MINIMUM_COUNT));
            smallest.iter().for_each(|&key| self.move_doubt(key, kept[0]));
        }
        let mut keys = Vec::from_iter(self.0.keys().copied());
        keys.sort_by_key(|key| self.0[key].record_time_ms.get_bounds().end);
        let applied_keys = Vec::from_iter(keys.extract_if(.., |key| is_applied_setting(key.1)));
        for key in &applied_keys[..applied_keys.len().saturating_sub(MAX_APPLIED_COUNT)] {
            self.0.remove(key);
        }
        for &key in &keys[..keys.len().saturating_sub(MAX_DOUBT_COUNT)] {
            let cause = match key.1 {
                Cause::Assumption(_) => Cause::Assumption(Assumption::Cold),
                cause => cause,
            };
            self.move_doubt(key, (ExportStream::default(), cause));
        }
    }

    /// Drops the doubts without marks, and bounds the size of the others.
    pub fn compact_sets(&mut self) {
        self.0.retain(|_, doubt| !doubt.record_time_ms.is_empty());
        self.limit_doubt_count();
        for (key, doubt) in &mut self.0 {
            let max_count = if is_applied_setting(key.1) {
                MAX_APPLIED_RANGE_COUNT
            } else {
                MAX_RANGE_COUNT
            };
            for time_ms in [&mut doubt.record_time_ms, &mut doubt.export_time_ms] {
                if time_ms.ranges().len() > max_count {
                    *time_ms = time_ms.limit_range_count(max_count);
                }
            }
        }
    }

    /// Returns `cause`, without the value `either` if the exporter of `stream` may translate between address families:
    /// only one point has metered the family of `cause`, and only the other point counts in the other family. The copy
    /// filter cannot find those copies.
    pub fn narrow_cause(&self, stream: ExportStream, cause: Cause) -> Cause {
        let Cause::Assumption(Assumption::Meter {
            is_outbound,
            is_ipv6,
            compatible,
        }) = cause
        else {
            return cause;
        };
        let list_values = |family_is_ipv6: bool| {
            let keys = self.0.keys().filter(|(other, _)| other.exporter == stream.exporter);
            keys.filter_map(move |(_, cause)| match *cause {
                Cause::Assumption(Assumption::Meter {
                    is_outbound: other_is_outbound,
                    is_ipv6,
                    compatible,
                }) if (other_is_outbound, is_ipv6) == (is_outbound, family_is_ipv6) => Some(compatible),
                _ => None,
            })
        };
        let opposite = compatible ^ Meter::Ingress.to_bit() ^ Meter::Egress.to_bit();
        let may_translate = compatible & Meter::Both.to_bit() != 0
            && list_values(is_ipv6).all(|value| value == compatible)
            && list_values(!is_ipv6).any(|value| value == opposite);
        Cause::Assumption(Assumption::Meter {
            is_outbound,
            is_ipv6,
            compatible: compatible & !(Meter::Either.to_bit() * u8::from(may_translate)),
        })
    }

    /// Returns the marks that `exporters` do not lift, each with the export time that lacks a confirmation.
    pub fn list_unconfirmed<'a>(
        &'a self,
        exporters: &'a LinkExporters,
    ) -> impl Iterator<Item = (ExportStream, Cause, SequenceSet, SequenceSet)> {
        // The longest contradicted record of a stream comes first, and gives its value to the shorter ones.
        let mut long_causes = BTreeMap::new();
        let unconfirmed = self.0.iter().rev().map(|(&(stream, cause), doubt)| {
            let cause = self.narrow_cause(stream, cause);
            let Cause::Assumption(assumption) = cause else {
                return (stream, cause, doubt.record_time_ms.clone(), SequenceSet::default());
            };
            let (cause, unconfirmed_ms) = if let Assumption::AppliedInterval { interval, is_announced } = assumption {
                // The remedy is that of an assumed interval.
                let assumed = if interval > 0 {
                    Assumption::SamplingInterval(interval)
                } else {
                    Assumption::Cold
                };
                let applied = (stream, interval, is_announced);
                (
                    Cause::Assumption(assumed),
                    self.find_contradicted_ms(applied, &doubt.export_time_ms, exporters),
                )
            } else if assumption.is_applied_setting() {
                let periods = exporters.profiles.iter_periods(doubt.export_time_ms.get_bounds());
                let contradicting = periods.filter(|(_, profiles)| {
                    let candidates = iter_candidate_profiles(profiles, stream.exporter, get_domain(stream));
                    candidates.map(|(_, profile)| assumption.is_confirmed_by(profile)).max() == Some(false)
                });
                let time_ms = (doubt.export_time_ms).intersection(&contradicting.map(|(time_ms, _)| time_ms).collect());
                match time_ms.is_empty() {
                    true => (cause, time_ms),
                    false => (*long_causes.entry(stream).or_insert(cause), time_ms),
                }
            } else {
                let periods = exporters.profiles.iter_periods(doubt.export_time_ms.get_bounds());
                let confirmed = periods.filter(|(_, profiles)| {
                    select_profile(profiles, stream.exporter, get_domain(stream)).is_some()
                        && iter_candidate_profiles(profiles, stream.exporter, get_domain(stream))
                            .all(|(_, profile)| assumption.is_confirmed_by(profile))
                });
                (
                    cause,
                    (doubt.export_time_ms).difference(&confirmed.map(|(period_ms, _)| period_ms).collect()),
                )
            };
            let reached_ms = (unconfirmed_ms.ranges().iter())
                .map(|time_ms| time_ms.start.saturating_sub(doubt.max_lag_ms)..time_ms.end + doubt.max_lead_ms);
            let marks_ms = doubt.record_time_ms.intersection(&reached_ms.collect());
            let needed_ms = marks_ms.widen_ranges(doubt.max_lag_ms.max(doubt.max_lead_ms));
            (stream, cause, marks_ms, unconfirmed_ms.intersection(&needed_ms))
        });
        Vec::from_iter(unconfirmed).into_iter().rev()
    }
}

impl LinkProof {
    /// Returns the greatest statement about records of `time_ms` that [distorts the rates](Assumption::distorts_rates),
    /// with its stream, and the first such interval.
    pub fn find_distorted_rates(&self, time_ms: &SequenceSet) -> Option<(Assumption, ExportStream, u64)> {
        let statements = self.doubts.0.iter().filter_map(|(&(stream, cause), doubt)| {
            let Cause::Assumption(value) = cause else { return None };
            let common_ms = value
                .distorts_rates()
                .then(|| doubt.record_time_ms.intersection(time_ms))?;
            Some((value, stream, common_ms.ranges().first()?.start))
        });
        statements.max()
    }
}
