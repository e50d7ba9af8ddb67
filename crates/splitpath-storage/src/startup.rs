//! Starts the handlers and background tasks of a node's storage.

use crate::storage::Storage;
use crate::{StorageConfig, batch_transfer, blob_broadcast, blobs, repair, stream_service};
use anyhow::Result;
use splitpath_control::Control;
use splitpath_objects::EncryptedStore;
use splitpath_runtime::{Environment, Router};
use std::path::PathBuf;

impl Storage {
    /// Recovers the log and the blobs in `directory`, registers the handlers and starts the background tasks.
    /// Does not wait for a quorum.
    pub async fn start(
        environment: Environment,
        directory: PathBuf,
        config: StorageConfig,
        control: Control,
        object_store: Option<EncryptedStore>,
        router: &Router,
    ) -> Result<Self> {
        let storage = Self::open(environment, directory, config, control, object_store).await?;
        storage.measure_file_system().await?;
        stream_service::register_handlers(&storage, router);
        batch_transfer::register_handlers(&storage, router);
        blobs::register_handlers(&storage, router);
        blob_broadcast::register_handler(&storage, router);
        repair::register_handlers(&storage, router);
        crate::object_store::start_tasks(&storage, router);
        tokio::spawn(storage.clone().run_cleanup());
        tokio::spawn(storage.clone().run_manifest_indexing());
        tokio::spawn(storage.clone().run_manifest_writer());
        tokio::spawn(storage.clone().run_repair());
        tokio::spawn(storage.clone().run_scrub());
        tokio::spawn(storage.clone().run_rescans());
        tokio::spawn(storage.clone().run_disk_probes());
        Ok(storage)
    }
}
