//! The columns of a text record.

use super::field::Field;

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
}

pub(super) const COLUMN_COUNT: usize = Column::ContentType as usize + 1;
const REQUIRED_COLUMN_COUNT: usize = Column::Bytes as usize + 1;

/// In the order of `Column`.
const COLUMN_NAMES: [(&str, Column); 16] = [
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

impl Column {
    /// Finds a column by name. Letter case is ignored, and a space or hyphen equals an underscore.
    pub fn from_name(name: &[u8]) -> Option<Self> {
        let name = name.trim_ascii();
        let normalize = |byte: &u8| if matches!(byte, b' ' | b'-') { b'_' } else { byte.to_ascii_lowercase() };
        let is_match = |known: &str| known.len() == name.len() && name.iter().map(normalize).eq(known.bytes());
        COLUMN_NAMES.iter().find(|(known, _)| is_match(known)).map(|&(_, column)| column)
    }

    pub fn get_name(self) -> &'static str {
        COLUMN_NAMES[self as usize].0
    }

    pub fn list_required() -> impl Iterator<Item = Self> {
        COLUMN_NAMES[..REQUIRED_COLUMN_COUNT].iter().map(|&(_, column)| column)
    }

    pub fn is_evidence(self) -> bool {
        matches!(self, Self::AppProtocol | Self::ServerName | Self::ContentType)
    }
}

/// The fields of one row or object.
pub(super) trait Fields<'a> {
    /// Returns an empty field if the column is absent.
    fn get_field(&self, column: Column) -> Field<'a>;
}
