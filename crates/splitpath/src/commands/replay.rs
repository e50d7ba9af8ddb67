//! `splitpath replay`: record files in, reports out, through a real local cluster.

mod tap_threads;

use crate::arguments::DecodeArguments;
use anyhow::{Context, Result};
use splitpath_archive::{HourQuery, fetch_reports};
use splitpath_deployment::arguments::print_report;
use splitpath_deployment::config::read_rules;
use splitpath_deployment::local::{ClusterPlan, run_with_cluster};
use splitpath_report::output::Format;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;

/// The files are all the input there is, so the taps close every hour.
const FINAL_WATERMARK: &str = "--until=2099-12-31T23:59:59Z";
/// Input up to this size is sent in seconds, so the nodes need no watermark before its end to keep their logs small.
const MAX_SINGLE_PASS_BYTES: u64 = 8 << 30;
/// While one tap waits for the cluster, another one computes.
const TAPS_PER_CORE: usize = 2;
/// Taps with less input on average mostly wait for Raft, which commits the commands of many together.
const MAX_SMALL_TAP_BYTES: u64 = 4 << 20;
const SMALL_TAP_CONCURRENCY: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of node processes
    #[arg(long, default_value_t = 3)]
    nodes: u16,
    /// The classification rules [default: the built-in rules]
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
    /// Keeps the cluster's data here [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The output format
    #[arg(long, default_value = "table")]
    format: Format,
    #[command(flatten)]
    decode: DecodeArguments,
    /// Record files. Each belongs to the tap named by its file name without extensions
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let mut taps: BTreeMap<String, Vec<OsString>> = BTreeMap::new();
    let mut common_arguments = vec![OsString::from(FINAL_WATERMARK), "--allow-future".into()];
    common_arguments.extend(arguments.decode.format_arguments()?.into_iter().map(OsString::from));
    let get_length = |path: &PathBuf| {
        Ok(path
            .metadata()
            .with_context(|| format!("cannot read {}", path.display()))?
            .len())
    };
    let input_bytes = arguments.files.iter().map(get_length).sum::<Result<u64>>()?;
    let is_single_pass = input_bytes <= MAX_SINGLE_PASS_BYTES;
    if is_single_pass {
        common_arguments.push("--single-pass".into());
    }
    for path in &arguments.files {
        let name = path
            .file_prefix()
            .with_context(|| format!("{} has no file name", path.display()))?;
        let tap_arguments = taps.entry(name.to_string_lossy().into_owned());
        tap_arguments
            .or_insert_with(|| common_arguments.clone())
            .push(std::path::absolute(path)?.into());
    }
    let plan = ClusterPlan {
        node_count: arguments.nodes,
        taps: taps.keys().cloned().collect(),
        rules_text: arguments.rules.map(|path| read_rules(Some(&path))).transpose()?,
        ..ClusterPlan::default()
    };
    let reports = run_with_cluster(arguments.data_dir.as_deref(), &plan, async |cluster| {
        let max_running_count = match is_single_pass {
            // Larger input must be joined while it is sent, which needs the watermarks of all taps.
            false => usize::MAX,
            true if input_bytes <= MAX_SMALL_TAP_BYTES * taps.len() as u64 => SMALL_TAP_CONCURRENCY,
            true => TAPS_PER_CORE * tap_threads::get_core_count(),
        };
        tap_threads::run_taps(cluster.layout, plan.node_count, taps, max_running_count).await?;
        cluster.wait_for_reports().await?;
        fetch_reports(&cluster.client, HourQuery::default()).await
    });
    print_report(&reports.await?[..], arguments.format)
}
