//! UDP exports that lose nothing when a tap fails or restarts: standby taps and socket activation.

use crate::links::start_cluster;
use crate::live_taps::{get_time_ms, spawn_listener, wait_until_saved};
use crate::support::{Process, TestCluster, expect_success, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use splitpath_netflow::testing::TestExporter;
use splitpath_record::time::HOUR_MS;
use splitpath_record::{Endpoint, Record};
use std::net::{IpAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::process::Command;

/// Sends flows of 1,000 bytes each to all its destinations.
struct ExportSender {
    exporter: TestExporter,
    socket: UdpSocket,
    destinations: Vec<String>,
    flow_count: u16,
    /// The age of the records when they are sent.
    age_ms: u64,
}

impl ExportSender {
    fn new(destinations: Vec<String>) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        Self {
            exporter: TestExporter::new(10, 0),
            socket,
            destinations,
            flow_count: 0,
            age_ms: 0,
        }
    }

    /// Sends few enough datagrams for the smallest default receive buffer.
    fn send_flows(&mut self) {
        let now_ms = get_time_ms();
        self.exporter.export_seconds = (now_ms / 1000) as u32;
        let mut messages = Vec::from_iter((self.flow_count == 0).then(|| self.exporter.encode_record_templates()));
        for _ in 0..40 {
            self.flow_count += 1;
            let source = Endpoint {
                address: IpAddr::from([10, 0, 0, 1]).into(),
                port: self.flow_count,
            };
            let record = Record {
                start_ms: now_ms - self.age_ms,
                end_ms: now_ms - self.age_ms,
                protocol: 17,
                source,
                destination: source,
                byte_count: 1000,
                ..<_>::default()
            };
            messages.push(self.exporter.encode_records(&[record]));
        }
        for destination in &self.destinations {
            messages
                .iter()
                .for_each(|message| _ = self.socket.send_to(message, destination).unwrap());
        }
    }

    /// Sends more flows, and waits until a tap with `--max-delay 1h` has saved all input so far.
    fn send_and_wait_until_saved(&mut self, cluster: &TestCluster) {
        self.send_flows();
        wait_until_saved(cluster, "a", HOUR_MS);
    }

    fn assert_all_counted_once(&self, cluster: &TestCluster) {
        expect_success(&mut cluster.build_tap_command("a", "--until 2099-01-01T00:00:00Z"));
        wait_until(|| {
            (cluster.fetch_status()["is_caught_up"] == true)
                .then_some(())
                .ok_or("no report".into())
        });
        let hours: Vec<Value> = serde_json::from_str(&cluster.fetch_report()).unwrap();
        let total_bytes: u64 = hours.iter().map(|hour| hour["total_bytes"].as_u64().unwrap()).sum();
        assert_eq!(total_bytes, 1000 * u64::from(self.flow_count));
        let quality = &cluster.fetch_status()["taps"][0]["source_quality"];
        assert!(
            quality.as_object().unwrap().values().all(|counter| counter == 0),
            "{quality}"
        );
    }
}

fn start_standby(cluster: &TestCluster, index: usize, address: &str) -> (Process, String) {
    let mut command = cluster.build_command(&format!("tap --name a --listen-udp {address} --standby --max-delay 1h"));
    command
        .arg("--spool-dir")
        .arg(cluster.directory.path().join(format!("spool-{index}")));
    spawn_listener(command)
}

#[test]
fn extra_delay_is_shown_and_survives_a_takeover() {
    let cluster = start_cluster("a");
    let (mut first, first_address) = start_standby(&cluster, 0, "127.0.0.1:0");
    wait_until_saved(&cluster, "a", HOUR_MS);
    let (_second, second_address) = start_standby(&cluster, 1, "127.0.0.1:0");
    let mut sender = ExportSender::new(vec![first_address, second_address]);
    sender.age_ms = HOUR_MS + 100_000;
    let check_delay = |standby_count: u64| {
        let tap = &cluster.fetch_status()["taps"][0];
        let has_delay = matches!(tap["extra_delay_seconds"].as_u64(), Some(90..=150));
        (has_delay && tap["standby_count"] == standby_count)
            .then_some(())
            .ok_or(tap.to_string())
    };
    wait_until(|| {
        sender.send_flows();
        check_delay(1)
    });
    first.send_signal(Signal::TERM);
    first.wait_for_success();
    // Only the second process has two exporters.
    let mut other_sender = ExportSender::new(sender.destinations.split_off(1));
    other_sender.socket = UdpSocket::bind("127.0.0.2:0").unwrap();
    other_sender.send_flows();
    wait_until(|| {
        let exporters = &cluster.fetch_status()["taps"][0]["exporters"];
        exporters.get(1).ok_or(exporters.to_string())?;
        check_delay(0)
    });
}

#[test]
fn standby_marks_an_exporter_that_reaches_only_itself() {
    let cluster = start_cluster("a");
    let (_first, _) = start_standby(&cluster, 0, "127.0.0.1:0");
    wait_until_saved(&cluster, "a", HOUR_MS);
    let (_second, second_address) = start_standby(&cluster, 1, "127.0.0.1:0");
    ExportSender::new(vec![second_address]).send_flows();
    wait_until(|| {
        let tap = &cluster.fetch_status()["taps"][0];
        (tap["source_quality"]["listening_gaps"] == 1 && tap["standby_count"] == 1)
            .then_some(())
            .ok_or(tap.to_string())
    });
    wait_until_saved(&cluster, "a", HOUR_MS);
}

#[test]
fn standby_takes_over_from_a_paused_tap_and_from_a_killed_one() {
    let cluster = start_cluster("a");
    let (first, first_address) = start_standby(&cluster, 0, "127.0.0.1:0");
    wait_until(|| {
        cluster.fetch_status()["taps"][0]["watermark"]
            .as_str()
            .map(drop)
            .ok_or("no watermark".into())
    });
    let (second, second_address) = start_standby(&cluster, 1, "127.0.0.1:0");
    let mut sender = ExportSender::new(vec![first_address, second_address]);
    sender.send_and_wait_until_saved(&cluster);
    wait_until(|| {
        (cluster.fetch_status()["taps"][0]["standby_count"] == 1)
            .then_some(())
            .ok_or("no standby".into())
    });
    sender.send_flows();
    first.send_signal(Signal::STOP);
    sender.send_and_wait_until_saved(&cluster);
    first.send_signal(Signal::CONT);
    sender.send_and_wait_until_saved(&cluster);
    sender.send_flows();
    drop(second);
    sender.send_and_wait_until_saved(&cluster);
    drop(first);
    sender.assert_all_counted_once(&cluster);
}

#[test]
fn standby_saves_the_datagrams_that_a_restarted_tap_missed() {
    let cluster = start_cluster("a");
    let (mut first, first_address) = start_standby(&cluster, 0, "127.0.0.1:0");
    wait_until_saved(&cluster, "a", HOUR_MS);
    let (second, second_address) = start_standby(&cluster, 1, "127.0.0.1:0");
    let mut sender = ExportSender::new(vec![first_address.clone(), second_address]);
    sender.send_and_wait_until_saved(&cluster);
    wait_until(|| {
        (cluster.fetch_status()["taps"][0]["standby_count"] == 1)
            .then_some(())
            .ok_or("no standby".into())
    });
    first.send_signal(Signal::TERM);
    first.wait_for_success();
    sender.send_flows();
    let (restarted, _) = start_standby(&cluster, 0, &first_address);
    sender.send_and_wait_until_saved(&cluster);
    drop((restarted, second));
    sender.assert_all_counted_once(&cluster);
}

#[test]
fn inherited_socket_keeps_the_datagrams_between_two_processes() {
    let cluster = start_cluster("a");
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let tap_command = cluster.build_tap_command("a", &format!("--listen-udp {address} --max-delay 1h"));
    let mut sender = ExportSender::new(vec![address]);
    for _ in 0..2 {
        sender.send_flows();
        let mut command = Command::new("sh");
        command.args([
            "-c",
            r#"export LISTEN_PID=$$ LISTEN_FDS=1; exec "$@" 3<&0 </dev/null"#,
            "sh",
        ]);
        command.arg(tap_command.get_program()).args(tap_command.get_args());
        let mut tap = Process::spawn(command.stdin(OwnedFd::from(socket.try_clone().unwrap())));
        sender.send_and_wait_until_saved(&cluster);
        tap.send_signal(Signal::TERM);
        tap.wait_for_success();
    }
    sender.assert_all_counted_once(&cluster);
}
