//! Parses the unit in a column name or a cell. Text that has two readings is an error.

use anyhow::{Context, Result, bail, ensure};
use jiff::SignedDuration;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The symbol, name and factor of each prefix.
const PREFIXES: [(&str, &str, f64); 9] = [
    ("", "", 1.0),
    ("k", "kilo", 1e3),
    ("m", "mega", 1e6),
    ("g", "giga", 1e9),
    ("t", "tera", 1e12),
    ("ki", "kibi", KIBI),
    ("mi", "mebi", MEBI),
    ("gi", "gibi", GIBI),
    ("ti", "tebi", GIBI * KIBI),
];
const KIBI: f64 = 1024.0;
const MEBI: f64 = KIBI * KIBI;
const GIBI: f64 = MEBI * KIBI;
const BASE_UNITS: [&str; 8] = ["bps", "bits", "bit", "bytes", "byte", "octets", "octet", "b"];
/// These can precede a unit without a separator, in this order, as in `ifhcinoctets`.
const NAME_STEMS: [&str; 7] = ["if", "hc", "in", "out", "bound", "rx", "tx"];
const SECOND_WORDS: &[&str] = &["s", "ps", "sec", "secs", "second", "persec", "persecond"];
const RATE_WORDS: &[&str] = &[
    "rate",
    "irate",
    "derivative",
    "speed",
    "bandwidth",
    "throughput",
    "avg",
    "average",
    "mean",
];
const DELTA_WORDS: &[&str] = &["delta", "diff", "difference", "increase", "interval", "volume"];
const COUNTER_WORDS: &[&str] = &["counter", "cumulative"];
const SCALE_WORDS: &[&str] = &[
    "thousand",
    "thousands",
    "million",
    "millions",
    "billion",
    "billions",
    "000",
    "mio",
];

/// What the numbers of a sample file mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SampleUnit {
    /// Bits per second
    Bps,
    Kbps,
    Mbps,
    Gbps,
    BytesPerSecond,
    /// The bytes of each interval
    Bytes,
    /// A running count of octets, whose width the name or the values show
    Counter,
    /// A running count of octets that wraps at 2^32, such as SNMP's ifInOctets
    Counter32,
    /// A running count of octets that wraps at 2^64, such as SNMP's ifHCInOctets
    Counter64,
    /// 1,000 bytes per second
    KilobytesPerSecond,
    MegabytesPerSecond,
    GigabytesPerSecond,
    /// 1,024 bytes per second
    KibibytesPerSecond,
    MebibytesPerSecond,
    GibibytesPerSecond,
    /// 1,000 bytes per interval
    Kilobytes,
    Megabytes,
    Gigabytes,
    /// 1,024 bytes per interval
    Kibibytes,
    Mebibytes,
    Gibibytes,
}

/// What a value of 1 stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Measure {
    Rate { bytes_per_second: f64 },
    Volume { bytes: f64 },
    Counter { width_bits: Option<u32> },
}

impl From<SampleUnit> for Measure {
    fn from(unit: SampleUnit) -> Self {
        let to_rate = |bytes_per_second| Self::Rate { bytes_per_second };
        let to_volume = |bytes| Self::Volume { bytes };
        match unit {
            SampleUnit::Bps => to_rate(1.0 / 8.0),
            SampleUnit::Kbps => to_rate(1e3 / 8.0),
            SampleUnit::Mbps => to_rate(1e6 / 8.0),
            SampleUnit::Gbps => to_rate(1e9 / 8.0),
            SampleUnit::BytesPerSecond => to_rate(1.0),
            SampleUnit::KilobytesPerSecond => to_rate(1e3),
            SampleUnit::MegabytesPerSecond => to_rate(1e6),
            SampleUnit::GigabytesPerSecond => to_rate(1e9),
            SampleUnit::KibibytesPerSecond => to_rate(KIBI),
            SampleUnit::MebibytesPerSecond => to_rate(MEBI),
            SampleUnit::GibibytesPerSecond => to_rate(GIBI),
            SampleUnit::Bytes => to_volume(1.0),
            SampleUnit::Kilobytes => to_volume(1e3),
            SampleUnit::Megabytes => to_volume(1e6),
            SampleUnit::Gigabytes => to_volume(1e9),
            SampleUnit::Kibibytes => to_volume(KIBI),
            SampleUnit::Mebibytes => to_volume(MEBI),
            SampleUnit::Gibibytes => to_volume(GIBI),
            SampleUnit::Counter => Self::Counter { width_bits: None },
            SampleUnit::Counter32 => Self::Counter { width_bits: Some(32) },
            SampleUnit::Counter64 => Self::Counter { width_bits: Some(64) },
        }
    }
}

/// Returns the factor of a prefix such as `M` or `kibi`.
pub(super) fn parse_prefix(text: &str) -> Option<f64> {
    let is_match =
        |(symbol, name, _): &(&str, &str, f64)| text.eq_ignore_ascii_case(symbol) || text.eq_ignore_ascii_case(name);
    PREFIXES.into_iter().find(is_match).map(|(.., factor)| factor)
}

/// A token such as `Mbit` or `KBytes`, in its original case.
struct UnitToken<'a> {
    prefix: &'a str,
    base: &'a str,
    factor: f64,
}

impl<'a> UnitToken<'a> {
    fn parse(token: &'a str) -> Option<Self> {
        let token = NAME_STEMS
            .iter()
            .fold(token, |token, stem| match token.split_at_checked(stem.len()) {
                Some((start, rest)) if start.eq_ignore_ascii_case(stem) => rest,
                _ => token,
            });
        BASE_UNITS.iter().find_map(|unit| {
            let (prefix, base) = token.split_at_checked(token.len().checked_sub(unit.len())?)?;
            let factor = parse_prefix(prefix).filter(|_| base.eq_ignore_ascii_case(unit))?;
            Some(Self { prefix, base, factor })
        })
    }

    fn is_bits(&self) -> bool {
        matches!(self.base, "b" | "bps" | "BPS") || self.base.to_ascii_lowercase().starts_with("bit")
    }

    fn to_bytes(&self) -> Result<f64> {
        let Self { prefix, base, factor } = *self;
        // Capitalizing a name turns `bps` into `Bps`.
        ensure!((prefix, base) != ("", "Bps"), "\"Bps\" can be bits or bytes per second");
        if self.is_bits() {
            return Ok(factor / 8.0);
        }
        // Many programs, such as iperf, write KBytes and MBytes for powers of 1,024.
        ensure!(
            factor.log2().fract() == 0.0 || (prefix == "k" && base.starts_with('B')),
            "\"{prefix}{base}\" can be a power of 1,000 or of 1,024 bytes"
        );
        Ok(factor)
    }
}

/// Splits `text` into words, numbers and operators. A capital letter starts a word, unless it follows a prefix.
fn split_tokens(text: &str) -> Vec<&str> {
    let mut tokens = Vec::new();
    let mut start = 0;
    let mut previous = ' ';
    for (index, character) in text.char_indices().chain([(text.len(), ' ')]) {
        let starts_word =
            previous.is_lowercase() && character.is_uppercase() && parse_prefix(&text[start..index]).is_none();
        let continues_token = (previous.is_alphabetic() && character.is_alphabetic() && !starts_word)
            || (previous.is_numeric() && character.is_numeric());
        if !continues_token {
            if previous.is_alphanumeric() || "/*×^%".contains(previous) {
                tokens.push(&text[start..index]);
            }
            start = index;
        }
        previous = character;
    }
    tokens
}

/// Returns the unit that `text` states, or `None` if it states none.
pub(super) fn parse_measure(text: &str) -> Result<Option<Measure>> {
    let tokens = split_tokens(text);
    let lowercase_tokens = Vec::from_iter(tokens.iter().map(|token| token.to_lowercase()));
    let words = Vec::from_iter(lowercase_tokens.iter().map(String::as_str));
    let units = tokens.iter().enumerate().filter_map(|(index, token)| {
        // A single letter is more often a name, as in "link B".
        let is_name = words[index] == "b" && words.get(index + 1) != Some(&"/");
        Some((index, UnitToken::parse(token).filter(|_| !is_name)?))
    });
    let units = Vec::from_iter(units);
    let has_word = |candidates: &[&str]| words.iter().any(|word| candidates.contains(word));
    let joined_words = words.concat();
    let has_part = |parts: [&str; 3]| parts.iter().any(|part| joined_words.contains(part));
    let width_bits = if has_part(["hcinoctets", "hcoutoctets", "counter64"]) {
        Some(64)
    } else {
        has_part(["ifinoctets", "ifoutoctets", "counter32"]).then_some(32)
    };
    let may_be_rate = has_word(RATE_WORDS);
    let is_counter = (width_bits.is_some() || has_word(COUNTER_WORDS)) && !may_be_rate && !has_word(DELTA_WORDS);
    let Some((index, unit)) = units.last() else {
        return Ok(is_counter.then_some(Measure::Counter { width_bits }));
    };
    let bytes = unit.to_bytes()?;
    for (other_index, other) in &units {
        ensure!(
            other.to_bytes()? == bytes,
            "{:?} and {:?} are different units",
            tokens[*other_index],
            tokens[*index]
        );
    }
    ensure!(!has_scale(&words, *index), "{text:?} has a factor besides its unit");

    let is_per_second = match words[index + 1..] {
        ["/" | "per", word, ..] | [word, ..] if SECOND_WORDS.contains(&word) => true,
        ["/" | "per", "interval", ..] => false,
        ["/" | "per", ..] => bail!("{text:?} is neither per second nor per interval"),
        _ => {
            unit.base.eq_ignore_ascii_case("bps")
                || text.contains("rate(")
                || words
                    .array_windows()
                    .any(|[operator, word]| ["/", "per"].contains(operator) && SECOND_WORDS.contains(word))
        }
    };
    if is_per_second {
        return Ok(Some(Measure::Rate {
            bytes_per_second: bytes,
        }));
    }
    // Prometheus's increase(name[5m]) covers its window, however far apart the rows are.
    if text.contains("increase(") || text.contains("delta(") {
        let window = text.split(['[', ']']).nth(1).and_then(|window| window.parse().ok());
        let window = window
            .filter(SignedDuration::is_positive)
            .with_context(|| format!("{text:?} has no window such as [5m]"))?;
        return Ok(Some(Measure::Rate {
            bytes_per_second: bytes / window.as_secs_f64(),
        }));
    }
    if !may_be_rate && has_word(DELTA_WORDS) {
        return Ok(Some(Measure::Volume { bytes }));
    }
    if is_counter {
        ensure!(bytes == 1.0, "a counter must count octets, not {:?}", tokens[*index]);
        return Ok(Some(Measure::Counter { width_bits }));
    }
    // Engineers write "Mbit" for Mbit/s, and RRDtool's exports of a data source named INOCTETS are per second.
    ensure!(
        !may_be_rate && !unit.is_bits() && !joined_words.contains("octet"),
        "{text:?} can be per second or per interval"
    );
    Ok(Some(Measure::Volume { bytes }))
}

/// Whether `words` scale the unit at `unit_index`, as in "1000 bps", "k bytes", "bps x1000" or "rate(octets) * 8".
fn has_scale(words: &[&str], unit_index: usize) -> bool {
    let is_factor = |word: &str| {
        parse_prefix(word).is_some()
            || word == "1024"
            || (word.starts_with("10") && word.trim_end_matches(['0', '³', '⁶', '⁹']) == "1")
    };
    let (before, after) = words.split_at(unit_index);
    let is_operation = |operation: &[&str; 3]| match *operation {
        [_, "x" | "/", operand] => is_factor(operand) && operand.len() > 2,
        ["1", "e", _] => true,
        _ => false,
    };
    let next_word = after[1..]
        .iter()
        .find(|word| !["/", "per"].contains(word) && !SECOND_WORDS.contains(word));
    words
        .iter()
        .any(|word| SCALE_WORDS.contains(word) || ["*", "×", "^", "%"].contains(word))
        || before.last().into_iter().chain(next_word).any(|word| is_factor(word))
        || words.array_windows().any(is_operation)
        || matches!(after, [.., dividend, "/", divisor] if !dividend.starts_with(char::is_numeric) && divisor.starts_with(char::is_numeric))
}
