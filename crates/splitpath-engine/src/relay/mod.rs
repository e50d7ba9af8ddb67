//! Routes the calls to holders in two levels, once a cluster is too large for every node to call every other.
//!
//! A caller combines its calls for one column of the [grid](grid::Grid), and sends them to the *relay* in its own row.
//! The relay combines the calls of its row for each holder. Connections and messages per node then grow with the
//! square root of the cluster, at the price of a second hop for each byte (journal/design/two-level-routing.md).

mod grid;

use crate::holder_history::Penalties;
use crate::node_client::call_node;
use bytes::Bytes;
use futures::future::join_all;
use grid::Grid;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_control::Control;
use splitpath_record::NodeId;
use splitpath_runtime::{ClusterVersion, Environment, Message, Request, Router, Rpc, RpcError, define_rpc, get_limits};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// How long a call waits for others with the same next hop.
const BATCH_DELAY: Duration = Duration::from_millis(30);
/// These keep the header of a batch below its limit. A call that exceeds one of them is sent directly.
const MAX_BATCH_CALL_COUNT: usize = 1024;
const MAX_CALL_BYTES: usize = 8 << 10;
const BATCH_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct RelayedCall {
    /// The node to which the receiver passes the call on. `None` if it is for the receiver.
    target: Option<NodeId>,
    method: u16,
    latency_class: u64,
    /// The version at which `header` and its response are encoded.
    version: ClusterVersion,
    header: Bytes,
}

/// The response has the header and the body's length for each call. Its body is the concatenation of their bodies.
#[derive(Serialize, Deserialize)]
struct RelayCalls(Vec<RelayedCall>);

type RelayResponse = Vec<Result<(Bytes, usize), RpcError>>;

define_rpc!(RelayCalls => RelayResponse, method = 1704, lane = Bulk, access = Node);

/// The next hop, the method and the latency class. A batch is answered when its slowest call is.
type BatchKey = (NodeId, u16, u64);
type Responder = oneshot::Sender<Result<Message, RpcError>>;

pub(crate) struct Relay {
    environment: Environment,
    control: Control,
    /// With the version of the state that it was built from.
    grid: Mutex<(u64, Grid)>,
    /// The relays through which a call has failed.
    penalties: Penalties,
    batches: Mutex<BTreeMap<BatchKey, Vec<(RelayedCall, Responder)>>>,
}

impl Relay {
    /// Registers the handler by which this node relays and answers batches.
    pub fn start(environment: Environment, control: Control, router: &Router) -> Arc<Self> {
        let relay = Arc::new(Self {
            environment,
            control,
            grid: Mutex::default(),
            penalties: Penalties::default(),
            batches: Mutex::default(),
        });
        let handle = relay.clone();
        let local_router = router.clone();
        router.register_body_handler(move |request| handle.clone().serve_batch(local_router.clone(), request));
        relay
    }

    /// Returns whether the cluster is large enough for relays, and all its nodes know them.
    pub fn is_enabled(&self) -> bool {
        let state = self.control.get_state();
        state.membership.members.len() >= get_limits().relayed_cluster_member_count
    }

    /// Returns the node through which this node calls `target`, or `None` if it calls directly.
    pub fn find_relay(&self, target: NodeId) -> Option<NodeId> {
        let state = self.control.get_state();
        let own_id = self.control.node_id();
        if !self.is_enabled() || target == own_id {
            return None;
        }
        let mut grid = self.grid.lock();
        if grid.0 != state.version {
            *grid = (state.version, Grid::from_membership(&state.membership));
        }
        grid.1.find_relay(own_id, target, |node| {
            state.membership.assignment.contains_key(node) && !self.penalties.is_penalized(*node)
        })
    }

    /// Returns the answer of `target`, or `None` if the caller must send `request` directly.
    pub async fn call_target<R: Rpc>(
        self: &Arc<Self>,
        target: NodeId,
        request: &R,
    ) -> Option<Result<(R::Response, Bytes), RpcError>> {
        let first_relay = self.find_relay(target)?;
        if let Some(result) = self.call_through_relay(first_relay, target, request).await {
            return Some(result);
        }
        let second_relay = self.find_relay(target).filter(|&relay| relay != first_relay)?;
        self.call_through_relay(second_relay, target, request).await
    }

    /// Returns `None` if either hop fails.
    pub async fn call_through_relay<R: Rpc>(
        self: &Arc<Self>,
        relay: NodeId,
        target: NodeId,
        request: &R,
    ) -> Option<Result<(R::Response, Bytes), RpcError>> {
        let next_hop = if relay == self.control.node_id() { target } else { relay };
        let version = self.control.get_state().cluster_version;
        let call = RelayedCall {
            target: (next_hop != target).then_some(target),
            method: R::METHOD,
            latency_class: request.get_latency_class(),
            version,
            header: Message::encode_value(version, request, Vec::new()).ok()?.header,
        };
        let started_at = Instant::now();
        match self.send_call(next_hop, call).await {
            Err(error) if error.is_unreachable() => {
                if self.control.get_state().membership.is_up(target) {
                    self.penalties.record_failed_call(relay, started_at);
                }
                None
            }
            result => Some(result.and_then(|response| response.decode_value(version))),
        }
    }

    async fn send_call(self: &Arc<Self>, next_hop: NodeId, call: RelayedCall) -> Result<Message, RpcError> {
        let (responder, response) = oneshot::channel();
        self.add_to_batch(next_hop, call, responder);
        response
            .await
            .map_err(|_| RpcError::Unreachable("the call does not fit into a batch".into()))?
    }

    /// Drops `responder` if `call` does not fit.
    fn add_to_batch(self: &Arc<Self>, next_hop: NodeId, call: RelayedCall, responder: Responder) {
        let key = (next_hop, call.method, call.latency_class);
        let mut batches = self.batches.lock();
        let batch = batches.entry(key).or_insert_with(|| {
            tokio::spawn(self.clone().send_batch(key));
            Vec::new()
        });
        if batch.len() < MAX_BATCH_CALL_COUNT && call.header.len() <= MAX_CALL_BYTES {
            batch.push((call, responder));
        }
    }

    async fn send_batch(self: Arc<Self>, key @ (next_hop, ..): BatchKey) {
        tokio::time::sleep(BATCH_DELAY).await;
        let batch = self.batches.lock().remove(&key).unwrap_or_default();
        let (calls, responders): (_, Vec<_>) = batch.into_iter().unzip();
        let response = call_node(
            &self.environment,
            &self.control,
            next_hop,
            &RelayCalls(calls),
            BATCH_TIMEOUT,
        )
        .await;
        let results = match response {
            Ok((results, body)) => split_responses(results, body),
            Err(error) => vec![Err(RpcError::Unreachable(error.to_string())); responders.len()],
        };
        for (responder, result) in responders.into_iter().zip(results) {
            drop(responder.send(result));
        }
    }

    async fn serve_batch(
        self: Arc<Self>,
        router: Router,
        request: Request<RelayCalls>,
    ) -> anyhow::Result<(RelayResponse, Vec<Bytes>)> {
        let answer_call = async |mut call: RelayedCall| match call.target.take() {
            Some(target) => self.send_call(target, call).await,
            None => {
                let message = Message {
                    header: call.header,
                    body: Vec::new(),
                };
                router
                    .dispatch_request(request.peer.clone(), call.version, call.method, message)
                    .await
            }
        };
        Ok(combine_responses(
            join_all(request.header.0.into_iter().map(answer_call)).await,
        ))
    }
}

/// A response that does not fit into the body becomes an error, after which its caller asks directly.
fn combine_responses(responses: Vec<Result<Message, RpcError>>) -> (RelayResponse, Vec<Bytes>) {
    let mut body = Vec::new();
    let mut free_bytes = get_limits().max_body_bytes;
    let add_response = |response: Result<Message, RpcError>| {
        let response = response?;
        let length = response.get_body_length();
        let create_error = || RpcError::Unreachable("the response does not fit into its batch".into());
        free_bytes = free_bytes.checked_sub(length).ok_or_else(create_error)?;
        body.extend(response.body);
        Ok((response.header, length))
    };
    (responses.into_iter().map(add_response).collect(), body)
}

fn split_responses(results: RelayResponse, mut body: Bytes) -> Vec<Result<Message, RpcError>> {
    let take_response = |result: Result<_, _>| {
        let (header, length) = result?;
        if length > body.len() {
            return Err(RpcError::Malformed(format!(
                "a body of {length} bytes exceeds the rest of its batch"
            )));
        }
        Ok(Message {
            header,
            body: vec![body.split_to(length)],
        })
    };
    results.into_iter().map(take_response).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_response_that_overflows_a_batch_is_left_out() {
        let lengths = [get_limits().max_body_bytes - 2, 3, 2];
        let create_response = |length| {
            Ok(Message {
                header: Bytes::new(),
                body: vec![vec![0; length].into()],
            })
        };
        let (results, body) = combine_responses(lengths.map(create_response).into());
        let responses = split_responses(results, body.concat().into());
        let received = responses
            .into_iter()
            .map(|response| Some(response.ok()?.get_body_length()));
        assert_eq!(Vec::from_iter(received), [Some(lengths[0]), None, Some(2)]);
    }
}
