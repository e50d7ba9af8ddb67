//! Stores blobs on two nodes, and finds them again.

use crate::Storage;
use crate::budget::WritePriority;
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, Digest, NodeId};
use splitpath_runtime::{Message, Request, Router, RpcError, WorkClass, define_rpc};
use splitpath_state::processing::BlobPurpose;
use splitpath_state::streams::COPY_COUNT;
use splitpath_state::{Member, MembershipState};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::time::timeout;

/// A transfer that takes longer than this, plus its length at [`SLOW_BYTES_PER_SECOND`], is also sent to another node.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const SLOW_BYTES_PER_SECOND: f64 = 4e6;
/// In an overloaded cluster every transfer is slow, and further hedges would only add to the load.
const MAX_HEDGE_COUNT: usize = 3;
/// After this many hedge delays, both copies may go to one zone.
const ZONE_HEDGE_COUNT: u32 = 6;
/// Smaller content is hashed on the calling thread, which costs less than waking another.
const MAX_INLINE_HASH_BYTES: usize = 256 << 10;

/// Syncs the body as a blob.
#[derive(Serialize, Deserialize)]
pub(crate) struct WriteBlob {
    pub node: NodeId,
    pub digest: Digest,
    pub purpose: BlobPurpose,
}

define_rpc!(WriteBlob => (), method = 220, lane = Bulk, access = Node);

/// Returns a blob as the body. Fails if the node has no intact copy.
#[derive(Serialize, Deserialize)]
struct ReadBlob {
    digest: Digest,
}

define_rpc!(ReadBlob => (), method = 221, lane = Bulk, access = Node);

pub(crate) fn register_handlers(storage: &Storage, router: &Router) {
    crate::blob_relay::start_relay(storage, router);
    let write_storage = storage.clone();
    let read_storage = storage.clone();
    router.register_handler(move |request| write_storage.clone().serve_blob_write(request));
    router.register_body_handler(move |request| read_storage.clone().serve_blob_read(request));
}

impl Storage {
    /// Syncs `content` on two nodes, normally this one and one of another zone that its digest selects.
    /// They keep it while `purpose` may be committed, and then while the control state refers to it.
    pub async fn put_blob(&self, content: Bytes, purpose: BlobPurpose) -> Result<BlobRef> {
        self.put_blob_on(content, purpose, &[]).await
    }

    /// Like `put_blob`, but first tries the active ones of `preferred_nodes`, in their order.
    pub(crate) async fn put_blob_on(
        &self,
        content: Bytes,
        purpose: BlobPurpose,
        preferred_nodes: &[NodeId],
    ) -> Result<BlobRef> {
        let length = content.len() as u64;
        Message::check_lengths(0, content.len())?;
        let digest = self.compute_digest(content.clone()).await;
        let own_id = self.control.node_id();
        let dedicated_voters = self.control.get_state().membership.dedicated_voters.clone();
        let is_disk_hung = self.get_disk_monitor().is_hung();
        let candidates = self.rank_members(digest, |node, member| {
            (
                !member.is_up() || node == own_id && is_disk_hung,
                member.is_draining,
                preferred_nodes
                    .iter()
                    .take_while(|&&preferred| preferred != node)
                    .count(),
                node != own_id,
                // The leader's sums go to a standby leader, where no join competes for the cores.
                dedicated_voters.contains(&node) != dedicated_voters.contains(&own_id),
            )
        });
        let write_copy = |node| self.write_copy(WriteBlob { node, digest, purpose }, content.clone());
        let zones = divide_by_zone(&self.control.get_state().membership, &candidates);
        if let Some([local, remote]) = zones {
            let copies = try_join(
                run_hedged(local, 1, length, write_copy),
                run_hedged(remote, 1, length, write_copy),
            );
            // Otherwise one zone does not accept the blob now, and repair spreads the copies later.
            if let Ok(Ok((local, remote))) = timeout(ZONE_HEDGE_COUNT * get_hedge_delay(length), copies).await {
                return Ok(BlobRef {
                    digest,
                    length,
                    holders: [local, remote].concat(),
                });
            }
            // A zone that is cut off must not keep both copies: its commit could arrive just before the zone is lost.
            self.control
                .fetch_state()
                .await
                .context("cannot store a blob in a second zone")?;
        }
        let holders = run_hedged(candidates, COPY_COUNT, length, write_copy);
        let holders = holders
            .await
            .with_context(|| format!("cannot store a blob on {COPY_COUNT} nodes"))?;
        Ok(BlobRef {
            digest,
            length,
            holders,
        })
    }

    /// Adds one holder to `blob`, preferably of `preferred_nodes`, unless none accepts it within two hedge delays.
    pub(crate) async fn add_blob_copy(
        &self,
        blob: &mut BlobRef,
        content: Bytes,
        purpose: BlobPurpose,
        preferred_nodes: &[NodeId],
    ) {
        let digest = blob.digest;
        let mut candidates = self.rank_members(digest, |node, _| !preferred_nodes.contains(&node));
        let state = self.control.get_state();
        let is_active = |node: &NodeId| state.membership.members.get(node).is_some_and(Member::is_active);
        candidates.retain(|node| is_active(node) && !blob.holders.contains(node));
        let write_copy = |node| self.write_copy(WriteBlob { node, digest, purpose }, content.clone());
        let copy = run_hedged(candidates, 1, blob.length, write_copy);
        if let Ok(Ok(holders)) = timeout(2 * get_hedge_delay(blob.length), copy).await {
            blob.holders.extend(holders);
        }
    }

    /// Returns the verified content of `blob` from this node, else from its first holders, else from a copy by repair.
    /// Sets `has_unreachable_node` if one of those does not respond.
    pub(crate) async fn read_any_copy(&self, blob: &BlobRef, has_unreachable_node: &AtomicBool) -> Result<Bytes> {
        let own_id = self.control.node_id();
        let mut nodes = self.rank_members(blob.digest, |node, member| (node != own_id, !member.is_up()));
        let first_nodes = nodes.extract_if(.., |node| *node == own_id || blob.holders.contains(node));
        // `None` stands for all other members. They are preferred to a first holder that is down.
        let mut sources = Vec::from_iter(first_nodes.map(Some).chain([None]));
        let is_down = |node| match node == own_id {
            true => self.get_disk_monitor().is_hung(),
            false => !self.control.get_state().membership.is_up(node),
        };
        sources.sort_by_cached_key(|source| source.is_some_and(is_down));
        let other_nodes = &nodes;
        let read_source = |source| async move {
            let result = match source {
                Some(node) => self.read_copy(node, blob.digest).await,
                None => self.read_additional_copy(blob, other_nodes.clone()).await,
            };
            result.inspect_err(|error| {
                let is_unreachable = error.downcast_ref().is_some_and(RpcError::is_unreachable);
                has_unreachable_node.fetch_or(is_unreachable, Ordering::Relaxed);
            })
        };
        Ok(run_hedged(sources, 1, blob.length, read_source)
            .await
            .with_context(|| format!("no reachable node has blob {}", blob.digest))?
            .swap_remove(0))
    }

    /// Reads `blob` from those of `candidates` to which repair has copied it.
    async fn read_additional_copy(&self, blob: &BlobRef, mut candidates: Vec<NodeId>) -> Result<Bytes> {
        let holders = self.locate_blob(blob.digest).await?;
        candidates.retain(|node| holders.contains(node));
        ensure!(
            !candidates.is_empty(),
            "its first holders have failed, and no other copy is known"
        );
        let contents = run_hedged(candidates, 1, blob.length, |node| self.read_copy(node, blob.digest));
        Ok(contents.await?.swap_remove(0))
    }

    /// Returns the members in ascending order of `get_rank`. Ties prefer this node's zone, and then follow a
    /// rotation that `digest` selects.
    fn rank_members<K: Ord>(&self, digest: Digest, get_rank: impl Fn(NodeId, &Member) -> K) -> Vec<NodeId> {
        let state = self.control.get_state();
        let mut members = Vec::from_iter(&state.membership.members);
        members.retain(|(_, member)| !member.profile.is_vote_only);
        let rotation = usize::from(u16::from_le_bytes([digest.0[0], digest.0[1]])) % members.len().max(1);
        members.rotate_left(rotation);
        let own_zone = state.membership.get_zone(self.control.node_id());
        members.sort_by_key(|(node, member)| (get_rank(**node, member), Some(&*member.profile.zone) != own_zone));
        members.into_iter().map(|(node, _)| *node).collect()
    }

    pub(crate) async fn write_copy(&self, request: WriteBlob, content: Bytes) -> Result<NodeId> {
        if request.node == self.control.node_id() {
            self.get_disk_monitor().check_responsive()?;
            self.blob_purposes
                .lock()
                .entry(request.digest)
                .or_default()
                .insert(request.purpose);
            self.write_local_blob(request.digest, content, WritePriority::Blob)
                .await?;
        } else {
            self.call_node(request.node, &request, vec![content]).await?;
        }
        Ok(request.node)
    }

    pub(crate) async fn write_local_blob(&self, digest: Digest, content: Bytes, priority: WritePriority) -> Result<()> {
        self.get_disk_monitor().check_responsive()?;
        self.admit_write(priority, content.len() as u64)?;
        self.monitor_write("writing a blob", self.blob_store.write_blob(digest, content))
            .await
    }

    pub(crate) async fn read_local_blob(&self, digest: Digest) -> Result<Bytes> {
        let result = self.blob_store.read_blob(digest).await;
        if let Err(error) = &result
            && error.is::<std::io::Error>()
        {
            tracing::warn!("{error:#}");
            self.counters.lock().disk_error_count += 1;
        }
        result
    }

    pub(crate) async fn read_copy(&self, node: NodeId, digest: Digest) -> Result<Bytes> {
        if node == self.control.node_id() {
            return self.read_local_blob(digest).await;
        }
        let ((), content) = self.call_node(node, &ReadBlob { digest }, Vec::new()).await?;
        self.verify_digest(digest, &content).await?;
        Ok(content)
    }

    async fn serve_blob_write(self, request: Request<WriteBlob>) -> Result<()> {
        let WriteBlob { node, digest, .. } = request.header;
        self.check_identity(node)?;
        self.verify_digest(digest, &request.body).await?;
        self.write_copy(request.header, request.body).await.map(drop)
    }

    async fn serve_blob_read(self, request: Request<ReadBlob>) -> Result<((), Vec<Bytes>)> {
        Ok((
            (),
            vec![self.read_copy(self.control.node_id(), request.header.digest).await?],
        ))
    }

    pub(crate) async fn verify_digest(&self, digest: Digest, content: &Bytes) -> Result<()> {
        ensure!(
            self.compute_digest(content.clone()).await == digest,
            "the received blob does not have digest {digest}"
        );
        Ok(())
    }

    async fn compute_digest(&self, content: Bytes) -> Digest {
        if content.len() <= MAX_INLINE_HASH_BYTES {
            return Digest::from_content(&content);
        }
        self.environment
            .run_blocking(WorkClass::Urgent, move || Digest::from_content(&content))
            .await
    }
}

/// Returns the active `candidates` in the zone of the first one, and those in other zones, unless there are none.
fn divide_by_zone(membership: &MembershipState, candidates: &[NodeId]) -> Option<[Vec<NodeId>; 2]> {
    let active = candidates
        .iter()
        .copied()
        .filter(|node| membership.members.get(node).is_some_and(Member::is_active));
    let zone = membership.get_zone(active.clone().next()?);
    let (local, remote): (_, Vec<_>) = active.partition(|&node| membership.get_zone(node) == zone);
    (!remote.is_empty()).then_some([local, remote])
}

fn get_hedge_delay(length: u64) -> Duration {
    HEDGE_DELAY + Duration::from_secs_f64(length as f64 / SLOW_BYTES_PER_SECOND)
}

/// Runs `transfer` on the first `required_count` of `candidates`, and on one more after each failure or hedge delay,
/// until `required_count` have succeeded. `length` is the size of one transfer in bytes.
async fn run_hedged<C, T, F: Future<Output = Result<T>>>(
    candidates: Vec<C>,
    required_count: usize,
    length: u64,
    transfer: impl Fn(C) -> F,
) -> Result<Vec<T>> {
    let mut last_error = anyhow!("the cluster has {} members", candidates.len());
    let mut candidates = candidates.into_iter();
    let mut running: FuturesUnordered<F> = candidates.by_ref().take(required_count).map(&transfer).collect();
    let mut results = Vec::new();
    while results.len() < required_count {
        match timeout(get_hedge_delay(length), running.next()).await {
            Ok(Some(Ok(result))) => {
                results.push(result);
                continue;
            }
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) if running.len() + results.len() >= required_count + MAX_HEDGE_COUNT => continue,
            Err(_) => {}
        }
        running.extend(candidates.next().map(&transfer));
    }
    Ok(results)
}
