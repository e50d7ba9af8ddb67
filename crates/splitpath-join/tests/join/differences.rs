//! A correction that joins only the changed keys must equal a full replay, cell for cell.

use crate::harness::{
    DIGEST_SECRET, END_MS, HASH_SEED, HOUR_BOUNDARY_MS, POLICY, START_MS, TapBlock, TestRecord, build_blocks,
    create_policy,
};
use crate::memory_store::{MemorySettings, limit_joiner};
use crate::strategies::{generate_records, generate_settings, parse_endpoint};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use splitpath_join::{
    GapSearch, JoinDifference, JoinInput, Joiner, KeyHash, KeySet, Scatter, SlicePolicy, decode_keys, encode_keys,
};
use splitpath_record::protocol::TCP;
use splitpath_record::tcp_flags::{PSH, SYN};
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS, SLICE_MS, align_down};
use splitpath_record::{JoinSettings, PARTITION_COUNT, PartitionSet, Record};
use splitpath_report::Totals;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

static OTHER_POLICY: LazyLock<SlicePolicy> =
    LazyLock::new(|| create_policy(r#"rule = [{ label = "changed", server_port = [443] }]"#));

type TestLog = BTreeMap<u64, Vec<TapBlock>>;

/// The records and rules of one side of a correction.
struct History {
    log: TestLog,
    /// `OTHER_POLICY` is in force for this input.
    other_rules_ms: Range<u64>,
}

fn read_input(log: &TestLog, time_ms: Range<u64>, keys: Option<&[KeyHash]>) -> JoinInput {
    let mut input = JoinInput::default();
    let keys = keys.map(|keys| Arc::new(splitpath_join::KeyFilter::from_iter(keys.iter().copied())));
    for (&slice_ms, blocks) in log.range(time_ms) {
        let mut scatter = Scatter::with_keys(HASH_SEED, keys.clone());
        blocks
            .iter()
            .for_each(|(tap, block)| scatter.add_block(*tap, block).unwrap());
        input
            .add_frames(
                HASH_SEED,
                slice_ms,
                scatter.finish().unwrap().extract(&PartitionSet::all()).concat().into(),
            )
            .unwrap();
    }
    input
}

/// Lists the keys of one partition or group at a time.
fn list_differing_keys(difference: &JoinDifference) -> Vec<KeyHash> {
    let (mut keys, mut searched) = (Vec::new(), 0..0);
    while searched.end < PARTITION_COUNT {
        let added;
        (added, searched) = difference.list_differing_keys(searched.end, 1).unwrap();
        keys.extend(added);
    }
    assert_eq!(keys, difference.list_differing_keys(0, usize::MAX).unwrap().0);
    keys
}

impl History {
    fn advance_joiner(&self, joiner: &mut Joiner, until_ms: u64, keys: Option<&[KeyHash]>) {
        let Range { start, end } = self.other_rules_ms;
        for (end_ms, policy) in [(start, &*POLICY), (end, &*OTHER_POLICY), (u64::MAX, &*POLICY)] {
            let time_ms = joiner.time_ms()..end_ms.clamp(joiner.time_ms(), until_ms);
            joiner
                .process_input(read_input(&self.log, time_ms.clone(), keys), time_ms.end, policy)
                .unwrap();
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Case {
    settings: JoinSettings,
    kept: Vec<TestRecord<'static>>,
    withdrawn: Vec<TestRecord<'static>>,
    late: Vec<TestRecord<'static>>,
    /// Before and after the correction.
    other_rules_ms: [Range<u64>; 2],
    /// The live join has reached this time when the correction patches it. All changes are earlier.
    live_ms: u64,
    memory: Option<MemorySettings>,
}

impl Case {
    /// Returns the totals of full replays without and with the change, after comparing the latter with a correction.
    fn check_correction(&self) -> [Totals; 2] {
        let create_joiner = |time_ms| {
            Joiner::new(self.settings, HASH_SEED, PartitionSet::all(), time_ms).with_digest_secret(DIGEST_SECRET)
        };
        let memory = self.memory.map(|settings| settings.create_memory().0);
        let create_limited_joiner = |time_ms| limit_joiner(create_joiner(time_ms), memory.as_ref());
        let histories = [(&self.withdrawn, 0), (&self.late, 1)].map(|(records, index)| History {
            log: build_blocks(&[&self.kept[..], records].concat(), 5),
            other_rules_ms: self.other_rules_ms[index].clone(),
        });
        let [old, new] = &histories;
        let mut live = create_limited_joiner(START_MS);
        old.advance_joiner(&mut live, self.live_ms, None);

        let changes = build_blocks(&[&self.withdrawn[..], &self.late].concat(), 5);
        let mut changed_input = read_input(&changes, 0..self.live_ms, None);
        memory.as_ref().inspect(|memory| changed_input.limit_memory(memory));
        let changed_keys: Vec<_> = changed_input
            .list_keys(HASH_SEED)
            .unwrap()
            .into_iter()
            .map(|(_, key)| key)
            .collect();
        let keys = (old.other_rules_ms == new.other_rules_ms).then_some(&changed_keys[..]);
        let start_ms = changes
            .keys()
            .next()
            .filter(|_| keys.is_some())
            .map_or(START_MS, |&slice_ms| slice_ms);
        let mut search = GapSearch::new(&self.settings, &changed_keys, start_ms);
        while let Some((time_ms, keys)) = search.start_next_scan() {
            search.finish_scan(read_input(&old.log, time_ms, Some(&keys)).list_keys(HASH_SEED).unwrap());
        }
        let mut initial = create_limited_joiner(search.get_start_ms().unwrap_or(start_ms));
        old.advance_joiner(&mut initial, start_ms, keys);

        let mut difference = JoinDifference::new(initial).unwrap();
        difference.record_changed_input(&changed_input);
        let rule_ends_ms = self
            .other_rules_ms
            .iter()
            .filter(|_| keys.is_none())
            .map(|time_ms| time_ms.end);
        let mut time_ms = rule_ends_ms
            .chain(changes.keys().map(|slice_ms| slice_ms + SLICE_MS))
            .fold(start_ms, u64::max);
        let mut keys = keys.map(<[_]>::to_vec);
        let patched_keys = loop {
            for (history, joiner) in histories.iter().zip(&mut difference.joiners) {
                history.advance_joiner(joiner, time_ms, keys.as_deref());
            }
            // After the last change, only the flows that still differ are followed.
            let differing = decode_keys(&encode_keys(&list_differing_keys(&difference))).unwrap();
            difference.retain_keys(&differing.iter().copied().collect()).unwrap();
            if differing.is_empty() || time_ms == self.live_ms {
                break KeySet::from_iter(differing);
            }
            (time_ms, keys) = (self.live_ms.min(2 * time_ms - start_ms), Some(differing));
        };
        if !patched_keys.is_empty() {
            live.remove_keys(&patched_keys).unwrap();
            difference.joiners[1]
                .start_checkpoint()
                .map(Result::unwrap)
                .for_each(|(_, part)| live.restore(&part).unwrap());
        }
        new.advance_joiner(&mut live, END_MS, None);
        let mut actual = live.take_totals();
        actual.merge(&difference.take_totals());

        let replays = histories.each_ref().map(|history| {
            let mut joiner = create_joiner(START_MS);
            history.advance_joiner(&mut joiner, END_MS, None);
            joiner.take_totals()
        });
        assert_eq!(actual, replays[1]);
        replays
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn difference_equals_full_replay(
        settings in generate_settings(),
        records in generate_records(),
        roles in prop::collection::vec(0..8u8, 1..30),
        slice_indexes in prop::array::uniform4(60..200u64),
        is_reclassified in prop::bool::weighted(0.2),
    ) {
        let [live_ms, rule_times_ms @ ..] = slice_indexes.map(|index| START_MS + index * SLICE_MS);
        let mut rule_times_ms = rule_times_ms.map(|time_ms| time_ms.min(live_ms));
        rule_times_ms.sort_unstable();
        let other_rules_ms = [0, usize::from(is_reclassified)].map(|index| rule_times_ms[index]..rule_times_ms[2]);
        let mut case = Case { settings, other_rules_ms, live_ms, ..Case::default() };
        for (&(tap, record), role) in records.iter().zip(roles.iter().cycle()) {
            record.cut_at_intervals(|piece| match role {
                0 if piece.start_ms < live_ms => case.late.push((tap, *piece)),
                1 if piece.start_ms < live_ms => case.withdrawn.push((tap, *piece)),
                _ => case.kept.push((tap, *piece)),
            });
        }
        case.check_correction();
        let pool_bytes = 200 * usize::from(roles[0]);
        case.memory = Some(MemorySettings { pool_bytes, pass_bytes: 500, refusal_period: 7 });
        case.check_correction();
    }
}

/// Returns a record of 1,000 bytes on one TCP key, at `time_ms` relative to `START_MS`.
fn create_record(is_reply: bool, time_ms: Range<u64>, tcp_flags: u8, server_name: &'static str) -> TestRecord<'static> {
    let mut endpoints = ["10.0.0.9:50000", "10.0.0.1:443"].map(parse_endpoint);
    endpoints.rotate_left(is_reply.into());
    let [source, destination] = endpoints;
    let server_name = server_name.as_bytes();
    let start_ms = START_MS + time_ms.start;
    let end_ms = START_MS + time_ms.end;
    let record = Record {
        start_ms,
        end_ms,
        protocol: TCP,
        source,
        destination,
        tcp_flags,
        server_name,
        ..Record::default()
    };
    (
        is_reply.into(),
        Record {
            byte_count: 1000,
            ..record
        },
    )
}

fn create_exchange(time_ms: Range<u64>) -> Vec<TestRecord<'static>> {
    [false, true]
        .map(|is_reply| create_record(is_reply, time_ms.clone(), PSH, ""))
        .into()
}

fn count_flows(totals: Totals) -> i128 {
    totals.iter_traffic().map(|(.., counters)| counters.flows).sum()
}

/// Returns the only label of the hour that contains `time_ms`.
fn get_label(totals: &Totals, time_ms: u64) -> &str {
    let mut cells = totals
        .iter_traffic()
        .filter(|(key, ..)| key.interval.hour_start_ms() == align_down(time_ms, HOUR_MS));
    let (_, class, _) = cells.next().unwrap();
    assert!(cells.all(|(_, other, _)| other == class));
    &class.label
}

#[test]
fn late_record_merges_two_flows() {
    let kept = [create_exchange(0..1000), create_exchange(900_000..901_000)].concat();
    let late = vec![create_record(false, 450_000..450_000, PSH, "")];
    let case = Case {
        kept,
        late,
        live_ms: HOUR_BOUNDARY_MS,
        ..Case::default()
    };
    assert_eq!(case.check_correction().map(count_flows), [2, 1]);
}

#[test]
fn late_record_splits_a_flow() {
    let kept = [create_exchange(0..1000), create_exchange(200_000..201_000)].concat();
    let late = vec![create_record(false, 199_000..199_000, SYN, "")];
    let case = Case {
        kept,
        late,
        live_ms: HOUR_BOUNDARY_MS,
        ..Case::default()
    };
    assert_eq!(case.check_correction().map(count_flows), [1, 2]);
}

#[test]
fn late_record_changes_the_head_of_a_flow_that_is_live_days_later() {
    let late = vec![create_record(false, 1..1, PSH, "b.test")];
    let case = Case {
        kept: create_exchange(0..3 * DAY_MS),
        late,
        live_ms: START_MS + 2 * DAY_MS,
        ..Case::default()
    };
    let replays = case.check_correction();
    assert_eq!(
        replays
            .each_ref()
            .map(|totals| get_label(totals, START_MS + 3 * DAY_MS - 1)),
        ["other", "web"]
    );
}

#[test]
fn late_record_makes_a_late_join_across_an_hour_boundary_and_a_rule_change() {
    let kept = vec![create_record(false, HOUR_MS - INTERVAL_MS..3 * HOUR_MS, PSH, "b.test")];
    let late = vec![create_record(
        true,
        HOUR_MS + 2 * INTERVAL_MS..HOUR_MS + 2 * INTERVAL_MS,
        PSH,
        "",
    )];
    for (rules_ms, expected) in [(0..0, "web"), (HOUR_BOUNDARY_MS + INTERVAL_MS..END_MS, "changed")] {
        let other_rules_ms = [rules_ms.clone(), rules_ms];
        let live_ms = HOUR_BOUNDARY_MS + HOUR_MS;
        let case = Case {
            kept: kept.clone(),
            late: late.clone(),
            other_rules_ms,
            live_ms,
            ..Case::default()
        };
        let [_, totals] = case.check_correction();
        let labels = [0, 1, 2].map(|index| get_label(&totals, START_MS + index * HOUR_MS));
        assert_eq!(labels, ["unclassified-one-sided", expected, expected]);
    }
}
