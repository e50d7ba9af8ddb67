//! Keeps the source position of every counted batch in the control state.
//!
//! Otherwise a tap that is lost together with its nodes would resume before records that are already in a sum.

use crate::Storage;
use crate::protocol::ReadSavedPrefix;
use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use splitpath_record::{BatchHeader, NodeId, SavedPrefix, StreamId};
use splitpath_runtime::Environment;
use splitpath_state::streams::StreamsCommand;
use splitpath_state::{ClusterState, Command};
use std::future::ready;
use std::time::Duration;

const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// The source positions in one command have at most this size, unless a single one is larger.
const MAX_COMMAND_POSITION_BYTES: usize = 4 << 20;

/// Returns a saved prefix of `stream` with at least `batch_count` batches, if a member that is up knows one.
pub async fn fetch_saved_prefix(
    environment: &Environment,
    state: &ClusterState,
    stream: StreamId,
    batch_count: u64,
) -> Option<SavedPrefix> {
    let known = state.streams.streams.get(&stream)?;
    if known.saved_prefix.batch_count >= batch_count {
        return Some(known.saved_prefix.clone());
    }
    let mut nodes: Vec<_> = state.membership.list_up_members().map(|(node, _)| node).collect();
    nodes.sort_by_key(|node| !known.eligible.contains(node));
    let read_prefix = move |node: NodeId| async move {
        let address = &state.membership.members[&node].address;
        environment
            .call(
                address,
                &ReadSavedPrefix {
                    node,
                    stream,
                    batch_count,
                },
                READ_TIMEOUT,
            )
            .await
            .ok()
    };
    stream::iter(nodes)
        .map(read_prefix)
        .buffer_unordered(known.eligible.len())
        .filter_map(ready)
        .next()
        .await
}

impl Storage {
    /// Returns once the control state has a saved prefix that covers all batches planned before this call.
    pub async fn commit_saved_prefixes(&self) -> Result<()> {
        let state = &*self.control.get_state();
        self.commit_prefixes(state, |stream| state.processing.get_planned_batch_count(stream))
            .await
    }

    /// Returns once the control state has a prefix of each stream with `get_batch_count` batches, which must be saved.
    pub(crate) async fn commit_prefixes(
        &self,
        state: &ClusterState,
        get_batch_count: impl Fn(StreamId) -> u64,
    ) -> Result<()> {
        let mut requests = Vec::new();
        for (&stream, known) in &state.streams.streams {
            let batch_count = get_batch_count(stream);
            requests.extend((batch_count > known.saved_prefix.batch_count).then_some(async move {
                let prefix = fetch_saved_prefix(&self.environment, state, stream, batch_count).await;
                let tap_name = &state.streams.taps[&stream.tap].name;
                prefix
                    .map(|prefix| (stream, prefix))
                    .with_context(|| format!("no node that is up has batch {} of tap {tap_name:?}", batch_count - 1))
            }));
        }
        let prefixes = try_join_all(requests).await?;
        let position_bytes = prefixes
            .iter()
            .map(|(_, prefix)| prefix.source_position.len())
            .fold(1, usize::max);
        for prefixes in prefixes.chunks((MAX_COMMAND_POSITION_BYTES / position_bytes).max(1)) {
            let command = StreamsCommand::ExtendSavedPrefixes(prefixes.iter().cloned().collect());
            self.control.propose(Command::Streams(command)).await?;
        }
        Ok(())
    }

    /// Fails unless this node holds the batch.
    pub(crate) async fn read_header(&self, stream: StreamId, sequence: u64) -> Result<BatchHeader> {
        let mut batches = self
            .log
            .read_batches(stream, (sequence..sequence.saturating_add(1)).into(), 1)
            .await?;
        Ok(batches
            .pop()
            .with_context(|| format!("batch {sequence} of stream {stream} is not held"))?
            .1
            .header)
    }
}
