//! Copies batches from another node's log into this one.

use crate::Storage;
use crate::budget::WritePriority;
use crate::protocol::AppendBatches;
use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_log::Append;
use splitpath_record::{Batch, BatchHeader, NodeId, SequenceSet, StreamId};
use splitpath_runtime::{Request, Router, define_rpc};

/// Returns the headers of the first batches of `sequences`, and their payloads as the body.
#[derive(Serialize, Deserialize)]
struct FetchBatches {
    node: NodeId,
    stream: StreamId,
    sequences: SequenceSet,
}

define_rpc!(FetchBatches => Vec<BatchHeader>, method = 210, lane = Bulk, access = Node);

pub(crate) fn register_handlers(storage: &Storage, router: &Router) {
    let storage = storage.clone();
    router.register_body_handler(move |request| storage.clone().serve_batches(request));
}

impl Storage {
    async fn serve_batches(self, request: Request<FetchBatches>) -> Result<(Vec<BatchHeader>, Vec<Bytes>)> {
        let FetchBatches {
            node,
            stream,
            sequences,
        } = request.header;
        self.check_identity(node)?;
        // The sync of a response delays the appends of taps, so it has half the size of their requests.
        let response_bytes = splitpath_runtime::get_limits().target_transfer_bytes as u64 / 2;
        let batches = self.log.read_batches(stream, sequences, response_bytes).await?;
        Ok(batches
            .into_iter()
            .map(|(_, batch)| (batch.header, batch.payload))
            .unzip())
    }

    /// Returns at least the first of `sequences` from `node`, which must hold them all.
    pub(crate) async fn fetch_batches(
        &self,
        node: NodeId,
        stream: StreamId,
        sequences: SequenceSet,
    ) -> Result<Vec<Batch>> {
        let request = FetchBatches {
            node,
            stream,
            sequences,
        };
        let (headers, body) = self.call_node(node, &request, Vec::new()).await?;
        let batches = AppendBatches::split_body(headers, body)?;
        ensure!(
            !batches.is_empty(),
            "node {node:016x} returned no batches of stream {stream}"
        );
        Ok(batches)
    }

    /// Fetches from `source` the first of `sequences` that this node lacks, and syncs them.
    /// Returns their payload bytes, or `None` if it lacks none.
    pub(crate) async fn copy_next_batches(
        &self,
        source: NodeId,
        stream: StreamId,
        sequences: &SequenceSet,
        priority: WritePriority,
    ) -> Result<Option<u64>> {
        let missing = sequences.difference(&self.log.find_held(stream, sequences));
        if missing.is_empty() {
            return Ok(None);
        }
        let batches = self.fetch_batches(source, stream, missing.clone()).await?;
        let size_bytes = batches.iter().map(|batch| batch.payload.len() as u64).sum();
        let batches = missing.iter().zip(batches).collect();
        self.store_batches(
            Append {
                stream,
                saved_prefix: None,
                batches,
            },
            priority,
        )
        .await?;
        Ok(Some(size_bytes))
    }
}
