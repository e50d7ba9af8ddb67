//! The routes under `/api`.

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use splitpath_node::status::{ClusterStatus, fetch_cluster_status};

use crate::HttpState;
use crate::error::ApiError;

pub fn build_routes() -> Router<HttpState> {
    Router::new().route("/api/v1/status", get(get_status))
}

async fn get_status(State(state): State<HttpState>) -> Result<Json<ClusterStatus>, ApiError> {
    Ok(Json(fetch_cluster_status(&state.client).await?))
}
