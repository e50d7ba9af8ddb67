//! A fixed set of seeds. `docs/internals/testing.md` describes longer runs.

use splitpath_simulator::{FIRST_MOVE_SEED, FIRST_STORE_SEED, run_seed};
use std::collections::BTreeSet;
use std::iter::from_fn;
use std::ops::Range;
use std::sync::Mutex;
use std::thread;

/// Each occurs in more than a twentieth of all seeds.
const EXPECTED_EVENTS: [&str; 50] = [
    "KillNode",
    "StopNode",
    "PowerLoss",
    "CrashDuringWrite",
    "ClusterPowerLoss",
    "PauseNode",
    "KillTap",
    "PauseTap",
    "DuplicateTap",
    "Isolation",
    "Partition",
    "OneWayPartition",
    "SlowNetwork",
    "PacketLoss",
    "SlowDisk",
    "SlowProcessor",
    "ClockStep",
    "FullDisk",
    "FailingDisk",
    "Corruption",
    "BlobLoss",
    "EmptyDisk",
    "DestroyNode",
    "RestoreOldDisk",
    "OldDiskInMinority",
    "ZoneOutage",
    "ZoneLoss",
    "TapSiteLoss",
    "Restore",
    "takeover",
    "resent files",
    "resent files with running totals",
    "RemoveNode",
    "RetireTap",
    "FillRaftLog",
    "ReassignRoles",
    "corrected versions",
    "shed versions",
    "rule change",
    "log expiry",
    "fault during a correction",
    "fault during a spill",
    "fault during unrestored shedding",
    "late records during a correction",
    "interrupted correction",
    "filtered stage",
    "shared scan",
    "patched step",
    "rebalancing during a correction",
    "finished correction during a reclassification",
];

/// Returns the names of the events that occurred.
fn check_seeds(seeds: Range<u64>) -> BTreeSet<String> {
    let mut events = BTreeSet::new();
    for seed in seeds {
        let outcome = run_seed(seed);
        assert_eq!(outcome.failures, [""; 0], "seed {seed}");
        events.extend(
            outcome
                .statistics
                .into_iter()
                .filter(|(_, count)| *count > 0)
                .map(|(name, _)| name),
        );
    }
    events
}

fn check_seeds_in_parallel(seeds: Range<u64>) -> BTreeSet<String> {
    let seeds = Mutex::new(seeds);
    let take_seed = || seeds.lock().unwrap().next();
    let check_remaining_seeds = || BTreeSet::from_iter(from_fn(take_seed).flat_map(|seed| check_seeds(seed..seed + 1)));
    thread::scope(|scope| {
        let thread_count = thread::available_parallelism().unwrap().get();
        let workers = Vec::from_iter((0..thread_count).map(|_| scope.spawn(check_remaining_seeds)));
        BTreeSet::from_iter(workers.into_iter().flat_map(|worker| worker.join().unwrap()))
    })
}

#[test]
fn seeds_0_to_99_keep_every_promise_under_every_fault() {
    let events = check_seeds_in_parallel(0..100);
    let missing: Vec<_> = EXPECTED_EVENTS
        .into_iter()
        .filter(|name| !events.contains(*name))
        .collect();
    assert_eq!(missing, [""; 0]);
}

#[test]
fn hour_whose_only_records_are_lost_with_their_tap_gets_a_marked_version() {
    assert!(check_seeds(2162..2163).contains("TapSiteLoss"));
}

#[test]
fn later_file_supplies_released_records() {
    assert!(check_seeds(3043..3044).contains("LogLoss"));
}

#[test]
fn withdrawal_removes_marks_of_undecodable_files() {
    assert!(check_seeds(104_008..104_009).contains("WithdrawRecords"));
}

#[test]
fn reordered_first_datagrams_leave_no_gap() {
    for seed in [5065, 5244, 30364] {
        check_seeds(seed..seed + 1);
    }
}

#[test]
fn records_past_retention_get_the_rules_of_an_unfinished_reclassification() {
    assert!(check_seeds(8_001_667..8_001_668).contains("unjoined versions"));
}

#[test]
fn a_seed_determines_the_history() {
    let outcomes: Vec<_> = (100..106).map(run_seed).collect();
    assert_eq!(outcomes, (100..106).map(run_seed).collect::<Vec<_>>());
    assert_ne!(outcomes[0].history_hash, outcomes[1].history_hash);
}

#[test]
fn seeds_with_an_object_store_keep_every_promise() {
    let events = check_seeds_in_parallel(FIRST_STORE_SEED..FIRST_STORE_SEED + 32);
    for name in ["eviction", "stage in evicted time", "Restore", "mistyped retention"] {
        assert!(events.contains(name), "{name}");
    }
}

#[test]
fn seeds_with_moves_keep_every_promise() {
    let events = check_seeds_in_parallel(FIRST_MOVE_SEED..FIRST_MOVE_SEED + 16);
    assert!(events.contains("MoveRecords"));
}
