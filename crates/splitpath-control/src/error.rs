//! Why a request to the leader failed.

use splitpath_state::Rejection;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    /// The state machine or the access check refused the request.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// No leader answered before the timeout. A proposal may still be applied.
    #[error("{0}")]
    Unavailable(String),
}
