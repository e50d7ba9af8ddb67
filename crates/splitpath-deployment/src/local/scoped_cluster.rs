//! A local cluster and its tap processes, which live only as long as one command.

use super::cluster::{ClusterPlan, check_children, start_nodes, stop_nodes};
use super::layout::{Layout, format_node_name};
use super::process::{Lifetime, build_command};
use crate::progress::Progress;
use crate::signals::run_interruptible;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use splitpath_control::ControlClient;
use splitpath_record::time::format_time;
use std::cell::Cell;
use std::ffi::OsString;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin};
use tokio::time::{Instant, sleep};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(60);
const NODE_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct LocalCluster<'a> {
    pub layout: &'a Layout,
    pub client: ControlClient,
    plan: &'a ClusterPlan,
    taps: &'a mut Vec<Child>,
}

/// Starts a cluster in `data_directory` or a temporary directory, runs `work`, then stops and reaps every process.
pub async fn run_with_cluster<T>(
    data_directory: Option<&Path>,
    plan: &ClusterPlan,
    work: impl AsyncFnOnce(&mut LocalCluster) -> Result<T>,
) -> Result<T> {
    let permissions = Permissions::from_mode(0o700);
    let temporary_directory = tempfile::Builder::new()
        .prefix("splitpath-")
        .permissions(permissions)
        .tempdir()?;
    let layout = Layout::new(data_directory.unwrap_or(temporary_directory.path()))?;
    let mut nodes = Vec::new();
    let mut taps = Vec::new();
    let result = run_interruptible(async {
        let client = start_nodes(&layout, plan, Lifetime::Attached, &mut nodes).await?;
        let mut cluster = LocalCluster {
            layout: &layout,
            client,
            plan,
            taps: &mut taps,
        };
        tokio::select! {
            result = work(&mut cluster) => result,
            result = wait_for_node_error(&layout, &mut nodes) => result,
        }
    })
    .await;
    try_join_all(taps.iter_mut().map(Child::kill)).await?;
    stop_nodes(&layout, &nodes.iter().map(|(number, _)| *number).collect::<Vec<_>>()).await?;
    try_join_all(nodes.iter_mut().map(|(_, child)| child.kill())).await?;
    result
}

/// Fails when a node ends by an error or a panic. The cluster carries on without a node that was stopped or killed.
async fn wait_for_node_error<T>(layout: &Layout, nodes: &mut Vec<(u16, Child)>) -> Result<T> {
    use std::os::unix::process::ExitStatusExt;
    let is_stopped = |status: std::process::ExitStatus| {
        status.success() || status.signal() == Some(rustix::process::Signal::KILL.as_raw())
    };
    loop {
        sleep(NODE_POLL_INTERVAL).await;
        nodes.retain_mut(|(_, child)| !child.try_wait().is_ok_and(|status| status.is_some_and(is_stopped)));
        check_children(layout, nodes)?;
    }
}

impl LocalCluster<'_> {
    /// Runs one tap process per (name, arguments) pair, and waits until all have saved their input.
    pub async fn run_taps(&mut self, taps: &[(String, Vec<OsString>)]) -> Result<()> {
        self.run_tap_commands(&["tap"], taps).await
    }

    /// Like `run_taps`, with any `subcommand` that takes a tap's sender options.
    pub async fn run_tap_commands(&mut self, subcommand: &[&str], taps: &[(String, Vec<OsString>)]) -> Result<()> {
        self.taps.clear();
        for ((name, arguments), home_node) in taps.iter().zip((1..=self.plan.node_count).cycle()) {
            let mut command = build_command(Lifetime::Attached)?;
            command
                .args(subcommand)
                .args(["--report-progress", &format!("--name={name}")]);
            command.args(["--home-node", &format_node_name(home_node)]);
            command.arg("--cluster").arg(self.layout.get_client_path());
            self.taps.push(
                command
                    .args(arguments)
                    .stdout(Stdio::piped())
                    .spawn()
                    .context("cannot start a tap process")?,
            );
        }
        let progress = Progress::new("saving records");
        let fraction_sum = Cell::new(0.0);
        let wait_for_tap = async |(child, (name, _)): (&mut Child, &(String, _))| {
            let mut lines = BufReader::new(child.stdout.take().context("the tap has no output pipe")?).lines();
            let mut fraction = 0.0;
            while let Some(line) = lines.next_line().await? {
                let previous_fraction = std::mem::replace(&mut fraction, line.parse()?);
                fraction_sum.update(|sum| sum + fraction - previous_fraction);
                progress.set_fraction(fraction_sum.get() / taps.len() as f64);
            }
            let status = child.wait().await?;
            ensure!(status.success(), "tap {name:?} failed ({status})");
            Ok(())
        };
        try_join_all(self.taps.iter_mut().zip(taps).map(wait_for_tap)).await?;
        Ok(())
    }

    /// Starts a live tap that runs until the cluster stops or `run_taps` is called, and returns its standard input.
    pub fn start_piped_tap(&mut self, name: &str, arguments: &[OsString]) -> Result<ChildStdin> {
        let mut command = build_command(Lifetime::Attached)?;
        command
            .args(["tap", "--stdin", &format!("--name={name}")])
            .args(arguments);
        command.arg("--cluster").arg(self.layout.get_client_path());
        let tap = command.stdin(Stdio::piped()).spawn();
        let tap = self.taps.push_mut(tap.context("cannot start a tap process")?);
        tap.stdin.take().context("the tap has no input pipe")
    }

    /// Waits until the published reports include every saved record, and no correction is pending.
    pub async fn wait_for_reports(&self) -> Result<()> {
        let progress = Progress::new("joining flows");
        let mut max_pending_bytes = 1;
        let mut last_response = Instant::now();
        loop {
            match splitpath_engine::fetch_status(&self.client).await {
                Ok(status) if status.is_caught_up => return Ok(()),
                Ok(status) => {
                    last_response = Instant::now();
                    max_pending_bytes = status.pending_bytes.max(max_pending_bytes);
                    let position = (status.processed_until_ms > 0)
                        .then(|| format!("processed until {}", format_time(status.processed_until_ms)));
                    progress.set_detail(status.alarms.first().or(position.as_ref()).map_or("", String::as_str));
                    progress.set_fraction(1.0 - status.pending_bytes as f64 / max_pending_bytes as f64);
                }
                Err(error) => ensure!(
                    last_response.elapsed() < STATUS_TIMEOUT,
                    "the cluster has no leader: {error}"
                ),
            }
            sleep(STATUS_POLL_INTERVAL).await;
        }
    }
}
