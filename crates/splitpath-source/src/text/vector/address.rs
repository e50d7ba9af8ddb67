//! IPv4 in dotted decimal, and IPv6 in lower-case hexadecimal groups.

use super::group::{FieldBounds, MAX_ROW_COUNT, RowGroup};
use super::lanes::{VECTOR_BYTES, build_mask, match_byte};
use crate::text::column::Column;
use fearless_simd::prelude::*;
use fearless_simd::{i16x8, i32x4, u8x16, u8x32, u8x64, u16x8, u16x16, u32x8};
use splitpath_record::Address;

/// The longest IPv6 address in hexadecimal groups.
const MAX_ADDRESS_BYTES: usize = 39;
/// A swizzle index that gives a zero byte.
const ZERO: u8 = 0x80;

/// One of the 81 combinations of the lengths of four octets.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Ipv4Layout {
    /// For each octet, the offsets of its tens, its ones, [`ZERO`] and its hundreds.
    digit_offsets: [u8; 16],
    /// These exclude leading zeros.
    min_octets: [i32; 4],
    /// A bit for the offset after each octet.
    end_bits: u64,
}

/// A perfect hash of the 81 layouts, which `IPV4_LAYOUTS` checks.
#[inline(always)]
const fn hash_end_bits(end_bits: u64) -> usize {
    (end_bits.wrapping_mul(6639) >> 13) as usize % 256
}

static IPV4_LAYOUTS: [Ipv4Layout; 256] = {
    const UNUSED: Ipv4Layout = Ipv4Layout {
        digit_offsets: [ZERO; _],
        min_octets: [0; _],
        end_bits: 0,
    };
    let mut layouts = [UNUSED; _];
    let mut combination = 0;
    while combination < 81 {
        let mut layout = UNUSED;
        let mut start = 0;
        let mut octet = 0;
        while octet < 4 {
            let length = combination / 3u8.pow(octet as u32) % 3 + 1;
            let mut digit = 0;
            while digit < length {
                layout.digit_offsets[4 * octet + [1, 0, 3][digit as usize]] = start + length - 1 - digit;
                digit += 1;
            }
            layout.min_octets[octet] = [0, 10, 100][length as usize - 1];
            layout.end_bits |= 1 << (start + length);
            start += length + 1;
            octet += 1;
        }
        assert!(layouts[hash_end_bits(layout.end_bits)].end_bits == 0);
        layouts[hash_end_bits(layout.end_bits)] = layout;
        combination += 1;
    }
    layouts
};

/// Clears `is_usual` for the rows that it cannot parse.
#[inline(always)]
pub(super) fn parse_addresses<S: Simd>(
    simd: S,
    group: &RowGroup,
    column: Column,
    addresses: &mut [Address; MAX_ROW_COUNT],
    is_usual: &mut [bool],
) {
    let location = group.columns[column as usize];
    // Every row is tried as IPv4 first, because a branch on the family would mispredict.
    let mut are_other = [0; MAX_ROW_COUNT];
    for (row, address) in addresses[..is_usual.len()].iter_mut().enumerate() {
        are_other[row] = u8::from(!parse_ipv4(simd, group, group.get_bounds(location, row), address));
    }
    let mut other_rows = 0u128;
    for chunk in are_other.as_chunks::<VECTOR_BYTES>().0.iter().rev() {
        other_rows = other_rows << VECTOR_BYTES | u128::from(match_byte(u8x64::from_slice(simd, chunk), 1));
    }
    while other_rows != 0 {
        let row = other_rows.trailing_zeros() as usize;
        other_rows &= other_rows - 1;
        if !parse_ipv6(simd, group, group.get_bounds(location, row), &mut addresses[row]) {
            is_usual[row] = false;
        }
    }
}

#[inline(always)]
fn parse_ipv4<S: Simd>(simd: S, group: &RowGroup, bounds: FieldBounds, address: &mut Address) -> bool {
    const OCTET_OFFSETS: [u8; 16] = (0x0c08_0400 << 96 | u128::from_le_bytes([ZERO; 16]) >> 32).to_le_bytes();
    const MAPPED_PREFIX: [u8; 16] = (0xffff_u128 << 32).to_be_bytes();
    let text = u8x16::from_slice(simd, group.get_bytes_after::<16>(bounds.before));
    let end_bit = 1 << bounds.get_length().min(16);
    let end_bits = text.simd_eq(b'.').to_bitmask() & (end_bit - 1) | end_bit;
    let layout = &IPV4_LAYOUTS[hash_end_bits(end_bits)];
    let digits = (text - b'0').swizzle_dyn_precise(u8x16::from_slice(simd, &layout.digit_offsets));
    let pairs: i16x8<S> = ((digits.bitcast::<u16x8<S>>() * (10 << 8 | 1)) >> 8).bitcast();
    let octets = pairs.pairwise_dot_product(i32x4::splat(simd, 100 << 16 | 1).bitcast::<i16x8<S>>());
    let excess_bits: u8x16<S> = (((octets - i32x4::from_slice(simd, &layout.min_octets)) | octets) >> 8).bitcast();
    let mapped = octets
        .bitcast::<u8x16<S>>()
        .swizzle_dyn_precise(u8x16::from_slice(simd, &OCTET_OFFSETS));
    (mapped | u8x16::from_slice(simd, &MAPPED_PREFIX)).store_slice(&mut address.0);
    (layout.end_bits == end_bits) & (excess_bits | digits.saturating_sub(9)).simd_eq(0).all_true()
}

#[inline(always)]
fn parse_ipv6<S: Simd>(simd: S, group: &RowGroup, bounds: FieldBounds, address: &mut Address) -> bool {
    let text = u8x64::from_slice(simd, group.get_bytes_after::<VECTOR_BYTES>(bounds.before));
    let field = build_mask(bounds.get_length());
    let digits = ((text - b'0').simd_le(9) | (text - b'a').simd_le(5)).to_bitmask() & field;
    let colons = match_byte(text, b':') & field;
    let gap = colons & colons >> 1;
    let mut ends = !digits & digits << 1;
    let group_count = ends.count_ones();
    let leading_count = (ends & (gap << 1).wrapping_sub(1)).count_ones();
    let digit_pairs = digits & digits >> 1;
    let is_valid = (bounds.get_length() <= MAX_ADDRESS_BYTES)
        & (digits | colons == field)
        & (colons & !(gap | gap << 1) & !(digits << 1 & digits >> 1) == 0)
        & (digit_pairs & digit_pairs >> 2 & digits >> 4 == 0)
        & (gap & gap.wrapping_sub(1) == 0)
        & (group_count <= 8)
        & ((gap == 0) == (group_count == 8));
    if !is_valid {
        return false;
    }
    // The four characters before the end of each group.
    let window = group.get_bytes_near::<{ VECTOR_BYTES + 4 }>(bounds.before, -3);
    let mut words = [0; 8];
    for word in &mut words {
        let bytes = window[ends.trailing_zeros() as usize..].first_chunk();
        *word = u32::from_le_bytes(*bytes.expect("the window has 4 spare bytes"));
        ends &= ends.wrapping_sub(1);
    }
    let characters: u8x32<S> = u32x8::from_slice(simd, &words).bitcast();
    let nibbles = (characters - b'0')
        .simd_le(9)
        .select(characters - b'0', (characters - b'a').saturating_add(10));
    // A group begins after the last character that is no digit. The byte before a field is never one.
    let mut others: u32x8<S> = nibbles
        .simd_le(15)
        .select(u8x32::splat(simd, 0), u8x32::splat(simd, u8::MAX))
        .bitcast();
    others |= others >> 8;
    others |= others >> 16;
    let nibbles: u16x16<S> = (nibbles.bitcast::<u32x8<S>>() & !others).bitcast();
    let (low, high) = ((nibbles * (16 << 8 | 1)) >> 8).split();
    let indexes = u8x16::from_slice(simd, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);
    let leading_bytes = 2 * leading_count as u8;
    let gap_bytes = 16 - 2 * group_count as u8;
    let trailing_indexes = indexes
        .simd_ge(leading_bytes + gap_bytes)
        .select(indexes - gap_bytes, u8x16::splat(simd, ZERO));
    let indexes = indexes.simd_lt(leading_bytes).select(indexes, trailing_indexes);
    low.narrow(high)
        .swizzle_dyn_precise(indexes)
        .store_slice(&mut address.0);
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::text::field::testing::build_config;
    use fearless_simd::{Level, dispatch};
    use proptest::prelude::*;
    use std::net::IpAddr;

    proptest! {
        #![proptest_config(build_config())]

        #[test]
        fn addresses_parse_like_the_standard_library_at_the_lowest_and_highest_level(text in prop_oneof![
            any::<std::net::Ipv4Addr>().prop_map(|address| address.to_string()),
            "([12]?[0-9/:]{1,2}\\.){2,4}[0-9]{0,4}",
            ":{0,2}([0-9a-f]{1,4}:){0,5}:?([0-9a-f]{1,4}:){0,4}:?[0-9a-g]{0,5}",
        ]) {
            let mut group = RowGroup::new();
            group.set_text(format!("abc,{text},1.1\n").as_bytes(), b'\n');
            let before = FieldBounds::EMPTY.before + 4;
            let bounds = FieldBounds { before, end: before + 1 + text.len() as u16 };
            for level in [Level::baseline(), Level::new()] {
                let mut address = Address::default();
                let is_parsed = dispatch!(level, simd =>
                    parse_ipv4(simd, &group, bounds, &mut address) || parse_ipv6(simd, &group, bounds, &mut address));
                prop_assert_eq!(is_parsed.then_some(address), text.parse::<IpAddr>().ok().map(Address::from));
            }
        }
    }
}
