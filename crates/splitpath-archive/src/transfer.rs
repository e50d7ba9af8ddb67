//! Downloads of publications from other nodes, or else from the object store.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{Stream, StreamExt, stream};
use splitpath_control::ControlClient;
use splitpath_record::NodeId;
use splitpath_runtime::{Environment, WorkClass, get_limits};
use splitpath_state::PublicationId;

use crate::Archive;
use crate::body_writer::get_max_pack_bytes;
use crate::document_catalog::DocumentLocation;
use crate::packs::describe_file;
use crate::protocol::{CopyPublication, ReadManifest, ReadRange};
use crate::publication::{Manifest, PREFIX_LENGTH, parse_manifest_length, verify_publication};
use crate::store::format_file_name;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer reads one page from its disk while it sends another.
const CONCURRENT_PAGE_COUNT: usize = 2;
/// Peers are asked concurrently, so that one paused peer delays nothing.
const CONCURRENT_PEER_COUNT: usize = 3;

/// A longer file is transferred in pieces of this size. Only earlier cluster versions have such publications of reports.
pub fn get_max_buffered_bytes() -> u64 {
    4 * get_max_pack_bytes() as u64
}

impl Archive {
    /// Downloads the manifest of `id` from the first peer that has an intact one.
    pub(crate) async fn download_manifest(&self, id: PublicationId) -> Result<Manifest> {
        match self.try_holders(id, |_, manifest| async { Ok(manifest) }).await {
            Err(error) => Manifest::from_file(id, &self.download_stored_copy(id, error).await?),
            manifest => manifest,
        }
    }

    /// Downloads one document from the first peer that has it intact.
    pub(crate) async fn download_document(&self, location: &DocumentLocation) -> Result<Vec<u8>> {
        let DocumentLocation {
            publication,
            offset,
            header,
        } = location;
        let download = self.try_holders(*publication, |address, _| async move {
            let content = request_range(
                &self.environment,
                &address,
                *publication,
                *offset..offset + header.length as u64,
            )
            .await?;
            header.verify_content(&content).map(|()| content)
        });
        match download.await {
            Err(error) => {
                let content = self.download_stored_copy(*publication, error).await?;
                Ok(content[*offset as usize..][..header.length].to_vec())
            }
            content => content,
        }
    }

    /// Downloads and pins the content of `id` from the first peer that has an intact file.
    pub(crate) async fn fetch_publication(&self, id: PublicationId) -> Result<Arc<Vec<u8>>> {
        let download = self.try_holders(id, |address, manifest| async move {
            self.fetch_content(&address, id, &manifest).await
        });
        match download.await {
            Err(error) => (self.pin_content(id, self.download_stored_copy(id, error).await?.into())).await,
            content => content,
        }
    }

    /// Stores a prepared publication with its packs, or one pack, and returns this node's identifier.
    pub(crate) async fn accept_copy(&self, CopyPublication { id, source }: CopyPublication) -> Result<NodeId> {
        // An earlier attempt may have copied it.
        if id.is_pack() && self.has_intact_file(id, WorkClass::Io).await {
            return Ok(self.control.node_id());
        }
        let state = self.control.get_state();
        let member = state
            .membership
            .members
            .get(&source)
            .with_context(|| format!("node {source} is not a member"))?;
        let manifest = request_manifest(&self.environment, &member.address, id).await?;
        self.check_free_space(manifest.get_file_length()).await?;
        self.copy_missing_packs(manifest.get_packs(), Some(&member.address))
            .await?;
        self.download_file(&member.address, id, &manifest).await?;
        Ok(self.control.node_id())
    }

    /// The addresses of all other members that store data: those that are up first, and among them the holders of the
    /// newest publication first, and then those of this node's zone. The order is otherwise random, which spreads the load.
    pub(crate) fn list_peer_addresses(&self) -> Vec<String> {
        let state = self.control.get_state();
        let mut peers: Vec<_> = state
            .membership
            .members
            .iter()
            .filter(|(id, member)| **id != self.control.node_id() && !member.profile.is_vote_only)
            .collect();
        peers.sort_by_cached_key(|(id, member)| {
            (
                !member.is_up(),
                !state.archive.holders.contains(id),
                member.profile.zone != self.control.profile().zone,
                self.environment.host.generate_random(),
            )
        });
        peers.into_iter().map(|(_, member)| member.address.clone()).collect()
    }

    /// Calls `attempt` with the address and manifest of each peer that holds `id`, until it succeeds.
    async fn try_holders<T, F>(&self, id: PublicationId, attempt: impl Fn(String, Manifest) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut responses = pin!(self.request_manifests(id));
        let mut last_error = anyhow!("the cluster has no other member");
        while let Some(response) = responses.next().await {
            let result = match response {
                Ok((address, manifest)) => attempt(address, manifest).await,
                Err(error) => Err(error),
            };
            match result {
                Ok(value) => return Ok(value),
                Err(error) => last_error = error,
            }
        }
        Err(last_error.context(format!("no reachable node has an intact copy of {}", describe_file(id))))
    }

    fn request_manifests(&self, id: PublicationId) -> impl Stream<Item = Result<(String, Manifest)>> + Send {
        let request_from = move |address: String| async move {
            let manifest = request_manifest(&self.environment, &address, id).await?;
            Ok((address, manifest))
        };
        // A vote-only node may have the last copy.
        let membership = &self.control.get_state().membership;
        let vote_only_members = (membership.list_up_members())
            .filter(|(node, member)| member.profile.is_vote_only && *node != self.control.node_id());
        let mut addresses = self.list_peer_addresses();
        addresses.extend(vote_only_members.map(|(_, member)| member.address.clone()));
        stream::iter(addresses)
            .map(request_from)
            .buffer_unordered(CONCURRENT_PEER_COUNT)
    }

    /// Replaces the local file of `id`, from the first peer that has it intact or else from the store.
    pub(crate) async fn restore_file(&self, id: PublicationId) -> Result<()> {
        if self.is_large_file(id) {
            let Err(error) = self.download_from_holders(id).await else {
                return Ok(());
            };
            return self.restore_from_store(id, error).await;
        }
        self.write_file(id, self.fetch_publication(id).await?).await
    }

    /// Returns whether `id` is too large to be buffered, and has been copied from a peer.
    pub(crate) async fn restore_large_file(&self, id: PublicationId) -> bool {
        self.is_large_file(id) && self.download_from_holders(id).await.is_ok()
    }

    pub(crate) fn is_large_file(&self, id: PublicationId) -> bool {
        self.catalog.read().find_file_length(id) > Some(get_max_buffered_bytes())
    }

    async fn download_from_holders(&self, id: PublicationId) -> Result<()> {
        self.try_holders(id, |address, manifest| async move {
            self.download_file(&address, id, &manifest).await
        })
        .await
    }

    pub(crate) async fn download_from(&self, address: &str, id: PublicationId) -> Result<()> {
        self.download_file(address, id, &request_manifest(&self.environment, address, id).await?)
            .await
    }

    pub(crate) async fn download_file(&self, address: &str, id: PublicationId, manifest: &Manifest) -> Result<()> {
        let file_length = manifest.get_file_length();
        // A file that is not committed yet must not wait for the repair of another.
        if !self.is_large_file(id) {
            return self
                .write_file(id, self.fetch_content(address, id, manifest).await?)
                .await;
        }
        let request_piece = |offset: u64| {
            request_range(
                &self.environment,
                address,
                id,
                offset..file_length.min(offset + get_max_buffered_bytes()),
            )
        };
        self.write_large_file(id, file_length, request_piece).await
    }

    /// Writes the file of `id` from consecutive results of `read_piece`, which takes their offset.
    pub(crate) async fn write_large_file<F: Future<Output = Result<Vec<u8>>>>(
        &self,
        id: PublicationId,
        file_length: u64,
        read_piece: impl Fn(u64) -> F,
    ) -> Result<()> {
        let guard = self.partial_file_lock.clone().lock_owned().await;
        let mut offset = 0;
        while offset < file_length {
            let piece = read_piece(offset).await?;
            ensure!(!piece.is_empty(), "{} ends at offset {offset}", describe_file(id));
            let end = offset + piece.len() as u64;
            self.run_write(move |store| store.write_partial_file(id, offset, &piece))
                .await?;
            offset = end;
        }
        // The task keeps the lock even if the caller gives up, so no write can follow the verification.
        self.access_store(move |store| {
            let _guard = guard;
            store.finish_partial_file(id)
        })
        .await
    }

    async fn fetch_content(&self, address: &str, id: PublicationId, manifest: &Manifest) -> Result<Arc<Vec<u8>>> {
        let content = request_range(&self.environment, address, id, 0..manifest.get_file_length()).await?;
        self.pin_content(id, content).await
    }
}

pub(crate) async fn request_manifest(environment: &Environment, address: &str, id: PublicationId) -> Result<Manifest> {
    let response = environment
        .call_with_body(address, &ReadManifest(id), Vec::new(), READ_TIMEOUT)
        .await;
    let encoded = match response {
        Ok(((), encoded)) => encoded,
        Err(error) if error.is_unreachable() => return Err(error.into()),
        // The manifest may exceed the limit of a body.
        Err(_) => {
            let start = PREFIX_LENGTH as u64;
            let length = parse_manifest_length(&request_range(environment, address, id, 0..start).await?)?;
            request_range(environment, address, id, start..start + length as u64)
                .await?
                .into()
        }
    };
    Manifest::decode(id, &encoded)
}

/// Returns unverified bytes of the file of `id`.
async fn request_range(
    environment: &Environment,
    address: &str,
    id: PublicationId,
    range: std::ops::Range<u64>,
) -> Result<Vec<u8>> {
    let mut content = Vec::with_capacity((range.end - range.start) as usize);
    let max_length = get_limits().target_transfer_bytes;
    let end = range.end;
    let request_page = |offset: u64| async move {
        let length = max_length.min((end - offset) as usize);
        let timeout = READ_TIMEOUT * CONCURRENT_PAGE_COUNT as u32;
        environment
            .call_with_body(address, &ReadRange { id, offset, length }, Vec::new(), timeout)
            .await
    };
    let mut pages = stream::iter(range.step_by(max_length))
        .map(request_page)
        .buffered(CONCURRENT_PAGE_COUNT);
    while let Some(page) = pages.next().await {
        content.extend_from_slice(&page?.1);
    }
    Ok(content)
}

/// Calls `write_file` with the name and verified content of each committed publication and pack, newest first.
pub async fn copy_publications(
    client: &ControlClient,
    mut write_file: impl FnMut(&str, &[u8]) -> Result<()>,
) -> Result<()> {
    let state = client.fetch_state().await?;
    let mut addresses: Vec<_> = state
        .membership
        .list_up_members()
        .map(|(_, member)| member.address.clone())
        .collect();
    let mut next_ids = Vec::from_iter(state.documents.latest_id.into_iter().chain(state.archive.latest_id));
    let mut failure_count = 0;
    while let Some(id) = next_ids.pop() {
        let download = async {
            let manifest = request_manifest(client.environment(), &addresses[0], id).await?;
            let content = request_range(client.environment(), &addresses[0], id, 0..manifest.get_file_length()).await?;
            verify_publication(id, &content).map(|()| (manifest.list_dependencies(), content))
        };
        match download.await {
            Ok((dependencies, content)) => {
                write_file(&format_file_name(id), &content)?;
                next_ids.extend(dependencies);
                failure_count = 0;
            }
            Err(error) => {
                failure_count += 1;
                ensure!(
                    failure_count < addresses.len(),
                    "no node serves {}: {error:#}",
                    describe_file(id)
                );
                addresses.rotate_left(1);
                next_ids.push(id);
            }
        }
    }
    Ok(())
}
