//! Empty, old and corrupt disks. While one tap is silent, the other's batches exist only in the log.

use crate::support::*;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const CLUSTER_SIZE: usize = 4;

struct RepairScenario {
    trace: TestTrace,
    cluster: TestCluster,
}

impl RepairScenario {
    fn start() -> Self {
        let trace = TestTrace::generate("--taps 2 --rate 5 --duration 3h");
        let cluster = TestCluster::start(CLUSTER_SIZE, &trace.taps, &trace.get_rules_path());
        cluster.reconfigure_nodes(CLUSTER_SIZE, "storage", "repair_delay_ms = 0\nscrub_interval_ms = 200");
        Self { trace, cluster }
    }

    fn send_tap(&self, index: usize) {
        self.cluster
            .start_tap(&self.trace, &self.trace.taps[index], "")
            .wait_for_success();
    }

    fn get_storage_path(&self, number: usize) -> PathBuf {
        self.cluster.directory.path().join(format!("node-{number}/storage"))
    }

    fn wait_for_two_copies(&self) {
        wait_until(|| {
            let output = self.cluster.build_command("status").output().unwrap();
            let status = String::from_utf8_lossy(&output.stdout);
            status
                .contains("Copies: all retained data has two")
                .then_some(())
                .ok_or(status.into())
        });
    }

    /// Restarts each node in turn, after `damage_storage` has changed its storage directory.
    fn damage_each_node(&self, damage_storage: impl Fn(&Path)) {
        for number in 1..=CLUSTER_SIZE {
            self.cluster.kill_node(number);
            damage_storage(&self.get_storage_path(number));
            expect_success(&mut self.cluster.build_up_command(CLUSTER_SIZE));
            let address = read_setting(
                &self.cluster.directory.path().join(format!("node-{number}.toml")),
                "http_address",
            );
            wait_until(|| {
                let metrics = expect_success(&mut build_curl_command(&format!("http://{address}/metrics")));
                (!metrics.contains("\nsplitpath_scrub_passes_total 0"))
                    .then_some(())
                    .ok_or(metrics)
            });
            self.wait_for_two_copies();
        }
    }

    fn check_final_report(&self) {
        self.send_tap(1);
        assert_eq!(self.cluster.wait_for_truth(&self.trace), [1; 3]);
    }
}

#[test]
fn every_node_in_turn_returns_with_an_empty_disk() {
    let scenario = RepairScenario::start();
    scenario.send_tap(0);
    scenario.damage_each_node(|path| fs::remove_dir_all(path).unwrap());
    scenario.check_final_report();
}

#[test]
fn every_node_in_turn_returns_with_an_old_disk() {
    let scenario = RepairScenario::start();
    scenario.cluster.stop_nodes();
    for number in 1..=CLUSTER_SIZE {
        let path = scenario.cluster.directory.path().join(format!("node-{number}"));
        expect_success(Command::new("cp").arg("-a").arg(&path).arg(path.with_extension("old")));
    }
    expect_success(&mut scenario.cluster.build_up_command(CLUSTER_SIZE));
    scenario.send_tap(0);
    scenario.damage_each_node(|storage_path| {
        let path = storage_path.parent().unwrap();
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("old"), path).unwrap();
    });
    scenario.check_final_report();
}

#[test]
fn scrub_finds_corrupt_segments_on_every_node_in_turn() {
    let scenario = RepairScenario::start();
    scenario.send_tap(0);
    scenario.damage_each_node(|storage_path| {
        for path in fs::read_dir(storage_path.join("log"))
            .unwrap()
            .map(|entry| entry.unwrap().path())
        {
            let mut content = fs::read(&path).unwrap();
            content
                .iter_mut()
                .skip(100_000)
                .step_by(100_000)
                .for_each(|byte| *byte ^= 1);
            fs::write(path, content).unwrap();
        }
    });
    scenario.check_final_report();
}

#[test]
fn torn_checkpoints_raft_logs_and_reports_are_restored_on_every_node_in_turn() {
    let scenario = RepairScenario::start();
    scenario
        .cluster
        .reconfigure_nodes(CLUSTER_SIZE, "engine", "step_bytes = 50000\ncheckpoint_bytes = 100000");
    let RepairScenario { trace, cluster } = &scenario;
    for tap in &trace.taps {
        expect_success(cluster.build_tap_command(tap, "").arg(trace.get_tap_path(tap)));
    }
    wait_until(|| {
        cluster
            .fetch_report()
            .contains("T01:00")
            .then_some(())
            .ok_or("two hours are not published".into())
    });
    scenario.damage_each_node(|storage_path| {
        let directories = ["blobs", "../control", "../reports"].map(|name| fs::read_dir(storage_path.join(name)));
        let paths = directories
            .into_iter()
            .flat_map(Result::unwrap)
            .map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| !path.ends_with("identity")) {
            let content = fs::read(&path).unwrap();
            fs::write(path, &content[..content.len() / 2]).unwrap();
        }
    });
    scenario.send_tap(0);
    scenario.check_final_report();
}

#[test]
fn copies_of_a_node_that_stays_down_are_replaced() {
    let scenario = RepairScenario::start();
    scenario
        .cluster
        .reconfigure_nodes(CLUSTER_SIZE, "engine", "step_bytes = 50000\ncheckpoint_bytes = 100000");
    scenario.send_tap(0);
    scenario.check_final_report();
    assert!(
        fs::read_dir(scenario.get_storage_path(1).join("blobs"))
            .unwrap()
            .count()
            > 2
    );
    scenario.cluster.kill_node(1);
    scenario.wait_for_two_copies();
    assert_eq!(
        scenario.cluster.fetch_status()["replication"]["unreachable_nodes"][0],
        "node-1"
    );
}
