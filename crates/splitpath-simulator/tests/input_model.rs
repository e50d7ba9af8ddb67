//! A fixed set of seeds for the model test of input. `docs/internals/testing.md` describes longer runs.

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
/// Each of these declared seeds has had a wrong interval, a false mark or a refusal. See journal/bugs/input/model-seeds.md.
const REGRESSION_SEEDS: [u64; 84] = [
    566, 665, 820, 808074, 5007101, 7000511, 7001699, 100115, 100236, 100261, 100777, 101933, 102317, 102522, 102630,
    103646, 103779, 103936, 104110, 104458, 104516, 105466, 105625, 106227, 106724, 106727, 109806, 110200, 110660,
    112029, 112051, 112375, 112775, 200633, 200659, 205000, 209266, 301116, 302065, 305691, 309250, 309460, 313541,
    405074, 500355, 505346, 506130, 507821, 507828, 507967, 507993, 508032, 508798, 603690, 700006, 700075, 700128,
    700178, 700245, 700330, 700458, 700545, 701100, 701242, 701404, 702793, 703842, 706423, 706928, 802248, 802666,
    806857, 809452, 809917, 902361, 902803, 904317, 905642, 905946, 906290, 907585, 909623, 909850, 1102043,
];
/// Each line has the selection, a seed and one of its failures. These are the known issues I1 and I7.
const KNOWN_FAILURES: &str = include_str!("input_model_failures.tsv");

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

/// Runs `SEEDS` and the seeds of `KNOWN_FAILURES`. Their failures must equal those lines.
fn check_seeds(model: InputModel) -> Vec<SimulationOutcome> {
    let prefix = format!("{:?}\t", model.selection).to_lowercase();
    let known_lines = KNOWN_FAILURES.lines().filter(|line| line.starts_with(&prefix));
    let expected = BTreeSet::from_iter(known_lines.map(str::to_owned));
    let known_seeds = (expected.iter()).map(|line| line.split('\t').nth(1).unwrap().parse::<u64>().unwrap());
    let seeds = Vec::from_iter(BTreeSet::from_iter(SEEDS.chain(known_seeds)));
    let outcomes = run_seeds(model, &seeds);
    let mut actual = BTreeSet::new();
    for (seed, outcome) in seeds.iter().zip(&outcomes) {
        let kinds = (outcome.failures.iter()).map(|failure| failure.split(':').next().unwrap());
        actual.extend(kinds.map(|kind| format!("{prefix}{seed}\t{kind}")));
    }
    let new_lines = Vec::from_iter(actual.difference(&expected));
    let fixed_lines = Vec::from_iter(expected.difference(&actual));
    assert!(
        actual == expected,
        "new failures: {new_lines:#?}, fixed ones: {fixed_lines:#?}"
    );
    let events = list_events(&outcomes);
    let missing = EXPECTED_FEATURES.into_iter().filter(|name| !events.contains(name));
    assert_eq!(Vec::from_iter(missing), [""; 0]);
    outcomes
}

fn check_regression_seeds() -> Vec<SimulationOutcome> {
    let outcomes = run_seeds(DECLARED, &REGRESSION_SEEDS);
    let failures = (REGRESSION_SEEDS.iter().zip(&outcomes)).filter(|(_, outcome)| !outcome.failures.is_empty());
    assert_eq!(Vec::from_iter(failures.map(|(seed, _)| *seed)), [0; 0]);
    outcomes
}

#[test]
fn measured_intervals_are_exact_and_each_rule_is_needed() {
    let outcomes = [check_seeds(DECLARED), check_seeds(UNDECLARED), check_regression_seeds()].concat();
    let events = list_events(&outcomes);
    let is_unneeded = |rule: &&Rule| !events.contains(format!("fails without rule: {rule:?}").as_str());
    // One seed in 10,000 needs the rule for duplicates.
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
