//! Templates, sequence numbers and losses.

use crate::fixture::*;
use splitpath_netflow::testing::{INSPECTED_MAPPING, TestExporter, encode_set};
use splitpath_netflow::{Collector, Exporter};
use splitpath_record::{Endpoint, Record, Role, SourceQuality};
use std::net::IpAddr;

#[test]
fn data_waits_for_its_own_exporters_template_and_the_options_after_it() {
    let mut fixture = CollectorFixture::new(9);
    let flow = build_flow(&[(1, 7)], &[]);
    fixture.send_data(256, &flow);
    fixture.send_data(300, &flow);
    (fixture.port, fixture.exporter.sequence) = (2, 0);
    fixture.send_template(256, 0, &flow);
    assert_eq!(
        (fixture.advance_clock(5000), fixture.results.records.len()),
        (NOW_MS, 0)
    );
    (fixture.port, fixture.exporter.sequence) = (1, 2);
    fixture.send_template(256, 0, &flow);
    fixture.send_options(&encode_integers(&[(1, 0), (34, 10)]));
    assert_eq!(
        (fixture.advance_clock(6000), list_bytes(&fixture.results.records)),
        (NOW_MS, vec![(70, true)])
    );
    assert_eq!(
        (
            fixture.advance_clock(1_800_000),
            fixture.results.quality.undecodable_sets
        ),
        (NOW_MS + 1_800_000, 1)
    );
}

#[test]
fn invalid_template_is_not_used_and_a_withdrawn_one_only_over_udp() {
    for (template_set, is_withdrawal) in [
        (&[1, 0, 0, 0][..], true),
        (&[0, 2, 0, 0], true),
        (&[1, 0, 0, 9, 0, 1], false),
    ] {
        for is_udp in [false, true] {
            let mut fixture = CollectorFixture::new(10);
            fixture.create_sender = if is_udp { Exporter::Udp } else { Exporter::Tcp };
            fixture.decode_flow(&[(1, 7)], &[]);
            fixture.send_set(&encode_set(2, template_set), 0);
            fixture.send_data(256, &build_flow(&[(1, 7)], &[]));
            assert_eq!(fixture.results.records.len(), usize::from(is_withdrawal && is_udp));
        }
    }
}

#[test]
fn lost_messages_are_counted_and_duplicates_are_dropped() {
    let endpoint = Endpoint {
        address: IpAddr::from([10, 0, 0, 1]).into(),
        port: 80,
    };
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
        let mut fixture = CollectorFixture::new(version);
        let record = if version == 5 {
            record
        } else {
            Record {
                role: Role::Server,
                is_bypassed: true,
                server_name: b"a.example",
                ..record
            }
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
            SourceQuality {
                sequence_gaps: 1,
                lost_messages,
                lost_records,
                ..SourceQuality::default()
            }
        );
    }
}

#[test]
fn many_senders_without_templates_do_not_evict_a_working_exporter() {
    let mut fixture = CollectorFixture::new(10);
    let flow = build_flow(&[(1, 7)], &[]);
    fixture.send_template(256, 0, &flow);
    for port in (1..600).rev() {
        (fixture.port, fixture.exporter.sequence) = (port, u32::from(port - 1) << 16);
        fixture.send_data(256, &flow);
    }
    assert_eq!(
        (fixture.results.records.len(), fixture.results.quality.undecodable_sets),
        (1, 599 - 512)
    );
}

#[test]
fn session_follows_its_sequence_to_a_new_port() {
    for version in [9, 10] {
        let mut fixture = CollectorFixture::new(version);
        fixture.decode_bytes(&[(1, 7)]);
        for (port, lost_count) in [(2, 0), (1, 0), (3, 2)] {
            (fixture.port, fixture.exporter.sequence) = (port, fixture.exporter.sequence + lost_count);
            fixture.send_data(256, &build_flow(&[(1, 8)], &[]));
        }
        assert_eq!(
            (fixture.release_bytes(), fixture.results.quality.sequence_gaps),
            (vec![(8, false); 3], 1)
        );
    }
}

#[test]
fn templates_and_boot_time_do_not_outlive_a_restart() {
    for version in [9, 10] {
        let mut fixture = CollectorFixture::new(version);
        (fixture.exporter.sequence, fixture.exporter.uptime_ms) = (900_000, 864_000_000);
        fixture.send_options(&encode_integers(&[(143, 1), (160, NOW_MS - 864_000_000)]));
        fixture.decode_bytes(&[(1, 7), (2, 1), (21, 0)]);
        (fixture.exporter.sequence, fixture.exporter.uptime_ms) = (0, 50_000);
        fixture.exporter.export_seconds += 200;
        let flow = build_flow(&[(2, 1), (1, 1500), (21, 40_000)], &[]);
        fixture.send_data(256, &flow);
        fixture.send_template(256, 0, &flow);
        fixture.send_options(&encode_integers(&[(143, 1), (160, NOW_MS + 150_000)]));
        fixture.advance_clock(200_000);
        let [Record { byte_count, end_ms, .. }] = fixture.results.records[..] else {
            panic!("expected one record")
        };
        assert_eq!((byte_count, end_ms), (1500, NOW_MS + 190_000));
    }
}

#[test]
fn growth_of_the_exporters_loss_totals_is_a_loss() {
    let mut fixture = CollectorFixture::new(10);
    fixture.exporter.sequence = 500;
    for total in [40, 40, 59] {
        fixture.exporter.export_seconds += 600;
        fixture.send_options(&encode_integers(&[(149, 0), (164, total), (165, total * 100)]));
    }
    assert_eq!(
        fixture.results.quality,
        SourceQuality {
            lost_packets: 19,
            lost_bytes: 1900,
            ..SourceQuality::default()
        }
    );
    assert_eq!(fixture.results.loss_times_ms[0], NOW_MS + 1_140_000..NOW_MS + 1_800_001);
}

/// `is_inclusive` numbers messages as softflowd does.
#[test]
fn reordering_is_no_loss_and_each_loss_has_its_size_and_times() {
    for seed in 0..400 {
        let (version, is_inclusive) = [(5, false), (9, false), (10, false), (10, true)][seed as usize % 4];
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fixture = CollectorFixture::new(version);
        fixture.exporter.sequence = [0, u32::MAX - 40, random.u32(..)][random.usize(..3)];
        if version > 5 {
            let templates = fixture.exporter.encode_record_templates();
            fixture.deliver_message(&templates);
        }
        let endpoint = Endpoint {
            address: IpAddr::from([10, 0, 0, 1]).into(),
            port: 0,
        };
        let mut deliveries = Vec::new();
        let mut lost_times_ms = Vec::new();
        let mut record_counts = [0; 2];
        for index in 0..100 {
            let start_ms = NOW_MS + index * 100 - 500;
            (fixture.exporter.export_seconds, fixture.exporter.uptime_ms) =
                ((NOW_MS / 1000 + index / 10) as u32, index as u32 / 10 * 1000);
            let record = Record {
                start_ms,
                end_ms: start_ms,
                source: endpoint,
                destination: endpoint,
                ..Record::default()
            };
            let record_count = random.usize(1..30);
            let mut message = fixture.exporter.encode_records(&vec![record; record_count]);
            if is_inclusive {
                message[8..12].copy_from_slice(&fixture.exporter.sequence.to_be_bytes());
            }
            let is_lost = seed % 8 > 3 && (20..90).contains(&index) && random.u8(..10) == 0;
            record_counts[usize::from(is_lost)] += record_count;
            lost_times_ms.extend(is_lost.then_some(start_ms));
            let delivery_count = if is_lost {
                0
            } else {
                1 + usize::from(random.u8(..10) == 0)
            };
            (0..delivery_count).for_each(|_| deliveries.push((start_ms + 500 + random.u64(..300), message.clone())));
        }
        deliveries.sort();
        for (received_ms, message) in deliveries {
            fixture.exporter.export_seconds = (received_ms / 1000) as u32;
            fixture.deliver_message(&message);
            fixture.advance_clock(received_ms - NOW_MS);
        }
        assert_eq!(fixture.release_bytes().len(), record_counts[0], "seed {seed}");
        let Results {
            quality, loss_times_ms, ..
        } = fixture.results;
        let expected = if version == 9 {
            [lost_times_ms.len(), 0]
        } else {
            [0, record_counts[1]]
        };
        assert_eq!(
            [quality.lost_messages as usize, quality.lost_records as usize],
            expected,
            "seed {seed}"
        );
        assert_eq!(quality.has_loss(), !lost_times_ms.is_empty(), "seed {seed}");
        assert!(
            lost_times_ms
                .iter()
                .all(|time_ms| loss_times_ms.iter().any(|range| range.contains(time_ms))),
            "seed {seed}"
        );
    }
}

#[test]
fn state_of_a523f5e_keeps_its_templates_options_totals_and_waiting_data() {
    let mut fixture = CollectorFixture::new(10);
    let state = include_bytes!("../../../../samples/a523f5e/exporter-state.bin");
    (fixture.collector, fixture.port, fixture.exporter.sequence) = (Collector::decode(state).unwrap(), 11_851, 4);
    // The time at which the state was recorded.
    fixture.exporter.export_seconds = 1_799_403_392;
    let build_total = |total| {
        [
            (85, total),
            (152, NOW_MS - 60_000),
            (10, 4),
            (58, 20),
            (48, 3),
            (95, 69),
        ]
    };
    fixture.send_data(256, &build_flow(&build_total(1200), &[]));
    assert_eq!(fixture.results.records[0].app_protocol, b"dns");
    // The template that is sent again has the VLAN as a key field.
    assert_eq!(fixture.decode_bytes(&build_total(1230)), [(2000, true), (300, true)]);
    fixture.send_template(300, 0, &build_flow(&[(1, 0), (48, 0)], &[]));
    // The waiting record has no time, so its interval is partial.
    assert_eq!(
        (fixture.release_bytes(), fixture.results.quality),
        (vec![(70, true)], SourceQuality::new_mark())
    );
}

#[test]
fn new_templates_replace_the_unused_ones() {
    let mut fixture = CollectorFixture::new(10);
    let flow = build_flow(&[(1, 7)], &[]);
    for id in 256..600 {
        fixture.send_template(id, 0, &flow);
        [id, 256].into_iter().for_each(|id| fixture.send_data(id, &flow));
    }
    fixture.send_data(257, &flow);
    assert_eq!(fixture.release_bytes().len(), 2 * (600 - 256));
    assert_eq!(fixture.results.quality.undecodable_sets, 1);
}

#[test]
fn constant_clock_offset_raises_an_alarm_and_a_replay_does_not() {
    for (offset_seconds, speed, expected) in [(28_800, 1, true), (-90, 1, true), (-50, 1, false), (-28_800, 60, false)]
    {
        let mut fixture = CollectorFixture::new(10);
        let mut router = TestExporter::new(10, NOW_MS.saturating_add_signed(offset_seconds * 1000));
        for _ in 0..5 {
            fixture.deliver_message(&router.encode_record_templates());
            router.export_seconds += speed;
            fixture.exporter.export_seconds += 1;
        }
        assert_eq!(fixture.has_alarm("clock"), expected, "offset {offset_seconds}");
        fixture.decode_bytes(&[(1, 7)]);
        assert!(!fixture.has_alarm("clock"));
    }
}

#[test]
fn routers_behind_one_relay_socket_have_their_own_sessions() {
    for version in [9, 10] {
        let mut fixture = CollectorFixture::new(version);
        let mut routers = [(4_000_000, 100), (700_000, 1000)].map(|(sequence, interval)| {
            let uptime_ms = sequence * 100;
            (
                TestExporter {
                    sequence,
                    uptime_ms,
                    ..TestExporter::new(version, NOW_MS)
                },
                interval,
            )
        });
        for minute in 0..5 {
            for (router, interval) in &mut routers {
                std::mem::swap(&mut fixture.exporter, router);
                if minute == 0 {
                    fixture.send_options(&encode_integers(&[(3, 0), (34, *interval)]));
                }
                let flow = [(1, 1), (153, NOW_MS + minute * 60_000)];
                assert_eq!(fixture.decode_bytes(&flow), [(*interval, true)]);
                std::mem::swap(&mut fixture.exporter, router);
                router.export_seconds += 60;
                router.uptime_ms += 60_000;
            }
        }
        assert_eq!(fixture.release_bytes(), []);
        assert_eq!(fixture.results.quality, SourceQuality::default());
        assert!(fixture.has_alarm("relay"));
    }
}

#[test]
fn port_per_datagram_hides_no_loss_and_invents_none() {
    for (indexes, expected_lost_count) in [(&[0, 1, 2, 4, 5][..], 1), (&[0, 2, 1, 3, 5, 4, 5], 0)] {
        let mut fixture = CollectorFixture::new(9);
        let messages = Vec::from_iter((0..6).map(|index| match index % 4 {
            0 => fixture.exporter.encode_record_templates(),
            _ => fixture.exporter.encode_records(&[Record {
                start_ms: NOW_MS,
                end_ms: NOW_MS,
                ..Record::default()
            }]),
        }));
        for &index in indexes {
            fixture.port += 1;
            fixture.deliver_message(&messages[index]);
        }
        assert_eq!(fixture.release_bytes().len() as u64, 4 - expected_lost_count);
        assert_eq!(fixture.results.quality.lost_messages, expected_lost_count);
    }
}

#[test]
fn relayed_ipfix_routers_with_near_sequence_numbers_mark_every_minute() {
    for sequences in [[900_000, 700_000], [700_000, 900_000], [700_000, 701_000], [100, 5000]] {
        let mut fixture = CollectorFixture::new(10);
        let mut routers = sequences.map(|sequence| TestExporter {
            sequence,
            ..TestExporter::new(10, NOW_MS)
        });
        for second in 0..600 {
            for router in &mut routers {
                std::mem::swap(&mut fixture.exporter, router);
                fixture.decode_bytes(&[(1, 7)]);
                std::mem::swap(&mut fixture.exporter, router);
                router.export_seconds += 1;
            }
            fixture.advance_clock(second * 1000);
        }
        for start_ms in (NOW_MS..NOW_MS + 600_000).step_by(60_000) {
            let mut losses = fixture.results.loss_times_ms.iter();
            assert!(
                losses.any(|time_ms| time_ms.start < start_ms + 60_000 && time_ms.end > start_ms),
                "sequences {sequences:?}, start_ms {start_ms}"
            );
        }
    }
}
