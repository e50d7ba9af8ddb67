//! Authenticates, authorizes, limits and audits every HTTP request before its handler runs.

use crate::HttpState;
use crate::api::DESCRIPTION_PATH;
use crate::error::ApiError;
use crate::local_user::ClientSocket;
use crate::quorum::explain_failure;
use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::TryFutureExt;
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt, Host};
use splitpath_record::Digest;
use splitpath_runtime::{Access, AuditSink, Authorize, Peer};
use splitpath_transport::RevocationList;
use std::net::IpAddr;
use std::time::Duration;

const MAX_BODY_BYTES: usize = 1 << 20;
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// Probes have no credential, and these responses hold no data.
const PUBLIC_PATHS: [&str; 2] = ["/healthz", "/readyz"];
/// The resources under `/api/v1` that a tap's credential may read too. All others are confidential.
const UNRESTRICTED_RESOURCES: [&str; 7] = [
    "feed",
    "hours",
    "links",
    "openapi.json",
    "status",
    "traffic",
    "versions",
];
/// A query that uses POST only because it has a body.
const DISPUTE_PATH: &str = "/api/v1/dispute";

#[derive(Clone)]
pub struct AccessPolicy {
    pub state: HttpState,
    pub revocations: RevocationList,
    pub audit_sink: AuditSink,
    /// Lets a request for a loopback host name read without a token. Only for a listener on a loopback address.
    pub allows_local_reads: bool,
}

impl AccessPolicy {
    pub fn protect_routes(self, router: Router) -> Router {
        router
            .layer(from_fn_with_state(self, check_request))
            .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
    }

    /// Returns the sender of `request`, if it may send it.
    async fn authorize_request(&self, request: &Parts) -> Result<Peer, Response> {
        let is_read = is_read(request);
        let peer = match compute_token_id(&request.headers) {
            Some(id) => self.authenticate_token(id, request.uri.path()).await?,
            None => (is_read && self.allows_local_reads && is_local_read_allowed(request).await)
                .then(|| Peer::Reader("local".to_owned())),
        };
        let peer = peer.ok_or_else(|| request_token(is_read))?;
        if !is_read && let Err(error) = peer.authorize_access(Access::Admin) {
            let cause = format!("{error}; {}", describe_token_command("admin"));
            return Err(ApiError::new(StatusCode::FORBIDDEN, cause).into_response());
        }
        Ok(peer)
    }

    /// Returns the holder of the token `id`. This node's state may lag, so it alone decides only on a token that it
    /// knows to be revoked, and on the metrics and static files, which a known token reads without a quorum too.
    async fn authenticate_token(&self, id: Digest, path: &str) -> Result<Option<Peer>, Response> {
        if self.revocations.contains_id(id) {
            return Ok(None);
        }
        let control = &self.state.node.control;
        let mut state = control.get_state();
        let is_cluster_data = path.starts_with("/api/") && path != DESCRIPTION_PATH;
        if is_cluster_data || !state.credentials.tokens.contains_key(&id) {
            let fetch_state = control
                .fetch_state()
                .map_err(|error| ApiError::from(error).into_response());
            state = explain_failure(&self.state, true, fetch_state).await?;
        }
        Ok(state.credentials.tokens.get(&id).cloned())
    }

    async fn serve_request(&self, request: Request, next: Next) -> Result<Response, Response> {
        let (parts, mut body) = request.into_parts();
        if !is_read(&parts) {
            self.authorize_request(&parts).await?;
            let content = Bytes::from_request(Request::from_parts(parts.clone(), body), &()).await;
            let content = content.map_err(|rejection| ApiError::from(rejection).into_response())?;
            // The token may have been revoked while the body arrived.
            let peer = self.authorize_request(&parts).await?;
            let action = format!("{} {} {}", parts.method, parts.uri, String::from_utf8_lossy(&content));
            (self.audit_sink)(&peer, action.trim_end());
            body = content.into();
        } else if !PUBLIC_PATHS.contains(&parts.uri.path()) {
            self.authorize_request(&parts).await?;
        }
        Ok(next.run(Request::from_parts(parts, body)).await)
    }
}

fn is_read(request: &Parts) -> bool {
    matches!(request.method, Method::GET | Method::HEAD) || request.uri.path() == DISPUTE_PATH
}

/// A program sends its token as a bearer token, and a browser as the password, with any user name.
fn compute_token_id(headers: &HeaderMap) -> Option<Digest> {
    let bearer = headers.typed_get::<Authorization<Bearer>>();
    let basic = headers.typed_get::<Authorization<Basic>>();
    let token = bearer
        .as_ref()
        .map(Authorization::token)
        .or(basic.as_ref().map(Authorization::password))?;
    Some(Digest::from_content(token.as_bytes()))
}

async fn is_local_read_allowed(request: &Parts) -> bool {
    let resource = request
        .uri
        .path()
        .strip_prefix("/api/v1/")
        .and_then(|path| path.split('/').next());
    has_loopback_host(&request.headers)
        && match request.extensions.get::<ClientSocket>() {
            _ if resource.is_none_or(|name| UNRESTRICTED_RESOURCES.contains(&name)) => true,
            Some(client) => client.is_privileged().await,
            None => false,
        }
}

/// Refuses a web page that has pointed its own domain name at the loopback address (DNS rebinding).
fn has_loopback_host(headers: &HeaderMap) -> bool {
    headers.typed_get::<Host>().is_some_and(|host| {
        let name = host.hostname().trim_matches(['[', ']']);
        name == "localhost" || name.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}

fn describe_token_command(role: &str) -> String {
    format!("an administrator creates a token with `splitpath credential token --role {role} --name NAME`")
}

fn request_token(is_read: bool) -> Response {
    // A Basic challenge opens the browser's sign-in box, whose token only serves for reading.
    let (challenge, role) = match is_read {
        true => ("Basic realm=\"splitpath\"", "reader"),
        false => ("Bearer realm=\"splitpath\"", "admin"),
    };
    let cause = format!(
        "the token is missing, unknown or revoked; {}",
        describe_token_command(role)
    );
    (
        [(header::WWW_AUTHENTICATE, challenge)],
        ApiError::new(StatusCode::UNAUTHORIZED, cause),
    )
        .into_response()
}

async fn check_request(State(policy): State<AccessPolicy>, request: Request, next: Next) -> Response {
    let (parts, body) = request.into_parts();
    let outcome = if is_read(&parts) {
        ""
    } else {
        "; it is unknown whether the change was stored"
    };
    let request = Request::from_parts(parts, body);
    match tokio::time::timeout(REQUEST_TIMEOUT, policy.serve_request(request, next)).await {
        Ok(Ok(response) | Err(response)) => response,
        Err(_) => ApiError::new(
            StatusCode::SERVICE_UNAVAILABLE,
            format!("no result within {REQUEST_TIMEOUT:?}{outcome}"),
        )
        .into_response(),
    }
}
