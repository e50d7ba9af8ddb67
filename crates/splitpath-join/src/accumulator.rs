//! Dense counters for one interval, which are added to the exact totals once per cell.

use crate::label::{ClassTable, Label};
use crate::prefetch::prefetch_element;
use crate::summary::Summary;
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_record::{Direction, TapId};
use splitpath_report::{Counters, Totals};

/// A tapped link and a direction on it.
pub(crate) type Link = (TapId, Direction);

/// Narrow sums, so that the matrix stays in cache. An addition that would overflow becomes a `Delta` instead.
#[derive(Clone, Copy, Default)]
struct Cell {
    byte_count: u64,
    packet_count: u32,
    flow_count: u32,
}

/// Additions are applied in bursts of this length, after their cells have been prefetched.
const ADDITION_BURST_LENGTH: usize = 64;

#[derive(Clone, Copy)]
struct Addition {
    cell_index: usize,
    byte_count: u64,
    packet_count: u64,
    is_first: bool,
}

struct Delta {
    time_ms: u64,
    link: Link,
    label: Label,
    counters: Counters,
}

/// A matrix with a row for each link and a column for each label.
#[derive(Default)]
pub(crate) struct Accumulator {
    interval_start_ms: u64,
    label_count: usize,
    /// Indexed by tap and direction.
    row_offsets: Vec<[Option<usize>; 3]>,
    links: Vec<Link>,
    cells: Vec<Cell>,
    /// A bit for each cell that was added to since the last flush.
    dirty_bits: Vec<u64>,
    additions: Vec<Addition>,
    deltas: Vec<Delta>,
    totals: Totals,
}

impl Accumulator {
    /// Prepares for the records of one slice. Invalidates earlier row offsets.
    pub fn start_slice(&mut self, slice_start_ms: u64, classes: &ClassTable) {
        let interval_start_ms = align_down(slice_start_ms, INTERVAL_MS);
        if interval_start_ms != self.interval_start_ms || classes.label_count() != self.label_count {
            self.flush_cells(classes);
            self.interval_start_ms = interval_start_ms;
        }
        if classes.label_count() != self.label_count {
            self.label_count = classes.label_count();
            self.row_offsets.clear();
            self.links.clear();
        }
        self.flush_deltas(classes);
    }

    /// Returns the offset of the row of `link`, and adds the row if it is new.
    pub fn find_row(&mut self, link: Link) -> usize {
        self.row_offsets.resize(self.row_offsets.len().max(usize::from(link.0) + 1), [None; 3]);
        *self.row_offsets[usize::from(link.0)][link.1 as usize].get_or_insert_with(|| {
            self.links.push(link);
            self.cells.resize(self.links.len() * self.label_count, Cell::default());
            self.dirty_bits.resize(self.cells.len().div_ceil(64), 0);
            self.cells.len() - self.label_count
        })
    }

    /// Counts a record of the current slice.
    #[inline(always)]
    pub fn add_record(&mut self, record: &Summary, label: Label, is_first: bool) {
        let Summary { byte_count, packet_count, origin, .. } = *record;
        prefetch_element(&self.cells, origin.row_offset + label.0 as usize);
        self.additions.push(Addition {
            cell_index: origin.row_offset + label.0 as usize,
            byte_count,
            packet_count,
            is_first,
        });
        if self.additions.len() == ADDITION_BURST_LENGTH {
            self.apply_additions();
        }
    }

    #[inline(never)]
    fn apply_additions(&mut self) {
        let mut additions = std::mem::take(&mut self.additions);
        additions.drain(..).for_each(|addition| self.apply_addition(addition));
        self.additions = additions;
    }

    #[inline(always)]
    fn apply_addition(&mut self, Addition { cell_index, byte_count, packet_count, is_first }: Addition) {
        self.dirty_bits[cell_index / 64] |= 1 << (cell_index % 64);
        let cell = &mut self.cells[cell_index];
        if let Some(byte_count) = cell.byte_count.checked_add(byte_count)
            && let Some(packet_count) =
                u32::try_from(packet_count).ok().and_then(|count| count.checked_add(cell.packet_count))
            && let Some(flow_count) = cell.flow_count.checked_add(is_first.into())
        {
            *cell = Cell { byte_count, packet_count, flow_count };
        } else {
            self.flush_cell(
                cell_index,
                Counters { bytes: byte_count.into(), packets: packet_count.into(), flows: is_first.into() },
            );
        }
    }

    /// Adds signed `counters` to the interval that contains `time_ms`.
    pub fn add_delta(&mut self, time_ms: u64, link: Link, label: Label, counters: Counters) {
        self.deltas.push(Delta { time_ms, link, label, counters });
    }

    /// Returns the totals of everything added so far.
    pub fn flush_cells(&mut self, classes: &ClassTable) -> &mut Totals {
        self.apply_additions();
        for word_index in 0..self.dirty_bits.len() {
            let mut word = std::mem::take(&mut self.dirty_bits[word_index]);
            while word != 0 {
                self.flush_cell(word_index * 64 + word.trailing_zeros() as usize, Counters::default());
                word &= word - 1;
            }
        }
        self.flush_deltas(classes);
        &mut self.totals
    }

    /// Resets a cell, and keeps its sums plus `counters` as a delta.
    #[inline(never)]
    fn flush_cell(&mut self, cell_index: usize, mut counters: Counters) {
        let cell = std::mem::take(&mut self.cells[cell_index]);
        counters += Counters {
            bytes: cell.byte_count.into(),
            packets: cell.packet_count.into(),
            flows: cell.flow_count.into(),
        };
        let label = Label((cell_index % self.label_count) as u32);
        self.add_delta(self.interval_start_ms, self.links[cell_index / self.label_count], label, counters);
    }

    fn flush_deltas(&mut self, classes: &ClassTable) {
        if self.deltas.is_empty() {
            return;
        }
        let mut class_ids = vec![None; classes.names().len()];
        for Delta { time_ms, link: (tap, direction), label, counters } in self.deltas.drain(..) {
            let (row, application) = &classes.names()[label.class_index()];
            let class =
                *class_ids[label.class_index()].get_or_insert_with(|| self.totals.intern_class(row, application));
            self.totals.add_traffic(time_ms, tap, direction, class, counters);
            for &outcome in label.get_outcomes() {
                self.totals.add_outcome(time_ms, tap, outcome, counters);
            }
        }
    }
}
