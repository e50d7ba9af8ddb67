//! Finds the fields of CSV rows of up to 256 bytes and 64 fields, whose quotes only enclose whole fields.

use super::VectorReader;
use super::layout::{FieldLayout, GroupSplitter, MAX_GROUP_ROW_COUNT, RowBounds, compute_starts};
use super::vector::{BYTE_INDEXES, RowText, RowWindow, VECTOR_BYTES, load_vector, match_byte, splat_byte};
use std::arch::x86_64::*;

/// A record has more than 32 bytes, so a vector with more terminators ends the group.
const MAX_CHUNK_ROW_COUNT: usize = 2;
const GROUP_BYTES: usize = MAX_GROUP_ROW_COUNT / MAX_CHUNK_ROW_COUNT * VECTOR_BYTES;

pub(in crate::text) struct CsvSplitter {
    delimiter: u8,
    terminator: u8,
    layout: FieldLayout,
    /// The low byte of the offset of each delimiter and terminator in the group.
    separator_offsets: [u8; GROUP_BYTES + VECTOR_BYTES],
    terminator_offsets: [u16; MAX_GROUP_ROW_COUNT + MAX_CHUNK_ROW_COUNT],
}

impl VectorReader<CsvSplitter> {
    /// `field_indexes` is in the order of `Column`, and has an index of `field_count` or more for an absent one.
    pub fn for_csv(delimiter: u8, terminator: u8, field_count: usize, field_indexes: &[u16]) -> Option<Box<Self>> {
        let layout = FieldLayout::new(field_count, field_indexes)?;
        Self::new(CsvSplitter {
            delimiter,
            terminator,
            layout,
            separator_offsets: [0; _],
            terminator_offsets: [0; _],
        })
    }
}

impl GroupSplitter for CsvSplitter {
    #[inline(always)]
    fn get_window<'a>(&'a self, input: &'a [u8], _row_index: usize) -> Option<&'a RowWindow> {
        input.first_chunk()
    }

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
    unsafe fn split_rows(&mut self, input: &[u8], rows: &mut [RowBounds; MAX_GROUP_ROW_COUNT]) -> usize {
        let group_length = input.len().saturating_sub(size_of::<RowWindow>()).min(GROUP_BYTES);
        let (row_count, has_quotes) = self.find_separators(&input[..group_length]);
        let mut row_start = 0;
        for (index, (row, &terminator_offset)) in rows.iter_mut().zip(&self.terminator_offsets[..row_count]).enumerate()
        {
            let offsets = self.separator_offsets[index * self.layout.field_count..]
                .first_chunk()
                .expect("it has spare bytes");
            let ends = _mm512_sub_epi8(load_vector(offsets), splat_byte(row_start as u8));
            let (window, row_end) = (
                input[row_start..].first_chunk().expect("a window follows the group"),
                usize::from(terminator_offset) - row_start,
            );
            let Some(bounds) = self.split_row(window, row_end, ends, has_quotes) else {
                return index;
            };
            (*row, row_start) = (bounds, row_start + bounds.length);
        }
        row_count
    }
}

impl CsvSplitter {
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
            let offsets = _mm512_maskz_compress_epi8(
                separators,
                _mm512_add_epi8(BYTE_INDEXES, splat_byte(chunk_offset as u8)),
            );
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
    fn split_row(&self, window: &RowWindow, row_end: usize, mut ends: __m512i, has_quotes: bool) -> Option<RowBounds> {
        let last_index = match_byte(ends, u8::try_from(row_end).ok()?).trailing_zeros() as usize;
        if last_index + 1 != self.layout.field_count || row_end == 0 {
            return None;
        }
        let mut starts = compute_starts(ends);
        if window[row_end - 1] == b'\r' {
            ends = _mm512_mask_sub_epi8(ends, 1 << last_index, ends, splat_byte(1));
        }
        if has_quotes {
            (starts, ends) = self
                .layout
                .remove_quotes(&RowText::load(window), row_end, starts, ends)?;
        }
        Some(self.layout.order_by_column(starts, ends, row_end + 1))
    }
}
