//! A node's handle to its log and to the cluster's blobs.

use crate::{StorageConfig, batch_transfer, blobs, stream_service};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use splitpath_control::Control;
use splitpath_log::{BlobStore, Inventory, Log, LogOptions, StoredBlock};
use splitpath_record::{NodeId, SequenceSet, SourceQuality, StreamId};
use splitpath_runtime::{Environment, Router, Rpc};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;
use tokio::sync::watch;

/// The timeout of a request that carries batches or a blob between nodes.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Storage {
    pub(crate) environment: Environment,
    pub(crate) control: Control,
    pub(crate) log: Log,
    pub(crate) blob_store: BlobStore,
}

impl Storage {
    /// Recovers the log and the blobs in `directory`, and registers the handlers. Does not wait for a quorum.
    pub async fn start(
        environment: Environment,
        directory: PathBuf,
        config: StorageConfig,
        control: Control,
        router: &Router,
    ) -> Result<Self> {
        config.check_limits()?;
        let StorageConfig { segment_bytes, min_direct_io_bytes, .. } = config;
        let options = LogOptions { segment_bytes, min_direct_io_bytes };
        let log = Log::open(environment.clone(), directory.join("log"), options).await?;
        let blob_store = BlobStore::open(environment.clone(), directory.join("blobs"), min_direct_io_bytes).await?;
        let storage = Self { environment, control, log, blob_store };
        stream_service::register_handlers(&storage, router);
        batch_transfer::register_handlers(&storage, router);
        blobs::register_handlers(&storage, router);
        Ok(storage)
    }

    pub fn get_inventory(&self) -> Inventory {
        self.log.get_inventory()
    }

    /// See [`Log::subscribe`].
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.log.subscribe()
    }

    /// See [`Log::list_blocks`].
    pub async fn list_blocks(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: Range<u64>,
    ) -> Result<Vec<StoredBlock>> {
        self.log.list_blocks(stream, sequences, time_ms).await
    }

    /// See [`Log::list_quality`].
    pub async fn list_quality(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
    ) -> Result<Vec<(u64, (u64, SourceQuality))>> {
        self.log.list_quality(stream, sequences).await
    }

    /// See [`Log::read_blocks`].
    pub async fn read_blocks(&self, blocks: &[StoredBlock]) -> Result<Vec<Bytes>> {
        self.log.read_blocks(blocks).await
    }

    /// Fails unless `node` is this node. A node with an empty disk can reuse the address of another.
    pub(crate) fn check_identity(&self, node: NodeId) -> Result<()> {
        let own_id = self.control.node_id();
        ensure!(node == own_id, "the request is for node {node:016x}, but this is node {own_id:016x}");
        Ok(())
    }

    /// Calls the member `node`.
    pub(crate) async fn call_node<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        body: Vec<Bytes>,
    ) -> Result<(R::Response, Bytes)> {
        let member = self.control.get_state().membership.members.get(&node).cloned();
        let member = member.with_context(|| format!("node {node:016x} is not a member"))?;
        let result = self.environment.call_with_body(&member.address, request, body, TRANSFER_TIMEOUT).await;
        result.with_context(|| format!("node {:?}", member.name))
    }
}
