//! The canonical form of traffic cells, and its stored encoding.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{Direction, TapId};

use crate::{CellKey, ClassId, ClassName, Counters, DecodeError, Interval};

/// Traffic cells in canonical form: classes and cells sorted, with no unused class and no zero cell.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct CellTable {
    pub classes: Vec<ClassName>,
    pub cells: Vec<(CellKey, Counters)>,
}

/// The part of the key that the cells of one run share.
pub(crate) type RunKey = (Interval, TapId, Direction);

pub(crate) fn get_run_key(key: &CellKey) -> RunKey {
    (key.interval, key.tap, key.direction)
}

/// A [`CellTable`] as runs of cells that differ only in their class. A reader can skip a run without decoding it.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedTable {
    classes: Vec<ClassName>,
    /// Each run's key and its length in `cells`.
    runs: Vec<(RunKey, usize)>,
    /// The postcard encodings of each cell's class and counters, concatenated.
    cells: Bytes,
}

impl CellTable {
    pub fn into_packed(self) -> PackedTable {
        let (mut runs, mut cells) = (Vec::new(), Vec::new());
        for run in self.cells.chunk_by(|left, right| get_run_key(&left.0) == get_run_key(&right.0)) {
            let offset = cells.len();
            for (key, counters) in run {
                postcard::to_extend(&(key.class, counters), &mut cells).expect("a vector accepts every write");
            }
            runs.push((get_run_key(&run[0].0), cells.len() - offset));
        }
        PackedTable { classes: self.classes, runs, cells: cells.into() }
    }
}

impl PackedTable {
    /// Decodes the runs for which `is_selected` holds.
    pub fn unpack_runs(self, is_selected: impl Fn(RunKey) -> bool) -> Result<CellTable, DecodeError> {
        let Self { classes, runs, cells: encoded } = self;
        let create_error = |cause: &dyn ToString| DecodeError::Malformed(cause.to_string());
        if !classes.is_sorted_by(|left, right| left < right) {
            return Err(create_error(&"class names are not strictly ascending"));
        }
        let (mut remaining, mut cells) = (&encoded[..], Vec::new());
        for (key @ (interval, tap, direction), length) in runs {
            let mut run = remaining.split_off(..length).ok_or_else(|| create_error(&"a run exceeds the cell data"))?;
            if !is_selected(key) {
                continue;
            }
            while !run.is_empty() {
                let (class, counters): (ClassId, Counters);
                ((class, counters), run) = postcard::take_from_bytes(run).map_err(|error| create_error(&error))?;
                if class.index() >= classes.len() {
                    return Err(create_error(&format!("{class:?} exceeds the class count {}", classes.len())));
                }
                cells.push((CellKey { interval, tap, direction, class }, counters));
            }
        }
        Ok(CellTable { classes, cells })
    }
}
