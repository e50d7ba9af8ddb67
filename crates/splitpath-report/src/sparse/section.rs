//! One stored level of a sparse dimension.

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Digest, Direction, TapId};

use super::{SparseDimension, UNKNOWN_VALUE};
use crate::rollup::project_run_key;
use crate::run::{RunAdder, take_cell};
use crate::table::RunKey;
use crate::version::{decode_section, read_cell_section};
use crate::{
    CellKey, ClassDetail, ClassId, ClassName, Counters, DecodeError, Dimensions, Interval, SectionKind, SectionReader,
};

/// Divides each traffic cell among the values of one dimension.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SparseSection {
    /// `UNKNOWN_VALUE`, `UNLISTED_VALUE`, and then the listed values by descending bytes. A cell has an index into them.
    pub values: Vec<u32>,
    /// `None` if every value is listed.
    pub unlisted: Option<UnlistedValues>,
    /// Ascending, each with the index of its *implied* value. That value has no cells: it has what the others leave.
    pub labels: Vec<(String, u32)>,
    /// The index of the interval in its hour, the link, the index of the label, and the length in `cells`.
    pub runs: Vec<(u8, TapId, Direction, u32, usize)>,
    pub cells: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnlistedValues {
    /// None of them has more in the whole hour.
    pub max_bytes: i128,
    /// Identifies the cells of all values, from which the section was made. `None` if those were not known.
    pub source_digest: Option<Digest>,
}

/// Some traffic of an hour, with the value of each cell.
#[derive(Default)]
pub struct SparseTable {
    pub(crate) classes: Vec<ClassName>,
    pub cells: Vec<(CellKey, u32, Counters)>,
    /// By descending bytes.
    pub(crate) listed_values: Vec<u32>,
    pub(crate) unlisted: Option<UnlistedValues>,
}

impl SparseTable {
    /// Its application is empty, and so is its label unless labels were required.
    pub fn get_class(&self, key: CellKey) -> &ClassName {
        &self.classes[key.class.index()]
    }
}

/// Returns what `read_sparse_table` usually reads.
pub(crate) fn list_sparse_sections(dimension: SparseDimension, required: Dimensions) -> [SectionKind; 2] {
    [SectionKind::Sparse(dimension, required), SectionKind::Cells(required)]
}

/// Reads the coarsest level that has the `required` dimensions. `map_run` returns the key under which a run is summed, or
/// `None` to skip it. Labels are summed too, unless they are `required`. The result's sum is that of the traffic cells.
pub fn read_sparse_table<R: SectionReader + ?Sized>(
    reader: &R,
    dimension: SparseDimension,
    required: Dimensions,
    map_run: impl Fn(RunKey) -> Option<RunKey>,
) -> Result<SparseTable, R::Error> {
    let header = reader.get_header();
    let kind = header.find_section(SectionKind::Sparse(dimension, required));
    let (section, level) = match kind.map(|section| section.kind) {
        Some(kind @ SectionKind::Sparse(_, level)) => (decode_section(reader, kind)?, level),
        _ => (SparseSection::default(), required),
    };
    let values = if section.values.is_empty() {
        &[UNKNOWN_VALUE]
    } else {
        &section.values[..]
    };
    let (_, traffic) = read_cell_section(reader, SectionKind::Cells(level))?;
    let traffic = traffic.unpack_runs(|key| map_run(project_run_key(key, level)).is_some())?;

    let mut implied_indexes = BTreeMap::new();
    for (label, value_index) in &section.labels {
        values.get(*value_index as usize).ok_or_else(create_malformed_error)?;
        implied_indexes.insert(label.as_str(), ClassId::from_index(*value_index as usize));
    }
    let traffic_labels = Vec::from_iter(traffic.classes.iter().map(|name| match level.class {
        ClassDetail::None => "",
        _ => name.label.as_str(),
    }));
    for label in &traffic_labels {
        implied_indexes.entry(label).or_insert(ClassId::from_index(0));
    }
    let (labels, implied_indexes): (Vec<_>, Vec<_>) = implied_indexes.into_iter().unzip();
    let find_class = |label: &str| ClassId::from_index(labels.binary_search(&label).expect("the label was added"));

    let traffic_classes = Vec::from_iter(traffic_labels.iter().copied().map(find_class));
    let mut groups = FxHashMap::<(RunKey, ClassId), RunGroup>::default();
    for run in traffic
        .cells
        .chunk_by(|left, right| get_run_key(left.0) == get_run_key(right.0))
    {
        let key = map_run(project_run_key(get_run_key(run[0].0), level)).expect("the run was selected");
        for (cell_key, counters) in run {
            groups
                .entry((key, traffic_classes[cell_key.class.index()]))
                .or_default()
                .traffic += *counters;
        }
    }
    let section_classes = Vec::from_iter(section.labels.iter().map(|(label, _)| find_class(label)));
    let mut remaining = &section.cells[..];
    for &(interval_index, tap, direction, label_index, length) in &section.runs {
        let encoded = remaining.split_off(..length).ok_or_else(create_malformed_error)?;
        let interval = Interval::from_time_ms(header.hour_start_ms + u64::from(interval_index) * INTERVAL_MS);
        if let Some(key) = map_run((interval, tap, direction)) {
            let group = (section_classes.get(label_index as usize)).and_then(|&class| groups.get_mut(&(key, class)));
            group.ok_or_else(create_malformed_error)?.runs.push(encoded);
        }
    }

    let has_labels = required.class != ClassDetail::None;
    let mut groups = Vec::from_iter(groups);
    groups.sort_unstable_by_key(|&(key, _)| key);
    let (mut cells, mut adder) = (Vec::new(), RunAdder::default());
    for summed_groups in groups.chunk_by(|(left, _), (right, _)| !has_labels && left.0 == right.0) {
        for ((_, class), group) in summed_groups {
            let remainder = group
                .add_runs(values.len(), &mut adder)
                .ok_or_else(create_malformed_error)?;
            adder.add_cell(implied_indexes[class.index()], remainder);
        }
        let ((interval, tap, direction), class) = summed_groups[0].0;
        let key = CellKey {
            interval,
            tap,
            direction,
            class: if has_labels { class } else { ClassId::from_index(0) },
        };
        adder.drain_cells(|index, counters| cells.push((key, values[index.index()], counters)));
    }
    let labels = if has_labels { labels } else { vec![""] };
    let create_name = |label: &&str| ClassName {
        label: (*label).to_owned(),
        application: String::new(),
    };
    Ok(SparseTable {
        classes: labels.iter().map(create_name).collect(),
        cells,
        listed_values: section.values.get(2..).unwrap_or_default().to_vec(),
        unlisted: section.unlisted,
    })
}

/// The runs of one label that are summed under one key.
#[derive(Default)]
struct RunGroup<'a> {
    traffic: Counters,
    runs: Vec<&'a [u8]>,
}

impl RunGroup<'_> {
    /// Adds the cells by value index, and returns the traffic that they leave. Returns `None` if one is malformed.
    fn add_runs(&self, value_count: usize, adder: &mut RunAdder) -> Option<Counters> {
        let mut sum = Counters::default();
        for mut encoded in self.runs.iter().copied() {
            while !encoded.is_empty() {
                let (index, counters) = take_cell(&mut encoded).filter(|(index, _)| index.index() < value_count)?;
                adder.add_cell(index, counters);
                sum += counters;
            }
        }
        Some(self.traffic - sum)
    }
}

fn get_run_key(key: CellKey) -> RunKey {
    (key.interval, key.tap, key.direction)
}

fn create_malformed_error() -> DecodeError {
    DecodeError::Malformed("a cell of a sparse section is truncated, or has no value, label or traffic".to_owned())
}
