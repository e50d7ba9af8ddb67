//! Loads aligned groups of eight rows of [`RecordColumns`](crate::RecordColumns) as vectors of 64-bit words.

use crate::lanes::LANE_COUNT;
use crate::{Address, ROW_CAPACITY};
use fearless_simd::prelude::*;
use fearless_simd::{mask64x8, u64x8};

pub const GROUP_COUNT: usize = ROW_CAPACITY / LANE_COUNT;

#[inline(always)]
pub fn load_group<S: Simd, T: Copy + Into<u64>>(simd: S, column: &[T; ROW_CAPACITY], group_index: usize) -> u64x8<S> {
    let mut words = [0; LANE_COUNT];
    for (word, &value) in words.iter_mut().zip(&column.as_chunks::<LANE_COUNT>().0[group_index]) {
        *word = value.into();
    }
    u64x8::load_array(simd, words)
}

/// Returns the first words of `pairs`, and their second words.
#[inline(always)]
pub fn load_pairs<S: Simd>(simd: S, pairs: [[u64; 2]; LANE_COUNT]) -> [u64x8<S>; 2] {
    let [low, high]: [[u64; LANE_COUNT]; 2] = bytemuck::must_cast(pairs);
    u64x8::load_array(simd, low)
        .deinterleave(u64x8::load_array(simd, high))
        .into()
}

/// Returns the two little-endian words of each address.
#[inline(always)]
pub fn load_addresses<S: Simd>(simd: S, column: &[Address; ROW_CAPACITY], group_index: usize) -> [u64x8<S>; 2] {
    let mut octets = [[0; 16]; LANE_COUNT];
    for (octets, address) in octets.iter_mut().zip(&column.as_chunks::<LANE_COUNT>().0[group_index]) {
        *octets = address.0;
    }
    load_pairs(simd, bytemuck::must_cast(octets))
}

/// `Address::is_ipv4` for the result of `load_addresses`.
#[inline(always)]
pub fn find_ipv4_lanes<S: Simd>([front, back]: [u64x8<S>; 2]) -> mask64x8<S> {
    (front | (back ^ 0xffff_0000) << 32).simd_eq(0)
}
