//! Dense counters for one interval, which are added to the exact totals once per cell.

use crate::label::{ClassTable, Label};
use crate::prefetch::prefetch_element;
use crate::summary::{Link, RecordSummary};
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_report::{Counters, Totals};

/// The cells are emptied after at most this many additions. With the limits on a record, no sum can overflow before.
const MAX_ADDITION_COUNT: usize = 1 << 23;
const MAX_ADDED_BYTES: u64 = u64::MAX / MAX_ADDITION_COUNT as u64;
const MAX_ADDED_PACKETS: u64 = MAX_ADDED_BYTES >> FLOW_COUNT_BITS;
const FLOW_COUNT_BITS: u32 = MAX_ADDITION_COUNT.ilog2() + 1;
/// Additions are applied in bursts of this length, after their cells have been prefetched.
const ADDITION_BURST_LENGTH: usize = 64;

/// With very many links and labels, this memory for further matrices limits the number of threads.
const MAX_PARALLEL_BYTES: usize = 256 << 20;

/// Narrow sums, so that the matrix stays in cache: the bytes, and the packets above `FLOW_COUNT_BITS` bits of flows.
type NarrowSums = [u64; 2];

struct Delta {
    time_ms: u64,
    link: Link,
    label: Label,
    counters: Counters,
}

/// One thread's sums, with a row for each link and a column for each label.
#[repr(align(128))]
pub(crate) struct CellMatrix {
    cells: Vec<NarrowSums>,
    /// The index of a cell and the value to add to it.
    additions: [(usize, NarrowSums); ADDITION_BURST_LENGTH],
    addition_count: usize,
    /// The additions that were applied since the cells were emptied.
    applied_count: usize,
    /// Sums that do not fit into their cell, by its index.
    overflows: Vec<(usize, Counters)>,
    deltas: Vec<Delta>,
}

impl Default for CellMatrix {
    fn default() -> Self {
        let (cells, overflows, deltas) = Default::default();
        Self {
            cells,
            additions: [Default::default(); _],
            addition_count: 0,
            applied_count: 0,
            overflows,
            deltas,
        }
    }
}

impl CellMatrix {
    /// Counts a record of the current slice.
    #[inline(always)]
    pub fn add_record(&mut self, record: &RecordSummary, label: Label, is_first: bool) {
        self.add_to_cell(
            record.origin.row_offset + label.0 as usize,
            record.byte_count,
            record.packet_count,
            is_first,
        );
    }

    #[inline(always)]
    fn add_to_cell(&mut self, cell_index: usize, byte_count: u64, packet_count: u64, is_first: bool) {
        if byte_count > MAX_ADDED_BYTES || packet_count > MAX_ADDED_PACKETS {
            return self.add_overflow(cell_index, byte_count, packet_count, is_first);
        }
        prefetch_element(&self.cells, cell_index);
        self.additions[self.addition_count % ADDITION_BURST_LENGTH] = (
            cell_index,
            [byte_count, packet_count << FLOW_COUNT_BITS | u64::from(is_first)],
        );
        self.addition_count += 1;
        if self.addition_count == ADDITION_BURST_LENGTH {
            self.apply_additions();
        }
    }

    #[cold]
    fn add_overflow(&mut self, cell_index: usize, byte_count: u64, packet_count: u64, is_first: bool) {
        self.overflows.push((
            cell_index,
            Counters {
                bytes: byte_count.into(),
                packets: packet_count.into(),
                flows: is_first.into(),
            },
        ));
    }

    #[inline(never)]
    fn apply_additions(&mut self) {
        if self.applied_count + self.addition_count > MAX_ADDITION_COUNT {
            let cells = self.cells.iter_mut().enumerate();
            self.overflows
                .extend(cells.filter_map(|(cell_index, cell)| Some((cell_index, take_counters(cell)?))));
            self.applied_count = 0;
        }
        self.applied_count += self.addition_count;
        let cells = &mut self.cells[..];
        for &(cell_index, addend) in &self.additions[..std::mem::take(&mut self.addition_count)] {
            cells[cell_index] = std::array::from_fn(|index| cells[cell_index][index] + addend[index]);
        }
    }

    /// Adds signed `counters` to the interval that contains `time_ms`.
    pub fn add_delta(&mut self, time_ms: u64, link: Link, label: Label, counters: Counters) {
        self.deltas.push(Delta {
            time_ms,
            link,
            label,
            counters,
        });
    }
}

/// Empties `cell`, and returns its sums unless they are zero.
#[inline(always)]
fn take_counters(cell: &mut NarrowSums) -> Option<Counters> {
    let [byte_count, packets_and_flows] = (*cell != NarrowSums::default()).then(|| std::mem::take(cell))?;
    let (packet_count, flow_count) = (
        packets_and_flows >> FLOW_COUNT_BITS,
        packets_and_flows % (1 << FLOW_COUNT_BITS),
    );
    Some(Counters {
        bytes: byte_count.into(),
        packets: packet_count.into(),
        flows: flow_count.into(),
    })
}

/// The matrices of all threads, which have the same rows and columns.
#[derive(Default)]
pub(crate) struct Accumulator {
    interval_start_ms: u64,
    label_count: usize,
    /// Indexed by tap and direction.
    row_offsets: Vec<[Option<usize>; 3]>,
    links: Vec<Link>,
    matrices: Vec<CellMatrix>,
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
        add_deltas(
            &mut self.totals,
            classes,
            self.matrices.iter_mut().flat_map(|matrix| matrix.deltas.drain(..)),
        );
    }

    /// Returns the offset of the row of `link`, and adds the row if it is new.
    pub fn find_row(&mut self, link: Link) -> usize {
        self.row_offsets
            .resize(self.row_offsets.len().max(usize::from(link.0) + 1), [None; 3]);
        *self.row_offsets[usize::from(link.0)][link.1 as usize].get_or_insert_with(|| {
            self.links.push(link);
            (self.links.len() - 1) * self.label_count
        })
    }

    pub fn link_count(&self) -> usize {
        self.links.len()
    }

    /// Returns between 1 and `max_count` matrices that have all rows.
    pub fn get_matrices(&mut self, max_count: usize) -> &mut [CellMatrix] {
        let cell_count = self.links.len() * self.label_count;
        let count = max_count.min(1 + MAX_PARALLEL_BYTES / (cell_count * size_of::<NarrowSums>()).max(1));
        self.matrices
            .resize_with(self.matrices.len().max(count), CellMatrix::default);
        self.matrices[..count]
            .iter_mut()
            .for_each(|matrix| matrix.cells.resize(cell_count, NarrowSums::default()));
        &mut self.matrices[..count]
    }

    /// Returns the totals of everything added so far.
    pub fn flush_cells(&mut self, classes: &ClassTable) -> &mut Totals {
        let create_delta = |(cell_index, counters): (usize, Counters)| Delta {
            time_ms: self.interval_start_ms,
            link: self.links[cell_index / self.label_count],
            label: Label((cell_index % self.label_count) as u32),
            counters,
        };
        let mut used_cells = Vec::new();
        for matrix in &mut self.matrices {
            matrix.apply_additions();
            let deltas = matrix
                .overflows
                .drain(..)
                .map(create_delta)
                .chain(matrix.deltas.drain(..));
            add_deltas(&mut self.totals, classes, deltas);
            used_cells.extend((std::mem::take(&mut matrix.applied_count) > 0).then_some(&mut matrix.cells[..]));
        }
        let cell_count = used_cells.iter().map(|cells| cells.len()).max().unwrap_or_default();
        let sums = (0..cell_count).filter_map(|cell_index| {
            let counters = used_cells
                .iter_mut()
                .filter_map(|cells| take_counters(cells.get_mut(cell_index)?));
            Some((
                cell_index,
                counters.reduce(|mut sum, counters| {
                    sum += counters;
                    sum
                })?,
            ))
        });
        add_deltas(&mut self.totals, classes, sums.map(create_delta));
        &mut self.totals
    }
}

fn add_deltas(totals: &mut Totals, classes: &ClassTable, deltas: impl Iterator<Item = Delta>) {
    let mut class_ids = Vec::new();
    deltas.for_each(
        |Delta {
             time_ms,
             link: (tap, direction),
             label,
             counters,
         }| {
            class_ids.resize(classes.names().len(), None);
            let (row, application) = &classes.names()[label.class_index()];
            let class = *class_ids[label.class_index()].get_or_insert_with(|| totals.intern_class(row, application));
            totals.add_traffic(time_ms, tap, direction, class, counters);
            for &outcome in label.get_outcomes() {
                totals.add_outcome(time_ms, tap, outcome, counters);
            }
        },
    );
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::Direction;

    #[test]
    fn largest_additions_never_overflow_a_cell() {
        let (mut accumulator, classes) = (Accumulator::default(), ClassTable::default());
        accumulator.start_slice(0, &classes);
        let cell_index = accumulator.find_row((0, Direction::In));
        let mut expected = Counters::default();
        let largest = std::iter::repeat_n((MAX_ADDED_BYTES, MAX_ADDED_PACKETS), 2 * MAX_ADDITION_COUNT + 1);
        for (byte_count, packet_count) in largest.chain([(MAX_ADDED_BYTES + 1, 0), (0, u64::MAX)]) {
            accumulator.get_matrices(1)[0].add_to_cell(cell_index, byte_count, packet_count, true);
            expected += Counters {
                bytes: byte_count.into(),
                packets: packet_count.into(),
                flows: 1,
            };
        }
        let cells = accumulator.flush_cells(&classes).iter_traffic();
        assert_eq!(cells.map(|(.., counters)| counters).collect::<Vec<_>>(), [expected]);
    }
}
