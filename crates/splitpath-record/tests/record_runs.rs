//! A run in columns gives the same batch as its records one by one.

use splitpath_record::time::{INTERVAL_MS, MINUTE_MS};
use splitpath_record::{
    Address, BatchBuilder, Direction, Endpoint, ROW_CAPACITY, Record, RecordColumns, RecordRun, Role, SelectedRow,
    SourceProgress,
};
use std::net::IpAddr;

const BOUNDARY_MS: u64 = 1_800_000_000_000;
const DIRECTIONS: [Direction; 3] = [Direction::Unknown, Direction::In, Direction::Out];

/// Few distinct values make equal ports, shared address words and times at the boundaries likely.
fn draw_record(random: &mut fastrand::Rng, has_text: bool) -> Record<'static> {
    let mut draw_endpoint = || {
        let bits = [random.u128(..), random.u128(..2) << 127 | random.u128(..3)][random.usize(..2)];
        let address = match random.u8(..3) {
            0 => IpAddr::from(bits.to_be_bytes()),
            _ => IpAddr::from((bits as u32).to_be_bytes()),
        };
        Endpoint {
            address: Address::from(address),
            port: [0, 443, random.u16(..)][random.usize(..3)],
        }
    };
    let [source, destination] = [draw_endpoint(), draw_endpoint()];
    let mut draw_time_ms = |max_ms| {
        let offset_ms = [0, 0, 1, MINUTE_MS / 2 - 1, random.u64(..MINUTE_MS / 2)][random.usize(..5)];
        random.u64(..max_ms / (MINUTE_MS / 2)) * (MINUTE_MS / 2) + offset_ms
    };
    let start_ms = BOUNDARY_MS - INTERVAL_MS + draw_time_ms(INTERVAL_MS + MINUTE_MS);
    let end_ms = start_ms + draw_time_ms(2 * MINUTE_MS);
    let packet_count = [0, 1, 2, random.u64(..1000), random.u64(..1 << 40)][random.usize(..5)];
    let texts: [&[u8]; 5] = [b"", b"", b"tls", b"quic", b"video.example.org"];
    let [app_protocol, server_name, content_type] = [(); 3].map(|()| texts[random.usize(..5) * usize::from(has_text)]);
    Record {
        start_ms,
        end_ms,
        protocol: [6, 17][random.usize(..2)],
        source,
        destination,
        byte_count: [random.u64(..50), random.u64(..1 << 24), random.u64(..1 << 25)][random.usize(..3)],
        packet_count,
        direction: DIRECTIONS[random.usize(..3)],
        tcp_flags: [0, 0xff][random.usize(..2)],
        role: [Role::Unknown, Role::Server][random.usize(..2)],
        is_bypassed: random.u8(..8) == 0,
        is_estimate: random.u8(..4) == 0,
        as_numbers: [(); 2].map(|()| [0, 0, 1, 4_200_000_000][random.usize(..4)]),
        app_protocol,
        server_name,
        content_type,
    }
}

#[test]
fn run_gives_the_batch_of_its_single_records() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut builders = [(); 2].map(|()| BatchBuilder::new(BOUNDARY_MS - 100_000));
    for batch_index in 0..8 {
        let hash_seed = random.u64(..);
        builders.iter_mut().for_each(|builder| builder.set_hash_seed(hash_seed));
        for _ in 0..300 {
            let (mut columns, mut text, mut rows) = (RecordColumns::default(), Vec::new(), Vec::new());
            for index in 0..random.usize(..=ROW_CAPACITY) {
                let row = columns.set_record(index, &draw_record(&mut random, batch_index % 2 == 1), &mut text);
                rows.extend((random.u8(..8) > 0).then_some(row));
                rows.extend((random.u8(..8) == 0).then(|| SelectedRow::new(index, DIRECTIONS[random.usize(..3)])));
            }
            let run = RecordRun {
                columns: &columns,
                rows: &rows,
                text: &text,
            };
            assert_eq!(builders[0].push_run(run), rows.len());
            run.iter_records().for_each(|record| builders[1].push(&record));
        }
        let [actual, expected] = builders
            .each_mut()
            .map(|builder| builder.finish(&SourceProgress::default()));
        for (actual, expected) in actual.header.blocks.iter().zip(&expected.header.blocks) {
            assert_eq!(actual, expected);
        }
        assert!(actual.header == expected.header && actual.payload == expected.payload);
    }
}
