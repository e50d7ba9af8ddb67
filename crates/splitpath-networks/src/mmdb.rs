//! Reads the networks of a MaxMind DB file.

use crate::{NetworkTable, parse_network_number};
use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use maxminddb::{Reader, WithinOptions};
use serde::Deserialize;
use serde_json::Value;

/// The specification puts it into the last 128 KiB.
const METADATA_MARKER: &[u8] = b"\xab\xcd\xefMaxMind.com";

/// The fields of MaxMind's and DB-IP's ASN databases, and those of IPinfo's.
#[derive(Deserialize)]
struct NetworkRecord<'a> {
    autonomous_system_number: Option<Value>,
    autonomous_system_organization: Option<&'a str>,
    asn: Option<Value>,
    as_name: Option<&'a str>,
    name: Option<&'a str>,
}

pub fn is_mmdb(content: &[u8]) -> bool {
    let end = &content[content.len().saturating_sub(128 << 10)..];
    end.windows(METADATA_MARKER.len())
        .any(|window| window == METADATA_MARKER)
}

pub fn read_mmdb(content: &[u8], table: &mut NetworkTable) -> Result<()> {
    let reader = Reader::from_source(content)?;
    for item in reader.networks(WithinOptions::default())? {
        let item = item?;
        let network = item.network()?;
        let describe_record = || format!("the record of {network}");
        let Some(record) = item.decode::<NetworkRecord>().with_context(describe_record)? else {
            continue;
        };
        let text = match record.autonomous_system_number.or(record.asn) {
            Some(Value::String(text)) => text,
            value => value.map(|number| number.to_string()).unwrap_or_default(),
        };
        let number = parse_network_number(&text).with_context(describe_record)?;
        table.add_prefix(IpNet::new(network.ip(), network.prefix())?, number)?;
        let name = record.autonomous_system_organization.or(record.as_name).or(record.name);
        table.add_name(number, name.unwrap_or_default())?;
    }
    ensure!(
        table.prefixes.values().any(|&number| number != 0),
        "no record has the field autonomous_system_number or asn; the database is of the type {:?}",
        reader.metadata().database_type
    );
    Ok(())
}
