//! The times, counters and ports of a group.

use super::group::{MAX_ROW_COUNT, RowGroup};
use crate::text::column::Column;
use fearless_simd::prelude::*;
use fearless_simd::{i16x16, u8x32, u16x16, u64x4};

const LANE_COUNT: usize = 4;
const WORD_DIGIT_COUNT: u64 = 8;
/// Stands for a field that has other characters than digits, or too many.
const UNPARSED: u64 = u64::MAX;

/// Parses fields of up to 8 times `WORD_COUNT` digits. An empty field gives 0, and any other `u64::MAX`.
#[inline(always)]
pub(super) fn parse_integers<S: Simd, const WORD_COUNT: usize>(
    simd: S,
    group: &RowGroup,
    column: Column,
    row_count: usize,
    values: &mut [u64; MAX_ROW_COUNT],
) {
    let location = group.columns[column as usize];
    let chunks = values.as_chunks_mut::<LANE_COUNT>().0;
    for (chunk_index, values) in chunks[..row_count.div_ceil(LANE_COUNT)].iter_mut().enumerate() {
        let mut packed_bounds = [0; LANE_COUNT];
        // The last characters of each field, and whatever precedes it.
        let mut words = [[0; LANE_COUNT]; WORD_COUNT];
        for lane in 0..LANE_COUNT {
            let bounds = group.get_bounds(location, chunk_index * LANE_COUNT + lane);
            packed_bounds[lane] = u64::from(bounds.end) << 16 | u64::from(bounds.before);
            let text = group.get_bytes_near::<16>(bounds.end, -8 * WORD_COUNT as isize);
            for (words, bytes) in words.iter_mut().zip(text.as_chunks().0) {
                words[lane] = u64::from_le_bytes(*bytes);
            }
        }
        let bounds = u64x4::from_slice(simd, &packed_bounds);
        let lengths = ((bounds >> 16) - bounds - 1) & 0xffff;
        let mut sums = u64x4::splat(simd, 0);
        let mut invalid_bits = subtract_saturating(lengths, WORD_DIGIT_COUNT * WORD_COUNT as u64);
        for (word_index, words) in words.iter().enumerate() {
            let digit_counts = subtract_saturating(lengths, WORD_DIGIT_COUNT * (WORD_COUNT - 1 - word_index) as u64);
            let digit_counts: u64x4<S> = digit_counts
                .bitcast::<u16x16<S>>()
                .min(WORD_DIGIT_COUNT as u16)
                .bitcast();
            // A shift by 64 bits is not portable.
            let other_bytes = u64x4::splat(simd, u64::MAX) >> (digit_counts << 2) >> (digit_counts << 2);
            let digits = (u64x4::from_slice(simd, words) ^ u64::from_le_bytes([b'0'; 8])) & !other_bytes;
            invalid_bits |= digits.bitcast::<u8x32<S>>().saturating_sub(9).bitcast::<u64x4<S>>();
            let pairs = (digits.bitcast::<u16x16<S>>() * (10 << 8 | 1)) >> 8;
            let weights: i16x16<S> = u64x4::splat(simd, 0x0001_0064_0001_0064).bitcast();
            let quads: u64x4<S> = pairs.bitcast::<i16x16<S>>().pairwise_dot_product(weights).bitcast();
            sums = (sums & 0xffff_ffff) * 100_000_000 + (quads & 0xffff_ffff) * 10_000 + (quads >> 32);
        }
        invalid_bits
            .simd_eq(0)
            .select(sums, u64x4::splat(simd, UNPARSED))
            .store_slice(values);
    }
}

/// `lengths` and `count` have 16 bits.
#[inline(always)]
fn subtract_saturating<S: Simd>(lengths: u64x4<S>, count: u64) -> u64x4<S> {
    lengths.bitcast::<u16x16<S>>().saturating_sub(count as u16).bitcast()
}
