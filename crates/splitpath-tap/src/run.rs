//! One run of a tap, from the seal of the previous stream to the seal of its own.

use crate::eligible::maintain_eligible_set;
use crate::placement::{choose_destinations, collect_nodes};
use crate::reader::Reader;
use crate::retry::retry_operation;
use crate::seal::seal_previous_stream;
use crate::sender::Sender;
use crate::window::{Destination, Window};
use crate::{TapConfig, TapEvent, TapObserver, TapSummary};
use anyhow::{Result, anyhow, ensure};
use futures::FutureExt;
use splitpath_control::state::streams::{COPY_COUNT, StreamsCommand};
use splitpath_control::{ClusterState, Command, ControlClient, ControlError};
use splitpath_record::{JoinSettings, Source, StreamId, TapId};
use splitpath_runtime::Environment;
use splitpath_storage::protocol::SavedPrefix;
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;

struct OpenedStream {
    stream: StreamId,
    resume_point: SavedPrefix,
    destinations: Vec<Destination>,
}

/// Saves the records of `source` that no earlier run of the tap has saved, and returns once all are saved.
///
/// If the source fails, the batches before the failure are still saved and sealed. If another process starts under
/// the same name, this run fails with [`FencedError`](crate::FencedError).
pub async fn run_tap(
    environment: Environment,
    client: ControlClient,
    config: TapConfig,
    source: Box<dyn Source>,
    observer: TapObserver,
) -> Result<TapSummary> {
    let OpenedStream { stream, resume_point, destinations } =
        retry_startup(&config, || open_stream(&client, &config)).await?;
    observer(TapEvent::StreamOpened { stream, resume_point: &resume_point });

    let (saved_position, position_receiver) = watch::channel(resume_point.source_position.clone());
    let mut reader = Reader::resume_source(environment.clone(), source, &resume_point, position_receiver).await?;
    let mut window = Window::new(stream, resume_point);
    window.set_destinations(&destinations, Instant::now());
    let (window, destinations_changed) = (window.into(), Notify::new());
    let sender = Sender { environment, stream, window, destinations_changed, saved_position, observer };

    let (batch_sender, batch_receiver) = mpsc::channel(1);
    let transfer = futures::future::try_join(
        reader.read_batches(&config, batch_sender).map(Ok),
        sender.send_batches(batch_receiver),
    );
    let maintenance =
        maintain_eligible_set(&client, &sender, config.home_node.as_deref(), collect_nodes(&destinations));
    let (read_result, summary) = tokio::select! {
        biased;
        result = transfer => result?,
        Err(error) = maintenance => return Err(error),
    };

    let command = StreamsCommand::Seal { stream, saved_prefix: sender.window.lock().saved_prefix().clone() };
    retry_operation("seal the stream", None, || client.propose(Command::Streams(command.clone()))).await?;
    read_result?;
    reader.release_saved().await?;
    Ok(summary)
}

/// Returns the cluster's join settings, which a source may need. Retries and fails like the start of [`run_tap`].
pub async fn fetch_join_settings(client: &ControlClient, config: &TapConfig) -> Result<JoinSettings> {
    Ok(retry_startup(config, || find_tap(client, &config.name)).await?.0.settings.join)
}

async fn retry_startup<T, F: Future<Output = Result<T>>>(
    config: &TapConfig,
    operation: impl FnMut() -> F,
) -> Result<T> {
    retry_operation(&format!("start tap {:?}", config.name), config.startup_timeout, operation).await
}

async fn find_tap(client: &ControlClient, name: &str) -> Result<(Arc<ClusterState>, TapId)> {
    let state = client.fetch_state().await.map_err(|error| match error {
        ControlError::Unavailable(_) => anyhow!("fewer than two nodes, or no majority of the voters, respond: {error}"),
        _ => error.into(),
    })?;
    let tap = state.streams.require_tap(name).map_err(ControlError::from)?;
    Ok((state, tap))
}

async fn open_stream(client: &ControlClient, config: &TapConfig) -> Result<OpenedStream> {
    let (state, tap) = find_tap(client, &config.name).await?;
    let state = seal_previous_stream(client, state, tap).await?;
    let destinations = choose_destinations(&state.membership, tap, config.home_node.as_deref(), &BTreeSet::new());
    ensure!(
        destinations.len() >= COPY_COUNT,
        "saving needs two nodes, and the cluster has fewer than two nodes ({})",
        destinations.len()
    );
    let registration = &state.streams.taps[&tap];
    let stream = StreamId { tap, epoch: registration.next_epoch };
    let writer_id = client.environment().host.generate_random();
    client
        .propose(Command::Streams(StreamsCommand::Open { stream, writer_id, eligible: collect_nodes(&destinations) }))
        .await?;
    Ok(OpenedStream { stream, resume_point: registration.get_resume_point(), destinations })
}
