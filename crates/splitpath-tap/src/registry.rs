//! The operator's changes to the tap registry.

use crate::activity::{WriterStatus, wait_for_writer};
use crate::retry::retry_operation;
use crate::seal::seal_previous_streams;
use anyhow::{Result, bail};
use splitpath_control::ControlClient;
use splitpath_record::TapId;
use splitpath_state::streams::{StreamKind, StreamsCommand};
use splitpath_state::tap_changes::{TapChange, TapChangeKind};
use splitpath_state::{ClusterState, Command};
use std::sync::Arc;
use std::time::Duration;

const SEAL_TIMEOUT: Duration = Duration::from_secs(20);

/// Adds, retires or restores the tap `name` at an event time.
pub async fn change_tap(client: &ControlClient, name: &str, change: TapChange) -> Result<()> {
    let state = client.fetch_state().await?;
    let tap = state.streams.find_tap(name).map(|tap_id| &state.streams.taps[&tap_id]);
    let changes = tap.map(|tap| tap.changes.clone()).unwrap_or_default();
    propose_change(client, name, &changes, change).await
}

/// Seals all streams of the tap `name`. Returns a state that shows this, and the tap's id.
pub async fn seal_tap_streams(client: &ControlClient, name: &str) -> Result<(Arc<ClusterState>, TapId)> {
    let tap_id = client.fetch_state().await?.streams.require_tap(name)?;
    let seal_stream = || async {
        seal_previous_streams(
            client,
            client.fetch_state().await?,
            tap_id,
            StreamKind::Finite,
            false,
            None,
        )
        .await
    };
    let state = retry_operation("seal the tap's stream", Some(SEAL_TIMEOUT), seal_stream).await?;
    Ok((state, tap_id))
}

/// Returns the saved watermark of the tap `name`, if a process of it is running.
pub async fn find_running_watermark(client: &ControlClient, name: &str) -> Result<Option<u64>> {
    let tap_id = client.fetch_state().await?.streams.require_tap(name)?;
    let find_writer = || async {
        let state = client.fetch_state().await?;
        let Some((stream, _)) = state.streams.find_unsealed_stream(tap_id) else {
            return Ok(None);
        };
        match wait_for_writer(client, &state, stream).await {
            WriterStatus::Running(saved_prefix) => Ok(Some(saved_prefix.watermark_ms)),
            WriterStatus::Silent => Ok(None),
            WriterStatus::Unknown => bail!("no node of stream {stream} responds"),
        }
    };
    retry_operation("find the tap's process", Some(SEAL_TIMEOUT), find_writer).await
}

/// Stops waiting for the tap `name`, and returns the change: a retirement at its watermark, unless it has an earlier
/// one.
///
/// Unless the tap is running, it first seals the tap's stream, because only the tap knew that its last batches were
/// saved.
pub async fn retire_tap_now(client: &ControlClient, name: &str) -> Result<TapChange> {
    let running_watermark_ms = find_running_watermark(client, name).await?;
    let state = match running_watermark_ms {
        Some(_) => client.fetch_state().await?,
        None => seal_tap_streams(client, name).await?.0,
    };
    let tap_id = state.streams.require_tap(name)?;
    let tap = &state.streams.taps[&tap_id];
    let time_ms = tap
        .get_awaited_from_ms(tap.last_seal.watermark_ms.max(running_watermark_ms.unwrap_or(0)))
        .or(tap.get_retirement_ms())
        .unwrap_or_default();
    let change = TapChange {
        kind: TapChangeKind::Retired,
        time_ms,
    };
    propose_change(client, name, &tap.changes, change).await?;
    Ok(change)
}

async fn propose_change(client: &ControlClient, name: &str, changes: &[TapChange], change: TapChange) -> Result<()> {
    if changes.last() != Some(&change) {
        let command = StreamsCommand::ChangeTap {
            name: name.to_owned(),
            change_index: changes.len(),
            change,
        };
        client.propose_once(Command::Streams(command)).await?;
    }
    Ok(())
}
