//! The binary trace: validated, normalised records in their original order. docs/reference/input.md specifies the
//! format.

use crate::scan_output::ScanOutput;
use crate::sink::RecordSink;
use crate::{DecodeResult, Decoder, InvalidRecord, MAX_UNIT_BYTES};
use splitpath_netflow::RecordOutput;
use splitpath_record::time::{MAX_TIME_MS, MIN_TIME_MS};
use splitpath_record::{
    Address, Attributes, AttributesKey, Endpoint, MAX_RECORD_DURATION_MS, Record, protocol, trim_server_name,
};
use std::io::{self, Write};

pub(crate) const TRACE_MAGIC: &[u8] = b"\x89SPTRAC";
const TRACE_VERSION: u8 = 1;
/// The checksum (4 bytes), the payload length (4) and the earliest start (8).
const FRAME_HEADER_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;
const TARGET_PAYLOAD_BYTES: usize = 60 << 10;

/// Layout flag: each address has 16 bytes instead of 4.
const HAS_IPV6: u8 = 1;
/// Layout flag: each counter has 8 bytes instead of 4.
const HAS_WIDE_COUNTERS: u8 = 2;
const IS_ESTIMATE: u8 = 4;

/// Appends `record` in the trace format. Only the first 255 bytes of each evidence field are kept.
pub fn encode_trace_record(output: &mut Vec<u8>, record: &Record) {
    let has_ipv6 = !(record.source.address.is_ipv4() && record.destination.address.is_ipv4());
    let has_wide_counters = record.byte_count | record.packet_count > u32::MAX.into();
    let evidence =
        [record.app_protocol, record.server_name, record.content_type].map(|text| &text[..text.len().min(255)]);
    output.extend_from_slice(&record.start_ms.to_le_bytes()[..7]);
    output.push(
        u8::from(has_ipv6) * HAS_IPV6
            + u8::from(has_wide_counters) * HAS_WIDE_COUNTERS
            + u8::from(record.is_estimate) * IS_ESTIMATE,
    );
    output.extend_from_slice(&((record.end_ms - record.start_ms) as u32).to_le_bytes());
    output.extend_from_slice(&Attributes::pack_scalars(record));
    output.extend_from_slice(&evidence.map(|text| text.len() as u8));
    for endpoint in [record.source, record.destination] {
        output.extend_from_slice(&endpoint.address.0[if has_ipv6 { 0 } else { 12 }..]);
        output.extend_from_slice(&endpoint.port.to_le_bytes());
    }
    for counter in [record.byte_count, record.packet_count] {
        output.extend_from_slice(&counter.to_le_bytes()[..if has_wide_counters { 8 } else { 4 }]);
    }
    evidence.into_iter().for_each(|text| output.extend_from_slice(text));
}

#[inline(always)]
fn take_array<const LENGTH: usize>(input: &mut &[u8]) -> Option<[u8; LENGTH]> {
    input.split_off(..LENGTH)?.try_into().ok()
}

/// Returns the address bytes as a little-endian number, which stays in registers, and the port.
#[inline(always)]
fn take_endpoint(input: &mut &[u8], is_ipv6: bool) -> Option<(u128, u16)> {
    const IPV4_MAPPED_PREFIX: u128 = 0xffff << 80;
    let address = if is_ipv6 {
        u128::from_le_bytes(take_array(input)?)
    } else {
        u128::from(u32::from_le_bytes(take_array(input)?)) << 96 | IPV4_MAPPED_PREFIX
    };
    Some((address, u16::from_le_bytes(take_array(input)?)))
}

/// Emits the record at the front of `payload` and returns its length, unless it is truncated or out of range.
#[inline(always)]
fn decode_trace_record(payload: &[u8], emit_record: impl FnOnce(&Record, Option<AttributesKey>)) -> Option<usize> {
    let input = &mut &*payload;
    let start_and_layout = u64::from_le_bytes(take_array(input)?);
    let start_ms = start_and_layout & u64::MAX >> 8;
    let layout = (start_and_layout >> 56) as u8;
    let duration_ms = u64::from(u32::from_le_bytes(take_array(input)?));
    let attributes_header @ [scalars @ .., app_protocol_length] = take_array::<4>(input)?;
    let attributes = Attributes::from_packed(scalars, &[], &[]);
    let [server_name_length, content_type_length] = take_array(input)?;
    let (source, destination) = match layout & HAS_IPV6 {
        0 => (take_endpoint(input, false)?, take_endpoint(input, false)?),
        _ => (take_endpoint(input, true)?, take_endpoint(input, true)?),
    };
    let (byte_count, packet_count) = match layout & HAS_WIDE_COUNTERS {
        0 => (
            u32::from_le_bytes(take_array(input)?).into(),
            u32::from_le_bytes(take_array(input)?).into(),
        ),
        _ => (
            u64::from_le_bytes(take_array(input)?),
            u64::from_le_bytes(take_array(input)?),
        ),
    };
    let end_ms = start_ms + duration_ms;
    if start_ms < MIN_TIME_MS
        || end_ms >= MAX_TIME_MS
        || duration_ms > MAX_RECORD_DURATION_MS
        || byte_count | packet_count > i64::MAX as u64
    {
        return None;
    }
    let key = input.first_chunk().filter(|_| content_type_length == 0);
    let key = key.and_then(|text| AttributesKey::pack_prefix(attributes_header, *text));
    let record = Record {
        start_ms,
        end_ms,
        protocol: attributes.protocol,
        source: Endpoint {
            address: Address(source.0.to_le_bytes()),
            port: source.1,
        },
        destination: Endpoint {
            address: Address(destination.0.to_le_bytes()),
            port: destination.1,
        },
        byte_count,
        packet_count,
        direction: attributes.direction,
        tcp_flags: attributes.tcp_flags,
        role: attributes.role,
        is_bypassed: attributes.is_bypassed,
        is_estimate: layout & IS_ESTIMATE != 0,
        as_numbers: [0; 2],
        app_protocol: input.split_off(..usize::from(app_protocol_length))?,
        server_name: input.split_off(..usize::from(server_name_length))?,
        content_type: input.split_off(..usize::from(content_type_length))?,
    };
    match is_normalized(&record) {
        true => emit_record(&record, key),
        false => emit_normalized_record(record, |record| emit_record(record, None)),
    }
    Some(payload.len() - input.len())
}

/// Returns false for some records that another program has written.
#[inline(always)]
fn is_normalized(record: &Record) -> bool {
    let is_normal = |text: &[u8]| text.trim_ascii().len() == text.len() && !text.iter().any(u8::is_ascii_uppercase);
    (protocol::has_ports(record.protocol) || record.source.port | record.destination.port == 0)
        && (record.protocol == protocol::TCP || record.tcp_flags == 0)
        && [record.app_protocol, record.server_name, record.content_type]
            .into_iter()
            .all(is_normal)
        && trim_server_name(record.server_name).len() == record.server_name.len()
}

#[cold]
fn emit_normalized_record(mut record: Record, emit_record: impl FnOnce(&Record)) {
    if !protocol::has_ports(record.protocol) {
        (record.source.port, record.destination.port) = (0, 0);
    }
    if record.protocol != protocol::TCP {
        record.tcp_flags = 0;
    }
    let [app_protocol, server_name, content_type] = &[record.app_protocol, record.server_name, record.content_type]
        .map(|text| text.trim_ascii().to_ascii_lowercase());
    emit_record(&Record {
        app_protocol,
        server_name: trim_server_name(server_name),
        content_type,
        ..record
    })
}

/// Writes a trace. Readers report it as truncated unless `finish` is called.
pub struct TraceWriter<W> {
    output: W,
    /// Space for the header, then the payload so far.
    frame: Vec<u8>,
    min_start_ms: u64,
}

impl<W: Write> TraceWriter<W> {
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(&[TRACE_MAGIC, &[TRACE_VERSION]].concat())?;
        Ok(Self {
            output,
            frame: vec![0; FRAME_HEADER_BYTES],
            min_start_ms: u64::MAX,
        })
    }

    pub fn write_record(&mut self, record: &Record) -> io::Result<()> {
        encode_trace_record(&mut self.frame, record);
        self.complete_record(record.start_ms)
    }

    /// Writes one record that `encode_trace_record` encoded.
    pub fn write_encoded_record(&mut self, start_ms: u64, encoded: &[u8]) -> io::Result<()> {
        self.frame.extend_from_slice(encoded);
        self.complete_record(start_ms)
    }

    fn complete_record(&mut self, start_ms: u64) -> io::Result<()> {
        self.min_start_ms = self.min_start_ms.min(start_ms);
        if self.frame.len() < TARGET_PAYLOAD_BYTES {
            Ok(())
        } else {
            self.write_frame()
        }
    }

    fn write_frame(&mut self) -> io::Result<()> {
        let payload_length = (self.frame.len() - FRAME_HEADER_BYTES) as u32;
        let (checksum, covered) = self.frame.split_at_mut(CHECKSUM_BYTES);
        covered[..4].copy_from_slice(&payload_length.to_le_bytes());
        covered[4..12].copy_from_slice(&std::mem::replace(&mut self.min_start_ms, u64::MAX).to_le_bytes());
        checksum.copy_from_slice(&crc32fast::hash(covered).to_le_bytes());
        self.output.write_all(&self.frame)?;
        self.frame.truncate(FRAME_HEADER_BYTES);
        Ok(())
    }

    /// Writes the remaining records and the empty frame that ends the trace, and returns the flushed output.
    pub fn finish(mut self) -> io::Result<W> {
        if self.frame.len() > FRAME_HEADER_BYTES {
            self.write_frame()?;
        }
        self.write_frame()?;
        self.output.flush()?;
        Ok(self.output)
    }
}

/// Decodes one trace, or several concatenated ones. Its units are signatures, frame headers and single records.
#[derive(Default)]
pub(crate) struct TraceDecoder {
    /// The stream offset of the next signature or frame.
    frame_offset: u64,
    /// A signature has been read, and its trace has not ended.
    is_in_trace: bool,
    /// The verified payload bytes of the current frame that are not yet decoded.
    remaining_length: usize,
}

impl TraceDecoder {
    /// Reads a signature or a frame header.
    fn read_header(&mut self, input: &[u8], is_last: bool) -> DecodeResult {
        match self.parse_header(input) {
            Some(Ok(length)) => {
                self.frame_offset += (length + self.remaining_length) as u64;
                Ok(length)
            }
            Some(Err(cause)) => self.reject_input(cause, input.len()),
            None if is_last && (self.is_in_trace || !input.is_empty()) => {
                self.reject_input("the trace is truncated".to_owned(), input.len())
            }
            None => Ok(0),
        }
    }

    /// Returns the length to consume or the cause of an error, or `None` if `input` is too short.
    fn parse_header(&mut self, input: &[u8]) -> Option<Result<usize, String>> {
        if !self.is_in_trace {
            self.is_in_trace = input.len() > TRACE_MAGIC.len();
            return Some(match input.get(..=TRACE_MAGIC.len())?.strip_prefix(TRACE_MAGIC) {
                Some([TRACE_VERSION]) => Ok(TRACE_MAGIC.len() + 1),
                Some([version]) => Err(format!(
                    "the trace format version is {version}, expected {TRACE_VERSION}"
                )),
                _ => Err("expected the end of the input or another trace".to_owned()),
            });
        }
        let header = &mut &*input;
        let checksum = u32::from_le_bytes(take_array(header)?);
        let payload_length = u32::from_le_bytes(take_array(header)?) as usize;
        let frame_length = FRAME_HEADER_BYTES + payload_length;
        if frame_length > MAX_UNIT_BYTES {
            return Some(Err(format!(
                "the frame length is {frame_length} bytes, above the limit of {MAX_UNIT_BYTES}"
            )));
        }
        if crc32fast::hash(input.get(CHECKSUM_BYTES..frame_length)?) == checksum {
            self.remaining_length = payload_length;
        } else {
            return Some(Err("the frame does not match its checksum".to_owned()));
        }
        self.is_in_trace = payload_length > 0;
        Some(Ok(frame_length - self.remaining_length))
    }

    /// A damaged trace has no point to continue from, so everything up to the next signature is invalid.
    #[cold]
    fn reject_input(&mut self, cause: String, length: usize) -> DecodeResult {
        let location = format!("byte {}", self.frame_offset - self.remaining_length as u64);
        (self.is_in_trace, self.remaining_length) = (false, 0);
        Err(Box::new(InvalidRecord {
            location,
            cause,
            length,
            byte_count: None,
            time_ms: None,
            fragment_time_ms: None,
        }))
    }
}

impl Decoder for TraceDecoder {
    fn decode_unit(&mut self, input: &[u8], is_last: bool, output: &mut dyn RecordOutput) -> DecodeResult {
        if self.remaining_length == 0 {
            return self.read_header(input, is_last);
        }
        let Some(length) = input
            .get(..self.remaining_length)
            .and_then(|payload| decode_trace_record(payload, |record, _| output.emit_record(record)))
        else {
            return self.reject_input(
                "the record is truncated, or a time or counter is out of range".to_owned(),
                input.len(),
            );
        };
        self.remaining_length -= length;
        Ok(length)
    }

    fn decode_run(&mut self, input: &[u8], sink: &mut RecordSink) -> usize {
        let Some(mut payload) = input.get(..self.remaining_length) else {
            return 0;
        };
        while !sink.is_full()
            && let Some(length) = decode_trace_record(
                payload,
                #[inline(always)]
                |record, key| sink.push_record(record, key),
            )
        {
            payload = &payload[length..];
        }
        std::mem::replace(&mut self.remaining_length, payload.len()) - payload.len()
    }

    fn scan_unit(&mut self, input: &[u8], is_last: bool, output: &mut ScanOutput) -> DecodeResult {
        let mut payload = &input[..self.remaining_length];
        while let Some(length) = decode_trace_record(payload, |record, _| output.add_record(record)) {
            payload = &payload[length..];
        }
        match std::mem::replace(&mut self.remaining_length, payload.len()) - payload.len() {
            0 => self.decode_unit(input, is_last, &mut |_: &Record| {}),
            length => Ok(length),
        }
    }
}
