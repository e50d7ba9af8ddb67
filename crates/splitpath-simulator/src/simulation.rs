//! Runs one seed: a phase with faults, a recovery phase in which every hour must close, and the checks.

use crate::checks::{compare_with_files, count_versions, find_unfinished_work, list_violations};
use crate::cluster::SimulatedCluster;
use crate::faults::FaultInjector;
use crate::moves::FIRST_MOVE_SEED;
use crate::object_store::{FIRST_STORE_SEED, SimulatedStore};
use crate::scenario::{Scenario, ScenarioFeatures};
use splitpath_limits::{Limits, set_thread_limits};
use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::sync::Arc;

/// The time after the start of the last fault in which the reports must become complete and exact.
const RECOVERY_TIMEOUT_MS: u64 = 180_000;
const CHECK_INTERVAL_MS: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SimulationOutcome {
    /// Empty if the seed has passed.
    pub failures: Vec<String>,
    /// A hash of every packet and history event, with their times.
    pub history_hash: u64,
    /// How often each fault and other notable event occurred.
    pub statistics: BTreeMap<String, u64>,
}

/// Simulates the scenario and faults of `seed` on the calling thread. Equal seeds give equal outcomes.
pub fn run_seed(seed: u64) -> SimulationOutcome {
    catch_unwind(|| simulate_cluster(seed)).unwrap_or_else(|_| SimulationOutcome {
        failures: vec!["a simulated process panicked".into()],
        ..SimulationOutcome::default()
    })
}

/// Returns the optional parts of the scenario of `seed`, such as `has_zones: true, ..., disaster: Some(ZoneLoss)`.
pub fn describe_features(seed: u64) -> String {
    format!("{:?}", ScenarioFeatures::generate(&mut fastrand::Rng::with_seed(seed)))
}

fn simulate_cluster(seed: u64) -> SimulationOutcome {
    set_thread_limits(Limits::DEFAULT);
    let mut random = fastrand::Rng::with_seed(seed);
    let mut scenario = Scenario::generate(&mut random);
    if seed >= FIRST_MOVE_SEED {
        while scenario.features.may_lose_data() || scenario.features.is_single_failure {
            scenario = Scenario::generate(&mut random);
        }
        scenario.add_moves(&mut random);
    }
    let has_store = seed >= FIRST_STORE_SEED && (seed < FIRST_MOVE_SEED || seed % 2 == 1);
    scenario.object_store = has_store.then(|| SimulatedStore::generate(&mut random, &mut scenario));
    let scenario = Arc::new(scenario);
    tracing::info!(
        "{} nodes in the zones {:?}, {:?}, {:?}, {:?}",
        scenario.node_count,
        scenario.zone_letters,
        scenario.features,
        scenario.storage,
        scenario.engine
    );
    set_thread_limits(scenario.limits);
    let mut injector = FaultInjector::new(random.fork(), &scenario);
    let mut cluster = SimulatedCluster::new(scenario.clone(), random);
    let failures = run_and_check(&mut cluster, &mut injector).unwrap_or_else(|failure| vec![failure]);
    let mut world = cluster.world.lock();
    let encoded_history = postcard::to_vec(&world.history).expect("the history is serializable");
    world.packet_hasher.update(&encoded_history);
    let totals = [
        ("simulated seconds", world.now_ms / 1000),
        ("packets", world.packet_count),
    ];
    let totals = totals.into_iter().chain(count_versions(&world.history));
    world
        .statistics
        .extend(totals.map(|(name, count)| (name.to_owned(), count)));
    SimulationOutcome {
        failures,
        history_hash: world.packet_hasher.digest(),
        statistics: std::mem::take(&mut world.statistics),
    }
}

fn run_and_check(cluster: &mut SimulatedCluster, injector: &mut FaultInjector) -> Result<Vec<String>, String> {
    run_until_recovered(cluster, injector)?;
    let mut violations = list_violations(&cluster.world.lock(), &cluster.scenario);
    if !cluster.scenario.features.has_moves && cluster.resend_files() {
        run_until_recovered(cluster, injector)?;
        violations.extend(compare_with_files(&mut cluster.world.lock(), &cluster.scenario));
    }
    Ok(violations)
}

fn run_until_recovered(cluster: &mut SimulatedCluster, injector: &mut FaultInjector) -> Result<(), String> {
    let fault_duration_ms = cluster.scenario.fault_duration_ms;
    let deadline_ms = fault_duration_ms.max(cluster.now_ms()) + RECOVERY_TIMEOUT_MS;
    cluster.world.lock().finished_at_ms = None;
    loop {
        injector.inject_faults(cluster);
        cluster.run_tick();
        cluster.world.lock().failures.pop().map_or(Ok(()), Err)?;
        let now_ms = cluster.now_ms();
        if now_ms < fault_duration_ms || injector.has_scheduled_steps() || !now_ms.is_multiple_of(CHECK_INTERVAL_MS) {
            continue;
        }
        let Some(description) = find_unfinished_work(cluster) else {
            return Ok(());
        };
        if now_ms >= deadline_ms {
            let world = cluster.world.lock();
            return Err(format!(
                "{description}; status {}; {}",
                world.last_status, world.redundancy_blocker
            ));
        }
    }
}
