//! Rule changes on a running cluster.

use crate::late_records::{START_MS, UnsentRows, fetch_hours, wait_for_hours};
use crate::support::{
    FINAL_WATERMARK, TestCluster, TestTrace, build_command, expect_failure, expect_success, wait_until,
};
use serde_json::Value;
use splitpath_record::Digest;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, SLICE_MS, format_time};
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
    let catch_all_path = cluster.directory.path().join("new.toml");
    let second_hour = format_time(START_MS + HOUR_MS);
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
fn hour_that_is_reclassified_while_open_names_only_the_rules_that_label_it() {
    let trace = TestTrace::generate("--taps 1 --rate 5 --duration 3h");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let mut rows = UnsentRows::send_other_taps(&cluster, &trace);
    let rules_path = cluster.directory.path().join("new.toml");
    let mut digests = Vec::new();
    // At the second change, the hour has input but no labelled flow. The third leaves the hour's first interval alone.
    for (hour_index, from_offset_ms, until_offset_ms) in [
        (0, 0, 4 * INTERVAL_MS),
        (1, 0, SLICE_MS),
        (2, INTERVAL_MS, 4 * INTERVAL_MS),
    ] {
        let hour_start_ms = START_MS + hour_index * HOUR_MS;
        let until_ms = hour_start_ms + until_offset_ms;
        let wait_until_planned = || {
            wait_for_hours(&cluster, hour_index as usize);
            wait_until(|| {
                let status = cluster.fetch_status();
                let is_planned = status["processed_until"] == *format_time(until_ms) || status["pending_bytes"] != 0;
                (is_planned && status["is_caught_up"] == true)
                    .then_some(())
                    .ok_or(status.to_string())
            })
        };
        rows.send_rows(&cluster, &format_time(until_ms), |start_ms| start_ms < until_ms);
        wait_until_planned();
        let text = CATCH_ALL_RULES.replace("everything", &format!("label-{hour_index}"));
        fs::write(&rules_path, &text).unwrap();
        digests.push(Digest::from_content(text.as_bytes()).to_string());
        let command = format!(
            "rules reclassify --from {}",
            format_time(hour_start_ms + from_offset_ms)
        );
        expect_success(cluster.build_command(&command).arg(&rules_path));
        wait_until_planned();
    }
    rows.send_rows(&cluster, FINAL_WATERMARK, |_| true);
    let hours = wait_for_hours(&cluster, 3);
    for (hour, expected) in hours.iter().zip([&digests[..1], &digests[1..2], &digests[1..]]) {
        assert_eq!(hour["rules_digests"], Value::from(expected), "{}", hour["hour"]);
    }
}

#[test]
fn check_accepts_the_exported_rules_and_names_the_cause_of_an_error() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, expect_success(&mut build_command("rules export"))).unwrap();
    assert!(expect_success(build_command("rules check").arg(file.path())).contains("is valid"));
    fs::write(&file, "[[rule]]\nlabel = \"web\"\nserver_prefix = [\"10.0.0.0/33\"]\n").unwrap();
    expect_failure(build_command("rules check").arg(file.path()), &["10.0.0.0/33"]);
}
