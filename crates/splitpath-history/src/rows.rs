//! Compares a version's rows with the expected ones, allowing for its shed bytes.

use crate::is_shed;
use splitpath_classify::{ONE_SIDED_LABEL, OVERLOAD_LABEL};
use splitpath_report::{Counters, HourReport};
use std::collections::BTreeMap;

/// Returns each row's excess over `expected`, unless it is a transfer of the shed bytes from the rules' labels to
/// overload.
///
/// Rows whose labels are equal after `normalize_label` count as one. The label `None` is the sum of all rows.
pub fn find_row_excess<'a>(
    report: &'a HourReport,
    expected: impl IntoIterator<Item = (&'a str, Counters)>,
    normalize_label: fn(&str) -> &str,
) -> BTreeMap<Option<&'a str>, Counters> {
    let mut excess_by_label = BTreeMap::from([(Some(OVERLOAD_LABEL), Counters::default())]);
    for row in &report.rows {
        *excess_by_label.entry(Some(normalize_label(&row.label))).or_default() += Counters {
            bytes: row.bytes,
            packets: row.packets,
            flows: row.flows,
        };
    }
    for (label, counters) in expected {
        let excess = excess_by_label.entry(Some(normalize_label(label))).or_default();
        *excess = *excess - counters;
    }
    excess_by_label.insert(None, excess_by_label.values().copied().sum());
    let shed_bytes: i128 = report.taps.iter().map(|tap| tap.outcomes.shed_bytes).sum();
    excess_by_label.retain(|label, excess| match label.filter(|_| is_shed(report)) {
        None | Some(ONE_SIDED_LABEL) => !excess.is_zero(),
        Some(OVERLOAD_LABEL) => excess.bytes != shed_bytes || excess.is_negative(),
        Some(_) => (Counters::default() - *excess).is_negative(),
    });
    excess_by_label
}
