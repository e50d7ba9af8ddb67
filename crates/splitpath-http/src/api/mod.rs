//! The routes under `/api`, and their OpenAPI description.

mod admission;
mod billing;
mod cluster;
mod conditions;
mod download;
mod hours;
mod parameters;
mod ranges;
mod response;
mod upload;
mod withdrawals;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use axum::{Json, Router, middleware};
use splitpath_planning::dispute::MAX_SAMPLE_FILE_BYTES;
use splitpath_runtime::MemoryBudget;
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::HttpState;
use crate::error::ApiError;

pub const DESCRIPTION_PATH: &str = "/api/v1/openapi.json";
/// For traffic reports, again for provisional ones, and again for listings and statements. A result waits in memory until it is rendered.
const MAX_CONCURRENT_REPORT_COUNT: usize = 2;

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

pub fn build_routes(memory_budget: MemoryBudget, large_query_count: usize) -> Router<HttpState> {
    let create_admission = || {
        middleware::from_fn_with_state(
            Arc::new(Semaphore::new(MAX_CONCURRENT_REPORT_COUNT.min(large_query_count))),
            admission::admit_request,
        )
    };
    let download_budget = download::DownloadBudget::new(memory_budget.get_response_bytes());
    let (router, mut description) = OpenApiRouter::with_openapi(ApiDescription::openapi())
        .routes(routes!(ranges::post_dispute))
        .route_layer(DefaultBodyLimit::max(MAX_SAMPLE_FILE_BYTES))
        .routes(routes!(hours::list_hours))
        .routes(routes!(hours::list_versions))
        .routes(routes!(ranges::get_statement))
        .routes(routes!(ranges::get_capacity))
        .routes(routes!(ranges::get_comparison))
        .routes(routes!(ranges::get_savings))
        .routes(routes!(ranges::get_reconciliation))
        .routes(routes!(billing::list_bills, billing::issue_all_bills))
        .routes(routes!(billing::void_bill))
        .routes(routes!(billing::get_bill, billing::issue_bill))
        .route_layer(create_admission())
        .route_layer(middleware::from_fn_with_state(
            upload::create_budget(),
            upload::buffer_upload,
        ))
        .merge(
            OpenApiRouter::new()
                .routes(routes!(ranges::get_traffic))
                .route_layer(create_admission()),
        )
        .merge(
            OpenApiRouter::new()
                .routes(routes!(ranges::get_provisional_traffic))
                .route_layer(create_admission()),
        )
        .routes(routes!(ranges::get_breakdown))
        .routes(routes!(hours::get_hour))
        .routes(routes!(hours::list_hour_versions))
        .routes(routes!(hours::get_feed))
        .routes(routes!(hours::diff_versions))
        .routes(routes!(cluster::get_links, cluster::put_links))
        .routes(routes!(cluster::post_link_change))
        .routes(routes!(billing::list_contracts))
        .routes(routes!(billing::get_current_bill_months))
        .routes(routes!(billing::put_contract, billing::end_contract))
        .routes(routes!(cluster::get_status))
        .routes(routes!(withdrawals::post_withdrawal))
        .routes(routes!(withdrawals::post_move))
        .split_for_parts();
    response::describe_shared_responses(&mut description);
    let description = Arc::new(description);
    router
        .route_layer(middleware::from_fn_with_state(
            description.clone(),
            parameters::refuse_unknown_parameters,
        ))
        .route_layer(middleware::map_response_with_state(
            download_budget,
            download::charge_download,
        ))
        .route(DESCRIPTION_PATH, get(async || Json(description)))
}
