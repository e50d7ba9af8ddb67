//! Runs the binary, generates traces and controls local clusters.

use rustix::process::{Pid, Signal, kill_process};
use splitpath_deployment::local::PortReservation;
use splitpath_generator::compare_reports;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// A watermark that closes every hour of a generated trace.
pub const FINAL_WATERMARK: &str = "2028-01-01T00:00:00Z";
/// Detects a hang. No test measures speed.
const TIMEOUT: Duration = Duration::from_secs(240);
const MAX_NODE_COUNT: u16 = 64;

/// Returns a command that runs the binary with the space-separated `arguments`.
pub fn build_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_splitpath"));
    command
        .args(arguments.split_whitespace())
        .env_remove("SPLITPATH_CLUSTER")
        .stdin(Stdio::null());
    command
}

pub fn read_setting(path: &Path, key: &str) -> String {
    fs::read_to_string(path).unwrap().parse::<toml::Table>().unwrap()[key]
        .as_str()
        .unwrap()
        .to_owned()
}

pub fn build_curl_command(options: &str) -> Command {
    let mut command = Command::new("curl");
    command
        .args(["--silent", "--show-error", "--fail", "--noproxy", "*"])
        .args(options.split_whitespace());
    command
}

/// Runs `command`, which must succeed, and returns its standard output.
pub fn expect_success(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

/// Runs `command`, which must fail with each of `expected_texts` in its standard error.
pub fn expect_failure(command: &mut Command, expected_texts: &[&str]) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success(), "{command:?} succeeded");
    assert!(
        expected_texts.iter().all(|text| message.contains(text)),
        "expected {expected_texts:?} in: {message}"
    );
}

/// Calls `check` until it succeeds. Panics with its last error at the timeout.
pub fn wait_until<T>(mut check: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match check() {
            Ok(value) => return value,
            Err(cause) => assert!(Instant::now() < deadline, "timed out: {cause}"),
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Returns the number of processes that have `directory` in their command line.
pub fn count_processes(directory: &Path) -> usize {
    let entries = fs::read_dir("/proc").unwrap();
    let command_lines = entries.filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("cmdline")).ok());
    command_lines
        .filter(|command_line| command_line.contains(directory.to_str().unwrap()))
        .count()
}

/// A child process that is killed when dropped.
pub struct Process(pub Child);

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    pub fn wait_for_success(&mut self) {
        assert!(wait_until(|| self.0.try_wait().unwrap().ok_or("the process is running".to_owned())).success());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The files written by `splitpath generate`.
pub struct TestTrace {
    pub directory: TempDir,
    pub taps: Vec<String>,
}

impl TestTrace {
    pub fn generate(options: &str) -> Self {
        let directory = TempDir::new().unwrap();
        expect_success(build_command(&format!("generate {options} --output-dir")).arg(directory.path()));
        let names = fs::read_dir(&directory)
            .unwrap()
            .map(|entry| entry.unwrap().file_name());
        let mut taps: Vec<_> = names
            .filter_map(|name| Some(name.to_str()?.strip_suffix(".csv")?.to_owned()))
            .collect();
        taps.sort();
        Self { directory, taps }
    }

    pub fn get_tap_path(&self, tap: &str) -> PathBuf {
        self.directory.path().join(format!("{tap}.csv"))
    }

    pub fn get_rules_path(&self) -> PathBuf {
        self.directory.path().join("rules.toml")
    }

    pub fn build_replay_command(&self, options: &str) -> Command {
        let mut command = build_command(&format!("replay --format json {options} --rules"));
        command
            .arg(self.get_rules_path())
            .args(self.taps.iter().map(|tap| self.get_tap_path(tap)));
        command
    }

    /// Fails with the differences unless `report_json` equals the ground truth.
    pub fn check_report(&self, report_json: &str) -> Result<(), String> {
        let expected = fs::read_to_string(self.directory.path().join("expected.json")).unwrap();
        let differences = compare_reports(&expected, report_json).unwrap();
        if differences.is_empty() {
            Ok(())
        } else {
            Err(differences.join("\n"))
        }
    }
}

/// A cluster started by `splitpath cluster up`, and stopped when dropped.
pub struct TestCluster {
    pub directory: TempDir,
    taps: String,
    ports: PortReservation,
}

impl TestCluster {
    pub fn create_stopped(taps: &[String]) -> Self {
        Self {
            directory: TempDir::new().unwrap(),
            taps: taps.join(","),
            ports: PortReservation::for_nodes(MAX_NODE_COUNT).unwrap(),
        }
    }

    pub fn start(node_count: usize, taps: &[String], rules_path: &Path) -> Self {
        Self::start_with_options(node_count, taps, rules_path, "")
    }

    /// `options` are further space-separated arguments of `cluster up`.
    pub fn start_with_options(node_count: usize, taps: &[String], rules_path: &Path, options: &str) -> Self {
        let cluster = Self::create_stopped(taps);
        expect_success(
            cluster
                .build_up_command(node_count)
                .arg("--rules")
                .arg(rules_path)
                .args(options.split_whitespace()),
        );
        cluster
    }

    /// Returns the command that starts those of the first `node_count` nodes that are not running.
    pub fn build_up_command(&self, node_count: usize) -> Command {
        let mut command = build_command(&format!(
            "cluster up --nodes {node_count} --taps {} --base-port {} --data-dir",
            self.taps, self.ports.base_port
        ));
        command.arg(self.directory.path());
        command
    }

    /// Returns a command with the space-separated `arguments` and this cluster's `--cluster`.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command(arguments);
        command.arg("--cluster").arg(self.directory.path().join("client.toml"));
        command
    }

    pub fn build_tap_command(&self, tap: &str, options: &str) -> Command {
        let mut command = self.build_command(&format!("tap --name {tap} --allow-future {options}"));
        command
            .arg("--spool-dir")
            .arg(self.directory.path().join(format!("spool-{tap}")));
        command
    }

    /// Starts a tap that sends its whole file of `trace` and closes every hour.
    pub fn start_tap(&self, trace: &TestTrace, tap: &str, options: &str) -> Process {
        let options = format!("--until {FINAL_WATERMARK} {options}");
        Process::spawn(self.build_tap_command(tap, &options).arg(trace.get_tap_path(tap)))
    }

    pub fn signal_node(&self, number: usize, signal: Signal) {
        let pid = fs::read_to_string(self.directory.path().join(format!("node-{number}.pid"))).unwrap();
        kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), signal).unwrap();
    }

    /// Sends SIGKILL to a node, and waits until its process has released the data directory.
    pub fn kill_node(&self, number: usize) {
        self.signal_node(number, Signal::KILL);
        fs::File::open(self.directory.path().join(format!("node-{number}/lock")))
            .unwrap()
            .lock_shared()
            .unwrap();
    }

    pub fn fetch_report(&self) -> String {
        expect_success(&mut self.build_command("report --format json"))
    }

    pub fn fetch_status(&self) -> serde_json::Value {
        serde_json::from_str(&expect_success(&mut self.build_command("status --format json"))).unwrap()
    }

    /// Waits until the report equals the ground truth of `trace`, and returns the version of each hour.
    pub fn wait_for_truth(&self, trace: &TestTrace) -> Vec<u64> {
        wait_until(|| trace.check_report(&self.fetch_report()));
        let hours: Vec<serde_json::Value> = serde_json::from_str(&self.fetch_report()).unwrap();
        hours.iter().map(|hour| hour["version"].as_u64().unwrap()).collect()
    }

    /// Restarts all `node_count` nodes with the TOML `settings` in the table `section` of their configuration.
    pub fn reconfigure_nodes(&self, node_count: usize, section: &str, settings: &str) {
        self.stop_nodes();
        (1..=node_count).for_each(|number| self.write_settings(number, section, settings));
        expect_success(&mut self.build_up_command(node_count));
    }

    pub fn write_settings(&self, number: usize, section: &str, settings: &str) {
        let path = self.directory.path().join(format!("node-{number}.toml"));
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let table = config
            .entry(section)
            .or_insert(toml::Table::new().into())
            .as_table_mut()
            .unwrap();
        table.extend(settings.parse::<toml::Table>().unwrap());
        fs::write(path, config.to_string()).unwrap();
    }

    pub fn stop_nodes(&self) {
        expect_success(build_command("cluster down --data-dir").arg(self.directory.path()));
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let paths = fs::read_dir(&self.directory)
                .unwrap()
                .map(|entry| entry.unwrap().path());
            for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "log")) {
                eprintln!("{}:\n{}", path.display(), fs::read_to_string(&path).unwrap());
            }
        }
        self.stop_nodes();
    }
}

/// Returns the option with which a restore or a forced quorum confirms the clock.
pub fn format_time_option() -> String {
    format!("--current-time {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs())
}
