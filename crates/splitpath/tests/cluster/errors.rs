//! Bad input gives an error that names the cause, and loses nothing.

use crate::support::*;
use std::fs;
use std::net::TcpListener;
use tempfile::TempDir;

#[test]
fn invalid_cluster_is_refused_before_any_process_starts() {
    let directory = TempDir::new().unwrap();
    let check_refusal = |options: &str, expected_texts: &[&str]| {
        let mut command = build_command(&format!("cluster up --taps a --data-dir cluster {options}"));
        expect_failure(command.current_dir(&directory), expected_texts);
        assert_eq!(count_processes(directory.path()), 0);
    };
    check_refusal("--nodes 1", &["at least 2"]);
    fs::write(
        directory.path().join("bad.toml"),
        "[[rule]]\nlabel = 'web'\nserver_prot = [80]",
    )
    .unwrap();
    check_refusal("--rules bad.toml", &["bad.toml", "server_prot"]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port().to_string();
    check_refusal(&format!("--base-port {port}"), &[&port, "in use"]);
}

#[test]
fn failed_restart_names_the_setting_and_leaves_no_process() {
    let trace = TestTrace::generate("--rate 1");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.stop_nodes();
    let path = cluster.directory.path().join("node-2.toml");
    fs::write(
        &path,
        fs::read_to_string(&path)
            .unwrap()
            .replace("join_window_ms = 30000", "join_window_ms = 7"),
    )
    .unwrap();
    expect_failure(&mut cluster.build_up_command(3), &["node-2", "join_window_ms", "got 7"]);
    assert_eq!(count_processes(cluster.directory.path()), 0);
}

#[test]
fn repaired_file_loses_and_repeats_nothing() {
    let trace = TestTrace::generate("--taps 1 --rate 50 --duration 1h");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let tap = &trace.taps[0];
    let path = trace.get_tap_path(&trace.taps[0]);
    expect_failure(
        cluster.build_tap_command("unregistered", "").arg(&path),
        &["unregistered", tap],
    );

    let valid_text = fs::read_to_string(&path).unwrap();
    let mut lines: Vec<String> = valid_text.lines().map(str::to_owned).collect();
    lines[149_999].insert(0, 'x');
    fs::write(&path, lines.join("\n")).unwrap();
    expect_failure(
        cluster.build_tap_command(tap, "").arg(&path),
        &[path.to_str().unwrap(), "150000", "start"],
    );

    fs::write(&path, valid_text).unwrap();
    expect_success(cluster.build_tap_command(tap, "").arg(&path));
    cluster.start_tap(&trace, tap, "").wait_for_success();
    assert_eq!(cluster.wait_for_truth(&trace), [1]);
}
