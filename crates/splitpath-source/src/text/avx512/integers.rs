//! The eight integer columns of a row.

use super::vector::{RowText, build_vector, match_range, splat_byte};
use crate::text::column::Column;
use std::arch::x86_64::*;

/// Each column is gathered, right-aligned, into a lane of this many bytes.
const LANE_BYTES: usize = 16;
/// Even indexes are the lanes of the first vector, and odd ones those of the second.
const COLUMNS: [Column; 8] = {
    use Column::*;
    [Start, End, Protocol, SourcePort, DestinationPort, Bytes, Packets, TcpFlags]
};

#[derive(Clone, Copy, Default)]
pub(super) struct Integers {
    values: [u64; COLUMNS.len()],
    /// For each vector, the bytes that are not digits or belong to a field longer than its lane.
    invalid_bytes: [u64; 2],
}

impl Integers {
    /// `ends` and `lengths` have one byte for each [`Column`].
    #[inline]
    #[target_feature(enable = "avx512vbmi")]
    pub fn parse(text: &RowText, ends: __m512i, lengths: __m512i) -> Self {
        let parse_lanes = |columns: __m512i| {
            let distances = build_vector!(|index| LANE_BYTES - index % LANE_BYTES);
            let lengths = _mm512_permutexvar_epi8(columns, lengths);
            let is_in_field = _mm512_cmple_epu8_mask(distances, lengths);
            let characters = text.gather_bytes(_mm512_sub_epi8(_mm512_permutexvar_epi8(columns, ends), distances));
            let is_too_long = _mm512_cmpgt_epu8_mask(lengths, splat_byte(LANE_BYTES as u8));
            let digits = _mm512_maskz_sub_epi8(is_in_field, characters, splat_byte(b'0'));
            let pairs = _mm512_maddubs_epi16(digits, _mm512_set1_epi16(1 << 8 | 10));
            (_mm512_madd_epi16(pairs, _mm512_set1_epi32(1 << 16 | 100)), !match_range(digits, 0, 9) | is_too_long)
        };
        let even = parse_lanes(build_vector!(|index| COLUMNS[index / LANE_BYTES * 2]));
        let odd = parse_lanes(build_vector!(|index| COLUMNS[index / LANE_BYTES * 2 + 1]));
        let halves = _mm512_madd_epi16(_mm512_packus_epi32(even.0, odd.0), _mm512_set1_epi32(1 << 16 | 10_000));
        let high_parts = _mm512_mul_epu32(halves, _mm512_set1_epi64(100_000_000));
        let values = _mm512_add_epi64(high_parts, _mm512_srli_epi64::<32>(halves));
        Self { values: bytemuck::must_cast(values), invalid_bytes: [even.1, odd.1] }
    }

    /// Returns the value of a field of up to 16 digits. An empty field gives 0.
    #[inline(always)]
    pub fn get_value(&self, column: Column) -> Option<u64> {
        let index = COLUMNS.iter().position(|&known| known == column)?;
        ((self.invalid_bytes[index % 2] >> (index / 2 * LANE_BYTES)) as u16 == 0).then_some(self.values[index])
    }
}
