//! The numbers of autonomous systems.

use anyhow::Context;

/// Whether `number` can stand for a network. RFC 7607 and RFC 7300 reserve the others.
#[inline]
pub fn is_valid_as_number(number: u32) -> bool {
    (1..u32::MAX).contains(&number)
}

/// Parses an AS number, with or without `AS` before it.
pub fn parse_as_number(text: &str) -> anyhow::Result<u32> {
    let digits = text.strip_prefix("AS").or(text.strip_prefix("as")).unwrap_or(text);
    (digits.parse().ok().filter(|&number| is_valid_as_number(number)))
        .with_context(|| format!("expected an AS number from 1 to {}, found {text:?}", u32::MAX - 1))
}
