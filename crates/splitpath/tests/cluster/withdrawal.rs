//! `records withdraw`.

use crate::late_records::{START_MS, fetch_hours};
use crate::support::{TestCluster, TestTrace, expect_failure, expect_success, wait_until};
use serde_json::Value;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, format_time};
use std::fs;
use std::ops::Range;
use std::process::Command;

fn build_withdrawal(cluster: &TestCluster, tap: &str, offsets_ms: Range<u64>, options: &str) -> Command {
    let [from, to] = [offsets_ms.start, offsets_ms.end].map(|offset_ms| format_time(START_MS + offset_ms));
    cluster.build_command(&format!("records withdraw --tap {tap} --from {from} --to {to} --reason ticket-1 {options}"))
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
    let (original, tap) = (wait_for_final_hours(&cluster), trace.taps[0].clone());
    for (tap, offsets_ms, expected) in
        [("missing", 0..HOUR_MS, "unknown tap"), (&tap, 1000..HOUR_MS, "5-minute"), (&tap, 0..0, "is not after")]
    {
        expect_failure(&mut build_withdrawal(&cluster, tap, offsets_ms, "--confirm"), &[expected]);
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
        assert!(hour["version"] == 2 && hour["reason"] == "records withdrawn: ticket-1", "{hour}");
    }
    let paths = (1..=3).map(|number| cluster.directory.path().join(format!("node-{number}/audit.jsonl")));
    assert!(paths.filter_map(|path| fs::read_to_string(path).ok()).any(|log| log.contains("ticket-1")));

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
    let (original, tap) = (wait_for_final_hours(&cluster), &trace.taps[0]);
    wait_until(|| {
        let floor = cluster.fetch_status()["retained_from"].as_str().unwrap_or_default().to_owned();
        (floor > format_time(START_MS + 3 * HOUR_MS)).then_some(()).ok_or(floor)
    });

    // The second range overlaps the first.
    for offsets_ms in [INTERVAL_MS..HOUR_MS, 0..3 * HOUR_MS] {
        expect_success(&mut build_withdrawal(&cluster, tap, offsets_ms, "--confirm"));
    }
    for (hour, original) in wait_for_final_hours(&cluster).iter().zip(&original) {
        assert_eq!(hour["total_bytes"], original["taps"][1]["bytes"]);
        assert_eq!(hour["taps"][1], original["taps"][1]);
        assert_eq!(hour["taps"][0]["withdrawn_bytes"], original["taps"][0]["bytes"]);
    }
    cluster.start_tap(&trace, tap, "").wait_for_success();
    cluster.wait_for_truth(&trace);
}
