//! Dense counters for one interval, which are added to the exact totals once per cell.

use crate::label::{ClassTable, Label};
use crate::prefetch::prefetch_element;
use crate::summary::Summary;
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_record::{Direction, TapId};
use splitpath_report::{Counters, Totals};

/// A tapped link and a direction on it.
pub(crate) type Link = (TapId, Direction);

/// The cells are emptied after at most this many additions. With the limits on a record, no sum can overflow before.
const MAX_ADDITION_COUNT: usize = 1 << 23;
const MAX_ADDED_BYTES: u64 = u64::MAX / MAX_ADDITION_COUNT as u64;
const MAX_ADDED_PACKETS: u64 = MAX_ADDED_BYTES >> FLOW_COUNT_BITS;
const FLOW_COUNT_BITS: u32 = MAX_ADDITION_COUNT.ilog2() + 1;
/// Additions are applied in bursts of this length, after their cells have been prefetched.
const ADDITION_BURST_LENGTH: usize = 64;

/// Narrow sums, so that the matrix stays in cache: the bytes, and the packets above `FLOW_COUNT_BITS` bits of flows.
type Cell = [u64; 2];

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
    /// The index of a cell and the value to add to it.
    additions: Vec<(usize, Cell)>,
    /// The additions that were applied since the cells were emptied.
    applied_count: usize,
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
            self.cells.len() - self.label_count
        })
    }

    /// Counts a record of the current slice.
    #[inline(always)]
    pub fn add_record(&mut self, record: &Summary, label: Label, is_first: bool) {
        self.add_to_cell(record.origin.row_offset + label.0 as usize, record.byte_count, record.packet_count, is_first);
    }

    #[inline(always)]
    fn add_to_cell(&mut self, cell_index: usize, byte_count: u64, packet_count: u64, is_first: bool) {
        if byte_count > MAX_ADDED_BYTES || packet_count > MAX_ADDED_PACKETS {
            return self.add_cell_delta(cell_index, byte_count, packet_count, is_first.into());
        }
        prefetch_element(&self.cells, cell_index);
        self.additions.push((cell_index, [byte_count, packet_count << FLOW_COUNT_BITS | u64::from(is_first)]));
        if self.additions.len() == ADDITION_BURST_LENGTH {
            self.apply_additions();
        }
    }

    #[inline(never)]
    fn apply_additions(&mut self) {
        if self.applied_count + self.additions.len() > MAX_ADDITION_COUNT {
            self.empty_cells();
        }
        self.applied_count += self.additions.len();
        let cells = &mut self.cells[..];
        for &(cell_index, addend) in &self.additions {
            cells[cell_index] = std::array::from_fn(|index| cells[cell_index][index] + addend[index]);
        }
        self.additions.clear();
    }

    /// Adds signed `counters` to the interval that contains `time_ms`.
    pub fn add_delta(&mut self, time_ms: u64, link: Link, label: Label, counters: Counters) {
        self.deltas.push(Delta { time_ms, link, label, counters });
    }

    /// Returns the totals of everything added so far.
    pub fn flush_cells(&mut self, classes: &ClassTable) -> &mut Totals {
        self.apply_additions();
        self.empty_cells();
        self.flush_deltas(classes);
        &mut self.totals
    }

    /// Moves the sums of the cells to deltas.
    fn empty_cells(&mut self) {
        if std::mem::take(&mut self.applied_count) == 0 {
            return;
        }
        for cell_index in 0..self.links.len() * self.label_count {
            let cell @ [byte_count, packets_and_flows] = std::mem::take(&mut self.cells[cell_index]);
            if cell != Cell::default() {
                let flow_count = packets_and_flows % (1 << FLOW_COUNT_BITS);
                self.add_cell_delta(cell_index, byte_count, packets_and_flows >> FLOW_COUNT_BITS, flow_count);
            }
        }
    }

    #[cold]
    fn add_cell_delta(&mut self, cell_index: usize, byte_count: u64, packet_count: u64, flow_count: u64) {
        let (link, label) = (self.links[cell_index / self.label_count], Label((cell_index % self.label_count) as u32));
        let counters = Counters { bytes: byte_count.into(), packets: packet_count.into(), flows: flow_count.into() };
        self.add_delta(self.interval_start_ms, link, label, counters);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_additions_never_overflow_a_cell() {
        let (mut accumulator, classes) = (Accumulator::default(), ClassTable::default());
        accumulator.start_slice(0, &classes);
        let cell_index = accumulator.find_row((0, Direction::In));
        let mut expected = Counters::default();
        let largest = std::iter::repeat_n((MAX_ADDED_BYTES, MAX_ADDED_PACKETS), 2 * MAX_ADDITION_COUNT + 1);
        for (byte_count, packet_count) in largest.chain([(MAX_ADDED_BYTES + 1, 0), (0, u64::MAX)]) {
            accumulator.add_to_cell(cell_index, byte_count, packet_count, true);
            expected += Counters { bytes: byte_count.into(), packets: packet_count.into(), flows: 1 };
        }
        let cells = accumulator.flush_cells(&classes).iter_traffic();
        assert_eq!(cells.map(|(.., counters)| counters).collect::<Vec<_>>(), [expected]);
    }
}
