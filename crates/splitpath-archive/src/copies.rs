//! Counts the nodes that have every publication, which decides what may be removed or lost.

use crate::protocol::{CheckCopies, HasPublications};
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use splitpath_control::{ClusterState, ControlClient, Member};
use splitpath_runtime::WorkClass;

use crate::Archive;
use crate::publish::TARGET_COPY_COUNT;

const LISTING_TIMEOUT: Duration = Duration::from_secs(1);
const CONCURRENT_LISTING_COUNT: usize = 8;
const CHECK_TIMEOUT: Duration = Duration::from_secs(30);

impl Archive {
    pub(crate) async fn has_publications(&self, HasPublications(latest_id): HasPublications) -> Result<bool> {
        let Some(latest_id) = latest_id else { return Ok(true) };
        let earlier = self
            .catalog
            .read()
            .chain
            .get(..latest_id.sequence as usize)
            .map(<[_]>::to_vec);
        let Some(earlier) = earlier else { return Ok(false) };
        self.extend_document_catalog(&self.control.get_state()).await?;
        let documents = self.documents.read().chain.clone();
        self.access_store(move |store| store.has_files(&[documents, earlier, vec![latest_id]].concat()))
            .await
    }

    pub(crate) async fn check_copies(&self) -> Result<()> {
        self.extend_document_catalog(&*self.synchronize_catalog().await?)
            .await?;
        let chain = self.list_publications();
        let damaged: Vec<_> = self
            .access_store(move |store| {
                anyhow::Ok(
                    chain
                        .into_iter()
                        .filter(|&id| store.read_manifest(id).is_err())
                        .collect(),
                )
            })
            .await?;
        for id in damaged {
            self.restore_if_damaged(id, WorkClass::Io).await?;
        }
        Ok(())
    }
}

/// Whether three of the nodes that are up and not draining, or all of them if there are fewer, have all reports.
pub async fn is_archive_replicated(client: &ControlClient, state: &ClusterState) -> bool {
    let members: Vec<_> = state
        .membership
        .members
        .values()
        .filter(|member| member.is_active())
        .collect();
    let mut missing_count = members.len().min(TARGET_COPY_COUNT);
    for member in members {
        if missing_count > 0
            && client
                .environment()
                .call(&member.address, &CheckCopies, CHECK_TIMEOUT)
                .await
                .is_ok()
        {
            missing_count -= 1;
        }
    }
    missing_count == 0
}

/// Whether nodes of two zones have all reports.
pub async fn is_archive_in_two_zones(client: &ControlClient, state: &ClusterState) -> bool {
    let membership = &state.membership;
    let request = &HasPublications(state.archive.latest_id);
    let check_node = move |node| async move {
        (
            node,
            client
                .environment()
                .call(&membership.members[&node].address, request, LISTING_TIMEOUT)
                .await,
        )
    };
    let nodes = Vec::from_iter(membership.select_nodes(Member::is_active));
    let mut responses = stream::iter(nodes)
        .map(check_node)
        .buffer_unordered(CONCURRENT_LISTING_COUNT);
    let mut holders = BTreeSet::new();
    while let Some((node, response)) = responses.next().await {
        if response == Ok(true) && holders.insert(node) && membership.spans_zones(holders.iter().copied()) {
            return true;
        }
    }
    false
}
