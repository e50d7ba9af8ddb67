//! One stored level of a sparse dimension.

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{Digest, Direction, TapId};

use super::{SparseDimension, UNKNOWN_VALUE};
use crate::rollup::project_run_key;
use crate::run::take_cell;
use crate::table::RunKey;
use crate::version::{CellSection, decode_section};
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

/// Some traffic of an hour, with the value of each cell. Several cells can have one key and value.
#[derive(Default)]
pub struct SparseTable {
    pub(crate) classes: Vec<ClassName>,
    pub cells: Vec<(CellKey, u32, Counters)>,
    /// By descending bytes.
    pub(crate) listed_values: Vec<u32>,
    pub(crate) unlisted: Option<UnlistedValues>,
}

impl SparseTable {
    /// Its application is empty, and so is its label unless the level has labels.
    pub fn get_class(&self, key: CellKey) -> &ClassName {
        &self.classes[key.class.index()]
    }
}

/// Returns what `read_sparse_table` usually reads.
pub(crate) fn list_sparse_sections(dimension: SparseDimension, required: Dimensions) -> [SectionKind; 2] {
    [SectionKind::Sparse(dimension, required), SectionKind::Cells(required)]
}

/// Reads the runs that `is_selected` from the coarsest level that has the `required` dimensions. Their sum is that of the
/// traffic cells.
pub fn read_sparse_table<R: SectionReader + ?Sized>(
    reader: &R,
    dimension: SparseDimension,
    required: Dimensions,
    is_selected: impl Fn(RunKey) -> bool,
) -> Result<SparseTable, R::Error> {
    let header = reader.get_header();
    let kind = header.find_section(SectionKind::Sparse(dimension, required));
    let (section, level) = match kind.map(|section| section.kind) {
        Some(kind @ SectionKind::Sparse(_, level)) => (decode_section(reader, kind)?, level),
        _ => (SparseSection::default(), required),
    };
    let (_, traffic): CellSection = decode_section(reader, SectionKind::Cells(level))?;
    let traffic = traffic.unpack_runs(|key| is_selected(project_run_key(key, level)))?;

    let mut implied_values = BTreeMap::new();
    let get_value = |index: usize| section.values.get(index).copied().ok_or_else(create_malformed_error);
    for (label, value_index) in &section.labels {
        implied_values.insert(label.as_str(), get_value(*value_index as usize)?);
    }
    let traffic_labels = Vec::from_iter(traffic.classes.iter().map(|name| match level.class {
        ClassDetail::None => "",
        _ => name.label.as_str(),
    }));
    for label in &traffic_labels {
        implied_values.entry(label).or_insert(UNKNOWN_VALUE);
    }
    let (labels, implied_values): (Vec<_>, Vec<_>) = implied_values.into_iter().unzip();
    let find_class = |label: &str| ClassId::from_index(labels.binary_search(&label).expect("the label was added"));
    let create_key = |(interval, tap, direction): RunKey, class| CellKey {
        interval,
        tap,
        direction,
        class,
    };

    let traffic_classes = Vec::from_iter(traffic_labels.iter().copied().map(find_class));
    let mut remainders = FxHashMap::<CellKey, Counters>::default();
    for (key, counters) in traffic.cells {
        let run_key = project_run_key((key.interval, key.tap, key.direction), level);
        *remainders
            .entry(create_key(run_key, traffic_classes[key.class.index()]))
            .or_default() += counters;
    }
    let section_classes = Vec::from_iter(section.labels.iter().map(|(label, _)| find_class(label)));
    let mut cells = Vec::new();
    let mut remaining = &section.cells[..];
    for &(interval_index, tap, direction, label_index, length) in &section.runs {
        let mut encoded = remaining.split_off(..length).ok_or_else(create_malformed_error)?;
        let interval = Interval::from_time_ms(header.hour_start_ms + u64::from(interval_index) * INTERVAL_MS);
        if !is_selected((interval, tap, direction)) {
            continue;
        }
        let class = section_classes.get(label_index as usize);
        let key = create_key((interval, tap, direction), *class.ok_or_else(create_malformed_error)?);
        let remainder = remainders.get_mut(&key).ok_or_else(create_malformed_error)?;
        while !encoded.is_empty() {
            let (value_index, counters) = take_cell(&mut encoded).ok_or_else(create_malformed_error)?;
            *remainder += -counters;
            cells.push((key, get_value(value_index.index())?, counters));
        }
    }
    let remainders = remainders.into_iter().filter(|(_, counters)| !counters.is_zero());
    cells.extend(remainders.map(|(key, counters)| (key, implied_values[key.class.index()], counters)));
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

fn create_malformed_error() -> DecodeError {
    DecodeError::Malformed("a cell of a sparse section is truncated, or has no value, label or traffic".to_owned())
}
