//! Loads and masks for vectors of 64 bytes.

use std::arch::x86_64::*;

pub(super) const VECTOR_BYTES: usize = 64;
pub(super) const MAX_ROW_BYTES: usize = 4 * VECTOR_BYTES;

/// Begins with a row. It holds a field of any 8-bit offset and length, so that reading one needs no bounds check.
pub(super) type RowWindow = [u8; 2 * MAX_ROW_BYTES];

/// Builds a constant vector from an expression of each byte's index.
macro_rules! build_vector {
    (|$index:ident| $byte:expr) => {
        const {
            let (mut bytes, mut $index) = ([0u8; 64], 0);
            while $index < bytes.len() {
                bytes[$index] = $byte as u8;
                $index += 1;
            }
            $crate::text::avx512::vector::load_vector(&bytes)
        }
    };
}
pub(super) use build_vector;

pub(super) const BYTE_INDEXES: __m512i = build_vector!(|index| index);

/// Returns whether this processor has the instructions that the functions of this module enable.
pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
        && is_x86_feature_detected!("pclmulqdq")
}

#[inline(always)]
pub(super) const fn load_vector(bytes: &[u8; VECTOR_BYTES]) -> __m512i {
    bytemuck::must_cast(*bytes)
}

/// Returns a word whose low `bit_count` bits are set, or all if `bit_count` exceeds 63.
#[inline(always)]
pub(super) fn build_mask(bit_count: usize) -> u64 {
    !u64::MAX.unbounded_shl(bit_count as u32)
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn splat_byte(byte: u8) -> __m512i {
    _mm512_set1_epi8(byte.cast_signed())
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn match_byte(vector: __m512i, byte: u8) -> u64 {
    _mm512_cmpeq_epi8_mask(vector, splat_byte(byte))
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub(super) fn match_range(vector: __m512i, low: u8, high: u8) -> u64 {
    _mm512_cmple_epu8_mask(_mm512_sub_epi8(vector, splat_byte(low)), splat_byte(high - low))
}

/// The first 256 bytes of a row, in registers.
#[derive(Clone, Copy)]
pub(super) struct RowText(pub [__m512i; 4]);

impl RowText {
    #[inline(always)]
    pub fn load(window: &RowWindow) -> Self {
        Self(std::array::from_fn(|index| load_vector(&window.as_chunks().0[index])))
    }

    /// Returns the byte at each of `offsets`.
    #[inline]
    #[target_feature(enable = "avx512vbmi")]
    pub fn gather_bytes(&self, offsets: __m512i) -> __m512i {
        let [first, second, third, fourth] = self.0;
        _mm512_mask_blend_epi8(
            _mm512_movepi8_mask(offsets),
            _mm512_permutex2var_epi8(first, offsets, second),
            _mm512_permutex2var_epi8(third, offsets, fourth),
        )
    }
}
