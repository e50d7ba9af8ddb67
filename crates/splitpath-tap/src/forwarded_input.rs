//! Passes the input that only a standby has received to the active tap, through a node of that tap's stream.
//!
//! A failure only leaves the loss marked, so nothing is retried, and saving never waits for this.

use bytes::Bytes;
use futures::future::join_all;
use splitpath_control::ControlClient;
use splitpath_record::{NodeId, StreamId};
use splitpath_runtime::Rpc;
use splitpath_state::ClusterState;
use splitpath_storage::protocol::{ForwardInput, TakeForwardedInput};
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) async fn forward_input(client: &ControlClient, state: &ClusterState, stream: StreamId, input: Bytes) {
    call_eligible_nodes(client, state, stream, |node| ForwardInput { node, stream }, vec![input]).await;
}

pub(crate) async fn take_forwarded_input(client: &ControlClient, stream: StreamId) -> Vec<Bytes> {
    let Ok(state) = client.fetch_state().await else {
        return Vec::new();
    };
    let create_request = |node| TakeForwardedInput { node, stream };
    let mut inputs = call_eligible_nodes(client, &state, stream, create_request, Vec::new()).await;
    inputs.retain(|input| !input.is_empty());
    inputs.dedup();
    inputs
}

/// Returns the bodies of the responses.
async fn call_eligible_nodes<R: Rpc>(
    client: &ControlClient,
    state: &ClusterState,
    stream: StreamId,
    create_request: impl Fn(NodeId) -> R,
    body: Vec<Bytes>,
) -> Vec<Bytes> {
    let Some(entry) = state.streams.streams.get(&stream) else {
        return Vec::new();
    };
    let mut calls = Vec::new();
    for &node in &entry.eligible {
        let (request, body) = (create_request(node), body.clone());
        calls.push(async move {
            let address = state.membership.get_address(node)?;
            let call = client
                .environment()
                .call_with_body(address, &request, body, REQUEST_TIMEOUT);
            call.await.ok().map(|(_, body)| body)
        });
    }
    join_all(calls).await.into_iter().flatten().collect()
}
