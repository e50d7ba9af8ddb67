//! Opens the data that earlier releases stored. samples/README.md describes it.

use crate::support::*;
use serde_json::Value;
use splitpath_record::framing;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use tempfile::TempDir;

const UPGRADE_TIME: &str = "2027-01-04T02:20:00Z";
const CLOSE_TIME: &str = "2027-01-04T03:00:30Z";
/// The directories in samples/. The first four are named by the commits of 0.1.0 to 0.4.0.
pub const RELEASES: [&str; 5] = ["a523f5e", "437620a", "d1f992e", "fb20cf84", "0.5.0"];
/// The last two options were the only behaviour of 0.1.0.
const FIRST_STATEMENT_ARGUMENTS: &str = "statement --from 2027-01-04 --to 2027-01-04T02:00 --as-of 3 --links-version 2 \
    --missing zero --undirected third-direction";
const RECORDED_ADDRESSES: [&str; 3] = ["127.0.0.1:21980", "127.0.0.1:21984", "127.0.0.1:21988"];

fn get_sample_path(release: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../samples")
        .join(release)
        .join(name)
}

pub fn unpack_sample(release: &str, name: &str, directory: &Path) {
    expect_success(
        Command::new("tar")
            .arg("-xzf")
            .arg(get_sample_path(release, name))
            .arg("-C")
            .arg(directory),
    );
}

fn read_expected(release: &str, name: &str) -> Value {
    serde_json::from_slice(&fs::read(get_sample_path(release, "expected").join(name)).unwrap()).unwrap()
}

/// Fails unless `actual` equals `expected`, apart from the object keys that later releases have added.
pub fn check_subset(expected: &Value, actual: &Value, path: &str) -> Result<(), String> {
    match (expected, actual) {
        (Value::Object(fields), _) => fields
            .iter()
            .try_for_each(|(key, value)| check_subset(value, &actual[key], &format!("{path}.{key}"))),
        (Value::Array(items), Value::Array(others)) if items.len() == others.len() => (0..items.len())
            .try_for_each(|index| check_subset(&items[index], &others[index], &format!("{path}[{index}]"))),
        _ if expected == actual => Ok(()),
        _ => Err(format!("{path} is {actual}, expected {expected}")),
    }
}

/// The sample's input and spool, and a stopped cluster with new credentials, free ports and no data directories.
struct SampleSite {
    release: &'static str,
    cluster: TestCluster,
    tap_directory: TempDir,
}

impl SampleSite {
    fn create(release: &'static str) -> Self {
        let tap_directory = TempDir::new().unwrap();
        unpack_sample(release, "taps.tar.gz", tap_directory.path());
        let cluster = TestCluster::start(
            3,
            &["link01".to_owned()],
            &tap_directory.path().join("input/rules.toml"),
        );
        cluster.stop_nodes();
        let site = Self {
            release,
            cluster,
            tap_directory,
        };
        (1..=3).for_each(|number| fs::remove_dir_all(site.get_node_path(number, "")).unwrap());
        site
    }

    fn create_with_nodes(release: &'static str) -> Self {
        let site = Self::create(release);
        unpack_sample(release, "cluster.tar.gz", site.cluster.directory.path());
        (1..=3).for_each(|number| site.replace_addresses(number));
        site
    }

    fn get_node_path(&self, number: usize, suffix: &str) -> PathBuf {
        self.cluster.directory.path().join(format!("node-{number}{suffix}"))
    }

    fn get_raft_path(&self, number: usize) -> PathBuf {
        let mut entries = self
            .get_node_path(number, "/control")
            .read_dir()
            .unwrap()
            .map(Result::unwrap);
        entries
            .find(|entry| entry.file_name().to_string_lossy().starts_with("raft-"))
            .unwrap()
            .path()
    }

    /// Gives a Raft file this cluster's addresses, which have the length of the recorded ones.
    fn replace_addresses(&self, number: usize) {
        let addresses = [1, 2, 3].map(|number| read_setting(&self.get_node_path(number, ".toml"), "address"));
        let file = fs::read(self.get_raft_path(number)).unwrap();
        let mut output = file[..8].to_vec();
        let mut unread = &file[8..];
        while let Some((content, rest)) = framing::split_frame(unread, 0) {
            let mut replaced = content.to_vec();
            for (recorded, address) in RECORDED_ADDRESSES.iter().zip(&addresses) {
                for offset in (0..content.len()).filter(|&offset| content[offset..].starts_with(recorded.as_bytes())) {
                    replaced[offset..][..recorded.len()].copy_from_slice(address.as_bytes());
                }
            }
            framing::append_frame(&mut output, 0, |output| output.extend(replaced));
            unread = rest;
        }
        fs::write(self.get_raft_path(number), output).unwrap();
    }

    fn spawn_node(&self, number: usize) -> Process {
        Process::spawn(
            build_command("node --config")
                .arg(self.get_node_path(number, ".toml"))
                .stderr(Stdio::null()),
        )
    }

    fn build_tap_command(&self, options: &str) -> Command {
        let mut command = self.cluster.build_command(&format!("tap {options}"));
        command.current_dir(&self.tap_directory);
        command
    }

    fn check_output(&self, arguments: &str, expected: &Value) -> Result<(), String> {
        let output = expect_success(&mut self.cluster.build_command(&format!("{arguments} --format json")));
        check_subset(
            expected,
            &serde_json::from_str(&output).unwrap(),
            &format!("{}: {arguments}", self.release),
        )
    }

    fn finish_upgrade(&self) {
        expect_success(&mut self.cluster.build_command("nodes finish-upgrade"));
    }

    fn assert_published_data(&self) {
        let read_output = |name| read_expected(self.release, name);
        let mut links = read_output("links.json");
        let mut statement = read_output("statement.json");
        let mut outputs = vec![
            ("report", read_output("report.json")),
            ("report --version 1", read_output("report-version-1.json")),
            ("report --hour 2027-01-03T12:00", read_output("empty-hour.json")),
            ("versions list", read_output("versions.json")),
        ];
        if self.release == RELEASES[0] {
            // The conversion adds a version with the life of link04.
            links["version"] = 3.into();
            // That release also called a statement complete if a link had intervals without records, as link03 has.
            statement["range"]
                .as_object_mut()
                .unwrap()
                .remove("is_complete")
                .unwrap();
            outputs.push((FIRST_STATEMENT_ARGUMENTS, statement));
        } else {
            outputs.extend([
                ("statement --from 2027-01-04 --to 2027-01-04T02:00", statement),
                ("contracts list", read_output("contracts.json")),
                ("bills show link01 --month 2027-01", read_output("bill.json")),
            ]);
        }
        outputs.push(("links list", links));
        for (arguments, expected) in outputs {
            self.check_output(arguments, &expected).unwrap();
        }
        let credentials = expect_success(&mut self.cluster.build_command("credential list"));
        assert!(credentials.contains("planning"), "{credentials}");
        expect_success(&mut self.cluster.build_command("versions verify"));
    }

    /// Sends the remaining input. The reports must equal those of a cluster that was never upgraded.
    fn assert_exact_continuation(&self) {
        self.finish_upgrade();
        let mut hours = read_expected(self.release, "final-report.json");
        for hour in &mut hours.as_array_mut().unwrap()[1..] {
            hour.as_object_mut()
                .unwrap()
                .retain(|key, _| !["digest", "published_at", "batches"].contains(&key.as_str()));
        }
        // The gap before link03's next start lasts from the recording until now, so it marks its last records.
        let quality = hours[2]["taps"][2]["source_quality"].as_object_mut().unwrap();
        quality.retain(|key, _| !["listening_gaps", "loss_marks"].contains(&key.as_str()));
        for options in [
            "--name link03 --spool-dir spool --field direction=61 --listen-udp 127.0.0.1:0",
            "--name link01 input/link01-unsent.csv",
            "--name link02 input/link02-unsent.csv",
        ] {
            expect_success(&mut self.build_tap_command(&format!("{options} --until {CLOSE_TIME}")));
        }
        wait_until(|| {
            self.cluster
                .fetch_report()
                .contains("T02:00:00Z")
                .then_some(())
                .ok_or("the hour is open".into())
        });
        self.check_output("report --hour 2027-01-04T02:00", &Value::from(vec![hours[2].clone()]))
            .unwrap();
        let reports: Value = serde_json::from_str(&self.cluster.fetch_report()).unwrap();
        let hour_quality = &reports[2]["taps"][2]["source_quality"];
        let tap_quality = &self.cluster.fetch_status()["taps"][2]["source_quality"];
        // That gap is counted in the hour of its end. 0.1.0 dated its sequence gap only by the hour, which is 12 marks.
        let expected = match self.release {
            "a523f5e" => [12, 0, 1],
            "437620a" => [2, 1, 2],
            "0.5.0" => [1, 0, 2],
            _ => [1, 0, 1],
        };
        let actual = [
            &hour_quality["loss_marks"],
            &hour_quality["listening_gaps"],
            &tap_quality["listening_gaps"],
        ];
        assert_eq!(actual.map(Value::as_u64), expected.map(Some), "{}", self.release);
        let unproven = &self.cluster.fetch_status()["taps"][2]["unproven"][0];
        assert_eq!(
            [&unproven["cause"], &unproven["from"]],
            ["silence", "2027-01-04T02:35:00Z"]
        );

        expect_success(
            &mut self.build_tap_command(&format!("--name link01 input/link01-late.csv --until {CLOSE_TIME}")),
        );
        wait_until(|| self.check_output("report --hour 2027-01-04T01:00", &serde_json::json!([{"version": 2}])));
        // The stored sums date the sequence gap only by its hour. A correction can narrow that in a further version.
        hours[2]
            .as_object_mut()
            .unwrap()
            .retain(|key, _| !["version", "previous_digest", "reason"].contains(&&**key));
        self.check_output("report", &hours).unwrap();
        expect_success(&mut self.cluster.build_command("versions verify"));
    }
}

#[test]
fn cluster_keeps_its_digests_and_continues_exactly() {
    for release in RELEASES {
        let site = SampleSite::create_with_nodes(release);
        expect_success(&mut site.cluster.build_up_command(3));
        site.assert_published_data();
        site.finish_upgrade();
        site.assert_published_data();

        let directory = site.tap_directory.path();
        fs::copy(
            directory.join("input/link02-sent.csv"),
            directory.join("watched/again.csv"),
        )
        .unwrap();
        for options in [
            "--name link01 input/link01-sent.csv",
            "--name link02 --spool-dir watch-spool --watch watched",
        ] {
            expect_success(&mut site.build_tap_command(&format!("{options} --until {UPGRADE_TIME}")));
        }
        assert!(!directory.join("watched/again.csv").exists());
        site.assert_exact_continuation();
    }
}

#[test]
fn voter_with_an_old_disk_of_the_old_format_catches_up() {
    for release in RELEASES {
        let site = SampleSite::create_with_nodes(release);
        let unconverted = fs::read(site.get_raft_path(3)).unwrap();
        expect_success(&mut site.cluster.build_up_command(3));
        site.cluster.stop_nodes();
        fs::write(site.get_raft_path(3), unconverted).unwrap();
        expect_success(&mut site.cluster.build_up_command(3));
        site.assert_published_data();
        site.assert_exact_continuation();
    }
}

#[test]
fn kills_during_the_conversion_lose_nothing() {
    for release in RELEASES {
        let site = SampleSite::create_with_nodes(release);
        for round in 0..24 {
            let _nodes = [1, 2, 3].map(|number| site.spawn_node(number));
            std::thread::sleep(Duration::from_millis(2).mul_f64(1.35f64.powi(round)));
        }
        expect_success(&mut site.cluster.build_up_command(3));
        site.assert_published_data();
        site.assert_exact_continuation();
    }
}

#[test]
fn kills_of_taps_during_the_conversion_lose_and_repeat_nothing() {
    for release in RELEASES {
        let site = SampleSite::create_with_nodes(release);
        expect_success(&mut site.cluster.build_up_command(3));
        site.finish_upgrade();
        // The delay keeps the open hour from being closed by the clock.
        let live_options =
            "--name link03 --spool-dir spool --field direction=61 --listen-udp 127.0.0.1:0 --max-delay 10000d";
        for round in 0..24 {
            let _taps = [live_options, "--name link01 input/link01-sent.csv"]
                .map(|options| Process::spawn(site.build_tap_command(options).stderr(Stdio::null())));
            std::thread::sleep(Duration::from_millis(2).mul_f64(1.35f64.powi(round)));
        }
        let identity = fs::read_to_string(site.tap_directory.path().join("spool/identity")).unwrap();
        assert!(!identity.starts_with("format 1 "), "{identity}");
        site.assert_exact_continuation();
    }
}

fn restore_sample(release: &'static str) -> SampleSite {
    let site = SampleSite::create(release);
    let mut restore = build_command(&format!("restore {} --config", format_time_option()));
    expect_success(
        restore
            .arg(site.get_node_path(3, ".toml"))
            .arg(get_sample_path(release, "backup.tar.gz")),
    );
    site.replace_addresses(3);
    expect_success(&mut site.cluster.build_up_command(3));
    site
}

#[test]
fn backup_is_restored() {
    for release in RELEASES {
        let site = restore_sample(release);
        site.check_output(
            "report --to 2027-01-04T02:00",
            &read_expected(release, "backup-report.json"),
        )
        .unwrap();
        expect_success(&mut site.cluster.build_command("versions verify"));
    }
}

#[test]
fn spool_that_is_kept_after_a_restore_repeats_no_record_without_a_mark() {
    for release in RELEASES {
        let site = restore_sample(release);
        wait_until(|| {
            let output = site
                .cluster
                .build_command("release-lost-data --confirm")
                .output()
                .unwrap();
            output.status.success().then_some(()).ok_or(format!("{output:?}"))
        });
        for options in [
            "--name link03 --spool-dir spool --field direction=61 --listen-udp 127.0.0.1:0",
            "--name link01",
            "--name link02",
        ] {
            expect_success(&mut site.build_tap_command(&format!("{options} --until {CLOSE_TIME}")));
        }
        let reports = wait_until(|| {
            let status = site.cluster.fetch_status();
            let reports: Vec<Value> = serde_json::from_str(&site.cluster.fetch_report()).unwrap();
            (status["is_caught_up"] == true && reports.len() == 3)
                .then_some(reports)
                .ok_or(status.to_string())
        });
        for (saved, report) in read_expected(release, "backup-report.json")
            .as_array()
            .unwrap()
            .iter()
            .zip(&reports)
        {
            let row = &report["taps"][2];
            let is_marked = row["source_quality"]["loss_marks"].as_u64() >= Some(12);
            assert!(
                row["bytes"] == saved["taps"][2]["bytes"] || is_marked,
                "{release}: {row}"
            );
        }
        assert!(
            reports[2]["version"].as_u64() > Some(1_000_000),
            "{release} reuses a version number"
        );
    }
}

#[test]
fn binary_trace_gives_the_same_rows() {
    for release in RELEASES {
        let directory = TempDir::new().unwrap();
        unpack_sample(release, "taps.tar.gz", directory.path());
        let mut replay = build_command("replay --format json --rules input/rules.toml");
        let report = expect_success(
            replay
                .arg(get_sample_path(release, "link01.trace"))
                .current_dir(&directory),
        );
        let expected = read_expected(release, "trace-report.json").to_string();
        assert_eq!(
            splitpath_generator::compare_reports(&expected, &report).unwrap(),
            [""; 0]
        );
    }
}
