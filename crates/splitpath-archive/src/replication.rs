//! Syncs a prepared file to enough nodes for its publication to be committed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::future::{join, maybe_done, pending, select};
use futures::{StreamExt, stream};
use splitpath_record::NodeId;
use splitpath_runtime::{RetryPolicy, WorkClass};
use splitpath_state::{ClusterState, Member, PublicationId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Archive;
use crate::body::Extent;
use crate::body_writer::get_max_pack_bytes;
use crate::packs::{CONCURRENT_PACK_COUNT, describe_file};
use crate::protocol::CopyPublication;

pub(crate) const MIN_COPY_COUNT: usize = 2;
pub(crate) const TARGET_COPY_COUNT: usize = 3;
/// More peers are asked than are needed, so that a slow one delays little.
const CONCURRENT_COPY_COUNT: usize = 4;
/// The spare peers wait for as long as a copy takes at this rate, because all copies share this node's link.
const HEDGED_COPY_BYTES_PER_MS: u64 = 25_000;
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(30);
/// One copy may take this long, plus the time to transfer the file at [`MIN_COPY_BYTES_PER_MS`].
const BASE_COPY_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_COPY_BYTES_PER_MS: u64 = 2_000;
/// A node with a slow, full or hung disk stays up, so the third copy is awaited only for this share of the copy timeout.
const THIRD_COPY_TIMEOUT_DIVISOR: u32 = 10;
/// A copy in a second zone is awaited for this many copy timeouts, which exceeds the detection of a zone that is cut off.
const ZONE_TIMEOUT_FACTOR: u32 = 2;

impl Archive {
    /// Syncs `content` as the file of `id` on enough nodes, and returns them. Each of them also has `packs`.
    pub(crate) async fn store_publication(
        &self,
        id: PublicationId,
        content: Vec<u8>,
        packs: &[Extent],
    ) -> Result<Vec<NodeId>> {
        let copy_timeout = BASE_COPY_TIMEOUT + Duration::from_millis(content.len() as u64 / MIN_COPY_BYTES_PER_MS);
        let size_bytes = content.len();
        // Packs share the link with each other, and a spare peer lacks them all.
        let hedged_bytes = match id.is_pack() || !packs.is_empty() {
            true => CONCURRENT_PACK_COUNT * get_max_pack_bytes(),
            false => size_bytes,
        };
        let hedge_delay = Duration::from_millis(hedged_bytes as u64 / HEDGED_COPY_BYTES_PER_MS);
        // Peers copy it from memory, so a full or hung local disk costs only this node's copy.
        let content = self.pin_content(id, content).await?;
        let holders = watch::Sender::new(BTreeSet::new());
        let write_local_file = async {
            if id.is_pack() && self.has_intact_file(id, WorkClass::Io).await {
                return Ok(());
            }
            self.check_free_space(size_bytes as u64).await?;
            self.copy_missing_packs(packs, None).await?;
            self.write_file(id, content.clone()).await
        };
        let write_local_copy = async {
            match write_local_file.await {
                Ok(()) => {
                    tracing::debug!(sequence = id.sequence, size_bytes, "synced a publication");
                    holders.send_if_modified(|holders| holders.insert(self.control.node_id()));
                }
                Err(error) => tracing::warn!("{error:#}"),
            }
        };
        let mut local_write = pin!(maybe_done(write_local_copy));
        _ = timeout(copy_timeout / THIRD_COPY_TIMEOUT_DIVISOR, &mut local_write).await;
        let replicate = async {
            let nodes = self
                .replicate_publication(id, &holders, copy_timeout, hedge_delay)
                .await?;
            self.last_holders.write().clone_from(&nodes);
            self.request_temporary_copies(id, &nodes, copy_timeout).await;
            Ok(nodes)
        };
        tokio::select! {
            biased;
            ((), never) = join(local_write, pending()) => never,
            result = replicate => result,
        }
    }

    /// Like `list_peer_addresses`, with the standby leaders first, since no join competes for their cores, and then the
    /// last holders. The first two are the same for all files of a publication, and one of them is in another zone.
    fn list_copy_destinations(&self) -> Vec<String> {
        let membership = &self.control.get_state().membership;
        let up_members = BTreeMap::from_iter(membership.list_up_members().map(|entry| (&entry.1.address, entry)));
        let last_holders = self.last_holders.read().clone();
        let mut addresses = self.list_peer_addresses();
        addresses.sort_by_cached_key(|address| {
            Reverse(
                (up_members.get(address))
                    .map(|(node, _)| (membership.dedicated_voters.contains(node), last_holders.contains(node))),
            )
        });
        let is_remote = |address: &String| {
            (up_members.get(address))
                .is_some_and(|(_, member)| member.is_active() && member.profile.zone != self.control.profile().zone)
        };
        if let Some(index @ 2..) = addresses.iter().position(is_remote) {
            addresses[1..=index].rotate_right(1);
        }
        addresses
    }

    /// Has peers copy the content of `id`, adds them to `holders`, and returns those.
    async fn replicate_publication(
        &self,
        id: PublicationId,
        holders: &watch::Sender<BTreeSet<NodeId>>,
        copy_timeout: Duration,
        hedge_delay: Duration,
    ) -> Result<Vec<NodeId>> {
        let request = &CopyPublication {
            id,
            source: self.control.node_id(),
        };
        let started_at = Instant::now();
        let request_copies = async {
            let mut last_error = anyhow!("the cluster has no other member");
            let mut backoff = RetryPolicy::URGENT.create_backoff();
            let mut call_timeout = copy_timeout;
            while started_at.elapsed() < REPLICATION_TIMEOUT + ZONE_TIMEOUT_FACTOR * copy_timeout {
                let request_copy = |(index, address): (usize, String)| async move {
                    if index >= TARGET_COPY_COUNT - 1 {
                        sleep_until(started_at + hedge_delay).await;
                    }
                    self.environment.call(&address, request, call_timeout).await
                };
                let mut copies = stream::iter(self.list_copy_destinations().into_iter().enumerate())
                    .map(request_copy)
                    .buffer_unordered(CONCURRENT_COPY_COUNT);
                while let Some(response) = copies.next().await {
                    match response {
                        Ok(holder) => drop(holders.send_if_modified(|holders| holders.insert(holder))),
                        Err(error) => last_error = error.into(),
                    }
                }
                drop(copies);
                // If every peer's disk is slow, a constant timeout would never let a copy finish.
                call_timeout = copy_timeout + started_at.elapsed();
                backoff.wait_after_failure().await;
            }
            last_error
        };
        let wait_for_copies = |delay, max_copy_count, needs_zones| {
            let mut holders = holders.subscribe();
            let mut states = self.control.subscribe();
            async move {
                sleep(delay).await;
                while !is_replicated(
                    &states.borrow_and_update(),
                    &holders.borrow_and_update(),
                    max_copy_count,
                    needs_zones,
                ) {
                    select(pin!(states.changed()), pin!(holders.changed())).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = wait_for_copies(Duration::ZERO, TARGET_COPY_COUNT, true) => {}
            () = wait_for_copies(hedge_delay + copy_timeout / THIRD_COPY_TIMEOUT_DIVISOR, MIN_COPY_COUNT, true) => {}
            () = wait_for_copies(copy_timeout * ZONE_TIMEOUT_FACTOR, MIN_COPY_COUNT, false) => {}
            error = request_copies => {
                let copy_count = holders.borrow().len();
                return Err(error.context(format!("only {copy_count} nodes synced {}", describe_file(id))));
            }
        }
        Ok(holders.borrow().iter().copied().collect())
    }
}

fn is_replicated(state: &ClusterState, holders: &BTreeSet<NodeId>, max_copy_count: usize, needs_zones: bool) -> bool {
    let up_count = state.membership.select_nodes(Member::serves_data).count();
    holders.len() >= up_count.clamp(MIN_COPY_COUNT, max_copy_count)
        && (!needs_zones || state.membership.has_enough_zones(holders.iter().copied()))
}
