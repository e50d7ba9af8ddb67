//! `hash_flow_key` of `encode_flow_key`, for eight keys at once. The library hashes only one input at a time.

use crate::{IPV4_KEY_BYTES, IPV6_KEY_BYTES};
use fearless_simd::prelude::*;
use fearless_simd::u64x8;

/// Constants of the XXH3 specification: the first little-endian words of its default secret, and two multipliers.
const SECRET_WORDS: [u64; 8] = [
    0xbe4b_a423_396c_feb8,
    0x1cad_21f7_2c81_017c,
    0xdb97_9083_e96d_d4de,
    0x1f67_b3b7_a4a4_4072,
    0x78e5_c0cc_4ee6_79cb,
    0x2172_ffcc_7dd0_5a82,
    0x8e24_43f7_7446_08b8,
    0x4c26_3a81_e690_35e0,
];
const LENGTH_MULTIPLIER: u64 = 0x9e37_79b1_85eb_ca87;
const AVALANCHE_MULTIPLIER: u64 = 0x1656_6791_9e37_79f9;
const LOW_HALF: u64 = u32::MAX as u64;

#[derive(Clone, Copy)]
pub(crate) struct EndpointLanes<S: Simd> {
    pub ports: u64x8<S>,
    /// The two little-endian words of each address.
    pub addresses: [u64x8<S>; 2],
}

/// The little-endian words of eight results of `encode_flow_key`.
pub(crate) struct KeyLanes<S: Simd>([u64x8<S>; 5]);

impl<S: Simd> KeyLanes<S> {
    #[inline(always)]
    pub fn new(protocols: u64x8<S>, [first, second]: [EndpointLanes<S>; 2]) -> Self {
        let ([first_front, first_back], [second_front, second_back]) = (first.addresses, second.addresses);
        Self([
            protocols | first.ports << 8 | second.ports << 24 | first_back >> 32 << 40,
            first_back >> 56 | second_back >> 32 << 8 | first_front << 40,
            first_front >> 24 | first_back << 40,
            first_back >> 24 & 0xff | second_front << 8,
            second_front >> 56 | (second_back & LOW_HALF) << 8,
        ])
    }

    #[inline(always)]
    fn read_word(&self, offset: usize) -> u64x8<S> {
        match offset as u32 % 8 * 8 {
            0 => self.0[offset / 8],
            shift => self.0[offset / 8] >> shift | self.0[offset / 8 + 1] << (u64::BITS - shift),
        }
    }

    /// Returns the hashes of the first `IPV4_KEY_BYTES`.
    #[inline(always)]
    pub fn hash_ipv4_keys(&self, seed: u64) -> u64x8<S> {
        let front = self.read_word(0) ^ (SECRET_WORDS[3] ^ SECRET_WORDS[4]).wrapping_add(seed);
        let back = self.read_word(IPV4_KEY_BYTES - 8) ^ (SECRET_WORDS[5] ^ SECRET_WORDS[6]).wrapping_sub(seed);
        mix_bits(front.swap_bytes() + back + fold_products(front, back) + IPV4_KEY_BYTES as u64)
    }

    #[inline(always)]
    pub fn hash_ipv6_keys(&self, seed: u64) -> u64x8<S> {
        let front_sum = self.mix_part(0, 0, seed) + self.mix_part(16, 4, seed);
        let back_sum = self.mix_part(IPV6_KEY_BYTES - 16, 2, seed) + self.mix_part(IPV6_KEY_BYTES - 32, 6, seed);
        mix_bits(front_sum + back_sum + LENGTH_MULTIPLIER.wrapping_mul(IPV6_KEY_BYTES as u64))
    }

    /// Takes the 16 bytes at `offset`.
    #[inline(always)]
    fn mix_part(&self, offset: usize, secret_index: usize, seed: u64) -> u64x8<S> {
        fold_products(
            self.read_word(offset) ^ SECRET_WORDS[secret_index].wrapping_add(seed),
            self.read_word(offset + 8) ^ SECRET_WORDS[secret_index + 1].wrapping_sub(seed),
        )
    }
}

/// Returns the exclusive OR of the two words of each 128-bit product.
#[inline(always)]
fn fold_products<S: Simd>(left: u64x8<S>, right: u64x8<S>) -> u64x8<S> {
    let [left_low, left_high, right_low, right_high] = [left & LOW_HALF, left >> 32, right & LOW_HALF, right >> 32];
    let (low, mixed) = (left_low * right_low, left_high * right_low);
    let middle = (low >> 32) + (mixed & LOW_HALF) + left_low * right_high;
    (middle << 32 | low & LOW_HALF) ^ ((mixed >> 32) + (middle >> 32) + left_high * right_high)
}

#[inline(always)]
fn mix_bits<S: Simd>(values: u64x8<S>) -> u64x8<S> {
    let values = (values ^ values >> 37) * AVALANCHE_MULTIPLIER;
    values ^ values >> 32
}
