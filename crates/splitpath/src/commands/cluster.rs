//! `splitpath cluster`: a local cluster that outlives the command.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use splitpath_deployment::config::read_rules;
use splitpath_deployment::local::directory_lock::find_lock_holder;
use splitpath_deployment::local::{ClusterPlan, Layout, Lifetime, start_nodes, stop_nodes};
use splitpath_deployment::signals::run_interruptible;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start or restart node processes on loopback, and return when they are ready
    Up {
        /// The number of nodes. A larger number than before adds nodes
        #[arg(long, default_value_t = 3)]
        nodes: u16,
        /// The names of the taps, one per link
        #[arg(long, required = true, value_delimiter = ',', value_name = "A,B")]
        taps: Vec<String>,
        /// Holds the configuration, logs and data of all nodes
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// The first of 4 ports per node [default: any free ports]
        #[arg(long, value_name = "PORT")]
        base_port: Option<u16>,
        /// The classification rules [default: the built-in rules]
        #[arg(long, value_name = "FILE")]
        rules: Option<PathBuf>,
        /// The zones of new nodes, in turn from node 1
        #[arg(long, value_delimiter = ',', value_name = "ZONE,...")]
        zones: Vec<String>,
        /// The numbers of new nodes that only vote
        #[arg(long, value_delimiter = ',', value_name = "NUMBER,...")]
        vote_only: Vec<u16>,
        /// A file with an [object_store] table for all nodes. Running ones use it after their next start
        #[arg(long, value_name = "FILE")]
        object_store: Option<PathBuf>,
    },
    /// Stop the node processes. Their data is kept
    Down {
        /// The directory that was given to `cluster up`
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::Up {
            nodes,
            taps,
            data_dir,
            base_port,
            rules,
            zones,
            vote_only,
            object_store,
        } => {
            let rules_text = rules.map(|path| read_rules(Some(&path))).transpose()?;
            start_cluster(
                &Layout::new(&data_dir)?,
                &ClusterPlan {
                    node_count: nodes,
                    taps,
                    rules_text,
                    base_port,
                    zones,
                    vote_only_nodes: vote_only,
                    object_store_path: object_store,
                    ..ClusterPlan::default()
                },
            )
            .await
        }
        Action::Down { data_dir } => {
            let layout = Layout::new(&data_dir)?;
            let numbers = layout.list_nodes()?;
            ensure!(!numbers.is_empty(), "{} holds no cluster", data_dir.display());
            stop_nodes(&layout, &numbers).await
        }
    }
}

async fn start_cluster(layout: &Layout, plan: &ClusterPlan) -> Result<()> {
    let mut children = Vec::new();
    if let Err(error) = run_interruptible(start_nodes(layout, plan, Lifetime::Detached, &mut children)).await {
        try_join_all(children.iter_mut().map(|(_, child)| child.kill())).await?;
        return Err(error);
    }
    let numbers = 1..=plan.node_count;
    let ready_count = numbers
        .filter(|&number| find_lock_holder(&layout.get_node_path(number, "")).is_some())
        .count();
    eprintln!(
        "{ready_count} nodes are ready. Use --cluster {}",
        layout.get_client_path().display()
    );
    if let Ok(url) = layout.read_dashboard_url() {
        eprintln!("Dashboard: {url}");
    }
    Ok(())
}
