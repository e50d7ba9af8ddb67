//! A field of a text record, and the word and SIMD loads that its parsers use.

use wide::u8x16;

/// A value together with the bytes after it, so that parsers can load a fixed width and ignore the excess.
#[derive(Clone, Copy)]
pub(super) struct TextField<'a> {
    /// Begins with the value.
    pub tail: &'a [u8],
    pub length: usize,
}

impl<'a> TextField<'a> {
    pub const EMPTY: Self = Self {
        tail: &[0; 64],
        length: 0,
    };

    pub fn from_value(value: &'a [u8]) -> Self {
        Self {
            tail: value,
            length: value.len(),
        }
    }

    #[inline(always)]
    pub fn as_bytes(self) -> &'a [u8] {
        &self.tail[..self.length]
    }

    #[inline]
    pub fn trim_whitespace(self) -> &'a [u8] {
        self.as_bytes().trim_ascii()
    }

    /// Returns `WIDTH` bytes that begin with the whole value, if the input has them.
    #[inline(always)]
    pub fn load_window<const WIDTH: usize>(self) -> Option<&'a [u8; WIDTH]> {
        self.tail.first_chunk().filter(|_| self.length <= WIDTH)
    }

    /// Returns `pack_keyword` of a value of up to 7 bytes.
    #[inline(always)]
    pub fn load_keyword(self) -> Option<u64> {
        let word = u64::from_le_bytes(*self.tail.first_chunk()?);
        (self.length < 8).then(|| word & build_low_mask(8 * self.length) | 1 << (8 * self.length))
    }

    /// Formats the value for an error message.
    pub fn format_quoted(self) -> String {
        format!("{:?}", String::from_utf8_lossy(&self.tail[..self.length.min(64)]))
    }
}

/// Packs up to 7 bytes and a terminating 1 into a word, which is distinct for distinct values.
#[inline(always)]
pub(super) const fn pack_keyword(text: &[u8]) -> u64 {
    let mut word = 1;
    let mut index = text.len();
    while index > 0 {
        index -= 1;
        word = word << 8 | text[index] as u64;
    }
    word
}

/// Returns a word whose low `bit_count` bits are set. `bit_count` is below 64.
#[inline(always)]
pub(super) fn build_low_mask(bit_count: usize) -> u64 {
    (1 << bit_count) - 1
}

/// Returns a bit for each byte of `window` that equals `byte`. `WIDTH` is 16, 32, 48 or 64.
#[inline(always)]
pub(super) fn match_byte<const WIDTH: usize>(window: &[u8; WIDTH], byte: u8) -> u64 {
    match_lanes(window, |lanes| lanes.simd_eq(u8x16::splat(byte)))
}

/// Returns a bit for each byte of `window` in `low..=high`.
#[inline(always)]
pub(super) fn match_range<const WIDTH: usize>(window: &[u8; WIDTH], low: u8, high: u8) -> u64 {
    match_lanes(window, |lanes| {
        lanes.max(u8x16::splat(low)).min(u8x16::splat(high)).simd_eq(lanes)
    })
}

#[inline(always)]
fn match_lanes<const WIDTH: usize>(window: &[u8; WIDTH], compare: impl Fn(u8x16) -> u8x16) -> u64 {
    let mut mask = 0;
    for (index, lanes) in window.as_chunks::<16>().0.iter().enumerate() {
        mask |= u64::from(compare(u8x16::from_array(*lanes)).to_bitmask()) << (16 * index);
    }
    mask
}

#[cfg(test)]
pub(super) mod testing {
    use super::TextField;
    use proptest::test_runner::{Config, RngSeed};

    /// Calls `parse` with `value` followed by other bytes, as in the middle of a file.
    pub fn parse_padded<T>(value: &str, parse: impl FnOnce(TextField) -> T) -> T {
        parse(TextField {
            tail: format!("{value}{}", "1.:a".repeat(16)).as_bytes(),
            length: value.len(),
        })
    }

    pub fn build_config() -> Config {
        Config {
            cases: 20_000,
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..Config::default()
        }
    }
}
