//! Signed, exact and mergeable traffic totals.

use std::collections::BTreeMap;

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use splitpath_record::{Direction, TapId};

use crate::cell::{CellKey, ClassId, ClassName, FlowOutcome, Interval, OutcomeKey};
use crate::codec::{DecodeError, decode_versioned, encode_versioned};
use crate::counters::Counters;
use crate::table::{CellTable, PackedTable, RunKey, get_run_key};

/// One small table per run, so that building, merging and sorting stay within the cache for any number of taps and hours.
type Runs = BTreeMap<RunKey, FxHashMap<ClassId, Counters>>;

/// Counter deltas by (interval, tap, direction, class) and by (interval, tap, outcome).
///
/// Equality and the encoding depend only on the non-zero sums, not on the order of additions.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    classes: IndexSet<ClassName, FxBuildHasher>,
    runs: Runs,
    outcomes: FxHashMap<OutcomeKey, Counters>,
}

impl Totals {
    /// Returns the identifier of (`label`, `application`) within these totals.
    pub fn intern_class(&mut self, label: &str, application: &str) -> ClassId {
        let name = ClassName { label: label.to_owned(), application: application.to_owned() };
        ClassId::from_index(self.classes.insert_full(name).0)
    }

    /// Adds `delta` to the traffic cell of the interval that contains `time_ms`.
    pub fn add_traffic(&mut self, time_ms: u64, tap: TapId, direction: Direction, class: ClassId, delta: Counters) {
        let run = self.runs.entry((Interval::from_time_ms(time_ms), tap, direction)).or_default();
        *run.entry(class).or_default() += delta;
    }

    /// Adds `delta` to the outcome cell of the interval that contains `time_ms`.
    pub fn add_outcome(&mut self, time_ms: u64, tap: TapId, outcome: FlowOutcome, delta: Counters) {
        let key = OutcomeKey { interval: Interval::from_time_ms(time_ms), tap, outcome };
        *self.outcomes.entry(key).or_default() += delta;
    }

    /// Adds every cell of `other`.
    pub fn merge(&mut self, other: &Totals) {
        let class_ids: Vec<ClassId> =
            other.classes.iter().map(|name| self.intern_class(&name.label, &name.application)).collect();
        for (&key, other_run) in &other.runs {
            let run = self.runs.entry(key).or_default();
            run.reserve(other_run.len().saturating_sub(run.len()));
            for (class, delta) in other_run {
                *run.entry(class_ids[class.index()]).or_default() += *delta;
            }
        }
        for (key, delta) in &other.outcomes {
            *self.outcomes.entry(*key).or_default() += *delta;
        }
    }

    /// Changes the sign of every cell.
    pub fn negate_cells(&mut self) {
        let traffic = self.runs.values_mut().flat_map(FxHashMap::values_mut);
        traffic.chain(self.outcomes.values_mut()).for_each(|counters| *counters = -*counters);
    }

    /// Removes the cells of each interval and tap for which `is_removed` holds.
    pub fn remove_cells(&mut self, is_removed: impl Fn(&(Interval, TapId)) -> bool) {
        self.runs.retain(|&(interval, tap, _), _| !is_removed(&(interval, tap)));
        self.outcomes.retain(|key, _| !is_removed(&(key.interval, key.tap)));
    }

    /// The non-zero traffic cells, in unspecified order.
    pub fn iter_traffic(&self) -> impl Iterator<Item = (CellKey, &ClassName, Counters)> {
        self.runs.iter().flat_map(move |(&(interval, tap, direction), run)| {
            run.iter().filter(|(_, counters)| !counters.is_zero()).map(move |(&class, counters)| {
                (CellKey { interval, tap, direction, class }, &self.classes[class.index()], *counters)
            })
        })
    }

    /// The non-zero outcome cells, in unspecified order.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = (OutcomeKey, Counters)> {
        self.outcomes.iter().filter(|(_, counters)| !counters.is_zero()).map(|(key, counters)| (*key, *counters))
    }

    /// Partitions the runs that have non-zero cells by the start of their hour, in milliseconds.
    pub fn split_by_hour(&self) -> BTreeMap<u64, Totals> {
        let mut hours = BTreeMap::new();
        let create_hour = || Totals { classes: self.classes.clone(), ..Totals::default() };
        for (&key, run) in self.runs.iter().filter(|(_, run)| !run.values().all(Counters::is_zero)) {
            hours.entry(key.0.hour_start_ms()).or_insert_with(create_hour).runs.insert(key, run.clone());
        }
        for (key, counters) in self.iter_outcomes() {
            hours.entry(key.interval.hour_start_ms()).or_insert_with(create_hour).outcomes.insert(key, counters);
        }
        hours
    }

    /// Canonical, versioned encoding: equal totals give equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(self)
    }

    /// Returns at least one encoding, each with at most `max_cell_count` traffic cells. They sum to these totals.
    pub fn encode_parts(&self, max_cell_count: usize) -> Vec<Vec<u8>> {
        if self.iter_traffic().count() <= max_cell_count {
            return vec![self.encode()];
        }
        let mut outcomes = self.outcomes.clone();
        let cells: Vec<_> = self.iter_traffic().map(|(key, _, counters)| (key, counters)).collect();
        let encode_part = |cells: &[(CellKey, Counters)]| {
            Self { classes: self.classes.clone(), runs: group_by_run(cells), outcomes: std::mem::take(&mut outcomes) }
                .encode()
        };
        cells.chunks(max_cell_count).map(encode_part).collect()
    }

    /// Inverse of [`Totals::encode`].
    pub fn decode(encoded: &[u8]) -> Result<Totals, DecodeError> {
        decode_versioned(encoded)
    }

    pub(crate) fn to_cell_table(&self) -> CellTable {
        let mut is_used = vec![false; self.classes.len()];
        for (key, ..) in self.iter_traffic() {
            is_used[key.class.index()] = true;
        }
        let mut used_indices: Vec<usize> = (0..self.classes.len()).filter(|&index| is_used[index]).collect();
        used_indices.sort_unstable_by_key(|&index| &self.classes[index]);
        let mut ranks = vec![0; self.classes.len()];
        for (rank, &index) in used_indices.iter().enumerate() {
            ranks[index] = rank;
        }
        let mut cells = Vec::with_capacity(self.runs.values().map(FxHashMap::len).sum());
        let mut sorted = Vec::new();
        for (&(interval, tap, direction), run) in &self.runs {
            let non_zero = run.iter().filter(|(_, counters)| !counters.is_zero());
            sorted.extend(non_zero.map(|(class, counters)| (ClassId::from_index(ranks[class.index()]), counters)));
            sorted.sort_unstable_by_key(|&(class, _)| class);
            cells.extend(
                sorted.drain(..).map(|(class, counters)| (CellKey { interval, tap, direction, class }, *counters)),
            );
        }
        CellTable { classes: used_indices.iter().map(|&index| self.classes[index].clone()).collect(), cells }
    }

    pub(crate) fn to_outcome_table(&self) -> Vec<(OutcomeKey, Counters)> {
        let mut outcomes: Vec<_> = self.iter_outcomes().collect();
        outcomes.sort_unstable_by_key(|(key, _)| *key);
        outcomes
    }

    pub(crate) fn from_tables(table: CellTable, outcomes: Vec<(OutcomeKey, Counters)>) -> Self {
        Self {
            classes: table.classes.into_iter().collect(),
            runs: group_by_run(&table.cells),
            outcomes: outcomes.into_iter().collect(),
        }
    }
}

fn group_by_run(cells: &[(CellKey, Counters)]) -> Runs {
    let mut runs = Runs::new();
    for cells in cells.chunk_by(|left, right| get_run_key(&left.0) == get_run_key(&right.0)) {
        let run = runs.entry(get_run_key(&cells[0].0)).or_default();
        run.extend(cells.iter().map(|(key, counters)| (key.class, *counters)));
    }
    runs
}

impl PartialEq for Totals {
    fn eq(&self, other: &Self) -> bool {
        self.to_cell_table() == other.to_cell_table() && self.to_outcome_table() == other.to_outcome_table()
    }
}

impl Eq for Totals {}

impl Serialize for Totals {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.to_cell_table().into_packed(), self.to_outcome_table()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Totals {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (table, outcomes): (PackedTable, _) = Deserialize::deserialize(deserializer)?;
        Ok(Self::from_tables(table.unpack_runs(|_| true).map_err(serde::de::Error::custom)?, outcomes))
    }
}
