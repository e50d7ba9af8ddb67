//! Limits the queries that run at once, so that they stay within their share of the node's memory.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use splitpath_runtime::MemoryBudget;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
/// Of each size.
const MAX_CONCURRENT_QUERY_COUNT: usize = 3;
/// The largest result fits into this in every format. A node runs fewer large queries before it gives each less.
const LARGE_QUERY_BYTES: usize = 1 << 30;

/// Small and large queries have separate queues, so a report over a year never delays that of an hour.
#[derive(Clone, Copy)]
pub enum QuerySize {
    /// Its memory does not depend on a range.
    Small,
    Large,
}

#[derive(Clone)]
pub struct QueryBudget {
    /// The memory of one large query.
    pub large_query_bytes: usize,
    pub large_query_count: usize,
    /// By [`QuerySize`].
    permits: [Arc<Semaphore>; 2],
}

impl QueryBudget {
    pub(crate) fn new(memory_budget: MemoryBudget) -> Self {
        let total_bytes = memory_budget.get_query_bytes();
        let large_query_count = (total_bytes / LARGE_QUERY_BYTES).clamp(1, MAX_CONCURRENT_QUERY_COUNT);
        Self {
            large_query_bytes: total_bytes / large_query_count,
            large_query_count,
            permits: [MAX_CONCURRENT_QUERY_COUNT, large_query_count].map(|count| Arc::new(Semaphore::new(count))),
        }
    }

    pub async fn acquire_permit(&self, size: QuerySize) -> Result<OwnedSemaphorePermit> {
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, self.permits[size as usize].clone().acquire_owned()).await;
        Ok(permit.with_context(|| format!("the node is busy: the query waited {QUEUE_TIMEOUT:?} for others"))??)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn small_node_runs_one_large_query_beside_small_ones() {
        let budget = QueryBudget::new(MemoryBudget { total_bytes: 1 << 30 });
        let _permit = budget.acquire_permit(QuerySize::Large).await.unwrap();
        assert!(budget.acquire_permit(QuerySize::Large).await.is_err());
        assert!(budget.acquire_permit(QuerySize::Small).await.is_ok());
    }
}
