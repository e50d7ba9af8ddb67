//! `splitpath fault-test`: checks the five promises on real processes.

use crate::checker::check_histories;
use crate::recorders::{record_reports, record_tap};
use crate::runner::{RunOptions, run_local_test};
use crate::workload::FaultWorkload;
use anyhow::Result;
use splitpath_deployment::arguments::ClusterArguments;
use std::io::{self, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Args)]
struct Recording {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The workload.json that `prepare` wrote
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// The history is appended to this file
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a local cluster, inject faults under load, and check the history
    Run(Box<RunOptions>),
    /// Write workload.json and rules.toml for a test on separate machines, and print the tap names
    Prepare {
        /// Receives the two files
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        #[command(flatten)]
        workload: Box<FaultWorkload>,
    },
    /// Run one tap of a workload, and record every batch and acknowledgement. After a crash, run it again
    Tap {
        #[command(flatten)]
        recording: Recording,
        /// The registered name of this tap
        #[arg(long)]
        name: String,
        /// The node on this machine
        #[arg(long, value_name = "NODE_NAME")]
        home_node: Option<String>,
    },
    /// Read and record reports from all nodes, until the whole workload is published
    Read(Recording),
    /// Print the ground truth of a workload, in the format of `report --format json`
    Expected {
        /// The workload.json that `prepare` wrote
        #[arg(long, value_name = "FILE")]
        workload: PathBuf,
    },
    /// Check the histories of all taps and readers, and print the measurements
    Check {
        /// The workload.json that `prepare` wrote
        #[arg(long, value_name = "FILE")]
        workload: PathBuf,
        /// The history files of all taps and readers
        #[arg(required = true, value_name = "HISTORY")]
        histories: Vec<PathBuf>,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Run(options) => run_local_test(*options).await,
        Action::Prepare { output_dir, workload } => {
            workload.write_files(&output_dir)?;
            println!("{}", workload.create_trace()?.tap_names().join(","));
            Ok(())
        }
        Action::Tap {
            recording:
                Recording {
                    cluster,
                    workload,
                    history,
                },
            name,
            home_node,
        } => {
            let home_node = home_node.or(cluster.read_home_node()?);
            record_tap(
                cluster.connect()?,
                &FaultWorkload::read_file(&workload)?,
                name,
                home_node,
                &history,
            )
            .await
        }
        Action::Read(Recording {
            cluster,
            workload,
            history,
        }) => record_reports(&cluster.connect()?, &FaultWorkload::read_file(&workload)?, &history).await,
        Action::Expected { workload } => Ok(io::stdout().write_all(
            FaultWorkload::read_file(&workload)?
                .compute_truth()?
                .format_report()
                .as_bytes(),
        )?),
        Action::Check { workload, histories } => check_histories(&FaultWorkload::read_file(&workload)?, &histories),
    }
}
