//! Signed, exact counters for every value of the sparse dimensions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::SparseDimension;
use crate::run::{iter_cells, push_cell, take_cell};
use crate::table::RunKey;
use crate::{ClassId, Counters};

/// The label is empty if the dimension has none.
pub(crate) type SparseKey = (SparseDimension, RunKey, Arc<str>);

/// Addends, each with non-zero cells in ascending order of value. A cell stores the distance to the previous value.
/// Each addend is under half as long as the one before it, so a cell is rewritten only a few times.
#[derive(Clone, Debug, Default)]
struct ValueRun(Vec<Bytes>);

fn encode_values(cells: impl IntoIterator<Item = (u32, Counters)>) -> Bytes {
    let mut encoded = Vec::new();
    let mut previous_value = 0;
    for (value, counters) in cells.into_iter().filter(|(_, counters)| !counters.is_zero()) {
        let distance = value.checked_sub(previous_value).expect("the values ascend");
        push_cell(&mut encoded, ClassId::from_index(distance as usize), counters);
        previous_value = value;
    }
    encoded.into_boxed_slice().into()
}

fn iter_values(encoded: Bytes) -> impl Iterator<Item = (u32, Counters)> {
    let mut value = 0;
    iter_cells(encoded).map(move |(distance, counters)| {
        value += distance.index() as u32;
        (value, counters)
    })
}

fn is_valid_addend(mut encoded: &[u8]) -> bool {
    let mut value = 0u32;
    while !encoded.is_empty() {
        let cell = take_cell(&mut encoded).filter(|(distance, counters)| distance.index() > 0 && !counters.is_zero());
        match cell.and_then(|(distance, _)| value.checked_add(distance.index() as u32)) {
            Some(next_value) => value = next_value,
            None => return false,
        }
    }
    true
}

fn sum_addends(left: Bytes, right: Bytes) -> Bytes {
    let [mut left, mut right] = [left, right].map(|encoded| iter_values(encoded).peekable());
    encode_values(std::iter::from_fn(|| {
        let get_value = |cell: Option<&(u32, Counters)>| cell.map_or(u64::MAX, |cell| cell.0.into());
        match get_value(left.peek()).cmp(&get_value(right.peek())) {
            std::cmp::Ordering::Less => left.next(),
            std::cmp::Ordering::Greater => right.next(),
            std::cmp::Ordering::Equal => {
                let (value, mut counters) = left.next()?;
                counters += right.next()?.1;
                Some((value, counters))
            }
        }
    }))
}

impl ValueRun {
    fn push_addend(&mut self, mut addend: Bytes) {
        while let Some(last) = self.0.pop_if(|last| last.len() <= 2 * addend.len()) {
            addend = sum_addends(last, addend);
        }
        self.0.extend(Some(addend).filter(|addend| !addend.is_empty()));
    }

    fn sum_cells(&self) -> Bytes {
        self.0.iter().rev().cloned().reduce(sum_addends).unwrap_or_default()
    }
}

/// Equality and the encoding depend only on the non-zero sums.
#[derive(Clone, Debug, Default)]
pub(crate) struct SparseCells(BTreeMap<SparseKey, ValueRun>);

/// The labels, and each run with the index of its label.
type EncodedCells = (Vec<Arc<str>>, Vec<(SparseDimension, RunKey, usize, Bytes)>);

impl SparseCells {
    /// The values of `cells` must be positive and strictly ascending.
    pub fn add_cells(&mut self, key: SparseKey, cells: impl IntoIterator<Item = (u32, Counters)>) {
        self.add_addend(key, encode_values(cells));
    }

    fn add_addend(&mut self, key: SparseKey, addend: Bytes) {
        let run = self.0.entry(key.clone()).or_default();
        run.push_addend(addend);
        if run.0.is_empty() {
            self.0.remove(&key);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (key, run) in &other.0 {
            run.0
                .iter()
                .for_each(|addend| self.add_addend(key.clone(), addend.clone()));
        }
    }

    pub fn negate_cells(&mut self) {
        for addend in self.0.values_mut().flat_map(|run| &mut run.0) {
            *addend = encode_values(iter_values(addend.clone()).map(|(value, counters)| (value, -counters)));
        }
    }

    /// Removes and returns the runs that `is_selected`.
    pub fn take_runs(&mut self, is_selected: impl Fn(&SparseKey) -> bool) -> Self {
        Self(self.0.extract_if(.., |key, _| is_selected(key)).collect())
    }

    /// Returns the non-zero runs that `is_selected`, each summed.
    pub fn select_runs(&self, is_selected: impl Fn(&SparseKey) -> bool) -> Self {
        let runs = self.0.iter().filter(|(key, _)| is_selected(key));
        let sums = runs.map(|(key, run)| (key.clone(), ValueRun(vec![run.sum_cells()])));
        Self(sums.filter(|(_, run)| !run.0[0].is_empty()).collect())
    }

    /// Returns the size of the addends of the runs that `is_selected`.
    pub fn count_bytes(&self, is_selected: impl Fn(&SparseKey) -> bool) -> usize {
        let runs = self.0.iter().filter(|(key, _)| is_selected(key));
        runs.flat_map(|(_, run)| &run.0).map(Bytes::len).sum()
    }

    pub fn run_count(&self) -> usize {
        self.0.len()
    }

    pub fn list_hours(&self) -> BTreeSet<u64> {
        self.0.keys().map(|(_, key, _)| key.0.hour_start_ms()).collect()
    }

    /// Returns each run with its non-zero cells, in ascending order of value.
    pub fn iter_runs(&self) -> impl Iterator<Item = (&SparseKey, impl Iterator<Item = (u32, Counters)>)> {
        self.0.iter().map(|(key, run)| (key, iter_values(run.sum_cells())))
    }

    /// Returns parts that sum to these cells. Each has at most `max_cell_count` cells and runs together.
    pub fn divide_cells(&self, max_cell_count: usize) -> Vec<Self> {
        let mut parts = Vec::<Self>::new();
        let mut free_count = 0;
        for (key, cells) in self.iter_runs() {
            let mut cells = cells.peekable();
            while cells.peek().is_some() {
                if free_count <= 1 {
                    parts.push(Self::default());
                    free_count = max_cell_count.max(2);
                }
                free_count -= 1;
                let taken = cells.by_ref().take(free_count).inspect(|_| free_count -= 1);
                parts.last_mut().expect("there is a part").add_cells(key.clone(), taken);
            }
        }
        parts
    }

    fn to_encoded(&self) -> EncodedCells {
        let runs = self.select_runs(|_| true).0;
        let labels = Vec::from_iter(BTreeSet::from_iter(runs.keys().map(|key| key.2.clone())));
        let encode_run = |((dimension, key, label), run): (SparseKey, ValueRun)| {
            let label_index = labels.binary_search(&label).expect("the label was collected");
            (dimension, key, label_index, run.sum_cells())
        };
        let runs = runs.into_iter().map(encode_run).collect();
        (labels, runs)
    }
}

impl PartialEq for SparseCells {
    fn eq(&self, other: &Self) -> bool {
        self.to_encoded() == other.to_encoded()
    }
}

impl Serialize for SparseCells {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_encoded().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SparseCells {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (labels, runs) = EncodedCells::deserialize(deserializer)?;
        let mut cells = Self::default();
        for (dimension, key, label_index, addend) in runs {
            let label = labels.get(label_index).filter(|_| is_valid_addend(&addend));
            let label =
                label.ok_or_else(|| serde::de::Error::custom("a run has an invalid cell or an unknown label"))?;
            cells.add_addend((dimension, key, label.clone()), addend);
        }
        Ok(cells)
    }
}
