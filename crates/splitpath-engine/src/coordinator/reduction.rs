//! Sums the commits of a span.
//!
//! Each of N commits has cells of all taps, so together they grow with N squared. Large commits are therefore divided
//! into up to sqrt(N) shards of taps. Each shard is summed in groups of sqrt(N) commits, every group on another node.
//! No node then receives much more than the size of the sum (journal/design/totals.md).

use super::sums::SUM_WORK_CLASS;
use crate::services::Services;
use anyhow::Result;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, Digest};
use splitpath_report::Totals;
use splitpath_runtime::{Request, Router, define_rpc, get_limits};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OnceCell;

const CONCURRENT_READ_COUNT: usize = 32;
/// The commits of a shard have at least `target_page_bytes` divided by this.
const MIN_SHARD_DIVISOR: usize = 8;
/// A node sums a group itself after waiting this long for each level of it.
const LEVEL_TIMEOUT: Duration = Duration::from_secs(3);
/// Large groups wait this long for each of their commits. After a timeout, every shard reads the whole commit.
const TIMEOUT_PER_COMMIT: Duration = Duration::from_millis(600);

/// The taps whose id modulo `count` is `index`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct TapShard {
    index: usize,
    count: NonZeroUsize,
}

/// Returns the encoded sum of the cells of `shard` in `blobs`, as the body.
#[derive(Serialize, Deserialize)]
struct SumTotals {
    blobs: Vec<BlobRef>,
    shard: TapShard,
    group_size: usize,
}

define_rpc!(SumTotals => (), method = 305, lane = Bulk, access = Node);

/// The commits of which a shard was requested just now. The requests for their other shards follow at once.
type CommitCache = Arc<Mutex<BTreeMap<Digest, Arc<OnceCell<Arc<Totals>>>>>>;

pub(super) fn register_handler(services: Arc<Services>, router: &Router) {
    let cache = CommitCache::default();
    router.register_body_handler(move |request: Request<SumTotals>| {
        let services = services.clone();
        let cache = cache.clone();
        async move {
            Ok((
                (),
                vec![
                    Reducer {
                        services: &services,
                        cache,
                    }
                    .encode_sum(request.header)
                    .await?,
                ],
            ))
        }
    });
}

/// Returns the sum of the totals in `blobs`.
pub(super) async fn sum_totals(services: &Services, blobs: Vec<BlobRef>) -> Result<Totals> {
    let reducer = &Reducer {
        services,
        cache: CommitCache::default(),
    };
    let limits = get_limits();
    let group_size = blobs.len().isqrt() + 1;
    let size_bytes: usize = blobs.iter().map(|blob| blob.length as usize).sum();
    let count = NonZeroUsize::new((size_bytes * MIN_SHARD_DIVISOR / limits.target_page_bytes).min(group_size));
    let Some(count) = count.filter(|count| count.get() > 1 && blobs.len() > limits.local_commit_count) else {
        let reads = blobs.iter().map(|blob| services.storage.get_blob(blob).boxed());
        return reducer.merge_contents(reads.collect()).await;
    };
    tracing::debug!(
        commit_count = blobs.len(),
        shard_count = count,
        "summing commits in shards"
    );
    let create_request = |index| SumTotals {
        blobs: blobs.clone(),
        shard: TapShard { index, count },
        group_size,
    };
    reducer
        .merge_contents(
            (0..count.get())
                .map(|index| reducer.request_sum(create_request(index)))
                .collect(),
        )
        .await
}

struct Reducer<'a> {
    services: &'a Services,
    cache: CommitCache,
}

impl Reducer<'_> {
    /// Returns the encoded sum, computed by a node that holds one of the blobs. Each shard starts at another blob.
    fn request_sum(&self, request: SumTotals) -> BoxFuture<'_, Result<Bytes>> {
        let services = self.services;
        let SumTotals {
            blobs,
            shard,
            group_size,
        } = &request;
        let membership = &services.control.get_state().membership;
        let candidates = blobs[shard.index * blobs.len() / shard.count..]
            .iter()
            .flat_map(|blob| &blob.holders);
        let node = candidates
            .copied()
            .find(|&node| membership.is_up(node))
            .unwrap_or(services.control.node_id());
        let level_count = 1 + u32::from(blobs.len() > 1) + u32::from(blobs.len() > *group_size);
        let timeout = (TIMEOUT_PER_COMMIT * *group_size as u32).max(LEVEL_TIMEOUT) * level_count;
        Box::pin(async move {
            match services.call_node(node, &request, timeout).await {
                Ok(((), content)) => Ok(content),
                Err(error) => {
                    tracing::info!(%error, "a node failed to sum commits, so this node sums them");
                    self.encode_sum(request).await
                }
            }
        })
    }

    async fn encode_sum(
        &self,
        SumTotals {
            blobs,
            shard,
            group_size,
        }: SumTotals,
    ) -> Result<Bytes> {
        let environment = &self.services.environment;
        if let [blob] = &blobs[..] {
            let totals = self.load_commit(blob).await?;
            let encode_shard = move || totals.encode_taps(|tap| usize::from(tap) % shard.count == shard.index);
            return Ok(environment.run_blocking(SUM_WORK_CLASS, encode_shard).await.into());
        }
        let groups = blobs.chunks(if blobs.len() > group_size { group_size } else { 1 });
        let sums = groups.map(|group| {
            self.request_sum(SumTotals {
                blobs: group.to_vec(),
                shard,
                group_size,
            })
        });
        let sum = self.merge_contents(sums.collect()).await?;
        Ok(environment
            .run_blocking(SUM_WORK_CLASS, move || sum.encode().into())
            .await)
    }

    async fn load_commit(&self, blob: &BlobRef) -> Result<Arc<Totals>> {
        let cache = self.cache.clone();
        let digest = blob.digest;
        let create_entry = move || {
            tokio::spawn(tokio::time::sleep(LEVEL_TIMEOUT).map(move |()| drop(cache.lock().remove(&digest))));
            Arc::default()
        };
        let entry = self.cache.lock().entry(digest).or_insert_with(create_entry).clone();
        let read_commit = || async {
            let content = self.services.storage.get_blob(blob).await?;
            let totals = self
                .services
                .environment
                .run_blocking(SUM_WORK_CLASS, move || Totals::decode(&content));
            Ok(Arc::new(totals.await?))
        };
        entry.get_or_try_init(read_commit).await.cloned()
    }

    async fn merge_contents(&self, reads: Vec<BoxFuture<'_, Result<Bytes>>>) -> Result<Totals> {
        let add_content = |mut sum: Totals, content: Bytes| {
            self.services.environment.run_blocking(SUM_WORK_CLASS, move || {
                sum.merge(&Totals::decode(&content)?);
                Ok(sum)
            })
        };
        let contents = stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).boxed();
        contents.try_fold(Totals::default(), add_content).await
    }
}
