//! Keeps an intact local copy of every committed publication.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use anyhow::Result;
use splitpath_runtime::{RetryPolicy, WorkClass};
use splitpath_state::{ClusterState, PublicationId};
use tokio::time::{Instant, timeout_at};

use crate::Archive;

const SCRUB_PERIOD: Duration = Duration::from_hours(24);
/// Fewer consecutive failures are normal while peers restart.
const ALARM_FAILURE_COUNT: u64 = 3;

/// The progress of one pass over the chain.
#[derive(Default)]
struct ScrubPass {
    /// The length of the prefix of the chain that has been added to `unverified`.
    queued_count: usize,
    /// The same for the chain of documents.
    queued_document_count: usize,
    unverified: BTreeSet<PublicationId>,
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
                let latest_ids = get_latest_ids(&self.control.get_state());
                let deadline = match self.repair_chains(latest_ids, &mut pass).await {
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
                if let Ok(Err(_closed)) =
                    timeout_at(deadline, states.wait_for(|state| get_latest_ids(state) != latest_ids)).await
                {
                    return;
                }
            }
        }
    }

    /// Verifies or restores the unverified publications, newest first, until a chain has grown beyond `latest_ids`.
    async fn repair_chains(&self, latest_ids: [Option<PublicationId>; 2], pass: &mut ScrubPass) -> Result<()> {
        let [latest_id, _] = latest_ids;
        if let Some(id) = latest_id
            && let Err(error) = self.download_from_parent(id).await
        {
            tracing::info!(
                sequence = id.sequence,
                "cannot copy a publication from the parent node: {error:#}"
            );
        }
        self.extend_catalog(latest_id).await?;
        let chain = self.catalog.read().chain.clone();
        pass.unverified.extend(&chain[pass.queued_count..]);
        pass.queued_count = chain.len();
        let state = self.control.get_state();
        let mut result = self.extend_document_catalog(&state).await;
        let document_chain = self.documents.read().chain.clone();
        pass.unverified.extend(&document_chain[pass.queued_document_count..]);
        pass.queued_document_count = document_chain.len();
        let committed = [chain, document_chain].concat();
        result = result.and(
            self.access_store(move |store| store.remove_superseded(&committed))
                .await,
        );
        // A node that becomes the leader as an hour closes then has them already.
        result = result.and(self.load_report_documents(&state).await);
        let mut ids = Vec::from_iter(pass.unverified.iter().rev().copied());
        ids.sort_by_key(|&id| !latest_ids.contains(&Some(id)));
        for id in ids {
            // Copying a new publication must not wait for idle CPU.
            let class = if latest_ids.contains(&Some(id)) {
                WorkClass::Io
            } else {
                WorkClass::Background
            };
            match self.restore_if_damaged(id, class).await {
                Ok(_) => drop(pass.unverified.remove(&id)),
                Err(error) => result = Err(error),
            }
            if get_latest_ids(&self.control.get_state()) != latest_ids {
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
        self.write_file(id, self.fetch_publication(id).await?).await?;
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
