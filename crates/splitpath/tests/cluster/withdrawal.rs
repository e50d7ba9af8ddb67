//! `records withdraw`.

use crate::late_records::{START_MS, fetch_hours};
use crate::support::{
    TestCluster, TestTrace, build_curl_command, expect_failure, expect_success, read_setting, wait_until,
};
use serde_json::{Value, json};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, format_time};
use std::fs;
use std::ops::Range;
use std::process::Command;

fn build_withdrawal(cluster: &TestCluster, tap: &str, offsets_ms: Range<u64>, options: &str) -> Command {
    let [from, to] = [offsets_ms.start, offsets_ms.end].map(|offset_ms| format_time(START_MS + offset_ms));
    cluster.build_command(&format!(
        "records withdraw --tap {tap} --from {from} --to {to} --reason ticket-1 {options}"
    ))
}

fn wait_for_final_hours(cluster: &TestCluster) -> Vec<Value> {
    wait_until(|| {
        let status = cluster.fetch_status();
        (status["is_caught_up"] == true).then_some(()).ok_or(status.to_string())
    });
    fetch_hours(cluster)
}

fn send_files(cluster: &TestCluster, trace: &TestTrace) {
    let mut taps: Vec<_> = trace.taps.iter().map(|tap| cluster.start_tap(trace, tap, "")).collect();
    taps.iter_mut().for_each(|tap| tap.wait_for_success());
}

#[test]
fn rows_after_a_withdrawal_equal_those_without_the_records_which_can_be_sent_again() {
    let mut trace = TestTrace::generate("--taps 2 --rate 5 --duration 90m --split-share 0.9");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    send_files(&cluster, &trace);
    let original = wait_for_final_hours(&cluster);
    let tap = trace.taps[0].clone();
    for (tap, offsets_ms, expected) in [
        ("missing", 0..HOUR_MS, "unknown tap"),
        (&tap, 1000..HOUR_MS, "5-minute"),
        (&tap, 0..0, "is not after"),
    ] {
        expect_failure(
            &mut build_withdrawal(&cluster, tap, offsets_ms, "--confirm"),
            &[expected],
        );
    }
    let preview = expect_success(&mut build_withdrawal(&cluster, &tap, 0..2 * HOUR_MS, "--format json"));
    let preview: Value = serde_json::from_str(&preview).unwrap();
    assert_eq!(preview["hours"][1]["bytes"], original[1]["taps"][0]["bytes"]);
    assert_eq!(wait_for_final_hours(&cluster), original);

    expect_success(&mut build_withdrawal(&cluster, &tap, 0..2 * HOUR_MS, "--confirm"));
    trace.taps.remove(0);
    let expected: Vec<Value> = serde_json::from_str(&expect_success(&mut trace.build_replay_command(""))).unwrap();
    for ((hour, original), expected) in wait_for_final_hours(&cluster).iter().zip(&original).zip(&expected) {
        assert_eq!(hour["rows"], expected["rows"]);
        assert_eq!(hour["taps"][0]["withdrawn_bytes"], original["taps"][0]["bytes"]);
        assert!(
            hour["version"] == 2 && hour["reason"] == "records withdrawn: ticket-1",
            "{hour}"
        );
    }
    let paths = (1..=3).map(|number| cluster.directory.path().join(format!("node-{number}/audit.jsonl")));
    assert!(
        paths
            .filter_map(|path| fs::read_to_string(path).ok())
            .any(|log| log.contains("ticket-1"))
    );

    cluster.start_tap(&trace, &tap, "").wait_for_success();
    assert_eq!(cluster.wait_for_truth(&trace), [3, 3]);
}

#[test]
fn past_retention_other_links_keep_their_labels_and_resent_records_join_each_other() {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 150m --split-share 0");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let settings = "step_bytes = 50000\ncheckpoint_bytes = 1\nretention_ms = 1\ncorrection_interval_ms = 3000";
    cluster.reconfigure_nodes(3, "engine", settings);
    send_files(&cluster, &trace);
    let original = wait_for_final_hours(&cluster);
    let tap = &trace.taps[0];
    wait_until(|| {
        let floor = cluster.fetch_status()["retained_from"]
            .as_str()
            .unwrap_or_default()
            .to_owned();
        (floor > format_time(START_MS + 3 * HOUR_MS)).then_some(()).ok_or(floor)
    });

    // The second range overlaps the first.
    expect_success(&mut build_withdrawal(&cluster, tap, INTERVAL_MS..HOUR_MS, "--confirm"));
    let [from, to] = [START_MS, START_MS + 3 * HOUR_MS].map(format_time);
    let body = json!({"tap": tap, "from": from, "to": to, "reason": "ticket-2", "confirm": true});
    let address = read_setting(&cluster.directory.path().join("node-1.toml"), "http_address");
    let request = format!("--json {body} http://{address}/api/v1/withdrawals");
    expect_failure(&mut build_curl_command(&request), &["error: 40"]);
    let token = expect_success(&mut cluster.build_command("credential token --role admin --name operator"));
    expect_success(&mut build_curl_command(&format!("--oauth2-bearer {token} {request}")));
    for (hour, original) in wait_for_final_hours(&cluster).iter().zip(&original) {
        assert_eq!(hour["total_bytes"], original["taps"][1]["bytes"]);
        assert_eq!(hour["taps"][1], original["taps"][1]);
        assert_eq!(hour["taps"][0]["withdrawn_bytes"], original["taps"][0]["bytes"]);
    }
    cluster.start_tap(&trace, tap, "").wait_for_success();
    cluster.wait_for_truth(&trace);
}

#[test]
fn cancelled_withdrawal_and_reclassification_leave_no_change() {
    let trace = TestTrace::generate("--taps 2 --rate 0.2 --duration 2d");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    send_files(&cluster, &trace);
    let original = wait_for_final_hours(&cluster);
    // With a step for each slice, a correction takes many seconds.
    cluster.reconfigure_nodes(3, "engine", "step_bytes = 1");
    expect_failure(&mut cluster.build_command("corrections cancel"), &["no correction"]);
    let rules_path = cluster.directory.path().join("new.toml");
    let mut reclassification = cluster.build_command("rules reclassify");
    fs::write(&rules_path, "[[rule]]\nlabel = \"wrong\"\nprotocol = [\"tcp\"]\n").unwrap();
    reclassification.arg(rules_path);
    for mut command in [
        build_withdrawal(&cluster, &trace.taps[0], 0..48 * HOUR_MS, "--confirm"),
        reclassification,
    ] {
        expect_success(&mut command);
        wait_until(|| {
            let output = cluster.build_command("corrections cancel").output().unwrap();
            output.status.success().then_some(()).ok_or(format!("{output:?}"))
        });
        assert_eq!(wait_for_final_hours(&cluster), original);
    }
    let rules = expect_success(&mut cluster.build_command("rules export"));
    assert_eq!(rules, fs::read_to_string(trace.get_rules_path()).unwrap());
}
