//! Reduces the networks of an hour's ended intervals to what the hour's sections will probably need.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::indexed::Ranking;
use super::listing::{ValueSums, rank_values, sum_values};
use super::{SparseCells, SparseDimension, UNLISTED_VALUE};
use crate::rollup::project_run_key;
use crate::run::RunAdder;
use crate::{ClassId, Counters};

const DIMENSION: SparseDimension = SparseDimension::RemoteAs;
/// This many networks beyond those that the finest level lists keep their cells, since their rank can still rise.
const SPARE_COUNT: usize = 96;

pub(crate) struct EndedNetworks {
    pub cells: SparseCells,
    pub(super) sums: ValueSums,
    /// The networks that have their own cells in `levels[0]`.
    candidates: FxHashSet<u32>,
    /// `cells` with one network that is no candidate in place of all those, and `cells` summed to the second level.
    levels: [SparseCells; 2],
}

impl EndedNetworks {
    /// Removes the networks from `all_cells`.
    pub fn take_from(all_cells: &mut SparseCells) -> Self {
        let cells = all_cells.take_runs(|key| key.0 == DIMENSION).select_runs(|_| true);
        let definition = DIMENSION.get_definition();
        let mut sums = ValueSums::default();
        sum_values(&cells, &mut sums);
        let ranking = rank_values(&sums);
        let (candidates, others) = ranking.split_at(ranking.len().min(definition.levels[0].1 + SPARE_COUNT));
        let candidates = FxHashSet::from_iter(candidates.iter().map(|&(value, _)| value));

        let mut values = Vec::from_iter(sums.keys().copied());
        values.sort_unstable();
        let find_index = |value| ClassId::from_index(values.partition_point(|&other| other < value));
        let index_value = |&value: &u32| {
            let is_kept = value == UNLISTED_VALUE || candidates.contains(&value);
            let finest_value = if is_kept { value } else { others[0].0 };
            (value, [finest_value, value].map(find_index))
        };
        let indexes = FxHashMap::from_iter(values.iter().map(index_value));
        let drain_values = |adder: &mut RunAdder| {
            let mut drained = Vec::<(u32, Counters)>::new();
            adder.drain_cells(|index, counters| drained.push((values[index.index()], counters)));
            drained
        };
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (key, label, run) in cells.iter_runs() {
            let group_key = project_run_key(key.1, definition.levels[1].0);
            groups.entry(group_key).or_default().push((key, label, run));
        }
        let mut levels = <[SparseCells; 2]>::default();
        let mut adders = <[RunAdder; 2]>::default();
        for (group_key, runs) in groups {
            for (key, label, run) in runs {
                for (value, counters) in run {
                    (adders.iter_mut().zip(indexes[&value])).for_each(|(adder, index)| adder.add_cell(index, counters));
                }
                levels[0].add_cells(key, label, drain_values(&mut adders[0]));
            }
            levels[1].add_cells((DIMENSION, group_key), "", drain_values(&mut adders[1]));
        }
        Self {
            cells,
            sums,
            candidates,
            levels,
        }
    }

    /// Returns what can replace `cells` in the first two levels, unless the first lists a network that is no candidate.
    pub(super) fn find_levels(&self, listed: &Ranking) -> Option<&[SparseCells; 2]> {
        let has_cells = |(value, _): &(u32, _)| self.candidates.contains(value) || !self.sums.contains_key(value);
        listed.iter().all(has_cells).then_some(&self.levels)
    }
}
