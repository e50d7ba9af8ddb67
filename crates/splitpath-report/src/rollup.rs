//! Precomputed sums of an hour's cells over the dimensions that a query does not need.

use serde::{Deserialize, Serialize};
use splitpath_record::Direction;

use crate::Totals;
use crate::table::CellTable;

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
        Self { has_interval, has_link, class }
    }

    /// Whether a table with these dimensions can answer a query that needs `required`.
    pub fn covers(self, required: Self) -> bool {
        self.has_interval >= required.has_interval && self.has_link >= required.has_link && self.class >= required.class
    }
}

/// Returns `full_table` followed by each rollup that has at most half the cells of its smallest source.
pub(crate) fn build_rollups(full_table: CellTable) -> Vec<(Dimensions, CellTable)> {
    let mut tables = vec![(Dimensions::ALL, full_table)];
    for dimensions in Dimensions::ROLLUPS {
        let sources = tables.iter().filter(|(source_dimensions, _)| source_dimensions.covers(dimensions));
        let (_, source) = sources.min_by_key(|(_, table)| table.cells.len()).expect("the full table covers all");
        if source.cells.len() > MIN_ROLLUP_SOURCE_CELLS {
            let rollup = project_table(source, dimensions);
            if rollup.cells.len() * 2 <= source.cells.len() {
                tables.push((dimensions, rollup));
            }
        }
    }
    tables
}

/// Sums `source` over the dimensions that `dimensions` lacks, whose key fields take a fixed value.
fn project_table(source: &CellTable, dimensions: Dimensions) -> CellTable {
    let mut totals = Totals::default();
    let intern_projected = |name: &crate::ClassName| match dimensions.class {
        ClassDetail::None => totals.intern_class("", ""),
        ClassDetail::Label => totals.intern_class(&name.label, ""),
        ClassDetail::Application => totals.intern_class(&name.label, &name.application),
    };
    let class_ids: Vec<_> = source.classes.iter().map(intern_projected).collect();
    for (key, counters) in &source.cells {
        let time_ms = if dimensions.has_interval { key.interval.start_ms() } else { key.interval.hour_start_ms() };
        let (tap, direction) = if dimensions.has_link { (key.tap, key.direction) } else { (0, Direction::Unknown) };
        totals.add_traffic(time_ms, tap, direction, class_ids[key.class.index()], *counters);
    }
    totals.to_cell_table()
}
