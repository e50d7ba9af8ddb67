//! A rolling upgrade, under load, to a build with the next cluster version.

use crate::support::*;
use std::process::Command;

/// Returns `command` with the other build as its program.
fn switch_to_next_build(command: &Command) -> Command {
    let mut next = Command::new(std::env::var_os("SPLITPATH_NEXT_BINARY").expect("SPLITPATH_NEXT_BINARY is not set"));
    next.args(command.get_args());
    next
}

/// Waits until every tap has saved more input.
fn wait_for_tap_progress(cluster: &TestCluster) {
    let before = cluster.fetch_status();
    wait_until(|| {
        let status = cluster.fetch_status();
        let has_advanced =
            |index: usize| status["taps"][index]["watermark"].as_str() > before["taps"][index]["watermark"].as_str();
        (0..2).all(has_advanced).then_some(()).ok_or(status.to_string())
    });
}

#[test]
#[ignore = "needs a second build; .ci/test-rolling-upgrade makes it and runs this test"]
fn rolling_upgrade_changes_no_counter_and_then_refuses_the_old_build() {
    let trace = TestTrace::generate("--taps 2 --rate 10 --duration 12h");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let mut taps: Vec<_> = trace
        .taps
        .iter()
        .map(|tap| cluster.start_tap(&trace, tap, "--rate 3000"))
        .collect();
    let mut restart_taps = |options: &str| {
        for tap in &trace.taps {
            taps.remove(0);
            let command = cluster.build_tap_command(tap, &format!("--until {FINAL_WATERMARK} {options}"));
            taps.push(Process::spawn(
                switch_to_next_build(&command).arg(trace.get_tap_path(tap)),
            ));
        }
    };
    let mut finish_upgrade = switch_to_next_build(&cluster.build_command("nodes finish-upgrade"));
    let read_hours = |json: String| serde_json::from_str::<Vec<serde_json::Value>>(&json).unwrap();
    let first_hour = wait_until(|| {
        read_hours(cluster.fetch_report())
            .into_iter()
            .next()
            .ok_or("no hour".to_owned())
    });

    // Until the cluster version is raised, a node can return to the old build.
    for mut up_command in [
        switch_to_next_build(&cluster.build_up_command(3)),
        cluster.build_up_command(3),
    ] {
        cluster.kill_node(1);
        expect_success(&mut up_command);
    }
    for number in 1..=3 {
        expect_failure(
            &mut finish_upgrade,
            &[&format!("node \"node-{number}\""), "Nothing was changed"],
        );
        cluster.kill_node(number);
        expect_success(&mut switch_to_next_build(&cluster.build_up_command(3)));
        wait_for_tap_progress(&cluster);
    }
    // The taps of a local cluster use the administrator's credential.
    expect_failure(&mut finish_upgrade, &["on: admin \"admin\"."]);
    restart_taps("--rate 3000");
    wait_for_tap_progress(&cluster);
    expect_success(&mut finish_upgrade);

    let refusal = ["cluster version 3, but this program supports at most 2"];
    expect_failure(&mut cluster.build_command("links set-capacity 1G link01"), &refusal);
    cluster.kill_node(2);
    let [config_path, log_path] = ["node-2.toml", "refused.log"].map(|name| cluster.directory.path().join(name));
    let log = std::fs::File::create(&log_path).unwrap();
    let refused_node = Process::spawn(build_command("node --config").arg(config_path).stderr(log));
    wait_until(|| {
        let log = std::fs::read_to_string(&log_path).unwrap();
        log.contains(refusal[0]).then_some(()).ok_or(log)
    });
    drop(refused_node);
    expect_success(&mut switch_to_next_build(&cluster.build_up_command(3)));

    restart_taps("");
    let mut report = switch_to_next_build(&cluster.build_command("report --format json"));
    wait_until(|| trace.check_report(&expect_success(&mut report)));
    let hours = read_hours(expect_success(&mut report));
    assert!(hours[0] == first_hour && hours.iter().all(|hour| hour["version"] == 1));
}
