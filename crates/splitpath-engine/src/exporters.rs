//! What the leader knows about the exporters of a link, for `splitpath exporters`.

use serde::{Deserialize, Serialize};
use splitpath_proof::{Finding, LinkProof};
use splitpath_record::TapId;
use splitpath_runtime::define_rpc;
use std::time::Duration;

/// Asks any node for the proof of a link. Requires cluster version 5.
#[derive(Serialize, Deserialize)]
pub struct GetLinkProof {
    pub tap: TapId,
    /// A node that is not the leader sets this.
    pub is_forwarded: bool,
}

impl GetLinkProof {
    pub const TIMEOUT: Duration = Duration::from_secs(20);
}

#[derive(Serialize, Deserialize)]
pub struct LinkEvidence {
    pub proof: LinkProof,
    pub findings: Vec<Finding>,
}

define_rpc!(GetLinkProof => LinkEvidence, method = 310, lane = Bulk, access = Confidential);
