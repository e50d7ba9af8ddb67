//! Limits how many large reports a node computes and renders at once.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::error::ApiError;

const QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_AFTER_SECONDS: &str = "10";

/// Runs `request` once it has one of `permits`, or refuses it after a timeout. The request gets a
/// [`CancellationToken`] as an extension, which is cancelled when the client disconnects.
pub async fn admit_request(
    State(permits): State<Arc<Semaphore>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let Ok(permit) = tokio::time::timeout(QUEUE_TIMEOUT, permits.acquire_owned()).await else {
        return Ok(refuse_as_busy(&format!(
            "the request waited {QUEUE_TIMEOUT:?} for other reports"
        )));
    };
    let cancellation = CancellationToken::new();
    request.extensions_mut().insert(cancellation.clone());
    let _cancellation_guard = cancellation.drop_guard();
    // The task keeps the permit while its blocking work runs, even if the client disconnects.
    let task = tokio::spawn(async move {
        let _permit = permit;
        next.run(request).await
    });
    Ok(task.await.context("the request was cancelled")?)
}

pub fn refuse_as_busy(cause: &str) -> Response {
    let error = ApiError::new(
        StatusCode::SERVICE_UNAVAILABLE,
        format!("the node is busy: {cause}; retry, or ask another node"),
    );
    ([(RETRY_AFTER, RETRY_AFTER_SECONDS)], error).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{Router, middleware, routing};
    use tower::ServiceExt;

    #[tokio::test(start_paused = true)]
    async fn abandoned_request_is_cancelled() {
        let permits = Arc::new(Semaphore::new(1));
        let wait_for_cancellation = async |token: axum::Extension<CancellationToken>| token.cancelled().await;
        let router = Router::new()
            .route("/", routing::get(wait_for_cancellation))
            .layer(middleware::from_fn_with_state(permits.clone(), admit_request));
        let response = router.oneshot(Request::<String>::default());
        assert!(tokio::time::timeout(QUEUE_TIMEOUT, response).await.is_err());
        assert!(tokio::time::timeout(QUEUE_TIMEOUT, permits.acquire()).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_request_keeps_its_permit_until_its_work_ends() {
        let router = Router::new()
            .route("/", routing::get(async || tokio::time::sleep(2 * QUEUE_TIMEOUT).await))
            .layer(middleware::from_fn_with_state(
                Arc::new(Semaphore::new(1)),
                admit_request,
            ));
        let send_request = async || {
            router
                .clone()
                .oneshot(Request::<String>::default())
                .await
                .unwrap()
                .status()
        };
        assert!(
            tokio::time::timeout(Duration::from_secs(1), send_request())
                .await
                .is_err()
        );
        assert_eq!(send_request().await, StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(send_request().await, StatusCode::OK);
    }
}
