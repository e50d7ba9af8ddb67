//! The copies of the publications in the object store.

use crate::Archive;
use crate::archive::read_with_fallback;
use crate::publication::{Manifest, verify_publication};
use crate::store::format_file_name;
use anyhow::{Context, Result};
use bytes::Bytes;
use splitpath_objects::{EncryptedStore, Prefixes, REPORTS_DIRECTORY};
use splitpath_state::{ClusterState, PublicationId};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// The peers are asked again after this time, so that a slow store cannot replace a short wait for one of them.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the verified file of `id`, and the identifier of its predecessor.
pub async fn read_stored_publication(
    store: &EncryptedStore,
    prefixes: &Prefixes,
    id: PublicationId,
) -> Result<(Bytes, Option<PublicationId>)> {
    let name = format!("{REPORTS_DIRECTORY}/{}", format_file_name(id));
    let content = store.read_inherited(prefixes, &name).await?;
    verify_publication(id, &content).with_context(|| format!("invalid object {name}"))?;
    let previous_id = Manifest::from_file(id, &content)?.previous;
    Ok((content, previous_id))
}

impl Archive {
    /// Returns the publications of both chains, at least up to those of `state`.
    pub async fn list_committed_publications(&self, state: &ClusterState) -> Result<Vec<PublicationId>> {
        self.extend_catalog(state.archive.latest_id).await?;
        self.extend_document_catalog(state).await?;
        Ok(self.list_publications())
    }

    /// Returns the verified file of `id`, from this node or another.
    pub async fn read_whole_publication(&self, id: PublicationId) -> Result<Bytes> {
        let local_read = self.access_store(move |store| store.read_verified_file(id));
        let download = || async { Ok(Arc::unwrap_or_clone(self.fetch_publication(id).await?)) };
        Ok(read_with_fallback(local_read, download).await?.into())
    }

    /// Returns the verified file of `id` from the store, after the peers have failed with `peer_error`.
    pub(crate) async fn download_stored_copy(&self, id: PublicationId, peer_error: anyhow::Error) -> Result<Bytes> {
        let (Some(store), Ok(prefixes)) = (&self.object_store, Prefixes::from_state(&self.control.get_state())) else {
            return Err(peer_error);
        };
        match timeout(FALLBACK_TIMEOUT, read_stored_publication(store, &prefixes, id)).await {
            Ok(Ok((content, _))) => Ok(content),
            Ok(Err(error)) => Err(peer_error.context(format!("{error:#}"))),
            Err(_) => Err(peer_error),
        }
    }
}
