//! Signed, exact and mergeable traffic totals.

use std::collections::BTreeMap;

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use splitpath_record::{Direction, TapId};

use crate::cell::{CellKey, ClassId, ClassName, FlowOutcome, Interval, OutcomeKey};
use crate::codec::{DecodeError, decode_versioned, encode_versioned};
use crate::counters::Counters;
use crate::table::{CellTable, PackedTable};

/// Counter deltas by (interval, tap, direction, class) and by (interval, tap, outcome).
///
/// Equality and the encoding depend only on the non-zero sums, not on the order of additions.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    classes: IndexSet<ClassName, FxBuildHasher>,
    /// One table per interval, so that the totals of many hours are built, merged and sorted within the cache.
    cells: BTreeMap<Interval, FxHashMap<CellKey, Counters>>,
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
        let key = CellKey { interval: Interval::from_time_ms(time_ms), tap, direction, class };
        *self.cells.entry(key.interval).or_default().entry(key).or_default() += delta;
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
        for (&interval, other_cells) in &other.cells {
            let cells = self.cells.entry(interval).or_default();
            cells.reserve(other_cells.len().saturating_sub(cells.len()));
            for (key, delta) in other_cells {
                *cells.entry(CellKey { class: class_ids[key.class.index()], ..*key }).or_default() += *delta;
            }
        }
        for (key, delta) in &other.outcomes {
            *self.outcomes.entry(*key).or_default() += *delta;
        }
    }

    /// Whether every cell is zero.
    pub fn is_empty(&self) -> bool {
        self.iter_traffic().next().is_none() && self.iter_outcomes().next().is_none()
    }

    /// The non-zero traffic cells, in unspecified order.
    pub fn iter_traffic(&self) -> impl Iterator<Item = (CellKey, &ClassName, Counters)> {
        let cells = self.cells.values().flatten().filter(|(_, counters)| !counters.is_zero());
        cells.map(|(key, counters)| (*key, &self.classes[key.class.index()], *counters))
    }

    /// The non-zero outcome cells, in unspecified order.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = (OutcomeKey, Counters)> {
        self.outcomes.iter().filter(|(_, counters)| !counters.is_zero()).map(|(key, counters)| (*key, *counters))
    }

    /// Partitions the intervals that have non-zero cells by the start of their hour, in milliseconds.
    pub fn split_by_hour(&self) -> BTreeMap<u64, Totals> {
        let mut hours = BTreeMap::new();
        let create_hour = || Totals { classes: self.classes.clone(), ..Totals::default() };
        for (&interval, cells) in self.cells.iter().filter(|(_, cells)| !cells.values().all(Counters::is_zero)) {
            hours.entry(interval.hour_start_ms()).or_insert_with(create_hour).cells.insert(interval, cells.clone());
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
            Self {
                classes: self.classes.clone(),
                cells: group_by_interval(cells),
                outcomes: std::mem::take(&mut outcomes),
            }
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
        let mut cells = Vec::with_capacity(self.cells.values().map(FxHashMap::len).sum());
        let mut sorted = Vec::new();
        let pack_key =
            |key: &CellKey| u64::from(key.tap) << 40 | (key.direction as u64) << 32 | ranks[key.class.index()] as u64;
        for interval_cells in self.cells.values() {
            sorted.extend(interval_cells.iter().filter(|cell| !cell.1.is_zero()).map(|cell| (pack_key(cell.0), cell)));
            sorted.sort_unstable_by_key(|&(packed_key, _)| packed_key);
            cells.extend(sorted.drain(..).map(|(_, (key, counters))| {
                (CellKey { class: ClassId::from_index(ranks[key.class.index()]), ..*key }, *counters)
            }));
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
            cells: group_by_interval(&table.cells),
            outcomes: outcomes.into_iter().collect(),
        }
    }
}

fn group_by_interval(cells: &[(CellKey, Counters)]) -> BTreeMap<Interval, FxHashMap<CellKey, Counters>> {
    let mut intervals = BTreeMap::<_, FxHashMap<_, _>>::new();
    for cells in cells.chunk_by(|left, right| left.0.interval == right.0.interval) {
        intervals.entry(cells[0].0.interval).or_default().extend(cells.iter().copied());
    }
    intervals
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
