//! IPv4 in dotted decimal, and IPv6 in lower-case hexadecimal groups.

use super::vector::{BYTE_INDEXES, build_mask, build_vector, match_byte, match_range, splat_byte};
use splitpath_record::Address;
use std::arch::x86_64::*;

/// The longest IPv6 address in hexadecimal groups.
const MAX_ADDRESS_BYTES: usize = 39;

/// Parses two addresses of one family. Each is the first `length` bytes of its `text`.
#[inline]
#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
pub(super) fn parse_addresses(texts: [__m512i; 2], lengths: [usize; 2]) -> Option<[Address; 2]> {
    let halves = _mm512_inserti64x4::<1>(texts[0], _mm512_castsi512_si256(texts[1]));
    let fields = build_mask(lengths[0] % 16) | build_mask(lengths[1] % 16) << 32;
    let dots = match_byte(halves, b'.') & fields;
    if dots == 0 || lengths[0] | lengths[1] >= 16 {
        return Some([parse_ipv6(texts[0], lengths[0])?, parse_ipv6(texts[1], lengths[1])?]);
    }
    const FIRST_BYTES: u64 = 1 << 32 | 1;
    let digits = match_range(halves, b'0', b'9') & fields;
    let (starts, ends) = (dots << 1 | FIRST_BYTES, dots | (fields + FIRST_BYTES));
    let leading_zeros = match_byte(halves, b'0') & starts & digits >> 1;
    let values = gather_groups(_mm512_sub_epi8(halves, splat_byte(b'0')), starts, ends, None);
    let pairs = _mm256_maddubs_epi16(values, _mm256_set1_epi32(i32::from_le_bytes([0, 100, 10, 1])));
    let octets = _mm256_madd_epi16(pairs, _mm256_set1_epi16(1));
    let is_valid = ((digits | dots) ^ fields | starts & ends | leading_zeros == 0)
        & ((dots as u32).count_ones() == 3)
        & (dots.count_ones() == 6)
        & !has_run(digits, 4)
        & (_mm256_cmpgt_epu32_mask(octets, _mm256_set1_epi32(255)) == 0);
    let prefixes = build_vector!(|index| if matches!(index % 16, 10 | 11) { 0xff } else { 0 });
    let octet_offsets = build_vector!(|index| index / 16 * 16 + index % 4 * 4);
    let [prefixes, octet_offsets] = [prefixes, octet_offsets].map(|vector| _mm512_castsi512_si256(vector));
    let mapped: [[u8; 16]; 2] = bytemuck::must_cast(_mm256_mask_permutexvar_epi8(
        prefixes,
        0xf000_f000,
        octet_offsets,
        octets,
    ));
    is_valid.then_some([Address(mapped[0]), Address(mapped[1])])
}

#[inline]
#[target_feature(enable = "avx512vbmi,avx512vbmi2,avx512vl,bmi1,bmi2,popcnt")]
fn parse_ipv6(text: __m512i, length: usize) -> Option<Address> {
    if length > MAX_ADDRESS_BYTES {
        return None;
    }
    let field = build_mask(length);
    let decimal_digits = match_range(text, b'0', b'9') & field;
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
    let nibbles = _mm512_mask_sub_epi8(
        _mm512_sub_epi8(text, splat_byte(b'0')),
        letters,
        text,
        splat_byte(b'a' - 10),
    );
    let octets = _mm256_maddubs_epi16(
        gather_groups(nibbles, starts, ends, Some(used_groups)),
        _mm256_set1_epi16(1 << 8 | 16),
    );
    Some(Address(bytemuck::must_cast(_mm256_cvtepi16_epi8(octets))))
}

/// Returns whether `mask` has `length` consecutive bits.
#[inline(always)]
fn has_run(mask: u64, length: u32) -> bool {
    (1..length).fold(mask, |run, shift| run & mask >> shift) != 0
}

/// Moves each run of `values` from a bit of `starts` to before a bit of `ends` into the next of `used_groups` (by
/// default all), which have 4 bytes each. It is aligned to the right, and all other bytes are 0.
#[inline]
#[target_feature(enable = "avx512vbmi,avx512vbmi2")]
fn gather_groups(values: __m512i, starts: u64, ends: u64, used_groups: Option<u64>) -> __m256i {
    let spread_offsets = |mask: u64| {
        let offsets = _mm512_maskz_compress_epi8(mask, BYTE_INDEXES);
        let offsets = match used_groups {
            Some(groups) => _mm512_maskz_expand_epi8(groups, offsets),
            None => offsets,
        };
        _mm512_permutexvar_epi8(build_vector!(|index| index / 4), offsets)
    };
    let offsets = _mm512_sub_epi8(spread_offsets(ends), build_vector!(|index| 4 - index % 4));
    let is_in_group = _mm512_cmpge_epi8_mask(offsets, spread_offsets(starts));
    _mm512_castsi512_si256(_mm512_maskz_permutexvar_epi8(is_in_group, offsets, values))
}
