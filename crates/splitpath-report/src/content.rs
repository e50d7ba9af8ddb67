//! What is known about one closed hour, and the check that precedes its publication.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitpath_record::time::format_time;
use splitpath_record::{Digest, Direction, SourceQuality, StreamId, TapCounters, TapId};

use crate::table::RunKey;
use crate::{Counters, EndedIntervals, FlowOutcome, Interval, PublishedNetworks, Totals};

/// The batches of one stream that a version covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchRange {
    pub stream: StreamId,
    pub sequences: Range<u64>,
}

/// One hour's totals with the evidence that they are checked against.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HourContent {
    pub hour_start_ms: u64,
    pub totals: Totals,
    /// Must name every tap that the other fields refer to. Other entries are not stored.
    pub tap_names: BTreeMap<TapId, String>,
    /// The taps' own counters for the batches in `batches`. Never derived from `totals`. An interval has an entry, even
    /// one of zeros, if and only if it has records that are not withdrawn.
    pub tap_counters: BTreeMap<(Interval, TapId), TapCounters>,
    pub source_quality: BTreeMap<(Interval, TapId), SourceQuality>,
    /// What the taps saved and an operator took back. It is in neither `tap_counters` nor `totals`.
    pub withdrawn: BTreeMap<(Interval, TapId), TapCounters>,
    /// What an operator has moved to each tap. It is also in `tap_counters`, or in `withdrawn` if it has left again.
    #[serde(with = "splitpath_record::since_v5")]
    pub added: BTreeMap<(Interval, TapId), TapCounters>,
    /// The rule sets that were in force, oldest first. A difference here alone makes no new version.
    pub rules_digests: Vec<Digest>,
    /// A difference here alone makes no new version.
    pub batches: Vec<BatchRange>,
    /// Sentences for readers, such as the retirement of a tap. A difference here alone makes no new version.
    pub notes: Vec<String>,
    /// The partial intervals that the coordinator decides anew for each version. They are not in `source_quality`.
    #[serde(skip)]
    pub derived_marks: BTreeSet<(Interval, TapId)>,
    /// Set if `totals` are from a version that sums some networks. Their cells are then only changes of that sum.
    #[serde(skip)]
    pub published_networks: Option<Arc<PublishedNetworks>>,
    /// Traffic and networks that the hour has in addition to `totals`. See [`Self::add_ended_intervals`].
    #[serde(skip)]
    pub ended_intervals: Option<Arc<EndedIntervals>>,
}

/// Why an hour must not be published.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckError {
    #[error(
        "tap {tap:?} counted {} bytes and {} packets in the interval at {}, but the rows hold {} bytes and {} packets",
        .counted.bytes, .counted.packets, format_time(.interval.start_ms()), .rows.bytes, .rows.packets
    )]
    Mismatch {
        tap: String,
        interval: Interval,
        counted: Box<TapCounters>,
        rows: Counters,
    },
    #[error("label {label:?} has a negative counter in the interval at {}: {counters:?}", format_time(.interval.start_ms()))]
    NegativeCell {
        label: String,
        interval: Interval,
        counters: Counters,
    },
    #[error("the interval at {} is outside the hour {}", format_time(.interval.start_ms()), format_time(*.hour_start_ms))]
    IntervalOutsideHour { interval: Interval, hour_start_ms: u64 },
    #[error("tap_names has no entry for tap {0}")]
    UnnamedTap(TapId),
}

impl HourContent {
    /// An hour without records.
    pub fn new(hour_start_ms: u64) -> Self {
        Self {
            hour_start_ms,
            ..Self::default()
        }
    }

    /// Adds `counters` to what `tap` counted in the interval that contains `time_ms`.
    pub fn add_tap_counters(&mut self, time_ms: u64, tap: TapId, counters: TapCounters) {
        *self
            .tap_counters
            .entry((Interval::from_time_ms(time_ms), tap))
            .or_default() += counters;
    }

    /// Removes the cells and defects of `tap` in the intervals that start in `time_ms`, and moves its counters there to
    /// `withdrawn`.
    pub fn withdraw_records(&mut self, tap: TapId, time_ms: &Range<u64>) {
        let is_withdrawn = |key: &(Interval, TapId)| key.1 == tap && time_ms.contains(&key.0.start_ms());
        self.merge_ended_intervals();
        self.totals.remove_cells(is_withdrawn);
        self.source_quality.retain(|key, _| !is_withdrawn(key));
        for (key, counters) in self.tap_counters.extract_if(.., |key, _| is_withdrawn(key)) {
            *self.withdrawn.entry(key).or_default() += counters;
        }
    }

    /// Checks that, for each tap and interval, the rows are non-negative and sum to the tap's own counters.
    pub fn check_tap_counters(&self) -> Result<(), CheckError> {
        self.list_checked_taps().map(drop)
    }

    /// Like `check_tap_counters`, and returns the taps with records, withdrawn records or a non-zero quality counter.
    pub(crate) fn list_checked_taps(&self) -> Result<BTreeSet<TapId>, CheckError> {
        let run_sums = self.sum_checked_runs()?;
        let active_taps = self.list_active_taps(&run_sums);
        let batch_taps = self.batches.iter().map(|range| &range.stream.tap);
        if let Some(&tap) = (active_taps.iter().chain(batch_taps)).find(|tap| !self.tap_names.contains_key(tap)) {
            return Err(CheckError::UnnamedTap(tap));
        }
        let mut row_sums: FxHashMap<_, _> = self
            .tap_counters
            .keys()
            .map(|key| (*key, Counters::default()))
            .collect();
        for ((interval, tap, _), sum) in run_sums {
            *row_sums.entry((interval, tap)).or_default() += sum;
        }
        for ((interval, tap), rows) in row_sums {
            if interval.hour_start_ms() != self.hour_start_ms {
                return Err(CheckError::IntervalOutsideHour {
                    interval,
                    hour_start_ms: self.hour_start_ms,
                });
            }
            let counted = self.tap_counters.get(&(interval, tap)).copied().unwrap_or_default();
            if (rows.bytes.unsigned_abs(), rows.packets.unsigned_abs()) != (counted.bytes, counted.packets) {
                return Err(CheckError::Mismatch {
                    tap: self.tap_names[&tap].clone(),
                    interval,
                    counted: counted.into(),
                    rows,
                });
            }
        }
        Ok(active_taps)
    }

    /// Adds to `label` what the rows lack of the tap counters, in the intervals that overlap `time_ms`.
    pub fn add_unlabelled_traffic(&mut self, time_ms: &Range<u64>, label: &str) {
        self.merge_ended_intervals();
        let intervals = Interval::from_time_ms(time_ms.start)..=Interval::from_time_ms(time_ms.end.saturating_sub(1));
        for (&(interval, tap), counted) in self
            .tap_counters
            .iter()
            .filter(|((interval, _), _)| intervals.contains(interval))
        {
            let cells = self
                .totals
                .iter_traffic()
                .filter(|(key, ..)| (key.interval, key.tap) == (interval, tap));
            let rows: Counters = cells.map(|(.., counters)| counters).sum();
            let missing = Counters {
                bytes: counted.bytes.cast_signed(),
                packets: counted.packets.cast_signed(),
                ..rows
            } - rows;
            let class = self.totals.intern_class(label, label);
            self.totals
                .add_traffic(interval.start_ms(), tap, Direction::Unknown, class, missing);
            self.totals
                .add_outcome(interval.start_ms(), tap, FlowOutcome::OneSided, missing);
        }
    }

    /// Returns the entries of `source_quality` that a version states.
    pub(crate) fn list_defects(&self) -> BTreeMap<(Interval, TapId), SourceQuality> {
        let mut defects =
            BTreeMap::from_iter((self.source_quality.iter()).map(|(key, sum)| (*key, sum.without_retractions())));
        for key in self.list_added_marks() {
            defects.entry(key).or_default().loss_marks = 1;
        }
        (defects.values_mut()).for_each(|sum| *sum = sum.without_unmarked_gaps());
        drop_defaults(&defects)
    }

    /// Returns the derived marks of the intervals that have no other loss.
    pub(crate) fn list_added_marks(&self) -> BTreeSet<(Interval, TapId)> {
        let has_loss = |key| {
            (self.source_quality.get(key))
                .is_some_and(|sum| sum.without_retractions().without_unmarked_gaps().has_loss())
        };
        self.derived_marks
            .iter()
            .filter(|key| !has_loss(*key))
            .copied()
            .collect()
    }

    fn list_active_taps(&self, run_sums: &BTreeMap<RunKey, Counters>) -> BTreeSet<TapId> {
        let mut taps = BTreeSet::from_iter(run_sums.keys().map(|key| key.1));
        taps.extend(self.totals.iter_outcomes().map(|(key, _)| key.tap));
        taps.extend(self.tap_counters.keys().map(|(_, tap)| tap));
        taps.extend(self.list_defects().keys().map(|(_, tap)| tap));
        taps.extend(drop_defaults(&self.withdrawn).keys().map(|(_, tap)| tap));
        taps
    }
}

/// Copies the entries of `map` whose value is not the default.
pub(crate) fn drop_defaults<K: Copy + Ord, V: Copy + Default + PartialEq>(map: &BTreeMap<K, V>) -> BTreeMap<K, V> {
    map.iter()
        .filter(|(_, value)| **value != V::default())
        .map(|(key, value)| (*key, *value))
        .collect()
}
