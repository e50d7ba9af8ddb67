//! The faults and membership changes that a local test injects. Each is undone before the next one starts.

use crate::processes::{Processes, run_operator_command};
use crate::workload::FaultWorkload;
use anyhow::{Result, ensure};
use rustix::process::Signal;
use splitpath_deployment::local::format_node_name;
use splitpath_record::JoinSettings;
use splitpath_record::time::HOUR_MS;
use std::fs;
use std::time::Duration;
use tokio::time::sleep;

/// Includes outages that the failure detector does not notice.
const OUTAGE_MS: std::ops::Range<u64> = 500..10_000;
const FLAP_COUNT: u32 = 5;
/// Exceeds an election plus the failure detector's timeout.
const FLAP_OUTAGE: Duration = Duration::from_secs(8);
const FLAP_UPTIME: Duration = Duration::from_secs(2);
/// Longer than the report may take, so that the node's return does not help.
const HOUR_CLOSE_OUTAGE: Duration = Duration::from_secs(16);
/// The wall time between a kill and the watermark that closes the hour.
const HOUR_CLOSE_LEAD_MS: f64 = 300.0;
const WATERMARK_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// SIGKILL of a node
    Kill,
    /// SIGSTOP of a node
    Pause,
    /// A node is paused repeatedly, each time until it is marked as down
    Flap,
    /// SIGKILL of a node as an hour closes
    KillAtHourClose,
    /// A node returns with an empty disk
    EmptyDisk,
    /// A node returns with an earlier copy of its disk
    OldDisk,
    /// SIGKILL of a tap
    KillTap,
    /// A tap and its home node are killed, and the node loses its disk
    LoseMachine,
    /// A second process starts under the name of a running tap
    DuplicateTap,
    /// SIGKILL of all nodes at once
    KillAll,
    /// SIGTERM and restart of one node after another
    RollingRestart,
    /// The cluster grows to twice its size, and shrinks back
    Resize,
}

/// Injects `fault`, and undoes it. Half of the faults of a single node hit the leader.
pub async fn inject_fault(
    processes: &mut Processes,
    workload: &FaultWorkload,
    fault: Fault,
    random: &mut fastrand::Rng,
) -> Result<()> {
    let outage = Duration::from_millis(random.u64(OUTAGE_MS));
    let tap = random.usize(..processes.taps.len());
    let node = match fault {
        Fault::LoseMachine => processes.get_home_node(tap),
        _ if random.bool() => processes.find_leader().await?,
        _ => random.u16(1..=processes.plan.node_count),
    };
    tracing::info!("injecting {fault:?} (node {node}, tap index {tap}, outage {outage:?})");
    let directory = processes.layout.get_node_path(node, "");
    match fault {
        Fault::Kill | Fault::EmptyDisk | Fault::KillTap | Fault::LoseMachine => {
            let kills_tap = matches!(fault, Fault::KillTap | Fault::LoseMachine);
            if fault != Fault::KillTap {
                processes.stop_nodes(&[node], Signal::KILL).await?;
            }
            if kills_tap {
                processes.taps[tap].kill().await?;
            }
            if matches!(fault, Fault::EmptyDisk | Fault::LoseMachine) {
                fs::remove_dir_all(directory)?;
            }
            sleep(outage / 2).await;
            if kills_tap {
                processes.taps[tap] = processes.spawn_tap(tap)?;
            }
            sleep(outage / 2).await;
        }
        Fault::Pause => {
            processes.signal_node(node, Signal::STOP)?;
            sleep(outage).await;
            processes.signal_node(node, Signal::CONT)?;
        }
        Fault::Flap => {
            for _ in 0..FLAP_COUNT {
                processes.signal_node(node, Signal::STOP)?;
                sleep(FLAP_OUTAGE).await;
                processes.signal_node(node, Signal::CONT)?;
                sleep(FLAP_UPTIME).await;
            }
        }
        Fault::KillAtHourClose => {
            wait_for_hour_close(processes, workload).await?;
            processes.stop_nodes(&[node], Signal::KILL).await?;
            sleep(HOUR_CLOSE_OUTAGE).await;
        }
        Fault::OldDisk => restore_old_disk(processes, node, outage).await?,
        Fault::DuplicateTap => {
            let duplicate = processes.spawn_tap(tap)?;
            // The former process exits once it notices that it is fenced.
            std::mem::replace(&mut processes.taps[tap], duplicate).wait().await?;
        }
        Fault::KillAll => processes.stop_nodes(&processes.list_nodes(), Signal::KILL).await?,
        Fault::RollingRestart => {
            for node in processes.list_nodes() {
                processes.stop_nodes(&[node], Signal::TERM).await?;
                processes.start_missing_nodes().await?;
                sleep(outage / 10).await;
            }
        }
        Fault::Resize => resize_cluster(processes, outage).await?,
    }
    processes.start_missing_nodes().await
}

async fn wait_for_hour_close(processes: &mut Processes, workload: &FaultWorkload) -> Result<()> {
    let lead_ms = (HOUR_CLOSE_LEAD_MS * workload.get_speed()) as u64;
    let mut first_open_hour = None;
    while processes.is_any_tap_running()? {
        let status = splitpath_engine::fetch_status(&processes.client).await?;
        let watermark_ms = status.taps.iter().map(|tap| tap.watermark_ms).min().unwrap_or_default();
        let open_hour = (watermark_ms + lead_ms).saturating_sub(JoinSettings::default().join_window_ms) / HOUR_MS;
        if open_hour > *first_open_hour.get_or_insert(open_hour) {
            break;
        }
        sleep(WATERMARK_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Copies the disk of `node` during a restart, lets it run for `age`, then kills it and puts the copy back.
async fn restore_old_disk(processes: &mut Processes, node: u16, age: Duration) -> Result<()> {
    let [directory, copy] = ["", "copy"].map(|extension| processes.layout.get_node_path(node, extension));
    processes.stop_nodes(&[node], Signal::KILL).await?;
    let status = tokio::process::Command::new("cp")
        .arg("-a")
        .args([&directory, &copy])
        .status()
        .await?;
    ensure!(status.success(), "cannot copy {}", directory.display());
    processes.start_missing_nodes().await?;
    processes.wait_until_healthy().await?;
    sleep(age).await;
    processes.stop_nodes(&[node], Signal::KILL).await?;
    fs::remove_dir_all(&directory)?;
    Ok(fs::rename(copy, directory)?)
}

async fn resize_cluster(processes: &mut Processes, duration: Duration) -> Result<()> {
    let node_count = processes.plan.node_count;
    processes.plan.node_count *= 2;
    processes.start_missing_nodes().await?;
    sleep(Duration::from_millis(OUTAGE_MS.end) + duration).await;

    let added_nodes = processes.list_nodes().split_off(node_count.into());
    let names: Vec<_> = added_nodes.iter().copied().map(format_node_name).collect();
    let arguments: Vec<_> = ["nodes", "remove", "--timeout=5m"]
        .into_iter()
        .chain(names.iter().map(String::as_str))
        .collect();
    run_operator_command(&processes.layout, &arguments).await?;
    processes.stop_nodes(&added_nodes, Signal::KILL).await?;
    processes.plan.node_count = node_count;
    Ok(added_nodes
        .iter()
        .try_for_each(|&node| fs::remove_dir_all(processes.layout.get_node_path(node, "")))?)
}
