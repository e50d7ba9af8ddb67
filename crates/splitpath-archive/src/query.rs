//! The queries that the command line and the HTTP API share.

use crate::archive::MAX_CONCURRENT_QUERY_COUNT;
use std::any::{Any, TypeId};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitpath_control::ControlClient;
use splitpath_report::range::{TrafficQuery, TrafficReport};
use splitpath_report::{HourDiff, VersionFeed, VersionInfo};
use splitpath_runtime::Access;
use tokio::sync::OwnedSemaphorePermit;

use crate::protocol::RunQuery;
use crate::{Archive, DiffQuery, FeedQuery, HourQuery, ReportPage, VersionListQuery};

const QUEUE_TIMEOUT: Duration = Duration::from_secs(30);

/// A read of the archive.
pub trait ArchiveQuery: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The method number of the query's RPC.
    const METHOD: u16;
    const ACCESS: Access = Access::Confidential;
    /// How long a client waits for one node.
    const TIMEOUT: Duration;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// Use [`Archive::run_query`], which limits concurrency.
    fn compute_output(self, archive: &Archive) -> impl Future<Output = Result<Self::Output>> + Send;
}

/// Implements [`ArchiveQuery`] with an async `function` of the archive and the query.
#[macro_export]
macro_rules! define_query {
    ($query:ty => $output:ty, $function:path, method = $method:literal, timeout_seconds = $timeout:literal
        $(, access = $access:ident)?) => {
        impl $crate::ArchiveQuery for $query {
            const METHOD: u16 = $method;
            $(const ACCESS: splitpath_runtime::Access = splitpath_runtime::Access::$access;)?
            const TIMEOUT: std::time::Duration = std::time::Duration::from_secs($timeout);
            type Output = $output;

            fn compute_output(self, archive: &$crate::Archive) -> impl Future<Output = anyhow::Result<$output>> + Send {
                $function(archive, self)
            }
        }
    };
}

define_query!(HourQuery => ReportPage, Archive::query_hours, method = 410, timeout_seconds = 15, access = Read);
define_query!(
    VersionListQuery => Vec<VersionInfo>, Archive::list_versions,
    method = 411, timeout_seconds = 15, access = Read
);
define_query!(DiffQuery => HourDiff, Archive::diff_versions, method = 412, timeout_seconds = 30, access = Read);
define_query!(
    TrafficQuery => TrafficReport, Archive::aggregate_range,
    method = 413, timeout_seconds = 300, access = Read
);
define_query!(FeedQuery => VersionFeed, Archive::read_feed, method = 421, timeout_seconds = 15, access = Read);

impl Archive {
    /// Waits until the node may start more work that reads versions.
    pub async fn acquire_query_permit(&self) -> Result<OwnedSemaphorePermit> {
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, self.query_permits.clone().acquire_owned()).await;
        Ok(permit.with_context(|| format!("the node is busy with {MAX_CONCURRENT_QUERY_COUNT} queries"))??)
    }

    /// Returns this node's one value of type `T`, in which queries keep results for later ones.
    pub fn get_cache<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let mut caches = self.query_caches.lock();
        let cache = caches
            .entry(TypeId::of::<T>())
            .or_insert_with(|| Arc::new(T::default()));
        cache.clone().downcast().expect("the key is the value's type")
    }

    /// Answers `query` from everything that was published before the call. An invalid query fails with a
    /// [`QueryError`](splitpath_report::range::QueryError).
    ///
    /// If the local disk hangs, a peer answers instead.
    pub async fn run_query<Q: ArchiveQuery>(&self, query: Q) -> Result<Q::Output> {
        let encoded_query = postcard::to_vec(&query)?;
        let forward_query = async {
            self.store.wait_for_stalled_read().await;
            let client = ControlClient::new(self.environment.clone(), self.list_peer_addresses());
            let request = RunQuery::<Q>(postcard::from_bytes_exact(&encoded_query)?);
            let (validity, body) = client.call_any_with_body(&request, Q::TIMEOUT).await?;
            anyhow::Ok(validity.map(|()| body))
        };
        tokio::select! {
            biased;
            result = self.run_local_query(query) => result,
            Ok(body) = forward_query => Ok(postcard::from_bytes_exact(&body?)?),
        }
    }

    pub(crate) async fn run_local_query<Q: ArchiveQuery>(&self, query: Q) -> Result<Q::Output> {
        let permit = self.acquire_query_permit().await?;
        // The task keeps the permit while its blocking work runs, even if the caller gives up.
        let mut archive = self.clone();
        archive.cancellation = self.cancellation.child_token();
        let _cancellation_guard = archive.get_cancellation_token().drop_guard();
        tokio::spawn(async move {
            let _permit = permit;
            query.compute_output(&archive).await
        })
        .await?
    }
}
