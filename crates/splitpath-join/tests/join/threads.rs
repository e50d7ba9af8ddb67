//! The result of large slices depends neither on the number of threads nor on how their frames are cut.

use crate::harness::{
    END_MS, POLICY, START_MS, TestRecord, build_blocks, create_joiner, process_records, scatter_blocks,
};
use crate::strategies::parse_endpoint;
use splitpath_join::reference_model::compute_totals;
use splitpath_record::protocol::{TCP, UDP};
use splitpath_record::tcp_flags::{FIN, PSH, SYN};
use splitpath_record::{Endpoint, JoinSettings, PARTITION_COUNT, PartitionSet, Record};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Returns one of many records on 100,000 keys, in two intervals.
fn create_record(index: u64) -> TestRecord<'static> {
    let draw_below = |bound: u64| xxh3_64_with_seed(&index.to_le_bytes(), bound) % bound;
    let key = draw_below(100_000);
    let start_ms = START_MS + draw_below(600_000);
    let client = Endpoint {
        port: 1024 + (key / 2) as u16,
        ..parse_endpoint("10.0.0.9:1")
    };
    let endpoints = [client, parse_endpoint("10.0.0.1:443")];
    let side = draw_below(2) as usize;
    let is_tcp = key % 2 == 0;
    let record = Record {
        start_ms,
        end_ms: start_ms + draw_below(90_000),
        protocol: if is_tcp { TCP } else { UDP },
        source: endpoints[side],
        destination: endpoints[1 - side],
        byte_count: draw_below(5000),
        tcp_flags: if is_tcp {
            [SYN, PSH, PSH, PSH, FIN][draw_below(5) as usize]
        } else {
            0
        },
        server_name: ["", "", "a.test", "b.test"][draw_below(4) as usize].as_bytes(),
        ..Record::default()
    };
    (draw_below(3) as u16, record)
}

#[test]
fn every_thread_count_gives_the_totals_of_the_reference_model() {
    let records = Vec::from_iter((0..300_000).map(create_record));
    let expected = compute_totals(&records, &JoinSettings::default(), &POLICY.rules);
    for thread_count in [1, 3, 8] {
        let pool = rayon_core::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()
            .unwrap();
        let totals = pool.install(|| {
            let mut joiner = create_joiner(START_MS);
            process_records(&mut joiner, &records, &POLICY);
            joiner.advance_to(END_MS, &POLICY).unwrap();
            joiner.take_totals()
        });
        assert!(totals == expected, "{thread_count} threads give other totals");
    }
}

#[test]
fn frames_of_large_chunks_give_the_totals_of_the_reference_model() {
    let names = Vec::from_iter((0..5000).map(|index| format!("{index}.{}.test", ["a", "b"][index % 2])));
    // With two names, a frame gets the whole dictionaries.
    for name_count in [2, names.len()] {
        let records = Vec::from_iter((0..60_000).map(|index| {
            let (tap, mut record) = create_record(index);
            record.start_ms = START_MS + record.start_ms % 60_000;
            record.end_ms = record.start_ms + record.end_ms % 90_000;
            record.server_name = names[index as usize % name_count].as_bytes();
            if index % 101 == 0 {
                record.byte_count <<= 45;
                record.packet_count = index << 10;
            }
            (tap, record)
        }));
        let slices = build_blocks(&records, 4000).into_iter().map(|(start_ms, blocks)| {
            let chunk = scatter_blocks(&blocks);
            let select_partitions = |owner| (0..PARTITION_COUNT).filter(move |partition| partition / 50 % 3 == owner);
            let frames = (0..3).flat_map(|owner| chunk.extract(&select_partitions(owner).collect()));
            (start_ms, frames.collect())
        });
        let mut joiner = create_joiner(START_MS);
        joiner.process_slices(slices.collect(), &POLICY).unwrap();
        joiner.advance_to(END_MS, &POLICY).unwrap();
        let expected = compute_totals(&records, &JoinSettings::default(), &POLICY.rules);
        assert!(joiner.take_totals() == expected, "{name_count} names give other totals");
    }
}

#[test]
fn block_that_overflows_a_scatter_buffer_continues_in_the_next() {
    let server = parse_endpoint("[2001:db8::1]:443");
    let records = Vec::from_iter((0..400_000).map(|index| {
        let (_, record) = create_record(index);
        let client = Endpoint {
            address: std::net::IpAddr::V6(((0x3fff << 112) + u128::from(index % 200_000)).into()).into(),
            port: 50_000,
        };
        let [source, destination] = if index < 200_000 {
            [client, server]
        } else {
            [server, client]
        };
        (
            0,
            Record {
                start_ms: START_MS,
                end_ms: START_MS,
                byte_count: 1 << 40,
                source,
                destination,
                ..record
            },
        )
    }));
    let mut scatter = splitpath_join::Scatter::new(crate::harness::HASH_SEED);
    let blocks = &build_blocks(&records, 50_000)[&START_MS];
    (blocks.iter()).for_each(|(tap, block)| scatter.add_block(*tap, block).unwrap());
    let frames = scatter.finish().unwrap().extract(&PartitionSet::all());
    assert_eq!(frames.len(), 2);
    let mut joiner = create_joiner(START_MS);
    joiner.process_slices([(START_MS, frames)].into(), &POLICY).unwrap();
    joiner.advance_to(END_MS, &POLICY).unwrap();
    assert!(joiner.take_totals() == compute_totals(&records, &JoinSettings::default(), &POLICY.rules));
}
