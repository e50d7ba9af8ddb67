//! A fixed set of seeds. `docs/testing.md` describes longer runs.

use splitpath_simulator::run_seed;
use std::ops::Range;

fn check_seeds(seeds: Range<u64>) {
    for seed in seeds {
        assert_eq!(run_seed(seed).failures, [""; 0], "seed {seed}");
    }
}

#[test]
fn seeds_0_to_49_keep_every_promise() {
    check_seeds(0..50);
}

#[test]
fn seeds_50_to_99_keep_every_promise() {
    check_seeds(50..100);
}

#[test]
fn a_seed_determines_the_history() {
    let outcomes: Vec<_> = (100..106).map(run_seed).collect();
    assert_eq!(outcomes, (100..106).map(run_seed).collect::<Vec<_>>());
    assert_ne!(outcomes[0].history_hash, outcomes[1].history_hash);
}
