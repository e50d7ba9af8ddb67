//! The canonical form of traffic cells, and its stored encoding.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{Direction, TapId};

use crate::parallel::{create_states, map_in_parallel};
use crate::run::{CellRun, RunAdder, iter_cells, push_cell, renumber_cells, take_cell};
use crate::{CellKey, ClassId, ClassName, Counters, DecodeError, Interval};

/// Traffic cells in canonical form: classes and cells sorted, with no unused class and no zero cell.
pub(crate) struct CellTable {
    pub classes: Vec<ClassName>,
    pub cells: Vec<(CellKey, Counters)>,
}

/// The part of the key that the cells of one run share.
pub(crate) type RunKey = (Interval, TapId, Direction);

/// A [`CellTable`] as runs of cells that differ only in their class. A reader can skip a run without decoding it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PackedTable {
    classes: Vec<ClassName>,
    /// Each run's key and its length in `cells`.
    runs: Vec<(RunKey, usize)>,
    /// The postcard encodings of each cell's class and counters, concatenated.
    cells: Bytes,
}

/// A [`PackedTable`] that has been built or validated, so its runs are canonical.
#[derive(Clone)]
pub(crate) struct CountedTable {
    pub table: PackedTable,
    /// The number of cells of each class.
    cell_counts: Vec<isize>,
}

/// Sums runs on one thread.
#[derive(Default)]
struct RunWriter {
    adder: RunAdder,
    /// By class, the cells that were written less those that they replace.
    cell_counts: Vec<isize>,
}

impl RunWriter {
    fn drain_run(&mut self, output: &mut Vec<u8>) {
        self.adder.drain_cells(|class, counters| {
            push_cell(output, class, counters);
            self.cell_counts[class.index()] += 1;
        });
    }
}

/// Returns the distinct `names` in ascending order, and the index that each of `names` has among them.
fn rank_names(names: &[(&str, &str)]) -> (Vec<ClassName>, Vec<ClassId>) {
    let mut name_indexes = Vec::from_iter(0..names.len());
    name_indexes.sort_by_key(|&index| names[index]);
    let mut classes = Vec::new();
    let mut ranks = vec![ClassId::from_index(0); names.len()];
    for equal_indexes in name_indexes.chunk_by(|&left, &right| names[left] == names[right]) {
        (equal_indexes.iter()).for_each(|&index| ranks[index] = ClassId::from_index(classes.len()));
        let (label, application) = names[equal_indexes[0]];
        classes.push(ClassName {
            label: label.into(),
            application: application.into(),
        });
    }
    (classes, ranks)
}

fn is_identity(ranks: &[ClassId]) -> bool {
    ranks.iter().map(|rank| rank.index()).eq(0..ranks.len())
}

impl CountedTable {
    /// Returns the canonical sum of the encoded `addends`. Keys and `names` may repeat.
    pub fn from_addends(names: &[(&str, &str)], mut addends: Vec<(RunKey, &[u8])>, is_parallel: bool) -> Self {
        const CHUNKS_PER_THREAD: usize = 4;

        let (classes, ranks) = rank_names(names);
        let keeps_classes = is_identity(&ranks);
        addends.sort_unstable_by_key(|&(key, _)| key);
        let size_bytes = addends.iter().map(|(_, encoded)| encoded.len()).sum();
        let mut writers = create_states::<RunWriter>(if is_parallel { size_bytes } else { 0 });
        let groups = Vec::from_iter(addends.chunk_by(|left, right| left.0 == right.0));
        let chunk_count = CHUNKS_PER_THREAD * (writers.len() - 1) + 1;
        let chunks = groups.chunks(groups.len().div_ceil(chunk_count).max(1));
        let sum_chunk = |writer: &mut RunWriter, groups: &[&[(RunKey, &[u8])]]| {
            writer.cell_counts.resize(classes.len(), 0);
            let (mut runs, mut cells) = (Vec::new(), Vec::new());
            for &group in groups {
                let offset = cells.len();
                if keeps_classes
                    && let &[(_, encoded)] = group
                    && let Some(classes) = list_canonical_classes(encoded)
                {
                    classes.iter().for_each(|class| writer.cell_counts[class.index()] += 1);
                    cells.extend_from_slice(encoded);
                } else {
                    for &(_, encoded) in group {
                        for (class, counters) in iter_cells(encoded) {
                            writer.adder.add_cell(ranks[class.index()], counters);
                        }
                    }
                    writer.drain_run(&mut cells);
                }
                runs.extend((cells.len() > offset).then_some((group[0].0, cells.len() - offset)));
            }
            (runs, cells)
        };
        let (runs, mut cells): (Vec<_>, Vec<_>) = map_in_parallel(&mut writers, chunks, sum_chunk).into_iter().unzip();
        let cells = if cells.len() == 1 {
            cells.remove(0)
        } else {
            cells.concat()
        };
        let table = PackedTable {
            classes,
            runs: runs.concat(),
            cells: cells.into(),
        };
        Self::from_counts(table, writers.iter().map(|writer| &writer.cell_counts))
    }

    /// Returns the canonical sum of both tables. Unless its classes differ from this table's, only the runs that `other`
    /// has are decoded.
    pub fn add_table(&self, other: &Self) -> Self {
        let both_classes = self.table.classes.iter().chain(&other.table.classes);
        let names = Vec::from_iter(both_classes.map(|name| (&*name.label, &*name.application)));
        let (classes, ranks) = rank_names(&names);
        let (own_ranks, other_ranks) = ranks.split_at(self.table.classes.len());
        let [own, added] = [(self, own_ranks), (other, other_ranks)].map(|(counted, ranks)| {
            let mut cell_counts = vec![0; classes.len()];
            (ranks.iter().zip(&counted.cell_counts)).for_each(|(rank, &count)| cell_counts[rank.index()] = count);
            let table = counted.table.clone().renumber_classes(ranks);
            Self { table, cell_counts }
        });
        let mut runs = BTreeMap::from_iter(own.iter_runs().map(|(key, encoded)| (key, Cow::Borrowed(encoded))));
        let mut writers = create_states::<RunWriter>(added.table.cells.len());
        let sums = map_in_parallel(&mut writers, added.iter_runs(), |writer, (key, encoded)| {
            let Some(own_run) = runs.get(&key) else {
                return (key, Cow::Borrowed(encoded));
            };
            writer.cell_counts.resize(classes.len(), 0);
            for addend in [own_run, encoded] {
                for (class, counters) in iter_cells(addend) {
                    writer.adder.add_cell(class, counters);
                    writer.cell_counts[class.index()] -= 1;
                }
            }
            let mut sum = Vec::with_capacity(own_run.len() + encoded.len());
            writer.drain_run(&mut sum);
            (key, Cow::Owned(sum))
        });
        runs.extend(sums);
        runs.retain(|_, encoded| !encoded.is_empty());
        let table = PackedTable {
            classes,
            runs: runs.iter().map(|(&key, encoded)| (key, encoded.len())).collect(),
            cells: Vec::from_iter(runs.into_values()).concat().into(),
        };
        let changes = writers.iter().map(|writer| &writer.cell_counts);
        Self::from_counts(table, changes.chain([&own.cell_counts, &added.cell_counts]))
    }

    /// Removes the classes that have no cell. The sum of `addends` is the number of cells of each class.
    fn from_counts<'a>(mut table: PackedTable, addends: impl Iterator<Item = &'a Vec<isize>>) -> Self {
        let mut cell_counts = vec![0; table.classes.len()];
        for counts in addends {
            (cell_counts.iter_mut().zip(counts)).for_each(|(sum, count)| *sum += count);
        }
        let mut class_ids = Vec::new();
        for (name, &count) in std::mem::take(&mut table.classes).into_iter().zip(&cell_counts) {
            class_ids.push(ClassId::from_index(table.classes.len()));
            table.classes.extend((count > 0).then_some(name));
        }
        cell_counts.retain(|&count| count > 0);
        let table = table.renumber_classes(&class_ids);
        Self { table, cell_counts }
    }

    pub fn count_cells(&self) -> usize {
        self.cell_counts.iter().sum::<isize>().cast_unsigned()
    }

    /// Yields each run's key and encoded cells, in ascending order.
    pub fn iter_runs(&self) -> impl Iterator<Item = (RunKey, &[u8])> + Send {
        self.table.list_runs().expect("the table was just built").into_iter()
    }
}

impl PackedTable {
    /// The first argument has the table's fields, with `cells` borrowed from `source`.
    pub fn from_borrowed(
        (classes, runs, cells): (Vec<ClassName>, Vec<(RunKey, usize)>, &[u8]),
        source: &Bytes,
    ) -> Self {
        let cells = source.slice_ref(cells);
        Self { classes, runs, cells }
    }

    pub fn count_bytes(&self) -> usize {
        self.cells.len()
    }

    /// Replaces class `i` of each cell by `class_ids[i]`, and keeps the names.
    fn renumber_classes(self, class_ids: &[ClassId]) -> Self {
        if is_identity(class_ids) {
            return self;
        }
        let mut runs = Vec::new();
        let mut cells = Vec::with_capacity(self.cells.len());
        for (key, encoded) in self.list_runs().expect("the table was just built") {
            let offset = cells.len();
            renumber_cells(encoded, class_ids, &mut cells);
            runs.push((key, cells.len() - offset));
        }
        Self {
            runs,
            cells: cells.into(),
            ..self
        }
    }

    /// Returns a table with the same classes. `runs` has each key's length in `cells`.
    pub fn with_cells(&self, runs: Vec<(RunKey, usize)>, cells: Bytes) -> Self {
        Self {
            classes: self.classes.clone(),
            runs,
            cells,
        }
    }

    pub fn classes(&self) -> &[ClassName] {
        &self.classes
    }

    /// Returns each run's key and encoded cells.
    pub fn list_runs(&self) -> Result<Vec<(RunKey, &[u8])>, DecodeError> {
        let mut remaining = &self.cells[..];
        let runs: Option<_> = self
            .runs
            .iter()
            .map(|&(key, length)| Some((key, remaining.split_off(..length)?)))
            .collect();
        runs.ok_or_else(|| DecodeError::Malformed("a run exceeds the cell data".to_owned()))
    }

    /// Decodes the runs for which `is_selected` holds.
    pub fn unpack_runs(self, is_selected: impl Fn(RunKey) -> bool) -> Result<CellTable, DecodeError> {
        let mut cells = Vec::new();
        let class_count = self.classes.len();
        let classes = self.decode_runs(|key @ (interval, tap, direction), mut encoded| {
            let is_selected = is_selected(key);
            while is_selected && !encoded.is_empty() {
                let (class, counters) = take_cell(&mut encoded).filter(|(class, _)| class.index() < class_count)?;
                cells.push((
                    CellKey {
                        interval,
                        tap,
                        direction,
                        class,
                    },
                    counters,
                ));
            }
            Some(())
        })?;
        Ok(CellTable { classes, cells })
    }

    /// Validates each run, passes it to `add_run`, and returns the classes.
    pub fn into_runs(self, mut add_run: impl FnMut(RunKey, CellRun)) -> Result<Vec<ClassName>, DecodeError> {
        let class_count = self.classes.len();
        self.decode_runs(|key, encoded| CellRun::from_encoded(encoded, class_count).map(|run| add_run(key, run)))
    }

    /// Returns the classes, unless the table is not sorted or `decode_run` returns `None`.
    fn decode_runs(
        self,
        mut decode_run: impl FnMut(RunKey, &[u8]) -> Option<()>,
    ) -> Result<Vec<ClassName>, DecodeError> {
        if !self.classes.is_sorted_by(|left, right| left < right)
            || !self.runs.is_sorted_by(|left, right| left.0 < right.0)
        {
            return Err(DecodeError::Malformed(
                "class names or runs are not strictly ascending".to_owned(),
            ));
        }
        let result = self
            .list_runs()?
            .into_iter()
            .try_for_each(|(key, encoded)| decode_run(key, encoded));
        result.ok_or_else(|| DecodeError::Malformed("a cell is truncated or has an unknown class".to_owned()))?;
        Ok(self.classes)
    }
}

/// Returns the class of each cell if `encoded` has cells, they ascend by class, and none is zero.
fn list_canonical_classes(encoded: &[u8]) -> Option<Vec<ClassId>> {
    let mut classes = Vec::new();
    for (class, counters) in iter_cells(encoded) {
        if classes.last() >= Some(&class) || counters.is_zero() {
            return None;
        }
        classes.push(class);
    }
    Some(classes).filter(|classes| !classes.is_empty())
}
