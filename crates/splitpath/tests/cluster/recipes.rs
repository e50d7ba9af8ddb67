//! Runs the manual's recipes for softflowd and pmacct, with a capture file in place of the interface.

use crate::capture::TestCapture;
use crate::links::{start_cluster, wait_for_link_bytes};
use crate::live_taps::{get_time_ms, start_listening_tap, wait_until_saved};
use crate::support::{expect_success, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use splitpath_record::time::{HOUR_MS, align_down, format_time};
use std::fs;
use std::process::Command;

const MANUAL: &str = include_str!("../../../../docs/operating/exporters.md");
const MANUAL_ADDRESS: &str = "127.0.0.1:4739";

/// Returns the text of the probes' recipe between `prefix` and the next `suffix`.
fn find_recipe_text(prefix: &str, suffix: &str) -> &'static str {
    let recipe = MANUAL.split_once("**softflowd**").unwrap().1;
    recipe.split_once(prefix).unwrap().1.split_once(suffix).unwrap().0
}

/// Returns an hour of 240 kbit/s to the clients and 160 kbit/s from them. Connections last 55 s, because softflowd
/// applies no active timeout while it reads a file.
fn generate_capture(start_ms: u64) -> TestCapture {
    let mut capture = TestCapture::new();
    for tick in 0..HOUR_MS / 50 {
        let connection_index = tick / 1100 * 3 + tick % 3;
        for (half, length) in [1000, 1500].into_iter().enumerate() {
            capture.add_packet(start_ms + tick * 50 + 25, connection_index as u16, half, 0x18, length);
        }
    }
    capture
}

#[test]
fn recipes_of_softflowd_and_pmacct_bill_the_higher_direction() {
    let cluster = start_cluster("softflowd,pmacctd");
    let directory = tempfile::tempdir().unwrap();
    let start_ms = align_down(get_time_ms(), HOUR_MS) - 2 * HOUR_MS;
    fs::write(
        directory.path().join("capture.pcap"),
        generate_capture(start_ms).content,
    )
    .unwrap();
    // softflowd stays in the foreground, takes its clock from the file, and opens no control socket.
    for (probe, file_options) in [
        ("softflowd", "-d -a -c none -r capture.pcap"),
        ("pmacctd", "-I capture.pcap"),
    ] {
        let tap_options = find_recipe_text(&format!("$tap --listen-udp {MANUAL_ADDRESS}"), "\n");
        let (mut tap, address) = start_listening_tap(&cluster, probe, "udp", &format!("{tap_options} --max-delay 4h"));
        let config = find_recipe_text("```text\n", "```").replace(MANUAL_ADDRESS, &address);
        // The hour arrives within seconds, so the queue to the plugin must hold all of it.
        fs::write(
            directory.path().join("pmacctd.conf"),
            config + "plugin_pipe_size: 134217728\n",
        )
        .unwrap();
        let options = find_recipe_text(&format!("\n{probe} -i eth1"), "\n").replace(MANUAL_ADDRESS, &address);
        // pmacctd's exit status depends on which of its processes ends first, so only the totals are checked.
        Command::new(probe)
            .args(format!("{file_options} {options}").split_whitespace())
            .current_dir(&directory)
            .status()
            .unwrap();
        wait_until_saved(&cluster, probe, 4 * HOUR_MS);
        tap.send_signal(Signal::TERM);
        tap.wait_for_success();
        let until = format_time(start_ms + HOUR_MS + 30_000);
        expect_success(&mut cluster.build_tap_command(probe, &format!("--until {until}")));
    }
    let expected = json!({"softflowd in": 108_000_000, "softflowd out": 72_000_000, "pmacctd in": 108_000_000, "pmacctd out": 72_000_000});
    wait_until(|| {
        (cluster.fetch_status()["is_caught_up"] == true)
            .then_some(())
            .ok_or("no report".to_owned())
    });
    wait_for_link_bytes(&cluster, &expected);
    let arguments = format!("statement --from {start_ms} --to {} --format json", start_ms + HOUR_MS);
    let statement: Value = serde_json::from_str(&expect_success(&mut cluster.build_command(&arguments))).unwrap();
    for probe in ["softflowd", "pmacctd"] {
        let usage = statement["usage"]
            .as_array()
            .unwrap()
            .iter()
            .find(|usage| usage["name"] == probe)
            .unwrap();
        assert_eq!(
            (usage["billable_bits_per_second"].as_f64().unwrap() / 1000.0).round(),
            240.0,
            "{usage}"
        );
    }
    assert_eq!(
        [&statement["range"]["is_complete"], &statement["range"]["is_estimate"]],
        [true, false],
        "{statement}"
    );
}
