//! A live tap that saves only while no other process of its name does.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::diagnostics::DiagnosticsReporter;
use crate::forwarded_input::forward_input;
use crate::loss_report::save_losses;
use crate::reader::get_source_position;
use crate::retry::retry_operation;
use crate::run::{CLOCK_REFRESH_INTERVAL, find_tap};
use crate::{FencedError, TapConfig, TapObserver, TapSummary, run_tap};
use anyhow::Result;
use splitpath_archive::fetch_exporters;
use splitpath_control::{ControlClient, ProcessRole};
use splitpath_record::{InputOverrunError, Source};
use splitpath_runtime::{Environment, WorkClass};
use splitpath_state::streams::StreamKind;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A live tap saves a batch every second. It is replaced after this time without one, if it is also silent.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a tap that still sends requests, such as one whose disk hangs.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// How long an overrun or restarted tap leaves the other process to take over.
const HANDOVER_DELAY: Duration = SILENCE_TIMEOUT.saturating_mul(2);

/// Like [`run_tap`], but first waits until no other live tap of that name is saving, and waits again whenever one takes
/// over. Each call of `create_source` returns a new reader of the same input. `stop_waiting` ends the wait, but no run.
pub async fn run_standby_tap(
    environment: Environment,
    client: ControlClient,
    config: TapConfig,
    create_source: impl Fn() -> Box<dyn Source>,
    observer: TapObserver,
    stop_waiting: CancellationToken,
) -> Result<TapSummary> {
    let role = ProcessRole::Standby {
        process_id: environment.host.generate_random(),
    };
    let mut reporter = DiagnosticsReporter::new(&client, &config.name, role, Default::default());
    loop {
        let wait = follow_active_tap(&environment, &client, &config, create_source(), &mut reporter);
        let result = stop_waiting.run_until_cancelled(wait).await;
        reporter.send_report(Default::default(), false).await;
        let Some(epoch) = result.transpose()? else {
            return Ok(TapSummary::default());
        };
        tracing::info!("no other process saves tap {:?}, so this one takes over", config.name);
        let config = TapConfig {
            is_standby: true,
            takeover_epoch: Some(epoch),
            ..config.clone()
        };
        match run_tap(
            environment.clone(),
            client.clone(),
            config,
            create_source(),
            observer.clone(),
        )
        .await
        {
            Err(error) if error.is::<FencedError>() => tracing::warn!("{error:#}; this process is a standby again"),
            Err(error) if error.is::<InputOverrunError>() => {
                tracing::warn!("{error:#}; this process stops saving, so that its standby takes over");
                stop_waiting.run_until_cancelled(sleep(HANDOVER_DELAY)).await;
            }
            result => return result,
        }
    }
}

/// Passes the active tap's positions to `source` until that tap stops saving. Returns the tap's next epoch at that
/// time.
async fn follow_active_tap(
    environment: &Environment,
    client: &ControlClient,
    config: &TapConfig,
    mut source: Box<dyn Source>,
    reporter: &mut DiagnosticsReporter<'_>,
) -> Result<u32> {
    let activity = format!("watch the active tap {:?}", config.name);
    // Only the time during which nodes report on the active tap counts, so an outage of the cluster causes no takeover.
    let mut last_progress = None;
    let mut unchanged_duration = Duration::ZERO;
    let started_at = Instant::now();
    let mut unsaved_losses = Vec::new();
    let (mut clock, mut clock_due_at) = (None, started_at);
    // The version of the link settings whose declarations `source` has.
    let mut links_version = 0;
    loop {
        let (state, tap) = retry_operation(&activity, None, || find_tap(client, &config.name)).await?;
        let next_epoch = state.streams.taps[&tap].next_epoch;
        let polled_at = Instant::now();
        let live_stream = state
            .streams
            .list_unsealed_streams(tap)
            .find(|(_, stream)| stream.kind == StreamKind::Live);
        let Some((stream, _)) = live_stream else {
            // This process may be the active tap after a restart. Only a standby has the input of that downtime.
            if last_progress.is_none() && next_epoch > 0 && started_at.elapsed() < HANDOVER_DELAY {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            return Ok(next_epoch);
        };
        let mut progress = last_progress.max(Some((stream, 0)));
        let timeout = match wait_for_writer(client, &state, stream).await {
            WriterStatus::Running(saved_prefix) => {
                progress = progress.max(Some((stream, saved_prefix.batch_count)));
                if config.watermark.is_bounded_by_clock
                    && polled_at >= clock_due_at
                    && let Ok(Ok(reading)) = tokio::time::timeout(POLL_INTERVAL, client.fetch_clock()).await
                {
                    (clock, clock_due_at) = (Some(reading), polled_at + CLOCK_REFRESH_INTERVAL);
                }
                if let Some(clock) = clock {
                    source.set_cluster_time(clock.get_time_ms());
                }
                let latest_version = if state.cluster_version < 5 {
                    0
                } else {
                    state.links.get_version()
                };
                if links_version != latest_version
                    && let Ok(Ok(exporters)) =
                        tokio::time::timeout(SILENCE_TIMEOUT, fetch_exporters(client, &config.name)).await
                {
                    if let Err(error) = source.set_exporters(exporters.into()) {
                        tracing::warn!("{error:#}");
                    }
                    links_version = latest_version;
                }
                if unsaved_losses.is_empty() && links_version == latest_version {
                    let follow_position = move || {
                        source
                            .follow_position(&get_source_position(&saved_prefix.source_position))
                            .map(|losses| (source, losses))
                    };
                    (source, unsaved_losses) = environment.run_blocking(WorkClass::Io, follow_position).await?;
                    let missed_input = source.take_missed_input();
                    if !missed_input.is_empty() {
                        forward_input(client, &state, stream, missed_input.into()).await;
                    }
                }
                if !unsaved_losses.is_empty() {
                    tracing::warn!(
                        "the active tap {:?} has not received some of this standby's input",
                        config.name
                    );
                    let report = save_losses(client, &config.name, unsaved_losses.clone());
                    match tokio::time::timeout(SILENCE_TIMEOUT, report)
                        .await
                        .unwrap_or_else(|elapsed| Err(elapsed.into()))
                    {
                        Ok(()) => unsaved_losses.clear(),
                        Err(error) => tracing::warn!("keeping that input until its intervals are marked: {error:#}"),
                    }
                }
                Some(STALL_TIMEOUT)
            }
            WriterStatus::Silent => Some(SILENCE_TIMEOUT),
            WriterStatus::Unknown => None,
        };
        if std::mem::replace(&mut last_progress, progress) == progress
            && let Some(timeout) = timeout
        {
            unchanged_duration += polled_at.elapsed().clamp(POLL_INTERVAL, SILENCE_TIMEOUT);
            if unchanged_duration >= timeout {
                return Ok(next_epoch);
            }
        } else {
            unchanged_duration = Duration::ZERO;
        }
        if reporter.is_due() {
            reporter.send_report(source.get_diagnostics(), true).await;
        }
        sleep_until(polled_at + POLL_INTERVAL).await;
    }
}
