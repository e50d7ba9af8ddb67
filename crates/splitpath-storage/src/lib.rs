//! Replicated storage of batches and blobs.

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_record::{BlobRef, BlockInfo, SequenceSet, SourceQuality, StreamId};
use std::collections::BTreeMap;
use std::ops::Range;

/// What one node's log holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub streams: BTreeMap<StreamId, StreamInventory>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamInventory {
    /// The batches synced on this node. Those from `saved_count` on may not be saved.
    pub held: SequenceSet,
    /// The held batches that have late blocks.
    pub late: SequenceSet,
    /// Batches `0..saved_count` are saved.
    pub saved_count: u64,
    pub saved_watermark_ms: u64,
}

#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct StoredBlock {
    pub stream: StreamId,
    pub sequence: u64,
    pub info: BlockInfo,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StorageConfig {}

/// Created by `async Storage::start(Environment, PathBuf, StorageConfig, Control, &Router) -> Result<Storage>`.
#[derive(Clone)]
pub struct Storage {}

#[allow(unused_variables)]
impl Storage {
    pub fn get_inventory(&self) -> Inventory {
        todo!()
    }
    pub fn subscribe(&self) -> tokio::sync::watch::Receiver<()> {
        todo!()
    }
    pub async fn list_blocks(
        &self,
        stream: StreamId,
        sequences: &SequenceSet,
        time_ms: Range<u64>,
    ) -> Result<Vec<StoredBlock>> {
        todo!()
    }
    pub async fn list_quality(&self, stream: StreamId, sequences: &SequenceSet) -> Result<Vec<(u64, SourceQuality)>> {
        todo!()
    }
    pub async fn read_blocks(&self, blocks: &[StoredBlock]) -> Result<Vec<Bytes>> {
        todo!()
    }
    pub async fn put_blob(&self, content: Bytes) -> Result<BlobRef> {
        todo!()
    }
    pub async fn get_blob(&self, blob: &BlobRef) -> Result<Bytes> {
        todo!()
    }
}
