//! What the join has labelled so far, without the applications, which are over 100 times as many.

use std::sync::Arc;

use indexmap::IndexSet;
use rustc_hash::FxHashMap;
use splitpath_record::TapId;

use super::rows::CounterKey;
use crate::Totals;
use crate::range::{Dimension, QueryError, Step, TrafficOptions, TrafficReport, parse_utc_time};

/// Addends of the bytes by interval, link, direction and label.
#[derive(Default)]
pub struct LabelSums {
    labels: IndexSet<Arc<str>>,
    /// Each has an index into `labels`.
    cells: Vec<(CounterKey, usize, i128)>,
}

impl LabelSums {
    pub fn add_totals(&mut self, totals: &Totals) {
        let mut label_indexes = Vec::new();
        let mut sums = FxHashMap::<_, i128>::default();
        for (cell, class, counters) in totals.iter_traffic() {
            label_indexes.resize(label_indexes.len().max(cell.class.index() + 1), None);
            let intern_label = || self.labels.insert_full(class.label.as_str().into()).0;
            let label_index = *label_indexes[cell.class.index()].get_or_insert_with(intern_label);
            let key = (cell.interval.start_ms(), cell.tap, cell.direction);
            *sums.entry((key, label_index)).or_default() += counters.bytes;
        }
        (self.cells).extend(
            sums.into_iter()
                .map(|((key, label_index), bytes)| (key, label_index, bytes)),
        );
    }

    /// Returns the options whose result `from_report` takes.
    pub fn create_traffic_options() -> TrafficOptions {
        TrafficOptions {
            group_by: vec![Dimension::Link, Dimension::Direction, Dimension::Label],
            step: Some(Step::Interval),
            ..TrafficOptions::default()
        }
    }

    /// Leaves out the links that `taps` lacks.
    pub fn from_report<'a>(
        report: &TrafficReport,
        taps: impl IntoIterator<Item = (&'a str, TapId)>,
    ) -> Result<Self, QueryError> {
        let taps = FxHashMap::from_iter(taps);
        let mut sums = Self::default();
        for rows in report.rows.chunk_by(|left, right| left.time == right.time) {
            let time_ms = parse_utc_time(rows[0].time.as_deref().unwrap_or_default())?;
            sums.cells.extend(rows.iter().filter_map(|row| {
                let key = (time_ms, *taps.get(row.link.as_deref()?)?, row.direction?);
                Some((key, sums.labels.insert_full(row.label.clone()?).0, row.bytes))
            }));
        }
        Ok(sums)
    }

    pub(super) fn iter_cells(&self) -> impl Iterator<Item = (CounterKey, &str, i128)> {
        (self.cells.iter()).map(|&(key, label_index, bytes)| (key, &*self.labels[label_index], bytes))
    }
}
