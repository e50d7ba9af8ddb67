//! The log and the checkpoints in the object store: their upload, reads of what nodes have evicted, and their expiry.
//!
//! The store is one more place for the same batches and blobs, so the join and corrections do not know of it.

mod audit;
mod blobs;
mod checkpoint_upload;
mod expiry;
mod log_catalog;
mod log_format;
mod log_reader;
mod log_upload;
mod member_settings;
mod object_name;
mod status;

pub use audit::{LostObjects, fetch_lost_objects};
pub(crate) use blobs::AbsentBlobs;
pub(crate) use log_reader::ObjectCache;
pub use member_settings::MemberStores;
pub use status::ObjectStoreStatus;

use crate::Storage;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use splitpath_objects::{EncryptedStore, MARKER_NAME, Prefixes};
use splitpath_runtime::Router;
use splitpath_state::Command;
use splitpath_state::object_store::ObjectStoreCommand;
use std::time::Duration;
use tokio::time::Instant;

/// The pause after a failed attempt.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Covers the upload of one object, and its wait for another one.
const MAX_UPLOAD_TIMEOUT: Duration = Duration::from_mins(5);
const MIN_UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a raised timeout applies.
const RAISED_TIMEOUT_DURATION: Duration = Duration::from_hours(1);

/// Starts short, because a lost response stops the uploads until it ends, and grows for a slow store.
#[derive(Default)]
pub(crate) struct UploadTimeout(Mutex<Option<(Instant, Duration)>>);

impl UploadTimeout {
    fn get_duration(&self) -> Duration {
        let raised = (*self.0.lock()).filter(|(raised_at, _)| raised_at.elapsed() < RAISED_TIMEOUT_DURATION);
        raised.map_or(MIN_UPLOAD_TIMEOUT, |(_, duration)| duration)
    }

    /// `elapsed` is the time that a request took until it succeeded, failed or timed out.
    fn record_request(&self, elapsed: Duration) {
        let duration = (2 * elapsed).min(MAX_UPLOAD_TIMEOUT);
        if duration >= self.get_duration() {
            *self.0.lock() = Some((Instant::now(), duration));
        }
    }
}

pub(crate) fn start_tasks(storage: &Storage, router: &Router) {
    audit::register_handler(storage, router);
    blobs::register_handler(storage, router);
    log_upload::register_handler(storage, router);
    member_settings::register_handler(storage, router);
    let Some(store) = storage.object_store.clone() else {
        return;
    };
    let storage = storage.clone();
    tokio::spawn(async move {
        let run_tasks = || async {
            drop(
                (storage
                    .control
                    .subscribe()
                    .wait_for(|state| state.object_store.is_writable()))
                .await,
            );
            tokio::join!(biased; storage.run_log_uploads(&store), storage.run_checkpoint_uploads(&store), storage.run_log_expiry(&store));
        };
        storage.control.run_while_leader(run_tasks).await;
    });
}

impl Storage {
    fn get_store(&self) -> Result<&EncryptedStore> {
        (self.object_store.as_ref()).context("the node's configuration lacks [object_store]")
    }

    /// Returns the prefixes once this node has read their marker. With another URL or key, it must upload nothing.
    async fn check_writable(&self) -> Result<Prefixes> {
        let state = self.wait_for_state(|state| state.object_store.is_writable()).await?;
        let prefixes = Prefixes::from_state(&state)?;
        if self.checked_prefixes.lock().as_ref() != Some(&prefixes) {
            (self.get_store()?.read_object(&prefixes.format_name(MARKER_NAME))).await?;
            *self.checked_prefixes.lock() = Some(prefixes.clone());
        }
        Ok(prefixes)
    }

    async fn propose_store_command(&self, command: ObjectStoreCommand) -> Result<()> {
        Ok(self.control.propose(Command::ObjectStore(command)).await?)
    }
}
