//! The process of a live tap: runs all its links, and stops without leaving its sockets unread for long.

use crate::arguments::LiveInput;
use crate::stored_links::LinkAssignment;
use anyhow::{Context, Result};
use futures::channel::mpsc::UnboundedReceiver;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use splitpath_control::ControlClient;
use splitpath_netflow::LinkOptions;
use splitpath_record::Source;
use splitpath_source::{SharedPositionSource, SourceKind};
use splitpath_tap::{FencedError, TapConfig, TapEvent, TapObserver, TapSummary, run_resuming_tap, run_standby_tap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

/// How long a tap that is told to stop waits for the cluster.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
/// The same once its UDP sockets are closed. Datagrams are lost until the next process can start.
const CLOSED_SOCKET_TIMEOUT: Duration = Duration::from_secs(3);
/// A live tap saves a batch every second, so the cluster is unavailable if the latest one is older than this.
const MAX_SAVE_INTERVAL: Duration = Duration::from_millis(1500);

/// How long a stored link that another process has fenced waits before it continues. If that process replaces this one,
/// it has fenced the first link too by then, which ends this process.
const FENCED_LINK_DELAY: Duration = Duration::from_secs(10);

/// One link of a tap process.
pub struct TapLink {
    pub config: TapConfig,
    pub options: LinkOptions,
}

/// Each link's name with its summary.
pub type LinkSummaries = Vec<(String, TapSummary)>;

/// Returns the links of `options`, first the one that has the tap's name.
pub fn list_links(config: &TapConfig, options: &LinkOptions) -> Vec<TapLink> {
    let links = options.split_by_link();
    let first_link_name = (links.len() > 1).then(|| config.name.clone());
    let create_link = |options: LinkOptions| {
        let name = options.extra_link_name().unwrap_or(&config.name).to_owned();
        // A shared timer would wake every link at each save of any link.
        let poll_timer = (options.extra_link_name()).map_or(config.poll_timer.clone(), |_| <_>::default());
        TapLink {
            config: TapConfig {
                name,
                poll_timer,
                first_link_name: first_link_name.clone(),
                ..config.clone()
            },
            options,
        }
    };
    links.into_iter().map(create_link).collect()
}

/// Runs `links`, and each of `added_links` with its own client, until the input ends or `termination` completes, however
/// long the cluster is unreachable. Returns `None` if input remains unsaved.
pub async fn run_live_tap(
    client: &ControlClient,
    links: Vec<TapLink>,
    mut added_links: UnboundedReceiver<(ControlClient, TapLink)>,
    assignment: watch::Receiver<LinkAssignment>,
    mut input: LiveInput,
    save_observer: TapObserver,
    termination: impl Future<Output = ()>,
) -> Result<Option<LinkSummaries>> {
    let (intake, loses_datagrams) = match &input {
        LiveInput::Spool {
            source,
            has_udp_socket,
            is_standby,
            ..
        } => (Some(source.get_intake_handle()), *has_udp_socket && !is_standby),
        LiveInput::Directory(_) => (None, false),
    };
    let (saved_sender, mut saved_at) = watch::channel(None);
    let stop_waiting = CancellationToken::new();
    let observer: TapObserver = Arc::new(move |event| {
        save_observer(event);
        if matches!(event, TapEvent::StreamOpened { .. } | TapEvent::BatchSaved { .. }) {
            saved_sender.send_replace(Some(Instant::now()));
        }
    });
    let mut start_link = |client: &ControlClient, link: &TapLink| {
        let (run, name) = (
            create_link_run(client, link, &mut input, &observer, &stop_waiting, assignment.clone()),
            link.config.name.clone(),
        );
        async move {
            run.await
                .with_context(|| format!("tap {name:?}"))
                .map(|summary| (name, summary))
        }
    };
    let mut runs = pin!(async {
        let mut runs = FuturesUnordered::from_iter(links.iter().map(|link| start_link(client, link)));
        let mut summaries = Vec::new();
        loop {
            tokio::select! {
                biased;
                Some((client, link)) = added_links.next() => runs.push(start_link(&client, &link)),
                summary = runs.next() => match summary {
                    Some(summary) => summaries.push(summary?),
                    None => return Ok(summaries),
                },
            }
        }
    });
    let stop_input = async || {
        stop_waiting.cancel();
        let Some(intake) = intake.clone() else {
            links.iter().for_each(|link| link.config.shutdown.cancel());
            return Ok(());
        };
        tokio::task::spawn_blocking(move || intake.stop_intake()).await?
    };
    let shutdown = async {
        termination.await;
        let mut remaining_time = SHUTDOWN_TIMEOUT;
        if loses_datagrams {
            // The tap goes on receiving while it waits for the cluster.
            let is_recent =
                |saved_at: &Option<Instant>| saved_at.is_some_and(|time| time.elapsed() < MAX_SAVE_INTERVAL);
            let is_saving = timeout(SHUTDOWN_TIMEOUT, saved_at.wait_for(is_recent)).await.is_ok();
            remaining_time = if is_saving {
                CLOSED_SOCKET_TIMEOUT
            } else {
                Duration::ZERO
            };
        }
        if stop_input().await.is_ok() {
            tokio::time::sleep(remaining_time).await;
        }
    };
    let result = tokio::select! {
        result = &mut runs => result.map(Some),
        () = shutdown => Ok(None),
    };
    stop_input().await?;
    result
}

/// The sources of a directory are in the order of its links, and each call takes the next one.
fn create_link_run(
    client: &ControlClient,
    link: &TapLink,
    input: &mut LiveInput,
    observer: &TapObserver,
    stop_waiting: &CancellationToken,
    assignment: watch::Receiver<LinkAssignment>,
) -> BoxFuture<'static, Result<TapSummary>> {
    let config = TapConfig {
        startup_timeout: None,
        ..link.config.clone()
    };
    let is_standby = matches!(input, LiveInput::Spool { is_standby: true, .. });
    let is_extra_spool_link = link.options.extra_link_name().is_some() && matches!(input, LiveInput::Spool { .. });
    let create_source: Box<dyn Fn() -> Box<dyn Source> + Send> = match input {
        LiveInput::Directory(sources) => {
            let source = sources.remove(0);
            Box::new(move || {
                Box::new(
                    SharedPositionSource::new(SourceKind::Directory, source.create_reader())
                        .with_unread_spool(Some(source.get_spool_directory().to_owned())),
                )
            })
        }
        LiveInput::Spool { source, has_stdin, .. } => {
            let (source, options, has_stdin) = (source.clone(), link.options.clone(), *has_stdin);
            Box::new(move || {
                Box::new(
                    SharedPositionSource::new(SourceKind::Spool, source.create_link_source(options.clone()))
                        .with_repeatable_input(has_stdin),
                )
            })
        }
    };
    let (client, observer, stop_waiting) = (client.clone(), observer.clone(), stop_waiting.clone());
    let (name, create_source) = (config.name.clone(), Arc::new(parking_lot::Mutex::new(create_source)));
    let waiting_end = if is_standby {
        stop_waiting.clone()
    } else {
        CancellationToken::new()
    };
    let start_run = move || {
        let (environment, client, config, observer) = (
            client.environment().clone(),
            client.clone(),
            config.clone(),
            observer.clone(),
        );
        let shared = create_source.clone();
        let create_source = move || shared.lock()();
        match is_standby {
            true => run_standby_tap(
                environment,
                client,
                config,
                create_source,
                observer,
                stop_waiting.clone(),
            )
            .boxed(),
            false => run_resuming_tap(environment, client, config, create_source, observer).boxed(),
        }
    };
    match is_extra_spool_link {
        true => run_while_assigned(name, assignment, waiting_end, start_run).boxed(),
        false => start_run(),
    }
}

/// Runs the extra link `name` once the cluster has told its `assignment`, and until it is stored for another tap. A copy
/// of the stored links can be outdated, and would then fence that tap.
async fn run_while_assigned(
    name: String,
    mut assignment: watch::Receiver<LinkAssignment>,
    stop_waiting: CancellationToken,
    start_run: impl Fn() -> BoxFuture<'static, Result<TapSummary>>,
) -> Result<TapSummary> {
    let is_fed = |assignment: &LinkAssignment| assignment.as_ref()?.get(&name).copied();
    let wait_for_fetch = async { _ = assignment.wait_for(Option::is_some).await };
    if stop_waiting.run_until_cancelled(wait_for_fetch).await.is_none() {
        return Ok(TapSummary::default());
    }
    let latest = assignment.clone();
    let run_link = async {
        loop {
            match start_run().await {
                Err(error) if error.is::<FencedError>() && is_fed(&latest.borrow()).is_some() => {
                    tracing::warn!("link {name:?}: {error:#}; it continues if it is still stored for this tap");
                    tokio::time::sleep(FENCED_LINK_DELAY).await;
                }
                result => return result,
            }
        }
    };
    tokio::select! {
        biased;
        () = async { _ = assignment.wait_for(|assignment| is_fed(assignment) == Some(false)).await } => {
            tracing::info!("link {name:?} is stored for another tap, so this one no longer feeds it");
            Ok(TapSummary::default())
        }
        result = run_link => result,
    }
}
