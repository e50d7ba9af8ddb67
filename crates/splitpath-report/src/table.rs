//! The canonical form of traffic cells, and its stored encoding.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{Direction, TapId};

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

impl PackedTable {
    /// Returns the canonical sum of the encoded `addends`, and its cell count. Keys and `names` may repeat.
    pub fn from_addends(names: &[(&str, &str)], mut addends: Vec<(RunKey, &[u8])>) -> (Self, usize) {
        let mut name_indexes = Vec::from_iter(0..names.len());
        name_indexes.sort_by_key(|&index| names[index]);
        let mut sorted_names = Vec::new();
        let mut ranks = vec![ClassId::from_index(0); names.len()];
        for equal_indexes in name_indexes.chunk_by(|&left, &right| names[left] == names[right]) {
            equal_indexes
                .iter()
                .for_each(|&index| ranks[index] = ClassId::from_index(sorted_names.len()));
            sorted_names.push(names[equal_indexes[0]]);
        }

        addends.sort_unstable_by_key(|&(key, _)| key);
        let mut runs = Vec::new();
        let mut cells = Vec::new();
        let mut cell_count = 0;
        let mut adder = RunAdder::default();
        let mut is_used = vec![false; sorted_names.len()];
        let keeps_classes = ranks.iter().map(|rank| rank.index()).eq(0..ranks.len());
        for run_addends in addends.chunk_by(|left, right| left.0 == right.0) {
            if keeps_classes
                && let &[(key, encoded)] = run_addends
                && let Some(classes) = list_canonical_classes(encoded)
            {
                classes.iter().for_each(|class| is_used[class.index()] = true);
                cell_count += classes.len();
                cells.extend_from_slice(encoded);
                runs.push((key, encoded.len()));
                continue;
            }
            for &(_, encoded) in run_addends {
                for (class, counters) in iter_cells(encoded) {
                    adder.add_cell(ranks[class.index()], counters);
                }
            }
            let offset = cells.len();
            adder.drain_cells(|class, counters| {
                push_cell(&mut cells, class, counters);
                is_used[class.index()] = true;
                cell_count += 1;
            });
            runs.extend((cells.len() > offset).then_some((run_addends[0].0, cells.len() - offset)));
        }

        let mut table = Self {
            classes: Vec::new(),
            runs,
            cells: cells.into(),
        };
        let mut class_ids = Vec::new();
        for ((label, application), is_used) in sorted_names.into_iter().zip(is_used) {
            class_ids.push(ClassId::from_index(table.classes.len()));
            table.classes.extend(is_used.then(|| ClassName {
                label: label.into(),
                application: application.into(),
            }));
        }
        (
            if table.classes.len() < class_ids.len() {
                table.renumber_classes(&class_ids)
            } else {
                table
            },
            cell_count,
        )
    }

    fn renumber_classes(self, class_ids: &[ClassId]) -> Self {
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
