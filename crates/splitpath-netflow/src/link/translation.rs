//! Finds packets that change their address family between a router's ingress meter and its egress meter.
//!
//! Each family of an interface pair has its own counted meter. If those differ, such packets count twice or not at all.

use crate::MeteringPoint;
use serde::{Deserialize, Serialize};
use splitpath_record::{Record, protocol};
use std::ops::Range;

const IPV4_IN_IP: u8 = 4;
const IPV6_IN_IP: u8 = 41;
/// GRE, ESP, EtherIP, L2TPv3 and MPLS in IP, whose protocol does not state the inner address family.
const OPAQUE_TUNNEL_PROTOCOLS: [u8; 5] = [47, 50, 97, 115, 137];
/// The UDP ports of L2TP, GTP-U, Teredo, LISP, IPsec, GRE, VXLAN, VXLAN-GPE, Geneve, MPLS and WireGuard.
const OPAQUE_TUNNEL_PORTS: [u16; 11] = [1701, 2152, 3544, 4341, 4500, 4754, 4789, 4790, 6081, 6635, 51820];
/// 64:ff9b::/32 has the prefixes of RFC 6052 and RFC 8215.
const NAT64_PREFIX: u128 = 0x0064_ff9b;
/// A router that only forwards such packets shows them at its other meter within this time and this many records.
const MIN_DURATION_MS: u64 = 5 * 60_000;
const MIN_RECORD_COUNT: u64 = 32;

/// The evidence of one address family of one interface pair.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TranslationDetector {
    /// The last 32 bits of both addresses of the latest record.
    pub address_suffixes: [u32; 2],
    /// Whether the ingress and the egress meter have had a translated address, and the same for a tunnel record.
    has_evidence: [[bool; 2]; 2],
    /// A record has been no opaque tunnel, so such tunnels are taken for a part of the forwarded traffic.
    has_other_traffic: bool,
    record_count: u64,
    /// Covers those records since the latest mark.
    unmarked_ms: Option<Range<u64>>,
    is_confirmed: bool,
}

#[inline(always)]
fn get_addresses(record: &Record) -> [u128; 2] {
    [record.source, record.destination].map(|endpoint| u128::from_be_bytes(endpoint.address.0))
}

#[inline(always)]
fn is_opaque_tunnel(record: &Record) -> bool {
    match record.protocol {
        protocol::UDP => [record.source.port, record.destination.port]
            .iter()
            .any(|port| OPAQUE_TUNNEL_PORTS.contains(port)),
        number => OPAQUE_TUNNEL_PROTOCOLS.contains(&number),
    }
}

/// Returns the IPv4 addresses that `address` can embed, between a prefix and a suffix of zeros (RFC 6052 section 2.2).
#[inline(always)]
fn iter_embedded_addresses(address: u128) -> impl Iterator<Item = u32> {
    /// For prefixes of 96, 64, 56, 48, 40 and 32 bits.
    const SUFFIX_BIT_COUNTS: [u32; 6] = [0, 24, 32, 40, 48, 56];
    // Bits 64 to 71 are zero, and belong to neither part.
    let bits = address >> 64 << 56 | address & ((1 << 56) - 1);
    (SUFFIX_BIT_COUNTS.into_iter())
        .take_while(move |&bit_count| (address >> 56) as u8 == 0 && bit_count <= bits.trailing_zeros())
        .map(move |bit_count| (bits >> bit_count) as u32)
        .filter(|embedded| embedded >> 24 > 0)
}

impl TranslationDetector {
    #[inline(always)]
    fn is_tunnel(&self, record: &Record, is_ipv6: bool) -> bool {
        !self.has_other_traffic || record.protocol == if is_ipv6 { IPV4_IN_IP } else { IPV6_IN_IP }
    }

    /// Takes every record of the family. Returns false if `record` cannot be evidence.
    #[inline(always)]
    pub fn add_record(&mut self, record: &Record, is_ipv6: bool) -> bool {
        if !self.has_other_traffic && !is_opaque_tunnel(record) {
            *self = Self {
                has_other_traffic: true,
                ..Self::default()
            };
        }
        let addresses = get_addresses(record);
        self.address_suffixes = addresses.map(|address| address as u32);
        self.has_evidence[usize::from(self.is_tunnel(record, is_ipv6))] != [true; 2]
            && (self.is_tunnel(record, is_ipv6)
                || is_ipv6
                    && addresses
                        .into_iter()
                        .any(|address| iter_embedded_addresses(address).next().is_some()))
    }

    /// Returns the event times to mark for a `record` that was metered at `point`, while the other family, which has
    /// `other_suffixes`, has another counted meter.
    pub fn check_record(
        &mut self,
        record: &Record,
        is_ipv6: bool,
        point: MeteringPoint,
        other_suffixes: [u32; 2],
    ) -> Option<Range<u64>> {
        let is_translated = |address: u128| {
            address >> 96 == NAT64_PREFIX
                || iter_embedded_addresses(address).any(|embedded| other_suffixes.contains(&embedded))
        };
        if !(self.is_tunnel(record, is_ipv6) || is_ipv6 && get_addresses(record).into_iter().any(is_translated)) {
            return None;
        }
        let has_evidence = &mut self.has_evidence[usize::from(self.is_tunnel(record, is_ipv6))];
        has_evidence[point as usize] = true;
        self.record_count += 1;
        let time_ms = self.unmarked_ms.get_or_insert(record.start_ms..record.end_ms);
        *time_ms = time_ms.start.min(record.start_ms)..time_ms.end.max(record.end_ms);
        self.is_confirmed |=
            self.record_count >= MIN_RECORD_COUNT && record.start_ms >= time_ms.start + MIN_DURATION_MS;
        (self.is_confirmed && *has_evidence != [true; 2])
            .then(|| std::mem::replace(time_ms, record.end_ms..record.end_ms))
    }
}
