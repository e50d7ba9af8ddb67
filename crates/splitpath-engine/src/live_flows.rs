//! Loads stored live flows: checkpoints and patches, whole or for some keys.

use crate::join_budget::JoinRole;
use crate::services::{Services, spawn_task};
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use splitpath_join::{Joiner, KeyFilter, KeyHash, KeySet, decode_keys, decompress_checkpoint, filter_checkpoint};
use splitpath_record::{BlobRef, NodeId, PartitionSet};
use splitpath_runtime::{MemoryBudget, Request, Router, WorkClass, define_rpc, get_limits};
use splitpath_state::processing::{Checkpoint, Part, Patch, Revision};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

/// Two corrections can run at once.
const CACHED_FILTER_COUNT: usize = 2;
/// The parts of a checkpoint are on different nodes.
const MAX_CONCURRENT_READ_COUNT: usize = 8;
const CONCURRENT_FILTERS_PER_HOLDER: usize = 4;
/// After this long, the caller reads a part and filters it itself.
const FILTER_TIMEOUT: Duration = Duration::from_secs(30);

/// The pages of a [`KeyFilter`], and the partitions in which the caller needs its keys.
#[derive(Clone)]
pub(crate) struct StoredFilter {
    pub key_lists: Vec<BlobRef>,
    pub partitions: PartitionSet,
}

/// Returns the state of some keys in one part of a checkpoint or patch, as parts whose lengths the response gives.
#[derive(Serialize, Deserialize)]
struct FilterLiveFlows {
    revision: Revision,
    time_ms: u64,
    part: Part,
    key_lists: Vec<BlobRef>,
}

define_rpc!(FilterLiveFlows => Vec<usize>, method = 322, lane = Bulk, access = Node);

/// Returns a permit for each part that a node may filter at once.
pub(crate) fn create_filter_permits(budget: MemoryBudget) -> Arc<Semaphore> {
    // A part may be compressed, and all of it may pass the filter.
    let part_bytes = 3 * get_limits().target_page_bytes;
    Semaphore::new((budget.get_hashing_bytes() / part_bytes).clamp(1, Semaphore::MAX_PERMITS)).into()
}

pub(crate) fn register_handler(services: Arc<Services>, router: &Router) {
    router.register_body_handler(move |request: Request<FilterLiveFlows>| {
        let services = services.clone();
        async move {
            let parts = services.filter_live_flows(request.header).await?;
            Ok((parts.iter().map(Bytes::len).collect(), parts))
        }
    });
}

impl Services {
    pub async fn load_keys(&self, key_lists: &[BlobRef]) -> Result<Vec<KeyHash>> {
        let mut keys = Vec::new();
        for blob in key_lists {
            keys.extend(decode_keys(&self.storage.get_blob(blob).await?)?);
        }
        Ok(keys)
    }

    /// Returns the content of `blobs`, which all nodes read at about the same time.
    pub async fn load_broadcast_blobs(&self, blobs: &[BlobRef]) -> Result<Vec<Bytes>> {
        try_join_all(blobs.iter().map(|blob| self.storage.get_broadcast_blob(blob))).await
    }

    pub async fn load_key_filter(&self, pages: &[BlobRef]) -> Result<Arc<KeyFilter>> {
        let mut cache = self.key_filters.lock().await;
        if let Some((_, filter)) = cache
            .iter()
            .find(|(cached_pages, _)| has_same_content(cached_pages, pages))
        {
            return Ok(filter.clone());
        }
        let contents = self.load_broadcast_blobs(pages).await?;
        let decode = move || KeyFilter::decode_pages(&contents).map(Arc::new);
        let filter = self.environment.run_blocking(WorkClass::Urgent, decode).await?;
        cache.push_front((pages.to_vec(), filter.clone()));
        cache.truncate(CACHED_FILTER_COUNT);
        Ok(filter)
    }

    async fn filter_live_flows(&self, request: FilterLiveFlows) -> Result<Vec<Bytes>> {
        let filter = self.load_key_filter(&request.key_lists).await?;
        let permit = self.filter_permits.clone().acquire_owned().await?;
        let content = self.storage.get_blob(&request.part.blob).await?;
        let state = self.control.get_state();
        ensure!(state.is_initialized(), "the node does not know the hash seed yet");
        let hash_seed = state.settings.hash_seed;
        drop(state);
        let select = move || {
            let _permit = permit;
            filter_checkpoint(&content, hash_seed, &request.part.partitions, |key| {
                filter.contains(key)
            })
        };
        Ok(vec![self.run_computation(request.revision, select).await?])
    }
}

/// Whether two lists of blobs differ at most in their holders.
pub(crate) fn has_same_content(left: &[BlobRef], right: &[BlobRef]) -> bool {
    left.iter()
        .map(|blob| blob.digest)
        .eq(right.iter().map(|blob| blob.digest))
}

pub(crate) struct FlowLoader<'a> {
    pub services: &'a Services,
    pub revision: Revision,
    pub role: JoinRole,
    pub filter: Option<&'a StoredFilter>,
}

impl FlowLoader<'_> {
    /// Returns `parts` without the partitions that `joiner` does not need.
    fn select_parts(&self, joiner: &Joiner, parts: &[Part]) -> Vec<Part> {
        let needed = self.filter.map_or(joiner.partitions(), |filter| &filter.partitions);
        let parts = parts.iter().map(|part| Part {
            partitions: part.partitions.intersection(needed),
            blob: part.blob.clone(),
        });
        parts.filter(|part| !part.partitions.is_empty()).collect()
    }

    /// Adds the live flows of `checkpoint`, without its patches, to `joiner`, which is at its time.
    pub async fn restore_checkpoint(&self, joiner: Joiner, checkpoint: &Checkpoint) -> Result<Joiner> {
        let parts = self.services.storage.list_live_flow_parts(checkpoint).await?;
        self.restore_parts(joiner, &parts).await
    }

    /// Adds the state in `parts` to `joiner`, which is at their time.
    pub async fn restore_parts(&self, mut joiner: Joiner, parts: &[Part]) -> Result<Joiner> {
        let time_ms = joiner.time_ms();
        let parts = self.select_parts(&joiner, parts);
        // Filtered parts are small, so all holders can work at once.
        let groups = parts.chunks(if self.filter.is_some() { usize::MAX } else { 1 });
        let reads = Vec::from_iter(groups.map(async |parts| match self.filter {
            Some(filter) => self.filter_parts(parts, filter, time_ms).await,
            None => {
                let storage = self.services.storage.clone();
                let blob = parts[0].blob.clone();
                let environment = self.services.environment.clone();
                let work_class = self.services.get_work_class(self.revision);
                // As a task, the download and decompression continue while an earlier part is restored.
                let read = spawn_task(async move {
                    let content = storage.get_blob(&blob).await?;
                    let decompress = move || match decompress_checkpoint(&content)? {
                        Cow::Borrowed(_) => anyhow::Ok(content),
                        Cow::Owned(decompressed) => Ok(decompressed.into()),
                    };
                    environment.run_blocking(work_class, decompress).await
                });
                Ok(vec![read.await??])
            }
        }));
        // The other half is for the part that is being restored, and for decompression.
        let read_bytes = self.services.get_join_memory(self.role).pass_bytes / 2;
        let read_count = (read_bytes / get_limits().target_page_bytes).clamp(1, MAX_CONCURRENT_READ_COUNT);
        let mut reads = stream::iter(reads).buffered(read_count);
        while let Some(contents) = reads.try_next().await? {
            let restore = move || {
                contents
                    .iter()
                    .try_for_each(|content| joiner.restore(content))
                    .map(|()| joiner)
            };
            joiner = self.services.run_computation(self.revision, restore).await?;
            self.services.check_join_quota(self.role, &joiner)?;
        }
        Ok(joiner)
    }

    pub async fn apply_patches(&self, mut joiner: Joiner, patches: &[Arc<Patch>]) -> Result<Joiner> {
        for patch in self.services.storage.expand_patches(patches).await? {
            for part in self.select_parts(&joiner, &patch.keys) {
                let keys = self.services.load_keys(&[part.blob]).await?;
                let remove_keys = move || joiner.remove_keys(&KeySet::from_iter(keys)).map(|()| joiner);
                joiner = self.services.run_computation(self.revision, remove_keys).await?;
            }
            joiner = self.restore_parts(joiner, &patch.flows).await?;
        }
        Ok(joiner)
    }

    /// A node that holds a part filters it, so that the flows of other keys do not cross the network.
    async fn filter_parts(&self, parts: &[Part], filter: &StoredFilter, time_ms: u64) -> Result<Vec<Bytes>> {
        let control = &self.services.control;
        let mut permits = BTreeMap::new();
        let requests = parts.iter().cloned().map(|part| {
            let holder = part
                .blob
                .holders
                .iter()
                .copied()
                .find(|&node| control.get_state().membership.is_up(node));
            let holder = holder.unwrap_or(control.node_id());
            let permits = permits
                .entry(holder)
                .or_insert_with(|| Arc::new(Semaphore::new(CONCURRENT_FILTERS_PER_HOLDER)))
                .clone();
            let request = FilterLiveFlows {
                revision: self.revision,
                time_ms,
                part,
                key_lists: filter.key_lists.clone(),
            };
            async move {
                let _permit = permits.acquire().await?;
                self.filter_part(holder, request).await
            }
        });
        Ok(try_join_all(Vec::from_iter(requests)).await?.concat())
    }

    async fn filter_part(&self, holder: NodeId, request: FilterLiveFlows) -> Result<Vec<Bytes>> {
        let services = self.services;
        match services.call_node(holder, &request, FILTER_TIMEOUT).await {
            Ok((lengths, mut body)) => {
                ensure!(
                    lengths.iter().sum::<usize>() == body.len(),
                    "the lengths of the parts do not add up to the body"
                );
                Ok(lengths.into_iter().map(|length| body.split_to(length)).collect())
            }
            Err(error) => {
                tracing::debug!(%error, "a node failed to filter live flows");
                services.filter_live_flows(request).await
            }
        }
    }
}
