//! One tap of a benchmark as an ordinary `splitpath tap` process, to which this process exports.

use crate::export::export_workload;
use crate::sent_load::{SaveSender, SentLoad};
use crate::workload::{BenchInput, BenchWorkload};
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use splitpath_deployment::arguments::SenderArguments;
use splitpath_deployment::local::{Lifetime, build_command};
use splitpath_deployment::usage::{ResourceUsage, read_child_cpu_seconds, read_peak_resident_bytes};
use splitpath_generator::{CLIENT_PREFIXES, ExporterStyle, LINK_INTERFACE, TraceExporter};
use splitpath_netflow::testing::INSPECTED_MAPPING;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

/// The time that a tap gets to read the last messages from its socket.
const DRAIN_DELAY: Duration = Duration::from_millis(500);

/// Exports in real time from the wall time `start_ms` on, and then closes the last hour.
pub async fn send_through_live_tap(
    workload: &BenchWorkload,
    sender: &SenderArguments,
    spool_directory: &std::path::Path,
    start_ms: u64,
    saves: SaveSender,
) -> Result<SentLoad> {
    let (trace, _) = workload.find_tap(&sender.name)?;
    // The tap logs its listening address at the level `info`.
    let log_filter = format!(
        "{},splitpath=info",
        std::env::var("SPLITPATH_LOG").unwrap_or("off".into())
    );
    let spawn_tap = |options: &[String]| {
        let mut command = build_command(Lifetime::Attached)?;
        command
            .args(["tap", "--report-saves", "--allow-future", "--log", &log_filter])
            .args(sender.list_options());
        command.arg("--spool-dir").arg(spool_directory).args(options);
        command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .context("cannot start a tap process")
    };
    // The tap's watermark follows its clock, so this delay makes it follow the trace.
    let trace_age_ms = start_ms
        .checked_sub(trace.settings().start_ms)
        .context("--start must be in the past")?;
    let protocol = if workload.input == BenchInput::IpfixTcp {
        "tcp"
    } else {
        "udp"
    };
    let mut options = vec![
        format!("--listen-{protocol}=127.0.0.1:0"),
        format!(
            "--max-delay={}ms",
            trace_age_ms + TraceExporter::get_max_delay_ms(&trace)
        ),
    ];
    if trace.settings().exporter_style.is_some_and(ExporterStyle::is_router) {
        options.push(format!("--interface={LINK_INTERFACE}"));
    } else {
        options.push(format!("--field={INSPECTED_MAPPING}"));
        options.extend(CLIENT_PREFIXES.map(|prefix| format!("--subscriber-prefix={prefix}")));
    }
    let mut tap = spawn_tap(&options)?;
    let process_id = tap
        .id()
        .and_then(|id| Pid::from_raw(id as i32))
        .context("the tap has ended")?;
    let (address_sender, mut addresses) = tokio::sync::mpsc::channel(1);
    let export = async {
        let address = addresses.recv().await.context("the tap opened no socket")?;
        let workload = workload.clone();
        let name = sender.name.clone();
        let truth =
            tokio::task::spawn_blocking(move || export_workload(&workload, &name, &[address], start_ms)).await??;
        tokio::time::sleep(DRAIN_DELAY).await;
        let peak_resident_bytes = read_peak_resident_bytes(process_id)?;
        kill_process(process_id, Signal::TERM)?;
        anyhow::Ok((truth, peak_resident_bytes))
    };
    let ((truth, peak_resident_bytes), ()) = tokio::try_join!(
        export,
        follow_tap(&mut tap, &saves, |address| _ = address_sender.try_send(address))
    )?;
    follow_tap(
        &mut spawn_tap(&[format!("--until={}", trace.get_final_watermark_ms())])?,
        &saves,
        drop,
    )
    .await?;
    let usage = ResourceUsage {
        cpu_seconds: read_child_cpu_seconds()?,
        peak_resident_bytes,
    };
    Ok(SentLoad {
        usage,
        generator_cpu_seconds: 0.0,
        truth,
    })
}

/// Passes on the saves, the warnings and the listening address of `tap` until it ends.
async fn follow_tap(tap: &mut Child, saves: &SaveSender, accept_address: impl Fn(SocketAddr)) -> Result<()> {
    let mut output = BufReader::new(tap.stdout.take().context("the tap has no output pipe")?).lines();
    let mut log = BufReader::new(tap.stderr.take().context("the tap has no error pipe")?).lines();
    let forward_saves = async {
        while let Some(line) = output.next_line().await? {
            let save = serde_json::from_str(&line)?;
            saves.send_modify(|saves| saves.push(save));
        }
        anyhow::Ok(())
    };
    let forward_log = async {
        while let Some(line) = log.next_line().await? {
            let address = line.split_once(" on UDP ").or(line.split_once(" on TCP "));
            match address.and_then(|(_, rest)| rest.split(' ').next()?.parse().ok()) {
                Some(address) => accept_address(address),
                None if line.contains(" INFO ") => {}
                None => eprintln!("{line}"),
            }
        }
        Ok(())
    };
    tokio::try_join!(forward_saves, forward_log)?;
    let status = tap.wait().await?;
    ensure!(status.success(), "the tap failed ({status})");
    Ok(())
}
