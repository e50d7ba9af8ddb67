//! The procedures of the manual for destroyed nodes and for backups.

use crate::support::*;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

/// 2024-01-01T00:00:00Z. All times are in seconds.
const START: u64 = 1_704_067_200;
const HOUR: u64 = 3600;

fn start_cluster(node_count: usize) -> TestCluster {
    let rules = tempfile::NamedTempFile::new().unwrap();
    fs::write(&rules, "[[rule]]\nlabel = \"web\"\nserver_port = [443]\n").unwrap();
    TestCluster::start(node_count, &["east".to_owned(), "west".to_owned()], rules.path())
}

/// Returns one record of `byte_count` bytes at each of `offsets` from `START`.
fn encode_records(offsets: impl IntoIterator<Item = u64>, byte_count: u64) -> String {
    let encode_record = |offset| {
        format!(
            "{0},{0},udp,10.0.0.1,{offset},192.0.2.1,443,in,{byte_count}\n",
            START + offset
        )
    };
    let header = "start,end,protocol,src_ip,src_port,dst_ip,dst_port,direction,bytes\n".to_owned();
    header + &offsets.into_iter().map(encode_record).collect::<String>()
}

/// Sends `records` as a file, and closes the first `hour_count` hours.
fn send_file(cluster: &TestCluster, tap: &str, records: &str, hour_count: u64, options: &str) {
    let path = cluster.directory.path().join("records.csv");
    fs::write(&path, records).unwrap();
    let options = format!("--until {} {options}", START + hour_count * HOUR + 30);
    expect_success(cluster.build_tap_command(tap, &options).arg(path));
}

/// Starts a live tap whose watermark is at `watermark_offset`, and waits until the cluster has saved `records`.
fn start_live_tap(cluster: &TestCluster, records: &str, watermark_offset: u64, options: &str) -> Process {
    let max_delay = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() - START - watermark_offset;
    let mut command = cluster.build_tap_command("west", &format!("--stdin --max-delay {max_delay}s {options}"));
    let mut tap = Process::spawn(command.stdin(Stdio::piped()));
    tap.0.stdin.as_mut().unwrap().write_all(records.as_bytes()).unwrap();
    let expected = splitpath_record::time::format_time((START + watermark_offset + 3) * 1000);
    wait_for_status(cluster, |status| {
        status["taps"][1]["watermark"].as_str() > Some(&expected)
    });
    tap
}

fn wait_for_status(cluster: &TestCluster, is_expected: impl Fn(&Value) -> bool) {
    wait_until(|| {
        let output = cluster.build_command("status --format json").output().unwrap();
        let status = serde_json::from_slice(&output.stdout).map_err(|_| format!("{output:?}"))?;
        is_expected(&status).then_some(()).ok_or(status.to_string())
    });
}

fn retry_command(cluster: &TestCluster, arguments: &str) {
    wait_until(|| {
        let output = cluster.build_command(arguments).output().unwrap();
        output.status.success().then_some(()).ok_or(format!("{output:?}"))
    });
}

fn destroy_nodes(cluster: &TestCluster, numbers: &[usize]) {
    numbers
        .iter()
        .for_each(|&number| cluster.signal_node(number, Signal::STOP));
    for &number in numbers {
        cluster.kill_node(number);
        fs::remove_dir_all(cluster.directory.path().join(format!("node-{number}"))).unwrap();
    }
}

/// Destroys three of seven nodes, which are all that the tap with the home node `node-5` writes to.
fn destroy_site(cluster: &TestCluster) {
    destroy_nodes(cluster, &[5, 6, 7]);
    retry_command(cluster, "nodes remove --force node-5 node-6 node-7");
}

/// Takes a backup of three nodes, destroys them, restores the backup and releases the lost data.
fn restore_new_backup(cluster: &TestCluster) {
    let path = cluster.directory.path().join("backup.tar.gz");
    expect_success(cluster.build_command("backup").arg(&path));
    destroy_nodes(cluster, &[1, 2, 3]);
    expect_success(
        build_command(&format!("restore {} --config", format_time_option()))
            .arg(cluster.directory.path().join("node-2.toml"))
            .arg(path),
    );
    expect_success(&mut cluster.build_up_command(3));
    retry_command(cluster, "release-lost-data --confirm");
}

/// Returns the latest version of the hour `hour_index` once it has `expected_bytes`.
fn wait_for_hour(cluster: &TestCluster, hour_index: u64, expected_bytes: u64) -> Value {
    let hour = splitpath_record::time::format_time((START + hour_index * HOUR) * 1000);
    wait_until(|| {
        let reports: Vec<Value> = serde_json::from_str(&cluster.fetch_report()).unwrap();
        let report = reports
            .iter()
            .find(|report| report["hour"] == hour && report["total_bytes"] == expected_bytes);
        report.cloned().ok_or_else(|| format!("{reports:?}"))
    })
}

fn has_loss_note(report: &Value) -> bool {
    report["notes"].to_string().contains("Data loss")
}

#[test]
fn release_keeps_published_bytes_and_the_late_records_of_published_hours() {
    let cluster = start_cluster(7);
    send_file(&cluster, "east", &encode_records([600], 100), 1, "--home-node node-1");
    send_file(&cluster, "west", &encode_records([700], 2000), 1, "--home-node node-5");
    wait_for_hour(&cluster, 0, 2100);
    destroy_site(&cluster);
    send_file(
        &cluster,
        "east",
        &encode_records([800], 30_000),
        1,
        "--home-node node-1",
    );
    retry_command(&cluster, "release-lost-data --confirm");
    assert!(!has_loss_note(&wait_for_hour(&cluster, 0, 32_100)));
}

#[test]
fn live_tap_that_is_lost_with_its_nodes_continues_under_its_name() {
    let cluster = start_cluster(7);
    send_file(
        &cluster,
        "east",
        &encode_records([1, HOUR + 1], 100),
        2,
        "--home-node node-1",
    );
    let tap = start_live_tap(
        &cluster,
        &encode_records([2, HOUR + 1200], 2000),
        HOUR + 600,
        "--home-node node-5",
    );
    wait_for_hour(&cluster, 0, 2100);
    drop(tap);
    fs::remove_dir_all(cluster.directory.path().join("spool-west")).unwrap();
    destroy_site(&cluster);
    retry_command(&cluster, "release-lost-data --confirm");
    send_file(&cluster, "west", &encode_records([HOUR + 1800], 30_000), 2, "");
    assert!(has_loss_note(&wait_for_hour(&cluster, 1, 30_100)));
    assert!(!has_loss_note(&wait_for_hour(&cluster, 0, 2100)));
}

#[test]
fn lost_end_of_a_stream_with_late_records_marks_their_hours() {
    let cluster = start_cluster(7);
    send_file(
        &cluster,
        "east",
        &encode_records([1, HOUR + 1], 100),
        3,
        "--home-node node-1",
    );
    let mut tap = start_live_tap(
        &cluster,
        &encode_records([2, 2 * HOUR + 1200], 2000),
        2 * HOUR + 600,
        "--home-node node-5",
    );
    wait_for_hour(&cluster, 1, 100);
    tap.0
        .stdin
        .as_mut()
        .unwrap()
        .write_all(encode_records([HOUR + 1800], 5).as_bytes())
        .unwrap();
    wait_for_hour(&cluster, 1, 105);
    drop(tap);
    destroy_site(&cluster);
    retry_command(&cluster, "release-lost-data --confirm");
    send_file(&cluster, "west", &encode_records([], 0), 3, "");
    wait_until(|| {
        let hour = wait_for_hour(&cluster, 1, 105);
        has_loss_note(&hour).then_some(()).ok_or(hour.to_string())
    });
    wait_for_status(&cluster, |status| status["is_caught_up"] == true);
    assert!(!has_loss_note(&wait_for_hour(&cluster, 0, 2100)));
}

#[test]
fn lost_live_backfill_over_a_day_old_marks_hours_without_other_records() {
    let cluster = start_cluster(3);
    // No batch is counted before `east` has a watermark, so only the tap's own commit has the times of these records.
    let records = encode_records([HOUR + 2], 2000);
    let tap = start_live_tap(&cluster, &records, 2 * HOUR + 600, "");
    // That commit follows within 10 s.
    std::thread::sleep(Duration::from_secs(12));
    drop(tap);
    restore_new_backup(&cluster);
    send_file(&cluster, "east", &encode_records([2 * HOUR + 1], 100), 3, "");
    send_file(&cluster, "west", &encode_records([], 0), 3, "");
    assert!(has_loss_note(&wait_for_hour(&cluster, 1, 0)));
}

#[test]
fn files_of_published_hours_are_recognised_after_the_loss_of_batches_with_late_records() {
    let cluster = start_cluster(3);
    send_file(
        &cluster,
        "east",
        &encode_records([1, HOUR + 1], 100),
        2,
        "--home-node node-1",
    );
    let files = [
        (encode_records([700], 2000), 1, 2100),
        (encode_records([800], 5), 1, 2105),
        (encode_records([HOUR + 2], 7), 2, 107),
    ];
    for (records, hour_count, expected_bytes) in &files {
        send_file(&cluster, "west", records, *hour_count, "");
        wait_for_hour(&cluster, hour_count - 1, *expected_bytes);
    }
    restore_new_backup(&cluster);
    for (records, ..) in &files {
        send_file(&cluster, "west", records, 2, "");
    }
    wait_for_status(&cluster, |status| status["is_caught_up"] == true);
    assert!(!has_loss_note(&wait_for_hour(&cluster, 0, 2105)));
}

#[test]
fn counted_late_batch_gets_no_mark_when_later_batches_of_its_stream_are_lost() {
    let cluster = start_cluster(3);
    send_file(&cluster, "east", &encode_records([1], 100), 1, "");
    let files = [(encode_records([700], 2000), 2100), (encode_records([800], 5), 2105)];
    for (records, expected_bytes) in &files {
        send_file(&cluster, "west", records, 1, "");
        wait_for_hour(&cluster, 0, *expected_bytes);
    }
    let unpublished_records = encode_records([HOUR + 900], 7);
    send_file(&cluster, "west", &unpublished_records, 2, "");
    send_file(&cluster, "west", &encode_records([], 0), 3, "");
    wait_for_status(&cluster, |status| status["is_caught_up"] == true);
    let first_hour = wait_for_hour(&cluster, 0, 2105);

    restore_new_backup(&cluster);
    for (records, _) in &files {
        send_file(&cluster, "west", records, 3, "");
    }
    send_file(&cluster, "west", &unpublished_records, 3, "");
    send_file(&cluster, "east", &encode_records([], 0), 2, "");
    assert!(has_loss_note(&wait_for_hour(&cluster, 1, 7)));
    wait_for_status(&cluster, |status| status["is_caught_up"] == true);
    assert_eq!(wait_for_hour(&cluster, 0, 2105), first_hour);
}

#[test]
fn spool_that_outlives_its_nodes_repeats_no_counted_record() {
    let cluster = start_cluster(7);
    send_file(
        &cluster,
        "east",
        &encode_records([1, HOUR + 1], 100),
        2,
        "--home-node node-1",
    );
    let tap = start_live_tap(&cluster, &encode_records([2], 2000), HOUR + 600, "--home-node node-5");
    wait_for_hour(&cluster, 0, 2100);
    drop(tap);
    destroy_site(&cluster);
    retry_command(&cluster, "release-lost-data --confirm");
    let _tap = start_live_tap(&cluster, &encode_records([HOUR + 1800], 30_000), 2 * HOUR + 600, "");
    wait_for_hour(&cluster, 1, 30_100);
    wait_for_status(&cluster, |status| status["is_caught_up"] == true);
    wait_for_hour(&cluster, 0, 2100);
}

/// Takes a backup beside a live tap, publishes another hour, destroys all disks, and calls `restore_backup`.
fn check_restore(restore_backup: impl Fn(&TestCluster, &std::path::Path)) {
    let cluster = start_cluster(3);
    let path = cluster.directory.path().join("backup.tar.gz");
    send_file(&cluster, "east", &encode_records([1], 100), 1, "");
    let tap = start_live_tap(&cluster, &encode_records([2], 2000), HOUR + 600, "");
    let first_hour = wait_for_hour(&cluster, 0, 2100);
    expect_success(cluster.build_command("backup").arg(&path));
    drop(tap);
    send_file(&cluster, "west", &encode_records([HOUR + 1200], 50), 2, "");
    send_file(&cluster, "east", &encode_records([HOUR + 1200], 50), 2, "");
    let lost_hour = wait_for_hour(&cluster, 1, 100);
    let lost_status = cluster.fetch_status();
    destroy_nodes(&cluster, &[1, 2, 3]);

    restore_backup(&cluster, &path);
    retry_command(&cluster, "release-lost-data --confirm");
    expect_success(&mut cluster.build_command("versions verify"));
    send_file(&cluster, "west", &encode_records([HOUR + 1201], 7), 2, "");
    send_file(&cluster, "east", &encode_records([HOUR + 1201], 7), 2, "");
    let second_hour = wait_for_hour(&cluster, 1, 14);
    assert!(has_loss_note(&second_hour));
    assert_ne!(second_hour["version"], lost_hour["version"]);
    let lost_number = &lost_status["publication"];
    for arguments in [
        format!("versions feed --since {lost_number}"),
        format!("statement --link east --month 2024-01 --as-of {lost_number}"),
    ] {
        expect_failure(&mut cluster.build_command(&arguments), &["a backup was restored"]);
    }
    assert_eq!(cluster.fetch_status()["retained_from"], second_hour["hour"]);
    let breakdown = format!("breakdown --from {START} --to {}", START + HOUR);
    expect_failure(&mut cluster.build_command(&breakdown), &["past retention"]);
    assert_eq!(wait_for_hour(&cluster, 0, 2100), first_hour);
    send_file(&cluster, "east", &encode_records([900], 5), 2, "--allow-duplicates");
    assert!(wait_for_hour(&cluster, 0, 2105)["version"].as_u64() > Some(START));
    for arguments in [&format!("versions diff --hour {START}"), "versions verify"] {
        expect_success(&mut cluster.build_command(arguments));
    }
}

#[test]
fn restore_command_recovers_the_backup_of_a_running_cluster() {
    check_restore(|cluster, path| {
        let build_restore_command = |path| {
            let mut command = build_command(&format!("restore {} --config", format_time_option()));
            command.arg(cluster.directory.path().join("node-2.toml")).arg(path);
            command
        };
        let content = fs::read(path).unwrap();
        let truncated_path = path.with_file_name("truncated.tar.gz");
        fs::write(&truncated_path, &content[..content.len() - 4]).unwrap();
        expect_failure(&mut build_restore_command(&*truncated_path), &["cannot restore"]);
        expect_success(&mut build_restore_command(path));
        expect_failure(&mut build_restore_command(path), &["already holds the data of a node"]);
        expect_success(&mut cluster.build_up_command(3));
    });
}

#[test]
fn backup_that_is_unpacked_by_hand_needs_a_forced_quorum() {
    check_restore(|cluster, path| {
        let directory = cluster.directory.path().join("node-1");
        fs::create_dir(&directory).unwrap();
        expect_success(
            Command::new("tar")
                .arg("-xzf")
                .arg(path)
                .arg("-C")
                .arg(directory)
                .args(["control", "reports"]),
        );
        let mut startup = Process::spawn(&mut cluster.build_up_command(3));
        retry_command(
            cluster,
            &format!("nodes force-quorum --accept-data-loss {}", format_time_option()),
        );
        startup.wait_for_success();
    });
}

fn sum_metric(cluster: &TestCluster, node_count: usize, name: &str) -> f64 {
    let fetch_value = |number| {
        let address = read_setting(
            &cluster.directory.path().join(format!("node-{number}.toml")),
            "http_address",
        );
        let metrics = expect_success(&mut build_curl_command(&format!("http://{address}/metrics")));
        metrics
            .lines()
            .find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok())
            .expect(name)
    };
    (1..=node_count).map(fetch_value).sum()
}

#[test]
fn either_of_two_sites_is_destroyed_without_loss_or_operator() {
    let trace = TestTrace::generate("--taps 2 --duration 20m --rate 100");
    let count_crossed_bytes = |cluster: &TestCluster| sum_metric(cluster, 4, "splitpath_cross_zone_append_bytes_total");
    for (tap_index, site) in [[1, 2], [3, 4]].iter().enumerate() {
        let cluster = TestCluster::start_with_options(
            5,
            &trace.taps,
            &trace.get_rules_path(),
            "--zones a,a,b,b,c --vote-only 5",
        );
        wait_for_status(&cluster, |status| status["zones"]["survives_zone_loss"] == true);
        let mut taps = [(0, 1), (1, 3)].map(|(index, number)| {
            cluster.start_tap(
                &trace,
                &trace.taps[index],
                &format!("--rate 10000 --home-node node-{number}"),
            )
        });
        wait_until(|| {
            (count_crossed_bytes(&cluster) > 500_000.0)
                .then_some(())
                .ok_or("few bytes have crossed".into())
        });
        taps[tap_index].send_signal(Signal::KILL);
        destroy_nodes(&cluster, site);
        fs::remove_dir_all(
            cluster
                .directory
                .path()
                .join(format!("spool-{}", trace.taps[tap_index])),
        )
        .ok();
        taps[tap_index] = cluster.start_tap(&trace, &trace.taps[tap_index], "");
        taps.iter_mut().for_each(Process::wait_for_success);
        assert_eq!(cluster.wait_for_truth(&trace), [1]);
        assert_eq!(cluster.fetch_status()["zones"]["survives_zone_loss"], false);
    }
}

#[test]
fn backup_replaces_the_target_of_a_symbolic_link() {
    let cluster = start_cluster(2);
    let directory = cluster.directory.path();
    fs::create_dir(directory.join("remote")).unwrap();
    for (link, target) in [
        ("latest", "remote/link"),
        ("remote/link", "backup.tar.gz"),
        ("cycle", "cycle"),
    ] {
        std::os::unix::fs::symlink(target, directory.join(link)).unwrap();
    }
    let target_path = directory.join("remote/backup.tar.gz");
    // The target does not exist in the first iteration.
    for _ in 0..2 {
        expect_success(cluster.build_command("backup").arg(directory.join("latest")));
        expect_success(Command::new("tar").arg("-tzf").arg(&target_path));
        assert!(directory.join("latest").is_symlink());
        fs::write(&target_path, "previous backup").unwrap();
    }
    for (name, expected_cause) in [("remote", "not a regular file"), ("cycle", "symbolic links")] {
        expect_failure(
            cluster.build_command("backup").arg(directory.join(name)),
            &[expected_cause],
        );
    }
}
