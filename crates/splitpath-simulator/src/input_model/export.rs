//! Encodes a stream's flows as IPFIX (RFC 7011) or NetFlow v9 (RFC 3954) messages, without the product's encoder.

use super::stream::{CounterStyle, EXPORT_MS, EXPORT_PERIOD_MS, MeterStyle, NumberingStyle, StreamSettings};
use super::traffic::FlowSegment;
use bytes::{BufMut, Bytes};
use splitpath_record::Direction;
use splitpath_record::time::INTERVAL_MS;
use std::collections::BTreeMap;

/// The SNMP index of the link.
pub(super) const LINK_INTERFACE: u64 = 11;
const FLOW_TEMPLATE_ID: u16 = 256;
const OPTIONS_TEMPLATE_ID: u16 = 257;

/// An element's id, its length and its value.
type Field = (u16, u16, u64);

#[derive(Clone)]
pub(super) struct ExportedMessage {
    pub stream_index: usize,
    /// The true time of its export.
    pub time_ms: u64,
    /// It has the templates and options, and no flow.
    pub is_refresh: bool,
    /// The numbers that a gapless predecessor ends at, and that a gapless successor begins at.
    pub sequences: [u32; 2],
    pub content: Bytes,
}

struct StreamEncoder<'a> {
    stream: &'a StreamSettings,
    stream_index: usize,
    sequence: u32,
    time_ms: u64,
    messages: Vec<ExportedMessage>,
}

fn encode_set(id: u16, mut content: Vec<u8>) -> Vec<u8> {
    content.resize(content.len().next_multiple_of(4), 0);
    [
        &id.to_be_bytes(),
        &(content.len() as u16 + 4).to_be_bytes(),
        &content[..],
    ]
    .concat()
}

fn encode_data_set(template_id: u16, records: &[Vec<Field>]) -> Vec<u8> {
    let mut content = Vec::new();
    for &(_, length, value) in records.iter().flatten() {
        content.put_uint(value, length.into());
    }
    encode_set(template_id, content)
}

fn encode_template_set(set_id: u16, header: &[u16], fields: &[Field]) -> Vec<u8> {
    let specifiers = fields.iter().flat_map(|&(id, length, _)| [id, length]);
    let words = header.iter().copied().chain(specifiers);
    encode_set(set_id, words.flat_map(u16::to_be_bytes).collect())
}

impl StreamEncoder<'_> {
    fn to_uptime_ms(&self, time_ms: u64) -> u32 {
        match self.stream.find_past_restart(self.time_ms) {
            Some(restart) => time_ms.wrapping_sub(restart.downtime_ms.end) as u32,
            None => (self.stream.first_uptime_ms).wrapping_add(time_ms.wrapping_sub(EXPORT_MS.start) as u32),
        }
    }

    fn to_stated_ms(&self, time_ms: u64) -> u64 {
        time_ms.saturating_add_signed(self.stream.get_clock_offset_ms(self.time_ms))
    }

    fn list_flow_fields(&self, segment: &FlowSegment, metering_point: u64) -> Vec<Field> {
        let stream = self.stream;
        let start_ms = match stream.counters {
            CounterStyle::Deltas => segment.time_ms.start,
            _ => segment.flow_start_ms,
        };
        let ([bytes_id, packets_id], [byte_count, packet_count]) = match stream.counters {
            CounterStyle::Deltas | CounterStyle::RepeatedStarts => ([1, 2], segment.deltas),
            CounterStyle::Totals => ([85, 86], segment.totals),
            CounterStyle::TotalsInDeltaElements => ([1, 2], segment.totals),
        };
        let [ingress, egress] = match segment.direction {
            Some(Direction::Out) => [1, LINK_INTERFACE],
            Some(_) => [LINK_INTERFACE, 1],
            None => [2, 1],
        };
        let is_first = segment.time_ms.start == segment.flow_start_ms;
        let tcp_flags = 0x18 | (2 * u64::from(is_first)) | u64::from(segment.is_last);
        let mut fields = vec![
            (
                8,
                4,
                10 << 24 | (self.stream_index as u64) << 16 | u64::from(segment.flow_index),
            ),
            (12, 4, 0xc633_6401),
            (7, 2, 40_000),
            (11, 2, 443),
            (4, 1, if segment.is_tcp { 6 } else { 17 }),
            (6, 1, tcp_flags * u64::from(segment.is_tcp)),
            (10, 4, ingress),
            (14, 4, egress),
            (bytes_id, 8, byte_count),
            (packets_id, 8, packet_count),
        ];
        let times_ms = [start_ms, segment.time_ms.end];
        fields.extend([0, 1].map(|index| match stream.version {
            9 => ([22, 21][index], 4, self.to_uptime_ms(times_ms[index]).into()),
            _ => ([152, 153][index], 8, self.to_stated_ms(times_ms[index])),
        }));
        fields.extend((stream.has_end_reasons).then_some((136, 1, if segment.is_last { 3 } else { 2 })));
        fields.extend((stream.meters == MeterStyle::IngressAndEgress).then_some((61, 1, metering_point)));
        fields
    }

    /// Returns the scope and the values of the options record, or nothing.
    fn list_option_fields(&self) -> Vec<Field> {
        let stream = self.stream;
        let sampling = (stream.get_announced_interval(self.time_ms)).map(|interval| (34, 4, interval.into()));
        let timeout = (stream.announces_active_timeout).then_some((36, 2, stream.active_timeout_ms / 1000));
        // NetFlow v9 has no scope of a domain, so it names the template.
        let scope = match stream.version {
            9 => (5, 4, FLOW_TEMPLATE_ID.into()),
            _ => (149, 4, stream.domain.into()),
        };
        Vec::from_iter(
            [sampling.or(timeout).map(|_| scope), sampling, timeout]
                .into_iter()
                .flatten(),
        )
    }

    fn append_refresh(&mut self) {
        let is_v9 = self.stream.version == 9;
        let any_segment = FlowSegment {
            flow_index: 0,
            flow_start_ms: self.time_ms,
            time_ms: self.time_ms..self.time_ms,
            direction: None,
            is_tcp: false,
            is_last: false,
            deltas: [0; 2],
            totals: [0; 2],
        };
        let fields = self.list_flow_fields(&any_segment, 0);
        let set_id = if is_v9 { 0 } else { 2 };
        let mut body = encode_template_set(set_id, &[FLOW_TEMPLATE_ID, fields.len() as u16], &fields);
        let options = self.list_option_fields();
        let count = options.len() as u16;
        if count > 0 {
            let lengths = if is_v9 { [4, 4 * (count - 1)] } else { [count, 1] };
            let header = [OPTIONS_TEMPLATE_ID, lengths[0], lengths[1]];
            body.extend(encode_template_set(set_id + 1, &header, &options));
            body.extend(encode_data_set(OPTIONS_TEMPLATE_ID, &[options]));
        }
        self.append_message(&body, u32::from(count > 0), 1 + u32::from(count > 0));
    }

    fn append_message(&mut self, body: &[u8], record_count: u32, template_count: u32) {
        let stream = self.stream;
        let counts_messages = stream.version == 9 || stream.numbering == NumberingStyle::Messages;
        let next_sequence = (self.sequence).wrapping_add(if counts_messages { 1 } else { record_count });
        let sequences = [std::mem::replace(&mut self.sequence, next_sequence), next_sequence];
        let mut content = stream.version.to_be_bytes().to_vec();
        if stream.version == 9 {
            content.put_u16((record_count + template_count) as u16);
            content.put_u32(self.to_uptime_ms(self.time_ms));
        } else {
            content.put_u16(16 + body.len() as u16);
        }
        content.put_u32((self.to_stated_ms(self.time_ms) / 1000) as u32);
        content.put_u32(sequences[usize::from(stream.numbering == NumberingStyle::OwnRecords)]);
        content.put_u32(stream.domain);
        content.extend(body);
        self.messages.push(ExportedMessage {
            stream_index: self.stream_index,
            time_ms: self.time_ms,
            is_refresh: template_count > 0,
            sequences,
            content: content.into(),
        });
    }

    fn append_segments(&mut self, segments: &[&FlowSegment]) {
        let has_copies =
            self.stream.meters != MeterStyle::Ingress && !self.stream.meter_pause_ms.contains(&self.time_ms);
        let mut records = Vec::new();
        for metering_point in 0..=u64::from(has_copies) {
            records.extend(
                segments
                    .iter()
                    .map(|segment| self.list_flow_fields(segment, metering_point)),
            );
        }
        for records in records.chunks(self.stream.max_message_records) {
            self.append_message(&encode_data_set(FLOW_TEMPLATE_ID, records), records.len() as u32, 0);
        }
    }
}

/// Returns the messages of `stream` in the order of their export. The first one of each interval is a refresh, unless
/// the export is down.
pub(super) fn encode_messages(
    stream_index: usize,
    stream: &StreamSettings,
    segments: &[FlowSegment],
) -> Vec<ExportedMessage> {
    const { assert!(INTERVAL_MS.is_multiple_of(EXPORT_PERIOD_MS)) };
    let downtime_ms = (stream.restart.as_ref()).map_or(0..0, |restart| restart.downtime_ms.clone());
    let mut exports = BTreeMap::<u64, Vec<&FlowSegment>>::new();
    for segment in segments {
        let export_ms = stream.find_next_export_ms(segment.time_ms.end);
        if export_ms < downtime_ms.start || segment.flow_start_ms >= downtime_ms.end {
            exports.entry(export_ms).or_default().push(segment);
        }
    }
    let mut encoder = StreamEncoder {
        stream,
        stream_index,
        sequence: stream.first_sequence,
        time_ms: 0,
        messages: Vec::new(),
    };
    let times_ms = EXPORT_MS.start + stream.phase_ms..stream.failure_ms.unwrap_or(EXPORT_MS.end);
    for time_ms in (times_ms.step_by(EXPORT_PERIOD_MS as usize)).filter(|time_ms| !downtime_ms.contains(time_ms)) {
        let has_restarted = (encoder.time_ms + 1..=time_ms).contains(&downtime_ms.end);
        encoder.time_ms = time_ms;
        if has_restarted {
            encoder.sequence = 0;
        }
        if has_restarted || time_ms % stream.refresh_period_ms == stream.phase_ms {
            encoder.append_refresh();
        }
        encoder.append_segments(exports.get(&time_ms).map_or(&[], Vec::as_slice));
    }
    encoder.messages
}
