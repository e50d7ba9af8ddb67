//! `splitpath demo`.

use crate::support::{Process, build_command, count_processes, expect_failure, expect_success, wait_until};
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Write, read_to_string};
use std::net::TcpStream;
use std::process::Stdio;

#[test]
fn demo_refuses_a_data_directory_that_is_in_use() {
    let directory = tempfile::TempDir::new().unwrap();
    std::fs::write(directory.path().join("client.toml"), "").unwrap();
    expect_failure(
        build_command("demo --data-dir").arg(directory.path()),
        &["is not empty"],
    );
}

#[test]
fn demo_prints_a_corrected_day_and_serves_the_dashboard_until_interrupted() {
    let directory = tempfile::TempDir::new().unwrap();
    let mut demo = Process::spawn(
        build_command("demo")
            .env("TMPDIR", directory.path())
            .stdout(Stdio::piped()),
    );
    let lines = BufReader::new(demo.0.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    let output = lines
        .take_while(|line| !line.contains("Ctrl-C"))
        .collect::<Vec<_>>()
        .join("\n");
    for expected in [
        "video-streaming",
        "all 24 hours equals the generator's ground truth",
        "made version 2",
        "versions feed --since",
        "tcp/9000 (",
        "add adjustment 1",
        "framing +3.7",
        "unexplained 0.00%",
        "link03 is the first",
        "films1 moved most",
    ] {
        assert!(output.contains(expected), "expected {expected:?} in: {output}");
    }
    let address = output.split("http://").nth(1).unwrap().split('/').next().unwrap();
    let mut connection = TcpStream::connect(address).unwrap();
    write!(
        connection,
        "GET / HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n"
    )
    .unwrap();
    assert!(read_to_string(connection).unwrap().contains("<title>splitpath</title>"));
    let client_path = output.split("SPLITPATH_CLUSTER=").nth(1).unwrap();
    wait_until(|| {
        let mut query = build_command("traffic --provisional --format json --cluster");
        let traffic: serde_json::Value = serde_json::from_str(&expect_success(query.arg(client_path))).unwrap();
        let [links, rows] = ["links", "rows"].map(|name| traffic[name].as_array().unwrap());
        let is_live = |link: &&serde_json::Value| {
            link["state"] == "live" && link["rate"]["in_bits_per_second"].as_u64() > Some(0)
        };
        (links.iter().filter(is_live).count() == 4 && rows.iter().any(|row| row["label"] == "video-streaming"))
            .then_some(())
            .ok_or(format!("the links are {links:?}"))
    });
    demo.send_signal(Signal::INT);
    demo.wait_for_success();
    assert_eq!(
        (
            count_processes(directory.path()),
            directory.path().read_dir().unwrap().count()
        ),
        (0, 0)
    );
}
