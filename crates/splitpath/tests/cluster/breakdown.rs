//! `splitpath breakdown`.

use crate::support::*;
use serde_json::Value;
use std::fs;

fn fetch_breakdown(cluster: &TestCluster, options: &str) -> Value {
    serde_json::from_str(&expect_success(
        &mut cluster.build_command(&format!("breakdown --format json {options}")),
    ))
    .unwrap()
}

#[test]
fn examined_bytes_equal_the_report_and_a_pasted_rule_moves_the_bytes_of_its_entry() {
    let trace = TestTrace::generate("--taps 3 --rate 40 --duration 15m --start 2026-01-05T10:00:00Z");
    fs::write(
        trace.get_rules_path(),
        "[[rule]]\nlabel = 'video'\nserver_name = ['video1.example']\n",
    )
    .unwrap();
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    expect_failure(&mut cluster.build_command("breakdown"), &["no hour is published"]);
    for tap in &trace.taps {
        expect_success(
            cluster
                .build_tap_command(tap, "--until 2026-01-05T13:00:00Z")
                .arg(trace.get_tap_path(tap)),
        );
    }
    let wait_for_version = |version: u64| {
        wait_until(|| {
            let report: Value = serde_json::from_str(&cluster.fetch_report()).unwrap();
            (report[0]["version"] == version)
                .then_some(())
                .ok_or(format!("version {version} is not published"))
        })
    };
    let range = "--from 2026-01-05T10:05:00Z --to 2026-01-05T10:10:00Z";
    let check_label = |label: &str| {
        let breakdown = fetch_breakdown(&cluster, &format!("{range} --label {label}"));
        assert!(
            breakdown["report_bytes"] != 0 && breakdown["servers"]["is_sampled"] == false,
            "{breakdown}"
        );
        assert_eq!(
            breakdown["servers"]["examined_bytes"], breakdown["report_bytes"],
            "{label}"
        );
        breakdown
    };
    wait_for_version(1);
    check_label("video");
    let original = check_label("other");
    let address = read_setting(&cluster.directory.path().join("node-2.toml"), "http_address");
    let url = format!("http://{address}/api/v1/breakdown?from=2026-01-05T10:05:00Z&to=2026-01-05T10:10:00Z");
    assert_eq!(
        serde_json::from_str::<Value>(&expect_success(&mut build_curl_command(&url))).unwrap(),
        original
    );
    expect_failure(
        &mut cluster.build_command("breakdown --day 2026-01-05"),
        &["limit of one hour"],
    );

    expect_success(&mut cluster.build_command(&format!(
        "records withdraw --tap link01 {range} --reason test --confirm"
    )));
    wait_for_version(2);
    let servers = &check_label("other")["servers"];
    assert_ne!(servers["examined_bytes"], original["report_bytes"]);

    let rules = ["domains", "prefixes", "ports"]
        .map(|kind| servers[kind][0]["rule"].as_str().unwrap().replace("new-label", kind));
    fs::write(
        trace.get_rules_path(),
        fs::read_to_string(trace.get_rules_path()).unwrap() + &rules.concat(),
    )
    .unwrap();
    expect_success(cluster.build_command("rules reclassify").arg(trace.get_rules_path()));
    wait_for_version(3);
    cluster.kill_node(1);
    assert_eq!(check_label("domains")["report_bytes"], servers["domains"][0]["bytes"]);
}

#[test]
fn a_stream_that_no_node_holds_whole_is_examined() {
    let trace = TestTrace::generate("--taps 1 --rate 13 --duration 15m --start 2026-01-05T10:00:00Z");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let mut tap = cluster.start_tap(&trace, &trace.taps[0], "--rate 1500");
    // Each node lacks the batches that are saved while it is down.
    for number in (1..=3).rev() {
        cluster.kill_node(number);
        std::thread::sleep(std::time::Duration::from_secs(2));
        expect_success(&mut cluster.build_up_command(3));
    }
    tap.wait_for_success();
    cluster.wait_for_truth(&trace);
    let breakdown = fetch_breakdown(&cluster, "--from 2026-01-05T10:05:00Z --to 2026-01-05T10:10:00Z");
    assert_ne!(breakdown["report_bytes"], 0);
    assert_eq!(breakdown["servers"]["examined_bytes"], breakdown["report_bytes"]);
}
