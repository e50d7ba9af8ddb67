//! Taps that are duplicated, added, retired and restored.

use crate::support::{FINAL_WATERMARK, TestCluster, TestTrace, expect_failure, expect_success, wait_until};

const TRACE_OPTIONS: &str = "--taps 2 --rate 10 --duration 10m --split-share 0.5 --start 2027-01-04T00:00:00Z";

fn wait_for_report_text(cluster: &TestCluster, expected_text: &str) {
    wait_until(|| {
        let report = cluster.fetch_report();
        if report.contains(expected_text) {
            Ok(())
        } else {
            Err(format!("expected {expected_text:?} in {report}"))
        }
    });
}

fn wait_for_watermark(cluster: &TestCluster, tap_index: usize) {
    let has_watermark = || cluster.fetch_status()["taps"][tap_index]["watermark"].is_string();
    wait_until(|| {
        has_watermark()
            .then_some(())
            .ok_or(format!("tap {tap_index} has no watermark"))
    });
}

#[test]
fn second_process_under_one_name_stops_the_first() {
    let trace = TestTrace::generate(TRACE_OPTIONS);
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let mut first = cluster.start_tap(&trace, &trace.taps[0], "--rate 10");
    wait_for_watermark(&cluster, 0);
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    assert!(!first.0.wait().unwrap().success());
    assert_eq!(cluster.wait_for_truth(&trace), [1]);
}

#[test]
fn retiring_a_killed_tap_releases_the_hour_and_its_later_records_correct_it() {
    let trace = TestTrace::generate(TRACE_OPTIONS);
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let silent_tap = &trace.taps[1];
    cluster.start_tap(&trace, &trace.taps[0], "").wait_for_success();
    let process = cluster.start_tap(&trace, silent_tap, "--rate 10");
    wait_for_watermark(&cluster, 1);
    drop(process);
    assert_eq!(cluster.fetch_report().trim(), "[]");

    let restoration = format!("taps restore {silent_tap} --from 2027-01-04T01:00:00Z");
    expect_failure(&mut cluster.build_command(&restoration), &["is not retired"]);
    expect_success(&mut cluster.build_command(&format!("taps retire {silent_tap}")));
    wait_for_report_text(&cluster, &format!("tap {silent_tap} was retired at 2027-01-04T00:0"));
    expect_success(&mut cluster.build_command(&restoration));
    cluster.start_tap(&trace, silent_tap, "").wait_for_success();
    assert!(cluster.wait_for_truth(&trace)[0] > 1);
}

#[test]
fn reports_wait_for_an_added_tap() {
    let trace = TestTrace::generate(TRACE_OPTIONS);
    let cluster = TestCluster::start(2, &trace.taps[..1], &trace.get_rules_path());
    let new_tap = &trace.taps[1];
    expect_failure(
        &mut cluster.build_tap_command(new_tap, &format!("--until {FINAL_WATERMARK}")),
        &["unknown tap"],
    );
    expect_success(&mut cluster.build_command(&format!("taps add {new_tap} --from 2027-01-04T00:00:00Z")));
    cluster.start_tap(&trace, &trace.taps[0], "").wait_for_success();
    wait_until(|| {
        let cause = cluster.fetch_status()["waiting_for"].to_string();
        if cause.contains(new_tap) { Ok(()) } else { Err(cause) }
    });
    cluster.start_tap(&trace, new_tap, "").wait_for_success();
    assert_eq!(cluster.wait_for_truth(&trace), [1]);
    wait_for_report_text(&cluster, &format!("tap {new_tap} was added from 2027-01-04T00:00:00Z"));
}

#[test]
fn status_counts_the_time_since_the_last_short_run_of_a_tap() {
    let trace = TestTrace::generate(TRACE_OPTIONS);
    let cluster = TestCluster::start(2, &trace.taps, &trace.get_rules_path());
    let send_watermark =
        |time| expect_success(&mut cluster.build_tap_command(&trace.taps[0], &format!("--until 2027-01-04T{time}Z")));
    let fetch_seconds = || cluster.fetch_status()["taps"][0]["unchanged_seconds"].as_u64();
    send_watermark("00:00:01");
    wait_until(|| {
        fetch_seconds()
            .filter(|&seconds| seconds >= 2)
            .ok_or("the watermark is recent".to_owned())
    });
    let started_at = std::time::Instant::now();
    send_watermark("00:00:02");
    assert!(fetch_seconds().unwrap() <= started_at.elapsed().as_secs());
}

#[test]
fn status_warns_of_a_clock_offset() {
    check_clock_offset_warning(2);
}

#[test]
fn leader_without_partitions_warns_of_a_clock_offset() {
    check_clock_offset_warning(splitpath_runtime::get_limits().large_cluster_member_count);
}

fn check_clock_offset_warning(node_count: usize) {
    let trace = TestTrace::generate("--taps 2 --rate 50 --duration 2m --split-share 0.5 --clock-skew 12s");
    let cluster = TestCluster::start(node_count, &trace.taps, &trace.get_rules_path());
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    cluster.wait_for_truth(&trace);
    let status = wait_until(|| {
        let status = cluster.fetch_status();
        let has_estimate = status["taps"][0]["clock_offset_ms"].is_i64();
        has_estimate
            .then_some(status)
            .ok_or("status has no clock offset".to_owned())
    });
    let [first_ms, second_ms] = [0, 1].map(|index| status["taps"][index]["clock_offset_ms"].as_i64().unwrap());
    assert!(first_ms.abs_diff(second_ms).abs_diff(12_000) < 100, "{status}");
    assert!(status["alarms"].to_string().contains("the clock of tap"), "{status}");
}

#[test]
fn statement_follows_a_links_life_and_outages_and_stays_reproducible() {
    let trace = TestTrace::generate(TRACE_OPTIONS);
    let cluster = TestCluster::start(2, &trace.taps[..1], &trace.get_rules_path());
    let link = &trace.taps[1];
    let run_command = |arguments: &str| expect_success(&mut cluster.build_command(arguments));
    run_command(&format!("taps add {link} --from 2027-01-04T00:00:00Z"));
    trace
        .taps
        .iter()
        .for_each(|tap| cluster.start_tap(&trace, tap, "").wait_for_success());
    cluster.wait_for_truth(&trace);
    let fetch_range = |options: &str| {
        let statement = run_command(&format!("statement --format json --link {link} {options}"));
        let range = &serde_json::from_str::<serde_json::Value>(&statement).unwrap()["range"];
        ["measured_sample_count", "unmeasured_sample_count", "links_version"].map(|name| range[name].as_u64().unwrap())
    };
    assert_eq!(fetch_range("--from 2027-01-03 --to 2027-01-04T00:10"), [2, 0, 1]);
    assert_eq!(fetch_range("--day 2027-01-06"), [0, 288, 1]);
    run_command(&format!(
        "links declare-outage {link} --from 2027-01-06 --to 2027-01-06T01:00"
    ));
    run_command("taps add late --from 2027-01-06T00:00:00Z");
    assert_eq!(fetch_range("--day 2027-01-06"), [12, 276, 3]);
    assert_eq!(fetch_range("--day 2027-01-06 --links-version 1"), [0, 288, 1]);
    assert!(run_command("statement --format csv --day 2027-01-06").contains("link,late"));
    assert!(!run_command("statement --format csv --day 2027-01-06 --links-version 2").contains("link,late"));
}
