//! `splitpath bench`: measures a cluster under synthetic load, and checks its reports.

mod load;
mod summary;

use crate::arguments::{ClusterArguments, SummaryFormat};
use crate::config::{read_config, write_config};
use crate::local::{ClusterPlan, run_with_cluster};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpath_generator::{Trace, TraceSettings};
use splitpath_runtime::Host;
use splitpath_runtime::os::OsHost;
use std::path::PathBuf;

/// The time that local tap processes get to start before their first batch is due.
const LOCAL_START_DELAY_MS: u64 = 3000;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    /// The steps of a benchmark on separate hosts. Without one, everything runs on this machine
    #[command(subcommand)]
    step: Option<Step>,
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
    trace: TraceSettings,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write workload.toml and rules.toml, and print the tap names
    Prepare {
        /// Receives the two files
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        #[command(flatten)]
        trace: TraceSettings,
    },
    /// Generate and send one tap's share of a workload
    Tap(load::Arguments),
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

/// `workload.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Workload {
    trace: TraceSettings,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.step {
        None => run_local_benchmark(arguments).await,
        Some(Step::Prepare { output_dir, trace: settings }) => {
            let trace = Trace::new(settings.clone())?;
            crate::config::create_directory(&output_dir)?;
            crate::config::write_text(&output_dir.join("rules.toml"), &trace.format_rules())?;
            write_config(&output_dir.join("workload.toml"), &Workload { trace: settings })?;
            println!("{}", trace.tap_names().join(","));
            Ok(())
        }
        Some(Step::Tap(arguments)) => {
            load::send_load(Trace::new(read_config::<Workload>(&arguments.workload)?.trace)?, arguments).await
        }
        Some(Step::Summarize { cluster, format, results }) => {
            summary::print_summary(&cluster.connect()?, &results, format).await
        }
    }
}

async fn run_local_benchmark(arguments: Arguments) -> Result<()> {
    let trace = Trace::new(arguments.trace.clone())?;
    let (taps, rules_text) = (trace.tap_names().to_vec(), Some(trace.format_rules()));
    let plan = ClusterPlan { node_count: arguments.nodes, taps, rules_text, ..ClusterPlan::default() };
    run_with_cluster(arguments.data_dir.as_deref(), &plan, async |cluster| {
        let workload_path = cluster.layout.directory.join("workload.toml");
        write_config(&workload_path, &Workload { trace: arguments.trace })?;
        let results: Vec<_> = plan.taps.iter().map(|tap| workload_path.with_file_name(format!("{tap}.json"))).collect();
        let start_ms = OsHost::default().get_wall_time_ms() + LOCAL_START_DELAY_MS;
        let taps = plan.taps.iter().zip(&results).map(|(tap, result)| {
            let mut options = vec!["--workload".into(), (&workload_path).into(), "--result".into(), result.into()];
            options.extend(arguments.real_time.then(|| format!("--real-time-from={start_ms}").into()));
            (tap.clone(), options)
        });
        cluster.run_tap_commands(&["bench", "tap"], &taps.collect::<Vec<_>>()).await?;
        summary::print_summary(&cluster.client, &results, arguments.format).await
    })
    .await
}
