//! Reads the origins of the unicast routes in an MRT table dump (RFC 6396).

use crate::{NetworkTable, to_canonical_prefix};
use anyhow::{Context, Result, bail, ensure};
use bgpkit_parser::error::BgpValidationWarning;
use bgpkit_parser::models::{
    AsPathSegment, AttrType, Attributes, EntryType, MrtMessage, TableDumpV2Message, TableDumpV2Type,
};
use bgpkit_parser::{RawMrtRecord, chunk_mrt_record};
use ipnet::IpNet;
use std::collections::BTreeSet;
use std::io::BufRead;

/// TABLE_DUMP, TABLE_DUMP_V2, BGP4MP and BGP4MP_ET.
const RECORD_TYPES: [u8; 4] = [12, 13, 16, 17];
/// IANA allocates blocks of these lengths to the registries, so no network originates a shorter prefix.
const MIN_IPV4_PREFIX_LENGTH: u8 = 8;
const MIN_IPV6_PREFIX_LENGTH: u8 = 12;

pub fn is_mrt(content: &[u8]) -> bool {
    matches!(content.get(4..8), Some(&[0, record_type, 0, _]) if RECORD_TYPES.contains(&record_type))
}

/// Returns the last AS of the path's last sequence: that of an aggregate's set is its aggregator. A local route has 0.
fn find_origin(attributes: &Attributes) -> u32 {
    let path = attributes.effective_as_path().unwrap_or_default();
    let mut last_numbers = path.iter_segments().filter_map(|segment| match segment {
        AsPathSegment::AsSequence(numbers) => numbers.last(),
        _ => None,
    });
    last_numbers.next_back().map_or(0, |&number| number.into())
}

/// Adds `prefix` with the origin that most peers see, the lowest among equals. A default route, whole or in parts, names
/// no origin.
fn add_route(table: &mut NetworkTable, prefix: IpNet, origins: &mut [u32]) -> Result<()> {
    let prefix = to_canonical_prefix(prefix);
    let min_length = match prefix {
        IpNet::V4(_) => MIN_IPV4_PREFIX_LENGTH,
        IpNet::V6(_) => MIN_IPV6_PREFIX_LENGTH,
    };
    origins.sort_unstable();
    let votes = origins.chunk_by(PartialEq::eq).rev().max_by_key(|equal| equal.len());
    if let Some(equal) = votes.filter(|_| prefix.prefix_len() >= min_length) {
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
        let record = chunk_mrt_record(&mut input).map_err(|error| anyhow::anyhow!("{}", error.error));
        let origins = record
            .and_then(parse_origins)
            .with_context(|| format!("record {record_number} is damaged"))?;
        let Some(origins) = origins else {
            bail!("record {record_number} is a BGP message; expected a table dump, such as a `rib` or `bview` file")
        };
        for (prefix, origin) in origins {
            if prefix != route.0 {
                add_route(table, route.0, &mut route.1)?;
                route = (prefix, Vec::new());
            }
            route.1.push(origin);
        }
    }
    add_route(table, route.0, &mut route.1)
}

/// Returns each unicast prefix and origin once for each peer that sees it, or `None` if `record` is of no table dump.
fn parse_origins(record: RawMrtRecord) -> Result<Option<Vec<(IpNet, u32)>>> {
    use TableDumpV2Type::*;
    let header = record.common_header;
    if header.entry_type == EntryType::TABLE_DUMP_V2 {
        match TableDumpV2Type::try_from(header.entry_subtype)? {
            RibIpv4Unicast | RibIpv6Unicast => check_entry_lengths(&record.message_bytes, false)?,
            RibIpv4UnicastAddPath | RibIpv6UnicastAddPath => check_entry_lengths(&record.message_bytes, true)?,
            // The AFI of IPv4 or IPv6, and the SAFI of unicast.
            RibGeneric | RibGenericAddPath if matches!(record.message_bytes.get(4..7), Some([0, 1 | 2, 1])) => {
                bail!("it has a unicast route in the subtype RIB_GENERIC, which is not read")
            }
            _ => return Ok(Some(Vec::new())),
        }
    }
    // The first element tells the peers of one record apart.
    let entries = match record.parse()?.message {
        MrtMessage::TableDumpMessage(entry) => vec![(0, entry.prefix, entry.attributes)],
        MrtMessage::TableDumpMessageBatch(batch) => Vec::from_iter(
            (batch.into_iter().enumerate()).map(|(index, entry)| (index, entry.prefix, entry.attributes)),
        ),
        MrtMessage::TableDumpV2Message(TableDumpV2Message::RibAfi(rib)) => Vec::from_iter(
            (rib.rib_entries.into_iter()).map(|entry| (entry.peer_index.into(), rib.prefix, entry.attributes)),
        ),
        _ => return Ok(None),
    };
    let mut votes = BTreeSet::new();
    for (peer_index, prefix, attributes) in entries {
        ensure!(!has_damaged_path(&attributes), "damaged AS path for {}", prefix.prefix);
        votes.insert((prefix.prefix, find_origin(&attributes), peer_index));
    }
    let origins = votes.into_iter().map(|(prefix, origin, _)| (prefix, origin));
    Ok(Some(origins.collect()))
}

/// Fails unless the entries of a RIB record fill its `body` (RFC 6396, 4.3.2, and RFC 8050, 4.1). The parser stops at
/// an entry that does not fit, and ignores the bytes after the last one.
fn check_entry_lengths(body: &[u8], has_path_ids: bool) -> Result<()> {
    let read_length = |offset: usize| Some(usize::from(u16::from_be_bytes(*body.get(offset..)?.first_chunk()?)));
    let length_offset = if has_path_ids { 10 } else { 6 };
    let find_end = || {
        let count_offset = 5 + usize::from(*body.get(4)?).div_ceil(8);
        (0..read_length(count_offset)?).try_fold(count_offset + 2, |offset, _| {
            Some(offset + length_offset + 2 + read_length(offset + length_offset)?)
        })
    };
    ensure!(
        find_end() == Some(body.len()),
        "its entries do not fit its length of {} bytes; its subtype must state whether they have path identifiers",
        body.len()
    );
    Ok(())
}

/// The parser only warns of an attribute that it cannot read, and a wrong length of any attribute can hide the path.
/// A local route has no path.
fn has_damaged_path(attributes: &Attributes) -> bool {
    let is_length_error = |warning: &_| matches!(warning, BgpValidationWarning::AttributeLengthError { .. });
    attributes.as_path().is_none()
        && (attributes.has_attr(AttrType::AS_PATH) || attributes.validation_warnings().iter().any(is_length_error))
}
