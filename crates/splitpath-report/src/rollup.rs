//! Precomputed sums of an hour's cells over the dimensions that a query does not need.

use serde::{Deserialize, Serialize};
use splitpath_record::Direction;

use crate::Interval;
use crate::table::{CellTable, CountedTable, RunKey};

/// A table with at most this many cells is cheap enough to scan, and gets no rollup.
const MIN_ROLLUP_SOURCE_CELLS: usize = 256;

/// How much of a cell's class a table keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClassDetail {
    None,
    Label,
    Application,
}

/// The dimensions that a table keeps apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dimensions {
    pub has_interval: bool,
    /// Tap and direction.
    pub has_link: bool,
    pub class: ClassDetail,
}

impl Dimensions {
    pub const ALL: Self = Self::new(true, true, ClassDetail::Application);

    /// The rollups worth storing. Each one follows every rollup that covers it.
    const ROLLUPS: [Self; 7] = [
        Self::new(false, true, ClassDetail::Application),
        Self::new(true, false, ClassDetail::Application),
        Self::new(false, false, ClassDetail::Application),
        Self::new(true, true, ClassDetail::Label),
        Self::new(false, true, ClassDetail::Label),
        Self::new(true, false, ClassDetail::Label),
        Self::new(true, true, ClassDetail::None),
    ];

    pub const fn new(has_interval: bool, has_link: bool, class: ClassDetail) -> Self {
        Self {
            has_interval,
            has_link,
            class,
        }
    }

    /// Whether a table with these dimensions can answer a query that needs `required`.
    pub fn covers(self, required: Self) -> bool {
        self.has_interval >= required.has_interval && self.has_link >= required.has_link && self.class >= required.class
    }
}

/// One of the tables of a version.
pub(crate) struct Rollup {
    pub dimensions: Dimensions,
    pub cells: CountedTable,
}

/// Returns the full table followed by each rollup that has at most half the cells of its smallest source.
///
/// The full table is `added` plus that of `base`, which is empty or an earlier result.
pub(crate) fn build_rollups(base: &[Rollup], added: &CountedTable) -> Vec<Rollup> {
    let mut rollups = vec![Rollup {
        dimensions: Dimensions::ALL,
        cells: (base.first()).map_or_else(|| added.clone(), |base| base.cells.add_table(added)),
    }];
    for dimensions in Dimensions::ROLLUPS {
        let source = &find_smallest_rollup(&rollups, dimensions).cells;
        let source_count = source.count_cells();
        if source_count > MIN_ROLLUP_SOURCE_CELLS {
            let cells = match base.iter().find(|base| base.dimensions == dimensions) {
                Some(base) if base.cells.count_cells() + added.count_cells() < source_count => {
                    base.cells.add_table(&project_table(added, dimensions))
                }
                _ => project_table(source, dimensions),
            };
            rollups.extend((cells.count_cells() * 2 <= source_count).then_some(Rollup { dimensions, cells }));
        }
    }
    rollups
}

pub(crate) fn find_smallest_rollup(rollups: &[Rollup], required: Dimensions) -> &Rollup {
    let sources = rollups.iter().filter(|rollup| rollup.dimensions.covers(required));
    sources
        .min_by_key(|rollup| rollup.cells.count_cells())
        .expect("the full table covers all")
}

/// Decodes the smallest of `rollups` that has the `required` dimensions.
pub(crate) fn unpack_rollup(rollups: &[Rollup], required: Dimensions) -> CellTable {
    let table = find_smallest_rollup(rollups, required).cells.table.clone();
    table.unpack_runs(|_| true).expect("the table was just built")
}

/// Sums `source` over the dimensions that `dimensions` lacks, whose key fields take a fixed value.
fn project_table(source: &CountedTable, dimensions: Dimensions) -> CountedTable {
    let names = source.table.classes().iter().map(|name| match dimensions.class {
        ClassDetail::None => ("", ""),
        ClassDetail::Label => (&*name.label, ""),
        ClassDetail::Application => (&*name.label, &*name.application),
    });
    let runs = (source.iter_runs()).map(|(key, cells)| (project_run_key(key, dimensions), cells));
    CountedTable::from_addends(&Vec::from_iter(names), runs.collect(), true)
}

/// Gives the fields of a key that `dimensions` lacks their fixed value.
pub(crate) fn project_run_key((interval, tap, direction): RunKey, dimensions: Dimensions) -> RunKey {
    let interval = if dimensions.has_interval {
        interval
    } else {
        Interval::from_time_ms(interval.hour_start_ms())
    };
    if dimensions.has_link {
        (interval, tap, direction)
    } else {
        (interval, 0, Direction::Unknown)
    }
}
