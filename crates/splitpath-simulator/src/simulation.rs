//! Runs one seed: a phase with faults, a healing phase in which every hour must close, and the checks.

use crate::cluster::Cluster;
use crate::faults::FaultInjector;
use crate::scenario::Scenario;
use crate::world::World;
use splitpath_history::{Event, Promise, TimedEvent, check_history};
use splitpath_report::HourReport;
use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::sync::Arc;

/// The time after the start of the last fault in which the reports must become complete and exact.
const HEALING_TIMEOUT_MS: u64 = 180_000;
const CHECK_INTERVAL_MS: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Empty if the seed has passed.
    pub failures: Vec<String>,
    /// A hash of every packet and history event, with their times.
    pub history_hash: u64,
    /// How often each fault and other notable event occurred.
    pub statistics: BTreeMap<String, u64>,
}

/// Simulates the scenario and faults of `seed` on the calling thread. Equal seeds give equal outcomes.
pub fn run_seed(seed: u64) -> Outcome {
    catch_unwind(|| simulate_cluster(seed))
        .unwrap_or_else(|_| Outcome { failures: vec!["a simulated process panicked".into()], ..Outcome::default() })
}

fn simulate_cluster(seed: u64) -> Outcome {
    let mut random = fastrand::Rng::with_seed(seed);
    let scenario = Arc::new(Scenario::generate(&mut random));
    tracing::info!(
        "{} nodes, {:?}, {:?}, {:?}",
        scenario.node_count,
        scenario.features,
        scenario.storage,
        scenario.engine
    );
    let mut injector = FaultInjector::new(random.fork(), scenario.founder_count);
    let mut cluster = Cluster::new(scenario.clone(), random);
    let mut finished_at_ms = None;
    let failures = loop {
        injector.inject_faults(&mut cluster);
        cluster.run_tick();
        let now_ms = cluster.now_ms();
        let failures = std::mem::take(&mut cluster.world.lock().failures);
        if !failures.is_empty() {
            break failures;
        }
        if now_ms < scenario.fault_duration_ms
            || injector.has_scheduled_steps()
            || !now_ms.is_multiple_of(CHECK_INTERVAL_MS)
        {
            continue;
        }
        let is_overdue = now_ms >= scenario.fault_duration_ms + HEALING_TIMEOUT_MS;
        let mut failures = list_unfinished_work(&cluster, &mut finished_at_ms);
        if failures.is_empty() || is_overdue {
            failures.extend(list_violations(&cluster.world.lock(), &scenario));
        }
        if is_overdue && !failures.is_empty() {
            let world = cluster.world.lock();
            failures[0] += &format!("; status {}; {}", world.last_status, world.redundancy_blocker);
        }
        if failures.is_empty() || is_overdue {
            break failures;
        }
    };
    let mut world = cluster.world.lock();
    let reports = get_last_reports(&world.history).to_vec();
    for report in reports {
        let is_correction = report.version > 1;
        let properties = [
            ("corrected versions", is_correction),
            ("shed versions", is_shed(&report)),
            ("unjoined versions", is_unjoined(&report)),
        ];
        properties.into_iter().filter(|(_, is_true)| *is_true).for_each(|(name, _)| world.count_event(name));
    }
    let encoded_history = postcard::to_vec(&world.history).expect("the history is serializable");
    world.packet_hasher.update(&encoded_history);
    let totals = [("simulated seconds", world.now_ms / 1000), ("packets", world.packet_count)];
    let statistics =
        totals.into_iter().map(|(name, count)| (name.to_owned(), count)).chain(std::mem::take(&mut world.statistics));
    Outcome { failures, history_hash: world.packet_hasher.digest(), statistics: statistics.collect() }
}

/// Describes what has not recovered or finished yet. Sets `finished_at_ms` once only a last read is missing.
fn list_unfinished_work(cluster: &Cluster, finished_at_ms: &mut Option<u64>) -> Vec<String> {
    let mut descriptions: Vec<_> =
        cluster.list_unfinished_taps().iter().map(|tap| format!("tap {tap} has not finished")).collect();
    let states = cluster.list_running_nodes().map(|(_, node)| node.control.get_state());
    let state = states.max_by_key(|state| state.version).unwrap_or_default();
    for (machine, node) in cluster.list_running_nodes() {
        if !state.membership.is_up(node.control.node_id()) {
            descriptions.push(format!("node {machine} has not rejoined the cluster"));
        }
    }
    if !cluster.operations.is_empty() {
        descriptions.push(format!("one of the operations {:?} has not finished", cluster.scenario.operations));
    }
    if descriptions.is_empty() {
        let finished_at_ms = *finished_at_ms.get_or_insert(cluster.now_ms());
        if cluster.world.lock().redundant_at_ms < finished_at_ms {
            descriptions.push("redundancy is not restored".into());
        }
        if find_last_read(&cluster.world.lock().history).is_none_or(|(time_ms, _)| time_ms < finished_at_ms) {
            descriptions.push("no node serves the reports".into());
        }
    }
    descriptions
}

/// Returns the response to the latest read that has one.
fn get_last_reports(history: &[TimedEvent]) -> &[HourReport] {
    find_last_read(history).map_or(&[], |(_, reports)| reports)
}

fn find_last_read(history: &[TimedEvent]) -> Option<(u64, &[HourReport])> {
    let reads = history.iter().filter_map(|entry| match &entry.event {
        Event::ReportsRead { requested_at_ms, reports } => Some((*requested_at_ms, &reports[..])),
        _ => None,
    });
    reads.max_by_key(|(requested_at_ms, _)| *requested_at_ms)
}

fn is_shed(report: &HourReport) -> bool {
    report.taps.iter().any(|tap| tap.outcomes.shed_bytes > 0)
}

fn is_unjoined(report: &HourReport) -> bool {
    report.notes.iter().any(|note| note.contains("not be joined"))
}

/// Rows may differ from the ground truth only if the log has expired before a correction could read it.
fn list_violations(world: &World, scenario: &Scenario) -> Vec<String> {
    let history = &world.history;
    let may_expire = scenario.features.has_short_retention || world.statistics.contains_key("FullDisk");
    let hours = get_last_reports(history).chunk_by(|left, right| left.hour == right.hour);
    let is_inexact = hours.filter_map(<[_]>::last).any(|report| is_shed(report) || is_unjoined(report));
    let mut violations = check_history(history, &scenario.expectation);
    if may_expire && (is_inexact || world.has_expired_with_wrong_rules) {
        violations
            .retain(|violation| violation.promise != Promise::Joining || !violation.description.contains(" row "));
    }
    violations.iter().map(ToString::to_string).collect()
}
