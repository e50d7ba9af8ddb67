//! Decimal integers.

use super::field::TextField;

const ASCII_ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);

/// Parses the first `length` bytes of `window` as digits, 8 at once. No digits give 0.
#[inline(always)]
fn parse_word(window: &[u8; 8], length: usize) -> Option<u64> {
    let digits = (u64::from_le_bytes(*window) ^ ASCII_ZEROS).unbounded_shl(64 - 8 * length as u32);
    if (digits | digits.wrapping_add(0x7676_7676_7676_7676)) & 0x8080_8080_8080_8080 != 0 {
        return None;
    }
    let pairs = digits.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
    let quads = pairs.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
    Some(quads.wrapping_mul(10_000 << 32 | 1) >> 32)
}

/// The fast path for up to 8 digits. An empty field gives 0.
#[inline(always)]
pub(super) fn parse_short_digits(field: TextField) -> Option<u64> {
    parse_word(field.load_window()?, field.length)
}

/// The fast path for 8 to 19 digits.
#[inline(always)]
pub(super) fn parse_long_digits(field: TextField) -> Option<u64> {
    let (high_digits, low_digits) = field.as_bytes().split_last_chunk()?;
    let first_word = field.tail.first_chunk()?;
    let high = match high_digits.len() {
        0..=8 => parse_word(first_word, high_digits.len())?,
        9..=11 => {
            parse_word(first_word, high_digits.len() - 8)? * 100_000_000 + parse_word(high_digits.last_chunk()?, 8)?
        }
        _ => return None,
    };
    Some(high * 100_000_000 + parse_word(low_digits, 8)?)
}

/// Parses an integer of at most `max_value`. An empty field gives 0.
#[inline(always)]
pub(super) fn parse_integer(field: TextField, max_value: u64) -> Option<u64> {
    parse_short_digits(field)
        .or_else(|| parse_general_integer(field))
        .filter(|&value| value <= max_value)
}

/// Also accepts surrounding whitespace, and the `.0` that data frame libraries append in columns with empty values.
#[cold]
fn parse_general_integer(field: TextField) -> Option<u64> {
    match field.trim_whitespace() {
        [] => Some(0),
        text => str::from_utf8(text.strip_suffix(b".0").unwrap_or(text))
            .ok()?
            .parse()
            .ok(),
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
        fn integers_parse_like_the_standard_library(text in "[0-9]{1,11}[/:a\u{e9}-]?[0-9]{0,10}") {
            let expected = text.parse::<u64>().ok();
            prop_assert_eq!(parse_padded(&text, |field| parse_integer(field, u64::MAX)), expected);
            prop_assert_eq!(parse_padded(&text, parse_long_digits), expected.filter(|_| (8..=19).contains(&text.len())));
        }
    }
}
