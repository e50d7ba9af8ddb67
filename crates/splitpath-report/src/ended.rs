//! The work on an hour's ended intervals that can precede its close. See journal/design/early-parts.md.
//!
//! A version has the same bytes with and without it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use splitpath_record::Digest;

use crate::parallel::{create_states, map_in_parallel};
use crate::rollup::{Rollup, build_rollups, unpack_rollup};
use crate::run::{RunAdder, iter_cells};
use crate::sparse::{EndedNetworks, TRAFFIC_DIMENSIONS, build_sparse_sections};
use crate::table::RunKey;
use crate::version::{TapNames, decode_cell_section};
use crate::{CheckError, ClassId, ClassName, Counters, HourContent, SectionKind, Totals, encode_versioned};

type EarlySections = Vec<(SectionKind, Bytes)>;

/// A part of an hour's totals, with its rollups. No traffic cell is negative.
pub struct EndedIntervals {
    pub(crate) rollups: Vec<Rollup>,
    run_sums: BTreeMap<RunKey, Counters>,
    pub(crate) networks: EndedNetworks,
    /// The outcomes and the other sparse dimensions, which are small.
    others: Totals,
}

impl EndedIntervals {
    /// Also returns the sections by interval of a version of `totals`. They are valid parts of the hour's sections.
    pub fn new(totals: Totals) -> Result<(Arc<Self>, EarlySections), CheckError> {
        let mut content = HourContent {
            totals,
            ..HourContent::default()
        };
        let run_sums = content.sum_checked_runs()?;
        let table = content.totals.to_counted_table(|_| true, true);
        content.totals.clear_traffic();
        let mut rollups = build_rollups(&[], &{ table });
        let mut sections = Vec::new();
        for Rollup { dimensions, cells } in &mut rollups {
            let encoded = Bytes::from(encode_versioned(&(TapNames::new(), cells.table.clone())));
            // The table and its section share their memory.
            (_, cells.table) = decode_cell_section(&encoded).expect("the table was just encoded");
            sections.push((SectionKind::Cells(*dimensions), encoded));
        }
        let ended = Arc::new(Self {
            rollups,
            run_sums,
            networks: EndedNetworks::take_from(&mut content.totals.sparse),
            others: content.totals,
        });
        let mut content = HourContent::default();
        content.add_ended_intervals(ended.clone());
        let traffic = unpack_rollup(&ended.rollups, TRAFFIC_DIMENSIONS);
        let budget_bytes = sections.iter().map(|(_, encoded)| encoded.len()).sum();
        let sparse_sections = build_sparse_sections(&content, &traffic, Digest::default(), budget_bytes);
        sections.extend(
            sparse_sections
                .into_iter()
                .map(|(kind, encoded)| (kind, encoded.into())),
        );
        sections.retain(|(kind, _)| {
            matches!(kind, SectionKind::Cells(dimensions) | SectionKind::Sparse(_, dimensions) if dimensions.has_interval)
        });
        Ok((ended, sections))
    }

    /// Returns the counters of the class `name` among `cells`, which are those of one run.
    fn find_cell(&self, cells: &[(ClassId, Counters)], name: &ClassName) -> Option<Counters> {
        let class = ClassId::from_index(self.rollups[0].cells.table.classes().binary_search(name).ok()?);
        Some(cells[cells.binary_search_by_key(&class, |cell| cell.0).ok()?].1)
    }
}

impl std::fmt::Debug for EndedIntervals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} runs", self.run_sums.len())
    }
}

/// Compares by identity.
impl PartialEq for EndedIntervals {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for EndedIntervals {}

impl HourContent {
    /// Adds `ended` to this hour. Its `totals` are then incomplete, so it may only be published.
    pub fn add_ended_intervals(&mut self, ended: Arc<EndedIntervals>) {
        self.merge_ended_intervals();
        self.totals.merge(&ended.others);
        self.ended_intervals = Some(ended);
    }

    /// Makes `totals` complete.
    pub(crate) fn merge_ended_intervals(&mut self) {
        if let Some(ended) = self.ended_intervals.take() {
            let table = ended.rollups[0].cells.table.clone();
            let totals = Totals::from_tables(table, Vec::new(), ended.networks.cells.clone());
            let added = std::mem::replace(&mut self.totals, totals.expect("the table is canonical"));
            self.totals.merge(&added);
        }
    }

    /// Returns the sum of the traffic cells of each run, unless it is zero.
    pub(crate) fn sum_runs(&self) -> BTreeMap<RunKey, Counters> {
        self.scan_runs().0
    }

    /// Like `sum_runs`, but fails if a cell has a negative counter.
    pub(crate) fn sum_checked_runs(&self) -> Result<BTreeMap<RunKey, Counters>, CheckError> {
        let (sums, signed_keys) = self.scan_runs();
        let ended = self.ended_intervals.as_deref();
        let ended_runs = BTreeMap::from_iter(ended.iter().flat_map(|ended| ended.rollups[0].cells.iter_runs()));
        let mut adder = RunAdder::default();
        let signed_runs = (self.totals.iter_runs()).filter(|(key, _)| signed_keys.binary_search(key).is_ok());
        for (key, run) in signed_runs {
            let ended_cells = Vec::from_iter(ended_runs.get(&key).into_iter().flat_map(iter_cells));
            for (class, mut counters) in iter_cells(run.sum_cells(&mut adder)) {
                let name = self.totals.get_class(class);
                counters += (ended.and_then(|ended| ended.find_cell(&ended_cells, name))).unwrap_or_default();
                if counters.is_negative() {
                    return Err(CheckError::NegativeCell {
                        label: name.label.clone(),
                        interval: key.0,
                        counters,
                    });
                }
            }
        }
        Ok(sums)
    }

    /// Returns the result of `sum_runs`, and the ascending keys of the runs that have a negative addend.
    fn scan_runs(&self) -> (BTreeMap<RunKey, Counters>, Vec<RunKey>) {
        let size_bytes = self.totals.iter_runs().map(|(_, run)| run.as_addends().len()).sum();
        let mut signed_keys = create_states::<Vec<RunKey>>(size_bytes);
        let added = map_in_parallel(&mut signed_keys, self.totals.iter_runs(), |signed_keys, (key, run)| {
            let (mut sum, mut is_signed) = (Counters::default(), false);
            for (_, counters) in iter_cells(run.as_addends()) {
                sum += counters;
                is_signed |= counters.is_negative();
            }
            signed_keys.extend(is_signed.then_some(key));
            (key, sum)
        });
        let mut sums = (self.ended_intervals.as_ref()).map_or_else(BTreeMap::new, |ended| ended.run_sums.clone());
        (added.into_iter()).for_each(|(key, sum)| *sums.entry(key).or_default() += sum);
        sums.retain(|_, sum| !sum.is_zero());
        let mut signed_keys = signed_keys.concat();
        signed_keys.sort_unstable();
        (sums, signed_keys)
    }
}

#[cfg(test)]
mod tests;
