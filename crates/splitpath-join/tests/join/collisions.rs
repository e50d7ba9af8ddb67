//! Keys with equal hashes stay different flows.

use crate::harness::{HASH_SEED, POLICY, START_MS, TestRecord, build_blocks, join_records};
use crate::strategies::parse_endpoint;
use splitpath_join::list_block_keys;
use splitpath_join::reference_model::compute_totals;
use splitpath_record::protocol::UDP;
use splitpath_record::{Endpoint, JoinSettings, Record};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

/// Arguments of `create_key` with equal hashes: two IPv4 keys, one of each family, and two IPv6 keys.
const COLLIDING_INDEXES: [[u32; 2]; 3] = [[1_563_664, 3_520_264], [299_852, 2_545_373], [4_217_605, 5_447_953]];

type KeyEndpoints = [Endpoint; 2];

/// Returns an IPv4 key for an even `index`, and otherwise an IPv6 key.
fn create_key(index: u32) -> KeyEndpoints {
    let (server, client): (_, IpAddr) = match index % 2 {
        0 => ("10.0.0.2:443", Ipv4Addr::from_bits(0x6400_0000 + index).into()),
        _ => (
            "[2001:db8::1]:443",
            Ipv6Addr::from_bits((0x3fff << 112) + u128::from(index)).into(),
        ),
    };
    [
        parse_endpoint(server),
        Endpoint {
            address: client.into(),
            port: 50_000,
        },
    ]
}

fn create_record(key: KeyEndpoints, side: usize, tap: u16, start_ms: u64) -> TestRecord<'static> {
    let record = Record {
        start_ms,
        end_ms: start_ms + 2000,
        protocol: UDP,
        source: key[side],
        destination: key[1 - side],
        byte_count: 100 + u64::from(key[1].address.0[15]),
        ..Record::default()
    };
    (tap, record)
}

#[test]
fn colliding_keys_give_the_totals_of_the_reference_model() {
    // The side, the tap and the start of each record.
    let histories: [&[(usize, u16, u64)]; 6] = [
        &[(0, 0, 0)],
        &[(1, 1, 0)],
        &[(0, 0, 0), (1, 0, 0)],
        &[(0, 0, 0), (1, 1, 0)],
        &[(0, 0, 29_000), (1, 1, 31_000)],
        &[(0, 0, 0), (1, 0, 0), (0, 0, 90_000)],
    ];
    for indexes in COLLIDING_INDEXES {
        let keys = indexes.map(create_key);
        let blocks = build_blocks(&keys.map(|key| create_record(key, 0, 0, START_MS)), usize::MAX);
        assert_eq!(
            list_block_keys(HASH_SEED, [&blocks[&START_MS][0].1[..]]).unwrap().len(),
            1
        );
        for (first, second) in histories
            .iter()
            .flat_map(|first| histories.iter().map(move |second| (first, second)))
        {
            for delay_ms in [0, 30_000, 90_000] {
                let mut records = Vec::new();
                for (key, history, base_ms) in [(keys[0], first, START_MS), (keys[1], second, START_MS + delay_ms)] {
                    records.extend(
                        history
                            .iter()
                            .map(|&(side, tap, offset_ms)| create_record(key, side, tap, base_ms + offset_ms)),
                    );
                }
                let expected = compute_totals(&records, &JoinSettings::default(), &POLICY.rules);
                assert!(join_records(&records) == expected, "{records:?}");
            }
        }
    }
}
