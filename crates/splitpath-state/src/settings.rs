//! The settings that are fixed for the life of a cluster, and the command that creates it.

use super::membership::NodeDescriptor;
use serde::{Deserialize, Serialize};
use splitpath_record::{JoinSettings, NodeId};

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
    /// Set by the last restore of a backup. `cluster_id` stays that of the original, because it names the stored objects.
    #[serde(with = "splitpath_record::since_v6")]
    pub restored: Option<RestoredIdentity>,
}

/// Tells a restored cluster from its original, and from other restores of the same backup.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RestoredIdentity {
    /// Random.
    pub id: u64,
    /// That of the original, if it was restored too.
    pub previous_id: Option<u64>,
    /// The node that had the backup.
    pub node: NodeId,
    /// The longest retention of the earlier clusters, until a leader has been configured with it. Their objects stay for
    /// that long, so a rehearsal that is set up with a shorter one deletes nothing that its stopped original needs.
    pub inherited_retention_ms: u64,
}

impl ClusterSettings {
    pub fn get_restore_id(&self) -> Option<u64> {
        self.restored.map(|restored| restored.id)
    }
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
