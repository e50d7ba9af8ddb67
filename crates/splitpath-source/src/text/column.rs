//! The columns of a text record.

use super::field::TextField;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Column {
    Start,
    End,
    Protocol,
    SourceAddress,
    DestinationAddress,
    SourcePort,
    DestinationPort,
    Bytes,
    Packets,
    Direction,
    TcpFlags,
    Role,
    Inspected,
    AppProtocol,
    ServerName,
    ContentType,
    // Only nfdump has the columns below.
    Duration,
    ReverseBytes,
    ReversePackets,
    Exporter,
    IngressInterface,
    EgressInterface,
    IngressVlan,
    EgressVlan,
    /// These four apply only to a row that has no values in the four before them.
    PhysicalIngressInterface,
    PhysicalEgressInterface,
    IngressDot1qVlan,
    EgressDot1qVlan,
    MeteringPoint,
    ConnectionId,
    FirewallEvent,
    /// A number in CSV, which does not tell a firewall's event from that of a translation. A name in JSON.
    AnyEvent,
    NatEvent,
    EventTime,
    ReceiveTime,
    TranslatedSourceAddress,
    TranslatedDestinationAddress,
    TranslatedDestinationPort,
    ForwardingStatus,
    TypeOfService,
    /// These apply only to a row without IPv4 addresses, since a template can have fields of both families.
    SourceIpv6Address,
    DestinationIpv6Address,
    SystemId,
    Sampled,
}

pub(super) const COLUMN_COUNT: usize = Column::Sampled as usize + 1;
pub(super) const STANDARD_COLUMN_COUNT: usize = Column::ContentType as usize + 1;
const REQUIRED_COLUMN_COUNT: usize = Column::Bytes as usize + 1;

/// The required columns come first.
const STANDARD_NAMES: &[(&str, Column); STANDARD_COLUMN_COUNT] = &[
    ("start", Column::Start),
    ("end", Column::End),
    ("protocol", Column::Protocol),
    ("src_ip", Column::SourceAddress),
    ("dst_ip", Column::DestinationAddress),
    ("src_port", Column::SourcePort),
    ("dst_port", Column::DestinationPort),
    ("bytes", Column::Bytes),
    ("packets", Column::Packets),
    ("direction", Column::Direction),
    ("tcp_flags", Column::TcpFlags),
    ("role", Column::Role),
    ("inspected", Column::Inspected),
    ("app_protocol", Column::AppProtocol),
    ("server_name", Column::ServerName),
    ("content_type", Column::ContentType),
];

/// Each column's name in CSV, then its names in JSON, then those in CSV since nfdump 1.7.5.
const NFDUMP_NAMES: &[(&str, Column)] = &[
    ("ts first t_first firstseen", Column::Start),
    ("te last t_last lastseen", Column::End),
    ("td duration", Column::Duration),
    ("pr proto", Column::Protocol),
    ("sa src4_addr srcaddr", Column::SourceAddress),
    ("da dst4_addr dstaddr", Column::DestinationAddress),
    ("sp src_port srcport", Column::SourcePort),
    ("dp dst_port dstport", Column::DestinationPort),
    ("ibyt in_bytes bytes inbytes", Column::Bytes),
    ("ipkt in_packets packets inpackets", Column::Packets),
    ("obyt out_bytes outbytes", Column::ReverseBytes),
    ("opkt out_packets outpackets", Column::ReversePackets),
    ("flg tcp_flags flags", Column::TcpFlags),
    ("ra ip4_router ip6_router routerip", Column::Exporter),
    ("in input_snmp input", Column::IngressInterface),
    ("out output_snmp output", Column::EgressInterface),
    ("svln src_vlan srcvlan", Column::IngressVlan),
    ("dvln dst_vlan dstvlan", Column::EgressVlan),
    ("phys_ingress", Column::PhysicalIngressInterface),
    ("phys_egress", Column::PhysicalEgressInterface),
    ("vlanid", Column::IngressDot1qVlan),
    ("post_vlanid", Column::EgressDot1qVlan),
    ("dir direction", Column::MeteringPoint),
    ("connect_id", Column::ConnectionId),
    ("event_id", Column::FirewallEvent),
    ("event", Column::AnyEvent),
    ("nat_event_id", Column::NatEvent),
    ("t_event", Column::EventTime),
    ("tr received t_received", Column::ReceiveTime),
    (
        "src4_xlt_ip src6_xlt_ip src_xlate_ip srcxip",
        Column::TranslatedSourceAddress,
    ),
    (
        "dst4_xlt_ip dst6_xlt_ip dst_xlate_ip dstxip",
        Column::TranslatedDestinationAddress,
    ),
    ("dst_xlt_port dstxport", Column::TranslatedDestinationPort),
    ("fwd fwd_status fwdstatus", Column::ForwardingStatus),
    ("stos src_tos srctos", Column::TypeOfService),
    ("src6_addr", Column::SourceIpv6Address),
    ("dst6_addr", Column::DestinationIpv6Address),
    ("exid export_sysid exporterid", Column::SystemId),
    ("sampled", Column::Sampled),
];

/// The set of column names, and their meanings, that a file uses.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Dialect {
    #[default]
    Standard,
    Nfdump,
}

impl Dialect {
    pub const ALL: [Self; 2] = [Self::Standard, Self::Nfdump];

    fn list_names(self) -> impl Iterator<Item = (&'static str, Column)> {
        let table = if self == Self::Standard {
            &STANDARD_NAMES[..]
        } else {
            NFDUMP_NAMES
        };
        table
            .iter()
            .flat_map(|&(names, column)| names.split(' ').map(move |name| (name, column)))
    }

    /// Finds a column by name. Letter case is ignored, and a space or hyphen equals an underscore.
    pub fn find_column(self, name: &[u8]) -> Option<Column> {
        let name = name.trim_ascii();
        let normalize = |byte: &u8| {
            if matches!(byte, b' ' | b'-') {
                b'_'
            } else {
                byte.to_ascii_lowercase()
            }
        };
        let is_match = |known: &str| known.len() == name.len() && name.iter().map(normalize).eq(known.bytes());
        self.list_names()
            .find(|(known, _)| is_match(known))
            .map(|(_, column)| column)
    }

    /// Returns the names of `column`, for an error message.
    pub fn format_name(self, column: Column) -> String {
        self.list_names()
            .filter(|&(_, named)| named == column)
            .map(|(name, _)| name)
            .collect::<Vec<_>>()
            .join("/")
    }
}

impl Column {
    pub fn list_required() -> impl Iterator<Item = Self> {
        STANDARD_NAMES[..REQUIRED_COLUMN_COUNT]
            .iter()
            .map(|&(_, column)| column)
    }

    pub fn is_evidence(self) -> bool {
        matches!(self, Self::AppProtocol | Self::ServerName | Self::ContentType)
    }
}

/// The fields of one row or object.
pub(super) trait Fields<'a> {
    /// Returns an empty field if the column is absent.
    fn get_field(&self, column: Column) -> TextField<'a>;

    /// Returns whether a required column is absent. A CSV header is checked once instead.
    fn is_missing(&self, _column: Column) -> bool {
        false
    }
}
