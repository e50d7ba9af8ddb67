//! The fault harness finds no violation in the product, and does find one in a falsified history.

use crate::support::*;
use std::fs;
use tempfile::TempDir;

const WORKLOAD: &str = "--nodes 3 --taps 2 --rate 5 --duration 4h --send-time 25s";
const SHORT_RETENTION: &str = "[engine]\nretention_ms = 1\nstep_bytes = 20000\ncheckpoint_bytes = 40000";

/// Runs a test that must pass, with the TOML `node_settings`. Returns its directory and all its histories.
fn run_harness(options: &str, node_settings: &str) -> (TempDir, String) {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("settings.toml"), node_settings).unwrap();
    let arguments = format!("fault-test run {WORKLOAD} {options} --node-settings settings.toml --data-dir .");
    expect_success(build_command(&arguments).current_dir(&directory));
    let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
    let history = paths.map(|path| fs::read_to_string(path).unwrap()).collect();
    (directory, history)
}

#[test]
fn lost_disks_break_no_promise() {
    run_harness("--faults lose-machine,old-disk,kill-all", "");
}

#[test]
fn resize_and_rolling_restart_change_no_counter() {
    run_harness("--faults resize,rolling-restart", "");
}

#[test]
fn late_records_shedding_and_rule_changes_race_with_faults() {
    let options = "--late-every 31 --regex-share 1 --change-rules --allow-corrections --faults kill,empty-disk";
    let (_, history) = run_harness(options, "[engine]\nmax_classification_lag_ms = 1");
    assert!(history.contains("reclassification"));
}

#[test]
fn retention_races_with_lost_disks() {
    let (_, history) = run_harness("--faults lose-machine,old-disk", SHORT_RETENTION);
    assert!(history.contains("FloorAdvanced"));
}

#[test]
fn retention_races_with_late_records_and_faults() {
    let (_, history) = run_harness("--late-every 31 --faults kill,kill-tap", SHORT_RETENTION);
    assert!(history.contains("FloorAdvanced"));
    assert!(history.contains("late records"));
}

#[test]
fn corrections_survive_faults_and_a_missing_acknowledgement_is_found() {
    let (directory, history) = run_harness("--late-every 31 --faults kill,pause,duplicate-tap", "");
    let lines: Vec<_> = history.lines().filter(|line| !line.contains("Acknowledged")).collect();
    fs::write(directory.path().join("falsified"), lines.join("\n")).unwrap();
    let mut command = build_command("fault-test check --workload workload.json falsified");
    expect_failure(command.current_dir(&directory), &["violations"]);
}
