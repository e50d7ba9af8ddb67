//! Normalises vendor fields into a record's evidence.

use crate::element::Target;
use crate::record_run::RecordOrigin;
use crate::values::{FieldValue, MARGIN_BYTES, SetLayout};
use splitpath_record::{MAX_SERVER_NAME_BYTES, Record, trim_server_name};
use std::collections::BTreeMap;
use std::hint::select_unpredictable;
use wide::u8x16;
use xxhash_rust::xxh3::xxh3_64;

/// The application and sub-application ids of the HTTP Host header and of the TLS common name.
const SERVER_NAME_TAGS: [&[u8]; 2] = [b"\x03\x00\x00\x50\x34\x02", b"\x0d\x00\x01\xc5\x34\x01"];

/// Exporters' protocol names, and those that rules use instead.
const PROTOCOL_SYNONYMS: [(&[u8], &[u8]); 6] = [
    (b"ssl", b"tls"),
    (b"secure-http", b"tls"),
    (b"unknown", b""),
    (b"unclassified", b""),
    (b"failed", b""),
    (b"being analyzed", b""),
];
/// For each first byte, a bit for the length of each of `PROTOCOL_SYNONYMS`. A match on the length would mispredict.
static SYNONYM_LENGTHS: [u16; 256] = {
    let (mut lengths, mut index) = ([0; _], 0);
    while index < PROTOCOL_SYNONYMS.len() {
        let name = PROTOCOL_SYNONYMS[index].0;
        lengths[name[0] as usize] |= 1 << name.len();
        index += 1;
    }
    lengths
};

/// Lower-case names by `hash_application_id`.
pub(crate) type ApplicationNames = BTreeMap<u64, Vec<u8>>;

#[inline]
pub(crate) fn hash_application_id(field: &[u8]) -> u64 {
    xxh3_64(field)
}

/// Removes the padding of a fixed-length string.
#[inline]
pub(crate) fn trim_text(field: &[u8]) -> &[u8] {
    field[..field.iter().position(|&byte| byte == 0).unwrap_or(field.len())].trim_ascii()
}

/// Returns a copy of `field`, trimmed and in lower case, which takes the front of `free_text`.
#[inline(never)]
fn normalize_text<'a>(field: &[u8], free_text: &mut &'a mut [u8]) -> &'a [u8] {
    let text = trim_text(field);
    let copy = free_text
        .split_off_mut(..text.len())
        .expect("free_text has space for every field of every half");
    copy.copy_from_slice(text);
    copy.make_ascii_lowercase();
    copy
}

/// Returns `field` normalised. One of under `WIDTH` bytes that needs no change costs no branch or copy.
#[inline(always)]
fn read_text<'a, const WIDTH: usize>(field: FieldValue<'a>, free_text: &mut &'a mut [u8]) -> &'a [u8] {
    let (field, window) = (field.as_bytes(), field.get_window());
    let mut stop_bits = 1u64 << field.len().min(WIDTH - 1);
    for (index, &lanes) in window[..WIDTH].as_chunks().0.iter().enumerate() {
        let lanes = u8x16::from_array(lanes);
        let match_range = |low, high| lanes.max(u8x16::splat(low)).min(u8x16::splat(high)).simd_eq(lanes);
        stop_bits |= u64::from((match_range(0, b' ') | match_range(b'A', b'Z')).to_bitmask()) << (16 * index);
    }
    let length = stop_bits.trailing_zeros() as usize;
    match field.get(length) {
        None => field,
        Some(0) => &field[..length],
        Some(_) => normalize_text(field, free_text),
    }
}

/// Sets the evidence of `records`, which have none yet.
#[inline(never)]
pub(crate) fn read_evidence<'a>(
    set: &SetLayout<'a>,
    origins: &[RecordOrigin],
    application_names: &'a ApplicationNames,
    free_text: &mut &'a mut [u8],
    records: &mut [Record<'a>],
) {
    set.read_column(Target::ServerName, origins, records, |field, record| {
        record.server_name = limit_server_name(read_text::<MARGIN_BYTES>(field, free_text));
    });
    let tagged_origins = if set.template.has_target(Target::TaggedServerName) {
        origins
    } else {
        &[]
    };
    for (origin, record) in tagged_origins.iter().zip(&mut *records) {
        let values = set.get_values(origin.first_span_index as usize);
        let tagged_name = (values.iter_fields(Target::TaggedServerName))
            .filter_map(|field| SERVER_NAME_TAGS.iter().find_map(|tag| field.strip_prefix(*tag)))
            .find(|name| !trim_text(name).is_empty());
        if let Some(name) = tagged_name.filter(|_| trim_text(values.get_bytes(Target::ServerName)).is_empty()) {
            record.server_name = limit_server_name(normalize_text(name, free_text));
        }
    }
    set.read_column(Target::ContentType, origins, records, |field, record| {
        // Few records have one, so this branch is predictable.
        if !field.as_bytes().is_empty() {
            record.content_type = read_text::<32>(field, free_text);
        }
    });
    // Of these three, each overrides the ones before it.
    set.read_column(Target::ApplicationPort, origins, records, |field, record| {
        record.app_protocol = get_protocol_of_port(field.to_integer());
    });
    set.read_column(Target::ApplicationId, origins, records, |field, record| {
        if let Some(name) = application_names.get(&hash_application_id(field.as_bytes())) {
            record.app_protocol = replace_synonym(name);
        }
    });
    set.read_column(Target::AppProtocol, origins, records, |field, record| {
        let name = read_text::<16>(field, free_text);
        record.app_protocol = select_unpredictable(name.is_empty(), record.app_protocol, replace_synonym(name));
    });
}

#[inline(always)]
fn limit_server_name(name: &[u8]) -> &[u8] {
    if name.len() <= MAX_SERVER_NAME_BYTES {
        trim_server_name(name)
    } else {
        b""
    }
}

#[inline(always)]
fn replace_synonym(name: &[u8]) -> &[u8] {
    let first_byte = select_unpredictable(name.is_empty(), &[0][..], name)[0];
    if SYNONYM_LENGTHS[usize::from(first_byte)] >> (name.len() % 16) & 1 == 0 {
        return name;
    }
    std::hint::cold_path();
    PROTOCOL_SYNONYMS
        .iter()
        .find(|synonym| synonym.0 == name)
        .map_or(name, |synonym| synonym.1)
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
