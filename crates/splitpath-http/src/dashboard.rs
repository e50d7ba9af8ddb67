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
    "text/css; charset=utf-8" => ["style.css", "vendor/uplot.css"],
    "image/svg+xml" => ["icon.svg"],
    SCRIPT_TYPE => [
        "api.js", "chart.js", "colors.js", "columns.js", "controls.js", "counters.js", "coverage.js", "dom.js", "form.js",
        "format.js",
        "health.js", "link-settings.js", "loader.js", "main.js", "pages.js", "range.js", "route.js", "series.js",
        "time.js", "pages/bill.js", "pages/bills.js", "pages/capacity.js", "pages/changes.js", "pages/cluster.js",
        "pages/contracts.js", "pages/dispute.js", "pages/hour-versions.js", "pages/hour.js", "pages/hours.js",
        "pages/links.js", "pages/settings.js", "pages/traffic.js", "vendor/preact.js", "vendor/uplot.js",
        "pages/breakdown.js", "parse.js", "billing-change.js", "change-request.js", "fields.js", "pages/live.js",
        "pages/live-links.js", "pages/savings.js",
    ],
};

pub fn build_routes() -> Router<HttpState> {
    let time_zones = get(([(CONTENT_TYPE, SCRIPT_TYPE)], format_time_zone_module()));
    FILES.iter().fold(
        Router::new().route("/time-zones.js", time_zones),
        |router, &(path, content_type, content)| {
            router.route(
                path.trim_end_matches("index.html"),
                get(([(CONTENT_TYPE, content_type)], content)),
            )
        },
    )
}

/// Returns a JavaScript module with UTC and the zones that are named after a region and a city.
fn format_time_zone_module() -> String {
    const REGIONS: [&str; 9] = [
        "Africa",
        "America",
        "Antarctica",
        "Asia",
        "Atlantic",
        "Australia",
        "Europe",
        "Indian",
        "Pacific",
    ];
    let has_region = |name: &String| {
        name.split_once('/')
            .is_some_and(|(region, _)| REGIONS.contains(&region))
    };
    let mut names: Vec<_> = jiff::tz::db()
        .available()
        .map(|name| name.to_string())
        .filter(has_region)
        .collect();
    names.sort_unstable();
    format!("export const TIME_ZONES = [\"UTC\", ...{names:?}];")
}

/// Forbids inline scripts, requests to other origins, framing and content sniffing.
pub async fn add_security_headers(mut response: Response) -> Response {
    let policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    response
        .headers_mut()
        .insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(policy));
    response
        .headers_mut()
        .insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}
