//! Keeps a restored cluster apart from its original, which may still run and has the same credentials.
//!
//! A backup names the original's addresses, so its node calls only its seeds until it is a member. The restore then
//! removes those addresses from the state, and gives the cluster a random *restore id*, which each of its nodes stores.

use super::restore::RestoreMode;
use crate::ControlError;
use crate::service::ControlService;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use splitpath_runtime::{Lane, Message, Network, RequestEncoder, RpcError, WorkClass};
use splitpath_state::{ClusterState, Rejection};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Starts the name of an empty file, which ends with the restore id. A crash can leave the previous one beside it.
const MARKER_PREFIX: &str = "restore-id-";

/// The network of a node's control service.
pub struct SeedFilter {
    network: Arc<dyn Network>,
    seeds: BTreeSet<String>,
    is_active: AtomicBool,
}

impl SeedFilter {
    /// While `is_active`, only the addresses `seeds` can be called.
    pub fn new(network: Arc<dyn Network>, seeds: BTreeSet<String>, is_active: bool) -> Self {
        Self {
            network,
            seeds,
            is_active: is_active.into(),
        }
    }

    pub fn allows_address(&self, address: &str) -> bool {
        !self.is_active.load(Ordering::Relaxed) || self.seeds.contains(address)
    }

    pub fn allow_all_addresses(&self) {
        self.is_active.store(false, Ordering::Relaxed);
    }
}

impl Network for SeedFilter {
    fn send_request<'a>(
        &'a self,
        address: &'a str,
        lane: Lane,
        method: u16,
        encode_request: RequestEncoder<'a>,
    ) -> BoxFuture<'a, Result<Message, RpcError>> {
        if self.allows_address(address) {
            return self.network.send_request(address, lane, method, encode_request);
        }
        let cause = format!("a restored node calls only its `seeds`, and those lack {address}");
        ready(Err(RpcError::Unreachable(cause))).boxed()
    }
}

fn format_marker_name(restore_id: u64) -> String {
    format!("{MARKER_PREFIX}{restore_id:016x}")
}

async fn list_markers(service: &ControlService) -> io::Result<Vec<String>> {
    let (disk, directory) = (service.environment.disk.clone(), service.config.directory.clone());
    let mut names = (service
        .environment
        .run_blocking(WorkClass::Io, move || disk.list_directory(&directory)))
    .await?;
    names.retain(|name| name.starts_with(MARKER_PREFIX));
    Ok(names)
}

/// Fails unless this node is new, or belongs to the cluster with `state` or to the one whose backup that has restored.
pub(crate) async fn check_restore_id(service: &ControlService, state: &ClusterState) -> Result<(), ControlError> {
    let restored = state.settings.restored;
    let has_backup =
        matches!(service.restore_mode, Some(RestoreMode::ForceQuorum { .. })) && !*service.is_ready.borrow();
    let cause = if has_backup {
        if restored.is_some_and(|restored| restored.node == service.node.id) {
            return Ok(());
        }
        "it has a restored backup, but its `seeds` belong to a running cluster. To rehearse a restore, give all nodes of \
         the rehearsal other `seeds`. To join that cluster, empty this node's data directory"
    } else {
        let markers = (list_markers(service).await)
            .map_err(|error| ControlError::Unavailable(format!("cannot read the restore id: {error}")))?;
        let has_id = |id: Option<u64>| id.map_or(markers.is_empty(), |id| markers.contains(&format_marker_name(id)));
        // A member in the backup may have joined an earlier restore of it. It has no address until it registers here.
        let is_awaited = state.membership.get_address(service.node.id) == Some("");
        if service.identity.lock().cluster_id.is_none()
            || has_id(state.settings.get_restore_id())
            || restored.is_some_and(|restored| has_id(restored.previous_id) || is_awaited)
        {
            return Ok(());
        }
        "its data directory belongs to another cluster, which was restored from a backup"
    };
    Err(Rejection::Invalid(cause.to_owned()).into())
}

/// Ties this node to the cluster with `state`. Must precede its registration there.
pub(crate) async fn store_restore_id(service: &ControlService, state: &ClusterState) -> Result<(), ControlError> {
    let Some(own_name) = state.settings.get_restore_id().map(format_marker_name) else {
        return Ok(());
    };
    let store_id = async {
        let names = list_markers(service).await?;
        let (disk, directory) = (service.environment.disk.clone(), service.config.directory.clone());
        let replace_markers = move || {
            if !names.contains(&own_name) {
                disk.replace_file(&directory.join(&own_name), &[])?;
            }
            (names.iter().filter(|&name| *name != own_name))
                .try_for_each(|name| disk.remove_file(&directory.join(name)))
        };
        service.environment.run_blocking(WorkClass::Io, replace_markers).await
    };
    (store_id.await).map_err(|error| ControlError::Unavailable(format!("cannot store the restore id: {error}")))
}
