//! Unpacks and validates a [page](super::page), in *stripes* of a few units.
//!
//! Each step is a short loop over all units or rows of a stripe. One loop over units would spill its vectors, and wait for
//! each step's result (journal/design/vector-pages.md).

use super::layout::{
    COMMON_PORTS, ColumnSpan, CounterExcess, EXPLICIT_PORT_CODE, EntryShape, FIRST_LITERAL_PORT_CODE,
    FIRST_RECORD_NAME_CODE, LENGTH_BIAS, MAX_PLANE_COUNT, MAX_TIME_LENGTHS, NARROW_BYTE_WIDTH, NARROW_PACKET_WIDTH,
    OWN_NAME_CODE, PlaneCounts, UNIT_ROW_COUNT, column, load_padded,
};
use super::page::{Page, UNIT_LENGTH_LIMIT, Unit, UnitMask};
use super::row_columns::{Column, MAX_STRIPE_UNIT_COUNT, RowColumns};
use crate::lanes::{select_first_rows, sum_row_prefixes};
use crate::time::{INTERVAL_MS, SLICE_MS};
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask32x16, u8x16, u16x16, u32x16};
use std::cell::Cell;
use std::ops::Range;

const STRIPE_LENGTH_LIMIT: usize = MAX_STRIPE_UNIT_COUNT * UNIT_LENGTH_LIMIT;
const VECTOR_BYTES: usize = UNIT_ROW_COUNT * size_of::<u32>();
/// The first three words of an IPv4-mapped address, as `RowColumns` has them.
const IPV4_MAPPED_WORDS: [u32; 3] = [0, 0, 0xffff_0000];
const PROTOCOL_SHIFT: u32 = 24;
/// The total width of a unit's mantissas of one kind has this many bits, so one word sums all three kinds.
const WIDTH_SUM_BITS: u32 = 10;
const _: () = assert!(UNIT_ROW_COUNT * (u64::BITS as usize - 8) < 1 << WIDTH_SUM_BITS);

/// What an attributes index of the rows stands for.
#[derive(Clone, Copy)]
pub struct RowAttributes(u32);

impl RowAttributes {
    /// `index` is the attributes index that the records get.
    #[inline]
    pub fn new(index: u32, protocol: u8) -> Self {
        Self((index % (1 << PROTOCOL_SHIFT)) | (u32::from(protocol) << PROTOCOL_SHIFT))
    }
}

/// What the rows of a page refer to.
#[derive(Clone, Copy)]
pub struct PageContext<'a> {
    pub attributes: &'a [RowAttributes],
    /// The column of names, from the page's first value on.
    pub name_indexes: &'a [u8],
    /// The size of each of those: 4, or otherwise 2.
    pub name_index_bytes: usize,
    /// Includes the empty name.
    pub server_name_count: usize,
}

/// The bytes of a stripe. A vector at any offset below `STRIPE_LENGTH_LIMIT` needs no bounds check.
#[repr(align(64))]
struct StripeBytes([u8; STRIPE_LENGTH_LIMIT + VECTOR_BYTES]);

impl StripeBytes {
    #[inline(always)]
    fn load_bytes<const N: usize>(&self, offset: u32) -> [u8; N] {
        *(self.0[offset as usize % STRIPE_LENGTH_LIMIT..].first_chunk()).expect("a vector follows each offset")
    }
}

/// The 64 bits from the byte on which each row's mantissas of one kind begin.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct MantissaWords([[u64; UNIT_ROW_COUNT]; MAX_STRIPE_UNIT_COUNT]);

/// Holds one stripe at a time. Its values are arbitrary between stripes.
pub struct PageReader {
    bytes: StripeBytes,
    planes: [Column; MAX_PLANE_COUNT + 2],
    /// The stored columns that are not in `rows`, by their index.
    stored: [Column; column::COUNT],
    /// For the times, the first counters and the second counters.
    mantissa_offsets: [Column; 3],
    mantissa_words: [MantissaWords; 3],
    rows: RowColumns,
    units: Vec<Unit>,
    /// For each unit, the first unread byte after its planes.
    tail_offsets: [u32; MAX_STRIPE_UNIT_COUNT],
    /// Those of the page, each with its first bit in a row.
    spans: [(ColumnSpan, u32); column::COUNT],
    row_width: u32,
}

thread_local! {
    /// A reader has over 50 KiB, whose initialization would cost more than decoding a small block.
    static IDLE_READER: Cell<Option<Box<PageReader>>> = const { Cell::new(None) };
}

/// How much of a stripe is unpacked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowPart {
    /// Also the records, if some have wide counters.
    Keys,
    KeysAndRecords,
}

impl PageReader {
    /// Calls `read_pages` with a reader.
    #[inline(always)]
    pub fn with_reused<T>(read_pages: impl FnOnce(&mut Self) -> T) -> T {
        let mut reader = IDLE_READER.take().unwrap_or_else(Self::allocate);
        let result = read_pages(&mut reader);
        IDLE_READER.set(Some(reader));
        result
    }

    #[cold]
    fn allocate() -> Box<Self> {
        Box::new(Self {
            bytes: StripeBytes([0; _]),
            planes: [Column::ZEROS; _],
            stored: [Column::ZEROS; _],
            mantissa_offsets: [Column::ZEROS; _],
            mantissa_words: [MantissaWords([[0; _]; _]); _],
            rows: RowColumns::default(),
            units: Vec::new(),
            tail_offsets: [0; _],
            spans: Default::default(),
            row_width: 0,
        })
    }

    /// Calls `visit_stripe` with the rows of `units` of `page`, and with those units. Returns `None` at the first stripe
    /// whose `part` is invalid, or for which `visit_stripe` does.
    pub fn read_stripes(
        &mut self,
        (page, context): (&Page, &PageContext),
        units: UnitMask,
        part: RowPart,
        visit_stripe: &mut dyn FnMut(&RowColumns, &[Unit]) -> Option<()>,
    ) -> Option<()> {
        self.read_spans(page)?;
        for indexes in Page::iter_unit_ranges(units, MAX_STRIPE_UNIT_COUNT) {
            let bytes = page.locate_units(indexes, &mut self.units);
            self.bytes.0[..bytes.len()].copy_from_slice(bytes);
            let has_records = part == RowPart::KeysAndRecords || self.units.iter().any(|unit| unit.has_wide_counters);
            self.rows.shape = page.get_shape();
            self.rows.row_count = self.units.iter().map(|unit| unit.row_count).sum();
            self.rows.excess.clear();
            dispatch!(Level::new(), simd => self.read_keys(simd, context, has_records))?;
            if has_records {
                dispatch!(Level::new(), simd => self.read_records(simd, page, context))?;
            }
            visit_stripe(&self.rows, &self.units)?;
        }
        Some(())
    }

    fn read_spans(&mut self, page: &Page) -> Option<()> {
        let (mut offset, mut row_width, mut max_width) = (0, 0, 0);
        for column_index in page.get_shape().iter_columns() {
            let span = ColumnSpan::read_from(column_index, page.spans, &mut offset);
            self.spans[column_index] = (span, row_width);
            row_width += span.width;
            max_width = max_width.max(span.width);
        }
        self.row_width = row_width;
        (offset == page.span_bytes && max_width <= u32::BITS && row_width <= MAX_PLANE_COUNT as u32 * u32::BITS)
            .then_some(())
    }

    #[inline(always)]
    fn get_unit_indexes(&self) -> Range<usize> {
        0..self.units.len().min(MAX_STRIPE_UNIT_COUNT)
    }

    /// Loads the planes that have the first `used_width` bits of the rows, and sets `tail_offsets`.
    #[inline(always)]
    fn load_planes<S: Simd>(&mut self, simd: S, used_width: u32) {
        for (index, unit) in self.get_unit_indexes().zip(&self.units) {
            let counts = PlaneCounts::new(self.row_width, unit.row_count);
            let row_count = unit.row_count as u32;
            let mut offset = unit.bytes.start;
            self.tail_offsets[index] = offset + counts.count_bytes(unit.row_count) as u32;
            for plane in &mut self.planes[..counts.word_count.min(used_width.div_ceil(u32::BITS) as usize)] {
                let words = bytemuck::must_cast(self.bytes.load_bytes::<VECTOR_BYTES>(offset));
                plane.store_unit(index, u32x16::load_array(simd, words));
                offset += row_count * size_of::<u32>() as u32;
            }
            if used_width > counts.word_count as u32 * u32::BITS {
                let mut bits = u32x16::splat(simd, 0);
                let mut next_bit = bits + 1;
                for _ in 0..counts.byte_count {
                    let (low, high) = u8x16::load_array(simd, self.bytes.load_bytes(offset)).widen();
                    bits |= widen_halves(low.combine(high)) * next_bit;
                    next_bit <<= u8::BITS;
                    offset += row_count;
                }
                for _ in 0..counts.bit_count {
                    let mask = u16::from_le_bytes(self.bytes.load_bytes(offset));
                    bits = mask32x16::from_bitmask(simd, mask.into()).select(bits | next_bit, bits);
                    next_bit += next_bit;
                    offset += size_of::<u16>() as u32;
                }
                self.planes[counts.word_count].store_unit(index, bits);
            }
        }
    }

    /// Unpacks the columns of the page's shape in `indexes`.
    #[inline(always)]
    fn unpack_columns<S: Simd>(&mut self, simd: S, indexes: Range<usize>) {
        let unit_indexes = self.get_unit_indexes();
        for column_index in self.rows.shape.iter_columns_in(indexes) {
            let (span, bit_offset) = self.spans[column_index];
            let planes = &self.planes[(bit_offset / u32::BITS) as usize..][..2];
            let bit_indexes = u32x16::splat(simd, bit_offset % u32::BITS);
            let mask = !u32::MAX.unbounded_shl(span.width);
            let output = &mut self.stored[column_index];
            for index in unit_indexes.clone() {
                let bits = shift_words(
                    [planes[0].load_unit(simd, index), planes[1].load_unit(simd, index)],
                    bit_indexes,
                );
                output.store_unit(index, ((bits & mask) << (span.shift % u32::BITS)) + span.base);
            }
        }
    }

    /// Replaces the stored attributes indexes of a record by their `RowAttributes`.
    #[inline(never)]
    fn resolve_attributes(&mut self, record_index: usize, table: &[RowAttributes]) -> Option<()> {
        let values = self.stored[column::ATTRIBUTES[record_index]].list_values_mut(self.rows.row_count);
        let (quartets, rest) = values.as_chunks_mut::<4>();
        for values in quartets {
            for value in values {
                *value = table.get(*value as usize)?.0;
            }
        }
        for value in rest {
            *value = table.get(*value as usize)?.0;
        }
        Some(())
    }

    #[cold]
    #[inline(never)]
    fn read_excess(&mut self, unit_index: usize) -> Option<()> {
        let unit = &self.units[unit_index];
        let input = (self.bytes.0).get(self.tail_offsets[unit_index] as usize..unit.bytes.end as usize)?;
        let (excess, rest) = postcard::take_from_bytes::<Vec<CounterExcess>>(input).ok()?;
        self.tail_offsets[unit_index] = unit.bytes.end - rest.len() as u32;
        let positions = excess.iter().map(|&(position, _)| usize::from(position));
        (positions
            .chain([2 * unit.row_count])
            .is_sorted_by(|left, right| left < right))
        .then_some(())?;
        let first_position = 2 * UNIT_ROW_COUNT * unit_index;
        (self.rows.excess).extend(
            (excess.into_iter()).map(|(position, counters)| (first_position + usize::from(position), counters)),
        );
        Some(())
    }

    #[inline(always)]
    fn read_keys<S: Simd>(&mut self, simd: S, context: &PageContext, has_records: bool) -> Option<()> {
        let key_width = self.spans[column::FIRST_OF_RECORDS].1;
        self.load_planes(simd, if has_records { self.row_width } else { key_width });
        self.unpack_columns(simd, 0..column::FIRST_OF_RECORDS);
        self.resolve_attributes(0, context.attributes)?;
        for index in self.get_unit_indexes() {
            if self.units[index].has_wide_counters {
                self.read_excess(index)?;
            }
        }
        let unit_indexes = self.get_unit_indexes();
        let (stored, rows) = (&self.stored, &mut self.rows);
        for (index, unit) in unit_indexes.zip(&self.units) {
            let is_row = select_first_rows(simd, unit.row_count);
            let codes = stored[column::PORT_CODE].load_unit(simd, index);
            let is_explicit = codes.simd_eq(EXPLICIT_PORT_CODE) & is_row;
            let explicit_ports = expand_halves(self.bytes.load_bytes(self.tail_offsets[index]), is_explicit);
            self.tail_offsets[index] += size_of::<u16>() as u32 * is_explicit.to_bitmask().count_ones();
            let mut low_ports = is_explicit.select(explicit_ports, codes - FIRST_LITERAL_PORT_CODE);
            for (code, port) in (EXPLICIT_PORT_CODE + 1..).zip(COMMON_PORTS) {
                low_ports = codes.simd_eq(code).select(u32x16::splat(simd, port), low_ports);
            }
            let high_ports = stored[column::HIGH_PORT].load_unit(simd, index);
            rows.ports
                .store_unit(index, low_ports & u32::from(u16::MAX) | high_ports << u16::BITS);
            let attributes = stored[column::ATTRIBUTES[0]].load_unit(simd, index);
            rows.protocols.store_unit(index, attributes >> PROTOCOL_SHIFT);

            let is_inside_second = stored[column::IS_INSIDE_SECOND].load_unit(simd, index).simd_ne(0);
            order_addresses(stored, 3, index, is_inside_second, rows);
            if rows.shape.is_ipv6 {
                let mut unmapped_bits = u32x16::splat(simd, 0);
                for (word_index, mapped_word) in IPV4_MAPPED_WORDS.into_iter().enumerate() {
                    let [inside, outside] = order_addresses(stored, word_index, index, is_inside_second, rows);
                    unmapped_bits |= inside ^ mapped_word | outside ^ mapped_word;
                }
                // An IPv6 key with only IPv4 addresses would give one flow two keys.
                (unmapped_bits.simd_eq(0) & is_row).all_false().then_some(())?;
            }
        }
        Some(())
    }

    #[inline(always)]
    fn read_records<S: Simd>(&mut self, simd: S, page: &Page, context: &PageContext) -> Option<()> {
        let shape = self.rows.shape;
        self.unpack_columns(simd, column::FIRST_OF_RECORDS..column::COUNT);
        match shape.is_pair {
            true => self.locate_mantissas::<S, true>(simd),
            false => self.locate_mantissas::<S, false>(simd),
        }?;
        if shape.is_pair {
            self.resolve_attributes(1, context.attributes)?;
        }
        self.load_mantissas(shape);
        for record_index in 0..shape.get_record_count() {
            self.read_counters(simd, record_index);
        }
        self.read_times(simd, page.header.is_time_end)?;
        self.read_names(simd, page.header.has_names, context)
    }

    /// Makes the columns of bit lengths absolute and valid, and sets `mantissa_offsets` to offsets in bits.
    #[inline(always)]
    fn locate_mantissas<S: Simd, const IS_PAIR: bool>(&mut self, simd: S) -> Option<()> {
        let zeros = u32x16::splat(simd, 0);
        let mut is_valid = true;
        for (index, unit) in self.get_unit_indexes().zip(&self.units) {
            let stored = &mut self.stored;
            let is_row = select_first_rows(simd, unit.row_count);
            let mut widths = zeros;
            for (column_index, max_length) in
                column::TIME_LENGTHS
                    .into_iter()
                    .zip(MAX_TIME_LENGTHS)
                    .take(if IS_PAIR { 3 } else { 1 })
            {
                let lengths = stored[column_index].load_unit(simd, index);
                widths += store_lengths(&mut stored[column_index], index, lengths.min(max_length));
            }
            let mut packet_lengths = zeros + LENGTH_BIAS;
            for record_index in 0..1 + usize::from(IS_PAIR) {
                let [packet_column, byte_column] =
                    [column::PACKET_LENGTHS[record_index], column::BYTE_LENGTHS[record_index]];
                packet_lengths += stored[packet_column].load_unit(simd, index) - LENGTH_BIAS;
                let byte_lengths = stored[byte_column].load_unit(simd, index) + packet_lengths - LENGTH_BIAS;
                let counter_widths =
                    store_lengths(
                        &mut stored[packet_column],
                        index,
                        packet_lengths.min(NARROW_PACKET_WIDTH),
                    ) + store_lengths(&mut stored[byte_column], index, byte_lengths.min(NARROW_BYTE_WIDTH));
                widths += counter_widths << (WIDTH_SUM_BITS * (1 + record_index as u32));
            }
            widths = is_row.select(widths, zeros);
            let ends = sum_row_prefixes(widths);
            let (starts, total_widths) = (ends - widths, ends[UNIT_ROW_COUNT - 1]);
            let mut bit_offset = u8::BITS * self.tail_offsets[index];
            for (kind, offsets) in (0..).zip(&mut self.mantissa_offsets[..2 + usize::from(IS_PAIR)]) {
                offsets.store_unit(
                    index,
                    (starts >> (kind * WIDTH_SUM_BITS) & ((1 << WIDTH_SUM_BITS) - 1)) + bit_offset,
                );
                bit_offset += (total_widths >> (kind * WIDTH_SUM_BITS)) % (1 << WIDTH_SUM_BITS);
            }
            is_valid &= bit_offset.div_ceil(u8::BITS) == unit.bytes.end;
        }
        is_valid.then_some(())
    }

    /// Scalar loads are faster than a gather on some processors, and no slower on the others.
    #[inline(never)]
    fn load_mantissas(&mut self, shape: EntryShape) {
        let unit_count = self.units.len();
        let kinds = self.mantissa_words.iter_mut().zip(&self.mantissa_offsets);
        for (words, offsets) in kinds.take(1 + shape.get_record_count()) {
            for (words, offsets) in words.0.iter_mut().zip(&offsets.0).take(unit_count) {
                for (word, offset) in words.iter_mut().zip(offsets) {
                    *word = u64::from_le_bytes(self.bytes.load_bytes(offset / u8::BITS));
                }
            }
        }
    }

    /// Returns the low and the high words of the mantissas of one `kind` of a unit, and further bits.
    #[inline(always)]
    fn get_mantissas<S: Simd>(&self, simd: S, kind: usize, index: usize) -> [u32x16<S>; 2] {
        let [first, second] = bytemuck::must_cast(self.mantissa_words[kind].0[index]);
        let (low, high) = u32x16::load_array(simd, first).deinterleave(u32x16::load_array(simd, second));
        let shifts = self.mantissa_offsets[kind].load_unit(simd, index) & (u8::BITS - 1);
        [shift_words([low, high], shifts), high >> shifts]
    }

    /// Sets the counters, the attributes and the remote AS of a record.
    #[inline(always)]
    fn read_counters<S: Simd>(&mut self, simd: S, record_index: usize) {
        let last_as_index = usize::from(self.rows.shape.remote_as_count).checked_sub(1);
        for index in self.get_unit_indexes() {
            let bits = &mut self.get_mantissas(simd, 1 + record_index, index);
            let (stored, record) = (&self.stored, &mut self.rows.records[record_index]);
            let lengths = stored[column::PACKET_LENGTHS[record_index]].load_unit(simd, index);
            record.packet_counts.store_unit(index, take_numbers(bits, lengths));
            let lengths = stored[column::BYTE_LENGTHS[record_index]].load_unit(simd, index);
            record.byte_counts.store_unit(index, take_numbers(bits, lengths));
            let attributes = stored[column::ATTRIBUTES[record_index]].load_unit(simd, index);
            (record.attributes_indexes).store_unit(index, attributes & ((1 << PROTOCOL_SHIFT) - 1));
            let numbers = match last_as_index {
                Some(last_index) => {
                    stored[column::REMOTE_AS_NUMBERS[record_index.min(last_index)]].load_unit(simd, index)
                }
                None => u32x16::splat(simd, 0),
            };
            record.remote_as_numbers.store_unit(index, numbers);
        }
    }

    /// Sets the times and the sides of the records.
    #[inline(always)]
    fn read_times<S: Simd>(&mut self, simd: S, is_time_end: bool) -> Option<()> {
        let mut is_invalid = mask32x16::splat(simd, false);
        for index in self.get_unit_indexes() {
            let bits = &mut self.get_mantissas(simd, 0, index);
            let (stored, [first, second]) = (&self.stored, &mut self.rows.records);
            let mut durations_ms = take_numbers(bits, stored[column::TIME_LENGTHS[0]].load_unit(simd, index)) - 1;
            let mut starts_ms =
                stored[column::TIME].load_unit(simd, index) - (durations_ms & u32::from(is_time_end).wrapping_neg());
            first.start_offsets_ms.store_unit(index, starts_ms);
            first.durations_ms.store_unit(index, durations_ms);
            if self.rows.shape.is_pair {
                let differences = take_numbers(bits, stored[column::TIME_LENGTHS[1]].load_unit(simd, index));
                let second_starts_ms = decode_differences(differences, starts_ms);
                let differences = take_numbers(bits, stored[column::TIME_LENGTHS[2]].load_unit(simd, index));
                let second_durations_ms = decode_differences(differences, durations_ms);
                second.start_offsets_ms.store_unit(index, second_starts_ms);
                second.durations_ms.store_unit(index, second_durations_ms);
                first.sides.store_unit(index, u32x16::splat(simd, 0));
                second.sides.store_unit(index, u32x16::splat(simd, 1));
                (starts_ms, durations_ms) = (starts_ms.max(second_starts_ms), durations_ms.max(second_durations_ms));
            } else {
                first
                    .sides
                    .store_unit(index, stored[column::SIDE].load_unit(simd, index) & 1);
            }
            let is_excessive = starts_ms.simd_ge(SLICE_MS as u32) | durations_ms.simd_gt(INTERVAL_MS as u32);
            is_invalid |= is_excessive & select_first_rows(simd, self.units[index].row_count);
        }
        is_invalid.all_false().then_some(())
    }

    #[inline(always)]
    fn read_names<S: Simd>(&mut self, simd: S, has_names: bool, context: &PageContext) -> Option<()> {
        let zeros = u32x16::splat(simd, 0);
        let mut max_indexes = zeros;
        for (index, unit) in self.get_unit_indexes().zip(&self.units) {
            let is_row = select_first_rows(simd, unit.row_count);
            let (mut name_index, mut indexes) = (unit.names.start, zeros);
            let records = self.rows.records.iter_mut().zip(column::NAME_CODES);
            for (record, column_index) in records.take(self.rows.shape.get_record_count()) {
                if has_names {
                    let codes = self.stored[column_index].load_unit(simd, index);
                    let is_own = codes.simd_eq(OWN_NAME_CODE) & is_row;
                    let own_indexes = if context.name_index_bytes == size_of::<u32>() {
                        let bytes: [u8; VECTOR_BYTES] =
                            load_padded(context.name_indexes, size_of::<u32>() * name_index);
                        u32x16::load_array(simd, bytemuck::must_cast(bytes)).expand(is_own)
                    } else {
                        expand_halves(load_padded(context.name_indexes, size_of::<u16>() * name_index), is_own)
                    };
                    name_index += is_own.to_bitmask().count_ones() as usize;
                    max_indexes = max_indexes.max(own_indexes);
                    indexes = codes.simd_eq(FIRST_RECORD_NAME_CODE).select(indexes, own_indexes);
                }
                record.server_name_indexes.store_unit(index, indexes);
            }
            (name_index == unit.names.end).then_some(())?;
        }
        max_indexes
            .simd_lt(context.server_name_count as u32)
            .all_true()
            .then_some(())
    }
}

/// Returns the low words of 64-bit numbers that are shifted right by less than a word.
#[inline(always)]
fn shift_words<S: Simd>([low, high]: [u32x16<S>; 2], shifts: u32x16<S>) -> u32x16<S> {
    let shifts = shifts & (u32::BITS - 1);
    low >> shifts | (high + high) << (shifts ^ (u32::BITS - 1))
}

#[inline(always)]
fn widen_halves<S: Simd>(halves: u16x16<S>) -> u32x16<S> {
    let (low, high) = halves.widen();
    low.combine(high)
}

/// Returns 16-bit numbers in the lanes of `mask`, and 0 in the others.
#[inline(always)]
fn expand_halves<S: Simd>(bytes: [u8; 2 * UNIT_ROW_COUNT], mask: mask32x16<S>) -> u32x16<S> {
    widen_halves(u16x16::load_array(mask.token(), bytemuck::must_cast(bytes))).expand(mask)
}

/// Sets one word of both addresses of a unit. Returns that of the inside address, and that of the outside one.
#[inline(always)]
fn order_addresses<S: Simd>(
    stored: &[Column; column::COUNT],
    word_index: usize,
    index: usize,
    is_inside_second: mask32x16<S>,
    rows: &mut RowColumns,
) -> [u32x16<S>; 2] {
    let simd = is_inside_second.token();
    let inside = stored[column::ADDRESSES[0][word_index]]
        .load_unit(simd, index)
        .swap_bytes();
    let outside = stored[column::ADDRESSES[1][word_index]]
        .load_unit(simd, index)
        .swap_bytes();
    rows.addresses[0][word_index].store_unit(index, is_inside_second.select(outside, inside));
    rows.addresses[1][word_index].store_unit(index, is_inside_second.select(inside, outside));
    [inside, outside]
}

/// Stores the bit `lengths` of a unit's numbers, and returns the widths of their mantissas.
#[inline(always)]
fn store_lengths<S: Simd>(column: &mut Column, index: usize, lengths: u32x16<S>) -> u32x16<S> {
    column.store_unit(index, lengths);
    lengths.max(1) - 1
}

/// Removes a mantissa from each lane of `bits`, and returns the numbers of bit `lengths`.
#[inline(always)]
fn take_numbers<S: Simd>(bits: &mut [u32x16<S>; 2], lengths: u32x16<S>) -> u32x16<S> {
    let lengths = lengths & (u32::BITS - 1);
    let bounds = u32x16::splat(lengths.simd, 1) << lengths;
    let numbers = (bits[0] | bounds >> 1) & (bounds - 1);
    let widths = lengths.max(1) - 1;
    *bits = [shift_words(*bits, widths), bits[1] >> widths];
    numbers
}

#[inline(always)]
fn decode_differences<S: Simd>(encoded: u32x16<S>, bases: u32x16<S>) -> u32x16<S> {
    bases + (encoded >> 1 ^ (-(encoded & 1).cast_signed()).cast_unsigned())
}
