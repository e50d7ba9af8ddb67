//! The join equals the reference model under any chunking, ownership and checkpoints.

use crate::harness::{END_MS, HASH_SEED, POLICY, START_MS, TestRecord, build_blocks, fetch_input, join_records};
use crate::strategies::{generate_hot_key, generate_records, generate_settings};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::{RngSeed, TestRunner};
use splitpath_join::reference_model::compute_totals;
use splitpath_join::{Joiner, compress_checkpoint, filter_checkpoint};
use splitpath_record::time::{HOUR_MS, SLICE_MS};
use splitpath_record::{JoinSettings, PARTITION_COUNT, PartitionSet};
use splitpath_report::Totals;
use std::collections::BTreeMap;

/// What happens to the owners before a slice.
#[derive(Clone, Copy, Debug)]
enum OwnerEvent {
    Nothing,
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

fn apply_event(event: OwnerEvent, owners: &mut Vec<Joiner>, settings: JoinSettings) {
    let time_ms = owners[0].time_ms();
    let mut parts: Vec<_> = owners.iter().flat_map(Joiner::start_checkpoint).collect();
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
    let restore_owner = |partitions: PartitionSet| {
        let mut owner = Joiner::new(settings, HASH_SEED, partitions.clone(), time_ms);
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
) -> BTreeMap<u64, Totals> {
    let mut owners = vec![Joiner::new(settings, HASH_SEED, PartitionSet::all(), START_MS)];
    let mut slices = build_blocks(records, batch_size);
    let mut totals = Totals::default();
    let mut history = BTreeMap::new();
    for step in steps.iter().cycle() {
        let start_ms = slices.keys().next().copied().unwrap_or(END_MS);
        for owner in &mut owners {
            owner.advance_to(start_ms, &POLICY);
            totals.merge(&owner.take_totals());
        }
        history.insert(start_ms, totals.clone());
        apply_event(step.event, &mut owners, settings);
        if slices.is_empty() {
            break;
        }
        let step_slices: Vec<_> = std::iter::from_fn(|| slices.pop_first())
            .take(step.slice_count)
            .collect();
        let end_ms = step_slices.last().unwrap().0 + SLICE_MS;
        for owner in &mut owners {
            let input = fetch_input(owner, &step_slices, step.blocks_per_chunk, step.hot_key_entry_count);
            owner.process_input(input, end_ms, &POLICY).unwrap();
        }
    }
    assert!(
        owners.iter().all(|owner| owner.memory_bytes() == 0),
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
            let (_, totals) = run_owners(&records, JoinSettings::default(), batch_size, &steps).pop_last().unwrap();
            prop_assert_eq!(totals, compute_totals(&records, &JoinSettings::default(), &POLICY.rules));
        }
    }

    #[test]
    fn totals_at_every_time_are_independent_of_ownership(
        records in generate_records().prop_shuffle(),
        settings in generate_settings(),
        batch_size in 1..40usize,
        steps in generate_steps(),
    ) {
        let history = run_owners(&records, settings, batch_size, &steps);
        let plain_history = run_owners(&records, settings, usize::MAX, &[PLAIN_STEP]);
        let expected_hours = compute_totals(&records, &settings, &POLICY.rules).split_by_hour();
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
    assert!(join_records(&records) == compute_totals(&records, &JoinSettings::default(), &POLICY.rules));
}
