//! The node and tap processes of a local test. All of them are killed when this process ends.

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use splitpath_control::ControlClient;
use splitpath_deployment::local::{
    ClusterPlan, Layout, Lifetime, build_command, check_children, format_node_name, start_nodes,
};
use std::path::PathBuf;
use std::time::Duration;
use tokio::process::Child;
use tokio::time::{Instant, sleep};

const HEALTH_TIMEOUT: Duration = Duration::from_secs(300);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct Processes {
    pub layout: Layout,
    pub plan: ClusterPlan,
    pub client: ControlClient,
    workload_path: PathBuf,
    nodes: Vec<(u16, Child)>,
    /// By tap index.
    pub taps: Vec<Child>,
}

impl Processes {
    /// Starts the nodes, but no tap.
    pub async fn start(layout: Layout, plan: ClusterPlan, workload_path: PathBuf) -> Result<Self> {
        let mut nodes = Vec::new();
        let client = start_nodes(&layout, &plan, Lifetime::Attached, &mut nodes).await?;
        Ok(Self {
            layout,
            plan,
            client,
            workload_path,
            nodes,
            taps: Vec::new(),
        })
    }

    /// Starts the nodes of the plan that are not running, and waits until they are ready.
    pub async fn start_missing_nodes(&mut self) -> Result<()> {
        start_nodes(&self.layout, &self.plan, Lifetime::Attached, &mut self.nodes)
            .await
            .map(drop)
    }

    pub fn signal_node(&self, number: u16, signal: Signal) -> Result<()> {
        let child = self.nodes.iter().find(|(other, _)| *other == number);
        let process = child.and_then(|(_, child)| Pid::from_raw(child.id()? as i32));
        Ok(kill_process(
            process.with_context(|| format!("node {number} is not running"))?,
            signal,
        )?)
    }

    /// Sends `signal` to all of `numbers`, then waits until they have exited.
    pub async fn stop_nodes(&mut self, numbers: &[u16], signal: Signal) -> Result<()> {
        check_children(&self.layout, &mut self.nodes)?;
        numbers
            .iter()
            .try_for_each(|&number| self.signal_node(number, signal))?;
        for (_, mut child) in self.nodes.extract_if(.., |(number, _)| numbers.contains(number)) {
            child.wait().await?;
        }
        Ok(())
    }

    pub fn list_nodes(&self) -> Vec<u16> {
        (1..=self.plan.node_count).collect()
    }

    pub fn get_home_node(&self, tap_index: usize) -> u16 {
        tap_index as u16 % self.plan.node_count + 1
    }

    pub fn get_history_path(&self, name: &str) -> PathBuf {
        self.layout.directory.join(format!("history-{name}.jsonl"))
    }

    pub fn spawn_tap(&self, tap_index: usize) -> Result<Child> {
        let name = &self.plan.taps[tap_index];
        let mut command = build_command(Lifetime::Attached)?;
        command.args([
            "fault-test",
            "tap",
            "--name",
            name,
            "--home-node",
            &format_node_name(self.get_home_node(tap_index)),
        ]);
        command
            .arg("--cluster")
            .arg(self.layout.get_client_path())
            .arg("--workload")
            .arg(&self.workload_path);
        command
            .arg("--history")
            .arg(self.get_history_path(name))
            .spawn()
            .context("cannot start a tap process")
    }

    /// Fails if a process has ended with an error.
    pub fn is_any_tap_running(&mut self) -> Result<bool> {
        check_children(&self.layout, &mut self.nodes)?;
        let statuses = self
            .taps
            .iter_mut()
            .map(Child::try_wait)
            .collect::<Result<Vec<_>, _>>()?;
        ensure!(
            statuses.iter().flatten().all(|status| status.success()),
            "a tap has failed"
        );
        Ok(statuses.contains(&None))
    }

    pub async fn find_leader(&self) -> Result<u16> {
        let leader = self.client.fetch_voters().await?.leader;
        let state = self.client.fetch_state().await?;
        let is_leader = |number: &u16| state.membership.find_node(&format_node_name(*number)) == Some(leader);
        self.list_nodes()
            .into_iter()
            .find(is_leader)
            .context("the leader is not a member")
    }

    /// Waits until the cluster can lose another disk: all nodes are up, and votes and copies are complete.
    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        let deadline = Instant::now() + HEALTH_TIMEOUT;
        while let Err(error) = self.check_health().await {
            check_children(&self.layout, &mut self.nodes)?;
            ensure!(
                Instant::now() < deadline,
                "the cluster has not recovered after {HEALTH_TIMEOUT:?}: {error:#}"
            );
            sleep(HEALTH_POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn check_health(&self) -> Result<()> {
        let voters = self.client.fetch_voters().await?.voters;
        let state = self.client.fetch_state().await?;
        let membership = &state.membership;
        ensure!(
            membership
                .members
                .keys()
                .chain(&voters)
                .all(|&node| membership.is_up(node)),
            "a node is down"
        );
        let replication = splitpath_storage::fetch_replication_status(&self.client).await?;
        ensure!(replication.is_fully_replicated(), "copies are missing: {replication:?}");
        ensure!(
            splitpath_archive::is_archive_replicated(&self.client, &state).await,
            "copies of reports are missing"
        );
        Ok(())
    }

    /// Kills and reaps all processes.
    pub async fn kill_all(&mut self) -> Result<()> {
        let children = self
            .taps
            .iter_mut()
            .chain(self.nodes.iter_mut().map(|(_, child)| child));
        Ok(futures::future::try_join_all(children.map(Child::kill))
            .await
            .map(drop)?)
    }
}

/// Runs an operator's command against the cluster, in its directory.
pub async fn run_operator_command(layout: &Layout, arguments: &[&str]) -> Result<()> {
    let mut command = build_command(Lifetime::Attached)?;
    let status = command
        .current_dir(&layout.directory)
        .args(arguments)
        .arg("--cluster")
        .arg(layout.get_client_path())
        .status()
        .await?;
    ensure!(status.success(), "the command {arguments:?} failed ({status})");
    Ok(())
}
