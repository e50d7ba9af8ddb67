//! Dense counters for one interval, which are added to the exact totals once per cell.

use crate::label::{ClassTable, FIXED_CLASS_COUNT, Label, SlicePolicy, split_evidence};
use crate::prefetch::prefetch_element;
use crate::record_lanes::RecordLanes;
use crate::sparse_counter::{LabelGroups, SparseContext, SparseCounter};
use crate::summary::{Link, RecordSummary};
use crate::{MemoryPool, Reservation};
use fearless_simd::prelude::*;
use fearless_simd::{mask32x8, u32x8};
use splitpath_record::Evidence;
use splitpath_record::lanes::{LANE_COUNT, store_transposed};
use splitpath_record::time::{INTERVAL_MS, align_down};
use splitpath_report::{ClassId, Counters, SparseDimension, Totals};
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// The cells are emptied after at most this many additions. With the limits on a record, no sum of cells overflows.
const MAX_ADDITION_COUNT: usize = 1 << 23;
const MAX_ADDED_BYTES: u64 = u64::MAX / MAX_ADDITION_COUNT as u64;
const MAX_ADDED_PACKETS: u64 = MAX_ADDED_BYTES >> FLOW_COUNT_BITS;
const FLOW_COUNT_BITS: u32 = MAX_ADDITION_COUNT.ilog2() + 1;
/// Additions are applied in bursts of this length, after their cells have been prefetched.
const ADDITION_BURST_LENGTH: usize = 64;

/// With very many links and labels, this memory for further matrices limits the number of threads.
const MAX_PARALLEL_BYTES: usize = 256 << 20;
/// The buckets of all threads take at most this memory, and the pool's free memory divided by `FREE_MEMORY_DIVISOR`.
const MAX_BUCKET_BYTES: usize = 128 << 20;
const FREE_MEMORY_DIVISOR: usize = 4;
/// They may take the pool's capacity divided by this in any case: spilling as many flows costs less than frequent drains.
const CAPACITY_DIVISOR: usize = 64;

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
    pub sparse: SparseCounter,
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
            sparse: SparseCounter::default(),
        }
    }
}

impl CellMatrix {
    #[inline(always)]
    pub fn prefetch_cells<const N: usize>(&self, additions: &AdditionColumns<N>, labels: &[u32]) {
        for (&row_offset, &label) in additions.row_offsets.iter().zip(labels) {
            prefetch_element(&self.cells, (row_offset + label) as usize);
        }
    }

    /// Like `add_record`, for the first of `additions`, each under its element of `labels`.
    #[inline(never)]
    pub fn add_columns<const N: usize>(&mut self, additions: &AdditionColumns<N>, labels: &[u32]) {
        self.reserve_additions(labels.len());
        let cells = &mut self.cells[..];
        for ((&row_offset, addend), &label) in additions.row_offsets.iter().zip(&additions.addends).zip(labels) {
            let cell = &mut cells[(row_offset + label) as usize];
            *cell = add_sums(*cell, bytemuck::must_cast(*addend));
        }
    }

    /// Counts a record of the current slice.
    #[inline(always)]
    pub fn add_record(&mut self, record: &RecordSummary, label: Label, is_first: bool) {
        self.add_to_cell(
            record.origin.get_row_offset() + label.0 as usize,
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
        let addition_count = std::mem::take(&mut self.addition_count);
        self.reserve_additions(addition_count);
        let cells = &mut self.cells[..];
        for &(cell_index, addend) in &self.additions[..addition_count] {
            cells[cell_index] = add_sums(cells[cell_index], addend);
        }
    }

    /// Makes sure that no cell overflows in `addition_count` additions.
    #[inline]
    fn reserve_additions(&mut self, addition_count: usize) {
        if self.applied_count + addition_count > MAX_ADDITION_COUNT {
            self.empty_cells();
        }
        self.applied_count += addition_count;
    }

    #[cold]
    fn empty_cells(&mut self) {
        let cells = self.cells.iter_mut().enumerate();
        self.overflows
            .extend(cells.filter_map(|(cell_index, cell)| Some((cell_index, take_counters(cell)?))));
        self.applied_count = 0;
    }

    /// Empties the cells of `other` into this matrix.
    fn take_cells(&mut self, other: &mut Self) {
        self.applied_count += std::mem::take(&mut other.applied_count);
        self.cells
            .resize(self.cells.len().max(other.cells.len()), NarrowSums::default());
        for (sum, cell) in self.cells.iter_mut().zip(&mut other.cells) {
            *sum = add_sums(*sum, std::mem::take(cell));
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

/// What up to `N` records add to their cells.
pub(crate) struct AdditionColumns<const N: usize> {
    row_offsets: [u32; N],
    /// The halves of each word of a `NarrowSums`.
    addends: [[u32; 4]; N],
}

impl<const N: usize> AdditionColumns<N> {
    pub const ZEROS: Self = Self {
        row_offsets: [0; _],
        addends: [[0; _]; _],
    };

    /// Sets the eight additions from `start` on. Those that are not `is_counted` add nothing.
    #[inline(always)]
    pub fn set_lanes<S: Simd>(
        &mut self,
        start: usize,
        records: &RecordLanes<S>,
        is_counted: mask32x8<S>,
        is_first: mask32x8<S>,
    ) {
        records
            .row_offsets
            .store_slice(&mut self.row_offsets[start..start + LANE_COUNT]);
        let mask = is_counted.to_vector().cast_unsigned();
        let packet_counts = records.packet_counts & mask;
        let words = [
            records.byte_counts & mask,
            u32x8::splat(mask.simd, 0),
            (packet_counts << FLOW_COUNT_BITS) - (is_counted & is_first).to_vector().cast_unsigned(),
            packet_counts >> (u32::BITS - FLOW_COUNT_BITS),
        ];
        store_transposed(
            words,
            &mut self.addends.as_chunks_mut().0[start / LANE_COUNT],
            |addend| addend,
        );
    }
}

/// Empties `cell`, and returns its sums unless they are zero.
#[inline(always)]
fn take_counters(cell: &mut NarrowSums) -> Option<Counters> {
    let [byte_count, packets_and_flows] = (*cell != NarrowSums::default()).then(|| std::mem::take(cell))?;
    let packet_count = packets_and_flows >> FLOW_COUNT_BITS;
    let flow_count = packets_and_flows % (1 << FLOW_COUNT_BITS);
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
    sparse_context: SparseContext,
    totals: ClassTotals,
}

impl Accumulator {
    /// Prepares for the records of one slice. Invalidates earlier row offsets.
    pub fn start_slice(&mut self, slice_start_ms: u64, classes: &ClassTable, policy: &SlicePolicy) {
        let interval_start_ms = align_down(slice_start_ms, INTERVAL_MS);
        if interval_start_ms != self.interval_start_ms || classes.label_count() != self.label_count {
            self.flush_cells(classes);
            self.interval_start_ms = interval_start_ms;
        }
        if classes.label_count() != self.label_count {
            self.label_count = classes.label_count();
            self.row_offsets.clear();
            self.links.clear();
            self.sparse_context.groups = Arc::new(LabelGroups::new(classes));
        }
        add_deltas(
            &mut self.totals,
            classes,
            &self.sparse_context,
            self.matrices.iter_mut().flat_map(|matrix| matrix.deltas.drain(..)),
        );
        let context = &mut self.sparse_context;
        context.interval_start_ms = interval_start_ms;
        context.rules = policy.rules.get_networks().map(|_| policy.rules.clone());
        context.has_flow_dimensions = slice_start_ms >= policy.dimensions_from_ms;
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

    pub fn cell_count(&self) -> usize {
        self.links.len() * self.label_count
    }

    /// Returns between 1 and `max_count` matrices that have all rows.
    pub fn get_matrices(&mut self, max_count: usize) -> &mut [CellMatrix] {
        let cell_count = self.cell_count();
        let count = max_count.min(1 + MAX_PARALLEL_BYTES / (cell_count * size_of::<NarrowSums>()).max(1));
        self.matrices
            .resize_with(self.matrices.len().max(count), CellMatrix::default);
        for matrix in &mut self.matrices[..count] {
            matrix.cells.resize(cell_count, NarrowSums::default());
            matrix.sparse.start_slice(&self.sparse_context);
        }
        &mut self.matrices[..count]
    }

    fn drain_sparse_counters(&mut self) {
        let counters = self.matrices.iter_mut().map(|matrix| &mut matrix.sparse);
        SparseCounter::drain_counters(counters, &self.sparse_context, &mut self.totals.totals);
    }

    /// Lets the buckets of the sparse counters take a share of `pool`, and frees them if they have far more.
    /// Returns the reservation of the memory by which they may grow.
    pub fn limit_buckets(&mut self, pool: Option<&Arc<MemoryPool>>) -> Option<Reservation> {
        let mut borrowed_bytes: usize = (self.matrices.iter())
            .map(|matrix| matrix.sparse.count_borrowed_bytes())
            .sum();
        let max_bytes = pool.map_or(MAX_BUCKET_BYTES, |pool| {
            let free_bytes =
                (pool.get_capacity_bytes().saturating_add(borrowed_bytes)).saturating_sub(pool.get_reserved_bytes());
            (free_bytes / FREE_MEMORY_DIVISOR)
                .max(pool.get_capacity_bytes() / CAPACITY_DIVISOR)
                .min(MAX_BUCKET_BYTES)
        });
        if borrowed_bytes > 2 * max_bytes {
            self.drain_sparse_counters();
            (self.matrices.iter_mut()).for_each(|matrix| matrix.sparse.release_buckets());
            borrowed_bytes = 0;
        }
        let spare_bytes = max_bytes.saturating_sub(borrowed_bytes);
        self.sparse_context.spare_bytes.store(spare_bytes, Ordering::Relaxed);
        pool.map(|pool| pool.force_reserve(spare_bytes))
    }

    fn flush_cells(&mut self, classes: &ClassTable) {
        for matrix in &mut self.matrices {
            matrix.apply_additions();
            // A busy thread has emptied whole matrices into these.
            let mut overflows = std::mem::take(&mut matrix.overflows);
            overflows.sort_by_key(|&(cell_index, _)| cell_index);
            for row in overflows.chunk_by(|left, right| left.0 / self.label_count == right.0 / self.label_count) {
                let cells = (row.iter()).map(|&(index, counters)| (Label((index % self.label_count) as u32), counters));
                (self.totals).add_row(
                    classes,
                    &self.sparse_context,
                    self.links[row[0].0 / self.label_count],
                    cells,
                );
            }
            add_deltas(&mut self.totals, classes, &self.sparse_context, matrix.deltas.drain(..));
        }
        self.drain_sparse_counters();
        let mut used_matrices = self
            .matrices
            .iter_mut()
            .filter(|matrix| matrix.applied_count > 0)
            .peekable();
        while let Some(matrix) = used_matrices.next() {
            while let Some(other) =
                used_matrices.next_if(|other| matrix.applied_count + other.applied_count <= MAX_ADDITION_COUNT)
            {
                matrix.take_cells(other);
            }
            matrix.applied_count = 0;
            for (row, &link) in matrix.cells.chunks_mut(self.label_count).zip(&self.links) {
                let cells = (0..)
                    .zip(row)
                    .filter_map(|(label, cell)| Some((Label(label), take_counters(cell)?)));
                self.totals.add_row(classes, &self.sparse_context, link, cells);
            }
        }
    }

    /// Returns the totals of everything added since the last call.
    pub fn take_totals(&mut self, classes: &ClassTable) -> Totals {
        self.flush_cells(classes);
        std::mem::take(&mut self.totals).totals
    }

    /// Like `take_totals`, but continues from `totals`.
    pub fn replace_totals(&mut self, classes: &ClassTable, totals: Totals) -> Totals {
        let previous = self.take_totals(classes);
        self.totals.totals = totals;
        previous
    }

    pub fn count_sparse_bytes(&self) -> usize {
        let counter_bytes: usize = self.matrices.iter().map(|matrix| matrix.sparse.memory_bytes()).sum();
        counter_bytes + self.totals.totals.count_sparse_bytes()
    }

    pub fn add_totals(&mut self, other: &Totals) {
        self.totals.totals.merge(other);
    }
}

/// Totals, and their identifier for each class of a `ClassTable` that they have.
#[derive(Default)]
struct ClassTotals {
    totals: Totals,
    class_ids: Vec<Option<ClassId>>,
}

impl ClassTotals {
    #[inline(always)]
    fn find_class_id(&mut self, classes: &ClassTable, class_index: usize) -> ClassId {
        if let Some(&Some(class)) = self.class_ids.get(class_index) {
            return class;
        }
        self.class_ids.resize(classes.names().len(), None);
        let (row, application) = &classes.names()[class_index];
        *self.class_ids[class_index].insert(self.totals.intern_class(row, split_evidence(application).0))
    }

    /// Counts `cells` of one interval and link by evidence. Each has the index of its class.
    fn add_evidence(
        &mut self,
        classes: &ClassTable,
        context: &SparseContext,
        (time_ms, (tap, direction)): (u64, Link),
        cells: &[(usize, Counters)],
    ) {
        let groups = (cells.iter()).map(|&(class_index, _)| context.groups.indexes[class_index] as usize);
        let (true, Some(first_group), Some(last_group)) =
            (context.has_flow_dimensions, groups.clone().min(), groups.max())
        else {
            return;
        };
        let mut sums = vec![[Counters::default(); Evidence::None as usize + 1]; last_group + 1 - first_group];
        for &(class_index, counters) in cells {
            let evidence = match class_index {
                ..FIXED_CLASS_COUNT => Evidence::None,
                _ => split_evidence(&classes.names()[class_index].1).1,
            };
            sums[context.groups.indexes[class_index] as usize - first_group][evidence as usize] += counters;
        }
        for (label, sums) in context.groups.names[first_group..].iter().zip(sums) {
            if sums.iter().any(|sum| !sum.is_zero()) {
                let known_cells = (0..).zip(sums).skip(1);
                (self.totals).add_sparse_cells(
                    SparseDimension::Evidence,
                    (time_ms, tap, direction),
                    label,
                    known_cells,
                );
            }
        }
    }

    /// Adds some cells of one `row` of a matrix, in order of label.
    fn add_row(
        &mut self,
        classes: &ClassTable,
        context: &SparseContext,
        (tap, direction): Link,
        row: impl Iterator<Item = (Label, Counters)>,
    ) {
        let time_ms = context.interval_start_ms;
        let mut cells = Vec::<(usize, Counters)>::new();
        // All labels from the last two of these on have the outcomes of those two.
        let mut label_sums = [Counters::default(); 2 * (FIXED_CLASS_COUNT + 1)];
        for (label, counters) in row {
            match cells.last_mut() {
                Some((class_index, sum)) if *class_index == label.class_index() => *sum += counters,
                _ => cells.push((label.class_index(), counters)),
            }
            label_sums[2 * label.class_index().min(FIXED_CLASS_COUNT) + label.0 as usize % 2] += counters;
        }
        self.add_evidence(classes, context, (time_ms, (tap, direction)), &cells);
        let identify_class = |(class_index, counters)| (self.find_class_id(classes, class_index), counters);
        let cells = Vec::from_iter(cells.into_iter().map(identify_class));
        self.totals.add_link_traffic(time_ms, tap, direction, &cells);
        for (label, counters) in (0..).map(Label).zip(label_sums) {
            if !counters.is_zero() {
                for &outcome in label.get_outcomes() {
                    self.totals.add_outcome(time_ms, tap, outcome, counters);
                }
            }
        }
    }
}

#[inline(always)]
fn add_sums(left: NarrowSums, right: NarrowSums) -> NarrowSums {
    [left[0] + right[0], left[1] + right[1]]
}

fn add_deltas(
    output: &mut ClassTotals,
    classes: &ClassTable,
    context: &SparseContext,
    deltas: impl Iterator<Item = Delta>,
) {
    for delta in deltas {
        let (tap, direction) = delta.link;
        let class = output.find_class_id(classes, delta.label.class_index());
        output
            .totals
            .add_traffic(delta.time_ms, tap, direction, class, delta.counters);
        let cell = (delta.label.class_index(), delta.counters);
        output.add_evidence(classes, context, (delta.time_ms, delta.link), &[cell]);
        for &outcome in delta.label.get_outcomes() {
            output.totals.add_outcome(delta.time_ms, tap, outcome, delta.counters);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::Direction;

    #[test]
    fn largest_additions_never_overflow_a_cell() {
        let mut accumulator = Accumulator::default();
        let classes = ClassTable::default();
        let policy = SlicePolicy {
            rules: splitpath_classify::RuleSet::parse("").unwrap().into(),
            is_shed: false,
            dimensions_from_ms: 0,
        };
        accumulator.start_slice(0, &classes, &policy);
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
        let totals = accumulator.take_totals(&classes);
        let cells = totals.iter_traffic();
        assert_eq!(cells.map(|(.., counters)| counters).collect::<Vec<_>>(), [expected]);
    }
}
