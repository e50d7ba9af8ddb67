//! Refuses the peers that do not support the cluster version.

use crate::{ClusterVersion, Peer, RpcError, SUPPORTED_CLUSTER_VERSIONS};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Weak};

/// The peer of an incoming connection, and the newest version that both ends support.
type PeerVersion = (Peer, ClusterVersion);

/// Makes a node refuse the processes that do not support the cluster's version.
#[derive(Clone, Default)]
pub struct VersionGate {
    cluster_version: Arc<AtomicU8>,
    connections: Arc<Mutex<Vec<Weak<PeerVersion>>>>,
}

impl VersionGate {
    pub fn set_cluster_version(&self, version: ClusterVersion) {
        self.cluster_version.store(version, Ordering::Relaxed);
    }

    /// Includes a connection in [`Self::list_peers`] until the returned value is dropped.
    pub fn register_connection(&self, peer: Peer, version: ClusterVersion) -> Arc<PeerVersion> {
        let registration = Arc::new((peer, version));
        let mut connections = self.connections.lock();
        connections.retain(|connection| connection.strong_count() > 0);
        connections.push(Arc::downgrade(&registration));
        registration
    }

    pub fn list_peers(&self) -> Vec<PeerVersion> {
        self.connections
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .map(Arc::unwrap_or_clone)
            .collect()
    }

    /// The error counts as transient, so that a refused live tap keeps spooling until it is upgraded.
    pub fn check_peer_version(&self, version: ClusterVersion) -> Result<(), RpcError> {
        let required = self
            .cluster_version
            .load(Ordering::Relaxed)
            .max(*SUPPORTED_CLUSTER_VERSIONS.start());
        if version < required {
            return Err(RpcError::Failed(format!(
                "the cluster needs cluster version {required}, but this program supports at most {version}; \
                 install the release that the nodes run"
            )));
        }
        Ok(())
    }
}
