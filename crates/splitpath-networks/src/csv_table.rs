//! Reads a table with the columns `prefix`, `as` and `name`.

use crate::NetworkTable;
use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use ipnet::IpNet;
use splitpath_record::parse_as_number;
use std::net::IpAddr;

/// The accepted names of each column. The later ones are those of GeoLite2 and IPinfo.
const COLUMN_NAMES: [&[&str]; 3] = [
    &["prefix", "network"],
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
            Some(([prefix, Some(number?), name], row.len())).filter(|_| prefix.or(name).is_some())
        });
        let Some((columns, field_count)) = header else {
            continue;
        };
        ensure!(
            !has_invalid_bytes,
            "as CSV: it is not valid UTF-8; save it in that encoding"
        );
        for row in rows {
            let row = row?;
            let line = row.position().map_or(0, |position| position.line());
            let fields = columns.map(|column| column.and_then(|index| row.get(index)).unwrap_or_default());
            let extra_field = row.iter().skip(field_count).find(|field| !field.is_empty());
            add_row(fields, extra_field, table).with_context(|| format!("as CSV, line {line}"))?;
        }
        return Ok(());
    }
    bail!("it is neither MRT, nor MMDB, nor CSV with the columns prefix, as and name. An MMDB file may be truncated")
}

/// A row without a prefix only names a network.
fn add_row([prefix, number, name]: [&str; 3], extra_field: Option<&str>, table: &mut NetworkTable) -> Result<()> {
    if prefix.is_empty() && number.is_empty() || prefix.starts_with('#') {
        return Ok(());
    }
    if let Some(field) = extra_field {
        bail!("the field {field:?} has no column; quote a name that contains the delimiter");
    }
    // A further line with a digit may be a row that an unclosed quotation mark has made a part of the name.
    ensure!(
        (name.split_once(['\n', '\r']))
            .is_none_or(|(_, rest)| !rest.contains(|character: char| character.is_ascii_digit())),
        "the name runs over several lines; a quotation mark is probably not closed"
    );
    let number = if number == "0" { 0 } else { parse_as_number(number)? };
    if !prefix.is_empty() {
        let parsed = (prefix.parse().or_else(|_| prefix.parse::<IpAddr>().map(IpNet::from)))
            .map_err(|_| anyhow!("expected a CIDR prefix such as 192.0.2.0/24, found {prefix:?}"))?;
        if let Some(other) = table.add_prefix(parsed, number)?.filter(|&other| other != number) {
            bail!("prefix {prefix} has AS {number}, but an earlier line gives it AS {other}");
        }
    }
    table.add_name(number, name)
}
