//! The bounds of a row's fields, and the interface of the formats that find them.

use super::vector::{
    MAX_ROW_BYTES, RowText, RowWindow, VECTOR_BYTES, build_mask, build_vector, load_vector, match_byte, splat_byte,
};
use crate::text::column::{Column, STANDARD_COLUMN_COUNT};
use crate::text::field::TextField;
use std::arch::x86_64::*;

pub(super) const MAX_GROUP_ROW_COUNT: usize = 128;

pub(in crate::text) trait GroupSplitter {
    /// Splits leading rows of `input` into `rows`, and returns their number.
    ///
    /// # Safety
    /// `is_supported` must hold.
    unsafe fn split_rows(&mut self, input: &[u8], rows: &mut [RowBounds; MAX_GROUP_ROW_COUNT]) -> usize;

    /// Returns the text that the bounds of row `row_index` of the group refer to. `input` begins with that row.
    fn get_window<'a>(&'a self, input: &'a [u8], row_index: usize) -> Option<&'a RowWindow>;
}

/// The offset and length of each [`Column`] in a row. An absent column is empty.
#[derive(Clone, Copy, Default)]
pub(in crate::text) struct RowBounds {
    pub starts: [u8; STANDARD_COLUMN_COUNT],
    pub lengths: [u8; STANDARD_COLUMN_COUNT],
    /// The length of the row in the input, with its terminator.
    pub length: usize,
}

impl RowBounds {
    #[inline(always)]
    pub fn get_field<'a>(&self, window: &'a RowWindow, column: Column) -> TextField<'a> {
        let (start, length) = (
            usize::from(self.starts[column as usize]),
            self.lengths[column as usize].into(),
        );
        TextField {
            tail: &window[start..start + MAX_ROW_BYTES],
            length,
        }
    }
}

/// Returns the start of each field, given their ends. One byte separates them.
#[inline]
#[target_feature(enable = "avx512vbmi")]
pub(super) fn compute_starts(ends: __m512i) -> __m512i {
    let previous_ends = _mm512_permutexvar_epi8(build_vector!(|index| index.wrapping_sub(1)), ends);
    _mm512_maskz_add_epi8(!1, previous_ends, splat_byte(1))
}

/// The order of the columns in a row. Vectors of bounds have one byte for each field.
#[derive(Clone, Copy)]
pub(super) struct FieldLayout {
    pub field_count: usize,
    /// The field index of each [`Column`].
    field_indexes: __m512i,
    present_columns: u64,
}

impl FieldLayout {
    /// `field_indexes` is in the order of [`Column`], and has an index of `field_count` or more for an absent one.
    pub fn new(field_count: usize, field_indexes: &[u16]) -> Option<Self> {
        let (mut indexes, mut present_columns) = ([0; VECTOR_BYTES], 0);
        for (column, &field_index) in field_indexes.iter().enumerate() {
            indexes[column] = field_index as u8;
            present_columns |= u64::from(usize::from(field_index) < field_count) << column;
        }
        let layout = Self {
            field_count,
            field_indexes: load_vector(&indexes),
            present_columns,
        };
        (1..=VECTOR_BYTES).contains(&field_count).then_some(layout)
    }

    #[inline]
    #[target_feature(enable = "avx512vbmi")]
    pub fn order_by_column(&self, starts: __m512i, ends: __m512i, length: usize) -> RowBounds {
        let reorder = |values| {
            let ordered = _mm512_maskz_permutexvar_epi8(self.present_columns, self.field_indexes, values);
            bytemuck::must_cast(_mm512_castsi512_si128(ordered))
        };
        RowBounds {
            starts: reorder(starts),
            lengths: reorder(_mm512_sub_epi8(ends, starts)),
            length,
        }
    }

    /// Returns the bounds inside the quotes, unless the row has a quote that is not at one end of a quoted field.
    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
    pub fn remove_quotes(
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
            (
                _mm512_mask_add_epi8(starts, is_quoted, starts, one),
                _mm512_mask_sub_epi8(ends, is_quoted, ends, one),
            )
        })
    }
}
