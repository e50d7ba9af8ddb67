//! Moves the pending documents from the control state into the archive. It runs on the leader.

use crate::archive::Archive;
use crate::publication::encode_documents;
use anyhow::Result;
use splitpath_record::Digest;
use splitpath_runtime::{RetryPolicy, get_limits};
use splitpath_state::documents::ArchivedDocuments;
use splitpath_state::{ClusterState, Command};
use std::sync::Arc;
use std::time::Duration;

/// Documents wait this long for further ones, so that a series of edits makes few files.
const BATCH_DELAY: Duration = Duration::from_secs(1);
/// Documents above this share of the state's budget do not wait.
const URGENT_SIZE_DIVISOR: usize = 32;

impl Archive {
    pub(crate) async fn run_document_writer(self) {
        self.control.run_while_leader(|| self.archive_documents_forever()).await;
    }

    async fn archive_documents_forever(&self) {
        let mut states = self.control.subscribe();
        let urgent_bytes = get_limits().max_state_bytes / URGENT_SIZE_DIVISOR;
        while states
            .wait_for(|state| !state.documents.pending.is_empty())
            .await
            .is_ok()
        {
            let is_urgent = |state: &Arc<ClusterState>| {
                state
                    .documents
                    .pending
                    .values()
                    .map(|content| content.len())
                    .sum::<usize>()
                    > urgent_bytes
            };
            _ = tokio::time::timeout(BATCH_DELAY, states.wait_for(is_urgent)).await;
            // While only one zone stores data, documents survive its loss only in the state, which all voters have.
            _ = states
                .wait_for(|state| state.membership.can_store_durably() || is_urgent(state))
                .await;
            if let Err(error) = self.archive_pending_documents().await {
                tracing::warn!("cannot move documents into the archive: {error:#}");
                tokio::time::sleep(RetryPolicy::BACKGROUND.get_delay(Duration::MAX)).await;
            }
        }
    }

    async fn archive_pending_documents(&self) -> Result<()> {
        let documents = self.control.get_state().documents.clone();
        let previous_id = documents.latest_id;
        let encode_file = move || {
            let digests = documents
                .pending
                .iter()
                .map(|(key, content)| (key.clone(), Digest::from_content(content)));
            (encode_documents(previous_id, &documents.pending), digests.collect())
        };
        let ((id, content), digests) = self.run_blocking(encode_file).await;
        self.store_publication(id, content, &[]).await?;
        let archived = ArchivedDocuments {
            previous_id,
            id,
            digests,
        };
        Ok(self.control.propose(Command::ArchiveDocuments(archived)).await?)
    }
}
