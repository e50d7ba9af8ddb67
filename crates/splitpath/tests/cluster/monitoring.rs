//! Health, readiness and metrics. The tests need `curl`, `prometheus` and `promtool`.

use crate::support::*;
use splitpath_record::AlarmKind;
use splitpath_report::output::format_variant;
use std::fs::{self, File};
use std::net::TcpListener;
use std::process::{Command, Stdio};

const RULES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");

fn get_http_address(cluster: &TestCluster, number: usize) -> String {
    read_setting(
        &cluster.directory.path().join(format!("node-{number}.toml")),
        "http_address",
    )
}

/// Waits until the response to `GET http://{target}`, followed by its status code, contains `expected_text`.
fn wait_for_response(target: &str, expected_text: &str) {
    wait_until(|| {
        let output = build_curl_command(&format!("--write-out %{{http_code}} http://{target}"))
            .output()
            .unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        text.contains(expected_text)
            .then_some(())
            .ok_or(format!("{target} returned {text}"))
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
    let error = expect_success(&mut build_curl_command(&format!(
        "--no-fail http://{address}/api/v1/statement"
    )));
    assert!(
        error.contains("no answer from node-2, node-3") && error.contains("force-quorum"),
        "{error}"
    );
}

#[test]
fn prometheus_scrapes_every_metric_that_the_alert_rules_use() {
    let trace = TestTrace::generate("--taps 2 --rate 5 --duration 10m --start 2027-01-08T10:00:00Z");
    let tap_names = [r#"east"\"#, "west"].map(String::from);
    let cluster = TestCluster::start(3, &tap_names, &trace.get_rules_path());
    for (name, tap) in tap_names.iter().zip(&trace.taps) {
        expect_success(
            cluster
                .build_tap_command(name, "--until 2027-01-08T11:30:00Z")
                .arg(trace.get_tap_path(tap)),
        );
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
    let options = [
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        &format!("--web.listen-address={address}"),
    ];
    let _prometheus = Process::spawn(
        Command::new("prometheus")
            .args(options)
            .current_dir(directory)
            .stderr(Stdio::null()),
    );
    let query = format!("{address}/api/v1/query?query=splitpath_tap_watermark_timestamp_seconds");
    wait_for_response(&query, &serde_json::to_string(&tap_names[0]).unwrap());
}

#[test]
fn alert_rules_pass_their_unit_tests() {
    expect_success(
        Command::new("promtool")
            .args(["test", "rules", "alerts.test.yml"])
            .current_dir(RULES_DIRECTORY),
    );
}

#[test]
fn every_alarm_kind_has_an_alert_rule_of_its_severity() {
    let rules = fs::read_to_string(format!("{RULES_DIRECTORY}/alerts.yml")).unwrap();
    for kind in AlarmKind::ALL {
        let selector = format!("splitpath_alarm{{kind={:?}}}", format_variant(kind));
        let rule = rules
            .split("- alert:")
            .find(|rule| rule.contains(&selector))
            .expect(&selector);
        assert!(
            rule.contains(&format!("severity: {}", format_variant(&kind.get_severity()))),
            "{rule}"
        );
    }
}

/// Waits until `status` has exactly the conditions `expected`, each as "KIND SUBJECT", and the metrics have them too.
pub fn wait_for_conditions(cluster: &TestCluster, expected: &[&str]) {
    wait_until(|| {
        let status = cluster.fetch_status();
        let conditions = status["conditions"].as_array().unwrap().iter();
        let labels: Vec<_> = conditions
            .map(|alarm| ["kind", "node", "tap"].map(|name| alarm[name].as_str().unwrap_or_default()))
            .collect();
        let scrape = |number| {
            build_curl_command(&format!("http://{}/metrics", get_http_address(cluster, number)))
                .output()
                .unwrap()
                .stdout
        };
        let metrics = String::from_utf8([1, 2, 3].map(scrape).concat()).unwrap();
        let is_exported = |[kind, node, tap]: &[&str; 3]| {
            metrics.contains(&format!("splitpath_alarm{{kind={kind:?},node={node:?},tap={tap:?}}} 1"))
        };
        let actual: Vec<_> = labels
            .iter()
            .map(|[kind, node, tap]| format!("{kind} {node}{tap}"))
            .collect();
        (actual == expected && labels.iter().all(is_exported))
            .then_some(())
            .ok_or(status["conditions"].to_string())
    });
}

#[test]
fn status_and_metrics_list_the_same_conditions_until_each_is_resolved() {
    let trace = TestTrace::generate("--taps 2 --rate 1 --duration 1m");
    let cluster = TestCluster::start(3, &["east", "west"].map(String::from), &trace.get_rules_path());
    wait_for_conditions(&cluster, &[]);
    let path = cluster.directory.path().join("exabyte.csv");
    let record = "2026-01-05T10:07:00Z,2026-01-05T10:07:00Z,udp,10.0.0.1,1,10.0.0.2,2,1000000000000000000,1,in";
    fs::write(
        &path,
        format!("start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,packets,direction\n{record}\n"),
    )
    .unwrap();
    expect_success(&mut cluster.build_command("links set-capacity 100G east"));
    expect_success(
        cluster
            .build_tap_command("east", "--until 2026-01-05T12:00:00Z")
            .arg(path),
    );
    wait_for_conditions(&cluster, &["stalled_tap west"]);

    expect_success(&mut cluster.build_command("taps retire west"));
    wait_for_conditions(&cluster, &["impossible_record east", "above_capacity east"]);
    let withdrawal = "records withdraw --tap east --from 2026-01-05T10:05:00Z --to 2026-01-05T10:10:00Z --reason TEXT";
    let statement = expect_success(&mut cluster.build_command("statement"));
    for text in [
        cluster.fetch_status()["alarms"].to_string(),
        cluster.fetch_report(),
        statement,
    ] {
        assert_eq!(text.matches(withdrawal).count(), 2, "{text}");
    }
    assert!(cluster.fetch_report().contains("\"total_bytes\": 1000000000000000000"));

    expect_success(&mut cluster.build_command(&format!("{withdrawal} --confirm")));
    wait_for_conditions(&cluster, &[]);
    cluster.kill_node(3);
    wait_for_conditions(&cluster, &["node_down node-3"]);
}

const RECORD_HEADER: &str = "start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes";
const INVALID_RECORD: &str = "2026-01-05T10:07:00Z,2026-01-05T10:07:00Z,udp,invalid,1,10.0.0.2,2,100";

#[test]
fn rejected_record_and_refused_file_raise_alarms() {
    let trace = TestTrace::generate("--taps 1 --rate 1 --duration 1m");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let directory = cluster.directory.path().join("watched");
    let path = directory.join("records.csv");
    fs::create_dir(&directory).unwrap();
    fs::write(
        &path,
        format!(
            "{RECORD_HEADER}\n{INVALID_RECORD}\n{}\n",
            INVALID_RECORD.replace("invalid", "10.0.0.1")
        ),
    )
    .unwrap();
    expect_success(
        cluster
            .build_tap_command("link01", "--stdin")
            .stdin(File::open(&path).unwrap()),
    );
    wait_for_conditions(&cluster, &["lost_input link01"]);

    let write_records = |byte_count: u32| {
        let rows = (1..=20).map(|port| format!("1767610000,1767610000,udp,10.0.0.1,{port},10.0.0.2,2,{byte_count}\n"));
        fs::write(&path, format!("{RECORD_HEADER}\n{}", String::from_iter(rows))).unwrap();
    };
    write_records(100);
    expect_success(cluster.build_tap_command("link01", "").arg(&path));
    write_records(200);
    let _tap = Process::spawn(cluster.build_tap_command("link01", "").arg("--watch").arg(&directory));
    wait_for_alarm(&cluster, "refused_file");
}

/// Waits until `status` has a condition of `kind`, among any others.
fn wait_for_alarm(cluster: &TestCluster, kind: &str) {
    wait_until(|| {
        let conditions = &cluster.fetch_status()["conditions"];
        conditions
            .as_array()
            .unwrap()
            .iter()
            .any(|alarm| alarm["kind"] == kind)
            .then_some(())
            .ok_or(conditions.to_string())
    });
}

#[test]
fn second_fence_of_a_running_tap_raises_an_alarm() {
    let trace = TestTrace::generate("--taps 1 --rate 1 --duration 1m");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let mut previous_tap: Option<Process> = None;
    for index in 0..3 {
        wait_for_conditions(&cluster, &[]);
        let mut command = cluster.build_command("tap --name link01 --listen-tcp 127.0.0.1:0");
        let tap = Process::spawn(
            command
                .arg("--spool-dir")
                .arg(cluster.directory.path().join(format!("spool-{index}"))),
        );
        if let Some(mut fenced_tap) = previous_tap.replace(tap) {
            wait_until(|| {
                (!fenced_tap.is_running())
                    .then_some(())
                    .ok_or("the tap is not fenced".into())
            });
        }
        let watermark = cluster.fetch_status()["taps"][0]["watermark"].clone();
        wait_until(|| {
            (cluster.fetch_status()["taps"][0]["watermark"] != watermark)
                .then_some(())
                .ok_or("no batch".into())
        });
    }
    wait_for_alarm(&cluster, "fencing_taps");
}

#[test]
fn loss_of_a_holder_that_no_node_can_replace_raises_an_alarm_about_missing_copies() {
    let trace = TestTrace::generate("--taps 1 --rate 5 --duration 10m");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    cluster.stop_nodes();
    let path = cluster.directory.path().join("node-2.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config.insert("vote_only".into(), true.into());
    fs::write(path, config.to_string()).unwrap();
    expect_success(&mut cluster.build_up_command(3));
    wait_until(|| {
        (cluster.fetch_status()["nodes"][1]["is_vote_only"] == true)
            .then_some(())
            .ok_or("node-2 holds data".into())
    });
    expect_success(
        cluster
            .build_tap_command("link01", "")
            .arg(trace.get_tap_path("link01")),
    );
    wait_for_conditions(&cluster, &[]);
    cluster.kill_node(3);
    wait_for_alarm(&cluster, "missing_copies");
    expect_success(&mut cluster.build_up_command(3));
    wait_for_conditions(&cluster, &[]);
}
