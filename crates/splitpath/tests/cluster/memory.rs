//! Skewed input and small memory budgets change no report.

use crate::support::{TestCluster, TestTrace, wait_until};

#[test]
fn combined_records_of_hot_keys_are_counted_exactly() {
    let trace = TestTrace::generate("--taps 2 --rate 200 --duration 2m --hot-key-share 0.9");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    assert_eq!(cluster.wait_for_truth(&trace), [1]);
}

#[test]
fn flows_beyond_the_memory_budget_are_joined_in_several_passes() {
    let trace = TestTrace::generate("--taps 2 --rate 2000 --duration 2m");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(3, "engine", "memory_budget_bytes = 2_000_000");
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    wait_until(|| {
        let alarms = cluster.fetch_status()["alarms"].to_string();
        if alarms.contains("raise engine.memory_budget_bytes") {
            Ok(())
        } else {
            Err(alarms)
        }
    });
    assert_eq!(cluster.wait_for_truth(&trace), [1]);
}
