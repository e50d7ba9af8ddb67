//! The columns into which a chunk of rows is converted.

use crate::counters::CounterKind;
use crate::observation::RouterPath;
use crate::sampling::Sampling;
use crate::values::{CHUNK_ROW_COUNT, GROUP_ROW_COUNT, RowChunk};
use splitpath_record::{ROW_CAPACITY, RecordColumns};
use std::collections::BTreeMap;

/// How the counters of a row become the traffic's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Scale {
    pub sampling: Sampling,
    /// The result is an estimate even without sampling.
    pub is_estimate: bool,
}

impl Scale {
    pub const EXACT: Self = Self {
        sampling: Sampling::NONE,
        is_estimate: false,
    };

    /// `scales` has one element for each row, or a single one for all.
    #[inline(always)]
    pub(super) fn select_for_row(scales: &[Self], index: usize) -> Self {
        scales[(index % CHUNK_ROW_COUNT).min(scales.len() - 1)]
    }
}

/// The forward half of row `i` has index `i`, and its reverse half has index `CHUNK_ROW_COUNT + i`.
pub(super) struct FlowColumns {
    pub records: RecordColumns,
    pub paths: [RouterPath; ROW_CAPACITY],
    /// Equal in all rows that state the same start. `start_ms` is not, if it is derived from a header in seconds.
    pub stated_starts: [u64; CHUNK_ROW_COUNT],
    pub has_starts: bool,
    pub counter_kinds: [CounterKind; CHUNK_ROW_COUNT],
    /// Some of `counter_kinds` may be other than `Delta`.
    pub has_totals: bool,
    pub rejections: Rejections,
}

impl Default for FlowColumns {
    fn default() -> Self {
        Self {
            records: RecordColumns::default(),
            paths: [RouterPath::default(); _],
            stated_starts: [0; _],
            has_starts: false,
            counter_kinds: [CounterKind::Delta; _],
            has_totals: false,
            rejections: Rejections::default(),
        }
    }
}

/// The first cause for which each invalid row is rejected, by its index.
#[derive(Default)]
pub(super) struct Rejections(pub BTreeMap<usize, String>);

impl Rejections {
    #[cold]
    pub fn reject_all(&mut self, row_count: usize, cause: &str) {
        (0..row_count).for_each(|index| self.reject_row(index, cause));
    }

    #[cold]
    pub fn reject_row(&mut self, index: usize, cause: &str) {
        self.0.entry(index).or_insert_with(|| cause.to_owned());
    }
}

impl FlowColumns {
    /// Gives the reverse halves what they share with the forward ones. Their counters, flags and roles are set.
    #[inline(always)]
    pub fn complete_reverse_halves(&mut self, chunk: &RowChunk, has_paths: bool) {
        let Self { records, paths, .. } = self;
        let [source_addresses, destination_addresses] = &mut records.addresses;
        let [source_ports, destination_ports] = &mut records.ports;
        for index in (0..chunk.row_count()).step_by(GROUP_ROW_COUNT) {
            macro_rules! copy_to_reverse {
                ($($forward:expr => $reverse:expr),*) => {$(
                    let group: [_; GROUP_ROW_COUNT] = $forward.as_chunks().0[index / GROUP_ROW_COUNT];
                    $reverse.as_chunks_mut().0[(CHUNK_ROW_COUNT + index) / GROUP_ROW_COUNT] = group;
                )*};
                ($($column:ident),*) => { copy_to_reverse!($(records.$column => records.$column),*) };
            }
            copy_to_reverse!(source_addresses => destination_addresses, destination_addresses => source_addresses);
            copy_to_reverse!(source_ports => destination_ports, destination_ports => source_ports);
            copy_to_reverse!(start_ms, end_ms, protocols, is_bypassed);
            copy_to_reverse!(app_protocols, server_names, content_types);
        }
        if has_paths {
            (0..chunk.row_count()).for_each(|index| paths[CHUNK_ROW_COUNT + index] = paths[index].to_reverse());
        }
    }
}
