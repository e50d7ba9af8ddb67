//! The [`Network`] of a real process: one connection per address and lane.

use crate::Credential;
use crate::connection::Connection;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use splitpath_runtime::{Lane, Message, Network, Router, RpcError};
use std::collections::HashMap;

pub struct TcpNetwork {
    credential: Credential,
    connections: Mutex<HashMap<(String, Lane), Connection>>,
    local_node: Option<(String, Router)>,
}

impl TcpNetwork {
    pub fn new(credential: Credential) -> Self {
        Self { credential, connections: Mutex::default(), local_node: None }
    }

    /// Delivers requests for `address` directly to `router`, without a socket.
    pub fn with_local_router(self, address: String, router: Router) -> Self {
        Self { local_node: Some((address, router)), ..self }
    }

    fn get_connection(&self, address: &str, lane: Lane) -> Connection {
        let open_connection = || Connection::open(address.to_owned(), self.credential.clone());
        let mut connections = self.connections.lock();
        let connection = connections.entry((address.to_owned(), lane)).or_insert_with(open_connection);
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
        request: Message,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        async move {
            match &self.local_node {
                // The handler gets its own task, so that it finishes even if the caller times out.
                Some((local_address, router)) if local_address == address => {
                    tokio::spawn(router.dispatch_request(self.credential.certificate.peer.clone(), method, request))
                        .await
                        .map_err(|error| RpcError::Failed(error.to_string()))?
                }
                _ => self.get_connection(address, lane).send_request(method, request).await,
            }
        }
        .boxed()
    }
}
