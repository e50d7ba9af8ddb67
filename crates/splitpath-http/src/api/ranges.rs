//! Reports over a range of time.

use axum::extract::State;
use axum::response::Response;
use splitpath_report::range::{
    RangeParameters, Statement, StatementOptions, StatementQuery, TrafficOptions, TrafficQuery, TrafficReport,
};

use super::parameters::Query;
use super::response::OutputParameters;
use crate::HttpState;
use crate::error::ApiError;

/// Traffic over a range, by label, application, link, direction and time
#[utoipa::path(get, path = "/api/v1/traffic", params(RangeParameters, TrafficOptions, OutputParameters),
    responses((status = OK, body = TrafficReport), ApiError))]
pub async fn get_traffic(
    State(state): State<HttpState>,
    Query(range): Query<RangeParameters>,
    Query(options): Query<TrafficOptions>,
    Query(output): Query<OutputParameters>,
) -> Result<Response, ApiError> {
    output.build_response("traffic", state.node.archive.run_query(TrafficQuery { range, options }).await?).await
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
    output.build_response("statement", state.node.archive.run_query(StatementQuery { range, options }).await?).await
}
