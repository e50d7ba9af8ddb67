//! Validates and normalises the fields of one text record.

use super::address::parse_address;
use super::column::{Column, Fields};
use super::field::{TextField, build_low_mask, match_range, pack_keyword};
use super::integer::parse_integer;
use super::time::TimeParser;
use crate::InvalidRecord;
use crate::scan_output::ScanOutput;
use jiff::tz::TimeZone;
use splitpath_record::{
    Attributes, Direction, Endpoint, MAX_RECORD_DURATION_MS, MAX_SERVER_NAME_BYTES, Record, Role, protocol,
    trim_server_name,
};
use std::hint::select_unpredictable;

const MAX_COUNTER: u64 = i64::MAX as u64;

const DIRECTIONS: [(u64, Direction); 4] = [
    (pack_keyword(b""), Direction::Unknown),
    (pack_keyword(b"unknown"), Direction::Unknown),
    (pack_keyword(b"in"), Direction::In),
    (pack_keyword(b"out"), Direction::Out),
];
const ROLES: [(u64, Role); 4] = [
    (pack_keyword(b""), Role::Unknown),
    (pack_keyword(b"unknown"), Role::Unknown),
    (pack_keyword(b"client"), Role::Client),
    (pack_keyword(b"server"), Role::Server),
];
const INSPECTED_VALUES: [(u64, bool); 5] = [
    (pack_keyword(b""), true),
    (pack_keyword(b"true"), true),
    (pack_keyword(b"1"), true),
    (pack_keyword(b"false"), false),
    (pack_keyword(b"0"), false),
];

/// An invalid value, and what its column expects.
pub(super) struct FieldError {
    pub column: Column,
    pub expected: &'static str,
}

impl FieldError {
    /// Describes the error in a unit of `length` bytes at `location`. Addresses are not repeated, as it may be logged.
    #[cold]
    pub fn describe_record<'a>(
        &self,
        parser: &mut RecordParser,
        fields: &impl Fields<'a>,
        location: String,
        length: usize,
    ) -> Box<InvalidRecord> {
        let field = fields.get_field(self.column);
        let actual = match self.column {
            _ if field.length == 0 => "no value".to_owned(),
            Column::SourceAddress | Column::DestinationAddress => format!("other text of {} bytes", field.length),
            _ => field.format_quoted(),
        };
        let byte_count = parse_byte_count(fields).ok();
        Box::new(InvalidRecord {
            location,
            cause: format!("expected {}, got {actual}", self.expected),
            length,
            byte_count,
            time_ms: parser.read_time_range(fields),
            fragment_time_ms: None,
        })
    }
}

/// Describes a unit of `length` bytes that is invalid for a `cause` that concerns no single column.
#[cold]
pub(super) fn describe_row<'a>(
    parser: &mut RecordParser,
    fields: &impl Fields<'a>,
    line_number: usize,
    cause: String,
    length: usize,
) -> Box<InvalidRecord> {
    Box::new(InvalidRecord {
        location: format!("line {line_number}"),
        cause,
        length,
        byte_count: parse_byte_count(fields).ok(),
        time_ms: parser.read_time_range(fields),
        fragment_time_ms: None,
    })
}

pub(super) struct RecordParser {
    pub times: TimeParser,
    /// Lower-case copies of the evidence fields, where the input is not already in lower case.
    evidence_buffers: [Vec<u8>; 3],
}

impl RecordParser {
    /// Returns the start and the end, without checking their order.
    #[inline(always)]
    pub fn scan_record<'a>(&mut self, fields: &impl Fields<'a>, output: &mut ScanOutput) -> Result<(), FieldError> {
        let time_ms = self.parse_time(fields, Column::Start)?..self.parse_time(fields, Column::End)?;
        output.add_row(time_ms, |emit_record| {
            _ = self.parse_standard_record(fields, emit_record)
        });
        Ok(())
    }

    pub fn new(time_zone: Option<TimeZone>) -> Self {
        Self {
            times: TimeParser::new(time_zone),
            evidence_buffers: Default::default(),
        }
    }

    #[inline(always)]
    pub fn parse_standard_record<'a>(
        &mut self,
        fields: &impl Fields<'a>,
        emit_record: impl FnOnce(&Record),
    ) -> Result<(), FieldError> {
        let start_ms = self.parse_time(fields, Column::Start)?;
        let end_ms = self.parse_time(fields, Column::End)?;
        if end_ms.wrapping_sub(start_ms) > MAX_RECORD_DURATION_MS {
            return Err(FieldError {
                column: Column::End,
                expected: "a time from start to 31 days after start",
            });
        }
        let [app_protocol_buffer, server_name_buffer, content_type_buffer] = &mut self.evidence_buffers;
        let Attributes {
            protocol,
            direction,
            tcp_flags,
            role,
            is_bypassed,
            app_protocol,
            content_type,
            ..
        } = parse_attributes(fields, app_protocol_buffer, content_type_buffer)?;
        let has_ports = protocol::has_ports(protocol);
        let mut record = Record {
            start_ms,
            end_ms,
            protocol,
            direction,
            tcp_flags,
            role,
            is_bypassed,
            app_protocol,
            content_type,
            ..Record::default()
        };
        parse_endpoint(
            fields,
            Column::SourceAddress,
            Column::SourcePort,
            has_ports,
            &mut record.source,
        )?;
        parse_endpoint(
            fields,
            Column::DestinationAddress,
            Column::DestinationPort,
            has_ports,
            &mut record.destination,
        )?;
        record.byte_count = parse_byte_count(fields)?;
        record.packet_count = parse_counter(fields, Column::Packets)?;
        let server_name = fields.get_field(Column::ServerName);
        record.server_name = match normalize_evidence(server_name, server_name_buffer) {
            name if name.len() > MAX_SERVER_NAME_BYTES => &[],
            name => trim_server_name(name),
        };
        emit_record(&record);
        Ok(())
    }

    #[inline(always)]
    pub fn parse_time<'a>(&mut self, fields: &impl Fields<'a>, column: Column) -> Result<u64, FieldError> {
        self.times
            .parse_field(fields.get_field(column))
            .map_err(|expected| FieldError { column, expected })
    }

    /// Returns the event times that an invalid record can belong to.
    fn read_time_range<'a>(&mut self, fields: &impl Fields<'a>) -> Option<std::ops::Range<u64>> {
        let [start_ms, end_ms] = [Column::Start, Column::End].map(|column| self.parse_time(fields, column).ok());
        let time_ms = start_ms.or(end_ms)?..end_ms.or(start_ms)?;
        // Times that contradict each other say less than those of the neighbouring records.
        (time_ms.end.checked_sub(time_ms.start)? <= MAX_RECORD_DURATION_MS).then_some(time_ms)
    }
}

#[inline(always)]
fn parse_attributes<'a: 'b, 'b>(
    fields: &impl Fields<'a>,
    app_protocol_buffer: &'b mut Vec<u8>,
    content_type_buffer: &'b mut Vec<u8>,
) -> Result<Attributes<'b>, FieldError> {
    let protocol = parse_protocol(fields.get_field(Column::Protocol)).ok_or(FieldError {
        column: Column::Protocol,
        expected: "an IP protocol number or name",
    })?;
    Ok(Attributes {
        remote_as: 0,
        protocol,
        direction: parse_keyword(fields, Column::Direction, "in, out or unknown", &DIRECTIONS)?,
        tcp_flags: parse_u16_if(protocol == protocol::TCP, fields, Column::TcpFlags)? as u8,
        role: parse_keyword(fields, Column::Role, "client, server or unknown", &ROLES)?,
        is_bypassed: !parse_keyword(fields, Column::Inspected, "true or false", &INSPECTED_VALUES)?,
        app_protocol: normalize_evidence(fields.get_field(Column::AppProtocol), app_protocol_buffer),
        content_type: normalize_evidence(fields.get_field(Column::ContentType), content_type_buffer),
    })
}

#[inline(always)]
fn parse_protocol(field: TextField) -> Option<u8> {
    match field.trim_whitespace() {
        [b'0'..=b'9', ..] => parse_integer(field, u8::MAX.into()).map(|number| number as u8),
        name => protocol::parse_name(name),
    }
}

/// Writes to `endpoint` in place: a returned address is copied in parts, which stalls the load that follows.
#[inline(always)]
fn parse_endpoint<'a>(
    fields: &impl Fields<'a>,
    column: Column,
    port_column: Column,
    has_ports: bool,
    endpoint: &mut Endpoint,
) -> Result<(), FieldError> {
    endpoint.address = parse_address(fields.get_field(column)).ok_or(FieldError {
        column,
        expected: "an IPv4 or IPv6 address",
    })?;
    if fields.is_missing(port_column) && has_ports {
        return Err(FieldError {
            column: port_column,
            expected: "this key, because the protocol has ports",
        });
    }
    endpoint.port = parse_u16_if(has_ports, fields, port_column)?;
    Ok(())
}

/// Returns the column's value if `is_used`, and otherwise 0, whatever the field holds.
#[inline(always)]
fn parse_u16_if<'a>(is_used: bool, fields: &impl Fields<'a>, column: Column) -> Result<u16, FieldError> {
    let value = parse_integer(fields.get_field(column), u64::MAX).unwrap_or(u64::MAX);
    u16::try_from(select_unpredictable(is_used, value, 0)).map_err(|_| FieldError {
        column,
        expected: "an integer from 0 to 65535",
    })
}

const EXPECTED_COUNTER: &str = "an integer from 0 to 2^63 - 1, in digits only";

#[inline(always)]
pub(super) fn parse_counter<'a>(fields: &impl Fields<'a>, column: Column) -> Result<u64, FieldError> {
    parse_integer(fields.get_field(column), MAX_COUNTER).ok_or(FieldError {
        column,
        expected: EXPECTED_COUNTER,
    })
}

#[inline(always)]
fn parse_byte_count<'a>(fields: &impl Fields<'a>) -> Result<u64, FieldError> {
    match parse_counter(fields, Column::Bytes)? {
        0 if fields.get_field(Column::Bytes).trim_whitespace().is_empty() => Err(FieldError {
            column: Column::Bytes,
            expected: EXPECTED_COUNTER,
        }),
        byte_count => Ok(byte_count),
    }
}

/// Looks the column's value up in `keywords`, in any letter case.
#[inline(always)]
fn parse_keyword<'a, T: Copy, const COUNT: usize>(
    fields: &impl Fields<'a>,
    column: Column,
    expected: &'static str,
    keywords: &[(u64, T); COUNT],
) -> Result<T, FieldError> {
    let field = fields.get_field(column);
    if let Some(word) = field.load_keyword()
        && let Some(value) = find_keyword(word, keywords)
    {
        return Ok(value);
    }
    pack_lowercase(field)
        .and_then(|word| find_keyword(word, keywords))
        .ok_or(FieldError { column, expected })
}

#[inline(always)]
fn find_keyword<T: Copy, const COUNT: usize>(word: u64, keywords: &[(u64, T); COUNT]) -> Option<T> {
    let mut matches = 0u32;
    for (index, &(keyword, _)) in keywords.iter().enumerate() {
        matches |= u32::from(word == keyword) << index;
    }
    keywords.get(matches.trailing_zeros() as usize).map(|&(_, value)| value)
}

#[cold]
fn pack_lowercase(field: TextField) -> Option<u64> {
    let text = field.trim_whitespace();
    (text.len() < 8).then(|| u64::from_le_bytes(pack_keyword(text).to_le_bytes().map(|byte| byte.to_ascii_lowercase())))
}

/// Returns the value in ASCII lower case without surrounding whitespace, copied to `buffer` only if necessary.
#[inline(always)]
fn normalize_evidence<'a>(field: TextField<'a>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    if let Some(window) = field.load_window::<48>()
        && (match_range(window, b'A', b'Z') | match_range(window, 0, b' ')) & build_low_mask(field.length) == 0
    {
        return field.as_bytes();
    }
    copy_lowercase(field.trim_whitespace(), buffer)
}

#[inline(never)]
fn copy_lowercase<'a>(text: &[u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    buffer.extend(text.iter().map(u8::to_ascii_lowercase));
    buffer
}
