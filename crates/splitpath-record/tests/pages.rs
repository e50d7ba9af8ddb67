//! Blocks of many pages return exactly the records that were pushed.

use fastrand::Rng;
use splitpath_record::time::{INTERVAL_MS, MIN_TIME_MS, SLICE_MS};
use splitpath_record::{BatchBuilder, BlockReader, Direction, Endpoint, Record, SourceProgress, decode_block};
use std::net::IpAddr;

/// Returns a number of any bit length up to `max_length`, which is often the largest or the smallest of that length.
fn generate_number(random: &mut Rng, max_length: u32) -> u64 {
    let bits = [u64::MAX, 0, random.u64(..)][random.usize(..3)] | 1 << 63;
    bits.unbounded_shr(u64::BITS - random.u32(..=max_length))
}

fn generate_endpoint(random: &mut Rng, is_ipv6: bool) -> Endpoint {
    let address = match is_ipv6 {
        true => IpAddr::from(random.u128(..).to_be_bytes()),
        false => IpAddr::from((random.u32(..) << 4).to_be_bytes()),
    };
    let port = random.u16(..);
    Endpoint {
        address: address.into(),
        port: random.choice([port, port, 0, 53, 80, 443]).unwrap(),
    }
}

#[test]
fn numbers_of_every_bit_length_round_trip() {
    let start_of_interval_ms = MIN_TIME_MS.next_multiple_of(INTERVAL_MS);
    let names = Vec::from_iter((0..70_000).map(|index| format!("{index}.test")));
    // The last has more names than 16-bit indexes have values.
    for (seed, (flow_count, max_counter_length)) in (0..).zip([(17, 64), (3000, 16), (3000, 64), (names.len(), 29)]) {
        let random = &mut Rng::with_seed(seed);
        let mut records = Vec::new();
        for (index, name) in names[..flow_count].iter().enumerate() {
            // Every fifth flow has a hot key.
            let key_random = &mut Rng::with_seed(if index % 5 == 0 { 0 } else { random.u64(..) });
            let is_ipv6 = key_random.bool();
            let endpoints =
                [is_ipv6, is_ipv6 && key_random.bool()].map(|is_ipv6| generate_endpoint(key_random, is_ipv6));
            for side in 0..random.usize(1..=2) {
                let start_offset_ms = generate_number(random, 15).min(SLICE_MS - 1);
                let end_offset_ms = INTERVAL_MS.min(start_offset_ms + generate_number(random, 19));
                records.push(Record {
                    start_ms: start_of_interval_ms + start_offset_ms,
                    end_ms: start_of_interval_ms + end_offset_ms,
                    protocol: 17,
                    source: endpoints[side],
                    destination: endpoints[1 - side],
                    byte_count: generate_number(random, max_counter_length),
                    packet_count: generate_number(random, max_counter_length),
                    direction: [Direction::Out, Direction::In][side],
                    server_name: [name, "", "other.test"][side * random.usize(..3)].as_bytes(),
                    ..Record::default()
                });
            }
        }
        let mut builder = BatchBuilder::new(0);
        records.iter().for_each(|record| builder.push(record));
        let block = builder.finish(&SourceProgress::default()).payload;
        assert!(BlockReader::parse(&block).unwrap().server_name_count() > flow_count);
        let mut actual = Vec::new();
        decode_block(&block, |record| actual.push(format!("{record:?}"))).unwrap();
        let mut expected = Vec::from_iter(records.iter().map(|record| format!("{record:?}")));
        actual.sort_unstable();
        expected.sort_unstable();
        assert!(actual == expected, "seed {seed}");
    }
}
