//! One simulated connection, its true label, and the records that taps export for it.

use crate::catalog::{LabelIndex, ONE_SIDED_LABEL, OTHER_LABEL, OVERLOAD_LABEL};
use crate::population::{KEY_BITS, Population, Routing};
use crate::profiles::{Mix, Profile, ServiceIdentity};
use crate::random::Random;
use crate::servers::SERVERS_PER_SERVICE;
use crate::settings::MAX_REPLY_DELAY_MS;
use crate::{ExporterStyle, Trace, TraceSettings};
use splitpath_record::tcp_flags::{FIN, PSH, RST, SYN};
use splitpath_record::{Address, Direction, Endpoint, Record, Role, protocol};
use std::hint::select_unpredictable;
use std::net::{IpAddr, Ipv4Addr};

/// The addresses of all clients, whose traffic is outbound. The last prefix is that of the hot keys.
pub const CLIENT_PREFIXES: [&str; 3] = ["100.64.0.0/10", "3fff::/20", "192.0.2.0/24"];

/// Indexes into the per-half arrays.
pub(crate) const CLIENT: usize = 0;
pub(crate) const SERVER: usize = 1;

const MIN_PACKET_BYTES: u64 = 52;
/// The mean packet sizes of the half that carries the data and of the half that acknowledges it.
const DATA_PACKET_BYTES: u64 = 1300;
const ACKNOWLEDGEMENT_BYTES: u64 = 90;
/// With this ratio, the largest clock skew cannot move the download share of a flow's head across 50%.
const MIN_DATA_RATIO: u64 = 12;
const RESET_SHARE: f64 = 0.2;
const UNIQUE_LABEL_BYTES: usize = 16;

/// Holds a server name that no other connection has.
pub(crate) type NameBuffer = [u8; 64];

/// Where and when a connection starts.
pub(crate) struct Arrival {
    /// The connection's number in its population.
    pub index: u64,
    /// From the start of the trace.
    pub start_ms: u64,
    /// The links that the halves are routed to.
    pub links: [usize; 2],
    /// Equal for all connections on one key.
    pub key_random: Random,
}

pub(crate) struct SyntheticConnection<'a> {
    pub label: LabelIndex,
    /// From the start of the trace.
    pub start_ms: u64,
    pub duration_ms: u64,
    /// The delay of each half after `start_ms`.
    pub delays_ms: [u64; 2],
    pub links: [usize; 2],
    pub has_half: [bool; 2],
    /// False for a burst in a hot key.
    pub is_new_flow: bool,
    /// That of the server, or 0.
    pub as_number: u32,
    profile: &'a Profile,
    endpoints: [Endpoint; 2],
    server_name: &'a [u8],
    byte_counts: [u64; 2],
    packet_counts: [u64; 2],
    is_bypassed: [bool; 2],
    /// The TCP flags of every record, and of the last one.
    data_flags: u8,
    closing_flags: u8,
}

impl<'a> SyntheticConnection<'a> {
    /// Returns `None` if the connection lasts less than `elapsed_ms`.
    #[inline(always)]
    pub fn simulate(
        trace: &'a Trace,
        population: &Population,
        mut arrival: Arrival,
        elapsed_ms: u64,
        name_buffer: &'a mut NameBuffer,
    ) -> Option<Self> {
        let settings = &trace.settings;
        let mut random = Random::new(population.content_seed, arrival.index);
        let (min_duration_ms, max_duration_ms) = population.duration_ms.clone().into_inner();
        let full_duration_ms = min_duration_ms + random.draw_below(max_duration_ms - min_duration_ms + 1);
        let duration_ms = full_duration_ms.min(settings.get_active_span_ms() - 1 - arrival.start_ms);
        if duration_ms < elapsed_ms {
            return None;
        }
        let weight = settings.flow_weight.map_or(random.draw_heavy_tail(), |weight| {
            f64::from(weight.get()) * (duration_ms + 1) as f64 / (full_duration_ms + 1) as f64
        });
        let data_bytes = (population.mean_bytes * weight) as i64 as u64;
        if population.mix == Mix::HotKey {
            let tunnel = Self::create_tunnel(trace, random.draw_zipf(settings.hot_key_count), duration_ms, data_bytes);
            return Some(Self {
                start_ms: arrival.start_ms,
                links: arrival.links,
                is_new_flow: false,
                ..tunnel
            });
        }

        let service = trace.catalog.draw_service(population.mix, &mut random);
        let profile = &*service.profile;
        let addresses = trace.catalog.addresses;
        let server = match population.mix {
            Mix::ReusedKey | Mix::Unanswered => addresses.draw_shared_server(&mut arrival.key_random),
            _ => service.first_server + random.draw_zipf(SERVERS_PER_SERVICE),
        };
        let is_ipv6 = arrival.key_random.draw_bool(settings.ipv6_share);
        let server_address = select_address(
            is_ipv6,
            addresses.get_ipv6(server).to_bits(),
            addresses.get_ipv4(server),
        );
        let mut server_name = service.draw_name(&mut random);
        if random.draw_bool(settings.unique_name_share) && !server_name.is_empty() {
            server_name = prepend_unique_label(server_name, random.draw_bits(), name_buffer);
        }

        let is_unanswered = population.mix == Mix::Unanswered;
        let is_upload = profile.is_upload || is_unanswered;
        let is_one_way = population.routing == Routing::OneWay;
        let has_half = [!is_one_way || is_upload, !is_one_way || !is_upload];
        let is_bypassed = draw_bypassed_halves(trace, &arrival, &mut random);
        let label = match [
            has_half[CLIENT] & is_bypassed[CLIENT],
            has_half[SERVER] & is_bypassed[SERVER],
        ] {
            [false, false] if is_one_way => ONE_SIDED_LABEL,
            // Only its name identifies a service on a shared server.
            [false, false] if population.mix == Mix::ReusedKey && !settings.has_evidence() => OTHER_LABEL,
            [false, false] => service.label,
            _ => OVERLOAD_LABEL,
        };
        let min_ratio = if is_unanswered || population.mix == Mix::Request {
            1
        } else {
            MIN_DATA_RATIO
        };
        let (byte_counts, packet_counts) = compute_counters(data_bytes, duration_ms, min_ratio, is_upload);
        let reply_delay_ms = 1 + u64::from(random.draw_zipf(MAX_REPLY_DELAY_MS as u32));
        // A two-way record has one start for both halves.
        let has_reply_time = settings.exporter_style != Some(ExporterStyle::Probe);
        Some(Self {
            label,
            start_ms: arrival.start_ms,
            duration_ms,
            delays_ms: [0, reply_delay_ms * u64::from(has_reply_time)],
            links: arrival.links,
            has_half,
            is_new_flow: true,
            as_number: addresses.get_as_number(server),
            profile,
            endpoints: [
                create_client(settings.seed, population, arrival.index, is_ipv6),
                Endpoint {
                    address: server_address,
                    port: profile.wire.server_port,
                },
            ],
            server_name,
            byte_counts,
            packet_counts,
            is_bypassed,
            data_flags: if is_unanswered { 0 } else { PSH },
            closing_flags: if is_unanswered {
                0
            } else {
                select_unpredictable(random.draw_bool(RESET_SHARE), RST, FIN)
            },
        })
    }

    /// Returns traffic on hot key `key_index` that begins with the trace, on the first link.
    #[inline(always)]
    pub fn create_tunnel(trace: &'a Trace, key_index: u32, duration_ms: u64, data_bytes: u64) -> Self {
        let service = trace.catalog.draw_service(Mix::HotKey, &mut Random::new(0, 0));
        let addresses = [
            Ipv4Addr::new(192, 0, 2, key_index as u8 + 1),
            trace.catalog.addresses.get_ipv4(service.first_server),
        ];
        let (byte_counts, packet_counts) = compute_counters(data_bytes, duration_ms, 1, false);
        Self {
            label: service.label,
            start_ms: 0,
            duration_ms,
            delays_ms: [0; 2],
            links: [0; 2],
            has_half: [true; 2],
            is_new_flow: true,
            as_number: trace.catalog.addresses.get_as_number(service.first_server),
            profile: &service.profile,
            endpoints: addresses.map(|address| Endpoint {
                address: IpAddr::V4(address).into(),
                port: 0,
            }),
            server_name: b"",
            byte_counts,
            packet_counts,
            is_bypassed: [false; 2],
            data_flags: 0,
            closing_flags: 0,
        }
    }

    /// Returns whether the rules give the true label from `half` alone.
    #[inline]
    pub fn is_half_sufficient(&self, half: usize) -> bool {
        let profile = self.profile;
        !profile.needs_both_halves
            && (half == CLIENT || profile.identity != ServiceIdentity::Name || profile.has_certificate_name)
    }

    /// Returns the record of `half` that begins `elapsed_ms` into the connection, which is at most `duration_ms`.
    /// `origin_ms` is the start of the trace on the exporting tap's clock.
    #[inline(always)]
    pub fn export_record(&self, half: usize, elapsed_ms: u64, settings: &TraceSettings, origin_ms: u64) -> Record<'a> {
        let next_elapsed_ms = (elapsed_ms + settings.export_timeout_ms).min(self.duration_ms + 1);
        let is_first = elapsed_ms == 0;
        let is_last = next_elapsed_ms > self.duration_ms;
        let prorate = |total: u64| {
            let count_before =
                |time_ms: u64| u128::from(total) * u128::from(time_ms) / u128::from(self.duration_ms + 1);
            if is_first && is_last {
                total
            } else {
                (count_before(next_elapsed_ms) - count_before(elapsed_ms)) as u64
            }
        };
        let wire = &self.profile.wire;
        let is_tcp = wire.protocol == protocol::TCP;
        let flags = self.data_flags | if is_first { SYN } else { 0 } | if is_last { self.closing_flags } else { 0 };
        let has_role = is_first && settings.has_evidence();
        let has_evidence = has_role && !self.is_bypassed[half];
        let select_evidence =
            |is_visible: bool, value: &'a [u8]| select_unpredictable(has_evidence & is_visible, value, b"");
        let half_start_ms = origin_ms + self.start_ms + self.delays_ms[half];
        // Where an exporter repeats the start, a tap takes the previous record's end instead.
        let starts_at_previous_end = !is_first && settings.exporter_style == Some(ExporterStyle::RepeatingRouter);
        let stated_as_number = if settings.has_network_table { 0 } else { self.as_number };
        Record {
            start_ms: half_start_ms + elapsed_ms - u64::from(starts_at_previous_end),
            end_ms: half_start_ms + next_elapsed_ms - 1,
            protocol: wire.protocol,
            source: self.endpoints[half],
            destination: self.endpoints[1 - half],
            byte_count: prorate(self.byte_counts[half]) + MIN_PACKET_BYTES,
            packet_count: prorate(self.packet_counts[half]) + 1,
            direction: [Direction::Out, Direction::In][half],
            tcp_flags: select_unpredictable(is_tcp, flags, 0),
            role: select_unpredictable(is_tcp & has_role, [Role::Client, Role::Server][half], Role::Unknown),
            is_bypassed: self.is_bypassed[half],
            is_estimate: false,
            as_numbers: [[0, stated_as_number], [stated_as_number, 0]][half],
            app_protocol: select_evidence(true, wire.app_protocols[half].as_bytes()),
            server_name: select_evidence(half == CLIENT || self.profile.has_certificate_name, self.server_name),
            content_type: select_evidence(half == SERVER, wire.content_type.as_bytes()),
        }
    }
}

/// Returns each half's bytes and packets, besides the one minimal packet that every record has.
#[inline(always)]
fn compute_counters(data_bytes: u64, duration_ms: u64, min_ratio: u64, is_upload: bool) -> ([u64; 2], [u64; 2]) {
    let acknowledgement_bytes = data_bytes / 32;
    let max_record_count = duration_ms / 1000 + 1;
    let data_bytes = data_bytes + (min_ratio - 1) * MIN_PACKET_BYTES * max_record_count;
    let order_halves = |data: u64, acknowledgements: u64| {
        if is_upload {
            [data, acknowledgements]
        } else {
            [acknowledgements, data]
        }
    };
    (
        order_halves(data_bytes, acknowledgement_bytes),
        order_halves(
            data_bytes / DATA_PACKET_BYTES,
            acknowledgement_bytes / ACKNOWLEDGEMENT_BYTES,
        ),
    )
}

#[inline(always)]
fn draw_bypassed_halves(trace: &Trace, arrival: &Arrival, random: &mut Random) -> [bool; 2] {
    let settings = &trace.settings;
    if !settings.has_evidence() {
        return [false; 2];
    }
    let is_bypassed_at_site = random.draw_bool(settings.site_bypass_share)
        && settings
            .site_bypass_period_ms
            .as_ref()
            .is_none_or(|period_ms| period_ms.contains(&arrival.start_ms));
    let mut draw_half = |link| {
        random.draw_bool(settings.bypass_share)
            || is_bypassed_at_site && trace.topology.find_tap(link, arrival.start_ms) < settings.site_tap_count
    };
    [draw_half(arrival.links[CLIENT]), draw_half(arrival.links[SERVER])]
}

#[inline(always)]
fn select_address(is_ipv6: bool, ipv6_bits: u128, ipv4: Ipv4Addr) -> Address {
    Address(select_unpredictable(is_ipv6, ipv6_bits, ipv4.to_ipv6_mapped().to_bits()).to_be_bytes())
}

/// Returns an endpoint in 100.64.0.0/10 or 3fff::/20. It is a bijection of the key number, so keys never collide.
#[inline(always)]
fn create_client(seed: u64, population: &Population, index: u64, is_ipv6: bool) -> Endpoint {
    const PORT_BITS: u32 = 15;
    let key_count = population.key_numbers.end - population.key_numbers.start;
    let mut key = population.key_numbers.start + if index < key_count { index } else { index % key_count };
    for multiplier in [0x9e37_79b9_7f4a_7c15_u64, 0xbf58_476d_1ce4_e5b9] {
        key = key.wrapping_mul(multiplier).wrapping_add(seed) % (1 << KEY_BITS);
        key ^= key >> (KEY_BITS / 2);
    }
    let subscriber = key >> PORT_BITS;
    let ipv6_bits =
        u128::from(0x3fff << 48 | subscriber << 8) << 64 | u128::from(Random::new(0, subscriber).draw_bits());
    let ipv4 = Ipv4Addr::from_bits(Ipv4Addr::new(100, 64, 0, 0).to_bits() + subscriber as u32);
    Endpoint {
        address: select_address(is_ipv6, ipv6_bits, ipv4),
        port: key as u16 | 1 << PORT_BITS,
    }
}

fn prepend_unique_label<'a>(name: &[u8], bits: u64, buffer: &'a mut NameBuffer) -> &'a [u8] {
    for (index, byte) in buffer[..UNIQUE_LABEL_BYTES].iter_mut().enumerate() {
        *byte = b"0123456789abcdef"[(bits >> (index * 4)) as usize % 16];
    }
    buffer[UNIQUE_LABEL_BYTES] = b'.';
    let length = UNIQUE_LABEL_BYTES + 1 + name.len();
    buffer[UNIQUE_LABEL_BYTES + 1..length].copy_from_slice(name);
    &buffer[..length]
}
