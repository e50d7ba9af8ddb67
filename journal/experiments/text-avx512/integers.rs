//! The times, counters and ports of a row.

use super::vector::{RowText, build_vector, match_range, splat_byte};
use crate::text::column::Column;
use std::arch::x86_64::*;

const LANE_BYTES: usize = 8;
/// A field is gathered, right-aligned, into the lanes of its column.
const COLUMNS: [Column; 8] = {
    use Column::*;
    [Start, Start, End, End, Bytes, Packets, SourcePort, DestinationPort]
};

/// Returns the bytes of the lanes of the column that has byte `index`.
const fn get_width(index: usize) -> usize {
    if matches!(COLUMNS[index / LANE_BYTES], Column::Start | Column::End) {
        2 * LANE_BYTES
    } else {
        LANE_BYTES
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Integers {
    lanes: [u32; COLUMNS.len()],
    /// The bytes that are not digits, or belong to a field that is longer than its lanes.
    invalid_bytes: u64,
}

impl Integers {
    /// `ends` and `lengths` have one byte for each [`Column`].
    #[inline]
    #[target_feature(enable = "avx512vbmi")]
    pub fn parse(text: &RowText, ends: __m512i, lengths: __m512i) -> Self {
        let columns = build_vector!(|index| COLUMNS[index / LANE_BYTES]);
        let distances = build_vector!(|index| get_width(index) - index % get_width(index));
        let lengths = _mm512_permutexvar_epi8(columns, lengths);
        let characters = text.gather_bytes(_mm512_sub_epi8(_mm512_permutexvar_epi8(columns, ends), distances));
        let digits = _mm512_maskz_sub_epi8(_mm512_cmple_epu8_mask(distances, lengths), characters, splat_byte(b'0'));
        let pairs = _mm512_maddubs_epi16(digits, _mm512_set1_epi16(1 << 8 | 10));
        let quads = _mm512_cvtepi32_epi16(_mm512_madd_epi16(pairs, _mm512_set1_epi32(1 << 16 | 100)));
        let is_too_long = _mm512_cmpgt_epu8_mask(lengths, build_vector!(|index| get_width(index)));
        Self {
            lanes: bytemuck::must_cast(_mm256_madd_epi16(quads, _mm256_set1_epi32(1 << 16 | 10_000))),
            invalid_bytes: !match_range(digits, 0, 9) | is_too_long,
        }
    }

    /// Returns the value of a field of digits. An empty field gives 0.
    #[inline(always)]
    pub fn get_value(&self, column: Column) -> Option<u64> {
        let index = COLUMNS.iter().position(|&known| known == column)?;
        let (invalid_bytes, value) = (self.invalid_bytes >> (index * LANE_BYTES), u64::from(self.lanes[index]));
        if get_width(index * LANE_BYTES) == LANE_BYTES {
            (invalid_bytes as u8 == 0).then_some(value)
        } else {
            (invalid_bytes as u16 == 0).then(|| value * 100_000_000 + u64::from(self.lanes[index + 1]))
        }
    }
}
