//! The clients of the cluster under test: a tap and a report reader that record what they send and receive.

use crate::history_file::{HistoryEntry, HistoryWriter, get_time_ms};
use crate::workload::FaultWorkload;
use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use splitpath_archive::{HourQuery, VersionSelection, fetch_reports};
use splitpath_control::ControlClient;
use splitpath_history::Event;
use splitpath_report::HourReport;
use splitpath_state::ClusterState;
use splitpath_tap::{TapConfig, TapEvent, run_tap};
use std::cell::RefCell;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{interval, sleep, timeout};

const READ_INTERVAL: Duration = Duration::from_millis(200);
const READ_TIMEOUT: Duration = Duration::from_secs(15);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// Exceeds the time between a tap's final watermark and its first late record after a restart.
const QUIET_POLL_COUNT: u32 = 8;

/// Sends the workload's records of the tap `name`, from where that tap stopped.
pub async fn record_tap(
    client: ControlClient,
    workload: &FaultWorkload,
    name: String,
    home_node: Option<String>,
    path: &Path,
) -> Result<()> {
    let trace = workload.create_trace()?;
    let history = HistoryWriter::open(path)?;
    let tap_index = trace.tap_names().iter().position(|other| *other == name);
    let tap_index = tap_index.with_context(|| format!("tap {name:?} is not one of {:?}", trace.tap_names()))?;
    let rate = trace.estimate_record_rate(tap_index) * workload.get_speed();
    let records_per_second = NonZeroU64::new(rate.ceil() as u64);
    let config = TapConfig {
        home_node,
        records_per_second,
        startup_timeout: None,
        ..TapConfig::new(&name)
    };
    let observer = Arc::new(move |event: TapEvent| {
        history.write_entry(HistoryEntry::Event(Event::from_tap_event(&name, event)));
        if let TapEvent::BatchSaved { latency, .. } = event {
            history.write_entry(HistoryEntry::SaveLatency {
                microseconds: latency.as_micros() as u64,
            });
        }
    });
    run_tap(
        client.environment().clone(),
        client,
        config,
        workload.create_source(&trace, tap_index),
        observer,
    )
    .await?;
    Ok(())
}

/// Reads all versions of all hours from one node after another, until the cluster has published the whole workload.
pub async fn record_reports(client: &ControlClient, workload: &FaultWorkload, path: &Path) -> Result<()> {
    let final_watermark_ms = workload.create_trace()?.get_final_watermark_ms();
    let (state, longest_result) = Default::default();
    let reader = ReportReader {
        client,
        history: HistoryWriter::open(path)?,
        state,
        longest_result,
    };
    tokio::select! {
        () = reader.read_continuously() => {}
        () = reader.wait_for_completion(final_watermark_ms) => {}
    }
    reader.read_reports(client).await
}

struct ReportReader<'a> {
    client: &'a ControlClient,
    history: HistoryWriter,
    state: RefCell<Arc<ClusterState>>,
    longest_result: RefCell<Vec<HourReport>>,
}

impl ReportReader<'_> {
    /// Also asks the nodes that are down: one that is only cut off must not answer with old reports.
    async fn read_continuously(&self) {
        let mut reads = FuturesUnordered::new();
        let mut ticks = interval(READ_INTERVAL);
        let mut read_count = 0;
        loop {
            tokio::select! {
                Some(_) = reads.next() => continue,
                _ = ticks.tick() => read_count += 1,
            }
            let members = &self.state.borrow().membership.members;
            if let Some(member) = members.values().nth(read_count % members.len().max(1)) {
                let client = ControlClient::new(self.client.environment().clone(), vec![member.address.clone()]);
                reads.push(async move { timeout(READ_TIMEOUT, self.read_reports(&client)).await });
            }
        }
    }

    /// Records the result unless it equals the longest one so far, which cannot contradict a promise a second time.
    async fn read_reports(&self, client: &ControlClient) -> Result<()> {
        let requested_at_ms = get_time_ms();
        let reports = fetch_reports(
            client,
            HourQuery {
                versions: VersionSelection::All,
                ..<_>::default()
            },
        )
        .await?;
        let mut longest_result = self.longest_result.borrow_mut();
        if reports != *longest_result {
            if reports.len() > longest_result.len() {
                longest_result.clone_from(&reports);
            }
            self.history.write_entry(HistoryEntry::Event(Event::ReportsRead {
                requested_at_ms,
                reports,
            }));
        }
        Ok(())
    }

    async fn wait_for_completion(&self, final_watermark_ms: u64) {
        let mut quiet_count = 0;
        while quiet_count < QUIET_POLL_COUNT {
            let is_complete = self.poll_cluster(final_watermark_ms).await.unwrap_or_else(|error| {
                tracing::warn!("{error:#}");
                false
            });
            quiet_count = if is_complete { quiet_count + 1 } else { 0 };
            sleep(STATUS_INTERVAL).await;
        }
    }

    /// Returns whether all taps have ended at the final watermark, and all that they saved is published.
    async fn poll_cluster(&self, final_watermark_ms: u64) -> Result<bool> {
        let state = self.client.fetch_state().await?;
        let total_count = state.membership.moved_partition_count;
        let previous_state = self.state.replace(state.clone());
        if previous_state.membership.moved_partition_count != total_count {
            self.history.write_entry(HistoryEntry::MovedPartitions { total_count });
        }
        let floor_ms = state.processing.live.get_floor().0;
        if floor_ms > previous_state.processing.live.get_floor().0 {
            self.history.write_entry(HistoryEntry::FloorAdvanced { floor_ms });
        }
        let have_taps_ended = state.streams.taps.iter().all(|(&id, tap)| {
            tap.last_seal.watermark_ms >= final_watermark_ms && state.streams.find_unsealed_stream(id).is_none()
        });
        Ok(have_taps_ended && splitpath_engine::fetch_status(self.client).await?.is_caught_up)
    }
}
