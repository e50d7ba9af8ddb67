//! The cluster's status and link settings.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use splitpath_control::Command;
use splitpath_node::status::{ClusterStatus, fetch_cluster_status};
use splitpath_record::LinkSettings;

use super::parameters::JsonBody;
use crate::HttpState;
use crate::error::ApiError;

/// The nodes, the taps, and what the next report waits for, as `splitpath status --format json` prints them
#[utoipa::path(get, path = "/api/v1/status", responses((status = OK, body = Object), ApiError))]
pub async fn get_status(State(state): State<HttpState>) -> Result<Json<ClusterStatus>, ApiError> {
    Ok(Json(fetch_cluster_status(&state.client).await?))
}

/// The current link capacities and groups
#[utoipa::path(get, path = "/api/v1/links", responses((status = OK, body = LinkSettings), ApiError))]
pub async fn get_links(State(state): State<HttpState>) -> Result<Json<Arc<LinkSettings>>, ApiError> {
    Ok(Json(state.node.control.fetch_state().await?.links.get_current()))
}

/// Replace the link capacities and groups
///
/// `version` must be the current version plus 1. This needs an admin credential.
#[utoipa::path(put, path = "/api/v1/links", request_body = LinkSettings,
    responses((status = NO_CONTENT, description = "The settings are committed."), ApiError))]
pub async fn put_links(
    State(state): State<HttpState>,
    JsonBody(settings): JsonBody<LinkSettings>,
) -> Result<StatusCode, ApiError> {
    state.node.control.propose(Command::SetLinks(settings)).await?;
    Ok(StatusCode::NO_CONTENT)
}
