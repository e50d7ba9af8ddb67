//! The addresses and remote networks of the numbered servers. All addresses are from reserved ranges.

use crate::TraceSettings;
use crate::random::Random;
use std::fmt::Write;
use std::net::{Ipv4Addr, Ipv6Addr};

pub(crate) const SERVERS_PER_SERVICE: u32 = 16;
/// The servers of this many services can have prefix rules. Other services share as many further ones.
pub(crate) const PREFIX_COUNT: u32 = 4096;
const FIRST_SHARED_SERVER: u32 = PREFIX_COUNT * SERVERS_PER_SERVICE;
/// Each has an IPv4 and an IPv6 prefix, so the table is as large as the Internet's.
const SPREAD_SERVER_COUNT: u32 = 1 << 19;

/// Without `--networks`, the servers fill 198.18.0.0/15, and have no AS number. With it, each has a /24 in 240.0.0.0/4.
#[derive(Clone, Copy)]
pub(crate) struct ServerAddresses {
    seed: u64,
    network_count: u32,
}

impl ServerAddresses {
    pub fn new(settings: &TraceSettings) -> Self {
        Self {
            seed: settings.seed,
            network_count: settings.network_count,
        }
    }

    fn is_spread(self) -> bool {
        self.network_count > 0
    }

    #[inline]
    pub fn get_ipv4(self, server: u32) -> Ipv4Addr {
        Ipv4Addr::from_bits(if self.is_spread() {
            let (service, host) = self.split_server(server);
            Ipv4Addr::new(240, 0, 0, 0).to_bits() | u32::from(service) << 12 | u32::from(host) << 8
        } else {
            Ipv4Addr::new(198, 18, 0, 0).to_bits() + server
        })
    }

    #[inline]
    pub fn get_ipv6(self, server: u32) -> Ipv6Addr {
        let (service, host) = self.split_server(server);
        let subnet = if self.is_spread() { host << 12 } else { 0 };
        Ipv6Addr::new(0x2001, 0xdb8, service, subnet, 0, 0, 0, host)
    }

    /// Returns the number of the prefix of the server's service, and the server's index in it.
    #[inline]
    fn split_server(self, server: u32) -> (u16, u16) {
        // An odd multiplier permutes the prefixes.
        let multiplier = if self.is_spread() { 40_503 } else { 1 };
        let service = (server / SERVERS_PER_SERVICE) as u16;
        (service.wrapping_mul(multiplier), (server % SERVERS_PER_SERVICE) as u16)
    }

    /// Returns the IPv4 and the IPv6 prefix of the service whose servers begin with `first_server`.
    pub fn format_service_prefixes(self, first_server: u32) -> [String; 2] {
        let ipv4_length = if self.is_spread() { 20 } else { 28 };
        [
            format!("{}/{ipv4_length}", self.get_ipv4(first_server)),
            format!("{}/48", self.get_ipv6(first_server)),
        ]
    }

    /// Returns a server that no prefix rule covers, such as a shared cache or the target of a scan.
    #[inline]
    pub fn draw_shared_server(self, random: &mut Random) -> u32 {
        let server_count = if self.is_spread() {
            SPREAD_SERVER_COUNT - FIRST_SHARED_SERVER
        } else {
            FIRST_SHARED_SERVER
        };
        FIRST_SHARED_SERVER + random.draw_zipf(server_count)
    }

    /// Returns 0 without `--networks`. The sizes of the networks follow Zipf's law, and not the order of their numbers.
    #[inline]
    pub fn get_as_number(self, server: u32) -> u32 {
        const PRIME_MODULUS: u64 = 399_989;
        // The number before it means "unknown".
        const FIRST_AS_NUMBER: u32 = 23_457;
        if !self.is_spread() {
            return 0;
        }
        let rank = Random::new(!self.seed, server.into()).draw_zipf(self.network_count);
        FIRST_AS_NUMBER + (u64::from(rank + 1) * 247_207 % PRIME_MODULUS) as u32
    }

    /// Returns the CSV table that gives each server its AS number.
    pub fn format_network_table(self) -> String {
        let mut text = "prefix,as\n".to_owned();
        for server in 0..SPREAD_SERVER_COUNT {
            let (ipv4, as_number) = (self.get_ipv4(server), self.get_as_number(server));
            let ipv6 = self.get_ipv6(server) & Ipv6Addr::from_bits(u128::MAX << 64);
            writeln!(text, "{ipv4}/24,{as_number}\n{ipv6}/52,{as_number}").expect("a String accepts all writes");
        }
        text
    }
}
