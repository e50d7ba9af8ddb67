//! A cluster with two links, and records of given rates for it.

use crate::support::*;
use serde_json::Value;
use splitpath_record::time::DAY_MS;
use std::fs;
use std::ops::Range;

/// 2026-04-01T00:00:00Z.
pub const APRIL_MS: u64 = 1_775_001_600_000;
pub const MAY_MS: u64 = APRIL_MS + 30 * DAY_MS;
const RULES: &str = "[[rule]]\nlabel = 'video'\nserver_port = [1]\n[[rule]]\nlabel = 'games'\nserver_port = [2]\n";

/// A cluster with the links `east` and `west`, and the labels `video` on server port 1 and `games` on port 2.
pub struct PlanningCluster(pub TestCluster);

pub fn format_record(time_ms: Range<u64>, direction: &str, port: u16, megabit_rate: f64, packet_bytes: u64) -> String {
    let bytes = (megabit_rate * 125.0 * (time_ms.end - time_ms.start) as f64).round() as u64;
    format!(
        "{},{},udp,192.0.2.1,{port},10.0.0.1,4000,{bytes},{},{direction}\n",
        time_ms.start,
        time_ms.end,
        bytes / packet_bytes
    ) + &format!(
        "{},{},udp,10.0.0.1,4000,192.0.2.1,{port},0,0,{direction}\n",
        time_ms.start, time_ms.start
    )
}

pub fn iter_periods(time_ms: Range<u64>, duration_ms: u64) -> impl Iterator<Item = Range<u64>> + Clone {
    time_ms
        .step_by(duration_ms as usize)
        .map(move |start_ms| start_ms..start_ms + duration_ms)
}

/// From 0.4 at midnight to 1 at noon.
pub fn get_daily_factor(time_ms: u64) -> f64 {
    0.7 - 0.3 * ((time_ms % DAY_MS) as f64 / DAY_MS as f64 * std::f64::consts::TAU).cos()
}

pub fn list_fields(values: &Value, name: &str) -> Value {
    values
        .as_array()
        .unwrap()
        .iter()
        .map(|value| value[name].clone())
        .collect()
}

impl PlanningCluster {
    pub fn start() -> Self {
        let rules = tempfile::NamedTempFile::new().unwrap();
        fs::write(&rules, RULES).unwrap();
        Self(TestCluster::start(2, &["east", "west"].map(String::from), rules.path()))
    }

    /// Sends the records of both links, and waits until the hours before `end_ms` are published with them.
    pub fn send_records(&self, records: [String; 2], end_ms: u64) {
        for (tap, records) in ["east", "west"].into_iter().zip(records) {
            let path = self.0.directory.path().join(format!("{tap}-{}.csv", records.len()));
            fs::write(
                &path,
                format!("start,end,protocol,src_ip,src_port,dst_ip,dst_port,bytes,packets,direction\n{records}"),
            )
            .unwrap();
            expect_success(
                self.0
                    .build_tap_command(tap, &format!("--until {}", end_ms + 30_000))
                    .arg(path),
            );
        }
        wait_until(|| {
            (self.0.fetch_status()["is_caught_up"] == true)
                .then_some(())
                .ok_or("not caught up".to_owned())
        });
    }

    pub fn run_command(&self, arguments: &str) -> String {
        expect_success(self.0.build_command(arguments).current_dir(&self.0.directory))
    }

    pub fn query_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("{arguments} --format json"))).unwrap()
    }

    /// Returns the response body of `path` under `/api/v1`, whatever its status.
    pub fn request_json(&self, curl_options: &str, path: &str) -> Value {
        let address = read_setting(&self.0.directory.path().join("node-2.toml"), "http_address");
        let mut command = build_curl_command(&format!("--no-fail {curl_options} http://{address}/api/v1/{path}"));
        serde_json::from_str(&expect_success(command.current_dir(&self.0.directory))).unwrap()
    }
}
