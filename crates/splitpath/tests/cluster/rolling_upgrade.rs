//! A rolling upgrade from the previous release, under live IPFIX load.

use crate::samples::check_subset;
use crate::support::*;
use rustix::process::Signal;
use serde_json::Value;
use splitpath_generator::GroundTruth;
use splitpath_record::NEWEST_CLUSTER_VERSION;
use std::net::{SocketAddr, UdpSocket};
use std::process::{Command, Stdio};
use std::time::SystemTime;
use tempfile::TempDir;

const LIVE_TAPS: [&str; 2] = ["link01", "link02"];
/// 2027-01-04T00:59:40Z.
const TRACE_START_MS: u128 = 1_799_024_380_000;
const WORKLOAD: &str = "--input ipfix --taps 2 --rate 200 --duration 100s --export-timeout 5s --hot-key-share 0.05";
const MAX_DELAY_MS: u128 = 10_000;
const FILE_TAP: &str = "files";
const STORED_DATA_QUERIES: [&str; 5] = [
    "report --hour 2027-01-03T22:00 --version 1",
    "report --hour 2027-01-03T22:00",
    "links list",
    "contracts list",
    "bills show files --month 2026-12",
];

/// Returns `command` with the previous release as its program.
fn use_previous_release(command: &Command) -> Command {
    let program = std::env::var_os("SPLITPATH_PREVIOUS_BINARY").expect("SPLITPATH_PREVIOUS_BINARY is not set");
    let mut previous = Command::new(program);
    previous.args(command.get_args());
    previous
}

/// One process of a pair of standbys.
struct LiveTap {
    /// With the current release.
    command: Command,
    address: SocketAddr,
    process: Process,
}

impl LiveTap {
    fn start(cluster: &TestCluster, name: &str, start_ms: u128) -> Self {
        let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let mut command = cluster.build_command(&format!(
            "tap --name {name} --standby --listen-udp {address} --field inspected=30000 --max-delay {}ms",
            start_ms - TRACE_START_MS + MAX_DELAY_MS
        ));
        command
            .arg("--spool-dir")
            .arg(cluster.directory.path().join(format!("spool-{}", address.port())));
        let process = Process::spawn(&mut use_previous_release(&command));
        let tap = Self {
            command,
            address,
            process,
        };
        tap.wait_until_listening();
        tap
    }

    fn wait_until_listening(&self) {
        let local_address = format!("0100007F:{:04X}", self.address.port());
        let is_listening = || {
            std::fs::read_to_string("/proc/net/udp")
                .unwrap()
                .contains(&local_address)
        };
        wait_until(|| {
            is_listening()
                .then_some(())
                .ok_or(format!("nothing listens on {}", self.address))
        });
    }

    fn stop(&mut self) {
        self.process.send_signal(Signal::TERM);
        self.process.wait_for_success();
    }

    fn upgrade(&mut self, cluster: &TestCluster) {
        self.stop();
        self.process = Process::spawn(&mut self.command);
        self.wait_until_listening();
        wait_for_tap_progress(cluster);
    }
}

/// Waits until each live tap's saved watermark has advanced by 3 s.
fn wait_for_tap_progress(cluster: &TestCluster) {
    let fetch_watermarks_ms = || {
        let status = cluster.fetch_status();
        let taps = status["taps"].as_array().unwrap();
        LIVE_TAPS.map(|name| {
            let watermark = &taps.iter().find(|tap| tap["name"] == name).unwrap()["watermark"];
            watermark
                .as_str()
                .map_or(0, |time| splitpath_source::parse_time(time).unwrap())
        })
    };
    let before = fetch_watermarks_ms();
    wait_until(|| {
        let after = fetch_watermarks_ms();
        let has_advanced = after.iter().zip(before).all(|(&after, before)| after > before + 3000);
        has_advanced
            .then_some(())
            .ok_or(format!("the watermarks are {after:?}"))
    });
}

fn query_json(mut command: Command) -> Value {
    serde_json::from_str(&expect_success(command.arg("--format=json"))).unwrap()
}

/// Returns the command that sends a file with one record of `byte_count` bytes, from the day before the trace.
fn build_file_command(cluster: &TestCluster, byte_count: u16) -> Command {
    let path = cluster.directory.path().join(format!("{byte_count}.csv"));
    let row =
        format!("2027-01-03T22:10:00Z,2027-01-03T22:10:01Z,udp,10.0.0.1,{byte_count},192.0.2.1,53,{byte_count},in");
    std::fs::write(
        &path,
        format!("start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,direction\n{row}\n"),
    )
    .unwrap();
    let mut command = cluster.build_tap_command(FILE_TAP, "--until 2027-01-04T02:00:30Z");
    command.arg(path);
    command
}

/// Lets the previous release store two versions of an hour, a ledger, link history and a bill.
fn store_previous_data(cluster: &TestCluster) {
    for (byte_count, version) in [(1000, 1), (2000, 2)] {
        expect_success(&mut use_previous_release(&build_file_command(cluster, byte_count)));
        wait_until(|| {
            let report = query_json(use_previous_release(&cluster.build_command("report")));
            (report[0]["version"] == version)
                .then_some(())
                .ok_or(report.to_string())
        });
    }
    for arguments in [
        "links set-capacity 1G files",
        "links set-capacity 2G files --from 2027-01-03T23:00",
        "contracts set files --currency EUR --price 0.85 --commit 1G --billing-day 4",
        "bills issue files --month 2026-12 --allow-incomplete",
    ] {
        expect_success(&mut use_previous_release(&cluster.build_command(arguments)));
    }
}

fn assert_previous_release_is_refused(cluster: &TestCluster, previous_version: &Value) {
    let refusal =
        &format!("cluster version {NEWEST_CLUSTER_VERSION}, but this program supports at most {previous_version}");
    expect_failure(
        &mut use_previous_release(&cluster.build_command("links set-capacity 1G link01")),
        &[refusal],
    );
    cluster.kill_node(2);
    let [config_path, log_path, data_directory, moved_directory] =
        ["node-2.toml", "refused.log", "node-2", "moved"].map(|name| cluster.directory.path().join(name));
    let assert_node_logs = |messages: &[&str]| {
        let log = std::fs::File::create(&log_path).unwrap();
        let _refused_node =
            Process::spawn(use_previous_release(build_command("node --config").arg(&config_path)).stderr(log));
        wait_until(|| {
            let log = std::fs::read_to_string(&log_path).unwrap();
            let has_message = messages.iter().any(|message| log.contains(message));
            has_message.then_some(()).ok_or(log)
        });
    };
    match previous_version.as_u64() {
        Some(4) => assert_node_logs(&["is not a segment of format v1 to v2"]),
        // The node has a segment of the new format only if it has stored a batch since the upgrade.
        _ => assert_node_logs(&["is not a segment of format v1 to v3", refusal]),
    }
    // Without data of the new formats it starts, and the other nodes refuse it.
    std::fs::rename(&data_directory, &moved_directory).unwrap();
    assert_node_logs(&[refusal]);
    std::fs::remove_dir_all(&data_directory).unwrap();
    std::fs::rename(&moved_directory, &data_directory).unwrap();
    expect_success(&mut cluster.build_up_command(3));
}

#[test]
#[ignore = "needs a build of the previous release; .ci/test-rolling-upgrade makes it and runs this test"]
fn rolling_upgrade_keeps_reports_exact_and_stored_data_intact() {
    let workload_directory = TempDir::new().unwrap();
    expect_success(
        build_command(&format!(
            "bench prepare {WORKLOAD} --start {TRACE_START_MS} --output-dir"
        ))
        .arg(workload_directory.path()),
    );
    let cluster = TestCluster::create_stopped(&[LIVE_TAPS[0], LIVE_TAPS[1], FILE_TAP].map(str::to_owned));
    expect_success(
        use_previous_release(&cluster.build_up_command(3))
            .arg("--rules")
            .arg(workload_directory.path().join("rules.toml")),
    );
    let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let mut pairs = LIVE_TAPS.map(|name| [(); 2].map(|()| LiveTap::start(&cluster, name, start_ms)));
    let exporters = Vec::from_iter(LIVE_TAPS.iter().zip(&pairs).map(|(name, [first, second])| {
        let destinations = format!("--to {} --to {}", first.address, second.address);
        let mut command = build_command(&format!(
            "bench export --name {name} {destinations} --real-time-from {start_ms} --workload"
        ));
        Process::spawn(
            command
                .arg(workload_directory.path().join("workload.toml"))
                .stdout(Stdio::piped()),
        )
    }));
    store_previous_data(&cluster);
    let stored_data = STORED_DATA_QUERIES.map(|query| query_json(use_previous_release(&cluster.build_command(query))));
    let assert_stored_data = || {
        for (query, expected) in STORED_DATA_QUERIES.iter().zip(&stored_data) {
            check_subset(expected, &query_json(cluster.build_command(query)), query).unwrap();
        }
    };

    // Until the cluster version is raised, a node can return to the previous release.
    for mut up_command in [
        cluster.build_up_command(3),
        use_previous_release(&cluster.build_up_command(3)),
    ] {
        cluster.kill_node(1);
        expect_success(&mut up_command);
        wait_for_tap_progress(&cluster);
    }
    let mut finish_upgrade = cluster.build_command("nodes finish-upgrade");
    for number in 1..=3 {
        expect_failure(
            &mut finish_upgrade,
            &[&format!("node \"node-{number}\""), "Nothing was changed"],
        );
        cluster.kill_node(number);
        expect_success(&mut cluster.build_up_command(3));
        pairs.as_flattened_mut()[number - 1].upgrade(&cluster);
        assert_stored_data();
        if number == 2 {
            // Both releases close this hour together.
            wait_until(|| {
                cluster
                    .fetch_report()
                    .contains("2027-01-04T00:00:00Z")
                    .then_some(())
                    .ok_or("the hour is open".into())
            });
        }
    }
    // The taps of a local cluster use the administrator's credential.
    expect_failure(&mut finish_upgrade, &["on: admin \"admin\"."]);
    pairs[1][1].upgrade(&cluster);
    let previous_version = cluster.fetch_status()["cluster_version"].clone();
    expect_success(&mut finish_upgrade);
    assert_previous_release_is_refused(&cluster, &previous_version);
    expect_success(&mut build_file_command(&cluster, 1000));

    let read_truth =
        |mut exporter: Process| serde_json::from_reader::<_, GroundTruth>(exporter.0.stdout.take().unwrap()).unwrap();
    let truth: GroundTruth = exporters.into_iter().map(read_truth).sum();
    wait_for_tap_progress(&cluster);
    pairs.as_flattened_mut().iter_mut().for_each(LiveTap::stop);
    for name in LIVE_TAPS {
        expect_success(&mut cluster.build_tap_command(name, "--until 2027-01-04T02:00:30Z"));
    }
    wait_until(|| {
        let report = expect_success(&mut cluster.build_command("report --from 2027-01-04 --format json"));
        let differences = truth.find_differences(&report).unwrap();
        differences.is_empty().then_some(()).ok_or(differences.join("\n"))
    });
    let hours = query_json(cluster.build_command("report --from 2027-01-04"));
    assert!(
        hours.as_array().unwrap().iter().all(|hour| hour["version"] == 1),
        "{hours}"
    );
    assert_stored_data();
    expect_success(&mut cluster.build_command("versions verify"));
}
