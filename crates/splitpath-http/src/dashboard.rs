//! The dashboard's files, embedded in the binary.

use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::Response;
use axum::routing::get;

use crate::HttpState;

const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

/// Expands to (route, content type, content) of each file.
macro_rules! embed_files {
    ($($content_type:expr => [$($name:literal),* $(,)?]),* $(,)?) => {
        &[$($((concat!("/", $name), $content_type, include_str!(concat!("../dashboard/static/", $name)))),*),*]
    };
}

const FILES: &[(&str, &str, &str)] = embed_files! {
    "text/html; charset=utf-8" => ["index.html"],
    "text/css; charset=utf-8" => ["style.css"],
    "image/svg+xml" => ["icon.svg"],
    SCRIPT_TYPE => [
        "api.js", "chart.js", "colors.js", "columns.js", "dom.js", "format.js", "main.js", "range.js", "route.js",
        "series.js", "pages/cluster.js", "pages/hour.js", "pages/hours.js", "pages/links.js", "pages/traffic.js",
    ],
};

pub fn build_routes() -> Router<HttpState> {
    FILES.iter().fold(Router::new(), |router, &(path, content_type, content)| {
        router.route(path.trim_end_matches("index.html"), get(([(CONTENT_TYPE, content_type)], content)))
    })
}

/// Forbids inline scripts, requests to other origins, framing and content sniffing.
pub async fn add_security_headers(mut response: Response) -> Response {
    let policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    response.headers_mut().insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(policy));
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}
