//! Signed, exact and mergeable traffic totals.

use std::collections::BTreeMap;
use std::sync::Arc;

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use splitpath_record::{Direction, TapId, since_v5};

use crate::cell::{CellKey, ClassId, ClassName, FlowOutcome, Interval, OutcomeKey};
use crate::codec::{DecodeError, decode_versioned, encode_versioned};
use crate::counters::Counters;
use crate::run::{CellRun, RunAdder, TYPICAL_CELL_BYTES, iter_cells};
use crate::sparse::{SparseCells, SparseDimension};
use crate::table::{CountedTable, PackedTable, RunKey};

type Runs = FxHashMap<RunKey, CellRun>;

/// An upper bound of an encoded cell, whatever its counters are, and of the key of a run.
pub const MAX_CELL_BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedTotals {
    table: PackedTable,
    outcomes: Vec<(OutcomeKey, Counters)>,
    #[serde(with = "since_v5")]
    pub sparse: SparseCells,
}

/// Counter deltas by (interval, tap, direction, class), by (interval, tap, outcome), and by each sparse dimension.
///
/// Equality and the encoding depend only on the non-zero sums, not on the order of additions.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    classes: IndexSet<ClassName, FxBuildHasher>,
    runs: Runs,
    outcomes: FxHashMap<OutcomeKey, Counters>,
    pub(crate) sparse: SparseCells,
}

impl Totals {
    /// Returns the identifier of (`label`, `application`) within these totals.
    pub fn intern_class(&mut self, label: &str, application: &str) -> ClassId {
        let name = ClassName {
            label: label.to_owned(),
            application: application.to_owned(),
        };
        ClassId::from_index(self.classes.insert_full(name).0)
    }

    /// Adds `delta` to the traffic cell of the interval that contains `time_ms`.
    pub fn add_traffic(&mut self, time_ms: u64, tap: TapId, direction: Direction, class: ClassId, delta: Counters) {
        self.runs
            .entry((Interval::from_time_ms(time_ms), tap, direction))
            .or_default()
            .add_cell(class, delta);
    }

    /// A faster `add_traffic` for each of `cells`.
    pub fn add_link_traffic(&mut self, time_ms: u64, tap: TapId, direction: Direction, cells: &[(ClassId, Counters)]) {
        if !cells.is_empty() {
            let key = (Interval::from_time_ms(time_ms), tap, direction);
            self.runs.entry(key).or_default().add_cells(cells);
        }
    }

    /// Adds `delta` to the outcome cell of the interval that contains `time_ms`.
    pub fn add_outcome(&mut self, time_ms: u64, tap: TapId, outcome: FlowOutcome, delta: Counters) {
        let key = OutcomeKey {
            interval: Interval::from_time_ms(time_ms),
            tap,
            outcome,
        };
        *self.outcomes.entry(key).or_default() += delta;
    }

    /// Tells which values some of the traffic of `label` has in `dimension`. They must be known and strictly ascending.
    pub fn add_sparse_cells(
        &mut self,
        dimension: SparseDimension,
        (time_ms, tap, direction): (u64, TapId, Direction),
        label: &Arc<str>,
        cells: impl IntoIterator<Item = (u32, Counters)>,
    ) {
        let has_label = dimension.get_finest_dimensions().class > crate::ClassDetail::None;
        let label = if has_label { &**label } else { "" };
        let key = (Interval::from_time_ms(time_ms), tap, direction);
        self.sparse.add_cells((dimension, key), label, cells);
    }

    /// The non-zero cells of `dimension`, each with its label and value.
    pub fn iter_sparse_cells(&self, dimension: SparseDimension) -> impl Iterator<Item = (RunKey, &str, u32, Counters)> {
        let runs = self.sparse.iter_runs().filter(move |(key, ..)| key.0 == dimension);
        runs.flat_map(|((_, key), label, cells)| cells.map(move |(value, counters)| (key, label, value, counters)))
    }

    /// Returns the memory of the cells of the sparse dimensions.
    pub fn count_sparse_bytes(&self) -> usize {
        self.sparse.count_bytes(|_| true) + MAX_CELL_BYTES * self.sparse.run_count()
    }

    pub(crate) fn has_sparse_cells(&self) -> bool {
        self.sparse.iter_runs().next().is_some()
    }

    /// Adds every cell of `other`.
    pub fn merge(&mut self, other: &Totals) {
        self.sparse.merge(&other.sparse);
        let intern_name = |name| {
            self.classes
                .get_index_of(name)
                .unwrap_or_else(|| self.classes.insert_full(ClassName::clone(name)).0)
        };
        let class_ids: Vec<_> = other.classes.iter().map(intern_name).map(ClassId::from_index).collect();
        let is_renumbered = class_ids
            .iter()
            .enumerate()
            .any(|(index, class)| class.index() != index);
        let mut adder = RunAdder::default();
        for (&key, run) in &other.runs {
            self.runs
                .entry(key)
                .or_default()
                .add_run(run, is_renumbered.then_some(&class_ids), &mut adder);
        }
        for (key, delta) in &other.outcomes {
            *self.outcomes.entry(*key).or_default() += *delta;
        }
    }

    /// Sums the addends of the sparse cells, which every later encoding would otherwise do again. Changes no value.
    pub fn sum_sparse_addends(&mut self) {
        self.sparse.sum_runs();
    }

    /// Changes the sign of every cell.
    pub fn negate_cells(&mut self) {
        self.sparse.negate_cells();
        for run in self.runs.values_mut() {
            iter_cells(std::mem::take(run).as_addends()).for_each(|(class, counters)| run.add_cell(class, -counters));
        }
        self.outcomes.values_mut().for_each(|counters| *counters = -*counters);
    }

    /// Removes the cells of each interval and tap for which `is_removed` holds.
    pub fn remove_cells(&mut self, is_removed: impl Fn(&(Interval, TapId)) -> bool) {
        self.runs.retain(|&(interval, tap, _), _| !is_removed(&(interval, tap)));
        self.outcomes.retain(|key, _| !is_removed(&(key.interval, key.tap)));
        (self.sparse).take_runs(|&(_, (interval, tap, _))| is_removed(&(interval, tap)));
    }

    /// Removes and returns the traffic cells of the intervals before `end`, if they take at least `min_bytes`.
    pub fn take_traffic_before(&mut self, end: Interval, min_bytes: usize) -> Option<Totals> {
        let lengths = self
            .runs
            .iter()
            .filter(|(key, _)| key.0 < end)
            .map(|(_, run)| run.as_addends().len());
        let sparse_bytes = self.sparse.count_bytes(|(_, key)| key.0 < end);
        (lengths.sum::<usize>() + sparse_bytes >= min_bytes).then(|| {
            let runs = self.runs.extract_if(|key, _| key.0 < end).collect();
            Self {
                runs,
                sparse: self.sparse.take_runs(|(_, key)| key.0 < end),
                ..self.copy_classes()
            }
        })
    }

    fn copy_classes(&self) -> Self {
        Self {
            classes: self.classes.clone(),
            ..Self::default()
        }
    }

    /// The runs of traffic cells, in unspecified order.
    pub(crate) fn iter_runs(&self) -> impl Iterator<Item = (RunKey, &CellRun)> + Send {
        self.runs.iter().map(|(&key, run)| (key, run))
    }

    pub(crate) fn get_class(&self, class: ClassId) -> &ClassName {
        &self.classes[class.index()]
    }

    pub(crate) fn clear_traffic(&mut self) {
        (self.classes, self.runs) = Default::default();
    }

    /// The non-zero traffic cells, in unspecified order.
    pub fn iter_traffic(&self) -> impl Iterator<Item = (CellKey, &ClassName, Counters)> {
        let mut adder = RunAdder::default();
        self.runs.iter().flat_map(move |(&(interval, tap, direction), run)| {
            iter_cells(run.sum_cells(&mut adder)).map(move |(class, counters)| {
                (
                    CellKey {
                        interval,
                        tap,
                        direction,
                        class,
                    },
                    &self.classes[class.index()],
                    counters,
                )
            })
        })
    }

    /// The non-zero outcome cells, in unspecified order.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = (OutcomeKey, Counters)> {
        self.outcomes
            .iter()
            .filter(|(_, counters)| !counters.is_zero())
            .map(|(key, counters)| (*key, *counters))
    }

    /// Returns the start of the first hour that may have a cell.
    pub fn find_first_hour(&self) -> Option<u64> {
        let intervals = (self.runs.keys().map(|key| key.0)).chain(self.outcomes.keys().map(|key| key.interval));
        intervals
            .map(Interval::hour_start_ms)
            .chain(self.sparse.list_hours())
            .min()
    }

    /// Partitions the runs that have non-zero cells by the start of their hour, in milliseconds.
    pub fn split_by_hour(&self) -> BTreeMap<u64, Totals> {
        let mut hours = BTreeMap::new();
        let create_hour = || self.copy_classes();
        let mut adder = RunAdder::default();
        for (&key, run) in &self.runs {
            let run = run.to_summed(&mut adder);
            if !run.as_addends().is_empty() {
                hours
                    .entry(key.0.hour_start_ms())
                    .or_insert_with(create_hour)
                    .runs
                    .insert(key, run);
            }
        }
        for (key, counters) in self.iter_outcomes() {
            hours
                .entry(key.interval.hour_start_ms())
                .or_insert_with(create_hour)
                .outcomes
                .insert(key, counters);
        }
        for hour_start_ms in self.sparse.list_hours() {
            let sparse = self.sparse.copy_runs(|(_, key)| key.0.hour_start_ms() == hour_start_ms);
            if sparse.iter_runs().next().is_some() {
                hours.entry(hour_start_ms).or_insert_with(create_hour).sparse = sparse;
            }
        }
        hours
    }

    /// Canonical, versioned encoding: equal totals give equal bytes.
    pub fn encode(&self) -> Vec<u8> {
        encode_versioned(self)
    }

    /// Like [`Totals::encode`], with only the cells of the taps for which `is_selected` holds.
    pub fn encode_taps(&self, is_selected: impl Fn(TapId) -> bool) -> Vec<u8> {
        encode_versioned(&self.to_encoded(self.to_packed_table(&is_selected), is_selected))
    }

    /// `table` has the traffic of the taps for which `is_selected` holds.
    fn to_encoded(&self, table: PackedTable, is_selected: impl Fn(TapId) -> bool) -> EncodedTotals {
        let mut outcomes = self.to_outcome_table();
        outcomes.retain(|(key, _)| is_selected(key.tap));
        EncodedTotals {
            table,
            outcomes,
            sparse: self.sparse.select_runs(|(_, key)| is_selected(key.1)),
        }
    }

    /// Returns at least one encoding, each no larger than `max_cell_count` cells of [`MAX_CELL_BYTES`]. They sum to these totals.
    pub fn encode_parts(&self, max_cell_count: usize) -> Vec<Vec<u8>> {
        let counted = self.to_counted_table(|_| true, false);
        let (cell_count, table) = (counted.count_cells(), counted.table);
        if cell_count + self.count_sparse_bytes().div_ceil(MAX_CELL_BYTES) <= max_cell_count {
            return vec![encode_versioned(&self.to_encoded(table, |_| true))];
        }
        // Cells are usually far smaller than their bound, and dividing them costs more than encoding them.
        let max_bytes = max_cell_count * MAX_CELL_BYTES / 2;
        if cell_count * TYPICAL_CELL_BYTES + self.count_sparse_bytes() <= max_bytes {
            let encoded = encode_versioned(&self.to_encoded(table, |_| true));
            if encoded.len() <= max_bytes {
                return vec![encoded];
            }
        }
        let mut cells = self.iter_traffic();
        let mut outcomes = self.outcomes.clone();
        let encode_part = |_| {
            let mut part = Self {
                outcomes: std::mem::take(&mut outcomes),
                ..self.copy_classes()
            };
            for (key, _, counters) in cells.by_ref().take(max_cell_count) {
                part.add_traffic(key.interval.start_ms(), key.tap, key.direction, key.class, counters);
            }
            part.encode()
        };
        let sparse_parts = self.sparse.divide_cells(max_cell_count).into_iter();
        let sparse_parts = sparse_parts.map(|sparse| {
            Self {
                sparse,
                ..Self::default()
            }
            .encode()
        });
        let traffic_parts = (0..cell_count.div_ceil(max_cell_count).max(1)).map(encode_part);
        traffic_parts.chain(sparse_parts).collect()
    }

    /// Inverse of [`Totals::encode`].
    pub fn decode(encoded: &[u8]) -> Result<Totals, DecodeError> {
        decode_versioned(encoded)
    }

    /// Returns the traffic of the taps for which `is_selected` holds.
    fn to_packed_table(&self, is_selected: impl Fn(TapId) -> bool) -> PackedTable {
        self.to_counted_table(is_selected, false).table
    }

    /// Like `to_packed_table`. With `is_parallel`, it uses all threads of the caller's pool.
    pub(crate) fn to_counted_table(&self, is_selected: impl Fn(TapId) -> bool, is_parallel: bool) -> CountedTable {
        let names = Vec::from_iter(self.classes.iter().map(|name| (&*name.label, &*name.application)));
        let runs = self.runs.iter().filter(|(key, _)| is_selected(key.1));
        CountedTable::from_addends(
            &names,
            runs.map(|(&key, run)| (key, run.as_addends())).collect(),
            is_parallel,
        )
    }

    pub(crate) fn to_outcome_table(&self) -> Vec<(OutcomeKey, Counters)> {
        let mut outcomes: Vec<_> = self.iter_outcomes().collect();
        outcomes.sort_unstable_by_key(|(key, _)| *key);
        outcomes
    }

    pub(crate) fn from_tables(
        table: PackedTable,
        outcomes: Vec<(OutcomeKey, Counters)>,
        sparse: SparseCells,
    ) -> Result<Self, DecodeError> {
        let mut runs = Runs::default();
        let classes = table.into_runs(|key, run| drop(runs.insert(key, run)))?;
        Ok(Self {
            classes: classes.into_iter().collect(),
            runs,
            outcomes: outcomes.into_iter().collect(),
            sparse,
        })
    }
}

impl PartialEq for Totals {
    fn eq(&self, other: &Self) -> bool {
        self.to_packed_table(|_| true) == other.to_packed_table(|_| true)
            && self.to_outcome_table() == other.to_outcome_table()
            && self.sparse == other.sparse
    }
}

impl Eq for Totals {}

impl Serialize for Totals {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_encoded(self.to_packed_table(|_| true), |_| true)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Totals {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedTotals {
            table,
            outcomes,
            sparse,
        } = Deserialize::deserialize(deserializer)?;
        Self::from_tables(table, outcomes, sparse).map_err(serde::de::Error::custom)
    }
}
