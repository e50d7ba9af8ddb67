//! The error of an invalid query.

use serde::Serialize;

/// The query is invalid or too large. Repeating it cannot succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, serde::Deserialize)]
#[error("{0}")]
pub struct QueryError(pub String);
