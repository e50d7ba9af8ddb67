//! The cluster version, which fixes the wire protocol, the Raft commands and their effects.

use std::ops::RangeInclusive;

pub type ClusterVersion = u8;

const OLDEST_CLUSTER_VERSION: ClusterVersion = 2;
pub const NEWEST_CLUSTER_VERSION: ClusterVersion = 5;
/// The versions at which this program can take part in a cluster. It also converts the stored data of all older ones.
pub const SUPPORTED_CLUSTER_VERSIONS: RangeInclusive<ClusterVersion> = OLDEST_CLUSTER_VERSION..=NEWEST_CLUSTER_VERSION;

/// Fails, with the remedy, if a cluster or its data at `version` is too new for this program.
pub fn check_cluster_version(version: ClusterVersion) -> anyhow::Result<()> {
    let newest = *SUPPORTED_CLUSTER_VERSIONS.end();
    anyhow::ensure!(
        version <= newest,
        "the cluster is at cluster version {version}, but this program supports at most {newest}; install a newer release"
    );
    Ok(())
}
