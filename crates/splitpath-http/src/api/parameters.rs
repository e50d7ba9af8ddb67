//! Extractors whose rejections are [`ApiError`]s, and the check for misspelled parameters.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, MatchedPath, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use crate::error::ApiError;

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub struct Query<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub struct Path<T>(pub T);

#[derive(FromRequest)]
#[from_request(via(axum::Json), rejection(ApiError))]
pub struct JsonBody<T>(pub T);

/// Refuses a query parameter that `description` does not list. Ignoring a misspelled filter would give a wrong total.
pub async fn refuse_unknown_parameters(
    State(description): State<Arc<OpenApi>>,
    path: MatchedPath,
    Query(pairs): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let operation = description
        .paths
        .paths
        .get(path.as_str())
        .and_then(|item| match *request.method() {
            Method::PUT => item.put.as_ref(),
            Method::POST => item.post.as_ref(),
            Method::DELETE => item.delete.as_ref(),
            _ => item.get.as_ref(),
        });
    let known_names = operation.map(list_query_parameters).unwrap_or_default();
    if let Some((name, _)) = pairs.iter().find(|(name, _)| !known_names.contains(&name.as_str())) {
        let cause = format!(
            "unknown parameter {name:?}; the known ones are [{}]",
            known_names.join(", ")
        );
        return Err(ApiError::new(StatusCode::BAD_REQUEST, cause));
    }
    Ok(next.run(request).await)
}

pub fn list_query_parameters(operation: &Operation) -> Vec<&str> {
    let names = operation
        .parameters
        .iter()
        .flatten()
        .filter_map(|parameter| match parameter {
            RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(parameter.name.as_str()),
            _ => None,
        });
    names.collect()
}
