//! The normalised flow record and its cut at interval boundaries.

use crate::time::{DAY_MS, INTERVAL_MS, align_down};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::net::{IpAddr, Ipv6Addr};

/// The largest valid `end_ms - start_ms`: 31 days.
pub const MAX_RECORD_DURATION_MS: u64 = 31 * DAY_MS;
/// A longer `server_name` is ignored.
pub const MAX_SERVER_NAME_BYTES: usize = 255;

/// IP protocol numbers.
pub mod protocol {
    pub const ICMP: u8 = 1;
    pub const TCP: u8 = 6;
    pub const UDP: u8 = 17;
    pub const SCTP: u8 = 132;
    /// The protocols whose records keep their ports.
    pub const WITH_PORTS: [u8; 3] = [TCP, UDP, SCTP];
    const NAMES: [(&str, u8); 7] = [
        ("tcp", TCP),
        ("udp", UDP),
        ("icmp", ICMP),
        ("icmpv6", 58),
        ("gre", 47),
        ("esp", 50),
        ("sctp", SCTP),
    ];

    /// Returns the number of the protocol called `name`, in any letter case.
    pub fn parse_name(name: &[u8]) -> Option<u8> {
        NAMES
            .iter()
            .find(|(known, _)| name.eq_ignore_ascii_case(known.as_bytes()))
            .map(|&(_, number)| number)
    }

    /// Returns whether records of `protocol` keep their ports. All other protocols have port 0.
    #[inline]
    pub const fn has_ports(protocol: u8) -> bool {
        // Comparisons compile to branches, which a mix of TCP and UDP mispredicts.
        const HAS_PORTS: &[bool; 256] = &{
            let mut table = [false; _];
            let mut index = 0;
            while index < WITH_PORTS.len() {
                table[WITH_PORTS[index] as usize] = true;
                index += 1;
            }
            table
        };
        HAS_PORTS[protocol as usize]
    }
}

/// The TCP flags that affect flows.
pub mod tcp_flags {
    pub const FIN: u8 = 1;
    pub const SYN: u8 = 2;
    pub const RST: u8 = 4;
    pub const PSH: u8 = 8;
}

/// An IP address as 16 bytes in network order. An IPv4 address is stored IPv4-mapped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address(pub [u8; 16]);

impl Address {
    #[inline]
    pub fn is_ipv4(&self) -> bool {
        self.0[..12] == [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff]
    }

    /// Returns the 4 bytes of an IPv4 address, or the 16 bytes of an IPv6 address.
    #[inline]
    pub fn as_octets(&self) -> &[u8] {
        if self.is_ipv4() { &self.0[12..] } else { &self.0 }
    }
}

impl From<IpAddr> for Address {
    #[inline]
    fn from(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(address) => Self(address.to_ipv6_mapped().octets()),
            IpAddr::V6(address) => Self(address.octets()),
        }
    }
}

impl From<Address> for IpAddr {
    #[inline]
    fn from(address: Address) -> Self {
        Ipv6Addr::from(address.0).to_canonical()
    }
}

/// One end of a connection. Sorts by port, then address: the smaller endpoint is the default server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Endpoint {
    pub address: Address,
    pub port: u16,
}

impl Ord for Endpoint {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.port
            .cmp(&other.port)
            .then_with(|| self.address.as_octets().cmp(other.address.as_octets()))
    }
}

impl PartialOrd for Endpoint {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The direction of a record on the tapped link.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    #[default]
    Unknown,
    In,
    Out,
}

/// What the sender of a record is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    #[default]
    Unknown,
    Client,
    Server,
}

/// The packets that one tap saw in one direction of one connection.
///
/// A record is normalised: ports are 0 unless the protocol has ports, `tcp_flags` is 0 unless it is TCP, and the
/// evidence is in ASCII lower case with `server_name` trimmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record<'a> {
    pub start_ms: u64,
    pub end_ms: u64,
    pub protocol: u8,
    pub source: Endpoint,
    pub destination: Endpoint,
    pub byte_count: u64,
    pub packet_count: u64,
    pub direction: Direction,
    pub tcp_flags: u8,
    pub role: Role,
    /// The negation of the `inspected` column.
    pub is_bypassed: bool,
    /// The counters are not exact, as when they were scaled up from samples. A block stores only the sum of such bytes.
    pub is_estimate: bool,
    /// The AS numbers that the exporter states for the source and the destination, or 0. A block stores only the remote one.
    pub as_numbers: [u32; 2],
    pub app_protocol: &'a [u8],
    pub server_name: &'a [u8],
    pub content_type: &'a [u8],
}

impl Record<'_> {
    /// Returns the one of `as_numbers` that is beyond the link, or 0.
    #[inline(always)]
    pub fn get_remote_as(&self) -> u32 {
        [0, self.as_numbers[0], self.as_numbers[1]][self.direction as usize]
    }

    #[inline]
    pub(crate) fn is_in_one_interval(&self) -> bool {
        self.end_ms <= align_down(self.start_ms, INTERVAL_MS) + INTERVAL_MS
    }

    /// Calls `emit_piece` with the pieces of this record between interval boundaries. Their counters sum exactly.
    #[inline]
    pub fn cut_at_intervals(&self, mut emit_piece: impl FnMut(&Self)) {
        if self.is_in_one_interval() {
            return emit_piece(self);
        }
        let mut boundary_ms = align_down(self.start_ms, INTERVAL_MS) + INTERVAL_MS;
        let totals = [self.byte_count, self.packet_count];
        let mut counts_at_start = [0; 2];
        let mut start_ms = self.start_ms;
        while start_ms < self.end_ms {
            let end_ms = boundary_ms.min(self.end_ms);
            let mut flags = self.tcp_flags;
            if start_ms != self.start_ms {
                flags &= !tcp_flags::SYN;
            }
            let mut counts_at_end = totals;
            if end_ms != self.end_ms {
                counts_at_end = totals.map(|total| self.prorate_count(total, end_ms));
                flags &= !(tcp_flags::FIN | tcp_flags::RST);
            }
            emit_piece(&Self {
                start_ms,
                end_ms,
                byte_count: counts_at_end[0] - counts_at_start[0],
                packet_count: counts_at_end[1] - counts_at_start[1],
                tcp_flags: flags,
                ..*self
            });
            counts_at_start = counts_at_end;
            start_ms = end_ms;
            boundary_ms += INTERVAL_MS;
        }
    }

    /// Returns the part of `total` before `time_ms`, which must be within the record and before its end.
    #[inline]
    pub(crate) fn prorate_count(&self, total: u64, time_ms: u64) -> u64 {
        (u128::from(total) * u128::from(time_ms - self.start_ms) / u128::from(self.end_ms - self.start_ms)) as u64
    }
}

/// Removes a trailing `:port` from `name`, then a trailing dot.
#[inline]
pub fn trim_server_name(name: &[u8]) -> &[u8] {
    // Most names are empty or end with a letter, and a branch between those two cases would mispredict.
    if std::hint::select_unpredictable(name.is_empty(), &b"a"[..], name).last() > Some(&b'9') {
        return name;
    }
    let digit_count = name.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let host = match &name[..name.len() - digit_count] {
        [host @ .., b':'] if digit_count > 0 => host,
        _ => name,
    };
    host.strip_suffix(b".").unwrap_or(host)
}
