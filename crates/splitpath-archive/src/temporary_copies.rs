//! Keeps a publication that only one zone stores on a vote-only node, until a second zone has the whole archive.
//!
//! The control state of that node outlasts the zone and names the publication, without which the chain is unreadable.

use std::time::Duration;

use anyhow::Result;
use splitpath_control::ControlClient;
use splitpath_record::NodeId;
use splitpath_state::PublicationId;

use crate::Archive;
use crate::copies::{count_missing_archive_copies, is_archive_replicated};
use crate::protocol::CopyPublication;

const REMOVAL_INTERVAL: Duration = Duration::from_secs(10);

impl Archive {
    /// Has the vote-only nodes copy the pinned `id`, if `holders` are in one of several zones. A failure blocks no report.
    pub(crate) async fn request_temporary_copies(&self, id: PublicationId, holders: &[NodeId], timeout: Duration) {
        let state = self.control.get_state();
        let membership = &state.membership;
        if membership.spans_zones(holders.iter().copied()) || membership.list_storage_zones().len() < 2 {
            return;
        }
        let request = CopyPublication {
            id,
            source: self.control.node_id(),
        };
        let members = (membership.list_up_members()).filter(|(_, member)| member.profile.is_vote_only);
        let calls = members.map(|(_, member)| self.environment.call(&member.address, &request, timeout));
        for result in futures::future::join_all(Vec::from_iter(calls)).await {
            if let Err(error) = result {
                tracing::warn!(sequence = id.sequence, "only one zone has a publication: {error}");
            }
        }
    }

    /// Runs on a vote-only node.
    pub(crate) async fn run_temporary_copy_removal(self) {
        loop {
            tokio::time::sleep(REMOVAL_INTERVAL).await;
            if let Err(error) = self.remove_temporary_copies().await {
                tracing::debug!("cannot remove the temporary copies of publications: {error:#}");
            }
        }
    }

    async fn remove_temporary_copies(&self) -> Result<()> {
        let state = self.control.get_state();
        // A later file may be about to be committed.
        let settled = state.clone();
        let names = self
            .access_store(move |store| store.list_settled_files(&settled))
            .await?;
        if names.is_empty() || !state.membership.can_store_durably() {
            return Ok(());
        }
        let client = ControlClient::new(self.environment.clone(), self.list_peer_addresses());
        if count_missing_archive_copies(&client, &state).await == 0 && is_archive_replicated(&client, &state).await {
            self.access_store(move |store| store.remove_files(&names)).await?;
        }
        Ok(())
    }
}
