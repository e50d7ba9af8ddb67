//! Shedding of classification, and the restoration of shed labels.

use crate::support::{TestCluster, TestTrace, expect_success};
use serde_json::Value;

#[test]
fn shed_bytes_are_counted_as_overload_and_then_restored() {
    let trace = TestTrace::generate("--taps 2 --rate 50 --duration 50m --regex-share 1 --bypass-share 0");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(3, "engine", "max_classification_lag_ms = 1");
    // The whole trace becomes ready while the second tap runs.
    trace.taps.iter().for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    assert_eq!(cluster.wait_for_truth(&trace), [2]);

    let [shed, restored] = [1, 2].map(|version| {
        let report = expect_success(&mut cluster.build_command(&format!("report --format json --version {version}")));
        serde_json::from_str::<Value>(&report).unwrap()[0].take()
    });
    assert_eq!((&shed["total_bytes"], &shed["total_packets"]), (&restored["total_bytes"], &restored["total_packets"]));
    let rows = shed["rows"].as_array().unwrap();
    assert!(rows.iter().any(|row| row["label"] == "unclassified-overload"), "{shed}");
}
