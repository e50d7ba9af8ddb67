//! Health, readiness and metrics. The tests need `curl`, `prometheus` and `promtool`.

use crate::support::*;
use std::fs::{self, File};
use std::net::TcpListener;
use std::process::{Command, Stdio};

const RULES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");

fn get_http_address(cluster: &TestCluster, number: usize) -> String {
    read_setting(&cluster.directory.path().join(format!("node-{number}.toml")), "http_address")
}

/// Waits until the response to `GET http://{target}`, followed by its status code, contains `expected_text`.
fn wait_for_response(target: &str, expected_text: &str) {
    wait_until(|| {
        let output = build_curl_command(&format!("--write-out %{{http_code}} http://{target}")).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        text.contains(expected_text).then_some(()).ok_or(format!("{target} returned {text}"))
    });
}

#[test]
fn node_without_a_quorum_is_alive_but_not_ready() {
    let trace = TestTrace::generate("--taps 2 --rate 1 --duration 1m");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let address = get_http_address(&cluster, 1);
    wait_for_response(&format!("{address}/readyz"), "200");
    (2..=3).for_each(|number| cluster.kill_node(number));
    wait_for_response(&format!("{address}/readyz"), "503");
    wait_for_response(&format!("{address}/healthz"), "200");
    wait_for_response(&format!("{address}/metrics"), "splitpath_ready 0");
}

#[test]
fn prometheus_scrapes_every_metric_that_the_alert_rules_use() {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 10m --start 2027-01-08T10:00:00Z");
    let tap_names = [r#"east"\"#, "west"].map(String::from);
    let cluster = TestCluster::start(3, &tap_names, &trace.get_rules_path());
    for (name, tap) in tap_names.iter().zip(&trace.taps) {
        expect_success(cluster.build_tap_command(name, "--until 2027-01-08T11:30:00Z").arg(trace.get_tap_path(tap)));
    }
    let addresses = [1, 2, 3].map(|number| get_http_address(&cluster, number));
    let rules = fs::read_to_string(format!("{RULES_DIRECTORY}/alerts.yml")).unwrap();
    let scrapes = wait_until(|| {
        let scrapes = addresses
            .each_ref()
            .map(|address| expect_success(&mut build_curl_command(&format!("http://{address}/metrics"))));
        let words = rules.split(|character: char| !character.is_ascii_lowercase() && character != '_');
        let missing = words
            .filter(|word| word.starts_with("splitpath_"))
            .find(|name| !scrapes.concat().contains(&format!("\n{name}")));
        missing.map_or(Ok(scrapes), |name| Err(format!("no node has a sample of {name}")))
    });
    let directory = cluster.directory.path();
    for scrape in scrapes {
        fs::write(directory.join("metrics.txt"), scrape).unwrap();
        expect_success(
            Command::new("promtool")
                .args(["check", "metrics"])
                .stdin(File::open(directory.join("metrics.txt")).unwrap()),
        );
    }

    let config = serde_json::json!({
        "global": {"scrape_interval": "2s"},
        "rule_files": [format!("{RULES_DIRECTORY}/alerts.yml")],
        "scrape_configs": [{"job_name": "splitpath", "static_configs": [{"targets": addresses}]}],
    });
    fs::write(directory.join("prometheus.yml"), config.to_string()).unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    // Debian's build defaults to the system's configuration and data directory.
    let options =
        ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", &format!("--web.listen-address={address}")];
    let _prometheus =
        Process::spawn(Command::new("prometheus").args(options).current_dir(directory).stderr(Stdio::null()));
    let query = format!("{address}/api/v1/query?query=splitpath_tap_watermark_timestamp_seconds");
    wait_for_response(&query, &serde_json::to_string(&tap_names[0]).unwrap());
}

#[test]
fn alert_rules_pass_their_unit_tests() {
    expect_success(Command::new("promtool").args(["test", "rules", "alerts.test.yml"]).current_dir(RULES_DIRECTORY));
}
