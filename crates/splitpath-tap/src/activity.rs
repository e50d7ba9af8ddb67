//! Tells a stream whose writer is running from one whose writer has gone.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use splitpath_control::state::streams::StreamStatus;
use splitpath_control::{ClusterState, ControlClient};
use splitpath_record::StreamId;
use splitpath_storage::protocol::{APPEND_WAIT_TIMEOUT, WaitForAppend};

/// Waits for the writer's next request to an eligible node, and returns the stream's saved watermark. `None` means
/// that the writer has stopped, hangs or is cut off. A wrong `None` is safe, because a seal fences the writer.
pub(crate) async fn wait_for_writer(client: &ControlClient, state: &ClusterState, stream: StreamId) -> Option<u64> {
    let eligible = &state.streams.streams.get(&stream).filter(|stream| stream.status == StreamStatus::Open)?.eligible;
    let mut responses = FuturesUnordered::new();
    for &node in eligible {
        responses.push(async move {
            let (address, request) = (state.membership.get_address(node)?, WaitForAppend { node, stream });
            client.environment().call(address, &request, 2 * APPEND_WAIT_TIMEOUT).await.ok()?
        });
    }
    while let Some(response) = responses.next().await {
        if response.is_some() {
            return response;
        }
    }
    None
}
