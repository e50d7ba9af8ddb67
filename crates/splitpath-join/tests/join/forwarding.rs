//! Blocks that a holder forwards give the same totals as blocks that it decodes.

use crate::harness::{
    END_MS, HASH_SEED, PLAIN_POLICY, POLICY, START_MS, TapBlock, TestRecord, build_blocks, create_joiner, fetch_input,
};
use crate::memory_store::MemorySettings;
use fastrand::Rng;
use splitpath_join::reference_model::{compute_dimension_totals, compute_totals};
use splitpath_join::{JoinError, JoinInput, Joiner, KeyFilter, Scatter, SlicePolicy, list_block_keys};
use splitpath_record::time::SLICE_MS;
use splitpath_record::{
    Attribution, BatchBuilder, Direction, Endpoint, JoinSettings, PartitionSet, Record, SourceProgress,
};
use splitpath_report::Totals;
use std::net::IpAddr;
use std::sync::Arc;

/// Returns `flow_count` flows of one slice, of which `hot_percent` have one of three keys.
fn generate_flows(random: &mut Rng, flow_count: usize, hot_percent: u32) -> Vec<TestRecord<'static>> {
    let mut records = Vec::new();
    for _ in 0..flow_count {
        let key = match random.u32(..100) < hot_percent {
            true => random.u32(..3),
            false => random.u32(..) >> 10,
        };
        let endpoints = [(key, 40_000), (key % 7, [443, 53, 9][key as usize % 3])].map(|(number, port)| Endpoint {
            address: match key % 3 {
                0 => IpAddr::from((u128::from(number) * 0x0123_4567_89ab_cdef).to_be_bytes()).into(),
                _ => IpAddr::from(number.to_be_bytes()).into(),
            },
            port,
        });
        let flow_start_ms = START_MS + random.u64(..SLICE_MS - 300);
        for side in 0..random.usize(1..=2) {
            let start_ms = flow_start_ms + random.u64(..300);
            let packet_count = random.u64(1..1000) << (24 * u32::from(random.u8(..) == 0));
            let record = Record {
                start_ms,
                end_ms: start_ms + random.u64(..2) * random.u64(..60_000),
                protocol: [6, 17][key as usize % 2],
                source: endpoints[side],
                destination: endpoints[1 - side],
                byte_count: packet_count * random.u64(40..1500),
                packet_count,
                direction: [Direction::Out, Direction::In][side],
                server_name: ["", "", "a.test", "b.test", "www.b.test"][random.usize(..5)].as_bytes(),
                ..Record::default()
            };
            records.push((u16::from(random.u8(..4) == 0), record));
        }
    }
    records
}

/// Only IPv4 servers have a number, which is shared by the halves of a flow, except in one record in `deviation_period`.
fn set_as_numbers(records: &mut [TestRecord], deviation_period: usize) {
    for (index, (_, record)) in records.iter_mut().enumerate() {
        let deviation = u32::from(index % deviation_period == deviation_period - 1);
        record.as_numbers = [record.source, record.destination].map(|Endpoint { address, .. }| {
            u32::from(address.is_ipv4()) * u32::from(address.0[15] % 7) * 700_000_000 + deviation
        });
    }
}

/// Returns a policy that counts by the AS numbers of the records.
fn create_stated_policy() -> SlicePolicy {
    SlicePolicy {
        dimensions_from_ms: 0,
        ..PLAIN_POLICY.clone()
    }
}

fn join_blocks(blocks: Vec<TapBlock>, owner_count: usize, policy: &SlicePolicy) -> Totals {
    let slices = [(START_MS, blocks)];
    let mut totals = Totals::default();
    for owner_index in 0..owner_count {
        // Each owner has two ranges, whose bounds are not those of groups.
        let is_owned = |partition: &u16| usize::from(*partition) * 2 * owner_count / 4099 % owner_count == owner_index;
        let partitions = PartitionSet::all().iter().filter(is_owned).collect();
        let mut owner = Joiner::new(JoinSettings::default(), HASH_SEED, partitions, START_MS);
        let input = fetch_input(&owner, &slices, 5, 100, None);
        owner.process_input(input, END_MS, policy).unwrap();
        totals.merge(&owner.take_totals());
    }
    totals
}

fn build_block(hash_seed: u64, records: &[TestRecord], max_version: u8) -> TapBlock {
    let mut builder = BatchBuilder::new(0);
    builder.set_hash_seed(hash_seed);
    records.iter().for_each(|(_, record)| builder.push(record));
    let mut batch = builder.finish(&SourceProgress::default());
    match max_version {
        4 => batch.convert_to_block_version_4(),
        5 => builder.convert_to_block_version_5(&mut batch),
        _ => {}
    }
    (records[0].0, batch.payload)
}

#[test]
fn any_mix_of_blocks_and_owners_equals_the_model() {
    for (seed, (hot_percent, owner_count)) in (0..).zip([(0, 1), (10, 3), (90, 5), (10, 40)]) {
        let mut random = Rng::with_seed(seed);
        let mut records = generate_flows(&mut random, 20_000, hot_percent);
        records.sort_by_key(|&(tap, _)| tap);
        let mut blocks = Vec::new();
        for mut rest in records.chunk_by(|left, right| left.0 == right.0) {
            while !rest.is_empty() {
                let record_count = random.choice([30, 500, 5000]).unwrap().min(rest.len());
                let hash_seed = HASH_SEED + u64::from(random.u8(..6) == 0);
                let block_records = rest.split_off(..record_count).unwrap();
                blocks.push(build_block(
                    hash_seed,
                    block_records,
                    if random.u8(..6) == 0 { 4 } else { 6 },
                ));
            }
        }
        let expected = compute_totals(&records, &JoinSettings::default(), &POLICY.rules);
        assert!(join_blocks(blocks, owner_count, &POLICY) == expected, "seed {seed}");
    }
}

#[test]
fn forwarded_frames_are_small_and_hot_keys_are_still_combined() {
    let records = generate_flows(&mut Rng::with_seed(0), 40_000, 20);
    let blocks = &build_blocks(&records, 30_000)[&START_MS];
    let [forwarded_bytes, decoded_bytes] = [3072, usize::MAX].map(|min_record_count| {
        let mut scatter = Scatter::new(HASH_SEED)
            .combine_hot_keys(512)
            .forward_blocks(min_record_count);
        (blocks.iter()).for_each(|(tap, block)| scatter.add_block(*tap, block).unwrap());
        let frames = scatter.finish().unwrap().extract(&(0..4096).into()).concat();
        let mut input = JoinInput::default();
        input.add_frames(HASH_SEED, START_MS, frames.clone().into()).unwrap();
        assert!(input.has_combined_records());
        frames.len()
    });
    assert!(
        forwarded_bytes < decoded_bytes * 2 / 3,
        "{forwarded_bytes} bytes, and {decoded_bytes} decoded"
    );
}

#[test]
fn an_owner_refuses_rows_that_are_not_in_the_unit_of_their_key() {
    let records = generate_flows(&mut Rng::with_seed(0), 2000, 0);
    let (tap, block) = build_block(HASH_SEED, &records, 6);
    let mut scatter = Scatter::new(HASH_SEED).forward_blocks(1);
    scatter.add_block(tap, &block).unwrap();
    let frames = scatter.finish().unwrap().extract(&PartitionSet::all()).concat();
    let result = JoinInput::default().add_frames(HASH_SEED + 1, START_MS, frames.into());
    assert_eq!(result, Err(JoinError::InvalidFrame));
}

#[test]
fn the_estimate_of_a_frame_falls_with_its_partitions_within_one_group() {
    let (tap, block) = build_block(HASH_SEED, &generate_flows(&mut Rng::with_seed(0), 50, 0), 6);
    let mut scatter = Scatter::new(HASH_SEED).forward_blocks(1);
    scatter.add_block(tap, &block).unwrap();
    let chunk = scatter.finish().unwrap();
    assert!(2 * chunk.estimate_bytes(&(0..1024).into()) < chunk.estimate_bytes(&PartitionSet::all()));
}

#[test]
fn a_filter_selects_the_same_entries_from_pages_as_from_version_4() {
    let records = generate_flows(&mut Rng::with_seed(0), 20_000, 10);
    let blocks = [6, 4].map(|version| build_block(HASH_SEED, &records, version));
    let keys = list_block_keys(HASH_SEED, [&blocks[0].1[..]]).unwrap();
    for key_period in [2, 30, 1000] {
        let filter = Arc::new(KeyFilter::from_iter(keys.iter().copied().step_by(key_period)));
        let [actual, expected] = blocks.each_ref().map(|(tap, block)| {
            let mut scatter = Scatter::with_keys(HASH_SEED, Some(filter.clone()));
            scatter.add_block(*tap, block).unwrap();
            let frames = scatter.finish().unwrap().extract(&PartitionSet::all());
            let mut owner = Joiner::new(JoinSettings::default(), HASH_SEED, PartitionSet::all(), START_MS);
            owner.process_slices([(START_MS, frames)].into(), &POLICY).unwrap();
            owner.advance_to(END_MS, &POLICY).unwrap();
            owner.take_totals()
        });
        assert!(
            actual == expected && actual != Totals::default(),
            "one key in {key_period}"
        );
    }
}

#[test]
fn partitions_larger_than_a_tile_equal_the_model_with_and_without_spilled_flows() {
    let mut records = generate_flows(&mut Rng::with_seed(0), 160_000, 95);
    for (index, (_, record)) in (0..).zip(&mut records) {
        record.start_ms += index % 2 * 2 * SLICE_MS;
        record.end_ms += index % 2 * 2 * SLICE_MS;
    }
    records.sort_by_key(|&(tap, _)| tap);
    let expected = compute_totals(&records, &JoinSettings::default(), &POLICY.rules);
    // Each slice has three keys with over 32,768 entries, since records with these distances are not paired.
    let slices = Vec::from_iter(build_blocks(&records, 20_000));
    for pool_bytes in [1 << 30, 1] {
        let settings = MemorySettings {
            pool_bytes,
            pass_bytes: 1 << 30,
            refusal_period: usize::MAX,
        };
        let mut owner = Joiner::new(JoinSettings::default(), HASH_SEED, PartitionSet::all(), START_MS)
            .with_memory(settings.create_memory().0);
        for slice in slices.chunks(1) {
            let input = fetch_input(&owner, slice, 1, usize::MAX, None);
            owner.process_input(input, slice[0].0 + SLICE_MS, &POLICY).unwrap();
        }
        owner.advance_to(END_MS, &POLICY).unwrap();
        assert!(owner.take_totals() == expected, "pool of {pool_bytes} bytes");
    }
}

#[test]
fn a_damaged_frame_of_many_pages_gives_an_error_or_totals() {
    check_damaged_frames(false);
    check_damaged_frames(true);
}

fn check_damaged_frames(has_as_numbers: bool) {
    let mut random = Rng::with_seed(0);
    let mut records = generate_flows(&mut random, 1000, 30);
    if has_as_numbers {
        set_as_numbers(&mut records, 1000);
    }
    let (tap, block) = build_block(HASH_SEED, &records, 6);
    let mut scatter = Scatter::new(HASH_SEED).forward_blocks(1);
    scatter.add_block(tap, &block).unwrap();
    let frame = scatter.finish().unwrap().extract(&(100..3000).into()).concat();
    let mut error_count = 0;
    for _ in 0..2000 {
        let mut damaged = frame.clone();
        damaged[random.usize(..frame.len())] ^= random.u8(1..);
        let mut owner = Joiner::new(JoinSettings::default(), HASH_SEED, PartitionSet::all(), START_MS);
        match owner.process_slices([(START_MS, vec![damaged.into()])].into(), &POLICY) {
            Ok(()) => owner.advance_to(END_MS, &POLICY).unwrap(),
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 500, "{error_count} errors");
}

#[test]
fn a_block_of_version_5_with_many_networks_is_forwarded_only_to_few_owners() {
    let mut random = Rng::with_seed(0);
    let mut records = generate_flows(&mut random, 5000, 0);
    for (tap, record) in &mut records {
        (*tap, record.as_numbers) = (0, [random.u32(1..300); 2]);
    }
    let (tap, block) = build_block(HASH_SEED, &records, 5);
    let policy = create_stated_policy();
    let [(forwarded_version, actual), (decoded_version, expected)] = [2, 32].map(|owner_count| {
        let scatter = Scatter::new(HASH_SEED).forward_blocks(3072);
        let mut scatter = scatter.with_owner_count(owner_count);
        scatter.add_block(tap, &block).unwrap();
        let frames = scatter.finish().unwrap().extract(&PartitionSet::all()).concat();
        let frame_version = frames[0];
        let mut input = JoinInput::default();
        input.add_frames(HASH_SEED, START_MS, frames.into()).unwrap();
        let mut owner = Joiner::new(JoinSettings::default(), HASH_SEED, PartitionSet::all(), START_MS);
        owner.process_input(input, END_MS, &policy).unwrap();
        (frame_version, owner.take_totals())
    });
    assert_eq!((forwarded_version, decoded_version), (3, 2));
    assert!(actual.count_sparse_bytes() > 1000);
    assert!(actual == expected);
}

#[test]
fn any_mix_of_block_versions_counts_each_record_under_its_own_as() {
    let policy = create_stated_policy();
    for (seed, (hot_percent, owner_count, deviation_period)) in
        (0..).zip([(0, 1, usize::MAX), (10, 3, 700), (90, 5, 3)])
    {
        let mut random = Rng::with_seed(seed);
        let mut records = generate_flows(&mut random, 20_000, hot_percent);
        set_as_numbers(&mut records[..25_000], deviation_period);
        records.sort_by_key(|&(tap, _)| tap);
        let mut blocks = Vec::new();
        for mut rest in records.chunk_by(|left, right| left.0 == right.0) {
            while !rest.is_empty() {
                let record_count = random.choice([30, 500, 5000]).unwrap().min(rest.len());
                let version = random.choice([5, 6, 6]).unwrap();
                blocks.push(build_block(HASH_SEED, rest.split_off(..record_count).unwrap(), version));
            }
        }
        let expected = compute_dimension_totals(&records, &JoinSettings::default(), &policy.rules);
        assert!(join_blocks(blocks, owner_count, &policy) == expected, "seed {seed}");
    }
}

#[test]
fn only_the_remote_as_column_causes_formats_that_0_5_0_cannot_read() {
    let mut records = generate_flows(&mut Rng::with_seed(0), 100, 0);
    set_as_numbers(&mut records, 3);
    for (block_version, expected_versions) in [(5, [5, 2, 4]), (6, [6, 4, 5])] {
        let (tap, block) = build_block(HASH_SEED, &records, block_version);
        let mut scatter = Scatter::new(HASH_SEED);
        scatter.add_block(tap, &block).unwrap();
        let frames = scatter.finish().unwrap().extract(&PartitionSet::all());
        let frame_version = frames[0][0];
        let mut owner = create_joiner(START_MS);
        owner.process_slices([(START_MS, frames)].into(), &POLICY).unwrap();
        let (_, part) = owner.start_checkpoint().next().unwrap().unwrap();
        assert_eq!([block[0], frame_version, part[0]], expected_versions);
    }
}

#[test]
fn a_reversed_block_has_no_remote_as() {
    let policy = create_stated_policy();
    let plain_records = generate_flows(&mut Rng::with_seed(0), 2000, 10);
    let mut records = plain_records.clone();
    set_as_numbers(&mut records, 3);
    let [expected, actual @ ..] = [(&plain_records, 6), (&records, 5), (&records, 6)].map(|(records, version)| {
        let (tap, block) = build_block(HASH_SEED, records, version);
        let mut scatter = Scatter::new(HASH_SEED).forward_blocks(1);
        scatter
            .add_block(Attribution { tap, is_reversed: true }, &block)
            .unwrap();
        let frames = scatter.finish().unwrap().extract(&PartitionSet::all());
        let mut owner = create_joiner(START_MS);
        owner.process_slices([(START_MS, frames)].into(), &policy).unwrap();
        owner.advance_to(END_MS, &policy).unwrap();
        owner.take_totals()
    });
    assert!(actual.iter().all(|totals| *totals == expected));
}
