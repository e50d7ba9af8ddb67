//! Authenticates, authorizes, limits and audits every HTTP request before its handler runs.

use crate::error::ApiError;
use axum::Router;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt, Host};
use splitpath_control::Control;
use splitpath_record::Digest;
use splitpath_runtime::{Access, AuditSink, Peer};
use std::net::IpAddr;
use std::time::Duration;

const MAX_BODY_BYTES: usize = 1 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// Probes have no credential, and these responses hold no data.
const PUBLIC_PATHS: [&str; 2] = ["/healthz", "/readyz"];
/// A query that uses POST only because it has a body.
const DISPUTE_PATH: &str = "/api/v1/dispute";

#[derive(Clone)]
pub struct AccessPolicy {
    pub control: Control,
    pub audit_sink: AuditSink,
    /// Lets a request for a loopback host name read without a token. Only for a listener on a loopback address.
    pub allows_local_reads: bool,
}

impl AccessPolicy {
    pub fn protect_routes(self, router: Router) -> Router {
        router
            .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
            .layer(from_fn_with_state(self, check_request))
    }

    /// A program sends its token as a bearer token, and a browser as the password, with any user name.
    fn authenticate_request(&self, headers: &HeaderMap) -> Option<Peer> {
        let bearer = headers.typed_get::<Authorization<Bearer>>();
        let basic = headers.typed_get::<Authorization<Basic>>();
        match bearer
            .as_ref()
            .map(Authorization::token)
            .or(basic.as_ref().map(Authorization::password))
        {
            Some(token) => self
                .control
                .get_state()
                .credentials
                .tokens
                .get(&Digest::from_content(token.as_bytes()))
                .cloned(),
            None => (self.allows_local_reads && has_loopback_host(headers)).then(|| Peer::Reader("local".to_owned())),
        }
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

async fn check_request(State(policy): State<AccessPolicy>, request: Request, next: Next) -> Response {
    let is_read = matches!(*request.method(), Method::GET | Method::HEAD) || request.uri().path() == DISPUTE_PATH;
    if !(is_read && PUBLIC_PATHS.contains(&request.uri().path())) {
        let Some(peer) = policy.authenticate_request(request.headers()) else {
            // A Basic challenge opens the browser's sign-in box, whose token only serves for reading.
            let (challenge, role) = match is_read {
                true => ("Basic realm=\"splitpath\"", "reader"),
                false => ("Bearer realm=\"splitpath\"", "admin"),
            };
            let cause = format!(
                "the token is missing, unknown or revoked; {}",
                describe_token_command(role)
            );
            return (
                [(header::WWW_AUTHENTICATE, challenge)],
                ApiError::new(StatusCode::UNAUTHORIZED, cause),
            )
                .into_response();
        };
        if !is_read {
            if let Err(error) = peer.authorize_access(Access::Admin) {
                return ApiError::new(
                    StatusCode::FORBIDDEN,
                    format!("{error}; {}", describe_token_command("admin")),
                )
                .into_response();
            }
            (policy.audit_sink)(&peer, &format!("{} {}", request.method(), request.uri().path()));
        }
    }
    tokio::time::timeout(REQUEST_TIMEOUT, next.run(request))
        .await
        .unwrap_or_else(|_| {
            ApiError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                format!("no result within {REQUEST_TIMEOUT:?}"),
            )
            .into_response()
        })
}
