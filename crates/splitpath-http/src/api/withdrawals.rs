//! Withdrawals and moves of saved records.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use splitpath_node::moves::{MoveOptions, MoveSummary, move_records};
use splitpath_node::withdrawal::{WithdrawalSummary, withdraw_records};
use splitpath_report::range::parse_utc_time;
use splitpath_state::Rejection;

use super::conditions::RequestKey;
use super::parameters::{JsonBody, Query};
use crate::HttpState;
use crate::error::ApiError;

#[derive(Debug, Deserialize, utoipa::ToSchema)]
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
#[utoipa::path(post, path = "/api/v1/withdrawals", params(RequestKey), request_body = WithdrawalBody,
    responses((status = OK, body = Object), ApiError))]
pub async fn post_withdrawal(
    State(state): State<HttpState>,
    Query(key): Query<RequestKey>,
    JsonBody(body): JsonBody<WithdrawalBody>,
) -> Result<Json<WithdrawalSummary>, ApiError> {
    let key = Some(key.identify_request(&body));
    let time_ms = parse_utc_time(&body.from)?..parse_utc_time(&body.to)?;
    create_response(withdraw_records(&state.client, body.tap, time_ms, body.reason, body.confirm, key).await)
}

#[derive(Debug, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveBody {
    /// The tap that has the records.
    tap: String,
    /// The tap that gets them.
    to_tap: String,
    /// The start of the first 5-minute interval, in RFC 3339.
    from: String,
    /// The end of the last interval.
    to: String,
    /// Also move the records of `to_tap` to `tap`.
    #[serde(default)]
    swap: bool,
    /// Exchange `in` and `out` in all moved records.
    #[serde(default)]
    reverse_direction: bool,
    /// The reason that the new versions and the audit log state.
    reason: String,
    /// Without it, the response only describes what would change.
    #[serde(default)]
    confirm: bool,
}

/// Move what a tap has saved so far for a range of intervals to another tap
///
/// The response is that of `splitpath records move --format json`. This needs an admin credential.
#[utoipa::path(post, path = "/api/v1/moves", params(RequestKey), request_body = MoveBody,
    responses((status = OK, body = Object), ApiError))]
pub async fn post_move(
    State(state): State<HttpState>,
    Query(key): Query<RequestKey>,
    JsonBody(body): JsonBody<MoveBody>,
) -> Result<Json<MoveSummary>, ApiError> {
    let options = MoveOptions {
        key: Some(key.identify_request(&body)),
        tap_names: [body.tap, body.to_tap],
        time_ms: parse_utc_time(&body.from)?..parse_utc_time(&body.to)?,
        is_swap: body.swap,
        is_reversed: body.reverse_direction,
        reason: body.reason,
        is_confirmed: body.confirm,
    };
    create_response(move_records(&state.client, options).await)
}

fn create_response<T>(result: anyhow::Result<T>) -> Result<Json<T>, ApiError> {
    match result {
        Err(error) if error.is::<Rejection>() => Err(ApiError::new(StatusCode::BAD_REQUEST, error)),
        result => Ok(Json(result?)),
    }
}
