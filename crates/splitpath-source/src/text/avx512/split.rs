//! Finds the fields of rows of up to 256 bytes and 64 fields, whose quotes only enclose whole fields.

use super::vector::{
    BYTE_INDEXES, MAX_ROW_BYTES, RowText, VECTOR_BYTES, Window, build_mask, build_vector, get_window, load_vector,
    match_byte, splat_byte,
};
use crate::text::column::{Column, STANDARD_COLUMN_COUNT};
use crate::text::field::Field;
use std::arch::x86_64::*;

const GROUP_BYTES: usize = 4096;
/// A record has more than 32 bytes, so a vector with more terminators ends the group.
const MAX_CHUNK_ROW_COUNT: usize = 2;
pub(super) const MAX_GROUP_ROW_COUNT: usize = GROUP_BYTES / VECTOR_BYTES * MAX_CHUNK_ROW_COUNT;

/// The offset and length of each [`Column`] in a row. An absent column is empty.
#[derive(Clone, Copy, Default)]
pub(super) struct RowBounds {
    pub starts: [u8; STANDARD_COLUMN_COUNT],
    pub lengths: [u8; STANDARD_COLUMN_COUNT],
    /// With the terminator.
    pub length: usize,
}

impl RowBounds {
    #[inline(always)]
    pub fn get_field<'a>(&self, window: &'a Window, column: Column) -> Field<'a> {
        let (start, length) = (usize::from(self.starts[column as usize]), self.lengths[column as usize].into());
        Field { tail: &window[start..start + MAX_ROW_BYTES], length }
    }
}

/// Splits groups of rows of one layout.
pub(super) struct GroupSplitter {
    delimiter: u8,
    terminator: u8,
    field_count: usize,
    /// The field index of each [`Column`].
    field_indexes: __m512i,
    present_columns: u64,
    /// The low byte of the offset of each delimiter and terminator in the group.
    separator_offsets: [u8; GROUP_BYTES + VECTOR_BYTES],
    terminator_offsets: [u16; MAX_GROUP_ROW_COUNT + MAX_CHUNK_ROW_COUNT],
}

impl GroupSplitter {
    pub fn new(delimiter: u8, terminator: u8, field_count: usize, field_indexes: &[u16]) -> Option<Self> {
        let (mut indexes, mut present_columns) = ([0; VECTOR_BYTES], 0);
        for (column, &field_index) in field_indexes.iter().enumerate() {
            indexes[column] = field_index as u8;
            present_columns |= u64::from(usize::from(field_index) < field_count) << column;
        }
        (1..=VECTOR_BYTES).contains(&field_count).then(|| Self {
            delimiter,
            terminator,
            field_count,
            field_indexes: load_vector(&indexes),
            present_columns,
            separator_offsets: [0; _],
            terminator_offsets: [0; _],
        })
    }

    /// Splits leading rows of `input` into `rows`, and returns their number. A whole `Window` begins at each.
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
    pub fn split_rows(&mut self, input: &[u8], rows: &mut [RowBounds; MAX_GROUP_ROW_COUNT]) -> usize {
        let group_length = input.len().saturating_sub(size_of::<Window>()).min(GROUP_BYTES);
        let (row_count, has_quotes) = self.find_separators(&input[..group_length]);
        let mut row_start = 0;
        for (index, (row, &terminator_offset)) in rows.iter_mut().zip(&self.terminator_offsets[..row_count]).enumerate()
        {
            let offsets = self.separator_offsets[index * self.field_count..].first_chunk().expect("it has spare bytes");
            let ends = _mm512_sub_epi8(load_vector(offsets), splat_byte(row_start as u8));
            let (window, row_end) = (get_window(input, row_start), usize::from(terminator_offset) - row_start);
            let Some(bounds) = self.split_row(window, row_end, ends, has_quotes) else { return index };
            (*row, row_start) = (bounds, row_start + bounds.length);
        }
        row_count
    }

    /// Returns the number of terminator offsets, and whether there is a quote.
    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
    fn find_separators(&mut self, group: &[u8]) -> (usize, bool) {
        let (delimiter, terminator) = (self.delimiter, self.terminator);
        let (mut separator_count, mut row_count, mut quotes) = (0, 0, 0);
        for (chunk, chunk_offset) in group.as_chunks().0.iter().zip((0..).step_by(VECTOR_BYTES)) {
            let chunk = load_vector(chunk);
            let mut terminators = match_byte(chunk, terminator);
            let separators = match_byte(chunk, delimiter) | terminators;
            let offsets =
                _mm512_maskz_compress_epi8(separators, _mm512_add_epi8(BYTE_INDEXES, splat_byte(chunk_offset as u8)));
            self.separator_offsets[separator_count..][..VECTOR_BYTES].copy_from_slice(bytemuck::bytes_of(&offsets));
            separator_count += separators.count_ones() as usize;
            quotes |= match_byte(chunk, b'"');
            let terminator_count = terminators.count_ones() as usize;
            for offset in &mut self.terminator_offsets[row_count..][..MAX_CHUNK_ROW_COUNT] {
                *offset = (chunk_offset + terminators.trailing_zeros()) as u16;
                terminators &= terminators.wrapping_sub(1);
            }
            if terminators != 0 {
                break;
            }
            row_count += terminator_count;
        }
        (row_count, quotes != 0)
    }

    /// `ends` has the offsets in `window` of the next separators, modulo 256.
    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
    fn split_row(&self, window: &Window, row_end: usize, mut ends: __m512i, has_quotes: bool) -> Option<RowBounds> {
        let last_index = match_byte(ends, u8::try_from(row_end).ok()?).trailing_zeros() as usize;
        if last_index + 1 != self.field_count || row_end == 0 {
            return None;
        }
        let previous_ends = _mm512_permutexvar_epi8(build_vector!(|index| index.wrapping_sub(1)), ends);
        let mut starts = _mm512_maskz_add_epi8(!1, previous_ends, splat_byte(1));
        if window[row_end - 1] == b'\r' {
            ends = _mm512_mask_sub_epi8(ends, 1 << last_index, ends, splat_byte(1));
        }
        if has_quotes {
            (starts, ends) = self.remove_quotes(&RowText::load(window), row_end, starts, ends)?;
        }
        let order_by_column = |values| {
            let ordered = _mm512_maskz_permutexvar_epi8(self.present_columns, self.field_indexes, values);
            bytemuck::must_cast(_mm512_castsi512_si128(ordered))
        };
        let lengths = order_by_column(_mm512_sub_epi8(ends, starts));
        Some(RowBounds { starts: order_by_column(starts), lengths, length: row_end + 1 })
    }

    /// Returns the bounds inside the quotes, unless the row has a quote that is not at one end of a quoted field.
    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
    fn remove_quotes(
        &self,
        text: &RowText,
        row_end: usize,
        starts: __m512i,
        ends: __m512i,
    ) -> Option<(__m512i, __m512i)> {
        let (one, mut quote_count) = (splat_byte(1), 0);
        for (index, &chunk) in text.0.iter().enumerate() {
            quote_count +=
                (match_byte(chunk, b'"') & build_mask(row_end.saturating_sub(index * VECTOR_BYTES))).count_ones();
        }
        let is_quoted = build_mask(self.field_count)
            & _mm512_cmpgt_epu8_mask(_mm512_sub_epi8(ends, starts), one)
            & match_byte(text.gather_bytes(starts), b'"')
            & match_byte(text.gather_bytes(_mm512_sub_epi8(ends, one)), b'"');
        (quote_count == 2 * is_quoted.count_ones()).then(|| {
            (_mm512_mask_add_epi8(starts, is_quoted, starts, one), _mm512_mask_sub_epi8(ends, is_quoted, ends, one))
        })
    }
}
