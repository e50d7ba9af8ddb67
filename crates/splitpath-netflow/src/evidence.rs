//! Normalises vendor fields into a record's evidence.

use crate::element::Target;
use crate::template::Values;
use splitpath_record::{MAX_SERVER_NAME_BYTES, Record, trim_server_name};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// The application and sub-application ids of the HTTP Host header and of the TLS common name.
const SERVER_NAME_TAGS: [&[u8]; 2] = [b"\x03\x00\x00\x50\x34\x02", b"\x0d\x00\x01\xc5\x34\x01"];

/// Lower-case names by `hash_application_id`.
pub(crate) type ApplicationNames = BTreeMap<u64, Vec<u8>>;

#[inline]
pub(crate) fn hash_application_id(values: &Values) -> Option<u64> {
    values.template.has_target(Target::ApplicationId).then(|| xxh3_64(values.get_bytes(Target::ApplicationId)))
}

/// Removes the padding of a fixed-length string.
#[inline]
pub(crate) fn trim_text(field: &[u8]) -> &[u8] {
    field[..field.iter().position(|&byte| byte == 0).unwrap_or(field.len())].trim_ascii()
}

/// Returns `field` trimmed and in lower case. A copy, if one is needed, takes the front of `free_text`.
#[inline(always)]
fn normalize_text<'a>(field: &'a [u8], free_text: &mut &'a mut [u8]) -> &'a [u8] {
    if field.iter().fold(true, |is_normalized, &byte| is_normalized & (byte > b' ') & !byte.is_ascii_uppercase()) {
        return field;
    }
    let text = trim_text(field);
    let copy = free_text.split_off_mut(..text.len()).expect("free_text is as long as the set that holds the fields");
    copy.copy_from_slice(text);
    copy.make_ascii_lowercase();
    copy
}

/// Returns a record that has only the evidence of `values`.
#[inline(always)]
pub(crate) fn read_evidence<'a>(
    values: &Values<'a>,
    application_names: &'a ApplicationNames,
    free_text: &mut &'a mut [u8],
) -> Record<'a> {
    let mut server_name = normalize_text(values.get_bytes(Target::ServerName), free_text);
    if server_name.is_empty() && values.template.has_target(Target::TaggedServerName) {
        let tagged_name = (values.iter_fields(Target::TaggedServerName))
            .filter_map(|field| SERVER_NAME_TAGS.iter().find_map(|tag| field.strip_prefix(*tag)))
            .find(|name| !trim_text(name).is_empty());
        server_name = normalize_text(tagged_name.unwrap_or_default(), free_text);
    }
    let app_protocol = Some(normalize_text(values.get_bytes(Target::AppProtocol), free_text))
        .filter(|name| !name.is_empty())
        .or_else(|| application_names.get(&hash_application_id(values)?).map(Vec::as_slice))
        .or_else(|| values.get_integer(Target::ApplicationPort).map(get_protocol_of_port));
    Record {
        server_name: if server_name.len() <= MAX_SERVER_NAME_BYTES { trim_server_name(server_name) } else { b"" },
        app_protocol: match app_protocol.unwrap_or_default() {
            b"ssl" | b"secure-http" => b"tls",
            b"unknown" | b"unclassified" | b"failed" | b"being analyzed" => b"",
            name => name,
        },
        content_type: normalize_text(values.get_bytes(Target::ContentType), free_text),
        ..Record::default()
    }
}

fn get_protocol_of_port(port: u64) -> &'static [u8] {
    match port {
        21 => b"ftp",
        22 => b"ssh",
        25 => b"smtp",
        53 => b"dns",
        80 => b"http",
        110 => b"pop3",
        123 => b"ntp",
        143 => b"imap",
        443 => b"tls",
        554 => b"rtsp",
        5004 => b"rtp",
        5060 => b"sip",
        _ => b"",
    }
}
