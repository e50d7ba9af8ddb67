//! Credentials, from provisioning to revocation. The tests use `curl` as an independent TLS and HTTP client.

use crate::monitoring::wait_for_conditions;
use crate::support::*;
use rustix::process::Signal;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

/// Issues a credential, and returns its id and a client configuration that uses it.
fn issue_client(cluster: &TestCluster, role: &str, name: &str) -> (String, PathBuf) {
    let path = cluster.directory.path().join(format!("{name}.toml"));
    let mut command = cluster.build_command(&format!("credential issue --role {role} --name {name}"));
    let id = expect_success(command.arg("--output").arg(path.with_extension("pem")));
    let config = fs::read_to_string(path.with_file_name("client.toml")).unwrap();
    fs::write(&path, config.replace("client.pem", &format!("{name}.pem"))).unwrap();
    (id.trim().to_owned(), path)
}

fn build_client_command(config_path: &Path, arguments: &str) -> Command {
    let mut command = build_command(arguments);
    command.arg("--cluster").arg(config_path);
    command
}

#[test]
fn rpc_needs_a_valid_certificate_with_the_right_role() {
    let trace = TestTrace::generate("--taps 2 --rate 1");
    let cluster = TestCluster::start(2, &trace.taps, &trace.get_rules_path());
    let directory = cluster.directory.path();
    let address = read_setting(&directory.join("node-1.toml"), "address");
    expect_failure(
        &mut build_curl_command(&format!("--insecure --no-alpn https://{address}")),
        &["certificate required"],
    );

    let (tap_id, tap) = issue_client(&cluster, "tap", "link01");
    let mut impersonation = build_client_command(&tap, "tap --name link02");
    expect_failure(
        impersonation.arg(trace.get_tap_path("link02")),
        &["access denied", "link01"],
    );

    let (_, reader) = issue_client(&cluster, "reader", "planner");
    expect_success(&mut build_client_command(&reader, "report"));
    expect_success(&mut build_client_command(&tap, "report"));
    for command in ["contracts list", "bills list"] {
        expect_success(&mut build_client_command(&reader, command));
    }
    for command in [
        "contracts list",
        "bills list",
        "bills show link02 --month 2026-01",
        "statement --month 2026-01",
        "dispute --link link02 /dev/null",
        "breakdown",
    ] {
        expect_failure(
            &mut build_client_command(&tap, command),
            &["access denied", "Confidential"],
        );
    }
    for config in [&reader, &tap] {
        expect_failure(
            &mut build_client_command(config, "credential token --name x"),
            &["access denied"],
        );
    }

    // Revocation ends a tap that is already connected.
    let mut command = build_client_command(&tap, "tap --name link01 --rate 1");
    std::thread::scope(|scope| {
        scope.spawn(|| expect_failure(command.arg(trace.get_tap_path("link01")), &["revoked"]));
        wait_until(|| {
            cluster.fetch_status()["taps"][0]["watermark"]
                .as_str()
                .map(drop)
                .ok_or("no batch".to_owned())
        });
        expect_success(&mut cluster.build_command(&format!("credential revoke {tap_id}")));
    });
    expect_failure(&mut build_client_command(&tap, "status"), &["revoked"]);

    let rules_path = trace.get_rules_path();
    expect_success(
        cluster
            .build_command("rules activate --from 2028-01-01T00:00:00Z")
            .arg(&rules_path),
    );
    let rules_digest = splitpath_record::Digest::from_content(&fs::read(rules_path).unwrap()).to_string();
    let read_audit_log = |number| fs::read_to_string(directory.join(format!("node-{number}/audit.jsonl")));
    let audit_log: String = (1..=2).flat_map(read_audit_log).collect();
    assert!(
        [&tap_id, &rules_digest, r#""role":"admin""#]
            .iter()
            .all(|text| audit_log.contains(text)),
        "{audit_log}"
    );
}

#[test]
fn files_are_private_and_no_output_has_an_address_or_server_name() {
    const SECRETS: [&str; 3] = ["203.0.113.77", "2001:db8::77", "private-name"];
    let trace = TestTrace::generate("--taps 1 --rate 1 --duration 1m");
    let cluster = TestCluster::start(2, &trace.taps, &trace.get_rules_path());
    // The last record is invalid, and goes to the reject file.
    let records = "start,end,protocol,src_ip,dst_ip,src_port,dst_port,server_name,bytes
2020-01-01T00:00:00Z,2020-01-01T00:00:01Z,tcp,203.0.113.77,192.0.2.1,50000,443,private-name.example,100
2020-01-01T00:00:00Z,2020-01-01T00:00:01Z,tcp,192.0.2.1,203.0.113.77,443,50000,,900
2020-01-01T00:00:00Z,2020-01-01T00:00:01Z,tcp,2001:db8::77,2001:db8::1,50000,443,private-name.example,11
2020-01-01T00:00:00Z,2020-01-01T00:00:01Z,tcp,203.0.113.77/32,192.0.2.1,50001,443,private-name.example,100
";
    fs::write(trace.get_tap_path("link01"), records).unwrap();
    let mut command = cluster.build_tap_command("link01", "--stdin --until 2020-01-01T02:00:00Z --log splitpath=trace");
    let tap = command
        .stdin(fs::File::open(trace.get_tap_path("link01")).unwrap())
        .output()
        .unwrap();
    let mut outputs = vec![String::from_utf8(tap.stderr).unwrap()];
    assert!(tap.status.success(), "{outputs:?}");
    wait_until(|| {
        cluster
            .fetch_report()
            .contains(r#""total_bytes": 1011"#)
            .then_some(())
            .ok_or("no report".into())
    });

    for arguments in [
        "report",
        "status",
        "statement",
        "traffic --group-by application,link",
        "versions list",
    ] {
        outputs.push(expect_success(
            &mut cluster.build_command(&format!("{arguments} --format json")),
        ));
    }
    for number in 1..=2 {
        let path = cluster.directory.path().join(format!("node-{number}.toml"));
        let url = format!("http://{}/metrics", read_setting(&path, "http_address"));
        outputs.push(expect_success(&mut build_curl_command(&url)));
        outputs.push(fs::read_to_string(path.with_extension("log")).unwrap());
    }
    for output in outputs {
        assert!(!SECRETS.iter().any(|secret| output.contains(secret)), "{output}");
    }

    cluster.stop_nodes();
    let reject_file = fs::read_to_string(cluster.directory.path().join("spool-link01/rejected.jsonl")).unwrap();
    assert!(reject_file.contains(SECRETS[0]), "{reject_file}");
    let mut command = Command::new("find");
    assert_eq!(
        expect_success(
            command
                .arg(cluster.directory.path())
                .args(["-mindepth", "1", "-perm", "/077"])
        ),
        ""
    );
}

#[test]
fn provisioning_more_hosts_keeps_each_tap_on_its_host() {
    let directory = TempDir::new().unwrap();
    let list_new_files = |options: &str| {
        expect_success(build_command(&format!("provision {options} --output-dir .")).current_dir(&directory))
    };
    assert!(list_new_files("--hosts a,b --taps x,y,z").contains("hosts/a/tap-z.toml"));
    let expected = "./hosts/c/node.toml\n./hosts/a/tap-w.toml\n./client.toml\n";
    assert_eq!(list_new_files("--hosts a,b,c --taps x,y,z,w"), expected);
}

#[test]
fn http_tokens_have_roles_and_can_be_revoked() {
    let trace = TestTrace::generate("--rate 1");
    let cluster = TestCluster::start(2, &trace.taps, &trace.get_rules_path());
    let address = read_setting(&cluster.directory.path().join("node-1.toml"), "http_address");
    let wait_for_code = |options: &str, expected_code: &str| {
        let options = format!("{options} --output /dev/null --write-out %{{http_code}} http://{address}/api/v1/status");
        wait_until(|| {
            let code = String::from_utf8(build_curl_command(&options).output().unwrap().stdout).unwrap();
            (code == expected_code)
                .then_some(())
                .ok_or(format!("{options}: {code}"))
        });
    };
    let [reader, admin] = ["reader", "admin"]
        .map(|role| expect_success(&mut cluster.build_command(&format!("credential token --role {role} --name a"))));
    wait_for_code("", "200");
    wait_for_code("--header Host:rebound.example", "401");
    wait_for_code("--request PUT", "401");
    wait_for_code(&format!("--user any:{reader}"), "200");
    wait_for_code(&format!("--request PUT --oauth2-bearer {reader}"), "403");
    wait_for_code(&format!("--request PUT --oauth2-bearer {admin}"), "405");
    let id = splitpath_record::Digest::from_content(reader.trim().as_bytes());
    expect_success(&mut cluster.build_command(&format!("credential revoke {id:.12}")));
    wait_for_code(&format!("--oauth2-bearer {reader}"), "401");
}

#[test]
fn provisioned_hosts_form_a_cluster_that_serves_https() {
    let trace = TestTrace::generate("--taps 2 --rate 5");
    // A stopped local cluster provides free ports.
    let other_cluster = TestCluster::start(2, &trace.taps, &trace.get_rules_path());
    let hosts = [1, 2].map(|number| {
        read_setting(
            &other_cluster.directory.path().join(format!("node-{number}.toml")),
            "address",
        )
    });
    let hosts = hosts.map(|address| address.replace("127.0.0.1", "localhost"));
    drop(other_cluster);

    let directory = TempDir::new().unwrap();
    let mut command = build_command(&format!(
        "provision --hosts {} --taps link01,link02 --data-dir data",
        hosts.join(",")
    ));
    expect_success(
        command
            .arg("--rules")
            .arg(trace.get_rules_path())
            .arg("--output-dir")
            .arg(directory.path()),
    );
    let get_path = |index: usize, name: &str| directory.path().join("hosts").join(&hosts[index]).join(name);
    std::fs::create_dir(get_path(1, "data")).unwrap();
    std::fs::write(get_path(1, "data/create-cluster"), "").unwrap();
    let _nodes = [0, 1].map(|index| Process::spawn(build_command("node --config").arg(get_path(index, "node.toml"))));
    for (index, tap) in trace.taps.iter().enumerate() {
        let arguments = format!("tap --name {tap} --allow-future --until {FINAL_WATERMARK}");
        let config = get_path(index, &format!("tap-{tap}.toml"));
        expect_success(build_client_command(&config, &arguments).arg(trace.get_tap_path(tap)));
    }
    let admin = directory.path().join("client.toml");
    wait_until(|| {
        trace.check_report(&expect_success(&mut build_client_command(
            &admin,
            "report --format json",
        )))
    });

    let address = read_setting(&get_path(0, "node.toml"), "http_address").replace("0.0.0.0", "localhost");
    let request = format!(
        "--cacert {}/authority/ca.pem https://{address}/api/v1/status",
        directory.path().display()
    );
    for curve in ["X25519", "P-256"] {
        expect_failure(
            &mut build_curl_command(&format!("--curves {curve} {request}")),
            &["401"],
        );
    }
    let token = expect_success(&mut build_client_command(&admin, "credential token --name planner"));
    expect_failure(
        &mut build_curl_command(&format!("--oauth2-bearer {token} http://{address}/api/v1/status")),
        &[],
    );
    let options = format!("--retry 5 --retry-all-errors --oauth2-bearer {token} {request}");
    assert!(expect_success(&mut build_curl_command(&options)).contains("link01"));

    let renewed_path = directory.path().join("renewed.pem");
    let config = get_path(0, "node.toml");
    let arguments = format!(
        "credential issue --role node --name {} --hosts renewed.test",
        read_setting(&config, "name")
    );
    expect_success(
        build_client_command(&admin, &arguments)
            .arg("--output")
            .arg(&renewed_path),
    );
    fs::rename(renewed_path, config.with_file_name(read_setting(&config, "credential"))).unwrap();
    let options = format!(
        "--connect-to ::{address} --oauth2-bearer {token} {}",
        request.replace("localhost", "renewed.test")
    );
    wait_until(|| {
        let output = build_curl_command(&options).output().unwrap();
        output.status.success().then_some(()).ok_or(format!("{output:?}"))
    });
}

/// Issues a credential for `holder`, moves it to `path`, and returns its id.
fn replace_credential(cluster: &TestCluster, holder: &str, valid_days: u16, path: &Path) -> String {
    let mut command = cluster.build_command(&format!("credential issue {holder} --valid-days {valid_days}"));
    let id = expect_success(command.arg("--output").arg(path.with_extension("new")));
    fs::rename(path.with_extension("new"), path).unwrap();
    id.trim().to_owned()
}

fn get_node_credential_path(cluster: &TestCluster) -> PathBuf {
    let config_path = cluster.directory.path().join("node-1.toml");
    config_path.with_file_name(read_setting(&config_path, "credential"))
}

#[test]
fn expiring_certificates_raise_alarms_until_they_are_renewed_without_a_restart() {
    let trace = TestTrace::generate("--taps 1 --rate 5 --duration 2h --start 2026-01-05T10:00:00Z");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let (_, config) = issue_client(&cluster, "tap", "link01");
    let holders = [
        ("--role node --name node-1", get_node_credential_path(&cluster)),
        ("--role tap --name link01", config.with_extension("pem")),
    ];
    let replace_all = |valid_days| {
        holders
            .each_ref()
            .map(|(holder, path)| replace_credential(&cluster, holder, valid_days, path))
    };
    let old_ids = replace_all(89);
    let mut tap =
        Process::spawn(build_client_command(&config, "tap --name link01 --rate 200").arg(trace.get_tap_path("link01")));
    wait_for_conditions(
        &cluster,
        &["expiring_certificate node-1", "expiring_certificate link01"],
    );

    replace_credential(&cluster, "--role admin --name node-1", 365, &holders[0].1);
    wait_until(|| {
        let log = fs::read_to_string(cluster.directory.path().join("node-1.log")).unwrap();
        log.contains("keeping the previous certificate")
            .then_some(())
            .ok_or(log)
    });
    replace_all(91);
    wait_for_conditions(&cluster, &[]);
    for id in old_ids {
        expect_success(&mut cluster.build_command(&format!("credential revoke {id}")));
    }
    for _ in 0..2 {
        let watermark = cluster.fetch_status()["taps"][0]["watermark"].clone();
        wait_until(|| {
            (cluster.fetch_status()["taps"][0]["watermark"] != watermark)
                .then_some(())
                .ok_or("no batch".into())
        });
    }
    assert!(tap.is_running());
    wait_for_conditions(&cluster, &[]);
}

#[test]
fn client_refuses_a_node_whose_certificate_another_node_lists_as_revoked() {
    let trace = TestTrace::generate("--taps 1 --rate 1 --duration 1m");
    let cluster = TestCluster::start(3, &trace.taps, &trace.get_rules_path());
    let id = replace_credential(
        &cluster,
        "--role node --name node-1",
        1,
        &get_node_credential_path(&cluster),
    );
    wait_for_conditions(&cluster, &["expiring_certificate node-1"]);
    cluster.signal_node(1, Signal::STOP);
    wait_until(|| {
        let output = cluster
            .build_command(&format!("credential revoke {id}"))
            .output()
            .unwrap();
        output.status.success().then_some(()).ok_or(format!("{output:?}"))
    });
    wait_until(|| {
        fs::metadata(cluster.directory.path().join("node-2/revoked.toml")).map_err(|error| error.to_string())
    });
    // Without a quorum, `status` itself asks each node, and counts those that it can use.
    cluster.kill_node(3);
    cluster.signal_node(1, Signal::CONT);
    let address = read_setting(&cluster.directory.path().join("node-1.toml"), "http_address");
    expect_success(&mut build_curl_command(&format!("http://{address}/healthz")));
    wait_until(|| {
        let error = String::from_utf8(cluster.build_command("status").output().unwrap().stderr).unwrap();
        error.contains("1 of 3 voters answer").then_some(()).ok_or(error)
    });
}
