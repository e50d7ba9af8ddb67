//! One run of a tap, from the seal of the previous stream to the seal of its own.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::cancellation::{CancellationGate, PreparedCancellation, find_prepared_cancellation};
use crate::checkpoint::CheckpointStore;
use crate::diagnostics::DiagnosticsReporter;
use crate::eligible::maintain_eligible_set;
use crate::lateness::{announce_late_batches, report_lost_late_records};
use crate::ledger::{ClusterLedgerStore, LedgerFollower, RequestSlot, describe_run_start};
use crate::placement::{Placement, collect_nodes, collect_zones};
use crate::reader::SourceReader;
use crate::reservation::ReservationHolder;
use crate::retry::retry_operation;
use crate::seal::{fence_and_seal, find_conflicting_stream, seal_previous_streams};
use crate::sender::{FencedError, Sender};
use crate::window::{Destination, SendWindow};
use crate::{TapConfig, TapEvent, TapObserver, TapSummary};
use anyhow::{Result, anyhow, bail, ensure};
use futures::FutureExt;
use splitpath_archive::fetch_exporters;
use splitpath_control::ClusterClock;
use splitpath_control::{ControlClient, ControlError, DIAGNOSTICS_INTERVAL, ProcessRole};
use splitpath_record::{JoinSettings, ResendCheck, RunStart, Source, StreamId, TapId};
use splitpath_runtime::Environment;
use splitpath_state::restores::ForgottenBatches;
use splitpath_state::streams::{COPY_COUNT, StreamKind, StreamsCommand};
use splitpath_state::{ClusterState, Command};
use splitpath_storage::protocol::SavedPrefix;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;

pub(crate) const CLOCK_REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const OPEN_DELAY_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const FENCE_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

struct OpenedStream {
    stream: StreamId,
    kind: StreamKind,
    has_live_tap: bool,
    resume_point: SavedPrefix,
    run_start: RunStart,
    forgotten_batches: Vec<(u32, ForgottenBatches)>,
    cancellation: Option<PreparedCancellation>,
    destinations: Vec<Destination>,
    cluster_version: u8,
    hash_seed: u64,
    eligible_version: u64,
    /// `None` if the cluster version does not allow the stream to be paused.
    writer_id: u64,
}

/// Saves the records of `source` that no earlier run of the tap has saved, and returns once all are saved.
///
/// If the source fails, the batches before the failure are still saved and sealed. If another process starts under
/// the same name, this run fails with [`FencedError`](crate::FencedError).
pub async fn run_tap(
    environment: Environment,
    client: ControlClient,
    config: TapConfig,
    mut source: Box<dyn Source>,
    observer: TapObserver,
) -> Result<TapSummary> {
    let client = client.for_tap(&config.name);
    let clock = if config.watermark.is_bounded_by_clock {
        Some(fetch_clock(&client, &config).await?)
    } else {
        None
    };
    let (clock, clock_receiver) = watch::channel(clock);
    wait_for_open_delay(&client, &config).await?;
    let (pipe_spool, resend_check) = (source.get_pipe_spool(), source.create_resend_check());
    let OpenedStream {
        stream,
        kind,
        has_live_tap,
        resume_point,
        run_start,
        forgotten_batches,
        cancellation,
        destinations,
        cluster_version,
        hash_seed,
        eligible_version,
        writer_id,
    } = retry_startup(&config, || open_stream(&client, &config, resend_check.as_ref())).await??;
    if let Some(spool) = pipe_spool.filter(|_| cluster_version >= 5) {
        let command = StreamsCommand::SetPipeSpool { stream, spool };
        retry_startup(&config, || async {
            Ok(client.propose(Command::Streams(command.clone())).await?)
        })
        .await?;
    }
    observer(TapEvent::StreamOpened {
        stream,
        resume_point: &resume_point,
    });

    let links_version = config.links_version.subscribe();
    let exporters = match cluster_version {
        ..5 => <_>::default(),
        _ => retry_startup(&config, || fetch_exporters(&client, &config.name)).await?,
    };
    if destinations.iter().any(|destination| destination.zone.is_some()) {
        source.limit_batch_interval(config.cross_zone_batch_interval);
    }
    source.set_exporters(Arc::new(exporters))?;
    report_lost_late_records(&client, stream, forgotten_batches, &mut *source).await?;
    let (saved_prefix, prefix_receiver) = watch::channel(resume_point.clone());
    let requests = RequestSlot::default();
    let follower = Arc::new(LedgerFollower::default());
    let gate = CancellationGate::new(cancellation, source.has_spool());
    let follow_ledger = follower.follow_ledger(
        &client,
        stream.tap,
        run_start.status.clone(),
        prefix_receiver.clone(),
        &gate,
    );
    let reservations = Arc::new(ReservationHolder::default());
    source.attach_ledger(Arc::new(ClusterLedgerStore {
        client: client.clone(),
        stream,
        run_start: run_start.clone(),
        preferred_nodes: destinations.iter().map(|destination| destination.node).collect(),
        saved_prefix: prefix_receiver.clone(),
        requests: requests.clone(),
        locked: Arc::default(),
        checked_version: Arc::default(),
        cluster_version: Arc::default(),
        live_prefix: Arc::default(),
        follower: follower.clone(),
        reservations: reservations.clone(),
    }));
    let mut reader = SourceReader::new(
        environment.clone(),
        source,
        requests,
        has_live_tap,
        prefix_receiver,
        clock_receiver,
    );
    reader.set_hash_seed(hash_seed);
    let follow_version = reader.follow_cluster_version(&client, stream.tap, &run_start, cluster_version);
    let follow_exporters = reader.follow_exporters(&client, &config, links_version);
    let follow_retention = reader.follow_retention(&client, &config);
    let follow_forwarded_input = reader.follow_forwarded_input(&client, &config, stream);
    let read_diagnostics = reader.create_diagnostics_reader();
    let mut reporter = DiagnosticsReporter::new(
        &client,
        &config.name,
        ProcessRole::Writer(kind),
        resume_point.cumulative_quality,
    );
    let mut window = SendWindow::new(stream, resume_point.clone());
    window.set_destinations(&destinations, Instant::now());
    let sender = Sender {
        environment,
        stream,
        window: window.into(),
        destinations_changed: Notify::new(),
        node_suspected: Notify::new(),
        saved_prefix,
        observer,
        poll_timer: config.poll_timer.clone(),
    };

    let (batch_sender, batch_receiver) = mpsc::channel(1);
    let (announced_sender, announced_receiver) = mpsc::channel(1);
    let announcements = announce_late_batches(
        &client,
        stream,
        kind,
        pipe_spool.is_some(),
        resume_point,
        batch_receiver,
        announced_sender,
    );
    let checkpoints = CheckpointStore::new(&client, stream);
    let transfer = futures::future::try_join(
        futures::future::join(
            reader.read_batches(&config, batch_sender, &gate, checkpoints),
            announcements,
        )
        .map(|(result, ())| Ok(result)),
        sender.send_batches(announced_receiver),
    );
    let maintenance = maintain_eligible_set(&client, &sender, eligible_version, &config);
    let report_periodically = async {
        let mut acknowledged_id = gate.acknowledged_id.subscribe();
        loop {
            tokio::select! {
                biased;
                _ = acknowledged_id.changed() => {}
                () = config.poll_timer.wait_for_period(DIAGNOSTICS_INTERVAL) => {}
            }
            reporter.update_losses(sender.saved_prefix.borrow().cumulative_quality);
            let mut diagnostics = read_diagnostics().await;
            diagnostics.last_pause = Some((stream.epoch, *acknowledged_id.borrow()));
            reporter.send_report(diagnostics, true).await;
        }
    };
    let background_work = futures::future::join5(
        refresh_clock(&client, clock),
        report_periodically,
        async {
            follow_version.await;
            follow_exporters.await
        },
        futures::future::join(follow_retention, follow_ledger),
        reservations.follow_requests(&client, stream.tap),
    );
    let result = tokio::select! {
        biased;
        result = transfer => result,
        Err(error) = maintenance => Err(error),
        (_, never, ..) = background_work => never,
        never = follow_forwarded_input, if config.is_live => match never {},
    };
    // The replacement of a process that then waits as the standby is a failover, and no conflict.
    if !config.is_standby && result.as_ref().is_err_and(|error| error.is::<FencedError>()) {
        // The report only raises an alarm, so it does not delay the exit for long.
        _ = tokio::time::timeout(FENCE_REPORT_TIMEOUT, report_fence(&client, stream)).await;
    }
    let (read_result, summary) = result?;

    let saved_prefix = sender.window.lock().saved_prefix().clone();
    let command = StreamsCommand::Pause {
        stream,
        writer_id,
        saved_prefix,
    };
    retry_operation("end the stream", None, || {
        client.propose(Command::Streams(command.clone()))
    })
    .await?;
    reporter.update_losses(sender.saved_prefix.borrow().cumulative_quality);
    reporter.send_report(read_diagnostics().await, false).await;
    read_result.map(|()| summary)
}

async fn report_fence(client: &ControlClient, stream: StreamId) -> Result<(), ControlError> {
    // No process has replaced a tap that will resume, or one that a restored backup lacks.
    let state = client.fetch_state().await?;
    if (state.streams.taps.get(&stream.tap)).is_none_or(|tap| tap.interrupted_epoch == Some(stream.epoch)) {
        return Ok(());
    }
    let time_ms = client.fetch_clock().await?.get_time_ms();
    client
        .propose(Command::Streams(StreamsCommand::ReportFence { stream, time_ms }))
        .await
}

/// Saving never waits for this: after a failure, the monotonic clock advances the previous reading.
async fn refresh_clock(client: &ControlClient, clock: watch::Sender<Option<ClusterClock>>) {
    while clock.borrow().is_some() {
        tokio::time::sleep(CLOCK_REFRESH_INTERVAL).await;
        if let Ok(reading) = client.fetch_clock().await {
            clock.send_replace(Some(reading));
        }
    }
}

/// Reads the cluster's clock. Retries and fails like the start of [`run_tap`].
pub async fn fetch_clock(client: &ControlClient, config: &TapConfig) -> Result<ClusterClock> {
    retry_startup(config, || async {
        find_tap(client, &config.name).await?;
        Ok(client.fetch_clock().await?)
    })
    .await
}

/// Returns the cluster's join settings, which a source may need. Retries and fails like the start of [`run_tap`].
pub async fn fetch_join_settings(client: &ControlClient, config: &TapConfig) -> Result<JoinSettings> {
    Ok(retry_startup(config, || find_tap(client, &config.name))
        .await?
        .0
        .settings
        .join)
}

pub(crate) async fn retry_startup<T, F: Future<Output = Result<T>>>(
    config: &TapConfig,
    operation: impl FnMut() -> F,
) -> Result<T> {
    retry_operation(
        &format!("start tap {:?}", config.name),
        config.startup_timeout,
        operation,
    )
    .await
}

pub(crate) async fn find_tap(client: &ControlClient, name: &str) -> Result<(Arc<ClusterState>, TapId)> {
    let state = client.for_tap(name).fetch_state().await.map_err(|error| match error {
        ControlError::Unavailable(_) => anyhow!("fewer than two nodes, or no majority of the voters, respond: {error}"),
        _ => error.into(),
    })?;
    let tap = state.streams.require_tap(name).map_err(ControlError::from)?;
    Ok((state, tap))
}

/// Waits while the cluster delays the starts of this tap, because its interrupted runs fill the control state.
async fn wait_for_open_delay(client: &ControlClient, config: &TapConfig) -> Result<()> {
    let started_at = Instant::now();
    loop {
        let (state, _) = retry_startup(config, || find_tap(client, &config.name)).await?;
        let remaining = Duration::from_millis(state.streams.open_delay_ms).saturating_sub(started_at.elapsed());
        if remaining.is_zero() {
            return Ok(());
        }
        tracing::warn!(
            "tap {:?} was interrupted too often within retention, so it starts saving in {} s",
            config.name,
            remaining.as_secs()
        );
        tokio::time::sleep(remaining.min(OPEN_DELAY_CHECK_INTERVAL)).await;
    }
}

/// The inner error says that another process has completed the takeover first.
async fn open_stream(
    client: &ControlClient,
    config: &TapConfig,
    resend_check: Option<&ResendCheck>,
) -> Result<Result<OpenedStream, FencedError>> {
    let (mut state, tap) = find_tap(client, &config.name).await?;
    let had_live_stream = (state.streams.list_unsealed_streams(tap)).any(|(_, stream)| stream.kind == StreamKind::Live);
    let live_prefix = loop {
        break match state.streams.find_unsealed_stream(tap) {
            Some((id, stream)) if stream.kind == StreamKind::Live && !config.is_live => {
                match wait_for_writer(client, &state, id).await {
                    // The nodes know no position of a stream before its first saved batch.
                    WriterStatus::Running(saved_prefix) if saved_prefix.batch_count == 0 => {
                        state = find_tap(client, &config.name).await?.0;
                        continue;
                    }
                    WriterStatus::Running(saved_prefix) => Some(saved_prefix),
                    WriterStatus::Silent => None,
                    WriterStatus::Unknown => bail!("no node of stream {id} tells whether its live tap is running"),
                }
            }
            _ => None,
        };
    };
    let kind = match live_prefix {
        Some(_) => StreamKind::Supplement,
        None if config.is_live => StreamKind::Live,
        None => StreamKind::Finite,
    };
    if let Some(epoch) = config.takeover_epoch {
        while let Some(stream) = find_conflicting_stream(&state, tap, kind) {
            if stream.epoch >= epoch {
                return Ok(Err(FencedError(stream)));
            }
            state = fence_and_seal(client, state, stream, false, resend_check).await?;
        }
    }
    let state = seal_previous_streams(client, state, tap, kind, !config.is_live, resend_check).await?;
    let placement = Placement {
        tap,
        home_node: config.home_node.as_deref(),
        ..Placement::default()
    };
    let destinations = placement.choose_destinations(&state.membership);
    ensure!(
        destinations.len() >= COPY_COUNT,
        "saving needs two nodes, and the cluster has fewer than two nodes ({})",
        destinations.len()
    );
    let registration = &state.streams.taps[&tap];
    let writer_id = client.environment().host.generate_random();
    let eligible = collect_nodes(&destinations);
    let zones = collect_zones(&destinations);
    let paused = state
        .streams
        .find_paused_stream(tap)
        .filter(|(_, paused)| paused.kind == kind);
    let stream = paused.map_or(
        StreamId {
            tap,
            epoch: registration.next_epoch,
        },
        |(stream, _)| stream,
    );
    let command = match paused {
        Some((_, paused)) => StreamsCommand::Continue {
            stream,
            previous_writer_id: paused.writer_id,
            writer_id,
            eligible,
            zones,
        },
        None => StreamsCommand::Open {
            stream,
            kind,
            writer_id,
            eligible,
            zones,
        },
    };
    client.propose(Command::Streams(command)).await?;
    let first_link = (state.streams.taps.iter()).find(|(_, tap)| Some(&tap.name) == config.first_link_name.as_ref());
    if let Some((&first_link, _)) = first_link
        && registration.first_link != Some(first_link)
        && state.cluster_version >= 5
    {
        client
            .propose(Command::Streams(StreamsCommand::SetFirstLink { stream, first_link }))
            .await?;
    }
    let has_live_tap = !config.is_live && (had_live_stream || registration.interrupted_epoch.is_some());
    if has_live_tap && kind == StreamKind::Finite && config.watermark.until_ms.is_none() {
        tracing::info!(
            "the live tap {:?} is silent and may have unsaved input, so only --until advances the watermark",
            config.name
        );
    }
    let paused_prefix = paused.map(|(_, paused)| paused.saved_prefix.clone());
    let resume_point = match &live_prefix {
        Some(prefix) => SavedPrefix {
            watermark_ms: prefix.watermark_ms,
            source_position: Default::default(),
            ..paused_prefix.unwrap_or_default()
        },
        None => paused_prefix.unwrap_or_else(|| registration.get_resume_point()),
    };
    let tap_position = live_prefix.as_deref().unwrap_or(&resume_point).source_position.clone();
    Ok(Ok(OpenedStream {
        stream,
        kind,
        has_live_tap,
        resume_point,
        cancellation: find_prepared_cancellation(&state, stream.tap),
        forgotten_batches: state.restores.list_forgotten_batches(tap),
        run_start: describe_run_start(&state, stream, kind, tap_position),
        destinations,
        cluster_version: state.cluster_version,
        hash_seed: state.settings.hash_seed,
        eligible_version: paused.map_or(0, |(_, paused)| paused.get_next_writer_version()),
        writer_id,
    }))
}
