//! The one place where errors become HTTP responses.

use std::collections::BTreeMap;

use axum::extract::rejection::{BytesRejection, JsonRejection, PathRejection, QueryRejection};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Serialize;
use splitpath_control::ControlError;
use splitpath_planning::billing::OutdatedVersionError;
use splitpath_report::range::QueryError;
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoResponses, ToSchema};

/// The body of every error response.
#[derive(Debug, Serialize, ToSchema)]
pub struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    #[serde(skip)]
    is_leader_unavailable: bool,
    /// The cause.
    error: String,
}

/// Marks the response to a request that failed because no leader answered.
#[derive(Clone)]
pub struct LeaderUnavailable;

impl ApiError {
    pub fn new(status: StatusCode, cause: impl ToString) -> Self {
        Self {
            status,
            is_leader_unavailable: false,
            error: cause.to_string(),
        }
    }
}

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        let status = if error.is::<QueryError>() {
            StatusCode::BAD_REQUEST
        } else if error.is::<OutdatedVersionError>() {
            StatusCode::CONFLICT
        } else {
            StatusCode::SERVICE_UNAVAILABLE
        };
        let is_leader_unavailable = matches!(error.downcast_ref(), Some(ControlError::Unavailable(_)));
        Self {
            is_leader_unavailable,
            ..Self::new(status, format!("{error:#}"))
        }
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        anyhow::Error::from(error).into()
    }
}

impl From<ControlError> for ApiError {
    fn from(error: ControlError) -> Self {
        match error {
            ControlError::Rejected(rejection) => Self::new(StatusCode::CONFLICT, rejection),
            unavailable => anyhow::Error::from(unavailable).into(),
        }
    }
}

macro_rules! convert_rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for ApiError {
            fn from(rejection: $rejection) -> Self {
                let status = Some(rejection.status()).filter(|&status| status != StatusCode::UNPROCESSABLE_ENTITY);
                Self::new(status.unwrap_or(StatusCode::BAD_REQUEST), rejection.body_text())
            }
        }
    )*};
}

convert_rejections!(BytesRejection, JsonRejection, PathRejection, QueryRejection);

impl IntoResponses for ApiError {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let describe_response = |(status, description): (&str, &str)| {
            let content = Content::new(Some(Ref::from_schema_name(Self::name())));
            (
                status.to_owned(),
                ResponseBuilder::new()
                    .description(description)
                    .content("application/json", content)
                    .into(),
            )
        };
        let responses = [
            (
                "4XX",
                "The request is invalid, is not permitted, or names something that does not exist.",
            ),
            ("503", "The node cannot answer now. Retry, or ask another node."),
        ];
        responses.map(describe_response).into()
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (
            self.status,
            self.is_leader_unavailable.then_some(Extension(LeaderUnavailable)),
            Json(self),
        )
            .into_response()
    }
}
