//! Rates, and the formats of numbers and names in text.

/// Formats `count` with thousands separators.
pub fn format_count(count: i128) -> String {
    let mut text = count.unsigned_abs().to_string();
    for index in (1..text.len()).rev().skip(2).step_by(3) {
        text.insert(index, ',');
    }
    if count < 0 { format!("-{text}") } else { text }
}

/// Formats `bytes` with a decimal prefix, such as `1.44 PB`.
pub fn format_bytes(bytes: i128) -> String {
    format_with_prefix(bytes, "B")
}

/// Formats a rate with a decimal prefix, such as `3.20 Tbit/s`.
pub fn format_rate(bits_per_second: i128) -> String {
    format_with_prefix(bits_per_second, "bit/s")
}

/// Like [`format_rate`], with as many further decimals as the exact value needs.
pub fn format_exact_rate(bits_per_second: i128) -> String {
    let exponent = (bits_per_second.max(1).ilog10() / 3).min(4);
    if exponent == 0 {
        return format_rate(bits_per_second);
    }
    let digits = bits_per_second.to_string();
    let (whole, decimals) = digits.split_at(digits.len() - 3 * exponent as usize);
    let prefix = ["k", "M", "G", "T"][exponent as usize - 1];
    format!("{whole}.{:0<2} {prefix}bit/s", decimals.trim_end_matches('0'))
}

fn format_with_prefix(value: i128, unit: &str) -> String {
    const PREFIXES: [&str; 8] = ["k", "M", "G", "T", "P", "E", "Z", "Y"];
    // A value that rounds to 1000.00 of one unit gets the next one.
    let magnitude = value.unsigned_abs() + value.unsigned_abs() / 199_999;
    match (magnitude.max(1).ilog10() as usize / 3).min(PREFIXES.len()) {
        0 => format!("{value} {unit}"),
        exponent => format!(
            "{:.2} {}{unit}",
            value as f64 / 1000f64.powi(exponent as i32),
            PREFIXES[exponent - 1]
        ),
    }
}

/// Formats `count` with the singular or the regular plural of `noun`.
pub fn format_quantity(count: u64, noun: &str) -> String {
    format!(
        "{} {noun}{}",
        format_count(count.into()),
        if count == 1 { "" } else { "s" }
    )
}

/// The serialized name of a unit variant.
pub fn format_variant(variant: &impl serde::Serialize) -> String {
    serde_plain::to_string(variant).expect("a unit variant serializes as its name")
}

/// The help text of an option's value, in lower case.
pub fn describe_variant(variant: &impl clap::ValueEnum) -> String {
    let value = variant.to_possible_value().unwrap_or_default();
    value
        .get_help()
        .map(ToString::to_string)
        .unwrap_or_default()
        .to_lowercase()
}

/// Shortens an RFC 3339 time to `2027-01-04` or `2027-01-04T1030`, for a file name.
pub(crate) fn shorten_time(time: &str) -> String {
    time.split(':')
        .take(2)
        .collect::<String>()
        .trim_end_matches("T0000")
        .to_owned()
}

/// Parses bits per second with an optional decimal prefix and unit, such as `100G` or `2.5 Gbit/s`.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    if text.trim().ends_with("Bps") {
        return Err(format!(
            "{text:?} is in bytes per second; give the rate in bit/s, such as 100Gbps"
        ));
    }
    let lowercase = text.trim().to_ascii_lowercase();
    let number = lowercase.trim_end_matches("bit/s").trim_end_matches("bps");
    let prefixes = [('k', 1e3), ('m', 1e6), ('g', 1e9), ('t', 1e12)];
    let scaled = prefixes
        .into_iter()
        .find_map(|(prefix, factor)| Some((number.strip_suffix(prefix)?, factor)));
    let (number, factor) = scaled.unwrap_or((number, 1.0));
    let rate = number
        .trim()
        .parse::<f64>()
        .ok()
        .map(|number| number * factor)
        .filter(|rate| (0.0..1e18).contains(rate));
    rate.map(|rate| rate.round() as u64)
        .ok_or_else(|| format!("{text:?} is not a rate from 0 to 10^18 bit/s, such as 100G"))
}

/// The mean rate of `bytes` over `duration_ms`, in bits per second, rounded to the nearest integer.
pub fn compute_rate(bytes: i128, duration_ms: u64) -> i128 {
    let duration_ms = i128::from(duration_ms);
    (bytes * 8000 + duration_ms / 2).checked_div(duration_ms).unwrap_or(0)
}

/// `part` as a percentage of `whole`, or 0 if `whole` is 0.
pub fn compute_percent(part: i128, whole: i128) -> f64 {
    if whole == 0 {
        0.0
    } else {
        part as f64 * 100.0 / whole as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_counts_and_bytes() {
        assert_eq!(
            [0, 999, 1000, -123_456, 1_234_567].map(format_count),
            ["0", "999", "1,000", "-123,456", "1,234,567"]
        );
        assert_eq!(
            [0, 999, -1500, 1_440_000_000_000_000].map(format_bytes),
            ["0 B", "999 B", "-1.50 kB", "1.44 PB"]
        );
        assert_eq!([999_994_000, 999_996_000].map(format_bytes), ["999.99 MB", "1.00 GB"]);
    }
}
