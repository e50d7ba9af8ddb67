//! Writes and reads single blobs of the store.

use crate::Storage;
use crate::budget::WritePriority;
use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_objects::{BLOBS_DIRECTORY, CONTROL_BLOBS_DIRECTORY, Prefixes, is_damaged_or_missing};
use splitpath_record::{BlobRef, Digest};
use splitpath_runtime::{Request, Router, define_rpc};
use std::time::Duration;
use tokio::time::timeout;

/// Repair continues without the store after this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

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

    /// Copies to this node those of the lost `digests` that a backup has. Returns whether there were any.
    pub(crate) async fn recover_backup_blobs(&self, digests: Vec<Digest>) -> bool {
        let mut has_recovered = false;
        let recover = async {
            for digest in digests {
                if let Ok(content) = self.download_blob(CONTROL_BLOBS_DIRECTORY, digest).await {
                    has_recovered |= self
                        .write_local_blob(digest, content, WritePriority::Blob)
                        .await
                        .is_ok();
                }
            }
        };
        _ = timeout(RECOVERY_TIMEOUT, recover).await;
        has_recovered
    }
}
