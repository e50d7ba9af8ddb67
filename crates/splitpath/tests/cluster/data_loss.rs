//! Every copy of some data is destroyed.

use crate::support::*;
use serde_json::Value;
use std::fs;
use std::path::Path;

const CLUSTER_SIZE: usize = 3;
const FREQUENT_CHECKPOINTS: &str = "step_bytes = 20000\ncheckpoint_bytes = 40000";

fn start_cluster(engine_settings: &str) -> (TestTrace, TestCluster) {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 3h --start 2027-01-08T10:00:00Z");
    let cluster = TestCluster::start(CLUSTER_SIZE, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(CLUSTER_SIZE, "engine", engine_settings);
    (trace, cluster)
}

/// Sends both files, and waits until two hours are published and the third is processed but still open.
fn send_without_final_watermark(trace: &TestTrace, cluster: &TestCluster) {
    for tap in &trace.taps {
        expect_success(cluster.build_tap_command(tap, "").arg(trace.get_tap_path(tap)));
    }
    wait_until(|| {
        let status = cluster.fetch_status();
        let is_processed =
            status["processed_until"].as_str() >= Some("2027-01-08T12:40") && status["is_caught_up"] == true;
        is_processed.then_some(()).ok_or(status.to_string())
    });
}

/// Sends no file, because a tap refuses one that it cannot compare with its lost ledger.
fn close_all_hours(trace: &TestTrace, cluster: &TestCluster) {
    for tap in &trace.taps {
        expect_success(&mut cluster.build_tap_command(tap, &format!("--stdin --until {FINAL_WATERMARK}")));
    }
}

/// Restarts the cluster after calling `damage_file` with each file in `storage/{directory}` of every node.
fn damage_files(cluster: &TestCluster, directory: &str, damage_file: impl Fn(&Path)) {
    cluster.stop_nodes();
    for number in 1..=CLUSTER_SIZE {
        let entries = fs::read_dir(
            cluster
                .directory
                .path()
                .join(format!("node-{number}/storage/{directory}")),
        );
        entries.unwrap().for_each(|entry| damage_file(&entry.unwrap().path()));
    }
    expect_success(&mut cluster.build_up_command(CLUSTER_SIZE));
}

/// Releases the loss, and returns all three hours once they are published.
fn release_loss(cluster: &TestCluster) -> Vec<Value> {
    expect_success(&mut cluster.build_command("release-lost-data --confirm"));
    wait_until(|| {
        let hours: Vec<Value> = serde_json::from_str(&cluster.fetch_report()).unwrap();
        (hours.len() >= 3)
            .then(|| hours[..3].to_vec())
            .ok_or_else(|| cluster.fetch_status().to_string())
    })
}

fn sum_bytes(hours: &[Value]) -> u64 {
    hours.iter().map(|hour| hour["total_bytes"].as_u64().unwrap()).sum()
}

fn get_true_bytes(trace: &TestTrace) -> u64 {
    sum_bytes(
        &serde_json::from_slice::<Vec<_>>(&fs::read(trace.directory.path().join("expected.json")).unwrap()).unwrap(),
    )
}

#[test]
fn lost_checkpoints_and_totals_are_recomputed_from_the_log() {
    let (trace, cluster) = start_cluster(FREQUENT_CHECKPOINTS);
    send_without_final_watermark(&trace, &cluster);
    damage_files(&cluster, "blobs", |path| fs::remove_file(path).unwrap());
    close_all_hours(&trace, &cluster);
    assert_eq!(cluster.wait_for_truth(&trace), [1; 3]);
    assert!(expect_success(&mut cluster.build_command("release-lost-data --confirm")).contains("Nothing to release"));
}

#[test]
fn lost_batches_block_their_hours_and_are_named_with_their_bytes_until_released() {
    let (trace, cluster) = start_cluster("");
    cluster
        .start_tap(&trace, &trace.taps[0], "--rate 20000")
        .wait_for_success();
    damage_files(&cluster, "log", |path| {
        let mut content = fs::read(path).unwrap();
        let length = content.len();
        content[length / 4..length / 4 * 3].fill(0);
        fs::write(path, content).unwrap();
    });
    cluster.start_tap(&trace, &trace.taps[1], "").wait_for_success();
    let alarms = wait_until(|| {
        let alarms = cluster.fetch_status()["alarms"].to_string();
        if alarms.contains("release-lost-data") {
            Ok(alarms)
        } else {
            Err(alarms)
        }
    });
    expect_failure(&mut cluster.build_command("release-lost-data"), &["--confirm"]);
    cluster.kill_node(CLUSTER_SIZE);
    expect_failure(
        &mut cluster.build_command("release-lost-data --confirm"),
        &["node-3", "may still have the data"],
    );
    expect_success(&mut cluster.build_up_command(CLUSTER_SIZE));
    assert!(!cluster.fetch_report().contains("T11:00"));

    let hours = release_loss(&cluster);
    let lost_bytes = get_true_bytes(&trace) - sum_bytes(&hours);
    for text in [alarms, hours[1]["notes"].to_string()] {
        assert!(
            text.contains(&format!("are lost, with {lost_bytes} bytes")) && text.contains("link01"),
            "{lost_bytes}: {text}"
        );
    }
}

#[test]
fn release_of_live_flows_that_cannot_be_recomputed_keeps_every_byte_and_published_version() {
    let (trace, cluster) = start_cluster(&format!("{FREQUENT_CHECKPOINTS}\nretention_ms = 1"));
    send_without_final_watermark(&trace, &cluster);
    wait_until(|| {
        let status = cluster.fetch_status();
        (status["retained_from"].as_str() > Some("2027-01-08T12"))
            .then_some(())
            .ok_or(status.to_string())
    });
    let published: Vec<Value> = serde_json::from_str(&cluster.fetch_report()).unwrap();
    damage_files(&cluster, "blobs", |path| {
        type HourSums = std::collections::BTreeMap<u64, splitpath_report::HourContent>;
        if !splitpath_report::decode_versioned::<HourSums>(&fs::read(path).unwrap()).is_ok_and(|sums| !sums.is_empty())
        {
            fs::remove_file(path).unwrap();
        }
    });
    close_all_hours(&trace, &cluster);
    let hours = release_loss(&cluster);
    assert_eq!(hours[..2], published);
    assert_eq!(sum_bytes(&hours), get_true_bytes(&trace));
    assert!(
        hours[2]["notes"].to_string().contains("continue as new flows"),
        "{}",
        hours[2]
    );
}

#[test]
fn the_files_of_a_lost_ledger_page_are_found_in_the_log() {
    let (trace, cluster) = start_cluster(FREQUENT_CHECKPOINTS);
    send_without_final_watermark(&trace, &cluster);
    damage_files(&cluster, "blobs", |path| {
        if fs::read(path).unwrap().starts_with(b"P\x01") {
            fs::remove_file(path).unwrap();
        }
    });
    let mut command = cluster.build_tap_command(&trace.taps[0], "");
    command.arg(trace.get_tap_path(&trace.taps[0]));
    expect_success(&mut command);
    close_all_hours(&trace, &cluster);
    cluster.wait_for_truth(&trace);
}
