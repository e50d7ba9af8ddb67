//! Comparisons of bytes that give one bit per byte.

use fearless_simd::prelude::*;
use fearless_simd::u8x64;

pub(super) const VECTOR_BYTES: usize = 64;

/// Returns a word whose low `bit_count` bits are set, or all if `bit_count` exceeds 63.
#[inline(always)]
pub(super) fn build_mask(bit_count: usize) -> u64 {
    !u64::MAX.unbounded_shl(bit_count as u32)
}

#[inline(always)]
pub(super) fn match_byte<S: Simd>(vector: u8x64<S>, byte: u8) -> u64 {
    vector.simd_eq(byte).to_bitmask()
}

#[inline(always)]
pub(super) fn match_range<S: Simd>(vector: u8x64<S>, low: u8, high: u8) -> u64 {
    (vector - low).simd_le(high - low).to_bitmask()
}
