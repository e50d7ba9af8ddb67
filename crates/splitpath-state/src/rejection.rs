//! Why the state machine refuses a command.

use serde::{Deserialize, Serialize};

/// The reason why the state machine refused a command.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    /// The command is not allowed in the current state, for a reason that an operator can read.
    #[error("{0}")]
    Invalid(String),
    /// The command was prepared from an earlier state. Its proposer starts again from the current one.
    #[error(transparent)]
    Conflict(#[from] Conflict),
}

/// What has changed since a processing command was prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Conflict {
    #[error("the revision has ended")]
    Revision,
    #[error("the plan or its input has changed")]
    Plan,
    #[error("the partitions are already committed or reassigned")]
    Partitions,
    #[error("the sums have changed")]
    Sums,
    #[error("the archive has changed")]
    Archive,
    #[error("the corrections or their phases have changed")]
    Correction,
    #[error("the checkpoint can no longer become the retention floor")]
    Floor,
}
