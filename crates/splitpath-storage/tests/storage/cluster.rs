//! Nodes that run only control and storage, each with its storage on a [`MemoryDisk`].

use futures::future::join_all;
use splitpath_control::{Control, ControlConfig};
use splitpath_record::time::MIN_TIME_MS;
use splitpath_record::{Batch, BatchBuilder, NodeId, Record, SavedPrefix, SequenceSet, SourceProgress, StreamId};
use splitpath_runtime::memory::MemoryDisk;
use splitpath_runtime::{Environment, Router, Rpc, RpcError};
use splitpath_state::streams::StreamsCommand;
use splitpath_state::{BootstrapConfig, Command};
use splitpath_storage::protocol::{AppendBatches, AppendResponse};
use splitpath_storage::{Storage, StorageConfig};
use splitpath_transport::testing::start_endpoint;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;

pub const STREAM: StreamId = StreamId { tap: 0, epoch: 0 };
/// Detects a hang. No test measures speed.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct StorageNode {
    pub id: NodeId,
    pub storage: Storage,
    pub control: Control,
    pub router: Router,
    pub disk: MemoryDisk,
    environment: Environment,
    address: String,
    _directory: TempDir,
}

/// Starts `N` nodes with the taps `east` and `west`, and opens [`STREAM`] with all nodes eligible.
pub async fn start_cluster<const N: usize>(config: StorageConfig) -> [StorageNode; N] {
    let endpoints = join_all([(); N].map(|()| start_endpoint())).await;
    let seeds = Vec::from_iter(endpoints.iter().map(|endpoint| endpoint.2.clone()));
    let nodes = join_all(
        endpoints
            .into_iter()
            .map(|endpoint| start_node(endpoint, &seeds, &config)),
    )
    .await;
    let eligible = nodes.iter().map(|node| node.id).collect();
    nodes[0]
        .change_streams(StreamsCommand::Open {
            stream: STREAM,
            kind: Default::default(),
            writer_id: 1,
            eligible,
            zones: Default::default(),
        })
        .await;
    nodes.try_into().ok().unwrap()
}

async fn start_node(endpoint: (Environment, Router, String), seeds: &[String], config: &StorageConfig) -> StorageNode {
    let (environment, router, address) = endpoint;
    let directory = TempDir::new().unwrap();
    let control_config = ControlConfig {
        storage_directory: None,
        creation_marker: None,
        name: address.replace([':', '.'], "-"),
        address: address.clone(),
        directory: directory.path().into(),
        seeds: seeds.to_vec(),
        profile: Default::default(),
        bootstrap: Some(BootstrapConfig {
            taps: vec!["east".into(), "west".into()],
            ..Default::default()
        }),
    };
    let control = Control::start(environment.clone(), control_config, &router)
        .await
        .unwrap();
    control.wait_until_ready().await;
    let disk = MemoryDisk::new(0);
    let environment = Environment {
        disk: Arc::new(disk.clone()),
        ..environment
    };
    let storage = Storage::start(
        environment.clone(),
        "/".into(),
        config.clone(),
        control.clone(),
        None,
        &router,
    )
    .await
    .unwrap();
    StorageNode {
        id: control.node_id(),
        storage,
        control,
        router,
        disk,
        environment,
        address,
        _directory: directory,
    }
}

/// Returns batch `sequence` of [`STREAM`], which has one record of 1000 bytes.
pub fn create_batch(sequence: u64) -> Batch {
    let start_ms = MIN_TIME_MS + sequence * 1000;
    let mut builder = BatchBuilder::new(0);
    builder.push(&Record {
        start_ms,
        end_ms: start_ms,
        byte_count: 1000,
        ..Record::default()
    });
    builder.finish(&SourceProgress {
        watermark_ms: start_ms,
        ..SourceProgress::default()
    })
}

pub fn create_prefix(batch_count: u64) -> SavedPrefix {
    let last = batch_count.checked_sub(1);
    last.map(|last| SavedPrefix::from_last_batch(last, &create_batch(last).header))
        .unwrap_or_default()
}

/// Returns once `is_done` holds.
pub async fn wait_until(mut is_done: impl FnMut() -> bool) {
    let poll_condition = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_condition).await.unwrap();
}

impl StorageNode {
    pub async fn change_streams(&self, command: StreamsCommand) {
        self.control.propose(Command::Streams(command)).await.unwrap();
    }

    pub async fn send_request<R: Rpc>(&self, request: &R) -> Result<R::Response, RpcError> {
        self.environment.call(&self.address, request, TIMEOUT).await
    }

    /// Appends `sequences` with a saved prefix of `saved_count`. Returns `synced_until`, or `None` if fenced.
    pub async fn append_batches(&self, saved_count: u64, sequences: Range<u64>) -> Result<Option<u64>, RpcError> {
        let (headers, body) = sequences
            .clone()
            .map(create_batch)
            .map(|batch| (batch.header, batch.payload))
            .unzip();
        let request = AppendBatches {
            crosses_zones: false,
            is_from_home_tap: false,
            node: self.id,
            stream: STREAM,
            saved_prefix: create_prefix(saved_count),
            known_incarnation: None,
            first_sequence: sequences.start,
            headers,
        };
        Ok(
            match self
                .environment
                .call_with_body(&self.address, &request, body, TIMEOUT)
                .await?
                .0
            {
                AppendResponse::Acknowledged { synced_until, .. } => Some(synced_until),
                AppendResponse::Fenced => None,
            },
        )
    }

    pub fn get_held(&self) -> SequenceSet {
        self.storage
            .get_inventory()
            .streams
            .remove(&STREAM)
            .unwrap_or_default()
            .held
    }
}
