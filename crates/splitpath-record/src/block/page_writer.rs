//! Packs sorted entries into [pages](super::page).

use super::layout::{
    ColumnSpan, EntryShape, IPV4_WORD_COUNT, IPV6_WORD_COUNT, MAX_PAGE_ROW_COUNT, MAX_PAGE_UNIT_COUNT, MAX_PLANE_COUNT,
    NARROW_BYTE_WIDTH, PlaneCounts, UNIT_ROW_COUNT, column,
};
use super::page::{DirectoryEntry, PageHeader};
use super::pages::{NAME_COLUMN, PagesHeader, TAG_COLUMN};
use super::pairing::EntryOffsets;
use super::staging::StagedView;
use super::unit_writer::{END_COLUMN, UnitBuffer};
use crate::TapCounters;
use crate::lanes::UnitLanes;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};

/// The number of entries by which prefetches run ahead.
const PREFETCH_DISTANCE: usize = 2 * UNIT_ROW_COUNT;
const _: () = assert!(MAX_PAGE_UNIT_COUNT <= 1 << (u32::BITS - NARROW_BYTE_WIDTH));

/// What all pages of a block are written from.
pub(super) struct StagedSource<'a> {
    pub staged: StagedView<'a>,
    /// The size of a value in the column of server name indexes: 2 or 4, or 0 if the block has no names.
    pub name_index_bytes: usize,
    /// See `StagedRecords::has_remote_as`.
    pub has_remote_as: bool,
    /// The start of the slice in its interval, if the block has tags.
    pub tagged_slice_offset_ms: Option<u32>,
}

/// Entries of one shape, in order of group.
pub(super) struct EntryRun<'a> {
    /// Its `remote_as_count` is an upper bound of that of each page.
    pub shape: EntryShape,
    pub entries: &'a [EntryOffsets],
    /// A group has 2 to the power of this many partitions.
    pub group_shift: u32,
    /// Returns any partition of the group of an entry, by its index.
    pub get_partition: &'a dyn Fn(usize) -> u16,
    pub has_one_key: bool,
}

/// The part of a block after its dictionaries. Its allocations are reused.
#[derive(Default)]
pub(super) struct PackedPages {
    pub entry_count: usize,
    /// Only the packets and the bytes.
    pub counters: TapCounters,
    /// Some page has remote AS numbers.
    pub has_remote_as: bool,
    pub name_indexes: Vec<u8>,
    pub tags: Vec<u8>,
    header: Vec<u8>,
    pages: Vec<u8>,
}

impl PackedPages {
    pub fn clear(&mut self) {
        (self.entry_count, self.counters, self.has_remote_as) = Default::default();
        for section in [
            &mut self.header,
            &mut self.name_indexes,
            &mut self.tags,
            &mut self.pages,
        ] {
            section.clear();
        }
    }

    /// Adds the columns to `header`, and stores it. It must follow the last page.
    pub fn write_header(&mut self, mut header: PagesHeader) {
        for (kind, column) in [(NAME_COLUMN, &self.name_indexes), (TAG_COLUMN, &self.tags)] {
            (header.columns).extend((!column.is_empty()).then_some((kind, column.len() as u32)));
        }
        postcard::to_extend(&header, &mut self.header).expect("a Vec accepts any header");
    }

    pub fn list_sections(&self) -> [&[u8]; 4] {
        [&self.header, &self.name_indexes, &self.tags, &self.pages]
    }
}

#[repr(align(64))]
struct PlaneBuffer([[UnitLanes; MAX_PLANE_COUNT + 1]; MAX_PAGE_UNIT_COUNT]);

/// Scratch space for one page.
pub(super) struct PageWriter {
    units: Box<[UnitBuffer]>,
    planes: Box<PlaneBuffer>,
}

impl Default for PageWriter {
    fn default() -> Self {
        Self {
            units: vec![UnitBuffer::EMPTY; MAX_PAGE_UNIT_COUNT].into(),
            planes: Box::new(PlaneBuffer([[[0; _]; _]; _])),
        }
    }
}

impl PageWriter {
    /// Appends the pages of `run` to `output`.
    #[inline(never)]
    pub fn write_entries(&mut self, source: &StagedSource, run: &EntryRun, output: &mut PackedPages) {
        output.entry_count += run.entries.len();
        prefetch_entries(source, run, 0, PREFETCH_DISTANCE);
        for start in (0..run.entries.len()).step_by(MAX_PAGE_ROW_COUNT) {
            let row_count = MAX_PAGE_ROW_COUNT.min(run.entries.len() - start);
            dispatch!(Level::new(), simd => self.stage_page(simd, source, run, start, row_count, output));
            dispatch!(Level::new(), simd => self.write_page(simd, run, start, row_count, output));
        }
    }

    #[inline(always)]
    fn stage_page<S: Simd>(
        &mut self,
        simd: S,
        source: &StagedSource,
        run: &EntryRun,
        start: usize,
        row_count: usize,
        output: &mut PackedPages,
    ) {
        let mut sums = [[u32x16::splat(simd, 0); 2]; 2];
        let unit_entries = run.entries[start..][..row_count].chunks(UNIT_ROW_COUNT);
        for (index, (unit, entries)) in self.units.iter_mut().zip(unit_entries).enumerate() {
            prefetch_entries(
                source,
                run,
                start + index * UNIT_ROW_COUNT + PREFETCH_DISTANCE,
                UNIT_ROW_COUNT,
            );
            unit.stage_rows(simd, (source, run), entries, &mut sums, output);
        }
        for [packet_counts, byte_counts] in sums {
            let (low, high) = byte_counts.widen();
            output.counters.packets += u128::from(packet_counts.reduce_sum());
            output.counters.bytes += u128::from((low + high).reduce_sum());
        }
    }

    /// Appends the staged page, which has `row_count` entries of `run` from `start` on, to `output`.
    #[inline(always)]
    fn write_page<S: Simd>(
        &mut self,
        simd: S,
        run: &EntryRun,
        start: usize,
        row_count: usize,
        packed: &mut PackedPages,
    ) {
        let output = &mut packed.pages;
        let units = &self.units[..row_count.div_ceil(UNIT_ROW_COUNT)];
        let planes = &mut self.planes.0[..units.len()];
        let get_group_start = |index: usize| (run.get_partition)(start + index) >> run.group_shift << run.group_shift;
        let shape = EntryShape {
            remote_as_count: count_remote_as_columns(simd, units, run.shape),
            ..run.shape
        };
        packed.has_remote_as |= shape.remote_as_count > 0;
        let mut header = PageHeader {
            shape,
            is_time_end: false,
            has_names: units.iter().any(|unit| unit.name_count > 0),
            group_shift: run.group_shift as u8,
            row_count: row_count as u16,
            last_group_start: get_group_start(row_count - 1),
        };
        let header_offset = output.len();
        output.extend_from_slice(&header.encode(0));
        let spans_offset = output.len();
        planes.iter_mut().for_each(|planes| planes[0] = [0; _]);
        let mut row_width = 0;
        for column_index in shape.iter_columns() {
            let (mut span, mut values_index) = (measure_column(simd, units, column_index), column_index);
            if column_index == column::TIME {
                let end_span = measure_column(simd, units, END_COLUMN);
                if end_span.width < span.width {
                    (span, values_index, header.is_time_end) = (end_span, END_COLUMN, true);
                }
            }
            span.write_to(column_index, output);
            if span.width > 0 {
                let (plane_index, bit_index) = ((row_width / u32::BITS) as usize, row_width % u32::BITS);
                for (unit, planes) in units.iter().zip(&mut *planes) {
                    let bits = (u32x16::load_array_ref(simd, &unit.columns[values_index]) - span.base) >> span.shift;
                    (u32x16::load_array_ref(simd, &planes[plane_index]) | bits << bit_index)
                        .store_array(&mut planes[plane_index]);
                    (bits >> 1 >> (u32::BITS - 1 - bit_index)).store_array(&mut planes[plane_index + 1]);
                }
                row_width += span.width;
            }
        }
        let encoded_header = header.encode(output.len() - spans_offset);
        output[header_offset..spans_offset].copy_from_slice(&encoded_header);

        let count_unit_rows = |index: usize| UNIT_ROW_COUNT.min(row_count - index * UNIT_ROW_COUNT);
        for (index, unit) in units.iter().enumerate() {
            let row_count = count_unit_rows(index);
            let entry = DirectoryEntry {
                group_start: get_group_start(index * UNIT_ROW_COUNT),
                length: PlaneCounts::new(row_width, row_count).count_bytes(row_count) + unit.get_tail().len(),
                has_wide_counters: unit.has_wide_counters,
            };
            output.extend_from_slice(&entry.encode());
        }
        if header.has_names {
            output.extend(units.iter().map(|unit| unit.name_count));
        }
        for (index, (unit, planes)) in units.iter().zip(&*planes).enumerate() {
            write_planes(simd, planes, row_width, count_unit_rows(index), output);
            output.extend_from_slice(unit.get_tail());
        }
    }
}

#[inline(always)]
fn prefetch_entries(source: &StagedSource, run: &EntryRun, start: usize, entry_count: usize) {
    let entries = run.entries.get(start..).unwrap_or_default();
    let entries = &entries[..entry_count.min(entries.len())];
    for &[first, _] in entries {
        match run.shape.is_ipv6 {
            true => source.staged.prefetch_record::<IPV6_WORD_COUNT>(first),
            false => source.staged.prefetch_record::<IPV4_WORD_COUNT>(first),
        }
    }
    if run.shape.is_pair {
        (entries.iter()).for_each(|&[_, second]| source.staged.prefetch_record::<IPV4_WORD_COUNT>(second));
    }
}

/// Returns the least `remote_as_count` for `units`, which were staged with `shape`.
#[inline(always)]
fn count_remote_as_columns<S: Simd>(simd: S, units: &[UnitBuffer], shape: EntryShape) -> u8 {
    let Some(last_index) = usize::from(shape.remote_as_count).checked_sub(1) else {
        return 0;
    };
    let [mut first_bits, mut differing_bits] = [u32x16::splat(simd, 0); 2];
    for unit in units {
        let first = u32x16::load_array_ref(simd, &unit.columns[column::REMOTE_AS_NUMBERS[0]]);
        first_bits |= first;
        differing_bits |= first ^ u32x16::load_array_ref(simd, &unit.columns[column::REMOTE_AS_NUMBERS[last_index]]);
    }
    match differing_bits.simd_ne(0).any_true() {
        true => 2,
        false => first_bits.simd_ne(0).any_true().into(),
    }
}

#[inline(always)]
fn measure_column<S: Simd>(simd: S, units: &[UnitBuffer], column_index: usize) -> ColumnSpan {
    let first = u32x16::splat(simd, units[0].columns[column_index][0]);
    let (mut min, mut max, mut varying_bits) = (first, first, u32x16::splat(simd, 0));
    for unit in units {
        let values = u32x16::load_array_ref(simd, &unit.columns[column_index]);
        (min, max, varying_bits) = (min.min(values), max.max(values), varying_bits | values ^ first);
    }
    let varying_bits = varying_bits.to_array().into_iter().fold(0, |all, bits| all | bits);
    ColumnSpan::new(column_index, [min.reduce_min(), max.reduce_max()], varying_bits)
}

#[inline(always)]
fn write_planes<S: Simd>(simd: S, planes: &[UnitLanes], row_width: u32, row_count: usize, output: &mut Vec<u8>) {
    let counts = PlaneCounts::new(row_width, row_count);
    if row_count == UNIT_ROW_COUNT {
        output.extend_from_slice(bytemuck::must_cast_slice(&planes[..counts.word_count]));
    } else {
        for plane in &planes[..counts.word_count] {
            output.extend_from_slice(bytemuck::must_cast_slice(&plane[..row_count]));
        }
    }
    let mut bits = u32x16::load_array_ref(simd, &planes[counts.word_count]);
    for _ in 0..counts.byte_count {
        let (low, high) = bits.split();
        let (low, high) = low.narrow(high).split();
        output.extend_from_slice(&low.narrow(high).to_array());
        output.truncate(output.len() - (UNIT_ROW_COUNT - row_count));
        bits >>= u8::BITS;
    }
    for _ in 0..counts.bit_count {
        output.extend_from_slice(&((bits & 1).simd_ne(0).to_bitmask() as u16).to_le_bytes());
        bits >>= 1;
    }
}
