//! Number formats for terminal output.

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

fn format_with_prefix(value: i128, unit: &str) -> String {
    const PREFIXES: [&str; 8] = ["k", "M", "G", "T", "P", "E", "Z", "Y"];
    match (value.unsigned_abs().max(1).ilog10() as usize / 3).min(PREFIXES.len()) {
        0 => format!("{value} {unit}"),
        exponent => format!("{:.2} {}{unit}", value as f64 / 1000f64.powi(exponent as i32), PREFIXES[exponent - 1]),
    }
}

/// `part` as a percentage of `whole`, or 0 if `whole` is 0.
pub fn compute_percent(part: i128, whole: i128) -> f64 {
    if whole == 0 { 0.0 } else { part as f64 * 100.0 / whole as f64 }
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
        assert_eq!([0, 999, -1500, 1_440_000_000_000_000].map(format_bytes), ["0 B", "999 B", "-1.50 kB", "1.44 PB"]);
    }
}
