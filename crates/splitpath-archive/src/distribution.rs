//! Spreads committed publications from their first holders to all other nodes, file by file along a tree.
//! See journal/design/publication-copies.md.

use std::time::Duration;

use anyhow::Result;
use splitpath_runtime::RetryPolicy;
use splitpath_state::PublicationId;
use tokio::time::{Instant, sleep_until};

use crate::Archive;
use crate::packs::describe_file;
use crate::transfer::request_manifest;

const FANOUT: usize = 2;
/// A node waits this long for a file, for each of its ancestors that has to copy it first. So it outwaits its parent.
const TIMEOUT_PER_ANCESTOR: Duration = Duration::from_secs(5);
/// The rate of a copy that nothing waits for. It leaves the sender's cores and link to its other work.
const PACED_BYTES_PER_MS: u64 = 16_000;

/// Returns once a transfer of `size_bytes` that began at `started_at` is no faster than [`PACED_BYTES_PER_MS`].
pub(crate) async fn pace_transfer(started_at: Instant, size_bytes: u64) {
    sleep_until(started_at + Duration::from_millis(size_bytes / PACED_BYTES_PER_MS)).await;
}

/// Downloads consecutive files of reports. All nodes do so in the same order, so a child is one file behind its parent.
pub(crate) struct TreeDownloader<'a> {
    archive: &'a Archive,
    /// Set once the parent has failed to serve a file. The later files are then not awaited.
    has_parent_failed: bool,
}

impl<'a> TreeDownloader<'a> {
    pub fn new(archive: &'a Archive) -> Self {
        Self {
            archive,
            has_parent_failed: false,
        }
    }

    /// Replaces the local file of `id`, if possible from this node's parent.
    pub async fn download_file(&mut self, id: PublicationId, is_paced: bool) -> Result<()> {
        let started_at = match self.download_from_parent(id).await {
            Some(started_at) => started_at,
            None => {
                let started_at = Instant::now();
                self.archive.restore_file(id).await?;
                started_at
            }
        };
        if is_paced {
            let size_bytes = self
                .archive
                .access_store(move |store| store.get_file_length(id))
                .await?;
            pace_transfer(started_at, size_bytes).await;
        }
        Ok(())
    }

    /// Returns the start of the attempt that succeeded.
    pub async fn download_from_parent(&mut self, id: PublicationId) -> Option<Instant> {
        if self.has_parent_failed {
            return None;
        }
        let mut backoff = RetryPolicy::URGENT.create_backoff();
        let error = loop {
            let (address, timeout) = self.find_parent()?;
            let started_at = Instant::now();
            match request_manifest(&self.archive.environment, &address, id).await {
                Ok(manifest) => match self.archive.download_file(&address, id, &manifest).await {
                    Ok(()) => return Some(started_at),
                    Err(error) => break error,
                },
                Err(error) if backoff.get_failure_duration() >= timeout => break error,
                Err(_) => backoff.wait_after_failure().await,
            }
        };
        tracing::debug!("cannot copy {} from the parent node: {error:#}", describe_file(id));
        self.has_parent_failed = true;
        None
    }

    /// Returns the parent's address, and how long it may lack a file.
    fn find_parent(&self) -> Option<(String, Duration)> {
        let control = &self.archive.control;
        let state = control.get_state();
        let mut ancestors = (state.membership).iter_tree_ancestors(&state.archive.holders, control.node_id(), FANOUT);
        let address = state.membership.get_address(ancestors.next()?)?.to_owned();
        Some((address, TIMEOUT_PER_ANCESTOR * ancestors.count() as u32))
    }
}
