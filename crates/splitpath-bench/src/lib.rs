//! `splitpath bench`: measures a cluster under synthetic load, and checks its reports.

mod export;
mod generated;
mod live;
mod load;
mod network_check;
mod sent_load;
mod summary;
mod workload;

use anyhow::{Result, ensure};
use splitpath_deployment::arguments::{ClusterArguments, SummaryFormat};
use splitpath_deployment::config::{create_directory, read_config, write_config, write_text};
use splitpath_deployment::local::{ClusterPlan, Layout, Lifetime, build_command, run_with_cluster};
use splitpath_runtime::Host;
use splitpath_runtime::os::OsHost;
use std::net::SocketAddr;
use std::path::PathBuf;
use workload::{BenchInput, BenchWorkload};

/// The time that local tap processes get to start before their first batch is due.
const LOCAL_START_DELAY_MS: u64 = 3000;
const NETWORK_TABLE_NAME: &str = "networks.csv";

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    /// The steps of a benchmark on separate hosts. Without one, everything runs on this machine
    #[command(subcommand)]
    step: Option<BenchStep>,
    /// The number of node processes
    #[arg(long, default_value_t = 4)]
    nodes: u16,
    /// An empty directory on the disk to measure [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Send at the trace's own rate, instead of as fast as the nodes save
    #[arg(long)]
    real_time: bool,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: SummaryFormat,
    #[command(flatten)]
    workload: BenchWorkload,
}

#[derive(clap::Subcommand)]
enum BenchStep {
    /// Write workload.toml, rules.toml and any networks.csv, and print the tap names
    Prepare {
        /// Receives the files
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        #[command(flatten)]
        workload: BenchWorkload,
    },
    /// Generate and send one tap's share of a workload
    Tap(load::Arguments),
    /// Export one tap's share of a workload to any collectors in real time, and print its ground truth
    Export {
        /// The workload.toml from `bench prepare`
        #[arg(long, value_name = "FILE")]
        workload: PathBuf,
        /// The tap whose records are sent
        #[arg(long)]
        name: String,
        /// Receives every message. Repeat it for a standby
        #[arg(long = "to", value_name = "ADDRESS", required = true)]
        destinations: Vec<SocketAddr>,
        /// The wall time at which the trace starts [default: now]
        #[arg(long, value_name = "TIME", value_parser = splitpath_source::parse_time)]
        real_time_from: Option<u64>,
    },
    /// Combine the results of all taps with the nodes' usage, and check the reports
    Summarize {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// The output format
        #[arg(long, value_enum, default_value_t)]
        format: SummaryFormat,
        /// The files that `bench tap` wrote
        #[arg(required = true, value_name = "RESULT_FILE")]
        results: Vec<PathBuf>,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.step {
        None => run_local_benchmark(arguments).await,
        Some(BenchStep::Prepare { output_dir, workload }) => {
            let trace = workload.create_trace()?;
            create_directory(&output_dir)?;
            write_text(&output_dir.join("rules.toml"), &trace.format_rules())?;
            if let Some(text) = trace.format_network_table() {
                write_text(&output_dir.join(NETWORK_TABLE_NAME), &text)?;
            }
            write_config(&output_dir.join("workload.toml"), &workload)?;
            println!("{}", trace.tap_names().join(","));
            Ok(())
        }
        Some(BenchStep::Tap(arguments)) => load::send_load(arguments).await,
        Some(BenchStep::Export {
            workload,
            name,
            destinations,
            real_time_from,
        }) => {
            let start_ms = real_time_from.unwrap_or(OsHost::default().get_wall_time_ms());
            let truth = export::export_workload(&read_config(&workload)?, &name, &destinations, start_ms)?;
            println!("{}", serde_json::to_string(&truth)?);
            Ok(())
        }
        Some(BenchStep::Summarize {
            cluster,
            format,
            results,
        }) => summary::print_summary(&cluster.connect()?, &results, format).await,
    }
}

async fn import_network_table(layout: &Layout, text: &str) -> Result<()> {
    let path = layout.directory.join(NETWORK_TABLE_NAME);
    write_text(&path, text)?;
    let mut command = build_command(Lifetime::Attached)?;
    command.args(["networks", "import", "--cluster"]);
    let status = command.args([layout.get_client_path(), path]).status().await?;
    ensure!(status.success(), "the import of {NETWORK_TABLE_NAME} failed ({status})");
    Ok(())
}

async fn run_local_benchmark(arguments: Arguments) -> Result<()> {
    let trace = arguments.workload.create_trace()?;
    let is_real_time = arguments.real_time || arguments.workload.input != BenchInput::Generator;
    let taps = trace.tap_names().to_vec();
    let rules_text = Some(trace.format_rules());
    let plan = ClusterPlan {
        node_count: arguments.nodes,
        taps,
        rules_text,
        ..ClusterPlan::default()
    };
    run_with_cluster(arguments.data_dir.as_deref(), &plan, async |cluster| {
        let workload_path = cluster.layout.directory.join("workload.toml");
        write_config(&workload_path, &arguments.workload)?;
        if let Some(text) = trace.format_network_table() {
            import_network_table(cluster.layout, &text).await?;
        }
        let results: Vec<_> = plan
            .taps
            .iter()
            .map(|tap| workload_path.with_file_name(format!("{tap}.json")))
            .collect();
        let start_ms = OsHost::default().get_wall_time_ms() + LOCAL_START_DELAY_MS;
        let taps = plan.taps.iter().zip(&results).map(|(tap, result)| {
            let mut options = vec![
                "--workload".into(),
                (&workload_path).into(),
                "--result".into(),
                result.into(),
            ];
            options.extend(is_real_time.then(|| format!("--real-time-from={start_ms}").into()));
            (tap.clone(), options)
        });
        cluster
            .run_tap_commands(&["bench", "tap"], &taps.collect::<Vec<_>>())
            .await?;
        summary::print_summary(&cluster.client, &results, arguments.format).await
    })
    .await
}
