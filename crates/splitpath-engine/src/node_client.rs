//! Calls another member by its id.

use bytes::Bytes;
use splitpath_control::Control;
use splitpath_record::NodeId;
use splitpath_runtime::{Environment, Rpc, RpcError};
use std::time::Duration;

/// Calls `node`, and gives up as soon as the failure detector marks it as down.
pub(crate) async fn call_node<R: Rpc>(
    environment: &Environment,
    control: &Control,
    node: NodeId,
    request: &R,
    timeout: Duration,
) -> Result<(R::Response, Bytes), RpcError> {
    let create_error = || RpcError::Unreachable(format!("node {node} is down"));
    let address = control
        .get_state()
        .membership
        .get_address(node)
        .ok_or_else(create_error)?
        .to_owned();
    let mut states = control.subscribe();
    tokio::select! {
        biased;
        response = environment.call_with_body(&address, request, Vec::new(), timeout) => response,
        _ = states.wait_for(|state| !state.membership.is_up(node)) => Err(create_error()),
    }
}
