//! The cluster version, which fixes the wire protocol, the Raft commands and their effects.

use std::ops::RangeInclusive;

pub type ClusterVersion = u8;

/// The version of the oldest commands that a Raft log can hold, apart from those of the frozen state machine of 0.1.0.
pub const OLDEST_STORED_VERSION: ClusterVersion = 2;
/// The first leader raises older stored data to this version, before any other role starts.
pub const OLDEST_PEER_VERSION: ClusterVersion = 4;
pub const NEWEST_CLUSTER_VERSION: ClusterVersion = 6;
/// The versions at which this program can take part in a cluster.
pub const SUPPORTED_CLUSTER_VERSIONS: RangeInclusive<ClusterVersion> = OLDEST_PEER_VERSION..=NEWEST_CLUSTER_VERSION;

/// Fails, with the remedy, if a cluster or its data at `version` is too new for this program.
pub fn check_cluster_version(version: ClusterVersion) -> anyhow::Result<()> {
    let newest = *SUPPORTED_CLUSTER_VERSIONS.end();
    anyhow::ensure!(
        version <= newest,
        "the cluster is at cluster version {version}, but this program supports at most {newest}; install a newer release"
    );
    Ok(())
}
