//! The templates of each style of exporter, and the encoding of a flow by them.

use crate::ExporterStyle;
use splitpath_netflow::testing::FieldSpecifier;
use splitpath_record::{Direction, Record, Role};

/// The index of the router's interface that is the tapped link.
pub const LINK_INTERFACE: u64 = 11;
const FIRST_CORE_INTERFACE: u64 = 21;

const VARIABLE_LENGTH: u16 = u16::MAX;
const REVERSE_ENTERPRISE: u32 = 29305;
const NPROBE_ENTERPRISE: u32 = 35632;
/// NetFlow v9 has no enterprise numbers, so nProbe adds this to its ids.
const NPROBE_V9_OFFSET: u16 = 57472;

/// One data record of a message.
pub(crate) struct ExportedFlow<'a> {
    pub forward: Record<'a>,
    /// The counters and flags of the other half.
    pub reverse: Record<'a>,
    pub line_card: u64,
    /// The active timeout ended the record.
    pub is_cut: bool,
}

/// Returns the fields of the IPv4 or IPv6 template. `version` is 10 for IPFIX or 9 for NetFlow v9.
pub(crate) fn list_fields(style: Option<ExporterStyle>, version: u16, is_ipv6: bool) -> Vec<FieldSpecifier> {
    let mut standard = if is_ipv6 {
        vec![(27, 16), (28, 16)]
    } else {
        vec![(8, 4), (12, 4)]
    };
    // Start, end, bytes, packets, ports, protocol and TCP flags.
    standard.extend([(152, 8), (153, 8), (1, 8), (2, 8), (7, 2), (11, 2), (4, 1), (6, 1)]);
    let is_router = style.is_some_and(ExporterStyle::is_router);
    if is_router {
        // Interfaces, metering direction, class of service, AS numbers, masks and next hop.
        standard.extend([(10, 4), (14, 4), (61, 1), (5, 1), (16, 4), (17, 4)]);
        standard.extend(if is_ipv6 {
            [(29, 1), (30, 1), (62, 16)]
        } else {
            [(9, 1), (13, 1), (15, 4)]
        });
        standard.extend((style == Some(ExporterStyle::RepeatingRouter)).then_some((136, 1)));
    } else {
        // The initiator, the `inspected` column and the application's name.
        standard.extend([(239, 1), (30000, 1), (96, VARIABLE_LENGTH)]);
    }
    let mut fields = Vec::from_iter(standard.into_iter().map(|(id, length)| (0, id, length)));
    if !is_router {
        fields.extend([188, 184].map(|id| match version {
            9 => (0, NPROBE_V9_OFFSET + id, VARIABLE_LENGTH),
            _ => (NPROBE_ENTERPRISE, id, VARIABLE_LENGTH),
        }));
    }
    if style == Some(ExporterStyle::Probe) {
        fields.extend([(1, 8), (2, 8), (6, 1)].map(|(id, length)| (REVERSE_ENTERPRISE, id, length)));
    }
    fields
}

impl ExportedFlow<'_> {
    pub fn append_fields(&self, fields: &[FieldSpecifier], output: &mut Vec<u8>) {
        let record = &self.forward;
        for &(enterprise, id, length) in fields {
            let integer;
            let value = match id {
                8 | 27 => record.source.address.as_octets(),
                12 | 28 | 15 | 62 => record.destination.address.as_octets(),
                96 => record.app_protocol,
                188 | 57660 => record.server_name,
                184 | 57656 => record.content_type,
                _ => {
                    integer = self.get_integer(enterprise, id).to_be_bytes();
                    &integer[integer.len() - usize::from(length)..]
                }
            };
            output.extend((length == VARIABLE_LENGTH).then_some(value.len() as u8));
            output.extend_from_slice(value);
        }
    }

    fn get_integer(&self, enterprise: u32, id: u16) -> u64 {
        let record = if enterprise == REVERSE_ENTERPRISE {
            &self.reverse
        } else {
            &self.forward
        };
        match id {
            1 => record.byte_count,
            2 => record.packet_count,
            4 => record.protocol.into(),
            6 => record.tcp_flags.into(),
            7 => record.source.port.into(),
            11 => record.destination.port.into(),
            10 | 14 if (id == 10) == (record.direction == Direction::In) => LINK_INTERFACE,
            10 | 14 => FIRST_CORE_INTERFACE + self.line_card,
            16 | 17 => record.as_numbers[usize::from(id - 16)].into(),
            // The idle timeout, or the active one.
            136 => 1 + u64::from(self.is_cut),
            152 => record.start_ms,
            153 => record.end_ms,
            239 => match record.role {
                Role::Unknown => 0,
                Role::Client => 1,
                Role::Server => 2,
            },
            30000 => (!record.is_bypassed).into(),
            _ => 0,
        }
    }
}
