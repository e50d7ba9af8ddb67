//! IPv4 in dotted decimal, and IPv6 in lower-case hexadecimal groups.

use super::vector::{BYTE_INDEXES, build_mask, build_vector, match_byte, match_range, splat_byte};
use splitpath_record::Address;
use std::arch::x86_64::*;

/// The longest IPv6 address in hexadecimal groups.
const MAX_ADDRESS_BYTES: usize = 39;

/// Parses the first `length` bytes of `text`.
#[inline]
#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
pub(super) fn parse_address(text: __m512i, length: usize) -> Option<Address> {
    if length > MAX_ADDRESS_BYTES {
        return None;
    }
    let field = build_mask(length);
    let (digits, dots) = (match_range(text, b'0', b'9') & field, match_byte(text, b'.') & field);
    if dots == 0 {
        return parse_ipv6(text, field, digits);
    }
    let (starts, ends) = (dots << 1 | 1, dots | (field + 1));
    let has_leading_zero = match_byte(text, b'0') & starts & digits >> 1 != 0;
    let values = gather_groups(_mm512_sub_epi8(text, splat_byte(b'0')), starts, ends, 0xf);
    let pairs = _mm_maddubs_epi16(_mm256_castsi256_si128(values), _mm_set1_epi32(i32::from_le_bytes([0, 100, 10, 1])));
    let octets = _mm_madd_epi16(pairs, _mm_set1_epi16(1));
    let is_valid = (digits | dots == field)
        & (dots.count_ones() == 3)
        & (starts & ends == 0)
        & !has_leading_zero
        & !has_run(digits, 4)
        & (_mm_cmpgt_epu32_mask(octets, _mm_set1_epi32(255)) == 0);
    let mapped = _mm_or_si128(_mm_bslli_si128::<12>(_mm_cvtepi32_epi8(octets)), _mm_set_epi32(0, -1 << 16, 0, 0));
    is_valid.then(|| Address(bytemuck::must_cast(mapped)))
}

#[inline]
#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
fn parse_ipv6(text: __m512i, field: u64, decimal_digits: u64) -> Option<Address> {
    let (letters, colons) = (match_range(text, b'a', b'f') & field, match_byte(text, b':') & field);
    let (digits, gap) = (decimal_digits | letters, colons & colons >> 1);
    let (starts, ends) = (digits & !(digits << 1), !digits & digits << 1);
    let single_colons = colons & !(gap | gap << 1);
    let group_count = starts.count_ones();
    let is_valid = (digits | colons == field)
        & (single_colons & !(digits << 1 & digits >> 1) == 0)
        & !has_run(digits, 5)
        & (gap.count_ones() <= 1)
        & (group_count <= 8)
        & ((gap == 0) == (group_count == 8));
    if !is_valid {
        return None;
    }
    let leading_count = (starts & gap.wrapping_sub(1)).count_ones();
    let used_groups = 0xff ^ build_mask(8 - group_count as usize) << leading_count;
    let nibbles = _mm512_mask_sub_epi8(_mm512_sub_epi8(text, splat_byte(b'0')), letters, text, splat_byte(b'a' - 10));
    let octets =
        _mm256_maddubs_epi16(gather_groups(nibbles, starts, ends, used_groups), _mm256_set1_epi16(1 << 8 | 16));
    Some(Address(bytemuck::must_cast(_mm256_cvtepi16_epi8(octets))))
}

/// Returns whether `mask` has `length` consecutive bits.
#[inline(always)]
fn has_run(mask: u64, length: u32) -> bool {
    (1..length).fold(mask, |run, shift| run & mask >> shift) != 0
}

/// Moves each run of `values` from a bit of `starts` to before a bit of `ends` into the next of `used_groups`, which
/// have 4 bytes each. It is aligned to the right, and all other bytes are 0.
#[inline]
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
fn gather_groups(values: __m512i, starts: u64, ends: u64, used_groups: u64) -> __m256i {
    let spread_offsets = |mask: u64| {
        let offsets = _mm512_maskz_expand_epi8(used_groups, _mm512_maskz_compress_epi8(mask, BYTE_INDEXES));
        _mm512_permutexvar_epi8(build_vector!(|index| index / 4), offsets)
    };
    let offsets = _mm512_sub_epi8(spread_offsets(ends), build_vector!(|index| 4 - index % 4));
    let is_in_group = _mm512_cmpge_epi8_mask(offsets, spread_offsets(starts));
    _mm512_castsi512_si256(_mm512_maskz_permutexvar_epi8(is_in_group, offsets, values))
}
