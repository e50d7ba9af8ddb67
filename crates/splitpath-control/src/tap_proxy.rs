//! Carries a tap's requests to nodes that it cannot reach, through the node that forwards its requests to the leader.
//!
//! The tap thus saves on nodes that are up for the leader, where owners can read its batches and a successor can seal
//! its stream.

use crate::protocol::ReadWallClock;
use crate::service::ControlService;
use anyhow::ensure;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_runtime::{
    Access, ClusterVersion, Lane, Message, NEWEST_CLUSTER_VERSION, Network, Peer, Request, RequestEncoder, Router, Rpc,
    RpcError, check_cluster_version, define_rpc,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How long the result of a probe selects the route to a node.
const ROUTE_DURATION: Duration = Duration::from_secs(5);
/// Ends the calls of a proxy whose callers have timed out.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct EncodedRequest {
    method: u16,
    version: ClusterVersion,
    header: Bytes,
}

/// Asks a node to send `request` and its body to the member at `address`.
#[derive(Serialize, Deserialize)]
struct CallMember {
    address: String,
    request: EncodedRequest,
}

/// Runs `request` with the rights of `peer`, which the calling node has authenticated.
#[derive(Serialize, Deserialize)]
struct DispatchForPeer {
    peer: Peer,
    request: EncodedRequest,
}

define_rpc!(CallMember => Result<Bytes, RpcError>, method = 3510, lane = Save, access = Tap);
define_rpc!(DispatchForPeer => Result<Bytes, RpcError>, method = 3511, lane = Save, access = Node);

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    let service = service.clone();
    router.register_body_handler(move |request| call_member(service.clone(), request));
    let local_router = router.clone();
    router.register_body_handler(move |request| dispatch_for_peer(local_router.clone(), request));
}

type ProxyResponse = anyhow::Result<(Result<Bytes, RpcError>, Vec<Bytes>)>;

async fn call_member(
    service: Arc<ControlService>,
    Request { peer, header, body }: Request<CallMember>,
) -> ProxyResponse {
    let CallMember { address, request } = header;
    // Without a leader, this node may not know of a revocation.
    ensure!(service.leader.borrow().is_some(), "the node has no leader");
    let is_member = (service.state.borrow().membership.members.values()).any(|member| member.address == address);
    ensure!(is_member, "no member has the address {address:?}");
    let request = DispatchForPeer { peer, request };
    let call = (service.environment).call_with_body(&address, &request, vec![body], CALL_TIMEOUT);
    let (response, body) = call.await?;
    Ok((response, vec![body]))
}

async fn dispatch_for_peer(router: Router, Request { header, body, .. }: Request<DispatchForPeer>) -> ProxyResponse {
    let DispatchForPeer { peer, request } = header;
    let EncodedRequest {
        method,
        version,
        header,
    } = request;
    check_cluster_version(version)?;
    router.get_version_gate().check_peer_version(version)?;
    ensure!(
        method != CallMember::METHOD && matches!(router.find_access(method), Some(Access::Tap | Access::Read)),
        "method {method} is not available through a proxy"
    );
    let message = Message {
        header,
        body: vec![body],
    };
    let response = router.dispatch_request(peer, version, method, message);
    Ok(match router.get_method_runtime(method).spawn(response).await? {
        Ok(Message { header, body }) => (Ok(header), body),
        Err(error) => (Err(error), Vec::new()),
    })
}

/// The node that last forwarded a request to the leader, unless the leader has since answered one directly.
pub type ProxyAddress = Arc<Mutex<Option<String>>>;

/// While there is a proxy, it reaches each node by the route on which a probe is answered first.
pub struct ProxyNetwork {
    network: Arc<dyn Network>,
    proxy_address: ProxyAddress,
    routes: Mutex<BTreeMap<String, Route>>,
}

#[derive(Clone, Copy)]
struct Route {
    uses_proxy: bool,
    probed_at: Instant,
}

impl ProxyNetwork {
    pub fn new(network: Arc<dyn Network>, proxy_address: ProxyAddress) -> Self {
        Self {
            network,
            proxy_address,
            routes: Mutex::default(),
        }
    }

    async fn needs_proxy(&self, proxy_address: &str, address: &str) -> bool {
        let route = self.routes.lock().get(address).copied();
        if let Some(route) = route.filter(|route| route.probed_at.elapsed() < ROUTE_DURATION) {
            return route.uses_proxy;
        }
        let encode_probe = Box::new(|version| Message::encode_value(version, &ReadWallClock, Vec::new()));
        let method = ReadWallClock::METHOD;
        let uses_proxy = tokio::select! {
            biased;
            Ok(_) = self.network.send_request(address, ReadWallClock::LANE, method, encode_probe.clone()) => false,
            Ok(_) = self.send_through_proxy(proxy_address, address, method, encode_probe) => true,
            else => return false,
        };
        let probed_at = Instant::now();
        self.routes
            .lock()
            .insert(address.to_owned(), Route { uses_proxy, probed_at });
        uses_proxy
    }

    async fn send_through_proxy(
        &self,
        proxy_address: &str,
        address: &str,
        method: u16,
        encode_request: RequestEncoder<'_>,
    ) -> Result<Message, RpcError> {
        let mut negotiated_version = NEWEST_CLUSTER_VERSION;
        let encode_call = Box::new(|version| {
            negotiated_version = version;
            let Message { header, body } = encode_request(version)?;
            let request = EncodedRequest {
                method,
                version,
                header,
            };
            let address = address.to_owned();
            Message::encode_value(version, &CallMember { address, request }, body)
        });
        let call = (self.network).send_request(proxy_address, CallMember::LANE, CallMember::METHOD, encode_call);
        // An error of the proxy is no answer of the node, and so is never permanent.
        let response = (call.await).map_err(|error| {
            RpcError::Unreachable(format!("cannot call {address} through {proxy_address}: {error}"))
        })?;
        let (header, body): (<CallMember as Rpc>::Response, _) = response.decode_value(negotiated_version)?;
        Ok(Message {
            header: header?,
            body: vec![body],
        })
    }
}

impl Network for ProxyNetwork {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        let proxy_address = self.proxy_address.lock().clone();
        async move {
            match proxy_address {
                Some(proxy_address) if proxy_address != address && self.needs_proxy(&proxy_address, address).await => {
                    self.send_through_proxy(&proxy_address, address, method, encode_request)
                        .await
                }
                _ => self.network.send_request(address, lane, method, encode_request).await,
            }
        }
        .boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_runtime::Authorize;

    #[derive(Serialize, Deserialize)]
    struct TapRequest;
    #[derive(Serialize, Deserialize)]
    struct AdminRequest;

    impl Rpc for TapRequest {
        const METHOD: u16 = 1;
        const LANE: Lane = Lane::Save;
        const ACCESS: Access = Access::Tap;
        type Response = ();
    }

    impl Rpc for AdminRequest {
        const METHOD: u16 = 2;
        const LANE: Lane = Lane::Control;
        const ACCESS: Access = Access::Admin;
        type Response = ();
    }

    async fn is_accepted(peer: Peer, method: u16) -> bool {
        let router = Router::default();
        router.register_handler(async |request: Request<TapRequest>| Ok(request.peer.authorize_tap("a")?));
        router.register_handler(async |_: Request<AdminRequest>| Ok(()));
        let request = EncodedRequest {
            method,
            version: NEWEST_CLUSTER_VERSION,
            header: Bytes::new(),
        };
        let request = Request {
            peer: Peer::Node("proxy".into()),
            header: DispatchForPeer { peer, request },
            body: Bytes::new(),
        };
        matches!(dispatch_for_peer(router, request).await, Ok((Ok(_), _)))
    }

    #[tokio::test]
    async fn request_has_at_most_the_tap_rights_of_its_sender() {
        assert!(is_accepted(Peer::Tap("a".into()), TapRequest::METHOD).await);
        assert!(!is_accepted(Peer::Tap("b".into()), TapRequest::METHOD).await);
        assert!(!is_accepted(Peer::Admin("root".into()), AdminRequest::METHOD).await);
    }
}
