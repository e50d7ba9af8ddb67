//! The ledger of sent files, a file beside a live tap, and the cluster's clock as the bound of watermarks.

use crate::support::{FINAL_WATERMARK, Process, TestCluster, TestTrace, expect_failure, expect_success, wait_until};
use rustix::process::Signal;
use std::fs;
use std::path::Path;
use std::process::Stdio;

fn start_cluster() -> (TestTrace, TestCluster) {
    let trace = TestTrace::generate("--taps 2 --rate 2 --duration 20m --start 2020-01-01T00:00:00Z");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    (trace, cluster)
}

fn wait_for_file(path: &Path) {
    wait_until(|| path.metadata().map_err(|error| format!("{}: {error}", path.display())));
}

#[test]
fn a_command_beside_a_watching_tap_shares_its_ledger_across_crashes() {
    let (trace, cluster) = start_cluster();
    let tap = &trace.taps[0];
    let watched = trace.directory.path().join("watched");
    let text = fs::read_to_string(trace.get_tap_path(tap)).unwrap();
    let mut rows: Vec<_> = text.split_inclusive('\n').collect();
    fs::create_dir(&watched).unwrap();
    fs::write(watched.join("first.csv"), rows[..100].concat()).unwrap();
    let mut watcher = Process::spawn(cluster.build_tap_command(tap, "").arg("--watch").arg(&watched));
    wait_for_file(&watched.join("sent/first.csv"));

    let path = trace.directory.path().join("second.csv");
    fs::write(&path, [&rows[..1], &rows[99..200]].concat().concat()).unwrap();
    expect_success(cluster.build_tap_command(tap, "").arg(&path));
    cluster.kill_node(1);
    let mut command = cluster.build_tap_command(tap, "--rate 20 --report-progress");
    let mut crashing = Process::spawn(command.arg(trace.get_tap_path(tap)).stdout(Stdio::piped()));
    std::io::Read::read_exact(crashing.0.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    crashing.send_signal(Signal::KILL);

    rows[1..].reverse();
    fs::write(watched.join("reversed.csv"), rows.concat()).unwrap();
    wait_for_file(&watched.join("sent/reversed.csv"));
    fs::write(watched.join("doubled.csv"), text.repeat(2)).unwrap();
    wait_for_file(&watched.join("refused/doubled.csv"));
    wait_until(|| {
        let alarms = cluster.fetch_status()["alarms"].to_string();
        if alarms.contains("doubled.csv") {
            Ok(())
        } else {
            Err(alarms)
        }
    });
    assert!(watcher.is_running());
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    cluster.wait_for_truth(&trace);
}

#[test]
fn input_that_is_piped_in_again_counts_once_beside_unsaved_copies_in_the_spool() {
    let (trace, cluster) = start_cluster();
    let tap = &trace.taps[0];
    let start_pipe = || {
        let mut command = cluster.build_tap_command(tap, &format!("--stdin --until {FINAL_WATERMARK}"));
        Process::spawn(command.stdin(fs::File::open(trace.get_tap_path(tap)).unwrap()))
    };
    let input_bytes = trace.get_tap_path(tap).metadata().unwrap().len();
    cluster.stop_nodes();
    for copy_count in 1..=2 {
        let _killed_on_drop = start_pipe();
        wait_until(|| {
            let entries = fs::read_dir(cluster.directory.path().join(format!("spool-{tap}")))
                .into_iter()
                .flatten()
                .flatten();
            let segments = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(char::is_numeric));
            let spooled_count = segments
                .flat_map(|entry| entry.metadata())
                .filter(|file| file.len() > input_bytes / 4)
                .count();
            (spooled_count >= copy_count)
                .then_some(())
                .ok_or(format!("{spooled_count} copies are spooled"))
        });
    }
    expect_success(&mut cluster.build_up_command(3));
    start_pipe().wait_for_success();
    cluster.start_tap(&trace, &trace.taps[1], "").wait_for_success();
    cluster.wait_for_truth(&trace);
}

#[test]
fn a_final_watermark_after_the_cluster_clock_is_refused() {
    let (trace, cluster) = start_cluster();
    for options in ["", "--stdin"] {
        let mut command = cluster.build_command(&format!("tap --name link01 --until 2099-01-01T00:00:00Z {options}"));
        command.arg("--spool-dir").arg(trace.directory.path().join("spool"));
        expect_failure(&mut command, &["after the cluster's clock", "--allow-future"]);
        assert!(cluster.fetch_status()["taps"][0]["watermark"].is_null());
    }
    cluster.start_tap(&trace, "link01", "").wait_for_success();
    assert_eq!(cluster.fetch_status()["taps"][0]["watermark"], FINAL_WATERMARK);
}

#[test]
fn a_file_that_overlaps_a_running_live_tap_adds_only_its_other_records() {
    let (trace, cluster) = start_cluster();
    let tap = &trace.taps[0];
    let path = trace.get_tap_path(&trace.taps[0]);
    let mut command = cluster.build_tap_command(tap, "--stdin");
    let mut live = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::null()));
    let rows: String = fs::read_to_string(&path)
        .unwrap()
        .split_inclusive('\n')
        .take(500)
        .collect();
    std::io::Write::write_all(live.0.stdin.as_mut().unwrap(), rows.as_bytes()).unwrap();
    let withdrawal =
        "records withdraw --tap link01 --from 2020-01-01T00:10:00Z --to 2020-01-01T00:15:00Z --reason test";
    cluster.start_tap(&trace, &trace.taps[1], "").wait_for_success();
    wait_until(|| {
        let report: serde_json::Value = serde_json::from_str(&cluster.fetch_report()).unwrap();
        let counters = &report[0]["taps"][0];
        (counters["tap"] == "link01" && counters["bytes"].as_u64() > Some(0))
            .then_some(())
            .ok_or(report.to_string())
    });
    expect_success(cluster.build_tap_command(tap, "").arg(&path));
    assert!(live.is_running());
    live.send_signal(Signal::KILL);
    expect_success(cluster.build_command(withdrawal).arg("--confirm"));
    expect_success(cluster.build_tap_command(tap, "").arg(&path));
    cluster.wait_for_truth(&trace);
}

#[test]
fn a_running_live_tap_leaves_out_the_records_of_a_file_that_was_sent_beside_it() {
    let (trace, cluster) = start_cluster();
    let tap = &trace.taps[0];
    let text = fs::read_to_string(trace.get_tap_path(tap)).unwrap();
    let mut command = cluster.build_tap_command(tap, "--stdin");
    let mut live = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::null()));
    wait_until(|| {
        let status = cluster.fetch_status();
        status["taps"][0]["watermark"]
            .is_string()
            .then_some(())
            .ok_or(status.to_string())
    });
    expect_success(cluster.build_tap_command(tap, "").arg(trace.get_tap_path(tap)));
    std::io::Write::write_all(&mut live.0.stdin.take().unwrap(), text.as_bytes()).unwrap();
    live.wait_for_success();
    cluster.start_tap(&trace, &trace.taps[1], "").wait_for_success();
    cluster.wait_for_truth(&trace);
}

#[test]
fn a_live_tap_leaves_out_the_records_of_a_suspended_command() {
    check_concurrent_repeats(CommandOutcome::Resumed);
}

#[test]
fn a_repeated_command_leaves_out_the_records_that_a_live_tap_has_saved_meanwhile() {
    check_concurrent_repeats(CommandOutcome::KilledAndRepeated);
}

#[test]
fn a_live_tap_leaves_out_the_records_of_a_killed_command() {
    check_concurrent_repeats(CommandOutcome::Killed);
}

#[test]
fn a_restarted_live_tap_marks_nothing_after_a_killed_command() {
    check_concurrent_repeats(CommandOutcome::KilledWithLiveTap);
}

/// Exceeds the sum of a trace, and is below the limit of an impossible record.
const LAST_ROW_BYTES: u64 = 1 << 40;

enum CommandOutcome {
    Resumed,
    Killed,
    KilledAndRepeated,
    KilledWithLiveTap,
}

fn check_concurrent_repeats(outcome: CommandOutcome) {
    let (trace, cluster) = start_cluster();
    let tap = &trace.taps[0];
    let text = fs::read_to_string(trace.get_tap_path(tap)).unwrap();
    let wait_for_counter = |pointer: &str, min_count: u64| {
        wait_until(|| {
            let report: serde_json::Value = serde_json::from_str(&cluster.fetch_report()).unwrap();
            let row = &report[0]["taps"][0];
            let count = row.pointer(pointer).and_then(serde_json::Value::as_u64);
            (row["tap"] == **tap && count >= Some(min_count))
                .then_some(())
                .ok_or(report.to_string())
        })
    };
    let mut command = cluster.build_tap_command(tap, "--stdin");
    let mut live = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::null()));
    let (first_rows, other_rows) = text.split_at(text.match_indices('\n').nth(1).unwrap().0 + 1);
    std::io::Write::write_all(live.0.stdin.as_mut().unwrap(), first_rows.as_bytes()).unwrap();
    cluster.start_tap(&trace, &trace.taps[1], "").wait_for_success();
    wait_for_counter("/bytes", 1);
    let mut command = cluster.build_tap_command(tap, &format!("--rate {} --report-progress", text.lines().count() / 5));
    let mut file_tap = Process::spawn(command.arg(trace.get_tap_path(tap)).stdout(Stdio::piped()));
    std::io::Read::read_exact(file_tap.0.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    file_tap.send_signal(Signal::STOP);
    // Its size shows that the rows before it are saved.
    let last_row = format!("1577836800,1577836800,47,192.0.2.1,192.0.2.2,0,0,{LAST_ROW_BYTES},,,,,,,,\n");
    std::io::Write::write_all(
        live.0.stdin.as_mut().unwrap(),
        (other_rows.to_owned() + &last_row).as_bytes(),
    )
    .unwrap();
    wait_for_counter("/bytes", LAST_ROW_BYTES);
    let is_resumed = matches!(outcome, CommandOutcome::Resumed);
    file_tap.send_signal(if is_resumed { Signal::CONT } else { Signal::KILL });
    match outcome {
        CommandOutcome::Resumed => assert!(!file_tap.0.wait().unwrap().success()),
        CommandOutcome::Killed => {}
        CommandOutcome::KilledAndRepeated => {
            expect_success(cluster.build_tap_command(tap, "").arg(trace.get_tap_path(tap)));
        }
        CommandOutcome::KilledWithLiveTap => {
            live.send_signal(Signal::KILL);
            live.0.wait().unwrap();
            let mut command = cluster.build_tap_command(tap, "--stdin");
            live = Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::null()));
        }
    }
    assert_eq!(live.0.try_wait().unwrap(), None);
    drop(live.0.stdin.take());
    live.wait_for_success();
    let parse_bytes = |row: &str| row.split(',').nth(7).unwrap().parse::<u64>().unwrap();
    let expected_bytes = text.lines().skip(1).map(parse_bytes).sum::<u64>() + LAST_ROW_BYTES;
    assert!(expected_bytes < 2 * LAST_ROW_BYTES);
    wait_until(|| {
        let reports: Vec<serde_json::Value> = serde_json::from_str(&cluster.fetch_report()).unwrap();
        let rows = reports.iter().map(|report| &report["taps"][0]);
        let sums = ["/bytes", "/source_quality/loss_marks"].map(|pointer| {
            rows.clone()
                .filter_map(|row| row.pointer(pointer)?.as_u64())
                .sum::<u64>()
        });
        (sums == [expected_bytes, 0])
            .then_some(())
            .ok_or(format!("{sums:?}, expected {expected_bytes} bytes"))
    });
}

#[test]
fn a_node_without_free_space_leaves_the_ledger_whole() {
    let (trace, cluster) = start_cluster();
    // Only node 1, which taps call first, has a capacity of 0.
    cluster.write_settings(1, "storage", "reserve_bytes = 1000000000000000");
    cluster.stop_nodes();
    expect_success(&mut cluster.build_up_command(3));
    let tap = &trace.taps[0];
    let text = fs::read_to_string(trace.get_tap_path(tap)).unwrap();
    let path = trace.directory.path().join("even-rows.csv");
    fs::write(&path, String::from_iter(text.split_inclusive('\n').step_by(2))).unwrap();
    expect_success(cluster.build_tap_command(tap, "").arg(&path));
    for tap in &trace.taps {
        cluster.start_tap(&trace, tap, "").wait_for_success();
    }
    cluster.wait_for_truth(&trace);
}
