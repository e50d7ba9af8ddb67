//! Reads all stored data in the background, so that damage is found and repaired while a second copy exists.

use crate::Storage;
use crate::storage::pace_transfer;
use anyhow::Result;
use splitpath_record::{SequenceSet, StreamId};
use std::time::Duration;
use tokio::time::sleep;

/// The number of consecutive sequences whose index entries are verified at once.
const WINDOW_BATCH_COUNT: u64 = 256;
const READ_BYTES: u64 = 2 << 20;
/// A segment with read errors is scanned again after this delay, which doubles while the errors last.
const MIN_RESCAN_DELAY: Duration = Duration::from_secs(2);
const MAX_RESCAN_DELAY: Duration = Duration::from_secs(120);

impl Storage {
    pub(crate) async fn run_scrub(self) {
        loop {
            sleep(Duration::from_millis(self.config.scrub_interval_ms)).await;
            for (digest, _) in self.blob_store.list_blobs() {
                if let Ok(content) = self.read_local_blob(digest).await {
                    self.count_scrubbed_bytes(content.len() as u64).await;
                }
            }
            for (stream, inventory) in self.log.describe_streams() {
                let mut unverified = inventory.held;
                while !unverified.is_empty() {
                    let window =
                        unverified.take_before(unverified.get_bounds().start.saturating_add(WINDOW_BATCH_COUNT));
                    // A failed read has removed the damaged batches from the inventory, which starts their repair.
                    if let Err(error) = self.scrub_batches(stream, window).await {
                        tracing::debug!("scrub: {error:#}");
                    }
                    unverified = self.log.find_held(stream, &unverified);
                }
            }
            self.counters.lock().scrub_pass_count += 1;
        }
    }

    async fn scrub_batches(&self, stream: StreamId, mut sequences: SequenceSet) -> Result<()> {
        // A failure removes the batches of one segment from the inventory. The others still need their check.
        while let Err(error) = self.log.list_blocks(stream, &sequences, 0..u64::MAX).await {
            let held = self.log.find_held(stream, &sequences);
            if std::mem::replace(&mut sequences, held) == sequences {
                return Err(error);
            }
        }
        while !sequences.is_empty() {
            let result = self.log.read_batches(stream, sequences.clone(), READ_BYTES).await;
            let held = self.log.find_held(stream, &sequences);
            let batches = if held == sequences { result? } else { Vec::new() };
            self.count_scrubbed_bytes(batches.iter().map(|(_, batch)| batch.payload.len() as u64).sum())
                .await;
            sequences = held.difference(&(0..batches.last().map_or(0, |(sequence, _)| sequence + 1)).into());
        }
        Ok(())
    }

    async fn count_scrubbed_bytes(&self, size_bytes: u64) {
        self.counters.lock().scrubbed_bytes += size_bytes;
        pace_transfer(size_bytes, self.config.scrub_bytes_per_second).await;
    }

    /// Retries what could not be read, because a read error can be transient.
    pub(crate) async fn run_rescans(self) {
        let mut delay = MIN_RESCAN_DELAY;
        loop {
            sleep(delay).await;
            let mut had_errors = self.log.rescan_unreadable_segments().await.unwrap_or(true);
            for (digest, _) in self
                .blob_store
                .list_blobs()
                .into_iter()
                .filter(|(_, is_readable)| !is_readable)
            {
                had_errors |= self.blob_store.read_blob(digest).await.is_err();
            }
            delay = if had_errors {
                (delay * 2).min(MAX_RESCAN_DELAY)
            } else {
                MIN_RESCAN_DELAY
            };
        }
    }
}
