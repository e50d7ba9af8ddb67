//! Conditional requests.

use anyhow::Context;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use headers::{CacheControl, ETag, HeaderMapExt, IfNoneMatch};
use splitpath_record::Digest;

use crate::error::ApiError;

pub fn create_etag(body_digest: Digest) -> ETag {
    format!("\"{body_digest:.32}\"")
        .parse()
        .expect("quoted hex is a valid ETag")
}

/// Gives each successful response the digest of its body as ETag, and answers a matching `If-None-Match` with 304.
///
/// Caches must revalidate, because a correction can change the latest version of any hour.
pub async fn apply_etag(request: Request, next: Next) -> Result<Response, ApiError> {
    let condition = request.headers().typed_get::<IfNoneMatch>();
    let response = next.run(request).await;
    if response.status() != StatusCode::OK {
        return Ok(response);
    }
    let (mut parts, body) = response.into_parts();
    let (etag, body) = match parts.headers.typed_get() {
        Some(etag) => (etag, body),
        None => {
            let content = axum::body::to_bytes(body, usize::MAX)
                .await
                .context("cannot buffer the response")?;
            (create_etag(Digest::from_content(&content)), content.into())
        }
    };
    let is_unchanged = condition.is_some_and(|condition| !condition.precondition_passes(&etag));
    parts.headers.typed_insert(etag);
    parts
        .headers
        .typed_insert(CacheControl::new().with_private().with_no_cache());
    Ok(if is_unchanged {
        (StatusCode::NOT_MODIFIED, parts.headers).into_response()
    } else {
        (parts, body).into_response()
    })
}
