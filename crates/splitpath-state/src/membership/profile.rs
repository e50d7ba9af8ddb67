//! What a node's configuration says about its place in the cluster.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProfile {
    /// The nodes of a zone can be lost together. All nodes with the empty name form one zone.
    pub zone: String,
    /// The weight of the node's share of the partitions. 0 if it is unknown.
    pub core_count: u16,
    /// The node stores no batches, blobs or reports, and owns no partitions.
    pub is_vote_only: bool,
}
