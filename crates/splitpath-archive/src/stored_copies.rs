//! The copies of the publications in the object store.
//!
//! From cluster version 6 on, a large file is uploaded in *slices*. The first has the file's name and is written last, and
//! the name of each other ends with its offset.

use crate::Archive;
use crate::archive::read_with_fallback;
use crate::publication::{Manifest, PREFIX_LENGTH, parse_manifest_length, verify_publication};
use crate::store::format_file_name;
use crate::transfer::get_max_buffered_bytes;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use splitpath_objects::{EncryptedStore, Prefixes, REPORTS_DIRECTORY};
use splitpath_runtime::WorkClass;
use splitpath_state::{ClusterState, PublicationId};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// The peers are asked again after this time, so that a slow store cannot replace a short wait for one of them.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(10);
/// A large file gets the time that it takes at this rate in addition.
const MIN_FALLBACK_BYTES_PER_MS: u64 = 1_000;

fn format_slice_name(id: PublicationId, offset: u64) -> String {
    let suffix = if offset == 0 {
        String::new()
    } else {
        format!(".{offset}")
    };
    format!("{REPORTS_DIRECTORY}/{}{suffix}", format_file_name(id))
}

async fn read_slice(store: &EncryptedStore, prefixes: &Prefixes, id: PublicationId, offset: u64) -> Result<Bytes> {
    let name = format_slice_name(id, offset);
    let slice = store.read_inherited(prefixes, &name).await?;
    ensure!(!slice.is_empty(), "object {name} is empty");
    Ok(slice)
}

/// Returns the verified file of `id`, and the files that it depends on.
pub async fn read_stored_publication(
    store: &EncryptedStore,
    prefixes: &Prefixes,
    id: PublicationId,
) -> Result<(Bytes, Vec<PublicationId>)> {
    let extend_content = async |content: &mut Vec<u8>, min_length: usize| {
        while content.len() < min_length {
            content.extend_from_slice(&read_slice(store, prefixes, id, content.len() as u64).await?);
        }
        anyhow::Ok(())
    };
    let describe_object = || format!("invalid object {}", format_slice_name(id, 0));
    let mut content = Vec::from(read_slice(store, prefixes, id, 0).await?);
    let manifest_length = parse_manifest_length(&content).with_context(describe_object)?;
    extend_content(&mut content, PREFIX_LENGTH + manifest_length).await?;
    let manifest = Manifest::from_file(id, &content).with_context(describe_object)?;
    extend_content(&mut content, manifest.get_file_length() as usize).await?;
    verify_publication(id, &content).with_context(describe_object)?;
    Ok((content.into(), manifest.list_dependencies()))
}

impl Archive {
    /// Returns the publications of both chains and their packs, at least up to those of `state`.
    pub async fn list_committed_publications(&self, state: &ClusterState) -> Result<Vec<PublicationId>> {
        self.extend_catalog(state.archive.latest_id).await?;
        self.extend_document_catalog(state).await?;
        Ok(self.list_publications())
    }

    /// Writes the file of `id` to the generation of `prefixes`.
    pub async fn upload_publication(
        &self,
        store: &EncryptedStore,
        prefixes: &Prefixes,
        id: PublicationId,
    ) -> Result<()> {
        let write_slice = async |offset, content: Bytes| {
            store
                .write_object(&prefixes.format_name(&format_slice_name(id, offset)), vec![content])
                .await
        };
        if !self.is_large_file(id) || self.control.get_state().cluster_version < 6 {
            return write_slice(0, self.read_whole_publication(id).await?).await;
        }
        self.restore_if_damaged(id, WorkClass::Io).await?;
        let (file_length, max_length) = (self.get_known_length(id), get_max_buffered_bytes());
        for offset in (0..file_length.div_ceil(max_length))
            .rev()
            .map(|index| index * max_length)
        {
            let length = max_length.min(file_length - offset) as usize;
            let slice = self.access_store(move |store| store.read_range(id, offset, length));
            write_slice(offset, slice.await?.into()).await?;
        }
        Ok(())
    }

    /// Reads each object of the file of `id`. Their encryption authenticates them.
    pub async fn check_stored_copy(
        &self,
        store: &EncryptedStore,
        prefixes: &Prefixes,
        id: PublicationId,
    ) -> Result<()> {
        let mut offset = 0;
        while offset < self.get_known_length(id).max(1) {
            offset += read_slice(store, prefixes, id, offset).await?.len() as u64;
        }
        Ok(())
    }

    /// Returns 0 for packs and documents, which have no slices.
    fn get_known_length(&self, id: PublicationId) -> u64 {
        self.catalog.read().find_file_length(id).unwrap_or(0)
    }

    /// Writes the large file of `id` from the store, after the peers have failed with `peer_error`.
    pub(crate) async fn restore_from_store(&self, id: PublicationId, peer_error: anyhow::Error) -> Result<()> {
        let (Some(store), Ok(prefixes)) = (&self.object_store, &Prefixes::from_state(&self.control.get_state())) else {
            return Err(peer_error);
        };
        let read_piece = |offset| async move { Ok(read_slice(store, prefixes, id, offset).await?.into()) };
        let result = self.write_large_file(id, self.get_known_length(id), read_piece).await;
        result.map_err(|error| peer_error.context(format!("{error:#}")))
    }

    /// Returns the verified file of `id`, from this node or another.
    async fn read_whole_publication(&self, id: PublicationId) -> Result<Bytes> {
        let local_read = self.access_store(move |store| store.read_verified_file(id));
        let download = || async { Ok(Arc::unwrap_or_clone(self.fetch_publication(id).await?)) };
        Ok(read_with_fallback(local_read, download).await?.into())
    }

    /// Returns the verified file of `id` from the store, after the peers have failed with `peer_error`.
    pub(crate) async fn download_stored_copy(&self, id: PublicationId, peer_error: anyhow::Error) -> Result<Bytes> {
        let (Some(store), Ok(prefixes)) = (&self.object_store, Prefixes::from_state(&self.control.get_state())) else {
            return Err(peer_error);
        };
        let transfer_duration = Duration::from_millis(self.get_known_length(id) / MIN_FALLBACK_BYTES_PER_MS);
        match timeout(
            FALLBACK_TIMEOUT + transfer_duration,
            read_stored_publication(store, &prefixes, id),
        )
        .await
        {
            Ok(Ok((content, _))) => Ok(content),
            Ok(Err(error)) => Err(peer_error.context(format!("{error:#}"))),
            Err(_) => Err(peer_error),
        }
    }
}
