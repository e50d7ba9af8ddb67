//! IPv4 and IPv6 addresses.

use super::field::{TextField, build_low_mask, match_byte, match_range};
use splitpath_record::Address;
use std::net::IpAddr;

#[inline(always)]
pub(super) fn parse_address(field: TextField) -> Option<Address> {
    match parse_ipv4(field).or_else(|| parse_ipv6(field)) {
        Some(bits) => Some(Address(bits.to_be_bytes())),
        None => parse_general_address(field),
    }
}

#[cold]
fn parse_general_address(field: TextField) -> Option<Address> {
    Some(
        str::from_utf8(field.trim_whitespace())
            .ok()?
            .parse::<IpAddr>()
            .ok()?
            .into(),
    )
}

/// Returns the `length` (1 to 4) bytes at `offset` in the high bytes of a little-endian word.
#[inline(always)]
fn load_group(window: &[u8; 64], offset: usize, length: usize) -> Option<u32> {
    let word = u32::from_le_bytes(*window.get(offset..)?.first_chunk()?);
    (1..=4).contains(&length).then(|| word << (32 - 8 * length))
}

/// The fast path for dotted decimal. Returns the IPv4-mapped address.
#[inline(always)]
fn parse_ipv4(field: TextField) -> Option<u128> {
    /// The smallest octet of each length, which excludes leading zeros.
    const MIN_OCTETS: [u32; 5] = [0, 0, 10, 100, 256];
    let window = field.load_window::<64>()?;
    let text = field.load_window::<16>()?;
    let length_mask = build_low_mask(field.length);
    let dots = match_byte(text, b'.') & length_mask;
    if dots | match_range(text, b'0', b'9') & length_mask != length_mask {
        return None;
    }
    let mut ends = dots | 1 << field.length;
    let mut offset = 0;
    let mut address = 0xffff_u64;
    for _ in 0..4 {
        let length = ends.trailing_zeros() as usize - offset;
        let digits = load_group(window, offset, length)? >> 8 & 0x0f_0f0f;
        let octet = (digits & 0xff) * 100 + (digits.wrapping_mul(10 << 8 | 1) >> 16 & 0xff);
        if octet < MIN_OCTETS[length] || octet > 255 {
            return None;
        }
        address = address << 8 | u64::from(octet);
        offset += length + 1;
        ends &= ends - 1;
    }
    (ends == 0).then_some(address.into())
}

/// The fast path for hexadecimal groups, with at most one `::` between two of them.
#[inline(never)]
fn parse_ipv6(field: TextField) -> Option<u128> {
    let window = field.load_window::<64>()?;
    let text = field.load_window::<48>()?;
    let length_mask = build_low_mask(field.length);
    let colons = match_byte(text, b':') & length_mask;
    if colons | (match_range(text, b'0', b'9') | match_range(text, b'a', b'f')) & length_mask != length_mask {
        return None;
    }
    let mut ends = colons | 1 << field.length;
    let mut offset = 0;
    let mut groups = 0u128;
    let mut group_count = 0;
    let mut groups_before_gap = None;
    while ends != 0 {
        let length = ends.trailing_zeros() as usize - offset;
        if let Some(characters) = load_group(window, offset, length) {
            let nibbles = (characters & 0x0f0f_0f0f) + (characters >> 6 & 0x0101_0101) * 9;
            let octets = (nibbles << 4 | nibbles >> 8) & 0x00ff_00ff;
            groups = groups << 16 | u128::from((octets << 8 | octets >> 16) as u16);
            group_count += 1;
        } else if length == 0 && (1..8).contains(&group_count) && groups_before_gap.is_none() && offset < field.length {
            groups_before_gap = Some(std::mem::take(&mut groups) << (128 - 16 * group_count));
        } else {
            return None;
        }
        offset += length + 1;
        ends &= ends - 1;
    }
    match groups_before_gap {
        Some(leading_groups) => (group_count < 8).then_some(leading_groups | groups),
        None => (group_count == 8).then_some(groups),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::text::field::testing::{build_config, parse_padded};
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(build_config())]

        #[test]
        fn addresses_parse_like_the_standard_library(text in prop_oneof![
            any::<IpAddr>().prop_map(|address| address.to_string()),
            "([12]?[0-9]{1,2}\\.){2,4}[0-9]{0,4}",
            ":{0,2}([0-9a-f]{1,4}:){0,5}:?([0-9a-f]{1,4}:){0,4}:?[0-9a-gA]{0,5}",
        ]) {
            prop_assert_eq!(parse_padded(&text, parse_address), text.parse::<IpAddr>().ok().map(Address::from));
        }
    }
}
