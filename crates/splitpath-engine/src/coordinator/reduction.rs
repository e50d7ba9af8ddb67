//! Sums the commits of a span. With many owners, other nodes sum groups of commits first.

use super::sums::SUM_WORK_CLASS;
use crate::services::Services;
use anyhow::Result;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use splitpath_record::BlobRef;
use splitpath_report::Totals;
use splitpath_runtime::{Access, Lane, Request, Router, Rpc};
use std::sync::Arc;
use std::time::Duration;

/// Commits up to this total size are summed on the coordinator alone.
const MAX_LOCAL_BYTES: u64 = 4 << 20;
const CONCURRENT_READ_COUNT: usize = 32;
/// After this long, the coordinator sums a group itself.
const GROUP_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the encoded sum of the totals in the blobs, as the body.
#[derive(Serialize, Deserialize)]
struct SumTotals(Vec<BlobRef>);

impl Rpc for SumTotals {
    const METHOD: u16 = 305;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Response = ();
}

pub(super) fn register_handler(services: Arc<Services>, router: &Router) {
    router.register_body_handler(move |request: Request<SumTotals>| {
        let services = services.clone();
        async move { Ok(((), vec![encode_local_sum(&services, request.header.0).await?])) }
    });
}

/// Returns the sum of the totals in `blobs`. With large totals, no node merges more than about 2 * sqrt(N) of them.
pub(super) async fn sum_totals(services: &Services, blobs: Vec<BlobRef>) -> Result<Totals> {
    if blobs.iter().map(|blob| blob.length).sum::<u64>() <= MAX_LOCAL_BYTES {
        return sum_locally(services, blobs).await;
    }
    let groups: Vec<_> = blobs.chunks(blobs.len().isqrt() + 1).map(<[BlobRef]>::to_vec).collect();
    merge_contents(services, stream::iter(groups).map(|group| sum_group(services, group))).await
}

/// Returns the encoded sum of `group`, computed by a node that holds one of its blobs.
async fn sum_group(services: &Services, group: Vec<BlobRef>) -> Result<Bytes> {
    let state = services.control.get_state();
    let holder = group.iter().flat_map(|blob| &blob.holders).copied().find(|&node| state.membership.is_up(node));
    let request = SumTotals(group);
    match services.call_node(holder.unwrap_or(services.control.node_id()), &request, GROUP_TIMEOUT).await {
        Ok(((), content)) => Ok(content),
        Err(error) => {
            tracing::debug!(%error, "a node failed to sum a group of commits");
            encode_local_sum(services, request.0).await
        }
    }
}

async fn encode_local_sum(services: &Services, blobs: Vec<BlobRef>) -> Result<Bytes> {
    let sum = sum_locally(services, blobs).await?;
    Ok(services.environment.run_blocking(SUM_WORK_CLASS, move || sum.encode().into()).await)
}

async fn sum_locally(services: &Services, blobs: Vec<BlobRef>) -> Result<Totals> {
    merge_contents(services, stream::iter(blobs).map(|blob| async move { services.storage.get_blob(&blob).await }))
        .await
}

async fn merge_contents(
    services: &Services,
    reads: impl Stream<Item: Future<Output = Result<Bytes>>>,
) -> Result<Totals> {
    let add_content = |mut sum: Totals, content: Bytes| {
        services.environment.run_blocking(SUM_WORK_CLASS, move || {
            sum.merge(&Totals::decode(&content)?);
            Ok(sum)
        })
    };
    reads.buffered(CONCURRENT_READ_COUNT).try_fold(Totals::default(), add_content).await
}
