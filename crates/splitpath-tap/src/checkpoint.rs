//! Stores the state of a live source that is too large for its positions, and reads it for a takeover.
//!
//! A source can do without it, so every failure is only logged, and saving never waits for it.

use crate::retry::retry_operation;
use anyhow::{Result, anyhow};
use bytes::Bytes;
use splitpath_control::ControlClient;
use splitpath_record::StreamId;
use splitpath_runtime::get_limits;
use splitpath_state::Command;
use splitpath_state::streams::StreamsCommand;
use splitpath_storage::protocol::{ReadLedgerBlob, WriteDecoderBlob};
use std::time::Duration;
use tokio::time::timeout;

const BLOB_TIMEOUT: Duration = Duration::from_secs(4);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct CheckpointStore<'a> {
    client: &'a ControlClient,
    stream: StreamId,
    /// The content that needs no further write.
    stored: Option<Bytes>,
}

impl<'a> CheckpointStore<'a> {
    pub fn new(client: &'a ControlClient, stream: StreamId) -> Self {
        Self {
            client,
            stream,
            stored: None,
        }
    }

    /// Returns no bytes if the cluster has no checkpoint, or does not deliver it in time.
    pub async fn read_checkpoint(&self) -> Vec<u8> {
        let read = retry_operation("read the decoder checkpoint", None, || self.read_blobs());
        let result = timeout(READ_TIMEOUT, read)
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.unwrap_or_else(|error| {
            tracing::warn!("taking over without the previous tap's decoder checkpoint: {error:#}");
            Vec::new()
        })
    }

    async fn read_blobs(&self) -> Result<Vec<u8>> {
        let tap = self.stream.tap;
        let state = self.client.fetch_state().await?;
        let mut content = Vec::new();
        for blob in &state.streams.taps[&tap].decoder_checkpoint.blobs {
            let request = ReadLedgerBlob {
                tap,
                version: 0,
                digest: blob.digest,
            };
            // A node whose control state lags reports the blob as removed, so no error is permanent.
            let response = self.client.call_any_with_body(&request, BLOB_TIMEOUT).await;
            content.extend_from_slice(&response.map_err(|error| anyhow!("{error}"))?.1);
        }
        Ok(content)
    }

    /// Stores `content` if it has changed. Returns false if that must be tried again.
    pub async fn write_checkpoint(&mut self, content: Bytes, max_duration: Duration) -> bool {
        if self.stored.as_ref() != Some(&content) {
            self.stored = None;
            let result = timeout(max_duration, self.write_blobs(&content)).await;
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(is_complete) => self.stored = is_complete.then_some(content),
                Err(error) if content.is_empty() => tracing::debug!("cannot clear the decoder checkpoint: {error:#}"),
                Err(error) => tracing::warn!(
                    "cannot store the decoder checkpoint of {} bytes: {error:#}",
                    content.len()
                ),
            }
        }
        self.stored.is_some()
    }

    /// Returns false if the cluster version does not allow it yet.
    async fn write_blobs(&self, content: &Bytes) -> Result<bool> {
        let stream = self.stream;
        let state = self.client.fetch_state().await?;
        let registration = &state.streams.taps[&stream.tap];
        if content.is_empty() && registration.decoder_checkpoint.blobs.is_empty() {
            return Ok(true);
        }
        let version = registration.get_checkpoint_version();
        let request = WriteDecoderBlob {
            tap: stream.tap,
            version,
        };
        let mut blobs = Vec::new();
        for chunk in content.chunks(get_limits().target_page_bytes) {
            let ((blob, budget_bytes), _) = self
                .client
                .send_body_to_any(&request, vec![content.slice_ref(chunk)], BLOB_TIMEOUT)
                .await?;
            if content.len() as u64 > budget_bytes {
                tracing::warn!(
                    "the decoder checkpoint has {} bytes, and the disk budget allows {budget_bytes}",
                    content.len()
                );
                // The commit keeps the previous checkpoint, and releases `blob`.
                blobs.clone_from(&registration.decoder_checkpoint.blobs);
                break;
            }
            blobs.push(blob);
        }
        let command = StreamsCommand::CommitDecoderCheckpoint { stream, version, blobs };
        self.client.propose(Command::Streams(command)).await?;
        Ok(true)
    }
}
