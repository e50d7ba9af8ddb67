//! Tells a stream whose writer is running from one whose writer has gone.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use splitpath_control::ControlClient;
use splitpath_record::{SavedPrefix, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::streams::StreamStatus;
use splitpath_storage::protocol::{APPEND_WAIT_TIMEOUT, WaitForAppend};

pub(crate) enum WriterStatus {
    Running(Box<SavedPrefix>),
    /// The writer has stopped, hangs or is cut off. A wrong `Silent` is safe, because a seal fences the writer.
    Silent,
    /// Eligible nodes are up, and none of them responds to this process.
    Unknown,
}

/// Waits for the writer's next request to an eligible node.
pub(crate) async fn wait_for_writer(client: &ControlClient, state: &ClusterState, stream: StreamId) -> WriterStatus {
    let Some(entry) = state
        .streams
        .streams
        .get(&stream)
        .filter(|entry| entry.status == StreamStatus::Open)
    else {
        return WriterStatus::Silent;
    };
    let mut responses = FuturesUnordered::new();
    for &node in &entry.eligible {
        responses.push(async move {
            let address = state.membership.get_address(node)?;
            let request = WaitForAppend { node, stream };
            client
                .environment()
                .call(address, &request, 2 * APPEND_WAIT_TIMEOUT)
                .await
                .ok()
        });
    }
    let has_up_node = state
        .membership
        .list_up_members()
        .any(|(node, _)| entry.eligible.contains(&node));
    let mut status = if has_up_node {
        WriterStatus::Unknown
    } else {
        WriterStatus::Silent
    };
    while let Some(response) = responses.next().await {
        match response {
            Some(Some(saved_prefix)) => return WriterStatus::Running(Box::new(saved_prefix)),
            Some(None) => status = WriterStatus::Silent,
            None => {}
        }
    }
    status
}
