//! A table of a version as the sum of signed parts, which may overlap. See journal/design/publication-parts.md.
//!
//! A part has the encoding of its section, so every section of an earlier version is a valid part. The last part has the
//! *frame* of the sum: all that is not a cell. A cell whose class, label or value the frame lacks does not count.

use std::collections::BTreeMap;
use std::hash::Hash;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use splitpath_record::{Direction, TapId};

use crate::run::{RunAdder, push_cell, take_cell};
use crate::sparse::SparseSection;
use crate::table::RunKey;
use crate::version::CellSection;
use crate::{ClassId, ClassName, DecodeError, SectionKind, Versioned, decode_versioned, encode_versioned};

/// An addend is merged with the part before it unless that is this many times as large, so there are few parts.
const MIN_SIZE_RATIO: usize = 2;

/// The key and the encoded cells of each run.
type Runs<'a, K> = Vec<(K, &'a [u8])>;

/// A section whose cells are in runs, and have an index into its columns.
trait PartTable: Versioned {
    type Key: Copy + Ord;
    type Column: Eq + Hash;

    fn get_columns(&self) -> &[Self::Column];

    /// Returns the runs that count in `frame`, with the keys that they have there.
    fn list_runs_in(&self, frame: &Self) -> Result<Runs<'_, Self::Key>, DecodeError>;

    /// Returns the frame of this table with other cells. `runs` has each key's length in `cells`.
    fn with_cells(&self, runs: Vec<(Self::Key, usize)>, cells: Bytes) -> Self;
}

impl PartTable for CellSection {
    type Key = RunKey;
    type Column = ClassName;

    fn get_columns(&self) -> &[ClassName] {
        self.1.classes()
    }

    fn list_runs_in(&self, _frame: &Self) -> Result<Runs<'_, RunKey>, DecodeError> {
        self.1.list_runs()
    }

    fn with_cells(&self, runs: Vec<(RunKey, usize)>, cells: Bytes) -> Self {
        (self.0.clone(), self.1.with_cells(runs, cells))
    }
}

impl PartTable for SparseSection {
    type Key = (u8, TapId, Direction, u32);
    type Column = u32;

    fn get_columns(&self) -> &[u32] {
        &self.values
    }

    fn list_runs_in(&self, frame: &Self) -> Result<Runs<'_, Self::Key>, DecodeError> {
        let find_label = |(label, _): &(String, u32)| frame.labels.binary_search_by(|(other, _)| other.cmp(label)).ok();
        let label_indexes = Vec::from_iter(self.labels.iter().map(find_label));
        let mut remaining = &self.cells[..];
        let mut runs = Vec::new();
        for &(interval_index, tap, direction, label_index, length) in &self.runs {
            let run = remaining
                .split_off(..length)
                .zip(label_indexes.get(label_index as usize));
            let (encoded, label_index) = run.ok_or_else(create_malformed_error)?;
            runs.extend(label_index.map(|index| ((interval_index, tap, direction, index as u32), encoded)));
        }
        Ok(runs)
    }

    fn with_cells(&self, runs: Vec<(Self::Key, usize)>, cells: Bytes) -> Self {
        let flatten_run = |((interval_index, tap, direction, label_index), length)| {
            (interval_index, tap, direction, label_index, length)
        };
        Self {
            values: self.values.clone(),
            unlisted: self.unlisted,
            labels: self.labels.clone(),
            runs: runs.into_iter().map(flatten_run).collect(),
            cells,
        }
    }
}

fn create_malformed_error() -> DecodeError {
    DecodeError::Malformed("a run of a part is truncated, or has an unknown label, class or value".to_owned())
}

/// Returns the sum of `added` less that of `subtracted`, in `frame`. Returns `None` if its cells exceed `max_bytes`.
fn combine_tables<T: PartTable>(
    frame: &T,
    added: &[T],
    subtracted: &[T],
    max_bytes: usize,
) -> Result<Option<T>, DecodeError> {
    let tables = Vec::from_iter(added.iter().chain(subtracted));
    let frame_indexes = FxHashMap::from_iter(frame.get_columns().iter().zip((0..).map(ClassId::from_index)));
    let map_columns = |table: &&T| Vec::from_iter((table.get_columns().iter()).map(|name| frame_indexes.get(name)));
    let column_indexes = Vec::from_iter(tables.iter().map(map_columns));
    let has_frame_columns = Vec::from_iter(tables.iter().map(|table| table.get_columns() == frame.get_columns()));
    let mut addends = BTreeMap::<_, Vec<_>>::new();
    for (table_index, table) in tables.iter().enumerate() {
        for (key, encoded) in table.list_runs_in(frame)? {
            addends.entry(key).or_default().push((table_index, encoded));
        }
    }
    let (mut runs, mut cells, mut adder) = (Vec::new(), Vec::new(), RunAdder::default());
    for (key, addends) in addends {
        let offset = cells.len();
        let is_added = |table_index: usize| table_index < added.len();
        let keeps_columns = addends.iter().all(|&(table_index, _)| has_frame_columns[table_index]);
        // Most runs are unchanged, and are not decoded. In each part, a run ascends by column and has no zero cell.
        match addends[..] {
            [(table_index, encoded)] if keeps_columns && is_added(table_index) => cells.extend_from_slice(encoded),
            [(left, new), (right, old)] if keeps_columns && is_added(left) != is_added(right) && new == old => {}
            _ => {
                for (table_index, mut encoded) in addends {
                    while !encoded.is_empty() {
                        let (column, counters) = take_cell(&mut encoded).ok_or_else(create_malformed_error)?;
                        let index = column_indexes[table_index].get(column.index());
                        if let Some(&index) = *index.ok_or_else(create_malformed_error)? {
                            adder.add_cell(index, if is_added(table_index) { counters } else { -counters });
                        }
                    }
                }
                adder.drain_cells(|index, counters| push_cell(&mut cells, index, counters));
            }
        }
        if cells.len() > max_bytes {
            return Ok(None);
        }
        runs.extend((cells.len() > offset).then_some((key, cells.len() - offset)));
    }
    Ok(Some(frame.with_cells(runs, cells.into())))
}

fn decode_parts<T: PartTable>(parts: Vec<Vec<u8>>) -> Result<Vec<T>, DecodeError> {
    parts.into_iter().map(|part| decode_versioned(&part)).collect()
}

fn encode_sum<T: PartTable>(tables: Vec<T>) -> Result<Vec<u8>, DecodeError> {
    let frame = (tables.last()).ok_or_else(|| DecodeError::Malformed("a section has no part".to_owned()))?;
    let sum = combine_tables(frame, &tables, &[], usize::MAX)?.expect("the size has no limit");
    drop(tables);
    Ok(encode_versioned(&sum))
}

/// Returns the section of `kind` that is the sum of `parts`.
pub fn sum_parts(kind: SectionKind, mut parts: Vec<Vec<u8>>) -> Result<Vec<u8>, DecodeError> {
    match kind {
        _ if parts.len() == 1 => Ok(parts.remove(0)),
        SectionKind::Cells(_) => encode_sum(decode_parts::<CellSection>(parts)?),
        SectionKind::Sparse(..) => encode_sum(decode_parts::<SparseSection>(parts)?),
        _ => Err(DecodeError::Malformed(format!(
            "section {kind:?} has {} parts, expected 1",
            parts.len()
        ))),
    }
}

/// A part that completes the first `kept_count` parts of an earlier section to a new one.
pub struct Addend {
    pub kept_count: usize,
    pub content: Vec<u8>,
}

/// Returns the addend that turns `parts` into the section `target`, or `None` if `target` is better stored whole.
pub fn encode_addend(kind: SectionKind, target: &[u8], parts: Vec<Vec<u8>>) -> Result<Option<Addend>, DecodeError> {
    match kind {
        SectionKind::Cells(_) => encode_table_addend::<CellSection>(target, parts),
        SectionKind::Sparse(..) => encode_table_addend::<SparseSection>(target, parts),
        _ => Ok(None),
    }
}

fn encode_table_addend<T: PartTable>(target: &[u8], parts: Vec<Vec<u8>>) -> Result<Option<Addend>, DecodeError> {
    let lengths = Vec::from_iter(parts.iter().map(Vec::len));
    let mut tables = decode_parts::<T>(parts)?;
    let target_table = [decode_versioned::<T>(target)?];
    while let Some(&length) = lengths[..tables.len()].last() {
        let max_bytes = length.min(target.len()) / MIN_SIZE_RATIO;
        if let Some(difference) = combine_tables(&target_table[0], &target_table, &tables, max_bytes)?
            && let content = encode_versioned(&difference)
            && content.len() <= max_bytes
        {
            let kept_count = tables.len();
            drop(target_table);
            tables.push(difference);
            // Readers check the sum against the section's digest, so another sum could never be read.
            return Ok((encode_sum(tables)? == target).then_some(Addend { kept_count, content }));
        }
        tables.pop();
    }
    Ok(None)
}

#[cfg(test)]
mod tests;
