//! Counts the nodes that have every publication, which decides what may be removed or lost.

use crate::protocol::{CheckCopies, HasPublications};
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures::{Stream, StreamExt, stream};
use splitpath_control::ControlClient;
use splitpath_record::NodeId;
use splitpath_runtime::{Rpc, WorkClass};
use splitpath_state::{ClusterState, Member, PublicationId};
use tokio::time::{Instant, timeout};

use crate::Archive;
use crate::replication::{MIN_COPY_COUNT, TARGET_COPY_COUNT};

const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_LISTING_COUNT: usize = 8;
const CHECK_TIMEOUT: Duration = Duration::from_secs(30);
/// A `CheckCopies` within this time of the previous one continues it, since a large archive takes several calls.
const CHECK_RESUMPTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The progress of consecutive `CheckCopies` requests.
#[derive(Default)]
pub(crate) struct CopyCheck {
    verified: BTreeSet<PublicationId>,
    updated_at: Option<Instant>,
}

impl Archive {
    pub(crate) async fn has_publications(&self, HasPublications(latest_id): HasPublications) -> Result<bool> {
        self.extend_document_catalog(&*self.synchronize_catalog().await?)
            .await?;
        let mut ids = (self.catalog.read()).list_files(0..latest_id.map_or(0, |id| id.sequence + 1));
        ids.extend(&self.documents.read().chain);
        if self.repair_alarm.read().is_some() {
            return Ok(false);
        }
        self.access_store(move |store| {
            // A disk that has failed can still list its files.
            let is_readable = ids.last().is_none_or(|&id| store.read_manifest(id).is_ok());
            Ok(is_readable && store.has_files(&ids)?)
        })
        .await
    }

    pub(crate) async fn check_copies(&self) -> Result<()> {
        self.extend_document_catalog(&*self.synchronize_catalog().await?)
            .await?;
        let mut check = timeout(CHECK_TIMEOUT, self.copy_check.lock()).await?;
        if check
            .updated_at
            .is_some_and(|time| time.elapsed() > CHECK_RESUMPTION_TIMEOUT)
        {
            check.verified.clear();
        }
        for id in self.list_publications() {
            if !check.verified.contains(&id) {
                self.restore_if_damaged(id, WorkClass::Io).await?;
                check.verified.insert(id);
            }
            check.updated_at = Some(Instant::now());
        }
        Ok(())
    }
}

/// Sends `request` to the active nodes, the newest publication's holders first. Yields those that respond `expected`.
fn select_active_nodes<'a, R: Rpc<Response: PartialEq + Sync> + Sync>(
    client: &'a ControlClient,
    state: &'a ClusterState,
    request: &'a R,
    call_timeout: Duration,
    expected: &'a R::Response,
) -> impl Stream<Item = NodeId> + Send + Unpin + 'a {
    let mut nodes = Vec::from_iter(state.membership.select_nodes(Member::is_active));
    nodes.sort_by_key(|node| !state.archive.holders.contains(node));
    let call_node = move |node| async move {
        let address = &state.membership.members[&node].address;
        let response = client.environment().call(address, request, call_timeout).await.ok()?;
        (response == *expected).then_some(node)
    };
    stream::iter(nodes)
        .map(call_node)
        .buffer_unordered(CONCURRENT_LISTING_COUNT)
        .filter_map(std::future::ready)
        .boxed()
}

/// Whether three of the nodes that are up and not draining, or all if there are fewer, have verified all publications.
pub async fn is_archive_replicated(client: &ControlClient, state: &ClusterState) -> bool {
    let required_count = state
        .membership
        .select_nodes(Member::is_active)
        .count()
        .min(TARGET_COPY_COUNT);
    let holders = select_active_nodes(client, state, &CheckCopies, 2 * CHECK_TIMEOUT, &());
    timeout(CHECK_TIMEOUT, holders.take(required_count).count()).await == Ok(required_count)
}

/// Returns how many of its two complete copies the archive lacks. Copies count like those of batches.
pub async fn count_missing_archive_copies(client: &ControlClient, state: &ClusterState) -> u64 {
    if state.archive.latest_id.is_none() && state.documents.latest_id.is_none() {
        return 0;
    }
    let request = HasPublications(state.archive.latest_id);
    let mut responses = select_active_nodes(client, state, &request, LISTING_TIMEOUT, &true);
    let mut holders = Vec::new();
    while let Some(node) = responses.next().await {
        holders.push(node);
        if holders.len() >= MIN_COPY_COUNT && state.membership.has_enough_zones(holders.iter().copied()) {
            return 0;
        }
    }
    (MIN_COPY_COUNT - holders.len().min(1)) as u64
}
