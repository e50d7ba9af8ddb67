//! The [`Network`] of a real process: one connection per address and lane.

use crate::Credential;
use crate::connection::Connection;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use splitpath_record::Digest;
use splitpath_runtime::{Lane, Message, NEWEST_CLUSTER_VERSION, Network, RequestEncoder, Router, RpcError};
use std::collections::HashMap;
use std::sync::Arc;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// A node that calls all others would otherwise start so many handshakes that they all time out. Raft and saving do not
/// wait for this limit.
const MAX_CONCURRENT_CONNECTS: usize = 64;

pub struct TcpNetwork {
    credential: Credential,
    pool: Mutex<ConnectionPool>,
    connect_permits: Arc<Semaphore>,
    local_node: Option<(String, Router)>,
}

#[derive(Default)]
struct ConnectionPool {
    /// The certificate with which `connections` were opened.
    certificate_id: Digest,
    connections: HashMap<(String, Lane), Connection>,
}

impl TcpNetwork {
    pub fn new(credential: Credential) -> Self {
        Self {
            credential,
            pool: Mutex::default(),
            connect_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CONNECTS)),
            local_node: None,
        }
    }

    /// Delivers requests for `address` directly to `router`, without a socket.
    pub fn with_local_router(self, address: String, router: Router) -> Self {
        Self {
            local_node: Some((address, router)),
            ..self
        }
    }

    fn get_connection(&self, address: &str, lane: Lane) -> Connection {
        let open_connection = || {
            let router = self.local_node.as_ref().map(|(_, router)| router);
            let runtime = router.map_or_else(Handle::current, |router| router.choose_connection_runtime(lane));
            let permits = matches!(lane, Lane::Control | Lane::Bulk).then(|| self.connect_permits.clone());
            Connection::open(address.to_owned(), lane, self.credential.clone(), &runtime, permits)
        };
        let mut pool = self.pool.lock();
        let certificate_id = self.credential.get_current_id();
        if pool.certificate_id != certificate_id {
            // An old connection closes after its pending calls, so that its certificate can be revoked.
            *pool = ConnectionPool {
                certificate_id,
                connections: HashMap::new(),
            };
        }
        let connection = pool
            .connections
            .entry((address.to_owned(), lane))
            .or_insert_with(open_connection);
        if connection.is_closed() {
            *connection = open_connection();
        }
        connection.clone()
    }
}

impl Network for TcpNetwork {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        async move {
            match &self.local_node {
                // The handler gets its own task, so that it finishes even if the caller times out.
                Some((local_address, router)) if local_address == address => {
                    let peer = self.credential.certificate.peer.clone();
                    let request = encode_request(NEWEST_CLUSTER_VERSION)?;
                    router
                        .get_method_runtime(method)
                        .spawn(router.dispatch_request(peer, NEWEST_CLUSTER_VERSION, method, request))
                        .await
                        .map_err(|error| RpcError::Failed(error.to_string()))?
                }
                _ => {
                    self.get_connection(address, lane)
                        .send_request(method, encode_request)
                        .await
                }
            }
        }
        .boxed()
    }
}
