//! Rule changes on a running cluster.

use crate::late_records::{START_MS, fetch_hours, wait_for_hours};
use crate::support::{TestCluster, TestTrace, build_command, expect_failure, expect_success};
use serde_json::Value;
use splitpath_record::time::{HOUR_MS, format_time};
use std::fs;

const CATCH_ALL_RULES: &str = "[[rule]]\nlabel = \"everything\"\nprotocol = [\"tcp\", \"udp\"]\n";

pub fn get_row<'a>(hour: &'a Value, label: &str) -> &'a Value {
    hour["rows"]
        .as_array()
        .unwrap()
        .iter()
        .find(|row| row["label"] == label)
        .unwrap_or(&Value::Null)
}

#[test]
fn activation_labels_new_flows_and_reclassification_does_what_its_dry_run_showed() {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 3h");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let (catch_all_path, second_hour) = (
        cluster.directory.path().join("new.toml"),
        format_time(START_MS + HOUR_MS),
    );
    fs::write(&catch_all_path, CATCH_ALL_RULES).unwrap();
    expect_success(
        cluster
            .build_command(&format!("rules activate --from {second_hour}"))
            .arg(&catch_all_path),
    );
    assert_eq!(
        expect_success(&mut cluster.build_command("rules export")),
        CATCH_ALL_RULES
    );
    let client_path = cluster.directory.path().join("client.toml");
    assert_eq!(
        expect_success(build_command("rules export").env("SPLITPATH_CLUSTER", client_path)),
        CATCH_ALL_RULES
    );
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    let original = wait_for_hours(&cluster, 3);
    assert!(get_row(&original[0], "everything").is_null());
    // Flows that began under the old rules keep their label, and no flow of the second hour gets one of those.
    let continued = get_row(&original[1], "video-streaming");
    assert!(continued["flows"] == 0 && continued["bytes"] != 0, "{continued}");

    let mut activation = cluster.build_command(&format!("rules activate --from {second_hour}"));
    expect_failure(
        activation.arg(trace.get_rules_path()),
        &["already labelled", "rules reclassify"],
    );
    let mut misaligned = cluster.build_command("rules reclassify --from 2027-01-04T00:01:00Z");
    expect_failure(misaligned.arg(trace.get_rules_path()), &["5-minute interval"]);
    let mut dry_run = cluster.build_command("rules reclassify --dry-run --format json");
    let diffs: Vec<Value> = serde_json::from_str(&expect_success(dry_run.arg(trace.get_rules_path()))).unwrap();
    assert_eq!(fetch_hours(&cluster), original);

    expect_success(cluster.build_command("rules reclassify").arg(trace.get_rules_path()));
    assert_eq!(cluster.wait_for_truth(&trace), [1, 2, 2]);
    let diff = expect_success(&mut cluster.build_command(&format!("versions diff --format json --hour {second_hour}")));
    assert_eq!(
        (diffs.len(), &diffs[0]),
        (2, &serde_json::from_str::<Value>(&diff).unwrap())
    );
}

#[test]
fn check_accepts_the_exported_rules_and_names_the_cause_of_an_error() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, expect_success(&mut build_command("rules export"))).unwrap();
    assert!(expect_success(build_command("rules check").arg(file.path())).contains("is valid"));
    fs::write(&file, "[[rule]]\nlabel = \"web\"\nserver_prefix = [\"10.0.0.0/33\"]\n").unwrap();
    expect_failure(build_command("rules check").arg(file.path()), &["10.0.0.0/33"]);
}
