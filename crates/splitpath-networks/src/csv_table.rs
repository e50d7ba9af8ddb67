//! Reads a table with the columns `prefix`, `as` and `name`.

use crate::{NetworkTable, parse_network_number};
use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use ipnet::IpNet;
use std::net::IpAddr;

/// The accepted names of each column. The later ones are those of public databases.
const COLUMN_NAMES: [&[&str]; 3] = [
    &["prefix", "network", "cidr"],
    &["as", "asn", "autonomous_system_number"],
    &["name", "as_name", "autonomous_system_organization"],
];
const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is among this many first rows.
const MAX_TITLE_ROW_COUNT: usize = 20;

fn find_column(header: &StringRecord, names: &[&str]) -> Option<usize> {
    (names.iter()).find_map(|name| header.iter().position(|field| field.eq_ignore_ascii_case(name)))
}

pub fn read_csv(content: &[u8], table: &mut NetworkTable) -> Result<()> {
    let (text, _, has_invalid_bytes) = encoding_rs::UTF_8.decode(content);
    for delimiter in DELIMITERS {
        let mut builder = ReaderBuilder::new();
        builder
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .trim(Trim::All);
        let mut rows = builder.from_reader(text.as_bytes()).into_records();
        let header = (rows.by_ref().take(MAX_TITLE_ROW_COUNT).flatten()).find_map(|row| {
            let [prefix, number, name] = COLUMN_NAMES.map(|names| find_column(&row, names));
            Some(([prefix, Some(number?), name], row)).filter(|_| prefix.or(name).is_some())
        });
        let Some((columns, header)) = header else {
            continue;
        };
        ensure!(
            !has_invalid_bytes,
            "as CSV: it is not valid UTF-8; save it in that encoding"
        );
        for row in rows {
            let row = row?;
            add_row(&header, columns, &row, table)
                .with_context(|| format!("as CSV, line {}", find_line_number(&text, &row)))?;
        }
        return Ok(());
    }
    bail!("it is neither MRT, nor MMDB, nor CSV with the columns prefix, as and name. An MMDB file may be truncated")
}

/// The position of `row` precedes the empty lines before it, and the LF of a CRLF.
fn find_line_number(text: &str, row: &StringRecord) -> usize {
    let rest = &text[row.position().map_or(0, |position| position.byte() as usize)..];
    let start = text.len() - rest.trim_start_matches(['\r', '\n']).len();
    text[..start].matches('\n').count() + 1
}

/// Returns whether `field` has an address, prefix or range. Only `column_name` tells an integer address from a count.
fn has_address(column_name: &str, field: &str) -> bool {
    let column_name = column_name.to_ascii_lowercase();
    let has_word = |words: &[&str]| words.iter().any(|word| column_name.contains(word));
    let is_range_start = || has_word(&["ip", "addr", "range"]) && has_word(&["start", "from", "first", "begin"]);
    let mut words = field.split(|character: char| !character.is_ascii_alphanumeric() && !".:".contains(character));
    words.any(|word| word.parse::<IpAddr>().is_ok()) || field.parse::<u128>().is_ok() && is_range_start()
}

/// Returns `None` for a row that only names a network. Fails if one of `other_fields`, which are pairs of a column's name
/// and its value, may have the addresses or the length that `text` lacks.
fn parse_prefix<'a>(text: &str, mut other_fields: impl Iterator<Item = (&'a str, &'a str)>) -> Result<Option<IpNet>> {
    const REMEDY: &str = "give each prefix whole, such as 192.0.2.0/24, in a column named prefix";
    if text.is_empty() {
        return match other_fields.find(|(column_name, field)| has_address(column_name, field)) {
            Some((column_name, _)) => bail!("the column {column_name:?} has addresses, but is not read; {REMEDY}"),
            None => Ok(None),
        };
    }
    if let Ok(address) = text.parse::<IpAddr>() {
        let may_be_length = |field: &str| field.trim_start_matches('/').parse::<u128>().is_ok();
        return match other_fields.find(|(column_name, field)| may_be_length(field) || has_address(column_name, field)) {
            Some((column_name, _)) => {
                bail!("{text} has no length, and the column {column_name:?} may state its length or end; {REMEDY}")
            }
            None => Ok(Some(address.into())),
        };
    }
    (text.parse().map(Some)).map_err(|_| anyhow!("expected a CIDR prefix such as 192.0.2.0/24, found {text:?}"))
}

/// `columns` has the indexes of the prefix, the AS number and the name.
fn add_row(
    header: &StringRecord,
    columns: [Option<usize>; 3],
    row: &StringRecord,
    table: &mut NetworkTable,
) -> Result<()> {
    let fields = columns.map(|column| row.get(column?));
    let [prefix, number, name] = fields.map(Option::unwrap_or_default);
    if prefix.starts_with('#') || prefix.is_empty() && number.is_empty() {
        return Ok(());
    }
    ensure!(fields[1].is_some(), "the row ends before the column of the AS number");
    if let Some(field) = row.iter().skip(header.len()).find(|field| !field.is_empty()) {
        bail!("the field {field:?} has no column; quote a name that contains the delimiter");
    }
    // A further line with a digit may be a row that an unclosed quotation mark has made a part of the name.
    ensure!(
        (name.split_once(['\n', '\r']))
            .is_none_or(|(_, rest)| !rest.contains(|character: char| character.is_ascii_digit())),
        "the name runs over several lines; a quotation mark is probably not closed"
    );
    let number = parse_network_number(number)?;
    let other_fields = (header.iter().zip(row).enumerate())
        .filter_map(|(index, field)| (!columns.contains(&Some(index))).then_some(field));
    if let Some(parsed) = parse_prefix(prefix, other_fields)?
        && let Some(other) = table.add_prefix(parsed, number)?.filter(|&other| other != number)
    {
        bail!("prefix {prefix} has AS {number}, but an earlier line gives it AS {other}");
    }
    table.add_name(number, name)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_prefixes(text: &str) -> Result<Vec<String>, String> {
        let mut table = NetworkTable::default();
        read_csv(text.as_bytes(), &mut table).map_err(|error| format!("{error:#}"))?;
        let prefixes = table.prefixes.iter();
        Ok(prefixes.map(|(prefix, number)| format!("{prefix} {number}")).collect())
    }

    #[test]
    fn addresses_outside_the_prefix_column_are_refused() {
        for (text, column_name) in [
            ("start_ip,end_ip,asn,name\n192.0.2.0,192.0.2.255,AS5,x", "start_ip"),
            ("ip_from,ip_to,asn,name\n3221225984,3221226239,5,x", "ip_from"),
            ("as;name;block\n5;x;192.0.2.0-192.0.2.255", "block"),
            ("as,name,routes\n4,y,\n5,x,\"['2001:db8::/32']\"", "routes"),
            ("prefix,prefix6,as\n192.0.2.0/24,,5\n,2001:db8::/32,5", "prefix6"),
            ("prefix\tlength\tas\n192.0.2.0\t24\t5", "length"),
            ("network,bits,as\n192.0.2.0,/24,5", "bits"),
            ("network,netmask,as\n2001:db8::,ffff:ffff::,5", "netmask"),
            ("network,last,as\n192.0.2.0,192.0.2.255,5", "last"),
            ("network,size,as\n192.0.2.0,256,5", "size"),
        ] {
            let error = read_prefixes(text).unwrap_err();
            assert!(error.contains(&format!("the column {column_name:?}")), "{error}");
        }
    }

    #[test]
    fn other_columns_are_ignored_if_the_prefix_is_unambiguous() {
        for (text, expected) in [
            (
                "asn,name,cc,ipv4_count,first_seen\nAS5,192.0.2.1,NL,256,2020-01-01 10:00:00",
                &[][..],
            ),
            ("prefix,as,country\n192.0.2.1,5,NL", &["192.0.2.1/32 5"]),
            (
                "start_ip,cidr,as,length\n192.0.2.0,192.0.2.0/24,5,24",
                &["192.0.2.0/24 5"],
            ),
            (
                "prefix,as\n192.0.2.0/25,\n192.0.2.128/25,AS0",
                &["192.0.2.0/25 0", "192.0.2.128/25 0"],
            ),
        ] {
            assert_eq!(read_prefixes(text).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn error_names_the_line_of_a_truncated_row() {
        for line_end in ["\n", "\r\n"] {
            let text = ["prefix,as", "192.0.2.0/24,5", "", "198.51.100.0/2"].join(line_end);
            let error = read_prefixes(&text).unwrap_err();
            assert!(error.starts_with("as CSV, line 4: the row ends"), "{error}");
        }
    }
}
