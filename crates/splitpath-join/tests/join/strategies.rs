//! Random records on a few keys, with times on and next to every threshold.

use crate::harness::{HOUR_BOUNDARY_MS, TestRecord};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use splitpath_record::protocol::{TCP, UDP};
use splitpath_record::{Direction, Endpoint, JoinSettings, Record, Role};
use std::net::SocketAddr;

const KEYS: [(u8, &str, &str); 8] = [
    (TCP, "10.0.0.1:443", "10.0.0.2:50000"),
    (UDP, "10.0.0.1:443", "10.0.0.2:50000"),
    (TCP, "[2001:db8::1]:443", "[2001:db8::2]:443"),
    (UDP, "[2001:db8::1]:3478", "[2001:db9::1]:443"),
    (UDP, "10.0.0.3:443", "[2001:db8::7]:443"),
    (TCP, "10.0.0.4:443", "10.0.0.3:443"),
    (TCP, "10.0.0.5:443", "10.0.0.5:443"),
    (UDP, "10.0.0.5:443", "10.0.0.5:443"),
];
const GAPS_MS: &[u64] = &[
    0, 0, 0, 0, 1, 1, 1, 499, 999, 1000, 5000, 10_000, 15_000, 15_000, 29_999, 30_000, 30_001, 60_000, 60_001, 600_000,
    600_001,
];

pub fn parse_endpoint(text: &str) -> Endpoint {
    let address: SocketAddr = text.parse().unwrap();
    Endpoint {
        address: address.ip().into(),
        port: address.port(),
    }
}

pub fn generate_settings() -> impl Strategy<Value = JoinSettings> {
    let custom = (select(&[1000, 15_000, 45_000, 300_000][..]), 1..4u64, 1..4u64).prop_map(
        |(window_ms, request_factor, idle_factor)| JoinSettings {
            join_window_ms: window_ms,
            request_timeout_ms: window_ms * request_factor,
            idle_timeout_ms: window_ms * idle_factor,
        },
    );
    prop_oneof![3 => Just(JoinSettings::default()), 1 => custom]
}

pub fn generate_records() -> impl Strategy<Value = Vec<TestRecord<'static>>> {
    prop::collection::vec(generate_sequence(), 1..8).prop_map(|sequences| sequences.concat())
}

/// Dense records of one key: a few kinds of records, repeated with other times, names and counters.
pub fn generate_hot_key() -> impl Strategy<Value = Vec<TestRecord<'static>>> {
    let names = select(&["a.test", "b.test", "www.b.test", "c.test"][..]);
    let repetition = (
        any::<Index>(),
        select(&GAPS_MS[..18]),
        select(&GAPS_MS[..18]),
        0..100u64,
        names,
    );
    (generate_sequence(), prop::collection::vec(repetition, 5..100)).prop_map(|(kinds, repetitions)| {
        let create_record = |(index, delay_ms, duration_ms, byte_count, name): (Index, u64, u64, u64, &'static str)| {
            let &(tap, kind) = index.get(&kinds[..kinds.len().min(5)]);
            let start_ms = kind.start_ms + delay_ms;
            let server_name = if kind.server_name.is_empty() {
                b""
            } else {
                name.as_bytes()
            };
            (
                tap,
                Record {
                    start_ms,
                    end_ms: start_ms + duration_ms,
                    byte_count,
                    server_name,
                    ..kind
                },
            )
        };
        repetitions.into_iter().map(create_record).collect()
    })
}

/// Records of one key in time order. A side is kept for several records, which makes late joins frequent.
fn generate_sequence() -> impl Strategy<Value = Vec<TestRecord<'static>>> {
    let step = (
        select(GAPS_MS),
        select(GAPS_MS),
        prop::bool::weighted(0.4),
        select(&[0, 0, 0, 0, 1, 7][..]),
        generate_fields(),
    );
    let steps =
        prop_oneof![1..3usize, 1..24usize].prop_flat_map(move |count| prop::collection::vec(step.clone(), count));
    (select(&KEYS[..]), any::<bool>(), 0..60u64, steps).prop_map(
        |((protocol, first, second), mut is_reversed, lead, steps)| {
            let mut start_ms = HOUR_BOUNDARY_MS - lead * lead * 500;
            let create_record =
                |(gap_ms, duration_ms, switches_side, tap, fields): (u64, u64, bool, u16, Record<'static>)| {
                    start_ms += gap_ms;
                    is_reversed ^= switches_side;
                    let [source, destination] =
                        if is_reversed { [second, first] } else { [first, second] }.map(parse_endpoint);
                    let tcp_flags = if protocol == TCP { fields.tcp_flags } else { 0 };
                    (
                        tap,
                        Record {
                            start_ms,
                            end_ms: start_ms + duration_ms,
                            protocol,
                            source,
                            destination,
                            tcp_flags,
                            ..fields
                        },
                    )
                };
            steps.into_iter().map(create_record).collect()
        },
    )
}

/// A record without key and times.
fn generate_fields() -> BoxedStrategy<Record<'static>> {
    let counter = || prop_oneof![12 => 0..1000u64, 1 => select(&[65_535, 65_536, (1 << 28) - 1, 1 << 28, 1 << 31, i64::MAX as u64][..])];
    let evidence = |values: &'static [&'static str]| select(values).prop_map(str::as_bytes);
    (
        (counter(), counter()),
        select(&[Direction::Unknown, Direction::In, Direction::Out][..]),
        select(&[0, 0, 0, 16, 2, 2, 2, 18, 1, 3, 4, 8, 10][..]),
        select(&[Role::Unknown, Role::Unknown, Role::Unknown, Role::Client, Role::Server][..]),
        prop::bool::weighted(0.08),
        evidence(&["", "", "", "", "stun", "rtp"]),
        evidence(&["", "", "", "", "a.test", "b.test", "www.b.test"]),
        evidence(&["", "", "", "", "", "video/mp4", "text/html"]),
    )
        .prop_map(
            |(
                (byte_count, packet_count),
                direction,
                tcp_flags,
                role,
                is_bypassed,
                app_protocol,
                server_name,
                content_type,
            )| Record {
                byte_count,
                packet_count,
                direction,
                tcp_flags,
                role,
                is_bypassed,
                app_protocol,
                server_name,
                content_type,
                ..Record::default()
            },
        )
        .boxed()
}
