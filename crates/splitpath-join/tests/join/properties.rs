//! The join equals the reference model under any chunking, ownership and checkpoints.

use crate::harness::{
    DIGEST_SECRET, END_MS, HASH_SEED, PLAIN_POLICY, POLICY, START_MS, TestRecord, build_blocks, create_joiner,
    fetch_input, join_records, process_records,
};
use crate::memory_store::{MemorySettings, generate_memory_settings, limit_joiner};
use crate::strategies::{generate_hot_key, generate_records, generate_settings};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::{RngSeed, TestRunner};
use splitpath_join::reference_model::{compute_dimension_totals, compute_totals};
use splitpath_join::{DigestSecret, JoinMemory, Joiner, SlicePolicy, compress_checkpoint, filter_checkpoint};
use splitpath_limits::{Limits, set_thread_limits};
use splitpath_record::time::{HOUR_MS, SLICE_MS};
use splitpath_record::{JoinSettings, PARTITION_COUNT, PartitionSet};
use splitpath_report::Totals;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

/// What happens to the owners before a slice.
#[derive(Clone, Copy, Debug)]
enum OwnerEvent {
    Nothing,
    /// The new owners have a digest secret if there are several, or if the previous ones had one.
    Restore {
        owner_count: u16,
    },
    Merge,
    /// The first owner keeps the lower half of the partitions, and a new owner restores the rest from its checkpoint.
    HandOver,
}

#[derive(Clone, Copy, Debug)]
struct SliceStep {
    event: OwnerEvent,
    /// The number of slices with records that the owners get at once.
    slice_count: usize,
    blocks_per_chunk: usize,
    hot_key_entry_count: usize,
}

const PLAIN_STEP: SliceStep = SliceStep {
    event: OwnerEvent::Nothing,
    slice_count: 1,
    blocks_per_chunk: usize::MAX,
    hot_key_entry_count: usize::MAX,
};

fn generate_steps() -> impl Strategy<Value = Vec<SliceStep>> {
    let restore = (1..4u16).prop_map(|owner_count| OwnerEvent::Restore { owner_count });
    let event = prop_oneof![
        Just(OwnerEvent::Nothing),
        restore,
        Just(OwnerEvent::Merge),
        Just(OwnerEvent::HandOver)
    ];
    let step = (event, 1..5usize, 1..4usize, prop_oneof![Just(2), Just(usize::MAX)]).prop_map(
        |(event, slice_count, blocks_per_chunk, hot_key_entry_count)| SliceStep {
            event,
            slice_count,
            blocks_per_chunk,
            hot_key_entry_count,
        },
    );
    prop::collection::vec(step, 1..6)
}

fn apply_event(event: OwnerEvent, owners: &mut Vec<Joiner>, settings: JoinSettings, memory: Option<&JoinMemory>) {
    let time_ms = owners[0].time_ms();
    let mut parts: Vec<_> = owners
        .iter()
        .flat_map(Joiner::start_checkpoint)
        .map(Result::unwrap)
        .collect();
    for (_, part) in parts.iter_mut().step_by(2) {
        let compressed = compress_checkpoint(part);
        let filter_part = |part| filter_checkpoint(part, HASH_SEED, &PartitionSet::all(), |key| key.partition < 2000);
        assert_eq!(filter_part(&compressed).unwrap(), filter_part(part).unwrap());
        *part = compressed;
    }
    assert!(
        parts
            .iter()
            .fold(PartitionSet::default(), |listed, (partitions, _)| listed
                .union(partitions))
            .is_all()
    );
    let has_secret = owners[0].has_digest_secret() || matches!(event, OwnerEvent::Restore { owner_count: 2.. });
    let restore_owner = |partitions: PartitionSet| {
        let owner = Joiner::new(settings, HASH_SEED, partitions.clone(), time_ms);
        let mut owner = limit_joiner(owner.with_digest_secret(DIGEST_SECRET.filter(|_| has_secret)), memory);
        parts
            .iter()
            .filter(|(covered, _)| !covered.is_disjoint(&partitions))
            .for_each(|(_, part)| owner.restore(part).unwrap());
        owner
    };
    match event {
        OwnerEvent::Nothing => {}
        OwnerEvent::Restore { owner_count } => {
            let get_partitions = |index| {
                (0..PARTITION_COUNT)
                    .filter(|partition| partition / 100 % owner_count == index)
                    .collect()
            };
            *owners = (0..owner_count).map(get_partitions).map(restore_owner).collect();
        }
        OwnerEvent::Merge => owners
            .split_off(1)
            .into_iter()
            .for_each(|other| owners[0].merge(other).unwrap()),
        OwnerEvent::HandOver => {
            let lower_half = PartitionSet::from(0..PARTITION_COUNT / 2);
            let moved = owners[0].partitions().difference(&lower_half);
            owners[0].retain(&lower_half);
            owners.extend((!moved.is_empty()).then(|| restore_owner(moved)));
        }
    }
}

/// Returns the totals produced up to the start of each step, then up to the end, by those times.
fn run_owners(
    records: &[TestRecord],
    settings: JoinSettings,
    batch_size: usize,
    steps: &[SliceStep],
    memory: Option<&JoinMemory>,
    (first_secret, policy): (Option<DigestSecret>, &SlicePolicy),
) -> BTreeMap<u64, Totals> {
    let mut owners = vec![limit_joiner(
        Joiner::new(settings, HASH_SEED, PartitionSet::all(), START_MS).with_digest_secret(first_secret),
        memory,
    )];
    let mut slices = build_blocks(records, batch_size);
    let mut totals = Totals::default();
    let mut history = BTreeMap::new();
    for step in steps.iter().cycle() {
        let start_ms = slices.keys().next().copied().unwrap_or(END_MS);
        for owner in &mut owners {
            owner.advance_to(start_ms, policy).unwrap();
            totals.merge(&owner.take_totals());
        }
        history.insert(start_ms, totals.clone());
        apply_event(step.event, &mut owners, settings, memory);
        if slices.is_empty() {
            break;
        }
        let step_slices: Vec<_> = std::iter::from_fn(|| slices.pop_first())
            .take(step.slice_count)
            .collect();
        let end_ms = step_slices.last().unwrap().0 + SLICE_MS;
        for owner in &mut owners {
            let input = fetch_input(
                owner,
                &step_slices,
                step.blocks_per_chunk,
                step.hot_key_entry_count,
                memory,
            );
            owner.process_input(input, end_ms, policy).unwrap();
        }
    }
    assert!(
        owners
            .iter()
            .all(|owner| owner.memory_bytes() == 0 && !owner.has_spilled_state()),
        "state remains after all timeouts"
    );
    history
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn one_joiner_equals_the_model(records in generate_records()) {
        prop_assert_eq!(join_records(&records), compute_totals(&records, &JoinSettings::default(), &POLICY.rules));
    }

    #[test]
    fn combined_records_equal_the_model(
        hot_keys in prop::collection::vec(generate_hot_key(), 8),
        batch_size in 10..400usize,
        steps in generate_steps(),
    ) {
        let steps: Vec<_> = steps.into_iter().map(|step| SliceStep { hot_key_entry_count: 2, ..step }).collect();
        for records in hot_keys {
            let (_, totals) = run_owners(&records, JoinSettings::default(), batch_size, &steps, None, (DIGEST_SECRET, &POLICY)).pop_last().unwrap();
            prop_assert_eq!(totals, compute_totals(&records, &JoinSettings::default(), &POLICY.rules));
        }
    }

    #[test]
    fn exporters_as_numbers_apply_only_without_a_table(
        mut records in prop_oneof![generate_records(), generate_hot_key()],
        as_numbers in prop::collection::vec(prop::array::uniform2(prop::sample::select(&[0, 0, 7, 4_200_000_000][..])), 1..30),
        batch_size in 1..100usize,
        steps in generate_steps(),
        has_table in prop::bool::weighted(0.2),
    ) {
        records.iter_mut().zip(as_numbers.iter().cycle()).for_each(|((_, record), numbers)| record.as_numbers = *numbers);
        let policy = SlicePolicy { dimensions_from_ms: 0, ..if has_table { POLICY.clone() } else { PLAIN_POLICY.clone() } };
        let (_, totals) = run_owners(&records, JoinSettings::default(), batch_size, &steps, None, (DIGEST_SECRET, &policy)).pop_last().unwrap();
        prop_assert_eq!(totals, compute_dimension_totals(&records, &JoinSettings::default(), &policy.rules));
    }

    #[test]
    fn totals_at_every_time_are_independent_of_spilling(
        records in prop_oneof![generate_records(), generate_hot_key()],
        settings in generate_settings(),
        batch_size in 1..40usize,
        steps in generate_steps(),
        memory_settings in generate_memory_settings(),
        first_secret in prop_oneof![Just(None), Just(DIGEST_SECRET)],
    ) {
        set_thread_limits(Limits::DEFAULT.scale_down(Limits::MAX_DIVISOR));
        let (memory, store) = memory_settings.create_memory();
        let policy = if first_secret.is_some() { &*POLICY } else { &*PLAIN_POLICY };
        let history = run_owners(&records, settings, batch_size, &steps, Some(&memory), (first_secret, policy));
        prop_assert_eq!(history, run_owners(&records, settings, batch_size, &steps, None, (DIGEST_SECRET, policy)));
        prop_assert_eq!((memory.pool.get_reserved_bytes(), store.stored_bytes.load(Relaxed)), (0, 0));
    }

    #[test]
    fn totals_at_every_time_are_independent_of_ownership(
        records in generate_records().prop_shuffle(),
        settings in generate_settings(),
        batch_size in 1..40usize,
        steps in generate_steps(),
        first_secret in prop_oneof![Just(None), Just(DIGEST_SECRET)],
    ) {
        let policy = if first_secret.is_some() { &*POLICY } else { &*PLAIN_POLICY };
        let history = run_owners(&records, settings, batch_size, &steps, None, (first_secret, policy));
        let plain_history = run_owners(&records, settings, usize::MAX, &[PLAIN_STEP], None, (DIGEST_SECRET, policy));
        let expected_hours = compute_totals(&records, &settings, &policy.rules).split_by_hour();
        for (time_ms, totals) in history {
            prop_assert_eq!(&totals, &plain_history[&time_ms]);
            let closed_hours = ..=time_ms - settings.get_lookahead_ms() - HOUR_MS;
            let is_equal = totals.split_by_hour().range(closed_hours).eq(expected_hours.range(closed_hours));
            prop_assert!(is_equal, "the hours closed at {} ms differ from the model", time_ms);
        }
    }
}

/// Many keys at once fill the filters and runs, so that false positives and compaction occur.
#[test]
fn many_keys_equal_the_model() {
    let strategy = generate_records();
    let mut runner = TestRunner::deterministic();
    let mut records = Vec::new();
    for case_index in 0..10_000u16 {
        for (tap, mut record) in strategy.new_tree(&mut runner).unwrap().current() {
            for endpoint in [&mut record.source, &mut record.destination] {
                endpoint.address.0[13..15].copy_from_slice(&case_index.to_be_bytes());
            }
            records.push((tap, record));
        }
    }
    let expected = compute_totals(&records, &JoinSettings::default(), &POLICY.rules);
    assert!(join_records(&records) == expected);
    set_thread_limits(Limits::DEFAULT.scale_down(64));
    let memory_settings = MemorySettings {
        pool_bytes: 200_000,
        pass_bytes: 50_000,
        refusal_period: 100,
    };
    let mut joiner = create_joiner(START_MS).with_memory(memory_settings.create_memory().0);
    process_records(&mut joiner, &records, &POLICY);
    joiner.advance_to(END_MS, &POLICY).unwrap();
    assert!(joiner.take_totals() == expected);
}
