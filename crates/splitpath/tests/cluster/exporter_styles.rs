//! Simulated connections, their ground truth, and their export in the style of each vendor.

use splitpath_netflow::testing::{FieldSpecifier, TestExporter, encode_set};
use std::collections::{BTreeMap, BTreeSet};

/// 2026-01-01T01:00Z. The connections lie on both sides of it.
pub const HOUR_BOUNDARY_SECONDS: u64 = 1_767_229_200;
/// The router's interfaces towards the two links.
pub const LINK_INTERFACES: [u64; 2] = [11, 12];
const INSIDE_INTERFACE: u64 = 1;
const ACTIVE_TIMEOUT_SECONDS: u64 = 60;
/// The uptime wraps at the hour boundary.
const BOOT_MS: u64 = HOUR_BOUNDARY_SECONDS * 1000 - (1 << 32);
const SAMPLING_INTERVAL: u64 = 1000;
const REVERSE_ENTERPRISE: u32 = 29305;
const SERVER: [u64; 2] = [0xc633_6401, 443];
const NAT_ADDRESS: u64 = 0xcb00_7101;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExporterStyle {
    Softflowd,
    IosXr,
    IosXe,
    Asa,
    JuniperMx,
    JuniperSrx,
    Huawei,
    MikroTik,
    FortiGate,
    Nprobe,
    Yaf,
}

use ExporterStyle::*;

pub const EXPORTER_STYLES: [ExporterStyle; 11] = [
    Softflowd, IosXr, IosXe, Asa, JuniperMx, JuniperSrx, Huawei, MikroTik, FortiGate, Nprobe, Yaf,
];

pub struct SimulatedConnection {
    /// The address and the port.
    client: [u64; 2],
    link_index: usize,
    start_seconds: u64,
    end_seconds: u64,
    /// The bytes per second of the client and of the server.
    rates: [u64; 2],
}

pub fn generate_connections(random: &mut fastrand::Rng) -> Vec<SimulatedConnection> {
    let generate_connection = |index: u64| {
        let start_seconds = HOUR_BOUNDARY_SECONDS - 600 + random.u64(..900);
        SimulatedConnection {
            client: [0x0a00_0000 + random.u64(..8), 40_000 + index],
            link_index: random.usize(..2),
            start_seconds,
            end_seconds: start_seconds + random.u64(1..25).pow(2),
            rates: [random.u64(1..50), random.u64(1..900)].map(|rate| rate * SAMPLING_INTERVAL),
        }
    };
    (0..60).map(generate_connection).collect()
}

/// Returns the bytes by link index, direction and start of the hour in seconds.
pub fn compute_link_bytes(connections: &[SimulatedConnection]) -> BTreeMap<(usize, &'static str, u64), u64> {
    let mut totals = BTreeMap::new();
    for connection in connections {
        for seconds in connection.start_seconds..connection.end_seconds {
            for (direction, rate) in ["out", "in"].into_iter().zip(connection.rates) {
                *totals
                    .entry((connection.link_index, direction, seconds / 3600 * 3600))
                    .or_default() += rate;
            }
        }
    }
    totals
}

/// The enterprise number, id and value of each field.
type ExportedRecord = Vec<(u32, u16, u64)>;

fn build_record(fields: &[&[(u16, u64)]]) -> ExportedRecord {
    fields.concat().into_iter().map(|(id, value)| (0, id, value)).collect()
}

/// The part of a connection between two exports.
pub struct ConnectionPeriod<'a> {
    connection: &'a SimulatedConnection,
    start_seconds: u64,
    end_seconds: u64,
}

/// Returns the periods of `connections` in the order of export.
pub fn list_periods(connections: &[SimulatedConnection]) -> Vec<ConnectionPeriod<'_>> {
    let mut periods = Vec::new();
    for connection in connections {
        for start_seconds in (connection.start_seconds..connection.end_seconds).step_by(ACTIVE_TIMEOUT_SECONDS as usize)
        {
            let end_seconds = connection.end_seconds.min(start_seconds + ACTIVE_TIMEOUT_SECONDS);
            periods.push(ConnectionPeriod {
                connection,
                start_seconds,
                end_seconds,
            });
        }
    }
    periods.sort_by_key(|period| period.end_seconds);
    periods
}

impl ConnectionPeriod<'_> {
    /// Returns the records for the client's (`half` 0) or the server's packets. A two-way record belongs to half 0.
    fn build_records(&self, style: ExporterStyle, half: usize) -> Vec<ExportedRecord> {
        let SimulatedConnection {
            client,
            link_index,
            start_seconds: first_seconds,
            end_seconds,
            rates,
        } = *self.connection;
        let deltas = rates.map(|rate| rate * (self.end_seconds - self.start_seconds));
        let totals = rates.map(|rate| rate * (self.end_seconds - first_seconds));
        let delta = deltas[half];
        let sampled = deltas[half] / SAMPLING_INTERVAL;
        let is_last = self.end_seconds == end_seconds;
        let interfaces = [INSIDE_INTERFACE, LINK_INTERFACES[link_index]];
        let build_key = |client: [u64; 2]| {
            let [source, destination] = [half, 1 - half].map(|side| [client, SERVER][side]);
            [
                (8, source[0]),
                (12, destination[0]),
                (7, source[1]),
                (11, destination[1]),
                (4, 6),
                (10, interfaces[half]),
                (14, interfaces[1 - half]),
            ]
        };
        let key = build_key(client);
        let uptimes = [
            (22, self.start_seconds * 1000 - BOOT_MS),
            (21, self.end_seconds * 1000 - BOOT_MS),
        ];
        let lifetime = [
            (152, first_seconds * 1000),
            (153, self.end_seconds * 1000),
            (136, 2 + u64::from(is_last)),
        ];
        let build_event = |event, counters: [u64; 2]| {
            let times = [(152, first_seconds * 1000), (323, self.end_seconds * 1000)];
            build_record(&[
                &key,
                &times,
                &[(148, client[1]), (233, event), (231, counters[0]), (232, counters[1])],
            ])
        };
        let record = match style {
            Asa | Nprobe | Yaf if half == 1 => return Vec::new(),
            Asa if is_last => return vec![build_event(5, deltas), build_event(2, totals)],
            Asa => build_event(5, deltas),
            IosXe => {
                return [0, 1]
                    .map(|point| build_record(&[&key, &uptimes, &[(1, sampled), (48, 4), (61, point)]]))
                    .into();
            }
            Softflowd => build_record(&[&key, &uptimes, &[(1, delta)]]),
            IosXr => build_record(&[&key, &uptimes, &[(1, sampled), (302, 1)]]),
            JuniperMx => build_record(&[&key, &lifetime, &[(1, sampled)]]),
            JuniperSrx => build_record(&[&key, &lifetime, &[(1, totals[half])]]),
            Huawei => build_record(&[&key, &uptimes, &[(1, sampled), (232, 1), (61, 0)]]),
            FortiGate => build_record(&[&key, &uptimes, &[(1, delta), (23, delta)]]),
            Nprobe => [
                build_record(&[&key, &uptimes, &[(1, delta), (23, deltas[1])]]),
                vec![(35632, 118, 91)],
            ]
            .concat(),
            Yaf => [
                build_record(&[&key, &lifetime, &[(85, totals[0])]]),
                vec![(REVERSE_ENTERPRISE, 85, totals[1])],
            ]
            .concat(),
            MikroTik => {
                let [arriving, leaving] =
                    [half, 1 - half].map(|side| [key, build_key([NAT_ADDRESS, client[1] + 999])][side]);
                let translation = Vec::from_iter((225..=228).zip(leaving.map(|field| field.1)));
                build_record(&[&arriving, &translation, &uptimes, &[(1, delta), (160, BOOT_MS)]])
            }
        };
        vec![record]
    }
}

pub struct SimulatedExporter {
    style: ExporterStyle,
    version: u16,
    domains: BTreeMap<u32, TestExporter>,
    /// The domain and id of each template that has been sent.
    sent_templates: BTreeSet<(u32, u16)>,
}

impl SimulatedExporter {
    pub fn new(style: ExporterStyle, version: u16) -> Self {
        Self {
            style,
            version,
            domains: BTreeMap::new(),
            sent_templates: BTreeSet::new(),
        }
    }

    /// Returns the messages of `periods`. Templates and options are sent only once in the exporter's life.
    pub fn encode_periods(&mut self, periods: &[ConnectionPeriod]) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        for period in periods {
            let export_seconds = period.end_seconds + 15;
            if self.domains.is_empty() {
                for ((domain, records), id) in self.list_options().into_iter().zip(257..) {
                    messages.push(self.encode_records(domain, id, &records, export_seconds));
                }
            }
            let records = [0, 1].map(|half| period.build_records(self.style, half)).concat();
            messages.push(self.encode_records(0, 256, &records, export_seconds));
        }
        messages
    }

    /// Returns the domain and the records of each options template.
    fn list_options(&self) -> Vec<(u32, Vec<ExportedRecord>)> {
        let build_interface_rate = |interface| {
            build_record(&[&[
                (if self.version == 9 { 2 } else { 10 }, interface),
                (34, SAMPLING_INTERVAL),
            ]])
        };
        let system_scope = (if self.version == 9 { 1 } else { 144 }, 1);
        let build_options = |fields: &[(u16, u64)]| vec![build_record(&[&[system_scope], fields])];
        let sampling = match self.style {
            IosXr => Some((
                0,
                build_options(&[
                    (302, 1),
                    (305, SAMPLING_INTERVAL),
                    (304, 3),
                    (309, 1),
                    (310, SAMPLING_INTERVAL),
                ]),
            )),
            IosXe => Some((6, build_options(&[(48, 4), (50, SAMPLING_INTERVAL)]))),
            JuniperMx => Some((
                0,
                build_options(&[(34, SAMPLING_INTERVAL), (36, ACTIVE_TIMEOUT_SECONDS)]),
            )),
            Huawei => Some((
                0,
                LINK_INTERFACES
                    .into_iter()
                    .chain([INSIDE_INTERFACE])
                    .map(build_interface_rate)
                    .collect(),
            )),
            _ => None,
        };
        sampling
            .into_iter()
            .chain((self.style != MikroTik).then(|| (0, build_options(&[(160, BOOT_MS)]))))
            .collect()
    }

    fn encode_records(&mut self, domain: u32, id: u16, records: &[ExportedRecord], export_seconds: u64) -> Vec<u8> {
        let get_length = |id| {
            if matches!(id, 8 | 12 | 21 | 22 | 225 | 226) {
                4
            } else {
                8
            }
        };
        let create_specifier = |&(enterprise, id, _): &(u32, u16, u64)| match (self.version, enterprise) {
            (9, 35632) => (0, 57472 + id, get_length(id)),
            _ => (enterprise, id, get_length(id)),
        };
        let specifiers: Vec<FieldSpecifier> = records[0].iter().map(create_specifier).collect();
        let exporter = self.domains.entry(domain).or_insert(TestExporter {
            domain,
            ..TestExporter::new(self.version, 0)
        });
        (exporter.export_seconds, exporter.uptime_ms) =
            (export_seconds as u32, (export_seconds * 1000 - BOOT_MS) as u32);
        let mut body = Vec::new();
        if self.sent_templates.insert((domain, id)) {
            body = exporter.encode_template(id, u16::from(id > 256), &specifiers);
        }
        let encode_value =
            |&(_, id, value): &(u32, u16, u64)| value.to_be_bytes().into_iter().skip(8 - usize::from(get_length(id)));
        body.extend(encode_set(
            id,
            &Vec::from_iter(records.iter().flatten().flat_map(encode_value)),
        ));
        exporter.encode_message(&body, records.len())
    }
}
