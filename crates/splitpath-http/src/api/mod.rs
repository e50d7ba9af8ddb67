//! The routes under `/api`, and their OpenAPI description.

mod cluster;
mod hours;
mod parameters;
mod ranges;
mod response;
mod withdrawals;

use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router, middleware};
use tower::limit::GlobalConcurrencyLimitLayer;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::HttpState;
use crate::error::ApiError;

/// Bounds memory: rendering the largest traffic report takes several hundred megabytes.
const MAX_CONCURRENT_TRAFFIC_REQUESTS: usize = 2;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "splitpath",
        description = "Exact traffic reports. Counters are JSON integers that can exceed 2^53 and 2^64: \
                       parse them without converting to floating point."
    ),
    components(schemas(ApiError))
)]
struct ApiDescription;

pub fn build_routes() -> Router<HttpState> {
    let (router, mut description) = OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(ranges::get_traffic))
        .route_layer(GlobalConcurrencyLimitLayer::new(MAX_CONCURRENT_TRAFFIC_REQUESTS))
        .routes(routes!(hours::list_hours))
        .routes(routes!(hours::get_hour))
        .routes(routes!(hours::list_hour_versions))
        .routes(routes!(hours::diff_versions))
        .routes(routes!(hours::list_versions))
        .routes(routes!(ranges::get_statement))
        .routes(routes!(cluster::get_links, cluster::put_links))
        .routes(routes!(cluster::post_link_change))
        .routes(routes!(cluster::get_status))
        .routes(routes!(withdrawals::post_withdrawal))
        .split_for_parts();
    response::describe_shared_responses(&mut description);
    let description = Arc::new(description);
    router
        .route_layer(middleware::from_fn_with_state(description.clone(), parameters::refuse_unknown_parameters))
        .route("/api/v1/openapi.json", get(async || Json(description)))
}
