//! A fixed set of seeds for the model test of input. `docs/testing.md` describes longer runs.

use splitpath_proof::Rule;
use splitpath_simulator::{InputModel, InputSelection, SimulationOutcome};
use std::collections::BTreeSet;
use std::ops::Range;
use std::thread;

const DECLARED: InputModel = InputModel {
    selection: InputSelection::Declared,
    has_real_nodes: false,
};
const UNDECLARED: InputModel = InputModel {
    selection: InputSelection::Undeclared,
    ..DECLARED
};
const SEEDS: Range<u64> = 0..400;
/// The seeds that show the known issues I1 to I4.
const KNOWN_DECLARED_SEEDS: &[u64] = &[
    8, 69, 93, 105, 111, 122, 130, 132, 137, 140, 147, 158, 161, 163, 170, 180, 200, 207, 243, 286, 296, 304, 306, 311,
    328, 353, 385, 389,
];
const KNOWN_UNDECLARED_SEEDS: &[u64] = &[
    8, 9, 15, 26, 36, 37, 45, 52, 62, 105, 132, 134, 143, 156, 161, 185, 230, 239, 256, 261, 280, 282, 286, 298, 299,
    306, 311, 323, 330, 341, 356, 357, 359, 363, 385, 389,
];

const EXPECTED_FEATURES: [&str; 22] = [
    "is_healthy: true",
    "is_order_free: true",
    "shares_domain_id: true",
    "version: 9",
    "version: 10",
    "transport: None",
    "transport: Some(Udp)",
    "transport: Some(Tcp)",
    "transport: Some(Pipe)",
    "router: restart",
    "router: clock behind",
    "router: clock step",
    "router: failure",
    "router: rate change",
    "router: idle time",
    "router: sequence wrap",
    "step: files",
    "step: text",
    "step: crashed command",
    "step: withdrawal",
    "step: lost batch",
    "measured intervals",
];

/// Runs `seeds` on all cores, and returns their outcomes in order.
fn run_seeds(model: InputModel, seeds: &[u64]) -> Vec<SimulationOutcome> {
    let chunk_size = seeds.len().div_ceil(thread::available_parallelism().unwrap().get());
    let run_chunk = |chunk: &[u64]| Vec::from_iter(chunk.iter().map(|&seed| model.run_seed(seed)));
    thread::scope(|scope| {
        let workers = Vec::from_iter(
            seeds
                .chunks(chunk_size)
                .map(|chunk| scope.spawn(move || run_chunk(chunk))),
        );
        Vec::from_iter(workers.into_iter().flat_map(|worker| worker.join().unwrap()))
    })
}

fn list_events(outcomes: &[SimulationOutcome]) -> BTreeSet<&str> {
    let statistics = outcomes.iter().flat_map(|outcome| &outcome.statistics);
    BTreeSet::from_iter(
        statistics
            .filter(|(_, count)| **count > 0)
            .map(|(name, _)| name.as_str()),
    )
}

/// Runs `SEEDS`, of which only `known_seeds` may fail.
fn check_seeds(model: InputModel, known_seeds: &[u64]) -> Vec<SimulationOutcome> {
    let outcomes = run_seeds(model, &Vec::from_iter(SEEDS));
    let failures = (SEEDS.zip(&outcomes))
        .filter(|(seed, _)| !known_seeds.contains(seed))
        .filter_map(|(seed, outcome)| Some(format!("seed {seed}: {}", outcome.failures.first()?)));
    assert_eq!(Vec::from_iter(failures), [""; 0]);
    let events = list_events(&outcomes);
    let missing = EXPECTED_FEATURES.into_iter().filter(|name| !events.contains(name));
    assert_eq!(Vec::from_iter(missing), [""; 0]);
    outcomes
}

#[test]
fn measured_intervals_are_exact_and_each_rule_is_needed() {
    let declared = check_seeds(DECLARED, KNOWN_DECLARED_SEEDS);
    let is_wrong = |failure: &&String| failure.starts_with("a measured interval is wrong");
    let failures = declared.iter().flat_map(|outcome| &outcome.failures);
    assert_eq!(Vec::from_iter(failures.filter(is_wrong)), [""; 0]);

    let outcomes = [declared, check_seeds(UNDECLARED, KNOWN_UNDECLARED_SEEDS)].concat();
    let events = list_events(&outcomes);
    let is_unneeded = |rule: &&Rule| !events.contains(format!("fails without rule: {rule:?}").as_str());
    // Only the unit tests of `splitpath-proof` need the rule for duplicates.
    let rules = Rule::ALL.iter().filter(|rule| **rule != Rule::Duplicate);
    assert_eq!(Vec::from_iter(rules.filter(is_unneeded)), [&Rule::Gap; 0]);
}

#[test]
fn a_seed_determines_the_outcome() {
    let seeds = Vec::from_iter(0..20);
    let outcomes = run_seeds(DECLARED, &seeds);
    assert_eq!(outcomes, run_seeds(DECLARED, &seeds));
    assert_ne!(outcomes[0].history_hash, outcomes[1].history_hash);
}
