//! A table of a version as the sum of signed parts, which may overlap. See journal/design/publication-parts.md.
//!
//! A part has the encoding of its section, so every section of an earlier version is a valid part. The last part has the
//! *frame* of the sum: all that is not a cell. A cell whose class, label or value the frame lacks does not count.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use splitpath_record::{Direction, TapId};

use crate::codec::{append_value, decode_borrowed};
use crate::parallel::{create_states, map_in_parallel};
use crate::run::{RunAdder, push_cell, take_cell};
use crate::sparse::SparseSection;
use crate::table::RunKey;
use crate::version::{CellSection, decode_cell_section};
use crate::{ClassId, ClassName, DecodeError, SectionKind, Versioned, encode_versioned};

/// An addend is merged with the part before it unless that is this many times as large, so there are few parts.
const MIN_SIZE_RATIO: usize = 2;

/// The key and the encoded cells of each run.
type Runs<'a, K> = Vec<(K, &'a [u8])>;

/// Like [`Runs`], in ascending order and without an empty run. Those that were not summed are borrowed.
type SummedRuns<'a, K> = Vec<(K, Cow<'a, [u8]>)>;

/// A section whose cells are in runs, and have an index into its columns. The cells end its encoding.
trait PartTable: Versioned {
    type Key: Copy + Ord + Send;
    type Column: Eq + Hash;

    /// Returns a table that shares its cells with `encoded`.
    fn decode_shared(encoded: &Bytes) -> Result<Self, DecodeError>;

    fn get_columns(&self) -> &[Self::Column];

    /// Returns the runs that count in `frame`, with the keys that they have there.
    fn list_runs_in(&self, frame: &Self) -> Result<Runs<'_, Self::Key>, DecodeError>;

    /// Returns the frame of this table with the keys and lengths of other `runs`, but without their cells.
    fn with_runs(&self, runs: Vec<(Self::Key, usize)>) -> Self;
}

impl PartTable for CellSection {
    type Key = RunKey;
    type Column = ClassName;

    fn decode_shared(encoded: &Bytes) -> Result<Self, DecodeError> {
        decode_cell_section(encoded)
    }

    fn get_columns(&self) -> &[ClassName] {
        self.1.classes()
    }

    fn list_runs_in(&self, _frame: &Self) -> Result<Runs<'_, RunKey>, DecodeError> {
        self.1.list_runs()
    }

    fn with_runs(&self, runs: Vec<(RunKey, usize)>) -> Self {
        (self.0.clone(), self.1.with_cells(runs, Bytes::new()))
    }
}

impl PartTable for SparseSection {
    type Key = (u8, TapId, Direction, u32);
    type Column = u32;

    fn decode_shared(encoded: &Bytes) -> Result<Self, DecodeError> {
        let (values, unlisted, labels, runs, cells) = decode_borrowed::<Self, _>(encoded)?;
        Ok(Self {
            values,
            unlisted,
            labels,
            runs,
            cells: encoded.slice_ref(cells),
        })
    }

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

    fn with_runs(&self, runs: Vec<(Self::Key, usize)>) -> Self {
        let flatten_run = |((interval_index, tap, direction, label_index), length)| {
            (interval_index, tap, direction, label_index, length)
        };
        Self {
            values: self.values.clone(),
            unlisted: self.unlisted,
            labels: self.labels.clone(),
            runs: runs.into_iter().map(flatten_run).collect(),
            cells: Bytes::new(),
        }
    }
}

fn create_malformed_error() -> DecodeError {
    DecodeError::Malformed("a run of a part is truncated, or has an unknown label, class or value".to_owned())
}

/// Returns the sum of `added` less that of `subtracted`, in `frame`. Returns `None` if its cells exceed `max_bytes`.
fn combine_tables<'a, T: PartTable>(
    frame: &T,
    added: &'a [T],
    subtracted: &'a [T],
    max_bytes: usize,
) -> Result<Option<SummedRuns<'a, T::Key>>, DecodeError> {
    let tables = Vec::from_iter(added.iter().chain(subtracted));
    let frame_indexes = FxHashMap::from_iter(frame.get_columns().iter().zip((0..).map(ClassId::from_index)));
    let map_columns =
        |table: &&T| Vec::from_iter((table.get_columns().iter()).map(|name| frame_indexes.get(name).copied()));
    let column_indexes = Vec::from_iter(tables.iter().map(map_columns));
    let has_frame_columns = Vec::from_iter(tables.iter().map(|table| table.get_columns() == frame.get_columns()));
    let mut addends = BTreeMap::<_, Vec<_>>::new();
    for (table_index, table) in tables.iter().enumerate() {
        for (key, encoded) in table.list_runs_in(frame)? {
            addends.entry(key).or_default().push((table_index, encoded));
        }
    }
    let (added_count, length) = (added.len(), AtomicUsize::new(0));
    let mut adders = create_states(addends.values().flatten().map(|(_, encoded)| encoded.len()).sum());
    let combine_run = |adder: &mut RunAdder, (key, addends): (T::Key, Vec<(usize, &'a [u8])>)| {
        let is_added = |table_index: usize| table_index < added_count;
        let keeps_columns = addends.iter().all(|&(table_index, _)| has_frame_columns[table_index]);
        // Most runs are unchanged, and are not decoded. In each part, a run ascends by column and has no zero cell.
        let sum = match addends[..] {
            [(table_index, encoded)] if keeps_columns && is_added(table_index) => Cow::Borrowed(encoded),
            [(left, new), (right, old)] if keeps_columns && is_added(left) != is_added(right) && new == old => {
                Cow::default()
            }
            _ => {
                for (table_index, mut encoded) in addends {
                    while !encoded.is_empty() {
                        let (column, counters) = take_cell(&mut encoded).ok_or_else(create_malformed_error)?;
                        let index = column_indexes[table_index].get(column.index());
                        if let Some(index) = *index.ok_or_else(create_malformed_error)? {
                            adder.add_cell(index, if is_added(table_index) { counters } else { -counters });
                        }
                    }
                }
                let mut cells = Vec::new();
                adder.drain_cells(|index, counters| push_cell(&mut cells, index, counters));
                Cow::Owned(cells)
            }
        };
        length.fetch_add(sum.len(), Ordering::Relaxed);
        Ok((key, sum))
    };
    let is_within_limit = || length.load(Ordering::Relaxed) <= max_bytes;
    let runs = map_in_parallel(
        &mut adders,
        addends.into_iter().take_while(|_| is_within_limit()),
        combine_run,
    );
    let mut runs: SummedRuns<_> = runs.into_iter().collect::<Result<_, DecodeError>>()?;
    runs.retain(|(_, cells)| !cells.is_empty());
    Ok(is_within_limit().then_some(runs))
}

fn sum_tables<T: PartTable>(tables: &[T]) -> Result<(&T, SummedRuns<'_, T::Key>), DecodeError> {
    let frame = (tables.last()).ok_or_else(|| DecodeError::Malformed("a section has no part".to_owned()))?;
    let runs = combine_tables(frame, tables, &[], usize::MAX)?;
    Ok((frame, runs.expect("the size has no limit")))
}

/// Returns the encoding of the table that has `runs` in `frame`, up to its cells.
fn encode_frame<T: PartTable>(frame: &T, runs: &SummedRuns<T::Key>) -> Vec<u8> {
    let lengths = Vec::from_iter(runs.iter().map(|(key, cells)| (*key, cells.len())));
    let cells_length: usize = lengths.iter().map(|(_, length)| length).sum();
    let mut encoded = encode_versioned(&frame.with_runs(lengths));
    // The last byte is the length of the cells.
    encoded.pop();
    append_value(&cells_length, &mut encoded);
    encoded
}

fn list_pieces<'a, K>(encoded_frame: &'a [u8], runs: &'a SummedRuns<K>) -> Vec<&'a [u8]> {
    Vec::from_iter(
        [encoded_frame]
            .into_iter()
            .chain(runs.iter().map(|(_, cells)| &**cells)),
    )
}

fn encode_table<T: PartTable>(frame: &T, runs: &SummedRuns<T::Key>) -> Vec<u8> {
    list_pieces(&encode_frame(frame, runs), runs).concat()
}

fn decode_parts<T: PartTable>(parts: Vec<impl Into<Bytes>>) -> Result<Vec<T>, DecodeError> {
    parts.into_iter().map(|part| T::decode_shared(&part.into())).collect()
}

fn encode_sum<T: PartTable>(tables: Vec<T>) -> Result<Vec<u8>, DecodeError> {
    sum_tables(&tables).map(|(frame, runs)| encode_table(frame, &runs))
}

/// Whether `encode_sum` would return `target`.
fn has_sum<T: PartTable>(tables: &[T], target: &[u8]) -> Result<bool, DecodeError> {
    let (frame, runs) = sum_tables(tables)?;
    let encoded_frame = encode_frame(frame, &runs);
    let remainder = (list_pieces(&encoded_frame, &runs).into_iter()).try_fold(target, <[u8]>::strip_prefix);
    Ok(remainder.is_some_and(<[u8]>::is_empty))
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
    pub content: Bytes,
}

/// Returns the addend that turns `parts` into the section `target`, or `None` if `target` is better stored whole.
pub fn encode_addend(kind: SectionKind, target: &Bytes, parts: Vec<Bytes>) -> Result<Option<Addend>, DecodeError> {
    match kind {
        SectionKind::Cells(_) => encode_table_addend::<CellSection>(target, parts),
        SectionKind::Sparse(..) => encode_table_addend::<SparseSection>(target, parts),
        _ => Ok(None),
    }
}

fn encode_table_addend<T: PartTable>(target: &Bytes, parts: Vec<Bytes>) -> Result<Option<Addend>, DecodeError> {
    let lengths = Vec::from_iter(parts.iter().map(Bytes::len));
    let mut tables = decode_parts::<T>(parts)?;
    let target_table = [T::decode_shared(target)?];
    while let Some(&length) = lengths[..tables.len()].last() {
        let max_bytes = length.min(target.len()) / MIN_SIZE_RATIO;
        if let Some(difference) = combine_tables(&target_table[0], &target_table, &tables, max_bytes)?
            && let content = Bytes::from(encode_table(&target_table[0], &difference))
            && content.len() <= max_bytes
        {
            let kept_count = tables.len();
            tables.push(T::decode_shared(&content)?);
            // Readers check the sum against the section's digest, so another sum could never be read.
            return Ok(has_sum(&tables, target)?.then_some(Addend { kept_count, content }));
        }
        tables.pop();
    }
    Ok(None)
}

#[cfg(test)]
mod tests;
