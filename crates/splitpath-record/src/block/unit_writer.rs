//! Turns the staged records of one unit into the values of its columns, and into what follows its planes.

use super::layout::{
    COMMON_PORTS, CounterExcess, EXPLICIT_PORT_CODE, EntryShape, FIRST_LITERAL_PORT_CODE, FIRST_RECORD_NAME_CODE,
    IPV4_WORD_COUNT, IPV6_WORD_COUNT, LENGTH_BIAS, NARROW_BYTE_WIDTH, NARROW_PACKET_WIDTH, OWN_NAME_CODE,
    UNIT_ROW_COUNT, column,
};
use super::page_writer::{EntryRun, PackedPages, StagedSource};
use super::pairing::EntryOffsets;
use super::staged_lanes::StagedLanes;
use crate::lanes::{UnitLanes, iter_bits, select_first_rows, sum_row_prefixes};
use crate::time::INTERVAL_MS;
use fearless_simd::prelude::*;
use fearless_simd::{f32x16, mask32x16, u16x16, u32x16, u64x8};

/// Exceeds what follows the planes of any unit.
const TAIL_LENGTH_LIMIT: usize = 1024;
/// The index of a further column, which has the end of each first record.
pub(super) const END_COLUMN: usize = column::COUNT;

#[derive(Clone)]
#[repr(C, align(64))]
pub(super) struct UnitBuffer {
    /// `column::TIME` has the starts. The rows that a unit lacks repeat its last.
    pub columns: [UnitLanes; column::COUNT + 1],
    tail: [u8; TAIL_LENGTH_LIMIT + size_of::<u64>()],
    tail_bits: u32,
    pub name_count: u8,
    pub has_wide_counters: bool,
}

/// The narrow packets and bytes of each record, summed over the units of a page.
pub(super) type CounterSums<S> = [[u32x16<S>; 2]; 2];

/// Each row's adjacent mantissas.
struct MantissaLanes<S: Simd> {
    bits: [u64x8<S>; 2],
    widths: u32x16<S>,
}

impl<S: Simd> MantissaLanes<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        Self {
            bits: [u64x8::splat(simd, 0); 2],
            widths: u32x16::splat(simd, 0),
        }
    }

    /// Appends the mantissas of those `values` that are `is_row`, which are below 2^31. Returns the bit lengths of all.
    #[inline(always)]
    fn append_numbers(&mut self, values: u32x16<S>, is_row: mask32x16<S>) -> u32x16<S> {
        const EXPONENT_BIAS: u32 = 127;
        let zeros = u32x16::splat(values.simd, 0);
        // Without its second highest bit, a value is not rounded up to a power of two.
        let floats: f32x16<S> = (values & !(values >> 1)).cast_signed().to_float();
        let exponents = floats.bitcast::<u32x16<S>>() >> (f32::MANTISSA_DIGITS - 1);
        let widths = is_row.select(exponents.max(EXPONENT_BIAS) - EXPONENT_BIAS, zeros);
        let (low, high) = (values & (((zeros + 1) << widths) - 1)).widen();
        let (low_shifts, high_shifts) = self.widths.widen();
        self.bits = [self.bits[0] | low << low_shifts, self.bits[1] | high << high_shifts];
        self.widths += widths;
        exponents.max(EXPONENT_BIAS - 1) - (EXPONENT_BIAS - 1)
    }
}

/// Returns `values - bases` as unsigned (zigzag) numbers that are small when the differences are.
#[inline(always)]
fn encode_differences<S: Simd>(values: u32x16<S>, bases: u32x16<S>) -> u32x16<S> {
    let differences = (values - bases).cast_signed();
    (differences << 1 ^ differences >> 31).cast_unsigned()
}

/// Returns the `values` of `mask` as consecutive 16-bit numbers, and further bytes.
#[inline(always)]
fn compress_halves<S: Simd>(values: u32x16<S>, mask: mask32x16<S>) -> [u8; 2 * UNIT_ROW_COUNT] {
    let (low, high) = values.compress(mask).split();
    let halves: u16x16<S> = low.narrow(high);
    bytemuck::must_cast(halves.to_array())
}

impl UnitBuffer {
    pub const EMPTY: Self = Self {
        columns: [[0; _]; _],
        tail: [0; _],
        tail_bits: 0,
        name_count: 0,
        has_wide_counters: false,
    };

    #[inline(always)]
    pub fn get_tail(&self) -> &[u8] {
        &self.tail[..self.tail_bits.div_ceil(8) as usize]
    }

    #[inline(always)]
    fn set_column<S: Simd>(&mut self, column_index: usize, values: u32x16<S>) {
        values.store_array(&mut self.columns[column_index]);
    }

    /// Replaces the unit with `entries` of `run`. Adds their names, their tags and the excess of their counters to `output`.
    #[inline(always)]
    pub fn stage_rows<S: Simd>(
        &mut self,
        simd: S,
        (source, run): (&StagedSource, &EntryRun),
        entries: &[EntryOffsets],
        sums: &mut CounterSums<S>,
        output: &mut PackedPages,
    ) {
        let offsets = list_offsets(simd, entries);
        let is_row = select_first_rows(simd, entries.len());
        let first = StagedLanes::load_records(simd, source.staged, &offsets[0]);
        let mut second = first;
        if run.shape.is_pair {
            second = StagedLanes::load_records(simd, source.staged, &offsets[1]);
        }
        self.tail_bits = 0;
        let excess_bits = get_excess_bits(&first) | get_excess_bits(&second);
        self.has_wide_counters = excess_bits.simd_ne(0).any_true();
        if self.has_wide_counters {
            self.write_excess(source, run.shape, entries, output);
        }
        self.stage_keys(&first, is_row, run.has_one_key);
        for (index, columns) in column::ADDRESSES.into_iter().enumerate() {
            if run.shape.is_ipv6 {
                let words = StagedLanes::load_ipv6_addresses(simd, source.staged, &offsets[0], index);
                for word_index in 0..words.len() {
                    self.set_column(columns[word_index], words[word_index]);
                }
            } else {
                self.set_column(columns[3], first.ipv4_addresses[index]);
            }
        }
        if source.has_remote_as {
            let numbers = first.load_remote_as_numbers(source.staged, &offsets[0], run.shape.is_ipv6);
            self.set_column(column::REMOTE_AS_NUMBERS[0], numbers);
            if run.shape.is_pair {
                let numbers = second.load_remote_as_numbers(source.staged, &offsets[1], run.shape.is_ipv6);
                self.set_column(column::REMOTE_AS_NUMBERS[1], numbers);
            }
        }
        self.stage_times(&first, &second, run.shape, is_row);
        self.name_count = 0;
        let packet_lengths = self.stage_record(0, &first, is_row, &mut sums[0]);
        self.set_column(column::PACKET_LENGTHS[0], packet_lengths);
        self.stage_names(0, first.name_indexes, u32x16::splat(simd, 0), is_row, source, output);
        if run.shape.is_pair {
            let second_lengths = self.stage_record(1, &second, is_row, &mut sums[1]);
            self.set_column(column::PACKET_LENGTHS[1], second_lengths + LENGTH_BIAS - packet_lengths);
            self.stage_names(1, second.name_indexes, first.name_indexes, is_row, source, output);
        }
        if let Some(slice_offset_ms) = source.tagged_slice_offset_ms {
            let row_masks = [
                (find_boundary_records(&first, slice_offset_ms) & is_row).to_bitmask(),
                (find_boundary_records(&second, slice_offset_ms) & is_row).to_bitmask() * u64::from(run.shape.is_pair),
            ];
            append_tags(source, run.shape, entries, row_masks, &mut output.tags);
        }
    }

    #[cold]
    #[inline(never)]
    fn write_excess(
        &mut self,
        source: &StagedSource,
        shape: EntryShape,
        entries: &[EntryOffsets],
        output: &mut PackedPages,
    ) {
        let mut excess = Vec::<CounterExcess>::new();
        for (row_index, offsets) in (0..).zip(entries) {
            for (record_index, &offset) in (0..).zip(&offsets[..shape.get_record_count()]) {
                let [packet_count, byte_count] = source.staged.get_record::<IPV4_WORD_COUNT>(offset).get_counters();
                let counters = [packet_count >> NARROW_PACKET_WIDTH, byte_count >> NARROW_BYTE_WIDTH];
                output.counters.packets += u128::from(counters[0]) << NARROW_PACKET_WIDTH;
                output.counters.bytes += u128::from(counters[1]) << NARROW_BYTE_WIDTH;
                excess.extend((counters != [0; 2]).then_some((2 * row_index + record_index, counters)));
            }
        }
        let encoded =
            postcard::to_slice(&excess, &mut self.tail).expect("the tail has space for every record's excess");
        self.tail_bits = 8 * encoded.len() as u32;
    }

    /// Sets the columns of the key, except the addresses.
    #[inline(always)]
    fn stage_keys<S: Simd>(&mut self, first: &StagedLanes<S>, is_row: mask32x16<S>, has_one_key: bool) {
        let simd = is_row.token();
        let low_ports = first.ports & u32::from(u16::MAX);
        let mut codes = low_ports + FIRST_LITERAL_PORT_CODE;
        if !has_one_key {
            codes = u32x16::splat(simd, EXPLICIT_PORT_CODE);
            for (code, port) in (EXPLICIT_PORT_CODE + 1..).zip(COMMON_PORTS) {
                codes = low_ports.simd_eq(port).select(u32x16::splat(simd, code), codes);
            }
            let is_explicit = codes.simd_eq(EXPLICIT_PORT_CODE) & is_row;
            let ports = compress_halves(low_ports, is_explicit);
            self.tail[self.tail_bits as usize / 8..][..ports.len()].copy_from_slice(&ports);
            self.tail_bits += u16::BITS * is_explicit.to_bitmask().count_ones();
        }
        self.set_column(column::PORT_CODE, codes);
        self.set_column(column::HIGH_PORT, first.ports >> u16::BITS);
        self.set_column(column::IS_INSIDE_SECOND, first.get_inside_sides());
    }

    #[inline(always)]
    fn stage_times<S: Simd>(
        &mut self,
        first: &StagedLanes<S>,
        second: &StagedLanes<S>,
        shape: EntryShape,
        is_row: mask32x16<S>,
    ) {
        let (starts_ms, durations_ms) = (first.get_start_offsets_ms(), first.get_durations_ms());
        self.set_column(column::TIME, starts_ms);
        self.set_column(END_COLUMN, starts_ms + durations_ms);
        let mut mantissas = MantissaLanes::new(is_row.token());
        self.set_column(
            column::TIME_LENGTHS[0],
            mantissas.append_numbers(durations_ms + 1, is_row),
        );
        if shape.is_pair {
            let differences = encode_differences(second.get_start_offsets_ms(), starts_ms);
            self.set_column(column::TIME_LENGTHS[1], mantissas.append_numbers(differences, is_row));
            let differences = encode_differences(second.get_durations_ms(), durations_ms);
            self.set_column(column::TIME_LENGTHS[2], mantissas.append_numbers(differences, is_row));
        } else {
            self.set_column(column::SIDE, first.get_sides());
        }
        self.write_mantissas(&mantissas);
    }

    /// Stages the attributes and the counters. Returns the bit lengths of the packets.
    #[inline(always)]
    fn stage_record<S: Simd>(
        &mut self,
        record_index: usize,
        record: &StagedLanes<S>,
        is_row: mask32x16<S>,
        sums: &mut [u32x16<S>; 2],
    ) -> u32x16<S> {
        let packet_counts = record.packet_counts[0] & ((1 << NARROW_PACKET_WIDTH) - 1);
        let byte_counts = record.byte_counts[0] & ((1 << NARROW_BYTE_WIDTH) - 1);
        sums[0] = is_row.select(sums[0] + packet_counts, sums[0]);
        sums[1] = is_row.select(sums[1] + byte_counts, sums[1]);
        let mut mantissas = MantissaLanes::new(is_row.token());
        let packet_lengths = mantissas.append_numbers(packet_counts, is_row);
        let byte_lengths = mantissas.append_numbers(byte_counts, is_row);
        self.write_mantissas(&mantissas);
        self.set_column(
            column::BYTE_LENGTHS[record_index],
            byte_lengths + LENGTH_BIAS - packet_lengths,
        );
        self.set_column(column::ATTRIBUTES[record_index], record.get_attributes_indexes());
        packet_lengths
    }

    /// `earlier_indexes` are those of the rows' first records, or 0 if these are the first.
    #[inline(always)]
    fn stage_names<S: Simd>(
        &mut self,
        record_index: usize,
        indexes: u32x16<S>,
        earlier_indexes: u32x16<S>,
        is_row: mask32x16<S>,
        source: &StagedSource,
        output: &mut PackedPages,
    ) {
        let mut codes = u32x16::splat(is_row.token(), 0);
        if source.name_index_bytes > 0 {
            let has_name = indexes.simd_ne(0);
            let is_own = has_name & indexes.simd_ne(earlier_indexes);
            codes = is_own.select(
                codes + OWN_NAME_CODE,
                has_name.select(codes + FIRST_RECORD_NAME_CODE, codes),
            );
            let is_stored = is_own & is_row;
            let name_count = is_stored.to_bitmask().count_ones() as usize;
            let column = &mut output.name_indexes;
            let length = column.len() + name_count * source.name_index_bytes;
            match source.name_index_bytes {
                2 => column.extend_from_slice(&compress_halves(indexes, is_stored)),
                _ => column.extend_from_slice(bytemuck::must_cast_slice(&indexes.compress(is_stored).to_array())),
            }
            column.truncate(length);
            self.name_count += name_count as u8;
        }
        self.set_column(column::NAME_CODES[record_index], codes);
    }

    #[inline(always)]
    fn write_mantissas<S: Simd>(&mut self, mantissas: &MantissaLanes<S>) {
        let ends = sum_row_prefixes(mantissas.widths) + self.tail_bits;
        let starts = ends - mantissas.widths;
        let (low_shifts, high_shifts) = (starts & 7).widen();
        let words = [mantissas.bits[0] << low_shifts, mantissas.bits[1] << high_shifts];
        let words: [u64; UNIT_ROW_COUNT] = bytemuck::must_cast([words[0].to_array(), words[1].to_array()]);
        let offsets = (starts >> 3).to_array();
        let finished_widths = ((ends & !7) - (starts & !7)).to_array();
        let last_byte = self.tail[self.tail_bits as usize / 8 % TAIL_LENGTH_LIMIT];
        let mut pending_bits = u64::from(last_byte) % (1 << (self.tail_bits % 8));
        // The loop is faster with its operands in memory than with extractions from vectors.
        let (words, offsets, finished_widths) = std::hint::black_box((&words, &offsets, &finished_widths));
        for lane in 0..UNIT_ROW_COUNT {
            pending_bits |= words[lane];
            self.tail[offsets[lane] as usize % TAIL_LENGTH_LIMIT..][..8].copy_from_slice(&pending_bits.to_le_bytes());
            pending_bits = pending_bits.wrapping_shr(finished_widths[lane]);
        }
        self.tail_bits = ends[UNIT_ROW_COUNT - 1];
    }
}

/// Returns the offsets of the first and of the second records. The rows after `entries` repeat the last.
#[inline(always)]
fn list_offsets<S: Simd>(simd: S, entries: &[EntryOffsets]) -> [UnitLanes; 2] {
    let mut padded = [entries[entries.len() - 1]; UNIT_ROW_COUNT];
    match entries.first_chunk() {
        Some(all) => padded = *all,
        None => padded[..entries.len()].copy_from_slice(entries),
    }
    let [low, high]: [UnitLanes; 2] = bytemuck::must_cast(padded);
    let (firsts, seconds) = u32x16::load_array(simd, low).deinterleave(u32x16::load_array(simd, high));
    std::hint::black_box([firsts.to_array(), seconds.to_array()])
}

/// Returns 0 where both counters are narrow.
#[inline(always)]
fn get_excess_bits<S: Simd>(record: &StagedLanes<S>) -> u32x16<S> {
    let ([low_packets, high_packets], [low_bytes, high_bytes]) = (record.packet_counts, record.byte_counts);
    low_packets >> NARROW_PACKET_WIDTH | high_packets | low_bytes >> NARROW_BYTE_WIDTH | high_bytes
}

/// Like `touches_boundary`, for the records of a slice that starts at `slice_offset_ms` of its interval.
#[inline(always)]
fn find_boundary_records<S: Simd>(record: &StagedLanes<S>, slice_offset_ms: u32) -> mask32x16<S> {
    let (starts_ms, durations_ms) = (
        record.get_start_offsets_ms() + slice_offset_ms,
        record.get_durations_ms(),
    );
    durations_ms.simd_ne(0) & (starts_ms.simd_eq(0) | (starts_ms + durations_ms).simd_eq(INTERVAL_MS as u32))
}

/// Appends the tags of the first and the second records of `row_masks`, in order of row.
#[inline(always)]
fn append_tags(
    source: &StagedSource,
    shape: EntryShape,
    entries: &[EntryOffsets],
    row_masks: [u64; 2],
    output: &mut Vec<u8>,
) {
    for row_index in iter_bits(row_masks[0] | row_masks[1]) {
        for (mask, offset) in row_masks.into_iter().zip(entries[row_index]) {
            if mask >> row_index & 1 == 1 {
                let tag = match shape.is_ipv6 {
                    true => source.staged.get_tag::<IPV6_WORD_COUNT>(offset),
                    false => source.staged.get_tag::<IPV4_WORD_COUNT>(offset),
                };
                output.extend_from_slice(&tag.to_le_bytes());
            }
        }
    }
}
