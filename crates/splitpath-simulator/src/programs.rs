//! The programs that simulated processes run.

use crate::derived_marks::{DerivedMarks, DerivedMarksQuery};
use crate::live_tap::LiveTap;
use crate::machine::MachineIndex;
use crate::samples::fetch_samples;
use crate::scenario::Scenario;
use crate::world::SharedWorld;
use anyhow::{Result, bail};
use splitpath_archive::{HourQuery, VersionSelection, fetch_reports, register_query};
use splitpath_control::ControlClient;
use splitpath_engine::fetch_status;
use splitpath_history::Event;
use splitpath_node::{Node, NodeConfig};
use splitpath_runtime::{Environment, Router};
use splitpath_tap::{TapConfig, TapEvent, TapObserver, run_tap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const READ_INTERVAL: Duration = Duration::from_millis(500);
/// A finite source is first sent in this many short runs, which pause and continue one stream like file commands.
const SHORT_RUN_COUNT: usize = 2;
const SHORT_RUN_DURATION: Duration = Duration::from_secs(4);

/// Runs a node, and records each control state that it has. Sets `started_node` for the simulator's inspection.
pub(crate) async fn run_node_process(
    world: SharedWorld,
    environment: Environment,
    config: NodeConfig,
    router: Router,
    started_node: Arc<OnceLock<Node>>,
) -> Result<()> {
    let node = Node::start(environment, config, &router).await?;
    register_query::<DerivedMarksQuery>(&node.archive, &router);
    let control = &started_node.get_or_init(|| node).control;
    let mut states = control.subscribe();
    tokio::spawn(async move {
        while states.changed().await.is_ok() {
            let state = states.borrow_and_update().clone();
            tracing::trace!("state {}: {:?} {:?}", state.version, state.streams, state.processing);
            world.lock().record_state(state);
        }
    });
    bail!("{:#}", control.wait_for_failure().await)
}

/// Returns an observer that records the events of the tap `name` on `machine`.
pub(crate) fn create_tap_observer(world: SharedWorld, name: String, machine: MachineIndex) -> TapObserver {
    Arc::new(move |event: TapEvent| {
        let mut world = world.lock();
        if let TapEvent::BatchSent {
            stream,
            sequence,
            batch,
        } = event
        {
            world.batches.insert((stream, sequence), batch.clone());
            if !batch.payload.is_empty()
                && world
                    .writers
                    .insert(stream.tap, machine)
                    .is_some_and(|last| last != machine)
            {
                world.count_event("takeover");
            }
        }
        world.record_event(Event::from_tap_event(&name, event));
    })
}

pub(crate) async fn run_tap_process(
    world: SharedWorld,
    client: ControlClient,
    scenario: Arc<Scenario>,
    tap_index: usize,
    live_tap: Option<LiveTap>,
    observer: TapObserver,
) -> Result<()> {
    let config = TapConfig {
        // Its clones share an `Instant`, which has no meaning in the runtime of another process.
        poll_timer: Default::default(),
        ..scenario.taps[tap_index].clone()
    };
    if let Some(files) = &scenario.files[tap_index]
        && (live_tap.is_none() || world.lock().is_resending_files)
    {
        let count_withdrawals = || world.lock().processing.withdrawals.entries.len();
        let refusal_count = files
            .run_commands(
                &client,
                config,
                scenario.trace.get_final_watermark_ms(),
                observer,
                count_withdrawals,
            )
            .await?;
        world.lock().refusal_counts.insert(tap_index, refusal_count);
        return Ok(());
    }
    if let Some(live_tap) = live_tap {
        return live_tap.run_process(client, config, observer).await;
    }
    for run_index in 0.. {
        let config = TapConfig {
            shutdown: Default::default(),
            ..config.clone()
        };
        let shutdown = config.shutdown.clone();
        if run_index < SHORT_RUN_COUNT {
            let shutdown = shutdown.clone();
            tokio::spawn(async move {
                tokio::time::sleep(SHORT_RUN_DURATION).await;
                shutdown.cancel();
            });
        }
        let source = scenario.create_source(tap_index);
        run_tap(
            client.environment().clone(),
            client.clone(),
            config,
            source,
            observer.clone(),
        )
        .await?;
        if !shutdown.is_cancelled() {
            break;
        }
    }
    Ok(())
}

/// Reads all versions of all hours, from a random node each time.
pub(crate) async fn run_reader_process(
    world: SharedWorld,
    scenario: Arc<Scenario>,
    environment: Environment,
    addresses: Vec<String>,
) -> Result<()> {
    loop {
        tokio::time::sleep(READ_INTERVAL).await;
        let address = addresses[world.lock().random.usize(..addresses.len())].clone();
        tokio::spawn(read_reports(
            world.clone(),
            scenario.clone(),
            ControlClient::new(environment.clone(), vec![address]),
        ));
    }
}

async fn read_reports(world: SharedWorld, scenario: Arc<Scenario>, client: ControlClient) {
    let started_at_ms = world.lock().now_ms;
    let status = fetch_status(&client).await.inspect(|status| {
        world.lock().last_status = format!(
            "at {started_at_ms} ms, waiting for {}, alarms {:?}",
            status.waiting_for, status.alarms
        );
    });
    let requested_at_ms = world.lock().now_ms;
    let query = HourQuery {
        versions: VersionSelection::All,
        ..HourQuery::default()
    };
    let result = fetch_reports(&client, query).await;
    let Ok(reports) = result.inspect_err(|error| tracing::debug!("cannot read the reports: {error:#}")) else {
        return;
    };
    world.lock().record_event(Event::ReportsRead {
        requested_at_ms,
        reports,
    });
    if let Ok(status) = status
        && status.is_caught_up
        && world
            .lock()
            .finished_at_ms
            .is_some_and(|time_ms| time_ms <= started_at_ms)
    {
        let causes = status.taps.into_iter().map(|tap| (tap.name, tap.unproven)).collect();
        let derived_marks = DerivedMarks::fetch(&client, &scenario, causes);
        let samples = futures::future::try_join(fetch_samples(&client, &scenario), derived_marks).await;
        let mut world = world.lock();
        match samples {
            Ok((samples, derived_marks)) if started_at_ms > world.caught_up_at_ms => {
                (world.caught_up_at_ms, world.samples, world.derived_marks) = (started_at_ms, samples, derived_marks)
            }
            Ok(_) => {}
            Err(error) => world.last_status = format!("cannot read a statement: {error:#}"),
        }
    }
}
