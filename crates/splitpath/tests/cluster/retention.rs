//! Clusters whose disk budget is smaller than their input.

use crate::late_records::{START_MS, UnsentRows, fetch_hours};
use crate::support::{FINAL_WATERMARK, Process, TestCluster, TestTrace, expect_success, wait_until};
use serde_json::Value;
use splitpath_record::time::HOUR_MS;

fn start_cluster(trace: &TestTrace, budget_bytes: u64) -> TestCluster {
    let cluster = TestCluster::start(2, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(2, "storage", &format!("disk_budget_bytes = {budget_bytes}"));
    cluster
}

fn start_taps(cluster: &TestCluster, trace: &TestTrace, taps: &[String]) -> Vec<Process> {
    taps.iter().map(|tap| cluster.start_tap(trace, tap, "")).collect()
}

#[test]
fn late_tap_is_named_and_admitted_after_the_other_taps_have_filled_the_disks() {
    // One batch of a tap that is ahead exceeds the budget, and cannot be deleted before the late tap has caught up.
    let trace = TestTrace::generate("--taps 3 --rate 20 --duration 3h");
    let cluster = start_cluster(&trace, 200_000);
    let mut processes = start_taps(&cluster, &trace, &trace.taps[1..]);
    wait_until(|| {
        let status = cluster.fetch_status();
        let is_full = status["alarms"].to_string().contains("the disk is full");
        (is_full && status["waiting_for"].to_string().contains(&trace.taps[0]))
            .then_some(())
            .ok_or(status.to_string())
    });
    assert_eq!(cluster.fetch_report().trim(), "[]");
    processes.extend(start_taps(&cluster, &trace, &trace.taps[..1]));
    processes.iter_mut().for_each(Process::wait_for_success);
    assert_eq!(cluster.wait_for_truth(&trace), [1; 3]);
}

#[test]
fn log_shrinks_to_the_budget_and_all_reports_remain() {
    const BUDGET_BYTES: u64 = 4 << 20;
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 1d");
    let cluster = start_cluster(&trace, BUDGET_BYTES);
    start_taps(&cluster, &trace, &trace.taps)
        .iter_mut()
        .for_each(Process::wait_for_success);
    assert_eq!(cluster.wait_for_truth(&trace), [1; 24]);
    wait_until_within_budget(&cluster, &["log_bytes", "blob_bytes"], BUDGET_BYTES);
}

fn wait_until_within_budget(cluster: &TestCluster, fields: &[&str], budget_bytes: u64) {
    wait_until(|| {
        let status = cluster.fetch_status();
        let disks = status["replication"]["disks"].as_object().unwrap().values();
        let used_bytes = disks.map(|disk| fields.iter().map(|field| disk[field].as_u64().unwrap()).sum::<u64>());
        let is_within_budget = used_bytes.max().is_some_and(|size_bytes| size_bytes < budget_bytes);
        (is_within_budget && status["retained_from"].is_string())
            .then_some(())
            .ok_or(status.to_string())
    });
}

#[test]
fn late_records_larger_than_the_budget_are_counted_and_deleted() {
    const BUDGET_BYTES: u64 = 1 << 20;
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 8h");
    let cluster = start_cluster(&trace, BUDGET_BYTES);
    cluster.reconfigure_nodes(2, "engine", "correction_interval_ms = 100");
    expect_success(&mut cluster.build_tap_command(&trace.taps[0], &format!("--until {FINAL_WATERMARK}")));
    let mut rows = UnsentRows::send_other_taps(&cluster, &trace);
    for hour_count in 1..=9 {
        rows.send_rows(&cluster, FINAL_WATERMARK, |start_ms| {
            start_ms < START_MS + hour_count * HOUR_MS
        });
    }
    let sum_bytes = |hours: Vec<Value>| {
        hours
            .iter()
            .map(|hour| hour["total_bytes"].as_u64().unwrap())
            .sum::<u64>()
    };
    let expected = std::fs::read(trace.directory.path().join("expected.json")).unwrap();
    let expected = sum_bytes(serde_json::from_slice(&expected).unwrap());
    wait_until(|| {
        (sum_bytes(fetch_hours(&cluster)) == expected)
            .then_some(())
            .ok_or("bytes are missing".to_owned())
    });
    wait_until_within_budget(&cluster, &["log_bytes"], BUDGET_BYTES);
}

#[test]
fn full_disk_is_freed_while_the_watermarks_stand_inside_an_hour() {
    const BUDGET_BYTES: u64 = 1 << 20;
    let trace = TestTrace::generate("--taps 2 --rate 40 --duration 30m");
    let cluster = TestCluster::start(2, &trace.taps, &trace.get_rules_path());
    let options = format!("--until {}", START_MS + HOUR_MS / 4 * 3);
    for tap in &trace.taps {
        expect_success(cluster.build_tap_command(tap, &options).arg(trace.get_tap_path(tap)));
    }
    wait_until(|| {
        let status = cluster.fetch_status();
        // An offset is known once the owners have joined some steps.
        status["taps"][0]["clock_offset_ms"]
            .is_number()
            .then_some(())
            .ok_or(status.to_string())
    });
    cluster.reconfigure_nodes(2, "storage", &format!("disk_budget_bytes = {BUDGET_BYTES}"));
    wait_until_within_budget(&cluster, &["log_bytes"], BUDGET_BYTES / 2);
    for tap in &trace.taps {
        expect_success(&mut cluster.build_tap_command(tap, &format!("--until {FINAL_WATERMARK}")));
    }
    assert_eq!(cluster.wait_for_truth(&trace), [1]);
}
