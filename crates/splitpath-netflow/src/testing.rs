//! Writes export messages, for tests and benchmarks.

use crate::element::VARIABLE_LENGTH;
use crate::message::{FIRST_DATA_SET_ID, IPFIX_VERSION};
use bytes::BufMut;
use splitpath_record::{Record, Role};

/// The `--field` value under which [`TestExporter::encode_records`] sends the `inspected` column.
pub const INSPECTED_MAPPING: &str = "inspected=30000";

/// The enterprise number, the element id and the length of a field.
pub type FieldSpecifier = (u32, u16, u16);

/// Returns a set with its header.
pub fn encode_set(id: u16, content: &[u8]) -> Vec<u8> {
    [&id.to_be_bytes(), &(content.len() as u16 + 4).to_be_bytes(), content].concat()
}

/// Writes IPFIX (version 10), NetFlow v9 or NetFlow v5 messages with standard sequence numbers.
pub struct TestExporter {
    pub version: u16,
    pub export_seconds: u32,
    pub uptime_ms: u32,
    pub sequence: u32,
    /// In NetFlow v5, the low 16 bits are the sampling field.
    pub domain: u32,
    /// The templates declare the counters as running totals.
    pub has_totals: bool,
}

impl TestExporter {
    pub fn new(version: u16, export_ms: u64) -> Self {
        Self {
            version,
            export_seconds: (export_ms / 1000) as u32,
            uptime_ms: 0,
            sequence: 0,
            domain: 0,
            has_totals: false,
        }
    }

    /// Returns a message whose `body` has `record_count` data records.
    pub fn encode_message(&mut self, body: &[u8], record_count: usize) -> Vec<u8> {
        let mut message = self.version.to_be_bytes().to_vec();
        let (length_or_count, times) = match self.version {
            IPFIX_VERSION => (body.len() + 16, vec![self.export_seconds]),
            9 => (record_count, vec![self.uptime_ms, self.export_seconds]),
            _ => (record_count, vec![self.uptime_ms, self.export_seconds, 0]),
        };
        message.put_u16(length_or_count as u16);
        times
            .into_iter()
            .chain([self.sequence, self.domain])
            .for_each(|word| message.put_u32(word));
        message.extend(body);
        self.sequence = self
            .sequence
            .wrapping_add(if self.version == 9 { 1 } else { record_count as u32 });
        message
    }

    /// Returns a set with one template. It is an options template if `scope_count` is not 0.
    pub fn encode_template(&self, id: u16, scope_count: u16, fields: &[FieldSpecifier]) -> Vec<u8> {
        let field_count = fields.len() as u16;
        let (set_id, header) = match (self.version, scope_count) {
            (9, 0) => (0, vec![id, field_count]),
            (9, _) => (1, vec![id, scope_count * 4, (field_count - scope_count) * 4]),
            (_, 0) => (2, vec![id, field_count]),
            _ => (3, vec![id, field_count, scope_count]),
        };
        let mut content: Vec<u8> = header.into_iter().flat_map(u16::to_be_bytes).collect();
        for &(enterprise, id, length) in fields {
            content.put_u16(id | u16::from(enterprise > 0) << 15);
            content.put_u16(length);
            if enterprise > 0 {
                content.put_u32(enterprise);
            }
        }
        encode_set(set_id, &content)
    }

    /// Returns the message with the IPv4 and IPv6 templates of [`Self::encode_records`].
    pub fn encode_record_templates(&mut self) -> Vec<u8> {
        let [name, content_type] = [188, 184].map(|id| match self.version {
            IPFIX_VERSION => (35632, id, VARIABLE_LENGTH),
            _ => (0, 57472 + id, VARIABLE_LENGTH),
        });
        let integers = INTEGER_FIELDS.map(|(id, length)| match id {
            1 | 2 if self.has_totals => (0, id + 84, length),
            _ => (0, id, length),
        });
        let encode_template = |id, addresses: [FieldSpecifier; 2]| {
            self.encode_template(
                id,
                0,
                &[
                    &addresses[..],
                    &integers,
                    &[(0, 96, VARIABLE_LENGTH), name, content_type],
                ]
                .concat(),
            )
        };
        let sets = [
            encode_template(FIRST_DATA_SET_ID, [(0, 8, 4), (0, 12, 4)]),
            encode_template(FIRST_DATA_SET_ID + 1, [(0, 27, 16), (0, 28, 16)]),
        ];
        self.encode_message(&sets.concat(), 0)
    }

    /// Returns one message with `records`. NetFlow v5 has no evidence, and keeps 32 bits of each address and counter.
    pub fn encode_records(&mut self, records: &[Record]) -> Vec<u8> {
        let mut body = Vec::new();
        for run in records.chunk_by(|left, right| left.source.address.is_ipv4() == right.source.address.is_ipv4()) {
            if self.version == 5 {
                run.iter().for_each(|record| self.append_v5_record(&mut body, record));
            } else {
                let mut content = Vec::new();
                run.iter().for_each(|record| append_record(&mut content, record));
                body.extend(encode_set(
                    FIRST_DATA_SET_ID + u16::from(!run[0].source.address.is_ipv4()),
                    &content,
                ));
            }
        }
        self.encode_message(&body, records.len())
    }

    /// Returns a message with an options template and its record, which say that 1 in `interval` packets is counted.
    pub fn encode_sampling_interval(&mut self, interval: u32) -> Vec<u8> {
        let scope_id = if self.version == 9 { 1 } else { 149 };
        let template = self.encode_template(SAMPLING_TEMPLATE_ID, 1, &[(0, scope_id, 4), (0, 34, 4)]);
        let record = encode_set(
            SAMPLING_TEMPLATE_ID,
            [self.domain, interval].map(u32::to_be_bytes).as_flattened(),
        );
        self.encode_message(&[template, record].concat(), 1)
    }

    /// Returns the message with the template of [`Self::encode_interface_record`].
    pub fn encode_interface_template(&mut self) -> Vec<u8> {
        let fields = [(10, 4), (14, 4), (8, 4), (12, 4)].into_iter().chain(INTEGER_FIELDS);
        let fields = Vec::from_iter(fields.map(|(id, length)| (0, id, length)));
        self.encode_message(&self.encode_template(INTERFACE_TEMPLATE_ID, 0, &fields), 0)
    }

    /// Returns a message with the IPv4 `record`, without its evidence, and its ingress and egress `interfaces`.
    pub fn encode_interface_record(&mut self, record: &Record, interfaces: [u32; 2]) -> Vec<u8> {
        let mut content = interfaces.map(u32::to_be_bytes).concat();
        append_fixed_fields(&mut content, record);
        self.encode_message(&encode_set(INTERFACE_TEMPLATE_ID, &content), 1)
    }

    fn append_v5_record(&self, body: &mut Vec<u8>, record: &Record) {
        let Record {
            source, destination, ..
        } = record;
        let boot_ms = u64::from(self.export_seconds) * 1000 - u64::from(self.uptime_ms);
        let [start, end] = [record.start_ms, record.end_ms].map(|time_ms| time_ms.wrapping_sub(boot_ms));
        body.extend(source.address.0[12..].iter().chain(&destination.address.0[12..]));
        [0, 0, record.packet_count, record.byte_count, start, end]
            .into_iter()
            .for_each(|word| body.put_u32(word as u32));
        [source.port, destination.port, record.tcp_flags.into()]
            .into_iter()
            .for_each(|word| body.put_u16(word));
        body.put_u8(record.protocol);
        body.put_bytes(0, 9);
    }
}

const INTERFACE_TEMPLATE_ID: u16 = FIRST_DATA_SET_ID + 2;
const SAMPLING_TEMPLATE_ID: u16 = FIRST_DATA_SET_ID + 3;
const INTEGER_FIELDS: [(u16, u16); 10] = [
    (152, 8),
    (153, 8),
    (1, 8),
    (2, 8),
    (7, 2),
    (11, 2),
    (4, 1),
    (6, 1),
    (239, 1),
    (30000, 1),
];

fn append_fixed_fields(content: &mut Vec<u8>, record: &Record) {
    let Record {
        source, destination, ..
    } = record;
    content.extend(source.address.as_octets().iter().chain(destination.address.as_octets()));
    [record.start_ms, record.end_ms, record.byte_count, record.packet_count]
        .into_iter()
        .for_each(|word| content.put_u64(word));
    [source.port, destination.port]
        .into_iter()
        .for_each(|port| content.put_u16(port));
    let biflow_direction = match record.role {
        Role::Unknown => 0,
        Role::Client => 1,
        Role::Server => 2,
    };
    content.extend([
        record.protocol,
        record.tcp_flags,
        biflow_direction,
        u8::from(!record.is_bypassed),
    ]);
}

fn append_record(content: &mut Vec<u8>, record: &Record) {
    append_fixed_fields(content, record);
    for text in [record.app_protocol, record.server_name, record.content_type] {
        content.put_u8(text.len() as u8);
        content.extend(text);
    }
}

/// Returns a TCP record of 100 bytes without flags. Its source address and port follow from `flow_index`.
pub fn create_flow(flow_index: u32, time_ms: std::ops::Range<u64>) -> Record<'static> {
    let create_endpoint = |address_bits, port| splitpath_record::Endpoint {
        address: std::net::IpAddr::from(std::net::Ipv4Addr::from_bits(address_bits)).into(),
        port,
    };
    Record {
        start_ms: time_ms.start,
        end_ms: time_ms.end,
        protocol: splitpath_record::protocol::TCP,
        source: create_endpoint(0x0a00_0000 + flow_index, flow_index as u16),
        destination: create_endpoint(0xc000_0201, 443),
        byte_count: 100,
        packet_count: 1,
        ..Record::default()
    }
}
