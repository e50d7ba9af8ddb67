//! The HTTP API and the dashboard of a node.

mod access;
mod api;
mod error;
mod etag;
mod server;

use std::sync::Arc;

use axum::Router;
use splitpath_control::ControlClient;
use splitpath_node::Node;

pub use access::AccessPolicy;
pub use server::serve_http;

/// What the handlers can reach.
#[derive(Clone)]
pub struct HttpState {
    pub node: Arc<Node>,
    /// A client with the node's own credential.
    pub client: ControlClient,
}

/// Returns all routes of a node. Requests with the methods GET and HEAD only read.
pub fn build_router(state: HttpState) -> Router {
    api::build_routes().layer(axum::middleware::from_fn(etag::apply_etag)).with_state(state)
}
