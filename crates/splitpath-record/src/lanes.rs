//! Vector operations on the columns of eight records, and on those of a unit of a block.

use crate::UNIT_ROW_COUNT;
use fearless_simd::prelude::*;
use fearless_simd::{mask32x8, mask32x16, u32x4, u32x8, u32x16};

pub const LANE_COUNT: usize = 8;

/// Returns `first_index` and the seven indexes after it.
#[inline(always)]
pub fn create_indexes<S: Simd>(simd: S, first_index: usize) -> u32x8<S> {
    u32x8::load_array(simd, [0, 1, 2, 3, 4, 5, 6, 7]) + first_index as u32
}

#[inline(always)]
pub fn count_selected<S: Simd>(mask: mask32x8<S>) -> usize {
    mask.to_bitmask().count_ones() as usize
}

#[inline(always)]
pub fn has_flag<S: Simd>(values: u32x8<S>, flag: impl Into<u32>) -> mask32x8<S> {
    let flag = flag.into();
    (values & flag).simd_eq(flag)
}

/// Returns `values`, with 0 in the lanes outside `mask`.
#[inline(always)]
pub fn keep_selected<S: Simd>(mask: mask32x8<S>, values: impl SimdInto<u32x8<S>, S>) -> u32x8<S> {
    let mask = mask.to_vector().cast_unsigned();
    mask & values.simd_into(mask.simd)
}

/// Returns one vector for each of the four words that `get_words` returns for a lane.
#[inline(always)]
pub fn transpose_words<S: Simd>(simd: S, get_words: impl Fn(usize) -> [u32; 4]) -> [u32x8<S>; 4] {
    let mut rows = [u32x8::splat(simd, 0); 4];
    for (lane, row) in rows.iter_mut().enumerate() {
        *row = u32x4::load_array(simd, get_words(lane)).combine(u32x4::load_array(simd, get_words(lane + 4)));
    }
    transpose_halves(rows)
}

/// Inverts `transpose_words`: stores each lane of `columns` in the part of its row that `select_words` returns.
#[inline(always)]
pub fn store_transposed<S: Simd, R>(
    columns: [u32x8<S>; 4],
    rows: &mut [R; LANE_COUNT],
    select_words: impl Fn(&mut R) -> &mut [u32; 4],
) {
    let transposed = transpose_halves(columns);
    for lane in 0..4 {
        let (low, high) = transposed[lane].split();
        low.store_array(select_words(&mut rows[lane]));
        high.store_array(select_words(&mut rows[lane + 4]));
    }
}

/// Returns, for each lane, the sum of the values up to and including its own.
#[inline(always)]
pub fn sum_prefixes<S: Simd>(mut values: u32x8<S>) -> u32x8<S> {
    values += values.shift_elements_right::<1>(0);
    values += values.shift_elements_right::<2>(0);
    values + values.shift_elements_right::<4>(0)
}

/// Transposes the low halves of `rows`, and their high halves.
#[inline(always)]
fn transpose_halves<S: Simd>(rows: [u32x8<S>; 4]) -> [u32x8<S>; 4] {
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

/// A word for each row of a unit.
pub type UnitLanes = [u32; UNIT_ROW_COUNT];

/// Returns the indexes of the bits that are set in `bits`, ascending.
#[inline(always)]
pub fn iter_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = std::num::NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(index as usize)
    })
}

#[inline(always)]
pub fn select_first_rows<S: Simd>(simd: S, row_count: usize) -> mask32x16<S> {
    mask32x16::from_bitmask(simd, (1 << row_count) - 1)
}

/// Like `sum_prefixes`, for a unit.
#[inline(always)]
pub fn sum_row_prefixes<S: Simd>(mut values: u32x16<S>) -> u32x16<S> {
    values += values.shift_elements_right::<1>(0);
    values += values.shift_elements_right::<2>(0);
    values += values.shift_elements_right::<4>(0);
    values + values.shift_elements_right::<8>(0)
}

/// Like `transpose_words`, for a unit.
#[inline(always)]
pub fn load_rows<S: Simd>(simd: S, get_words: impl Fn(usize) -> [u32; 4]) -> [u32x16<S>; 4] {
    let mut rows = [u32x16::splat(simd, 0); 4];
    for (index, row) in rows.iter_mut().enumerate() {
        let mut words = [u32x4::splat(simd, 0); 4];
        for (offset, words) in words.iter_mut().enumerate() {
            *words = u32x4::load_array(simd, get_words(4 * index + offset));
        }
        *row = words[0].combine(words[1]).combine(words[2].combine(words[3]));
    }
    let (low_even, low_odd) = rows[0].deinterleave(rows[1]);
    let (high_even, high_odd) = rows[2].deinterleave(rows[3]);
    let (first, third) = low_even.deinterleave(high_even);
    let (second, fourth) = low_odd.deinterleave(high_odd);
    [first, second, third, fourth]
}

/// Inverts `load_rows`: returns each lane of `columns` as four little-endian words.
#[inline(always)]
pub fn store_rows<S: Simd>(columns: [u32x16<S>; 4]) -> [[u8; 16]; UNIT_ROW_COUNT] {
    let (low_even, high_even) = columns[0].interleave(columns[2]);
    let (low_odd, high_odd) = columns[1].interleave(columns[3]);
    let (first, second) = low_even.interleave(low_odd);
    let (third, fourth) = high_even.interleave(high_odd);
    bytemuck::must_cast([first.to_array(), second.to_array(), third.to_array(), fourth.to_array()])
}
