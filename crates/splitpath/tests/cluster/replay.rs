//! `splitpath replay` against the generator's ground truth.

use crate::support::*;
use rustix::process::Signal;
use tempfile::TempDir;

fn check_replay(node_count: usize, trace_options: &str) {
    let trace = TestTrace::generate(trace_options);
    let directory = TempDir::new().unwrap();
    let mut command = trace.build_replay_command(&format!("--nodes {node_count}"));
    trace
        .check_report(&expect_success(command.env("TMPDIR", directory.path())))
        .unwrap();
    assert_eq!(count_processes(directory.path()), 0);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn default_mix_on_two_nodes() {
    check_replay(2, "--rate 10 --duration 2h");
}

#[test]
fn fully_split_skewed_traffic_on_seven_nodes() {
    check_replay(
        7,
        "--seed 2 --taps 9 --rate 10 --duration 90m --split-share 1 --clock-skew 5s --link-failure 10m..70m",
    );
}

#[test]
fn hot_keys_port_reuse_and_long_export_timeouts() {
    check_replay(
        3,
        "--seed 3 --rate 10 --duration 2h --hot-key-share 0.2 --port-reuse-share 0.8 --export-timeout 30m",
    );
}

#[test]
fn sparse_days() {
    check_replay(3, "--seed 4 --rate 0.01 --duration 5d");
}

#[test]
fn interrupted_or_killed_replay_leaves_no_process() {
    let trace = TestTrace::generate("--rate 100 --duration 1h");
    for signal in [Signal::INT, Signal::KILL] {
        let directory = TempDir::new().unwrap();
        let replay = Process::spawn(trace.build_replay_command("").env("TMPDIR", directory.path()));
        wait_until(|| {
            (count_processes(directory.path()) >= 3)
                .then_some(())
                .ok_or("no node started".to_owned())
        });
        replay.send_signal(signal);
        wait_until(|| {
            (count_processes(directory.path()) == 0)
                .then_some(())
                .ok_or("processes remain".to_owned())
        });
    }
}
