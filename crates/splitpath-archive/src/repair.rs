//! Keeps an intact local copy of every committed publication.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use splitpath_runtime::{RetryPolicy, WorkClass};
use splitpath_state::{ClusterState, PublicationId};
use tokio::time::{Instant, timeout_at};

use crate::Archive;
use crate::distribution::TreeDownloader;

const SCRUB_PERIOD: Duration = Duration::from_hours(24);
/// Fewer consecutive failures are normal while peers restart.
const ALARM_FAILURE_COUNT: u64 = 3;
/// Many nodes may lack the files of this many newest publications, so their copies are paced.
const PACED_PUBLICATION_COUNT: u64 = 16;

/// The progress of one pass over the chain.
#[derive(Default)]
struct ScrubPass {
    /// The length of the prefix of the chain that has been added to `unverified`.
    queued_count: usize,
    /// The same for the chain of documents.
    queued_document_count: usize,
    /// The publications whose files are not verified, each with those files.
    unverified: BTreeMap<PublicationId, Vec<PublicationId>>,
}

/// Returns the newest publication of reports, and that of documents.
fn get_latest_ids(state: &ClusterState) -> [Option<PublicationId>; 2] {
    [state.archive.latest_id, state.documents.latest_id]
}

impl Archive {
    /// Copies each new publication, and verifies all local files at start and once per [`SCRUB_PERIOD`].
    pub(crate) async fn run_repair(self) {
        let mut states = self.control.subscribe();
        let mut failure_count = 0;
        loop {
            let mut pass = ScrubPass::default();
            let next_pass_time = Instant::now() + SCRUB_PERIOD;
            while Instant::now() < next_pass_time {
                let state = self.control.get_state();
                let latest_ids = get_latest_ids(&state);
                let correction_ids =
                    Vec::from_iter(state.processing.corrections.iter().map(|correction| correction.id));
                let deadline = match self.repair_chains(state, &mut pass).await {
                    Ok(()) => {
                        failure_count = 0;
                        *self.repair_alarm.write() = None;
                        next_pass_time
                    }
                    Err(error) => {
                        failure_count += 1;
                        if failure_count >= ALARM_FAILURE_COUNT {
                            let alarm = format!("the report archive cannot be repaired: {error:#}");
                            if self.repair_alarm.write().replace(alarm.clone()).is_none() {
                                tracing::warn!("{alarm}");
                            }
                        }
                        Instant::now() + RetryPolicy::BACKGROUND.get_delay(Duration::MAX)
                    }
                };
                // A correction that was cancelled can have left packs.
                let has_changed = |state: &Arc<ClusterState>| {
                    get_latest_ids(state) != latest_ids
                        || correction_ids
                            .iter()
                            .any(|&id| state.processing.has_correction_ended(id))
                };
                if let Ok(Err(_closed)) = timeout_at(deadline, states.wait_for(has_changed)).await {
                    return;
                }
            }
        }
    }

    /// Verifies or restores the unverified publications, newest first, until a chain has grown beyond `state`.
    async fn repair_chains(&self, state: Arc<ClusterState>, pass: &mut ScrubPass) -> Result<()> {
        let latest_ids @ [latest_id, _] = get_latest_ids(&state);
        let mut downloader = TreeDownloader::new(self);
        // The catalog would otherwise read this manifest from the first holders.
        if let Some(id) = latest_id
            && self.access_store(move |store| store.get_file_length(id)).await.is_err()
        {
            downloader.download_from_parent(id).await;
        }
        self.extend_catalog(latest_id).await?;
        {
            let catalog = self.catalog.read();
            let new_ids = catalog.chain[pass.queued_count..].iter();
            (pass.unverified).extend(new_ids.map(|&id| (id, catalog.list_files(id.sequence..id.sequence + 1))));
            pass.queued_count = catalog.chain.len();
        }
        let mut result = self.extend_document_catalog(&state).await;
        let new_ids = self.documents.read().chain[pass.queued_document_count..].to_vec();
        pass.queued_document_count += new_ids.len();
        pass.unverified.extend(new_ids.into_iter().map(|id| (id, vec![id])));
        let committed = self.list_publications();
        // If the catalog lacks some documents, their files must stay.
        let mut settled = ClusterState::clone(&state);
        settled.documents.latest_id = committed.last().copied().filter(|id| id.has_documents());
        result = result.and(
            self.access_store(move |store| store.remove_superseded(committed, &settled))
                .await,
        );
        // A node that becomes the leader as an hour closes then has them already.
        result = result.and(self.load_report_documents(&state).await);
        drop(state);
        let mut publications = Vec::from_iter(pass.unverified.keys().rev().copied());
        publications.sort_by_key(|&id| !latest_ids.contains(&Some(id)));
        for publication in publications {
            // Copying a new publication must not wait for idle CPU.
            let class = if latest_ids.contains(&Some(publication)) {
                WorkClass::Io
            } else {
                WorkClass::Background
            };
            let mut ids = pass.unverified.remove(&publication).unwrap_or_default();
            let is_paced = latest_id.is_some_and(|id| id.sequence < publication.sequence + PACED_PUBLICATION_COUNT);
            let mut has_grown = false;
            for index in (0..ids.len()).rev() {
                let id = ids[index];
                let repair_result = if self.has_intact_file(id, class).await {
                    Ok(())
                } else if publication.has_documents() {
                    self.restore_file(id).await
                } else {
                    downloader.download_file(id, is_paced).await
                };
                match repair_result {
                    Ok(()) => _ = ids.swap_remove(index),
                    Err(error) => result = Err(error),
                }
                has_grown = get_latest_ids(&self.control.get_state()) != latest_ids;
                if has_grown {
                    break;
                }
            }
            pass.unverified.extend((!ids.is_empty()).then_some((publication, ids)));
            if has_grown {
                break;
            }
        }
        result
    }

    /// Verifies the local file of `id`. Returns whether it was missing or corrupt, and has been downloaded.
    pub(crate) async fn restore_if_damaged(&self, id: PublicationId, class: WorkClass) -> Result<bool> {
        if self.has_intact_file(id, class).await {
            return Ok(false);
        }
        self.restore_file(id).await?;
        Ok(true)
    }

    /// Verifies the local file of `id`, and logs any damage.
    pub(crate) async fn has_intact_file(&self, id: PublicationId, class: WorkClass) -> bool {
        let store = self.store.clone();
        let Err(error) = self
            .environment
            .run_blocking(class, move || store.verify_file(id))
            .await
        else {
            return true;
        };
        if error
            .downcast_ref::<io::Error>()
            .is_none_or(|error| error.kind() != io::ErrorKind::NotFound)
        {
            tracing::warn!(
                sequence = id.sequence,
                "replacing a damaged publication file: {error:#}"
            );
            self.damaged_file_count
                .fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
        false
    }
}
