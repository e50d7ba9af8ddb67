//! Bypass at the source, shedding of classification, and the restoration of shed labels.

use crate::late_records::fetch_hours;
use crate::rules::get_row;
use crate::support::{TestCluster, TestTrace, expect_success};
use serde_json::Value;

/// Returns each tap's counter for `outcome`.
fn list_outcome_bytes(hour: &Value, outcome: &str) -> Vec<u64> {
    hour["taps"]
        .as_array()
        .unwrap()
        .iter()
        .map(|tap| tap["outcomes"][outcome].as_u64().unwrap())
        .collect()
}

#[test]
fn shed_bytes_are_counted_as_overload_and_then_restored() {
    let trace = TestTrace::generate("--taps 2 --rate 50 --duration 50m --regex-share 1 --bypass-share 0");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(3, "engine", "max_classification_lag_ms = 1");
    // The whole trace becomes ready while the second tap runs.
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    assert_eq!(cluster.wait_for_truth(&trace), [2]);

    let [shed, restored] = [1, 2].map(|version| {
        let report = expect_success(&mut cluster.build_command(&format!("report --format json --version {version}")));
        serde_json::from_str::<Value>(&report).unwrap()[0].take()
    });
    assert_eq!(
        (&shed["total_bytes"], &shed["total_packets"]),
        (&restored["total_bytes"], &restored["total_packets"])
    );
    let shed_bytes: u64 = list_outcome_bytes(&shed, "shed_bytes").iter().sum();
    assert_eq!(get_row(&shed, "unclassified-overload")["bytes"], shed_bytes);
    assert_eq!(list_outcome_bytes(&shed, "bypassed_bytes"), [0, 0]);
    assert_eq!(list_outcome_bytes(&restored, "shed_bytes"), [0, 0]);
    assert_eq!(restored["reason"], "shed labels restored");
}

#[test]
fn site_that_bypasses_half_of_its_connections_is_exact_and_named_in_the_report() {
    let options = "--taps 3 --rate 100 --duration 10m --split-share 0 --bypass-share 0 --site-bypass-share 0.5";
    let trace = TestTrace::generate(options);
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    assert_eq!(cluster.wait_for_truth(&trace), [1]);
    let hour = &fetch_hours(&cluster)[0];
    let overload_bytes = get_row(hour, "unclassified-overload")["bytes"].as_u64().unwrap();
    assert_eq!(list_outcome_bytes(hour, "bypassed_bytes"), [overload_bytes, 0, 0]);
    assert_eq!(list_outcome_bytes(hour, "shed_bytes"), [0; 3]);
}
