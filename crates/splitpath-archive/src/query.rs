//! The queries that the command line and the HTTP API share.

use std::any::{Any, TypeId};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitpath_control::ControlClient;
use splitpath_report::range::{Reconciliation, ReconciliationQuery, TrafficQuery, TrafficReport};
use splitpath_report::{HourDiff, VersionFeed, VersionInfo};
use splitpath_runtime::{Access, WorkClass};

use crate::protocol::{BodyVersion, RunQuery};
use crate::query_budget::QuerySize;
use crate::{Archive, DiffQuery, FeedQuery, HourQuery, ReportPage, VersionListQuery};

#[derive(Debug, thiserror::Error)]
#[error("the disk has not answered a read of a report for {0:?}")]
pub struct StalledReadError(Duration);

/// A read of the archive.
pub trait ArchiveQuery: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The method number of the query's RPC.
    const METHOD: u16;
    const ACCESS: Access = Access::Confidential;
    const SIZE: QuerySize = QuerySize::Large;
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
        $(, access = $access:ident)? $(, size = $size:ident)?) => {
        impl $crate::ArchiveQuery for $query {
            const METHOD: u16 = $method;
            $(const ACCESS: splitpath_runtime::Access = splitpath_runtime::Access::$access;)?
            $(const SIZE: $crate::QuerySize = $crate::QuerySize::$size;)?
            const TIMEOUT: std::time::Duration = std::time::Duration::from_secs($timeout);
            type Output = $output;

            fn compute_output(self, archive: &$crate::Archive) -> impl Future<Output = anyhow::Result<$output>> + Send {
                $function(archive, self)
            }
        }
    };
}

define_query!(
    HourQuery => ReportPage, Archive::query_hours,
    method = 410, timeout_seconds = 15, access = Read, size = Small
);
define_query!(
    VersionListQuery => Vec<VersionInfo>, Archive::list_versions,
    method = 411, timeout_seconds = 15, access = Read, size = Small
);
define_query!(
    DiffQuery => HourDiff, Archive::diff_versions,
    method = 412, timeout_seconds = 30, access = Read, size = Small
);
define_query!(
    TrafficQuery => TrafficReport, Archive::query_traffic,
    method = 413, timeout_seconds = 300, access = Read
);
define_query!(
    ReconciliationQuery => Reconciliation, Archive::aggregate_range,
    method = 422, timeout_seconds = 120, access = Read
);
define_query!(
    FeedQuery => VersionFeed, Archive::read_feed,
    method = 421, timeout_seconds = 15, access = Read, size = Small
);

impl Archive {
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
            self.store.wait_for_stalled_read(crate::store::READ_HEDGE_DELAY).await;
            let client = self.create_peer_client();
            let request = RunQuery::<Q>(postcard::from_bytes_exact(&encoded_query)?, BodyVersion::NEWEST);
            anyhow::Ok(client.call_any_with_body(&request, Q::TIMEOUT).await?)
        };
        tokio::select! {
            biased;
            result = self.run_local_query(query) => result,
            Ok((version, body)) = forward_query => version?.decode_body(&body),
        }
    }

    /// Returns a client of the other nodes that store the archive.
    pub fn create_peer_client(&self) -> ControlClient {
        ControlClient::new(self.environment.clone(), self.list_peer_addresses())
    }

    /// Runs `work`, but fails with a [`StalledReadError`] once any read has waited `timeout` for the local disk.
    pub async fn run_with_read_timeout<T>(
        &self,
        timeout: Duration,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            result = work => result,
            () = self.store.wait_for_stalled_read(timeout) => Err(StalledReadError(timeout).into()),
        }
    }

    pub(crate) async fn run_local_query<Q: ArchiveQuery>(&self, query: Q) -> Result<Q::Output> {
        let permit = self.query_budget.acquire_permit(Q::SIZE).await?;
        // The task keeps the permit while its blocking work runs, even if the caller gives up.
        let mut archive = self.clone();
        archive.read_class = WorkClass::Query;
        archive.cancellation = self.cancellation.child_token();
        let _cancellation_guard = archive.get_cancellation_token().drop_guard();
        tokio::spawn(async move {
            let _permit = permit;
            query.compute_output(&archive).await
        })
        .await?
    }
}
