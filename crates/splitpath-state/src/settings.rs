//! The settings that are fixed for the life of a cluster, and the command that creates it.

use super::membership::NodeDescriptor;
use serde::{Deserialize, Serialize};
use splitpath_record::JoinSettings;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// Random. It keeps the data directories of different clusters apart.
    pub cluster_id: u64,
    /// The key of the flow-key hash. A secret of the nodes: clients see 0.
    pub hash_seed: u64,
    pub join: JoinSettings,
    /// The key of the digests under which live flows are stored. It is set once, from cluster version 5 on. A secret
    /// of the nodes: clients see `None`.
    #[serde(with = "splitpath_record::since_v5")]
    pub digest_secret: Option<[u8; 16]>,
}

/// The operator's description of a new cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BootstrapConfig {
    pub taps: Vec<String>,
    pub rules_text: String,
    pub join: JoinSettings,
}

/// The first command of a cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Initialization {
    pub cluster_id: u64,
    pub hash_seed: u64,
    pub config: BootstrapConfig,
    pub nodes: Vec<NodeDescriptor>,
    pub wall_time_ms: u64,
}
