//! A flood of open flows stays within the memory of its joiner.

use crate::harness::{
    END_MS, POLICY, START_MS, TestRecord, build_blocks, create_joiner, create_policy, fetch_input, join_records,
};
use crate::memory_store::{MemorySettings, StoreState};
use splitpath_join::reference_model::compute_dimension_totals;
use splitpath_join::{JoinError, JoinMemory, Joiner, SlicePolicy};
use splitpath_record::tcp_flags::{RST, SYN};
use splitpath_record::time::SLICE_MS;
use splitpath_record::{Address, Direction, Endpoint, JoinSettings, Record, protocol};
use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

const ACK: u8 = 16;
const FLOWS_PER_SLICE: u32 = 100_000;
const SLICE_COUNT: u32 = 6;
const POOL_BYTES: usize = 4 << 20;

/// Returns both halves of the open flows `indexes`, in the slice `slice_index`.
fn build_flows(slice_index: u32, indexes: Range<u32>, tcp_flags: u8) -> Vec<TestRecord<'static>> {
    let create_endpoint = |address: u32, port| Endpoint {
        address: Address::from(IpAddr::from(Ipv4Addr::from_bits(address))),
        port,
    };
    let start_ms = START_MS + u64::from(slice_index) * SLICE_MS;
    let build_halves = |index| {
        let endpoints = [
            create_endpoint(0xf000_0000 + index, 1024),
            create_endpoint(0x0a00_0001, 443),
        ];
        [0, 1].map(|side| Record {
            start_ms,
            end_ms: start_ms,
            protocol: protocol::TCP,
            source: endpoints[side],
            destination: endpoints[1 - side],
            tcp_flags: tcp_flags | (side as u8 * ACK),
            byte_count: 40,
            packet_count: 1,
            ..Record::default()
        })
    };
    indexes.flat_map(build_halves).map(|record| (0, record)).collect()
}

fn build_flood_slice(index: u32) -> Vec<TestRecord<'static>> {
    build_flows(index, index * FLOWS_PER_SLICE..(index + 1) * FLOWS_PER_SLICE, SYN)
}

fn process_slice(
    joiner: &mut Joiner,
    records: &[TestRecord],
    memory: &JoinMemory,
    policy: &SlicePolicy,
) -> Result<(), JoinError> {
    let slices = Vec::from_iter(build_blocks(records, 50_000));
    let input = fetch_input(joiner, &slices, 1, usize::MAX, Some(memory));
    joiner.process_input(input, slices[0].0 + SLICE_MS, policy)
}

fn join_flood() -> (Joiner, JoinMemory, Arc<StoreState>) {
    let settings = MemorySettings {
        pool_bytes: POOL_BYTES,
        pass_bytes: POOL_BYTES / 4,
        refusal_period: usize::MAX,
    };
    let (memory, store) = settings.create_memory();
    let mut joiner = create_joiner(START_MS).with_memory(memory.clone());
    for index in 0..SLICE_COUNT {
        process_slice(&mut joiner, &build_flood_slice(index), &memory, &POLICY).unwrap();
        assert!(joiner.memory_bytes() <= POOL_BYTES);
    }
    assert!(joiner.count_spilled_bytes() > 3 * POOL_BYTES);
    (joiner, memory, store)
}

#[test]
fn restored_flood_stays_within_the_pool_and_its_flows_continue() {
    let (mut writer, memory, store) = join_flood();
    let mut totals = writer.take_totals();
    let mut restored = create_joiner(writer.time_ms()).with_memory(memory.clone());
    for part in writer.start_checkpoint() {
        restored.restore(&part.unwrap().1).unwrap();
        assert!(restored.memory_bytes() <= POOL_BYTES);
    }
    drop(writer);
    let continued = build_flows(SLICE_COUNT, 0..1000, ACK);
    process_slice(&mut restored, &continued, &memory, &POLICY).unwrap();
    restored.advance_to(END_MS, &POLICY).unwrap();
    totals.merge(&restored.take_totals());
    let records = Vec::from_iter((0..SLICE_COUNT).flat_map(build_flood_slice).chain(continued));
    assert_eq!(totals, join_records(&records));
    assert_eq!(
        (memory.pool.get_reserved_bytes(), store.stored_bytes.load(Relaxed)),
        (0, 0)
    );
}

#[test]
fn slice_reads_only_the_fingerprints_of_idle_flows() {
    let (mut joiner, memory, store) = join_flood();
    joiner.advance_to(joiner.time_ms() + SLICE_MS, &POLICY).unwrap();
    store.read_bytes.store(0, Relaxed);
    let first_index = SLICE_COUNT * FLOWS_PER_SLICE;
    let records = build_flows(SLICE_COUNT + 1, first_index..first_index + 10_000, SYN);
    process_slice(&mut joiner, &records, &memory, &POLICY).unwrap();
    joiner.advance_to(joiner.time_ms() + SLICE_MS, &POLICY).unwrap();
    let read_bytes = store.read_bytes.load(Relaxed);
    assert!(
        (1..joiner.count_spilled_bytes() / 4).contains(&read_bytes),
        "{read_bytes}"
    );
}

#[test]
fn snapshot_keeps_its_memory_reserved() {
    let settings = MemorySettings {
        pool_bytes: 1 << 30,
        pass_bytes: 1 << 30,
        refusal_period: 1,
    };
    let (memory, _) = settings.create_memory();
    let mut joiner = create_joiner(START_MS).with_memory(memory.clone());
    for index in 0..2 {
        process_slice(&mut joiner, &build_flood_slice(index), &memory, &POLICY).unwrap();
    }
    let (snapshot, size_bytes) = (joiner.start_checkpoint(), joiner.memory_bytes());
    drop(joiner);
    assert!(memory.pool.get_reserved_bytes() >= size_bytes);
    drop(snapshot);
    assert_eq!(memory.pool.get_reserved_bytes(), 0);
}

/// The flows are closed, so only the sums by network remain in the pool.
#[test]
fn sums_by_network_are_reserved_and_give_way_to_other_users_of_the_pool() {
    const LARGE_POOL_BYTES: usize = 64 << 20;
    let settings = MemorySettings {
        pool_bytes: LARGE_POOL_BYTES,
        pass_bytes: 1 << 30,
        refusal_period: usize::MAX,
    };
    let (memory, _) = settings.create_memory();
    let policy = SlicePolicy {
        dimensions_from_ms: 0,
        ..create_policy("")
    };
    let mut joiner = create_joiner(START_MS).with_memory(memory.clone());
    let mut all_records = Vec::new();
    // Returns the memory of the sums after the slices `indexes`.
    let mut process_slices = |indexes: Range<u32>| {
        for index in indexes {
            let mut records = build_flows(index, index * FLOWS_PER_SLICE..(index + 1) * FLOWS_PER_SLICE, RST);
            for (record_index, (_, record)) in (0..).zip(&mut records) {
                record.direction = [Direction::In, Direction::Out][record_index as usize % 2];
                // The halves of every second flow state different networks.
                record.as_numbers = [1 + record_index / 4 % 100 + u32::from(record_index % 4 == 0); 2];
            }
            process_slice(&mut joiner, &records, &memory, &policy).unwrap();
            all_records.append(&mut records);
        }
        memory.pool.get_reserved_bytes() - joiner.memory_bytes()
    };
    let sum_bytes = process_slices(0..4);
    assert!((6 << 20..LARGE_POOL_BYTES / 4).contains(&sum_bytes), "{sum_bytes}");
    let _other_user = memory.pool.force_reserve(LARGE_POOL_BYTES);
    let sum_bytes = process_slices(4..6) - LARGE_POOL_BYTES;
    assert!(sum_bytes < 3 << 20, "{sum_bytes}");
    joiner.advance_to(END_MS, &policy).unwrap();
    let expected = compute_dimension_totals(&all_records, &JoinSettings::default(), &policy.rules);
    assert!(joiner.take_totals() == expected);
}

#[test]
fn corrupt_read_fails_the_join_and_the_checkpoint() {
    let (mut joiner, _, store) = join_flood();
    store.corrupts_reads.store(true, Relaxed);
    assert!(joiner.start_checkpoint().any(|part| part.is_err()));
    assert!(matches!(
        joiner.advance_to(END_MS, &POLICY),
        Err(JoinError::UnreadableSpill(_))
    ));
    assert!(store.has_reported_corruption.load(Relaxed));
}

#[test]
fn spilled_flows_keep_their_labels_while_the_classes_are_compacted() {
    let totals = [0, 1 << 30].map(|pool_bytes| {
        let settings = MemorySettings {
            pool_bytes,
            pass_bytes: 1 << 30,
            refusal_period: usize::MAX,
        };
        let (memory, _) = settings.create_memory();
        let mut joiner = create_joiner(START_MS).with_memory(memory.clone());
        for index in 0..40 {
            let policy = create_policy(&format!(
                "rule = [{{ label = \"label-{index}\", server_port = [443] }}]"
            ));
            let mut records = build_flows(index, index..index + 1, SYN);
            records.extend(
                index
                    .checked_sub(15)
                    .into_iter()
                    .flat_map(|earlier| build_flows(index, earlier..earlier + 1, ACK)),
            );
            process_slice(&mut joiner, &records, &memory, &policy).unwrap();
        }
        joiner.advance_to(END_MS, &POLICY).unwrap();
        joiner.take_totals()
    });
    assert_eq!(totals[0], totals[1]);
}
