//! SIGKILL in mid-run changes no report.

use crate::support::*;

/// Injects a fault while every tap has saved part of its file. All hours must equal the truth, as version 1.
fn check_fault(inject_fault: impl FnOnce(&TestCluster, &TestTrace, &mut Vec<Process>)) {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 3h");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let mut taps: Vec<_> = trace
        .taps
        .iter()
        .map(|tap| cluster.start_tap(&trace, tap, "--rate 6000"))
        .collect();
    wait_until(|| {
        let status = cluster.fetch_status();
        let has_started = status["taps"]
            .as_array()
            .unwrap()
            .iter()
            .all(|tap| tap["watermark"].is_string());
        has_started.then_some(()).ok_or(status.to_string())
    });
    assert!(taps[0].is_running());
    inject_fault(&cluster, &trace, &mut taps);
    taps.iter_mut().for_each(Process::wait_for_success);
    assert_eq!(cluster.wait_for_truth(&trace), [1; 3]);
}

#[test]
fn any_node_killed() {
    for number in 1..=3 {
        check_fault(|cluster, _, _| cluster.kill_node(number));
    }
}

#[test]
fn tap_killed_and_restarted() {
    check_fault(|cluster, trace, taps| {
        taps.remove(0);
        taps.push(cluster.start_tap(trace, &trace.taps[0], ""));
    });
}

#[test]
fn all_nodes_killed_and_restarted() {
    check_fault(|cluster, _, _| {
        (1..=3).for_each(|number| cluster.kill_node(number));
        expect_success(&mut cluster.build_up_command(3));
    });
}

/// Holds a write lease (`F_SETLEASE`, `F_WRLCK`) on each file of `directory`, so that opening it blocks for 45 s.
fn block_file_opens(directory: &std::path::Path) -> Process {
    // A lease is refused while the node has the file open.
    let script = "$SIG{IO} = 'IGNORE'; alarm 60; for (@ARGV) { open $files{$_}, '<', $_; \
                  until (fcntl $files{$_}, 1024, 1) { $!{EAGAIN} or die $!; select undef, undef, undef, 0.01 } } \
                  alarm 0; print 'leased'; close STDOUT; sleep";
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut command = std::process::Command::new("perl");
    let mut process = Process::spawn(
        command
            .args(["-e", script])
            .args(paths)
            .stdout(std::process::Stdio::piped()),
    );
    assert_eq!(
        std::io::read_to_string(process.0.stdout.take().unwrap()).unwrap(),
        "leased"
    );
    process
}

#[test]
fn reads_from_a_hung_disk_are_hedged() {
    let trace = TestTrace::generate("--taps 7 --rate 50 --duration 60s");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    // Nothing is read before the last tap has a watermark.
    let (last_tap, other_taps) = trace.taps.split_last().unwrap();
    other_taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    // The restart closes the active segment.
    cluster.stop_nodes();
    expect_success(&mut cluster.build_up_command(3));
    let _lease_holder = block_file_opens(&cluster.directory.path().join("node-2/storage/log"));
    cluster.start_tap(&trace, last_tap, "").wait_for_success();
    cluster.wait_for_truth(&trace);
    let read_log = |number| std::fs::read_to_string(cluster.directory.path().join(format!("node-{number}.log")));
    assert!((1..=3).any(|number| read_log(number).unwrap().contains("hedging a read")));
}

#[test]
fn report_is_read_through_a_node_whose_disk_hangs() {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 60s");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    for tap in &trace.taps {
        cluster.start_tap(&trace, tap, "").wait_for_success();
    }
    cluster.wait_for_truth(&trace);
    let directory = cluster.directory.path();
    let client_path = directory.join("client.toml");
    let mut client: toml::Table = std::fs::read_to_string(&client_path).unwrap().parse().unwrap();
    client["nodes"].as_array_mut().unwrap().truncate(1);
    std::fs::write(client_path, client.to_string()).unwrap();
    let _lease_holder = block_file_opens(&directory.join("node-1/reports"));
    trace.check_report(&cluster.fetch_report()).unwrap();
}
