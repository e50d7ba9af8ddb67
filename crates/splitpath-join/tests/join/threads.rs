//! The result does not depend on the number of threads.

use crate::harness::{END_MS, POLICY, START_MS, TestRecord, create_joiner, process_records};
use crate::strategies::parse_endpoint;
use splitpath_join::reference_model::compute_totals;
use splitpath_record::protocol::{TCP, UDP};
use splitpath_record::tcp_flags::{FIN, PSH, SYN};
use splitpath_record::{Endpoint, JoinSettings, Record};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Returns one of many records on 100,000 keys, in two intervals.
fn create_record(index: u64) -> TestRecord<'static> {
    let draw_below = |bound: u64| xxh3_64_with_seed(&index.to_le_bytes(), bound) % bound;
    let (key, start_ms) = (draw_below(100_000), START_MS + draw_below(600_000));
    let client = Endpoint {
        port: 1024 + (key / 2) as u16,
        ..parse_endpoint("10.0.0.9:1")
    };
    let endpoints = [client, parse_endpoint("10.0.0.1:443")];
    let (side, is_tcp) = (draw_below(2) as usize, key % 2 == 0);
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
            joiner.advance_to(END_MS, &POLICY);
            joiner.take_totals()
        });
        assert!(totals == expected, "{thread_count} threads give other totals");
    }
}
