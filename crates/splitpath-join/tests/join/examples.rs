//! Cases with known totals, and sizes that random records do not reach.

use crate::harness::{
    END_MS, HASH_SEED, HOUR_BOUNDARY_MS, POLICY, START_MS, TestRecord, build_blocks, create_joiner, create_policy,
    fetch_input, join_records, process_records,
};
use crate::strategies::parse_endpoint;
use splitpath_join::reference_model::compute_totals;
use splitpath_join::{Joiner, KeyFilter, Scatter, SlicePolicy};
use splitpath_record::protocol::{TCP, UDP};
use splitpath_record::tcp_flags::PSH;
use splitpath_record::{Endpoint, PARTITION_COUNT, Record};
use splitpath_report::Totals;
use std::collections::BTreeMap;

/// Returns a client half of 100 bytes that names `a.test`, and a server half of 1,000 bytes.
fn create_halves(start_ms: u64, duration_ms: u64) -> [TestRecord<'static>; 2] {
    let [client, server] = ["10.0.0.9:50000", "10.0.0.1:443"].map(parse_endpoint);
    let record = Record {
        start_ms,
        end_ms: start_ms + duration_ms,
        protocol: UDP,
        ..Record::default()
    };
    [
        (
            0,
            Record {
                source: client,
                destination: server,
                byte_count: 100,
                server_name: b"a.test",
                ..record
            },
        ),
        (
            1,
            Record {
                source: server,
                destination: client,
                byte_count: 1000,
                ..record
            },
        ),
    ]
}

/// Returns the hour, label, bytes and flows of each row.
fn get_rows(totals: &Totals) -> Vec<(u64, &str, i128, i128)> {
    let mut rows = BTreeMap::<_, (i128, i128)>::new();
    for (key, class, counters) in totals.iter_traffic() {
        let row = rows
            .entry((key.interval.hour_start_ms(), class.label.as_str()))
            .or_default();
        *row = (row.0 + counters.bytes, row.1 + counters.flows);
    }
    rows.into_iter()
        .map(|((hour_ms, label), (bytes, flows))| (hour_ms, label, bytes, flows))
        .collect()
}

#[test]
fn late_join_relabels_its_own_hour_only() {
    let [earlier_hour, _] = create_halves(HOUR_BOUNDARY_MS - 50_000, 50_000);
    let [same_hour, _] = create_halves(HOUR_BOUNDARY_MS, 400_000);
    let [_, reply] = create_halves(HOUR_BOUNDARY_MS + 400_000, 0);
    let expected = [
        (START_MS, "unclassified-one-sided", 100, 1),
        (HOUR_BOUNDARY_MS, "web", 1100, 0),
    ];
    assert_eq!(get_rows(&join_records(&[earlier_hour, same_hour, reply])), expected);
}

#[test]
fn server_name_separates_tcp_connections_only_without_flags() {
    for (tcp_flags, expected_flow_count) in [([0, 0], 2), ([PSH, 0], 1), ([0, PSH], 1)] {
        let mut connections = [create_halves(START_MS, 1000), create_halves(START_MS + 200_000, 1000)];
        connections[1][0].1.server_name = b"b.test";
        for (halves, tcp_flags) in connections.iter_mut().zip(tcp_flags) {
            *halves = halves.map(|(tap, half)| {
                (
                    tap,
                    Record {
                        protocol: TCP,
                        tcp_flags,
                        ..half
                    },
                )
            });
        }
        let totals = join_records(connections.as_flattened());
        assert_eq!(
            get_rows(&totals).iter().map(|row| row.3).sum::<i128>(),
            expected_flow_count
        );
    }
}

#[test]
fn sums_exceed_64_bits() {
    let halves = create_halves(START_MS, 60_000).map(|(tap, half)| {
        (
            tap,
            Record {
                byte_count: i64::MAX as u64,
                ..half
            },
        )
    });
    assert_eq!(
        get_rows(&join_records(&halves.repeat(5))),
        [(START_MS, "web", 10 * i128::from(i64::MAX), 1)]
    );
}

#[test]
fn flow_keeps_its_label_through_a_policy_change_and_a_checkpoint() {
    let shedding_policy = SlicePolicy {
        is_shed: true,
        ..POLICY.clone()
    };
    let old_policy = create_policy("[[rule]]\nlabel = 'old'");
    for (first_policy, second_policy, expected_label) in [
        (&old_policy, &*POLICY, "old"),
        (&shedding_policy, &POLICY, "unclassified-overload"),
        (&POLICY, &shedding_policy, "web"),
    ] {
        let mut first_joiner = create_joiner(START_MS);
        process_records(&mut first_joiner, &create_halves(START_MS, 5000), first_policy);
        first_joiner.advance_to(START_MS + 300_000, first_policy).unwrap();
        let mut second_joiner = create_joiner(first_joiner.time_ms());
        first_joiner
            .start_checkpoint()
            .map(Result::unwrap)
            .for_each(|(_, part)| second_joiner.restore(&part).unwrap());
        process_records(&mut second_joiner, &create_halves(START_MS + 400_000, 0), second_policy);
        second_joiner.advance_to(END_MS, second_policy).unwrap();
        assert_eq!(
            get_rows(&first_joiner.take_totals()),
            [(START_MS, expected_label, 1100, 1)]
        );
        assert_eq!(
            get_rows(&second_joiner.take_totals()),
            [(START_MS, expected_label, 1100, 0)]
        );
    }
}

#[test]
fn block_with_more_names_than_a_frame_holds() {
    let flow_count = 70_000;
    let names: Vec<String> = (0..flow_count)
        .map(|index| format!("{index}.{}.test", ["a", "c"][index % 2]))
        .collect();
    let mut records = Vec::new();
    for (name, index) in names.iter().zip(0u32..) {
        let [(_, request), (_, reply)] = create_halves(START_MS, 0);
        let client = Endpoint {
            address: std::net::IpAddr::from(index.to_be_bytes()).into(),
            ..request.source
        };
        records.push((
            0,
            Record {
                source: client,
                server_name: name.as_bytes(),
                ..request
            },
        ));
        records.push((
            0,
            Record {
                destination: client,
                ..reply
            },
        ));
    }
    let expected = ["download", "web"].map(|label| (START_MS, label, 550 * flow_count as i128, flow_count as i128 / 2));
    assert_eq!(get_rows(&join_records(&records)), expected);
}

#[test]
fn input_of_a_hot_key_does_not_grow_with_its_records() {
    let names: Vec<_> = (0..60_000).map(|index| format!("{index:0>200}.c.test")).collect();
    let mut records = Vec::new();
    for (name, start_ms) in names.iter().zip(START_MS + 7..) {
        let [(tap, request), reply] = create_halves(start_ms, 1 + start_ms % 900);
        records.extend([
            (
                tap,
                Record {
                    server_name: name.as_bytes(),
                    ..request
                },
            ),
            reply,
        ]);
    }
    let mut joiner = create_joiner(START_MS);
    let input = fetch_input(
        &joiner,
        &Vec::from_iter(build_blocks(&records, 20_000)),
        usize::MAX,
        512,
        None,
    );
    assert!(
        input.memory_bytes() < 10_000,
        "the input has {} bytes",
        input.memory_bytes()
    );
    joiner.process_input(input, END_MS, &POLICY).unwrap();
    assert_eq!(
        joiner.take_totals(),
        compute_totals(&records, &Default::default(), &POLICY.rules)
    );
}

#[test]
fn selected_keys_are_joined_as_if_no_other_key_existed() {
    let create_flows = |ports: std::ops::Range<u16>, start_ms| -> Vec<_> {
        let create_flow = |port| {
            let mut halves = create_halves(start_ms, 5000);
            (halves[0].1.source.port, halves[1].1.destination.port) = (port, port);
            halves
        };
        ports.flat_map(create_flow).collect()
    };
    let [mut expected, mut actual] = [1000..1010, 1000..3000].map(|ports| {
        let mut joiner = create_joiner(START_MS);
        let records = [START_MS, START_MS + 60_000].map(|start_ms| create_flows(ports.clone(), start_ms));
        process_records(&mut joiner, &records.concat(), &POLICY);
        joiner.take_totals();
        joiner
    });
    let keys = std::sync::Arc::new(expected.iter_keys().collect::<KeyFilter>());
    actual.retain_keys(|hash| keys.contains(hash)).unwrap();
    assert_eq!(
        (actual.live_flow_count(), actual.memory_bytes()),
        (10, expected.memory_bytes())
    );

    let later_ms = START_MS + 120_000;
    process_records(&mut expected, &create_flows(1000..1010, later_ms), &POLICY);
    let mut scatter = Scatter::with_keys(HASH_SEED, Some(keys));
    for (tap, block) in &build_blocks(&create_flows(1000..3000, later_ms), usize::MAX)[&later_ms] {
        scatter.add_block(*tap, block).unwrap();
    }
    actual
        .process_slices(
            [(later_ms, scatter.finish().unwrap().extract(actual.partitions()))].into(),
            &POLICY,
        )
        .unwrap();
    [&mut expected, &mut actual]
        .into_iter()
        .for_each(|joiner| joiner.advance_to(END_MS, &POLICY).unwrap());
    assert_eq!(actual.take_totals(), expected.take_totals());
}

#[test]
fn clock_offsets_are_estimated_apart_from_the_reply_delay() {
    let offsets_ms = [0, -9000, 0, 2500, 0];
    let mut records = Vec::new();
    for index in 0..2000u16 {
        let taps = [index % 5, index / 5 % 5];
        let delays_ms = [0, 300 + i64::from(index % 41)];
        for (side, (_, mut half)) in create_halves(START_MS + 15_000, 0).into_iter().enumerate() {
            half.start_ms = half
                .start_ms
                .strict_add_signed(offsets_ms[usize::from(taps[side])] + delays_ms[side]);
            half.end_ms = half.start_ms;
            [&mut half.source, &mut half.destination][side].port += index;
            records.push((taps[side], half));
        }
    }
    let mut joiner = create_joiner(START_MS);
    process_records(&mut joiner, &records, &POLICY);
    joiner.advance_to(END_MS, &POLICY).unwrap();
    let estimates = joiner.clock_samples().estimate_offsets();
    assert_eq!(estimates.len(), offsets_ms.len());
    for (estimate, expected_ms) in estimates.iter().zip(offsets_ms) {
        assert!(
            estimate.offset_ms.abs_diff(expected_ms) <= 20,
            "{estimate:?}, expected {expected_ms} ms"
        );
        assert_eq!(
            estimate.exceeds_warning_threshold(&Default::default()),
            expected_ms == -9000
        );
    }
}

#[test]
fn restored_joiner_keeps_only_the_input_of_its_own_partitions() {
    let names: Vec<_> = (0..8000).map(|index| format!("host-{index}.a.test")).collect();
    let mut records = Vec::new();
    for (name, port) in names.iter().zip(10_000..) {
        let [(tap, request), _] = create_halves(START_MS, 0);
        let source = Endpoint { port, ..request.source };
        records.push((
            tap,
            Record {
                source,
                server_name: name.as_bytes(),
                ..request
            },
        ));
    }
    let mut owner = create_joiner(START_MS);
    process_records(&mut owner, &records, &POLICY);
    let mut restored = Joiner::new(
        Default::default(),
        HASH_SEED,
        (0..PARTITION_COUNT / 16).into(),
        owner.time_ms(),
    );
    owner
        .start_checkpoint()
        .map(Result::unwrap)
        .for_each(|(_, part)| restored.restore(&part).unwrap());
    assert!((owner.memory_bytes() / 20..owner.memory_bytes() / 12).contains(&restored.memory_bytes()));
}

#[test]
fn classes_of_earlier_rules_are_dropped_unless_a_live_flow_has_them() {
    let format_label = |index| format!("{index:0>100}");
    let mut joiner = create_joiner(START_MS);
    for index in 0..50 {
        let policy = create_policy(&format!("rule = [{{ label = '{}' }}]", format_label(index)));
        let start_ms = START_MS + index * 60_000;
        let [client, server] = create_halves(start_ms, 59_000);
        // A flow of its own adds each class to the table. The long flow starts under the second rule set.
        let protocol = 100 + index as u8;
        let short_flow = create_halves(start_ms, 0).map(|(tap, record)| (tap, Record { protocol, ..record }));
        let records = [short_flow[0], short_flow[1], client, server];
        process_records(&mut joiner, &records[..if index == 0 { 2 } else { 4 }], &policy);
        joiner.advance_to(start_ms + 60_000, &policy).unwrap();
    }
    let checkpoint_bytes: usize = joiner
        .start_checkpoint()
        .map(Result::unwrap)
        .map(|(_, part)| part.len())
        .sum();
    assert!(checkpoint_bytes < 6000, "{checkpoint_bytes}");
    let totals = joiner.take_totals();
    let labels = Vec::from_iter((0..50).map(format_label));
    let expected = labels.iter().enumerate().map(|(index, label)| match index {
        1 => (START_MS, label.as_str(), 50 * 1100, 2),
        _ => (START_MS, label.as_str(), 1100, 1),
    });
    assert_eq!(get_rows(&totals), Vec::from_iter(expected));
}
