//! A copy of some whole lines, and the bounds of their fields.
//!
//! Offsets have 16 bits and the arrays are larger than that, so no access needs a bounds check.

use super::lanes::VECTOR_BYTES;
use crate::text::column::{Column, STANDARD_COLUMN_COUNT};
use crate::text::field::TextField;
use fearless_simd::prelude::*;
use fearless_simd::{mask8x64, u8x64, u16x8};

pub(super) const MAX_GROUP_BYTES: usize = 8192;
pub(super) const MAX_ROW_COUNT: usize = 128;
/// Of a row.
pub(super) const MAX_FIELD_COUNT: usize = u8::MAX as usize;
/// Offset 0 is that of the byte before the first line. This many bytes precede it, for right-aligned loads.
const PADDING_BYTES: usize = VECTOR_BYTES - 1;
const ARRAY_LENGTH: usize = 1 << 17;
/// From here on, `offsets` has `MAX_ROW_COUNT` pairs for each column, and then a pair for the empty field.
const STORED_BOUNDS_INDEX: usize = MAX_GROUP_BYTES + 2 * VECTOR_BYTES;
const EMPTY_BOUNDS_INDEX: usize = STORED_BOUNDS_INDEX + 2 * STANDARD_COLUMN_COUNT * MAX_ROW_COUNT;

/// The indexes of the set bits of each byte.
static BIT_INDEXES: [[u16; 8]; 256] = {
    let mut table = [[0; _]; _];
    let mut index = 0;
    while index < 256 * 8 {
        let byte: usize = index / 8;
        table[byte][(byte & ((1 << (index % 8)) - 1)).count_ones() as usize] = index as u16 % 8;
        index += 1;
    }
    table
};

/// The offsets of the bytes before and after a field.
#[derive(Clone, Copy)]
pub(super) struct FieldBounds {
    pub before: u16,
    pub end: u16,
}

impl FieldBounds {
    pub const EMPTY: Self = Self { before: 0, end: 1 };

    #[inline(always)]
    pub fn get_length(self) -> usize {
        self.end.wrapping_sub(self.before).wrapping_sub(1).into()
    }
}

/// Where `offsets` has the bounds of one field for each row.
#[derive(Clone, Copy)]
pub(super) struct BoundsLocation {
    pub first_index: u16,
    pub row_stride: u8,
}

impl BoundsLocation {
    pub const ABSENT: Self = Self::new(EMPTY_BOUNDS_INDEX, 0);

    pub const fn new(first_index: usize, row_stride: usize) -> Self {
        Self {
            first_index: first_index as u16,
            row_stride: row_stride as u8,
        }
    }

    /// Returns the location of the bounds that `RowGroup::store_bounds` sets.
    pub const fn from_stored(column_index: usize) -> Self {
        Self::new(STORED_BOUNDS_INDEX + 2 * column_index, 2 * STANDARD_COLUMN_COUNT)
    }
}

pub(in crate::text) trait GroupSplitter {
    /// Finds the fields of leading lines of `text`, and returns their number.
    fn split_rows<S: Simd>(&mut self, simd: S, text: &[u8], group: &mut RowGroup) -> usize;
}

/// What `RowGroup::find_separators` has found.
pub(super) struct Separators {
    pub count: usize,
    pub terminator_count: usize,
    pub quote_count: usize,
}

pub(in crate::text) struct RowGroup {
    text: Box<[u8; ARRAY_LENGTH]>,
    /// Begins with 0, and the offset of each separator.
    offsets: Box<[u16; ARRAY_LENGTH]>,
    text_length: usize,
    /// The offset of each row's terminator.
    pub(super) row_ends: [u16; MAX_ROW_COUNT],
    /// In the order of [`Column`].
    pub(super) columns: [BoundsLocation; STANDARD_COLUMN_COUNT],
    /// Runs of adjacent fields that cover all attributes: the first field, and the number of fields.
    pub(super) attribute_spans: Vec<(BoundsLocation, u8)>,
}

impl RowGroup {
    pub(super) fn new() -> Self {
        let mut group = Self {
            text: vec![0; ARRAY_LENGTH].try_into().expect("the lengths are equal"),
            offsets: vec![0; ARRAY_LENGTH].try_into().expect("the lengths are equal"),
            text_length: 0,
            row_ends: [0; _],
            columns: [BoundsLocation::ABSENT; _],
            attribute_spans: Vec::new(),
        };
        group.store_bounds(0, MAX_ROW_COUNT, FieldBounds::EMPTY);
        group
    }

    /// Copies the whole lines of `text`, which has at most `MAX_GROUP_BYTES`.
    pub(super) fn set_text(&mut self, text: &[u8], terminator: u8) {
        let lines = &text[..memchr::memrchr(terminator, text).map_or(0, |offset| offset + 1)];
        self.text_length = lines.len();
        self.text[VECTOR_BYTES..][..lines.len()].copy_from_slice(lines);
        self.text[VECTOR_BYTES + lines.len()..][..VECTOR_BYTES].fill(0);
    }

    /// Lists the offsets of both kinds of separator.
    #[inline(always)]
    pub(super) fn find_separators<S: Simd>(&mut self, simd: S, delimiter: u8, terminator: u8) -> Separators {
        let mut masks = [0; MAX_GROUP_BYTES / VECTOR_BYTES];
        let masks = &mut masks[..self.text_length.div_ceil(VECTOR_BYTES)];
        let mut terminator_counts = u8x64::splat(simd, 0);
        let mut quote_counts = u8x64::splat(simd, 0);
        for (chunk, mask) in self.text[VECTOR_BYTES..]
            .as_chunks::<VECTOR_BYTES>()
            .0
            .iter()
            .zip(&mut *masks)
        {
            let chunk = u8x64::from_slice(simd, chunk);
            let terminators = chunk.simd_eq(terminator);
            *mask = (chunk.simd_eq(delimiter) | terminators).to_bitmask();
            terminator_counts += terminators.select(u8x64::splat(simd, 1), u8x64::splat(simd, 0));
            quote_counts += chunk.simd_eq(b'"').select(u8x64::splat(simd, 1), u8x64::splat(simd, 0));
        }
        let count = if has_fast_compression(simd) {
            compress_offsets(simd, masks, &mut self.offsets)
        } else {
            look_up_offsets(simd, masks, &mut self.offsets)
        };
        Separators {
            count,
            terminator_count: terminator_counts.pairwise_widening_add().reduce_sum().into(),
            quote_count: quote_counts.pairwise_widening_add().reduce_sum().into(),
        }
    }

    /// Returns the offset of the separator before field `index` of the whole group.
    #[inline(always)]
    pub(super) fn get_separator(&self, index: usize) -> u16 {
        self.offsets[usize::from(index as u16)]
    }

    #[inline(always)]
    pub(super) fn store_bounds(&mut self, column_index: usize, row: usize, bounds: FieldBounds) {
        let index = (STORED_BOUNDS_INDEX + 2 * (row * STANDARD_COLUMN_COUNT + column_index)) as u16;
        self.offsets[index.into()..][..2].copy_from_slice(&[bounds.before, bounds.end]);
    }

    /// Stores empty bounds for all columns of `row`.
    #[inline(always)]
    pub(super) fn clear_stored_bounds(&mut self, row: usize) {
        let rows = self.offsets[STORED_BOUNDS_INDEX..].as_chunks_mut().0.as_chunks_mut().0;
        rows[row] = [[FieldBounds::EMPTY.before, FieldBounds::EMPTY.end]; STANDARD_COLUMN_COUNT];
    }

    #[inline(always)]
    pub(super) fn get_bounds(&self, location: BoundsLocation, row: usize) -> FieldBounds {
        self.get_span_bounds(location, 1, row)
    }

    #[inline(always)]
    pub(super) fn get_span_bounds(&self, location: BoundsLocation, field_count: u8, row: usize) -> FieldBounds {
        let index = usize::from(location.first_index) + usize::from(location.row_stride) * usize::from(row as u8);
        FieldBounds {
            before: self.offsets[index],
            end: self.offsets[index + usize::from(field_count)],
        }
    }

    #[inline(always)]
    pub(super) fn get_field(&self, column: Column, row: usize) -> TextField<'_> {
        let bounds = self.get_bounds(self.columns[column as usize], row);
        TextField {
            tail: &self.text[VECTOR_BYTES + usize::from(bounds.before)..],
            length: bounds.get_length(),
        }
    }

    #[inline(always)]
    pub(super) fn get_byte(&self, offset: u16) -> u8 {
        self.text[PADDING_BYTES + usize::from(offset)]
    }

    #[inline(always)]
    pub(super) fn get_bytes_after<const LENGTH: usize>(&self, offset: u16) -> &[u8; LENGTH] {
        self.get_bytes_near(offset, 1)
    }

    /// Returns the bytes from `offset + distance` on. `distance` is within `PADDING_BYTES` of 0.
    #[inline(always)]
    pub(super) fn get_bytes_near<const LENGTH: usize>(&self, offset: u16, distance: isize) -> &[u8; LENGTH] {
        let index = PADDING_BYTES.wrapping_add_signed(distance) + usize::from(offset);
        self.text[index..]
            .first_chunk()
            .expect("spare bytes follow each offset")
    }

    /// Returns the number of leading rows that have `byte` as often as `known_counts` says. None has it less often, and
    /// the whole text has it `total_count` times.
    pub(super) fn count_rows_without_excess(&self, byte: u8, total_count: usize, known_counts: &[usize]) -> usize {
        if known_counts.iter().sum::<usize>() == total_count {
            return known_counts.len();
        }
        let mut start = 0;
        let has_known_count = |&(&known_count, &end): &(&usize, &u16)| {
            let line = &self.text[VECTOR_BYTES..][std::mem::replace(&mut start, end.into())..end.into()];
            memchr::memchr_iter(byte, line).count() == known_count
        };
        known_counts
            .iter()
            .zip(&self.row_ends)
            .take_while(has_known_count)
            .count()
    }
}

#[inline(always)]
fn has_fast_compression<S: Simd>(_simd: S) -> bool {
    #[cfg(target_arch = "x86_64")]
    return _simd.level().as_avx512().is_some();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Stores the number of each set bit of `masks`, counted from 1, after `offsets[0]`. Returns how many there are.
#[inline(always)]
fn look_up_offsets<S: Simd>(simd: S, masks: &[u64], offsets: &mut [u16; ARRAY_LENGTH]) -> usize {
    let mut count = 0;
    let mut base_offsets = u16x8::splat(simd, 1);
    for mask in masks {
        count &= usize::from(u16::MAX);
        for byte in mask.to_le_bytes() {
            (base_offsets + u16x8::from_slice(simd, &BIT_INDEXES[usize::from(byte)]))
                .store_slice(&mut offsets[1 + count..][..8]);
            count += byte.count_ones() as usize;
            base_offsets += 8;
        }
    }
    count
}

/// Like `look_up_offsets`, in a fifth of the instructions where the processor can compress bytes.
#[inline(always)]
fn compress_offsets<S: Simd>(simd: S, masks: &[u64], offsets: &mut [u16; ARRAY_LENGTH]) -> usize {
    let numbers = u8x64::from_slice(
        simd,
        &std::array::from_fn::<u8, VECTOR_BYTES, _>(|index| index as u8 + 1),
    );
    let mut count = 0;
    for (chunk_index, &mask) in masks.iter().enumerate() {
        let base_offset = (chunk_index * VECTOR_BYTES) as u16;
        let (low, high) = numbers.compress(mask8x64::from_bitmask(simd, mask)).widen();
        let output = &mut offsets[1 + usize::from(count as u16)..];
        (low + base_offset).store_slice(&mut output[..32]);
        if mask.count_ones() > 32 {
            (high + base_offset).store_slice(&mut output[32..64]);
        }
        count += mask.count_ones() as usize;
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;
    use fearless_simd::{Level, dispatch};

    #[test]
    fn both_methods_list_the_set_bits() {
        let masks = Vec::from_iter((0..128u64).map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        let is_set = |number: &u16| masks[usize::from(number - 1) / 64] >> ((number - 1) % 64) & 1 == 1;
        let expected = Vec::from_iter((1..=8192).filter(is_set));
        let [mut first, mut second] = [(); 2].map(|()| RowGroup::new().offsets);
        let first_count = dispatch!(Level::new(), simd => look_up_offsets(simd, &masks, &mut first));
        let second_count = dispatch!(Level::new(), simd => compress_offsets(simd, &masks, &mut second));
        assert_eq!([&first[1..=first_count], &second[1..=second_count]], [&expected; 2]);
    }
}
