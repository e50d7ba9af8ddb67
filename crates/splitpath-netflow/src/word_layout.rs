//! Transposes the integer fields of a template into columns of 32-bit words.
//!
//! One load and one byte shuffle take up to four words from a row, in the processor's byte order and zero-extended.

use fearless_simd::prelude::*;
use fearless_simd::{u8x16, u32x4};
use splitpath_record::lanes::transpose_words;
use std::ops::Range;

const WINDOW_BYTES: usize = 16;
pub(crate) const WORD_BYTES: usize = 4;
pub(crate) const WINDOW_WORD_COUNT: usize = WINDOW_BYTES / WORD_BYTES;
/// The shuffle index that gives a zero byte.
const NO_BYTE: u8 = 0x80;

/// Consecutive bytes of each row.
#[derive(Clone, Copy)]
pub(crate) struct FieldWindow {
    pub span_index: u16,
    /// From the end of the span to the start of the window.
    pub offset: u16,
    /// For each word, the indexes of its bytes in the window, from the least significant one.
    byte_indexes: [[u8; WORD_BYTES]; WINDOW_WORD_COUNT],
    word_count: usize,
}

impl FieldWindow {
    /// Returns the words of eight rows. `get_bytes` returns the window of each.
    #[inline(always)]
    pub fn transpose_rows<S: Simd>(
        &self,
        simd: S,
        get_bytes: impl Fn(usize) -> [u8; WINDOW_BYTES],
    ) -> [[u32; 8]; WINDOW_WORD_COUNT] {
        let byte_indexes = u32x4::load_array(simd, self.byte_indexes.map(u32::from_le_bytes)).to_bytes();
        let [first, second, third, fourth] = transpose_words(
            simd,
            #[inline(always)]
            |row| {
                bytemuck::must_cast(
                    u8x16::load_array(simd, get_bytes(row))
                        .swizzle_dyn_precise(byte_indexes)
                        .to_array(),
                )
            },
        );
        [first.to_array(), second.to_array(), third.to_array(), fourth.to_array()]
    }
}

#[derive(Clone, Default)]
pub(crate) struct WordLayout {
    pub windows: Vec<FieldWindow>,
}

impl WordLayout {
    /// Adds a field of up to two words, which follows the earlier ones and has `offsets` from the end of its span.
    /// Returns the column index of its low word. Its high word is in the next column.
    pub fn add_field(&mut self, span_index: u16, offsets: Range<usize>) -> usize {
        let word_count = offsets.len().div_ceil(WORD_BYTES);
        let has_space = |window: &FieldWindow| {
            window.span_index == span_index
                && offsets.end <= usize::from(window.offset) + WINDOW_BYTES
                && window.word_count + word_count <= WINDOW_WORD_COUNT
        };
        if !self.windows.last().is_some_and(has_space) {
            self.windows.push(FieldWindow {
                span_index,
                // No set can hold a record with a larger offset, so a truncated one is never used.
                offset: offsets.start as u16,
                byte_indexes: [[NO_BYTE; _]; _],
                word_count: 0,
            });
        }
        let window_index = self.windows.len() - 1;
        let window = &mut self.windows[window_index];
        let first_word = window.word_count;
        for (byte_index, offset) in window.byte_indexes[first_word..]
            .as_flattened_mut()
            .iter_mut()
            .zip(offsets.rev())
        {
            *byte_index = (offset - usize::from(window.offset)) as u8;
        }
        window.word_count += word_count;
        window_index * WINDOW_WORD_COUNT + first_word
    }
}
