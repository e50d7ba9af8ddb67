//! One test for each behaviour of real exporters, on messages built here.

use splitpath_netflow::testing::{FieldSpecifier, INSPECTED_MAPPING, TestExporter, encode_set};
use splitpath_netflow::{Collector, Defect, Exporter, FieldMapping, Observation, Output, RecordOutput};
use splitpath_record::time::{MAX_TIME_MS, MIN_TIME_MS};
use splitpath_record::{Direction, Endpoint, Record, Role, SourceQuality};
use std::net::{IpAddr, SocketAddr};

const NOW_MS: u64 = 1_800_000_000_000;
const REVERSE: u32 = 29305;

type Field = (FieldSpecifier, Vec<u8>);

fn encode_integer(enterprise: u32, id: u16, length: u16, value: u64) -> Field {
    ((enterprise, id, length), u128::from(value).to_be_bytes()[16 - usize::from(length)..].to_vec())
}

/// Returns standard elements of 8 bytes each.
fn encode_integers(values: &[(u16, u64)]) -> Vec<Field> {
    values.iter().map(|&(id, value)| encode_integer(0, id, 8, value)).collect()
}

fn encode_text(enterprise: u32, id: u16, text: &[u8]) -> Field {
    ((enterprise, id, u16::MAX), [&[255], &(text.len() as u16).to_be_bytes()[..], text].concat())
}

/// Returns the fields of one TCP flow key, then `integers` and `other_fields`.
fn build_flow(integers: &[(u16, u64)], other_fields: &[Field]) -> Vec<Field> {
    let key = [(8, 4, 0x0a00_0001), (12, 4, 0x0a00_0002), (7, 2, 50_000), (11, 2, 443), (4, 1, 6)];
    [&key.map(|(id, length, value)| encode_integer(0, id, length, value))[..], &encode_integers(integers), other_fields]
        .concat()
}

#[derive(Default)]
struct Results {
    records: Vec<Record<'static>>,
    quality: SourceQuality,
}

impl RecordOutput for Results {
    fn emit_records(&mut self, records: &[Record], _observations: &[Observation]) {
        for record in records {
            assert!(MIN_TIME_MS <= record.start_ms && record.start_ms <= record.end_ms && record.end_ms < MAX_TIME_MS);
            assert!(i64::try_from(record.byte_count).is_ok());
            let [app_protocol, server_name, content_type] =
                [record.app_protocol, record.server_name, record.content_type].map(|value| &*value.to_vec().leak());
            self.records.push(Record { app_protocol, server_name, content_type, ..*record });
        }
    }
}

impl Output for Results {
    fn report_defect(&mut self, defect: &Defect) {
        self.quality += defect.to_quality();
    }
}

struct Fixture {
    exporter: TestExporter,
    port: u16,
    collector: Collector,
    results: Results,
}

impl Fixture {
    fn new(version: u16) -> Self {
        Self {
            exporter: TestExporter::new(version, NOW_MS),
            port: 1,
            collector: Collector::default(),
            results: Results::default(),
        }
    }

    fn deliver_message(&mut self, message: &[u8]) {
        let exporter = Exporter::Udp(SocketAddr::from(([127, 0, 0, 1], self.port)));
        self.collector.decode_message(
            exporter,
            message,
            u64::from(self.exporter.export_seconds) * 1000,
            &mut self.results,
        );
    }

    /// Every test also shows that the state survives a restart after each message.
    fn send_set(&mut self, set: &[u8], record_count: usize) {
        let message = self.exporter.encode_message(set, record_count);
        self.deliver_message(&message);
        self.collector = Collector::decode(&self.collector.encode()).unwrap();
    }

    fn send_template(&mut self, id: u16, scope_count: u16, fields: &[Field]) {
        let specifiers: Vec<_> = fields.iter().map(|field| field.0).collect();
        self.send_set(&self.exporter.encode_template(id, scope_count, &specifiers), 0);
    }

    fn send_data(&mut self, id: u16, fields: &[Field]) {
        let content: Vec<u8> = fields.iter().flat_map(|field| field.1.clone()).chain([0xab; 2]).collect();
        self.send_set(&encode_set(id, &content), 1);
    }

    fn send_options(&mut self, fields: &[Field]) {
        self.send_template(257, 1, fields);
        self.send_data(257, fields);
    }

    fn decode_flow(&mut self, integers: &[(u16, u64)], other_fields: &[Field]) -> Vec<Record<'static>> {
        let fields = build_flow(integers, other_fields);
        self.send_template(256, 0, &fields);
        self.send_data(256, &fields);
        std::mem::take(&mut self.results.records)
    }

    fn advance_clock(&mut self, elapsed_ms: u64) -> u64 {
        self.collector.expire_pending_sets(NOW_MS + elapsed_ms, &mut self.results)
    }

    /// Returns how long before the export the flow started and ended.
    fn decode_ages(&mut self, times: &[(u16, u64)]) -> [u64; 2] {
        let record = self.decode_flow(times, &encode_integers(&[(1, 1)]))[0];
        [NOW_MS - record.start_ms, NOW_MS - record.end_ms]
    }
}

fn list_bytes(records: &[Record]) -> Vec<(u64, bool)> {
    records.iter().map(|record| (record.byte_count, record.is_estimate)).collect()
}

#[test]
fn all_time_elements_agree() {
    let to_ntp = |time_ms: u64| (time_ms / 1000 + 2_208_988_800) << 32 | (((time_ms % 1000) << 32) / 1000);
    let (start_ms, end_ms) = (NOW_MS - 9001, NOW_MS - 2003);
    for times in [
        [(152, start_ms), (153, end_ms)],
        [(154, to_ntp(start_ms)), (155, to_ntp(end_ms))],
        [(156, to_ntp(start_ms)), (157, to_ntp(end_ms))],
        [(158, 9_001_000), (159, 2_003_000)],
        [(152, start_ms), (161, 6998)],
        [(153, end_ms), (161, 6998)],
    ] {
        assert_eq!([9, 10].map(|version| Fixture::new(version).decode_ages(&times)), [[9001, 2003]; 2], "{times:?}");
    }
    assert_eq!(Fixture::new(10).decode_ages(&[(150, NOW_MS / 1000 - 9), (151, NOW_MS / 1000 - 2)]), [9000, 2000]);
}

#[test]
fn uptime_is_anchored_and_may_wrap() {
    let times = [(22, u64::from(u32::MAX) - 999), (21, 500)];
    let mut v9 = Fixture::new(9);
    v9.exporter.uptime_ms = 2000;
    assert_eq!(v9.decode_ages(&times), [3000, 1500]);
    assert_eq!(v9.decode_ages(&[(22, 0), (21, 5)]), [2000, 1995]);
    let mut ipfix = Fixture::new(10);
    assert_eq!(ipfix.decode_ages(&times), [1500, 0]);
    let mut ipfix = Fixture::new(10);
    ipfix.send_options(&encode_integers(&[(143, 1), (160, NOW_MS - 2000 - (1 << 32)), (86, 99)]));
    assert_eq!(ipfix.decode_ages(&times), [3000, 1500]);
    assert_eq!(ipfix.results.quality, SourceQuality::default());
}

#[test]
fn two_way_record_gives_each_half_that_has_traffic() {
    let mut fixture = Fixture::new(10);
    let reverse_fields =
        [encode_integer(REVERSE, 1, 4, 70), encode_integer(6871, 16398, 1, 2), encode_integer(6871, 16399, 1, 9)];
    let [forward, reverse] = fixture.decode_flow(&[(1, 30), (239, 2), (61, 0)], &reverse_fields)[..] else { panic!() };
    assert_eq!((forward.byte_count, forward.role, forward.direction), (30, Role::Server, Direction::Unknown));
    assert_eq!((reverse.byte_count, reverse.tcp_flags, reverse.source), (70, 11, forward.destination));
    assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 0)], &reverse_fields)), [(70, false)]);
}

#[test]
fn deltas_are_preferred_and_never_added_to_other_counters() {
    let decode_bytes = |counters| Fixture::new(10).decode_flow(counters, &[])[0].byte_count;
    assert_eq!(
        [&[(85, 9), (23, 8), (1, 7)][..], &[(85, 9), (23, 8)], &[(85, 9)], &[(85, 9), (1, 0)]].map(decode_bytes),
        [7, 8, 9, 0]
    );
}

#[test]
fn running_totals_become_deltas() {
    for counter_id in [1, 85] {
        let mut fixture = Fixture::new(10);
        fixture.collector.settings.options.has_running_totals = counter_id == 1;
        let mut decode_interim = |start_ms, end_ms, total| {
            let record = fixture
                .decode_flow(&[(counter_id, total), (6, 10), (152, NOW_MS + start_ms), (153, NOW_MS + end_ms)], &[])[0];
            (record.start_ms - NOW_MS, record.byte_count, record.tcp_flags)
        };
        assert_eq!(decode_interim(0, 60_000, 100), (0, 100, 10));
        assert_eq!(decode_interim(0, 180_000, 400), (60_000, 300, 8));
        assert_eq!(decode_interim(0, 120_000, 250).1, 0, "a reordered record");
        assert_eq!(decode_interim(0, 190_000, 410).1, 10);
        assert_eq!(decode_interim(200_000, 201_000, 500), (200_000, 500, 10), "a new connection");
    }
}

#[test]
fn running_total_without_its_predecessor_is_an_estimate() {
    let mut fixture = Fixture::new(10);
    let mut decode_total = |total| fixture.decode_flow(&[(85, total), (152, NOW_MS - 5000), (153, NOW_MS)], &[]);
    assert_eq!(list_bytes(&[decode_total(5), decode_total(7)].concat()), [(5, false), (2, false)]);
    for _ in 0..2 {
        fixture.exporter.export_seconds += 3 * 3600;
        fixture.send_set(&[], 0);
    }
    assert_eq!(list_bytes(&fixture.decode_flow(&[(85, 9), (152, NOW_MS - 5000), (153, NOW_MS)], &[])), [(9, true)]);
}

#[test]
fn interim_records_lose_a_repeated_syn_and_start() {
    let mut fixture = Fixture::new(9);
    let mut decode_interim = |start_ms, end_ms, flags, reason| {
        let record = fixture
            .decode_flow(&[(1, 5), (6, flags), (136, reason), (152, NOW_MS + start_ms), (153, NOW_MS + end_ms)], &[])
            [0];
        (record.start_ms - NOW_MS, record.tcp_flags, record.byte_count)
    };
    assert_eq!(decode_interim(0, 60_000, 10, 2), (0, 10, 5));
    assert_eq!(decode_interim(0, 120_000, 10, 0), (60_000, 8, 5));
    assert_eq!(decode_interim(120_050, 130_000, 11, 3), (120_050, 9, 5));
    assert_eq!(decode_interim(131_000, 132_000, 11, 3), (131_000, 11, 5), "port reuse");
}

#[test]
fn data_waits_for_its_own_exporters_template_and_the_options_after_it() {
    let (mut fixture, flow) = (Fixture::new(9), build_flow(&[(1, 7)], &[]));
    fixture.send_data(256, &flow);
    fixture.send_data(300, &flow);
    (fixture.port, fixture.exporter.sequence) = (2, 0);
    fixture.send_template(256, 0, &flow);
    assert_eq!((fixture.advance_clock(5000), fixture.results.records.len()), (NOW_MS, 0));
    (fixture.port, fixture.exporter.sequence) = (1, 2);
    fixture.send_template(256, 0, &flow);
    fixture.send_options(&encode_integers(&[(1, 0), (34, 10)]));
    assert_eq!((fixture.advance_clock(6000), list_bytes(&fixture.results.records)), (NOW_MS, vec![(70, true)]));
    assert_eq!((fixture.advance_clock(1_800_000), fixture.results.quality.undecodable_sets), (NOW_MS + 1_800_000, 1));
}

#[test]
fn withdrawn_or_invalid_template_is_not_used() {
    for template_set in [&[1, 0, 0, 0][..], &[0, 2, 0, 0], &[1, 0, 0, 9, 0, 1]] {
        let mut fixture = Fixture::new(10);
        fixture.decode_flow(&[(1, 7)], &[]);
        fixture.send_set(&encode_set(2, template_set), 0);
        fixture.send_data(256, &build_flow(&[(1, 7)], &[]));
        assert!(fixture.results.records.is_empty());
    }
}

#[test]
fn sampled_records_are_scaled_and_marked() {
    for (options, expected) in [
        (&[(143, 1), (305, 1), (306, 9)][..], (70, true)),
        (&[(143, 1), (305, 1), (306, 0)], (7, false)),
        (&[(143, 1), (34, 1000)], (7000, true)),
        (&[(143, 1), (309, 2), (310, 6)], (21, true)),
    ] {
        let mut fixture = Fixture::new(10);
        fixture.send_options(&encode_integers(options));
        assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 7)], &[])), [expected]);
        assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 7), (34, 2)], &[])), [(14, true)]);
        fixture.collector.settings.options.sampling_interval = 1.try_into().ok();
        assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 7)], &[])), [(7, false)]);
    }
}

#[test]
fn record_waits_for_its_sampler_and_is_never_exact_without_it() {
    let mut fixture = Fixture::new(9);
    assert_eq!([0, 3, 4].map(|sampler| fixture.decode_flow(&[(1, 7), (48, sampler)], &[]).len()), [1, 0, 0]);
    fixture.send_options(&encode_integers(&[(1, 0), (48, 3), (50, 100)]));
    fixture.advance_clock(1000);
    assert_eq!(list_bytes(&fixture.results.records), [(700, true)]);
    fixture.advance_clock(1_800_000);
    assert_eq!(list_bytes(&fixture.results.records), [(700, true), (7, true)]);
}

#[test]
fn sampling_template_without_a_record_delays_briefly_and_marks_estimates() {
    let mut fixture = Fixture::new(9);
    fixture.send_template(257, 1, &encode_integers(&[(1, 0), (34, 0)]));
    assert!(fixture.decode_flow(&[(1, 7)], &[]).is_empty());
    assert_eq!(fixture.advance_clock(10_000), NOW_MS + 10_000);
    assert_eq!(list_bytes(&fixture.decode_flow(&[(1, 8)], &[])), [(7, true), (8, true)]);
}

#[test]
fn lost_messages_are_counted_and_duplicates_are_dropped() {
    let endpoint = Endpoint { address: IpAddr::from([10, 0, 0, 1]).into(), port: 80 };
    let record = Record {
        start_ms: NOW_MS - 50,
        end_ms: NOW_MS - 9,
        protocol: 6,
        source: endpoint,
        destination: endpoint,
        byte_count: 3,
        ..Record::default()
    };
    for version in [5, 9, 10] {
        let mut fixture = Fixture::new(version);
        let record = if version == 5 {
            record
        } else {
            Record { role: Role::Server, is_bypassed: true, server_name: b"a.example", ..record }
        };
        fixture.collector.settings.options.field_mappings = vec![INSPECTED_MAPPING.parse().unwrap()];
        fixture.exporter.sequence = u32::MAX - 1;
        if version > 5 {
            let templates = fixture.exporter.encode_record_templates();
            fixture.deliver_message(&templates);
        }
        for delivery_count in [1, 2, 1, 0, 1, 1] {
            let message = fixture.exporter.encode_records(&[record; 3]);
            (0..delivery_count).for_each(|_| fixture.deliver_message(&message));
        }
        assert_eq!(fixture.results.records, [record; 15]);
        fixture.advance_clock(2000);
        let [lost_messages, lost_records] = if version == 9 { [1, 0] } else { [0, 3] };
        assert_eq!(
            fixture.results.quality,
            SourceQuality { sequence_gaps: 1, lost_messages, lost_records, ..SourceQuality::default() }
        );
    }
}

#[test]
fn vendor_fields_become_normalised_evidence() {
    let mut fixture = Fixture::new(10);
    fixture.send_options(&[encode_integer(0, 95, 4, 0x0d00_01c5), encode_text(0, 96, b"SSL\0\0")]);
    let fields = [
        encode_integer(0, 95, 4, 0x0d00_01c5),
        encode_text(9, 12235, b"\x03\0\0\x50\x34\x02A.Example.:443"),
        encode_text(0, 293, &[7; 300]),
    ];
    let record = fixture.decode_flow(&[(1, 7)], &fields)[0];
    assert_eq!([record.app_protocol, record.server_name], [&b"tls"[..], b"a.example"]);

    let mappings =
        ["server_name=7.1", "ignore=35632.188", "direction=61"].map(|text| text.parse::<FieldMapping>().unwrap());
    fixture.collector.settings.options.field_mappings =
        mappings.map(|mapping| mapping.to_string().parse().unwrap()).into();
    let fields = [
        encode_text(35632, 188, b"ignored"),
        encode_text(35632, 187, b""),
        encode_text(7, 1, b"B.test"),
        encode_text(35632, 184, b"Video/MP4"),
    ];
    let record = fixture.decode_flow(&[(1, 7), (61, 1)], &fields)[0];
    assert_eq!(
        (record.server_name, record.content_type, record.direction),
        (&b"b.test"[..], &b"video/mp4"[..], Direction::Out)
    );
    assert_eq!(fixture.decode_flow(&[(1, 7)], &[encode_text(7, 1, &[b'a'; 256])])[0].server_name, b"");
    assert!("sni=5".parse::<FieldMapping>().unwrap_err().to_string().contains("server_name"));
}

#[test]
fn unused_address_family_and_odd_lengths_are_skipped() {
    let mut fixture = Fixture::new(10);
    let fields = [
        (8, 4, 0),
        (27, 16, 5),
        (12, 4, 0),
        (28, 16, 6),
        (4, 1, 58),
        (11, 2, 2048),
        (1, 3, 7),
        (2, 12, 1),
        (210, 0, 0),
    ];
    let fields = fields.map(|(id, length, value)| encode_integer(0, id, length, value));
    fixture.send_template(256, 0, &fields);
    fixture.send_data(256, &fields);
    let Record { destination, byte_count, packet_count, .. } = fixture.results.records[0];
    assert_eq!(
        (IpAddr::from(destination.address).to_string().as_str(), destination.port, byte_count, packet_count),
        ("::6", 0, 7, 0)
    );
}

#[test]
fn invalid_records_are_rejected_with_their_bytes() {
    let mut fixture = Fixture::new(10);
    for fields in [
        &[(1, 7), (152, 5), (153, 6)][..],
        &[(1, 8), (152, NOW_MS), (153, NOW_MS - 60_001)],
        &[(1, 1 << 63)],
        &[(2, 1)],
    ] {
        assert!(fixture.decode_flow(fields, &[]).is_empty());
    }
    assert_eq!(
        fixture.results.quality,
        SourceQuality { rejected_records: 4, rejected_bytes: 15 + (1 << 63), ..SourceQuality::default() }
    );
}

#[test]
fn many_senders_without_templates_do_not_evict_a_working_exporter() {
    let (mut fixture, flow) = (Fixture::new(10), build_flow(&[(1, 7)], &[]));
    fixture.send_template(256, 0, &flow);
    for port in (1..600).rev() {
        (fixture.port, fixture.exporter.sequence) = (port, u32::from(port - 1) << 16);
        fixture.send_data(256, &flow);
    }
    assert_eq!((fixture.results.records.len(), fixture.results.quality.undecodable_sets), (1, 599 - 512));
}

/// `SPLITPATH_FUZZ_SEEDS` extends this to a long run.
#[test]
fn mutated_messages_give_only_valid_records() {
    let seed_count = std::env::var("SPLITPATH_FUZZ_SEEDS").map_or(3000, |count| count.parse().unwrap());
    let ids = [
        1, 2, 6, 10, 21, 22, 23, 34, 48, 85, 86, 95, 136, 150, 151, 152, 153, 156, 157, 158, 160, 161, 239, 305, 306,
        310,
    ];
    for seed in 0..seed_count {
        let (random, mut fixture) =
            (&mut fastrand::Rng::with_seed(seed), Fixture::new([5, 9, 10, 10][seed as usize % 4]));
        fixture.collector.settings.options.has_running_totals = random.bool();
        for _ in 0..20 {
            let mut draw_integer = |_| {
                (
                    ids[random.usize(..ids.len())],
                    [0, 2, NOW_MS, NOW_MS / 1000, u64::MAX, random.u64(..)][random.usize(..6)],
                )
            };
            let integers: Vec<_> = (0..seed % 7).map(&mut draw_integer).chain([(85, 9)]).collect();
            let (specifiers, values): (Vec<_>, Vec<_>) =
                build_flow(&integers, &[encode_text(9, 12235, b"")]).into_iter().unzip();
            let template = fixture.exporter.encode_template(random.u16(256..258), random.u16(..4) / 3, &specifiers);
            let mut message =
                fixture.exporter.encode_message(&[template, encode_set(256, &values.concat().repeat(2))].concat(), 2);
            for _ in 0..random.usize(..3) {
                let index = random.usize(..message.len());
                message[index] = [0, 255, random.u8(..)][random.usize(..3)];
            }
            message.truncate(random.usize(..message.len() * 10));
            fixture.deliver_message(&message);
        }
        assert_eq!(fixture.advance_clock(1_800_000), NOW_MS + 1_800_000, "seed {seed}");
    }
}
