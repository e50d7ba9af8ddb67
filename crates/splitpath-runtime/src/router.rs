//! Dispatches incoming requests to their handlers.

use crate::version::VersionGate;
use crate::{Access, Authorize, ClusterVersion, Lane, LaneRuntimes, Message, Peer, PermanentError, Rpc, RpcError};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::runtime::Handle;

/// An authorized, decoded request.
pub struct Request<R> {
    pub peer: Peer,
    pub header: R,
    pub body: Bytes,
}

/// Records who requested an administrative action, and a description of it.
pub type AuditSink = Arc<dyn Fn(&Peer, &str) + Send + Sync>;
type ResponseFuture = BoxFuture<'static, Result<Message, RpcError>>;
type Handler = Arc<dyn Fn(Peer, ClusterVersion, Message) -> Result<ResponseFuture, RpcError> + Send + Sync>;

/// A handler, with the constants of its [`Rpc`].
struct MethodHandler {
    handler: Handler,
    lane: Lane,
    access: Access,
    is_cancellable: bool,
}

/// The handlers of one process. Requests run concurrently, in no guaranteed order.
///
/// Every handler must finish in bounded time: a long poll needs its own timeout.
#[derive(Clone, Default)]
pub struct Router {
    handlers: Arc<RwLock<BTreeMap<u16, MethodHandler>>>,
    lane_runtimes: LaneRuntimes,
    audit_sink: Option<AuditSink>,
    version_gate: VersionGate,
}

impl Router {
    /// Returns a router that passes every request with [`Access::Admin`] to `audit_sink` before it runs.
    pub fn with_audit_sink(audit_sink: AuditSink) -> Self {
        Self {
            audit_sink: Some(audit_sink),
            ..Self::default()
        }
    }

    pub fn with_lane_runtimes(self, lane_runtimes: LaneRuntimes) -> Self {
        Self { lane_runtimes, ..self }
    }

    /// See [`LaneRuntimes::choose_connection_runtime`].
    pub fn choose_connection_runtime(&self, lane: Lane) -> Handle {
        self.lane_runtimes.choose_connection_runtime(lane)
    }

    pub fn get_lane_runtime(&self, lane: Lane) -> Handle {
        self.lane_runtimes.get_runtime(lane)
    }

    /// Returns `None` while `method` has no handler.
    pub fn find_lane(&self, method: u16) -> Option<Lane> {
        self.handlers.read().get(&method).map(|route| route.lane)
    }

    /// Returns `None` while `method` has no handler.
    pub fn find_access(&self, method: u16) -> Option<Access> {
        self.handlers.read().get(&method).map(|route| route.access)
    }

    /// Returns the runtime on which the result of [`Self::dispatch_request`] for `method` must be polled.
    pub fn get_method_runtime(&self, method: u16) -> Handle {
        self.find_lane(method)
            .map_or_else(Handle::current, |lane| self.get_lane_runtime(lane))
    }

    /// For a handler that serves administrators among other peers.
    pub fn get_audit_sink(&self) -> AuditSink {
        self.audit_sink.clone().unwrap_or_else(|| Arc::new(|_, _| ()))
    }

    pub fn get_version_gate(&self) -> VersionGate {
        self.version_gate.clone()
    }

    /// Registers the handler of a request type whose response has no body.
    pub fn register_handler<R: Rpc, F>(&self, handler: impl Fn(Request<R>) -> F + Send + Sync + 'static)
    where
        F: Future<Output = anyhow::Result<R::Response>> + Send + 'static,
    {
        self.register_body_handler(move |request| handler(request).map_ok(|response| (response, Vec::new())));
    }

    /// Registers a handler that returns a response and the parts of its body.
    pub fn register_body_handler<R: Rpc, F>(&self, handler: impl Fn(Request<R>) -> F + Send + Sync + 'static)
    where
        F: Future<Output = anyhow::Result<(R::Response, Vec<Bytes>)>> + Send + 'static,
    {
        let record_action = self.get_audit_sink();
        self.register_unaudited_handler(move |request: Request<R>| {
            if R::ACCESS == Access::Admin {
                record_action(&request.peer, &request.header.describe_action());
            }
            handler(request)
        });
    }

    /// Like `register_body_handler`, for a handler that writes its own audit entries.
    pub fn register_unaudited_handler<R: Rpc, F>(&self, handler: impl Fn(Request<R>) -> F + Send + Sync + 'static)
    where
        F: Future<Output = anyhow::Result<(R::Response, Vec<Bytes>)>> + Send + 'static,
    {
        let handler: Handler = Arc::new(move |peer, version, message| {
            peer.authorize_access(R::ACCESS)?;
            let (header, body): (R, _) = message.decode_value(version)?;
            let response = handler(Request { peer, header, body }).map(move |result| match result {
                Ok((response, body)) => Message::encode_value(version, &response, body),
                Err(error) => Err(match error.downcast_ref() {
                    Some(RpcError::Denied(cause)) => RpcError::Denied(cause.clone()),
                    _ if error.is::<PermanentError>() => RpcError::Permanent(format!("{error:#}")),
                    _ => RpcError::Failed(format!("{error:#}")),
                }),
            });
            Ok(response.boxed())
        });
        let route = MethodHandler {
            handler,
            lane: R::LANE,
            access: R::ACCESS,
            is_cancellable: R::IS_CANCELLABLE,
        };
        assert!(
            self.handlers.write().insert(R::METHOD, route).is_none(),
            "method {} has two handlers",
            R::METHOD
        );
    }

    /// The request is decoded, and its handler called, only once the result is polled.
    pub fn dispatch_request(
        &self,
        peer: Peer,
        version: ClusterVersion,
        method: u16,
        request: Message,
    ) -> ResponseFuture {
        let handler = self.handlers.read().get(&method).map(|route| route.handler.clone());
        let create_error =
            move || RpcError::Failed(format!("method {method} is unknown, or the node is still starting"));
        async move { handler.ok_or_else(create_error)?(peer, version, request)?.await }.boxed()
    }

    pub fn is_cancellable(&self, method: u16) -> bool {
        self.handlers
            .read()
            .get(&method)
            .is_some_and(|route| route.is_cancellable)
    }

    /// Drops all handlers, which frees the services that they refer to.
    pub fn remove_handlers(&self) {
        self.handlers.write().clear();
    }
}
