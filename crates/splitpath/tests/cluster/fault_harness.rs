//! The fault harness finds no violation in the product, and does find one in a falsified history.

use crate::support::*;
use std::fs;
use tempfile::TempDir;

const WORKLOAD: &str = "--nodes 3 --taps 2 --rate 5 --duration 4h --send-time 25s";

#[test]
fn lost_disks_break_no_promise() {
    expect_success(&mut build_command(&format!("fault-test run {WORKLOAD} --faults lose-machine,old-disk,kill-all")));
}

#[test]
fn resize_and_rolling_restart_change_no_counter() {
    expect_success(&mut build_command(&format!("fault-test run {WORKLOAD} --faults resize,rolling-restart")));
}

#[test]
fn corrections_survive_faults_and_a_missing_acknowledgement_is_found() {
    let directory = TempDir::new().unwrap();
    let arguments = format!("fault-test run {WORKLOAD} --late-every 31 --faults kill,pause,duplicate-tap --data-dir .");
    expect_success(build_command(&arguments).current_dir(&directory));

    let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
    let history: String = paths.map(|path| fs::read_to_string(path).unwrap()).collect();
    let lines: Vec<_> = history.lines().filter(|line| !line.contains("Acknowledged")).collect();
    fs::write(directory.path().join("falsified"), lines.join("\n")).unwrap();
    let mut command = build_command("fault-test check --workload workload.json falsified");
    expect_failure(command.current_dir(&directory), &["violations"]);
}
