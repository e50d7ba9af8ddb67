//! The cells of one sparse dimension by the rank of their value, from which its sections are encoded.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::section::UnlistedValues;
use super::{SparseCells, SparseSection, UNKNOWN_VALUE, UNLISTED_VALUE};
use crate::parallel::{create_states, map_in_parallel};
use crate::rollup::project_run_key;
use crate::run::{RunAdder, iter_cells, push_cell, take_cell};
use crate::table::{CellTable, RunKey};
use crate::{ClassDetail, ClassId, Counters, Dimensions, encode_versioned};

/// The indexes of `UNKNOWN_VALUE` and `UNLISTED_VALUE` in a section's values. The listed values follow them.
const UNKNOWN_INDEX: usize = 0;
const UNLISTED_INDEX: usize = 1;
const FIRST_LISTED_INDEX: usize = 2;

/// The values of an hour by descending bytes, with their bytes.
pub(super) type Ranking = [(u32, i128)];

/// Divides all traffic among value indexes. Each run has one cell for each of its indexes, in ascending order.
#[derive(Clone)]
pub(super) struct IndexedTable<'a> {
    runs: BTreeMap<(RunKey, &'a str), Vec<u8>>,
    level: Dimensions,
    listed_count: usize,
    /// False if cells were left out. That happens only where those of different versions were combined after a loss of data.
    pub is_complete: bool,
}

fn project_key((key, label): (RunKey, &str), level: Dimensions) -> (RunKey, &str) {
    let label = if level.class == ClassDetail::None { "" } else { label };
    (project_run_key(key, level), label)
}

/// Returns the cells of the run `encoded` that precede and follow the one of `index`.
fn split_around_cell(encoded: &[u8], index: usize) -> [&[u8]; 2] {
    let mut remaining = encoded;
    loop {
        let offset = encoded.len() - remaining.len();
        match (!remaining.is_empty()).then(|| take_cell(&mut remaining)).flatten() {
            Some((other, _)) if other.index() < index => {}
            Some((other, _)) if other.index() == index => return [&encoded[..offset], remaining],
            _ => return [encoded, &[]],
        }
    }
}

impl<'a> IndexedTable<'a> {
    /// Sums `addends` over the dimensions that `level` lacks. A run that is negative or exceeds its `traffic` is left out,
    /// so its traffic is unknown. Unless `keeps_unlisted`, so is that of cells that have `UNLISTED_VALUE`.
    pub fn new(
        traffic: &'a CellTable,
        level: Dimensions,
        addends: &[&SparseCells],
        listed: &Ranking,
        keeps_unlisted: bool,
    ) -> Self {
        let mut indexes = FxHashMap::from_iter(listed.iter().map(|&(value, _)| value).zip(FIRST_LISTED_INDEX..));
        indexes.extend((!keeps_unlisted).then_some((UNLISTED_VALUE, UNKNOWN_INDEX)));
        let mut totals = BTreeMap::<_, Counters>::new();
        for (key, counters) in &traffic.cells {
            let label = traffic.classes[key.class.index()].label.as_str();
            *totals
                .entry(project_key(((key.interval, key.tap, key.direction), label), level))
                .or_default() += *counters;
        }
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for ((_, key), label, run) in addends.iter().flat_map(|cells| cells.iter_runs()) {
            runs.entry(project_key((key, label), level)).or_default().push(run);
        }
        let groups = Vec::from_iter((totals.into_iter()).map(|(key, total)| (key, total, runs.remove(&key))));
        let size_bytes = addends.iter().map(|cells| cells.count_bytes(|_| true)).sum();
        let mut states = create_states::<(RunAdder, bool)>(size_bytes);
        let indexed = map_in_parallel(
            &mut states,
            groups.into_iter(),
            |(adder, has_left_out), (key, total, runs)| {
                let mut unknown = total;
                for run in runs.into_iter().flatten() {
                    for (value, counters) in run {
                        let index = indexes.get(&value).copied().unwrap_or(UNLISTED_INDEX);
                        adder.add_cell(ClassId::from_index(index), counters);
                        unknown += -counters;
                    }
                }
                adder.add_cell(ClassId::from_index(UNKNOWN_INDEX), unknown);
                let (mut encoded, mut is_negative) = (Vec::new(), false);
                adder.drain_cells(|index, counters| {
                    is_negative |= counters.is_negative();
                    push_cell(&mut encoded, index, counters);
                });
                if is_negative {
                    encoded.clear();
                    push_cell(&mut encoded, ClassId::from_index(UNKNOWN_INDEX), total);
                }
                *has_left_out |= is_negative;
                (key, encoded)
            },
        );
        // Addends can cancel each other, and leave no traffic.
        let has_zero_sum = |runs: Vec<_>| {
            runs.into_iter()
                .flatten()
                .map(|(_, cell)| cell)
                .sum::<Counters>()
                .is_zero()
        };
        Self {
            runs: indexed.into_iter().collect(),
            level,
            listed_count: listed.len(),
            is_complete: states.iter().all(|(_, has_left_out)| !has_left_out) && runs.into_values().all(has_zero_sum),
        }
    }

    fn count_bytes(&self) -> usize {
        self.runs.values().map(Vec::len).sum()
    }

    /// Sums over the dimensions that `level` lacks, and lists only the first `listed_count` values.
    pub fn project_to(&self, level: Dimensions, listed_count: usize) -> Cow<'_, Self> {
        if (level, listed_count) == (self.level, self.listed_count) {
            return Cow::Borrowed(self);
        }
        let mut addends = BTreeMap::<_, Vec<&[u8]>>::new();
        for (&key, encoded) in &self.runs {
            addends.entry(project_key(key, level)).or_default().push(encoded);
        }
        let sum_addends = |adder: &mut RunAdder, (key, addends): (_, Vec<&[u8]>)| {
            for (index, counters) in addends.into_iter().flat_map(iter_cells) {
                let is_kept = index.index() < FIRST_LISTED_INDEX + listed_count;
                let index = if is_kept { index.index() } else { UNLISTED_INDEX };
                adder.add_cell(ClassId::from_index(index), counters);
            }
            let mut encoded = Vec::new();
            adder.drain_cells(|index, counters| push_cell(&mut encoded, index, counters));
            (key, encoded)
        };
        let runs = map_in_parallel(&mut create_states(self.count_bytes()), addends.into_iter(), sum_addends);
        Cow::Owned(Self {
            runs: runs.into_iter().collect(),
            level,
            listed_count,
            is_complete: self.is_complete,
        })
    }

    /// Returns the number of cells of each index, by label.
    fn count_cells(&self) -> BTreeMap<&'a str, Vec<usize>> {
        let mut states = create_states::<BTreeMap<&str, Vec<usize>>>(self.count_bytes());
        let create_counts = || vec![0; FIRST_LISTED_INDEX + self.listed_count];
        map_in_parallel(&mut states, self.runs.iter(), |cell_counts, (&(_, label), encoded)| {
            let counts = cell_counts.entry(label).or_insert_with(create_counts);
            iter_cells(encoded).for_each(|(index, _)| counts[index.index()] += 1);
        });
        let mut cell_counts = states.remove(0);
        for (label, counts) in states.into_iter().flatten() {
            let sums = cell_counts.entry(label).or_insert_with(create_counts);
            sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
        }
        cell_counts
    }

    /// `unlisted` is stored if a cell has unlisted traffic. The implied value of a label is the one with the most cells.
    pub fn encode_section(&self, ranking: &Ranking, unlisted: UnlistedValues) -> Vec<u8> {
        let cell_counts = self.count_cells();
        let find_implied = |counts: &[usize]| (0..counts.len()).min_by_key(|&index| Reverse(counts[index]));
        let labels = Vec::from_iter((cell_counts.iter()).map(|(label, counts)| {
            let implied_index = find_implied(counts).expect("there are two special values");
            ((*label).to_owned(), implied_index as u32)
        }));
        let (mut runs, mut pieces) = (Vec::new(), Vec::new());
        for (&((interval, tap, direction), label), encoded) in &self.runs {
            let label_index = labels.partition_point(|(other, _)| other.as_str() < label);
            let [before, after] = split_around_cell(encoded, labels[label_index].1 as usize);
            pieces.extend([before, after]);
            let (interval_index, length) = (interval.get_index_in_hour() as u8, before.len() + after.len());
            runs.extend((length > 0).then_some((interval_index, tap, direction, label_index as u32, length)));
        }
        let listed_values = ranking[..self.listed_count].iter().map(|&(value, _)| value);
        encode_versioned(&SparseSection {
            values: [UNKNOWN_VALUE, UNLISTED_VALUE]
                .into_iter()
                .chain(listed_values)
                .collect(),
            unlisted: (cell_counts.values().any(|counts| counts[UNLISTED_INDEX] > 0)).then_some(unlisted),
            labels,
            runs,
            cells: pieces.concat().into(),
        })
    }
}
