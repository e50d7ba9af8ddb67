//! Signed, exact counters for every value of the sparse dimensions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::SparseDimension;
use super::value_run::{Addend, ValueRun, encode_values, is_valid_addend, iter_values};
use crate::Counters;
use crate::table::RunKey;

pub(crate) type SparseKey = (SparseDimension, RunKey);

/// The runs that differ only in their label.
#[derive(Clone, Debug, Default)]
struct RunGroup {
    /// No run is empty. Each has the index of its label, and those strictly ascend.
    runs: Vec<(usize, ValueRun)>,
    /// The size of the addends of `runs`.
    byte_count: usize,
}

impl RunGroup {
    /// Sums the runs that have the same label.
    fn from_runs(mut runs: Vec<(usize, ValueRun)>) -> Self {
        runs.sort_by_key(|&(label_index, _)| label_index);
        runs.dedup_by(|(label_index, run), (previous_index, previous)| {
            let is_same_label = label_index == previous_index;
            if is_same_label {
                previous.add_run(run);
            }
            is_same_label
        });
        runs.retain(|(_, run)| !run.is_empty());
        let byte_count = runs.iter().map(|(_, run)| run.count_bytes()).sum();
        Self { runs, byte_count }
    }

    fn add_run(&mut self, label_index: usize, added: ValueRun) {
        match self.runs.binary_search_by_key(&label_index, |&(index, _)| index) {
            Ok(index) => {
                let (_, run) = &mut self.runs[index];
                self.byte_count -= run.count_bytes();
                run.add_run(&added);
                self.byte_count += run.count_bytes();
                if run.is_empty() {
                    self.runs.remove(index);
                }
            }
            Err(_) if added.is_empty() => {}
            Err(index) => {
                self.byte_count += added.count_bytes();
                self.runs.insert(index, (label_index, added));
            }
        }
    }
}

/// Equality and the encoding depend only on the non-zero sums.
#[derive(Clone, Debug, Default)]
pub(crate) struct SparseCells {
    /// The label of a run is empty if its dimension has none.
    labels: Arc<IndexSet<Arc<str>, FxBuildHasher>>,
    /// No group is empty.
    groups: BTreeMap<SparseKey, RunGroup>,
}

/// The labels, and each run with the index of its label.
type EncodedCells = (Vec<Arc<str>>, Vec<(SparseDimension, RunKey, usize, Addend)>);

impl SparseCells {
    /// The values of `cells` must be positive and strictly ascending.
    pub fn add_cells(&mut self, key: SparseKey, label: &str, cells: impl IntoIterator<Item = (u32, Counters)>) {
        let label_index = self.intern_label(label);
        let run = ValueRun::from_addend(encode_values(cells));
        self.update_group(key, |group| group.add_run(label_index, run));
    }

    fn intern_label(&mut self, label: &str) -> usize {
        (self.labels.get_index_of(label)).unwrap_or_else(|| Arc::make_mut(&mut self.labels).insert_full(label.into()).0)
    }

    fn update_group(&mut self, key: SparseKey, update: impl FnOnce(&mut RunGroup)) {
        let group = self.groups.entry(key).or_default();
        update(group);
        if group.runs.is_empty() {
            self.groups.remove(&key);
        }
    }

    fn add_runs(&mut self, key: SparseKey, added: Vec<(usize, ValueRun)>) {
        self.update_group(key, |group| {
            let mut runs = std::mem::take(&mut group.runs);
            runs.reserve_exact(added.len());
            runs.extend(added);
            *group = RunGroup::from_runs(runs);
        });
    }

    pub fn merge(&mut self, other: &Self) {
        if self.groups.is_empty() {
            return self.clone_from(other);
        }
        let mut label_indexes = vec![None; other.labels.len()];
        for (&key, group) in &other.groups {
            let runs = Vec::from_iter(group.runs.iter().map(|&(index, ref run)| {
                let own_index = label_indexes[index].get_or_insert_with(|| self.intern_label(&other.labels[index]));
                (*own_index, run.clone())
            }));
            self.add_runs(key, runs);
        }
    }

    pub fn negate_cells(&mut self) {
        for group in self.groups.values_mut() {
            group.runs.iter_mut().for_each(|(_, run)| run.negate_cells());
            *group = RunGroup::from_runs(std::mem::take(&mut group.runs));
        }
    }

    /// Removes and returns the runs that `is_selected`.
    pub fn take_runs(&mut self, is_selected: impl Fn(&SparseKey) -> bool) -> Self {
        Self {
            labels: self.labels.clone(),
            groups: self.groups.extract_if(.., |key, _| is_selected(key)).collect(),
        }
    }

    /// Returns the runs that `is_selected`. They share their addends with these.
    pub fn copy_runs(&self, is_selected: impl Fn(&SparseKey) -> bool) -> Self {
        let groups = self.groups.iter().filter(|(key, _)| is_selected(key));
        Self {
            labels: self.labels.clone(),
            groups: groups.map(|(&key, group)| (key, group.clone())).collect(),
        }
    }

    /// Replaces the addends of each run by their sum.
    pub fn sum_runs(&mut self) {
        self.groups.retain(|_, group| {
            if !group.runs.iter().all(|(_, run)| run.is_summed()) {
                (group.runs.iter_mut()).for_each(|(_, run)| *run = ValueRun::from_addend(run.sum_cells()));
                *group = RunGroup::from_runs(std::mem::take(&mut group.runs));
            }
            !group.runs.is_empty()
        });
    }

    /// Returns the non-zero runs that `is_selected`, each summed.
    pub fn select_runs(&self, is_selected: impl Fn(&SparseKey) -> bool) -> Self {
        let mut selected = self.copy_runs(is_selected);
        selected.sum_runs();
        selected
    }

    /// Returns the size of the addends of the runs that `is_selected`.
    pub fn count_bytes(&self, is_selected: impl Fn(&SparseKey) -> bool) -> usize {
        let groups = self.groups.iter().filter(|(key, _)| is_selected(key));
        groups.map(|(_, group)| group.byte_count).sum()
    }

    pub fn run_count(&self) -> usize {
        self.groups.values().map(|group| group.runs.len()).sum()
    }

    pub fn list_hours(&self) -> BTreeSet<u64> {
        self.groups.keys().map(|(_, key)| key.0.hour_start_ms()).collect()
    }

    /// Returns the indexes of `labels` in alphabetical order.
    fn sort_labels(&self) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.labels.len());
        indexes.sort_unstable_by_key(|&index| &self.labels[index]);
        indexes
    }

    /// Returns each non-zero sum with the index of its label, ordered by key and then like `sorted_labels`.
    fn iter_sums(&self, sorted_labels: &[usize]) -> impl Iterator<Item = (SparseKey, usize, Addend)> + use<'_> {
        let mut ranks = vec![0; sorted_labels.len()];
        (sorted_labels.iter().enumerate()).for_each(|(rank, &index)| ranks[index] = rank);
        let sums = self.groups.iter().flat_map(move |(&key, group)| {
            let mut runs = Vec::from_iter(&group.runs);
            runs.sort_unstable_by_key(|(index, _)| ranks[*index]);
            runs.into_iter().map(move |(index, run)| (key, *index, run.sum_cells()))
        });
        sums.filter(|(.., sum)| !sum.is_empty())
    }

    /// Returns each non-zero run with its label, and with its non-zero cells in ascending order of value.
    pub fn iter_runs(&self) -> impl Iterator<Item = (SparseKey, &str, impl Iterator<Item = (u32, Counters)>)> {
        (self.iter_sums(&self.sort_labels())).map(|(key, index, sum)| (key, &*self.labels[index], iter_values(sum)))
    }

    /// Returns parts that sum to these cells. Each has at most `max_cell_count` cells and runs together.
    pub fn divide_cells(&self, max_cell_count: usize) -> Vec<Self> {
        let mut parts = Vec::<Self>::new();
        let mut free_count = 0;
        for (key, label, cells) in self.iter_runs() {
            let mut cells = cells.peekable();
            while cells.peek().is_some() {
                if free_count <= 1 {
                    parts.push(Self::default());
                    free_count = max_cell_count.max(2);
                }
                free_count -= 1;
                let taken = cells.by_ref().take(free_count).inspect(|_| free_count -= 1);
                parts.last_mut().expect("there is a part").add_cells(key, label, taken);
            }
        }
        parts
    }

    fn to_encoded(&self) -> EncodedCells {
        let sorted_labels = self.sort_labels();
        let mut runs = Vec::with_capacity(self.run_count());
        let mut encoded_indexes = vec![None; self.labels.len()];
        for ((dimension, key), label_index, sum) in self.iter_sums(&sorted_labels) {
            encoded_indexes[label_index] = Some(0);
            runs.push((dimension, key, label_index, sum));
        }
        let mut labels = Vec::new();
        for label_index in sorted_labels {
            if let Some(encoded_index) = &mut encoded_indexes[label_index] {
                *encoded_index = labels.len();
                labels.push(self.labels[label_index].clone());
            }
        }
        for (_, _, label_index, _) in &mut runs {
            *label_index = encoded_indexes[*label_index].expect("the label has a run");
        }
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
        let label_indexes = Vec::from_iter(labels.iter().map(|label| cells.intern_label(label)));
        for group in runs.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            let mut added = Vec::with_capacity(group.len());
            for (_, _, label_index, addend) in group {
                let Some(&index) = label_indexes.get(*label_index).filter(|_| is_valid_addend(addend)) else {
                    return Err(serde::de::Error::custom(
                        "a run has an invalid cell or an unknown label",
                    ));
                };
                added.push((index, ValueRun::from_addend(addend.clone())));
            }
            cells.add_runs((group[0].0, group[0].1), added);
        }
        Ok(cells)
    }
}
