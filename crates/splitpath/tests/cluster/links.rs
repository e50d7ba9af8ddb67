//! Several links from one tap process, by every route, and directions from subscriber prefixes.

use crate::live_taps::start_listening_tap;
use crate::support::{TestCluster, TestTrace, build_command, expect_failure, expect_success, wait_until};
use serde_json::{Value, json};
use splitpath_netflow::testing::TestExporter;
use splitpath_record::{Endpoint, Record};
use splitpath_runtime::Authorize;
use std::fs::{self, File};
use std::io::Write;
use std::net::{IpAddr, TcpStream, UdpSocket};

const START_MS: u64 = 1_577_836_800_000;
const UNTIL_OPTION: &str = "--until 2020-01-01T02:00:00Z";

pub fn start_cluster(taps: &str) -> TestCluster {
    let trace = TestTrace::generate("--taps 1 --rate 1 --duration 1m");
    TestCluster::start(
        3,
        &Vec::from_iter(taps.split(',').map(String::from)),
        &trace.get_rules_path(),
    )
}

/// Returns a router's export. Interfaces 11 and 12 are links, and 1 and 2 are internal.
fn encode_router_messages() -> Vec<Vec<u8>> {
    let mut exporter = TestExporter::new(10, START_MS);
    let mut messages = vec![exporter.encode_interface_template()];
    for (byte_count, interfaces) in [(900_000, [11, 1]), (80_000, [1, 12]), (7000, [12, 11]), (600, [1, 2])] {
        let source = Endpoint {
            address: IpAddr::from([10, 0, 0, 1]).into(),
            port: byte_count as u16,
        };
        let record = Record {
            start_ms: START_MS,
            end_ms: START_MS,
            protocol: 17,
            source,
            destination: source,
            byte_count,
            ..<_>::default()
        };
        messages.push(exporter.encode_interface_record(&record, interfaces));
    }
    messages
}

/// Waits until the bytes of each "LINK DIRECTION" are `expected`.
pub fn wait_for_link_bytes(cluster: &TestCluster, expected: &Value) {
    wait_until(|| {
        let output = cluster
            .build_command("traffic --group-by link,direction --format json")
            .output()
            .unwrap();
        let traffic: Value = serde_json::from_slice(&output.stdout).map_err(|error| error.to_string())?;
        let format_key = |row: &Value| ["link", "direction"].map(|key| row[key].as_str().unwrap()).join(" ");
        let rows = traffic["rows"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|row| row["bytes"] != 0);
        let actual = Value::from_iter(rows.map(|row| (format_key(row), row["bytes"].clone())));
        (actual == *expected).then_some(()).ok_or(actual.to_string())
    });
}

#[test]
fn one_process_feeds_two_links_by_every_route() {
    for route in ["file", "stdin", "watch", "udp", "tcp"] {
        let cluster = start_cluster("a,b");
        let messages = encode_router_messages();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("router.ipfix");
        fs::write(&path, messages.concat()).unwrap();
        let options = "--interface 11 --interface 12=b";
        let mut command = cluster.build_tap_command("a", &format!("{options} {UNTIL_OPTION}"));
        let mut _listener = None;
        match route {
            "file" => drop(expect_success(command.arg(&path))),
            "stdin" => drop(expect_success(command.arg("--stdin").stdin(File::open(&path).unwrap()))),
            "watch" => drop(expect_success(command.arg("--watch").arg(directory.path()))),
            _ => {
                let (_, address) = &*_listener.insert(start_listening_tap(&cluster, "a", route, options));
                if route == "tcp" {
                    TcpStream::connect(address)
                        .unwrap()
                        .write_all(&messages.concat())
                        .unwrap();
                } else {
                    let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
                    messages
                        .iter()
                        .for_each(|message| _ = sender.send_to(message, address).unwrap());
                }
            }
        }
        wait_for_link_bytes(
            &cluster,
            &json!({"a in": 900_000, "a out": 7000, "b in": 7000, "b out": 80_000}),
        );
        let expected_interface =
            json!({"interface": "12", "name": null, "link": "b", "in_bytes": 7000, "out_bytes": 80_000});
        wait_until(|| {
            let taps = &cluster.fetch_status()["taps"];
            let filtered_bytes = [0, 1].map(|index| &taps[index]["source_quality"]["filtered_bytes"]);
            (filtered_bytes == [600, 0] && taps[0]["exporters"][0]["interfaces"][2] == expected_interface)
                .then_some(())
                .ok_or(format!("{route}: {taps}"))
        });
    }
}

#[test]
fn link_without_records_gets_the_watermark_of_the_file() {
    let cluster = start_cluster("a,b");
    let path = cluster.directory.path().join("router.ipfix");
    fs::write(&path, encode_router_messages().concat()).unwrap();
    expect_success(
        cluster
            .build_tap_command("a", "--interface 11 --interface 99=b")
            .arg(path),
    );
    wait_until(|| {
        let tap = &cluster.fetch_status()["taps"][1];
        (tap["watermark"] == "2020-01-01T00:00:00Z")
            .then_some(())
            .ok_or(tap.to_string())
    });
}

#[test]
fn subscriber_prefix_applies_to_text_and_inapplicable_options_are_errors() {
    let cluster = start_cluster("a,b");
    let csv_path = cluster.directory.path().join("a.csv");
    let ipfix_path = cluster.directory.path().join("a.ipfix");
    let format_rows = |port| {
        format!(
            "{START_MS},{START_MS},udp,192.0.2.1,10.0.0.1,53,{port},30\n{START_MS},{START_MS},udp,10.0.0.1,192.0.2.1,{port},53,2\n"
        )
    };
    let rows: String = (2000..3000).map(format_rows).collect();
    fs::write(
        &csv_path,
        format!("start,end,protocol,src_ip,dst_ip,src_port,dst_port,bytes\n{rows}"),
    )
    .unwrap();
    fs::write(&ipfix_path, encode_router_messages().concat()).unwrap();
    for (options, path, expected) in [
        ("--interface 11", &csv_path, "--interface"),
        ("--interface 11.100", &ipfix_path, "no VLAN field"),
        ("--interface 192.0.2.9/11", &ipfix_path, "exporter's address"),
        ("--interface 11 --interface 12=c", &ipfix_path, "unknown tap"),
        (
            "--interface 11 --subscriber-prefix 10.0.0.0/8",
            &ipfix_path,
            "--subscriber-prefix",
        ),
        ("--interface 11 --field direction=61", &ipfix_path, "--field"),
        ("--standby", &ipfix_path, "--listen-udp"),
    ] {
        expect_failure(cluster.build_tap_command("a", options).arg(path), &[expected]);
    }
    let build_stdin_command = |options: &str| {
        let mut command = cluster.build_tap_command("b", &format!("--stdin {UNTIL_OPTION} {options}"));
        command.stdin(File::open(&csv_path).unwrap());
        command
    };
    expect_failure(&mut build_stdin_command("--interface 11"), &["--interface"]);
    expect_failure(
        &mut cluster.build_tap_command("a", "--listen-udp 127.0.0.1:0 --interface 192.0.2.9/11"),
        &["--allow-exporter"],
    );
    expect_success(&mut build_stdin_command("--subscriber-prefix 192.0.2.1"));
    expect_success(
        cluster
            .build_tap_command("a", &format!("--subscriber-prefix 10.0.0.0/8 {UNTIL_OPTION}"))
            .arg(&csv_path),
    );
    wait_for_link_bytes(
        &cluster,
        &json!({"a in": 30_000, "a out": 2000, "b in": 2000, "b out": 30_000}),
    );
}

#[test]
fn credential_must_cover_every_link_before_anything_is_saved() {
    let cluster = start_cluster("a,b,c");
    let directory = cluster.directory.path();
    fs::write(directory.join("router.ipfix"), encode_router_messages().concat()).unwrap();
    let mut command = cluster.build_command("credential issue --role tap --name a --extra-links b --output a.pem");
    expect_success(command.current_dir(directory));
    let config = fs::read_to_string(directory.join("client.toml")).unwrap();
    fs::write(directory.join("a.toml"), config.replace("client.pem", "a.pem")).unwrap();
    let build_tap_command = |options: &str| {
        build_command(&format!(
            "tap --cluster a.toml --name a {options} {UNTIL_OPTION} router.ipfix"
        ))
    };
    expect_failure(
        build_tap_command("--interface 1 --interface 12=c").current_dir(directory),
        &["access denied", "\"c\""],
    );
    expect_success(build_tap_command("--interface 11 --interface 12=b").current_dir(directory));
    expect_success(&mut cluster.build_tap_command("c", UNTIL_OPTION));
    wait_for_link_bytes(
        &cluster,
        &json!({"a in": 900_000, "a out": 7000, "b in": 7000, "b out": 80_000}),
    );
}

#[test]
fn provision_gives_a_tap_and_its_standby_credentials_for_all_their_links() {
    let directory = tempfile::tempdir().unwrap();
    let build_provision_command = |options: &str| {
        let mut command = build_command(&format!("provision --hosts gw1,gw2 --taps a {options} --output-dir"));
        command.arg(directory.path());
        command
    };
    expect_success(&mut build_provision_command(""));
    expect_success(&mut build_provision_command("--extra-links b@a,c@a --standbys a@gw2"));
    for host in ["gw1", "gw2"] {
        let pem = fs::read_to_string(directory.path().join(format!("hosts/{host}/tap-a.pem"))).unwrap();
        let peer = splitpath_transport::CertificateInfo::from_pem(&pem).unwrap().peer;
        assert_eq!(
            ["a", "b", "c", "d", "a,b"].map(|link| peer.authorize_tap(link).is_ok()),
            [true, true, true, false, false]
        );
    }
    expect_failure(&mut build_provision_command("--extra-links b@x"), &["not in --taps"]);
    expect_failure(&mut build_provision_command("--standbys a@gw3"), &["not in --hosts"]);
}

#[test]
fn silent_line_card_makes_each_of_its_links_partial_until_it_is_retired() {
    let cluster = start_cluster("a,b");
    let options = "--interface 11 --interface 12=b";
    let (mut tap, address) = start_listening_tap(&cluster, "a", "tcp", options);
    let mut stream = TcpStream::connect(address).unwrap();
    for (domain, minute_count) in [(1, 60), (2, 30)] {
        let mut exporter = TestExporter {
            domain,
            ..TestExporter::new(10, START_MS)
        };
        stream.write_all(&exporter.encode_interface_template()).unwrap();
        for start_ms in (START_MS..).step_by(60_000).take(minute_count) {
            let source = Endpoint {
                address: IpAddr::from([10, 0, 0, 1]).into(),
                port: 0,
            };
            let record = Record {
                start_ms,
                end_ms: start_ms,
                source,
                destination: source,
                byte_count: 1000,
                ..Record::default()
            };
            exporter.export_seconds = (start_ms / 1000) as u32;
            stream
                .write_all(&exporter.encode_interface_record(&record, [11, 12]))
                .unwrap();
        }
    }
    drop(stream);
    let wait_for_partial_count = |expected: u64| {
        wait_until(|| {
            let mut command =
                cluster.build_command("statement --from 2020-01-01T00:00Z --to 2020-01-01T01:00Z --format json");
            let statement: Value =
                serde_json::from_slice(&command.output().unwrap().stdout).map_err(|error| error.to_string())?;
            let range = &statement["range"];
            let alarms = cluster.fetch_status()["alarms"].to_string();
            (range["partial_sample_count"] == expected
                && range["measured_sample_count"] == 24 - expected
                && alarms.contains("exporters retire --link b 127.0.0.1/2") == (expected > 2))
                .then_some(())
                .ok_or(format!("{range} {alarms}"))
        })
    };
    // From the interval of its last message on.
    wait_for_partial_count(2 * 7);
    tap.send_signal(rustix::process::Signal::TERM);
    tap.wait_for_success();
    let _tap = start_listening_tap(
        &cluster,
        "a",
        "tcp",
        &format!("{options} --retired-exporter 127.0.0.1/2"),
    );
    // The other line card has been silent since its last interval.
    wait_for_partial_count(2);
    for link in ["a", "b"] {
        expect_success(&mut cluster.build_command(&format!("exporters retire --link {link} 127.0.0.1/1")));
    }
    wait_for_partial_count(0);
}
