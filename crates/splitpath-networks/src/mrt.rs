//! Reads the origins of the unicast routes in an MRT table dump (RFC 6396).

use crate::NetworkTable;
use anyhow::{Context, Result, bail, ensure};
use bgpkit_parser::models::{AsPathSegment, Attributes, MrtMessage, TableDumpV2Message, TableDumpV2Type};
use bgpkit_parser::parse_mrt_record;
use ipnet::IpNet;
use std::io::BufRead;

/// TABLE_DUMP, TABLE_DUMP_V2, BGP4MP and BGP4MP_ET.
const RECORD_TYPES: [u8; 4] = [12, 13, 16, 17];

pub fn is_mrt(content: &[u8]) -> bool {
    matches!(content.get(4..8), Some(&[0, record_type, 0, _]) if RECORD_TYPES.contains(&record_type))
}

/// Returns the last AS of the path's last sequence: that of an aggregate's set is its aggregator. A local route has 0.
fn find_origin(attributes: &Attributes) -> u32 {
    let path = attributes.effective_as_path().unwrap_or_default();
    let mut last_numbers = path.iter_segments().filter_map(|segment| match segment {
        AsPathSegment::AsSequence(numbers) => numbers.last(),
        AsPathSegment::AsSet(numbers) if numbers.len() == 1 => numbers.first(),
        _ => None,
    });
    last_numbers.next_back().map_or(0, |&number| number.into())
}

/// Adds `prefix` with the origin that most peers see, the lowest among equals. A default route names no origin.
fn add_route(table: &mut NetworkTable, prefix: IpNet, origins: &mut [u32]) -> Result<()> {
    origins.sort_unstable();
    let votes = origins.chunk_by(PartialEq::eq).rev().max_by_key(|equal| equal.len());
    if let Some(equal) = votes.filter(|_| prefix.prefix_len() > 0) {
        table.add_prefix(prefix, equal[0])?;
    }
    Ok(())
}

pub fn read_mrt(mut input: impl BufRead, table: &mut NetworkTable) -> Result<()> {
    // TABLE_DUMP has one record for each peer of a prefix.
    let mut route = (IpNet::default(), Vec::new());
    let mut record_number = 0u64;
    while !input.fill_buf().context("cannot read or decompress it")?.is_empty() {
        record_number += 1;
        let record = parse_mrt_record(&mut input).map_err(|error| anyhow::anyhow!("{}", error.error));
        let entries = match record
            .with_context(|| format!("record {record_number} is damaged"))?
            .message
        {
            MrtMessage::TableDumpMessage(entry) => vec![(entry.prefix, entry.attributes)],
            MrtMessage::TableDumpMessageBatch(batch) => {
                Vec::from_iter(batch.into_iter().map(|entry| (entry.prefix, entry.attributes)))
            }
            MrtMessage::TableDumpV2Message(TableDumpV2Message::RibAfi(rib)) if is_unicast(rib.rib_type) => {
                Vec::from_iter(rib.rib_entries.into_iter().map(|entry| (rib.prefix, entry.attributes)))
            }
            MrtMessage::TableDumpV2Message(_) => continue,
            _ => {
                bail!("record {record_number} is a BGP message; expected a table dump, such as a `rib` or `bview` file")
            }
        };
        for (prefix, attributes) in entries {
            ensure!(
                !has_damaged_path(&attributes),
                "record {record_number} has a damaged AS path for {}",
                prefix.prefix
            );
            if prefix.prefix != route.0 {
                add_route(table, route.0, &mut route.1)?;
                route = (prefix.prefix, Vec::new());
            }
            route.1.push(find_origin(&attributes));
        }
    }
    add_route(table, route.0, &mut route.1)
}

fn is_unicast(rib_type: TableDumpV2Type) -> bool {
    use TableDumpV2Type::*;
    matches!(
        rib_type,
        RibIpv4Unicast | RibIpv6Unicast | RibIpv4UnicastAddPath | RibIpv6UnicastAddPath
    )
}

/// The parser only warns of an attribute that it cannot read.
fn has_damaged_path(attributes: &Attributes) -> bool {
    use bgpkit_parser::error::BgpValidationWarning::*;
    let is_damage = |warning| {
        !matches!(
            warning,
            &MissingWellKnownAttribute { .. } | &UnrecognizedWellKnownAttribute { .. }
        )
    };
    attributes.as_path().is_none() && attributes.validation_warnings().iter().any(is_damage)
}
