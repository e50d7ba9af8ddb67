//! Sends one tap's share of a workload, and measures its saves and the publication that follows.

use crate::generated::send_generated_records;
use crate::live::send_through_live_tap;
use crate::sent_load::SentLoad;
use crate::workload::{BenchInput, BenchWorkload};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_deployment::arguments::{SaveReport, SenderArguments};
use splitpath_deployment::config::{read_config, write_text};
use splitpath_record::JoinSettings;
use splitpath_record::time::{HOUR_MS, align_down};
use std::path::PathBuf;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::sleep;

/// The cost of a status grows with the number of taps.
const POLL_INTERVAL_PER_TAP: Duration = Duration::from_millis(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    sender: SenderArguments,
    /// The workload.toml from `bench prepare`
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Receives this tap's measurements, for `bench summarize`
    #[arg(long, value_name = "FILE")]
    result: PathBuf,
    /// Play the trace in real time, starting at this wall time [default: as fast as the nodes save]
    #[arg(long, value_name = "TIME", value_parser = splitpath_source::parse_time)]
    real_time_from: Option<u64>,
}

/// Wall times are Unix times on the tap's own machine.
#[derive(Serialize, Deserialize)]
pub struct TapResult {
    pub started_at_ms: u64,
    /// When the first hour ended, if a run in real time crossed its end.
    pub hour_ended_at_ms: Option<u64>,
    /// When this tap's watermark that closes the first hour was saved.
    pub closed_at_ms: u64,
    /// Only the first tap has them.
    pub publications: Option<PublicationTimes>,
    pub has_late_records: bool,
    pub saves: Vec<SaveReport>,
    pub load: SentLoad,
}

/// When the first and the last hour were published.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PublicationTimes {
    pub first_at_ms: u64,
    pub last_at_ms: u64,
}

pub async fn send_load(arguments: Arguments) -> Result<()> {
    let Arguments {
        sender,
        workload,
        result: result_path,
        real_time_from,
    } = arguments;
    let workload: BenchWorkload = read_config(&workload)?;
    let client = sender.cluster.connect()?;
    let (trace, tap_index) = workload.find_tap(&sender.name)?;
    let host = &client.environment().host;
    let started_at_ms = real_time_from.unwrap_or(host.get_wall_time_ms());
    let (save_sender, mut saves) = watch::channel(Vec::new());
    let send = async {
        if workload.input == BenchInput::Generator {
            return send_generated_records(&client, &workload, &sender, real_time_from, save_sender).await;
        }
        let start_ms = real_time_from.context("a live input needs --real-time-from")?;
        send_through_live_tap(
            &workload,
            &sender,
            &result_path.with_extension("spool"),
            start_ms,
            save_sender,
        )
        .await
    };
    let hour_end_ms = align_down(trace.settings().start_ms, HOUR_MS) + HOUR_MS;
    let closes_hour = |save: &SaveReport| save.watermark_ms >= hour_end_ms + JoinSettings::default().join_window_ms;
    let poll_interval =
        (POLL_INTERVAL_PER_TAP * trace.tap_names().len() as u32).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
    let observe_publications = async {
        // One tap observes for all, so that the benchmark itself does not load the leader.
        if tap_index > 0 {
            return Ok(None);
        }
        drop(saves.wait_for(|saves| saves.last().is_some_and(closes_hour)).await);
        wait_for_publication(&client, hour_end_ms, poll_interval).await;
        let first_at_ms = host.get_wall_time_ms();
        wait_for_publication(
            &client,
            align_down(trace.get_final_watermark_ms(), HOUR_MS),
            poll_interval,
        )
        .await;
        Ok(Some(PublicationTimes {
            first_at_ms,
            last_at_ms: host.get_wall_time_ms(),
        }))
    };
    let (load, publications) = tokio::try_join!(send, observe_publications)?;
    let saves = saves.borrow().clone();
    let hour_length_ms = hour_end_ms - trace.settings().start_ms;
    let result = TapResult {
        started_at_ms,
        hour_ended_at_ms: real_time_from
            .filter(|_| hour_length_ms < trace.settings().duration_ms)
            .map(|start_ms| start_ms + hour_length_ms / u64::from(workload.get_speed())),
        closed_at_ms: saves
            .iter()
            .find(|save| closes_hour(save))
            .map_or(0, |save| save.saved_at_ms),
        publications,
        has_late_records: workload.has_late_records(),
        saves,
        load,
    };
    write_text(&result_path, &serde_json::to_string(&result)?)
}

async fn wait_for_publication(client: &ControlClient, end_ms: u64, poll_interval: Duration) {
    while !splitpath_engine::fetch_status(client)
        .await
        .is_ok_and(|status| status.published_until_ms >= end_ms)
    {
        sleep(poll_interval).await;
    }
}
