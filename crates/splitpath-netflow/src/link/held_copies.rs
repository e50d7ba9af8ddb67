//! Keeps the copies that may turn out to have no originals, because the counted meter was removed.

use serde::{Deserialize, Serialize};
use splitpath_record::{Address, Direction, Endpoint, Record, Role};

/// The limit for all pairs of one link. Further copies are dropped, and count as rejected if they have no originals.
pub(super) const MAX_HELD_BYTES: usize = 32 << 20;

/// The stored form of a `Record` on a link.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct HeldCopy {
    pub times_ms: [u64; 2],
    endpoints: [([u8; 16], u16); 2],
    protocol: u8,
    pub byte_count: u64,
    packet_count: u64,
    tcp_flags: u8,
    is_client: Option<bool>,
    /// `None` if it enters and leaves by the link.
    is_inbound: Option<bool>,
    is_bypassed: bool,
    is_estimate: bool,
    evidence: [Box<[u8]>; 3],
    #[serde(with = "splitpath_record::since_v5")]
    as_numbers: [u32; 2],
}

impl HeldCopy {
    pub fn from_record(record: &Record) -> Self {
        Self {
            times_ms: [record.start_ms, record.end_ms],
            endpoints: [record.source, record.destination].map(|endpoint| (endpoint.address.0, endpoint.port)),
            protocol: record.protocol,
            byte_count: record.byte_count,
            packet_count: record.packet_count,
            tcp_flags: record.tcp_flags,
            is_client: (record.role != Role::Unknown).then_some(record.role == Role::Client),
            is_inbound: (record.direction != Direction::Unknown).then_some(record.direction == Direction::In),
            is_bypassed: record.is_bypassed,
            is_estimate: record.is_estimate,
            as_numbers: record.as_numbers,
            evidence: [record.app_protocol, record.server_name, record.content_type].map(Box::from),
        }
    }

    /// Returns one record for each of its directions.
    pub fn iter_records(&self) -> impl Iterator<Item = Record<'_>> {
        [Direction::In, Direction::Out]
            .into_iter()
            .filter(|&direction| self.is_inbound != Some(direction == Direction::Out))
            .map(|direction| Record {
                direction,
                ..self.to_record()
            })
    }

    /// Omits the direction.
    pub fn to_record(&self) -> Record<'_> {
        let [source, destination] = self.endpoints.map(|(address, port)| Endpoint {
            address: Address(address),
            port,
        });
        let [app_protocol, server_name, content_type] = self.evidence.each_ref().map(|text| &**text);
        Record {
            start_ms: self.times_ms[0],
            end_ms: self.times_ms[1],
            protocol: self.protocol,
            source,
            destination,
            byte_count: self.byte_count,
            packet_count: self.packet_count,
            direction: Direction::Unknown,
            tcp_flags: self.tcp_flags,
            role: match self.is_client {
                Some(true) => Role::Client,
                Some(false) => Role::Server,
                None => Role::Unknown,
            },
            is_bypassed: self.is_bypassed,
            is_estimate: self.is_estimate,
            as_numbers: self.as_numbers,
            app_protocol,
            server_name,
            content_type,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.evidence.iter().map(|text| text.len()).sum::<usize>()
    }
}
