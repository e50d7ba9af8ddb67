//! Reads a table with the columns `prefix`, `as` and `name`.

use crate::unread_columns::{PrefixField, UnreadColumns};
use crate::{NetworkTable, parse_network_number};
use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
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
        let mut unread_columns = UnreadColumns::default();
        for row in rows {
            let row = row?;
            add_row(&header, columns, &row, &mut unread_columns, table)
                .with_context(|| format!("as CSV, line {}", find_line_number(&text, &row)))?;
        }
        return unread_columns.check_rows().context("as CSV");
    }
    bail!("it is neither MRT, nor MMDB, nor CSV with the columns prefix, as and name. An MMDB file may be truncated")
}

/// The position of `row` precedes the empty lines before it, and the LF of a CRLF.
fn find_line_number(text: &str, row: &StringRecord) -> usize {
    let rest = &text[row.position().map_or(0, |position| position.byte() as usize)..];
    let start = text.len() - rest.trim_start_matches(['\r', '\n']).len();
    text[..start].matches('\n').count() + 1
}

fn parse_prefix(text: &str) -> Result<PrefixField> {
    match (text.parse(), text.parse::<IpAddr>()) {
        (Ok(prefix), _) => Ok(PrefixField::Whole(prefix)),
        (_, Ok(address)) => Ok(PrefixField::Address(address.into())),
        _ if text.is_empty() => Ok(PrefixField::Empty),
        _ => bail!("expected a CIDR prefix such as 192.0.2.0/24, found {text:?}"),
    }
}

/// `columns` has the indexes of the prefix, the AS number and the name.
fn add_row(
    header: &StringRecord,
    columns: [Option<usize>; 3],
    row: &StringRecord,
    unread_columns: &mut UnreadColumns,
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
    let prefix_field = parse_prefix(prefix)?;
    unread_columns.add_row(prefix_field, &Vec::from_iter(other_fields))?;
    if let PrefixField::Address(parsed) | PrefixField::Whole(parsed) = prefix_field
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
            ("as,name,routes\n5,x,\"['2001:db8::/32']\"", "routes"),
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
