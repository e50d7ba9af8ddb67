//! The parameters that make a change safe to send from an old view, and safe to repeat.

use std::fmt::Debug;

use serde::Deserialize;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RequestKey {
    /// A unique text. A repetition of the request with the same key, on any node, stores nothing more, and succeeds if
    /// the first one has
    idempotency_key: Option<String>,
}

impl RequestKey {
    /// Returns the same number for each request with this key and `content`.
    pub fn compute_nonce(&self, content: &impl Debug) -> Option<u64> {
        let key = self.idempotency_key.as_ref()?;
        Some(splitpath_control::RequestKey::compute_digest(&format_args!(
            "{key:?} {content:?}"
        )))
    }

    /// For a request that does harm if it takes effect twice.
    pub fn identify_request(&self, content: &impl Debug) -> splitpath_control::RequestKey {
        use splitpath_control::RequestKey;
        (self.compute_nonce(content)).map_or_else(
            || RequestKey::Content(RequestKey::compute_digest(content)),
            RequestKey::Nonce,
        )
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LinkCondition {
    /// Change nothing unless this is the current `version` of the link settings
    pub expected_version: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ContractCondition {
    /// Change nothing unless this is the current `version` in `GET /contracts?link=LINK`
    pub expected_version: Option<String>,
}
