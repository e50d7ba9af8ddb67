//! SIGKILL in mid-run changes no report.

use crate::support::*;

/// Injects a fault while every tap has saved part of its file. All hours must equal the truth, as version 1.
fn check_fault(inject_fault: impl FnOnce(&TestCluster, &TestTrace, &mut Vec<Process>)) {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 3h");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let mut taps: Vec<_> = trace.taps.iter().map(|tap| cluster.start_tap(&trace, tap, "--rate 6000")).collect();
    wait_until(|| {
        let status = cluster.fetch_status();
        let has_started = status["taps"].as_array().unwrap().iter().all(|tap| tap["watermark"].is_string());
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
