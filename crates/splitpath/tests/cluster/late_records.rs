//! Records that arrive behind their tap's watermark.

use crate::support::{FINAL_WATERMARK, TestCluster, TestTrace, expect_success, wait_until};
use serde_json::Value;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, format_time};
use std::fs;
use std::time::Instant;

/// The default start of a generated trace.
pub const START_MS: u64 = 1_799_020_800_000;

/// The rows of one tap's file that have not been sent yet, each with its start time.
pub struct UnsentRows {
    tap: String,
    header: String,
    rows: Vec<(u64, String)>,
    file_count: usize,
}

impl UnsentRows {
    /// Sends the whole files of all taps but the first, and returns the rows of the first.
    pub fn send_other_taps(cluster: &TestCluster, trace: &TestTrace) -> Self {
        trace.taps[1..]
            .iter()
            .for_each(|tap| cluster.start_tap(trace, tap, "").wait_for_success());
        let text = fs::read_to_string(trace.get_tap_path(&trace.taps[0])).unwrap();
        let (header, body) = text.split_once('\n').unwrap();
        let rows = body
            .lines()
            .map(|row| (row.split_once(',').unwrap().0.parse().unwrap(), row.to_owned()))
            .collect();
        Self {
            tap: trace.taps[0].clone(),
            header: header.to_owned(),
            rows,
            file_count: 0,
        }
    }

    /// Sends the rows whose start time `is_selected`, and then the watermark `until`.
    pub fn send_rows(&mut self, cluster: &TestCluster, until: &str, mut is_selected: impl FnMut(u64) -> bool) {
        let rows = self
            .rows
            .extract_if(.., |(start_ms, _)| is_selected(*start_ms))
            .map(|(_, row)| row + "\n");
        self.file_count += 1;
        let path = cluster.directory.path().join(format!("part-{}.csv", self.file_count));
        fs::write(&path, format!("{}\n{}", self.header, rows.collect::<String>())).unwrap();
        expect_success(
            cluster
                .build_tap_command(&self.tap, &format!("--until {until}"))
                .arg(path),
        );
    }
}

pub fn fetch_hours(cluster: &TestCluster) -> Vec<Value> {
    serde_json::from_str(&cluster.fetch_report()).unwrap()
}

pub fn wait_for_hours(cluster: &TestCluster, hour_count: usize) -> Vec<Value> {
    wait_until(|| {
        Some(fetch_hours(cluster))
            .filter(|hours| hours.len() >= hour_count)
            .ok_or("unpublished".to_owned())
    })
}

#[test]
fn late_halves_correct_their_hour_and_the_next_and_leave_version_1_unchanged() {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 4h --split-share 0.9");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(
        3,
        "engine",
        "step_bytes = 20000\ncheckpoint_bytes = 100000\nchunk_bytes = 10000",
    );
    let mut rows = UnsentRows::send_other_taps(&cluster, &trace);
    rows.send_rows(&cluster, FINAL_WATERMARK, |start_ms| {
        (start_ms - START_MS) / HOUR_MS != 1
    });
    wait_for_hours(&cluster, 4);
    let fetch_first_versions = || {
        let hours = (0..4).map(|index| format_time(START_MS + index * HOUR_MS));
        let arguments = hours.map(|hour| format!("report --format json --version 1 --hour {hour}"));
        arguments
            .map(|arguments| expect_success(&mut cluster.build_command(&arguments)))
            .collect::<Vec<_>>()
    };
    let first_versions = fetch_first_versions();

    rows.send_rows(&cluster, FINAL_WATERMARK, |_| true);
    let saved_at = Instant::now();
    assert_eq!(cluster.wait_for_truth(&trace), [1, 2, 2, 1]);
    eprintln!("version 2 followed after {:?}", saved_at.elapsed());
    assert_eq!(fetch_first_versions(), first_versions);
}

#[test]
fn records_saved_before_their_hour_closes_are_in_version_1() {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 50m --split-share 0.9");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(3, "engine", "commit_bytes = 1\ncorrection_interval_ms = 3600000");
    let mut rows = UnsentRows::send_other_taps(&cluster, &trace);
    let until = format_time(START_MS + 11 * INTERVAL_MS);
    rows.send_rows(&cluster, &until, |start_ms| start_ms % 3 == 0);
    wait_until(|| {
        (cluster.fetch_status()["processed_until"] == *until)
            .then_some(())
            .ok_or("unprocessed".to_owned())
    });
    rows.send_rows(&cluster, &until, |start_ms| start_ms % 3 == 1);
    rows.send_rows(&cluster, FINAL_WATERMARK, |_| true);
    assert_eq!(cluster.wait_for_truth(&trace), [1]);
}

#[test]
fn continual_late_records_neither_block_publication_nor_cause_many_versions() {
    const HOUR_COUNT: u64 = 3;
    const CORRECTION_INTERVAL_MS: u128 = 100;
    let trace = TestTrace::generate(&format!("--taps 2 --rate 5 --duration {HOUR_COUNT}h --split-share 0.9"));
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(
        3,
        "engine",
        &format!("correction_interval_ms = {CORRECTION_INTERVAL_MS}"),
    );
    let mut rows = UnsentRows::send_other_taps(&cluster, &trace);
    let started_at = Instant::now();
    let mut round_count = 0;
    // Each round sends one more interval of the even start times, and a few odd ones from all earlier intervals.
    wait_until(|| {
        round_count += 1;
        let until_ms = START_MS + round_count.min(HOUR_COUNT * 12 + 1) * INTERVAL_MS;
        let is_due = |start_ms: u64| start_ms.is_multiple_of(2) || start_ms / 2 % 1000 <= round_count;
        rows.send_rows(&cluster, &format_time(until_ms), |start_ms| {
            start_ms < until_ms && is_due(start_ms)
        });
        (fetch_hours(&cluster).len() as u64 == HOUR_COUNT)
            .then_some(())
            .ok_or("unpublished".to_owned())
    });
    assert!(
        !rows.rows.is_empty(),
        "the hours were published only after the last late record"
    );

    rows.send_rows(&cluster, FINAL_WATERMARK, |_| true);
    let versions = cluster.wait_for_truth(&trace);
    let elapsed = started_at.elapsed();
    eprintln!("{round_count} rounds of late records in {elapsed:?} gave the versions {versions:?}");
    let correction_limit = u64::from((elapsed.as_millis() / CORRECTION_INTERVAL_MS).ilog2()) + 6 + HOUR_COUNT;
    assert!(versions.iter().all(|&version| version <= 1 + correction_limit));
}

#[test]
fn late_half_relabels_the_previous_hour_in_which_its_flow_starts() {
    let trace = TestTrace::generate("--taps 2 --rate 1 --duration 1m");
    let header = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes";
    let halves = [
        (HOUR_MS - 1000, "10.0.0.1,10.0.0.2,50000,81"),
        (HOUR_MS + 1000, "10.0.0.2,10.0.0.1,81,50000"),
    ];
    for (tap, (offset_ms, key)) in trace.taps.iter().rev().zip(halves) {
        fs::write(
            trace.get_tap_path(tap),
            format!("{header}\n{0},{0},tcp,{key},100\n", START_MS + offset_ms),
        )
        .unwrap();
    }
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let mut rows = UnsentRows::send_other_taps(&cluster, &trace);
    rows.send_rows(&cluster, FINAL_WATERMARK, |_| false);
    assert_eq!(
        wait_for_hours(&cluster, 1)[0]["rows"][0]["label"],
        "unclassified-one-sided"
    );
    rows.send_rows(&cluster, FINAL_WATERMARK, |_| true);
    for hour in wait_for_hours(&cluster, 2) {
        assert!(hour["version"] == 2 && hour["rows"][0]["label"] == "other", "{hour}");
    }
}

#[test]
fn records_past_retention_are_added_once_and_the_version_says_that_they_were_not_joined() {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 150m --split-share 0.9");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.reconfigure_nodes(
        3,
        "engine",
        "step_bytes = 50000\ncheckpoint_bytes = 1\nretention_ms = 1",
    );
    let mut rows = UnsentRows::send_other_taps(&cluster, &trace);
    // The floor moves into the third hour, which is still open.
    let until_ms = START_MS + 29 * INTERVAL_MS;
    rows.send_rows(&cluster, &format_time(until_ms), |start_ms| {
        start_ms < until_ms && start_ms % 3 != 0
    });
    wait_until(|| {
        (cluster.fetch_status()["processed_until"] == *format_time(until_ms))
            .then_some(())
            .ok_or("unprocessed".to_owned())
    });
    rows.send_rows(&cluster, &format_time(until_ms + INTERVAL_MS), |start_ms| {
        start_ms >= until_ms
    });
    wait_until(|| {
        (cluster.fetch_status()["retained_from"] == *format_time(until_ms))
            .then_some(())
            .ok_or("retained".to_owned())
    });

    rows.send_rows(&cluster, FINAL_WATERMARK, |_| true);
    let hours = wait_for_hours(&cluster, 3);
    let expected: Vec<Value> =
        serde_json::from_slice(&fs::read(trace.directory.path().join("expected.json")).unwrap()).unwrap();
    for ((hour, expected), version) in hours.iter().zip(expected).zip([2, 2, 1]) {
        assert_eq!(
            (&hour["version"], &hour["total_bytes"]),
            (&version.into(), &expected["total_bytes"])
        );
        assert!(hour["notes"].to_string().contains("could not be joined"), "{hour}");
    }
}
