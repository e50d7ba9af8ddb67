//! Withdrawal of saved records.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use splitpath_node::withdrawal::{WithdrawalSummary, withdraw_records};
use splitpath_report::range::parse_utc_time;
use splitpath_state::Rejection;

use super::parameters::JsonBody;
use crate::HttpState;
use crate::error::ApiError;

#[derive(Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WithdrawalBody {
    tap: String,
    /// The start of the first 5-minute interval, in RFC 3339.
    from: String,
    /// The end of the last interval.
    to: String,
    /// The reason that the new versions and the audit log state.
    reason: String,
    /// Without it, the response only describes what would change.
    #[serde(default)]
    confirm: bool,
}

/// Take back what a tap has saved so far for a range of intervals
///
/// The response is that of `splitpath records withdraw --format json`. This needs an admin credential.
#[utoipa::path(post, path = "/api/v1/withdrawals", request_body = WithdrawalBody,
    responses((status = OK, body = Object), ApiError))]
pub async fn post_withdrawal(
    State(state): State<HttpState>,
    JsonBody(body): JsonBody<WithdrawalBody>,
) -> Result<Json<WithdrawalSummary>, ApiError> {
    let time_ms = parse_utc_time(&body.from)?..parse_utc_time(&body.to)?;
    match withdraw_records(&state.client, body.tap, time_ms, body.reason, body.confirm).await {
        Err(error) if error.is::<Rejection>() => Err(ApiError::new(StatusCode::BAD_REQUEST, error)),
        result => Ok(Json(result?)),
    }
}
