//! `splitpath networks`: changes and lists the tables from addresses to networks.

use anyhow::{Context, Result};
use bytes::Bytes;
use splitpath_deployment::arguments::ClusterArguments;
use splitpath_engine::ChangeNetworks;
use splitpath_networks::NetworkTable;
use splitpath_record::Digest;
use splitpath_record::time::format_time;
use splitpath_source::parse_time;
use splitpath_state::RequestTopic;
use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

/// Covers sending a large table, compiling it and copying it to three nodes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Load a table from prefixes to AS numbers and names
    Import {
        #[command(flatten)]
        target: TargetArguments,
        /// An MRT table dump, an MMDB file, or CSV with the columns prefix, as and name. It may be compressed with gzip,
        /// bzip2 or zstd. Several files form one table, in which the later ones win
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
    },
    /// Stop using a table
    Remove(TargetArguments),
    /// Show which table applies from when
    List(ClusterArguments),
}

#[derive(clap::Args)]
pub struct TargetArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The first 5-minute interval that changes. A correction follows if it is already counted [default: the next one]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<u64>,
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Import { target, files } => {
            let mut table = NetworkTable::default();
            for path in files {
                let result = File::open(&path)
                    .map_err(Into::into)
                    .and_then(|file| table.add_file(file));
                result.with_context(|| format!("cannot import {}", path.display()))?;
            }
            let table = table.encode()?;
            eprintln!(
                "read {} prefixes of {} networks, {} of them with a name",
                table.prefix_count, table.network_count, table.name_count
            );
            change_networks(target, Some(table.content.into())).await
        }
        Command::Remove(target) => change_networks(target, None).await,
        Command::List(cluster) => {
            let state = cluster.connect()?.fetch_state().await?;
            let rules = &state.processing.rules;
            let periods =
                (rules.schedule.iter()).map(|(&from_ms, &digest)| (from_ms, rules.get_sources(digest).networks));
            let mut periods = Vec::from_iter(periods);
            periods.dedup_by_key(|&mut (_, digest)| digest);
            for (from_ms, digest) in periods {
                println!("{}", describe_period(from_ms, digest));
            }
            Ok(())
        }
    }
}

fn describe_period(from_ms: u64, digest: Option<Digest>) -> String {
    let from = match from_ms {
        0 => "the first retained record".to_owned(),
        _ => format_time(from_ms),
    };
    match digest {
        Some(digest) => format!("network table {digest} applies from {from} on"),
        None => format!("no network table applies from {from} on"),
    }
}

async fn change_networks(target: TargetArguments, table: Option<Bytes>) -> Result<()> {
    let client = &target.cluster.connect()?;
    anyhow::ensure!(
        client.fetch_state().await?.cluster_version >= 5,
        "network tables need cluster version 5; run `splitpath nodes finish-upgrade` first"
    );
    let digest = table.as_deref().map(Digest::from_content);
    let send_request = |request_id| {
        let request = ChangeNetworks {
            digest,
            from_ms: target.from,
            request_id,
        };
        let body = Vec::from_iter(table.clone());
        async move {
            let (response, _) = client.send_body_to_any(&request, body, REQUEST_TIMEOUT).await?;
            response.map_err(anyhow::Error::msg)
        }
    };
    let from_ms = client.run_request(RequestTopic::Rules, send_request).await?;
    println!("{}", describe_period(from_ms, digest));
    if client.fetch_state().await?.processing.rules.replaced_schedule.is_some() {
        println!("a correction publishes the hours that change; `splitpath status` shows its progress");
    }
    Ok(())
}
