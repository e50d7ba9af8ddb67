//! Reports over a range of time.

use anyhow::Context;
use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use axum::response::Response;
use splitpath_breakdown::{Breakdown, BreakdownOptions};
use splitpath_engine::{BreakdownQuery, fetch_provisional_traffic};
use splitpath_planning::billing::{AnnotatedStatementQuery, Savings, SavingsOptions, SavingsQuery};
use splitpath_planning::capacity::{CapacityOptions, CapacityPlan, CapacityQuery};
use splitpath_planning::comparison::{Comparison, ComparisonOptions, ComparisonQuery};
use splitpath_planning::dispute::{Dispute, DisputeOptions, DisputeQuery, ImportOptions};
use splitpath_report::provisional::{ProvisionalOptions, ProvisionalTraffic};
use splitpath_report::range::{
    RangeParameters, Reconciliation, ReconciliationOptions, ReconciliationQuery, Statement, StatementOptions,
    StatementQuery, TrafficOptions, TrafficQuery, TrafficReport,
};
use tokio_util::sync::CancellationToken;

use super::parameters::Query;
use super::response::OutputParameters;
use crate::HttpState;
use crate::error::ApiError;

/// Traffic over a range, by label, application, link, direction, remote AS, evidence, reverse link and time
#[utoipa::path(get, path = "/api/v1/traffic", params(RangeParameters, TrafficOptions, OutputParameters),
    responses((status = OK, body = TrafficReport), ApiError))]
pub async fn get_traffic(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(options): Query<TrafficOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    output
        .build_response(
            &state,
            "traffic",
            state.node.archive.run_query(TrafficQuery { range, options }).await?,
        )
        .await
}

/// Each link's recent traffic and current rate, from its tap's saved counters. It can change, and is never billed
#[utoipa::path(get, path = "/api/v1/traffic/provisional", params(ProvisionalOptions, OutputParameters),
    responses((status = OK, body = ProvisionalTraffic), ApiError))]
pub async fn get_provisional_traffic(
    State(state): State<HttpState>,
    Query(options): Query<ProvisionalOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    let traffic = fetch_provisional_traffic(&state.client, options).await?;
    output.build_response(&state, "provisional-traffic", traffic).await
}

/// The 95th percentile, utilisation and busy hour of each link and group
#[utoipa::path(get, path = "/api/v1/statement", params(RangeParameters, StatementOptions, OutputParameters),
    responses((status = OK, body = Statement), ApiError))]
pub async fn get_statement(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(mut options): Query<StatementOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    options.samples |= output.needs_all_tables();
    output
        .build_response(
            &state,
            "statement",
            state
                .node
                .archive
                .run_query(AnnotatedStatementQuery(StatementQuery { range, options }))
                .await?,
        )
        .await
}

/// Weekly 95th percentiles, trends, upgrade dates and failure loads. The default range is the last year
#[utoipa::path(get, path = "/api/v1/capacity", params(RangeParameters, CapacityOptions, OutputParameters),
    responses((status = OK, body = CapacityPlan), ApiError))]
pub async fn get_capacity(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(options): Query<CapacityOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    output
        .build_response(
            &state,
            "capacity",
            state.node.archive.run_query(CapacityQuery { range, options }).await?,
        )
        .await
}

/// What a link's bill would be without some of one network's traffic, or the ranking of its networks by that
#[utoipa::path(get, path = "/api/v1/savings", params(RangeParameters, SavingsOptions, OutputParameters),
    responses((status = OK, body = Savings), ApiError))]
pub async fn get_savings(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(options): Query<SavingsOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    let savings = state.node.archive.run_query(SavingsQuery { range, options }).await?;
    output.build_response(&state, "savings", savings).await
}

/// The applications and links whose mean rates moved most between two periods
#[utoipa::path(get, path = "/api/v1/comparison", params(RangeParameters, ComparisonOptions, OutputParameters),
    responses((status = OK, body = Comparison), ApiError))]
pub async fn get_comparison(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(options): Query<ComparisonOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    output
        .build_response(
            &state,
            "comparison",
            state.node.archive.run_query(ComparisonQuery { range, options }).await?,
        )
        .await
}

/// Why a peer's billable rate differs from ours
///
/// The body is the peer's CSV or xlsx file, whose times are the default range. Nothing is stored, so a read credential
/// is enough.
#[utoipa::path(post, path = "/api/v1/dispute", params(RangeParameters, DisputeOptions, ImportOptions, OutputParameters),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = Dispute), ApiError))]
pub async fn post_dispute(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(options): Query<DisputeOptions>,
    Query(import): Query<ImportOptions>,
    Query(output): Query<OutputParameters>,
    Extension(cancellation): Extension<CancellationToken>,
    content: Result<Bytes, BytesRejection>,
) -> Result<Response, ApiError> {
    let content = content?;
    let dispute = state.node.archive.run_query(DisputeQuery {
        range,
        options,
        import,
        content,
    });
    let dispute = cancellation
        .run_until_cancelled(dispute)
        .await
        .context("the request was cancelled")??;
    output.build_response(&state, "dispute", dispute).await
}

/// A label's top server domains, prefixes and ports, in at most an hour. The default range is the last hour
#[utoipa::path(get, path = "/api/v1/breakdown", params(RangeParameters, BreakdownOptions, OutputParameters),
    responses((status = OK, body = Breakdown), ApiError))]
pub async fn get_breakdown(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(options): Query<BreakdownOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    output
        .build_response(
            &state,
            "breakdown",
            BreakdownQuery { range, options }.send_to(&state.client).await?,
        )
        .await
}

/// The flows of each link, direction and hour, beside the routers' interface counters.
#[utoipa::path(get, path = "/api/v1/reconciliation", params(RangeParameters, ReconciliationOptions, OutputParameters),
    responses((status = OK, body = Reconciliation), ApiError))]
pub async fn get_reconciliation(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(options): Query<ReconciliationOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    let query = ReconciliationQuery {
        range,
        options,
        omits_rows: false,
    };
    let reconciliation = state.node.archive.run_query(query).await?;
    output.build_response(&state, "reconciliation", reconciliation).await
}
