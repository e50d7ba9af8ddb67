//! `splitpath status`: nodes, taps, watermarks, and what the next report waits for.

use anyhow::Result;
use splitpath_deployment::arguments::{ClusterArguments, SummaryFormat};
use splitpath_node::status::{ClusterProblems, ClusterStatus, fetch_cluster_status};
use splitpath_report::output::{Sheet, Value, describe_source_quality, format_bytes, format_line};
use splitpath_storage::DiskUsage;
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: SummaryFormat,
    /// Print only what needs attention
    #[arg(long)]
    problems: bool,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let status = fetch_cluster_status(&arguments.cluster.connect()?).await?;
    let output = &mut io::stdout().lock();
    match (arguments.format, arguments.problems) {
        (SummaryFormat::Table, false) => write_status(output, &status)?,
        (SummaryFormat::Table, true) => match format_problems(&status.find_problems()) {
            text if text.is_empty() => writeln!(output, "Nothing needs attention.")?,
            text => write!(output, "{text}")?,
        },
        (SummaryFormat::Json, false) => writeln!(output, "{}", serde_json::to_string_pretty(&status)?)?,
        (SummaryFormat::Json, true) => writeln!(output, "{}", serde_json::to_string_pretty(&status.find_problems())?)?,
    }
    Ok(())
}

fn format_problems(problems: &ClusterProblems) -> String {
    let alarms = problems
        .conditions
        .iter()
        .map(|alarm| format!("Alarm: {}", alarm.message));
    let nodes = problems.flapping_nodes.iter().map(|name| {
        format!("Node {name:?} has gone down repeatedly, and gets no partitions until it stays up; check its machine")
    });
    let unproven = (problems.unproven.iter())
        .flat_map(|(tap, inputs)| inputs.iter().map(move |input| format!("Tap {tap:?}: {input}")));
    let profile_requests = problems.links_without_profile.iter().map(|link| {
        format!(
            "Tap {link:?} has a contract, but not all its exporters' domains are declared, so an export that never arrives \
             would not show; compare `splitpath exporters detect --link {}` with the routers, and give it to `exporters set`",
            splitpath_record::quote_argument(link)
        )
    });
    alarms
        .chain(nodes)
        .chain(profile_requests)
        .chain(unproven)
        .map(|line| format_line(&line))
        .collect()
}

fn format_usage(usage: &DiskUsage) -> String {
    format!(
        "{} of {}",
        format_bytes(usage.get_used_bytes().into()),
        format_bytes(usage.capacity_bytes.into())
    )
}

/// One row for each exporter, followed by one for each of its interfaces.
fn build_exporter_sheet(status: &ClusterStatus) -> Sheet {
    let mut rows = Vec::new();
    for (tap, exporter) in status
        .taps
        .iter()
        .flat_map(|tap| tap.exporters.iter().map(move |exporter| (tap, exporter)))
    {
        let names = [&tap.name, &exporter.exporter].map(Value::from);
        let counted_from = exporter.counted_from.as_ref().map_or(Value::Empty, Value::from);
        let quiet = exporter
            .quiet_seconds
            .map_or(Value::Empty, |seconds| format!("{seconds} s").into());
        rows.push(
            [
                &names[..],
                &[const { Value::Empty }; 5],
                &[Value::Bytes(exporter.bytes.cast_signed()), quiet, counted_from.clone()],
            ]
            .concat(),
        );
        rows.extend(exporter.interfaces.iter().map(|interface| {
            let mapping = [
                Value::from(&interface.interface),
                interface.name.as_ref().map_or(Value::Empty, Value::from),
                interface.link.as_ref().map_or(Value::Empty, Value::from),
            ];
            let bytes = [interface.in_bytes, interface.out_bytes].map(|bytes| Value::Bytes(bytes.cast_signed()));
            [
                &names[..],
                &mapping,
                &bytes,
                &[Value::Empty, Value::Empty, counted_from.clone()],
            ]
            .concat()
        }));
    }
    Sheet::new(
        "exporters",
        &[
            "tap",
            "exporter",
            "interface",
            "name",
            "link",
            "in",
            "out",
            "total",
            "quiet_for",
            "counted_from",
        ],
        rows,
    )
}

fn write_status(output: &mut impl Write, status: &ClusterStatus) -> io::Result<()> {
    let format_time = |time: &Option<String>| time.clone().unwrap_or_else(|| "none".to_owned());
    let nodes = status.nodes.iter().map(|node| {
        vec![
            (&node.name).into(),
            (&node.address).into(),
            node.zone.clone().unwrap_or_default().into(),
            node.state.into(),
            node.role.into(),
            Value::Count(node.partitions as i128),
            status
                .replication
                .disks
                .get(&node.name)
                .map(format_usage)
                .unwrap_or_default()
                .into(),
        ]
    });
    writeln!(
        output,
        "{}",
        Sheet::new(
            "nodes",
            &["node", "address", "zone", "state", "role", "partitions", "disk"],
            nodes
        )
        .to_text()
    )?;
    let taps = status.taps.iter().map(|tap| {
        let unchanged = tap
            .unchanged_seconds
            .map(|seconds| format!("{seconds} s"))
            .unwrap_or_default();
        vec![
            (&tap.name).into(),
            format_time(&tap.watermark).into(),
            unchanged.into(),
            match tap.extra_delay_seconds {
                0 => String::new(),
                seconds => format!("{seconds} s"),
            }
            .into(),
            tap.clock_offset_ms
                .map(|offset_ms| format!("{offset_ms:+} ms"))
                .unwrap_or_default()
                .into(),
            Value::Count(tap.standby_count as i128),
            tap.last_change.clone().unwrap_or_default().into(),
        ]
    });
    writeln!(
        output,
        "{}",
        Sheet::new(
            "taps",
            &[
                "tap",
                "watermark",
                "unchanged_for",
                "extra_delay",
                "clock_offset",
                "standbys",
                "last_change"
            ],
            taps
        )
        .to_text()
    )?;
    let exporters = build_exporter_sheet(status);
    if !exporters.rows.is_empty() {
        writeln!(output, "{}", exporters.to_text())?;
    }
    for tap in &status.taps {
        if let Some(description) = describe_source_quality(&tap.source_quality) {
            writeln!(output, "Input of tap {:?} so far: {description}", tap.name)?;
        }
    }
    writeln!(output, "Copies: {}", status.replication)?;
    if let Some(zones) = &status.zones {
        writeln!(output, "Zones: {zones}")?;
        if let Some(traffic) = zones.traffic {
            writeln!(output, "Between zones: {traffic}")?;
        }
    }
    writeln!(output, "Processed until: {}", format_time(&status.processed_until))?;
    writeln!(output, "Published until: {}", format_time(&status.published_until))?;
    writeln!(
        output,
        "Log retained from: {}",
        status.retained_from.as_deref().unwrap_or("the first record")
    )?;
    if let Some(store) = &status.replication.object_store {
        writeln!(output, "Object store: {store}")?;
    }
    if let Some(time) = &status.local_from {
        writeln!(output, "Log only in the object store until: {time}")?;
    }
    for period in &status.rules {
        writeln!(
            output,
            "Rules: {:.12}{}",
            period.digest,
            period
                .from
                .as_ref()
                .map(|from| format!(" from {from}"))
                .unwrap_or_default()
        )?;
    }
    if let Some(correction) = &status.correction {
        write!(
            output,
            "Correction ({}): {:.0}% done",
            correction.reason,
            correction.completed_fraction * 100.0
        )?;
        if let Some(remaining_ms) = correction.estimated_remaining_ms {
            write!(
                output,
                ", about {:#} left",
                jiff::SignedDuration::from_secs(remaining_ms.div_ceil(1000) as i64)
            )?;
        }
        writeln!(
            output,
            "{}",
            if correction.is_cancellable {
                "; `splitpath corrections cancel` undoes it"
            } else {
                ""
            }
        )?;
    }
    writeln!(output, "The next report waits for: {}", status.waiting_for)?;
    write!(output, "{}", format_problems(&status.find_problems()))
}
