//! `splitpath demo`: a day of synthetic traffic, with an overload and a correction, through a real local cluster.

mod live;
mod planning;

use anyhow::{Context, Result, ensure};
use splitpath_archive::{DiffQuery, FeedQuery, HourQuery, fetch_reports, fetch_result};
use splitpath_deployment::arguments::print_report;
use splitpath_deployment::local::{ClusterPlan, LocalCluster, run_with_cluster};
use splitpath_deployment::progress::Progress;
use splitpath_deployment::signals::wait_for_termination;
use splitpath_engine::BreakdownQuery;
use splitpath_generator::{FileFormat, GroundTruth, Trace, TraceSettings, write_trace_files};
use splitpath_record::LinkSettings;
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS};
use splitpath_report::output::{Format, compute_percent, format_bytes, render_report};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The group and the capacity in Gbit/s of each link.
const LINKS: [(&str, u64); 4] = [
    ("transit-east", 300),
    ("transit-east", 300),
    ("transit-west", 100),
    ("transit-west", 300),
];
/// Each synthetic flow carries the bytes of this many.
const FLOW_WEIGHT: u16 = 10_000;
/// The hour of the day whose report is printed.
const PEAK_HOUR: usize = 21;
/// The hours in which the first link's tap bypasses inspection of half of the new connections.
const OVERLOAD_HOURS: Range<u64> = 17..19;
const LATE_TAP_INDEX: usize = 1;
/// The late tap sends the records of this part of the day after all hours are published.
const LATE_PERIOD_MS: Range<u64> = 14 * HOUR_MS + 2 * INTERVAL_MS..14 * HOUR_MS + 6 * INTERVAL_MS;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of node processes
    #[arg(long, default_value_t = 3)]
    nodes: u16,
    /// Exit after printing the report, instead of serving the dashboard until Ctrl-C
    #[arg(long)]
    no_dashboard: bool,
    /// The first of 4 ports per node. The dashboard has the next one [default: any free ports]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// A new or empty directory, which keeps the cluster for `splitpath cluster up` [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    if let Some(directory) = &arguments.data_dir {
        ensure!(
            !directory.read_dir().is_ok_and(|mut entries| entries.next().is_some()),
            "{} is not empty: the demo adds synthetic traffic and bills, so it needs a new cluster",
            directory.display()
        );
    }
    let trace = Arc::new(Trace::new(TraceSettings {
        tap_count: LINKS.len(),
        start_ms: planning::HISTORY_END_MS,
        duration_ms: DAY_MS,
        flows_per_second: 30.0,
        flow_weight: std::num::NonZero::new(FLOW_WEIGHT),
        has_daily_curve: true,
        site_bypass_share: 0.5,
        site_bypass_period_ms: Some(OVERLOAD_HOURS.start * HOUR_MS..OVERLOAD_HOURS.end * HOUR_MS),
        ..TraceSettings::default()
    })?);
    let plan = ClusterPlan {
        node_count: arguments.nodes,
        base_port: arguments.base_port,
        taps: trace.tap_names().to_vec(),
        rules_text: Some(trace.format_rules()),
        ..ClusterPlan::default()
    };
    run_with_cluster(arguments.data_dir.as_deref(), &plan, async |cluster| {
        configure_links(cluster, &trace).await?;
        let truth = send_traffic(cluster, &trace).await?;
        print_summary(cluster, &trace, &truth).await?;
        print_breakdown(cluster).await?;
        planning::print_planning_summary(cluster).await?;
        if arguments.no_dashboard {
            Ok(())
        } else {
            serve_dashboard(cluster, &trace, arguments.data_dir.is_some()).await
        }
    })
    .await
}

async fn configure_links(cluster: &LocalCluster<'_>, trace: &Trace) -> Result<()> {
    let mut capacities = BTreeMap::new();
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for (link, (group, capacity_gbit)) in trace.tap_names().iter().zip(LINKS) {
        capacities.insert(link.clone(), capacity_gbit * 1_000_000_000);
        groups.entry(group.to_owned()).or_default().insert(link.clone());
    }
    let settings = LinkSettings::from_undated(1, capacities, groups);
    let command = cluster
        .client
        .fetch_state()
        .await?
        .create_links_command(&LinkSettings::default(), settings)?;
    Ok(cluster.client.propose(command).await?)
}

/// Sends the on-time records, issues the bills, and then sends the late records, which correct reports and one bill.
async fn send_traffic(cluster: &mut LocalCluster<'_>, trace: &Arc<Trace>) -> Result<GroundTruth> {
    let directory = cluster.layout.directory.join("trace");
    let written_trace = trace.clone();
    let write_files = move || {
        let progress = Progress::new("generating a day of traffic");
        let files = write_trace_files(&written_trace, &directory, FileFormat::Csv, |fraction| {
            progress.set_fraction(fraction)
        })?;
        let late_period_ms =
            [LATE_PERIOD_MS.start, LATE_PERIOD_MS.end].map(|offset_ms| written_trace.settings().start_ms + offset_ms);
        let late_path = extract_records(&files.tap_paths[LATE_TAP_INDEX], late_period_ms[0]..late_period_ms[1])?;
        anyhow::Ok((files, late_path))
    };
    let (files, late_path) = tokio::task::spawn_blocking(write_files).await??;
    send_files(cluster, trace, files.tap_paths.iter().enumerate(), false).await?;
    planning::issue_bills(&cluster.client).await?;
    send_files(cluster, trace, [(LATE_TAP_INDEX, &late_path)], true).await?;
    Ok(files.truth)
}

/// Sends each tap's file of the detailed day together with its history, and waits for the reports.
async fn send_files(
    cluster: &mut LocalCluster<'_>,
    trace: &Trace,
    paths: impl IntoIterator<Item = (usize, &PathBuf)>,
    is_late: bool,
) -> Result<()> {
    let until = format!("--until={}", trace.get_final_watermark_ms());
    let mut taps = Vec::new();
    for (index, path) in paths {
        let history_path = path.with_extension("history.csv");
        planning::write_history(&history_path, index, is_late)?;
        taps.push((
            trace.tap_names()[index].clone(),
            vec![
                until.clone().into(),
                "--allow-future".into(),
                history_path.into(),
                path.into(),
            ],
        ));
    }
    cluster.run_taps(&taps).await?;
    cluster.wait_for_reports().await
}

/// Moves the records that start in `period_ms` from the generated CSV file `path` to a new file, and returns its path.
fn extract_records(path: &Path, period_ms: Range<u64>) -> Result<PathBuf> {
    let kept_path = path.with_extension("kept.csv");
    let extracted_path = path.with_extension("late.csv");
    let mut outputs = [File::create(&kept_path)?, File::create(&extracted_path)?].map(BufWriter::new);
    let mut lines = BufReader::new(File::open(path)?).lines();
    let header = lines.next().context("the generated file is empty")??;
    let start_index = header
        .split(',')
        .position(|column| column == "start")
        .context("no start column")?;
    outputs.iter_mut().try_for_each(|output| writeln!(output, "{header}"))?;
    for line in lines {
        let line = line?;
        let start_ms: u64 = line.split(',').nth(start_index).unwrap_or_default().parse()?;
        writeln!(outputs[usize::from(period_ms.contains(&start_ms))], "{line}")?;
    }
    outputs.iter_mut().try_for_each(Write::flush)?;
    fs::rename(kept_path, path)?;
    Ok(extracted_path)
}

async fn print_summary(cluster: &LocalCluster<'_>, trace: &Trace, truth: &GroundTruth) -> Result<()> {
    let reports = fetch_reports(
        &cluster.client,
        HourQuery {
            from_ms: trace.settings().start_ms,
            ..HourQuery::default()
        },
    )
    .await?;
    let differences = truth.find_differences(str::from_utf8(&render_report(&reports[..], Format::Json)?)?)?;
    ensure!(
        differences.is_empty(),
        "the report differs from the ground truth: {}",
        differences.join("; ")
    );
    print_report(&reports[PEAK_HOUR], Format::Table)?;
    println!("\nThis is the peak hour of a synthetic day, in which each flow stands for {FLOW_WEIGHT} connections.");
    println!(
        "Every counter of all {} hours equals the generator's ground truth.",
        reports.len()
    );
    println!("{}.", truth.describe_one_half_error());

    let overloaded = &reports[OVERLOAD_HOURS.start as usize];
    let tap = &overloaded.taps[0];
    let percent = compute_percent(tap.outcomes.bypassed_bytes, tap.bytes);
    println!(
        "Overload: in hour {}, {percent:.0}% of {}'s bytes were counted but not inspected.",
        overloaded.hour, tap.tap
    );

    let time_ms = trace.settings().start_ms + LATE_PERIOD_MS.start;
    let diff = fetch_result(
        &cluster.client,
        DiffQuery {
            time_ms,
            old_version: Some(1),
            new_version: None,
        },
    )
    .await?;
    let late_bytes = format_bytes(diff.total.change.bytes);
    let late_tap = &trace.tap_names()[LATE_TAP_INDEX];
    println!(
        "Correction: {late_tap} sent {late_bytes} late, which made version {} of hour {}.",
        diff.new_version, diff.hour
    );
    let since = cluster.client.fetch_state().await?.get_publication_number() - 1;
    let feed = fetch_result(&cluster.client, FeedQuery { since }).await?;
    println!("Feed: versions after publication {since}: {}.", feed.versions.len());
    println!("  splitpath versions feed --since {since}");
    Ok(())
}

async fn print_breakdown(cluster: &LocalCluster<'_>) -> Result<()> {
    let servers = BreakdownQuery::default().send_to(&cluster.client).await?.servers;
    let largest = [&servers.domains, &servers.prefixes, &servers.ports]
        .into_iter()
        .filter_map(|entries| entries.first());
    let shares = largest.map(|entry| {
        format!(
            "{} ({:.1}%)",
            entry.name,
            compute_percent(entry.bytes, servers.examined_bytes)
        )
    });
    println!(
        "Top servers of `other` in the last hour: {}.\n  splitpath breakdown",
        Vec::from_iter(shares).join(", ")
    );
    Ok(())
}

async fn serve_dashboard(cluster: &mut LocalCluster<'_>, day: &Trace, keeps_data: bool) -> Result<()> {
    let publication = cluster.client.fetch_state().await?.get_publication_number();
    let host = cluster.client.environment().host.clone();
    let now_ms = host.get_wall_time_ms();
    let trace = live::create_trace(day, now_ms)?;
    let mut taps = match &trace {
        Some(trace) => live::LiveTaps::start_taps(cluster, trace, now_ms).await?,
        None => live::LiveTaps::default(),
    };
    let termination = wait_for_termination()?;
    let url = cluster.layout.read_dashboard_url()?;
    println!("\nDashboard: {url}#traffic?as_of={publication}");
    if trace.is_some() {
        println!("Live traffic: {url}#live?as_of={publication}\n  splitpath traffic --last 30m --provisional");
        println!(
            "The live taps publish further hours. `--as-of {publication}` leaves them out, as these addresses do."
        );
    } else {
        println!("There is no live traffic, because this machine's clock is not past the synthetic day.");
    }
    println!(
        "For the commands: export SPLITPATH_CLUSTER={}",
        cluster.layout.get_client_path().display()
    );
    let consequence = if keeps_data {
        ". Its data is kept"
    } else {
        " and delete its data"
    };
    println!("Press Ctrl-C to stop the cluster{consequence}.");
    tokio::select! {
        biased;
        () = termination => Ok(()),
        never = taps.send_records(|| host.get_wall_time_ms()) => match never {},
    }
}
