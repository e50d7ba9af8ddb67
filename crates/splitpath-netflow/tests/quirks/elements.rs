//! The meaning of one record's elements.

use crate::fixture::*;
use splitpath_netflow::FieldMapping;
use splitpath_netflow::testing::encode_set;
use splitpath_record::{Direction, Record, Role, SourceQuality};
use std::net::IpAddr;

#[test]
fn all_time_elements_agree() {
    let to_ntp = |time_ms: u64| (time_ms / 1000 + 2_208_988_800) << 32 | (((time_ms % 1000) << 32) / 1000);
    let start_ms = NOW_MS - 9001;
    let end_ms = NOW_MS - 2003;
    for times in [
        [(152, start_ms), (153, end_ms)],
        [(154, to_ntp(start_ms)), (155, to_ntp(end_ms))],
        [(156, to_ntp(start_ms)), (157, to_ntp(end_ms))],
        [(158, 9_001_000), (159, 2_003_000)],
        [(152, start_ms), (161, 6998)],
        [(153, end_ms), (161, 6998)],
    ] {
        assert_eq!(
            [9, 10].map(|version| CollectorFixture::new(version).decode_ages(&times)),
            [[9001, 2003]; 2],
            "{times:?}"
        );
    }
    assert_eq!(
        CollectorFixture::new(10).decode_ages(&[(150, NOW_MS / 1000 - 9), (151, NOW_MS / 1000 - 2)]),
        [9000, 2000]
    );
}

#[test]
fn uptime_is_anchored_and_may_wrap() {
    let times = [(22, u64::from(u32::MAX) - 999), (21, 500)];
    let mut v9 = CollectorFixture::new(9);
    v9.exporter.uptime_ms = 2000;
    assert_eq!(v9.decode_ages(&times), [3000, 1500]);
    assert_eq!(v9.decode_ages(&[(22, 0), (21, 5)]), [2000, 1995]);
    let mut ipfix = CollectorFixture::new(10);
    assert_eq!(ipfix.decode_ages(&times), [1500, 0]);
    let mut ipfix = CollectorFixture::new(10);
    ipfix.send_options(&encode_integers(&[
        (143, 1),
        (160, NOW_MS - 2000 - (1 << 32)),
        (86, 99),
    ]));
    assert_eq!(ipfix.decode_ages(&times), [3000, 1500]);
    assert_eq!(ipfix.results.quality, SourceQuality::default());
}

#[test]
fn two_way_record_gives_each_half_that_has_traffic() {
    let mut fixture = CollectorFixture::new(10);
    let reverse_fields = [
        encode_integer(REVERSE, 1, 4, 70),
        encode_integer(6871, 16398, 1, 2),
        encode_integer(6871, 16399, 1, 9),
    ];
    let [forward, reverse] = fixture.decode_flow(&[(1, 30), (239, 2), (61, 0)], &reverse_fields)[..] else {
        panic!()
    };
    assert_eq!(
        (forward.byte_count, forward.role, forward.direction),
        (30, Role::Server, Direction::Unknown)
    );
    assert_eq!(
        (reverse.byte_count, reverse.tcp_flags, reverse.source),
        (70, 11, forward.destination)
    );
    assert_eq!(
        list_bytes(&fixture.decode_flow(&[(1, 0)], &reverse_fields)),
        [(70, false)]
    );
}

#[test]
fn deltas_are_preferred_and_never_added_to_other_counters() {
    let decode_bytes = |counters| CollectorFixture::new(10).decode_flow(counters, &[])[0].byte_count;
    assert_eq!(
        [
            &[(85, 9), (23, 8), (1, 7)][..],
            &[(85, 9), (23, 8)],
            &[(85, 9)],
            &[(85, 9), (1, 0)]
        ]
        .map(decode_bytes),
        [7, 8, 9, 0]
    );
}

#[test]
fn vendor_fields_become_normalised_evidence() {
    let mut fixture = CollectorFixture::new(10);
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
    assert_eq!(
        fixture.decode_flow(&[(1, 7)], &[encode_text(7, 1, &[b'a'; 256])])[0].server_name,
        b""
    );
    assert!(
        "sni=5"
            .parse::<FieldMapping>()
            .unwrap_err()
            .to_string()
            .contains("server_name")
    );
}

#[test]
fn unused_address_family_and_odd_lengths_are_skipped() {
    let mut fixture = CollectorFixture::new(10);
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
    let Record {
        destination,
        byte_count,
        packet_count,
        ..
    } = fixture.results.records[0];
    assert_eq!(
        (
            IpAddr::from(destination.address).to_string().as_str(),
            destination.port,
            byte_count,
            packet_count
        ),
        ("::6", 0, 7, 0)
    );
}

#[test]
fn invalid_records_are_rejected_with_their_bytes() {
    let mut fixture = CollectorFixture::new(10);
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
        SourceQuality {
            rejected_records: 4,
            rejected_bytes: 15 + (1 << 63),
            ..SourceQuality::default()
        }
    );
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
        let random = &mut fastrand::Rng::with_seed(seed);
        let mut fixture = CollectorFixture::new([5, 9, 10, 10][seed as usize % 4]);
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
            let template = fixture
                .exporter
                .encode_template(random.u16(256..258), random.u16(..4) / 3, &specifiers);
            let mut message = fixture
                .exporter
                .encode_message(&[template, encode_set(256, &values.concat().repeat(2))].concat(), 2);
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

#[test]
fn payload_bytes_are_estimates_and_yield_to_ip_bytes() {
    assert_eq!(
        CollectorFixture::new(10).decode_bytes(&[(231, 5), (232, 6)]),
        [(5, true), (6, true)]
    );
    assert_eq!(
        CollectorFixture::new(10).decode_bytes(&[(231, 5), (1, 7)]),
        [(7, false)]
    );
    assert_eq!(
        CollectorFixture::new(10).decode_bytes(&[(1, 7), (232, 1)]),
        [(7, false)],
        "Huawei"
    );
}

#[test]
fn element_23_follows_the_vendor_or_names_the_option() {
    let mut fixture = CollectorFixture::new(9);
    let counters = [(1, 100), (2, 2), (23, 9900), (24, 8)];
    assert_eq!(
        fixture.decode_bytes(&[(1, 76), (23, 76), (57590, 9)]),
        [(76, false); 2],
        "nProbe"
    );
    assert_eq!(fixture.decode_bytes(&[(1, 76), (23, 76)]), [(76, false)]);
    let fortinet_application = [encode_text(0, 95, b"\x14\0\0\x30\x44\0\0\0\0")];
    assert_eq!(
        list_bytes(&fixture.decode_flow(&counters, &fortinet_application)),
        [(100, false)]
    );
    assert!(fixture.collector.list_alarms().is_empty());
    assert_eq!(fixture.decode_bytes(&counters), [(100, true)]);
    for (mapping, expected) in [
        ("reverse_bytes=23", &[(100, false), (9900, false)][..]),
        ("ignore=23", &[(100, false)]),
    ] {
        assert!(fixture.has_alarm(mapping));
        fixture.collector.settings.options.field_mappings = vec![mapping.parse().unwrap()];
        assert_eq!(fixture.decode_bytes(&counters), expected);
    }
}

#[test]
fn element_23_beside_a_zero_element_1_is_counted_as_an_estimate() {
    let mut fixture = CollectorFixture::new(10);
    assert_eq!(
        fixture.decode_bytes(&[(1, 0), (2, 0), (23, 900), (24, 3)]),
        [(900, true)]
    );
    assert!(fixture.has_alarm("reverse_bytes=23"));
}

#[test]
fn only_host_and_common_name_tags_give_a_server_name() {
    let decode_name = |values: [&[u8]; 2]| {
        CollectorFixture::new(10).decode_flow(&[(1, 7)], &values.map(|value| encode_text(9, 12235, value)))[0]
            .server_name
    };
    assert_eq!(
        decode_name([b"\x03\0\0\x50\x34\x02", b"\x0d\0\x01\xc5\x34\x01a.test"]),
        b"a.test"
    );
    assert_eq!(
        decode_name([b"\x03\0\0\x50\x34\x01/index", b"\x03\0\0\x50\x34\x02b.test"]),
        b"b.test"
    );
    assert_eq!(
        decode_name([b"\x03\0\0\x50\x34\x03agent a.test", b"\x03\0\0\x50\x34\x02"]),
        b""
    );
}

#[test]
fn boot_time_in_the_record_and_slightly_inverted_times_are_accepted() {
    assert_eq!(
        CollectorFixture::new(10).decode_ages(&[(160, NOW_MS - 9000), (22, 1000), (21, 2000)]),
        [8000, 7000]
    );
    assert_eq!(
        CollectorFixture::new(10).decode_ages(&[(160, NOW_MS - 9000), (22, 2061), (21, 2000)]),
        [7000, 7000]
    );
    assert_eq!(
        CollectorFixture::new(10).decode_ages(&[(152, NOW_MS - 39), (153, NOW_MS - 100)]),
        [100, 100]
    );
}

#[test]
fn syn_without_ack_gives_the_client_role() {
    let decode_role =
        |flags, fields: &[TestField]| CollectorFixture::new(10).decode_flow(&[(1, 7), (6, flags)], fields)[0].role;
    assert_eq!(
        [0x02, 0xc2, 0x12, 0].map(|flags| decode_role(flags, &[])),
        [Role::Client, Role::Client, Role::Unknown, Role::Unknown]
    );
    assert_eq!(
        decode_role(0x10, &[encode_integer(6871, 14, 1, 2)]),
        Role::Client,
        "YAF's first packet"
    );
}

#[test]
fn translated_destination_replaces_the_outside_address() {
    let decode_destination = |translated_source| {
        let addresses = [
            encode_integer(0, 225, 4, translated_source),
            encode_integer(0, 226, 4, 0xc0a8_0001),
        ];
        let destination = CollectorFixture::new(10).decode_flow(&[(1, 7), (228, 8443)], &addresses)[0].destination;
        (IpAddr::from(destination.address), destination.port)
    };
    assert_eq!(decode_destination(0x0a00_0001), ([192, 168, 0, 1].into(), 8443));
    assert_eq!(decode_destination(0), ([10, 0, 0, 2].into(), 443), "FortiGate");
}

#[test]
fn fixed_fields_may_follow_variable_ones_in_every_record_of_a_set() {
    let build_fields = |length: u64| {
        let name = encode_text(35632, 188, &b"A".repeat(length as usize));
        [
            vec![name],
            build_flow(&[], &[encode_text(0, 82, b"eth0")]),
            encode_integers(&[(1, length)]),
        ]
        .concat()
    };
    let mut fixture = CollectorFixture::new(10);
    fixture.send_template(256, 0, &build_fields(0));
    fixture.send_data(256, &Vec::from_iter((0..150).flat_map(build_fields)));
    let decoded = fixture
        .results
        .records
        .iter()
        .map(|record| (record.server_name.to_vec(), record.byte_count));
    assert!(decoded.eq((0..150).map(|length| (b"a".repeat(length), length as u64))));
}
