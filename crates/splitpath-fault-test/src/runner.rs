//! A whole test on one machine.

use crate::checker::check_histories;
use crate::faults::{Fault, inject_fault};
use crate::history_file::{HistoryEntry, HistoryWriter};
use crate::processes::Processes;
use crate::recorders::record_reports;
use crate::rule_changes::{change_rules_repeatedly, restore_rules};
use crate::workload::FaultWorkload;
use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use splitpath_deployment::config::read_config;
use splitpath_deployment::local::{ClusterPlan, Layout, PortReservation};
use splitpath_deployment::signals::run_interruptible;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The name of the report reader's history.
const READER_NAME: &str = "reader";
/// The time between two faults.
const FAULT_GAP: Duration = Duration::from_secs(1);
/// How long the cluster may take to publish everything after the taps have ended.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct RunOptions {
    /// The number of nodes
    #[arg(long = "nodes", value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..=500))]
    node_count: u16,
    /// The faults to inject: each once in random order, then repeatedly until the taps end [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Meanwhile, keep activating wrong rules and reclassifying with the right ones
    #[arg(long = "change-rules", requires = "allows_corrections")]
    changes_rules: bool,
    /// A TOML file with the `storage` and `engine` tables of every node, such as a short retention or a disk budget
    #[arg(long, value_name = "FILE")]
    node_settings: Option<PathBuf>,
    /// Keep the histories, logs and data in this new directory
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    workload: FaultWorkload,
}

pub async fn run_local_test(options: RunOptions) -> Result<()> {
    let temporary_directory = tempfile::Builder::new().prefix("splitpath-").tempdir()?;
    let layout = Layout::new(options.data_dir.as_deref().unwrap_or(temporary_directory.path()))?;
    ensure!(
        !layout.get_client_path().exists(),
        "{} already holds a cluster",
        layout.directory.display()
    );
    let workload = &options.workload;
    let trace = workload.create_trace()?;
    let workload_path = workload.write_files(&layout.directory)?;
    let ports = PortReservation::for_nodes(2 * options.node_count)?;
    let plan = ClusterPlan {
        node_count: options.node_count,
        taps: trace.tap_names().to_vec(),
        rules_text: Some(trace.format_rules()),
        base_port: Some(ports.base_port),
        settings: options
            .node_settings
            .as_deref()
            .map(read_config)
            .transpose()?
            .unwrap_or_default(),
        ..ClusterPlan::default()
    };
    let mut processes = Processes::start(layout, plan, workload_path).await?;
    let reader_path = processes.get_history_path(READER_NAME);
    let result = run_interruptible(run_workload(&mut processes, &options, &reader_path)).await;
    processes.kill_all().await?;
    result?;
    let tap_paths = processes.plan.taps.iter().map(|name| processes.get_history_path(name));
    check_histories(workload, &tap_paths.chain([reader_path]).collect::<Vec<_>>())
}

async fn run_workload(processes: &mut Processes, options: &RunOptions, reader_path: &Path) -> Result<()> {
    let client = processes.client.clone();
    let layout = Layout::new(&processes.layout.directory)?;
    let history = HistoryWriter::open(reader_path)?;
    let read_reports = || record_reports(&client, &options.workload, reader_path);
    tokio::select! {
        result = inject_faults(processes, options, &history) => result?,
        Err(error) = read_reports() => return Err(error),
        Err(error) = change_rules_repeatedly(&layout), if options.changes_rules => return Err(error),
    }
    if options.changes_rules {
        restore_rules(&layout, &client).await?;
    }
    match timeout(COMPLETION_TIMEOUT, read_reports()).await {
        Ok(result) => result,
        Err(_) => bail!(
            "the reports still wait for {}",
            splitpath_engine::fetch_status(&client).await?.waiting_for
        ),
    }
}

/// Runs the taps to their end, under faults.
async fn inject_faults(processes: &mut Processes, options: &RunOptions, history: &HistoryWriter) -> Result<()> {
    let mut random = fastrand::Rng::with_seed(options.workload.trace.seed);
    let mut faults = if options.faults.is_empty() {
        Fault::value_variants()
    } else {
        &options.faults
    }
    .to_vec();
    history.write_entry(HistoryEntry::Phase("start".into()));
    processes.taps = (0..processes.plan.taps.len())
        .map(|index| processes.spawn_tap(index))
        .collect::<Result<_>>()?;
    sleep(FAULT_GAP).await;
    let mut fault_count = 0;
    while processes.is_any_tap_running()? || fault_count < faults.len() {
        if fault_count.is_multiple_of(faults.len()) {
            random.shuffle(&mut faults);
        }
        let fault = faults[fault_count % faults.len()];
        history.write_entry(HistoryEntry::Phase(
            fault.to_possible_value().expect("no fault is hidden").get_name().into(),
        ));
        inject_fault(processes, &options.workload, fault, &mut random).await?;
        processes.wait_until_healthy().await?;
        sleep(FAULT_GAP).await;
        fault_count += 1;
    }
    Ok(())
}
