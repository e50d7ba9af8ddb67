//! Writes and reads single blobs of the store.

use crate::Storage;
use crate::budget::WritePriority;
use crate::repair::loss::find_released_until_ms;
use anyhow::Result;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_objects::{BLOBS_DIRECTORY, CONTROL_BLOBS_DIRECTORY, MARKER_NAME, Prefixes, is_damaged_or_missing};
use splitpath_record::{BlobRef, Digest};
use splitpath_runtime::{Request, Router, define_rpc};
use splitpath_state::ClusterState;
use splitpath_state::processing::LostData;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Bounds one attempt, so that repair and `status` continue while the store hangs.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(3);
const CONCURRENT_RECOVERY_COUNT: usize = 32;
/// How long a blob that the store lacks is not requested again.
const ABSENCE_DURATION: Duration = Duration::from_mins(5);

/// The lost blobs that no backup has either, and when that was found.
#[derive(Default)]
pub(crate) struct AbsentBlobs(Mutex<BTreeMap<Digest, Instant>>);

/// Copies the blob to the store.
#[derive(Serialize, Deserialize)]
pub(super) struct UploadBlob(pub BlobRef);

define_rpc!(UploadBlob => (), method = 2601, lane = Bulk, access = Node);

pub(super) fn register_handler(storage: &Storage, router: &Router) {
    let storage = storage.clone();
    router.register_handler(move |request: Request<UploadBlob>| storage.clone().upload_blob(request.header.0));
}

impl Storage {
    async fn upload_blob(self, blob: BlobRef) -> Result<()> {
        let _permit = self.upload_lock.lock().await;
        let prefixes = self.check_writable().await?;
        let content = self.get_blob(&blob).await?;
        let name = prefixes.format_name(&format!("{BLOBS_DIRECTORY}/{}", blob.digest));
        self.get_store()?.write_object(&name, vec![content]).await
    }

    async fn download_blob(&self, directory: &str, digest: Digest) -> Result<Bytes> {
        let prefixes = Prefixes::from_state(&self.control.get_state())?;
        let content = (self
            .get_store()?
            .read_inherited(&prefixes, &format!("{directory}/{digest}")))
        .await?;
        self.verify_digest(digest, &content).await.map(|()| content)
    }

    /// Reads a blob that only the store has.
    pub(crate) async fn read_evicted_blob(&self, digest: Digest) -> Result<Bytes> {
        let result = self.download_blob(BLOBS_DIRECTORY, digest).await;
        if let Err(error) = &result
            && is_damaged_or_missing(error)
        {
            self.get_store()?.alarms.report_unreadable(&format!("{error:#}"));
        }
        result
    }

    /// Returns the blob `digest` if it was evicted after the caller got its holders. Asks the store for no blob that
    /// nodes should have, so that live work never waits for it.
    pub(crate) async fn find_evicted_blob(&self, digest: Digest) -> Option<Bytes> {
        let state = self.control.get_state();
        let may_be_evicted = (state.processing.list_manifests()).any(|manifest| manifest.is_evicted())
            && state.list_blobs().all(|blob| blob.digest != digest)
            && self
                .get_manifest_indexes(&state)
                .find_manifests(digest)
                .next()
                .is_none();
        drop(state);
        match may_be_evicted {
            true => self.download_blob(BLOBS_DIRECTORY, digest).await.ok(),
            false => None,
        }
    }

    /// Copies to this node those blobs of `lost` that a backup has, for at most `RECOVERY_TIMEOUT`.
    ///
    /// Returns true if there were any, or if the store may have further ones without which stored history would be lost.
    pub(crate) async fn recover_backup_blobs(&self, state: &ClusterState, lost: &LostData) -> bool {
        let backup_digests = state.list_backup_blobs().map(|blob| blob.digest);
        let mut unknown = BTreeSet::from_iter(backup_digests.filter(|digest| lost.blobs.contains(digest)));
        if unknown.is_empty() || state.object_store.retention_ms.is_none() {
            return false;
        }
        {
            let mut absent = self.absent_backup_blobs.0.lock();
            absent.retain(|digest, found_at| found_at.elapsed() < ABSENCE_DURATION && unknown.remove(digest));
        }
        let recover_blob = async |digest| {
            match self.download_blob(CONTROL_BLOBS_DIRECTORY, digest).await {
                Err(error) if is_damaged_or_missing(&error) => {
                    // With another URL, or while a directory is unmounted, everything is missing.
                    let marker_name = Prefixes::from_state(state)?.format_name(MARKER_NAME);
                    self.get_store()?.read_object(&marker_name).await?;
                    self.absent_backup_blobs.0.lock().insert(digest, Instant::now());
                    Ok((digest, false))
                }
                content => (self.write_local_blob(digest, content?, WritePriority::Blob).await).map(|_| (digest, true)),
            }
        };
        let results = stream::iter(unknown.clone())
            .map(|digest| recover_blob(digest).boxed())
            .buffer_unordered(CONCURRENT_RECOVERY_COUNT)
            .take_until(sleep(RECOVERY_TIMEOUT));
        let results: Vec<Result<_>> = results.collect().await;
        let mut has_recovered = false;
        for (digest, is_recovered) in results.into_iter().flatten() {
            unknown.remove(&digest);
            has_recovered |= is_recovered;
        }
        has_recovered || !unknown.is_empty() && find_released_until_ms(state, lost).is_some()
    }
}
