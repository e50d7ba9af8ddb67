//! What the leader knows about the exporters of a link, for `splitpath exporters`.

use serde::{Deserialize, Serialize};
use splitpath_proof::{Finding, LinkProof};
use splitpath_record::{MappingDigest, TapId};
use splitpath_runtime::define_rpc;
use std::collections::BTreeSet;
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

/// Asks any node for `LinkProof::get_option_mappings` of the link with this name. Requires cluster version 6.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetOptionMappings(pub String);

define_rpc!(GetOptionMappings => BTreeSet<MappingDigest>, method = 1052, lane = Control, access = Tap);
