//! Vector operations on the columns of eight records.

use fearless_simd::prelude::*;
use fearless_simd::{mask32x8, u32x4, u32x8};

pub(super) const LANE_COUNT: usize = 8;

/// Returns `first_index` and the seven indexes after it.
#[inline(always)]
pub(super) fn create_indexes<S: Simd>(simd: S, first_index: usize) -> u32x8<S> {
    u32x8::load_array(simd, [0, 1, 2, 3, 4, 5, 6, 7]) + first_index as u32
}

#[inline(always)]
pub(super) fn count_selected<S: Simd>(mask: mask32x8<S>) -> usize {
    mask.to_bitmask().count_ones() as usize
}

/// Returns one vector for each of the four words that `get_words` returns for a lane.
#[inline(always)]
pub(super) fn transpose_words<S: Simd>(simd: S, get_words: impl Fn(usize) -> [u32; 4]) -> [u32x8<S>; 4] {
    let mut rows = [u32x8::splat(simd, 0); 4];
    for (lane, row) in rows.iter_mut().enumerate() {
        *row = u32x4::load_array(simd, get_words(lane)).combine(u32x4::load_array(simd, get_words(lane + 4)));
    }
    let [even_low, even_high] = interleave_halves(rows[0], rows[2]);
    let [odd_low, odd_high] = interleave_halves(rows[1], rows[3]);
    let [first, second] = interleave_halves(even_low, odd_low);
    let [third, fourth] = interleave_halves(even_high, odd_high);
    [first, second, third, fourth]
}

/// Interleaves within each 128-bit half. AVX2 does that in one instruction, and needs three across the halves.
#[inline(always)]
fn interleave_halves<S: Simd>(left: u32x8<S>, right: u32x8<S>) -> [u32x8<S>; 2] {
    let (left_low, left_high) = left.split();
    let (right_low, right_high) = right.split();
    [
        left_low.zip_low(right_low).combine(left_high.zip_low(right_high)),
        left_low.zip_high(right_low).combine(left_high.zip_high(right_high)),
    ]
}
