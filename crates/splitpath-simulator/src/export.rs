//! The messages with which simulated routers export the records of a tap, as datagrams or in files.

use crate::input::{OwnedRecord, RecordGroup};
use crate::random::choose_value;
use fastrand::Rng;
use splitpath_netflow::Exporter;
use splitpath_netflow::testing::{INSPECTED_MAPPING, TestExporter};
use splitpath_record::tcp_flags::SYN;
use splitpath_record::{Endpoint, Record};
use splitpath_source::DecodeOptions;
use std::collections::BTreeMap;

/// After the last record, the routers repeat their templates for longer than any run takes.
const IDLE_BURST_COUNT: usize = 120;
const IDLE_INTERVAL_MS: u64 = 2000;
const SAMPLING_INTERVAL: u64 = 2;
/// In files, each domain repeats its templates and options this often. A quiet one would otherwise count as silent.
const TEMPLATE_INTERVAL_MS: u64 = 300_000;

/// Returns the options with which a tap decodes these messages.
pub(crate) fn create_decode_options() -> DecodeOptions {
    let mut options = DecodeOptions::default();
    let mapping = INSPECTED_MAPPING.parse().expect("the mapping is valid");
    options.exporter.field_mappings.push(mapping);
    options
}

pub(crate) struct Datagram {
    pub exporter: Exporter,
    pub content: Vec<u8>,
    pub kind: DatagramKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DatagramKind {
    Reordered,
    /// A takeover between reordered running totals is marked as a loss.
    Ordered,
    /// The only announcement of a sampling rate. A standby can start too late for it.
    Announcement,
}

/// What a router's counters state.
enum CounterEncoding {
    Deltas,
    /// It counts one of `SAMPLING_INTERVAL` packets.
    Sampled,
    /// The latest total of each flow, by its endpoints, protocol and start.
    Totals(BTreeMap<(Endpoint, Endpoint, u8, u64), RunningTotal>),
}

#[derive(Default)]
struct RunningTotal {
    end_ms: u64,
    byte_count: u64,
    packet_count: u64,
}

impl CounterEncoding {
    /// Returns what to export so that a tap decodes `record`, or `None` if these counters cannot express it.
    fn convert_record<'a>(&mut self, mut record: Record<'a>) -> Option<Record<'a>> {
        match self {
            Self::Deltas => {}
            Self::Sampled => {
                for count in [&mut record.byte_count, &mut record.packet_count] {
                    *count = count
                        .is_multiple_of(SAMPLING_INTERVAL)
                        .then_some(*count / SAMPLING_INTERVAL)?;
                }
            }
            Self::Totals(totals) => {
                let Record {
                    source,
                    destination,
                    protocol,
                    start_ms,
                    ..
                } = record;
                let create_key = |start_ms| (source, destination, protocol, start_ms);
                let is_continued = |total: &RunningTotal| total.end_ms == start_ms && record.tcp_flags & SYN == 0;
                match totals.range(create_key(0)..=create_key(start_ms)).next_back() {
                    Some((key, total)) if is_continued(total) => record.start_ms = key.3,
                    Some((key, _)) if key.3 == start_ms => return None,
                    _ => {}
                }
                let total = totals.entry(create_key(record.start_ms)).or_default();
                record.byte_count += total.byte_count;
                record.packet_count += total.packet_count;
                *total = RunningTotal {
                    end_ms: record.end_ms,
                    byte_count: record.byte_count,
                    packet_count: record.packet_count,
                };
            }
        }
        Some(record)
    }
}

struct SimulatedExporter {
    exporter: Exporter,
    encoder: TestExporter,
    counters: CounterEncoding,
}

impl SimulatedExporter {
    fn create_datagram(&mut self, encode: impl FnOnce(&mut TestExporter) -> Vec<u8>) -> Datagram {
        Datagram {
            exporter: self.exporter,
            content: encode(&mut self.encoder),
            kind: match self.counters {
                CounterEncoding::Deltas => DatagramKind::Reordered,
                _ => DatagramKind::Ordered,
            },
        }
    }
}

/// Datagrams that are sent at one time. Each receiver gets them in an order of its own.
pub(crate) struct Burst {
    pub sent_at_ms: u64,
    pub datagrams: Vec<Datagram>,
    /// The event time before which the later bursts have no on-time record.
    pub watermark_ms: u64,
}

/// Spreads `groups` over `duration_ms`. Each burst has the templates, and the first and the idle ones nothing else.
pub(crate) fn encode_bursts(random: &mut Rng, groups: &[RecordGroup], duration_ms: u64) -> Vec<Burst> {
    let delta_router_count = random.usize(1..=3);
    let mut counters = Vec::from_iter(std::iter::repeat_with(|| CounterEncoding::Deltas).take(delta_router_count));
    if random.bool() {
        counters.extend([CounterEncoding::Sampled, CounterEncoding::Totals(BTreeMap::new())]);
    }
    let has_totals = counters.len() > delta_router_count;
    let create_router = |(counters, index)| {
        let mut encoder = TestExporter::new(choose_value(random, &[9, 10, 10]), 0);
        encoder.has_totals = matches!(counters, CounterEncoding::Totals(_));
        if !has_totals {
            encoder.sequence = choose_value(random, &[0, 1000, u32::MAX - 30]);
        }
        SimulatedExporter {
            exporter: Exporter::Udp(([192, 0, 2, index], 4739).into()),
            encoder,
            counters,
        }
    };
    let mut routers = Vec::from_iter(counters.into_iter().zip(1..).map(create_router));
    let chunks = groups.chunks(choose_value(random, &[1, 1, 3]));
    let last_index = chunks.len() as u64;
    let mut watermark_ms = 0;
    let mut bursts = Vec::new();
    let mut export_ms = groups
        .iter()
        .flat_map(|group| &group.records)
        .next()
        .map_or(0, |first| first.as_record().end_ms);
    for (groups, index) in [&[][..]]
        .into_iter()
        .chain(chunks)
        .chain([&[][..]; IDLE_BURST_COUNT])
        .zip(0u64..)
    {
        let end_times_ms = groups
            .iter()
            .flat_map(|group| &group.records)
            .map(|record| record.as_record().end_ms);
        export_ms = end_times_ms.fold(
            export_ms + if groups.is_empty() { IDLE_INTERVAL_MS } else { 0 },
            u64::max,
        );
        let mut datagrams = Vec::new();
        for router in &mut routers {
            router.encoder.export_seconds = export_ms.div_ceil(1000) as u32;
            if index == 0 && matches!(router.counters, CounterEncoding::Sampled) {
                datagrams.push(Datagram {
                    kind: DatagramKind::Announcement,
                    ..router.create_datagram(|encoder| encoder.encode_sampling_interval(SAMPLING_INTERVAL as u32))
                });
            }
            datagrams.push(router.create_datagram(TestExporter::encode_record_templates));
        }
        for group in groups {
            let mut records: Vec<_> = group.records.iter().map(OwnedRecord::as_record).collect();
            for router_index in (delta_router_count..routers.len()).chain([random.usize(..delta_router_count)]) {
                let router = &mut routers[router_index];
                let mut exported = Vec::new();
                records.retain(|&record| {
                    router
                        .counters
                        .convert_record(record)
                        .map(|record| exported.push(record))
                        .is_none()
                });
                if !exported.is_empty() {
                    datagrams.push(router.create_datagram(|encoder| encoder.encode_records(&exported)));
                }
            }
            watermark_ms = group.watermark_ms;
        }
        let sent_at_ms =
            duration_ms * last_index.min(index) / last_index + index.saturating_sub(last_index) * IDLE_INTERVAL_MS;
        bursts.push(Burst {
            sent_at_ms,
            datagrams,
            watermark_ms,
        });
    }
    bursts
}

/// Returns the IPFIX messages of each of `records`, from one observation domain for each kind of counter.
pub(crate) fn encode_file_messages(records: &[Record]) -> Vec<Vec<u8>> {
    let encodings = [
        CounterEncoding::Sampled,
        CounterEncoding::Totals(BTreeMap::new()),
        CounterEncoding::Deltas,
    ];
    let create_domain = |(counters, domain)| {
        let has_totals = matches!(counters, CounterEncoding::Totals(_));
        (
            counters,
            TestExporter {
                domain,
                has_totals,
                ..TestExporter::new(10, 0)
            },
        )
    };
    let mut domains = Vec::from_iter(encodings.into_iter().zip(1..).map(create_domain));
    let mut export_ms = 0;
    let encode_messages = |record: &Record| {
        let mut messages = Vec::new();
        let is_refresh_due = record.end_ms / TEMPLATE_INTERVAL_MS > export_ms / TEMPLATE_INTERVAL_MS;
        export_ms = record.end_ms.max(export_ms);
        for (counters, encoder) in &mut domains {
            encoder.export_seconds = export_ms.div_ceil(1000) as u32;
            if is_refresh_due {
                if matches!(counters, CounterEncoding::Sampled) {
                    messages.extend(encoder.encode_sampling_interval(SAMPLING_INTERVAL as u32));
                }
                messages.extend(encoder.encode_record_templates());
            }
        }
        let message = (domains.iter_mut())
            .find_map(|(counters, encoder)| Some(encoder.encode_records(&[counters.convert_record(*record)?])));
        [messages, message.expect("deltas can express any record")].concat()
    };
    records.iter().map(encode_messages).collect()
}
